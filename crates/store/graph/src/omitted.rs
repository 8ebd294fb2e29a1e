//! Puts back the state that a join had to do without, because a signer's key could not be had.
//!
//! The states since the join become what they would have been with it. Resolution would not do: it
//! would judge an old event by today's rules, and so lose a member who joined while a room was public.
//!
//! Meanwhile an omitted event that only keeps messages from readers *stands in* for itself, unchecked.
//! It is in the states, but authorises no other server's event, and is replaced when it can be checked.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use halyard_identity::named;
use halyard_model::{Json, MEMBER, Membership, Result, SignedEvent, Visibility};
use halyard_protocol::rooms::{GraphEvents, ReceiveEvents, Source};
use ruma::{EventId, OwnedEventId, OwnedServerName, events::TimelineEventType};
use ruma_state_res::events::RoomPowerLevelsIntField;

use crate::{
    EventNo, Graph, Node,
    pdu::Pdu,
    storage::{State, States, Verdict},
};

/// Besides the tips. An event that cites only older ones inherits their state as it was.
pub(crate) const MAX_EVENTS_AMENDED: EventNo = 2000;

impl Node {
    /// For an event in a state. No other that is out of band gets there.
    pub(crate) fn stands_in(&self) -> bool {
        self.verdict == Verdict::OutOfBand
    }
}

impl Graph<'_> {
    /// Has `guards` stand in, from the join that `request` has just brought.
    pub fn guard_join(&mut self, request: &ReceiveEvents, guards: &[SignedEvent]) -> Result<()> {
        let join = request.events.first().filter(|_| !guards.is_empty());
        let Some(join) = join.and_then(|join| self.number(&join.id)) else { return Ok(()) };
        let guards = Vec::from_iter(guards.iter().filter_map(|event| self.stand_in(event)));
        self.amend_since(join, &guards)
    }

    fn stand_in(&mut self, event: &SignedEvent) -> Option<Arc<Node>> {
        let mut pdu = Pdu::check(event, self.room, &self.rules).ok()?;
        let known = pdu.key().and_then(|key| self.at_key(self.current_at_start, &key));
        if let Some(known) = known.filter(|known| loosens(&known.pdu, &pdu)) {
            return Some(known);
        }
        // No redaction reaches a stand-in, so it must have no text to take back.
        if pdu.membership.is_some() {
            pdu = pdu.pruned(&self.rules);
        }
        let auth = Vec::from_iter(pdu.fields.auth_events.iter().filter_map(|id| self.find(id)));
        let node = Node { verdict: Verdict::OutOfBand, ..Self::unstored(Arc::new(pdu), &auth) };
        // Resolution cannot rank an event that does not lead to the create event.
        let has_create = self.rules.authorization.room_create_event_id_as_room_id
            || node.auth.contains(&self.head.create?);
        let may_ban = || self.cites_power(&node, RoomPowerLevelsIntField::Ban);
        if !has_create || node.pdu.membership.is_some() && !may_ban() {
            return None;
        }
        Some(
            self.number(&event.id)
                .map(|no| self.node(no))
                .unwrap_or_else(|| self.place(node, None)),
        )
    }

    /// The `waiting` events that a joining server needs beside current state. Those that our join
    /// `lacked` are state, unless their keys have been set.
    pub fn omitted_for_peers(
        &self,
        waiting: &[Json],
        lacked: impl Fn(&EventId) -> bool,
    ) -> GraphEvents {
        let (mut events, mut auth_chain, mut cited) = (Vec::new(), Vec::new(), Vec::new());
        for pdu in waiting.iter().filter_map(|pdu| self.identified(pdu)) {
            if self.holds(pdu.id(), false) {
                continue;
            }
            cited.extend(pdu.fields.auth_events.iter().filter_map(|id| Some(self.find(id)?.no)));
            let is_unset =
                pdu.key().is_some_and(|key| self.at_key(self.head.current, &key).is_none());
            let list = if is_unset && lacked(pdu.id()) { &mut events } else { &mut auth_chain };
            let is_redacted = self.awaits_redaction(&pdu);
            list.push(if is_redacted { pdu.pruned(&self.rules).signed } else { pdu.signed });
        }
        let mut seen = HashSet::new();
        while let Some(no) = cited.pop() {
            if seen.insert(no) {
                let event = self.node(no);
                cited.extend(&event.auth);
                auth_chain.push(self.for_peers(&self.readable(&event)));
            }
        }
        GraphEvents { events, auth_chain }
    }

    /// The other servers that have a member by those of the `waiting` events which our state `lacks`.
    pub fn joining_servers(
        &self,
        waiting: &[Json],
        lacks: impl Fn(&EventId) -> bool,
    ) -> BTreeSet<OwnedServerName> {
        let members = waiting.iter().filter(|pdu| pdu.as_str().contains(MEMBER));
        let events = members.filter_map(|pdu| self.identified(pdu));
        let joins = events.filter(|it| it.membership == Some(Membership::Join));
        let joins = joins.filter(|it| lacks(it.id()) && !self.is_local(&it.fields.sender));
        let servers = joins.map(|join| join.fields.sender.server_name().to_owned());
        servers.filter(|server| self.admit(server).is_ok()).collect()
    }

    pub(crate) fn identified(&self, pdu: &Json) -> Option<Pdu> {
        Pdu::parse(named(&pdu.parse().ok()?, &self.rules).ok()?).ok()
    }

    /// Takes these events of `request`, each with the join whose state lacks it, and returns those
    /// that are now dealt with. The others lack an auth event.
    pub fn restore_omitted<'r>(
        &mut self,
        request: &ReceiveEvents,
        omitted: &'r [(OwnedEventId, OwnedEventId)],
    ) -> Result<Vec<&'r EventId>> {
        if omitted.is_empty() {
            return Ok(Vec::new());
        }
        self.receive(&with_auth_chains(
            request,
            omitted.iter().map(|(id, _)| id.clone()).collect(),
        ))?;
        let (mut by_join, mut taken) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for (id, join) in omitted {
            if let (Some(event), Some(join)) = (self.find(id), self.number(join)) {
                taken.push(&**id);
                by_join.entry(join).or_default().extend((!event.is_rejected()).then_some(event));
            }
        }
        by_join.into_iter().try_for_each(|(join, events)| self.amend_since(join, &events))?;
        Ok(taken)
    }

    fn amend_since(&mut self, join: EventNo, omitted: &[Arc<Node>]) -> Result<()> {
        let last = self.head.last_event;
        // What has just come as outliers has no state, and does not count.
        let oldest = join.max(self.last_event_at_start.saturating_sub(MAX_EVENTS_AMENDED));
        let tips = self.head.tips.range(join..).map(|(tip, _)| *tip);
        let (mut amended, join_depth) = (HashMap::new(), self.node(join).pdu.fields.depth);
        self.resolutions.unsettled = true;
        for no in BTreeSet::from_iter((oldest..=last).chain(tips)) {
            let event = self.node(no);
            let is_before_join = event.pdu.fields.depth < join_depth && self.is_past(&event);
            let Some(states) = event.states.filter(|_| !is_before_join) else { continue };
            let mut both = [states.before, states.after];
            for state in &mut both {
                if !amended.contains_key(state) {
                    amended.insert(*state, self.with_omitted(*state, join, omitted)?);
                }
                *state = amended[state];
            }
            let [before, after] = both;
            if both != [states.before, states.after] {
                self.head.tips.entry(no).and_modify(|state| *state = after);
                if self.restate(&event, States { before, after }) {
                    self.restated.insert(no);
                }
            }
        }
        self.settle()
    }

    /// A key that was set since the join stays. One that we kept from an earlier stay is contested,
    /// and so is a membership, unless it follows from the omitted one.
    fn with_omitted(
        &mut self,
        state: State,
        join: EventNo,
        omitted: &[Arc<Node>],
    ) -> Result<State> {
        let (mut certain, mut contested) = (Vec::new(), Vec::new());
        for (event, slot) in omitted.iter().filter_map(|event| Some((event, event.slot?))) {
            let held = self.forest.get(state, slot);
            let stood_in = self.node_if(held).is_some_and(|it| it.id() == event.id());
            let mut known =
                self.node_if(held).into_iter().flat_map(|it| self.memberships_up_to(it));
            if !stood_in && known.any(|earlier| earlier.id() == event.id()) {
                continue;
            }
            if held == 0 || stood_in || held > join && event.pdu.membership == Some(Membership::Ban)
            {
                certain.push((slot, event.no));
            } else if held < join || event.pdu.membership.is_some() {
                contested.push((slot, event.no));
            }
        }
        let filled = self.forest.with(state, certain);
        let rival = self.forest.with(filled, contested);
        self.resolve([filled, rival])
    }
}

