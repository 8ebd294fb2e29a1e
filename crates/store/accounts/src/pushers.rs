//! Pushers, with the cursors that they began at. Only a client's request or a push that was tried writes here.

use std::time::Duration;

use halyard_model::{AccountChange, Error, Hint, Result};
use halyard_partition::{
    BY_SHARD_SINCE, Builder, ByShard, Job, Migration, Table, TableNo, Txn, View,
};
use halyard_protocol::push::{
    DropPusher, FindPushers, ListPushers, NotePushFailing, Pusher, PusherId, ReadPusher, SetPusher,
    SignPushKey, StoredPusher, push_slots, shard_of_slot, sign_of_key,
};
use ruma::{DeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    devices, push_cursors,
    tables::{CURSOR_EPOCHS, LOCKED, PUSH_KEYS, PUSHERS},
};

/// See [`NotePushFailing`]. None is zero.
const FAILING: Table<(OwnedUserId, String, String), Duration> = Table::new(TableNo::FailingPushers);
/// Each account's latest, which a scan must find before their pushers are stored.
const SIGNS: Table<String, Vec<Hint>> = Table::new(TableNo::PushKeySigns);
/// By app and key. Shards move often, and each new owner asks every partition for their pushers.
const BY_SHARD: ByShard<(String, String)> = ByShard::new(TableNo::PushersByShard);
/// The migration that adds those of earlier releases.
const LISTING: &str = "pushers-by-shard";

const MAX_PUSHERS: usize = 20;

/// For a pusher that came without a sign, as in a move.
#[derive(Clone, Serialize, Deserialize)]
struct SignLate(SignPushKey);

impl Job for SignLate {
    const NAME: &'static str = "SignPushKeyLate";
    const RUNS_APART: bool = true;
}

/// Spares the sync nodes watching for pushers.
#[derive(Clone, Serialize, Deserialize)]
struct AnnouncePusher(PusherId);

impl Job for AnnouncePusher {
    const NAME: &'static str = "AnnouncePusher";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.roster_sources.write().push(|rows, roster| {
        roster.extend(PUSH_KEYS.scan(rows, ()).map(|row| sign_of_key(&row.key.0, &row.key.1)));
        roster.extend(SIGNS.scan(rows, ()).flat_map(|row| row.value));
    });
    builder
        .migration(Migration::of_users(LISTING, list_old).in_background(BY_SHARD_SINCE))
        .command(set)
        .command(sign)
        .job(|cluster, SignLate(sign)| async move { cluster.write(sign).await })
        .command(push_cursors::advance)
        .command(note_failing)
        .command(drop_rejected)
        .job(|cluster, AnnouncePusher(id)| halyard_runner::announce(cluster, id))
        .quick_query(|view, ReadPusher { id }| Ok(read(view, &id)))
        .quick_query(|view, ListPushers { user }| {
            Ok(PUSHERS.scan(view, (user,)).map(|row| row.value).collect())
        })
        .quick_query(find);
}

fn read(view: &View, id: &PusherId) -> Option<StoredPusher> {
    let key = (&id.user, &id.app, &id.key);
    let pusher = PUSHERS.get(view, key)?;
    let (cursor, epoch) = match push_cursors::of(view, id, pusher.since) {
        Some((cursor, epoch)) => (cursor, Some(epoch)),
        None => (pusher.cursor, CURSOR_EPOCHS.get(view, key)),
    };
    Some(StoredPusher {
        pusher: Pusher { cursor, ..pusher },
        epoch,
        is_locked: LOCKED.contains(view, &id.user),
        failing_for: FAILING.get(view, key).unwrap_or_default(),
    })
}

fn sign(txn: &mut Txn, SignPushKey { user, sign }: SignPushKey) -> Result<()> {
    let mut signs = SIGNS.get(txn, user.as_str()).unwrap_or_default();
    if !signs.contains(&sign) {
        signs.insert(0, sign);
        signs.truncate(MAX_PUSHERS);
        SIGNS.put(txn, user.as_str(), &signs);
        txn.name_in_roster(sign);
    }
    Ok(())
}

