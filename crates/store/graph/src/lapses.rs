//! Finds the members whom their own server may have taken to be out of the room, while we did not.
//!
//! A server tells no room of the devices of a user who is out of it. If a merge then undoes the removal,
//! Synapse does not make up for that, and here no delta says that the user is back. Nor does it make up
//! for the time in which it had not heard of our own join, or took us to be out.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Membership, Result, StateKey, Visibility};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedUserId, ServerName};
use ruma_state_res::Event;

use crate::{Graph, Node, doubt::MAX_CHANGES_SEARCHED, resolver::takes_power, storage::State};

/// The newest of a turn's.
const MAX_SIDES_COMPARED: usize = 20;
/// Each costs a commit at once. With more, all members are asked for once their server knows better.
const MAX_USERS_A_SERVER: usize = 101;
/// A server with more members than this knows that it is in the room.
const MAX_FAILED_JOINS: usize = 8;
const MAX_HOSTED_SERVERS: usize = 4;

impl Graph<'_> {
    /// Those whose removal this turn brings in vain, or merges away. A user of ours is among them only
    /// if that side has none of our members.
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
            dropped.filter_map(move |it| self.removed_in_vain(&*self.node_if(it.old)?, side))
        });
        let removed = news.iter().filter_map(|it| self.removed_in_vain(it, it.states?.after));
        let doors = news.iter().filter(|it| takes_power(it) && !self.is_current(it));
        let shut_out = doors.take(MAX_SIDES_COMPARED).flat_map(|it| self.shut_out_in_vain(it));
        let unaware = self.members_of_unaware_servers();
        removed.chain(undone).chain(shut_out).chain(self.returned()).chain(unaware).collect()
    }

    /// Whether the state at another server's tips has each value of ours that decides whether it, or we,
    /// are in the room.
    pub fn has_caught_up(&mut self, server: &ServerName, tips: &[OwnedEventId]) -> Result<bool> {
        let states: Option<Vec<_>> = tips.iter().map(|id| self.state_after(id)).collect();
        let Some(states) = states.filter(|it| !it.is_empty()) else { return Ok(false) };
        let theirs = self.resolve(states)?;
        let lacking = self.forest.diff(theirs, self.head.current).into_iter();
        Ok(lacking.filter_map(|slot| self.node_if(slot.new)).all(|value| {
            !takes_power(&value) && value.pdu.member().is_none_or(|it| it.server_name() != server)
        }))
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
        let placed = self.placed.iter().map(|it| self.node(it.event));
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

    /// The members whose joins crossed a change that forbids them, and that does not hold here.
    fn shut_out_in_vain(&self, door: &Arc<Node>) -> Vec<OwnedUserId> {
        let Some(side) = door.states.map(|it| it.after) else { return Vec::new() };
        let changes = self.forest.diff(side, self.head.current).into_iter();
        let changes = changes.filter(|it| self.node_if(it.old).is_none_or(|old| !old.is_join()));
        let joins = changes.filter_map(|it| self.node_if(it.new).filter(|new| new.is_join()));
        // This turn's own joins reach clients as deltas.
        let forbidden = joins.filter(|join| join.no <= self.last_event_at_start).filter(|join| {
            let (first, invite) = self.start_of_stay(join);
            first.iter().chain(&invite).any(|way_in| self.forbids(door, way_in))
        });
        forbidden.filter_map(|join| self.if_missed_on(&join, side)).collect()
    }

    /// The members whom a merge has brought back. Their servers may hear of it later than we do.
    fn returned(&self) -> Vec<OwnedUserId> {
        let changes = self.forest.diff(self.current_at_start, self.head.current).into_iter();
        let older = changes.filter(|it| !self.has_rejoined && it.new <= self.last_event_at_start);
        let older = older.filter(|it| self.node_if(it.old).is_none_or(|old| !old.is_join()));
        let joins = older.filter_map(|it| self.node_if(it.new).filter(|new| new.is_join()));
        joins.filter_map(|join| self.if_missed_on(&join, self.current_at_start)).collect()
    }

    /// A member event's user, unless that is one of ours and the `side` has us in the room by another.
    fn if_missed_on(&self, event: &Node, side: State) -> Option<OwnedUserId> {
        let has_us = || self.has_member(side, &self.local_member_slots(), Visibility::Joined);
        Some(event.pdu.member().filter(|user| !self.is_local(user) || !has_us())?.to_owned())
    }

    /// The user whose present stay this event has ended on that `side`.
    fn removed_in_vain(&self, event: &Node, side: State) -> Option<OwnedUserId> {
        event.pdu.membership.filter(|it| matches!(it, Membership::Leave | Membership::Ban))?;
        let join = self.at_slot(self.head.current, event.slot?).filter(|it| it.is_join())?;
        let mut earlier = self.memberships_up_to(join).take(MAX_CHANGES_SEARCHED);
        earlier.all(|it| it.no != event.no).then(|| self.if_missed_on(event, side))?
    }
}
