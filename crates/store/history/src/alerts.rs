//! A room's [alerts](Alert), one row each, whoever is to read them.
//!
//! Each [`ALERTS_A_BATCH`]th alert has its batch added to the sets of their [labels](Label), so
//! an ordinary one writes only its own row. An [`Index`] puts the sets and the last few rows together.
//!
//! A redaction amends an alert and its labels in place. What it was is kept under that commit, for
//! readers whose horizon is earlier.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use halyard_model::{Added, Alert, CommitNo};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::labels::{Label, Numbers};

const ALERTS: Table<(OwnedRoomId, u64), Alert> = Table::new(TableNo::Alerts);
const NEWEST: Table<OwnedRoomId, Newest> = Table::new(TableNo::NewestAlerts);
/// Each alert that a commit amended, as it was before.
const AMENDED: Table<(OwnedRoomId, CommitNo, u64), Alert> = Table::new(TableNo::AmendedAlerts);
/// The commits that amended any.
const WITHDRAWALS: Table<(OwnedRoomId, CommitNo), ()> = Table::new(TableNo::AlertWithdrawals);

/// Part of the disk format.
const ALERTS_A_BATCH: u64 = 32;
/// A batch with more is labelled off the async threads.
const MOST_LABELS_AT_ONCE: usize = 256;

/// The highest numbers among a room's alerts that are not plain. A member who has read past them,
/// and has the default rules, is counted by one subtraction.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Newest {
    pub any: u64,
    pub in_thread: u64,
    purged: Added<u64, 5>,
}

impl Newest {
    /// Everyone counts as having read up to here.
    pub fn purged(&self) -> u64 {
        self.purged.into_inner().unwrap_or(0)
    }
}

/// It may be from after the horizon.
pub fn newest(rows: &Rows, room: &RoomId) -> Newest {
    NEWEST.get(rows, room).unwrap_or_default()
}

/// It may have been amended after the horizon.
pub fn get(rows: &Rows, room: &RoomId, number: u64) -> Option<Alert> {
    ALERTS.get(rows, (room, number))
}

/// `alert` has the room's next number.
pub fn raise(txn: &mut Txn, room: &RoomId, alert: &Alert, is_plain: bool) {
    ALERTS.put(txn, (room, alert.number), alert);
    if !is_plain {
        note_newest(txn, room, alert);
    }
    if let Some(thread) = &alert.thread {
        Label::InThread(&thread.root).set(txn, room, [alert.number], true);
    }
    if labelled_upto(alert.number) == alert.number {
        let batch = (room, alert.number + 1 - ALERTS_A_BATCH)..=(room, alert.number);
        let batch = Vec::from_iter(ALERTS.range(txn, batch).map(|row| row.value));
        let labels = by_label(&batch);
        // Refused time, the command is run again.
        if labels.len() <= MOST_LABELS_AT_ONCE || txn.need_time().is_ok() {
            labels.into_iter().for_each(|(label, numbers)| label.set(txn, room, numbers, true));
        }
    }
}

/// `newest` is the room's last number. An alert keeps its thread.
pub fn amend(txn: &mut Txn, room: &RoomId, was: &Alert, is: &Alert, newest: u64) {
    if !AMENDED.contains(txn, (room, THIS_COMMIT, was.number)) {
        AMENDED.put(txn, (room, THIS_COMMIT, was.number), was);
    }
    WITHDRAWALS.put(txn, (room, THIS_COMMIT), &());
    ALERTS.put(txn, (room, is.number), is);
    note_newest(txn, room, is);
    if is.number <= labelled_upto(newest) {
        let [had, has] = [was, is].map(|alert| BTreeSet::from_iter(Label::all_of(alert)));
        for label in had.symmetric_difference(&has) {
            label.set(txn, room, [is.number], has.contains(label));
        }
    }
}

/// Their labels stay, at a few bits each, and are never read.
pub fn purge(txn: &mut Txn, room: &RoomId, numbers: RangeInclusive<u64>) {
    NEWEST.put(txn, room, &Newest { purged: Added::new(*numbers.end()), ..newest(txn, room) });
    WITHDRAWALS.put(txn, (room, THIS_COMMIT), &());
    numbers.for_each(|number| ALERTS.delete(txn, (room, number)));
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

fn note_newest(txn: &mut Txn, room: &RoomId, alert: &Alert) {
    let Newest { any, in_thread, purged } = newest(txn, room);
    let in_thread = if alert.thread.is_some() { in_thread.max(alert.number) } else { in_thread };
    NEWEST.put(txn, room, &Newest { any: any.max(alert.number), in_thread, purged });
}

fn labelled_upto(newest: u64) -> u64 {
    newest - newest % ALERTS_A_BATCH
}

/// `alerts` are in order.
fn by_label(alerts: &[Alert]) -> BTreeMap<Label<'_>, Vec<u64>> {
    let mut labels = BTreeMap::<_, Vec<_>>::new();
    for alert in alerts {
        Label::all_of(alert).for_each(|label| labels.entry(label).or_default().push(alert.number));
    }
    labels
}

/// The labels of a room's alerts as of the horizon.
pub struct Index<'a> {
    rows: &'a Rows,
    room: &'a RoomId,
    labelled_upto: u64,
    /// The alerts that the stored sets lack, or have as they became after the horizon.
    apart: Vec<Alert>,
    numbers_apart: Numbers,
}

impl<'a> Index<'a> {
    /// For the numbers in `range`, which ends at the horizon's tally.
    pub fn new(rows: &'a Rows, room: &'a RoomId, range: &RangeInclusive<u64>) -> Self {
        let labelled_upto = labelled_upto(*range.end());
        let last = (room, (labelled_upto + 1).max(*range.start()))..=(room, *range.end());
        let mut alerts =
            BTreeMap::from_iter(ALERTS.range(rows, last).map(|row| (row.key.1, row.value)));
        if NEWEST.stamped(rows, room).is_some_and(|(written, _)| written > rows.upto()) {
            // The oldest copy of an alert comes last, and stays.
            let since = AMENDED.range(rows, (room, rows.upto().next())..=(room, THIS_COMMIT));
            alerts.extend(since.rev().map(|row| (row.key.2, row.value)));
        }
        let (numbers_apart, apart) = alerts.into_iter().unzip();
        Self { rows, room, labelled_upto, apart, numbers_apart }
    }

    /// Those in `range` that have a label of [`Label::all_of`].
    pub fn numbers(&self, label: Label, range: &RangeInclusive<u64>) -> Numbers {
        let labelled = *range.start()..=self.labelled_upto.min(*range.end());
        let mut numbers = label.read(self.rows, self.room, &labelled) - &self.numbers_apart;
        let apart = self.apart.iter().filter(|alert| label.is_of(alert)).map(|alert| alert.number);
        numbers.extend(apart.filter(|number| range.contains(number)));
        numbers
    }
}
