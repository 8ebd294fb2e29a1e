//! The body of a commit: everything that sync learns about one position.

use std::{collections::BTreeSet, num::NonZeroU64, sync::Arc};

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    AccountCommit, Audience, Event, Json, Membership, StateKey, ThreadMark, UnreadChanges, Urgency,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub enum Commit {
    Room(Arc<RoomCommit>),
    Account(Arc<AccountCommit>),
    /// Bookkeeping that no device is told about.
    Silent,
}

/// Most commits have no [`UnreadChanges`], and spend no byte on them.
#[derive(Serialize, Deserialize)]
enum Encoded {
    Room(Arc<RoomCommit>),
    Account(Arc<AccountCommit>),
    Silent,
    RoomWithUnread4(Arc<RoomCommit>, UnreadChanges4),
    RoomWithHidden4(Arc<RoomCommit>, UnreadChanges4, BTreeSet<OwnedUserId>),
    RoomWithUnread(Arc<RoomCommit>, UnreadChanges),
}

/// Only read, from the bodies that formats 3 and 4 stored.
type UnreadChanges4 = (Vec<Alert4>, Vec<Alert4>, Vec<ThreadMark>);

/// What formats 3 and 4 had for an [`Alert`](crate::Alert).
#[derive(Serialize, Deserialize)]
pub struct Alert4 {
    number: u64,
    sender: OwnedUserId,
    pub thread: Option<OwnedEventId>,
    pub everyone: Urgency,
    named: BTreeSet<OwnedUserId>,
}

impl From<Commit> for Encoded {
    fn from(commit: Commit) -> Self {
        match commit {
            Commit::Room(room) if room.unread.is_empty() => Self::Room(room),
            Commit::Room(room) => {
                let unread = room.unread.clone();
                Self::RoomWithUnread(room, unread)
            }
            Commit::Account(account) => Self::Account(account),
            Commit::Silent => Self::Silent,
        }
    }
}

