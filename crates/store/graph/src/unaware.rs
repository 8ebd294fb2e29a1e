//! What a server has missed because the events' authors did not know that it was in the room.
//!
//! An event goes to the servers in its own state. So whoever sees a fork bring a server in, or put
//! it out, passes on what the other side did not send it.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{Json, Membership, Result, SignedEvent, Visibility};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, OwnedServerName, ServerName};
use ruma_state_res::Event;

use crate::{
    EventNo, Graph, Node, SlotNo,
    contested::is_empty_event,
    doubt::MAX_CHANGES_SEARCHED,
    graph::{JOIN_RULES, POWER_LEVELS},
    local::MAX_PARENTS,
};

const MAX_ANCESTORS_SEARCHED: usize = 200;

impl Graph<'_> {
    /// For a server that `join` has just brought into current state. It fetches their ancestors itself.
    pub fn tips_missed_by(&self, server: &ServerName, join: &EventId) -> Vec<SignedEvent> {
        // A join that was omitted or comes late is put into states that lacked it when their events were sent.
        self.tips_without(server, 0, self.state_after(join).is_none() || self.marks(join).late)
    }

    /// For a server that was in current state before the events after `known` came.
    pub fn new_tips_missed_by(&self, server: &ServerName, known: EventNo) -> Vec<SignedEvent> {
        self.tips_without(server, known, false)
    }

    fn tips_without(&self, server: &ServerName, after: EventNo, or_ours: bool) -> Vec<SignedEvent> {
        if self.head.tips.len() == 1 && !or_ours || self.admit(server).is_err() {
            return Vec::new();
        }
        let members = self.storage.member_slots(server);
        let after = self.last_sealed(&members).max(after);
        let tips = self.live_tips().rev().take_while(|(tip, _)| **tip > after);
        let missed = tips.filter(|(tip, state)| {
            !self.has_member(**state, &members, Visibility::Joined)
                || or_ours && self.is_local(&self.node(**tip).pdu.fields.sender)
        });
        let missed = missed.take(MAX_PARENTS);
        missed.map(|(tip, _)| self.as_seen_by(&self.node(*tip), &members)).collect()
    }

    /// For each server, the most of its joined users that any tip after `known` does not know of.
    pub fn unknown_to_new_tips(&self, known: EventNo) -> BTreeMap<OwnedServerName, usize> {
        let mut most = BTreeMap::<_, usize>::new();
        for (_, state) in self.head.tips.range(known + 1..).rev().take(MAX_PARENTS) {
            let changes = self.forest.diff(*state, self.head.current).into_iter();
            let joins = changes.filter_map(|slot| {
                let join = self.node_if(slot.new).filter(|it| it.is_join())?;
                let is_unknown = self.node_if(slot.old).is_none_or(|old| !old.is_join());
                Some(join.pdu.member().filter(|_| is_unknown)?.server_name().to_owned())
            });
            for (server, count) in joins.counts() {
                let most = most.entry(server).or_default();
                *most = count.max(*most);
            }
        }
        most
    }

    /// Events of ours that were committed before a server, which has just come into current state, can
    /// have been in the room: one behind each of its joins. There are none unless each has one nearby.
    ///
    /// Another server's event proves nothing, as it may have reached us after the join was made. Nor does
    /// a member event of ours, which a handshake gives away first.
    pub fn written_before_arrival(&self, server: &ServerName) -> Vec<OwnedEventId> {
        let departure = self.storage.departure(server);
        let slots = self.storage.member_slots(server).into_iter();
        let joins = slots.filter_map(|it| self.at_slot(self.head.current, it)).flat_map(|last| {
            let changes = self.memberships_up_to(last).take(MAX_CHANGES_SEARCHED);
            changes.take_while(|it| it.is_join() || it.no > departure).filter(|it| it.is_join())
        });
        let mut budget = 0..MAX_ANCESTORS_SEARCHED;
        let own_ancestors = joins.map(|join| {
            let mut pending = BTreeSet::from([join.no]);
            loop {
                let event = self.node(budget.next().and(pending.pop_last())?);
                if self.is_local(&event.pdu.fields.sender) && event.pdu.membership.is_none() {
                    return Some(event.id().clone());
                }
                pending
                    .extend(event.pdu.fields.prev_events.iter().filter_map(|id| self.number(id)));
            }
        });
        own_ancestors.collect::<Option<_>>().unwrap_or_default()
    }

    /// For a server that has just been put out of current state, by these member events or by none,
    /// when the events after `known` came.
    pub fn removals_missed_by(
        &self,
        server: &ServerName,
        removals: &[OwnedEventId],
        known: EventNo,
    ) -> Vec<Json> {
        let members = self.storage.member_slots(server);
        // Even its user's own leave, which is not in its graph if it was made from outside the room.
        let removals = removals.iter().filter_map(|id| self.find(id));
        let missed = removals.filter(|removal| self.is_unaware_of(removal, &members));
        let cause = self.node_if(self.storage.cause(server)).filter(|it| it.no > known);
        let cited = cause.iter().filter(|it| is_empty_event(it));
        let cited = cited.flat_map(|it| &it.pdu.fields.prev_events).filter_map(|id| self.find(id));
        let cited = cited.filter(|it| it.no > known && self.is_unaware_of(it, &members));
        let missed = missed.chain(cited).chain(cause.clone()).unique_by(|it| it.no);
        missed.map(|event| self.as_placed_by(&event, &members).pdu).collect()
    }

    /// For an event that a server is still owed, unless it must take effect there first.
    pub fn if_redacted(&self, pdu: &Json) -> Option<Json> {
        let event = self.find(self.identified(pdu)?.id()).filter(|it| it.redacted_by.is_some())?;
        halyard_identity::pruned_while_owed(&event.pdu.object(), &self.rules)?;
        Some(self.for_peers(&self.readable(&event)).pdu)
    }

    /// Where a merge has undone a join of `server`'s: the last of this turn's changes that can do
    /// that, and that it was not sent. The state before it has the others.
    pub(crate) fn newest_cause_of_undone_join(&self, server: &ServerName) -> Option<EventNo> {
        let members = self.storage.member_slots(server);
        let new = self.last_event_at_start + 1..=self.head.last_event;
        new.rev().find(|no| {
            let event = self.node(*no);
            may_undo_joins(&event, server)
                && self.is_current(&event)
                && self.is_unaware_of(&event, &members)
        })
    }

    /// Where the change that undoes `join` was here already: an event of the side that this turn
    /// resolves it against. The oldest tells least, but one less deep than the join may be taken
    /// for the past.
    pub(crate) fn side_without(&self, join: &Node, server: &ServerName) -> Option<EventNo> {
        self.admit(server).ok()?;
        let members = self.storage.member_slots(server);
        let sealed = self.last_sealed(&members);
        let new =
            self.adopted.iter().copied().chain(self.last_event_at_start + 1..=self.head.last_event);
        let side = new.filter(|no| *no > sealed).map(|no| self.node(no)).filter(|event| {
            self.was_tip(event) && self.is_unaware_of(event, &members) && !names(event, server)
        });
        let is_shallow = |event: &Node| event.pdu.fields.depth < join.pdu.fields.depth;
        side.min_by_key(|event| is_shallow(event)).map(|event| event.no)
    }

    /// A server soft-fails its cause if the sender is no member on its own side, as when two joins undo
    /// each other. So an empty event of ours then cites the cause, and takes its place. Likewise where a
    /// user's own leave beats their rejoin: that made their server forget the leave as a tip.
    pub(crate) fn speak_for_doubtful_causes(&mut self, now_ms: u64) -> Result<()> {
        let mut doubters = BTreeSet::new();
        for slot in self.forest.diff(self.current_at_start, self.head.current) {
            let Some(join) = self.node_if(slot.old).filter(|it| it.is_join()) else { continue };
            self.note_departure(Some(&join), self.node_if(slot.new).as_deref());
            let server = join.pdu.fields.sender.server_name();
            let Some((cause, side)) = self.causes.get(server).zip(join.states) else { continue };
            let is_doubtful = match self.node_if(*cause) {
                Some(cause) => {
                    let sender = cause.pdu.fields.sender.as_str();
                    self.membership_of(side.after, sender) != Some(Membership::Join)
                }
                None => self.node_if(slot.new).is_some_and(|it| it.sender() == join.sender()),
            };
            doubters.extend(is_doubtful.then(|| server.to_owned()));
        }
        doubters.retain(|server| {
            let members = self.storage.member_slots(server);
            !self.has_member(self.head.current, &members, Visibility::Joined)
                && self.admit(server).is_ok()
        });
        let last = self.head.last_event;
        if !doubters.is_empty() {
            self.merge_tips(now_ms)?;
        }
        if self.head.last_event > last {
            self.causes.extend(doubters.into_iter().map(|it| (it, self.head.last_event)));
        }
        Ok(())
    }

    fn is_unaware_of(&self, event: &Node, members: &[SlotNo]) -> bool {
        event.states.is_some_and(|it| !self.has_member(it.before, members, Visibility::Joined))
    }
}

fn names(event: &Node, server: &ServerName) -> bool {
    event.pdu.member().is_some_and(|user| user.server_name() == server)
}

/// By closing the room, or by taking away an inviter's place or power.
fn may_undo_joins(event: &Node, server: &ServerName) -> bool {
    matches!(event.slot, Some(JOIN_RULES | POWER_LEVELS))
        || matches!(event.pdu.membership, Some(Membership::Leave | Membership::Ban))
            && event.pdu.member().is_some_and(|user| user.server_name() != server)
}
