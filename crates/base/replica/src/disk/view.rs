//! Consistent reads of one tree. A row that fails its checksum is an error, never an answer.

use std::{io, ops::Bound, sync::Arc};

use lsm_tree::{
    AbstractTree, AnyTree, BoxedIterator, Guard, InternalValue, SeqNo, Slice, ValueType,
    merge::Merger, mvcc_stream::MvccStream, range::prefix_to_range,
};
use serde::de::DeserializeOwned;

use super::{buffer::Buffer, health::Health, repeats::Repeats};
use crate::types::decode;

/// This key, and all above it, are ours and not the machine's.
pub const RESERVED: &[u8] = &[0xFF];

/// The rows between two batches. It is cheap to take, but holds back compaction while it is kept.
#[derive(Clone)]
pub struct View {
    lsm: AnyTree,
    moment: Arc<Moment>,
    _hold: Hold,
    health: Arc<Health>,
    is_watched: bool,
}

/// Whatever keeps the files that a view reads.
type Hold = Arc<dyn Send + Sync>;

/// A view shows the writes before `seqno`, from the files of that time and from `buffers`.
pub(super) struct Moment {
    pub seqno: SeqNo,
    /// Newest first.
    pub buffers: Vec<Arc<Buffer>>,
    /// Shared with the moments that have the same files, if those are a tree's.
    pub repeats: Option<Arc<Repeats>>,
}

impl View {
    pub(super) fn new(lsm: AnyTree, moment: Arc<Moment>, hold: Hold, health: Arc<Health>) -> Self {
        Self { lsm, moment, _hold: hold, health, is_watched: false }
    }

    /// For work that writes wait for. Each read of its files counts as waiting for the disk.
    pub fn watched(self) -> Self {
        Self { is_watched: true, ..self }
    }

    /// What the tree's files take now. It reads none.
    pub fn disk_bytes(&self) -> u64 {
        self.lsm.disk_space()
    }

    fn read_files<T>(&self, read: impl FnOnce() -> T) -> T {
        let _held = self.is_watched.then(|| self.health.hold());
        fail::fail_point!("replica.read");
        read()
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        self.look_up(key, false)
    }

    /// For a small row that others of a crowd will ask for too.
    pub fn get_shared(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        self.look_up(key, true)
    }

    fn look_up(&self, key: &[u8], is_shared: bool) -> io::Result<Option<Slice>> {
        let Moment { seqno, buffers, repeats } = &*self.moment;
        let buffered = buffers.iter().find_map(|buffer| buffer.get(key, *seqno));
        let filed = || self.health.check(self.read_files(|| self.lsm.get(key, *seqno)));
        match (buffered, repeats) {
            (Some(value), _) => Ok(value),
            (None, Some(repeats)) if is_shared => repeats.get_shared(key, filed),
            (None, Some(repeats)) => repeats.get(key, filed),
            (None, None) => filed(),
        }
    }

    pub fn prefix(&self, prefix: &[u8]) -> Scan {
        let (start, end) = prefix_to_range(prefix);
        self.range((start.as_ref().map(|key| &**key), end.as_ref().map(|key| &**key)))
    }

    pub fn range(&self, (start, end): (Bound<&[u8]>, Bound<&[u8]>)) -> Scan {
        let end = match end {
            Bound::Included(key) | Bound::Excluded(key) if key < RESERVED => end,
            _ => Bound::Excluded(RESERVED),
        };
        self.scan(start, end)
    }

    pub(crate) fn decoded<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)?.map(|value| decode(&value)).transpose()
    }

    pub(crate) fn scan(&self, start: Bound<&[u8]>, end: Bound<&[u8]>) -> Scan {
        let Moment { seqno, buffers, .. } = &*self.moment;
        let filed = self.read_files(|| self.lsm.range::<&[u8], _>((start, end), *seqno, None));
        let filed = filed.map(|row| {
            let (key, value) = row.into_inner()?;
            // Older than any row in a buffer.
            Ok(InternalValue::from_components(key, value, 0, ValueType::Value))
        });
        if buffers.is_empty() {
            return Scan { rows: Box::new(filed), view: self.clone() };
        }
        let (start, end) = (start.map(Slice::from), end.map(Slice::from));
        let buffered = buffers.iter().map(|buffer| -> BoxedIterator {
            Box::new(buffer.clone().range(start.clone(), end.clone(), *seqno))
        });
        let newest = MvccStream::new(Merger::new(buffered.chain([Box::new(filed) as _]).collect()));
        let rows = newest.filter(|row| !row.as_ref().is_ok_and(InternalValue::is_tombstone));
        Scan { rows: Box::new(rows), view: self.clone() }
    }
}

/// Keys with their values, in key order.
pub struct Scan {
    rows: BoxedIterator<'static>,
    view: View,
}

impl Scan {
    fn read(&self, row: lsm_tree::Result<InternalValue>) -> io::Result<(Slice, Slice)> {
        self.view.health.check(row).map(|row| (row.key.user_key, row.value))
    }
}

impl Iterator for Scan {
    type Item = io::Result<(Slice, Slice)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.view.read_files(|| self.rows.next()).map(|row| self.read(row))
    }
}

impl DoubleEndedIterator for Scan {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.view.read_files(|| self.rows.next_back()).map(|row| self.read(row))
    }
}
