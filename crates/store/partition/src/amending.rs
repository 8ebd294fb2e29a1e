//! Changes the rows of a restore before they serve, so that going back in time lets nobody back in.
//!
//! An *amendment* is decided like a command, from the rows that a later moment had. It makes no commit:
//! its rows and jobs are added to the last one. Nobody can tell, since a restore resets every reader.
//! Each must do no harm if it is made again.

use std::{cell::RefCell, collections::BTreeMap, io, ops::Deref};

use halyard_model::{CommitHash, CommitNo, Format, Ordered, Result};
use halyard_protocol::{
    PARTITION_ITSELF,
    accounts::{AreNamesClosed, ReopenNames},
};
use halyard_replica::{Seed, View};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    AsKey, Builder, Key, Rows, StartsWith, THIS_COMMIT, Table, TableNo, Txn,
    engine::rows,
    hashes,
    ledger::{HEAD, JOBS},
    memo::Memo,
    migration::set_note,
    rows::{Packed, decode_key, encode, table_of},
    txn::{Pace, Verdict},
};

const NAMES_CLOSED: &str = "names are closed";
const UNDO: Table<(), ()> = Table::new(TableNo::Undo);

/// How many amendments of each kind changed something.
pub type Tally = RefCell<BTreeMap<&'static str, u64>>;
/// Counts the rows that both histories have changed.
pub const CONFLICTS: &str = "conflicts";
/// Counts the events that a later order may have redacted, and that stay whole.
pub const UNREDACTED: &str = "unredacted";

/// How far a later history is believed.
#[derive(Clone, Copy, PartialEq)]
pub enum Say {
    /// Its changes are the first to be taken.
    First,
    /// It began with the same amendments that the restored rows have just had. So what it has written
    /// since is newer than both, and a row that they added and it lacks was deleted.
    Heir,
    /// It was lost, or given up for a reason that nobody noted, which may have been an intruder. So it
    /// speaks last, and only ends rights.
    Doubtful,
    /// The same, but it began as a heir. So what it has written since is newer than the restored rows.
    DoubtfulHeir,
}

impl Say {
    pub fn is_doubtful(self) -> bool {
        matches!(self, Self::Doubtful | Self::DoubtfulHeir)
    }
}

/// One partition of a later moment, beside a restored one that has some of its owners.
pub struct Later<'a> {
    rows: Rows,
    seed: &'a Seed,
    /// The restored cluster's, which a partition without commits has not noted.
    format: Format,
    /// The restored rows before any amendment.
    original: Rows,
    /// The last commit that both have.
    parted: CommitNo,
    say: Say,
    is_of_both: &'a dyn Fn(&str) -> bool,
    tally: &'a Tally,
}

impl Deref for Later<'_> {
    type Target = Rows;

    fn deref(&self) -> &Rows {
        &self.rows
    }
}

