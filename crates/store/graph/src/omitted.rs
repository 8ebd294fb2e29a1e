//! Puts back the state that a join had to do without, because a signer's key could not be had.
//!
//! The states since the join become what they would have been with it. Resolution would not do: it
//! would judge an old event by today's rules, and so lose a member who joined while a room was public.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use halyard_model::{Membership, Result};
use halyard_protocol::rooms::{ReceiveEvents, Source};
use ruma::{EventId, OwnedEventId};

use crate::{
    EventNo, Graph, Node,
    pdu::Pdu,
    storage::{State, States},
};

/// Besides the tips. An event that cites only older ones inherits their state as it was.
pub(crate) const MAX_EVENTS_AMENDED: EventNo = 2000;

impl Graph<'_> {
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
        let mut amended = HashMap::new();
        self.resolutions.unsettled = true;
        for no in BTreeSet::from_iter((oldest..=last).chain(tips)) {
            let event = self.node(no);
            let Some(states) = event.states.filter(|_| !self.is_past(&event)) else { continue };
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
                self.store(Node { states: Some(States { before, after }), ..(*event).clone() });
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
            let mut known =
                self.node_if(held).into_iter().flat_map(|it| self.memberships_up_to(it));
            if known.any(|earlier| earlier.no == event.no) {
                continue;
            }
            if held == 0 || held > join && event.pdu.membership == Some(Membership::Ban) {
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
