//! Marks the events that must not be shown live, because a descendant of theirs has been shown.
//!
//! Having been fetched is no evidence of that: any server can make us fetch an honest event.

use std::{cell::OnceCell, sync::Arc};

use ruma::OwnedEventId;

use crate::{
    EventNo, Graph, Marks, Node,
    batch::{Arrival, Batch},
    storage::State,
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

    /// The events of a state that current state lacks.
    pub(super) fn news_in(&self, state: State) -> Vec<OwnedEventId> {
        let changes = self.forest.diff(self.head.current, state).into_iter();
        changes.filter_map(|slot| Some(self.node_if(slot.new)?.id().clone())).collect()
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
                let arriving = || batch.get(&id).map(|arrival| &arrival.pdu);
                let event = held.as_ref().map(|held| &held.pdu).or_else(arriving);
                pending.extend(event.iter().flat_map(|event| event.references().cloned()));
            }
        }
    }
}
