//! Server-side backups of room keys, which the server cannot read.

use std::num::NonZeroU32;

use halyard_model::Json;
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    pub version: u64,
    pub algorithm: String,
    pub auth_data: Json,
    pub count: u64,
    /// Grows whenever the stored keys change.
    pub etag: u64,
}

/// Replies with the new version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateBackup {
    pub user: OwnedUserId,
    pub algorithm: String,
    pub auth_data: Json,
    /// How far the new version is beyond the last one that is stored.
    pub step: NonZeroU32,
}
request!(Command CreateBackup by user -> u64);

/// One version, or else the newest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackup {
    pub user: OwnedUserId,
    pub version: Option<u64>,
}
request!(Query ReadBackup by user -> Backup);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateBackup {
    pub user: OwnedUserId,
    pub version: u64,
    pub algorithm: String,
    pub auth_data: Json,
}
request!(Command UpdateBackup by user -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteBackup {
    pub user: OwnedUserId,
    pub version: u64,
}
request!(Command DeleteBackup by user -> ());

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupKey {
    pub room: OwnedRoomId,
    pub session: String,
    pub data: Json,
}

/// Keeps each key unless a better one is stored for its session. Only the newest version takes
/// keys. The reply is always that version, so if it is not the one asked for, nothing was stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddBackupKeys {
    pub user: OwnedUserId,
    pub version: u64,
    pub keys: Vec<BackupKey>,
}
request!(Command AddBackupKeys in Bulk by user -> Backup);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupScope {
    All,
    Room(OwnedRoomId),
    Session(OwnedRoomId, String),
}

/// A page of keys, by room and then by session. It is empty after the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackupKeys {
    pub user: OwnedUserId,
    pub version: u64,
    pub scope: BackupScope,
    pub after: Option<(OwnedRoomId, String)>,
}
request!(Query ReadBackupKeys in Bulk by user -> Vec<BackupKey>);

/// Deletes as many as fit in a commit, and says whether that was all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteBackupKeys {
    pub user: OwnedUserId,
    pub version: u64,
    pub scope: BackupScope,
}
request!(Command DeleteBackupKeys by user -> (Backup, bool));

/// The same for the keys of a version that has been deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardBackupKeys {
    pub user: OwnedUserId,
    pub version: u64,
}
request!(Command DiscardBackupKeys by user -> bool);
