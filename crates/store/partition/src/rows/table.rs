//! A typed, ordered table that keeps only the newest value of each key.

use std::{
    marker::PhantomData,
    ops::{Bound, Range, RangeBounds},
};

use bytes::{Bytes, BytesMut};
use halyard_model::CommitNo;
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    AsKey, Change, Key, Merge, Rows, Scan, Stamped, StartsWith, TableNo, decode,
    key::{
        Encoded, KeyBytes, OF_USERS, TableName, after_owner, decode_key, of_owners, owner_prefix,
    },
    owners, restores,
};
use crate::{Txn, undo};

/// Stepping over more rows than this costs more than starting a new scan.
const ROWS_STEPPED_OVER_MAX: usize = 32;

/// Values are stored with `postcard`, so JSON goes in as a `Json`, and `#[serde(flatten)]`,
/// `untagged` and `skip_serializing_if` cannot be used.
///
/// A query reads a table as its replica has it, which may be later than its horizon. Where that
/// matters, make it [`undoable`](Self::undoable), compare [`Row::commit`] with [`Rows::upto`], or
/// use [`Versioned`](super::Versioned) or [`Recent`](super::Recent).
pub struct Table<K, V> {
    name: TableName,
    pub(super) is_undoable: bool,
    types: PhantomData<fn(K) -> V>,
}

