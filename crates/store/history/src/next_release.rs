//! What the test build of the next release adds to the store: two tables, and a migration that fills
//! one. No release has it. It is also the example for "Changing a format" in the docs.

use halyard_model::Format;
use halyard_partition::{Builder, Migration, Rows, Table, TableNo, Txn};
use halyard_protocol::next_release::{Census, TakeCensus, Worker};
use ruma::{OwnedRoomId, RoomId};

use crate::timeline::TIMELINE;

const SINCE: Format = Format::NEWEST;
/// How many events each room's timeline has.
const COUNTS: Table<(OwnedRoomId,), u64> = Table::new(TableNo::NextReleaseCounts);
const LAST_WORKERS: Table<(OwnedRoomId,), String> = Table::new(TableNo::NextReleaseWorkers);

pub fn register(builder: &mut Builder) {
    let count_old = Migration::of_rooms("count-events", |txn, room, _: Option<()>| {
        COUNTS.put(txn, (room,), &events_of(txn, room));
        Ok(None)
    });
    builder.migration(count_old.in_background(SINCE)).query(|view, TakeCensus| {
        let rooms = Vec::from_iter(view.rooms(None).filter(|room| events_of(view, room) > 0));
        Ok(Vec::from_iter(rooms.iter().map(|room| Census {
            events: events_of(view, room),
            counted: COUNTS.get(view, (room,)),
            last_worker: LAST_WORKERS.get(view, (room,)),
        })))
    });
}

/// The sum is too low in a room that the migration has yet to reach.
pub(crate) fn count(txn: &mut Txn, room: &RoomId, added: usize) {
    if txn.format() >= SINCE {
        COUNTS.put(txn, (room,), &(COUNTS.get(txn, (room,)).unwrap_or(0) + added as u64));
    }
}

pub fn note_worker(txn: &mut Txn, room: &RoomId, worker: Worker) {
    if let Some(worker) = worker.get().filter(|_| txn.format() >= SINCE) {
        LAST_WORKERS.put(txn, (room,), worker);
    }
}

fn events_of(rows: &Rows, room: &RoomId) -> u64 {
    TIMELINE.scan(rows, (room,)).map(|row| row.value.ids.len() as u64).sum()
}
