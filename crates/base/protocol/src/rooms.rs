//! Writes to a room's event graph, and what other homeservers may ask about it.

use std::collections::BTreeSet;

use halyard_model::{Added, CommitNo, Json, Membership, SignedEvent, Transaction};
use ruma::{
    OwnedEventId, OwnedRoomAliasId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomVersionId,
};
use serde::{Deserialize, Serialize};

use crate::{request, unchecked::Unchecked};

/// An event before it has a place in the graph.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    pub sender: OwnedUserId,
    pub kind: String,
    pub state_key: Option<String>,
    /// A redaction names its target in `redacts` here, in every room version.
    pub content: Json,
}

/// Creates a room in one commit, or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateRoom {
    pub room: OwnedRoomId,
    pub version: RoomVersionId,
    /// Made by the caller, because from version 12 its hash is the room's id.
    pub create: SignedEvent,
    pub drafts: Vec<Draft>,
}
request!(Command CreateRoom by room -> ());

/// Also lists it in the directory, in the same commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateListedRoom(pub CreateRoom);
crate::ordered!(Adds: CreateListedRoom);
request!(Command CreateListedRoom -> ());

impl crate::Owned for CreateListedRoom {
    fn owner(&self) -> &str {
        self.0.room.as_str()
    }
}

/// As [`CreateRoom`], but succeeds without a change if the room exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportRoom {
    pub room: OwnedRoomId,
    pub version: RoomVersionId,
    pub create: SignedEvent,
    pub drafts: Vec<Draft>,
    /// The one that was claimed for it. Only the loss of this one bars the room.
    pub alias: Option<OwnedRoomAliasId>,
}
request!(Import ImportRoom by room);

/// Makes sure that a room will never be created, or imported with `alias`. Replies false if it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonRoom {
    pub room: OwnedRoomId,
    pub alias: Option<OwnedRoomAliasId>,
}
request!(Command AbandonRoom by room -> bool);

/// Adds a local user's event. State equal to the current, from the same sender, is a no-op.
/// Refused with `M_NOT_FOUND` if we have never held the room's state, and for a user's own join,
/// knock or leave if only other servers are in the room, since our state is then stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendEvent {
    pub room: OwnedRoomId,
    pub draft: Draft,
    /// A repeat, from the same sender with the same event type, returns the first event's id.
    pub transaction: Option<Transaction>,
    /// Refuse unless the draft's target has one of these memberships now. Empty means any.
    pub target_is: Vec<halyard_model::Membership>,
    /// For a join: those of [`ReadAllowedRooms`] that the sender is joined to. The store alone
    /// sets `join_authorised_via_users_server`.
    pub member_of: Vec<OwnedRoomId>,
    /// A bridge may date the event.
    pub timestamp: Option<u64>,
    /// For how long a message is to be sticky.
    pub sticky_ms: Option<u32>,
    #[cfg(next_release)]
    pub worker: crate::next_release::Worker,
}

impl SendEvent {
    /// The refusal for [`Self::target_is`], which comes after every other check.
    pub fn other_target() -> halyard_model::Error {
        halyard_model::Error::forbidden("the user's membership does not allow this change")
    }

    pub fn new(room: OwnedRoomId, draft: Draft) -> Self {
        Self {
            room,
            draft,
            transaction: None,
            target_is: Vec::new(),
            member_of: Vec::new(),
            timestamp: None,
            sticky_ms: None,
            #[cfg(next_release)]
            worker: Default::default(),
        }
    }
}
request!(Command SendEvent by room -> OwnedEventId {
    fn tells_repeats(&self) -> bool {
        self.transaction.is_some()
    }
});

/// Has a user leave, once, whom a restore found out of the room at a later moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepeatLeave {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
}
request!(Command RepeatLeave by room -> ());

/// Adds local users' state events in one commit, or not at all. Each is as in [`SendEvent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendEvents {
    pub room: OwnedRoomId,
    pub drafts: Vec<Draft>,
    /// These follow in the same commit, but for any that the room's rules refuse.
    pub if_allowed: Vec<Draft>,
    /// Refused as [overtaken](crate::Disorder) if this has changed. With it, the drafts also keep
    /// their order with their senders' other writes.
    pub expects: Option<Settings>,
}

