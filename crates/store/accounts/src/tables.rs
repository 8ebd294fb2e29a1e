//! Every table of this crate.
//!
//! Each that a query reads is `Recent` or undoable, or its reader looks at the rows' commits.

use halyard_model::{Added, CommitNo, Epoch, Json, KeyCounts, Life};
use halyard_partition::{Recent, Table, TableNo};
use halyard_protocol::accounts::{Backup, Credentials, PreKey, Profile, SigningKeys};
use halyard_protocol::push::Pusher;
use ruma::{
    OwnedDeviceId as Device, OwnedRoomAliasId as Alias, OwnedRoomId as Room, OwnedServerName,
    OwnedUserId as User,
};
use serde::{Deserialize, Serialize};

type Algorithm = String;
type KeyName = String;
type DataKind = String;
/// Empty for global account data.
type DataRoom = String;
type AppId = String;
type PushKey = String;
type BackupVersion = u64;

pub const ACCOUNTS: Table<User, AccountRow> = Table::new(TableNo::Accounts).undoable();
/// The hash of each device's access token.
pub const SESSIONS: Recent<(User, Device), [u8; 32]> = Recent::new(TableNo::Sessions).undoable();
pub const DEVICES: Table<(User, Device), DeviceRow> = Table::new(TableNo::Devices).undoable();
/// No row means the default.
pub const LIVES: Table<(User, Device), Life> = Table::new(TableNo::Lives).undoable();
/// The ids of all of a user's devices, which spares a command a scan. Not every user has a row.
pub const DEVICE_LISTS: Table<User, Vec<Device>> = Table::new(TableNo::DeviceLists);
/// The date of the last change of profile. The row's commit stamps that change.
pub const PROFILE_CHANGES: Table<User, Added<u64, 7>> =
    Table::new(TableNo::ProfileChanges).undoable();
pub const LOCKED: Table<User, ()> = Table::new(TableNo::Locked).undoable();
pub const SUSPENDED: Table<User, ()> = Table::new(TableNo::Suspended).undoable();
pub const ADMINS: Table<User, ()> = Table::new(TableNo::Admins).undoable();
/// It is written with the account's first row, and read only after that.
pub const CREATED_TS: Table<User, u64> = Table::new(TableNo::AccountsCreated);
/// Deactivated with `erase`.
pub const ERASED: Table<User, ()> = Table::new(TableNo::ErasedAccounts).undoable();
pub const UPLOADED_BYTES: Table<User, u64> = Table::new(TableNo::UploadedBytes).undoable();

/// The stream id that other servers know. It is written at each change of the user's keys.
pub const KEY_STREAMS: Recent<User, u64> = Recent::new(TableNo::KeyStreams);
pub const KEY_COUNTS: Recent<(User, Device), KeyCounts> =
    Recent::new(TableNo::KeyCounts).undoable();
/// Unclaimed one-time keys, oldest upload first.
pub const ONE_TIME_KEYS: Table<(User, Device, Algorithm, CommitNo, KeyName), Json> =
    Table::new(TableNo::OneTimeKeys);
/// Every one-time key that the device uploaded, claimed or not.
pub const ONE_TIME_KEYS_SEEN: Table<(User, Device, Algorithm, KeyName), SeenKey> =
    Table::new(TableNo::OneTimeKeysSeen);
pub const FALLBACK_KEYS: Table<(User, Device, Algorithm), PreKey> =
    Table::new(TableNo::FallbackKeys);
pub const SIGNING_KEYS: Table<User, SigningKeys> = Table::new(TableNo::SigningKeys).undoable();
/// Each master key of the second user that the first one signed, by its digest. Only their own
/// server knows which is current.
pub const SIGNED_MASTER_KEYS: Table<(User, User, u128), Json> =
    Table::new(TableNo::SignedMasterKeys).undoable();
/// The claimed one-time keys whose names went to others, by their fingerprints.
pub const ONE_TIME_KEYS_REPLACED: Table<(User, Device, Algorithm, KeyName, u128), ()> =
    Table::new(TableNo::OneTimeKeysReplaced);

pub const INBOXES: Table<(User, Device, u64), Json> = Table::new(TableNo::Inboxes).undoable();
/// The inbox is empty up to this number.
pub const ACKNOWLEDGED: Table<(User, Device), u64> = Table::new(TableNo::Acknowledged);
pub const MAIL_COUNTS: Table<User, MailCounts> = Table::new(TableNo::MailCounts);
/// Every delivery by its id, since a retry may come at any time. One that is spread over several
/// commits has, until its end, the device at which it resumes.
pub const DELIVERIES: Table<(User, u128), Option<Device>> = Table::new(TableNo::Deliveries);

