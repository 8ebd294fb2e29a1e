//! Finds the members whom their own server may have taken to be out of the room, while we did not.
//!
//! A server tells no room of the devices of a user who is out of it. If a merge then undoes the removal,
//! Synapse does not make up for that, and here no delta says that the user is back. Nor does it make up
//! for the time in which it had not heard of our own join.

use std::collections::BTreeSet;

use halyard_model::{Membership, StateKey};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedUserId};
use ruma_state_res::Event;

use crate::{Graph, Node, doubt::MAX_CHANGES_SEARCHED, storage::State};

/// The newest of a turn's.
const MAX_SIDES_COMPARED: usize = 20;
/// Each costs a commit.
const MAX_USERS_A_SERVER: usize = 100;
/// A server with more members than this knows that it is in the room.
const MAX_FAILED_JOINS: usize = 8;
const MAX_HOSTED_SERVERS: usize = 4;

impl Graph<'_> {
    /// Those whose removal this turn brings in vain, or merges away.
    pub(crate) fn lapsed_members(&self) -> BTreeSet<OwnedUserId> {
        let events = self.placed.iter().rev().filter(|it| !it.ours).map(|it| self.node(it.event));
        let news = events.filter(|it| it.is_state() || it.pdu.fields.prev_events.len() > 1);
        let news = Vec::from_iter(news.filter(|it| !it.is_rejected() && !self.is_past(it)));
        let sides = news.iter().flat_map(|merge| {
            let merged = merge.states.map_or(State::EMPTY, |it| it.before);
            let sides = merge.prev_events().filter_map(|id| self.state_after(id));
            sides.filter(move |side| *side != merged).map(move |side| (side, merged))
        });
        let undone = sides.take(MAX_SIDES_COMPARED).flat_map(|(side, merged)| {
            let dropped = self.forest.diff(side, merged).into_iter();
            dropped.filter_map(|it| self.removed_in_vain(&*self.node_if(it.old)?))
        });
        let removed = news.iter().filter_map(|event| self.removed_in_vain(event));
        removed.chain(undone).chain(self.members_of_unaware_servers()).collect()
    }

    /// As in [`halyard_protocol::forks::ReadJoinedBefore`].
    pub fn joined_before(&self, joins: &[OwnedEventId]) -> Vec<OwnedUserId> {
        if self.at_key(self.head.current, &StateKey::new("m.room.encryption", "")).is_none() {
            return Vec::new();
        }
        let joins = joins.iter().rev().filter_map(|id| self.find(id));
        let joins = joins.filter(|it| it.is_established());
        let newest = joins.unique_by(|it| it.sender().server_name().to_owned());
        let earlier = newest.take(MAX_HOSTED_SERVERS).flat_map(|join| {
            let mut members = self.members_of(join.sender().server_name(), MAX_FAILED_JOINS + 1);
            let (are_few, before) =
                (members.len() <= MAX_FAILED_JOINS, join.states.map(|it| it.before));
            let was = |user: &OwnedUserId| self.membership_of(before?, user.as_str());
            members.retain(|user| are_few && was(user) == Some(Membership::Join));
            members
        });
        earlier.collect()
    }

    /// Of the servers that wrote one of this turn's events on a side which lacks our way into the room.
    fn members_of_unaware_servers(&self) -> Vec<OwnedUserId> {
        let placed =
            self.placed.iter().rev().take(MAX_SIDES_COMPARED).map(|it| self.node(it.event));
        let is_aside = |it: &Node| self.head.tips.len() > 1 || it.pdu.fields.prev_events.len() > 1;
        let events =
            Vec::from_iter(placed.filter(|it| is_aside(it) && !self.is_local(it.sender())));
        let Some(entry) = events.first().and_then(|_| self.entry()) else { return Vec::new() };
        let lacks_us = |state| entry.slot.is_some_and(|it| self.forest.get(state, it) < entry.no);
        let unaware = events.iter().filter(|it| {
            let sides = it.prev_events().filter_map(|id| self.state_after(id));
            sides.chain(it.states.map(|it| it.before)).any(lacks_us) && self.was_tip(it)
        });
        let servers = BTreeSet::from_iter(unaware.map(|it| it.sender().server_name()));
        servers.into_iter().flat_map(|it| self.members_of(it, MAX_USERS_A_SERVER)).collect()
    }

    /// The remote user whose present stay this event would have ended.
    fn removed_in_vain(&self, event: &Node) -> Option<OwnedUserId> {
        let is_removal = matches!(event.pdu.membership?, Membership::Leave | Membership::Ban);
        let user = event.pdu.member().filter(|user| is_removal && !self.is_local(user))?;
        let join = self.at_slot(self.head.current, event.slot?).filter(|it| it.is_join())?;
        let mut earlier = self.memberships_up_to(join).take(MAX_CHANGES_SEARCHED);
        earlier.all(|it| it.no != event.no).then(|| user.to_owned())
    }
}