/// A room's state of some types, as one commit of its partition left them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// Of member events, only bans count.
    pub kinds: Vec<String>,
    pub as_of: CommitNo,
}

impl SendEvents {
    pub fn new(room: OwnedRoomId, drafts: Vec<Draft>) -> Self {
        Self { room, drafts, if_allowed: Vec::new(), expects: None }
    }
}
request!(Command SendEvents in Bulk by room -> () {
    const CLASS: crate::Class = crate::Class::Background;
});

/// Places a draft on the tips and checks it, without adding it: the template for `make_join` and
/// its kin, or a signed invite that a remote server must sign too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareEvent {
    pub room: OwnedRoomId,
    pub draft: Draft,
    /// As in [`SendEvent`].
    pub member_of: Vec<OwnedRoomId>,
}
request!(Command PrepareEvent by room -> (RoomVersionId, Json) {
    fn is_effect(_: &Self::Reply) -> bool {
        false
    }

    /// It changes nothing, and no redaction would reach the content in a kept reply.
    fn tells_repeats(&self) -> bool {
        true
    }
});

/// The rooms whose members may join this one. Empty unless its join rule is restricted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAllowedRooms {
    pub room: OwnedRoomId,
}
request!(Query ReadAllowedRooms by room -> Vec<OwnedRoomId>);

/// Adds events whose signatures and hashes the caller has checked, in any order, as one commit.
/// Refused with 413 if they must come in several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiveEvents {
    pub room: OwnedRoomId,
    pub events: Vec<SignedEvent>,
    /// Auth and state events that have no place in the timeline.
    pub outliers: Vec<SignedEvent>,
    /// The state before each event whose parents could not be fetched.
    pub state_before: Vec<(OwnedEventId, Vec<OwnedEventId>)>,
    /// Those of them whose state was refused too, and for which that is our current one.
    pub borrowers: Vec<OwnedEventId>,
    /// Those of the events and outliers whose signatures lack a key.
    pub unchecked: Vec<Unchecked>,
    pub source: Source,
    /// The servers of its senders that the operator has shut out. Their messages are
    /// [hidden](halyard_model::Event::is_hidden).
    pub shut_out: Added<BTreeSet<OwnedServerName>, 7>,
}
request!(Command ReceiveEvents in Bulk by room -> Received);

impl ReceiveEvents {
    /// One that brings nothing yet.
    pub fn new(room: OwnedRoomId, source: Source) -> Self {
        let (events, outliers, state_before, borrowers, unchecked, shut_out) = Default::default();
        Self { room, events, outliers, state_before, borrowers, unchecked, source, shut_out }
    }
}

/// Those of `events` that are [hidden](halyard_model::Event::is_hidden), each with its sender's server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindHidden {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}
request!(Query FindHidden by room -> Vec<(OwnedServerName, OwnedEventId)>);

/// For hidden messages whose servers are no longer shut out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowHidden {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}
request!(Command ShowHidden in Bulk by room -> ());
crate::ordered!(ByState: ShowHidden);

/// The same, unless the room's ACL denies the server that sent them, or its version is another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiveFrom {
    pub server: OwnedServerName,
    /// By whose rules the events were checked. Before a join it is only an inviter's claim.
    pub version: RoomVersionId,
    pub receive: ReceiveEvents,
}
request!(Command ReceiveFrom in Bulk -> Received);

impl crate::Owned for ReceiveFrom {
    fn owner(&self) -> &str {
        self.receive.room.as_str()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// Pushed in a transaction, or fetched because of one.
    Transaction,
    /// The result of a handshake that we hosted or an invite that we made. It is refused rather
    /// than soft-failed, and we send it on to the room's other servers.
    Handshake,
    /// A local user's join through another server. The given state replaces ours, if we had any.
    RemoteJoin(RoomVersionId),
    /// History that we asked for.
    Backfill,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Received {
    /// Committed. These events were rejected, each for this reason.
    Done { rejected: Vec<(OwnedEventId, String)> },
    /// Nothing was committed. Fetch these, or the state before their children, and ask again.
    /// One that was in the request is malformed, and must be done without.
    Missing {
        parents: Vec<OwnedEventId>,
        outliers: Vec<OwnedEventId>,
        tips: Vec<OwnedEventId>,
        /// What precedes this may be history from before our join, and is not to be walked.
        entry: Option<Moment>,
    },
}

/// When an event was written, by its author's word.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub depth: u64,
    pub origin_server_ts: u64,
}

impl Moment {
    /// Anyone in a room can raise its depth to this, where all later events stay.
    pub const GREATEST_DEPTH: u64 = (1 << 53) - 1;

