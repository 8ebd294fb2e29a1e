//! A room's current state at any position, and the deltas between two.

pub mod pages;

use std::{collections::HashMap, ops::Bound, sync::Arc};

use halyard_model::{CommitNo, Delta, Event, MEMBER, Membership, Replaced, Result, StateKey};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, Versioned, View};
use halyard_protocol::{
    At,
    history::{Changes, ReadChanges, ReadDeltas, ReadPresent, ReadState, State},
};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::{alerts, deferring::defer, events, hide_erased, members::is_present, totals};

/// By whether the key is a member's, so that reading the rest never passes over the members.
const STATE: Versioned<(OwnedRoomId, bool, String, String), Slot> = Versioned::new(TableNo::State);
/// Each commit's deltas, in runs.
const DELTAS: Table<(OwnedRoomId, CommitNo, u32), Vec<StoredDelta>> = Table::new(TableNo::Deltas);
const KEY_CHANGES: Table<(OwnedRoomId, CommitNo), OwnedUserId> = Table::new(TableNo::KeyChanges);

const DELTAS_PER_ROW: usize = 128;

#[derive(Serialize, Deserialize)]
pub struct Slot {
    /// The event that the key holds or, once deleted, last held.
    pub event: Replaced,
    pub deleted: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredDelta {
    key: StateKey,
    old: Option<Replaced>,
    new: Option<OwnedEventId>,
}

impl StoredDelta {
    fn with_event(self, rows: &Rows, room: &RoomId) -> Delta {
        let Self { key, old, new } = self;
        Delta { key, old, new: new.map(|id| events::event(rows, room, &id)) }
    }
}

fn row_key<'a>(room: &'a RoomId, key: &'a StateKey) -> (&'a RoomId, bool, &'a str, &'a str) {
    (room, key.is_member(), &key.kind, &key.key)
}

pub fn holder(rows: &Rows, room: &RoomId, key: &StateKey, at: CommitNo) -> Option<Replaced> {
    let (_, slot) = STATE.stamped_at(rows, row_key(room, key), at)?;
    (!slot.deleted).then_some(slot.event)
}

/// Whether the key has an event at `at`, or had one before.
pub fn was_ever_set(rows: &Rows, room: &RoomId, key: &StateKey, at: CommitNo) -> bool {
    STATE.stamped_at(rows, row_key(room, key), at).is_some()
}

/// Every key that was ever set, with its last event.
pub fn slots<'a>(rows: &'a Rows, room: &'a RoomId) -> impl Iterator<Item = (StateKey, Replaced)> {
    let all = STATE.scan_at(rows, (room,), rows.upto());
    all.map(|row| (StateKey::new(row.key.2, row.key.3), row.value.event))
}

/// Gives a key an event that is not stored. The same commit must delete it.
pub fn presume(txn: &mut Txn, room: &RoomId, key: &StateKey, event: Replaced) {
    STATE.put(txn, row_key(room, key), Slot { event, deleted: false });
}

pub fn event_at(rows: &Rows, room: &RoomId, key: &StateKey, at: CommitNo) -> Option<Arc<Event>> {
    Some(events::event(rows, room, &holder(rows, room, key, at)?.id))
}

pub fn has_keys(rows: &Rows, room: &RoomId) -> bool {
    STATE.scan_at(rows, (room,), rows.upto()).any(|row| !row.value.deleted)
}

pub fn count_keys(rows: &Rows, room: &RoomId) -> usize {
    STATE.scan_at(rows, (room,), rows.upto()).filter(|row| !row.value.deleted).count()
}

pub fn membership(rows: &Rows, room: &RoomId, user: &UserId) -> Option<Membership> {
    membership_at(rows, room, user, rows.upto())
}

pub fn membership_at(
    rows: &Rows,
    room: &RoomId,
    user: &UserId,
    at: CommitNo,
) -> Option<Membership> {
    holder(rows, room, &StateKey::member(user), at)?.membership
}

