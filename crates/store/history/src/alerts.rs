//! The events that the room's tally counts wrongly for most members: replies in threads, those
//! that notify only whom they name, and redacted ones. Each has one row, whoever is to read it.

use halyard_model::{Alert, Urgency};
use halyard_partition::{Rows, Table, Txn};
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

const EXCEPTIONS: Table<(OwnedRoomId, u64), Exception> = Table::new(49);
const NEWEST: Table<OwnedRoomId, Newest> = Table::new(50);

#[derive(Serialize, Deserialize)]
pub struct Exception {
    pub alert: Alert,
    /// By the commit that wrote the row.
    pub withdrawn: bool,
}

/// The highest numbers among a room's exceptions, which spare most readers a scan.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Newest {
    pub any: u64,
    pub in_thread: u64,
}

/// It may be from after the horizon.
pub fn newest(rows: &Rows, room: &RoomId) -> Newest {
    NEWEST.get(rows, room).unwrap_or_default()
}

pub fn raise(txn: &mut Txn, room: &RoomId, alert: &Alert) {
    if alert.thread.is_some() || alert.everyone == Urgency::Silent {
        put(txn, room, alert, false);
    }
}

pub fn withdraw(txn: &mut Txn, room: &RoomId, alert: &Alert) {
    put(txn, room, alert, true);
}

fn put(txn: &mut Txn, room: &RoomId, alert: &Alert, withdrawn: bool) {
    EXCEPTIONS.put(txn, (room, alert.number), &Exception { alert: alert.clone(), withdrawn });
    let Newest { any, in_thread } = newest(txn, room);
    let in_thread = if alert.thread.is_some() { in_thread.max(alert.number) } else { in_thread };
    NEWEST.put(txn, room, &Newest { any: any.max(alert.number), in_thread });
}

pub fn get(rows: &Rows, room: &RoomId, number: u64) -> Option<Exception> {
    let (written, exception) = EXCEPTIONS.stamped(rows, (room, number))?;
    Some(Exception { withdrawn: exception.withdrawn && written <= rows.upto(), ..exception })
}

/// Newest first.
pub fn between(
    rows: &Rows,
    room: &RoomId,
    after: u64,
    upto: u64,
) -> impl Iterator<Item = Exception> {
    EXCEPTIONS.range(rows, (room, after + 1)..=(room, upto)).rev().map(|row| Exception {
        withdrawn: row.value.withdrawn && row.commit <= rows.upto(),
        ..row.value
    })
}
