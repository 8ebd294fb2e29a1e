//! Joins the ledger to a Raft group.

use std::{io, sync::Arc};

use bytes::Bytes;
use halyard_budget::uncontained;
use halyard_model::{CommitHash, CommitNo, Ordered, PartitionId, Split};
use halyard_replica::{Batch, Eraser, GroupId, Machine, Mark, Slice, View};
use tokio::sync::watch;

use crate::{
    Builder, Rows, THIS_COMMIT, erasure, expiry,
    halves::Halving,
    hashes,
    ledger::{COMMITS, Entry, HEAD, Head, Target},
    migration::Migrations,
    positions,
    rows::{Applied, Overlay, Scan, Stamped, Written, bounds, unstamp},
};

pub(super) struct Ledger {
    id: PartitionId,
    child: Option<PartitionId>,
    head: Head,
    migrations: Migrations,
    eraser: Eraser,
    applied: watch::Sender<Readable>,
}

/// The commits as of which a fresh view can be read.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Readable {
    /// `None` until the partition has been migrated.
    pub oldest: Option<CommitNo>,
    pub newest: CommitNo,
    /// The last that this replica has made since it was opened.
    pub child: Option<PartitionId>,
}

impl Ledger {
    pub fn new(builder: &Builder, id: PartitionId, applied: watch::Sender<Readable>) -> Self {
        let eraser = erasure::eraser(builder);
        Self {
            id,
            child: None,
            head: Head::default(),
            migrations: builder.migrations.clone(),
            eraser,
            applied,
        }
    }

    fn publish(&self, view: &View, oldest: Option<CommitNo>) {
        let oldest =
            oldest.or_else(|| self.migrations.serves_from(&rows(view.clone(), THIS_COMMIT)));
        let now = Readable { oldest, newest: self.head.commit, child: self.child };
        self.applied.send_if_modified(|applied| std::mem::replace(applied, now) != now);
    }
}

pub fn rows(view: View, upto: CommitNo) -> Rows {
    Rows::new(Arc::new(view), Overlay::new(), upto)
}

/// A replica's newest commit, and its recorded positions from the last that this commit knew of.
/// A lagging follower with the same newest commit may lack the later ones.
pub fn progress(view: View) -> Ordered {
    let rows = rows(view, THIS_COMMIT);
    let head = HEAD.get(&rows, ()).unwrap_or_default();
    let known = COMMITS.get(&rows, head.commit).map_or(CommitNo(0), |summary| summary.recorded);
    let commits = (known.0..=head.recorded.0).map(CommitNo);
    let positions = commits.filter_map(|commit| Some((commit, positions::of(&rows, commit)?)));
    let hash = hashes::of(&rows, head.commit).expect("the newest commit is recent");
    Ordered { commit: head.commit, hash, unrecorded: positions.collect() }
}

/// Those that a replica's rows have been through, oldest first.
pub fn splits(view: View) -> Vec<Split> {
    rows(view, THIS_COMMIT).halves().path().collect()
}

impl Machine for Ledger {
    type Entry = Entry;
    /// Whether the entry was accepted.
    type Outcome = bool;
    const NEEDS_LEAVE_TO_FOUND: bool = true;

    /// A split that has begun cannot be taken back, and its parent leaves no store until it has ended.
    fn may_use_reserve(entry: &Entry) -> bool {
        entry.halving.get().is_some()
    }

    fn mark(view: View, unapplied: &[Entry], number: Option<u64>) -> Option<Mark> {
        let found = hashes::after(&rows(view, THIS_COMMIT), unapplied, number.map(CommitNo));
        // Commits from before there were hashes all look alike.
        let (commit, hash) = found.filter(|it| it.0 == CommitNo(0) || it.1 != CommitHash::NONE)?;
        Some(Mark { number: commit.0, hash: hash.0 })
    }

    fn eraser(&self) -> Option<Eraser> {
        Some(self.eraser.clone())
    }

    fn late_sweep(view: View) -> u64 {
        let rows = rows(view, THIS_COMMIT);
        // Either only grows.
        erasure::LATE_SWEEP.stamped(&rows, ()).map_or(0, |(commit, ())| commit.0)
            + rows.halves().shed.0
    }

    fn load(&mut self, view: &View) -> io::Result<()> {
        self.head = HEAD.get(&rows(view.clone(), THIS_COMMIT), ()).unwrap_or_default();
        self.publish(view, None);
        Ok(())
    }

    fn apply(&mut self, _term: u64, entry: Entry, batch: &mut Batch) -> io::Result<bool> {
        let (before, halving) = (self.head.commit, entry.halving.into_inner());
        let is_accepted = self.head.apply(entry, batch);
        if let Some(halving @ Halving { split, known_side, .. }) = halving.filter(|_| is_accepted) {
            halving.apply(known_side.unwrap_or(self.id == split.child), self.head.commit, batch);
            if known_side.is_none() && self.id == split.parent {
                batch.fork(GroupId(split.child.0.into()));
                self.child = Some(split.child);
            }
        }
        if let Some(rows) = expiry::due(before, self.head.commit) {
            batch.expire(rows);
        }
        Ok(is_accepted)
    }

    fn applied(&mut self, view: &View) {
        let Readable { oldest, newest, .. } = *self.applied.borrow();
        // An empty replica may go on to apply an earlier release's entries.
        self.publish(view, oldest.filter(|_| newest > CommitNo(0)));
    }
}

/// A node that cannot read its disk stops, and the other replicas carry on.
fn read<T>(from_disk: impl FnOnce() -> io::Result<T>) -> T {
    uncontained(|| {
        from_disk().unwrap_or_else(|error| panic!("cannot read a partition's rows: {error}"))
    })
}

/// Takes each step of a scan through [`read`].
struct Reading<I>(I);

impl<T, I: Iterator<Item = io::Result<T>>> Iterator for Reading<I> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        read(|| self.0.next().transpose())
    }
}

impl<T, I: DoubleEndedIterator<Item = io::Result<T>>> DoubleEndedIterator for Reading<I> {
    fn next_back(&mut self) -> Option<T> {
        read(|| self.0.next_back().transpose())
    }
}

fn stamped(row: Slice) -> Stamped {
    unstamp(row.into())
}

impl Applied for View {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        read(|| View::get(self, key)).map(stamped)
    }

    fn get_shared(&self, key: &[u8]) -> Option<Stamped> {
        read(|| View::get_shared(self, key)).map(stamped)
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped> {
        let rows = Reading(uncontained(|| View::range(self, bounds(start, end))));
        Box::new(rows.map(|(key, row)| (key.into(), stamped(row))))
    }
}

impl Target for Batch {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        read(|| Batch::get(self, key)).map(stamped)
    }

    fn set(&mut self, key: Bytes, row: Written) {
        match row {
            Some(row) => self.put(key, row),
            None => self.delete(key),
        }
    }
}
