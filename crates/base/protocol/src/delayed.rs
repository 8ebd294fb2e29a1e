//! Delayed events, which the server sends for a user unless it is told otherwise in time.
//!
//! The user's partition keeps each one, and its [`Stage`] only moves forward:
//!
//! ```text
//! Scheduled ── claim ──► Claimed ── the room answers ──► Final (sent or failed)
//!     └─────── cancel, a lock, a suspension or a loss ─► Final (cancelled or failed)
//! ```
//!
//! A claim, a restart and a cancellation are decided in the user's turn, by the clock of the
//! partition's leader. So an event whose cancellation was acknowledged is never sent, nor one whose
//! restart was before its new time. Any number of workers may send a claimed event, however late:
//! its id is its transaction id, so the room takes it once. State is stamped with the claim's position,
//! so it never lands over what its user wrote on hearing that it was too late.
//!
//! An event is claimed only once those of its user and room that fell due before it are final.

use halyard_model::{Added, ClusterMap, Error, Hint, Json, Result};
use halyard_wire::Message;
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    At, request,
    rooms::{Draft, SendEvent},
    tasks::{Duty, Slot, TaskId},
};

pub const MAX_DELAY_MS: u64 = 24 * 3_600_000;
/// For each user.
pub const MAX_SCHEDULED: usize = 100;
const SLOTS: Slot = 64;

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DelayId {
    pub user: OwnedUserId,
    /// The `delay_id` that clients know.
    pub name: String,
}

impl DelayId {
    pub fn own_slot(&self) -> Slot {
        Hint::of(&self.name).0 as Slot % SLOTS
    }
}

/// Its owner.
impl AsRef<str> for DelayId {
    fn as_ref(&self) -> &str {
        self.user.as_str()
    }
}

impl Message for DelayId {
    const NAME: &'static str = "DelayId";
    type Reply = Result<()>;
}

impl TaskId for DelayId {
    const DUTY: Duty = Duty { name: "delayed events", slots: |_| SLOTS };

    fn slot(&self, _: &ClusterMap) -> Slot {
        self.own_slot()
    }
}

/// All of a delayed event but its content. Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delayed {
    pub room: OwnedRoomId,
    pub kind: String,
    pub state_key: Option<String>,
    pub delay_ms: u64,
    pub sticky_ms: Option<u32>,
    /// When it was scheduled, or last restarted.
    pub since_ts: u64,
    pub stage: Stage,
}

impl Delayed {
    pub fn due_ts(&self) -> u64 {
        self.since_ts + self.delay_ms
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Scheduled,
    Claimed,
    Final { ts: u64, outcome: Outcome },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Sent(OwnedEventId),
    Cancelled,
    Failed(Error),
}

pub fn unknown_delay() -> Error {
    Error::not_found("You have no such delayed event")
}

pub fn too_late() -> Error {
    Error::refused(409, "M_UNKNOWN", "The delayed event has already been sent or cancelled")
}

/// Does nothing if the id is in use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduleDelayed {
    pub id: DelayId,
    pub room: OwnedRoomId,
    pub draft: Draft,
    pub delay_ms: u64,
    pub sticky_ms: Option<u32>,
    pub privileges: Added<Privileges, 6>,
    pub by: crate::accounts::AskingSession,
}
request!(Command ScheduleDelayed by id -> Scheduling {
    fn is_effect(reply: &Scheduling) -> bool {
        matches!(reply, Scheduling::Done)
    }
});

/// What only a bridge's event has. Part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Privileges {
    pub timestamp: Option<u64>,
    pub is_unlimited: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scheduling {
    Done,
    /// The user has [`MAX_SCHEDULED`].
    Full {
        next_due_in_ms: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestartDelayed {
    pub id: DelayId,
}
request!(Command RestartDelayed by id -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelDelayed {
    pub id: DelayId,
}
request!(Command CancelDelayed by id -> ());

/// Asks leave to send the event. Each attempt asks anew.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimDelayed {
    pub id: DelayId,
    pub even_if_early: bool,
}
request!(Command ClaimDelayed by id -> Claim {
    /// And no redaction would reach the content in a kept reply.
    fn tells_repeats(&self) -> bool {
        true
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Claim {
    Early {
        by_ms: u64,
    },
    Granted(Box<SendEvent>),
    Over(Outcome),
    /// No rate limit applies.
    GrantedFreely(Box<SendEvent>),
}

/// Where an event was claimed, unless it is in another stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDelayClaim {
    pub id: DelayId,
}
request!(Query ReadDelayClaim by id -> Option<At<()>>);

/// Lets other events pass a claimed invite, whose room is up and whose invitee's partition is not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetInviteAside {
    pub id: DelayId,
}
request!(Command SetInviteAside by id -> ());
crate::ordered!(ByState: SetInviteAside);

/// Records what the room said to a claimed event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishDelayed {
    pub id: DelayId,
    pub outcome: Outcome,
}
request!(Command FinishDelayed by id -> ());

/// The named one of a user's delayed events, or else all. Each comes with its name and content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDelayed {
    pub user: OwnedUserId,
    pub name: Option<String>,
}
request!(Query ReadDelayed by user -> Vec<(String, Delayed, Json)>);

/// Those of a partition that are not final.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDelayed {
    pub slots: Vec<Slot>,
}
request!(Query FindDelayed -> Vec<DelayId>);
