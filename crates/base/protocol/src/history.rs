//! Reading a room's timeline and deltas, and the writes that need no event graph.
//!
//! A query sees nothing after its horizon, except that events read as redacted once they are.
//! It does not check who is asking. Ranges exclude `after` and include `upto`.

use std::sync::Arc;

use halyard_model::{
    CommitNo, CountingRules, Cursor, Delta, Epoch, Event, Hint, Membership, PartitionId, Position,
    Receipt, Replaced, RoomTotals, Roster, StateKey, TimelineEvent, Unread,
};
use halyard_wire::{Lane, Message};
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{At, Owned, Query, request};

/// Well above the timelines that clients ask sync for.
pub(crate) const LONG_PAGE: u32 = 250;
/// A worker asks about so many at once only if it has a backlog.
pub const MANY_USERS: usize = 32;

/// Each user's rooms on one partition, in the order asked for. It includes rooms that they left
/// and [withdrawn](MemberRoom::is_withdrawn) ones, and answers for remote users too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoomsOf {
    pub users: Vec<OwnedUserId>,
    /// Empty, or one for each user. The reply then names who sent the open invites, and counts
    /// what is unread, under the default rules.
    pub counted: Vec<CountedRooms>,
}

/// The two parts of a user's joined rooms, for a device whose token is at this position.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CountedRooms {
    /// Those that have changed since, and those whose members are too many to be counted on demand.
    Lively(Position),
    Quiet(Position),
}

impl CountedRooms {
    pub const ALL: Self = Self::Lively(Position(0));
    pub const NONE: Self = Self::Quiet(Position(0));
    const MOST_COUNTED_ON_DEMAND: u32 = 100;

    pub fn includes(self, room: &MemberRoom) -> bool {
        let (Self::Lively(token) | Self::Quiet(token)) = self;
        let is_lively =
            room.latest.position > token || room.latest.value.joined > Self::MOST_COUNTED_ON_DEMAND;
        room.membership() == Some(Membership::Join) && is_lively == matches!(self, Self::Lively(_))
    }
}

impl RoomsOf {
    pub fn uncounted(users: Vec<OwnedUserId>) -> Self {
        Self { users, counted: Vec::new() }
    }

    pub fn counted(each: impl IntoIterator<Item = (OwnedUserId, CountedRooms)>) -> Self {
        let (users, counted) = each.into_iter().unzip();
        Self { users, counted }
    }
}

request!(Query RoomsOf -> Vec<Vec<MemberRoom>> {
    fn is_batch(&self) -> bool {
        self.users.len() > 1
    }

    fn batch_size(&self) -> usize {
        self.users.len()
    }

    /// All members of a huge room come to its one partition.
    fn is_heavy(&self) -> bool {
        self.users.len() >= MANY_USERS
    }
});

/// At least those users who ever had a membership on the partition that is asked, and the
/// rooms in which a remote user had one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRoster {
    pub partition: PartitionId,
    pub epoch: Epoch,
}
request!(Query ReadRoster -> Arc<Roster> {
    fn is_batch(&self) -> bool {
        true
    }
});

/// The same, from any copy that holds the log's last commit, also while its group waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRosterOfCopy(pub ReadRoster);

impl Message for ReadRosterOfCopy {
    const NAME: &'static str = "ReadRosterOfCopy";
    const IS_QUESTION: bool = true;
    type Reply = Option<Arc<Roster>>;
}

/// The users whom one copy's commits after this one name in rooms, which a log that went back may
/// lack. `None` from a copy that cannot tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLaterNames(pub PartitionId, pub CommitNo);

impl Message for ReadLaterNames {
    const NAME: &'static str = "ReadLaterNames";
    const IS_QUESTION: bool = true;
    type Reply = Option<Vec<Hint>>;
}

/// Asks a worker for at least the partitions on which a user had a room before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateMember {
    pub user: OwnedUserId,
}

impl Message for LocateMember {
    const NAME: &'static str = "sync.LocateMember";
    const IS_QUESTION: bool = true;
    type Reply = halyard_model::Result<Vec<PartitionId>>;
}

