//! What a server that came back through us has missed although its authors sent it.
//!
//! A server refuses events while it is out of the room. If their state had it in from an earlier
//! stay, and we did not have them when it rejoined, only we can tell that it lacks them.

use std::collections::BTreeSet;

use halyard_model::{SignedEvent, Visibility};
use ruma::EventId;

use crate::{EventNo, Graph, doubt::MAX_CHANGES_SEARCHED, local::MAX_PARENTS};

const MAX_SIDE_EVENTS: usize = 200;

impl Graph<'_> {
    /// The tips after `known` that have the server of `join` in the room, but not by that join. Their
    /// ancestors that reached us since the join go first, since the server fetches none from before it.
    pub fn new_tips_from_earlier_stay(&self, join: &EventId, known: EventNo) -> Vec<SignedEvent> {
        let Some(join) = self.find(join) else { return Vec::new() };
        let lacks_join = |state| {
            let held = join.slot.and_then(|slot| self.at_slot(state, slot));
            let earlier = held.into_iter().flat_map(|it| self.memberships_up_to(it));
            earlier.take(MAX_CHANGES_SEARCHED).all(|earlier| earlier.no != join.no)
        };
        let tips = self.head.tips.range(known + 1..).rev().take(MAX_PARENTS);
        let tips = Vec::from_iter(tips.filter(|(_, state)| lacks_join(**state)));
        let server = join.pdu.fields.sender.server_name();
        if tips.is_empty() || self.admit(server).is_err() {
            return Vec::new();
        }
        let members = self.storage.member_slots(server);
        let is_in = |state| self.has_member(state, &members, Visibility::Joined);
        let tips = tips.into_iter().filter(|(_, state)| is_in(**state) && is_in(self.head.current));
        let (mut pending, mut side) = (BTreeSet::from_iter(tips.map(|(tip, _)| *tip)), Vec::new());
        let oldest = join.no.max(self.last_sealed(&members));
        let mut seen = pending.clone();
        while side.len() < MAX_SIDE_EVENTS
            && let Some(event) = pending.pop_last().filter(|no| *no > oldest)
        {
            let event = self.node(event);
            let parents = event.pdu.fields.prev_events.iter().filter_map(|id| self.find(id));
            let parents = parents.filter(|it| it.states.is_some() && seen.insert(it.no));
            pending.extend(parents.map(|parent| parent.no));
            side.push(event);
        }
        side.retain(|it| !it.is_rejected() && it.pdu.fields.sender.server_name() != server);
        side.iter().rev().map(|event| self.as_seen_by(event, &members)).collect()
    }
}
