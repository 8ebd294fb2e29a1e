//! A dehydrated device is an ordinary one without a token, and with a row here.

use halyard_model::{Error, Format, Json, Result};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn};
use halyard_protocol::accounts::{
    Dehydrate, DeleteDehydrated, Devices, ReadDehydrated, UploadKeys,
};
use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{accounts, check_size, device_keys, devices, tables::DEVICES};

/// By device, so that a restore copies the row with its device.
pub const DEHYDRATED: Table<(OwnedUserId, OwnedDeviceId), Json> =
    Table::new(TableNo::DehydratedDevices).undoable();

/// Digests of each user's latest uploads, with the newest last. They outlast the devices.
const PAST: Table<OwnedUserId, Vec<[u8; 16]>> = Table::new(TableNo::PastDehydrations).undoable();
const PAST_SINCE: Format = Format(8);
const MOST_PAST: usize = 32;

const MAX_DATA_BYTES: usize = 256 << 10;
const ORDER_KEY: &str = "dehydrated device";

pub fn register(builder: &mut Builder) {
    builder
        .slow_command(dehydrate)
        .slow_command(|txn, DeleteDehydrated { user }| {
            txn.in_order(&[ORDER_KEY])?;
            let mut all = listed(txn, &user);
            devices::delete(txn, &user, Devices::These(all.clone()))?;
            Ok(all.pop())
        })
        .quick_query(|view, ReadDehydrated { user }| {
            let device = listed(view, &user).pop();
            Ok(device.clone().zip(device.and_then(|it| DEHYDRATED.get(view, (&user, &it)))))
        });
}

/// The newest is last. Restores by release 0.6.0 could leave several, and rows without a device.
fn listed(rows: &Rows, user: &UserId) -> Vec<OwnedDeviceId> {
    let mut all = Vec::from_iter(DEHYDRATED.scan(rows, (user,)));
    all.retain(|row| DEVICES.contains(rows, &row.key));
    all.sort_by_key(|row| row.commit);
    all.into_iter().map(|row| row.key.1).collect()
}

fn dehydrate(txn: &mut Txn, Dehydrate { login, data, keys, by }: Dehydrate) -> Result<()> {
    let (user, device) = (keys.user.clone(), keys.device.clone());
    accounts::active(txn, &user)?;
    accounts::require_asking(txn, &user, &by)?;
    check_size("A dehydrated device's data", data.as_str(), MAX_DATA_BYTES)?;
    // A retry finds its own device, which keeps the messages that it has got since.
    let (same, others): (Vec<_>, _) = listed(txn, &user).into_iter().partition(|it| *it == device);
    let (mut past, digest) = (PAST.get(txn, &user).unwrap_or_default(), digest(&data, &keys));
    // Or that device has ended since, and its one-time keys may have been given out.
    if same.is_empty() && past.contains(&digest) {
        return Ok(());
    }
    txn.in_order(&[ORDER_KEY])?;
    if txn.format() >= PAST_SINCE && !past.contains(&digest) {
        past.drain(..past.len().saturating_sub(MOST_PAST - 1));
        past.push(digest);
        PAST.put(txn, &user, &past);
    }
    if same.is_empty() && DEVICES.contains(txn, (&user, &device)) {
        return Err(Error::invalid_param("Another of your devices has this id"));
    }
    devices::delete(txn, &user, Devices::These(others))?;
    if same.is_empty() {
        accounts::start_session(txn, &user, login)?;
    }
    DEHYDRATED.put(txn, (&user, &device), &data);
    device_keys::upload(txn, keys).map(drop)
}

fn digest(data: &Json, keys: &UploadKeys) -> [u8; 16] {
    let upload =
        Json::of(&(&keys.device, data.as_str(), keys.device_keys.as_ref().map(Json::as_str)));
    let mut digest = [0; 16];
    blake3::Hasher::new().update(upload.as_str().as_bytes()).finalize_xof().fill(&mut digest);
    digest
}

/// For a device that is deleted, or that a login has named.
pub fn forget(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    // The release before must not be sent even a deletion in this table.
    if DEHYDRATED.contains(txn, (user, device)) {
        DEHYDRATED.delete(txn, (user, device));
    }
}
