//! Marks the events that must not be shown live, because a descendant of theirs has been shown,
//! and records those that are missing.
//!
//! Having been fetched is no evidence of that: any server can make us fetch an honest event.

use std::{cell::OnceCell, collections::HashSet, sync::Arc};

use ruma::{EventId, OwnedEventId, events::TimelineEventType};

use crate::{
    EventNo, Graph, Marks, Node,
    batch::{Arrival, Batch},
    change::Shown,
    contested::is_empty_event,
    past::JoinedAt,
};

impl Graph<'_> {
    /// Finds the late arrivals. The outliers that came with our join have no marks, and are known by
    /// being in current state or less deep than that join.
    pub(super) fn mark_late_arrivals(&mut self, batch: &Batch, joined_at: &OnceCell<JoinedAt>) {
        for Arrival { pdu, .. } in &batch.arrivals {
            let is_old = |outlier: Arc<Node>| {
                self.is_current(&outlier) || self.precedes_our_join(&outlier, joined_at)
            };
            if self.find(pdu.id()).is_some_and(is_old) {
                self.mark(pdu.id(), |marks| marks.late = true);
            }
            if let Marks { late: true, precedes, .. } = self.marks(pdu.id()) {
                self.mark_late(pdu.references().cloned().collect(), precedes, Some(batch));
            }
        }
    }

    /// What was written before our join is no news, unless news that comes with it builds on it.
    pub(super) fn keep_replays_from_sync(&mut self, joined_at: &OnceCell<JoinedAt>) {
        let mut built_on = HashSet::new();
        for index in (0..self.placed.len()).rev() {
            let event = self.node(self.placed[index].event);
            let is_live = self.placed[index].shown == Shown::Live;
            let is_replay =
                || self.is_past(&event) && self.was_written_before_our_join(&event, joined_at);
            if built_on.contains(event.id()) || is_live && !is_replay() {
                built_on.extend(event.pdu.references().cloned());
            } else if is_live {
                self.placed[index].shown = Shown::Late(None);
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

    /// Marks these and all that they reference, through every event that may not be in the timeline.
    /// Returns the missing parents that nothing had led to before.
    pub(super) fn mark_late(
        &mut self,
        mut pending: Vec<OwnedEventId>,
        precedes: Option<EventNo>,
        batch: Option<&Batch>,
    ) -> Vec<OwnedEventId> {
        let mut missing = Vec::new();
        while let Some(id) = pending.pop() {
            let held = self.find(&id);
            if held.as_ref().is_some_and(|held| !may_be_hidden(held)) {
                continue;
            }
            let mut is_new = false;
            let has_changed = self.mark(&id, |marks| {
                is_new = !std::mem::replace(&mut marks.late, true);
                marks.precedes = marks.precedes.into_iter().chain(precedes).min();
            });
            if has_changed {
                match (held, batch.and_then(|batch| batch.get(&id))) {
                    (Some(held), _) => pending.extend(self.ancestors_of(&held)),
                    (None, Some(arrival)) => pending.extend(arrival.pdu.references().cloned()),
                    (None, None) => {}
                }
                if is_new && !self.caveats(&id).orphans.is_empty() {
                    missing.push(id);
                }
            }
        }
        missing
    }

    /// What a late event goes before: its earliest shown descendant if known, or else our join.
    pub(crate) fn shown_after(&self, descendant: Option<EventNo>) -> Option<Arc<Node>> {
        descendant.map(|it| self.node(it)).or_else(|| self.entry())
    }

    /// Does for a local event what `show` does for another server's.
    pub(crate) fn follow_hidden_parents(&mut self, event: &Node, parents: &[Arc<Node>]) {
        let hidden = parents.iter().filter(|parent| may_be_hidden(parent));
        let hidden = hidden.map(|parent| parent.id().clone()).collect();
        let missing = self.mark_late(hidden, Some(event.no), None);
        self.passes_gap |= !missing.is_empty();
        self.note_missing(missing, event.id());
    }

    /// Records that these parents belong before the commit of the event `listed`.
    pub(super) fn note_missing(&mut self, parents: Vec<OwnedEventId>, listed: &OwnedEventId) {
        for parent in parents.into_iter().filter(|id| id.as_str().len() <= ruma::ID_MAX_BYTES) {
            self.missing.entry(parent).or_insert_with(|| Some(listed.clone()));
        }
    }

    /// The parents of an event that have no place in the graph.
    pub fn missing_parents(&self, id: &EventId) -> Vec<OwnedEventId> {
        let mut parents =
            self.find(id).map_or_else(Vec::new, |it| it.pdu.fields.prev_events.clone());
        parents.retain(|parent| self.state_after(parent).is_none());
        parents
    }
}

/// A redaction is withheld although it is accepted, unless it is known to be authorised.
fn may_be_hidden(event: &Node) -> bool {
    !event.is_established()
        || event.pdu.fields.kind == TimelineEventType::RoomRedaction
        || is_empty_event(event)
}
