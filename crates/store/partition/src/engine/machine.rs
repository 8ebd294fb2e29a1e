//! Joins the ledger to a Raft group. On disk, a row is its commit's number and then its value.

use std::{
    io::{self, Read},
    sync::Arc,
};

use bytes::Bytes;
use halyard_model::{CommitNo, Position};
use halyard_replica::{Batch, Machine, Slice, View};
use tokio::sync::watch;

use crate::{
    Rows, THIS_COMMIT,
    ledger::{COMMITS, Entry, HEAD, Head, Target},
    positions,
    rows::{Applied, Overlay, Scan, Stamped, Written, bounds},
};

pub(super) struct Ledger {
    head: Head,
    /// The newest commit that a fresh view holds.
    applied: watch::Sender<CommitNo>,
}

impl Ledger {
    pub fn new(applied: watch::Sender<CommitNo>) -> Self {
        Self { head: Head::default(), applied }
    }
}

pub fn rows(view: View, upto: CommitNo) -> Rows {
    Rows::new(Arc::new(view), Overlay::new(), upto)
}

/// A replica's newest commit, and its recorded positions from the last that this commit knew of.
/// A lagging follower with the same newest commit may lack the later ones.
pub fn progress(view: View) -> (CommitNo, Vec<(CommitNo, Position)>) {
    let rows = rows(view, THIS_COMMIT);
    let head = HEAD.get(&rows, ()).unwrap_or_default();
    let known = COMMITS.get(&rows, head.commit).map_or(CommitNo(0), |summary| summary.recorded);
    let commits = (known.0..=head.recorded.0).map(CommitNo);
    let positions = commits.filter_map(|commit| Some((commit, positions::of(&rows, commit)?)));
    (head.commit, positions.collect())
}

impl Machine for Ledger {
    type Entry = Entry;
    /// Whether the entry was accepted.
    type Outcome = bool;

    fn load(&mut self, view: &View) -> io::Result<()> {
        self.head = HEAD.get(&rows(view.clone(), THIS_COMMIT), ()).unwrap_or_default();
        self.applied(view);
        Ok(())
    }

    fn apply(&mut self, _term: u64, entry: Entry, batch: &mut Batch) -> io::Result<bool> {
        Ok(self.head.apply(entry, batch))
    }

    fn applied(&mut self, _: &View) {
        let commit = self.head.commit;
        self.applied.send_if_modified(|applied| std::mem::replace(applied, commit) != commit);
    }
}

/// A node that cannot read its disk stops, and the other replicas carry on.
fn read<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| panic!("cannot read a partition's rows: {error}"))
}

fn unstamp(row: impl AsRef<[u8]> + Send + 'static) -> Stamped {
    let mut row = Bytes::from_owner(row);
    let stamp = row.first_chunk().copied().expect("a row starts with its commit");
    (CommitNo(u64::from_be_bytes(stamp)), row.split_off(stamp.len()))
}

impl Applied for View {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        read(View::get(self, key)).map(unstamp)
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped> {
        let rows = View::range(self, bounds(start, end)).map(read);
        Box::new(rows.map(|(key, row)| (Bytes::from_owner(key), unstamp(row))))
    }
}

impl Target for Batch {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        read(Batch::get(self, key)).map(unstamp)
    }

    fn set(&mut self, key: Bytes, (commit, value): Written) {
        match value {
            Some(value) => {
                let stamp = commit.0.to_be_bytes();
                let row = Slice::from_reader(&mut stamp.chain(&*value), stamp.len() + value.len());
                self.put(&*key, row.expect("memory can be read"));
            }
            None => self.delete(&*key),
        }
    }
}