fn set(txn: &mut Txn, SetPusher { id, pusher }: SetPusher) -> Result<()> {
    let key = (&id.user, &id.app, &id.key);
    txn.in_order(&["pusher", &id.app, &id.key])?;
    let Some((pusher, epoch)) = pusher else {
        delete(txn, id);
        return Ok(());
    };
    devices::find(txn, &id.user, &pusher.device)?;
    txn.publish_account(&id.user, AccountChange::Pushers);
    if let Some(Pusher { since, cursor, .. }) = PUSHERS.get(txn, key) {
        PUSHERS.put(txn, key, &Pusher { since, cursor, ..pusher });
        FAILING.delete(txn, key);
        txn.enqueue(&AnnouncePusher(id));
        return Ok(());
    }
    if PUSHERS.scan(txn, (&id.user,)).count() >= MAX_PUSHERS {
        let message = format!("An account has at most {MAX_PUSHERS} pushers. Delete some first");
        return Err(Error::forbidden(message));
    }
    PUSHERS.put(txn, key, &pusher);
    CURSOR_EPOCHS.put(txn, key, &epoch);
    PUSH_KEYS.put(txn, (&id.app, &id.key, &id.user), &());
    BY_SHARD.set(txn, &id.user, (&id.app, &id.key), true);
    let sign = sign_of_key(&id.app, &id.key);
    if !SIGNS.get(txn, id.user.as_str()).is_some_and(|it| it.contains(&sign)) {
        txn.enqueue(&SignLate(SignPushKey { user: id.user.clone(), sign }));
    }
    txn.enqueue(&AnnouncePusher(id));
    Ok(())
}

fn delete(txn: &mut Txn, id: PusherId) {
    if let Some(Pusher { since, .. }) = PUSHERS.get(txn, (&id.user, &id.app, &id.key)) {
        push_cursors::delete(txn, &id, since);
        PUSHERS.delete(txn, (&id.user, &id.app, &id.key));
        CURSOR_EPOCHS.delete(txn, (&id.user, &id.app, &id.key));
        FAILING.delete(txn, (&id.user, &id.app, &id.key));
        PUSH_KEYS.delete(txn, (&id.app, &id.key, &id.user));
        BY_SHARD.set(txn, &id.user, (&id.app, &id.key), false);
        txn.publish_account(&id.user, AccountChange::Pushers);
        txn.enqueue(&AnnouncePusher(id));
    }
}

/// Deletes those that a device has set.
pub fn clear(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    let own = PUSHERS.scan(txn, (user,)).filter(|row| row.value.device == device);
    for (user, app, key) in Vec::from_iter(own.map(|row| row.key)) {
        delete(txn, PusherId { user, app, key });
    }
}

fn note_failing(
    txn: &mut Txn,
    NotePushFailing { id, since, failing_for }: NotePushFailing,
) -> Result<()> {
    let key = (&id.user, &id.app, &id.key);
    match PUSHERS.get(txn, key).filter(|pusher| pusher.since == since) {
        Some(_) if failing_for.is_zero() => FAILING.delete(txn, key),
        Some(_) => FAILING.put(txn, key, &failing_for),
        None => {}
    }
    Ok(())
}

fn drop_rejected(txn: &mut Txn, DropPusher { id, rejected }: DropPusher) -> Result<()> {
    let stored = PUSHERS.get(txn, (&id.user, &id.app, &id.key));
    if stored.is_some_and(|stored| stored == Pusher { cursor: stored.cursor, ..rejected }) {
        delete(txn, id);
    }
    Ok(())
}

fn list_old(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    for (_, app, key) in Vec::from_iter(PUSHERS.scan(txn, (user,)).map(|row| row.key)) {
        BY_SHARD.set(txn, user, (app, key), true);
    }
    Ok(None)
}

fn find(view: &View, query: FindPushers) -> Result<Vec<PusherId>> {
    let keys: Vec<_> = match query {
        FindPushers::InSlots(slots)
            if let Some(shards) =
                Option::<Vec<_>>::from_iter(slots.iter().copied().map(shard_of_slot))
                && view.has_migrated(LISTING) =>
        {
            BY_SHARD.of(view, &shards).map(|(user, (app, key))| (app, key, user)).collect()
        }
        FindPushers::InSlots(slots) => {
            let all = PUSH_KEYS.scan(view, ()).map(|row| row.key);
            let is_wanted = |slot: &_| slots.binary_search(slot).is_ok();
            all.filter(|(_, _, user)| push_slots(user).iter().any(is_wanted)).collect()
        }
        FindPushers::WithKey { app, key } => {
            PUSH_KEYS.scan(view, (app, key)).map(|row| row.key).collect()
        }
    };
    Ok(keys.into_iter().map(|(app, key, user)| PusherId { user, app, key }).collect())
}
