//! Other servers' keys, which every node must know.

use std::io;

use halyard_model::Result;
use halyard_partition::{Table, TableNo, Txn, View, amending::Later};
use halyard_protocol::outgoing::{ReadServerKeys, SaveServerKeys, ServerKey};
use ruma::{OwnedServerName, ServerName};

const KEYS: Table<OwnedServerName, Vec<ServerKey>> = Table::new(TableNo::ServerKeys);

pub fn save_keys(txn: &mut Txn, save: SaveServerKeys) -> Result<bool> {
    let is_unchanged = KEYS.get(txn, &save.server).unwrap_or_default() == save.replaces;
    if is_unchanged {
        KEYS.put(txn, &save.server, &save.keys);
    }
    Ok(is_unchanged)
}

pub fn read_keys(view: &View, read: ReadServerKeys) -> Result<Vec<ServerKey>> {
    Ok(KEYS.get(view, &read.server).unwrap_or_default())
}

/// After a restore, other servers give back what we signed with later keys.
pub fn amend(later: &Later, us: &ServerName) -> io::Result<()> {
    later.amend("lists of signing keys", us, |txn| {
        later.follow(txn, &KEYS, us.to_owned());
        Ok(())
    })
}
