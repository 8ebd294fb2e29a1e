//! What a worker reads ahead, so that it can check its users' writes from memory.
//!
//! All that a reply lists is true as of the horizon. It may leave out recent users.

use halyard_model::{AccessToken, Hint, PartitionId, Session, Shard};
use ruma::{OwnedDeviceId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// Some shards' users on the partition that is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shards {
    pub partition: PartitionId,
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPasses(pub Shards);
request!(Query ReadPasses -> Vec<Pass> {
    fn is_batch(&self) -> bool {
        true
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSeats(pub Shards);
request!(Query ReadSeats -> Vec<Seat> {
    fn is_batch(&self) -> bool {
        true
    }
});

/// Half of a SHA-256 hash. Unlike a hint, it cannot be made to match.
pub type Fingerprint = [u8; 16];

pub fn fingerprint(hash: &[u8; 32]) -> Fingerprint {
    *hash.first_chunk().expect("it is half as long")
}

/// A session of an account that is neither locked nor suspended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub user: Hint,
    pub token: Fingerprint,
    pub device: OwnedDeviceId,
}

impl Pass {
    pub fn new(user: &UserId, Session { device, token_hash }: Session) -> Self {
        Self { user: Hint::of(user.as_str()), token: fingerprint(&token_hash), device }
    }
}

/// A local user is joined to a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub user: Hint,
    pub room: Hint,
    pub both: Fingerprint,
}

impl Seat {
    pub fn new(user: &UserId, room: &RoomId) -> Self {
        // No id holds a NUL.
        let both = AccessToken::hash(&[user.as_str(), room.as_str()].join("\0"));
        let (user, room) = (Hint::of(user.as_str()), Hint::of(room.as_str()));
        Self { user, room, both: fingerprint(&both) }
    }
}
