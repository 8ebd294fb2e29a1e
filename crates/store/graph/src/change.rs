//! Says what a turn did, in the terms that sync understands: timeline events and deltas.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{
    Audience, Delta, Event, Extra, GapChanges, Json, Membership, Replaced, Result, TimelineEvent,
    Transaction, Unsigned, object,
};
use halyard_protocol::errands::Doubted;
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedServerName, OwnedUserId};
use rustc_hash::FxHashMap;

use crate::{
    Contested, EventNo, Graph, Node, SlotNo, audience::Audiences, pdu::Pdu, status::Verdict,
};

const MAX_DOUBTED: usize = 1_000;

#[derive(Debug, Default)]
pub struct Change {
    /// No event that is not backfill comes before one that it references, here or in an earlier
    /// change.
    pub timeline: Vec<TimelineEvent>,
    pub gaps: GapChanges,
    /// Events that were sent to us and are taken for ancestors of our join, with their depths. Each
    /// is for [`Graph::adopt_unless_cited`] once [`Graph::missing_depth`] has come down to it.
    pub presumed: Vec<(OwnedEventId, u64)>,
    /// History is missing just before `timeline`.
    pub gap: bool,
    /// Messages of our stay that were sent to us, and are listed where devices have synced past.
    pub late_news: Vec<OwnedEventId>,
    /// The difference from the state that earlier changes add up to.
    pub deltas: Vec<Delta>,
    /// Events that were redacted or got their content back, as they now read.
    pub redacted: Vec<Arc<Event>>,
    /// Those that got it back were sent whole, and not fetched for a reader.
    pub has_sent_originals: bool,
    /// Earlier events that followed one which had waited for its key, each with the readers that it now has.
    pub restated: Vec<(OwnedEventId, Audience)>,
    /// The first few of its live events that their authors could open to a member.
    pub doubted: Vec<(OwnedServerName, Doubted)>,
    /// The events that we must send to the room's other servers.
    pub outgoing: Vec<Json>,
    /// Servers that must get `outgoing` even if it takes their last member out of the room.
    pub departing: Vec<OwnedServerName>,
    /// Events for one server alone: an invite of ours to it has ended.
    pub addressed: Vec<(OwnedServerName, Vec<Json>)>,
    pub contested: Option<Contested>,
    /// Members whom their own server may have taken to be out of the room, while we did not.
    pub lapsed: BTreeSet<OwnedUserId>,
    /// The [intruders](crate::intruders) that it has kicked, each after the member in whose name it did so.
    pub kicked: Vec<(OwnedUserId, OwnedUserId)>,
    /// The intruders whom none of our users may kick.
    pub unkicked: Vec<OwnedUserId>,
    /// It began here, so no other server has known of it for longer.
    pub is_ours: bool,
    /// One of `outgoing` cites another server's event, which a third may have to fetch from us.
    pub follows_others: bool,
}

