//! Answers other servers' questions about the graph, as far as each is entitled to know.

use std::{
    collections::{BTreeSet, BinaryHeap, HashSet},
    slice,
    sync::Arc,
};

use halyard_model::{Error, Json, Membership, Result, SignedEvent, Visibility};
use halyard_protocol::rooms::{GraphEvents, Walk};
use ruma::{
    EventId, OwnedEventId, ServerName,
    events::{
        TimelineEventType::{RoomMember, RoomThirdPartyInvite},
        room::server_acl::RoomServerAclEventContent,
    },
};
use ruma_state_res::Event;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    EventNo, Gist, Graph, Node, SlotNo,
    graph::{CREATE, JOIN_RULES, POWER_LEVELS, SERVER_ACL},
    local::MAX_PARENTS,
    pdu::{Fields, Pdu},
    storage::{Doubt, Seal, State},
};

const MAX_WALK_EVENTS: u32 = 1_000;

/// How much of the graph a server may read.
struct Reach {
    last_readable: EventNo,
    /// It starts from a side that never had it, which it may place but not read.
    is_only_placing: bool,
}

impl Graph<'_> {
    /// Refuses a server that the room's ACL denies.
    pub fn admit(&self, server: &ServerName) -> Result<()> {
        let acl = self
            .at_slot(self.head.current, SERVER_ACL)
            .filter(|_| !self.server.identity.is_ours(server));
        let Some(acl) = acl else { return Ok(()) };
        // The spec gives each malformed field its default, and ignores entries that are not strings.
        let list = |name| {
            let entries: Vec<serde_json::Value> = acl.pdu.content_field(name).unwrap_or_default();
            entries.iter().filter_map(|entry| Some(entry.as_str()?.to_owned())).collect()
        };
        let ip_literals = acl.pdu.content_field("allow_ip_literals").unwrap_or(true);
        match RoomServerAclEventContent::new(ip_literals, list("allow"), list("deny"))
            .is_allowed(server)
        {
            true => Ok(()),
            false => Err(Error::forbidden(format!("the room's server ACL denies {server}"))),
        }
    }

    pub fn serve(&self, server: &ServerName, walk: &Walk) -> Result<GraphEvents> {
        self.admit(server)?;
        let members = self.storage.member_slots(server);
        let Reach { last_readable, is_only_placing } = self.reach(server, &members, walk)?;
        let whole = |events: Vec<EventNo>| {
            events
                .into_iter()
                .filter(|event| *event <= last_readable)
                .map(|event| self.for_peers(&self.readable(&self.node(event))))
                .collect()
        };
        let events = match walk {
            // Its children lead to earlier history only through it.
            Walk::Event(id)
                if let Some(event) = self.find(id)
                    && event.is_rejected()
                    && event.states.is_some() =>
            {
                vec![event]
            }
            Walk::Event(id) => vec![self.served(id)?],
            Walk::Backfill { from, limit } => {
                // The server would keep an empty copy for good, and another may have a whole one.
                let all = self.ancestors(from, &[], *limit, 0).into_iter();
                all.filter(|event| !event.is_purged()).collect()
            }
            Walk::Missing { earliest, latest, limit, min_depth } => {
                let children = latest.iter().filter_map(|id| self.find(id));
                let parents =
                    Vec::from_iter(children.flat_map(|child| child.pdu.fields.prev_events.clone()));
                let known = [earliest.as_slice(), latest].concat();
                let mut page = self.ancestors(&parents, &known, *limit, *min_depth);
                let passed = self.passed_by(&members, earliest, &page);
                // Otherwise it is filling in its history.
                if !earliest.is_empty() && !latest.iter().any(|id| passed.contains(id)) {
                    page.retain(|it| parents.contains(it.id()) || !passed.contains(it.id()));
                }
                page.into_iter().rev().collect()
            }
            Walk::AuthChain(id) => {
                let events = whole(self.auth_chain(&[self.served(id)?.no]));
                return Ok(GraphEvents { events, auth_chain: Vec::new() });
            }
            Walk::StateBefore(id) | Walk::StateIdsBefore(id) => {
                let anchor = self.served(id)?;
                let unknown = || Error::not_found("the state at that event is unknown");
                let states = anchor.states.ok_or_else(unknown)?;
                let state = Vec::from_iter(self.forest.values(states.before));
                // A joining server needs the chain of the event itself too.
                let citing = [state.as_slice(), &[anchor.no]].concat();
                if let Walk::StateIdsBefore(_) = walk {
                    return Ok(self.ids_alone(state, &citing, last_readable));
                }
                let auth_chain = whole(self.auth_chain(&citing));
                let is_open = self.server.identity.is_ours(server)
                    || anchor.is_established() && self.is_visible(&anchor, &members);
                if is_open {
                    return Ok(GraphEvents { events: whole(state), auth_chain });
                }
                let state = state.into_iter().filter(|event| *event <= last_readable);
                let events = state.map(|it| self.as_seen_by(&self.node(it), &members)).collect();
                return Ok(GraphEvents { events, auth_chain });
            }
        };
        let last_sealed =
            if self.server.identity.is_ours(server) { 0 } else { self.last_sealed(&members) };
        let is_sealed = |event: &Node| event.no <= last_sealed && !event.is_state();
        // A sealed message is left out of history, which another server may have whole. But Synapse takes
        // no new event without its parents, and asks only its sender for them.
        let is_history = matches!(walk, Walk::Backfill { .. });
        let events = events.iter().filter(|event| event.no <= last_readable);
        let events = events.filter(|event| !(is_history && is_sealed(event)));
        let own_side =
            is_only_placing.then(|| self.side_of(&members, self.storage.departure(server)));
        let is_foreign = |event: &Node| own_side.as_ref().is_some_and(|it| !it.contains(&event.no));
        let events = events.map(|event| match event {
            _ if is_sealed(event) => self.as_placed_by(event, &[]),
            _ if is_foreign(event) => self.as_placed_by(event, &members),
            _ => self.as_seen_by(event, &members),
        });
        Ok(GraphEvents { events: events.collect(), auth_chain: Vec::new() })
    }

    /// A server's `tips`, its join and what lies behind them, as far back as a page goes. Synapse would make tips of
    /// those that it has not placed, and their old state would undo memberships on every server.
    fn passed_by(
        &self,
        members: &[SlotNo],
        tips: &[OwnedEventId],
        page: &[Arc<Node>],
    ) -> HashSet<OwnedEventId> {
        let depth = page.iter().map(|it| it.pdu.fields.depth).min().unwrap_or(u64::MAX);
        let held = members.iter().filter_map(|slot| self.at_slot(self.head.current, *slot));
        let join = held.take(MAX_PARENTS).filter(|it| it.is_join()).min_by_key(|it| it.no);
        let from = Vec::from_iter(tips.iter().cloned().chain(join.map(|it| it.id().clone())));
        let passed = self.ancestors(&from, &[], MAX_WALK_EVENTS, depth);
        passed.iter().flat_map(|it| it.pdu.fields.prev_events.clone()).chain(from).collect()
    }

    /// Notes the end of a remote user's stay in current state. The rest of the turn's events may be
    /// newer than the one that ends it.
    pub(crate) fn note_departure(&mut self, old: Option<&Node>, new: Option<&Node>) {
        let is_join = |event: &&Node| event.pdu.membership == Some(Membership::Join);
        if let Some(join) = old.filter(is_join)
            && let Some(user) = join.pdu.member()
            && new.filter(is_join).is_none()
            && !self.is_local(user)
        {
            let server = user.server_name();
            let removal =
                new.filter(|new| new.no > self.last_event_at_start && new.states.is_some());
            // Any other removal can cross a join, and wins only if the room has closed too.
            let speaks_for_itself = removal.is_some_and(|removal| {
                let mut earlier = self.memberships_up_to(self.node(removal.no));
                removal.pdu.membership == Some(Membership::Ban)
                    || earlier.any(|it| it.no == join.no)
            });
            if !speaks_for_itself && !self.causes.contains_key(server) {
                let is_ban = new.is_some_and(|new| new.pdu.membership == Some(Membership::Ban));
                let side = || (!is_ban).then(|| self.side_without(join, server)).flatten();
                let cause = self.newest_cause_of_undone_join(server).or_else(side);
                self.causes.insert(server.to_owned(), cause.unwrap_or(0));
            }
            let cause = self.causes.get(server).copied().max(new.map(|new| new.no));
            let last = self.departures.entry(server.to_owned());
            let last = last.or_insert(self.last_event_at_start);
            *last = cause.unwrap_or(0).max(*last);
        }
    }

    /// A server that has left may still ask about what we held when it left our current state, or
    /// it could not check the event that removed it. An event's own state gives no such right,
    /// since its sender chooses that state.
    fn reach(&self, server: &ServerName, members: &[SlotNo], walk: &Walk) -> Result<Reach> {
        let is_in = |state| self.has_member(state, members, Visibility::Joined);
        if self.server.identity.is_ours(server) || is_in(self.head.current) {
            return Ok(Reach { last_readable: EventNo::MAX, is_only_placing: false });
        }
        let anchors = match walk {
            Walk::Event(id)
            | Walk::StateBefore(id)
            | Walk::StateIdsBefore(id)
            | Walk::AuthChain(id) => slice::from_ref(id),
            Walk::Missing { latest: ids, .. } | Walk::Backfill { from: ids, .. } => ids,
        };
        let departure = self.storage.departure(server);
        let was_in_at = |id: &OwnedEventId| {
            let event = self.find(id).filter(|event| event.no <= departure);
            event.and_then(|event| event.states).is_some_and(|states| is_in(states.before))
        };
        // Where a merge undid a join, the server must place a side that never had it.
        let cause = self.storage.cause(server);
        let leads_to_cause = |id: &OwnedEventId| {
            let is_behind_it = matches!(
                walk,
                Walk::StateBefore(_) | Walk::StateIdsBefore(_) | Walk::Missing { .. }
            );
            self.find(id).is_some_and(|it| it.no < cause || it.no == cause && is_behind_it)
        };
        // It may have been fetched since, for this very request.
        if let Walk::Event(id)
        | Walk::StateBefore(id)
        | Walk::StateIdsBefore(id)
        | Walk::AuthChain(id) = walk
            && self.is_history_before(id, cause)
        {
            return Ok(Reach { last_readable: EventNo::MAX, is_only_placing: true });
        }
        if let Walk::Event(id) = walk
            && self.authorises_removal(id, members, departure)
        {
            return Ok(Reach { last_readable: departure, is_only_placing: false });
        }
        let may_ask = |id| was_in_at(id) || leads_to_cause(id);
        let is_only_placing = !anchors.iter().all(was_in_at);
        match (1..=MAX_PARENTS).contains(&anchors.len()) && anchors.iter().all(may_ask) {
            true => Ok(Reach { last_readable: departure, is_only_placing }),
            false => Err(Error::forbidden(format!("{server} is not in the room"))),
        }
    }

    /// Whether a server needs an event to check what put it out by its `departure`. A ban that crossed its
    /// user's join has auth events from a side that never had that server.
    fn authorises_removal(&self, id: &EventId, members: &[SlotNo], departure: EventNo) -> bool {
        let Some(event) = self.find(id).filter(|it| it.no < departure && authorises(it)) else {
            return false;
        };
        let held = members.iter().map(|slot| self.forest.get(self.head.current, *slot));
        let removals = Vec::from_iter(held.filter(|no| (event.no + 1..=departure).contains(no)));
        self.auth_chain(&removals).contains(&event.no)
    }

    /// Whether we lack an event that a server must place, to see why a merge undid its join.
    pub fn owes(&self, server: &ServerName, id: &EventId) -> bool {
        self.state_after(id).is_none() && self.is_history_before(id, self.storage.cause(server))
    }

    /// Whether an event is missing or was fetched, and leads to one that was shown by the time of `last`.
    fn is_history_before(&self, id: &EventId, last: EventNo) -> bool {
        self.marks(id).precedes.is_some_and(|shown| shown <= last)
            && self.find(id).is_none_or(|event| event.states.is_none() || self.is_past(&event))
    }

    /// The newest events at which a server had a member until its `departure`, and their ancestors.
    fn side_of(&self, members: &[SlotNo], departure: EventNo) -> FxHashSet<EventNo> {
        let was_in = |event: &Arc<Node>| {
            let after = event.states.filter(|_| event.is_established()).map(|it| it.after);
            after.is_some_and(|state| self.has_member(state, members, Visibility::Joined))
        };
        let recent = (1..=departure.min(self.head.last_event)).rev().take(MAX_WALK_EVENTS as usize);
        let own = Vec::from_iter(recent.map(|no| self.node(no)).filter(was_in));
        let own_ids = Vec::from_iter(own.iter().map(|it| it.id().clone()));
        let parents = Vec::from_iter(own.iter().flat_map(|it| it.pdu.fields.prev_events.clone()));
        let earlier = self.ancestors(&parents, &own_ids, MAX_WALK_EVENTS, 0);
        own.iter().chain(&earlier).map(|event| event.no).collect()
    }

    fn served(&self, id: &EventId) -> Result<Arc<Node>> {
        let event = self.find(id).filter(|event| !event.rejected() && !event.is_waiting());
        event.ok_or_else(|| Error::not_found("the room has no such event"))
    }

    /// `from` and their ancestors, deepest first, without passing through `known`.
    fn ancestors(
        &self,
        from: &[OwnedEventId],
        known: &[OwnedEventId],
        limit: u32,
        min_depth: u64,
    ) -> Vec<Arc<Node>> {
        let mut seen: HashSet<_> = known.iter().cloned().collect();
        let mut frontier = BinaryHeap::new();
        let mut found = Vec::new();
        let mut next = from.to_vec();
        for _ in 0..limit.min(MAX_WALK_EVENTS) {
            let unseen = next.into_iter().filter(|id| seen.insert(id.clone()));
            let placed =
                unseen.filter_map(|id| self.find(&id)).filter(|event| event.states.is_some());
            frontier.extend(placed.map(|event| (event.pdu.fields.depth, event.no)));
            let Some((_, event)) = frontier.pop().filter(|(depth, _)| *depth >= min_depth) else {
                break;
            };
            let event = self.node(event);
            next = event.pdu.fields.prev_events.clone();
            found.extend(Some(event).filter(|event| !event.rejected() && !event.is_waiting()));
        }
        found
    }

    /// All that these events cite as auth events, directly or not, oldest first.
    pub(crate) fn auth_chain(&self, events: &[EventNo]) -> Vec<EventNo> {
        self.auth_chain_by(events, |no| self.node(no).gist())
    }

    /// `gist` is asked once for each of the events, and for all that they cite.
    fn auth_chain_by(
        &self,
        events: &[EventNo],
        mut gist: impl FnMut(EventNo) -> Gist,
    ) -> Vec<EventNo> {
        // From version 12 no event cites the create event, but every check needs it.
        let mut chain = BTreeSet::from_iter(self.head.create);
        let mut pending = Vec::from_iter(events.iter().copied().chain(self.head.create));
        let mut is_state = FxHashMap::default();
        while let Some(event) = pending.pop() {
            is_state.entry(event).or_insert_with(|| {
                let gist = gist(event);
                pending.extend(gist.auth.iter().filter(|cited| chain.insert(**cited)));
                gist.is_state
            });
        }
        // An event that waits has passed no rule, and may cite any message.
        chain.into_iter().filter(|no| is_state[no]).collect()
    }

    /// Of a `state`, and of the auth chain of `citing`, which includes it.
    fn ids_alone(&self, state: Vec<EventNo>, citing: &[EventNo], last: EventNo) -> GraphEvents {
        let mut ids = FxHashMap::default();
        let chain = self.auth_chain_by(citing, |no| {
            let gist = self.gist(no);
            ids.insert(no, gist.id.clone());
            gist
        });
        let empty = Json::empty_object();
        let [events, auth_chain] = [state, chain].map(|events| {
            let readable = events.into_iter().filter(|no| *no <= last);
            readable.map(|no| SignedEvent { id: ids[&no].clone(), pdu: empty.clone() }).collect()
        });
        GraphEvents { events, auth_chain }
    }

    /// Pruned if history visibility hides it from all of a server's users. A redaction must reach
    /// whoever could see its target, and before version 11 a pruned one names none.
    pub(crate) fn as_seen_by(&self, event: &Node, members: &[SlotNo]) -> SignedEvent {
        let names_known_target = || {
            let target = event.pdu.redacts(&self.rules).and_then(|id| self.find(&id));
            !self.rules.redaction.content_field_redacts
                && target.is_some_and(|it| it.is_state() || self.is_visible(&it, members))
        };
        let sticks = || {
            event.pdu.sticky().is_some()
                && self.storage.is_sticky(event.id())
                && self.has_member(self.head.current, members, Visibility::Joined)
        };
        match authorises(event)
            || self.is_visible(event, members)
            || self.is_needed_as_state(event, members)
            || names_known_target()
            || sticks()
        {
            true => self.for_peers(&self.readable(event)),
            false => self.for_peers(&event.pdu.pruned(&self.rules)),
        }
    }

    /// For a server that is out of the room, or sealed out. Of a message that was not meant for it, it needs only the
    /// place in the graph. Before version 11, what is left of a redaction would not erase its target.
    pub(crate) fn as_placed_by(&self, event: &Node, members: &[SlotNo]) -> SignedEvent {
        let pruned = event.pdu.pruned(&self.rules);
        let was_open = |state| {
            self.has_member(state, members, Visibility::Joined)
                || self.visibility_for_peers(event, self.doubt(event.id()), state)
                    == Visibility::WorldReadable
        };
        match event.states.is_some_and(|it| was_open(it.before))
            || event.is_state()
            || pruned.redacts(&self.rules) != event.pdu.redacts(&self.rules)
        {
            true => self.as_seen_by(event, members),
            false => self.for_peers(&pruned),
        }
    }

    /// Hidden state may become current on the server. So it is withheld
    /// only if an event that is hidden too has replaced it, and no tip holds it.
    fn is_needed_as_state(&self, event: &Node, members: &[SlotNo]) -> bool {
        let Some(slot) = event.slot else { return false };
        let holds = |state: State| self.forest.get(state, slot) == event.no;
        if holds(self.head.current) || self.head.tips.values().any(|state| holds(*state)) {
            return true;
        }
        let mut later = self.at_slot(self.head.current, slot);
        for _ in 0..MAX_WALK_EVENTS {
            let Some((value, states)) = later.and_then(|it| Some((it.clone(), it.states?))) else {
                return true;
            };
            if holds(states.before) {
                return self.is_visible(&value, members);
            }
            later = self.at_slot(states.before, slot);
        }
        false
    }

    /// An outlier's visibility is unknown, but outliers are state that any server in the room may fetch.
    fn is_visible(&self, event: &Node, members: &[SlotNo]) -> bool {
        let doubt = self.doubt(event.id());
        let sees = |state| match self.visibility_for_peers(event, doubt, state) {
            Visibility::WorldReadable | Visibility::Shared => true,
            closed => members
                .iter()
                .any(|slot| closed.admits(self.membership_for(event, doubt, state, *slot), false)),
        };
        match event.states {
            Some(states) => sees(states.before) || sees(states.after),
            // A redaction may have been held back because nobody can tell who may read it.
            None => event.pdu.redacts(&self.rules).is_none(),
        }
    }

    fn visibility_for_peers(&self, event: &Node, doubt: Option<Doubt>, state: State) -> Visibility {
        let visibility = doubt.map_or_else(|| self.visibility(state), |it| it.visibility);
        self.ground(event.no).closed.map_or(visibility, |closed| closed.max(visibility))
    }

    /// Every event leaves the graph this way. Signing is the dearest step of a message, so one in a
    /// room without other servers is signed only here.
    pub(crate) fn for_peers(&self, event: &Pdu) -> SignedEvent {
        if !self.awaits_signature(event) {
            return event.signed.clone();
        }
        let signed = self.server.identity.countersign(event.object(), &self.rules);
        signed.expect("room was left for the signature")
    }

    pub(crate) fn awaits_signature(&self, event: &Pdu) -> bool {
        let Fields { signatures, state_key, sender, .. } = &event.fields;
        signatures.is_none() && state_key.is_none() && self.is_local(sender)
    }

    /// The last event that is sealed against a server with these members, or 0. State is never
    /// sealed, since a server cannot follow the room without it.
    pub(crate) fn last_sealed(&self, members: &[SlotNo]) -> EventNo {
        let shuts_out = |seal: &Seal| !self.has_member(seal.readers, members, Visibility::Invited);
        self.storage.seal().filter(shuts_out).map_or(0, |seal| seal.last)
    }

    pub(crate) fn has_member(&self, state: State, members: &[SlotNo], under: Visibility) -> bool {
        let admits = |membership: Option<Membership>| under.admits(membership, false);
        members.iter().any(|slot| admits(self.membership_at(state, *slot)))
    }
}

/// Whether an event can be an auth event, which a server needs whole whatever it may see.
pub(crate) fn authorises(event: &Node) -> bool {
    event.slot.is_some_and(|slot| {
        matches!(slot, CREATE | POWER_LEVELS | JOIN_RULES)
            || matches!(event.event_type(), RoomMember | RoomThirdPartyInvite)
    })
}
