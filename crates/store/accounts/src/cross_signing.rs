//! Cross-signing keys, and the signatures that tie them to devices and to other users.
//!
//! Signatures within an account are public and are merged into the signed key. A signature on
//! someone else's master key stays in the signer's account, and only the signer is shown it.

use halyard_model::{Error, Json, Result};
use halyard_partition::{Builder, Txn, View};
use halyard_protocol::accounts::{
    AddOwnSignatures, KeyName, SigningKeys, UploadSignatures, UploadSigningKeys,
};
use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{
    accounts::require_unchanged,
    announcements::AnnounceSignature,
    device_keys::announce,
    devices,
    signed::SignedKey,
    tables::{DEVICES, DeviceRow, SIGNED_MASTER_KEYS, SIGNING_KEYS},
};

const MAX_SIGNED_KEYS: usize = 1000;

pub fn register(builder: &mut Builder) {
    builder.slow_command(upload_keys).slow_command(upload_signatures).query(add_own_signatures);
}

/// The key, and its one public part.
fn parse_signing_key(json: &Json, owner: &UserId, usage: &str) -> Result<(SignedKey, String)> {
    let key = SignedKey::parse(json)?;
    let publics: Vec<String> = key.public_keys().values().cloned().collect();
    match <[String; 1]>::try_from(publics) {
        Ok([public]) if key.text("user_id") == Some(owner.as_str()) && key.has_usage(usage) => {
            Ok((key, public))
        }
        _ => Err(Error::invalid_param(format!("That is not one {usage} key of {owner}"))),
    }
}

fn upload_keys(txn: &mut Txn, command: UploadSigningKeys) -> Result<bool> {
    let UploadSigningKeys { user, keys, checked } = command;
    let reauthenticated = checked.is_some();
    require_unchanged(txn, &user, checked)?;
    store_keys(txn, user, keys, reauthenticated)
}

pub fn store_keys(
    txn: &mut Txn,
    user: ruma::OwnedUserId,
    uploaded: SigningKeys,
    reauthenticated: bool,
) -> Result<bool> {
    txn.await_jobs();
    txn.in_order(&["signing keys"])?;
    let stored = SIGNING_KEYS.get(txn, &user).unwrap_or_default();
    let if_new = |uploaded: Option<Json>, stored: &Option<Json>, usage| -> Result<_> {
        let Some(uploaded) = uploaded else { return Ok(None) };
        let (key, public) = parse_signing_key(&uploaded, &user, usage)?;
        if DEVICES.contains(txn, (&user, OwnedDeviceId::from(public))) {
            return Err(Error::forbidden("A public key is the same as one of your device ids"));
        }
        let known = stored.as_ref().is_some_and(|stored| SignedKey::stored(stored).same_key(&key));
        Ok((!known).then_some(key))
    };
    let new_master = if_new(uploaded.master, &stored.master, "master")?;
    // A new master key has signed none of the old keys, so they are dropped or checked again.
    let mut keys = match &new_master {
        Some(master) => SigningKeys { master: Some(master.to_json()), ..SigningKeys::default() },
        None => stored.clone(),
    };
    let Some(master) = keys.master.as_ref().map(SignedKey::stored) else {
        return Err(Error::refused(400, "M_MISSING_PARAM", "There is no master key"));
    };
    for (uploaded, slot, usage) in [
        (uploaded.self_signing, &mut keys.self_signing, "self_signing"),
        (uploaded.user_signing, &mut keys.user_signing, "user_signing"),
    ] {
        if let Some(key) = if_new(uploaded, slot, usage)? {
            *slot = Some(key.signed_by(&user, std::slice::from_ref(&master))?.to_json());
        }
    }
    if keys == stored {
        return Ok(true);
    }
    if stored.master.is_some() && !reauthenticated {
        return Ok(false);
    }
    SIGNING_KEYS.put(txn, &user, &keys);
    announce(txn, &user, Vec::new(), true);
    Ok(true)
}

#[derive(Default)]
struct Changed {
    devices: Vec<OwnedDeviceId>,
    master: bool,
    other_users: bool,
}

