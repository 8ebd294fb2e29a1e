//! One-time and fallback keys.
//!
//! A one-time key goes out at most once. Its claim deletes it in the same commit, and a fingerprint
//! stays behind: a client that never heard the answer to an upload sends the same keys again, and
//! by then some may have been claimed.
//!
//! A loss of history may undo a claim, so every key from before one counts as claimed. It may also
//! undo the upload of a fallback key, so an earlier one counts as used, which has its device replace it.

use halyard_model::{AccountChange, CommitNo, Error, Json, KeyCounts, Result};
use halyard_partition::{Builder, Row, Rows, THIS_COMMIT, Txn};
use halyard_protocol::accounts::{ClaimKeys, PreKey};
use ruma::{CanonicalJsonValue, DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{
    check_size,
    discarded_keys::{Live, discard, read_from},
    tables::{
        FALLBACK_KEYS, KEY_COUNTS, ONE_TIME_KEYS, ONE_TIME_KEYS_REPLACED, ONE_TIME_KEYS_SEEN,
        SeenKey,
    },
};

const MAX_KEY_BYTES: usize = 4096;
const MAX_ID_BYTES: usize = 255;
const MAX_ONE_TIME_KEYS: u32 = 10_000;
pub const MAX_ALGORITHMS: usize = 16;

pub type Owner<'a> = (&'a UserId, &'a DeviceId);
pub type StoredKey = (OwnedUserId, OwnedDeviceId, String, CommitNo, String);

pub fn register(builder: &mut Builder) {
    builder.command(claim);
}

/// Leaves out the signatures, which a client may make afresh for a repeated upload.
fn fingerprint(key: &PreKey) -> Result<[u8; 16]> {
    check_size("A key", key.key.as_str(), MAX_KEY_BYTES)?;
    check_size("A key's id", &format!("{}:{}", key.algorithm, key.name), MAX_ID_BYTES)?;
    let mut value: CanonicalJsonValue = key.key.parse_strictly().map_err(Error::bad_json)?;
    if let Some(object) = value.as_object_mut() {
        object.remove("signatures");
    }
    let hash = blake3::hash(value.to_string().as_bytes());
    Ok(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn add(
    txn: &mut Txn,
    (user, device): Owner,
    one_time: Vec<PreKey>,
    fallback: Vec<PreKey>,
    counts: &mut KeyCounts,
) -> Result<()> {
    let live = Live::for_adding(txn, (user, device));
    drop_doubtful(txn, (user, device), live, counts)?;
    for key in one_time {
        let fingerprint = fingerprint(&key)?;
        let PreKey { algorithm, name, key } = key;
        let id = (user, device, &algorithm, &name);
        let replaced = |it| (user, device, &algorithm, &name, u128::from_be_bytes(it));
        let was_replaced = |txn: &Txn| {
            read_from(live.one_time, &ONE_TIME_KEYS_REPLACED, txn, replaced(fingerprint)).is_some()
        };
        match read_from(live.one_time, &ONE_TIME_KEYS_SEEN, txn, id) {
            Some(seen) if seen.fingerprint == fingerprint => continue,
            Some(_) if was_replaced(txn) => continue,
            Some(seen) if !seen.claimed => {
                let message = format!("{algorithm}:{name} already names a different key");
                return Err(Error::invalid_param(message));
            }
            Some(seen) => ONE_TIME_KEYS_REPLACED.put(txn, replaced(seen.fingerprint), &()),
            None => {}
        }
        ONE_TIME_KEYS_SEEN.put(txn, id, &SeenKey { fingerprint, claimed: false });
        ONE_TIME_KEYS.put(txn, (user, device, &algorithm, THIS_COMMIT, &name), &key);
        *counts.one_time.entry(algorithm).or_default() += 1;
    }
    for key in fallback {
        let identity = (&key.name, fingerprint(&key)?);
        let stored = fallback_key(txn, (user, device), live, &key.algorithm);
        if stored.is_some_and(|old| fingerprint(&old).is_ok_and(|was| (&old.name, was) == identity))
        {
            continue;
        }
        FALLBACK_KEYS.put(txn, (user, device, &key.algorithm), &key);
        counts.unused_fallback.retain(|algorithm| *algorithm != key.algorithm);
        counts.unused_fallback.push(key.algorithm);
    }
    if counts.one_time.values().sum::<u32>() > MAX_ONE_TIME_KEYS
        || counts.one_time.len().max(counts.unused_fallback.len()) > MAX_ALGORITHMS
    {
        return Err(Error::too_large(format!(
            "A device has at most {MAX_ONE_TIME_KEYS} unclaimed keys, of {MAX_ALGORITHMS} algorithms"
        )));
    }
    Ok(())
}

/// For keys that another homeserver held. Each fallback key comes with whether it has been given out.
pub fn replace(
    txn: &mut Txn,
    (user, device): Owner,
    one_time: Vec<PreKey>,
    fallback: Vec<(PreKey, bool)>,
) -> Result<()> {
    if KEY_COUNTS.get(txn, (user, device)).is_some() {
        discard(txn, user, device);
    }
    let (mut counts, keys) = (KeyCounts::default(), fallback.iter().map(|(key, _)| key.clone()));
    add(txn, (user, device), one_time, keys.collect(), &mut counts)?;
    let unused = fallback.into_iter().filter(|(_, is_used)| !is_used);
    counts.unused_fallback = unused.map(|(key, _)| key.algorithm).collect();
    // Even if all counts are zero, since a claim finds the fallback key by this row.
    KEY_COUNTS.put(txn, (user, device), counts.clone());
    txn.publish_account(user, AccountChange::KeyCounts(device.to_owned(), counts));
    Ok(())
}

/// For a restore. Unlike a one-time key, a fallback key may be given out again.
pub fn copy_fallback(from: &Rows, txn: &mut Txn, owner: Owner) {
    let live = Live::of(from, owner);
    let keys = FALLBACK_KEYS.scan(from, owner).filter(|row| row.commit >= live.fallback);
    for row in keys.take(MAX_ALGORITHMS) {
        FALLBACK_KEYS.put(txn, &row.key, &row.value);
    }
    // A claim finds the fallback key by this row.
    if KEY_COUNTS.get(txn, owner).is_none() {
        KEY_COUNTS.put(txn, owner, KeyCounts::default());
    }
}

pub fn set_counts(txn: &mut Txn, (user, device): Owner, counts: KeyCounts) {
    if KEY_COUNTS.get(txn, (user, device)).unwrap_or_default() != counts {
        KEY_COUNTS.put(txn, (user, device), counts.clone());
        txn.publish_account(user, AccountChange::KeyCounts(device.to_owned(), counts));
    }
}

fn fallback_key(rows: &Rows, (user, device): Owner, live: Live, algorithm: &str) -> Option<PreKey> {
    read_from(live.fallback, &FALLBACK_KEYS, rows, (user, device, algorithm))
}

/// Oldest first.
fn unclaimed<'a>(
    rows: &'a Rows,
    (user, device): Owner<'a>,
    live: Live,
    algorithm: &'a str,
) -> impl Iterator<Item = Row<StoredKey, Json>> {
    let from = |commit: CommitNo| (user, device, algorithm, commit);
    ONE_TIME_KEYS.range(rows, from(live.one_time)..=from(THIS_COMMIT))
}

fn doubtful<'a>(
    txn: &'a Txn,
    owner: Owner<'a>,
    live: Live,
    counts: &'a KeyCounts,
) -> impl Iterator<Item = StoredKey> {
    counts.one_time.iter().filter(|(_, left)| **left > 0).flat_map(move |(algorithm, _)| {
        let stored = unclaimed(txn, owner, live, algorithm).map(|row| row.key);
        stored.take_while(move |key| txn.may_have_lost_after(key.3))
    })
}

fn claim(txn: &mut Txn, command: ClaimKeys) -> Result<Vec<(OwnedDeviceId, PreKey)>> {
    if command.algorithms.len() > 20 {
        txn.need_time()?;
    }
    let (mut claimed, mut dropped) = (Vec::new(), 0);
    for (device, algorithm) in command.algorithms {
        let owner = (&*command.user, &*device);
        let Some(mut counts) = KEY_COUNTS.get(txn, owner) else { continue };
        let live = Live::of(txn, owner);
        let is_long = dropped >= MAX_ONE_TIME_KEYS as usize;
        let key = if is_long && doubtful(txn, owner, live, &counts).next().is_some() {
            // It has no other key to give, and a later command uses up the doubtful ones.
            fallback_key(txn, owner, live, &algorithm)
        } else {
            dropped += drop_doubtful(txn, owner, live, &mut counts)?;
            let key = take(txn, owner, live, algorithm, &mut counts);
            set_counts(txn, owner, counts);
            key
        };
        claimed.extend(key.map(|key| (device, key)));
    }
    Ok(claimed)
}

/// Uses up the keys whose claims may have been lost with history. Workers show counts from before a
/// loss as zero, so this comes before any other change of them, and writes them even if that undoes it.
/// Returns how many there were.
fn drop_doubtful(
    txn: &mut Txn,
    (user, device): Owner,
    live: Live,
    counts: &mut KeyCounts,
) -> Result<usize> {
    let doubtful = Vec::from_iter(doubtful(txn, (user, device), live, counts));
    let unused = counts.unused_fallback.len();
    counts.unused_fallback.retain(|algorithm| {
        let stored = FALLBACK_KEYS.stamped(txn, (user, device, algorithm));
        !stored.is_some_and(|(commit, _)| txn.may_have_lost_after(commit))
    });
    if !doubtful.is_empty() || counts.unused_fallback.len() < unused {
        txn.need_time()?;
        doubtful.iter().for_each(|key| use_up(txn, key, counts));
        set_counts(txn, (user, device), counts.clone());
    }
    Ok(doubtful.len())
}

fn take(
    txn: &mut Txn,
    owner: Owner,
    live: Live,
    algorithm: String,
    counts: &mut KeyCounts,
) -> Option<PreKey> {
    if counts.one_time.get(&algorithm).is_none_or(|left| *left == 0) {
        counts.unused_fallback.retain(|unused| *unused != algorithm);
        return fallback_key(txn, owner, live, &algorithm);
    }
    let oldest = unclaimed(txn, owner, live, &algorithm).next();
    let oldest = oldest.expect("the count is that of the stored keys");
    use_up(txn, &oldest.key, counts);
    Some(PreKey { algorithm, name: oldest.key.4, key: oldest.value })
}

fn use_up(txn: &mut Txn, key: &StoredKey, counts: &mut KeyCounts) {
    let (user, device, algorithm, _, name) = key;
    counts.one_time.get_mut(algorithm).into_iter().for_each(|left| *left -= 1);
    ONE_TIME_KEYS.delete(txn, key);
    let id = (user, device, algorithm, name);
    let seen = ONE_TIME_KEYS_SEEN.get(txn, id).expect("every stored key has been seen");
    ONE_TIME_KEYS_SEEN.put(txn, id, &SeenKey { claimed: true, ..seen });
}
