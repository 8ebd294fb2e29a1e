//! Keeps the host of a rejoin from taking back what we knew, without bringing back what is over.
//!
//! ```text
//! fork <- topic <- we leave <- merge <- Dan joins <- the room closes <- we rejoin
//!    ^--- its author is demoted --'
//! ```
//!
//! The tips from before a rejoin are *former* tips. They may be its ancestors, and a resolution against
//! an ancestor undoes later changes: here Dan's join. So they are not resolved, and are cited only where
//! `local::former_tips` finds that safe.
//!
//! They end at once, unless the rejoin's state lacks a value of theirs that nothing has
//! [overruled](overruled). Current state then *upholds* that value, and leaves out what it forbids. No
//! event's own state has it, so it ends once the key is set again, or a descendant or the fetched
//! history has ended the tip.

mod overruled;
#[cfg(test)]
mod tests;
mod unfounded;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{Added, Membership, Result};

use self::unfounded::{Unfounded, has_line};
use crate::{
    Doubt, EventNo, Graph, Node, SlotNo,
    graph::{HISTORY_VISIBILITY, POWER_LEVELS},
    storage::{State, Way},
};

struct Rejoin {
    join: Arc<Node>,
    /// After the join, on its host's word.
    state: State,
    /// The room's last event before it.
    known: EventNo,
    /// Its [unfounded] values, among those that would replace the ones in question.
    unfounded: Unfounded,
}

