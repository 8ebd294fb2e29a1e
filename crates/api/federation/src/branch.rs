//! Events from another server, gathered until a room can take them as one commit.
//!
//! Only what the first events lead to is kept, so a server cannot slip in others. Whatever depends
//! on an event that cannot be had is given up. No IO happens here.

use std::collections::{HashMap, HashSet};

use halyard_model::Json;
use halyard_peers::Pdu;
use halyard_protocol::{
    rooms::{Moment, ReceiveEvents, Source},
    unchecked::{Credit, Unchecked},
};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, RoomId};

type Needs = fn(&Pdu) -> Vec<&OwnedEventId>;

#[derive(Clone, Default)]
pub struct Branch {
    /// Each with its place in the order of arrival.
    events: HashMap<OwnedEventId, (usize, Pdu)>,
    outliers: HashMap<OwnedEventId, Pdu>,
    state_before: HashMap<OwnedEventId, Vec<OwnedEventId>>,
    /// The events for which that is our own current state.
    borrowers: HashSet<OwnedEventId>,
    /// Parents that neither the room nor this branch has, each with one child that we do.
    open: HashMap<OwnedEventId, OwnedEventId>,
    /// Our way into the room, and the open parents that only events from before it cite. To walk
    /// on from those would bring the room's whole history as news.
    pub entry: Option<Moment>,
    history: HashSet<OwnedEventId>,
    lost: HashSet<OwnedEventId>,
    /// Events that can get no place, but may yet be needed as auth events or state.
    set_aside: HashMap<OwnedEventId, Pdu>,
    /// Events that have their place in the room, so that nothing is needed for them.
    placed: HashSet<OwnedEventId>,
    /// Events that got no place in a part which was split off. They are offered again with the rest.
    carried: HashSet<OwnedEventId>,
    /// The count and size of all that was ever added, which is what the limits are on.
    pub added: usize,
    pub bytes: usize,
    /// Its unchecked events that hold meanwhile, if they are restrictions.
    pub vouched: HashMap<OwnedEventId, Credit>,
}

impl Branch {
    pub fn new(events: Vec<Pdu>) -> Self {
        let mut branch = Self::default();
        events.into_iter().for_each(|event| branch.add(event));
        branch
    }

    /// The history behind these parents, which the room lacks, each with a child that it has.
    pub fn behind(open: HashMap<OwnedEventId, OwnedEventId>) -> Self {
        Self { open, ..Self::default() }
    }

    /// A join with the state before it. It is empty if the join's auth chain is not all there.
    pub fn of_join(join: Pdu, state: Vec<Pdu>, auth_chain: Vec<Pdu>) -> Self {
        let id = join.signed.id.clone();
        let state_ids = state.iter().map(|event| &event.signed.id).filter(|each| **each != id);
        let state_ids = state_ids.cloned().collect_vec();
        let mut branch = Self::new(vec![join]);
        let unchecked = state.iter().filter(|it| it.awaits.is_some());
        branch.vouched.extend(unchecked.map(|it| (it.signed.id.clone(), Credit::Hosted)));
        branch.bridge(id, state_ids);
        branch.add_outliers(state.into_iter().chain(auth_chain));
        branch.lose(branch.cited_auth_events());
        branch
    }

    fn add(&mut self, event: Pdu) {
        self.count(&event);
        self.outliers.remove(&event.signed.id);
        self.events.entry(event.signed.id.clone()).or_insert((self.added, event));
    }

    fn count(&mut self, event: &Pdu) {
        self.added += 1;
        self.bytes += event.signed.pdu.as_str().len();
    }

