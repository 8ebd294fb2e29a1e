//! Inboxes and key backups. They can be large, so one is read only if its summary has changed, and then
//! a page at a time.

use std::collections::HashMap;

use anyhow::Result;
use halyard_model::{Json, object};
use halyard_protocol::{accounts::Backup, moving::AccountPart};
use itertools::Itertools;
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use tokio::sync::Semaphore;

use super::{Account, Batch};
use crate::{
    Pass,
    database::Parameter::{self, Number},
    target::digest,
};

pub const MAIL: &str = "inbox of ";
pub const BACKUP: &str = "backup ";
const ROWS_A_PART: usize = 200;
/// A longer one might not fit in a key.
const LONGEST_SESSION_ID: usize = 3000;
const ROWS_A_FLUSH: usize = 2000;
/// How many accounts have a page in memory.
static READERS: Semaphore = Semaphore::const_new(64);

const INBOXES: &str = "SELECT user_id, device_id, count(*), max(stream_id) FROM device_inbox
    WHERE user_id = ANY($1) GROUP BY user_id, device_id";
/// Several messages can share a stream id, so a page ends with a whole one.
const MESSAGES: &str = "SELECT stream_id, message_json FROM device_inbox
    WHERE user_id = $1 AND device_id = $2 AND stream_id IN (SELECT stream_id FROM device_inbox
        WHERE user_id = $1 AND device_id = $2 AND stream_id > $3 ORDER BY stream_id LIMIT $4)
    ORDER BY stream_id";
/// Deleting a room deletes its keys, and changes no `etag`.
const BACKUPS: &str = "SELECT user_id, version, algorithm, auth_data, etag, deleted,
        (SELECT count(*) FROM e2e_room_keys k WHERE k.user_id = v.user_id AND k.version = v.version)
    FROM e2e_room_keys_versions v WHERE user_id = ANY($1)";
const BACKED_UP_ROOMS: &str =
    "SELECT DISTINCT room_id FROM e2e_room_keys WHERE user_id = $1 AND version = $2";
const BACKED_UP_KEYS: &str =
    "SELECT session_id, first_message_index, forwarded_count, is_verified, session_data
    FROM e2e_room_keys WHERE user_id = $1 AND version = $2 AND room_id = $3 ORDER BY session_id";

pub enum Store {
    /// With its length and its newest message.
    Inbox(OwnedDeviceId, (u64, i64)),
    /// `None` for a deleted version.
    Backup(u64, Option<Backup>),
}

impl Batch<'_> {
    pub(super) async fn stores(&self) -> Result<HashMap<OwnedUserId, Vec<Store>>> {
        let mut inboxes: Vec<(OwnedUserId, OwnedDeviceId, u64, i64)> =
            self.pass.database.rows(INBOXES, &self.users).await?;
        let backups: Vec<(_, _, _, _, Option<u64>, bool, _)> =
            self.pass.database.rows(BACKUPS, &self.users).await?;
        // Those that have been emptied since an earlier pass.
        for Account { user, notes, .. } in self.accounts.values() {
            let sent = notes.keys().filter_map(|name| name.strip_prefix(MAIL));
            inboxes.extend(sent.map(|device| (user.clone(), device.into(), 0, 0)));
        }
        let inboxes = inboxes
            .into_iter()
            .unique_by(|it| (it.0.clone(), it.1.clone()))
            .map(|(user, device, count, newest)| (user, Store::Inbox(device, (count, newest))));
        let backups = backups.into_iter().map(
            |(user, version, algorithm, auth_data, etag, is_deleted, count)| {
                let backup =
                    Backup { version, algorithm, auth_data, count, etag: etag.unwrap_or(0) };
                (user, Store::Backup(version, (!is_deleted).then_some(backup)))
            },
        );
        let mut stores = inboxes.chain(backups).into_group_map();
        // A deactivation leaves no row of a backup.
        for Account { user, notes, .. } in self.accounts.values() {
            for sent in notes.keys().filter_map(|it| it.strip_prefix(BACKUP)?.parse::<u64>().ok()) {
                let own = stores.entry(user.clone()).or_default();
                if !own.iter().any(|it| matches!(it, Store::Backup(version, _) if *version == sent))
                {
                    own.push(Store::Backup(sent, None));
                }
            }
        }
        Ok(stores)
    }
}

