//! What other homeservers are owed, and what we remember about them.
//!
//! Each partition has one queue, with one row for each commit that owes something. Destinations
//! hash onto a few [`Slots`], and each slot is served by one sync node, so the number of nodes that
//! read a queue does not grow with the cluster.

use std::collections::HashMap;

use halyard_model::{ClusterMap, CommitNo, Hint, Json, Node, PartitionId};
use halyard_wire::Message;
use ruma::{
    OwnedEventId, OwnedRoomId, OwnedServerName, UInt,
    exports::serde_json::{Value, json},
};
use serde::{Deserialize, Serialize};

use crate::{
    request,
    tasks::{Duty, Slot},
};

/// A set of sender slots, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(u8);

impl Slots {
    pub const ALL: Self = Self(u8::MAX);

    pub fn of(name: impl AsRef<str>) -> u8 {
        (Hint::of(name.as_ref()).0 % u8::BITS) as u8
    }

    pub fn serves(self, name: impl AsRef<str>) -> bool {
        self.0 & (1 << Self::of(name)) != 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..u8::BITS as u8).filter(move |slot| self.0 & (1 << slot) != 0)
    }
}

pub const SENDING: Duty = Duty { name: "sender", slots: |_| u8::BITS as Slot };

/// The node that serves a slot.
pub fn owner(map: &ClusterMap, slot: u8) -> Option<(&str, &Node)> {
    SENDING.owner(map, slot.into())
}

/// An owner of commands that lies on `partition`, and is the same for every node.
pub fn queue_name(map: &ClusterMap, partition: PartitionId) -> String {
    let mut names = (0..).map(|n| format!("outgoing/{n}"));
    names.find(|name| map.partition_of(name) == partition).expect("endless")
}

impl FromIterator<u8> for Slots {
    fn from_iter<I: IntoIterator<Item = u8>>(slots: I) -> Self {
        Self(slots.into_iter().fold(0, |bits, slot| bits | (1 << slot)))
    }
}

/// Canonical JSON, so that a transaction is put together and signed without parsing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Pdu(Json),
    Edu(Json),
}

impl Payload {
    pub fn json(&self) -> &Json {
        let (Self::Pdu(json) | Self::Edu(json)) = self;
        json
    }
}

/// Payloads that all go to the same servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub destinations: Vec<OwnedServerName>,
    pub payloads: Vec<Payload>,
    pub queued_at_ms: u64,
}

/// Queues an EDU, `{"edu_type": .., "content": ..}`. EDUs with one `owner` arrive in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueueEdu {
    pub owner: String,
    pub destinations: Vec<OwnedServerName>,
    pub edu: Json,
}
request!(Command QueueEdu by owner -> ());

/// No update has this id. It fits the narrowest integer in which a server may keep one.
pub const UNSENT_STREAM_ID: u32 = i32::MAX as u32;

/// The `prev_id` of a device list update: the one before it, and one that no server knows.
///
/// A server [must then fetch the list](https://spec.matrix.org/v1.16/server-server-api/#device-management).
/// Otherwise it would apply an update that a stalled node delivers late, and revive a deleted device.
pub fn previous_updates(stream_id: u64) -> Vec<UInt> {
    let previous = (stream_id > 1).then(|| UInt::new_saturating(stream_id - 1));
    previous.into_iter().chain([UNSENT_STREAM_ID.into()]).collect()
}

/// An update that holds no key, so it may come at any time. A server that has cached the user's keys
/// fetches them all again.
pub fn fetch_keys_again(user: &str, stream_id: u64) -> Json {
    let previous = previous_updates(stream_id);
    update_of_no_device(json!({ "prev_id": previous, "stream_id": stream_id, "user_id": user }))
}

/// The same, but a server whose copy is of `stream_id` only tells its clients of a change.
pub fn confirm_keys(user: &str, stream_id: u64) -> Json {
    update_of_no_device(json!({ "prev_id": [stream_id], "stream_id": stream_id, "user_id": user }))
}

fn update_of_no_device(mut content: Value) -> Json {
    (content["deleted"], content["device_id"]) = (true.into(), "-".into());
    content.sort_all_objects();
    Json::of(&json!({ "content": content, "edu_type": "m.device_list_update" }))
}

/// Tells a sender that an event in a queue now reads as `pdu`, in case it holds a copy. Part of the
/// disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedactedInQueue {
    pub destinations: Vec<OwnedServerName>,
    pub pdu: Json,
}