    pub fn add_outliers(&mut self, events: impl IntoIterator<Item = Pdu>) {
        for event in events {
            if !self.holds(&event.signed.id) {
                self.count(&event);
                self.outliers.insert(event.signed.id.clone(), event);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn event(&self, id: &EventId) -> Option<&Pdu> {
        self.events.get(id).map(|(_, event)| event)
    }

    pub fn holds(&self, id: &EventId) -> bool {
        self.events.contains_key(id) || self.outliers.contains_key(id) || self.placed.contains(id)
    }

    pub fn events(&self) -> impl Iterator<Item = &Pdu> {
        self.events.values().map(|(_, event)| event)
    }

    pub fn ids(&self) -> Vec<OwnedEventId> {
        self.events.keys().cloned().collect()
    }

    pub fn note_placed(&mut self, ids: impl IntoIterator<Item = OwnedEventId>) {
        self.placed.extend(ids);
    }

    fn unplaced(&self) -> impl Iterator<Item = &Pdu> {
        self.events().filter(|event| !self.placed.contains(&event.signed.id))
    }

    pub fn all(&self) -> impl Iterator<Item = &Pdu> {
        self.unplaced().chain(self.outliers.values())
    }

    /// Takes the room's word for which parents are missing.
    pub fn reopen(&mut self, missing: Vec<OwnedEventId>) {
        let missing: HashSet<_> = missing.into_iter().collect();
        let edges = self.unbridged().flat_map(|child| {
            let parents = child.prev_events.iter().filter(|parent| missing.contains(*parent));
            parents.map(|parent| (parent.clone(), child.signed.id.clone(), self.is_history(child)))
        });
        let edges = edges.collect_vec();
        (self.open, self.history) = Default::default();
        edges.into_iter().for_each(|(parent, child, old)| self.open_parent(parent, child, old));
    }

    fn is_history(&self, event: &Pdu) -> bool {
        self.precedes_entry(&event.signed.pdu)
    }

    fn precedes_entry(&self, pdu: &Json) -> bool {
        let written = || pdu.parse::<Moment>();
        self.entry.is_some_and(|entry| written().is_ok_and(|it| it.precedes(entry)))
    }

    fn open_parent(&mut self, parent: OwnedEventId, child: OwnedEventId, is_history: bool) {
        if !is_history {
            self.history.remove(&parent);
            self.open.insert(parent, child);
        } else if !self.open.contains_key(&parent) {
            self.history.insert(parent.clone());
            self.open.insert(parent, child);
        }
    }

    fn unbridged(&self) -> impl Iterator<Item = &Pdu> {
        self.unplaced().filter(|event| !self.state_before.contains_key(&event.signed.id))
    }

    /// The events to walk back from, which together cite every open parent that may yet be had.
    pub fn frontier(&self) -> Vec<OwnedEventId> {
        let open = self.open.iter().filter(|(parent, _)| self.is_wanted(parent));
        open.map(|(_, child)| child).unique().cloned().collect()
    }

    /// The parents of `events` that a walk need not return. A server that is not told of them may
    /// fill a page with their ancestors, and never come to the ones that we lack.
    pub fn settled_parents(&self, events: &[OwnedEventId]) -> Vec<OwnedEventId> {
        let parents = events.iter().filter_map(|id| self.event(id)).flat_map(|it| &it.prev_events);
        parents.filter(|id| !self.is_wanted(id)).unique().cloned().collect()
    }

    /// The open parents that may yet be had.
    pub fn wanted(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.open.keys().filter(|id| self.is_wanted(id))
    }

    /// In keys, of those that bridge its gaps.
    pub fn largest_state(&self) -> usize {
        self.state_before.values().map(Vec::len).max().unwrap_or(0)
    }

    pub fn is_wanted(&self, id: &EventId) -> bool {
        self.open.contains_key(id) && !self.is_given_up(id) && !self.history.contains(id)
    }

    fn is_given_up(&self, id: &EventId) -> bool {
        self.lost.contains(id) || self.set_aside.contains_key(id)
    }

    /// Whether neither the room nor this branch gives this parent a place.
    pub fn lacks_parent(&self, id: &EventId) -> bool {
        self.open.contains_key(id) || self.set_aside.contains_key(id)
    }

    /// Adds the events of `page` that open parents lead to, as far as they are `unknown` to the
    /// room. Returns the parents that it met and the room has, or `None` if it added nothing.
    pub fn extend(
        &mut self,
        page: Vec<Pdu>,
        unknown: &HashSet<OwnedEventId>,
    ) -> Option<Vec<OwnedEventId>> {
        let page = page.into_iter().map(|event| (event.signed.id.clone(), event));
        let mut page: HashMap<_, _> = page.filter(|(id, _)| !self.is_given_up(id)).collect();
        let mut wanted = page.keys().filter(|id| self.is_wanted(id)).cloned().collect_vec();
        let (progress, mut known) = (!wanted.is_empty(), Vec::new());
        while let Some(id) = wanted.pop() {
            let Some(event) = page.remove(&id) else { continue };
            self.open.remove(&id);
            let is_history = self.is_history(&event);
            for parent in &event.prev_events {
                if !unknown.contains(parent) {
                    known.push(parent.clone());
                } else if !self.events.contains_key(parent) {
                    self.open_parent(parent.clone(), id.clone(), is_history);
                    wanted.extend((!is_history).then(|| parent.clone()));
                }
            }
            self.add(event);
        }
        progress.then_some(known)
    }

    /// The events that need the state before them, because a parent of theirs is still open.
    pub fn gaps(&self) -> Vec<OwnedEventId> {
        let cut_off = |event: &&Pdu| event.prev_events.iter().any(|id| self.lacks_parent(id));
        self.unbridged().filter(cut_off).map(|event| event.signed.id.clone()).collect()
    }

    pub fn bridge(&mut self, event: OwnedEventId, mut state: Vec<OwnedEventId>) {
        state.retain(|id| !self.lost.contains(id));
        self.state_before.insert(event, state);
    }

    /// Bridges a gap with our `current` state, for want of the real one.
    pub fn lend(&mut self, event: OwnedEventId, current: Vec<OwnedEventId>) {
        self.borrowers.insert(event.clone());
        self.bridge(event, current);
    }

    /// The auth events that the branch cites and does not hold.
    pub fn cited_auth_events(&self) -> Vec<OwnedEventId> {
        let cited = self.all().flat_map(|event| &event.auth_events);
        cited.filter(|id| !self.holds(id)).unique().cloned().collect()
    }

    /// Gives up on `ids`, and on every event that they authorise. The children of those stay, since
    /// they can still be placed by their state.
    pub fn lose(&mut self, ids: Vec<OwnedEventId>) {
        self.remove(ids, |event| event.auth_events.iter().collect());
    }

    /// Gives up on a place for this event. Its children stay, and now need their state.
    pub fn set_aside(&mut self, id: &EventId) {
        self.state_before.remove(id);
        self.set_aside.extend(self.events.remove_entry(id).map(|(id, (_, event))| (id, event)));
    }

    /// Sets aside `ids` and their descendants, up to those that are `spared`.
    pub fn set_aside_from(&mut self, mut ids: Vec<OwnedEventId>, spared: impl Fn(&Pdu) -> bool) {
        let mut children = self.dependants(|event| event.prev_events.iter().collect());
        while let Some(id) = ids.pop() {
            if self.event(&id).is_some_and(|event| !spared(event)) {
                self.set_aside(&id);
                ids.extend(children.remove(&id).unwrap_or_default());
            }
        }
    }

    /// Those of `ids` that were set aside become outliers.
    pub fn recall(&mut self, ids: &[OwnedEventId]) {
        let recalled = ids.iter().filter_map(|id| self.set_aside.get(id)).cloned().collect_vec();
        self.add_outliers(recalled);
    }

    /// The events that no other of the branch has as a parent.
    pub fn heads(&self) -> Vec<OwnedEventId> {
        let parents: HashSet<_> = self.events().flat_map(|event| &event.prev_events).collect();
        self.events.keys().filter(|id| !parents.contains(id)).cloned().collect()
    }

    /// The state events that came without their content.
    pub fn stripped_state(&self) -> impl Iterator<Item = &Pdu> {
        self.all().filter(|event| event.fails_hash && event.state_key.is_some())
    }

    /// Puts a whole copy in the place of one that it holds.
    pub fn restore(&mut self, whole: Pdu) {
        let id = &whole.signed.id;
        let held = self.events.get_mut(id).map(|(_, event)| event).or(self.outliers.get_mut(id));
        if let Some(held) = held.filter(|_| !whole.fails_hash) {
            *held = whole;
        }
    }

    /// The older half of the events, which cites none of the rest.
    pub fn older_half(&self) -> Vec<OwnedEventId> {
        let mut order = self.parents_first();
        // Each part must have an event that was not offered before, or this would never end.
        let untried = order.iter().positions(|id| !self.carried.contains(id)).collect_vec();
        order.truncate(if untried.len() > 1 { untried[untried.len() / 2] } else { 0 });
        order
    }

    /// The events that may lie behind the newest gap. In one commit with that gap they would be listed as
    /// late, and so never be unread.
    pub fn before_gap(&self) -> Vec<OwnedEventId> {
        let depth = |event: &Pdu| event.signed.pdu.parse::<Moment>().map_or(0, |it| it.depth);
        let bridged = self.state_before.keys().filter_map(|id| self.event(id));
        let Some(gap) = bridged.filter(|event| !self.is_history(event)).map(depth).max() else {
            return Vec::new();
        };
        let (mut older, mut newer) = (Vec::new(), HashSet::new());
        for id in self.parents_first() {
            let (_, event) = &self.events[&id];
            let mut cited = event.prev_events.iter().chain(&event.auth_events);
            match depth(event) < gap.saturating_sub(1) && !cited.any(|id| newer.contains(id)) {
                true => older.push(id),
                false => _ = newer.insert(id),
            }
        }
        older.retain(|id| self.is_untried(id));
        older
    }

    fn is_untried(&self, id: &EventId) -> bool {
        !self.placed.contains(id) && !self.carried.contains(id)
    }

    /// The room knows that an event is late only if it comes together with the hole that it leads to. So if
    /// `older` has such an event, all that leads to one of these `holes` goes first instead. `None` if that
    /// is everything.
    pub fn keeping_late_together(
        &self,
        older: Vec<OwnedEventId>,
        mut holes: Vec<OwnedEventId>,
    ) -> Option<Vec<OwnedEventId>> {
        let mut late = HashSet::new();
        while let Some(id) = holes.pop() {
            if let Some(event) = self.event(&id).filter(|_| late.insert(id.clone())) {
                holes.extend(event.prev_events.iter().chain(&event.auth_events).cloned());
            }
        }
        late.retain(|id| self.is_untried(id));
        if !older.iter().any(|id| late.contains(id)) {
            return Some(older);
        }
        let has_rest = self.events.keys().any(|id| self.is_untried(id) && !late.contains(id));
        has_rest.then(|| self.parents_first().into_iter().filter(|id| late.contains(id)).collect())
    }

    /// Takes out the outliers and these events, which cite none of the rest.
    pub fn split_off(&mut self, order: Vec<OwnedEventId>) -> Option<Self> {
        if order.is_empty() {
            return None;
        }
        let mut older = Self {
            lost: self.lost.clone(),
            entry: self.entry,
            borrowers: self.borrowers.clone(),
            vouched: self.vouched.clone(),
            carried: self.carried.clone(),
            ..Self::default()
        };
        older.add_outliers(std::mem::take(&mut self.outliers).into_values());
        for id in order {
            older.state_before.extend(self.state_before.remove_entry(&id));
            older.add(self.events.remove(&id)?.1);
        }
        Some(older)
    }

    /// Takes those events back from a committed part that failed on a claimed state and are `unplaced`. Such
    /// an event keeps its place only in a commit that builds on it.
    pub fn carry_over(&mut self, older: &mut Self, unplaced: Vec<OwnedEventId>) {
        for id in unplaced {
            self.state_before.extend(older.state_before.remove_entry(&id));
            self.events.extend(older.events.remove_entry(&id));
            self.carried.insert(id);
        }
    }

    /// For a part that was split off and committed, since events may wait behind it too.
    pub fn take_back(&mut self, older: Self) {
        self.events.extend(older.events);
    }

    fn parents_first(&self) -> Vec<OwnedEventId> {
        let newest_first = self.events.values().sorted_unstable_by_key(|(place, _)| *place);
        let mut pending = Vec::from_iter(newest_first.map(|(_, event)| (event, false)));
        let (mut seen, mut order) = (HashSet::new(), Vec::new());
        while let Some((event, follows_parents)) = pending.pop() {
            if follows_parents {
                order.push(event.signed.id.clone());
            } else if seen.insert(&event.signed.id) {
                pending.push((event, true));
                let cited = event.prev_events.iter().chain(&event.auth_events);
                pending.extend(cited.filter_map(|id| Some((self.event(id)?, false))));
            }
        }
        order
    }

    fn dependants(&self, needs: Needs) -> HashMap<OwnedEventId, Vec<OwnedEventId>> {
        let edges = self.all().flat_map(|event| {
            needs(event).into_iter().map(|needed| (needed.clone(), event.signed.id.clone()))
        });
        edges.into_group_map()
    }

    fn remove(&mut self, mut ids: Vec<OwnedEventId>, needs: Needs) {
        if ids.is_empty() {
            return;
        }
        let mut dependants = self.dependants(needs);
        while let Some(id) = ids.pop() {
            ids.extend(dependants.remove(&id).unwrap_or_default());
            self.events.remove(&id);
            self.outliers.remove(&id);
            self.set_aside.remove(&id);
            self.state_before.remove(&id);
            self.lost.insert(id);
        }
        for state in self.state_before.values_mut() {
            state.retain(|id| !self.lost.contains(id));
        }
    }

    /// Its events and outliers whose signatures lack a key.
    pub fn unchecked(&self) -> impl Iterator<Item = &Pdu> {
        self.events().chain(self.outliers.values()).filter(|event| event.awaits.is_some())
    }

    /// Whether an event's auth chain has an unchecked event, as far as the branch holds it. A room does
    /// without unchecked power levels, so the search ends at any.
    pub fn rests_on_unchecked(&self, id: &OwnedEventId) -> bool {
        let (mut pending, mut seen) = (vec![id], HashSet::new());
        while let Some(id) = pending.pop() {
            match self.event(id).or(self.outliers.get(id)).filter(|_| seen.insert(id)) {
                Some(event) if event.kind == "m.room.power_levels" => {}
                Some(event) if event.awaits.is_some() => return true,
                Some(event) => pending.extend(&event.auth_events),
                None => {}
            }
        }
        false
    }

    pub fn command(&self, room: &RoomId, source: Source) -> ReceiveEvents {
        let events = self.events.values().sorted_unstable_by_key(|(place, _)| *place);
        ReceiveEvents {
            events: events.map(|(_, event)| event.signed.clone()).collect(),
            outliers: self.outliers.values().map(|event| event.signed.clone()).collect(),
            state_before: self.state_before.clone().into_iter().collect(),
            borrowers: self.borrowers.iter().cloned().collect(),
            unchecked: self
                .unchecked()
                .filter_map(|event| {
                    let (event, key) = (event.signed.id.clone(), event.awaits.clone()?);
                    let credit = self.vouched.get(&event).cloned().unwrap_or(Credit::Unknown);
                    Some(Unchecked { event, key, credit })
                })
                .collect(),
            ..ReceiveEvents::new(room.into(), source)
        }
    }
}

#[cfg(test)]
mod tests;