/// The auth rules let a member event have any state key, but only a user id names a member.
pub fn members_at<'a>(
    rows: &'a Rows,
    room: &'a RoomId,
    at: CommitNo,
) -> impl Iterator<Item = Replaced> {
    let all = STATE.scan_at(rows, (room, true, MEMBER), at);
    let slots = all.filter(|row| <&UserId>::try_from(&*row.key.3).is_ok()).map(|row| row.value);
    slots.filter(|slot| !slot.deleted).map(|slot| slot.event)
}

/// The current events of one type, which is not a member's.
pub fn of_kind<'a>(
    rows: &'a Rows,
    room: &'a RoomId,
    kind: &'a str,
) -> impl Iterator<Item = Arc<Event>> {
    let slots = STATE.scan_at(rows, (room, false, kind), rows.upto()).map(|row| row.value);
    slots.filter(|slot| !slot.deleted).map(|slot| events::event(rows, room, &slot.event.id))
}

/// Writes `deltas` to state. Returns them as readers will see them: with `old` as it was stored
/// here, and without those that change nothing.
pub fn apply(txn: &mut Txn, room: &RoomId, deltas: Vec<Delta>) -> Vec<Delta> {
    let mut applied = Vec::with_capacity(deltas.len());
    for Delta { key, new, .. } in deltas {
        let old = holder(txn, room, &key, THIS_COMMIT);
        let slot = match (&old, &new) {
            (Some(old), Some(new)) if old.id == new.id => continue,
            (None, None) => continue,
            (_, Some(new)) => Slot { event: Replaced::from(&**new), deleted: false },
            (Some(old), None) => Slot { event: old.clone(), deleted: true },
        };
        STATE.put(txn, row_key(room, &key), slot);
        applied.push(Delta {
            key,
            old,
            new: new.map(|new| events::keep_for_state(txn, room, new)),
        });
    }
    record(txn, room, &applied);
    applied
}

/// Adds to this commit's `deltas` one for each key whose event it has rewritten: a device that
/// misses a redaction would otherwise keep the content. Returns those that it added.
pub fn note_redacted<'a>(
    txn: &mut Txn,
    room: &RoomId,
    deltas: &'a mut Vec<Delta>,
    redacted: &[Arc<Event>],
) -> &'a [Delta] {
    let count = deltas.len();
    for event in redacted {
        let Some(key) = event.slot() else { continue };
        let old = holder(txn, room, &key, THIS_COMMIT).filter(|held| held.id == event.id);
        match deltas.iter_mut().find(|delta| delta.key == key) {
            _ if old.is_none() => {}
            Some(delta) => delta.new = Some(event.clone()),
            None => deltas.push(Delta { key, old, new: Some(event.clone()) }),
        }
    }
    if deltas.len() > count {
        record(txn, room, deltas);
    }
    &deltas[count..]
}

fn record(txn: &mut Txn, room: &RoomId, deltas: &[Delta]) {
    for (run, deltas) in (0_u32..).zip(deltas.chunks(DELTAS_PER_ROW)) {
        let stored = deltas.iter().map(|Delta { key, old, new }| StoredDelta {
            key: key.clone(),
            old: old.clone(),
            new: new.as_ref().map(|new| new.id.clone()),
        });
        DELTAS.put(txn, (room, THIS_COMMIT, run), &stored.collect());
    }
}

pub fn note_key_change(txn: &mut Txn, room: &RoomId, user: &OwnedUserId) {
    KEY_CHANGES.put(txn, (room, THIS_COMMIT), user);
}

/// The last commit up to `at` that has deltas.
pub fn last_changed(rows: &Rows, room: &RoomId, at: CommitNo) -> Option<CommitNo> {
    Some(DELTAS.range(rows, (room, CommitNo(0))..=(room, at)).next_back()?.key.1)
}

