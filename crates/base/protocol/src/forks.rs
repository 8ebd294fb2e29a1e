//! The shape of a room's graph, for an operator. It holds no event's content.

use halyard_model::Membership;
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// A few dozen events in a row. The reply is `None` if the room is unknown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOutline {
    pub room: OwnedRoomId,
    /// Without it, the newest events.
    pub around: Option<OwnedEventId>,
}
request!(Query ReadOutline by room -> Option<Outline>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// In the order in which they were stored, newest first.
    pub events: Vec<OutlineEvent>,
    /// The newest of the tips that are older than `events`.
    pub older_tips: Vec<OutlineEvent>,
    pub tip_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutlineEvent {
    pub id: OwnedEventId,
    pub parents: Vec<OwnedEventId>,
    pub sender: OwnedUserId,
    pub kind: String,
    pub state_key: Option<String>,
    pub membership: Option<Membership>,
    pub standing: Standing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Tip,
    Accepted,
    SoftFailed,
    Rejected(String),
    /// Held for its state or for authorisation, with no place in the graph.
    Outlier,
}
