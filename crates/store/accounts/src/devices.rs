//! A device exists exactly as long as it has a session. Its keys and inbox go when it does.

use halyard_model::{AccountChange, Added, Error, Life, Result, Session};
use halyard_partition::{Builder, Rows, Txn};
use halyard_protocol::accounts::{
    DeleteDevices, DeviceInfo, Devices, ListDevices, Login, ReadLife, RenameDevice,
};
use ruma::{DeviceId, OwnedDeviceId, UserId};

use crate::{
    accounts::{ABSENT_DEVICES_KEY, require_unchanged},
    dehydrated, delayed, device_keys, discarded_keys, inbox,
    last_uses::LAST_USES,
    passes::DEVICES_BY_SHARD,
    pushers, sign_on,
    tables::{DEVICE_LISTS, DEVICES, DeviceRow, KEY_COUNTS, LIVES, SESSIONS},
};

const MAX_DEVICES: usize = 1000;
const LISTED_DEVICES_MAX: usize = 16;

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, DeleteDevices { user, checked, devices }| {
            require_unchanged(txn, &user, checked)?;
            delete(txn, &user, devices)
        })
        .command(rename)
        .quick_query(|view, ReadLife { user, device }| {
            let key = (&user, &device);
            Ok(DEVICES.contains(view, key).then(|| LIVES.get(view, key).unwrap_or_default()))
        })
        .query(|view, ListDevices { user }| {
            let devices = DEVICES.scan(view, (user,)).map(|row| DeviceInfo {
                device: row.key.1,
                display_name: row.value.display_name,
                last_login_ts: row.value.last_login_ts,
            });
            Ok(devices.collect())
        });
}

pub fn find(rows: &Rows, user: &UserId, device: &DeviceId) -> Result<DeviceRow> {
    DEVICES.get(rows, (user, device)).ok_or_else(|| Error::not_found("There is no such device"))
}

/// For whatever replaces or ends a device's session, name or keys.
pub fn in_order(txn: &mut Txn, device: &DeviceId) -> Result<()> {
    txn.in_order(&["device", device.as_str()])
}

/// For what only adds to a device, and must not be added to a later one of the same id or keys.
pub fn check_order(txn: &Txn, device: &DeviceId) -> Result<()> {
    txn.check_order(&["device", device.as_str()])
}

/// At least those that have a session at the horizon. The list spares a scan.
pub fn all(rows: &Rows, user: &UserId) -> Vec<OwnedDeviceId> {
    match DEVICE_LISTS.stamped(rows, user) {
        Some((written, devices)) if written <= rows.upto() => devices,
        _ => SESSIONS.scan(rows, (user,)).map(|row| row.key.1).collect(),
    }
}

/// `devices` are all that the user has.
pub fn list(txn: &mut Txn, user: &UserId, mut devices: Vec<OwnedDeviceId>) {
    devices.sort_unstable();
    devices.dedup();
    if devices.len() <= LISTED_DEVICES_MAX {
        DEVICE_LISTS.put(txn, user, &devices);
    } else {
        DEVICE_LISTS.delete(txn, user);
    }
}

/// Refuses to take an account to `devices` devices, if that is too many.
pub fn check_count(devices: usize) -> Result<()> {
    if devices > MAX_DEVICES {
        let message = format!("An account has at most {MAX_DEVICES} devices. Delete some first");
        return Err(Error::forbidden(message));
    }
    Ok(())
}

/// The caller has checked that there is room for the device.
pub fn log_in(txn: &mut Txn, user: &UserId, login: Login) {
    start(txn, user, login, Added::default());
}

pub fn import(txn: &mut Txn, user: &UserId, login: Login) {
    start(txn, user, login, Added::new(true));
}

fn start(txn: &mut Txn, user: &UserId, login: Login, imported: Added<bool, 6>) {
    let Login { session, display_name, ts, life } = login;
    let row = match DEVICES.get(txn, (user, &session.device)) {
        Some(known) => {
            dehydrated::forget(txn, user, &session.device);
            DeviceRow { last_login_ts: ts, imported, ..known }
        }
        None => DeviceRow { display_name, last_login_ts: ts, keys: None, imported },
    };
    DEVICES.put(txn, (user, &session.device), &row);
    SESSIONS.put(txn, (user, &session.device), session.token_hash);
    DEVICES_BY_SHARD.set(txn, user, &session.device, true);
    sign_on::forget_refreshes(txn, user, &session.device);
    if life != Life::default() {
        LIVES.put(txn, (user, &session.device), &life);
    }
    if let Some(mut devices) = DEVICE_LISTS.get(txn, user) {
        devices.push(session.device.clone());
        list(txn, user, devices);
    }
    txn.publish_account(user, AccountChange::SessionStarted(session));
}

