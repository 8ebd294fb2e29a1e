//! Account data and sync filters.
//!
//! Account data is overwritten, not accumulated. The last few revisions stay, so that a replica
//! which is ahead of a reader still answers as of the reader's position.

use halyard_model::{
    AccountChange, AccountData, CommitNo, Error, Hint, INVITE_PERMISSION, Json, PRESENCE_MESSAGE,
    Position, Result,
};
use halyard_partition::{Builder, Rows, THIS_COMMIT, Txn, View};
use halyard_protocol::{
    At,
    accounts::{
        GetAccountData, ReadAccountData, ReadDataOf, ReadFilter, SetAccountData, StoreFilter,
        SwapAccountData,
    },
};
use halyard_rules::PUSH_RULES;
use ruma::{OwnedRoomId, UserId};

use crate::{
    check_size,
    tables::{DATA_BY_COMMIT, DATA_CONTENTS, DATA_KIB, DATA_REVISIONS, FILTERS, SUSPENDED},
    watches,
};

/// As many as a `Recent` table keeps.
const REVISIONS_KEPT: u64 = 8;
/// `m.direct` takes about 100 bytes a room.
const MAX_DATA_BYTES: usize = 1 << 20;
/// Half of the largest answer, since an initial sync has all of it.
const MAX_TOTAL_MIB: u64 = 256;
const MAX_KIND_BYTES: usize = 255;
const MAX_FILTER_BYTES: usize = 65_536;
const SETTINGS: [&str; 4] =
    ["m.ignored_user_list", INVITE_PERMISSION, PRESENCE_MESSAGE, PUSH_RULES];

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, SetAccountData { user, data }| {
            in_order(txn, &data)?;
            // Others are shown this piece.
            if data.kind == PRESENCE_MESSAGE
                && data.content.as_str() != "{}"
                && SUSPENDED.contains(txn, &user)
            {
                return Err(Error::suspended());
            }
            set(txn, &user, data)
        })
        .command(|txn, SwapAccountData { user, data, expected }| {
            in_order(txn, &data)?;
            let current = get(txn, &user, &data.room, &data.kind).map(|(_, content)| content);
            if current != expected {
                return Ok(Err(current));
            }
            if data.room.is_none() && data.kind == PUSH_RULES {
                watches::check_quota(txn, &user, current.as_ref(), &data.content)?;
            }
            set(txn, &user, data).map(Ok)
        })
        .command(store_filter)
        .quick_query(|view, GetAccountData { user, room, kind }| {
            Ok(get(view, &user, &room, &kind).map(|(_, content)| content))
        })
        .quick_query(read_changes)
        .quick_query(read_all)
        .quick_query(|view, ReadFilter { user, id }| Ok(FILTERS.get(view, (user, id))));
}

fn room_key(room: &Option<OwnedRoomId>) -> &str {
    room.as_ref().map_or("", |room| room.as_str())
}

fn in_order(txn: &mut Txn, data: &AccountData) -> Result<()> {
    txn.in_order(&["data", room_key(&data.room), &data.kind])
}

pub fn get(
    rows: &Rows,
    user: &UserId,
    room: &Option<OwnedRoomId>,
    kind: &str,
) -> Option<(CommitNo, Json)> {
    let room = room_key(room);
    let (commit, revision) = DATA_REVISIONS.stamped(rows, (user, room, kind))?;
    Some((commit, content_of(rows, user, room, kind, revision)?))
}

/// `None` only for a reader who is behind the piece's deletion, or so far behind that the query fails.
fn content_of(rows: &Rows, user: &UserId, room: &str, kind: &str, revision: u64) -> Option<Json> {
    let content = DATA_CONTENTS.stamped(rows, (user, room, kind, revision % REVISIONS_KEPT))?;
    Some(rows.within_horizon(content)?.1)
}

fn put_content(
    txn: &mut Txn,
    user: &UserId,
    room: &str,
    kind: &str,
    revision: u64,
    content: &Json,
) {
    let slot = |revision: u64| (user, room, kind, revision % REVISIONS_KEPT);
    // The slot holds the oldest revision, which readers need until the next one is ordered.
    let is_needed = revision >= REVISIONS_KEPT
        && DATA_CONTENTS.stamp(txn, slot(revision + 1)).is_some_and(|it| txn.may_be_unordered(it));
    let table = if is_needed { DATA_CONTENTS } else { DATA_CONTENTS.without_undo() };
    table.put(txn, slot(revision), content);
}

