//! Large commits, written a piece at a time and shown all at once.
//!
//! Most rows go straight to their final place, stamped with a ticket instead of a commit number
//! and holding whatever they replace. Readers get the replaced value until the ticket is adopted,
//! which is one small write. So the commit itself is quick to apply, and one that never happens
//! needs no undoing. Deletions, and rows whose key holds the commit's number, wait in
//! [`DEFERRED`] and are written with the commit.

use bytes::Bytes;
use halyard_model::CommitNo;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Table, TableNo,
    ledger::Target,
    rows::{Change, Packed, Stamped, decode, encode},
};

/// By ticket, then by piece.
pub(crate) const DEFERRED: Table<(u64, u32), Vec<Change>> = Table::new(TableNo::DeferredPieces);
/// The row's own stamp is the commit that adopted the ticket.
const ADOPTED: Table<u64, ()> = Table::new(TableNo::AdoptedStagings);

pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Set in every ticket, and in no commit number.
const TICKET_BIT: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Staged {
    ticket: u64,
    pub pieces: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    ticket: u64,
    pub number: u32,
    changes: Vec<Change>,
}

#[derive(Serialize, Deserialize)]
struct Provisional {
    value: Bytes,
    replaces: Option<Stamped>,
}

/// Moves `changes` into pieces, if they would fill more than one.
pub(crate) fn split(changes: &mut Vec<Change>) -> Option<(Staged, Vec<Piece>)> {
    if changes.iter().map(Change::size).sum::<usize>() <= PIECE_BYTES {
        return None;
    }
    let (ticket, mut offset) = (rand::random::<u64>() | TICKET_BIT, 0);
    let runs = changes.drain(..).chunk_by(|change| {
        offset += change.size();
        offset / PIECE_BYTES
    });
    let piece = |(number, (_, run))| Piece { ticket, number, changes: Iterator::collect(run) };
    let pieces: Vec<_> = (0..).zip(&runs).map(piece).collect();
    Some((Staged { ticket, pieces: pieces.len() as u32 }, pieces))
}

/// What a stored row reads as. `get` reads other stored rows.
pub(crate) fn resolve(row: Stamped, get: impl FnOnce(&[u8]) -> Option<Stamped>) -> Option<Stamped> {
    let (CommitNo(stamp), stored) = &row;
    if stamp & TICKET_BIT == 0 {
        return Some(row);
    }
    let Provisional { value, replaces } = decode(stored);
    match ADOPTED.stamped_with(stamp, get) {
        Some((commit, ())) => Some((commit, value)),
        None => replaces,
    }
}

/// A provisional row as a plain one, without what it replaced, if its commit has happened.
pub(crate) fn adopted(
    (CommitNo(stamp), stored): &Stamped,
    get: impl FnOnce(&[u8]) -> Option<Stamped>,
) -> Option<Stamped> {
    let ticket = Some(stamp).filter(|stamp| *stamp & TICKET_BIT != 0)?;
    let (commit, ()) = ADOPTED.stamped_with(ticket, get)?;
    Some((commit, decode::<Provisional>(stored).value))
}

impl Piece {
    pub fn apply(self, target: &mut impl Target) {
        let mut deferred = Vec::new();
        for change in self.changes {
            // Two owners' provisional rows under one key would hide each other.
            if change.is_flag {
                target.write(change, CommitNo(0));
                continue;
            }
            let Change { key, blank: None, value: Some(value), .. } = change else {
                deferred.push(change);
                continue;
            };
            let replaces = target.get(&key).and_then(|row| resolve(row, |key| target.get(key)));
            let value = Some(encode(&Provisional { value, replaces }));
            target.write(Change { key, value, ..change }, CommitNo(self.ticket));
        }
        if !deferred.is_empty() {
            target.write(DEFERRED.change((self.ticket, self.number), Some(&deferred)), CommitNo(0));
        }
    }
}

impl Staged {
    /// Every piece must have been applied.
    pub fn adopt(self, commit: CommitNo, target: &mut impl Target) {
        for piece in (0..self.pieces).map(|number| (self.ticket, number)) {
            if let Some((_, changes)) = DEFERRED.stamped_with(piece, |key| target.get(key)) {
                target.unpack(&Packed::new(&changes, commit));
                target.write(DEFERRED.change(piece, None), commit);
            }
        }
        target.write(ADOPTED.change(self.ticket, Some(&())), commit);
    }
}
