//! Rows in layers: a command's own writes, over its owner's unapplied commits, over the disk.
//!
//! Every row carries the number of the commit that wrote it, which is what lets a reader leave
//! out whatever came after its horizon.

mod by_shard;
mod change;
mod holds;
mod key;
mod merge;
mod owners;
mod registry;
pub(crate) mod restores;
mod table;
mod versioned;

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeMap,
    ops::Bound,
    sync::Arc,
    time::Instant,
};

pub use by_shard::{BY_SHARD_SINCE, ByShard};
use bytes::Bytes;
pub(crate) use change::{Change, Packed, Written, unstamp};
use halyard_model::{CommitNo, Format};
pub use holds::Holds;
pub use key::{AsKey, Key, StartsWith, THIS_COMMIT};
pub(crate) use key::{KEY_BYTES_MAX, TableName, decode_key, table_of};
pub(crate) use owners::{owner_of, queue_apart};
pub use registry::TableNo;
pub use restores::Restored;
use serde::{Serialize, de::DeserializeOwned};
pub use table::{Row, Table, TableId};
pub use versioned::{Recent, Versioned};

use self::merge::Merge;
use crate::{halves::Halves, staging, undo::Ahead};

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    halyard_replica::encode(value).into()
}

pub(crate) fn decode<V: DeserializeOwned>(bytes: &[u8]) -> V {
    postcard::from_bytes(bytes).expect("a checksummed row holds what its table wrote")
}

/// A value, and the commit that wrote it.
pub(crate) type Stamped = (CommitNo, Bytes);
pub(crate) type Scan<'a, V> = Box<dyn DoubleEndedIterator<Item = (Bytes, V)> + 'a>;
/// Clones share structure.
pub(crate) type Overlay = imbl::OrdMap<Bytes, Written>;

fn surviving(row: &Written) -> Option<Stamped> {
    row.clone().map(unstamp)
}

fn unnumbered(change: &Change) -> Option<Stamped> {
    Some((THIS_COMMIT, change.value.clone()?))
}

/// The rows that a replica has applied.
pub(crate) trait Applied: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Stamped>;
    fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped>;

    /// For [`Rows::sharing`].
    fn get_shared(&self, key: &[u8]) -> Option<Stamped> {
        self.get(key)
    }
}

pub(crate) fn bounds<'a>(start: &'a [u8], end: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), Bound::Excluded(end))
}

impl Applied for Overlay {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        surviving(self.get(key)?)
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped> {
        let rows = self.range::<_, [u8]>(bounds(start, end));
        Box::new(rows.filter_map(|(key, row)| Some((key.clone(), surviving(row)?))))
    }
}

/// What tables read from. [`Txn`](crate::Txn) and [`View`](crate::View) both dereference to it,
/// so a function that takes `&Rows` serves commands and queries alike.
pub struct Rows {
    pub(crate) own: BTreeMap<Bytes, Change>,
    pending: Overlay,
    applied: Arc<dyn Applied>,
    upto: CommitNo,
    /// A value that the query needs has been overwritten too often since its horizon.
    pub(crate) overtaken: Cell<bool>,
    /// When a query that runs on an async thread must give up.
    pub(crate) deadline: Option<Instant>,
    /// A query that has read more bytes of values than this must give up too.
    pub(crate) allowance: usize,
    pub(crate) bytes_read: Cell<usize>,
    /// The deadline or the allowance has ended a scan early, so the answer is worthless.
    pub(crate) is_cut_short: Cell<bool>,
    /// What [`undo`](crate::undo) takes back, once a table has asked.
    pub(crate) ahead: OnceCell<Ahead>,
    is_sharing: Cell<bool>,
    halves: OnceCell<Halves>,
    /// Looking up a row of an owner that has moved fails the query.
    is_guarded: bool,
    /// Their [format](Self::format) while no row names a later one.
    pub(crate) least_format: Format,
}

impl Rows {
    pub(crate) fn new(applied: Arc<dyn Applied>, pending: Overlay, upto: CommitNo) -> Self {
        let (own, overtaken, bytes_read, is_cut_short) = Default::default();
        let (deadline, allowance) = (None, usize::MAX);
        Self {
            own,
            pending,
            applied,
            upto,
            overtaken,
            deadline,
            allowance,
            bytes_read,
            is_cut_short,
            ahead: OnceCell::new(),
            is_sharing: Cell::new(false),
            halves: OnceCell::new(),
            is_guarded: false,
            least_format: Format::OLDEST_WRITTEN,
        }
    }

    /// As of the reader's commit.
    pub(crate) fn halves(&self) -> &Halves {
        self.halves.get_or_init(|| Halves::stored(|key| self.applied.get(key)).upto(self.upto))
    }

