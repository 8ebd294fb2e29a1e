//! Has a room's next timeline be `limited` once a message has been listed where devices have synced past.
//!
//! Sync may not show it after its descendant, and a client that has paged past that place would never look again.

use halyard_graph::Change;
use halyard_model::Format;
use halyard_partition::{Table, TableNo, Txn};
use ruma::{OwnedRoomId, RoomId};

const UNTOLD: Table<(OwnedRoomId,), ()> = Table::new(TableNo::LateNews);

/// `cached` is whether the room has a row, if that is known.
pub fn follow(txn: &mut Txn, room: &RoomId, cached: &mut Option<bool>, change: &mut Change) {
    let was_untold = *cached.get_or_insert_with(|| UNTOLD.contains(txn, (room,)));
    let is_due = was_untold || change.has_late_news;
    let is_synced = change.timeline.iter().any(|it| !it.backfill);
    change.gap |= is_due && is_synced;
    let is_untold = *cached.insert(is_due && !is_synced && txn.format() >= Format(6));
    match (was_untold, is_untold) {
        (false, true) => UNTOLD.put(txn, (room,), &()),
        (true, false) => UNTOLD.delete(txn, (room,)),
        _ => {}
    }
}
