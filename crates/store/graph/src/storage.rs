//! What is kept of a room's graph, and how it is read.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Added, StateKey, Visibility};
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, RoomId, RoomVersionId,
    ServerName, UserId, events::TimelineEventType,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::{
    FailedSticky, Review,
    chain::Chain,
    conflict::Resolved,
    pdu::Pdu,
    status::Verdict,
    trie::{Page, Trie},
};

/// An event's number in its room, from 1. Its auth events have lower numbers.
pub type EventNo = u32;

/// A state key's number in its room.
pub type SlotNo = u32;

/// A map from [`SlotNo`] to [`EventNo`].
pub(crate) type State = Trie;

/// One room's rows, as earlier [`Writes`] left them.
pub trait Storage {
    fn node(&self, no: EventNo) -> Arc<Node>;
    fn gist(&self, no: EventNo) -> Gist {
        self.node(no).gist()
    }
    fn page(&self, no: u32) -> Arc<Page>;
    fn find(&self, id: &EventId) -> Option<EventNo>;
    fn marks(&self, id: &EventId) -> Marks;
    fn caveats(&self, id: &EventId) -> Caveats;
    fn doubt(&self, id: &EventId) -> Option<Doubt>;
    fn ground(&self, no: EventNo) -> Ground;
    /// The `nth` that was recorded while `after` was the room's last event, from 0.
    fn revisit(&self, after: EventNo, nth: u32) -> Option<Revisit>;
    /// There is one for each [`Revisit::Outset`].
    fn outset(&self, after: EventNo) -> Outset;
    fn review(&self) -> Option<Review>;
    fn seal(&self) -> Option<Seal>;
    /// In the order of their arrival.
    fn failed_sticky(&self) -> Vec<FailedSticky>;
    /// Whether it still is for our clients, which depends on when it came.
    fn is_sticky(&self, id: &EventId) -> bool;
    /// The last event that a server could read when a user of its last ceased to be joined in
    /// current state, or 0 if none ever has.
    fn departure(&self, server: &ServerName) -> EventNo;
    /// The event that shows that server why a merge last undid a join of its users', or 0.
    fn cause(&self, server: &ServerName) -> EventNo;
    /// The join through another server by which we last came into the room, if one is recorded.
    fn entry(&self) -> Option<EventNo>;
    /// Every ancestor that we lack of this shown event, or of any, is less deep than this.
    fn missing_depth(&self, event: Option<&EventId>) -> u64;
    fn slot(&self, key: &StateKey) -> Option<SlotNo>;
    /// The member slot of each of a server's users who ever had one.
    fn member_slots(&self, server: &ServerName) -> Vec<SlotNo>;
}

/// The rows that one commit adds or replaces. They must be written all together or not at all.
pub struct Writes {
    pub head: Head,
    pub nodes: Vec<Arc<Node>>,
    pub pages: Vec<(u32, Arc<Page>)>,
    pub marks: Vec<(OwnedEventId, Marks)>,
    pub caveats: Vec<(OwnedEventId, Caveats)>,
    pub doubts: Vec<(OwnedEventId, Doubt)>,
    /// The events whose doubt came only from a [loan](crate::loans) that has ended.
    pub lifted_doubts: Vec<OwnedEventId>,
    pub grounds: BTreeMap<EventNo, Ground>,
    /// In order, each with the room's last event at the time.
    pub revisits: Vec<(EventNo, Revisit)>,
    /// By the room's last event at the time.
    pub outsets: BTreeMap<EventNo, Outset>,
    /// `Some(None)` ends the room's review.
    pub review: Option<Option<Review>>,
    /// What some of `nodes` awaited before this commit.
    pub keys_no_longer_awaited: Vec<AwaitedKey>,
    /// A server whose key is awaited has been seen to sign with one that we have.
    pub may_have_key: bool,
    /// `Some(None)` lifts the seal.
    pub seal: Option<Option<Seal>>,
    pub failed_sticky: Option<Vec<FailedSticky>>,
    pub departures: BTreeMap<OwnedServerName, EventNo>,
    pub causes: BTreeMap<OwnedServerName, EventNo>,
    pub slots: Vec<(StateKey, SlotNo)>,
    pub entry: Option<EventNo>,
}