fn upload_signatures(txn: &mut Txn, command: UploadSignatures) -> Result<Vec<(KeyName, Error)>> {
    let UploadSignatures { user, signed } = command;
    txn.await_jobs();
    if signed.len() > MAX_SIGNED_KEYS {
        return Err(Error::too_large(format!("Sign at most {MAX_SIGNED_KEYS} keys at a time")));
    }
    let (mut changed, mut failures) = (Changed::default(), Vec::new());
    for (name, key) in signed {
        if let Err(error) = add_signature(txn, &user, &name, &key, &mut changed) {
            failures.push((name, error));
        }
    }
    if changed.master || changed.other_users || !changed.devices.is_empty() {
        announce(txn, &user, changed.devices, changed.master);
    }
    Ok(failures)
}

fn signer(key: &Option<Json>) -> Vec<SignedKey> {
    key.iter().map(SignedKey::stored).collect()
}

/// Writes nothing if it fails.
fn add_signature(
    txn: &mut Txn,
    user: &UserId,
    name: &KeyName,
    signed: &Json,
    changed: &mut Changed,
) -> Result<()> {
    let own = SIGNING_KEYS.get(txn, user).unwrap_or_default();
    if name.owner != user {
        let (master, _) = parse_signing_key(signed, &name.owner, "master")?;
        let master = master.signed_by(user, &signer(&own.user_signing))?;
        SIGNED_MASTER_KEYS.put(txn, (user, &name.owner, master.digest()), &master.to_json());
        txn.enqueue_awaited(&AnnounceSignature { signer: user.into(), signed: name.owner.clone() });
        changed.other_users = true;
        return Ok(());
    }
    let names_it =
        |key: &&Json| SignedKey::stored(key).public_keys().values().any(|p| *p == name.id);
    if let Some(stored) = own.master.as_ref().filter(names_it) {
        // A device signs only under its own id, so no signature is checked more than once.
        let device = |id: &String| {
            let device: &DeviceId = id.strip_prefix("ed25519:")?.into();
            Some(SignedKey::stored(&DEVICES.get(txn, (user, device))?.keys?).with_only(id))
        };
        let devices: Vec<_> =
            SignedKey::parse(signed)?.signed_with(user).filter_map(device).collect();
        if let Some(master) = merge(stored, signed, user, &devices)? {
            SIGNING_KEYS.put(txn, user, &SigningKeys { master: Some(master), ..own });
            changed.master = true;
        }
        return Ok(());
    }
    let device: &DeviceId = name.id.as_str().into();
    let row = devices::find(txn, user, device)?;
    let stored = row.keys.as_ref().ok_or_else(|| Error::not_found("The device has no keys"))?;
    if let Some(keys) = merge(stored, signed, user, &signer(&own.self_signing))? {
        DEVICES.put(txn, (user, device), &DeviceRow { keys: Some(keys), ..row });
        changed.devices.push(device.to_owned());
    }
    Ok(())
}

/// The stored key with the valid signatures of `signed` added, unless it had them all.
fn merge(
    stored: &Json,
    signed: &Json,
    user: &UserId,
    signers: &[SignedKey],
) -> Result<Option<Json>> {
    let (mut key, signed) = (SignedKey::stored(stored), SignedKey::parse(signed)?);
    if !key.same_key(&signed) {
        return Err(Error::invalid_param("The signed object is not the key that was uploaded"));
    }
    key.add_signatures_of(&signed.signed_by(user, signers)?)?;
    Ok(Some(key.to_json()).filter(|merged| merged != stored))
}

fn add_own_signatures(view: &View, query: AddOwnSignatures) -> Result<Vec<(OwnedUserId, Json)>> {
    let signed = query.master_keys.into_iter().filter_map(|(owner, current)| {
        let mut current = SignedKey::parse(&current).ok()?;
        let signed = SIGNED_MASTER_KEYS.get(view, (&query.user, &owner, current.digest()))?;
        let signed = Some(SignedKey::stored(&signed)).filter(|key| key.same_key(&current))?;
        current.add_signatures_of(&signed).ok()?;
        Some((owner, current.to_json()))
    });
    Ok(signed.collect())
}
