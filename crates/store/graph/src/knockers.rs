//! Keeps a server that has only knocked from changing anything but its knock.
//!
//! Anyone may knock, and a knock's parents and auth events enter resolution like any others. An
//! honest knock cites the tips of the server that hosts it. One that cites anything else is
//! soft-failed if that would undo others' state, or bring in what we would refuse. It still counts
//! once a member's event cites it, so we end with the state of a server that took it.

use std::collections::{BTreeSet, HashSet};

use halyard_model::{Membership, Result};

use crate::{EventNo, Graph, Node, storage::State};

/// A knock whose parents lie further apart, or further from our tips, is taken to meddle.
const MAX_ANCESTORS_SEARCHED: usize = 1_000;

impl Graph<'_> {
    /// Whether an event is a knock, or takes one back.
    pub(crate) fn is_by_knocker(&self, event: &Node, present: State) -> bool {
        let sender = event.pdu.fields.sender.as_str();
        match event.pdu.membership {
            Some(Membership::Knock) => true,
            Some(Membership::Leave) => {
                event.pdu.fields.state_key.as_deref() == Some(sender)
                    && self.membership_of(present, sender) == Some(Membership::Knock)
            }
            _ => false,
        }
    }

    /// Whether a knocker's event would harm others' state, by citing more than tips that we know.
    /// Unless `may_resolve`, its own state is taken for the outcome.
    pub(crate) fn meddles(
        &mut self,
        event: &Node,
        before: State,
        present: State,
        may_resolve: bool,
    ) -> Result<bool> {
        if self.cites_false_way_in(event, present) {
            return Ok(true);
        }
        let cited = &event.pdu.fields.prev_events;
        let placed = cited.iter().filter_map(|id| self.find(id)).filter(|it| it.states.is_some());
        let parents = BTreeSet::from_iter(placed.map(|parent| parent.no));
        let were_tips = cited.iter().all(|id| self.find(id).is_some_and(|it| self.was_tip(&it)));
        if were_tips && parents.len() == 1 || !self.harms(event, present, before) {
            return Ok(false);
        } else if !may_resolve {
            return Ok(true);
        }
        let (ancestors, lie_apart) = self.search_behind(&parents);
        if were_tips && lie_apart {
            return Ok(false);
        } else if ancestors.len() >= MAX_ANCESTORS_SEARCHED {
            return Ok(true);
        }
        let is_left = |tip: &EventNo| !parents.contains(tip) && !ancestors.contains(tip);
        let outcome = self.resolve_with_tips(before, is_left)?;
        Ok(self.harms(event, present, outcome))
    }

    /// Whether an event that anyone could have sent would do harm by ending a tip, now that its
    /// missing parents have come. The tip then stays until an event cites it.
    pub(crate) fn would_meddle_with(&mut self, orphan: &Node, tip: &Node) -> bool {
        let Some((own, tip)) = orphan.states.zip(tip.states) else { return false };
        (!orphan.is_established() || self.is_by_knocker(orphan, own.before))
            && self.harms(orphan, tip.after, own.before)
    }

    /// The next fork would put the auth chain up for resolution, and with it a join that we would refuse.
    fn cites_false_way_in(&mut self, event: &Node, present: State) -> bool {
        self.new_auth_events(event).iter().any(|cited| {
            matches!(cited.pdu.membership, Some(Membership::Join | Membership::Invite))
                && !self.was_tip(cited)
                && !self.would_have_admitted(present, &[cited.no])
        })
    }

    /// Whether `to` deletes a key other than the event's own, takes one back, or gives one a value
    /// that `from` would not have led to.
    fn harms(&mut self, event: &Node, from: State, to: State) -> bool {
        let own = event.pdu.key().and_then(|key| self.slot(&key));
        let changes = self.forest.diff(from, to).into_iter().filter(|slot| Some(slot.key) != own);
        let values = Vec::from_iter(changes.map(|slot| slot.new));
        self.resolutions.work += values.len();
        values.contains(&0) || !self.would_have_admitted(from, &values)
    }

    /// The ancestors of `parents` as far back as the oldest parent or tip, and whether that shows
    /// that no parent descends from another.
    fn search_behind(&mut self, parents: &BTreeSet<EventNo>) -> (HashSet<EventNo>, bool) {
        let oldest_parent = parents.first().copied().unwrap_or_default();
        let oldest = self.head.tips.keys().copied().chain([oldest_parent]).min();
        let (mut ancestors, mut pending) = (HashSet::new(), parents.clone());
        while ancestors.len() < MAX_ANCESTORS_SEARCHED
            && let Some(next) = pending.pop_last().filter(|next| Some(*next) > oldest)
        {
            let next = self.node(next);
            let earlier = next.pdu.fields.prev_events.iter().filter_map(|id| self.number(id));
            pending.extend(earlier.filter(|no| ancestors.insert(*no)));
        }
        self.resolutions.work += ancestors.len();
        let is_complete = pending.last().is_none_or(|next| *next <= oldest_parent);
        let lie_apart = is_complete && !parents.iter().any(|parent| ancestors.contains(parent));
        (ancestors, lie_apart)
    }
}