/// Whether an unchecked setting may guard less than the one that we knew, which then stands in for it.
fn loosens(known: &Pdu, unchecked: &Pdu) -> bool {
    let visibility =
        |pdu: &Pdu| -> Visibility { pdu.content_field("history_visibility").unwrap_or_default() };
    match *known.fields.kind {
        TimelineEventType::RoomEncryption => true,
        TimelineEventType::RoomHistoryVisibility => visibility(unchecked) < visibility(known),
        _ => false,
    }
}

/// Some of a request's events as outliers, with as much of their auth chains as it holds.
pub(crate) fn with_auth_chains(
    request: &ReceiveEvents,
    mut wanted: Vec<OwnedEventId>,
) -> ReceiveEvents {
    let all = request.events.iter().chain(&request.outliers);
    let mut all: HashMap<_, _> = all.map(|event| (&event.id, event)).collect();
    let mut outliers = Vec::new();
    while let Some(id) = wanted.pop() {
        if let Some(event) = all.remove(&id) {
            wanted
                .extend(Pdu::parse(event.clone()).into_iter().flat_map(|it| it.fields.auth_events));
            outliers.push(event.clone());
        }
    }
    let (room, events, state_before) = (request.room.clone(), Vec::new(), Vec::new());
    ReceiveEvents { room, events, outliers, state_before, source: Source::Transaction }
}
