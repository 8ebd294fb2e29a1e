//! Lists users' rows by shard, so that a worker's shard is one range of keys.

use halyard_model::{Format, Shard};
use ruma::{OwnedUserId, UserId};

use super::{AsKey, Key, Rows, Table, TableNo};
use crate::Txn;

/// A set of users, each with something of theirs, such as a device. Queries read it as of their horizon.
///
/// It lacks entries from before format 7 until a migration has added them. So it suits only
/// readers who can do with a part.
pub struct ByShard<K>(Table<(String, OwnedUserId, K), ()>);

pub const BY_SHARD_SINCE: Format = Format(7);

/// As text, since the parts of a key before its [owner](super::owners) must be.
fn part(shard: Shard) -> String {
    format!("{:03x}", shard.0)
}

impl<K: Key> ByShard<K> {
    pub const fn new(no: TableNo) -> Self {
        Self(Table::new(no).undoable())
    }

    pub fn set(&self, txn: &mut Txn, user: &UserId, own: impl AsKey<Key = K>, is_listed: bool) {
        let key = (part(Shard::of(user)), user, own);
        match (self.0.contains(txn, &key), is_listed) {
            (false, true) => self.0.put(txn, key, &()),
            (true, false) => self.0.delete(txn, key),
            _ => {}
        }
    }

    pub fn of(&self, rows: &Rows, shards: &[Shard]) -> impl Iterator<Item = (OwnedUserId, K)> {
        let all = shards.iter().flat_map(|shard| self.0.scan(rows, (part(*shard),)));
        all.map(|row| (row.key.1, row.key.2))
    }
}
