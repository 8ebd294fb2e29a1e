//! Works out who may see each event of a commit, from the event's own state, unless that rests on a
//! claim: see `doubt`.
//!
//! An audience lists the local users whose membership at the event is not the one that the commit
//! leaves them with. That list is carried from parent to child, so a long branch costs one
//! comparison with current state and then only its own changes. The lists share their structure,
//! as states do.

use std::{ops::Range, sync::Arc};

use halyard_model::{Audience, Error, Membership, Result, Visibility};
use itertools::Itertools;
use ruma::OwnedUserId;
use rustc_hash::FxHashMap;

use crate::{
    EventNo, Graph, Node, SlotNo,
    doubt::MAX_CHANGES_SEARCHED,
    graph::HISTORY_VISIBILITY,
    status::Verdict,
    storage::{Doubt, State, States, Way},
    trie::{Forest, Trie},
};

/// What one exception takes in memory, besides its user's id.
const EXCEPTION_BYTES: usize = 40;
/// What looking at a standing is charged, so that the allowance bounds time too.
const LOOK_BYTES: usize = 2;
struct Standing {
    user: OwnedUserId,
    slot: SlotNo,
    at_event: Option<Membership>,
    after_commit: Option<Membership>,
    /// The event that ended their last stay, if a review needs to know. Otherwise 0.
    left_by: EventNo,
}

impl Standing {
    /// The exception for an event at which the user had this membership, if it needs one.
    fn exception(&self, at_event: Option<Membership>, under: Visibility) -> Option<Exception> {
        let joined_since = self.after_commit == Some(Membership::Join);
        (under.admits(at_event, joined_since) != under.admits(self.after_commit, joined_since))
            .then(|| (self.user.clone(), at_event))
    }
}

type Exception = (OwnedUserId, Option<Membership>);

pub(crate) struct Audiences<'g> {
    graph: &'g Graph<'g>,
    /// Maps from slots to places in `standings`, counted from 1. They are never stored.
    lists: Forest<'g>,
    standings: Vec<Standing>,
    known: FxHashMap<State, Trie>,
    /// The places of all our users, once an event on a loan has needed them.
    everyone: Option<Range<u32>>,
    latest: State,
    /// What a list last came to. Most events leave the list as it was.
    last: (Trie, Visibility, Vec<Exception>),
    /// N changes of our users' memberships can need N² exceptions, so a commit has only so many.
    bytes_left: usize,
}

impl<'g> Audiences<'g> {
    pub fn new(graph: &'g Graph<'g>) -> Self {
        let latest = graph.head.published;
        Self {
            graph,
            lists: Forest::new(graph.storage, 0),
            standings: Vec::new(),
            known: FxHashMap::from_iter([(latest, Trie::EMPTY)]),
            everyone: None,
            latest,
            last: Default::default(),
            bytes_left: graph.audience_bytes,
        }
    }

    /// To be called for each placed event, parents first.
    pub fn follow(&mut self, event: &Node) {
        let States { before, after } = states(event);
        if !self.known.contains_key(&before) {
            let parents = event.pdu.fields.prev_events.iter();
            let mut states = parents.filter_map(|id| self.graph.state_after(id));
            let near = states.find(|state| self.known.contains_key(state));
            self.derive(near.unwrap_or(self.latest), before);
        }
        if !self.known.contains_key(&after) {
            self.derive(before, after);
        }
    }

