//! What a group replicates: a deterministic machine over the group's own rows.

use std::io;

use fjall::Slice;
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    disk::{Expired, RESERVED, View},
    erasure::Eraser,
    recovery::rivals::Mark,
    types::GroupId,
};

const ROWS_EXPECTED: usize = 100;

/// Every replica applies the same entries in the same order. An error stops the node.
pub trait Machine: Send + 'static {
    type Entry: Serialize + DeserializeOwned + Send + 'static;
    type Outcome: Send + 'static;
    /// Its group is founded empty only after [`allow_founding`](crate::Group::allow_founding).
    const NEEDS_LEAVE_TO_FOUND: bool = false;

    /// Whether the entry is small and may be the way out of a full disk, so that it can use the reserve.
    fn may_use_reserve(_entry: &Self::Entry) -> bool {
        false
    }

    /// Of the commit with this number, or else the newest, once the `unapplied` entries are in `rows`.
    /// `None` if it is not held, or cannot be told from another history's.
    fn mark(_rows: View, _unapplied: &[Self::Entry], _number: Option<u64>) -> Option<Mark> {
        None
    }

    /// With one, whatever the machine deletes or overwrites leaves the node's files within seven days.
    fn eraser(&self) -> Option<Eraser> {
        None
    }

    /// Changes whenever the machine has deleted copies that it kept for [too long](crate::LATE_AFTER).
    fn late_sweep(_rows: View) -> u64 {
        0
    }

    /// Rebuilds whatever is kept in memory: at the start, and after a snapshot replaced the rows.
    fn load(&mut self, view: &View) -> io::Result<()>;

    /// Several entries may share a batch. Readers see none of it until [`Self::applied`].
    fn apply(
        &mut self,
        term: u64,
        entry: Self::Entry,
        batch: &mut Batch,
    ) -> io::Result<Self::Outcome>;

    /// The batch is now readable. Runs before its outcomes are handed to their proposers.
    fn applied(&mut self, _view: &View) {}
}

/// Writes that become visible together. A key has 1 to 65,535 bytes and does not start with 0xFF.
pub struct Batch {
    before: View,
    writes: FxHashMap<Slice, Option<Slice>>,
    pub(crate) expired: Option<Vec<Expired>>,
    pub(crate) forked: Option<GroupId>,
}

impl Batch {
    pub(crate) fn new(before: View) -> Self {
        let writes = FxHashMap::with_capacity_and_hasher(ROWS_EXPECTED, Default::default());
        Self { before, writes, expired: None, forked: None }
    }

    pub fn put(&mut self, key: impl Into<Slice>, value: impl Into<Slice>) {
        self.write(key.into(), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl Into<Slice>) {
        self.write(key.into(), None);
    }

    /// Replaces the earlier rules. None outlasts the process, so repeat them now and then.
    pub fn expire(&mut self, rows: Vec<Expired>) {
        self.expired = Some(rows);
    }

    /// Has this entry [begin another group](crate::storage::forking), which the caller then opens.
    pub fn fork(&mut self, child: GroupId) {
        self.forked = Some(child);
    }

    /// Sees this batch's own writes.
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        match self.writes.get(key) {
            Some(written) => Ok(written.clone()),
            None => self.before.get(key),
        }
    }

    fn write(&mut self, key: Slice, value: Option<Slice>) {
        assert!(key.first().is_some_and(|&first| first != RESERVED[0]), "a reserved key");
        self.writes.insert(key, value);
    }

    pub(crate) fn put_reserved(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.writes.insert(key.into(), Some(value.into()));
    }

    pub(crate) fn into_writes(self) -> impl Iterator<Item = (Slice, Option<Slice>)> {
        // In order, each insertion finds much of its path already in the processor's cache.
        let mut writes = Vec::from_iter(self.writes);
        writes.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        writes.into_iter()
    }
}
