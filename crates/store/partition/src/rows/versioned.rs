//! Tables that a query reads as of its horizon.
//!
//! Both keep the newest value in a row of its own, so the usual read is one point lookup and a
//! scan costs the number of keys, however often they changed.

use std::ops::RangeBounds;

use halyard_model::CommitNo;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{AsKey, Key, Row, Rows, StartsWith, THIS_COMMIT, Table, TableId, TableNo};
use crate::{Txn, undo};

/// Keeps every value that each key ever had.
pub struct Versioned<K, V> {
    newest: Table<K, V>,
    /// Superseded values, by the commit that first wrote them.
    past: Table<(K, CommitNo), V>,
}

impl<K: Key, V> Versioned<K, V> {
    pub const fn new(no: TableNo) -> Self {
        Self { newest: Table::part(no, 1), past: Table::part(no, 2) }
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Versioned<K, V> {
    /// The value just after commit `at`, with the commit that wrote it.
    pub fn stamped_at(
        &self,
        rows: &Rows,
        key: impl AsKey<Key = K>,
        at: CommitNo,
    ) -> Option<(CommitNo, V)> {
        let newest = self.newest.stamped(rows, &key)?;
        self.wind_back(rows, &key, newest, at)
    }

    pub fn scan_at<P: AsKey>(
        &self,
        rows: &Rows,
        prefix: P,
        at: CommitNo,
    ) -> impl Iterator<Item = Row<K, V>>
    where
        K: StartsWith<P::Key>,
    {
        self.newest.scan(rows, prefix).filter_map(move |Row { key, value, commit }| {
            let (commit, value) = self.wind_back(rows, &key, (commit, value), at)?;
            Some(Row { key, value, commit })
        })
    }

    /// Also gives the keys that had no value yet, so that a caller can bound its work.
    pub fn scan_after_at<P: AsKey>(
        &self,
        rows: &Rows,
        prefix: P,
        last: Option<K>,
        at: CommitNo,
    ) -> impl Iterator<Item = (K, Option<(CommitNo, V)>)>
    where
        K: StartsWith<P::Key>,
    {
        self.newest.scan_after(rows, prefix, last).map(move |Row { key, value, commit }| {
            let then = self.wind_back(rows, &key, (commit, value), at);
            (key, then)
        })
    }

    fn wind_back(
        &self,
        rows: &Rows,
        key: &impl AsKey<Key = K>,
        (commit, value): (CommitNo, V),
        at: CommitNo,
    ) -> Option<(CommitNo, V)> {
        if commit <= at {
            return Some((commit, value));
        }
        let row = self.past.range(rows, (key, CommitNo(0))..=(key, at)).next_back()?;
        Some((row.key.1, row.value))
    }

    pub fn put(&self, txn: &mut Txn, key: impl AsKey<Key = K>, value: V) {
        match self.newest.stamped(txn, &key) {
            None | Some((THIS_COMMIT, _)) => {}
            Some((commit, superseded)) => self.past.put(txn, (&key, commit), &superseded),
        }
        self.newest.put(txn, &key, &value);
    }
}

/// Keeps each key's last few values, for small values that are overwritten without end. A query
/// whose horizon is older than all of them is refused, and its caller asks again with a newer one.
/// There is none while the log orders nothing, so the value at the newest horizon is always kept.
pub struct Recent<K, V>(Table<K, Versions<V>>, Readers);

/// For whom it keeps an undo copy of values that it drops.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Readers {
    AtTheNewestHorizon,
    All,
}

const SUPERSEDED_KEPT: usize = 7;

#[derive(Serialize, Deserialize)]
struct Versions<V> {
    newest: V,
    /// Oldest first. Commit 0 has `None`, for the time before the first write.
    superseded: Vec<(CommitNo, Option<V>)>,
}

impl<V> Versions<V> {
    /// The value just after commit `at`, or the oldest that is left if that one is gone.
    fn nearest(mut self, written: CommitNo, at: CommitNo) -> Option<(CommitNo, V)> {
        if written <= at {
            return Some((written, self.newest));
        }
        let place = self.superseded.iter().rposition(|(commit, _)| *commit <= at).unwrap_or(0);
        let (commit, value) = self.superseded.swap_remove(place);
        Some((commit, value?))
    }
}

impl<K: Key, V> Recent<K, V> {
    pub const fn new(no: TableNo) -> Self {
        Self(Table::part(no, 3).undoable(), Readers::AtTheNewestHorizon)
    }

    pub const fn id(&self) -> TableId<K> {
        self.0.id()
    }

    /// Has a key that changes very often still be read at any horizon whose later commits can be taken back.
    pub const fn undoable(self) -> Self {
        Self(self.0, Readers::All)
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Recent<K, V> {
    pub fn get(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<V> {
        Some(self.stamped(rows, key)?.1)
    }

    /// The value, with the commit that wrote it. That is never after the horizon.
    pub fn stamped(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<(CommitNo, V)> {
        self.stamped_near(rows, key, rows.upto())
    }

    /// The value just after commit `at`. If that is gone, a later one, but none after the horizon.
    pub fn stamped_near(
        &self,
        rows: &Rows,
        key: impl AsKey<Key = K>,
        at: CommitNo,
    ) -> Option<(CommitNo, V)> {
        let (written, versions) = self.0.stamped(rows, key)?;
        rows.within_horizon(versions.nearest(written, at)?)
    }

    pub fn scan<P: AsKey>(&self, rows: &Rows, prefix: P) -> impl Iterator<Item = Row<K, V>>
    where
        K: StartsWith<P::Key>,
    {
        self.0.scan(rows, prefix).filter_map(|row| Self::as_of_horizon(rows, row))
    }

    /// As [`Table::range`].
    pub fn range<P: AsKey>(
        &self,
        rows: &Rows,
        range: impl RangeBounds<P>,
    ) -> impl Iterator<Item = Row<K, V>>
    where
        K: StartsWith<P::Key>,
    {
        self.0.range(rows, range).filter_map(|row| Self::as_of_horizon(rows, row))
    }

    fn as_of_horizon(rows: &Rows, row: Row<K, Versions<V>>) -> Option<Row<K, V>> {
        let (commit, value) = rows.within_horizon(row.value.nearest(row.commit, rows.upto())?)?;
        Some(Row { key: row.key, value, commit })
    }

    pub fn put(&self, txn: &mut Txn, key: impl AsKey<Key = K>, value: V) {
        let mut table = self.0.without_undo();
        let superseded = match self.0.stamped(txn, &key) {
            None => vec![(CommitNo(0), None)],
            Some((THIS_COMMIT, versions)) => versions.superseded,
            Some((written, Versions { newest, mut superseded })) => {
                superseded.push((written, Some(newest)));
                if superseded.iter().filter(|(_, value)| value.is_some()).count() > SUPERSEDED_KEPT
                {
                    let mut dropped = superseded.len() - SUPERSEDED_KEPT;
                    let is_needed = match self.1 {
                        Readers::AtTheNewestHorizon => txn.may_be_unordered(superseded[dropped].0),
                        Readers::All => superseded[dropped].0 > undo::settled(txn),
                    };
                    if is_needed {
                        // A reader may still need them. One copy of the row keeps them all.
                        (table, dropped) = (table.undoable(), superseded.len() - 1);
                    }
                    superseded.drain(..dropped);
                }
                superseded
            }
        };
        table.put(txn, &key, &Versions { newest: value, superseded });
    }

    /// Removes the key with its past.
    pub fn delete(&self, txn: &mut Txn, key: impl AsKey<Key = K>) {
        self.0.delete(txn, key);
    }
}
