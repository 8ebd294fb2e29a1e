//! Changes the rows of a restore before they serve, so that going back in time lets nobody back in.
//!
//! An *amendment* is decided like a command, from the rows of a *witness*: the end of a history that
//! the archive has after the restored moment. It makes no commit: its rows and jobs are added to the
//! last one. Nobody can tell, since a restore resets every reader.
//!
//! One rule, [`Later::say`], decides every row that gives or denies access.
//!
//! 1. Access is copied whole from the latest witness. So each restore carries all of it forward.
//! 2. A history that the latest does not hold, as after a forced recovery, closes whatever it has
//!    otherwise. That may be an earlier witness, or the restored moment itself.
//! 3. Where two histories have parted, the one that has not touched a row since has no say on it.

mod hearing;
mod tables;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Deref,
};

use halyard_model::{CommitNo, Result};
use halyard_protocol::accounts::{AreNamesClosed, ReopenNames};
use halyard_replica::View;
use serde::{Serialize, de::DeserializeOwned};

use self::hearing::{Parting, Role};
pub use self::hearing::{Point, Restoring, Witness, has_commit};
use crate::{
    AsKey, Builder, Key, Rows, THIS_COMMIT, Table, TableNo, Txn,
    engine::rows,
    ledger::{HEAD, JOBS},
    memo::Memo,
    migration::set_note,
    rows::{Packed, decode_key, encode, table_of},
    txn::{Pace, Verdict},
};

const NAMES_CLOSED: &str = "names are closed";
const UNDO: Table<(), ()> = Table::new(TableNo::Undo);

/// Counts the events that a later order may have redacted, and that stay whole.
pub const UNREDACTED: &str = "unredacted";

pub fn rows_of(view: View) -> Rows {
    rows(view, THIS_COMMIT)
}

/// What the operator is told.
#[derive(Default)]
pub struct Report {
    /// How many amendments of each kind changed something.
    pub counts: RefCell<BTreeMap<&'static str, u64>>,
    /// A sentence for each right that only the operator can give back.
    pub closed: RefCell<BTreeSet<String>>,
}

/// What a witness does to one row of access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Say {
    /// Its row, or its lack of one, replaces the restored row.
    Copy,
    /// If the two differ, neither may work.
    Close,
}

/// One partition of a witness, beside a restored one that has some of its owners.
pub struct Later<'a> {
    rows: Rows,
    restoring: &'a Restoring,
    parting: Parting,
    role: Role,
    is_of_both: &'a dyn Fn(&str) -> bool,
    report: &'a Report,
}

impl Deref for Later<'_> {
    type Target = Rows;

    fn deref(&self) -> &Rows {
        &self.rows
    }
}

