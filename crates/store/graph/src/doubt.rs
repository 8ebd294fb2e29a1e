//! Keeps a claimed state from deciding who may read the events that rest on it.
//!
//! Honest servers build on a liar's events, so a false state is inherited. For such an event, what
//! our own current state held at the event's timestamp counts instead. Only its author chooses that
//! timestamp, so a liar can misplace none but its own events.
//!
//! That hides an honest message which crossed a user's leave. So its author may bear the claim out.

use std::sync::Arc;

use halyard_model::{Membership, StateKey};
use halyard_protocol::rooms::{Question, Unreadable};
use ruma::{EventId, UserId};
use ruma_state_res::Event;

use crate::{
    Graph, Node, SlotNo,
    change::{Placement, Shown},
    graph::HISTORY_VISIBILITY,
    storage::{Doubt, State},
};

/// How many values of one key are looked back through. A false state can also make them a cycle.
pub(crate) const MAX_CHANGES_SEARCHED: usize = 64;

impl Graph<'_> {
    /// Records which of this turn's events rest on a claim. Descent from one ends at our own
    /// events, and once a single tip is left, since the state is then ours.
    pub(crate) fn note_doubts(&mut self) {
        let ours = [self.head.current, self.current_at_start];
        for index in 0..self.placed.len() {
            let Placement { event, shown, gap, .. } = self.placed[index];
            let event = self.node(event);
            let Some(before) = event.states.map(|states| states.before) else { continue };
            let inherits = || {
                let is_ours = self.head.tips.len() == 1 && ours.contains(&before)
                    || self.is_local(&event.pdu.fields.sender);
                !is_ours && event.pdu.fields.prev_events.iter().any(|id| self.doubt(id).is_some())
            };
            if gap && self.caveats(event.id()).is_on_claim || inherits() {
                let is_history = matches!(shown, Shown::InGap | Shown::Late(_));
                let setting = self.held_at(&event, is_history, before, HISTORY_VISIBILITY);
                let visibility = self.visibility(before).max(Self::visibility_set_by(setting));
                self.doubts.insert(event.id().clone(), Doubt { visibility, is_history });
            }
        }
    }

    pub(crate) fn doubt(&self, id: &EventId) -> Option<Doubt> {
        self.doubts.get(id).copied().or_else(|| self.storage.doubt(id))
    }

    /// The membership that decides whether a user may read `event`, whose own state is `state`.
    pub(crate) fn membership_for(
        &self,
        event: &Node,
        doubt: Option<Doubt>,
        state: State,
        slot: SlotNo,
    ) -> Option<Membership> {
        match doubt {
            Some(doubt) => self.held_at(event, doubt.is_history, state, slot)?.pdu.membership,
            None => self.membership_at(state, slot),
        }
    }

    /// What only its author can say of an event that `user` cannot read.
    pub fn question_for_author(&self, unreadable: &Unreadable, user: &UserId) -> Option<Question> {
        let event = self.find(&unreadable.event).filter(|it| !self.is_local(it.sender()))?;
        let mut claimed = None;
        if unreadable.is_hidden {
            let visibility = self.doubt(event.id())?.visibility;
            let member = self.at_key(event.states?.before, &StateKey::member(user))?;
            let membership = member.pdu.membership.filter(|it| visibility.admits(Some(*it), true));
            claimed = Some((member.id().clone(), membership?));
        }
        let lacks_content =
            event.is_message() && event.is_stripped() && self.sender_has_stayed(&event);
        let (event, author) = (event.id().clone(), event.sender().server_name().to_owned());
        (claimed.is_some() || lacks_content).then_some(Question {
            event,
            author,
            claimed,
            lacks_content,
        })
    }

    /// Otherwise its server may have missed a redaction that we have not got either.
    fn sender_has_stayed(&self, event: &Node) -> bool {
        let member = self.at_key(self.head.current, &StateKey::member(event.sender()));
        let changes = member.into_iter().flat_map(|now| self.memberships_up_to(now));
        let stay = changes.take_while(|it| it.pdu.membership == Some(Membership::Join));
        stay.take(MAX_CHANGES_SEARCHED).any(|join| event.auth.contains(&join.no))
    }

    /// Goes back from a key's current value to the first that is older than `event`. The claimed
    /// value stands if it is met on the way, which allows for clocks, or if none is older.
    fn held_at(
        &self,
        event: &Node,
        is_history: bool,
        claimed: State,
        slot: SlotNo,
    ) -> Option<Arc<Node>> {
        let claimed = self.forest.get(claimed, slot);
        let is_older = |held: &Node| {
            let (held, event) = (&held.pdu.fields, &event.pdu.fields);
            held.origin_server_ts < event.origin_server_ts
                && (!is_history || held.depth < event.depth)
        };
        let replaced = |later: &Arc<Node>| match slot {
            HISTORY_VISIBILITY => self.at_slot(later.states?.before, slot),
            _ => self.replaced_membership(later),
        };
        std::iter::successors(self.at_slot(self.head.current, slot), replaced)
            .take(MAX_CHANGES_SEARCHED)
            .find(|held| held.no == claimed || is_older(held))
            .or_else(|| self.node_if(claimed))
    }
}
