//! Marks the events that must not be shown live, because a descendant of theirs has been shown,
//! and records those that are missing.
//!
//! Having been fetched is no evidence of that: any server can make us fetch an honest event.

use std::{cell::OnceCell, collections::HashSet, sync::Arc};

use halyard_model::{GapChanges, LateEvent, MissingEvent};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, events::TimelineEventType};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    EventNo, Graph, Marks, Node,
    batch::{Arrival, Batch},
    change::{Placement, Shown},
    contested::is_empty_event,
    past::JoinedAt,
    status::Verdict,
};

/// How many ancestors are looked at to find those that a late event is listed after.
const MAX_HIDDEN_PASSED: usize = 64;
const MAX_MEMBERSHIPS_NAMED: usize = 64;

pub struct Orphan {
    pub depth: u64,
    pub missing_parents: Vec<OwnedEventId>,
    /// The event itself. If it may be hidden, a shown descendant and the next to come follow.
    pub nearest: Vec<OwnedEventId>,
}

impl Graph<'_> {
    /// Finds the late arrivals. The outliers that came with our join have no marks, and are known by
    /// being in current state or less deep than that join.
    pub(super) fn mark_late_arrivals(&mut self, batch: &Batch, joined_at: &OnceCell<JoinedAt>) {
        for Arrival { pdu, .. } in &batch.arrivals {
            let is_old = |outlier: Arc<Node>| {
                // Anyone can plant an outlier, and would clear his failed messages by it.
                let is_credible = || {
                    self.entry().is_none_or(|join| outlier.no < join.no)
                        || self.check_as_news(&outlier, self.head.current).is_ok()
                };
                self.is_current(&outlier)
                    || self.precedes_our_join(&outlier, joined_at) && is_credible()
            };
            if self.find(pdu.id()).is_some_and(is_old) {
                self.mark(pdu.id(), |marks| marks.late = true);
            }
            if let Marks { late: true, precedes, .. } = self.marks(pdu.id()) {
                self.mark_late(pdu.references().cloned().collect(), precedes, false, Some(batch));
            }
        }
    }

    /// What was written before our join is no news, unless news that comes with it builds on it and it is
    /// no ancestor of that join. A lagging server may build on any old event. A redaction of what devices
    /// have synced is synced too.
    pub(super) fn keep_replays_from_sync(&mut self, joined_at: &OnceCell<JoinedAt>) {
        let (mut built_on, missing_depth) = (HashSet::new(), OnceCell::new());
        for index in (0..self.placed.len()).rev() {
            let event = self.node(self.placed[index].event);
            let is_live = self.placed[index].shown == Shown::Live;
            let is_replay =
                || self.is_past(&event) && self.was_written_before_our_join(&event, joined_at);
            // The missing parent would lie between the two.
            let is_side = || {
                event.pdu.fields.depth + 1 >= *missing_depth.get_or_init(|| self.missing_depth())
                    || self.follows_news(&event)
            };
            let is_of_a_stay = |target: &Node| target.states.is_some() && !self.is_past(target);
            if is_live && !is_replay() || built_on.contains(event.id()) && is_side() {
                built_on.extend(event.pdu.references().cloned());
            } else if is_live && !self.erased_earlier(&event).is_some_and(|it| is_of_a_stay(&it)) {
                self.placed[index].shown = Shown::Late(None);
            }
        }
    }

    /// Whether the state before an event has a value that came as news since our join.
    fn follows_news(&self, event: &Node) -> bool {
        let Some((join, states)) = self.entry().zip(event.states) else { return false };
        let changes =
            join.states.into_iter().flat_map(|it| self.forest.diff(it.after, states.before));
        let mut values = changes.filter(|slot| slot.new > join.no).map(|slot| self.node(slot.new));
        values.any(|value| value.states.is_some() && !self.is_past(&value))
    }

    /// Moves each placement that is not live before those of its descendants. A review, a released
    /// redaction and a soft failure that is taken back all list events in the order of their arrival.
    pub(crate) fn put_parents_first(&mut self) {
        if !self.placed.iter().any(|it| matches!(it.shown, Shown::Late(_))) {
            return;
        }
        let last = FxHashMap::from_iter(self.placed.iter().zip(0..).map(|(it, at)| (it.event, at)));
        let mut placed = Vec::from_iter(std::mem::take(&mut self.placed).into_iter().map(Some));
        let mut pending = Vec::from_iter((0..placed.len()).rev().map(|at| (at, false)));
        let mut is_met = vec![false; placed.len()];
        while let Some((at, follows_parents)) = pending.pop() {
            if follows_parents {
                self.placed.extend(placed[at].take());
            } else if !std::mem::replace(&mut is_met[at], true) {
                pending.push((at, true));
                let event = placed[at].as_ref().map(|it| self.node(it.event));
                let parents =
                    event.iter().flat_map(|it| self.parents_of(it, |no| last.contains_key(&no)));
                let parents = parents.filter_map(|id| last.get(&self.number(&id)?).copied());
                let is_movable =
                    |at: &usize| placed[*at].as_ref().is_some_and(|it| it.shown != Shown::Live);
                pending.extend(parents.filter(is_movable).map(|at| (at, false)));
            }
        }
    }

    /// What fills a hole can be listed before a commit, but not inside one. So news that may lie behind a
    /// hole of its own commit is listed as late too. Sync would have left it behind that hole anyway.
    pub(crate) fn keep_news_behind_holes(&mut self) {
        let holes = self.gaps.missing.iter().filter(|it| self.state_after(&it.id).is_none());
        let children = FxHashSet::from_iter(holes.filter_map(|it| self.number(&it.cited_by)));
        if children.is_empty() {
            return;
        }
        let (mut deepest, mut late_news) = (0, Vec::new());
        for index in (0..self.placed.len()).rev() {
            let Placement { event, shown: Shown::Live, .. } = self.placed[index] else { continue };
            let event = self.node(event);
            // The missing parent lies between the two.
            if event.pdu.fields.depth + 1 < deepest {
                self.placed[index].shown = Shown::Late(None);
                if event.is_message() && self.entry_after(&event).is_none() {
                    late_news.push(event.id().clone());
                }
            } else if children.contains(&event.no) {
                deepest = deepest.max(event.pdu.fields.depth);
            }
        }
        self.late_news.extend(late_news.into_iter().rev());
    }

    /// Makes news of the late redactions among the placements from `first` on, if they erase anything.
    pub(crate) fn sync_late_redactions(&mut self, first: usize) {
        for index in first..self.placed.len() {
            let Placement { event, shown, .. } = self.placed[index];
            if matches!(shown, Shown::Late(_)) && self.erases_earlier_event(&self.node(event)) {
                self.placed[index].shown = Shown::Live;
            }
        }
    }

    /// A device may hold the target, and need never page to where this would be listed.
    pub(super) fn erases_earlier_event(&self, event: &Node) -> bool {
        self.erased_earlier(event).is_some()
    }

    fn erased_earlier(&self, event: &Node) -> Option<Arc<Node>> {
        let target = event.pdu.redacts(&self.rules).and_then(|id| self.find(&id));
        target.filter(|it| it.no <= self.last_event_at_start && it.redacted_by == Some(event.no))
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
    /// An event that `is_live` in this turn is their latest descendant, however long it was hidden.
    /// Returns the missing parents that nothing had led to before.
    pub(crate) fn mark_late(
        &mut self,
        mut pending: Vec<OwnedEventId>,
        precedes: Option<EventNo>,
        is_live: bool,
        batch: Option<&Batch>,
    ) -> Vec<OwnedEventId> {
        let (mut missing, mut cleared) = (Vec::new(), Vec::new());
        while let Some(id) = pending.pop() {
            let held = self.find(&id);
            if held.as_ref().is_some_and(|held| !may_be_hidden(held)) {
                continue;
            }
            let mut is_new = false;
            let has_changed = self.mark(&id, |marks| {
                is_new = !std::mem::replace(&mut marks.late, true);
                let other = precedes.filter(|_| !is_live || marks.precedes.is_none());
                marks.precedes = marks.precedes.into_iter().chain(other).min();
            });
            if has_changed {
                cleared.extend(held.clone().filter(|it| self.is_failed_history(it)));
                match (held, batch.and_then(|batch| batch.get(&id))) {
                    (Some(held), _) => {
                        // It will be listed before this commit, where only a client that pages looks.
                        self.passes_gap |= is_new
                            && (held.is_waiting() || held.verdict == Verdict::Cleared)
                            && held.states.is_some();
                        self.mark_past_parents(&held);
                        pending.extend(self.ancestors_of(&held));
                    }
                    (None, Some(arrival)) => pending.extend(arrival.pdu.references().cloned()),
                    (None, None) => {}
                }
                if is_new && !self.caveats(&id).orphans.is_empty() {
                    missing.push(id);
                }
            }
        }
        cleared.sort_unstable_by_key(|message| (message.pdu.fields.depth, message.no));
        cleared.into_iter().for_each(|message| self.list_as_history(&message));
        missing
    }

    /// Whether it is a soft-failed message that has turned out to be history, and passes at its own place.
    fn is_failed_history(&self, event: &Node) -> bool {
        event.verdict == Verdict::SoftFailed
            && !is_empty_event(event)
            && self.is_history(event)
            && event.states.is_some_and(|states| self.check_against(event, states.before).is_ok())
    }

    /// Takes back a soft failure, which the message would have been spared if its way to a shown event had been known.
    fn list_as_history(&mut self, message: &Node) {
        self.store(Node { verdict: Verdict::Accepted, ..message.clone() });
        self.add_caveat(message.id(), |caveats| caveats.is_past = true);
        let gap = !self.missing_parents(message.id()).is_empty();
        let (event, shown) = (message.no, Shown::Late(self.marks(message.id()).precedes));
        self.placed.retain(|placement| placement.event != event);
        self.placed.push(Placement { event, shown, gap, ours: false, transaction: None });
    }

    /// What the timeline needs to place this turn's late events, the hidden ones among them.
    pub(crate) fn describe_gaps(&mut self) -> GapChanges {
        let (mut gaps, mut described) = (std::mem::take(&mut self.gaps), HashSet::new());
        for placement in self.placed.iter().filter(|it| it.shown != Shown::Live) {
            let event = self.node(placement.event);
            if placement.shown != Shown::Never
                || self.marks(event.id()).late
                || self.is_past(&event)
            {
                let mut late = self.describe_late(&event, &described);
                let mut parents = event.pdu.fields.prev_events.iter().map(|id| self.number(id));
                if !parents.all(|no| no.is_some_and(|no| described.contains(&no))) {
                    late.memberships = self.memberships_before(&event);
                }
                gaps.late.push(late);
                described.insert(event.no);
            }
        }
        gaps.missing.retain(|missing| self.state_after(&missing.id).is_none());
        GapChanges { is_join: self.has_rejoined, ..gaps }
    }

    /// An event's parents, and those of the hidden ones. One that `is_known` stands for its own ancestors.
    fn parents_of(&self, event: &Node, is_known: impl Fn(EventNo) -> bool) -> Vec<OwnedEventId> {
        let mut parents = event.pdu.fields.prev_events.clone();
        for next in 0..MAX_HIDDEN_PASSED {
            let Some(id) = parents.get(next) else { break };
            let hidden = self.find(id).filter(|it| may_be_hidden(it) && !is_known(it.no));
            parents.extend(hidden.iter().flat_map(|it| it.pdu.fields.prev_events.clone()));
        }
        parents
    }

    fn describe_late(&self, event: &Node, described: &HashSet<EventNo>) -> LateEvent {
        let parents = self.parents_of(event, |no| described.contains(&no));
        LateEvent {
            id: event.id().clone(),
            depth: event.pdu.fields.depth,
            written_ms: event.pdu.moment().origin_server_ts,
            parents: parents.into_iter().filter(|id| may_exist(id)).unique().collect(),
            memberships: Vec::new(),
            descendant: self.marks(event.id()).precedes.map(|shown| self.node(shown).id().clone()),
        }
    }

    /// Our users' member events in the state before an event, of which those that we got last.
    fn memberships_before(&self, event: &Node) -> Vec<OwnedEventId> {
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let members = slots.filter_map(|slot| Some(self.forest.get(event.states?.before, slot)));
        let newest = members.k_largest(MAX_MEMBERSHIPS_NAMED);
        newest.filter_map(|no| Some(self.node_if(no)?.id().clone())).collect()
    }

    pub fn as_late(&self, id: &EventId) -> Option<LateEvent> {
        Some(self.describe_late(&*self.find(id)?, &HashSet::new()))
    }

    /// An event, if it has a place and lacks a parent.
    pub fn orphan(&self, no: EventNo) -> Option<Orphan> {
        let event = Some(self.node(no)).filter(|event| event.states.is_some())?;
        let mut missing_parents = self.missing_parents(event.id());
        missing_parents.retain(|id| may_exist(id));
        missing_parents.first()?;
        let later = (no + 1..=self.head.last_event).take(MAX_HIDDEN_PASSED);
        let stand_ins = self.marks(event.id()).precedes.into_iter().chain(later);
        let nearest = [no].into_iter().chain(stand_ins.filter(|_| may_be_hidden(&event)));
        let nearest = nearest.map(|no| self.node(no).id().clone()).collect();
        Some(Orphan { depth: event.pdu.fields.depth, missing_parents, nearest })
    }

    /// Whether an event has no place, and no placed one is known to lack it.
    pub fn is_unheard_of(&self, id: &EventId) -> bool {
        self.state_after(id).is_none() && self.caveats(id).orphans.is_empty()
    }

    /// Does for a local event what `show` does for another server's.
    pub(crate) fn follow_hidden_parents(&mut self, event: &Node, parents: &[Arc<Node>]) {
        let hidden = parents.iter().filter(|parent| may_be_hidden(parent));
        let hidden = hidden.map(|parent| parent.id().clone()).collect();
        let missing = self.mark_late(hidden, Some(event.no), true, None);
        self.passes_gap |= !missing.is_empty();
        self.note_missing(missing, event);
    }

    /// Records that these ancestors of an event which this turn has placed are missing.
    pub(super) fn note_missing(&mut self, ancestors: Vec<OwnedEventId>, event: &Node) {
        let depth = event.pdu.fields.depth;
        let ancestors = ancestors.into_iter().filter(|id| may_exist(id));
        self.gaps.missing.extend(ancestors.map(|id| MissingEvent {
            id,
            cited_by: event.id().clone(),
            depth,
        }));
    }

    /// The parents of an event that have no place in the graph.
    pub fn missing_parents(&self, id: &EventId) -> Vec<OwnedEventId> {
        let mut parents =
            self.find(id).map_or_else(Vec::new, |it| it.pdu.fields.prev_events.clone());
        parents.retain(|parent| self.state_after(parent).is_none());
        parents
    }
}

/// No event has a longer id, and a row under one would fail the whole commit.
fn may_exist(id: &EventId) -> bool {
    id.as_str().len() <= ruma::ID_MAX_BYTES
}

/// A redaction is withheld although it is accepted, unless it is known to be authorised.
fn may_be_hidden(event: &Node) -> bool {
    !event.is_established()
        || event.pdu.fields.kind == TimelineEventType::RoomRedaction
        || is_empty_event(event)
}
