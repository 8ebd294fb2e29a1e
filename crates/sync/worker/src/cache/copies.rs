//! What one holder of a shard hands to another. `follow::standby` has the protocol.
//!
//! A copy holds what a load from the stores would have given, and no event. These types are sent
//! between nodes from format 7 on.

use halyard_model::{Era, Hint, Position, Result, Shard};
use halyard_protocol::{
    At, accounts,
    writers::{Pass, Seat},
};
use halyard_wire::{Lane, Message};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use super::memberships::LoadedRoom;

/// A question to a warm holder of some shards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyShards {
    /// Whose followed users to list, each with the version of the list that the standby has.
    pub lists: Vec<(Shard, Option<u64>)>,
    pub users: Vec<Hint>,
    /// Whose passes and seats to copy.
    pub writers: Vec<Shard>,
}

impl Message for CopyShards {
    const NAME: &'static str = "sync.CopyShards";
    const IS_QUESTION: bool = true;
    type Reply = Result<Copies>;

    fn lane(&self) -> Lane {
        if self.users.is_empty() && self.writers.is_empty() { Lane::Quick } else { Lane::Bulk }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Copies {
    /// Nothing here is as of a later point of the log.
    pub era: Era,
    pub position: Position,
    /// Those that have changed, of shards that are warm there.
    pub lists: Vec<(Shard, FollowedList)>,
    /// For the first few of those asked for. `None` is a user who is gone, or not yet loaded.
    pub users: Vec<Option<At<UserCopy>>>,
    /// As of `position`.
    pub writers: Vec<(Shard, WritersCopy)>,
}

/// The users of a shard whose rooms a worker follows.
#[derive(Clone, Serialize, Deserialize)]
pub struct FollowedList {
    pub version: u64,
    /// Sorted.
    pub users: Vec<Hint>,
    /// What it holds of the shard's passes and seats.
    pub writers_bytes: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct UserCopy {
    pub id: OwnedUserId,
    pub account: accounts::Account,
    pub rooms: Vec<LoadedRoom>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct WritersCopy {
    pub passes: Vec<Pass>,
    pub seats: Vec<Seat>,
    pub is_read_ahead: bool,
}