/// The root of a room's graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub version: RoomVersionId,
    pub(crate) create: Option<EventNo>,
    pub(crate) last_event: EventNo,
    pub(crate) slots: u32,
    pub(crate) pages: u32,
    /// The accepted events whose state no later one has taken in, each with the state after it.
    pub(crate) tips: BTreeMap<EventNo, State>,
    /// The resolution of the tips' states.
    pub(crate) current: State,
    /// The sum of all deltas so far: `current`, plus out-of-band memberships and less a forged join.
    pub(crate) published: State,
    pub(crate) chain: Chain,
    /// The latest conflict between all tips.
    pub(crate) last_resolved: Option<Resolved>,
    pub(crate) joined_local: u32,
    pub(crate) joined_remote: u32,
}

impl Head {
    pub fn new(version: RoomVersionId) -> Self {
        Self {
            version,
            create: None,
            last_event: 0,
            slots: 0,
            pages: 0,
            tips: BTreeMap::new(),
            current: State::EMPTY,
            published: State::EMPTY,
            chain: Chain::default(),
            last_resolved: None,
            joined_local: 0,
            joined_remote: 0,
        }
    }

    /// False for a room known only through out-of-band memberships.
    pub fn has_state(&self) -> bool {
        !self.tips.is_empty()
    }

    pub fn has_local_members(&self) -> bool {
        self.joined_local > 0
    }

    pub fn has_remote_members(&self) -> bool {
        self.joined_remote > 0
    }

    /// Whether the tips have different states, so that a new event may need a resolution.
    pub fn is_forked(&self) -> bool {
        self.tips.values().any(|state| *state != self.current)
    }

    pub fn tip_count(&self) -> usize {
        self.tips.len()
    }

    pub fn last_event(&self) -> EventNo {
        self.last_event
    }

    /// Whether [`Self::drop_last_event`] can lead back to `earlier`, for all that a query reads.
    pub fn only_extends(&self, earlier: &Self) -> bool {
        let is_line = |head: &Self| head.tips.iter().eq([(&head.last_event, &head.current)]);
        is_line(self)
            && is_line(earlier)
            && (self.current, self.published) == (earlier.current, earlier.published)
    }

    /// For a head that [only extends](Self::only_extends) an earlier one.
    pub fn drop_last_event(&mut self) {
        self.last_event -= 1;
        self.tips = [(self.last_event, self.current)].into();
    }
}

/// An event in the graph.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub no: EventNo,
    pub(crate) pdu: Arc<Pdu>,
    pub(crate) auth: SmallVec<[EventNo; 4]>,
    pub(crate) slot: Option<SlotNo>,
    pub(crate) verdict: Verdict,
    /// An outlier has none.
    pub(crate) states: Option<States>,
    pub(crate) redacted_by: Option<EventNo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct States {
    pub before: State,
    pub after: State,
}

/// What can be read of a [`Node`] without building its event's text, which takes most of the time.
pub struct Gist {
    pub(crate) id: OwnedEventId,
    pub(crate) auth: SmallVec<[EventNo; 4]>,
    pub(crate) is_state: bool,
    pub(crate) is_out_of_band: bool,
    pub(crate) has_place: bool,
}

impl Node {
    pub(crate) fn gist(&self) -> Gist {
        Gist {
            id: self.id().clone(),
            auth: self.auth.clone(),
            is_state: self.is_state(),
            is_out_of_band: self.verdict == Verdict::OutOfBand,
            has_place: self.states.is_some(),
        }
    }

    pub fn id(&self) -> &OwnedEventId {
        self.pdu.id()
    }

    pub fn is_state(&self) -> bool {
        self.pdu.fields.state_key.is_some()
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        256 + 2 * self.pdu.signed.pdu.as_str().len()
    }
}

/// What other events have said about one, which may not have arrived yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// An event that references it, directly or not, is in the timeline.
    pub(crate) late: bool,
    /// The earliest of those events, if one is known.
    pub(crate) precedes: Option<EventNo>,
    /// It was never a tip, but a tip has taken in its state. This means nothing until it has a place.
    pub(crate) superseded: bool,
    /// Redactions that came before it.
    pub(crate) redactions: Vec<EventNo>,
}

