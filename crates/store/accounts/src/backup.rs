//! Backups of room keys. The count and etag change in the same commit as the keys.

use std::cmp::Reverse;

use halyard_model::{Error, Json, Result};
use halyard_partition::{Builder, Job, Rows, Txn};
use halyard_protocol::accounts::{
    AddBackupKeys, Backup, BackupKey, BackupScope, CreateBackup, DeleteBackup, DeleteBackupKeys,
    DiscardBackupKeys, ReadBackup, ReadBackupKeys, UpdateBackup,
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    check_size,
    tables::{BACKUP_KEYS, BACKUPS},
};

const MAX_BYTES: usize = 65_536;
/// A commit keeps a copy of each key that it deletes, for readers that are behind.
const DELETED_BYTES_A_COMMIT: usize = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
struct EmptyBackup {
    user: OwnedUserId,
    version: u64,
}

impl Job for EmptyBackup {
    const NAME: &'static str = "EmptyBackup";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .command(in_order(create))
        .command(in_order(update))
        .command(in_order(delete))
        .job(|cluster, EmptyBackup { user, version }| async move {
            while !cluster.write(DiscardBackupKeys { user: user.clone(), version }).await? {}
            Ok(())
        })
        .slow_command(|txn, DiscardBackupKeys { user, version }| {
            let is_deleted = matches!(BACKUPS.get(txn, (&user, version)), Some(None));
            Ok(!is_deleted || delete_some(txn, &user, version, BackupScope::All).1)
        })
        .slow_command(in_order(add_keys))
        .slow_command(in_order(delete_keys))
        .query(|view, ReadBackup { user, version }| find(view, &user, version))
        .quick_query(|view, ReadBackupKeys { user, version, scope, after }| {
            find(view, &user, Some(version))?;
            let bytes = |key: &BackupKey| {
                key.room.as_str().len() + key.session.len() + key.data.as_str().len()
            };
            Ok(halyard_protocol::deferred::page_of(
                keys_in(view, &user, version, scope, after),
                bytes,
            ))
        });
}

/// An account's backups count as one key, since a new version ends writes to the older ones.
fn in_order<C, R>(decide: fn(&mut Txn, C) -> Result<R>) -> impl Fn(&mut Txn, C) -> Result<R> {
    move |txn, command| {
        txn.in_order(&["backups"])?;
        decide(txn, command)
    }
}

fn no_backup() -> Error {
    Error::not_found("There is no such backup")
}

fn find(rows: &Rows, user: &UserId, version: Option<u64>) -> Result<Backup> {
    match version {
        Some(version) => BACKUPS.get(rows, (user, version)).flatten(),
        None => BACKUPS.scan(rows, (user,)).rev().find_map(|row| row.value),
    }
    .ok_or_else(no_backup)
}

fn save(txn: &mut Txn, user: &UserId, backup: &Backup) -> Result<()> {
    check_size("A backup's algorithm", &backup.algorithm, MAX_BYTES)?;
    check_size("A backup's auth_data", backup.auth_data.as_str(), MAX_BYTES)?;
    BACKUPS.put(txn, (user, backup.version), &Some(backup.clone()));
    Ok(())
}

fn keys_in<'a>(
    rows: &'a Rows,
    user: &'a UserId,
    version: u64,
    scope: BackupScope,
    after: Option<(ruma::OwnedRoomId, String)>,
) -> impl Iterator<Item = BackupKey> {
    let last = after.map(|(room, session)| (user.to_owned(), version, room, session));
    let found: Box<dyn Iterator<Item = _>> = match scope {
        BackupScope::All => Box::new(BACKUP_KEYS.scan_after(rows, (user, version), last)),
        BackupScope::Room(room) => {
            Box::new(BACKUP_KEYS.scan_after(rows, (user, version, room), last))
        }
        BackupScope::Session(room, id) => {
            Box::new(BACKUP_KEYS.scan_after(rows, (user, version, room, id), last))
        }
    };
    found.map(|row| BackupKey { room: row.key.2, session: row.key.3, data: row.value })
}