/// Names a table whose keys are `K`.
pub struct TableId<K>(pub(crate) TableName, PhantomData<K>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<K, V> {
    pub key: K,
    pub value: V,
    /// The commit that wrote it.
    pub commit: CommitNo,
}

impl<K: Key, V> Table<K, V> {
    pub const fn new(no: TableNo) -> Self {
        Self::part(no, 0)
    }

    pub(crate) const fn part(no: TableNo, part: u8) -> Self {
        assert!(
            K::STARTS_WITH_OWNER || owners::is_listed(no),
            "say in rows/owners.rs whose rows this table holds"
        );
        assert!(restores::is_listed(no), "say in rows/restores.rs what a restore does with it");
        Self { name: no.name(part), is_undoable: false, types: PhantomData }
    }
}

impl<K, V> Table<K, V> {
    pub const fn id(&self) -> TableId<K> {
        TableId(self.name, PhantomData)
    }

    /// Has queries read it as of their horizon, deletions included. Each write costs a second row
    /// for a while, so it suits what changes seldom. The stored rows are a plain table's.
    pub const fn undoable(self) -> Self {
        Self { is_undoable: true, ..self }
    }

    /// For a frequent write that the table's readers need not take back.
    pub const fn without_undo(&self) -> Self {
        Self { is_undoable: false, ..*self }
    }

    fn stored(&self, rows: &Rows, key: &[u8]) -> Option<Stamped> {
        let row = rows.get(key);
        if !self.is_undoable || row.as_ref().is_some_and(|(commit, _)| *commit <= rows.upto()) {
            return row;
        }
        undo::row(rows, key).unwrap_or(row)
    }

    fn stored_between<'a>(&self, rows: &'a Rows, start: &[u8], end: &[u8]) -> Scan<'a, Stamped> {
        let stored = rows.range(start, end);
        if !self.is_undoable {
            return stored;
        }
        Box::new(Merge::new(undo::range(rows, start, end).into_iter(), stored))
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Table<K, V> {
    pub fn get(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<V> {
        Some(self.stamped(rows, key)?.1)
    }

    /// The value, with the commit that wrote it.
    pub fn stamped(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<(CommitNo, V)> {
        self.stamped_with(key, |key| self.stored(rows, key))
    }

    /// The commit that wrote the row, which is not decoded.
    pub fn stamp(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<CommitNo> {
        Some(self.stored(rows, &self.encode(&key).bytes)?.0)
    }

    /// With the bytes that the row takes before compression.
    pub fn measured(&self, rows: &Rows, key: impl AsKey<Key = K>) -> Option<(V, usize)> {
        let key = self.encode(&key).bytes;
        let (_, value) = rows.get(&key)?;
        Some((decode(&value), key.len() + value.len()))
    }

    pub fn contains(&self, rows: &Rows, key: impl AsKey<Key = K>) -> bool {
        self.stamp(rows, key).is_some()
    }

    /// The rows whose keys start with `prefix`, such as `(room,)`, in order. It is lazy, and
    /// `.rev()` reads from the end.
    pub fn scan<'a, P: AsKey>(
        &self,
        rows: &'a Rows,
        prefix: P,
    ) -> impl DoubleEndedIterator<Item = Row<K, V>> + use<'a, K, V, P>
    where
        K: StartsWith<P::Key>,
    {
        let prefix = self.encode(&prefix);
        self.between(rows, prefix.bytes.clone(), prefix.successor())
    }

    /// The rest of a [scan](Self::scan) that has come as far as `last`.
    pub fn scan_after<'a, P: AsKey>(
        &self,
        rows: &'a Rows,
        prefix: P,
        last: Option<K>,
    ) -> impl Iterator<Item = Row<K, V>> + use<'a, K, V, P>
    where
        K: StartsWith<P::Key>,
    {
        let prefix = self.encode(&prefix);
        let start =
            last.map_or_else(|| prefix.bytes.clone(), |last| self.encode(&last).successor());
        self.between(rows, start, prefix.successor())
    }

    /// The rows whose keys' first parts lie in `range`, such as `(room, from)..=(room, to)`.
    /// An open end runs to the end of the whole table, which a table of rooms or users lacks.
    pub fn range<'a, P: AsKey, R: RangeBounds<P>>(
        &self,
        rows: &'a Rows,
        range: R,
    ) -> impl DoubleEndedIterator<Item = Row<K, V>> + use<'a, K, V, P, R>
    where
        K: StartsWith<P::Key>,
    {
        let start = match range.start_bound() {
            Bound::Included(key) => self.encode(key).bytes,
            Bound::Excluded(key) => self.encode(key).successor(),
            Bound::Unbounded => self.encode(&()).bytes,
        };
        let end = match range.end_bound() {
            Bound::Included(key) => self.encode(key).successor(),
            Bound::Excluded(key) => self.encode(key).bytes,
            Bound::Unbounded => self.encode(&()).successor(),
        };
        self.between(rows, start, end)
    }

    fn between<'a>(
        &self,
        rows: &'a Rows,
        start: KeyBytes,
        end: KeyBytes,
    ) -> impl DoubleEndedIterator<Item = Row<K, V>> + use<'a, K, V> {
        self.stored_between(rows, &start, &end).map(|(key, (commit, value))| Row {
            key: decode_key(&key),
            value: decode(&value),
            commit,
        })
    }

    pub fn put(&self, txn: &mut Txn, key: impl AsKey<Key = K>, value: &V) {
        self.write(txn, key, Some(value));
    }

    pub fn delete(&self, txn: &mut Txn, key: impl AsKey<Key = K>) {
        self.write(txn, key, None);
    }

    fn write(&self, txn: &mut Txn, key: impl AsKey<Key = K>, value: Option<&V>) {
        let change = Change::new(&mut txn.arena, self.encode(&key), value);
        if self.is_undoable && !txn.own.contains_key(&change.key) {
            undo::keep(txn, &change.key, txn.get(&change.key));
        }
        txn.write(change);
    }

    /// Deletes every row whose key starts with `prefix`.
    pub fn clear<P: AsKey>(&self, txn: &mut Txn, prefix: P)
    where
        K: StartsWith<P::Key>,
    {
        let keys: Vec<K> = self.scan(txn, prefix).map(|row| row.key).collect();
        keys.into_iter().for_each(|key| self.delete(txn, key));
    }

    /// Reads from a store that has no [`Rows`], such as a batch being applied.
    pub(crate) fn stamped_with(
        &self,
        key: impl AsKey<Key = K>,
        get: impl FnOnce(&[u8]) -> Option<Stamped>,
    ) -> Option<(CommitNo, V)> {
        let (commit, value) = get(&self.encode(&key).bytes)?;
        Some((commit, decode(&value)))
    }

    /// A range of keys as they are stored.
    pub(crate) fn keys(&self, range: Range<K>) -> Range<Vec<u8>> {
        self.encode(&range.start).bytes.to_vec()..self.encode(&range.end).bytes.to_vec()
    }

    pub(crate) fn change(&self, key: impl AsKey<Key = K>, value: Option<&V>) -> Change {
        Change::new(&mut BytesMut::new(), self.encode(&key), value)
    }

    fn encode(&self, key: &impl AsKey) -> Encoded {
        Encoded::new::<K>(self.name, key)
    }
}

impl<K: StartsWith<(OwnedUserId,)>, V> Table<K, V> {
    /// Everyone whose id starts a key, in order. It is as slow as [`Table::users`].
    pub fn users_first<'a>(
        &self,
        rows: &'a Rows,
    ) -> impl Iterator<Item = OwnedUserId> + use<'a, K, V> {
        Table::<OwnedUserId, ()> { name: self.name, is_undoable: false, types: PhantomData }
            .users(rows, None)
    }
}

