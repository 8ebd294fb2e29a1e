//! Each room's running totals, and which commit touched it last.

use halyard_model::{CommitNo, RoomTotals, StateKey};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{OwnedRoomId, RoomId};

use crate::timeline;

/// Rewritten by every commit of the room.
pub const NEWEST: Table<OwnedRoomId, RoomTotals> = Table::new(TableNo::NewestTotals);
/// Written only by commits that change more than the tally, whose past the timeline keeps.
pub const CHANGED: Table<(OwnedRoomId, CommitNo), RoomTotals> = Table::new(TableNo::ChangedTotals);

pub fn at(rows: &Rows, room: &RoomId, at: CommitNo) -> RoomTotals {
    stamped_at(rows, room, at).1
}

/// The totals just after `at`, and a commit up to `at` since which the room has not changed.
pub fn stamped_at(rows: &Rows, room: &RoomId, at: CommitNo) -> (CommitNo, RoomTotals) {
    match NEWEST.stamped(rows, room).unwrap_or_default() {
        (commit, totals) if commit <= at => (commit, totals),
        _ => {
            let tally = timeline::tally_at(rows, room, at);
            (at, RoomTotals { tally, ..changed_at(rows, room, at) })
        }
    }
}

/// The number of joined members just after `at`.
pub fn joined_at(rows: &Rows, room: &RoomId, at: CommitNo) -> u32 {
    changed_at(rows, room, at).joined
}

fn changed_at(rows: &Rows, room: &RoomId, at: CommitNo) -> RoomTotals {
    let changed = CHANGED.range(rows, (room, CommitNo(0))..=(room, at)).next_back();
    changed.map(|row| row.value).unwrap_or_default()
}

pub fn encryption() -> StateKey {
    StateKey::new("m.room.encryption", "")
}

pub fn put(txn: &mut Txn, room: &RoomId, before: RoomTotals, after: RoomTotals) {
    NEWEST.put(txn, room, &after);
    if after != (RoomTotals { tally: after.tally, ..before }) {
        CHANGED.put(txn, (room, THIS_COMMIT), &after);
    }
}