    /// Refused as too large once the commit's audiences outgrow their allowance.
    pub fn of(&mut self, event: &Node) -> Result<Audience> {
        let (graph, before) = (self.graph, states(event).before);
        let doubt = graph.doubts.get(event.id()).copied();
        let visibility = graph.visibility_of(event);
        let list = self.known[&before];
        let is_special = doubt.is_some() || graph.review.is_some() || graph.has_former_tips();
        let mut exceptions = if is_special {
            self.exceptions(event, doubt, visibility)?
        } else {
            if (self.last.0, self.last.1) != (list, visibility) {
                self.last = (list, visibility, self.exceptions(event, None, visibility)?);
            }
            self.last.2.clone()
        };
        if let Some(own) = self.standing(event) {
            let at_event = [graph.membership_for(event, doubt, before, own.slot), own.at_event]
                .into_iter()
                .max_by_key(openness)
                .flatten();
            let start = exceptions.partition_point(|(user, _)| *user < own.user);
            let end = exceptions.partition_point(|(user, _)| *user <= own.user);
            exceptions.splice(start..end, own.exception(at_event, visibility));
        }
        self.spend(exceptions.iter().map(|(user, _)| EXCEPTION_BYTES + user.as_str().len()).sum())?;
        Ok(Audience { visibility, exceptions })
    }

    /// Those that the state before `event` calls for, sorted by user.
    fn exceptions(
        &mut self,
        event: &Node,
        doubt: Option<Doubt>,
        visibility: Visibility,
    ) -> Result<Vec<Exception>> {
        let before = states(event).before;
        let mut exceptions = Vec::new();
        // Its sender has hidden it from us, as the claim would, so there is nothing to show.
        let is_withheld = doubt.is_some() && event.redacted_by.is_none() && !event.pdu.is_whole();
        let places = match doubt.is_some_and(Doubt::is_on_loan) {
            true => Vec::from_iter(self.everyone()),
            false => self.lists.values(self.known[&before]).collect(),
        };
        for place in places {
            self.spend(LOOK_BYTES)?;
            let standing = &self.standings[place as usize - 1];
            let claimed = || self.graph.membership_at(before, standing.slot);
            let at_event = match doubt {
                Some(_) if is_withheld && !visibility.admits(claimed(), false) => claimed(),
                Some(_) => self.graph.membership_for(event, doubt, before, standing.slot),
                None => standing.at_event,
            };
            let at_event = match self.graph.upholds_membership(event, standing.slot) {
                true => std::cmp::min_by_key(at_event, standing.after_commit, openness),
                false => at_event,
            };
            // An event that has waited may be listed after a stay during which it came.
            let has_stayed = visibility == Visibility::Shared && standing.left_by > event.no;
            let at_event = if has_stayed { Some(Membership::Join) } else { at_event };
            exceptions.extend(standing.exception(at_event, visibility));
        }
        exceptions.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        Ok(exceptions)
    }