impl Message for RedactedInQueue {
    const NAME: &'static str = "sender.RedactedInQueue";
    type Reply = ();
}

/// The events of those of a queue's rows in which one has been redacted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRedactedRows(pub Vec<CommitNo>);
request!(Query ReadRedactedRows in Bulk -> Vec<Json>);

/// One page of a partition's queue, cut down to some destinations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadQueue {
    pub after: CommitNo,
    pub addressed_to: Addressees,
}
request!(Query ReadQueue in Bulk -> QueuePage);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Addressees {
    Slots(Slots),
    /// Each of these servers, in the rows after its own place.
    Behind(HashMap<OwnedServerName, CommitNo>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuePage {
    pub rows: Vec<(CommitNo, Vec<Parcel>)>,
    /// The page is complete up to here.
    pub upto: CommitNo,
}

/// Whether a server has yet to take one of our events from the queue. The answer may be seconds old.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsQueued {
    pub room: OwnedRoomId,
    pub event: OwnedEventId,
    pub server: OwnedServerName,
}
request!(Query IsQueued by room -> bool);

/// How far one destination has got in one partition's queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueCursor {
    /// It is owed nothing up to here.
    pub delivered: CommitNo,
    /// The newest row that is known to name it.
    pub newest: CommitNo,
}

/// Where a sender resumes. Every row up to `scanned` is accounted for in `cursors`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub scanned: CommitNo,
    pub cursors: Vec<(OwnedServerName, QueueCursor)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadProgress {
    pub slots: Slots,
}
request!(Query ReadProgress in Bulk -> Progress);

/// Moves cursors forward, never back, and deletes the rows that nobody is owed any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveProgress {
    /// A name that hashes to the queue's partition, and is the same for every sender.
    pub queue: String,
    pub slots: Slots,
    /// Only the cursors that changed.
    pub progress: Progress,
    /// The rows that those cursors passed.
    pub passed: Vec<CommitNo>,
}
request!(Command SaveProgress by queue -> ());

/// Sets aside what a server would not take from a queue: each room's newest event, whose keys changed,
/// each user's newest receipts, and every to-device message. The server can fetch the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteMissed {
    pub server: OwnedServerName,
    pub payloads: Vec<Payload>,
}
request!(Command NoteMissed by server -> ());

/// A payload that was set aside, under its name.
pub type Missed = (String, Payload);

/// As many as fit one transaction, of those whose names follow `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMissed {
    pub server: OwnedServerName,
    pub after: String,
}
request!(Query ReadMissed in Bulk by server -> Vec<Missed>);

/// Whether the room's newest event is set aside for a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsSetAside {
    pub server: OwnedServerName,
    pub room: OwnedRoomId,
}
request!(Query IsSetAside by server -> bool);

/// The server has taken these. A newer payload under the same name stays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgetMissed {
    pub server: OwnedServerName,
    pub taken: Vec<Missed>,
}
request!(Command ForgetMissed in Bulk by server -> ());

/// Replaces an event that is set aside by its redacted form. A newer one under the same name stays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedactMissed {
    pub server: OwnedServerName,
    pub whole: Missed,
    pub redacted: Payload,
    /// The last check may have been days ago.
    pub is_late: bool,
}
request!(Command RedactMissed in Bulk by server -> ());

/// The next few servers for which a partition has something set aside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMissing {
    pub after: Option<OwnedServerName>,
}
request!(Query ListMissing in Bulk -> Vec<OwnedServerName>);

/// One of another server's signing keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerKey {
    pub id: String,
    pub public: Vec<u8>,
    /// It vouches for events dated up to here.
    pub valid_until_ms: u64,
    pub standing: KeyStanding,
}

impl ServerKey {
    /// Only such a key vouches for requests.
    pub fn is_current(&self) -> bool {
        self.standing == KeyStanding::Current
    }
}

/// Earlier releases stored a `bool`, which reads as one of the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyStanding {
    Current,
    /// It may have been in use for longer than we know.
    Retired,
    /// Its server has told us when its use ended.
    Expired,
}

/// Keeps a server's keys, so that its events can be checked while it is out of reach.
/// Says whether it did, which it does only if it held exactly `replaces`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveServerKeys {
    pub server: OwnedServerName,
    pub replaces: Vec<ServerKey>,
    pub keys: Vec<ServerKey>,
}
request!(Command SaveServerKeys by server -> bool {
    fn is_effect(_: &bool) -> bool {
        false
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadServerKeys {
    pub server: OwnedServerName,
}
request!(Query ReadServerKeys by server -> Vec<ServerKey>);
