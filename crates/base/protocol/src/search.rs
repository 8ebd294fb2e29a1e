//! The [search of messages](https://spec.matrix.org/v1.16/client-server-api/#server-side-search).

use std::collections::BTreeSet;

use std::sync::Arc;

use halyard_model::{CommitNo, PartitionId};
use halyard_wire::{Lane, Message};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// The text of an event that can be searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    Body,
    Name,
    Topic,
}

impl Key {
    pub const ALL: [Self; 3] = [Self::Body, Self::Name, Self::Topic];

    pub fn of_kind(kind: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|key| key.kind() == kind)
    }

    /// The type of the events that have it.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Body => "m.room.message",
            Self::Name => "m.room.name",
            Self::Topic => "m.room.topic",
        }
    }

    /// What a client calls it.
    pub fn path(self) -> &'static str {
        match self {
            Self::Body => "content.body",
            Self::Name => "content.name",
            Self::Topic => "content.topic",
        }
    }
}

/// What `user` finds in some rooms of one partition. Unlike other queries it checks who is asking, since
/// even a count of hidden messages would tell what they say.
///
/// It is `Unavailable` from a replica whose index is too far behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchRooms {
    pub user: OwnedUserId,
    pub rooms: Vec<OwnedRoomId>,
    pub wanted: Wanted,
}
request!(Query SearchRooms in Bulk -> Found);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// As it was typed.
    pub term: String,
    pub keys: Vec<Key>,
    /// These lists may be long, so all partitions' queries share them.
    pub senders: Option<Arc<[OwnedUserId]>>,
    pub not_senders: Arc<[OwnedUserId]>,
    /// Only their messages are left out, and not their changes of state.
    pub ignored: Arc<[OwnedUserId]>,
    pub has_url: Option<bool>,
    /// Otherwise every rank is 0.
    pub is_ranked: bool,
    /// Where the last page ended.
    pub below: Option<Precedence>,
    pub limit: u32,
}

/// Results come in falling order of this. It depends on nothing but the event and the term, so every
/// replica gives the same, whenever it is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Precedence {
    pub rank: u32,
    pub origin_server_ts: u64,
    /// A hash of its id.
    pub room: u64,
    pub commit: CommitNo,
    pub index: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// The best first.
    pub hits: Vec<Hit>,
    /// Of all pages.
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub precedence: Precedence,
    pub room: OwnedRoomId,
    pub event: OwnedEventId,
    /// The words that matched, as the event has them.
    pub highlights: BTreeSet<String>,
}

/// Tells a store that a partition is being searched, so that it has an index when another store fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepIndex(pub PartitionId);

impl Message for KeepIndex {
    const NAME: &'static str = "search.KeepIndex";
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}