/// An event that got its place in the graph during this turn.
pub(crate) struct Placement {
    pub event: EventNo,
    pub shown: Shown,
    /// It has parents that we lack.
    pub gap: bool,
    /// It falls to us to send it to other servers.
    pub ours: bool,
    pub transaction: Option<Transaction>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shown {
    Live,
    /// After this event that references it, or perhaps after our join, so only `/messages` has it.
    Late(Option<EventNo>),
    Never,
}

impl Graph<'_> {
    pub(crate) fn describe_change(&mut self) -> Result<Change> {
        self.publish_current();
        self.keep_true_joins();
        let mut change =
            Change { gap: self.passes_gap, contested: self.contested(), ..Change::default() };
        change.lapsed = self.lapsed_members();
        change.gaps = self.describe_gaps();
        change.has_sent_originals = self.has_sent_originals;
        change.unkicked = std::mem::take(&mut self.unkicked);
        change.presumed = std::mem::take(&mut self.presumed);
        let mut outgoing = Vec::new();
        let mut rendered = FxHashMap::default();
        let placed = std::mem::take(&mut self.placed);
        let mut audiences = Audiences::new(self);
        for Placement { event, shown, gap, ours, transaction } in placed {
            let node = self.node(event);
            audiences.follow(&node);
            change.gap |= gap && shown == Shown::Live;
            if ours {
                change.follows_others |=
                    self.head.has_remote_members() && self.follows_others(&node);
                outgoing.push(node.clone());
                change.departing.extend(self.departing_server(&node));
                let kicked = node.pdu.member().filter(|_| shown == Shown::Never);
                change.kicked.extend(kicked.map(|it| (node.pdu.fields.sender.clone(), it.into())));
            }
            if shown == Shown::Never || node.is_purged() {
                continue;
            }
            let mut event = self.render(&node);
            event.unsigned.transaction = transaction;
            let event = Arc::new(event);
            rendered.insert(node.no, event.clone());
            let audience = audiences.of(&node)?;
            if shown == Shown::Live {
                let room_left = MAX_DOUBTED - change.doubted.len();
                change.doubted.extend(self.doubted_readers(&node, &audience).take(room_left));
            }
            change.timeline.push(TimelineEvent { event, audience, backfill: shown != Shown::Live });
        }
        change.gap &= change.timeline.iter().any(|entry| !entry.backfill);
        change.late_news = self.late_news.clone();
        change.late_news.retain(|id| self.author_if_hidden(id).is_none());
        let redacted = self.redacted.iter().unique();
        // Clients may hold an outlier already, as state.
        let is_known = |event: &&EventNo| **event <= self.last_event_at_start;
        let redacted_earlier =
            redacted.filter(|event| is_known(event) || !rendered.contains_key(event));
        change.redacted =
            redacted_earlier.map(|event| Arc::new(self.render(&self.node(*event)))).collect();
        for event in self.restated.iter().map(|no| self.node(*no)) {
            audiences.follow(&event);
            change.restated.push((event.id().clone(), audiences.of(&event)?));
        }

        for slot in self.forest.diff(self.published_at_start, self.head.published) {
            let (old, new) = (self.node_if(slot.old), self.node_if(slot.new));
            self.count_joined(old.as_deref(), -1);
            self.count_joined(new.as_deref(), 1);
            self.note_departure(old.as_deref(), new.as_deref());
            if let Some((old, new)) = old.as_ref().zip(new.as_ref())
                && let Some(server) = self.uninvited_server(old, new)
            {
                change.addressed.push((server, vec![self.for_peers(&self.readable(new)).pdu]));
            }
            // An out-of-band event gets a new number when it arrives in the graph.
            if old.as_ref().map(|old| old.id()) == new.as_ref().map(|new| new.id()) {
                continue;
            }
            let key = new.as_ref().or(old.as_ref()).and_then(|event| event.pdu.key());
            change.deltas.push(Delta {
                key: key.expect("only state events are in a state"),
                old: old.map(|old| replaced(&old.pdu)),
                new: new.map(|new| {
                    rendered.remove(&new.no).unwrap_or_else(|| Arc::new(self.render(&new)))
                }),
            });
        }
        if !self.head.has_remote_members() && change.departing.is_empty() {
            outgoing.retain(|event| !self.awaits_signature(&event.pdu));
        }
        change.outgoing = outgoing.iter().map(|event| self.for_peers(&event.pdu).pdu).collect();
        Ok(change)
    }

    fn follows_others(&self, event: &Node) -> bool {
        let mut parents = event.pdu.fields.prev_events.iter().filter_map(|id| self.find(id));
        parents.any(|parent| !self.is_local(&parent.pdu.fields.sender))
    }

    /// An out-of-band membership stays laid over current state until a local user is joined again,
    /// or the event itself or one that follows from it is current. Any other may be older.
    fn publish_current(&mut self) {
        let current = self.head.current;
        if self.head.published == self.current_at_start {
            self.head.published = current;
            return;
        }
        let changes = self.forest.diff(self.current_at_start, current);
        let mut added = changes.iter().filter_map(|slot| self.node_if(slot.new));
        self.head.published = match added.any(|event| self.joins_local_user(&event) == Some(true)) {
            true => current,
            false => {
                let changes = changes.iter().filter(|slot| !self.outranks(slot.key, slot.new));
                let changes = Vec::from_iter(changes.map(|slot| (slot.key, slot.new)));
                self.forest.with(self.head.published, changes)
            }
        };
    }

    /// Resolution may prefer a forged join to the creator's own. The membership is the same, so
    /// clients keep the true one.
    fn keep_true_joins(&mut self) {
        let changes = self.forest.diff(self.published_at_start, self.head.published).into_iter();
        let forged = changes.filter(|slot| {
            self.node_if(slot.new).is_some_and(|new| new.pdu.is_forged_join())
                && self.membership_at(self.published_at_start, slot.key) == Some(Membership::Join)
        });
        let kept = Vec::from_iter(forged.map(|slot| (slot.key, slot.old)));
        self.head.published = self.forest.with(self.head.published, kept);
    }

    /// What clients may read of an event.
    fn for_clients(&self, event: &Node) -> Arc<Pdu> {
        let is_soft_failed_redaction =
            event.verdict == Verdict::SoftFailed && event.pdu.redacts(&self.rules).is_some();
        match event.pdu.is_forged_join() || event.is_waiting() && event.pdu.membership.is_some() {
            true => Arc::new(event.pdu.pruned(&self.rules)),
            false if is_soft_failed_redaction => Arc::new(event.pdu.without_reason(&self.rules)),
            false => self.readable(event),
        }
    }

    /// Whether the slot shows an out-of-band membership that `new` does not follow from.
    fn outranks(&self, slot: SlotNo, new: EventNo) -> bool {
        let shown = self.at_slot(self.head.published, slot);
        shown.filter(|shown| shown.verdict == Verdict::OutOfBand).is_some_and(|shown| {
            let mut earlier =
                self.node_if(new).into_iter().flat_map(|it| self.memberships_up_to(it));
            earlier.all(|earlier| earlier.id() != shown.id())
        })
    }

