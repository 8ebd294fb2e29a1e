//! Keeps an event whose signature cannot be checked yet from splitting the history around it.
//!
//! Its id is a hash, so it proves which parents it has even unsigned. If a child's claimed state is
//! just what those parents give, the tips behind it end as if it had been rejected. Otherwise our next
//! event would cite them, and every server would resolve it away. When it can be checked, the states
//! after it are worked out again.

use std::collections::{BTreeSet, HashMap, HashSet};

use halyard_model::{Result, SignedEvent};
use halyard_protocol::rooms::ReceiveEvents;
use ruma::OwnedEventId;

use crate::{
    EventNo, Graph, Node,
    omitted::{MAX_EVENTS_AMENDED, with_auth_chains},
    pdu::Pdu,
    storage::{State, States},
};

const MAX_DERIVED_A_TURN: usize = 50;

/// The nearest placed ancestors of an event, and the state that they give it.
type Behind = (Vec<OwnedEventId>, State);

impl Graph<'_> {
    /// Returns those of the `unchecked` events that lead back to placed ones. The caller vouches for
    /// their ids.
    pub fn pass_over(&mut self, unchecked: &[SignedEvent]) -> Result<Vec<OwnedEventId>> {
        let unplaced = unchecked.iter().filter(|event| self.state_after(&event.id).is_none());
        let mut unplaced = Vec::from_iter(unplaced.filter_map(|it| Pdu::parse(it.clone()).ok()));
        unplaced.sort_by_key(|pdu| pdu.fields.depth);
        let (mut passed, mut orphans) = (HashMap::new(), Vec::new());
        for pdu in unplaced {
            if let Some(behind) = self.behind(&pdu, &passed)? {
                orphans.extend(self.caveats(pdu.id()).orphans);
                passed.insert(pdu.id().clone(), behind);
            }
        }
        for orphan in orphans {
            let orphan = self.node(orphan);
            if let Some(((ancestors, derived), states)) =
                self.behind(&orphan.pdu, &passed)?.zip(orphan.states)
                && self.forest.diff(derived, states.before).is_empty()
                && (self.was_tip(&orphan) || self.marks(orphan.id()).superseded)
            {
                let replaced = self.supersede(&ancestors);
                self.advance_tips(&replaced, None);
                // A turn that stores no event changes nothing.
                self.store((*orphan).clone());
            }
        }
        Ok(passed.into_keys().collect())
    }

    fn behind(
        &mut self,
        event: &Pdu,
        passed: &HashMap<OwnedEventId, Behind>,
    ) -> Result<Option<Behind>> {
        let (mut ancestors, mut states) = (HashSet::new(), Vec::new());
        for parent in &event.fields.prev_events {
            let placed = self.state_after(parent).map(|state| (vec![parent.clone()], state));
            let Some((nearest, state)) = placed.or_else(|| passed.get(parent).cloned()) else {
                return Ok(None);
            };
            ancestors.extend(nearest);
            states.push(state);
        }
        Ok(Some((ancestors.into_iter().collect(), self.resolve(states)?)))
    }

    /// Places these events of `request`, which were passed over, even if they come only as auth events.
    pub fn take_passed_over(
        &mut self,
        request: &ReceiveEvents,
        ids: &[OwnedEventId],
    ) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let orphans = BTreeSet::from_iter(ids.iter().flat_map(|id| self.caveats(id).orphans));
        let mut first = with_auth_chains(request, ids.to_vec());
        first.events = first.outliers.extract_if(.., |event| ids.contains(&event.id)).collect();
        self.receive(&first)?;
        orphans
            .into_iter()
            .take(MAX_DERIVED_A_TURN)
            .try_for_each(|orphan| self.derive_again(orphan))
    }

    /// Gives an orphan and its descendants the states that their parents now lead to.
    fn derive_again(&mut self, orphan: EventNo) -> Result<()> {
        if self.head.last_event - orphan > MAX_EVENTS_AMENDED {
            return Ok(());
        }
        let mut later = Vec::from_iter((orphan..=self.head.last_event).map(|no| self.node(no)));
        later.sort_by_key(|event| (event.pdu.fields.depth, event.no));
        let (mut changed, mut reaches_tip) = (HashSet::new(), false);
        for event in later {
            let follows = event.pdu.fields.prev_events.iter().any(|id| changed.contains(id));
            let Some(old) = event.states.filter(|_| follows || event.no == orphan) else {
                continue;
            };
            let Some(before) = self.state_from_parents(&event.pdu)? else { continue };
            let is_forbidden = !event.is_rejected() && self.check_against(&event, before).is_err();
            if is_forbidden || self.forest.diff(old.before, before).is_empty() {
                continue;
            }
            let own = event.slot.filter(|slot| self.forest.get(old.after, *slot) == event.no);
            let after = self.forest.with(before, own.map(|slot| (slot, event.no)));
            if let Some(state) = self.head.tips.get_mut(&event.no) {
                (*state, self.resolutions.unsettled, reaches_tip) = (after, true, true);
            }
            changed.insert(event.id().clone());
            self.store(Node { states: Some(States { before, after }), ..(*event).clone() });
        }
        // Behind a further gap, the late event must stay a tip to count at all.
        if reaches_tip {
            self.confirm_claims(&[orphan])?;
        }
        self.settle()
    }
}
