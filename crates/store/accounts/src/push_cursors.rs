//! How far each pusher has got, since format 7.
//!
//! A pusher that keeps up follows its worker's [mark](MarkId), so one row moves the cursors of all
//! who do. One that falls behind leaves the mark in the commit that would have taken it past.
//!
//! The partition itself writes these rows, and may not see an account's newest commands. So they are
//! apart from the pushers' own, and one that outlives its pusher is never read.

use std::collections::HashSet;

use halyard_model::{CommitNo, Epoch, Era, Position, Result};
use halyard_partition::{Rows, Table, TableNo, Txn};
use halyard_protocol::push::{AdvancePushers, CursorMove, MarkId, PusherId};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::tables::{PUSH_KEYS, PUSHERS};

/// By the pusher's id and its `since`.
const PROGRESS: Table<(OwnedUserId, String, String, u64), Progress> =
    Table::new(TableNo::PushProgress);
const MARKS: Table<u64, Position> = Table::new(TableNo::PushMarks);

/// A worker makes a mark when it starts. After so many, those that nobody follows are deleted.
const MARKS_A_SWEEP: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Progress {
    cursor: Position,
    epoch: Epoch,
    era: Era,
    follows: Option<MarkId>,
}

impl Progress {
    fn reached(&self, rows: &Rows) -> Position {
        let mark = self.follows.and_then(|mark| MARKS.get(rows, mark.0));
        self.cursor.max(mark.unwrap_or_default())
    }
}

/// Unless it has not moved since the finalize.
pub fn of(rows: &Rows, id: &PusherId, since: Position) -> Option<(Position, Epoch)> {
    let progress = PROGRESS.get(rows, (&id.user, &id.app, &id.key, since.0))?;
    Some((progress.reached(rows), progress.epoch))
}

pub fn delete(txn: &mut Txn, id: &PusherId, since: Position) {
    if PROGRESS.contains(txn, (&id.user, &id.app, &id.key, since.0)) {
        PROGRESS.delete(txn, (&id.user, &id.app, &id.key, since.0));
    }
}

pub fn advance(txn: &mut Txn, command: AdvancePushers) -> Result<Vec<u32>> {
    let AdvancePushers { mark, epoch, era, moves, upto } = command;
    if moves.len() > 32 {
        txn.need_time()?;
    }
    let mut passed_over = Vec::new();
    for (place, CursorMove { id, since, cursor, follows }) in (0..).zip(moves) {
        let key = (&id.user, &id.app, &id.key, since.0);
        let is_here = txn.keeps(CommitNo(0), || id.user.to_string())
            && PUSHERS.get(txn, (&id.user, &id.app, &id.key)).is_some_and(|it| it.since == since);
        // A worker that has lost the pusher must not take it off its successor's mark.
        let is_overtaken = |old: Progress| {
            let is_further = (old.reached(txn), true) > (cursor, follows);
            old.era == era && old.follows != Some(mark) && is_further
        };
        if !is_here || PROGRESS.get(txn, key).is_some_and(is_overtaken) {
            passed_over.push(place);
            continue;
        }
        PROGRESS.put(txn, key, &Progress { cursor, epoch, era, follows: follows.then_some(mark) });
    }
    if let Some(upto) = upto {
        let old = MARKS.get(txn, mark.0);
        if old.is_none() && (MARKS.scan(txn, ()).count() + 1).is_multiple_of(MARKS_A_SWEEP) {
            sweep(txn)?;
        }
        MARKS.put(txn, mark.0, &upto.max(old.unwrap_or_default()));
    }
    Ok(passed_over)
}

fn sweep(txn: &mut Txn) -> Result<()> {
    txn.need_time()?;
    let mut followed = HashSet::new();
    for (app, key, user) in PUSH_KEYS.scan(txn, ()).map(|row| row.key) {
        let rows = PROGRESS.scan(txn, (user, app, key));
        followed.extend(rows.filter_map(|row| Some(row.value.follows?.0)));
    }
    let marks = MARKS.scan(txn, ()).map(|row| row.key);
    for unused in Vec::from_iter(marks.filter(|mark| !followed.contains(mark))) {
        MARKS.delete(txn, unused);
    }
    Ok(())
}
