//! Keeps a claimed state from deciding who may read the events that rest on it.
//!
//! Honest servers build on a liar's events, so a false state is inherited. For such an event, what
//! our own current state held at the event's timestamp counts instead. Only its author chooses that
//! timestamp, so a liar can misplace none but its own events.
//!
//! That hides an honest message which crossed a user's leave. So its author may bear the claim out.

use std::sync::Arc;

use halyard_model::{Added, Audience, Membership, StateKey, Visibility};
use halyard_protocol::{
    errands::Doubted,
    rooms::{Question, Unreadable},
};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, OwnedServerName, UserId};
use ruma_state_res::Event;

use crate::{
    EventNo, Graph, Node, SlotNo,
    audience::openness,
    change::{Placement, Shown},
    graph::HISTORY_VISIBILITY,
    storage::{Doubt, Ground, State, Way},
};

/// How many values of one key are looked back through. A false state can also make them a cycle.
pub(crate) const MAX_CHANGES_SEARCHED: usize = 64;
/// The oldest keys have the first slots, so those hold the members who have stayed longest.
const MAX_SLOTS_SEARCHED: SlotNo = 1_000;
const MAX_WITNESSES: usize = 3;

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
                !is_ours && event.pdu.fields.prev_events.iter().any(|id| self.passes_doubt_on(id))
            };
            if gap && self.caveats(event.id()).is_on_claim || inherits() {
                let is_history = matches!(shown, Shown::Late(_));
                self.note_doubt(&event, before, is_history);
            }
        }
    }

    /// An event of ours has a doubt that no claim gave it, if it keeps a visibility that was loosened later.
    fn passes_doubt_on(&self, id: &EventId) -> bool {
        let was_on_claim = |event: &Node| {
            let Ground { claim, way, .. } = self.ground(event.no);
            claim.is_some() && !matches!(way, Some(Way::Join { .. }))
                || self.caveats(id).is_on_claim
        };
        self.doubt(id).is_some()
            && self.find(id).is_some_and(|it| !self.is_local(it.sender()) || was_on_claim(&it))
    }

    /// Brings what a claim or an unchecked visibility says of an event's readers into this turn, for a
    /// review that may have given it another state `before`.
    pub(crate) fn renew_doubt(&mut self, event: &Node, before: State) {
        let rests_on_claim = || {
            self.caveats(event.id()).is_on_claim
                || event.pdu.fields.prev_events.iter().any(|id| self.passes_doubt_on(id))
        };
        match self.doubt(event.id()) {
            Some(doubt) if doubt.is_on_loan() && !rests_on_claim() => {
                self.lifted_doubts.insert(event.id().clone());
            }
            Some(doubt) if self.is_local(event.sender()) => {
                self.doubts.insert(event.id().clone(), doubt);
            }
            Some(doubt) => self.note_doubt(event, before, doubt.is_history),
            None => {}
        }
        let ground = self.ground(event.no);
        self.grounds.extend(ground.closed.is_some().then_some((event.no, ground)));
    }

    fn note_doubt(&mut self, event: &Node, before: State, is_history: bool) {
        let is_on_loan = self.rests_on_loan(event, before);
        let claimed = if is_on_loan { State::EMPTY } else { before };
        let settings = self.held_at(event, is_history, claimed, HISTORY_VISIBILITY);
        let visibility =
            settings.map(Self::visibility_set_by).fold(self.visibility(before), Visibility::max);
        let doubt = Doubt { visibility, is_history, is_on_loan: Added::new(is_on_loan) };
        self.doubts.insert(event.id().clone(), doubt);
    }

    pub(crate) fn doubt(&self, id: &EventId) -> Option<Doubt> {
        let stored = || self.storage.doubt(id).filter(|_| !self.lifted_doubts.contains(id));
        self.doubts.get(id).copied().or_else(stored)
    }

    /// The membership that decides whether a user may read `event`, whose own state is `state`.
    pub(crate) fn membership_for(
        &self,
        event: &Node,
        doubt: Option<Doubt>,
        state: State,
        slot: SlotNo,
    ) -> Option<Membership> {
        let Some(doubt) = doubt else { return self.membership_at(state, slot) };
        let held = |claimed| {
            let values = self.held_at(event, doubt.is_history, claimed, slot);
            values.map(|value| value?.pdu.membership).min_by_key(openness)?
        };
        // A user learns of their own removal whatever its date.
        match doubt.is_on_loan() && event.slot != Some(slot) {
            true => std::cmp::min_by_key(held(state), held(State::EMPTY), openness),
            false => held(state),
        }
    }

    /// What a user was just after an event. `None` if its state is unknown, or only [lent](crate::loans).
    pub fn membership_after(&self, event: &EventId, user: &UserId) -> Option<Membership> {
        let (event, doubt) = (self.find(event)?, self.doubt(event));
        let state = event.states.filter(|_| !doubt.is_some_and(Doubt::is_on_loan))?.after;
        let slot = self.slot(&StateKey::member(user));
        // Only the author's confirmation of the claim shows the user an event that the doubt hides.
        let held = slot.and_then(|slot| match self.membership_for(&event, doubt, state, slot) {
            held if doubt.is_none_or(|it| it.visibility.admits(held, true)) => held,
            _ => self.membership_at(state, slot),
        });
        Some(held.unwrap_or(Membership::Leave))
    }

    /// What other servers could settle of an event that `user` cannot read.
    pub fn questions_about(&self, unreadable: &Unreadable, user: &UserId) -> Option<Vec<Question>> {
        let event = self.find(&unreadable.event).filter(|it| !self.is_local(it.sender()))?;
        let claimed =
            if unreadable.is_hidden { Some(self.claim_that_admits(&event, user)?) } else { None };
        let is_wanted = event.is_stripped() && self.is_inert(&event);
        let mut holders = if is_wanted { self.witnesses(&event) } else { Vec::new() };
        let author = event.sender().server_name();
        let lacks_content = holders.iter().any(|it| it == author);
        holders.retain(|it| it != author);
        let ask = |server, claimed, lacks_content| Question {
            event: event.id().clone(),
            server,
            claimed,
            lacks_content,
        };
        let mut questions = Vec::from_iter(holders.into_iter().map(|it| ask(it, None, true)));
        if claimed.is_some() || lacks_content {
            questions.push(ask(author.to_owned(), claimed, lacks_content));
        }
        Some(questions)
    }

    /// The user's member event in the state that is claimed for `event`, if it lets them read that.
    fn claim_that_admits(&self, event: &Node, user: &UserId) -> Option<(OwnedEventId, Membership)> {
        let visibility = self.doubt(event.id())?.visibility;
        let member = self.at_key(event.states?.before, &StateKey::member(user))?;
        let membership = member.pdu.membership.filter(|it| visibility.admits(Some(*it), true))?;
        Some((member.id().clone(), membership))
    }

    /// Those whom only a doubt keeps out of the `audience` of an event of this turn, with its author's server.
    pub(crate) fn doubted_readers(
        &self,
        event: &Node,
        audience: &Audience,
    ) -> impl Iterator<Item = (OwnedServerName, Doubted)> {
        let may_ask = self.doubts.contains_key(event.id()) && !self.is_local(event.sender());
        let users = audience.shuts_out().take_while(move |_| may_ask);
        users.filter(|user| self.claim_that_admits(event, user).is_some()).map(|user| {
            let doubted = Doubted { event: event.id().clone(), user: user.clone() };
            (event.sender().server_name().to_owned(), doubted)
        })
    }

    /// Servers with a member who has been joined ever since `event`. Any other may have missed a
    /// redaction that we have not got either. Its sender's will do. Others are looked for only if
    /// an honest server may have withheld it: for its visibility, or because we were out of the room.
    fn witnesses(&self, event: &Node) -> Vec<OwnedServerName> {
        let server_if_stayed = |join: Arc<Node>| {
            let user = join.pdu.member().filter(|user| !self.is_local(user))?;
            let changes = self.memberships_up_to(self.at_slot(self.head.current, join.slot?)?);
            let stay = changes.take_while(|it| it.pdu.membership == Some(Membership::Join));
            let has_stayed = stay.take(MAX_CHANGES_SEARCHED).any(|it| it.no == join.no);
            has_stayed.then(|| user.server_name().to_owned())
        };
        let mut cited = event.auth.iter().map(|no| self.node(*no));
        let own = cited.find(|it| it.pdu.member() == Some(event.sender()));
        if let Some(author) = own.and_then(server_if_stayed) {
            return vec![author];
        }
        let may_be_withheld = |state: &State| {
            matches!(self.visibility(*state), Visibility::Invited | Visibility::Joined)
                || self.entry().is_some_and(|rejoin| event.no < rejoin.no)
        };
        let Some(state) = event.states.map(|it| it.before).filter(may_be_withheld) else {
            return Vec::new();
        };
        let members = (0..MAX_SLOTS_SEARCHED).filter_map(|slot| self.at_slot(state, slot));
        members.filter_map(server_if_stayed).unique().take(MAX_WITNESSES).collect()
    }

    /// The values that a key may have had at `event`, of which the most closed counts. One goes by
    /// dates. History may be dated too late, so it has another that must be less deep too. But a quiet
    /// branch stays shallow, so depth alone opens nothing.
    fn held_at(
        &self,
        event: &Node,
        is_history: bool,
        claimed: State,
        slot: SlotNo,
    ) -> impl Iterator<Item = Option<Arc<Node>>> {
        let depths = is_history.then_some(event.pdu.fields.depth).into_iter().chain([u64::MAX]);
        let (written_ms, claimed) = (event.written_ms(), self.forest.get(claimed, slot));
        depths.map(move |depth| {
            let is_older =
                |held: &Node| held.written_ms() < written_ms && held.pdu.fields.depth < depth;
            self.newest_value(slot, claimed, is_older)
        })
    }

    /// Goes back from a key's current value to the first that `is_older`. The claimed value stands
    /// if it is met on the way, which allows for clocks, or if none is older.
    fn newest_value(
        &self,
        slot: SlotNo,
        claimed: EventNo,
        is_older: impl Fn(&Node) -> bool,
    ) -> Option<Arc<Node>> {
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