impl Graph<'_> {
    /// For a `join` that brings us into the room, and is about to become a tip. We heard nothing after
    /// the event `known`.
    pub(crate) fn enter_by(&mut self, join: &Node, known: EventNo) -> Result<()> {
        self.settle()?;
        self.entry = Some(join.no);
        let state = join.states.map_or(State::EMPTY, |it| it.after);
        let rejoin =
            Rejoin { join: self.node(join.no), state, known, unfounded: Unfounded::default() };
        if self.yield_to(rejoin, self.head.current)? {
            self.end_tips_before(EventNo::MAX);
        }
        Ok(())
    }

    /// For a room whose former tips a release up to 0.6.0 has resolved against the present.
    pub fn mend_rejoin(&mut self) -> Result<()> {
        let Some(rejoin) = self.rejoin_with_former_tips() else { return Ok(()) };
        let former = Vec::from_iter(self.head.tips.range(..rejoin.join.no).map(|(_, it)| *it));
        self.forget_resolutions();
        let knew = self.resolve(former)?;
        let join = Node::clone(&rejoin.join);
        self.yield_to(rejoin, knew)?;
        // A turn that stores no event commits nothing.
        self.store(join);
        Ok(())
    }

    /// The tips with lower numbers than this are former tips.
    pub(crate) fn first_live_tip(&self) -> EventNo {
        let ends = self.head.tips.keys().next().zip(self.head.tips.keys().next_back());
        let Some((oldest, newest)) = ends.filter(|_| self.head.tips.len() > 1) else { return 0 };
        let entry = self.entry.or_else(|| self.storage.entry());
        entry.filter(|entry| (oldest + 1..=*newest).contains(entry)).unwrap_or(0)
    }

    /// What current state becomes if the other tips resolve to `resolved`.
    pub(crate) fn upholding(&mut self, resolved: State) -> State {
        let Some(mut rejoin) = self.rejoin_with_former_tips() else { return resolved };
        let current = self.head.current;
        let changes = self.forest.diff(current, resolved);
        self.resolutions.work += changes.len();
        rejoin.unfounded = self.unfounded(&rejoin, &changes);
        let (upheld, others): (Vec<_>, Vec<_>) = changes.into_iter().partition(|slot| {
            if slot.old == 0 {
                return self.is_unfounded_setting(&rejoin, slot.new);
            }
            let mut former = self.head.tips.range(..rejoin.join.no);
            let replaces = |new: Arc<Node>| self.check_as_news(&new, current).is_ok();
            former.any(|(_, state)| self.forest.get(*state, slot.key) == slot.old)
                && self.node_if(slot.old).is_some_and(|old| self.takes_back(&rejoin, &old))
                && !(slot.new > rejoin.join.no && replaces(self.node(slot.new)))
        });
        let mut values = self.newer_rights(&rejoin, resolved, others.iter().map(|it| it.new));
        values.extend(upheld.iter().map(|it| (it.key, it.old)));
        if values.is_empty() {
            return resolved;
        }
        let values = self.forest.with(State::EMPTY, values);
        let forbidden =
            self.forbidden_by(values, others.iter().map(|it| it.new).collect(), &rejoin);
        let forbidden = others.into_iter().filter(|slot| forbidden.contains(&slot.new));
        let kept = Vec::from_iter(upheld.into_iter().chain(forbidden).map(|it| (it.key, it.old)));
        self.forest.with(resolved, kept)
    }

    /// Whether the rejoin's state [skips](crate::skips) a value that current state has from a former tip. Anyone can have that
    /// state resolved against the present at any time. So only the rejoin's own history then ends those tips.
    pub(crate) fn needs_former_tips(&mut self) -> bool {
        let Some(mut rejoin) = self.rejoin_with_former_tips() else { return false };
        let mut changes = self.forest.diff(self.head.current, rejoin.state);
        changes.retain(|slot| {
            let mut former = self.head.tips.range(..rejoin.join.no);
            slot.old != 0 && former.any(|(_, state)| self.forest.get(*state, slot.key) == slot.old)
        });
        rejoin.unfounded = self.unfounded(&rejoin, &changes);
        changes.retain(|slot| self.takes_back(&rejoin, &self.node(slot.old)));
        let upheld = self.forest.with(rejoin.state, changes.iter().map(|it| (it.key, it.old)));
        !self.skips(upheld, rejoin.state).is_empty()
    }

    /// Leaves the former tips that are [needed](Self::needs_former_tips) out of those that an event has taken in.
    pub(crate) fn spare_former_tips(&mut self, replaced: &mut Vec<Arc<Node>>) {
        let first_live = self.first_live_tip();
        let is_former = |it: &Arc<Node>| it.no < first_live && self.head.tips.contains_key(&it.no);
        if replaced.iter().any(is_former) && self.needs_former_tips() {
            replaced.retain(|it| it.no >= first_live);
        }
    }

    pub(crate) fn end_tips_before(&mut self, first: EventNo) {
        let later = self.head.tips.split_off(&first);
        for tip in std::mem::replace(&mut self.head.tips, later).into_keys() {
            self.set_past(&self.node(tip), true);
        }
    }

    /// An event's own state does not have an upheld history visibility, which must still pick its readers.
    pub(crate) fn uphold_visibility(&mut self) {
        let setting = self.forest.get(self.head.current, HISTORY_VISIBILITY);
        let mut former = self.head.tips.range(..self.first_live_tip());
        if !former.any(|(_, state)| self.forest.get(*state, HISTORY_VISIBILITY) == setting) {
            return;
        }
        let visibility = self.visibility(self.head.current);
        for event in Vec::from_iter(self.placed.iter().map(|it| self.node(it.event))) {
            let is_looser = event.states.is_some_and(|it| self.visibility(it.before) < visibility);
            if is_looser && !self.is_past(&event) && self.doubt(event.id()).is_none() {
                let doubt = Doubt { visibility, is_history: false, is_on_loan: Added::new(false) };
                self.doubts.insert(event.id().clone(), doubt);
            }
        }
    }

    /// Whether a user's membership stands from before a rejoin that `event` follows, while values are upheld.
    /// If the event's own state has another, it must admit the user to nothing.
    pub(crate) fn upholds_membership(&self, event: &Node, slot: SlotNo) -> bool {
        let held = self.forest.get(self.head.current, slot);
        (held + 1..=event.no).contains(&self.first_live_tip()) && !self.is_past(event)
    }

    fn rejoin_with_former_tips(&self) -> Option<Rejoin> {
        let join = self.node_if(self.first_live_tip())?;
        let known = match self.ground(join.no).way {
            Some(Way::Join { known, .. }) => known,
            _ => *self.head.tips.range(..join.no).next_back()?.0,
        };
        Some(Rejoin { state: join.states?.after, join, known, unfounded: Unfounded::default() })
    }

    /// Takes those values out of current state which we `knew`, and which the rejoin lacks with good
    /// reason. Returns whether it lacks no others, and adds no unfounded setting.
    fn yield_to(&mut self, mut rejoin: Rejoin, knew: State) -> Result<bool> {
        let changes = self.forest.diff(knew, rejoin.state);
        let mut taken_back =
            Vec::from_iter(changes.iter().filter_map(|slot| self.node_if(slot.old)));
        rejoin.unfounded = self.unfounded(&rejoin, &changes);
        let adds =
            changes.iter().any(|it| it.old == 0 && self.is_unfounded_setting(&rejoin, it.new));
        taken_back.retain(|it| self.takes_back(&rejoin, it));
        let overruled = self.overruled(&rejoin, knew, &taken_back)?;
        let slots = overruled.iter().filter(|it| self.is_current(it)).filter_map(|it| it.slot);
        let yielded = Vec::from_iter(slots.map(|it| (it, self.forest.get(rejoin.state, it))));
        self.head.current = self.forest.with(self.head.current, yielded);
        self.resolutions.unsettled = true;
        Ok(overruled.len() == taken_back.len() && !adds)
    }

    /// Whether a rejoin's state has neither this value nor a well-founded later one. Only a ban stands in the way of
    /// the join itself, since the host may never have got the user's leave.
    ///
    /// Only memberships and power levels cite what they replace. Another value is not later just because
    /// it is new to us, since the host may lag behind our first join.
    fn takes_back(&self, rejoin: &Rejoin, value: &Node) -> bool {
        let Some(held) = value.slot.and_then(|slot| self.at_slot(rejoin.state, slot)) else {
            return true;
        };
        let is_later = held.no > rejoin.known
            && held.pdu.fields.depth > value.pdu.fields.depth
            && held.written_ms() >= value.written_ms();
        match value.pdu.membership {
            Some(it) if held.no == rejoin.join.no && it != Membership::Ban => false,
            _ if rejoin.unfounded.events.contains(&held.no) && !self.is_news(rejoin, value) => true,
            None if value.slot != Some(POWER_LEVELS) => held.no != value.no && !is_later,
            _ => self.memberships_up_to(held).all(|earlier| earlier.no != value.no),
        }
    }

    /// Some of these `changes` may have come with the rejoin, and have been left out since. These are the memberships and
    /// power levels that have been set meanwhile in place of what they cite. An upheld value ends so, but its successor
    /// may well forbid the same.
    fn newer_rights(
        &self,
        rejoin: &Rejoin,
        resolved: State,
        changes: impl Iterator<Item = EventNo>,
    ) -> BTreeMap<SlotNo, EventNo> {
        let left_out = changes.filter(|no| *no < rejoin.join.no).filter_map(|no| self.node_if(no));
        let cited = left_out.flat_map(|it| self.auth_of(&it)).filter(|it| has_line(it));
        let rights = cited.filter_map(|it| it.slot).map(|it| (it, self.forest.get(resolved, it)));
        rights.filter(|(_, no)| *no > rejoin.join.no).collect()
    }

    /// What these `values` forbid among some `changes` and their auth chains. As in a resolution, a forbidden
    /// event authorises nothing: current state's value stands in for it.
    fn forbidden_by(
        &mut self,
        values: State,
        mut changes: Vec<EventNo>,
        rejoin: &Rejoin,
    ) -> BTreeSet<EventNo> {
        let mut events = BTreeSet::new();
        while let Some(no) = changes.pop() {
            if no != 0 && no != rejoin.join.no && events.insert(no) {
                let cited = self.auth_of(&self.node(no)).into_iter();
                let open = cited.filter(|it| self.is_news(rejoin, it) && !self.is_current(it));
                changes.extend(open.map(|it| it.no));
            }
        }
        self.resolutions.work += events.len();
        let mut forbidden = BTreeSet::new();
        // An event has a higher number than its auth events.
        for event in events.into_iter().map(|no| self.node(no)) {
            let in_force = |cited: Arc<Node>| match forbidden.contains(&cited.no) {
                true => self.at_slot(self.head.current, cited.slot?),
                false => Some(cited),
            };
            let auth = Vec::from_iter(self.auth_of(&event).into_iter().filter_map(in_force));
            if self.check_with(&event, values, &auth).is_err() {
                forbidden.insert(event.no);
            }
        }
        forbidden
    }
}
