//! Each room's record of its [erased users](halyard_protocol::erased_users).

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Event, Position, Result, RoomCommit, StateKey};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::erased_users::{EraseUser, ReadErasedUsers, erased_copy, subject};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{commit, members, state, timeline};

/// Where the account was erased. The row's commit is that in which the room learnt of it.
const ERASED: Table<(OwnedRoomId, OwnedUserId), Position> = Table::new(TableNo::ErasedUsers);
/// The server was in the room at every erasure from the row's commit on.
const PRESENT_AT: Table<(OwnedRoomId, OwnedServerName), ()> =
    Table::new(TableNo::ServersAtErasures);

/// For more events than this, a scan of the room's erased users costs less than a look-up for each.
const MOST_LOOKED_UP: usize = 256;

pub fn erase(txn: &mut Txn, EraseUser { room, user, position }: EraseUser) -> Result<()> {
    if !members::has_standing(txn, &room, &user) {
        return Ok(());
    }
    if !ERASED.contains(txn, (&room, &user)) {
        ERASED.put(txn, (&room, &user), &position);
        let before = BTreeSet::from_iter(PRESENT_AT.scan(txn, (&room,)).map(|row| row.key.1));
        let now = BTreeSet::from_iter(members::servers(txn, &room));
        before.difference(&now).for_each(|gone| PRESENT_AT.delete(txn, (&room, gone)));
        now.difference(&before).for_each(|new| PRESENT_AT.put(txn, (&room, new), &()));
    }

    // A worker drops all that it holds of the room up to these events, and so reads it again, marked.
    let newest = timeline::newest_first(txn, &room).next().map(|stored| stored.shown.event);
    let member = state::event_at(txn, &room, &StateKey::member(&user), THIS_COMMIT);
    let redacted = newest.iter().chain(&member).map(|event| erased_copy(event)).collect();
    let body = RoomCommit { redacted, ..commit::empty_body(txn, &room) };
    commit::publish(txn, body.totals, body, Vec::new());
    Ok(())
}

pub fn read(view: &View, query: ReadErasedUsers) -> Result<BTreeSet<OwnedUserId>> {
    let since = PRESENT_AT.stamped(view, (&query.room, &query.server));
    let since = since.map_or(THIS_COMMIT, |(commit, ())| commit);
    let unseen = ERASED.scan(view, (&query.room,)).filter(|row| row.commit < since);
    Ok(unseen.map(|row| row.key.1).collect())
}

pub fn all(rows: &Rows, room: &RoomId) -> impl Iterator<Item = OwnedUserId> {
    ERASED.scan(rows, (room,)).map(|row| row.key.1)
}

/// Where the event's subject was erased. As with a redaction, one after the horizon counts already.
pub fn position(view: &View, room: &RoomId, event: &Event) -> Option<Position> {
    let (commit, erased) = ERASED.stamped(view, (room, subject_of(event)?))?;
    // A forced recovery may have given the commit an earlier position.
    Some(view.position_of(commit).unwrap_or(view.horizon.position).min(erased))
}

/// For state. All readers share that, so only the timeline still tells some what an erased user was called.
pub fn hide_erased<'a>(
    rows: &Rows,
    room: &RoomId,
    state: impl IntoIterator<Item = &'a mut Arc<Event>>,
) {
    let mut all = None;
    for (index, event) in state.into_iter().enumerate() {
        let scan = || BTreeSet::from_iter(self::all(rows, room));
        let is_erased = |user: &UserId| match index < MOST_LOOKED_UP {
            true => ERASED.contains(rows, (room, user)),
            false => all.get_or_insert_with(scan).contains(user),
        };
        if subject_of(event).is_some_and(is_erased) {
            *event = erased_copy(event);
        }
    }
}

fn subject_of(event: &Event) -> Option<&UserId> {
    subject(&event.kind, event.state_key.as_deref(), &event.sender)
}