    /// A loan may be wrong even about those for whom it has the present membership.
    fn everyone(&mut self) -> Range<u32> {
        self.everyone.clone().unwrap_or_else(|| {
            let (graph, first) = (self.graph, self.standings.len() as u32 + 1);
            let slots = graph.local_member_slots().into_iter();
            let held = slots.filter_map(|slot| graph.at_slot(graph.head.published, slot));
            let standings = Vec::from_iter(held.filter_map(|it| self.standing(&it)));
            self.standings.extend(standings);
            self.everyone.insert(first..self.standings.len() as u32 + 1).clone()
        })
    }

    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.bytes_left = self.bytes_left.checked_sub(bytes).ok_or_else(|| {
            Error::too_large("the events change too many local users' memberships for one commit")
        })?;
        Ok(())
    }

    /// How the local user whose membership `event` sets stands just after it.
    fn standing(&self, event: &Node) -> Option<Standing> {
        let user = event.pdu.member().filter(|user| self.graph.is_local(user))?;
        let slot = event.slot?;
        let after_commit = self.graph.membership_at(self.graph.head.published, slot);
        let left_by = self.graph.review.as_ref().and_then(|_| self.left_by(slot)).unwrap_or(0);
        Some(Standing {
            user: user.to_owned(),
            slot,
            at_event: event.pdu.membership,
            after_commit,
            left_by,
        })
    }

    /// A stay that only history tells of was none here.
    fn left_by(&self, slot: SlotNo) -> Option<EventNo> {
        let line = self.graph.memberships_up_to(self.graph.at_slot(self.graph.head.current, slot)?);
        let mut steps = line.take(MAX_CHANGES_SEARCHED).tuple_windows();
        let ends_stay = |(later, earlier): &(Arc<Node>, Arc<Node>)| {
            earlier.pdu.membership == Some(Membership::Join)
                && matches!(earlier.verdict, Verdict::Accepted | Verdict::Cleared)
                && later.states.is_some()
                && self.graph.way(later) == Way::News
        };
        steps.find(ends_stay).map(|(later, _)| later.no)
    }

    /// Only a join or an invite opens an event to anyone. In doubt, so can an earlier one, and two
    /// joins may have a time away between them.
    fn may_matter(
        &self,
        &Standing { slot, at_event, after_commit, left_by, .. }: &Standing,
    ) -> bool {
        let graph = self.graph;
        let opens = |held| matches!(held, Some(Membership::Join | Membership::Invite));
        let ever_opened = || {
            let now = graph.at_slot(graph.head.current, slot).into_iter();
            let held = now.flat_map(|now| graph.memberships_up_to(now));
            held.take(MAX_CHANGES_SEARCHED).any(|held| opens(held.pdu.membership))
        };
        at_event != after_commit && (opens(at_event) || opens(after_commit))
            || left_by > 0 && after_commit != Some(Membership::Join)
            || !graph.doubts.is_empty() && (opens(at_event) || ever_opened())
    }

    fn derive(&mut self, from: State, to: State) {
        let mut changes = Vec::new();
        for slot in self.graph.forest.diff(from, to) {
            let event = self.graph.node(if slot.new == 0 { slot.old } else { slot.new });
            let Some(mut standing) = self.standing(&event) else { continue };
            standing.at_event = standing.at_event.filter(|_| slot.new != 0);
            let is_shown = self.graph.forest.get(self.graph.head.published, slot.key) == slot.new;
            let matters = !is_shown && self.may_matter(&standing);
            self.standings.extend(matters.then_some(standing));
            changes.push((slot.key, if matters { self.standings.len() as u32 } else { 0 }));
        }
        self.known.insert(to, self.lists.with(self.known[&from], changes));
        self.latest = to;
    }
}

impl Graph<'_> {
    /// Whether a slot, which has had this value, bears on which of our users may read an event.
    pub(crate) fn picks_readers(&self, slot: SlotNo, value: EventNo) -> bool {
        slot == HISTORY_VISIBILITY
            || self.node(value).pdu.member().is_some_and(|user| self.is_local(user))
    }

    pub(crate) fn differ_in_readers(&self, one: State, other: State) -> bool {
        self.forest.diff(one, other).iter().any(|it| self.picks_readers(it.key, it.old.max(it.new)))
    }

    /// As in [`Audience`], for an event that this turn has placed or restated.
    pub(crate) fn visibility_of(&self, event: &Node) -> Visibility {
        let (States { before, after }, doubt) = (states(event), self.doubts.get(event.id()));
        let visibility = doubt.map_or_else(|| self.visibility(before), |it| it.visibility);
        let visibility = match after != before && event.slot == Some(HISTORY_VISIBILITY) {
            true => visibility.min(self.visibility(after)),
            false => visibility,
        };
        let closed = self.grounds.get(&event.no).and_then(|ground| ground.closed);
        // Nobody who comes later gets an event that has been revoked.
        let revoked = event.is_rejected().then_some(Visibility::Joined);
        closed.into_iter().chain(revoked).fold(visibility, Visibility::max)
    }
}

/// Orders memberships by how much they let a user read.
pub(crate) fn openness(held: &Option<Membership>) -> (bool, bool) {
    (*held == Some(Membership::Join), *held == Some(Membership::Invite))
}

fn states(event: &Node) -> States {
    event.states.expect("only placed events have an audience")
}