impl<V> Table<OwnedUserId, V> {
    /// Everyone in the table, in order. It looks at each user who has a row in any table, so it is
    /// slow.
    pub fn users<'a>(
        &self,
        rows: &'a Rows,
        after: Option<&UserId>,
    ) -> impl Iterator<Item = OwnedUserId> + use<'a, V> {
        let ([first, end], name, mut stepped_over) = (OF_USERS, self.name, 0);
        let start = after.map(|user| Encoded::new::<OwnedUserId>(name, &user).successor());
        let (mut scan, mut last) =
            (rows.range(start.as_deref().unwrap_or(&first), &end), Bytes::new());
        std::iter::from_fn(move || {
            loop {
                let (key, _) = scan.next()?;
                let owner = owner_prefix(&key);
                stepped_over = if last.starts_with(owner) { stepped_over + 1 } else { 0 };
                let prefix = &key[..owner.len() + name.len()];
                if prefix.ends_with(&name) && !last.starts_with(prefix) {
                    last = key;
                    return Some(decode_key(&last));
                } else if stepped_over >= ROWS_STEPPED_OVER_MAX {
                    let wanted = [owner, &name].concat();
                    let next = if key < wanted { wanted } else { [owner, &[u8::MAX; 2]].concat() };
                    (scan, stepped_over) = (rows.range(&next, &end), 0);
                }
                last = key;
            }
        })
    }
}

impl Rows {
    /// The next room or user, by its `sigil`, that is in this half and starts a key.
    ///
    /// Starting a key does not prove that, since an alias's row may start with its room, and a room's
    /// with a member. Every command and lookup for an owner of another half is refused.
    pub(crate) fn next_owner(&self, sigil: u8, after: Option<&str>) -> Option<String> {
        let [first, end] = of_owners(sigil);
        let next = |after: Option<&str>| {
            let start = after.map(after_owner);
            let (key, _) = self.range(start.as_deref().unwrap_or(&first), &end).next()?;
            Some(String::decode(&mut &key[1..]))
        };
        let mut id = next(after)?;
        while !self.halves().holds(&id) {
            id = next(Some(&id))?;
        }
        Some(id)
    }

    /// This half's rooms that have a row in any table, in order.
    pub fn rooms(&self, after: Option<&RoomId>) -> impl Iterator<Item = OwnedRoomId> {
        let ids = std::iter::successors(self.next_owner(b'!', after.map(RoomId::as_str)), |id| {
            self.next_owner(b'!', Some(id))
        });
        ids.filter_map(|id| id.try_into().ok())
    }

    /// The stored keys of `tables`, in order. None of them may start with a room.
    pub(crate) fn keys_in(&self, tables: &[TableName]) -> impl Iterator<Item = Bytes> {
        let of_table = |name: &TableName| {
            let all = Encoded::new::<String>(*name, &());
            self.range(&all.bytes.clone(), &all.successor()).map(|(key, _)| key)
        };
        itertools::kmerge(tables.iter().map(of_table)).chain(self.keys_of_users(tables))
    }

    /// The stored keys of all users' rows in `tables`.
    fn keys_of_users(&self, tables: &[TableName]) -> impl Iterator<Item = Bytes> {
        let [first, end] = OF_USERS;
        let (mut scan, mut last, mut stepped_over) = (self.range(&first, &end), Bytes::new(), 0);
        std::iter::from_fn(move || {
            loop {
                let (key, _) = scan.next()?;
                let prefix = &key[..owner_prefix(&key).len() + size_of::<TableName>()];
                if tables.iter().any(|name| prefix.ends_with(name)) {
                    return Some(key);
                }
                stepped_over = if last.starts_with(prefix) { stepped_over + 1 } else { 0 };
                if stepped_over >= ROWS_STEPPED_OVER_MAX {
                    let rows = Encoded { bytes: prefix.into(), blank: None };
                    scan = self.range(&rows.successor(), &end);
                }
                last = key;
            }
        })
    }
}

impl<K: Key> Table<K, ()> {
    /// Puts a row that any owner may put and none deletes. It says only "maybe", since a large
    /// commit shows it early, and even if that commit never happens.
    pub fn flag(&self, txn: &mut Txn, key: impl AsKey<Key = K>) {
        let change = Change::new(&mut txn.arena, self.encode(&key), Some(&()));
        txn.write(Change { is_flag: true, ..change });
    }
}
