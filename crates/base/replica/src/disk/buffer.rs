//! A tree's newest rows, in memory.
//!
//! It stands in for the library's skip list, where each step of a search misses the processor's
//! cache twice. Here a node holds the first bytes of many keys, which settle most comparisons.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
    sync::Arc,
};

use lsm_tree::{InternalValue, SeqNo, Slice, ValueType};
use parking_lot::RwLock;

/// What a row takes besides its own bytes.
const ROW_OVERHEAD_BYTES: usize = 128;
/// A scan copies out a few rows at first, since most want no more, and then ever more at a time.
const ROWS_A_LOOK: [usize; 2] = [4, 256];

/// What a node's buffers share. A larger one makes fewer files to merge and to search.
const NODE_BYTES: usize = 128 << 20;
const SHARE_BYTES_MIN: usize = 8 << 20;
/// A small tree is merged cheaply anyway, so a buffer grows with its tree's files, within these.
const WANTED_BYTES: [usize; 2] = [12 << 20, 32 << 20];
const FILED_PER_BUFFERED: u64 = 4;

/// How large one tree's buffer may grow. Each of a node's trees holds a sibling of the same one.
#[derive(Default)]
pub struct Allotment {
    siblings: Arc<()>,
    /// Random, so that groups under equal load do not all flush at once.
    percent: usize,
    /// What the tree's files take.
    pub filed_bytes: u64,
}

impl Allotment {
    pub fn sibling(&self) -> Self {
        let mut sibling = Self { siblings: self.siblings.clone(), ..Self::default() };
        sibling.draw_again();
        sibling
    }

    pub fn draw_again(&mut self) {
        self.percent = rand::random_range(67..134);
    }

    pub fn bytes(&self) -> usize {
        let share = NODE_BYTES / Arc::strong_count(&self.siblings);
        let wanted = (self.filed_bytes / FILED_PER_BUFFERED) as usize;
        let wanted = wanted.clamp(WANTED_BYTES[0], WANTED_BYTES[1]);
        wanted.min(share.max(SHARE_BYTES_MIN)) / 100 * self.percent
    }
}

#[derive(Default)]
pub struct Buffer(RwLock<Rows>);

#[derive(Default)]
struct Rows {
    /// Each key's newest version.
    newest: BTreeMap<Key, u32>,
    versions: Vec<Version>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    /// Padded with zeros, so it never disagrees with the order of `whole`.
    start: [u64; 3],
    whole: Slice,
}

struct Version {
    seqno: SeqNo,
    /// `None` is a deletion.
    value: Option<Slice>,
    replaces: Option<u32>,
}

impl Key {
    fn new(whole: Slice) -> Self {
        let mut start = [[0; 8]; 3];
        let length = whole.len().min(size_of_val(&start));
        start.as_flattened_mut()[..length].copy_from_slice(&whole[..length]);
        Self { start: start.map(u64::from_be_bytes), whole }
    }
}

impl Rows {
    fn version(&self, newest: u32, before: SeqNo) -> Option<&Version> {
        let at = |index: u32| &self.versions[index as usize];
        std::iter::successors(Some(at(newest)), |version| version.replaces.map(at))
            .find(|version| version.seqno < before)
    }

    fn row(&self, key: &Key, newest: u32, before: SeqNo) -> Option<InternalValue> {
        let Version { seqno, value, .. } = self.version(newest, before)?;
        let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
        let value = value.clone().unwrap_or_else(Slice::empty);
        Some(InternalValue::from_components(key.whole.clone(), value, *seqno, kind))
    }
}

