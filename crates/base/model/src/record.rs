//! The thin records that the log orders and every worker reads.

use std::{num::NonZeroU32, sync::Arc};

use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{CommitNo, Hint, MapChange, ParcelId, PartitionId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Commit(CommitRecord),
    Typing(TypingRecord),
    MapChange(Arc<MapChange>),
    /// The first record of each leader of the log, with a number that it drew at random.
    Reign(NonZeroU32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    pub partition: PartitionId,
    pub commit: CommitNo,
    /// A replica that has applied this commit knows the position of every commit up to here.
    pub recorded: CommitNo,
    pub room: Option<Hint>,
    /// Local users whose account, or whose own membership of the room, this commit changes.
    pub users: Vec<Hint>,
    /// The commit queued something for other homeservers.
    pub outgoing: bool,
    /// The body was also sent ahead under this id. A worker that it has not reached fetches it.
    pub parcel: Option<ParcelId>,
}

/// Typing has no body in any partition, so its record carries full ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypingRecord {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// How long the user counts as typing; 0 means that they stopped.
    pub timeout_ms: u32,
    /// Random. It tells the log a second copy from a second notice, and is 0 once ordered.
    pub id: u64,
    /// The user is local, and other homeservers are in the room.
    pub outgoing: bool,
}

impl TypingRecord {
    pub fn new(room: OwnedRoomId, user: OwnedUserId, timeout_ms: u32) -> Self {
        Self { room, user, timeout_ms, id: rand::random(), outgoing: false }
    }
}
