//! Gives events their place, keeps the tips, and keeps current state the resolution of them all.
//!
//! A tip is an accepted event with no accepted descendant. A rejected or soft-failed event is never
//! one, and its parents stay tips until an accepted event cites it. No tip is dropped for any other
//! reason, except by a rejoin.

use std::{collections::HashMap, sync::Arc};

use halyard_model::Result;
use ruma::OwnedEventId;

use crate::{
    Graph, Node,
    conflict::Resolved,
    graph::CREATE,
    storage::{State, States, Verdict},
};

/// The resolutions of one turn.
#[derive(Default)]
pub(crate) struct Resolutions {
    /// By their distinct states, sorted.
    results: HashMap<Vec<State>, State>,
    /// The tips' states may have changed since `head.current` was worked out.
    pub unsettled: bool,
    /// How many states and conflicted events have been looked at.
    pub work: usize,
}

impl Graph<'_> {
    pub(crate) fn resolve(&mut self, states: impl IntoIterator<Item = State>) -> Result<State> {
        let states = distinct(states);
        let newest = states.last().copied().unwrap_or_default();
        Ok(self.resolve_near(states, newest)?.0)
    }

    /// Brings `head.current` up to date with the tips.
    pub(crate) fn settle(&mut self) -> Result<()> {
        if self.resolutions.unsettled {
            self.resolutions.work += self.head.tips.len();
            let states = distinct(self.head.tips.values().copied());
            (self.head.current, self.head.last_resolved) =
                self.resolve_near(states, self.head.current)?;
            self.resolutions.unsettled = false;
        }
        Ok(())
    }

    fn resolve_near(
        &mut self,
        states: Vec<State>,
        near: State,
    ) -> Result<(State, Option<Resolved>)> {
        if states.len() < 2 {
            return Ok((states.first().copied().unwrap_or_default(), None));
        }
        self.note_stored_resolution();
        if let Some(result) = self.resolutions.results.get(&states) {
            return Ok((*result, self.head.last_resolved));
        }
        let (result, resolved) = self.resolve_distinct(&states, near)?;
        self.resolutions.results.insert(states, result);
        Ok((result, resolved))
    }

    /// The head holds the result of an earlier turn's resolution, which need not be repeated.
    fn note_stored_resolution(&mut self) {
        let Resolutions { results, unsettled, .. } = &mut self.resolutions;
        if results.is_empty() && !*unsettled && self.head.tips.len() > 1 {
            let states = distinct(self.head.tips.values().copied());
            results.insert(states, self.head.current);
        }
    }

    /// Stores a judged event with the state before it, or as an outlier if there is none.
    pub(crate) fn place(&mut self, mut node: Node, before: Option<State>) -> Arc<Node> {
        if node.no == 0 {
            self.assign_number(&mut node);
        }
        let slot = node.slot.filter(|_| !matches!(node.verdict, Verdict::Rejected(_)));
        if slot == Some(CREATE) {
            self.head.create = Some(node.no);
        }
        node.states = before.map(|before| {
            let after = self.forest.with(before, slot.map(|slot| (slot, node.no)));
            States { before, after }
        });
        self.store(node)
    }

    /// Replaces the tips that an event descends from. `is_tip` is false for an event that already
    /// has an accepted descendant.
    pub(crate) fn advance_tips(&mut self, event: &Node, replaced: &[Arc<Node>], is_tip: bool) {
        self.note_stored_resolution();
        let after = event.states.expect("only a placed event moves the tips").after;
        let removed = distinct(replaced.iter().filter_map(|tip| self.head.tips.remove(&tip.no)));
        let added = is_tip.then_some(after);
        if is_tip {
            self.head.tips.insert(event.no, after);
        }
        if !self.resolutions.unsettled && removed != added.as_slice() {
            let is_merge = is_tip && removed.len() > 1;
            self.resolutions.unsettled = !(is_merge && self.keeps_conflict(&removed, after));
        }
    }

    /// The nearest accepted ancestors, looking through failed events. Those on the way, and those
    /// that have no place yet, are marked, so that none is walked twice or ever becomes a tip.
    pub(crate) fn supersede(&mut self, parents: &[OwnedEventId]) -> Vec<Arc<Node>> {
        let mut accepted = Vec::new();
        let mut pending = parents.to_vec();
        while let Some(id) = pending.pop() {
            match self.find(&id).filter(|node| node.states.is_some()) {
                Some(node) if node.is_established() => accepted.push(node),
                node => {
                    if self.mark(&id, |marks| marks.superseded = true) {
                        pending.extend(
                            node.iter().flat_map(|node| node.pdu.fields.prev_events.clone()),
                        );
                    }
                }
            }
        }
        accepted
    }

    pub(crate) fn tip_ids(&self, newest: usize) -> Vec<OwnedEventId> {
        self.head.tips.keys().rev().take(newest).map(|tip| self.node(*tip).id().clone()).collect()
    }
}

fn distinct(states: impl IntoIterator<Item = State>) -> Vec<State> {
    let mut states = Vec::from_iter(states);
    states.sort_unstable();
    states.dedup();
    states
}