    /// Every ancestor of an event of this depth is less deep than the result.
    pub fn above_ancestors(depth: u64) -> u64 {
        if depth < Self::GREATEST_DEPTH { depth } else { u64::MAX }
    }

    /// A liar can lower the depth of events that are built on its own, but not their timestamps.
    pub fn precedes(self, other: Self) -> bool {
        self.depth < Self::above_ancestors(other.depth)
            && self.origin_server_ts < other.origin_server_ts
    }
}

/// A local user's invite, knock or leave in a room that no local user is joined to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordMembership {
    pub room: OwnedRoomId,
    pub version: RoomVersionId,
    pub event: SignedEvent,
    pub stripped_state: Option<Json>,
}
request!(Command RecordMembership by room -> ());

/// The same for the user's own knock or leave, unless a later change has come during its handshake.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordOwnMembership {
    pub record: RecordMembership,
    /// The user's member event before the handshake.
    pub seen: Option<OwnedEventId>,
}
request!(Command RecordOwnMembership -> ());

impl crate::Owned for RecordOwnMembership {
    fn owner(&self) -> &str {
        self.record.room.as_str()
    }
}

/// Changes no state. It is refused if a later write of the draft's sender has set the draft's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOrder {
    pub room: OwnedRoomId,
    pub draft: Draft,
    /// It counts as a write to that key, so that earlier ones are refused from now on.
    pub is_write: bool,
}
request!(Command CheckOrder by room -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRoomVersion {
    pub room: OwnedRoomId,
}
request!(Query ReadRoomVersion by room -> Option<RoomVersionId>);

/// Like [`ReadRoomVersion`], but refused if the room's server ACL denies `server`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitServer {
    pub room: OwnedRoomId,
    pub server: OwnedServerName,
}
request!(Query AdmitServer by room -> Option<RoomVersionId>);

/// Signed events from the graph. Refused unless `server` is entitled to them, and redacted where
/// history visibility hides them from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadGraph {
    pub room: OwnedRoomId,
    pub server: OwnedServerName,
    pub walk: Walk,
}
request!(Query ReadGraph in Bulk by room -> GraphEvents);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Walk {
    Event(OwnedEventId),
    Missing {
        earliest: Vec<OwnedEventId>,
        latest: Vec<OwnedEventId>,
        limit: u32,
        min_depth: u64,
    },
    Backfill {
        from: Vec<OwnedEventId>,
        limit: u32,
    },
    StateBefore(OwnedEventId),
    AuthChain(OwnedEventId),
    /// As `StateBefore`, but each event is an empty object.
    StateIdsBefore(OwnedEventId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraphEvents {
    pub events: Vec<SignedEvent>,
    /// Only for a walk of state.
    pub auth_chain: Vec<SignedEvent>,
}

/// Which room on this partition holds an event. `GET /event/{id}` does not name the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindEvent {
    pub event: OwnedEventId,
}
request!(Query FindEvent -> Option<OwnedRoomId>);

/// Those of `events` that the room does not hold. One that is rejected or waits for a key counts as held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnknown {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
    /// Count outliers as unknown too, since they have no state to give a child.
    pub as_parents: bool,
}
request!(Query FindUnknown by room -> Vec<OwnedEventId>);

/// What other servers could settle of these events, which `user` cannot read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadQuestions {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub events: Vec<Unreadable>,
}
request!(Query ReadQuestions by room -> Vec<Question>);

/// Those of `events` that came without their content, and that a whole copy may restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindStripped {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}
request!(Query FindStripped by room -> Vec<OwnedEventId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unreadable {
    pub event: OwnedEventId,
    /// Otherwise it is empty.
    pub is_hidden: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub event: OwnedEventId,
    /// Its author, or for its content alone another server.
    pub server: OwnedServerName,
    /// The user's member event in the state that is claimed for it, if only that would admit them.
    pub claimed: Option<(OwnedEventId, Membership)>,
    pub lacks_content: bool,
}