fn create(txn: &mut Txn, command: CreateBackup) -> Result<u64> {
    let CreateBackup { user, algorithm, auth_data, step } = command;
    let last = BACKUPS.scan(txn, (&user,)).next_back().map_or(0, |last| last.key.1);
    let version = last + u64::from(step.get());
    save(txn, &user, &Backup { version, algorithm, auth_data, count: 0, etag: 0 })?;
    Ok(version)
}

fn update(txn: &mut Txn, command: UpdateBackup) -> Result<()> {
    let backup = find(txn, &command.user, Some(command.version))?;
    if backup.algorithm != command.algorithm {
        return Err(Error::invalid_param("A backup's algorithm cannot change"));
    }
    save(txn, &command.user, &Backup { auth_data: command.auth_data, ..backup })
}

fn delete(txn: &mut Txn, DeleteBackup { user, version }: DeleteBackup) -> Result<()> {
    if BACKUPS.get(txn, (&user, version)).ok_or_else(no_backup)?.is_some() {
        discard(txn, &user, version);
    }
    Ok(())
}

pub fn discard(txn: &mut Txn, user: &UserId, version: u64) {
    BACKUPS.put(txn, (user, version), &None);
    txn.enqueue(&EmptyBackup { user: user.to_owned(), version });
}

/// Deletes up to `most` of the user's backups, and says how many.
pub fn erase(txn: &mut Txn, user: &UserId, most: usize) -> usize {
    let kept = BACKUPS.scan(txn, (user,)).filter(|row| row.value.is_some());
    let versions = Vec::from_iter(kept.take(most).map(|row| row.key.1));
    versions.iter().for_each(|version| discard(txn, user, *version));
    versions.len()
}

/// Of two keys for one session, the spec keeps the one that ranks higher here.
fn rank(data: &Json) -> Result<(bool, Reverse<u64>, Reverse<u64>)> {
    #[derive(Deserialize)]
    struct Quality {
        is_verified: bool,
        first_message_index: u64,
        forwarded_count: u64,
    }
    let key: Quality = data.parse().map_err(Error::bad_json)?;
    Ok((key.is_verified, Reverse(key.first_message_index), Reverse(key.forwarded_count)))
}

fn add_keys(txn: &mut Txn, AddBackupKeys { user, version, keys }: AddBackupKeys) -> Result<Backup> {
    let mut backup = find(txn, &user, None)?;
    if backup.version != version {
        return Ok(backup);
    }
    let mut changed = false;
    for BackupKey { room, session, data } in keys {
        check_size("A backed-up key", data.as_str(), MAX_BYTES)?;
        let (id, new_rank) = ((&user, version, &room, &session), rank(&data)?);
        match BACKUP_KEYS.get(txn, id) {
            Some(stored) if rank(&stored)? >= new_rank => continue,
            Some(_) => {}
            None => backup.count += 1,
        }
        BACKUP_KEYS.put(txn, id, &data);
        changed = true;
    }
    if changed {
        backup.etag += 1;
        save(txn, &user, &backup)?;
    }
    Ok(backup)
}

fn delete_keys(txn: &mut Txn, command: DeleteBackupKeys) -> Result<(Backup, bool)> {
    let DeleteBackupKeys { user, version, scope } = command;
    let mut backup = find(txn, &user, Some(version))?;
    let (deleted, is_done) = delete_some(txn, &user, version, scope);
    if deleted > 0 {
        backup.count -= deleted;
        backup.etag += 1;
        save(txn, &user, &backup)?;
    }
    Ok((backup, is_done))
}

/// Returns how many keys went, and whether those were all.
fn delete_some(txn: &mut Txn, user: &UserId, version: u64, scope: BackupScope) -> (u64, bool) {
    let (mut keys, mut bytes, mut chosen) =
        (keys_in(txn, user, version, scope, None), 0, Vec::new());
    while bytes < DELETED_BYTES_A_COMMIT
        && let Some(BackupKey { room, session, data }) = keys.next()
    {
        bytes += room.as_str().len() + session.len() + data.as_str().len();
        chosen.push((room, session));
    }
    let is_done = keys.next().is_none();
    drop(keys);
    for (room, session) in &chosen {
        BACKUP_KEYS.delete(txn, (user, version, room, session));
    }
    (chosen.len() as u64, is_done)
}
