//! A partition's part in [absences](halyard_protocol::absences): it numbers them, and names their ends.

use halyard_model::{Hint, Membership, Result};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn};
use halyard_protocol::{
    absences::{AwaitTurns, NumberAbsence, end_of, is_outside},
    history::RoomOf,
};
use ruma::RoomId;
use serde::{Deserialize, Serialize};

use crate::members::Move;

/// Each user's newest.
const NUMBERS: Table<String, u64> = Table::new(TableNo::AbsenceNumbers);
/// By user, number and the room that ended it. Several rooms may do so at once.
const ENDED: Table<(String, u64, String), ()> = Table::new(TableNo::EndedAbsences);

/// A merge that removes more makes no absences, since each takes commits of its own.
const MOST_LEAVERS: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
struct NoteAbsence(RoomOf);

impl Job for NoteAbsence {
    const NAME: &'static str = "NoteAbsence";
    const RUNS_APART: bool = true;
    const MERGES: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, NumberAbsence(user)| number(txn, user.as_str()))
        .command(|_, AwaitTurns| Ok(()))
        .job(|cluster, NoteAbsence(left)| async move { cluster.note_absence(left).await });
}

fn has_ended(rows: &Rows, user: &str, number: u64) -> bool {
    ENDED.scan(rows, (user, number)).next().is_some()
}

fn number(txn: &mut Txn, user: &str) -> Result<u64> {
    let next = match NUMBERS.get(txn, user) {
        Some(newest) if !has_ended(txn, user, newest) => return Ok(newest),
        newest => newest.unwrap_or(0) + 1,
    };
    NUMBERS.put(txn, user, &next);
    Ok(next)
}

/// `moves` are those of local users. Returns what the commit's record must name.
pub fn follow(txn: &mut Txn, room: &RoomId, moves: &[Move]) -> Vec<Hint> {
    let changes = || moves.iter().filter(|it| Membership::is_change(it.from, it.to));
    let leavers = || changes().filter(|it| is_outside(it.to));
    if leavers().count() <= MOST_LEAVERS {
        for Move { user, .. } in leavers() {
            txn.enqueue(&NoteAbsence(RoomOf { room: room.into(), user: user.clone() }));
        }
    }
    let end = |change: &Move| {
        let user = change.user.as_str();
        let number = NUMBERS.get(txn, user).filter(|it| !has_ended(txn, user, *it))?;
        ENDED.put(txn, (user, number, room.as_str()), &());
        Some(end_of(user, number))
    };
    changes().filter_map(end).collect()
}

pub fn ends(rows: &Rows) -> impl Iterator<Item = Hint> {
    ENDED.scan(rows, ()).map(|row| end_of(&row.key.0, row.key.1))
}