impl Later<'_> {
    /// `written` gives the commit that wrote the row. For rows that lack it, `removed` gives the last
    /// commit that may have deleted it. `None` leaves the restored row as it is.
    pub fn say(
        &self,
        written: impl Fn(&Rows) -> Option<CommitNo>,
        removed: impl Fn(&Rows) -> Option<CommitNo>,
    ) -> Option<Say> {
        let Parting { first_own, are_amended, is_heir, .. } = self.parting;
        let sides = [&self.restoring.original, &self.rows];
        let stamps = sides.map(written);
        let has_touched = |side: usize| match (stamps[side], stamps[1 - side]) {
            (Some(written), _) => written >= first_own,
            (None, Some(others)) if others < first_own => true,
            (None, _) => {
                let last = Some(last_commit(sides[side]));
                are_amended[side] || removed(sides[side]).min(last) >= Some(first_own)
            }
        };
        match self.role {
            Role::Held => None,
            Role::Latest if is_heir => Some(Say::Copy),
            _ if !has_touched(1) => None,
            Role::Latest if !has_touched(0) => Some(Say::Copy),
            Role::Latest | Role::Rival => Some(Say::Close),
        }
    }

    /// The same for a row that commands delete only [in order](Txn::in_order).
    pub fn say_of<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        owner: impl AsRef<str> + AsKey<Key = K>,
    ) -> Option<Say> {
        self.say(|rows| table.stamp(rows, &owner), |rows| rows.last_in_order(owner.as_ref(), &[]))
    }

    /// Whether it has no say on any row, since a later witness holds all of it.
    pub fn is_held(&self) -> bool {
        self.role == Role::Held
    }

    /// Whether the later history has that restored commit too.
    pub fn has(&self, restored: CommitNo) -> bool {
        restored <= self.parting.last_common
    }

    pub fn has_lost_nothing(&self) -> bool {
        self.has(last_commit(&self.restoring.original))
    }

    /// Whether a later row may have been written after the two parted.
    pub fn is_new(&self, written: CommitNo) -> bool {
        let parted = self.parting.last_common;
        // An earlier restore of this moment added its amendments to that very commit.
        written > parted || (written == parted && self.has_lost_nothing())
    }

    pub fn restored(&self) -> Rows {
        self.restoring.rows()
    }

    /// It passes over an owner who is another partition's at either moment.
    pub fn amend(
        &self,
        kind: &'static str,
        owner: impl AsRef<str>,
        decide: impl FnOnce(&mut Txn) -> Result<()>,
    ) -> io::Result<()> {
        let owner = owner.as_ref();
        if (self.is_of_both)(owner) && self.restoring.amend(owner, decide)? {
            self.count(kind, 1);
        }
        Ok(())
    }

    pub fn count(&self, kind: &'static str, more: u64) {
        *self.report.counts.borrow_mut().entry(kind).or_default() += more;
    }

    pub fn tell(&self, closed: String) {
        self.report.closed.borrow_mut().insert(closed);
    }

    /// Gives the restored rows this one's row, or its lack of one.
    pub fn copy<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        txn: &mut Txn,
        table: &Table<K, V>,
        key: impl AsKey<Key = K>,
    ) {
        match table.get(self, &key) {
            _ if self.agrees(txn, table, &key) => {}
            Some(value) => table.put(txn, key, &value),
            None => table.delete(txn, key),
        }
    }

    pub fn agrees<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        restored: &Rows,
        table: &Table<K, V>,
        key: impl AsKey<Key = K>,
    ) -> bool {
        are_same(&table.get(restored, &key), &table.get(self, &key))
    }

    /// For what gives no access, and is only ever added. Copies a row that is [newer](Self::is_newer).
    pub fn follow<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        txn: &mut Txn,
        table: &Table<K, V>,
        key: impl AsKey<Key = K>,
    ) {
        if self.is_newer(txn, |rows| table.stamped(rows, &key)) {
            self.copy(txn, table, key);
        }
    }

    /// Whether it has a row that follows the restored one, which no later witness has changed.
    fn is_newer<V: Serialize>(
        &self,
        restored: &Rows,
        read: impl Fn(&Rows) -> Option<(CommitNo, V)>,
    ) -> bool {
        let [(old, was), (new, _), (_, is)] =
            [&self.restoring.original, &self.rows, restored].map(|rows| read(rows).unzip());
        new.is_some_and(|it| self.is_new(it) || it >= self.parting.first_own)
            && old.is_none_or(|it| self.has(it) || self.parting.is_heir)
            && are_same(&was, &is)
    }
}

/// For stored values that cannot be compared otherwise.
pub fn are_same<V: Serialize>(one: &V, other: &V) -> bool {
    encode(one) == encode(other)
}

fn last_commit(rows: &Rows) -> CommitNo {
    HEAD.get(rows, ()).unwrap_or_default().commit
}

impl Restoring {
    /// Returns whether it has changed anything.
    pub fn amend(
        &self,
        owner: &str,
        decide: impl FnOnce(&mut Txn) -> Result<()>,
    ) -> io::Result<bool> {
        let mut changes =
            match Txn::run(self.rows(), owner.into(), Pace::Slow, Memo::default(), decide).0 {
                Verdict::Commit(draft, ()) => draft.changes,
                Verdict::Reply(reply) => return reply.map(|()| false).map_err(io::Error::other),
                Verdict::NeedsTime(_) => unreachable!("it had time"),
            };
        let (stored, commit) = (self.rows(), last_commit(&self.original));
        changes.retain(|change| table_of(&change.key) != Some(UNDO.id().0));
        for change in changes.iter_mut().filter(|it| table_of(&it.key) == Some(JOBS.id().0)) {
            let (queue, _, place): (String, CommitNo, u32) = decode_key(&change.key);
            let taken =
                JOBS.scan(&stored, (&queue, commit)).next_back().map_or(0, |it| it.key.2 + 1);
            change.key = JOBS.change((queue, THIS_COMMIT, taken + place), None).key;
        }
        self.amendments.borrow_mut().extend(Packed::new(&changes, commit).rows());
        Ok(true)
    }
}

impl Rows {
    /// From a restore until the operator reopens them.
    pub fn are_names_closed(&self) -> bool {
        self.has_note(NAMES_CLOSED)
    }
}

pub(crate) fn register(builder: &mut Builder) {
    builder
        .command(|txn, ReopenNames| set_note(txn, NAMES_CLOSED, false))
        .quick_query(|view, halyard_protocol::operating::HasCommit(commit, hash)| {
            Ok(commit.0 == 0 || crate::hashes::of(view, commit) == Some(hash))
        })
        .quick_query(|view, AreNamesClosed| Ok(view.are_names_closed()));
}
