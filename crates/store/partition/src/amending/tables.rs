//! Amends the tables whose [rule](Restored) is all that a restore needs to know of them.

use std::io;

use bytes::Bytes;
use itertools::Itertools;

use super::{Later, Say};
use crate::{
    Restored, Rows, Txn,
    rows::{Change, owner_of, restores},
};

impl Later<'_> {
    pub(super) fn amend_plain_tables(&self) -> io::Result<()> {
        if self.is_held() {
            return Ok(());
        }
        let restored = self.restored();
        for (rule, kind, tables) in restores::plain() {
            let keys = restored.keys_in(&tables).merge(self.keys_in(&tables)).dedup();
            for (owner, keys) in &keys.chunk_by(|key| owner_of(key).expect("it is not shared")) {
                self.amend(kind, String::from_utf8_lossy(&owner), |txn| {
                    keys.for_each(|key| self.amend_row(txn, rule, key));
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    fn amend_row(&self, txn: &mut Txn, rule: Restored, key: Bytes) {
        let [ours, theirs] = [txn as &Rows, self].map(|rows| Some(rows.get(&key)?.1));
        if ours == theirs {
            return;
        }
        let say = || {
            self.say(|rows| Some(rows.get(&key)?.0), |rows| rows.last_in_order(txn.owner(), &[]))
        };
        let value = match rule {
            Restored::Added if self.is_newer(txn, |rows| rows.get(&key)) => theirs,
            Restored::Right | Restored::Restriction if say() == Some(Say::Copy) => theirs,
            Restored::Right if say().is_some() => None,
            Restored::Restriction if say().is_some() => ours.clone().or(theirs),
            _ => return,
        };
        if value != ours {
            txn.write(Change { key, blank: None, value, is_flag: false });
        }
    }
}