/// Has the device's session go on under another hash.
pub fn replace_token(txn: &mut Txn, user: &UserId, session: Session) {
    if SESSIONS.get(txn, (user, &session.device)) == Some(session.token_hash) {
        return;
    }
    SESSIONS.put(txn, (user, &session.device), session.token_hash);
    txn.publish_account(user, AccountChange::SessionStarted(session));
}

/// Ends the tokens whose hashes are meant, and the pushes that they asked for. The devices stay, for a
/// login that names one.
pub fn expire(txn: &mut Txn, user: &UserId, is_meant: impl Fn(&[u8; 32]) -> bool) -> Result<()> {
    txn.need_time()?;
    for device in all(txn, user) {
        let hash = SESSIONS.get(txn, (user, &device));
        let Some(hash) = hash.filter(|it| Session::has_token(it) && is_meant(it)) else { continue };
        in_order(txn, &device)?;
        sign_on::forget_refreshes(txn, user, &device);
        pushers::clear(txn, user, &device);
        let token_hash = Session::hash_until(hash, Some(0));
        replace_token(txn, user, Session { device, token_hash });
    }
    Ok(())
}

pub fn delete(txn: &mut Txn, user: &UserId, which: Devices) -> Result<()> {
    // An inbox may be long.
    txn.need_time()?;
    txn.await_jobs();
    let (devices, kept): (Vec<_>, _) =
        all(txn, user).into_iter().partition(|device| match &which {
            Devices::These(named) => named.contains(device),
            Devices::All => true,
            Devices::AllBut(kept) => device != kept,
        });
    let is_of_all = !matches!(which, Devices::These(_));
    if !matches!(&which, Devices::These(named) if named.len() == devices.len()) {
        txn.in_order(&[ABSENT_DEVICES_KEY])?;
    }
    // A restore tells by these rows that devices were ended which only it has.
    if !devices.is_empty() || is_of_all {
        list(txn, user, kept);
    }
    let mut had_keys = Vec::new();
    for device in devices {
        in_order(txn, &device)?;
        if find(txn, user, &device)?.keys.is_some() {
            had_keys.push(device.clone());
        }
        remove(txn, user, device);
    }
    if is_of_all {
        delayed::cancel_all(txn, user);
    }
    if !had_keys.is_empty() {
        device_keys::announce(txn, user, had_keys, false);
    }
    Ok(())
}

/// The caller has taken it off the [list].
pub fn remove(txn: &mut Txn, user: &UserId, device: OwnedDeviceId) {
    DEVICES.delete(txn, (user, &device));
    SESSIONS.delete(txn, (user, &device));
    DEVICES_BY_SHARD.set(txn, user, &device, false);
    LIVES.delete(txn, (user, &device));
    KEY_COUNTS.delete(txn, (user, &device));
    // The release before must not be sent even a deletion in this table.
    if LAST_USES.contains(txn, (user, &device)) {
        LAST_USES.delete(txn, (user, &device));
    }
    sign_on::forget_refreshes(txn, user, &device);
    dehydrated::forget(txn, user, &device);
    discarded_keys::discard(txn, user, &device);
    inbox::clear(txn, user, &device);
    pushers::clear(txn, user, &device);
    txn.publish_account(user, AccountChange::SessionEnded(device));
}

fn rename(txn: &mut Txn, RenameDevice { user, device, display_name }: RenameDevice) -> Result<()> {
    txn.await_jobs();
    let mut row = find(txn, &user, &device)?;
    in_order(txn, &device)?;
    if display_name.is_none() || display_name == row.display_name {
        return Ok(());
    }
    row.display_name = display_name;
    DEVICES.put(txn, (&user, &device), &row);
    if row.keys.is_some() {
        device_keys::announce(txn, &user, vec![device], false);
    }
    Ok(())
}
