//! Keeps the steps of a [move](halyard_protocol::moving) in order, and their notes.

use std::{io, ops::Bound};

use halyard_model::{Error, Result};
use halyard_protocol::moving::{ListMoved, Move, ReadNotes, SHELF, Step};

use crate::{Builder, Rows, Table, TableNo, Txn, amending::Later};

/// Each owner's newest pass, and how many of its steps have been taken.
const TAKEN: Table<(String,), (u64, u64)> = Table::new(TableNo::MoveSteps);
const NOTES: Table<(String, String), i64> = Table::new(TableNo::MoveNotes);
const LISTED_AT_ONCE: usize = 1000;

pub(crate) fn register(builder: &mut Builder) {
    builder
        .step(|_, _, ()| Ok(()))
        .query(|view, ReadNotes { owners }| {
            let of = |owner| NOTES.scan(view, (owner,)).map(|row| (row.key.1, row.value)).collect();
            Ok(owners.into_iter().map(of).collect())
        })
        .query(|view, ListMoved { prefix, after }| {
            let start = Bound::Excluded((after.max(prefix.clone()),));
            let owners = TAKEN.range(view, (start, Bound::Unbounded)).map(|row| row.key.0);
            Ok(owners.take_while(|it| it.starts_with(&prefix)).take(LISTED_AT_ONCE).collect())
        });
}

impl Builder {
    /// `take` is given the owner, and runs off the async threads.
    pub fn step<S: Step>(
        &mut self,
        take: impl Fn(&mut Txn, &str, S) -> Result<()> + Send + Sync + 'static,
    ) -> &mut Self {
        self.import(move |txn, Move { owner, pass, number, step, notes }| {
            let next = TAKEN.get(txn, (&owner,)).unwrap_or_default().max((pass, 0));
            if pass < next.0 {
                return Err(Error::forbidden("another import has begun since this one"));
            } else if number > next.1 {
                return Err(Error::invalid_param("an earlier step was not taken"));
            } else if number < next.1 {
                return Ok(());
            }
            txn.need_time()?;
            take(txn, &owner, step)?;
            TAKEN.put(txn, (&owner,), &(pass, number + 1));
            notes.into_iter().for_each(|(name, value)| txn.leave_note(&name, value));
            Ok(())
        })
    }
}

impl Rows {
    pub fn note_of(&self, owner: &str, name: &str) -> Option<i64> {
        NOTES.get(self, (owner, name))
    }
}

impl Later<'_> {
    /// A restore copies the access that later passes have brought. The next pass takes back only what
    /// is noted, so the notes must come too. An account that is new gets them as it is made.
    pub(crate) fn amend_moves(&self) -> io::Result<()> {
        for row in TAKEN.scan(self, ()).filter(|_| !self.is_held()) {
            let owner = &row.key.0;
            if owner.starts_with('@') || owner.starts_with(SHELF) {
                self.amend("notes of the move from Synapse", owner, |txn| {
                    let taken = TAKEN.get(txn, (owner,));
                    if taken != Some(row.value) && (taken.is_some() || owner.starts_with(SHELF)) {
                        txn.let_move_go_on(self);
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }
}

impl Txn {
    /// Whether the owner has had an earlier step.
    pub fn has_moved_in(&self) -> bool {
        TAKEN.contains(self, (&*self.owner,))
    }

    /// For an owner that a restore takes from `later` rows. If a pass brought it, the next may again.
    /// Its notes keep their names and become 0, so that pass sends all anew or takes it back.
    pub fn let_move_go_on(&mut self, later: &Rows) {
        let owner = self.owner.clone();
        if TAKEN.contains(later, (&*owner,)) {
            TAKEN.put(self, (&*owner,), &(0, 0));
            NOTES.scan(later, (&*owner,)).for_each(|row| NOTES.put(self, row.key, &0));
        }
    }

    pub fn note(&self, name: &str) -> Option<i64> {
        self.note_of(&self.owner, name)
    }

    pub fn leave_note(&mut self, name: &str, value: Option<i64>) {
        let owner = self.owner.clone();
        match value {
            Some(value) => NOTES.put(self, (&*owner, name), &value),
            None => NOTES.delete(self, (&*owner, name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::MemoryPartition;

    #[test]
    fn a_step_is_taken_once_in_its_turn_and_not_after_a_later_pass() {
        let mut store = MemoryPartition::new(register);
        let attempts = [
            ((5, 1), false, None),
            ((5, 0), true, Some(1)),
            ((5, 1), true, Some(2)),
            ((5, 0), true, Some(2)),
            ((6, 0), true, Some(4)),
            ((5, 2), false, Some(4)),
        ];
        for (value, ((pass, number), is_ok, noted)) in (0..).zip(attempts) {
            let notes = vec![("n".into(), Some(value))];
            let outcome = store.import(Move { owner: "o".into(), pass, number, step: (), notes });
            let notes = store.read(ReadNotes { owners: vec!["o".into()] }).unwrap();
            assert_eq!((outcome.is_ok(), notes[0].get("n").copied()), (is_ok, noted), "{value}");
        }
    }
}
