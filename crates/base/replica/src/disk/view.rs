//! Consistent reads of one keyspace. A row that fails its checksum is an error, never an answer.

use std::{io, ops::Bound, sync::Arc};

use fjall::{Guard, Keyspace, Readable, Slice, Snapshot};
use serde::de::DeserializeOwned;

use super::health::Health;
use crate::types::decode;

/// This key, and all above it, are ours and not the machine's.
pub const RESERVED: &[u8] = &[0xFF];

/// The rows between two batches. It is cheap to take, but holds back compaction while it is kept.
#[derive(Clone)]
pub struct View {
    snapshot: Arc<Snapshot>,
    keyspace: Keyspace,
    health: Arc<Health>,
}

impl View {
    pub(super) fn new(snapshot: Arc<Snapshot>, keyspace: Keyspace, health: Arc<Health>) -> Self {
        Self { snapshot, keyspace, health }
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        self.health.check(self.snapshot.get(&self.keyspace, key))
    }

    pub fn prefix(&self, prefix: &[u8]) -> Scan {
        if prefix.is_empty() {
            return self.range((Bound::Unbounded, Bound::Unbounded));
        }
        self.scan(self.snapshot.prefix(&self.keyspace, prefix))
    }

    pub fn range(&self, (start, end): (Bound<&[u8]>, Bound<&[u8]>)) -> Scan {
        let end = match end {
            Bound::Included(key) | Bound::Excluded(key) if key < RESERVED => end,
            _ => Bound::Excluded(RESERVED),
        };
        self.scan(self.snapshot.range::<&[u8], _>(&self.keyspace, (start, end)))
    }

    pub(crate) fn with_reserved(&self) -> Scan {
        self.scan(self.snapshot.iter(&self.keyspace))
    }

    pub(crate) fn decoded<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)?.map(|value| decode(&value)).transpose()
    }

    pub(crate) fn keyspace(&self) -> &Keyspace {
        &self.keyspace
    }

    fn scan(&self, rows: fjall::Iter) -> Scan {
        Scan { rows, health: self.health.clone() }
    }
}

/// Keys with their values, in key order.
pub struct Scan {
    rows: fjall::Iter,
    health: Arc<Health>,
}

impl Scan {
    fn read(&self, row: Option<Guard>) -> Option<io::Result<(Slice, Slice)>> {
        row.map(|row| self.health.check(row.into_inner()))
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
