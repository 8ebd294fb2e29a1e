//! What a worker asks about an account. Each query is answered as of its horizon.

use halyard_model::{AccountData, Json, KeyCounts, Position, Session, ToDeviceMessage};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{At, history::MANY_USERS, request};

/// What a worker keeps of each account, in the order asked for. All must be on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadAccounts {
    pub users: Vec<OwnedUserId>,
}
request!(Query LoadAccounts -> Vec<Option<Account>> {
    /// A few accounts are soon read, and a write may be waiting for one.
    fn is_batch(&self) -> bool {
        self.users.len() >= MANY_USERS
    }
});

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub devices: Vec<DeviceStatus>,
    /// The ignore list, the block on invites and the push rules, which shape every sync, and the message
    /// that goes with the user's presence.
    pub settings: Vec<AccountData>,
    /// No account data changed after this position.
    pub data_changed: Position,
    /// When the user's own keys last changed.
    pub keys_changed: Position,
    pub is_locked: bool,
    pub is_suspended: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceStatus {
    pub session: Session,
    pub key_counts: At<KeyCounts>,
    /// The number of the newest message stored for this device, or 0.
    pub last_to_device: u64,
}

/// Account data last written after `after`, for one room, or else global and for every room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAccountData {
    pub user: OwnedUserId,
    pub after: Position,
    pub room: Option<OwnedRoomId>,
}
request!(Query ReadAccountData by user -> Vec<At<AccountData>>);

/// All account data of these rooms. `None` stands for the global data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDataOf {
    pub user: OwnedUserId,
    pub rooms: Vec<Option<OwnedRoomId>>,
}
request!(Query ReadDataOf by user -> Vec<AccountData>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadToDevice {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub after: u64,
    pub limit: u32,
}
request!(Query ReadToDevice by user -> Vec<ToDeviceMessage>);

/// Deletes the messages that a device has shown it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgeToDevice {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub upto: u64,
}
request!(Command AcknowledgeToDevice by user -> () {
    fn is_effect(_: &()) -> bool {
        false
    }

    fn tells_repeats(&self) -> bool {
        true
    }
});

/// Deletes some of the messages after `after` that a deleted device left. The reply is where to go on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardToDevice {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub after: u64,
}
request!(Command DiscardToDevice by user -> Option<u64>);

/// A stored filter never changes, so it may be cached for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFilter {
    pub user: OwnedUserId,
    pub id: String,
}
request!(Query ReadFilter by user -> Option<Json>);
