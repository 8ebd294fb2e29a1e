//! Keeps a server that has only knocked from changing anything but its knock.
//!
//! Anyone may knock, and a knock's parents and auth events enter resolution like any others. An
//! honest knock cites the tips of the server that hosts it. One that cites anything else is
//! soft-failed if that would tell on others. It still counts once a member's event cites it, so we
//! end with the state of a server that took it.

use std::collections::{BTreeSet, HashSet};

use halyard_model::{Membership, Result};
use ruma::OwnedEventId;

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

    /// Whether a knocker's event would change more than its own key, by citing what no host offers.
    /// Unless `may_resolve`, any difference from `present` is taken for a change.
    pub(crate) fn meddles(
        &mut self,
        event: &Node,
        before: State,
        present: State,
        may_resolve: bool,
    ) -> Result<bool> {
        if self.cites_unknown_way_in(event) {
            return Ok(true);
        }
        if !self.differs_for_others(event, before, present) {
            return Ok(false);
        }
        let placed = |id: &OwnedEventId| self.find(id).filter(|parent| parent.states.is_some());
        let parents: Option<Vec<_>> = event.pdu.fields.prev_events.iter().map(placed).collect();
        // Across a gap we cannot tell which tips it will end.
        let Some(parents) = parents else { return Ok(true) };
        let were_tips = parents.iter().all(|parent| self.was_tip(parent));
        if were_tips && parents.len() == 1 {
            return Ok(false);
        } else if !may_resolve {
            return Ok(true);
        }
        let parents = BTreeSet::from_iter(parents.iter().map(|parent| parent.no));
        let (ancestors, lie_apart) = self.search_behind(&parents);
        if were_tips && lie_apart {
            return Ok(false);
        }
        let hides_gap = |it: &Node| !self.was_tip(it) && self.caveats(it.id()).is_on_claim;
        if ancestors.len() >= MAX_ANCESTORS_SEARCHED
            || parents.iter().chain(&ancestors).any(|no| hides_gap(&self.node(*no)))
        {
            return Ok(true);
        }
        let is_left = |tip: &EventNo| !parents.contains(tip) && !ancestors.contains(tip);
        let left = self.head.tips.iter().filter(|(tip, _)| is_left(tip)).map(|(_, state)| *state);
        let outcome = self.resolve(Vec::from_iter(left.chain([before])))?;
        Ok(self.differs_for_others(event, outcome, present))
    }

    /// The next fork would put the auth chain up for resolution, and with it a join that we never took.
    fn cites_unknown_way_in(&mut self, event: &Node) -> bool {
        self.new_auth_events(event).iter().any(|cited| {
            matches!(cited.pdu.membership, Some(Membership::Join | Membership::Invite))
                && !self.was_tip(cited)
        })
    }

    fn differs_for_others(&self, event: &Node, one: State, other: State) -> bool {
        let own = event.pdu.key().and_then(|key| self.slot(&key));
        self.forest.diff(one, other).iter().any(|slot| Some(slot.key) != own)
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
