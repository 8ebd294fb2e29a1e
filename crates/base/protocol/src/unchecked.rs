//! Events that a room holds although their signers' keys could not be had.

use halyard_model::SignedEvent;
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// Marks an event of [`ReceiveEvents`](crate::rooms::ReceiveEvents) whose id and content hash have been
/// checked, but not its signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unchecked {
    pub event: OwnedEventId,
    /// Names what it waits for. Of the events that share this, none can be checked before the oldest.
    pub key: String,
    pub credit: Credit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credit {
    Unknown,
    /// It is in the state of our join's host.
    Hosted,
    /// It is in the state of the server of this member, who is one of its [vouchers](ReadVouchers).
    Vouched(OwnedUserId),
    /// The key has come, and this copy's signature does not hold. Another copy's may.
    Refuted,
}

/// Events that wait for their own key, each with its [name](Unchecked::key).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadUnchecked {
    pub room: OwnedRoomId,
    pub which: Which,
}
request!(Query ReadUnchecked in Bulk by room -> Vec<(String, SignedEvent)>);

/// Either gives only as many as fit in a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Which {
    /// The oldest event for each key after this one, in the order of the keys.
    OldestAfter(String),
    /// Those for one key, oldest first.
    Awaiting(String),
}

/// For each event, the members who could have made it, at most one of a server. It would hold on the
/// word of any of those servers until it can be checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadVouchers {
    pub room: OwnedRoomId,
    pub events: Vec<SignedEvent>,
}
request!(Query ReadVouchers in Bulk by room -> Vec<Vec<OwnedUserId>>);

/// Those of `events` that wait for a key and have no place, and so must be offered again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnplaced {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}
request!(Query FindUnplaced by room -> Vec<OwnedEventId>);

/// Those of `events` whose content a checked copy would settle: the room lacks them, or they wait without it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindContentless {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}
request!(Query FindContentless by room -> Vec<OwnedEventId>);

/// Judges some more of the events that follow those whose keys have come. Replies whether any are left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinueReview {
    pub room: OwnedRoomId,
}
request!(Command ContinueReview by room -> bool);

/// Whether a review has yet to end, so that listed events may get other readers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsUnderReview {
    pub room: OwnedRoomId,
}
request!(Query IsUnderReview by room -> bool);
