//! Changes to a backup's rows on their way into a partition, for what must not go back in time.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use super::{Table, TableId, decode, encode, key::table_of, unstamp};
use crate::staging;

/// One row of a backup.
pub struct Restored<'a> {
    key: &'a [u8],
    stamped: Option<Bytes>,
}

impl<'a> Restored<'a> {
    /// What is to be stored under `key`.
    pub fn revise(key: &'a [u8], stamped: Bytes, revise: fn(&mut Self)) -> Option<Bytes> {
        let mut row = Self { key, stamped: Some(stamped) };
        revise(&mut row);
        row.stamped
    }

    pub fn leave_out<K>(&mut self, table: TableId<K>) {
        self.stamped.take_if(|_| table_of(self.key) == Some(table.0));
    }
}

impl<K, V: Serialize + DeserializeOwned> Table<K, V> {
    /// Does nothing to a row of another table.
    pub fn revise(&self, row: &mut Restored, change: impl Fn(&mut V)) {
        if let Some(stamped) = &mut row.stamped
            && table_of(row.key) == Some(self.id().0)
        {
            let (stamp, stored) = unstamp(stamped.clone());
            let revised = staging::revise((stamp, stored), |value| {
                let mut value = decode(value);
                change(&mut value);
                encode(&value)
            });
            *stamped = [&stamp.0.to_be_bytes()[..], &revised].concat().into();
        }
    }
}
