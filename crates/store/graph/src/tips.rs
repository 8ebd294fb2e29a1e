//! Gives events their place, keeps the tips, and keeps current state the resolution of them all.
//!
//! A tip is an accepted event whose state no accepted descendant has taken in. A rejected, waiting
//! or soft-failed event is never one, nor is one of the `past`, and their parents stay tips until an
//! accepted event cites them. A descendant whose state is only claimed has taken in nothing: see
//! `claims`. No tip is dropped for any other reason, except by a [rejoin](crate::rejoin).

use std::{
    collections::{HashMap, btree_map::Range},
    sync::Arc,
};

use halyard_model::Result;
use ruma::OwnedEventId;
use rustc_hash::FxHashSet;

use crate::{
    EventNo, Graph, Node,
    conflict::Resolved,
    graph::CREATE,
    storage::{State, States},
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
    /// The conflicted events that the estimate of current state has yet to hear of.
    pub conflicted: FxHashSet<EventNo>,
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
            let states = distinct(self.live_tips().map(|(_, state)| *state));
            let resolved;
            (resolved, self.head.last_resolved) = self.resolve_near(states, self.head.current)?;
            self.head.current = self.upholding(resolved);
            if self.head.current == resolved && !self.needs_former_tips() {
                self.end_tips_before(self.first_live_tip());
            }
            self.resolutions.unsettled = false;
        }
        Ok(())
    }

    /// All but the [former](crate::rejoin) ones.
    pub(crate) fn live_tips(&self) -> Range<'_, EventNo, State> {
        self.head.tips.range(self.first_live_tip()..)
    }

    /// What current state would be if `state` took the place of the tips that are not `left`.
    pub(crate) fn resolve_with_tips(
        &mut self,
        state: State,
        is_left: impl Fn(&EventNo) -> bool,
    ) -> Result<State> {
        self.resolutions.work += self.head.tips.len();
        let left = self.live_tips().filter(|(tip, _)| is_left(tip)).map(|(_, state)| *state);
        let resolved = self.resolve(Vec::from_iter(left.chain([state])))?;
        Ok(self.upholding(resolved))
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

    /// For when an event's verdict changes, so that the same states may have another resolution.
    pub(crate) fn forget_resolutions(&mut self) {
        self.resolutions.results.clear();
        (self.resolutions.unsettled, self.head.last_resolved) = (true, None);
    }

    /// The head holds the result of an earlier turn's resolution, which need not be repeated.
    fn note_stored_resolution(&mut self) {
        let Resolutions { results, unsettled, .. } = &self.resolutions;
        if results.is_empty() && !unsettled && self.head.tips.len() > 1 && !self.has_former_tips() {
            let states = distinct(self.head.tips.values().copied());
            self.resolutions.results.insert(states, self.head.current);
        }
    }

    pub(crate) fn has_former_tips(&self) -> bool {
        self.first_live_tip() > 0
    }

    /// Stores a judged event with the state before it, or as an outlier if there is none.
    pub(crate) fn place(&mut self, mut node: Node, before: Option<State>) -> Arc<Node> {
        if node.no == 0 {
            self.assign_number(&mut node);
        }
        if node.slot == Some(CREATE) && !node.is_rejected() && !node.is_waiting() {
            self.head.create = Some(node.no);
        }
        node.states = before.map(|before| States { before, after: self.state_with(&node, before) });
        self.store(node)
    }

    /// The state after an event.
    pub(crate) fn state_with(&mut self, event: &Node, before: State) -> State {
        let counts =
            if event.is_waiting() { self.restricts(event, before) } else { !event.is_rejected() };
        self.forest.with(before, event.slot.filter(|_| counts).map(|slot| (slot, event.no)))
    }

    pub(crate) fn become_tip(&mut self, event: &Node) {
        let replaced = self.supersede(&event.pdu.fields.prev_events);
        self.advance_tips(&replaced, Some(event));
    }

    /// Ends the tips among `replaced`, whose states `tip` has taken in, or an existing tip if none.
    pub(crate) fn advance_tips(&mut self, replaced: &[Arc<Node>], tip: Option<&Node>) {
        self.note_stored_resolution();
        let (first_live, mut replaced) = (self.first_live_tip(), replaced.to_vec());
        if tip.is_some() {
            self.spare_former_tips(&mut replaced);
        }
        let removed = distinct(replaced.iter().filter_map(|tip| self.head.tips.remove(&tip.no)));
        let added = tip.map(|tip| tip.states.expect("only a placed event is a tip").after);
        self.head.tips.extend(tip.map(|tip| tip.no).zip(added));
        if first_live > 0 || self.has_former_tips() {
            let is_former = replaced.iter().map(|it| &**it).chain(tip).any(|it| it.no < first_live);
            self.resolutions.unsettled |= is_former || removed != added.as_slice();
        } else if !self.resolutions.unsettled && removed != added.as_slice() {
            let merge = added.filter(|_| removed.len() > 1);
            self.resolutions.unsettled = !merge.is_some_and(|it| self.keeps_conflict(&removed, it));
        }
    }

    /// The nearest ancestors that have been tips, as far as state flows from them: through other
    /// events, but not through a claim. Those on the way are marked, so that none is walked twice.
    pub(crate) fn supersede(&mut self, parents: &[OwnedEventId]) -> Vec<Arc<Node>> {
        let mut nearest = Vec::new();
        let mut pending = parents.to_vec();
        while let Some(id) = pending.pop() {
            let Some(node) = self.find(&id).filter(|node| self.has_place(node)) else { continue };
            if self.was_tip(&node) {
                nearest.push(node);
                continue;
            }
            let mut is_new = self.mark(&id, |marks| marks.superseded = true);
            if let Some(retracing) = &mut self.retracing {
                is_new = retracing.superseded.insert(node.no);
                self.resolutions.work += 1;
            }
            if is_new && !self.is_on_claim(&node) {
                pending.extend(node.pdu.fields.prev_events.iter().cloned());
            }
        }
        nearest
    }

    pub(crate) fn was_tip(&self, event: &Node) -> bool {
        self.head.tips.contains_key(&event.no) || event.has_passed() && !self.is_past(event)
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
