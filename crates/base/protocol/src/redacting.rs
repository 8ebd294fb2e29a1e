//! Redacting all that a user has sent. Each room does its own part, whatever crashes.

use std::ops::RangeInclusive;

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub user: OwnedUserId,
    /// Local users. Each redaction is sent by the first whom the room's rules allow.
    pub senders: Vec<OwnedUserId>,
    pub reason: Option<String>,
    /// Of events in each room, from the newest.
    pub limit: u64,
    pub dated: RangeInclusive<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedactAll {
    pub room: OwnedRoomId,
    /// The same in each room.
    pub task: String,
    pub order: Order,
}
request!(Command RedactAll by room -> ());

/// How far each of one partition's rooms has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRedactions {
    pub task: String,
}
request!(Query ReadRedactions in Bulk -> Vec<Outcome>);

/// Part of the disk format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub is_under_way: bool,
    pub redacted: u64,
    pub failed: u64,
    /// The first few of a room's, each with the reason.
    pub failures: Vec<(OwnedEventId, String)>,
}
