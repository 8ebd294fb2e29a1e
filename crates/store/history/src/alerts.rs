//! The events that the room's tally counts wrongly for most members: replies in threads, those
//! that notify only whom they name, and redacted ones. Each has one row, whoever is to read it.
//! So has an event that is hidden from some member, or that got its content only after it was counted.

use std::collections::BTreeSet;

use halyard_model::{Alert, CommitNo, Urgency};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

const EXCEPTIONS: Table<(OwnedRoomId, u64), Exception> = Table::new(TableNo::AlertExceptions);
const NEWEST: Table<OwnedRoomId, Newest> = Table::new(TableNo::NewestAlerts);
/// For each member, the exceptions that they may not see.
const HIDDEN: Table<(OwnedRoomId, OwnedUserId, u64), ()> = Table::new(TableNo::HiddenAlerts);
/// Exceptions that highlight everyone, and that the tally took for plain messages.
const UNTALLIED: Table<(OwnedRoomId, u64), ()> = Table::new(TableNo::UntalliedAlerts);
/// The commits that withdrew or replaced any.
const WITHDRAWALS: Table<(OwnedRoomId, CommitNo), ()> = Table::new(TableNo::AlertWithdrawals);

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

pub fn raise(txn: &mut Txn, room: &RoomId, alert: &Alert, hidden_from: &BTreeSet<OwnedUserId>) {
    if alert.thread.is_some() || alert.everyone == Urgency::Silent || !hidden_from.is_empty() {
        put(txn, room, alert, false);
    }
    hidden_from.iter().for_each(|user| HIDDEN.put(txn, (room, user, alert.number), &()));
}

pub fn withdraw(txn: &mut Txn, room: &RoomId, alert: &Alert) {
    put(txn, room, alert, true);
    WITHDRAWALS.put(txn, (room, THIS_COMMIT), &());
}

pub fn replace(txn: &mut Txn, room: &RoomId, tallied: &Alert, alert: &Alert) {
    put(txn, room, alert, false);
    WITHDRAWALS.put(txn, (room, THIS_COMMIT), &());
    if alert.everyone == Urgency::Highlight && tallied.everyone != Urgency::Highlight {
        UNTALLIED.put(txn, (room, alert.number), &());
    }
}

/// What an exception is to the room's tally.
pub fn as_tallied(rows: &Rows, room: &RoomId, alert: &Alert) -> Urgency {
    match alert.everyone {
        Urgency::Highlight if !UNTALLIED.contains(rows, (room, alert.number)) => Urgency::Highlight,
        _ => Urgency::Notify,
    }
}

pub fn last_withdrawal(
    rows: &Rows,
    room: &RoomId,
    after: CommitNo,
    upto: CommitNo,
) -> Option<CommitNo> {
    (after < upto).then_some(())?;
    Some(WITHDRAWALS.range(rows, (room, after.next())..=(room, upto)).next_back()?.key.1)
}

/// Those of the numbers in a range that `user` may not see.
pub fn hidden_from(
    rows: &Rows,
    room: &RoomId,
    user: &UserId,
    first: u64,
    last: u64,
) -> BTreeSet<u64> {
    HIDDEN.range(rows, (room, user, first)..=(room, user, last)).map(|row| row.key.2).collect()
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