/// Point reads, which unlike a scan pass over the files that lack the row.
pub fn deltas_of_commit(rows: &Rows, room: &RoomId, commit: CommitNo) -> Vec<Delta> {
    let runs = (0_u32..).map_while(|run| DELTAS.get(rows, (room, commit, run)));
    runs.flatten().map(|stored| stored.with_event(rows, room)).collect()
}

/// The deltas of the commits in `(after, upto]`.
fn deltas<'a>(
    rows: &'a Rows,
    room: &'a RoomId,
    after: CommitNo,
    upto: CommitNo,
) -> impl DoubleEndedIterator<Item = (CommitNo, StoredDelta)> {
    let runs = DELTAS.range(rows, between(room, after, upto));
    runs.flat_map(|row| row.value.into_iter().map(move |stored| (row.commit, stored)))
}

/// Leaves out each delta that a later one repeats in key and memberships, without reading its event.
fn folded(
    view: &View,
    room: &RoomId,
    after: CommitNo,
    upto: CommitNo,
    tag: Option<u64>,
) -> Vec<At<Delta>> {
    /// Of the deltas of one key that have been passed, going back.
    struct Later {
        /// What the oldest of them replaced, which is what the delta before it brought.
        replaced: Option<Membership>,
        moves: Vec<[Option<Membership>; 2]>,
    }
    let with_event = |stored: StoredDelta| {
        let Delta { key, old, new } = stored.with_event(view, room);
        Delta { key, old, new: new.map(|new| defer(view, room, new, tag)) }
    };
    let (mut by_key, mut kept) = (HashMap::<StateKey, Later>::new(), Vec::new());
    for (commit, stored) in deltas(view, room, after, upto).rev().take_while(|_| view.has_time()) {
        let old = stored.old.as_ref().and_then(|old| old.membership);
        let Some(later) = by_key.get_mut(&stored.key) else {
            let last = with_event(stored);
            let moves = vec![[old, last.new.as_ref().and_then(|new| new.membership)]];
            by_key.insert(last.key.clone(), Later { replaced: old, moves });
            kept.extend(view.at((commit, last)));
            continue;
        };
        let moved = [old, std::mem::replace(&mut later.replaced, old)];
        if !later.moves.contains(&moved) {
            later.moves.push(moved);
            kept.extend(view.at((commit, with_event(stored))));
        }
    }
    kept.reverse();
    hide_erased(view, room, kept.iter_mut().filter_map(|delta| delta.value.new.as_mut()));
    kept
}

pub fn read_deltas(view: &View, query: ReadDeltas) -> Result<Vec<At<Delta>>> {
    let ReadDeltas { room, after, upto } = query;
    let deltas = deltas(view, &room, view.commit_at(after), view.commit_at(upto));
    let deltas = deltas.take_while(|_| view.has_time());
    Ok(deltas.filter_map(|(commit, it)| view.at((commit, it.with_event(view, &room)))).collect())
}

/// Each member delta in these commits, oldest first, as its user and the membership that it
/// replaced.
pub fn former_memberships<'a>(
    rows: &'a Rows,
    room: &'a RoomId,
    after: CommitNo,
    upto: CommitNo,
) -> impl Iterator<Item = (OwnedUserId, Option<Membership>)> {
    let deltas = DELTAS.range(rows, between(room, after, upto)).flat_map(|row| row.value);
    deltas.filter(|delta| delta.key.is_member()).filter_map(|StoredDelta { key, old, .. }| {
        Some((UserId::parse(key.key).ok()?, old.and_then(|old| old.membership)))
    })
}

/// A change of the member event of one of our users.
pub struct LocalMove {
    pub commit: CommitNo,
    pub user: OwnedUserId,
    pub from: Option<Membership>,
    pub to: Option<Membership>,
    /// The later of the two events' dates, since a merge can bring back an old event or none.
    pub written_ms: u64,
}