pub fn set(txn: &mut Txn, user: &UserId, data: AccountData) -> Result<()> {
    check_size("Account data", data.content.as_str(), MAX_DATA_BYTES)?;
    check_size("A type", &data.kind, MAX_KIND_BYTES)?;
    let (room, kind) = (room_key(&data.room), &data.kind);
    let last = DATA_REVISIONS.stamped(txn, (user, room, kind));
    let held =
        last.and_then(|(written, last)| Some((written, content_of(txn, user, room, kind, last)?)));
    let are_rules = data.room.is_none() && kind == PUSH_RULES;
    if held.as_ref().is_some_and(|(_, content)| *content == data.content) {
        if are_rules {
            watches::await_rooms(txn);
        }
        return Ok(());
    }
    if are_rules {
        watches::follow_rules(txn, user, &data.content)?;
    }
    count(txn, user, held.as_ref().map_or(0, |(_, content)| kib(content)), kib(&data.content))?;
    if let Some((written, _)) = held {
        DATA_BY_COMMIT.delete(txn, (user, written, room, kind));
    }
    let revision = last.map_or(0, |(_, last)| last + 1);
    DATA_REVISIONS.put(txn, (user, room, kind), revision);
    put_content(txn, user, room, kind, revision, &data.content);
    DATA_BY_COMMIT.put(txn, (user, THIS_COMMIT, room, kind), &());
    publish(txn, user, data);
    Ok(())
}

fn publish(txn: &mut Txn, user: &UserId, data: AccountData) {
    // Every worker that shows the user's presence reads it again.
    let is_shown = data.room.is_none() && data.kind == PRESENCE_MESSAGE;
    txn.publish_account(user, AccountChange::Data(data));
    if is_shown {
        txn.name_in_record(Hint::of(PRESENCE_MESSAGE));
    }
}

/// Deletes up to `most` pieces and as many filters, and says how many. No device is left to be told.
pub fn erase(txn: &mut Txn, user: &UserId, most: usize) -> usize {
    let pieces = Vec::from_iter(DATA_BY_COMMIT.scan(txn, (user,)).take(most).map(|row| row.key));
    pieces.iter().for_each(|(_, written, room, kind)| delete(txn, user, *written, room, kind));
    let filters = Vec::from_iter(FILTERS.scan(txn, (user,)).take(most).map(|row| row.key));
    filters.iter().for_each(|key| FILTERS.delete(txn, key));
    pieces.len() + filters.len()
}

/// For an account that is being moved in, whose devices have been told nothing yet. Push rules stay.
pub fn keep_only(
    txn: &mut Txn,
    user: &UserId,
    kept: &[(Option<OwnedRoomId>, String)],
) -> Result<()> {
    let kept = kept.iter().map(|(room, kind)| (room_key(room), &**kind));
    let kept = std::collections::HashSet::<_>::from_iter(kept.chain([("", PUSH_RULES)]));
    let all = DATA_BY_COMMIT.scan(txn, (user,)).map(|row| row.key);
    for (_, written, room, kind) in Vec::from_iter(all.filter(|it| !kept.contains(&(&it.2, &it.3))))
    {
        let id = room.as_str().try_into().ok();
        count(txn, user, get(txn, user, &id, &kind).map_or(0, |(_, content)| kib(&content)), 0)?;
        delete(txn, user, written, &room, &kind);
        // A worker may hold it.
        if id.is_none() && SETTINGS.contains(&&*kind) {
            let data = AccountData { room: None, kind, content: Json::empty_object() };
            publish(txn, user, data);
        }
    }
    Ok(())
}

fn delete(txn: &mut Txn, user: &UserId, written: CommitNo, room: &str, kind: &str) {
    DATA_BY_COMMIT.delete(txn, (user, written, room, kind));
    DATA_REVISIONS.delete(txn, (user, room, kind));
    let contents = DATA_CONTENTS.without_undo();
    (0..REVISIONS_KEPT).for_each(|slot| contents.delete(txn, (user, room, kind, slot)));
}

