//! What a server that came back through us has missed although its authors sent it.
//!
//! A server refuses events while it is out of the room. If their state had it in from an earlier
//! stay, and we did not have them when it rejoined, only we can tell that it lacks them.

use halyard_model::{SignedEvent, Visibility};
use ruma::EventId;

use crate::{EventNo, Graph, doubt::MAX_CHANGES_SEARCHED, local::MAX_PARENTS};

impl Graph<'_> {
    /// The tips after `known` that have the server of `join` in the room, but not by that join.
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
        let sealed = self.last_sealed(&members);
        let missed = tips
            .into_iter()
            .filter(|(tip, state)| **tip > sealed && is_in(**state) && is_in(self.head.current));
        let missed = missed.map(|(tip, _)| self.node(*tip));
        let missed = missed.filter(|tip| tip.pdu.fields.sender.server_name() != server);
        missed.map(|tip| self.as_seen_by(&tip, &members)).collect()
    }
}