/// One user's standing in one room, if they ever had a membership there. So it is never
/// [withdrawn](MemberRoom::is_withdrawn).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoomOf {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
}
request!(Query RoomOf by room -> Option<MemberRoom>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRoom {
    pub room: OwnedRoomId,
    /// Each change of the user's membership in current state, oldest first. `None` is a deleted
    /// key. A new member event is a change if [`Membership::is_change`].
    pub memberships: Vec<At<Option<Membership>>>,
    /// If asked for: the sender of each of the invites with which `memberships` ends.
    pub inviters: Vec<At<OwnedUserId>>,
    /// The user forgot the room since their membership last changed.
    pub forgotten: bool,
    pub unread: Option<Unread>,
    /// The room's totals, with a position since which the room has not changed.
    pub latest: At<RoomTotals>,
}

impl MemberRoom {
    pub fn membership(&self) -> Option<Membership> {
        self.memberships.last()?.value
    }

    /// The user has never had a membership here, and the room may not exist. A restore has listed
    /// it only so that sync tells their devices to drop what they hold of the time that was lost.
    pub fn is_withdrawn(&self) -> bool {
        self.memberships.iter().all(|change| change.value.is_none())
    }
}

/// What a local member has not read, as of the horizon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountUnread {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// `None` for the default ones.
    pub rules: Option<Arc<CountingRules>>,
    /// How many threads to count apart, of those with the newest unread events.
    pub threads_listed: usize,
}
request!(Query CountUnread by room -> Unread);

/// The events that are still sticky, oldest first. Each has the position at which it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSticky {
    pub room: OwnedRoomId,
    pub upto: Position,
}
request!(Query ReadSticky by room -> Vec<At<Arc<Event>>>);

/// Current state as it was at `at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadState {
    pub room: OwnedRoomId,
    pub at: Position,
    /// Every event that is not a member event.
    pub non_members: bool,
    /// Every member event.
    pub members: bool,
    /// These keys as well.
    pub keys: Vec<StateKey>,
    /// Also list the selected keys that once had an event and have none at `at`.
    pub deleted: bool,
}

impl Query for ReadState {
    const NAME: &'static str = "Query.ReadState";
    type Reply = State;

    /// A whole member list can run to many megabytes.
    fn lane(&self) -> Lane {
        if self.members { Lane::Bulk } else { Lane::Quick }
    }
}

impl Owned for ReadState {
    fn owner(&self) -> &str {
        self.room.as_str()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub events: Vec<Arc<Event>>,
    /// Each with the last event that it held.
    pub deleted: Vec<(StateKey, Replaced)>,
}

/// Everyone joined or invited at `at`, without their events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPresent {
    pub room: OwnedRoomId,
    pub at: Position,
}
request!(Query ReadPresent by room -> Vec<OwnedUserId> {
    const LANE: Lane = Lane::Bulk;
});

/// Everything but the timeline that changed in a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChanges {
    pub room: OwnedRoomId,
    pub after: Position,
    pub upto: Position,
}
request!(Query ReadChanges by room -> Changes);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// Oldest first. Of those that take one key from the same membership to the same membership,
    /// only the last is here. So any tail of the list has the right values, arrivals and departures.
    pub deltas: Vec<At<Delta>>,
    /// Each user's last in the range, oldest first.
    pub key_changes: Vec<At<OwnedUserId>>,
    /// The last commit in the range that redacted an event which notified anyone.
    pub withdrawal: Option<Position>,
    /// The totals at `upto`.
    pub totals: RoomTotals,
}

/// The last position up to `at` at which the room's timeline or state changed. Below the room's
/// floor only state counts: too early a position has a room sent again, and too late a one withholds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadActivity {
    pub room: OwnedRoomId,
    pub at: Position,
}
request!(Query ReadActivity by room -> Position);

/// Whether an event moves its room up a client's list (MSC4186).
pub fn bumps(event: &Event) -> bool {
    const BUMPING: [&str; 7] = [
        "m.room.encrypted",
        "m.room.message",
        "m.room.create",
        "m.sticker",
        "m.call.invite",
        "m.poll.start",
        "m.beacon_info",
    ];
    BUMPING.contains(&event.kind.as_str())
}

/// A cursor from which on no event [`bumps`] until `before`, or else
/// `before` itself. History in gaps does not count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipLull {
    pub room: OwnedRoomId,
    pub before: Cursor,
}
request!(Query SkipLull by room -> Cursor);

/// A cursor within a few events of where the room's dates reach `ts`, if they rise.
/// It is asked until the cluster has [`ReadByDate`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDate {
    pub room: OwnedRoomId,
    pub ts: u64,
}
request!(Query FindDate by room -> Cursor);

