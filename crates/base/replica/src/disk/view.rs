//! Consistent reads of one tree. A row that fails its checksum is an error, never an answer.

use std::{io, ops::Bound, sync::Arc};

use lsm_tree::{AbstractTree, AnyTree, Guard, IterGuardImpl, SeqNo, Slice};
use serde::de::DeserializeOwned;

use super::health::Health;
use crate::types::decode;

/// This key, and all above it, are ours and not the machine's.
pub const RESERVED: &[u8] = &[0xFF];

/// The rows between two batches. It is cheap to take, but holds back compaction while it is kept.
#[derive(Clone)]
pub struct View {
    lsm: AnyTree,
    seqno: SeqNo,
    _hold: Hold,
    health: Arc<Health>,
}

/// Whatever keeps the files that a view reads.
type Hold = Arc<dyn Send + Sync>;
type Rows = Box<dyn DoubleEndedIterator<Item = IterGuardImpl> + Send>;

impl View {
    pub(super) fn new(lsm: AnyTree, seqno: SeqNo, hold: Hold, health: Arc<Health>) -> Self {
        Self { lsm, seqno, _hold: hold, health }
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        self.health.check(self.lsm.get(key, self.seqno))
    }

    pub fn prefix(&self, prefix: &[u8]) -> Scan {
        if prefix.is_empty() {
            return self.range((Bound::Unbounded, Bound::Unbounded));
        }
        self.scan(self.lsm.prefix(prefix, self.seqno, None))
    }

    pub fn range(&self, (start, end): (Bound<&[u8]>, Bound<&[u8]>)) -> Scan {
        let end = match end {
            Bound::Included(key) | Bound::Excluded(key) if key < RESERVED => end,
            _ => Bound::Excluded(RESERVED),
        };
        self.scan(self.lsm.range::<&[u8], _>((start, end), self.seqno, None))
    }

    pub(crate) fn with_reserved(&self) -> Scan {
        self.scan(self.lsm.iter(self.seqno, None))
    }

    pub(crate) fn decoded<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)?.map(|value| decode(&value)).transpose()
    }

    fn scan(&self, rows: Rows) -> Scan {
        Scan { rows, view: self.clone() }
    }
}

/// Keys with their values, in key order.
pub struct Scan {
    rows: Rows,
    view: View,
}

impl Scan {
    fn read(&self, row: Option<IterGuardImpl>) -> Option<io::Result<(Slice, Slice)>> {
        row.map(|row| self.view.health.check(row.into_inner()))
    }
}

impl Iterator for Scan {
    type Item = io::Result<(Slice, Slice)>;

    fn next(&mut self) -> Option<Self::Item> {
        let row = self.rows.next();
        self.read(row)
    }
}

impl DoubleEndedIterator for Scan {
    fn next_back(&mut self) -> Option<Self::Item> {
        let row = self.rows.next_back();
        self.read(row)
    }
}