impl Account<'_> {
    /// Sends all that is due.
    pub(super) async fn send_with(&mut self, pass: &Pass, stores: Vec<Store>) -> Result<()> {
        let mut reading = None;
        for store in stores {
            let (name, summary) = match &store {
                Store::Inbox(device, _) if !self.devices.contains_key(device) => continue,
                Store::Inbox(device, summary) => (format!("{MAIL}{device}"), digest(summary)),
                Store::Backup(version, backup) => (format!("{BACKUP}{version}"), digest(backup)),
            };
            if self.is_erased || self.notes.get(&name) == Some(&summary) {
                continue;
            }
            if reading.is_none() {
                reading = Some(READERS.acquire().await?);
            }
            let is_whole = match store {
                Store::Inbox(device, (length, _)) => {
                    self.add_inbox(pass, &name, device).await? == length
                }
                Store::Backup(version, None) => {
                    let of_rooms = format!("{name} ");
                    self.spoil(|it| *it == name || it.starts_with(&of_rooms));
                    self.push(&name, AccountPart::Backup(version, None));
                    true
                }
                Store::Backup(version, Some(backup)) => {
                    // First, since the keys of a deleted version are swept away.
                    self.push(&name, AccountPart::Backup(version, Some(backup.clone())));
                    let (all, count) = (backup.count, self.add_backup_keys(pass, version).await?);
                    self.push(
                        &name,
                        AccountPart::Backup(version, Some(Backup { count, ..backup })),
                    );
                    count == all
                }
            };
            // Otherwise the next pass reads it again, in case it has been mended.
            if is_whole {
                self.note(name, Some(summary));
            }
        }
        self.flush(pass).await
    }

    /// Counts the messages that can be read.
    async fn add_inbox(&mut self, pass: &Pass, name: &str, device: OwnedDeviceId) -> Result<u64> {
        let (mut after, mut count) = (None, 0);
        loop {
            let (from, limit) = (Number(after.unwrap_or(i64::MIN)), Number(ROWS_A_PART as i64));
            let page = [Parameter::text(&self.user), Parameter::text(&device), from, limit];
            let (ids, events): (Vec<_>, Vec<_>) =
                pass.database.rows::<(i64, Json)>(MESSAGES, &page).await?.into_iter().unzip();
            count += events.len() as u64;
            pass.report.brought("to-device messages", events.len());
            self.push(
                name,
                AccountPart::Mail { device: device.clone(), continues: after.is_some(), events },
            );
            after = ids.last().copied();
            if after.is_none() {
                return Ok(count);
            } else if self.unsent.len() * ids.len() > ROWS_A_FLUSH {
                self.flush(pass).await?;
            }
        }
    }

    /// Each room's keys are a part, so a backup that has gained a few is not sent whole. Counts them all.
    async fn add_backup_keys(&mut self, pass: &Pass, version: u64) -> Result<u64> {
        let (backup, prefix) = (
            [Parameter::text(&self.user), Number(version as i64)],
            format!("{BACKUP}{version} of "),
        );
        let rooms: Vec<(OwnedRoomId,)> = pass.database.rows(BACKED_UP_ROOMS, &backup).await?;
        let sent = self.notes.keys().filter_map(|name| name.strip_prefix(&prefix)?.try_into().ok());
        let rooms = Vec::from_iter(rooms.into_iter().map(|(room,)| room).chain(sent).unique());
        let (mut count, mut unsent) = (0, 0);
        for room in rooms {
            let of_room = [&backup[..], &[Parameter::text(&room)]].concat();
            let mut rows: Vec<(String, i64, i64, bool, Json)> =
                pass.database.rows(BACKED_UP_KEYS, &of_room).await?;
            for _ in rows.extract_if(.., |row| row.0.len() > LONGEST_SESSION_ID) {
                pass.report.damaged(
                    format!("{}, {prefix}{room}", self.user),
                    "a session's id is too long",
                );
            }
            let keys = Vec::from_iter(rows.into_iter().map(
                |(session, index, forwarded, is_verified, data)| {
                    let key = object! {
                        "first_message_index": index,
                        "forwarded_count": forwarded,
                        "is_verified": is_verified,
                        "session_data": data.to_raw(),
                    };
                    (session, key)
                },
            ));
            let pages = keys.chunks(ROWS_A_PART).pad_using(1, |_| &[]).enumerate();
            let parts = Vec::from_iter(pages.map(|(nth, keys)| AccountPart::BackupKeys {
                version,
                room: room.clone(),
                continues: nth > 0,
                keys: keys.to_vec(),
            }));
            count += keys.len() as u64;
            if self.set(format!("{prefix}{room}"), parts) {
                pass.report.brought("backed-up room keys", keys.len());
                unsent += keys.len();
            }
            if unsent > ROWS_A_FLUSH {
                self.flush(pass).await?;
                unsent = 0;
            }
        }
        Ok(count)
    }
}