/// Rounded up, so that a small piece, such as a read marker, changes without changing the total.
fn kib(content: &Json) -> u64 {
    content.as_str().len().div_ceil(1024) as u64
}

fn count(txn: &mut Txn, user: &UserId, old_kib: u64, new_kib: u64) -> Result<()> {
    if old_kib == new_kib {
        return Ok(());
    }
    let held = DATA_KIB.get(txn, user).unwrap_or(0);
    let total = (held + new_kib).saturating_sub(old_kib);
    if new_kib > old_kib && total > MAX_TOTAL_MIB << 10 {
        return Err(Error::too_large(format!(
            "An account has at most {MAX_TOTAL_MIB} MiB of data"
        )));
    }
    DATA_KIB.put(txn, user, &total);
    Ok(())
}

pub fn count_all(rows: &Rows, user: &UserId) -> u64 {
    let pieces = DATA_BY_COMMIT.scan(rows, (user,)).map(|row| row.key);
    let contents =
        pieces.filter_map(|(_, _, room, kind)| get(rows, user, &room.try_into().ok(), &kind));
    contents.map(|(_, content)| kib(&content)).sum()
}

/// The index is scanned past the horizon, because a later write moves a piece's entry there.
fn read_changes(view: &View, query: ReadAccountData) -> Result<Vec<At<AccountData>>> {
    let (user, after) = (&query.user, view.commit_at(query.after));
    let index: Vec<_> = match &query.room {
        // A sync asks this of each new room, so it must not look at the other rooms' data.
        Some(room) => {
            let pieces = DATA_REVISIONS.scan(view, (user, room.as_str()));
            let mut pieces = Vec::from_iter(pieces.map(|row| (row.commit, row.key.1, row.key.2)));
            pieces.sort_unstable();
            pieces
        }
        None => {
            let pieces = DATA_BY_COMMIT.range(view, (user, after.next())..=(user, THIS_COMMIT));
            pieces.map(|row| (row.key.1, row.key.2, row.key.3)).collect()
        }
    };
    let changes =
        index.into_iter().take_while(|_| view.has_time()).filter_map(|(_, room, kind)| {
            let room = room.try_into().ok();
            let (commit, content) = get(view, user, &room, &kind).filter(|(at, _)| *at > after)?;
            view.at((commit, AccountData { room, kind, content }))
        });
    Ok(changes.collect())
}

fn read_all(view: &View, ReadDataOf { user, rooms }: ReadDataOf) -> Result<Vec<AccountData>> {
    let mut all = Vec::new();
    for room in rooms {
        for (_, _, kind) in DATA_REVISIONS.scan(view, (&user, room_key(&room))).map(|row| row.key) {
            let content = get(view, &user, &room, &kind).map(|(_, content)| content);
            all.extend(content.map(|content| AccountData { room: room.clone(), kind, content }));
        }
    }
    Ok(all)
}

pub fn settings(view: &View, user: &UserId) -> Vec<AccountData> {
    let setting = |kind: &str| {
        let (_, content) = get(view, user, &None, kind)?;
        Some(AccountData { room: None, kind: kind.to_owned(), content })
    };
    SETTINGS.into_iter().filter_map(setting).collect()
}

/// No data changed between this position and the horizon.
pub fn last_changed(view: &View, user: &UserId) -> Position {
    let Some(newest) = DATA_BY_COMMIT.scan(view, (user,)).next_back() else { return Position(0) };
    view.position_of(newest.commit).unwrap_or(view.horizon.position)
}

fn store_filter(txn: &mut Txn, StoreFilter { user, filter }: StoreFilter) -> Result<String> {
    check_size("A filter", filter.as_str(), MAX_FILTER_BYTES)?;
    let id = blake3::hash(filter.as_str().as_bytes()).to_hex()[..20].to_owned();
    if !FILTERS.contains(txn, (&user, &id)) {
        FILTERS.put(txn, (&user, &id), &filter);
    }
    Ok(id)
}