impl From<Encoded> for Commit {
    fn from(encoded: Encoded) -> Self {
        match encoded {
            Encoded::Room(room) => Self::Room(room),
            Encoded::Account(account) => Self::Account(account),
            Encoded::Silent => Self::Silent,
            Encoded::RoomWithUnread(mut room, unread) => {
                Arc::make_mut(&mut room).unread = unread;
                Self::Room(room)
            }
            Encoded::RoomWithUnread4(room, _) | Encoded::RoomWithHidden4(room, ..) => {
                let unread = UnreadChanges { recounts_all: true, ..UnreadChanges::default() };
                Encoded::RoomWithUnread(room, unread).into()
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoomCommit {
    pub room: OwnedRoomId,
    /// Parents before children. An event's place here is its cursor's index.
    pub timeline: Vec<TimelineEvent>,
    /// History is missing just before this commit's timeline, or has just been listed somewhere before it.
    pub gap: bool,
    /// The change to current state: at most one delta for each key.
    pub deltas: Vec<Delta>,
    /// If the commit is a lone message, its sender's member event. A lazy client is sent that, and
    /// each worker would otherwise have to ask for it.
    pub sender: Option<Arc<Event>>,
    /// Earlier events that this commit redacts, as they now read. Caches must take these in.
    pub redacted: Vec<Arc<Event>>,
    pub receipts: Vec<Receipt>,
    /// Members whose device or cross-signing keys changed. Only in encrypted rooms.
    pub key_changes: Vec<OwnedUserId>,
    /// The marks that this commit moved, in the order of users.
    pub read_marks: Vec<(OwnedUserId, ReadMark)>,
    /// Encoded by [`Commit`].
    #[serde(skip)]
    pub unread: UnreadChanges,
    /// A local user who forgot the room.
    pub forgotten_by: Option<OwnedUserId>,
    /// The room's totals just after this commit.
    pub totals: RoomTotals,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineEvent {
    pub event: Arc<Event>,
    pub audience: Audience,
    /// It arrived after a descendant had been shown: `/messages` has it, and sync does not.
    pub backfill: bool,
}

/// One key of current state changing. If `old` and `new` name the same event, it was redacted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub key: StateKey,
    pub old: Option<Replaced>,
    /// `None` is a deletion.
    pub new: Option<Arc<Event>>,
}

/// Enough of a replaced event to tell what changed, and to build a tombstone for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    pub id: OwnedEventId,
    pub sender: OwnedUserId,
    pub origin_server_ts: u64,
    pub membership: Option<Membership>,
}

impl From<&Event> for Replaced {
    fn from(event: &Event) -> Self {
        Self {
            id: event.id.clone(),
            sender: event.sender.clone(),
            origin_server_ts: event.origin_server_ts,
            membership: event.membership,
        }
    }
}

/// A user has one receipt for each kind and thread; a newer one replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub user: OwnedUserId,
    /// `m.read.private`, which only its owner sees, as opposed to `m.read`.
    pub private: bool,
    pub thread: Option<String>,
    pub event: OwnedEventId,
    pub ts: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTotals", into = "EncodedTotals")]
pub struct RoomTotals {
    pub joined: u32,
    pub invited: u32,
    /// For good, even if resolution deletes the event: clients never stop encrypting.
    pub encrypted: bool,
    pub tally: Tally,
    /// None of its events is [sticky](crate::Sticky) after this.
    pub sticky_until_ts: u64,
    /// How many commits have listed events where a client may have read past. A sync is `limited` if
    /// its two tokens differ in this.
    pub late_listings: u32,
    /// Every [alert](crate::Alert) of a call has a lower number. `None` until its first event in format 7.
    pub calls_before: Option<NonZeroU64>,
}

#[derive(Serialize, Deserialize)]
struct EncodedTotals(u32, u32, Traits, Tally);

/// Formats 2 to 4 stored a `bool`, which reads as one of the first two.
#[derive(Serialize, Deserialize)]
enum Traits {
    Plain,
    Encrypted,
    Sticky {
        encrypted: bool,
        until_ts: u64,
    },
    /// Since format 7.
    Late {
        encrypted: bool,
        sticky_until_ts: u64,
        late_listings: u32,
    },
    /// Since format 7.
    WithCalls {
        encrypted: bool,
        sticky_until_ts: u64,
        late_listings: u32,
        calls_before: NonZeroU64,
    },
}

impl From<RoomTotals> for EncodedTotals {
    fn from(totals: RoomTotals) -> Self {
        let RoomTotals { encrypted, sticky_until_ts, late_listings, .. } = totals;
        let traits = match (encrypted, sticky_until_ts, late_listings) {
            _ if let Some(calls_before) = totals.calls_before => {
                Traits::WithCalls { encrypted, sticky_until_ts, late_listings, calls_before }
            }
            (false, 0, 0) => Traits::Plain,
            (true, 0, 0) => Traits::Encrypted,
            (_, until_ts, 0) => Traits::Sticky { encrypted, until_ts },
            _ => Traits::Late { encrypted, sticky_until_ts, late_listings },
        };
        Self(totals.joined, totals.invited, traits, totals.tally)
    }
}

impl From<EncodedTotals> for RoomTotals {
    fn from(EncodedTotals(joined, invited, traits, tally): EncodedTotals) -> Self {
        let calls_before = match traits {
            Traits::WithCalls { calls_before, .. } => Some(calls_before),
            _ => None,
        };
        let (encrypted, sticky_until_ts, late_listings) = match traits {
            Traits::Plain => (false, 0, 0),
            Traits::Encrypted => (true, 0, 0),
            Traits::Sticky { encrypted, until_ts } => (encrypted, until_ts, 0),
            Traits::Late { encrypted, sticky_until_ts, late_listings }
            | Traits::WithCalls { encrypted, sticky_until_ts, late_listings, .. } => {
                (encrypted, sticky_until_ts, late_listings)
            }
        };
        Self { joined, invited, encrypted, tally, sticky_until_ts, late_listings, calls_before }
    }
}

/// How many [alerts](crate::Alert) a room's timeline has had. A member's unread ones are those after
/// the tally at their mark, so an event costs the same however many members there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub notifying: u64,
    /// It stays as format 4 left it.
    pub room_mentions: u64,
}

/// Where a local member has read the main timeline up to, by receipt, by speaking or by joining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadMark {
    pub tally: Tally,
    /// Unused since format 5.
    pub mentions: u32,
}

/// An event in the signed form that servers exchange.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedEvent {
    pub id: OwnedEventId,
    pub pdu: Json,
}
