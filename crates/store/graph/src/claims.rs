//! Keeps what another server claims about state from doing more than its events could.
//!
//! An event whose parents cannot be had is placed on the state that a server claims for it. That
//! state may be a lie, so it reaches current state only by resolution against the tips. It ends no
//! tip until the missing parents bear it out, and it is no ground for rejecting an event.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use halyard_model::{Error, Membership, Result};
use ruma::OwnedEventId;

use crate::{
    EventNo, Graph, Node, SlotNo,
    chain::Counts,
    doubt::MAX_CHANGES_SEARCHED,
    graph::CREATE,
    pdu::Pdu,
    storage::{Claim, State},
};

/// The claims of any further children are never confirmed, which only leaves a tip standing.
const MAX_ORPHANS: usize = 32;
/// How many ancestors are searched for a claim itself. Beyond them, its `doubt` stands for it.
const MAX_ANCESTORS_SEARCHED: usize = 256;

impl Graph<'_> {
    /// The resolution of the states after an event's parents, unless one of them has no place.
    pub(crate) fn state_from_parents(&mut self, event: &Pdu) -> Result<Option<State>> {
        let states = event.fields.prev_events.iter().map(|id| self.state_after(id));
        let states: Option<Vec<_>> = states.collect();
        states.map(|states| self.resolve(states)).transpose()
    }

    /// Takes down the state that is `given` for an event. Where a key's value waits, news keeps the one
    /// that we have, or an event that nobody can check would delete it.
    pub(crate) fn claim_of(
        &mut self,
        event: &Pdu,
        given: &[OwnedEventId],
        is_news: bool,
    ) -> Result<Claim> {
        let current = self.head.current;
        let events = given.iter().filter(|id| *id != event.id()).filter_map(|id| self.find(id));
        let events = events.map(|event| self.checked_levels(&event).unwrap_or(event));
        let entries = Vec::from_iter(events.filter_map(|event| match event.is_waiting() {
            true => event.slot.filter(|_| is_news).map(|it| (it, self.forest.get(current, it))),
            false => entry(&event),
        }));
        // Built over current state, to share its branches.
        let cleared = self.forest.diff(State::EMPTY, current).into_iter().map(|slot| (slot.key, 0));
        let state = self.forest.with(current, cleared.chain(entries));
        if self.at_slot(state, CREATE).is_none() {
            return Err(Error::invalid_param("the state given for an event has no create event"));
        }
        let parents = event.fields.prev_events.iter().filter_map(|id| self.find(id));
        let parents = parents.filter(|it| it.states.is_some()).map(|it| it.no).collect();
        Ok(Claim { state, parents })
    }

    /// As in [`crate::Ground`].
    pub(crate) fn lacked_of(&self, event: &Pdu, given: &[OwnedEventId]) -> Vec<EventNo> {
        let events = given.iter().filter(|id| *id != event.id()).filter_map(|id| self.find(id));
        let lacked = events.filter(|it| it.is_state() && (it.is_waiting() || it.is_rejected()));
        let lacked = BTreeSet::from_iter(lacked.map(|it| (it.slot.unwrap_or(SlotNo::MAX), it.no)));
        lacked.into_iter().map(|(_, no)| no).collect()
    }

    /// A claim stands in for the missing parents only, and is resolved against the others. It gets those
    /// of the events that it `lacked` which count by now.
    pub(crate) fn state_on_claim(&mut self, claim: &Claim, lacked: &[EventNo]) -> Result<State> {
        let counts = |event: &Arc<Node>| match event.is_waiting() {
            true => self.restricts(event, claim.state),
            false => !event.is_rejected(),
        };
        let counting = lacked.iter().map(|no| self.node(*no)).filter(counts);
        let entries = Vec::from_iter(counting.filter_map(|it| Some((it.slot?, it.no))));
        let claimed = self.forest.with(claim.state, entries);
        let known = claim.parents.iter().filter_map(|no| Some(self.node(*no).states?.after));
        self.resolve(Vec::from_iter(known.chain([claimed])))
    }

    /// Leaves word with each missing parent of an event that was placed on a claim.
    pub(crate) fn await_parents(&mut self, orphan: &Node) {
        for parent in &orphan.pdu.fields.prev_events {
            if self.state_after(parent).is_none() {
                self.add_caveat(parent, |caveats| {
                    if caveats.orphans.len() < MAX_ORPHANS {
                        caveats.orphans.push(orphan.no);
                    }
                });
            }
        }
    }

    /// Tests the claims that stood in for an event which now has its place. Where the parents give
    /// the very state that was claimed, the gap is closed, and the tips before it end.
    pub(crate) fn confirm_claims(&mut self, orphans: &[EventNo]) -> Result<()> {
        for orphan in orphans {
            let orphan = self.node(*orphan);
            let derived = self.state_from_parents(&orphan.pdu)?;
            let states = derived.zip(orphan.states);
            if states.is_some_and(|(derived, it)| self.forest.diff(derived, it.before).is_empty()) {
                self.add_caveat(orphan.id(), |caveats| caveats.is_on_claim = false);
                // Unless ids are hashes, a parent may descend from the orphan, and each would end the other.
                if halyard_identity::ids_are_hashes(&self.rules)
                    && (self.was_tip(&orphan) || self.marks(orphan.id()).superseded)
                {
                    let mut replaced = self.supersede(&orphan.pdu.fields.prev_events);
                    replaced.retain(|tip| !self.would_meddle_with(&orphan, tip));
                    if orphan.no != self.first_live_tip() {
                        self.spare_former_tips(&mut replaced);
                    }
                    self.advance_tips(&replaced, None);
                }
            } else if self.caveats(orphan.id()).is_on_claim {
                self.adopt_parents(&orphan)?;
            }
        }
        Ok(())
    }

    /// For an event that fails a state which it inherits from a claim: a state that allows it, if
    /// its own auth events and our tips give one. Otherwise a lie would silence honest servers.
    /// The tips may be later than the event, so they have no say in who may read it.
    pub(crate) fn state_despite_claim(
        &mut self,
        event: &Node,
        inherited: State,
    ) -> Result<Option<State>> {
        if !self.descends_from_claim(event) {
            return Ok(None);
        }
        let cited = Vec::from_iter(event.auth.iter().filter_map(|no| entry(&self.node(*no))));
        let corrected = self.forest.with(inherited, cited);
        let state = self.resolve_with_tips(corrected, |_| true)?;
        if self.check_as_news(event, state).is_err() {
            return Ok(None);
        }
        let kept = self.forest.diff(state, corrected).into_iter();
        let kept = kept.filter(|slot| self.picks_readers(slot.key, slot.old.max(slot.new)));
        let kept = Vec::from_iter(kept.map(|slot| (slot.key, slot.new)));
        Ok(Some(self.forest.with(state, kept)))
    }

    /// The same for history. A claim is stored without what could not be checked then, so the keys that
    /// it lacks are taken from the event's auth events. At a merge, the other parent may have filled one with
    /// an older membership, which gives way too, unless it is a ban.
    pub(crate) fn state_with_lacking_auth(
        &mut self,
        event: &Node,
        inherited: State,
    ) -> Option<State> {
        let is_lacking = |&(slot, cited): &(u32, EventNo)| {
            self.at_slot(inherited, slot).is_none_or(|held| {
                let earlier = self.memberships_up_to(self.node(cited)).skip(1);
                held.pdu.membership.is_some_and(|it| it != Membership::Ban)
                    && earlier.take(MAX_CHANGES_SEARCHED).any(|it| it.no == held.no)
            })
        };
        let cited = event.auth.iter().filter_map(|no| entry(&self.node(*no)));
        let lacking = Vec::from_iter(cited.filter(is_lacking));
        let is_omitted = |&(slot, cited): &(u32, EventNo)| self.may_be_omitted(slot, cited);
        if lacking.is_empty() || !lacking.iter().all(is_omitted) && !self.descends_from_claim(event)
        {
            return None;
        }
        let state = self.forest.with(inherited, lacking);
        self.check_against(event, state).is_ok().then_some(state)
    }

    /// Whether a join may have done without this event for a whole stay: it never came as news, and yet
    /// current state has it or a successor.
    fn may_be_omitted(&self, slot: u32, cited: EventNo) -> bool {
        let event = self.node(cited);
        let held = self.at_slot(self.head.current, slot).into_iter();
        let mut line = held.flat_map(|it| self.memberships_up_to(it)).take(MAX_CHANGES_SEARCHED);
        (event.states.is_none() || self.is_past(&event)) && line.any(|it| it.no == cited)
    }

    /// The search ends at our own events, which were resolved against our tips.
    pub(crate) fn descends_from_claim(&self, event: &Node) -> bool {
        let mut seen = HashSet::new();
        let mut pending = VecDeque::from(event.pdu.fields.prev_events.clone());
        while seen.len() < MAX_ANCESTORS_SEARCHED
            && let Some(id) = pending.pop_front()
        {
            if !seen.insert(id.clone()) {
                continue;
            }
            if self.caveats(&id).is_on_claim {
                return true;
            }
            let ancestor = self.find(&id).filter(|it| !self.is_local(&it.pdu.fields.sender));
            pending.extend(ancestor.iter().flat_map(|it| it.pdu.fields.prev_events.clone()));
        }
        // This turn's doubts are noted at its end. A claim that matters leaves the room forked.
        let is_new = |id| self.number(id).is_some_and(|no| no > self.last_event_at_start);
        pending.iter().any(|id| self.doubt(id).is_some() || is_new(id) && self.head.tips.len() > 1)
    }

    /// What current state becomes if it allows an event whose ancestors it knows nothing of, such as
    /// the sender's join. Resolution alone would admit a join on the strength of an invite that a
    /// banned user backdated, so each new auth event must also pass as if it had come by itself.
    pub(crate) fn state_beyond_gap(
        &mut self,
        event: &Node,
        before: State,
    ) -> Result<Option<State>> {
        let resolved = self.resolve_with_tips(before, |_| true)?;
        if self.check_as_news(event, resolved).is_err() {
            return Ok(None);
        }
        self.settle()?;
        let mut state = self.head.current;
        for cited in self.new_auth_events(event) {
            let wins = |slot| self.forest.get(resolved, slot) == cited.no;
            let counts = cited.pdu.membership.is_some() || cited.slot.is_some_and(wins);
            if counts && self.check_as_news(&cited, state).is_ok() {
                state = self.forest.with(state, entry(&cited));
            }
        }
        Ok(self.check_as_news(event, state).is_ok().then_some(resolved))
    }

    /// An event's auth chain without that of current state, oldest first.
    pub(crate) fn new_auth_events(&mut self, event: &Node) -> Vec<Arc<Node>> {
        self.move_chain_to(self.head.current);
        let known = Counts::new(self);
        let mut pending = BTreeSet::from_iter(event.auth.iter().copied());
        let mut new = Vec::new();
        while let Some(cited) = pending.pop_last() {
            if !known.contains(cited) {
                let cited = self.node(cited);
                pending.extend(&cited.auth);
                new.push(cited);
            }
        }
        self.resolutions.work += new.len();
        new.reverse();
        new
    }
}

/// What an event puts into a state.
fn entry(event: &Node) -> Option<(u32, EventNo)> {
    Some((event.slot.filter(|_| !event.is_rejected() && !event.is_waiting())?, event.no))
}