    /// The server whose user's invite `new` ends, if we made it and a third server ended it. Outside
    /// the room, that server takes only the inviter's word.
    fn uninvited_server(&self, old: &Node, new: &Node) -> Option<OwnedServerName> {
        let (user, sender) = (new.pdu.member()?, &new.pdu.fields.sender);
        let is_due = old.pdu.membership == Some(Membership::Invite)
            && matches!(new.pdu.membership?, Membership::Leave | Membership::Ban)
            && self.is_local(&old.pdu.fields.sender)
            && !(self.is_local(user) || self.is_local(sender))
            && sender.server_name() != user.server_name();
        is_due.then(|| user.server_name().to_owned())
    }

    /// `None` unless the event is a join.
    fn joins_local_user(&self, event: &Node) -> Option<bool> {
        let user = event.pdu.member().filter(|_| event.pdu.membership == Some(Membership::Join))?;
        Some(self.is_local(user))
    }

    fn count_joined(&mut self, event: Option<&Node>, by: i32) {
        let count = match event.and_then(|event| self.joins_local_user(event)) {
            Some(true) => &mut self.head.joined_local,
            Some(false) => &mut self.head.joined_remote,
            None => return,
        };
        *count = count.checked_add_signed(by).expect("each join that ends was counted");
    }

    fn departing_server(&self, event: &Node) -> Option<OwnedServerName> {
        let user = event.pdu.member().filter(|user| !self.is_local(user))?;
        let was = self.membership_at(event.states?.before, event.slot?)?;
        let departs = matches!(event.pdu.membership?, Membership::Leave | Membership::Ban)
            && matches!(was, Membership::Join | Membership::Invite | Membership::Knock);
        departs.then(|| user.server_name().to_owned())
    }

    /// Whether or not our clients are shown it. `None` if it is purged, or no server would show it.
    pub fn render_held(&self, no: EventNo) -> Option<Event> {
        let node = self.node(no);
        let is_shown = !node.is_purged() && !matches!(node.verdict, Verdict::Rejected(_));
        let mut event = is_shown.then(|| self.render(&node))?;
        // Clients are not given a waiting member's profile, but will be once it is checked.
        if node.is_waiting() {
            event.content = self.readable(&node).content_for_clients(&self.rules);
        }
        Some(event)
    }

    pub(crate) fn render(&self, node: &Node) -> Event {
        let pdu = self.for_clients(node);
        // An out-of-band event has no state of its own, and replaces what clients were last shown.
        let out_of_band = (node.verdict == Verdict::OutOfBand).then_some(self.published_at_start);
        let before = node.states.map(|states| states.before).or(out_of_band);
        let previous = before.zip(node.slot).and_then(|(state, slot)| self.at_slot(state, slot));
        let previous = previous.filter(|previous| previous.id() != node.id());
        let extra = match (&self.stripped_state, &previous) {
            (Some(events), _) if node.verdict == Verdict::OutOfBand => {
                Extra::StrippedState(events.clone())
            }
            (_, Some(previous)) if pdu.membership.is_some() => {
                Extra::PrevSender(previous.pdu.fields.sender.clone())
            }
            _ if self.is_hidden(node) => Extra::ShutOut,
            _ => pdu.sticky().map_or(Extra::None, Extra::Sticky),
        };
        Event {
            id: pdu.id().clone(),
            sender: pdu.fields.sender.clone(),
            kind: pdu.fields.kind.to_string(),
            state_key: pdu.fields.state_key.clone(),
            origin_server_ts: pdu.fields.origin_server_ts.get().into(),
            content: pdu.content_for_clients(&self.rules),
            membership: pdu.membership,
            redacts: pdu.redacts(&self.rules),
            unsigned: Unsigned {
                replaces_state: previous.as_ref().map(|previous| previous.id().clone()),
                prev_content: previous
                    .map(|previous| Json::from(&*self.for_clients(&previous).fields.content)),
                redacted_because: node
                    .redacted_by
                    .map(|redaction| self.as_cause(&self.node(redaction), node)),
                transaction: None,
                extra,
            },
        }
    }

    /// A redaction in client format, for its target's `redacted_because`.
    fn as_cause(&self, redaction: &Node, target: &Node) -> Json {
        let pdu = self.for_clients(redaction);
        object! {
            "event_id": pdu.id(),
            "room_id": self.room,
            "sender": pdu.fields.sender,
            "type": pdu.fields.kind,
            "origin_server_ts": pdu.fields.origin_server_ts,
            "content": pdu.fields.content,
            "redacts": target.id(),
        }
    }
}

fn replaced(pdu: &Pdu) -> Replaced {
    Replaced {
        id: pdu.id().clone(),
        sender: pdu.fields.sender.clone(),
        origin_server_ts: pdu.fields.origin_server_ts.get().into(),
        membership: pdu.membership,
    }
}
