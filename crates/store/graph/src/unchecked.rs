//! Keeps an event whose signature cannot be checked yet from splitting the history around it.
//!
//! Its id is a hash, so it proves which parents it has even unsigned. If a child's claimed state is
//! just what those parents give, the tips behind it end as if it had been rejected. Otherwise our next
//! event would cite them, and every server would resolve it away. A claim lacks the keys that such
//! events set, so if that is all, the child gets what the parents give instead. When the event can be
//! checked, the states after it are worked out again.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use halyard_model::{Result, SignedEvent};
use halyard_protocol::{
    errands::PassedOver,
    rooms::{ReceiveEvents, Received},
};
use itertools::{Either, Itertools};
use ruma::OwnedEventId;

use crate::{
    EventNo, Graph, Marks, Node,
    omitted::{MAX_EVENTS_AMENDED, with_auth_chains},
    pdu::Pdu,
    storage::{State, States},
};

/// All of a room's events that were passed over, and had no place when the turn began.
type Waiting = HashMap<OwnedEventId, PassedOver>;

/// The nearest placed ancestors of an event, and the state that they give it.
type Behind = (Vec<OwnedEventId>, State);

/// What events give their children, where that is not stored.
type Known = HashMap<OwnedEventId, Behind>;

impl Graph<'_> {
    /// Returns those of the `unchecked` events that lead back to placed ones. The caller vouches for
    /// their ids.
    pub fn pass_over(&mut self, unchecked: &[SignedEvent]) -> Result<Waiting> {
        let unplaced = unchecked.iter().filter(|event| self.state_after(&event.id).is_none());
        let unplaced = unplaced.filter_map(|it| Pdu::parse(it.clone()).ok());
        let unplaced = unplaced.filter(|event| !self.is_behind_our_join(event));
        let mut waiting = Waiting::from_iter(unplaced.map(|Pdu { signed, fields, .. }| {
            (signed.id, PassedOver { parents: fields.prev_events, depth: fields.depth, since: 0 })
        }));
        let passed = self.behind_each(&waiting)?;
        waiting.retain(|id, _| passed.contains_key(id));
        let orphans = Vec::from_iter(waiting.keys().flat_map(|id| self.caveats(id).orphans));
        let since = orphans.iter().copied().min().unwrap_or(self.head.last_event);
        waiting.values_mut().for_each(|event| event.since = since);
        let mut lacking = Waiting::new();
        for orphan in orphans {
            let orphan = self.node(orphan);
            let (parents, depth) = (&orphan.pdu.fields.prev_events, orphan.pdu.fields.depth);
            let Some(((ancestors, derived), states)) =
                self.behind(parents, &passed)?.zip(orphan.states)
            else {
                continue;
            };
            let differences = self.forest.diff(derived, states.before);
            if differences.is_empty() {
                self.end_tips_behind(&orphan, &ancestors);
            } else if differences.iter().all(|slot| slot.new == 0) {
                let event = PassedOver { parents: parents.clone(), depth, since };
                lacking.insert(orphan.id().clone(), event);
            }
        }
        if !lacking.is_empty() {
            // These states are no truer than the claim, so their events keep their readers.
            self.derive_from(&lacking, &waiting, true)?;
        }
        Ok(waiting)
    }

    /// No tip lies behind such an event, and what we hold of that history may lack state that our join
    /// has. So it gives no state to derive others from.
    fn is_behind_our_join(&self, event: &Pdu) -> bool {
        let parents = &event.fields.prev_events;
        let mut held = parents.iter().filter_map(|id| self.find(id));
        parents.is_empty()
            || self.entry().is_some_and(|join| event.moment().precedes(join.pdu.moment()))
                && !held.any(|parent| parent.states.is_some() && !self.is_past(&parent))
    }

    fn end_tips_behind(&mut self, event: &Node, ancestors: &[OwnedEventId]) {
        if self.was_tip(event) || self.marks(event.id()).superseded {
            let mut replaced = self.supersede(ancestors);
            replaced.retain(|tip| !self.would_meddle_with(event, tip));
            self.advance_tips(&replaced, None);
            // A turn that stores no event changes nothing.
            self.store(event.clone());
        }
    }

    fn behind_each(&mut self, waiting: &Waiting) -> Result<Known> {
        let mut known = Known::new();
        for (id, event) in waiting.iter().sorted_by_key(|(_, event)| event.depth) {
            if self.state_after(id).is_none()
                && let Some(behind) = self.behind(&event.parents, &known)?
            {
                known.insert(id.clone(), behind);
            }
        }
        Ok(known)
    }

    fn behind(&mut self, parents: &[OwnedEventId], known: &Known) -> Result<Option<Behind>> {
        let (mut ancestors, mut states) = (HashSet::new(), Vec::new());
        for parent in parents {
            let placed = || Some((vec![parent.clone()], self.state_after(parent)?));
            let shared = || Some((Vec::new(), self.state_beside_our_join(parent, parents)?));
            let Some((nearest, state)) = known.get(parent).cloned().or_else(shared).or_else(placed)
            else {
                return Ok(None);
            };
            ancestors.extend(nearest);
            states.push(state);
        }
        Ok(Some((ancestors.into_iter().collect(), self.resolve(states)?)))
    }

    /// The state before our join, if `parent` is one of its parents and `parents` include them all.
    /// It is what an event that crossed the join starts from: those parents are history, which we hold
    /// only on claims that may lack what waits, if at all.
    fn state_beside_our_join(
        &self,
        parent: &OwnedEventId,
        parents: &[OwnedEventId],
    ) -> Option<State> {
        if self.find(parent).is_some_and(|it| it.states.is_some() && !self.is_past(&it)) {
            return None;
        }
        let join = self.entry()?;
        let cited = &join.pdu.fields.prev_events;
        let is_shared = cited.contains(parent) && cited.iter().all(|id| parents.contains(id));
        join.states.filter(|_| is_shared).map(|states| states.before)
    }

    /// Places the events of `request` that were passed over, even if they come only as auth events.
    /// Each is judged by a state that has the earlier ones. If its parents still wait, that is the
    /// state behind those.
    pub fn take_passed_over(
        &mut self,
        request: &ReceiveEvents,
        waiting: &mut Waiting,
    ) -> Result<()> {
        self.derive_again(waiting)?;
        self.mark_late_behind(waiting);
        let ids = request.events.iter().chain(&request.outliers).map(|event| &event.id).unique();
        let returned = ids.filter_map(|id| Some((id.clone(), waiting.get(id)?.clone())));
        let mut returned = returned.sorted_by_key(|(_, event)| event.depth).peekable();
        while let Some((first, PassedOver { parents, .. })) = returned.next() {
            let mut run = HashSet::from([first.clone()]);
            while let Some((id, _)) =
                returned.next_if(|(_, it)| it.parents.iter().all(|id| run.contains(id)))
            {
                run.insert(id);
            }
            let mut part = with_auth_chains(request, run.iter().cloned().collect());
            part.events = part.outliers.extract_if(.., |event| run.contains(&event.id)).collect();
            if parents.iter().any(|parent| self.state_after(parent).is_none()) {
                let Some((_, state)) = self.behind_each(waiting)?.remove(&first) else { continue };
                let state = self.forest.values(state).map(|no| self.node(no));
                let state = state.filter(|it| !it.stands_in()).map(|it| it.id().clone());
                part.state_before.push((first, state.collect()));
            }
            let first_placement = self.placed.len();
            if let Received::Missing { .. } = self.receive(&part)? {
                break;
            }
            self.sync_late_redactions(first_placement);
            self.derive_again(waiting)?;
        }
        Ok(())
    }

    /// What precedes a shown event by way of waiting ones is no news either.
    fn mark_late_behind(&mut self, waiting: &Waiting) {
        for (id, event) in waiting.iter().sorted_by_key(|(_, event)| event.depth).rev() {
            if let Marks { late: true, precedes, .. } = self.marks(id) {
                self.mark_late(event.parents.clone(), precedes, None);
            }
        }
    }

    /// Gives the descendants of the waiting events that now have a place the states that their
    /// parents lead to, and takes those events out of `waiting`.
    fn derive_again(&mut self, waiting: &mut Waiting) -> Result<()> {
        let returned: Waiting = waiting.extract_if(|id, _| self.holds(id, true)).collect();
        if returned.is_empty() {
            return Ok(());
        }
        let changes_state = returned.keys().filter_map(|id| self.find(id)).any(|it| it.is_state());
        let restated = self.derive_from(&returned, waiting, changes_state)?;
        self.restated.extend(restated);
        Ok(())
    }

    /// Works out the states of the placed events `returned`, and of their descendants. Returns those
    /// that are stored with another history visibility.
    fn derive_from(
        &mut self,
        returned: &Waiting,
        waiting: &Waiting,
        changes_state: bool,
    ) -> Result<Vec<EventNo>> {
        let (mut known, mut bridges, mut restated) = (Known::new(), Vec::new(), Vec::new());
        let (mut reaches_tip, mut meets_gap) = (false, false);
        let (mut changed, mut void) = (HashSet::new(), HashSet::new());
        let cited = HashSet::<_>::from_iter(waiting.values().flat_map(|event| &event.parents));
        // A rejoin has its own word on what waited in the stay before it.
        let rejoin = self.entry().map(|it| it.no).filter(|no| *no <= self.last_event_at_start);
        for step in self.steps(returned, waiting, changes_state) {
            let event = match step {
                Either::Left(no) => self.node_in_passing(no),
                Either::Right((id, PassedOver { parents, .. })) => {
                    if parents.iter().any(|id| changed.contains(id)) {
                        changed.insert(id.clone());
                    }
                    let behind = self.behind(parents, &known)?;
                    known.extend(behind.map(|behind| (id.clone(), behind)));
                    continue;
                }
            };
            let (id, parents) = (event.id(), &event.pdu.fields.prev_events);
            let has_returned = returned.contains_key(id);
            let follows = parents.iter().any(|id| changed.contains(id)) && Some(event.no) != rejoin;
            if !has_returned && !follows {
                continue;
            }
            let Some(old) = event.states else { continue };
            let Some((ancestors, before)) = self.behind(parents, &known)? else {
                meets_gap |= !has_returned;
                continue;
            };
            // Every server that had the late event has rejected what it forbids.
            let is_void = |no: &EventNo| void.contains(no) || self.was_voided(*no, &known);
            let counts = !event.is_rejected()
                && !event.auth.iter().any(is_void)
                && self.check_against(&event, before).is_ok();
            if !counts && event.is_state() {
                void.insert(event.no);
            }
            let own = event.slot.filter(|_| counts);
            let counted = event.slot.filter(|slot| self.forest.get(old.after, *slot) == event.no);
            let is_same = own == counted && self.forest.diff(old.before, before).is_empty();
            let is_bridge =
                parents.iter().any(|id| returned.contains_key(id) || waiting.contains_key(id));
            if is_bridge {
                bridges.push((event.no, ancestors, is_same));
            }
            if has_returned || !is_same {
                changed.insert(id.clone());
            }
            if is_same {
                continue;
            }
            let after = self.forest.with(before, own.map(|slot| (slot, event.no)));
            known.insert(id.clone(), (vec![id.clone()], after));
            if let Some(state) = self.head.tips.get_mut(&event.no) {
                (*state, self.resolutions.unsettled, reaches_tip) = (after, true, true);
            }
            let is_stored = is_bridge || cited.contains(id) || self.is_recent(event.no);
            if is_stored && self.restate(&self.node(event.no), States { before, after }) {
                restated.push(event.no);
            }
        }
        // Only behind a further gap must the late event stay a tip, to count at all.
        let is_taken_in = reaches_tip || !meets_gap;
        for (no, ancestors, _) in bridges.into_iter().filter(|(.., same)| *same || is_taken_in) {
            self.end_tips_behind(&self.node(no), &ancestors);
            self.confirm_claims(&[no])?;
        }
        self.settle().map(|()| restated)
    }

    /// Whether it is one of our events, and an earlier derivation has taken it out of the state.
    fn was_voided(&self, no: EventNo, derived: &Known) -> bool {
        let event = self.node(no);
        let is_out = |(it, slot): (States, _)| self.forest.get(it.after, slot) != no;
        self.is_local(&event.pdu.fields.sender)
            && !derived.contains_key(event.id())
            && event.states.zip(event.slot).is_some_and(is_out)
    }

    /// The `returned` events, those that may descend from them, and those that wait, parents first.
    fn steps<'w>(
        &self,
        returned: &Waiting,
        waiting: &'w Waiting,
        changes_state: bool,
    ) -> Vec<Either<EventNo, (&'w OwnedEventId, &'w PassedOver)>> {
        let since = returned.values().fold(self.head.last_event, |all, it| all.min(it.since));
        let returned = Vec::from_iter(returned.keys().filter_map(|id| self.find(id)));
        // Other events change no state, so only their children need to be found.
        let last = match changes_state {
            true => self.head.last_event,
            false => self.head.last_event.min(since + MAX_EVENTS_AMENDED),
        };
        let others = returned.iter().map(|it| it.no).filter(|no| !(since..=last).contains(no));
        let placed = (since..=last).chain(others);
        let placed = placed.map(|no| (self.node_in_passing(no).pdu.fields.depth, Either::Left(no)));
        let waiting = waiting.iter().map(|event| (event.1.depth, Either::Right(event)));
        placed.chain(waiting).sorted_by_key(|(depth, _)| *depth).map(|(_, step)| step).collect()
    }

    /// Whether new events are likely to cite it. Only these are stored again, to bound the commit.
    fn is_recent(&self, no: EventNo) -> bool {
        no + MAX_EVENTS_AMENDED >= self.last_event_at_start || self.head.tips.contains_key(&no)
    }

    /// Does not keep an old event in memory.
    fn node_in_passing(&self, no: EventNo) -> Arc<Node> {
        if self.is_recent(no) { self.node(no) } else { self.storage.node(no) }
    }
}
