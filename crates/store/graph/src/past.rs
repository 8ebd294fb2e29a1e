//! Tells news from the past, which any server can replay.
//!
//! A tip with an old state would undo newer changes when resolved against them, on our server
//! alone. So an event of the past gets its place and may be shown, but is never a tip. Its state
//! counts once news cites it, or history shows it to be [a side of its own](crate::sides).

use std::{cell::OnceCell, sync::Arc};

use halyard_model::{Event, Membership, SignedEvent, StateKey};
use halyard_protocol::{gaps::ReadPastState, rooms::Moment};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedUserId};

use crate::{EventNo, Graph, Node, pdu::Pdu, storage::State};

/// When the longest stay of a local user began, if one is joined.
pub(crate) type JoinedAt = Option<Moment>;

impl Graph<'_> {
    /// Whether an event that is about to be placed is of the past. `joined_at` keeps a costly search
    /// for the rest of the request.
    pub(crate) fn is_replay(
        &self,
        event: &Node,
        claim: Option<State>,
        joined_at: &OnceCell<JoinedAt>,
    ) -> bool {
        let is_outlier = event.no != 0;
        if is_outlier && self.is_current(event) {
            return true;
        }
        let mut parents = event.pdu.fields.prev_events.iter().filter_map(|id| self.find(id));
        !parents.any(|parent| parent.states.is_some() && !self.is_past(&parent))
            && (is_outlier
                || self.precedes_our_join(event, joined_at)
                    && self.may_be_missing_history(event)
                    && !self.is_ahead(event, claim))
    }

    /// Once history is whole down to an event's depth, an event that it does not cite is no part of it.
    fn may_be_missing_history(&self, event: &Node) -> bool {
        self.marks(event.id()).late || event.pdu.fields.depth < self.missing_depth()
    }

    /// The ancestors of our join that we lack are less deep than this.
    pub fn missing_depth(&self) -> u64 {
        self.storage.missing_depth(self.entry().as_ref().map(|join| &**join.id()))
    }

    /// The ancestors of our join that we lack precede this.
    pub fn end_of_missing_history(&self) -> Option<Moment> {
        let join = self.entry()?.pdu.moment();
        Some(Moment { depth: join.depth.min(self.missing_depth()), ..join })
    }

    /// Whether an event, or the state that is claimed for it, has a value that current state has not
    /// come to. Then it is no ancestor of our join, but lies on a side of a split that was shorter.
    fn is_ahead(&self, event: &Node, claim: Option<State>) -> bool {
        let current = self.head.current;
        let is_new = |value: &Node| {
            let Some(key) = value.pdu.key() else { return false };
            let Some(held) = self.at_key(current, &key) else { return true };
            match value.pdu.membership {
                Some(_) => self.memberships_up_to(held).all(|earlier| earlier.id() != value.id()),
                None => value.pdu.signed_ts() > held.pdu.signed_ts(),
            }
        };
        let claimed = claim.into_iter().flat_map(|claim| self.forest.diff(current, claim));
        is_new(event) || claimed.filter_map(|slot| self.node_if(slot.new)).any(|it| is_new(&it))
    }

    /// The state of fetched history, as clients are shown it. What it replaced may be hidden from them.
    pub fn past_state(&self, query: &ReadPastState) -> Vec<Arc<Event>> {
        let senders = query.senders_of.iter().filter_map(|id| self.find(id)).filter_map(|event| {
            self.at_key(event.states?.after, &StateKey::member(&event.pdu.fields.sender))
        });
        let state = query.after.iter().filter_map(|id| self.state_after(id));
        let others = state.flat_map(|state| self.forest.values(state)).map(|no| self.node(no));
        let others = others.filter(|event| query.members || event.pdu.membership.is_none());
        let events = others.chain(senders).unique_by(|event| event.slot);
        events
            .filter(|event| !event.stands_in())
            .map(|event| Arc::new(self.render(&event)).without_prev_content())
            .collect()
    }

    /// Our rejoin, if one of these events continues what we had when we left and is older than it.
    /// Only the history between the two tells whether a merge has since overruled that event.
    pub fn rejoin_that_may_follow(&self, events: &[SignedEvent]) -> Option<OwnedEventId> {
        let rejoin = self.entry()?;
        let is_from_before = |id: &OwnedEventId| {
            self.find(id).is_some_and(|it| it.states.is_some() && it.no < rejoin.no)
        };
        let may_precede = |event: &SignedEvent| {
            event.pdu.parse::<Moment>().is_ok_and(|it| it.precedes(rejoin.pdu.moment()))
                && !self.holds(&event.id, true)
                && Pdu::parse(event.clone())
                    .is_ok_and(|it| it.fields.prev_events.iter().any(is_from_before))
        };
        events.iter().any(may_precede).then(|| rejoin.id().clone())
    }

    pub(crate) fn is_current(&self, event: &Node) -> bool {
        event.slot.is_some_and(|slot| self.forest.get(self.head.current, slot) == event.no)
    }

    pub(crate) fn precedes_our_join(&self, event: &Node, joined_at: &OnceCell<JoinedAt>) -> bool {
        joined_at
            .get_or_init(|| self.joined_at())
            .is_some_and(|it| event.pdu.fields.depth < it.depth || event.pdu.moment().precedes(it))
    }

    pub(crate) fn was_written_before_our_join(
        &self,
        event: &Node,
        joined_at: &OnceCell<JoinedAt>,
    ) -> bool {
        joined_at.get_or_init(|| self.joined_at()).is_some_and(|it| event.pdu.moment().precedes(it))
    }

    /// As in [`crate::Storage::entry`].
    pub(crate) fn entry(&self) -> Option<Arc<Node>> {
        self.node_if(self.entry.or_else(|| self.storage.entry())?)
    }

    /// Works out [`crate::Storage::entry`] for a room that has no record of it: the newest join of
    /// a local user that continued nothing of ours.
    pub fn find_entry(&self) -> Option<EventNo> {
        let is_entry = |join: &Arc<Node>| {
            let mut parents = join.pdu.fields.prev_events.iter().filter_map(|id| self.find(id));
            join.pdu.membership == Some(Membership::Join)
                && join.is_established()
                && !parents.any(|it| it.states.is_some() && it.no < join.no && !self.is_past(&it))
                && !self.is_past(join)
        };
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let members = slots.filter_map(|slot| self.at_slot(self.head.current, slot));
        members.filter_map(|it| Some(self.memberships_up_to(it).find(is_entry)?.no)).max()
    }

    pub(crate) fn is_past(&self, event: &Node) -> bool {
        !self.head.tips.contains_key(&event.no) && self.caveats(event.id()).is_past
    }

    /// As in [`halyard_protocol::errands::ReadLocalMember`].
    pub fn local_member(&self) -> Option<OwnedUserId> {
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let events = slots.map(|slot| self.forest.get(self.head.current, slot)).sorted();
        let mut members = events.filter_map(|no| self.node_if(no));
        Some(members.find(|it| it.pdu.membership == Some(Membership::Join))?.pdu.member()?.into())
    }

    fn joined_at(&self) -> JoinedAt {
        let is_join = |event: &Node| event.pdu.membership == Some(Membership::Join);
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let members = slots.filter_map(|slot| self.at_slot(self.head.current, slot));
        // A change of profile is a join too.
        let joins = members.flat_map(|it| self.memberships_up_to(it).take_while(|it| is_join(it)));
        // Nothing reached us after a join that only its host took, and that our entry has in its state.
        let entry = self.entry();
        let starts = joins.map(|join| entry.clone().filter(|it| join.no < it.no).unwrap_or(join));
        starts.map(|join| join.pdu.moment()).min_by_key(|moment| moment.depth)
    }

    /// A member event, then the one that it replaced, and so on.
    pub(crate) fn memberships_up_to(&self, last: Arc<Node>) -> impl Iterator<Item = Arc<Node>> {
        std::iter::successors(Some(last), |later| self.replaced_membership(later))
    }

    pub(crate) fn replaced_membership(&self, later: &Node) -> Option<Arc<Node>> {
        later.auth.iter().map(|no| self.node(*no)).find(|cited| cited.slot == later.slot)
    }
}
