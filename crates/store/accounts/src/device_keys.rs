//! Devices' identity keys, and making a change of keys known to whoever encrypts for the user.

use halyard_model::{AccountChange, Error, Json, KeyCounts, Result, object};
use halyard_partition::{Builder, Rows, Txn};
use halyard_protocol::{
    accounts::{NoteRemoteKeys, NoteRemoteKeysAt, QueueRemoteKeys, ReadKeys, UploadKeys, UserKeys},
    outgoing::{fetch_keys_again, previous_updates},
};
use ruma::{
    DeviceId, OwnedDeviceId, UInt, UserId,
    api::federation::transactions::edu::{DeviceListUpdateContent, Edu, SigningKeyUpdateContent},
    serde::Raw,
};

use crate::{
    AnnounceKeys, copies, devices, discarded_keys, pre_keys,
    signed::SignedKey,
    tables::{DEVICES, DeviceRow, KEY_COUNTS, KEY_STREAMS, SIGNING_KEYS},
};

pub fn register(builder: &mut Builder) {
    builder
        .command(upload)
        .command(|txn, NoteRemoteKeys { user }| announce_remote(txn, user))
        .command(|txn, NoteRemoteKeysAt { user, .. }| announce_remote(txn, user))
        .command(|txn, QueueRemoteKeys { user, .. }| {
            txn.enqueue(&AnnounceKeys { user, edus: Vec::new() });
            Ok(())
        })
        .quick_query(|view, ReadKeys { users, with_names }| {
            Ok(users
                .iter()
                .take_while(|_| view.has_time())
                .map(|user| read(view, user, with_names))
                .collect())
        });
}

fn announce_remote(txn: &mut Txn, user: ruma::OwnedUserId) -> Result<()> {
    txn.enqueue_awaited(&AnnounceKeys { user, edus: Vec::new() });
    Ok(())
}

pub fn upload(txn: &mut Txn, command: UploadKeys) -> Result<KeyCounts> {
    let UploadKeys { user, device, device_keys, one_time, fallback } = command;
    if one_time.len() + fallback.len() > 100 {
        txn.need_time()?;
    }
    let row = devices::find(txn, &user, &device)?;
    if device_keys.is_some() || !fallback.is_empty() {
        devices::in_order(txn, &device)?;
    } else if !one_time.is_empty() {
        devices::check_order(txn, &device)?;
    }
    let mut counts = KEY_COUNTS.get(txn, (&user, &device)).unwrap_or_default();
    if let Some(keys) = device_keys {
        set_identity(txn, (&user, &device), row, &keys, &mut counts)?;
    }
    pre_keys::add(txn, (&user, &device), one_time, fallback, &mut counts)?;
    pre_keys::set_counts(txn, (&user, &device), counts.clone());
    Ok(counts)
}

fn set_identity(
    txn: &mut Txn,
    (user, device): (&UserId, &DeviceId),
    row: DeviceRow,
    uploaded: &Json,
    counts: &mut KeyCounts,
) -> Result<()> {
    txn.await_jobs();
    let mut keys = SignedKey::parse(uploaded)?;
    if keys.text("user_id") != Some(user.as_str())
        || keys.text("device_id") != Some(device.as_str())
    {
        return Err(Error::invalid_param("The keys name another user or device"));
    }
    if let Some(stored) = row.keys.as_ref().map(SignedKey::stored) {
        // A repeated upload must not drop the cross-signatures that came in between.
        if stored.same_key(&keys) {
            keys.add_signatures_of(&stored)?;
        } else if stored.public_keys() != keys.public_keys() {
            // Nobody could open a session that began with the old identity's one-time keys.
            discarded_keys::discard(txn, user, device);
            *counts = KeyCounts::default();
        }
    }
    let keys = Some(keys.to_json());
    if keys != row.keys {
        DEVICES.put(txn, (user, device), &DeviceRow { keys, ..row });
        announce(txn, user, vec![device.to_owned()], false);
    }
    Ok(())
}

/// Tells the user's own devices, their encrypted rooms and other servers of what this commit did
/// to `devices`, and to the cross-signing keys if `signing_keys`.
///
/// A command that may call this must [await jobs](Txn::await_jobs) even when it changes nothing.
pub fn announce(txn: &mut Txn, user: &UserId, devices: Vec<OwnedDeviceId>, signing_keys: bool) {
    let mut stream_id = KEY_STREAMS.get(txn, user).unwrap_or(0);
    let mut edus = Vec::new();
    if signing_keys {
        let keys = SIGNING_KEYS.get(txn, user).unwrap_or_default();
        let mut update = SigningKeyUpdateContent::new(user.to_owned());
        update.master_key = keys.master.as_ref().map(Raw::from);
        update.self_signing_key = keys.self_signing.as_ref().map(Raw::from);
        edus.push(Json::of(&Edu::SigningKeyUpdate(update)));
        // That has no number, and a late copy of it would replace newer keys.
        if devices.is_empty() {
            stream_id += 1;
            edus.push(fetch_keys_again(user.as_str(), stream_id));
        }
    }
    for device in devices {
        let keys = DEVICES.get(txn, (user, &device)).and_then(|row| row.keys);
        let id = UInt::new_saturating(stream_id + 1);
        let mut update = DeviceListUpdateContent::new(user.to_owned(), device, id);
        update.prev_id = previous_updates(stream_id + 1);
        update.deleted = Some(keys.is_none());
        update.keys = keys.as_ref().map(Raw::from);
        edus.push(Json::of(&Edu::DeviceListUpdate(update)));
        stream_id += 1;
    }
    KEY_STREAMS.put(txn, user, stream_id);
    txn.publish_account(user, AccountChange::KeysChanged);
    // Awaited, so that a sync which starts after the upload's answer lists the user as changed.
    if !edus.is_empty() {
        copies::outdate(txn, user);
        txn.enqueue_awaited(&AnnounceKeys { user: user.to_owned(), edus });
    }
}

fn read(rows: &Rows, user: &UserId, with_names: bool) -> UserKeys {
    let devices = DEVICES.scan(rows, (user,)).filter_map(|row| {
        let mut keys = row.value.keys?;
        if let Some(name) = row.value.display_name.filter(|_| with_names) {
            keys = keys.with("unsigned", object! { "device_display_name": name });
        }
        Some((row.key.1, keys))
    });
    UserKeys {
        stream_id: KEY_STREAMS.get(rows, user).unwrap_or(0),
        devices: devices.collect(),
        signing: SIGNING_KEYS.get(rows, user).unwrap_or_default(),
    }
}
