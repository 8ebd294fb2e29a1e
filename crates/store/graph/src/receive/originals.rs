//! Gives an event that was passed on without its content that content back, when a whole copy comes.
//!
//! The hash proves the copy, whoever brings it. But a pruned event may have been rightly redacted, and
//! only of those since our join can we be sure that the redaction reaches us. So older state in
//! force stays, as does a redaction that has acted. What is only read does not: its author could as well have sent it whole before anyone else.

use std::sync::Arc;

use halyard_model::SignedEvent;
use halyard_protocol::rooms::Source;
use ruma::{EventId, OwnedEventId, events::TimelineEventType};

use super::Intake;
use crate::{EventNo, Graph, Node, pdu::Pdu, serve::authorises};

impl Graph<'_> {
    pub(super) fn restore_original(&mut self, copy: &SignedEvent, intake: &mut Intake) {
        let is_needed = || {
            self.head.has_local_members()
                && self.find(&copy.id).is_some_and(|it| it.is_blank() && self.is_current(&it))
        };
        if matches!(intake.source, Source::RemoteJoin(_)) || is_needed() {
            self.fill_blank(copy);
        }
        let Some(held) = self.find(&copy.id).filter(|held| self.lacks_content(held, copy)) else {
            return;
        };
        let Some(event) = self.make_whole(&held, copy) else { return };
        self.has_sent_originals |= intake.batch.is_sent;
        // Before version 11, what is left of a redaction names no target, so it was withheld.
        if event.is_established()
            && event.pdu.redacts(&self.rules) != held.pdu.redacts(&self.rules)
            && self.apply_redaction(&event, intake.present)
        {
            intake.released.push(event);
        }
    }

    /// `None` unless `copy` is the same event, with all of its content.
    pub(crate) fn make_whole(&mut self, held: &Node, copy: &SignedEvent) -> Option<Arc<Node>> {
        let whole = Pdu::check(copy, self.room, &self.rules).ok().filter(Pdu::is_whole);
        let pdu = Arc::new(whole.filter(|it| held.pdu.is_same_event(it, &self.rules))?);
        self.redacted.push(held.no);
        Some(self.store(Node { pdu, redacted_by: None, ..held.clone() }))
    }

    fn lacks_content(&self, held: &Node, copy: &SignedEvent) -> bool {
        held.no <= self.last_event_at_start
            && copy.pdu != held.pdu.signed.pdu
            && self.may_be_restored(held)
    }

    pub fn is_restorable(&self, id: &EventId) -> bool {
        self.find(id).is_some_and(|held| self.may_be_restored(&held))
    }

    fn may_be_restored(&self, held: &Node) -> bool {
        let is_since_our_join = || held.no > self.entry.or(self.storage.entry()).unwrap_or(0);
        !held.is_rejected()
            && !held.is_waiting()
            && (self.is_inert(held)
                || self.lacks_target(held)
                || is_since_our_join() && !self.is_past(held))
            && held.is_stripped()
    }

    /// A redaction that is deeper than `depth`, if it came pruned and so has not acted.
    pub fn redaction_without_target(&self, no: EventNo, depth: u64) -> Option<OwnedEventId> {
        let event = self.node(no);
        (event.pdu.fields.depth > depth && self.lacks_target(&event) && event.is_stripped())
            .then(|| event.id().clone())
    }

    fn lacks_target(&self, event: &Node) -> bool {
        event.is_established()
            && event.pdu.fields.kind == TimelineEventType::RoomRedaction
            && event.pdu.redacts(&self.rules).is_none()
    }

    /// Whether it is only read: a message, or replaced state that authorises nothing.
    pub(crate) fn is_inert(&self, event: &Node) -> bool {
        event.is_message()
            || event.is_state()
                && event.is_established()
                && !(authorises(event) || self.is_current(event))
    }
}

impl Node {
    /// Neither state nor a redaction, so it has no effect on any other event.
    pub(crate) fn is_message(&self) -> bool {
        !self.is_state() && self.pdu.fields.kind != TimelineEventType::RoomRedaction
    }

    /// It lacks its content, and we know of no redaction.
    pub(crate) fn is_stripped(&self) -> bool {
        self.redacted_by.is_none() && !self.pdu.is_whole()
    }
}
