//! The shape of a room's graph, for an operator, and what ends its forks.

use halyard_model::{Membership, Position, SignedEvent};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{history::LONG_PAGE, request};

/// Sends an empty event on the tips, if another server may have soft-failed a change of ours.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CiteContested {
    pub room: OwnedRoomId,
    /// Or rather, if the tips differ in state and nothing has happened in the room.
    pub after_silence: bool,
}
request!(Command CiteContested by room -> ());

/// The commit of our rejoin, if any of `events` may lie in the gap before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAbsence {
    pub room: OwnedRoomId,
    pub events: Vec<SignedEvent>,
}
request!(Query ReadAbsence in Bulk by room -> Option<Position>);

/// In an encrypted room, the users of these joins' servers who were joined before them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadJoinedBefore {
    pub room: OwnedRoomId,
    pub joins: Vec<OwnedEventId>,
}
request!(Query ReadJoinedBefore by room -> Vec<OwnedUserId>);

/// A user's membership just after each of these events, by the event's own state. It leaves out those
/// whose state is not known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMemberships {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub events: Vec<OwnedEventId>,
}
request!(Query ReadMemberships by room -> Vec<(OwnedEventId, Membership)> {
    fn is_long(&self) -> bool {
        self.events.len() >= LONG_PAGE as usize
    }
});

/// A few dozen events in a row, without their content. The reply is `None` if the room is unknown.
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
    /// It waits for a key, its own or an auth event's.
    Unchecked,
}
