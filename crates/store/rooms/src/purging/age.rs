//! Says which events are old. An event's date is only its author's word, and history is purged in
//! order, so one that is dated ahead must not keep all later ones.

use halyard_model::{CommitNo, Result, now_ms};
use halyard_partition::{Rows, Table, TableNo, Txn};
use halyard_protocol::purging::NoteTime;

/// A row's commit was made at the time in its key.
const TIMES: Table<(u64,), ()> = Table::new(TableNo::CommitTimes);

const DAY_MS: u64 = 24 * 3600 * 1000;

pub fn note_time(txn: &mut Txn, _: NoteTime) -> Result<()> {
    TIMES.put(txn, (now_ms(),), &());
    Ok(())
}

/// Whether an event of this commit and date was written, or had reached us, before a time. A date
/// that is over a day ahead is none: such an event goes with the one before it.
pub fn is_before(rows: &Rows, time_ms: u64) -> impl Fn(CommitNo, u64) -> bool + Copy + use<> {
    let made = TIMES.range(rows, ..(time_ms,)).next_back().map(|row| row.commit);
    let latest_ms = now_ms() + DAY_MS;
    move |commit, written_ms| Some(commit) <= made || !(time_ms..latest_ms).contains(&written_ms)
}
