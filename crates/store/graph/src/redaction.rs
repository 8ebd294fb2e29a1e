//! Decides which redactions take effect, whichever of redaction and target comes first.
//!
//! The auth rules let any member send one. It [counts] only if its sender shares a server with the
//! target's sender, or has the power to redact by its auth events and at its own place. Clients obey
//! every redaction that they see, so the others are withheld.
//!
//! A redaction that crossed its sender's fall looks like one that was dated back afterwards. So:
//!
//! | When it comes, its sender | It can erase |
//! |---|---|
//! | Has lost the power | What was written before that loss, but for the [rules of the room](RULES) |
//! | Is out of the room, so that it soft-fails | Their own messages. Its reason is never shown |
//!
//! [counts]: https://spec.matrix.org/latest/rooms/v11/#handling-redactions

use std::sync::Arc;

use halyard_identity::Object;
use halyard_model::{Error, Result};
use ruma::{EventId, UserId};
use ruma_state_res::{Event, events::RoomPowerLevelsIntField::Redact};
use rustc_hash::FxHashSet;
use serde_json::json;

use crate::{
    EventNo, Graph, Node,
    change::{Placement, Shown},
    graph::{CREATE, POWER_LEVELS},
    pdu::Pdu,
    status::Verdict,
    storage::State,
};

/// How many redactions may wait for one absent event.
const MAX_WAITING: usize = 16;
/// State that guards less once it is redacted.
pub(crate) const RULES: [&str; 4] =
    ["m.room.power_levels", "m.room.server_acl", "m.room.encryption", "m.room.third_party_invite"];