/// The events on one side of a date, the closest first. Of several with one date, the first that a reader would meet
/// comes first. The reply is `None` if the room needs [`IndexDates`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadByDate {
    pub room: OwnedRoomId,
    pub ts: u64,
    pub backwards: bool,
    /// The event with that date to go on after.
    pub past: Option<Cursor>,
    /// Earlier events are left out, unless someone who came later may see them.
    pub member_since: Position,
    pub upto: Position,
    pub limit: u32,
}
request!(Query ReadByDate by room -> Option<Page> {
    fn is_long(&self) -> bool {
        true
    }
});

impl ReadByDate {
    pub const SINCE: halyard_model::Format = halyard_model::Format(8);
}

/// Notes the dates of a few thousand events. Replies whether that was all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexDates {
    pub room: OwnedRoomId,
}
request!(Command IndexDates by room -> bool);
crate::ordered!(ByState: IndexDates);

/// Every delta in a range, oldest first and not folded, for an operator to look at.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDeltas {
    pub room: OwnedRoomId,
    pub after: Position,
    pub upto: Position,
}
request!(Query ReadDeltas by room -> Vec<At<Delta>>);

/// The receipts written in a range, as they stood at its end. One that has been overwritten many
/// times since comes with a later value, though never one from after the horizon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReceipts {
    pub room: OwnedRoomId,
    pub after: Position,
    pub upto: Position,
}
request!(Query ReadReceipts by room -> Vec<At<Receipt>>);

/// Up to `limit` events strictly between two cursors, from the newest if `backwards`. A page of
/// large events has fewer, though at least two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTimeline {
    pub room: OwnedRoomId,
    pub after: Cursor,
    pub before: Cursor,
    pub backwards: bool,
    pub limit: u32,
}
request!(Query ReadTimeline by room -> Page {
    fn is_long(&self) -> bool {
        self.limit >= LONG_PAGE
    }
});

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// The range holds further events.
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub cursor: Cursor,
    pub event: TimelineEvent,
    /// History is missing just before this event.
    pub gap: bool,
    /// Where its subject was [erased](crate::erased_users).
    pub erased: Option<Position>,
}

/// An event of the timeline. One that only ever entered current state has the cursor of the
/// commit that brought it in, with the audience `Joined`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEvent {
    pub room: OwnedRoomId,
    pub event: OwnedEventId,
}
request!(Query ReadEvent by room -> Option<Entry>);

/// Like `range`, but only over the events that relate to `parent`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRelations {
    pub room: OwnedRoomId,
    pub parent: OwnedEventId,
    pub rel_type: Option<String>,
    pub event_type: Option<String>,
    /// Also what relates to those, down to [`RECURSION_DEPTH`]. Every link must have the named types.
    pub recurses: bool,
    pub after: Cursor,
    pub before: Cursor,
    pub backwards: bool,
    pub limit: u32,
}
request!(Query ReadRelations by room -> Page {
    fn is_long(&self) -> bool {
        self.recurses || self.limit >= LONG_PAGE
    }
});

/// As deep as the spec asks: a thread's reply, its edit, and a reaction to that.
pub const RECURSION_DEPTH: u8 = 3;

/// Enough for five heroes besides the reader.
pub const HEROES_KEPT: usize = 6;

/// The member events of the first [`HEROES_KEPT`] joined or invited members at `at`, by stream order.
/// If there is at most one, those who left follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHeroes {
    pub room: OwnedRoomId,
    pub at: Position,
}
request!(Query ReadHeroes by room -> Vec<Arc<Event>>);

/// The servers that have a joined member, ours included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadServers {
    pub room: OwnedRoomId,
}
request!(Query ReadServers by room -> Vec<OwnedServerName>);

/// Refused unless the user is joined. A local user's public receipt goes to the room's servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetReceipt {
    pub room: OwnedRoomId,
    pub receipt: Receipt,
}
request!(Command SetReceipt by room -> () {
    const CLASS: crate::Class = crate::Class::Signal;
});

/// A receipt that has waited for its sender's join, or behind their leave. The caller has seen them
/// joined. It replaces none that was sent since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLateReceipt {
    pub room: OwnedRoomId,
    pub receipt: Receipt,
}
request!(Command SetLateReceipt by room -> () {
    const CLASS: crate::Class = crate::Class::Signal;
});

/// Does nothing unless the user is joined or invited. Clients are told only in an encrypted room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteKeyChange {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
}
request!(Command NoteKeyChange by room -> ());

/// Refused unless the user has left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forget {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
}
request!(Command Forget by room -> ());

/// Records what a user's membership was at each of these events, by its author's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitReader {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub events: Vec<(OwnedEventId, Membership)>,
}
request!(Command AdmitReader by room -> ());
