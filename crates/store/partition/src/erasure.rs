//! Takes out of a partition's own rows the copies of what has been redacted or deleted.
//!
//! The replica removes old *versions* of rows from its files. These copies are in live rows:
//!
//! | Copy | Goes when |
//! |---|---|
//! | A row as it was before a commit | The leader [sweeps](crate::undo), within a day |
//! | What a row of a [large commit](crate::staging) replaced | The replica rewrites its rows |
//! | A to-device message or a changed event in a commit's stored body | The same |
//! | The rows of the other [half](crate::halves) of a split, and all bodies from before it | The same |
//!
//! A deletion that comes days late, as after a long stop, has each replica rewrite its rows at once.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use halyard_model::{Commit, CommitNo};
use halyard_replica::{Eraser, Revision, View};

use crate::{
    Builder, Rows, THIS_COMMIT, Table, TableNo, Txn,
    halves::{Halves, OwnerInValue},
    ledger::{COMMITS, HEAD, OUTLINES, Summary},
    rows::{Applied, Overlay, Stamped, decode, decode_key, encode, unstamp},
    staging::{self, PIECE_BYTES},
};

/// See [`Builder::erase_in_bodies`](crate::Builder::erase_in_bodies).
pub(crate) type EraseInBody = fn(&Rows, &mut Commit) -> bool;

/// Only the commit that last wrote it matters.
pub(crate) const LATE_SWEEP: Table<(), ()> = Table::new(TableNo::LateSweep);

impl Txn {
    /// Has each replica rewrite its rows at once: this commit ends a large purge, or deletes a copy of
    /// redacted text that should have gone [long ago](halyard_replica::LATE_AFTER).
    pub fn note_late_erasure(&mut self) {
        LATE_SWEEP.put(self, (), &());
    }
}

pub(crate) fn eraser(builder: &Builder) -> Eraser {
    let erasure = Erasure::new(builder);
    Arc::new(move |view: View| Arc::new(erasure.clone().of(view)))
}

/// What a replica's rewrite makes of rows in memory.
pub(crate) fn rewritten(builder: &Builder, applied: &Overlay) -> Overlay {
    let revise = Erasure::new(builder).of(applied.clone());
    let rows = applied.iter().filter_map(|(key, row)| match revise(key, row.as_ref()?) {
        Revision::Keep => Some((key.clone(), row.clone())),
        Revision::Replace(new) => Some((key.clone(), Some(new))),
        Revision::Drop => None,
    });
    rows.collect()
}

#[derive(Clone)]
struct Erasure {
    in_bodies: Vec<EraseInBody>,
    in_values: Vec<OwnerInValue>,
    summaries: Range<Vec<u8>>,
    outlines: Range<Vec<u8>>,
}

fn is_in(keys: &Range<Vec<u8>>, key: &[u8]) -> bool {
    (&keys.start[..]..&keys.end[..]).contains(&key)
}

impl Erasure {
    fn new(builder: &Builder) -> Self {
        let (first, end) = (CommitNo(0), CommitNo(THIS_COMMIT.0 - 1));
        let outlines = OUTLINES.keys((first, 0)..(end, 0));
        let (in_bodies, in_values) =
            (builder.erase_in_bodies.clone(), builder.owners_in_values.clone());
        Self { in_bodies, in_values, summaries: COMMITS.keys(first..end), outlines }
    }

    fn of(self, applied: impl Applied + Clone + 'static) -> impl Fn(&[u8], &Bytes) -> Revision {
        let halves = Halves::stored(|key| applied.get(key));
        let shed = halves.clone().upto(halves.shed);
        move |key, row| {
            let row = unstamp(row.clone());
            if self.is_shed(&shed, key, &row) {
                return Revision::Drop;
            }
            let new =
                self.silenced(shed.shed, key, &row).or_else(|| self.revise(&applied, key, row));
            new.map_or(Revision::Keep, |(commit, value)| {
                Revision::Replace([&commit.0.to_be_bytes(), &value[..]].concat().into())
            })
        }
    }

    fn is_shed(&self, shed: &Halves, key: &[u8], (commit, value): &Stamped) -> bool {
        let named = || self.in_values.iter().find_map(|owner| owner(key, value));
        let is_elsewhere = |owner: String| !shed.keeps(owner.as_bytes(), *commit);
        let is_earlier = *commit < shed.shed;
        !shed.holds_key(key)
            || is_earlier && (is_in(&self.outlines, key) || named().is_some_and(is_elsewhere))
    }

    /// No body from before a split is given out once that is shed, and no redaction in the other half
    /// would reach it.
    fn silenced(&self, shed: CommitNo, key: &[u8], (commit, value): &Stamped) -> Option<Stamped> {
        let summary = (*commit < shed && is_in(&self.summaries, key)).then(|| decode(value))?;
        Some((*commit, encode(&Summary { outline: encode(&Commit::Silent), ..summary })))
    }

