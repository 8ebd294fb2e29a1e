//! Device keys, one-time keys and cross-signing.

use std::collections::BTreeMap;

use halyard_model::{Era, Json, KeyCounts};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};

use super::CheckedPassword;
use crate::request;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadKeys {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub device_keys: Option<Json>,
    pub one_time: Vec<PreKey>,
    pub fallback: Vec<PreKey>,
}
request!(Command UploadKeys by user -> KeyCounts {
    const AWAITS_JOBS: bool = true;
});

/// A one-time or fallback key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreKey {
    pub algorithm: String,
    pub name: String,
    pub key: Json,
}

/// Takes the oldest one-time key of each device and algorithm, or else its fallback key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimKeys {
    pub user: OwnedUserId,
    pub algorithms: BTreeMap<OwnedDeviceId, String>,
}
request!(Command ClaimKeys by user -> Vec<(OwnedDeviceId, PreKey)>);

/// `server` is being given `user`'s list of devices, as it was at `stream_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteCopy {
    pub user: OwnedUserId,
    pub server: OwnedServerName,
    pub stream_id: u64,
    pub is_empty: bool,
}
request!(Command NoteCopy by user -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});

/// Queues the updates that are due to servers which have lately fetched `user`'s list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckCopies {
    pub user: OwnedUserId,
}
request!(Command CheckCopies by user -> ());

/// Has other servers fetch the keys of a partition's users again, once for each `loss`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetellKeys {
    /// Any name that hashes to the partition.
    pub queue: String,
    /// Names a loss of history: the era that began with its record.
    pub loss: Era,
    pub after: Option<OwnedUserId>,
}
request!(Command RetellKeys by queue -> ());

/// Has a room ask its servers for the events that it may have lost, unless it is asking already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowRoom {
    pub room: OwnedRoomId,
    pub us: OwnedServerName,
}
request!(Command FollowRoom by room -> ());

/// Each user's keys, in the order asked for. All must be on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKeys {
    pub users: Vec<OwnedUserId>,
    /// Put each device's display name in its keys. Other servers are not told them.
    pub with_names: bool,
}
request!(Query ReadKeys in Bulk -> Vec<UserKeys>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UserKeys {
    /// Counts the changes to the user's devices and cross-signing keys.
    pub stream_id: u64,
    pub devices: BTreeMap<OwnedDeviceId, Json>,
    pub signing: SigningKeys,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningKeys {
    pub master: Option<Json>,
    pub self_signing: Option<Json>,
    /// Shown only to its owner.
    pub user_signing: Option<Json>,
}

/// Replies false, and does nothing, if the keys would add to or replace an existing identity and
/// the user has not just proved who they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadSigningKeys {
    pub user: OwnedUserId,
    pub keys: SigningKeys,
    pub checked: Option<CheckedPassword>,
}
request!(Command UploadSigningKeys by user -> bool {
    const AWAITS_JOBS: bool = true;
});

/// Replies with the signatures that were not taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadSignatures {
    pub user: OwnedUserId,
    pub signed: Vec<(KeyName, Json)>,
}
request!(Command UploadSignatures by user -> Vec<(KeyName, halyard_model::Error)> {
    const AWAITS_JOBS: bool = true;
});

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyName {
    pub owner: OwnedUserId,
    /// A device id, or the public part of a master key.
    pub id: String,
}

/// Adds to other users' master keys the signatures that `user` made, which only they may see.
/// The reply has the keys that gained one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddOwnSignatures {
    pub user: OwnedUserId,
    pub master_keys: Vec<(OwnedUserId, Json)>,
}
request!(Query AddOwnSignatures in Bulk by user -> Vec<(OwnedUserId, Json)>);

/// Another server said that its user's keys changed. Each of their encrypted rooms will be told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteRemoteKeys {
    pub user: OwnedUserId,
}
request!(Command NoteRemoteKeys by user -> () {
    const AWAITS_JOBS: bool = true;
});

/// The same while that user's partition is down. It holds nothing of theirs, so any owner will do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteRemoteKeysAt {
    pub owner: String,
    pub user: OwnedUserId,
}
request!(Command NoteRemoteKeysAt by owner -> () {
    const AWAITS_JOBS: bool = true;
});

/// The same again, but the reply does not wait for the rooms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueueRemoteKeys {
    pub owner: String,
    pub user: OwnedUserId,
}
request!(Command QueueRemoteKeys by owner -> ());
crate::ordered!(Adds: NoteRemoteKeysAt, QueueRemoteKeys);