impl Graph<'_> {
    /// Our own users are held to more than the spec asks: without power, only their own events.
    pub(crate) fn check_local_redaction(&self, redaction: &Node, before: State) -> Result<()> {
        let target = redaction.pdu.redacts(&self.rules);
        let target =
            target.ok_or_else(|| Error::bad_json("a redaction must name an event in `redacts`"))?;
        let target =
            self.find(&target).ok_or_else(|| Error::not_found("the room has no such event"))?;
        if target.slot == Some(CREATE) {
            Err(Error::forbidden("the create event cannot be redacted"))
        } else if target.sender() == redaction.sender()
            || [before, self.head.current]
                .iter()
                .all(|it| self.has_power(*it, redaction.sender(), Redact))
        {
            Ok(())
        } else {
            Err(Error::forbidden("you lack the power to redact other users' events"))
        }
    }

    /// Erases an event whose redaction a restore has lost, when nobody may send another. Other servers
    /// have the first. So this one cites nothing, counts as rejected, and goes nowhere.
    pub fn erase_again(&mut self, id: &EventId, sender: &UserId, now_ms: u64) -> Result<()> {
        let target = self.find(id).ok_or_else(|| Error::not_found("the room has no such event"))?;
        let fields = json!({
            "auth_events": [],
            "content": {"redacts": id},
            "depth": 1,
            "origin_server_ts": now_ms,
            "prev_events": [],
            "redacts": id,
            "room_id": self.room,
            "sender": sender,
            "type": "m.room.redaction",
        });
        let event =
            self.server.identity.hash_event(Object::parse(&fields.to_string())?, &self.rules)?;
        let mut node = Self::unstored(Arc::new(Pdu::parse(event).map_err(Error::bad_json)?), &[]);
        node.verdict = Verdict::Rejected("it stands for a redaction that was lost".into());
        self.assign_number(&mut node);
        let node = self.store(node);
        self.erase(&target, &node);
        Ok(())
    }

    /// Acts on an accepted event if it is a redaction. Returns whether clients may see the event.
    pub(crate) fn apply_redaction(&mut self, event: &Node, current: State) -> bool {
        let Some(id) = event.pdu.redacts(&self.rules) else {
            // Clients would take a target from where this room version has none.
            return event.pdu.fields.kind != ruma::events::TimelineEventType::RoomRedaction;
        };
        if self.redacts_with_power(event) && !self.has_power(current, event.sender(), Redact) {
            self.add_caveat(event.id(), |caveats| caveats.is_powerless = true);
        }
        if let Some(target) = self.find(&id) {
            return self.redact(&target, event);
        }
        if let Some(out_of_band) = self.number(&id) {
            self.redact(&self.node(out_of_band), event);
        }
        let has_power = self.redacts_with_power(event);
        self.await_target(&id, event, has_power);
        has_power
    }

    fn await_target(&mut self, target: &EventId, redaction: &Node, has_power: bool) {
        self.mark(target, |marks| {
            if has_power {
                marks.redactions.truncate(MAX_WAITING - 1);
                marks.redactions.insert(0, redaction.no);
            } else if marks.redactions.len() < MAX_WAITING {
                marks.redactions.push(redaction.no);
            }
        });
    }

    /// Someone who takes a message back while being removed could not do so again.
    pub(crate) fn apply_soft_failed_redaction(&mut self, event: &Node) {
        let Some(id) = event.pdu.redacts(&self.rules) else { return };
        match self.find(&id) {
            Some(target) => _ = self.redact(&target, event),
            None => self.await_target(&id, event, false),
        }
    }

    /// Tells devices of the soft-failed redactions that have erased a message which they may hold. That
    /// says nothing of those redactions' ancestors, which anyone outside the room can choose.
    pub(crate) fn sync_soft_failed_redactions(&mut self) {
        let earlier = self.redacted.iter().filter(|no| **no <= self.last_event_at_start);
        let causes = earlier.filter_map(|no| self.node(*no).redacted_by);
        let failed = causes.filter(|no| self.node(*no).verdict == Verdict::SoftFailed);
        let failed = FxHashSet::from_iter(failed);
        for Placement { shown, .. } in
            self.placed.iter_mut().filter(|it| failed.contains(&it.event))
        {
            *shown = Shown::Live;
        }
    }

    /// Returns the redactions that were withheld, and that clients may now see.
    pub(crate) fn apply_earlier_redactions(&mut self, target: &Node) -> Vec<Arc<Node>> {
        let mut waiting = Vec::new();
        self.mark(target.id(), |marks| waiting = std::mem::take(&mut marks.redactions));
        let mut released = Vec::new();
        for redaction in waiting {
            let redaction = self.node(redaction);
            if self.redact(&self.node(target.no), &redaction)
                && redaction.verdict == Verdict::Accepted
                && !self.redacts_with_power(&redaction)
            {
                released.push(redaction);
            }
        }
        released
    }

    /// The event as it may now be shown to anyone.
    pub(crate) fn readable(&self, event: &Node) -> Arc<Pdu> {
        match event.redacted_by {
            Some(_) => Arc::new(event.pdu.pruned(&self.rules)),
            None => event.pdu.clone(),
        }
    }

    /// Whether it may erase any event.
    fn redacts_with_power(&self, redaction: &Node) -> bool {
        self.had_power(redaction) && !self.caveats(redaction.id()).is_powerless
    }

    fn had_power(&self, redaction: &Node) -> bool {
        redaction
            .states
            .is_some_and(|states| self.has_power(states.before, redaction.sender(), Redact))
            && self.cites_power(redaction, Redact)
    }

    /// Whether the target cites power levels that had taken the power from the redaction's sender. A
    /// redaction names its target by a hash, so it was then written after that too.
    fn follows_demotion(&self, target: &Pdu, redaction: &Node) -> bool {
        let auth = Vec::from_iter(target.fields.auth_events.iter().filter_map(|id| self.find(id)));
        let is_levels = |it: &Arc<Node>| it.slot == Some(POWER_LEVELS);
        let Some(levels) = auth.iter().find(|it| is_levels(it)) else { return false };
        let cited = redaction.auth.iter().map(|no| self.node(*no)).find(is_levels);
        let earlier = cited.into_iter().flat_map(|it| self.memberships_up_to(it));
        !self.has_power_among(&auth, redaction.sender(), Redact)
            && earlier.take_while(|it| it.no >= levels.no).all(|it| it.no != levels.no)
    }

    fn may_redact(&self, target: &Pdu, redaction: &Node) -> bool {
        if redaction.verdict == Verdict::SoftFailed {
            return is_own_message(target, redaction);
        }
        target.fields.sender.server_name() == redaction.sender().server_name()
            || self.redacts_with_power(redaction)
            || self.had_power(redaction)
                && !RULES.contains(&target.fields.kind.as_str())
                && !self.follows_demotion(target, redaction)
    }

    /// Returns whether the redaction is authorised.
    fn redact(&mut self, target: &Node, redaction: &Node) -> bool {
        if target.slot == Some(CREATE) || !self.may_redact(&target.pdu, redaction) {
            return false;
        }
        self.erase(target, redaction);
        true
    }

    pub(crate) fn erase(&mut self, target: &Node, redaction: &Node) {
        if target.redacted_by.is_none() || target.is_blank() && redaction.no != target.no {
            self.redacted.push(target.no);
            // A redaction is quoted, with its reason, in the event that it redacted.
            let quoting = target.pdu.redacts(&self.rules).and_then(|id| self.find(&id));
            let quoting = quoting.filter(|event| event.redacted_by == Some(target.no));
            self.redacted.extend(quoting.map(|event| event.no));
            self.store(Node { redacted_by: Some(redaction.no), ..target.clone() });
            self.keep_only_remains(target.no);
        }
    }

    /// For a redacted event. Of state, a little more remains than is ever read out.
    pub fn keep_only_remains(&mut self, event: EventNo) {
        let event = self.node(event);
        self.store(Node { pdu: Arc::new(event.pdu.remains(&self.rules)), ..Node::clone(&event) });
    }
}

impl Node {
    pub fn is_redacted_state(&self) -> bool {
        self.redacted_by.is_some() && self.is_state()
    }
}

fn is_own_message(target: &Pdu, redaction: &Node) -> bool {
    target.fields.sender == redaction.sender() && target.fields.state_key.is_none()
}