    fn revise<A>(&self, applied: &A, key: &[u8], (stamp, value): Stamped) -> Option<Stamped>
    where
        A: Applied + Clone + 'static,
    {
        if !is_in(&self.summaries, key) && !is_in(&self.outlines, key) {
            return staging::adopted(&(stamp, value), |key| applied.get(key));
        }
        let rows = Rows::new(Arc::new(applied.clone()), Overlay::new(), THIS_COMMIT);
        if stamp > HEAD.get(&rows, ())?.commit {
            return None;
        }
        if is_in(&self.outlines, key) {
            return Some((stamp, encode(&self.piece(&rows, decode_key(key))?)));
        }
        let summary: Summary = decode(&value);
        let outline = self.outline(&rows, &summary.outline)?;
        Some((stamp, encode(&Summary { outline, ..summary })))
    }

    /// `None` also for one that is in pieces, or of which some have expired.
    fn outline(&self, rows: &Rows, outline: &[u8]) -> Option<Bytes> {
        let mut body = postcard::from_bytes(outline).ok()?;
        let changes = self.in_bodies.iter().filter(|erase| erase(rows, &mut body)).count();
        (changes > 0).then(|| encode(&body))
    }

    /// One merge replaces all of an outline's pieces. Their number stays.
    fn piece(&self, rows: &Rows, (commit, number): (CommitNo, u32)) -> Option<Bytes> {
        let pieces = Vec::from_iter(OUTLINES.scan(rows, (commit,)).map(|row| row.value));
        let (whole, number) = (self.outline(rows, &pieces.concat())?, number as usize);
        let start_of = |number: usize| match number < pieces.len() {
            true => whole.len().min(number * PIECE_BYTES),
            false => whole.len(),
        };
        Some(whole.slice(start_of(number)..start_of(number + 1)))
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{AccountChange, AccountCommit};

    use super::*;
    use crate::ledger::{Head, Target};

    fn rewritten(applied: &Overlay, in_bodies: Vec<EraseInBody>) -> Overlay {
        let mut builder = Builder::default();
        builder.erase_in_bodies = in_bodies;
        super::rewritten(&builder, applied)
    }

    fn rows(applied: &Overlay) -> Rows {
        Rows::new(Arc::new(applied.clone()), Overlay::new(), THIS_COMMIT)
    }

    #[test]
    fn a_staged_row_forgets_what_it_replaced_only_once_its_commit_is_applied() {
        const TABLE: Table<u8, String> = Table::new(TableNo::Test4);
        let (mut applied, new) = (Overlay::new(), "x".repeat(PIECE_BYTES));
        applied.write(TABLE.change(0_u8, Some(&"secret".into())), CommitNo(1));
        let (staged, pieces) = staging::split(&mut vec![TABLE.change(0_u8, Some(&new))]).unwrap();
        pieces.into_iter().for_each(|piece| piece.apply(&mut applied));
        applied = rewritten(&applied, Vec::new());
        assert_eq!(TABLE.stamped(&rows(&applied), 0_u8), Some((CommitNo(1), "secret".into())));

        staged.adopt(CommitNo(2), &mut applied);
        let has_secret = |applied: &Overlay| {
            applied.values().flatten().any(|row| row.windows(6).any(|it| it == b"secret"))
        };
        assert!(has_secret(&applied));
        applied = rewritten(&applied, Vec::new());
        assert!(!has_secret(&applied));
        assert!(TABLE.stamped(&rows(&applied), 0_u8) == Some((CommitNo(2), new)));
    }

    #[test]
    fn an_outline_in_pieces_is_revised_whole_and_only_once_the_view_has_its_commit() {
        fn body(changes: usize) -> Commit {
            let changes = vec![AccountChange::KeysChanged; changes];
            Commit::Account(AccountCommit { user: ruma::owned_user_id!("@a:b"), changes }.into())
        }
        let shrink: EraseInBody = |_, it| std::mem::replace(it, body(1)) != body(1);
        let grow: EraseInBody = |_, it| std::mem::replace(it, body(3 * PIECE_BYTES)) != body(0);
        for (erase, newest, changes) in
            [(shrink, 1, PIECE_BYTES), (shrink, 2, 1), (grow, 2, 3 * PIECE_BYTES)]
        {
            let (mut applied, commit) = (Overlay::new(), CommitNo(2));
            let head = Head { commit: CommitNo(newest), ..Head::default() };
            applied.write(HEAD.change((), Some(&head)), commit);
            for (number, piece) in (0_u32..).zip(encode(&body(PIECE_BYTES)).chunks(PIECE_BYTES)) {
                let piece = Bytes::copy_from_slice(piece);
                applied.write(OUTLINES.change((commit, number), Some(&piece)), commit);
            }
            let rows = rows(&rewritten(&applied, vec![erase]));
            let pieces = Vec::from_iter(OUTLINES.scan(&rows, (commit,)).map(|row| row.value));
            assert!(decode::<Commit>(&pieces.concat()) == body(changes));
        }
    }
}
