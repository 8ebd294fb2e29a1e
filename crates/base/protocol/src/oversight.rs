//! What an operator reads of rooms, whoever is in them.

use std::sync::Arc;

use halyard_model::{CommitNo, Event, Json};
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    listing::{Ranked, Window},
    request,
};

/// Named as in the admin API.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoomFact {
    RoomId,
    #[default]
    #[serde(alias = "alphabetical")]
    Name,
    CanonicalAlias,
    #[serde(alias = "size")]
    JoinedMembers,
    JoinedLocalMembers,
    Version,
    Creator,
    Encryption,
    Federatable,
    Public,
    JoinRules,
    GuestAccess,
    HistoryVisibility,
    StateEvents,
    RoomType,
    Topic,
    Avatar,
}

/// An object of these facts if the room has any state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRoomFacts {
    pub room: OwnedRoomId,
    pub facts: Vec<RoomFact>,
}
request!(Query ReadRoomFacts in Bulk by room -> Option<Json>);

/// One partition's rooms that meet each condition. Texts sort upwards, and numbers and flags downwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankRooms {
    /// The id, the name or the canonical alias must hold it, in any letter case.
    pub term: String,
    pub is_listed: Option<bool>,
    pub is_empty: Option<bool>,
    pub order: RoomFact,
    pub window: Window,
}
request!(Query RankRooms -> Ranked<OwnedRoomId> {
    fn is_long(&self) -> bool {
        true
    }
});

/// How far a walk through a room's events has come: a commit and an index in it, or after the timeline
/// commit 0 and an event's number.
pub type Reached = (CommitNo, i64);

/// What a stretch of that walk holds, and where to go on unless it was the last.
pub type Stretch<T> = (Vec<T>, Option<Reached>);

/// The `mxc://` addresses in events that are not encrypted, but for members' avatars.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFiles {
    pub room: OwnedRoomId,
    pub before: Option<Reached>,
}
request!(Query FindFiles by room -> Stretch<String> {
    fn is_long(&self) -> bool {
        true
    }
});

/// The events that a user sent, and those that changed their membership.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindEventsOf {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub before: Option<Reached>,
}
request!(Query FindEventsOf by room -> Stretch<Arc<Event>> {
    fn is_long(&self) -> bool {
        true
    }
});
