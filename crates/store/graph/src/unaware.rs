//! What a server has missed because the events' authors did not know that it was in the room.
//!
//! An event goes to the servers in its own state. So whoever sees a fork bring a server in, or put
//! it out, passes on what the other side did not send it.

use halyard_model::{Json, SignedEvent, Visibility};
use ruma::{EventId, OwnedEventId, ServerName};

use crate::{Graph, local::MAX_PARENTS};

impl Graph<'_> {
    /// For a server that `join` has just brought into current state. It fetches their ancestors itself.
    pub fn tips_missed_by(&self, server: &ServerName, join: &EventId) -> Vec<SignedEvent> {
        // A join that was omitted is put into states that lacked it when their events were sent.
        let is_unplaced = self.state_after(join).is_none();
        if self.head.tips.len() == 1 && !is_unplaced || self.admit(server).is_err() {
            return Vec::new();
        }
        let members = self.storage.member_slots(server);
        let tips = self.head.tips.range(self.last_sealed(&members) + 1..).rev();
        let missed = tips.filter(|(tip, state)| {
            !self.has_member(**state, &members, Visibility::Joined)
                || is_unplaced && self.is_local(&self.node(**tip).pdu.fields.sender)
        });
        let missed = missed.take(MAX_PARENTS);
        missed.map(|(tip, _)| self.as_seen_by(&self.node(*tip), &members)).collect()
    }

    /// For a server that these member events have just put out of current state.
    pub fn removals_missed_by(&self, server: &ServerName, removals: &[OwnedEventId]) -> Vec<Json> {
        let members = self.storage.member_slots(server);
        let missed = removals.iter().filter_map(|id| self.find(id)).filter(|removal| {
            removal.pdu.fields.sender.server_name() != server
                && removal
                    .states
                    .is_some_and(|it| !self.has_member(it.before, &members, Visibility::Joined))
        });
        missed.map(|removal| self.for_peers(&self.readable(&removal)).pdu).collect()
    }
}
