//! Marks the events that must not be shown live, because a descendant of theirs has been shown.
//!
//! Having been fetched is no evidence of that: any server can make us fetch an honest event.

use std::{cell::OnceCell, sync::Arc};

use ruma::OwnedEventId;

use crate::{
    EventNo, Graph, Marks, Node,
    batch::{Arrival, Batch},
};

impl Graph<'_> {
    /// Finds the late arrivals. The outliers that came with our join have no marks, and are known by
    /// being in current state or less deep than that join.
    pub(super) fn mark_late_arrivals(&mut self, batch: &Batch, joined_at: &OnceCell<u64>) {
        for Arrival { pdu, .. } in &batch.arrivals {
            let is_old = |outlier: Arc<Node>| {
                self.is_current(&outlier) || self.precedes_our_join(&outlier, joined_at)
            };
            if self.find(pdu.id()).is_some_and(is_old) {
                self.mark(pdu.id(), |marks| marks.late = true);
            }
            if let Marks { late: true, precedes, .. } = self.marks(pdu.id()) {
                self.mark_late(pdu.references().cloned().collect(), precedes, batch);
            }
        }
    }

    /// What an event references, and what a state claimed for it adds to current state. A state of
    /// the past is left out, since it may differ in every key.
    pub(super) fn ancestors_of(&self, event: &Node) -> Vec<OwnedEventId> {
        let mut ancestors = Vec::from_iter(event.pdu.references().cloned());
        let is_news_on_claim = || {
            let caveats = self.caveats(event.id());
            caveats.is_on_claim && !caveats.is_past
        };
        if let Some(states) = event.states.filter(|it| it.before != self.head.current)
            && is_news_on_claim()
        {
            let changes = self.forest.diff(self.head.current, states.before).into_iter();
            ancestors.extend(changes.filter_map(|slot| Some(self.node_if(slot.new)?.id().clone())));
        }
        ancestors
    }

    /// Marks these and all that they reference, through every event that is not in the timeline.
    pub(super) fn mark_late(
        &mut self,
        mut pending: Vec<OwnedEventId>,
        precedes: Option<EventNo>,
        batch: &Batch,
    ) {
        let note = |marks: &mut Marks| {
            marks.late = true;
            marks.precedes = marks.precedes.into_iter().chain(precedes).min();
        };
        while let Some(id) = pending.pop() {
            let held = self.find(&id);
            if !held.as_ref().is_some_and(|held| held.is_established()) && self.mark(&id, note) {
                match (held, batch.get(&id)) {
                    (Some(held), _) => pending.extend(self.ancestors_of(&held)),
                    (None, Some(arrival)) => pending.extend(arrival.pdu.references().cloned()),
                    (None, None) => {}
                }
            }
        }
    }
}
