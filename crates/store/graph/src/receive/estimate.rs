//! Tells when an event can be judged by current state without resolving the tips first.
//!
//! Resolving them after each event of a long branch would take quadratic time. So a request keeps an
//! estimate: the last resolved state, with the events accepted since laid over it. It is used only
//! where a resolution would give the same values for the keys that the auth rules read:
//!
//! - all tips agree on those keys, and [resolution] keeps what is unconflicted; or
//! - each event since the last resolution has merely [continued](Graph::only_continues) its branch,
//!   as 20,000 joins or bans in a row do.
//!
//! [resolution]: https://spec.matrix.org/latest/rooms/v11/#state-resolution

use halyard_model::Membership;
use ruma_state_res::Event;
use rustc_hash::FxHashSet;

use super::{Basis, Footing, Intake};
use crate::{Graph, Node, SlotNo, doubt::MAX_CHANGES_SEARCHED, serve::authorises};

pub(super) struct Estimate {
    /// A resolution might now differ from it in a key that the tips disagree on.
    pub is_stale: bool,
    /// The memberships that authorise conflicted events other than their own.
    relied_on: FxHashSet<SlotNo>,
}

impl Estimate {
    pub fn unknown() -> Self {
        Self { is_stale: true, relied_on: FxHashSet::default() }
    }
}

impl Graph<'_> {
    /// Whether the estimate has current state's value for each key that `event` is judged by.
    pub(super) fn estimate_decides(&self, event: &Node, footing: Footing, intake: &Intake) -> bool {
        let is_agreed = |slot: SlotNo| {
            let value = self.forest.get(intake.present, slot);
            // Resolution can fill a key that no tip has, from an auth chain.
            let states = self.head.tips.values().chain((value == 0).then_some(&self.head.current));
            states.into_iter().all(|state| self.forest.get(*state, slot) == value)
        };
        let keys =
            self.auth_keys(event.event_type(), event.sender(), event.state_key(), event.content());
        footing.basis == Basis::Parents
            && !self.follows_past(event)
            && !self.is_by_knocker(event, intake.present)
            && (!intake.estimate.is_stale
                || keys.iter().flatten().filter_map(|key| self.slot(key)).all(is_agreed))
    }

    /// To be called for each event that has passed current state, before it becomes a tip.
    pub(super) fn note_for_estimate(
        &mut self,
        event: &Node,
        footing: Footing,
        intake: &mut Intake,
    ) {
        if !intake.estimate.is_stale {
            let conflicted = std::mem::take(&mut self.resolutions.conflicted);
            let relied_on = conflicted.into_iter().flat_map(|no| self.relied_on(&self.node(no)));
            intake.estimate.relied_on.extend(relied_on.chain(self.relied_on(event)));
            intake.estimate.is_stale = !self.only_continues(event, footing, intake);
        }
    }

    fn relied_on(&self, event: &Node) -> Vec<SlotNo> {
        let cited = event.auth.iter().filter(|_| event.is_state());
        let others =
            cited.map(|no| self.node(*no)).filter(|it| it.state_key() != event.state_key());
        others.filter_map(|it| it.slot).collect()
    }

    /// Whether a resolution would take `event`, and change no other key that authorises anything.
    fn only_continues(&self, event: &Node, footing: Footing, intake: &Intake) -> bool {
        if footing.basis != Basis::Parents || !self.caveats(event.id()).orphans.is_empty() {
            return false;
        }
        if footing.is_past {
            return !event.is_state();
        }
        let tip = |id| self.head.tips.get(&self.number(id)?).copied();
        if event.prev_events().any(|id| tip(id) != Some(footing.before)) {
            return false;
        }
        let slot = event.pdu.key().and_then(|key| self.slot(&key));
        let Some(membership) = event.pdu.membership else {
            return !authorises(&Node { slot: slot.or(Some(SlotNo::MAX)), ..event.clone() });
        };
        let is_present = |no: &u32| {
            self.node(*no).slot.is_some_and(|slot| self.forest.get(intake.present, slot) == *no)
        };
        event.auth.iter().all(is_present)
            && slot.is_none_or(|slot| {
                // Until this turn has resolved the tips itself, it knows none of the conflicted events.
                let undoes_nothing = membership == Membership::Join
                    || self.head.current != self.current_at_start
                        && !intake.estimate.relied_on.contains(&slot);
                undoes_nothing && self.follows_every_value(event, slot)
            })
    }

    /// Whether each tip's value of a membership is an ancestor of `event`, and dated before it.
    fn follows_every_value(&self, event: &Node, slot: SlotNo) -> bool {
        let replaced = event.auth.iter().map(|no| self.node(*no)).find(|it| it.slot == Some(slot));
        let line = replaced.into_iter().flat_map(|it| self.memberships_up_to(it));
        let line = Vec::from_iter(line.take(MAX_CHANGES_SEARCHED));
        let mut values = self.head.tips.values().map(|state| self.forest.get(*state, slot));
        line.len() < MAX_CHANGES_SEARCHED
            && line.iter().all(|it| it.pdu.signed_ts() < event.pdu.signed_ts())
            && values.all(|value| value == 0 || line.iter().any(|it| it.no == value))
    }
}