impl Buffer {
    /// `seqno` is at least that of every earlier write.
    pub fn write(&self, key: Slice, value: Option<Slice>, seqno: SeqNo) {
        let rows = &mut *self.0.write();
        rows.bytes += ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, |it| it.len());
        let replaces = rows.newest.insert(Key::new(key), rows.versions.len() as u32);
        rows.versions.push(Version { seqno, value, replaces });
    }

    pub fn bytes(&self) -> usize {
        self.0.read().bytes
    }

    /// What the last write before `seqno` left, if this buffer holds one.
    pub fn get(&self, key: &[u8], seqno: SeqNo) -> Option<Option<Slice>> {
        let (key, rows) = (Key::new(key.into()), self.0.read());
        Some(rows.version(*rows.newest.get(&key)?, seqno)?.value.clone())
    }

    /// The same for a range of keys, with tombstones. It holds no lock between two rows.
    pub fn range(self: Arc<Self>, start: Bound<Slice>, end: Bound<Slice>, seqno: SeqNo) -> Range {
        let unread = Some([start.map(Key::new), end.map(Key::new)]);
        Range { buffer: self, seqno, unread, read: Default::default(), rows_a_look: ROWS_A_LOOK[0] }
    }

    /// Lends out the newest row of every key. No write can be made meanwhile.
    pub fn with_newest<T>(
        &self,
        read: impl FnOnce(&mut dyn Iterator<Item = InternalValue>) -> T,
    ) -> T {
        let rows = self.0.read();
        read(&mut rows.newest.iter().filter_map(|(key, at)| rows.row(key, *at, SeqNo::MAX)))
    }
}

/// The arrays have the front first, and then the back.
pub struct Range {
    buffer: Arc<Buffer>,
    seqno: SeqNo,
    unread: Option<[Bound<Key>; 2]>,
    /// Outermost first.
    read: [VecDeque<InternalValue>; 2],
    rows_a_look: usize,
}

impl Range {
    fn step(&mut self, end: usize) -> Option<lsm_tree::Result<InternalValue>> {
        while self.read[end].is_empty()
            && let Some(unread) = self.unread.take()
        {
            self.unread = self.look(unread, end);
        }
        self.read[end].pop_front().or_else(|| self.read[1 - end].pop_back()).map(Ok)
    }

    /// Reads from one end of `unread`, and returns what is left of it.
    fn look(&mut self, mut unread: [Bound<Key>; 2], end: usize) -> Option<[Bound<Key>; 2]> {
        if is_empty(&unread) {
            return None;
        }
        let rows = self.buffer.0.read();
        let mut keys = rows.newest.range((unread[0].as_ref(), unread[1].as_ref()));
        let mut last = None;
        for _ in 0..self.rows_a_look {
            let (key, newest) = if end == 0 { keys.next() } else { keys.next_back() }?;
            self.read[end].extend(rows.row(key, *newest, self.seqno));
            last = Some(key);
        }
        unread[end] = Bound::Excluded(last?.clone());
        self.rows_a_look = ROWS_A_LOOK[1].min(self.rows_a_look * 4);
        Some(unread)
    }
}

/// `BTreeMap` panics at some empty ranges.
fn is_empty(range: &[Bound<Key>; 2]) -> bool {
    use Bound::{Excluded, Included};
    match range {
        [Included(start), Included(end)] => start > end,
        [Included(start) | Excluded(start), Included(end) | Excluded(end)] => start >= end,
        _ => false,
    }
}

impl Iterator for Range {
    type Item = lsm_tree::Result<InternalValue>;

    fn next(&mut self) -> Option<Self::Item> {
        self.step(0)
    }
}

impl DoubleEndedIterator for Range {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.step(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_grows_with_its_tree_as_far_as_the_nodes_other_trees_allow() {
        let mib = |trees, filed_mib: u64| {
            let node = Allotment::default();
            let mut all = Vec::from_iter((0..trees).map(|_| node.sibling()));
            (all[0].percent, all[0].filed_bytes) = (100, filed_mib << 20);
            all[0].bytes().div_ceil(1 << 20)
        };
        assert_eq!(
            [mib(3, 0), mib(3, 80), mib(3, 9000), mib(7, 9000), mib(40, 9000)],
            [12, 20, 32, 16, 8]
        );
    }
}
