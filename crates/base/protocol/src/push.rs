//! Pushers. Each is kept with its account, and served by the sync node that has the user's slot.

use halyard_model::{ClusterMap, Epoch, Hint, Json, Node, Position, Role};
use halyard_wire::Message;
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::request;

pub fn push_slot(user: &UserId) -> u8 {
    Hint::of(user.as_str()).0 as u8
}

pub fn push_owner(map: &ClusterMap, slot: u8) -> Option<(&str, &Node)> {
    map.owner_among(Role::Sync, &format!("push/{slot}"))
}

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PusherId {
    pub user: OwnedUserId,
    pub app: String,
    pub key: String,
}

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pusher {
    /// The pusher ends with this device's session.
    pub device: OwnedDeviceId,
    /// As `GET /pushers` lists it.
    pub settings: Json,
    pub set_ts: u64,
    /// When it was first set. It tells a pusher from a deleted one with the same id.
    pub since: Position,
    /// Everything up to here has been pushed.
    pub cursor: Position,
}

macro_rules! owned_by_user {
    ($($name:ident),*) => {$(
        impl crate::Owned for $name {
            fn owner(&self) -> &str {
                self.id.user.as_str()
            }
        }
    )*};
}
owned_by_user!(SetPusher, AdvancePusher, DropPusher, ReadPusher);

/// `None` deletes it. One that is set again keeps its cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPusher {
    pub id: PusherId,
    /// With the epoch of its cursor.
    pub pusher: Option<(Pusher, Epoch)>,
}
request!(Command SetPusher -> ());

/// Does nothing unless the pusher is still the one from `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvancePusher {
    pub id: PusherId,
    pub since: Position,
    pub cursor: Position,
    pub epoch: Epoch,
}
request!(Command AdvancePusher -> () {
    const GIVES_WAY: bool = true;
});

/// Deletes a pusher that its gateway has rejected, unless it has been set again since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropPusher {
    pub id: PusherId,
    pub rejected: Pusher,
}
request!(Command DropPusher -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPusher {
    pub id: PusherId,
}
request!(Query ReadPusher -> Option<StoredPusher>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredPusher {
    pub pusher: Pusher,
    /// Of its cursor, unless that was stored before disk format 4.
    pub epoch: Option<Epoch>,
    /// Its account is.
    pub is_locked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPushers {
    pub user: OwnedUserId,
}
request!(Query ListPushers by user -> Vec<Pusher>);

/// One partition's pushers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FindPushers {
    InSlots(Vec<u8>),
    WithKey { app: String, key: String },
}
request!(Query FindPushers -> Vec<PusherId>);

/// Tells a slot's owner that a pusher was added or deleted. Any other node fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PusherChanged(pub PusherId);

impl Message for PusherChanged {
    const NAME: &'static str = "push.PusherChanged";
    type Reply = halyard_model::Result<()>;
}
