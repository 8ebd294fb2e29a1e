//! What every node must know about our dealings with other servers: their keys, and open joins.

use halyard_model::Result;
use halyard_partition::{Table, TableNo, Txn, View};
use halyard_protocol::outgoing::{
    MarkJoining, ReadJoining, ReadServerKeys, SaveServerKeys, ServerKey,
};
use ruma::{OwnedRoomId, OwnedServerName};

const KEYS: Table<OwnedServerName, Vec<ServerKey>> = Table::new(TableNo::ServerKeys);
const JOINING: Table<(OwnedRoomId, u64), u64> = Table::new(TableNo::JoinLeases);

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

pub fn mark_joining(txn: &mut Txn, mark: MarkJoining) -> Result<()> {
    match mark.until_ms {
        Some(until_ms) => JOINING.put(txn, (&mark.room, mark.attempt), &until_ms),
        None => JOINING.delete(txn, (&mark.room, mark.attempt)),
    }
    Ok(())
}

pub fn read_joining(view: &View, read: ReadJoining) -> Result<Vec<(u64, u64)>> {
    Ok(JOINING.scan(view, (&read.room,)).map(|row| (row.key.1, row.value)).collect())
}
