//! Tells a redaction that its sender's demotion or removal has overtaken from one that is dated back.
//!
//! An id is a hash, so a change that descends from a redaction proves that the redaction came first.

use std::collections::{HashMap, HashSet, VecDeque};

use halyard_model::StateKey;
use ruma::{OwnedEventId, events::TimelineEventType};
use ruma_state_res::Event;

use super::Intake;
use crate::{
    EventNo, Graph, Node, SlotNo, batch::Batch, doubt::MAX_CHANGES_SEARCHED, graph::POWER_LEVELS,
    storage::State,
};

const MAX_ANCESTORS: usize = 2000;
const MAX_CHANGES_TRACED: usize = 16;

/// The nearest ancestors of the changes that one request has asked about.
pub(super) type Ancestry = HashMap<EventNo, HashSet<OwnedEventId>>;

impl Graph<'_> {
    /// The state in which a redaction's sender must still have the power.
    pub(super) fn state_for_power(&self, event: &Node, intake: &mut Intake) -> State {
        let is_first = self.is_late_redaction(event)
            && self.precedes_change(event, POWER_LEVELS, intake) == Some(true);
        event.states.filter(|_| is_first).map_or(intake.present, |states| states.before)
    }

    /// Whether it is a redaction that precedes all that has become of its sender's power and membership.
    pub(super) fn is_overtaken_redaction(&self, event: &Node, intake: &mut Intake) -> bool {
        if !self.is_late_redaction(event) {
            return false;
        }
        let Some(member) = self.slot(&StateKey::member(event.sender())) else { return false };
        let orders = [POWER_LEVELS, member].map(|slot| self.precedes_change(event, slot, intake));
        orders.contains(&Some(true)) && !orders.contains(&Some(false))
    }

    fn is_late_redaction(&self, event: &Node) -> bool {
        event.pdu.fields.kind == TimelineEventType::RoomRedaction
            && !event.is_state()
            && self.marks(event.id()).late
    }

    /// Whether `event` is an ancestor of the first change, on the way to the present, of the value that it
    /// cites for `slot`. `None` if there has been none.
    fn precedes_change(&self, event: &Node, slot: SlotNo, intake: &mut Intake) -> Option<bool> {
        let now = self.at_slot(intake.present, slot).filter(|it| !event.auth.contains(&it.no))?;
        let replaces_cited =
            |it: &Node| self.replaced_membership(it).is_some_and(|it| event.auth.contains(&it.no));
        let mut changes = self.memberships_up_to(now).take(MAX_CHANGES_SEARCHED);
        // A stand-in is unchecked, and so proves nothing.
        let change = changes.find(|it| replaces_cited(it)).filter(|it| !it.stands_in());
        let Intake { ancestry, batch, .. } = intake;
        let change = change
            .filter(|it| ancestry.len() < MAX_CHANGES_TRACED || ancestry.contains_key(&it.no));
        Some(change.is_some_and(|change| {
            let ancestors = || self.nearest_ancestors(&change, batch);
            ancestry.entry(change.no).or_insert_with(ancestors).contains(event.id())
        }))
    }

    fn nearest_ancestors(&self, event: &Node, batch: &Batch) -> HashSet<OwnedEventId> {
        let mut seen = HashSet::new();
        let mut pending = VecDeque::from(event.pdu.fields.prev_events.clone());
        while seen.len() < MAX_ANCESTORS
            && let Some(id) = pending.pop_front()
        {
            if seen.insert(id.clone()) {
                let arriving = batch.get(&id).map(|it| it.pdu.clone());
                let pdu = arriving.or_else(|| Some(self.find(&id)?.pdu.clone()));
                pending.extend(pdu.iter().flat_map(|it| it.fields.prev_events.iter().cloned()));
            }
        }
        seen
    }
}
