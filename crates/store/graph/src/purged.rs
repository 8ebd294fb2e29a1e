//! A purged message keeps its node, with only what a redaction would leave.
//!
//! Its place and state let a late branch merge. And since we still hold it, no other server is
//! asked for it, and a copy that comes anyway changes nothing.
//!
//! State loses its text only when all of its room goes. It is then *blank* until a join brings it again,
//! or it is current while we have a member.

use std::sync::Arc;

use halyard_model::{Membership, SignedEvent};
use ruma::{OwnedEventId, OwnedUserId, UserId, room_version_rules::RoomVersionRules};

use crate::{EventNo, Graph, Node, graph::CREATE, redaction::RULES, status::Verdict};

impl Node {
    /// It counts as its own redaction, so that nothing gives it its content back.
    pub fn purged(&self, rules: &RoomVersionRules) -> Arc<Self> {
        let pdu = match rules.redaction.content_field_redacts {
            true => self.pdu.pruned(rules),
            false => self.pdu.without_reason(rules),
        };
        Arc::new(Self { pdu: Arc::new(pdu), redacted_by: Some(self.no), ..self.clone() })
    }

    pub fn is_purged(&self) -> bool {
        self.redacted_by == Some(self.no) && !self.is_state()
    }

    /// Whether it is a message with its content, which no review has yet to judge or list.
    pub fn may_be_purged(&self) -> bool {
        !(self.is_state() || self.is_purged() || self.is_waiting())
            && self.verdict != Verdict::Cleared
    }

    pub(crate) fn is_blank(&self) -> bool {
        self.redacted_by == Some(self.no) && self.is_state()
    }

    /// Whether it is state that has text to lose, and guards the room no less without it.
    pub fn may_be_blanked(&self, rules: &RoomVersionRules) -> bool {
        self.is_state()
            && self.redacted_by.is_none()
            && self.slot != Some(CREATE)
            && !RULES.contains(&self.pdu.fields.kind.as_str())
            && self.pdu.remains(rules).fields.content.get() != self.pdu.fields.content.get()
    }

    pub fn is_from_outside(&self) -> bool {
        self.verdict == Verdict::OutOfBand
    }

    pub fn is_from(&self, user: &UserId) -> bool {
        self.pdu.fields.sender == user
    }

    pub fn parents(&self) -> &[OwnedEventId] {
        &self.pdu.fields.prev_events
    }

    /// By its author's clock.
    pub fn written_ms(&self) -> u64 {
        self.pdu.moment().origin_server_ts
    }
}

impl Graph<'_> {
    pub fn blank_if(&mut self, event: EventNo, is_due: impl Fn(&Node) -> bool) {
        let event = self.node(event);
        if event.may_be_blanked(&self.rules) && is_due(&event) {
            self.erase(&event, &event);
        }
    }

    /// For a copy that a server without our history would take.
    pub(crate) fn fill_blank(&mut self, copy: &SignedEvent) {
        if let Some(held) = self.find(&copy.id).filter(|held| held.is_blank()) {
            self.make_whole(&held, copy);
        }
    }

    /// Up to `limit` of our users who can leave the room, in an order in which all of them can: an
    /// invite or a knock is ended here only while someone is joined.
    pub fn next_to_leave(&self, limit: usize) -> Vec<OwnedUserId> {
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let (mut pending, mut joined) = (Vec::new(), Vec::new());
        for event in slots.filter_map(|slot| self.at_slot(self.head.current, slot)) {
            let user = event.pdu.member().map(OwnedUserId::from);
            match event.pdu.membership {
                Some(Membership::Invite | Membership::Knock) => pending.extend(user),
                Some(Membership::Join) => joined.extend(user),
                _ => {}
            }
        }
        pending.retain(|_| !joined.is_empty());
        pending.into_iter().chain(joined).take(limit).collect()
    }
}