/// Why an event, which may not have arrived yet, is not taken at face value. Most have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Caveats {
    /// Its children that were placed on a claimed state for want of it.
    pub(crate) orphans: Vec<EventNo>,
    /// The state before it is another server's claim, which its parents have not borne out.
    pub(crate) is_on_claim: bool,
    /// It is backfill or a replay, or was a tip when we left the room.
    pub(crate) is_past: bool,
    /// It is a redaction whose sender lacked the power in current state when it came.
    pub(crate) is_powerless: bool,
    /// It is a message of a server that was [shut out](crate::shut_out) when it came.
    pub(crate) is_hidden: Added<(), 7>,
}

/// Kept for an event whose state is a claim, comes from one, or was loosened later. That state does not say who may read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    /// The stricter of its own state's and ours.
    pub(crate) visibility: Visibility,
    /// It came after a descendant, so it may precede whatever is deeper than it.
    pub(crate) is_history: bool,
    /// Its readers come from a [loan](crate::loans).
    pub(crate) is_on_loan: Added<bool, 5>,
}

impl Doubt {
    pub(crate) fn is_on_loan(self) -> bool {
        self.is_on_loan.into_inner() == Some(true)
    }
}

/// What a review needs to work out an event's state again, where its parents do not tell. Most have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ground {
    pub(crate) claim: Option<Claim>,
    /// While that claim is a [loan](crate::loans): the room's last event before it, which names an [`Outset`].
    pub(crate) borrowed_after: Option<EventNo>,
    /// The events of the state that was given for it which waited for a key or were rejected, in the order
    /// of their slots.
    pub(crate) lacked: Vec<EventNo>,
    /// The room's last event when it got its place, if it had been an outlier.
    pub(crate) placed_after: Option<EventNo>,
    /// Its parents' state came from a claim, and did not allow it.
    pub(crate) is_corrected: bool,
    /// `None` for backfill that is of the past, and for news that is not.
    pub(crate) way: Option<Way>,
    /// It is history that follows an unchecked visibility, and is read by this one if that is stricter than its own.
    pub(crate) closed: Option<Visibility>,
}

/// How an event came.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Way {
    News,
    /// It was sent to us, and taken for the past.
    Replay,
    Backfill,
    /// It is a join of ours through another server. `known` was the room's last event before it.
    Join {
        known: EventNo,
        is_entry: bool,
    },
}

/// As much of a room at some moment as a review needs to [retrace](crate::receive::retrace) what came later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outset {
    pub(crate) tips: Vec<EventNo>,
    /// As in [`Storage::entry`], or 0.
    pub(crate) entry: EventNo,
    pub(crate) seal: Option<Seal>,
}

/// Another server's word for the state after an event's missing parents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// Without what it [lacked](Ground::lacked).
    pub state: State,
    /// The parents that were not missing.
    pub parents: Vec<EventNo>,
}

/// What has happened to a room between two events' numbers, as far as a review must do it again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Revisit {
    /// An outlier got its place.
    Placed(EventNo),
    /// The last missing parent of an event on a claim got its place.
    GapClosed(EventNo),
    /// A migration gave numbers to the events that an earlier join's state lacked.
    Lacking(EventNo),
    /// An event of the past became a tip.
    Adopted(EventNo),
    /// A request began that left an event waiting, or lent it a state.
    Outset,
}

/// An event whose own signature lacks a key.
#[derive(Clone, Debug, PartialEq)]
pub struct AwaitedKey {
    /// As in [`halyard_protocol::unchecked::Unchecked`].
    pub key: String,
    pub written_ms: u64,
    pub event: EventNo,
}

/// Closes the messages up to `last` to all servers but those in `readers`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    pub(crate) last: EventNo,
    pub(crate) readers: State,
}

impl ruma_state_res::Event for Node {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        self.id()
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.pdu.fields.room_id.as_deref()
    }

    fn sender(&self) -> &UserId {
        &self.pdu.fields.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.pdu.fields.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.pdu.fields.kind
    }

    fn content(&self) -> &RawValue {
        &self.pdu.fields.content
    }

    fn state_key(&self) -> Option<&str> {
        self.pdu.fields.state_key.as_deref()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.pdu.fields.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.pdu.fields.auth_events.iter())
    }

    /// Only ruma's auth rules for room versions 1 and 2 would ask, and ours take their place.
    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    fn rejected(&self) -> bool {
        self.is_rejected()
    }
}