    /// For a query, whose caller may have picked the partition as of another position than it reads
    /// at. It is refused where it would otherwise find that an owner has no rows.
    pub(crate) fn guarded(mut self) -> Self {
        self.overtaken.set(self.upto < self.halves().shed);
        self.is_guarded = !self.halves().is_whole();
        self
    }

    fn guard(&self, key: &[u8]) {
        if self.is_guarded && !self.halves().holds_key(key) {
            self.overtaken.set(true);
        }
    }

    /// As they were before this command wrote any.
    pub(crate) fn afresh(&self) -> Self {
        self.under(self.pending.clone())
    }

    /// The applied rows, under other pending ones.
    pub(crate) fn under(&self, pending: Overlay) -> Self {
        Self::new(self.applied.clone(), pending, self.upto).of_format(self.least_format)
    }

    pub(crate) fn of_format(self, least_format: Format) -> Self {
        Self { least_format, ..self }
    }

    /// The newest commit that the reader is meant to see: its horizon's in a query, and
    /// [`THIS_COMMIT`] in a command.
    pub fn upto(&self) -> CommitNo {
        self.upto
    }

    /// For a quick query that goes through a list. Once this is false its answer is thrown away, and
    /// it is run again with more time or memory. Scans check by themselves.
    pub fn has_time(&self) -> bool {
        let is_late = self.deadline.is_some_and(|deadline| Instant::now() >= deadline);
        self.is_cut_short.set(is_late || self.bytes_read.get() > self.allowance);
        !self.is_cut_short()
    }

    /// Takes `bytes` that a query has read, and has dropped, off what counts against its allowance.
    pub fn let_go(&self, bytes: usize) {
        if !self.is_cut_short() {
            self.bytes_read.update(|read| read.saturating_sub(bytes));
        }
    }

    pub fn is_cut_short(&self) -> bool {
        self.is_cut_short.get()
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Stamped> {
        self.guard(key);
        if let Some(change) = self.own.get(key) {
            return unnumbered(change);
        }
        self.before_own(key)
    }

    /// The row as it was before this command.
    pub(crate) fn before_own(&self, key: &[u8]) -> Option<Stamped> {
        let applied = || match self.is_sharing.get() {
            true => self.applied.get_shared(key),
            false => self.applied.get(key),
        };
        self.pending.get(key).map_or_else(|| self.resolve(applied()?), surviving)
    }

    /// The rows that `read` looks up stay in memory for other queries, as when each member of a room is
    /// loaded. They must be small, and hold no event's text. What is read does not depend on it.
    pub fn sharing<T>(&self, read: impl FnOnce() -> T) -> T {
        let (was, value) = (self.is_sharing.replace(true), read());
        self.is_sharing.set(was);
        value
    }

    /// Fails the query if the value is from after its horizon.
    pub fn within_horizon<V>(&self, (commit, value): (CommitNo, V)) -> Option<(CommitNo, V)> {
        if commit > self.upto {
            self.overtaken.set(true);
            return None;
        }
        Some((commit, value))
    }

    fn resolve(&self, row: Stamped) -> Option<Stamped> {
        self.bytes_read.update(|bytes| bytes + row.1.len());
        staging::resolve(row, |key| self.applied.get(key))
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped> {
        if start >= end || !self.has_time() {
            return Box::new(std::iter::empty());
        }
        let applied = InTime(self, self.applied.range(start, end));
        let halves = owners::spans_owners(start, end).then(|| self.halves());
        if halves.is_none() {
            self.guard(start);
        }
        let applied = applied.filter(move |(key, _)| halves.is_none_or(|it| it.holds_key(key)));
        let applied = applied.filter_map(|(key, row)| Some((key, self.resolve(row)?)));
        if self.own.is_empty() && self.pending.is_empty() {
            return Box::new(applied);
        }
        let pending = self.pending.range::<_, [u8]>(bounds(start, end));
        let pending = pending.map(|(key, row)| (key.clone(), surviving(row)));
        let own = self.own.range::<[u8], _>(bounds(start, end));
        let own = own.map(|(key, change)| (key.clone(), unnumbered(change)));
        Box::new(Merge::new(own, Merge::new(pending, applied)))
    }
}

/// Like `take_while`, which cannot be read from the end.
struct InTime<'a, I>(&'a Rows, I);

impl<I: Iterator> Iterator for InTime<'_, I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.0.has_time().then(|| self.1.next())?
    }
}

impl<I: DoubleEndedIterator> DoubleEndedIterator for InTime<'_, I> {
    fn next_back(&mut self) -> Option<I::Item> {
        self.0.has_time().then(|| self.1.next_back())?
    }
}