/// Those of the commits in `(after, upto]`.
pub fn local_moves<'a>(
    rows: &'a Rows,
    ours: &'a ServerName,
    room: &'a RoomId,
    after: CommitNo,
    upto: CommitNo,
) -> impl DoubleEndedIterator<Item = LocalMove> {
    let members = deltas(rows, room, after, upto).filter(|(_, delta)| delta.key.is_member());
    members.filter_map(move |(commit, StoredDelta { key, old, new })| {
        let user = UserId::parse(key.key).ok().filter(|user| user.server_name() == ours)?;
        let new = new.and_then(|id| events::event_if_held(rows, room, &id));
        let (from, old_ms) = old.map_or((None, 0), |it| (it.membership, it.origin_server_ts));
        let (to, new_ms) = new.map_or((None, 0), |it| (it.membership, it.origin_server_ts));
        Some(LocalMove { commit, user, from, to, written_ms: old_ms.max(new_ms) })
    })
}

type CommitBound<'a> = Bound<(&'a RoomId, CommitNo)>;

pub fn between(
    room: &RoomId,
    after: CommitNo,
    upto: CommitNo,
) -> (CommitBound<'_>, CommitBound<'_>) {
    (Bound::Excluded((room, after)), Bound::Included((room, upto)))
}

pub fn read_changes(view: &View, query: ReadChanges) -> Result<Changes> {
    changes(view, query, None)
}

/// With a tag, contents are [deferred](defer).
pub fn changes(view: &View, query: ReadChanges, tag: Option<u64>) -> Result<Changes> {
    let (room, after, upto) =
        (&query.room, view.commit_at(query.after), view.commit_at(query.upto));
    let newest_first = KEY_CHANGES.range(view, between(room, after, upto)).rev();
    let last_of_each = newest_first.unique_by(|row| row.value.clone());
    let mut key_changes =
        last_of_each.filter_map(|row| view.at((row.commit, row.value))).collect_vec();
    key_changes.reverse();
    Ok(Changes {
        deltas: folded(view, room, after, upto, tag),
        key_changes,
        withdrawal: alerts::last_withdrawal(view, room, after, upto)
            .and_then(|it| view.position_of(it)),
        totals: totals::at(view, room, upto),
    })
}

pub fn read_present(
    view: &View,
    ReadPresent { room, at }: ReadPresent,
) -> Result<Vec<OwnedUserId>> {
    let all = STATE.scan_at(view, (&room, true, MEMBER), view.commit_at(at));
    let present = all.filter(|row| !row.value.deleted && is_present(row.value.event.membership));
    Ok(present.filter_map(|row| row.key.3.try_into().ok()).collect())
}

pub fn read_state(view: &View, query: ReadState) -> Result<State> {
    state(view, query, None)
}

/// With a tag, contents are [deferred](defer), but for those of the keys that are named.
pub fn state(view: &View, query: ReadState, tag: Option<u64>) -> Result<State> {
    let (room, at) = (&*query.room, view.commit_at(query.at));
    let is_whole = |members| if members { query.members } else { query.non_members };
    let whole =
        [false, true].into_iter().filter(|members| is_whole(*members)).flat_map(|members| {
            let rows = STATE.scan_at(view, (room, members), at);
            rows.map(|row| (StateKey::new(row.key.2, row.key.3), row.value, tag))
        });
    let named = query
        .keys
        .iter()
        .take_while(|_| view.has_time())
        .filter(|key| !is_whole(key.is_member()))
        .unique();
    let named = named.filter_map(|key| {
        Some((key.clone(), STATE.stamped_at(view, row_key(room, key), at)?.1, None))
    });

    let mut state = State::default();
    for (key, slot, tag) in whole.chain(named) {
        if !slot.deleted {
            state.events.push(defer(view, room, events::event(view, room, &slot.event.id), tag));
        } else if query.deleted {
            state.deleted.push((key, slot.event));
        }
    }
    hide_erased(view, room, &mut state.events);
    Ok(state)
}
