//! The history that a room's timeline lacks.

use std::sync::Arc;

use halyard_model::{Cursor, Event};
use halyard_wire::Lane;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use serde::{Deserialize, Serialize};

use crate::{ordered, request, rooms::Moment};

/// A parent that we lack, at the point of the timeline which it must precede.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hole {
    pub event: OwnedEventId,
    /// Just before its earliest child. No event has this cursor.
    pub cursor: Cursor,
    /// Its deepest child's.
    pub depth: u64,
}

/// Up to `limit` holes strictly between two cursors, from the newest if `backwards`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHoles {
    pub room: OwnedRoomId,
    pub after: Cursor,
    pub before: Cursor,
    pub backwards: bool,
    pub limit: u32,
    /// Also those in purged history. No client is shown what fills them, but it can change state.
    pub also_purged: bool,
}
request!(Query ReadHoles by room -> Vec<Hole>);

/// The most history that is fetched for one gap while no client asks for it.
pub const EVENTS_AN_ERRAND: u64 = 5_000;

/// The holes that [`Task::Backfill`](crate::errands::Task::Backfill) is to fill, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDueHoles {
    pub room: OwnedRoomId,
}
request!(Query ReadDueHoles by room -> Vec<Hole>);

/// Makes tips of the events that were taken for ancestors of our join, and that history has passed by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptSides {
    pub room: OwnedRoomId,
}
request!(Command AdoptSides by room -> ());

/// Makes holes passable, since no server fills them now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassHoles {
    pub room: OwnedRoomId,
    pub holes: Vec<OwnedEventId>,
}
request!(Command PassHoles by room -> ());
ordered!(ByState: PassHoles);

/// Those of `holes` that are passable. Since format 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPassable {
    pub room: OwnedRoomId,
    pub holes: Vec<OwnedEventId>,
}
request!(Query ReadPassable by room -> Vec<OwnedEventId>);

/// What `event` must precede to be missing history from before our join. The reply is `None` if
/// we hold it, or all of that history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadIfMissing {
    pub room: OwnedRoomId,
    pub event: OwnedEventId,
}
request!(Query ReadIfMissing by room -> Option<Moment>);

/// Whether we lack `event`, and `server` needs it to see why a merge undid its join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsOwed {
    pub room: OwnedRoomId,
    pub server: OwnedServerName,
    pub event: OwnedEventId,
}
request!(Query IsOwed by room -> bool);

/// State from a time that current state never had, since its events were fetched as history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPastState {
    pub room: OwnedRoomId,
    /// For each of these, its sender's member event just after it.
    pub senders_of: Vec<OwnedEventId>,
    /// And the other state just after this one.
    pub after: Option<OwnedEventId>,
    /// Whether that includes the other members.
    pub members: bool,
}
request!(Query ReadPastState by room -> Vec<Arc<Event>> {
    fn lane(&self) -> Lane {
        if self.members { Lane::Bulk } else { Lane::Quick }
    }
});

/// How many holes a reader looks ahead. One who passes a gap with more does not know them all.
pub const HOLES_A_WALK: usize = 1_000;
