//! The sessions of each shard's users, for workers that check writes from memory.

use halyard_model::{Result, Session};
use halyard_partition::{BY_SHARD_SINCE, Builder, ByShard, Migration, Rows, TableNo, Txn};
use halyard_protocol::writers::{Pass, ReadPasses};
use ruma::{OwnedDeviceId, UserId};

use crate::{devices, oversight::require_free, tables::SESSIONS};

pub const DEVICES_BY_SHARD: ByShard<OwnedDeviceId> = ByShard::new(TableNo::DevicesByShard);

pub fn register(builder: &mut Builder) {
    builder
        .migration(Migration::of_users("devices-by-shard", list_old).in_background(BY_SHARD_SINCE))
        .query(|view, ReadPasses(wanted)| {
            let all = DEVICES_BY_SHARD.of(view, &wanted.shards);
            Ok(all.filter_map(|(user, device)| pass(view, &user, device)).collect())
        });
}

fn pass(rows: &Rows, user: &UserId, device: OwnedDeviceId) -> Option<Pass> {
    let token_hash = SESSIONS.get(rows, (user, &device))?;
    require_free(rows, user).is_ok().then(|| Pass::new(user, Session { device, token_hash }))
}

fn list_old(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    for device in devices::all(txn, user) {
        DEVICES_BY_SHARD.set(txn, user, device, true);
    }
    Ok(None)
}
