//! A room's inbox: what another server got 200 for, and the room cannot take yet.
//!
//! Everything in it is stored with what it awaits, and the commit that supplies that wakes it. Each
//! server has a quota in each room. While we are in the room, or may be about to be, only the trays of a
//! crowd of strangers leave by age.

use std::time::Duration;

use halyard_model::{Hint, Json, Receipt};
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{
    errands::{Errand, Task},
    request,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaits {
    /// A key, a server that is out of reach, or the end of one of our users' handshakes.
    Answer,
    /// Parents or state that the sender has refused us.
    History,
    /// A join of ours that may yet be committed.
    Entry,
}

/// One server's events in one room that await the same thing. They are the items of one errand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tray {
    pub room: OwnedRoomId,
    pub origin: OwnedServerName,
    pub awaits: Awaits,
}

impl Tray {
    pub fn new(room: &RoomId, origin: &ServerName, awaits: Awaits) -> Self {
        Self { room: room.into(), origin: origin.into(), awaits }
    }

    pub fn errand(&self) -> Errand {
        let task = match self.awaits {
            Awaits::Answer => Task::Judge,
            Awaits::History => Task::Refetch,
            Awaits::Entry => Task::Enter,
        };
        Errand::new(&self.room, task, &self.origin)
    }
}

/// A tray's owner is its room.
impl AsRef<str> for Tray {
    fn as_ref(&self) -> &str {
        self.room.as_str()
    }
}

/// Adds the events that the tray lacks. Refused with 413 if their server is over its quota.
///
/// Whether a join may yet bring us into the room is decided here, in the room's turn. If none can,
/// events that would await one are not for us, and are not kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Park {
    pub tray: Tray,
    pub events: Vec<Json>,
    /// The tray's errand is not hurried, because the caller is at work on these events itself.
    pub is_quiet: bool,
}
request!(Command Park in Bulk by tray -> ());

/// The next events of a tray, from a place on and as many as a transaction holds, each with its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTray {
    pub tray: Tray,
    pub from: u64,
}
request!(Query ReadTray in Bulk by tray -> Vec<(u64, Json)>);

/// Removes the events at these places, unless others have come to lie there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unpark {
    pub tray: Tray,
    pub events: Vec<(u64, Hint)>,
}
request!(Command Unpark by tray -> ());

/// Drops some of a tray's events, if it is still [stale](crate::errands::Held::is_stale).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropStale {
    pub errand: Errand,
}
request!(Command DropStale by errand -> ());

/// Keeps receipts of one server's users until each has joined. In a room that we are not in, that is
/// only while a join of ours may yet be committed. Past the quota, that server's oldest are dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkReceipts {
    pub room: OwnedRoomId,
    pub origin: OwnedServerName,
    pub receipts: Vec<Receipt>,
}
request!(Command ParkReceipts in Bulk by room -> ());

/// An invite of our user that we have signed and that no transaction has brought yet, with its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHeldInvite {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
}
request!(Query ReadHeldInvite by room -> Option<(OwnedEventId, OwnedUserId)>);

/// Notes that a server's events for a room get no 200 yet. The reply is for how long that has gone on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotePutOff {
    pub room: OwnedRoomId,
    pub origin: OwnedServerName,
    /// Tells a repeat, however late it comes.
    pub first_event: Hint,
}
request!(Command NotePutOff by room -> Duration);