impl<'a> Later<'a> {
    /// They parted at `at_most` or before. That counts only where their commits' hashes have expired.
    pub fn new(
        view: View,
        (seed, original): (&'a Seed, View),
        format: Format,
        at_most: CommitNo,
        is_of_both: &'a dyn Fn(&str) -> bool,
        tally: &'a Tally,
    ) -> Self {
        let [rows, original] = [view, original].map(|it| rows(it, THIS_COMMIT));
        let (mut low, mut high) = (0, at_most.min(last_commit(&rows)).0);
        while low < high {
            let middle = low.midpoint(high + 1);
            let [ours, theirs] = [&original, &rows].map(|it| hashes::of(it, CommitNo(middle)));
            match ours.zip(theirs).is_none_or(|(ours, theirs)| ours == theirs) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        Self {
            rows,
            seed,
            format,
            original,
            parted: CommitNo(low),
            say: Say::First,
            is_of_both,
            tally,
        }
    }

    pub fn with_say(self, say: Say) -> Self {
        Self { say, ..self }
    }

    pub fn is_heir(&self) -> bool {
        self.say == Say::Heir
    }

    pub fn is_doubtful(&self) -> bool {
        self.say.is_doubtful()
    }

    pub fn began_as_heir(&self) -> bool {
        matches!(self.say, Say::Heir | Say::DoubtfulHeir)
    }

    /// The restored rows before any amendment. A doubtful history's [change](Self::change) to a row that
    /// holds a list is taken against these and merged, since others may have changed other entries.
    pub fn original(&self) -> &Rows {
        &self.original
    }

    /// Whether the later history has that restored commit too.
    pub fn has(&self, restored: CommitNo) -> bool {
        restored <= self.parted
    }

    pub fn has_lost_nothing(&self) -> bool {
        self.has(last_commit(&self.original))
    }

    /// Whether a later row may have been written after the two parted.
    pub fn is_new(&self, written: CommitNo) -> bool {
        // An earlier restore of this moment added its amendments to that very commit.
        written > self.parted || (written == self.parted && self.has_lost_nothing())
    }

    pub fn restored(&self) -> Rows {
        rows(self.seed.view(), THIS_COMMIT).of_format(self.format)
    }

    /// It passes over an owner who is another partition's at either moment.
    pub fn amend(
        &self,
        kind: &'static str,
        owner: impl AsRef<str>,
        decide: impl FnOnce(&mut Txn) -> Result<()>,
    ) -> io::Result<()> {
        if (self.is_of_both)(owner.as_ref())
            && amend(self.seed, self.restored(), owner.as_ref(), decide)?
        {
            self.count(kind, 1);
        }
        Ok(())
    }

    pub fn count(&self, kind: &'static str, more: u64) {
        *self.tally.borrow_mut().entry(kind).or_default() += more;
    }

    /// What a row has become, if only the later history has changed it since the two parted. Otherwise
    /// either may hold the newer value. A row is amended once, by the latest moment that has changed it.
    pub fn change<V: Serialize>(
        &self,
        restored: &Rows,
        read: impl Fn(&Rows) -> Option<(CommitNo, V)>,
    ) -> Option<Option<V>> {
        let (old, new) = (read(&self.original), read(self));
        let bytes = |row: &Option<(_, V)>| row.as_ref().map(|it| encode(&it.1));
        if self.is_heir() {
            let is_its_own = match &new {
                Some((written, _)) => self.is_new(*written),
                None => old.is_none_or(|it| self.has(it.0)),
            };
            let differs = bytes(&new) != bytes(&read(restored));
            return (is_its_own && differs).then(|| new.map(|it| it.1));
        }
        let is_changed =
            new.as_ref().is_none_or(|it| self.is_new(it.0)) && bytes(&new) != bytes(&old);
        let outranks = self.is_doubtful() && new.is_none();
        if !is_changed || (!outranks && bytes(&read(restored)) != bytes(&old)) {
            return None;
        }
        if old.is_none_or(|it| self.has(it.0)) || (self.began_as_heir() && new.is_some()) {
            return Some(new.map(|it| it.1));
        }
        self.count(CONFLICTS, (new.is_some() && !self.is_doubtful()).into());
        None
    }

    /// Takes over that [change](Self::change). The value must be one that the restored format allows.
    pub fn follow<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        txn: &mut Txn,
        table: &Table<K, V>,
        key: impl AsKey<Key = K>,
    ) {
        match self.change(txn, |rows| table.stamped(rows, &key)) {
            Some(Some(value)) => table.put(txn, key, &value),
            Some(None) => table.delete(txn, key),
            None => {}
        }
    }

    /// The same for each later row whose key starts with `prefix`.
    pub fn follow_all<K: Key + StartsWith<P::Key>, V: Serialize + DeserializeOwned, P: AsKey>(
        &self,
        txn: &mut Txn,
        table: &Table<K, V>,
        prefix: P,
    ) {
        table.scan(self, prefix).for_each(|row| self.follow(txn, table, row.key));
    }
}

/// Whether a later partition shows that it has lost a commit, to one who has only the frontier with it.
pub fn lacks(later: View, ordered: &Ordered) -> bool {
    let later = rows(later, THIS_COMMIT);
    let hash = hashes::of(&later, ordered.commit).filter(|_| ordered.hash != CommitHash::NONE);
    last_commit(&later) < ordered.commit || hash.is_some_and(|it| it != ordered.hash)
}

fn last_commit(rows: &Rows) -> CommitNo {
    HEAD.get(rows, ()).unwrap_or_default().commit
}

fn amend(
    seed: &Seed,
    stored: Rows,
    owner: &str,
    decide: impl FnOnce(&mut Txn) -> Result<()>,
) -> io::Result<bool> {
    let mut changes =
        match Txn::run(stored.afresh(), owner.into(), Pace::Slow, Memo::default(), decide).0 {
            Verdict::Commit(draft, ()) => draft.changes,
            Verdict::Reply(reply) => return reply.map(|()| false).map_err(io::Error::other),
            Verdict::NeedsTime(_) => unreachable!("it had time"),
        };
    let commit = last_commit(&stored);
    changes.retain(|change| table_of(&change.key) != Some(UNDO.id().0));
    for change in changes.iter_mut().filter(|it| table_of(&it.key) == Some(JOBS.id().0)) {
        let (queue, _, place): (String, CommitNo, u32) = decode_key(&change.key);
        let taken = JOBS.scan(&stored, (&queue, commit)).next_back().map_or(0, |it| it.key.2 + 1);
        change.key = JOBS.change((queue, THIS_COMMIT, taken + place), None).key;
    }
    seed.amend(Packed::new(&changes, commit).rows().collect()).map(|()| true)
}

/// No restore can know every account that was made after its moment.
pub fn close_names(seed: &Seed) -> io::Result<()> {
    let stored = rows(seed.view(), THIS_COMMIT);
    amend(seed, stored, PARTITION_ITSELF, |txn| set_note(txn, NAMES_CLOSED, true)).map(drop)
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
        .quick_query(|view, AreNamesClosed| Ok(view.are_names_closed()));
}