/// Counts each piece of account data's rewrites.
pub const DATA_REVISIONS: Recent<(User, DataRoom, DataKind), u64> =
    Recent::new(TableNo::DataRevisions);
/// The contents of the latest revisions, in a ring, so that a write never copies the older ones.
pub const DATA_CONTENTS: Table<(User, DataRoom, DataKind, u64), Json> =
    Table::new(TableNo::DataContents).undoable();
/// Each piece of account data, under the commit that last wrote it.
pub const DATA_BY_COMMIT: Table<(User, CommitNo, DataRoom, DataKind), ()> =
    Table::new(TableNo::DataByCommit);
pub const FILTERS: Table<(User, String), Json> = Table::new(TableNo::Filters).undoable();
/// The rooms that have got the user's settings for the room that they replace.
pub const FOLLOWED_UPGRADES: Table<(User, Room), ()> = Table::new(TableNo::FollowedUpgrades);
/// The size of all of a user's account data. No row means none.
pub const DATA_KIB: Table<User, u64> = Table::new(TableNo::DataKib);

/// `None` once deleted, so that a version is never used again.
pub const BACKUPS: Table<(User, BackupVersion), Option<Backup>> =
    Table::new(TableNo::Backups).undoable();
pub const BACKUP_KEYS: Table<(User, BackupVersion, Room, String), Json> =
    Table::new(TableNo::BackupKeys).undoable();

/// Each alias's room and creator.
pub const ALIASES: Table<Alias, (Room, User)> = Table::new(TableNo::Aliases).undoable();
pub const ALIASES_BY_ROOM: Table<(Room, Alias), ()> = Table::new(TableNo::AliasesByRoom).undoable();
pub const REGISTRATION_TOKENS: Table<String, TokenRow> =
    Table::new(TableNo::RegistrationTokens).undoable();
pub const ADMITTED: Table<(String, User), ()> = Table::new(TableNo::Admitted).undoable();
/// How many requests besides the first share an admission. No row means none.
pub const SHARERS: Table<(String, User), u64> = Table::new(TableNo::Sharers);

pub const PUSHERS: Table<(User, AppId, PushKey), Pusher> = Table::new(TableNo::Pushers).undoable();
/// The same pushers, all of a partition's together.
pub const PUSH_KEYS: Table<(AppId, PushKey, User), ()> = Table::new(TableNo::PushKeys).undoable();
/// The epoch in which each pusher's cursor is a position.
pub const CURSOR_EPOCHS: Table<(User, AppId, PushKey), Epoch> =
    Table::new(TableNo::CursorEpochs).undoable();

/// For each loss of history, the user after whom the newest page of retold keys began.
pub const RETOLD: Table<u64, Option<User>> = Table::new(TableNo::Retold);
/// The last list of the user's devices that a server fetched.
pub const COPIES: Table<(User, OwnedServerName), CopyRow> = Table::new(TableNo::Copies);
/// Users of whom a copy may need an update. Each has one job.
pub const CHECKING_COPIES: Table<User, ()> = Table::new(TableNo::CheckingCopies);

#[derive(Serialize, Deserialize)]
pub struct CopyRow {
    pub stream_id: u64,
    pub fetched_ms: u64,
    pub times_told: usize,
    /// It is empty, and no update has followed it yet.
    pub is_unconfirmed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct AccountRow {
    pub credentials: Credentials,
    pub profile: Profile,
}

#[derive(Serialize, Deserialize)]
pub struct DeviceRow {
    pub display_name: Option<String>,
    pub last_login_ts: u64,
    pub keys: Option<Json>,
    /// Present while its session is the one that an import made, which no bridge can have got.
    pub imported: halyard_model::Added<bool, 6>,
}

#[derive(Serialize, Deserialize)]
pub struct SeenKey {
    pub fingerprint: [u8; 16],
    pub claimed: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct MailCounts {
    pub messages: u64,
    /// Counted deliveries up to disk format 3. It keeps its place, for any field that is added.
    unused: (u64, u64),
}

#[derive(Serialize, Deserialize)]
pub struct TokenRow {
    pub uses_left: u32,
    pub expires_ts: u64,
}
