//! Keeps an event whose signature cannot be checked yet as a hidden node of the graph.
//!
//! An event's id is a [hash] of its sender, parents and auth events, so whoever cites it proves those,
//! signed or not. It therefore gets its number and its place like any other, and history goes on behind it.
//! But it has no effect, as if it were rejected, and nor has any event that it authorises:
//!
//! ```text
//! Ann speaks <- Dan joins <- Dan invites Cat <- Cat joins <- Ann speaks
//! accepted      no key       no key             waits too    accepted, in a state without either
//! ```
//!
//! Every event cites the power levels, so waiting ones would keep us out of a room for good. Those that come
//! with our join therefore hold up no event that the last checked ones before them allow too.
//!
//! In room versions 1 and 2 an id proves nothing. So another event under a waiting one's id is no copy of it, and
//! takes that id if it can be checked.
//!
//! When a checked copy comes, by whatever way, a [review](super::review) judges it and its descendants.
//!
//! [hash]: https://spec.matrix.org/latest/server-server-api/#calculating-the-reference-hash-for-an-event

use std::{collections::BTreeSet, sync::Arc};

use halyard_identity::{ids_are_hashes, named};
use halyard_model::{Json, Membership, SignedEvent};
use halyard_protocol::{
    rooms::{GraphEvents, ReceiveEvents, Source},
    unchecked::{Credit, Unchecked},
};
use ruma::{EventId, OwnedServerName};
use ruma_state_res::Event;

use super::Intake;
use crate::{
    AwaitedKey, EventNo, Graph, Node,
    batch::Batch,
    pdu::Pdu,
    restrictions::is_restriction,
    status::{Verdict, Wait},
    storage::State,
};

/// How many waiting power levels in a row a join can do without.
const MAX_LEVELS_PASSED: usize = 1_000;

impl Graph<'_> {
    /// The verdict on a new event by its signature and its auth events.
    pub(super) fn first_verdict(
        &mut self,
        event: &Node,
        auth: &[Arc<Node>],
        intake: &Intake,
    ) -> Verdict {
        let wait =
            Wait { came_with_join: comes_with_join(event, intake.source), ..Wait::default() };
        if let Some(Unchecked { key, credit, .. }) = intake.batch.unchecked(event.id()) {
            let wait =
                Wait { key: Some(key.clone()), voucher: self.voucher(event, credit), ..wait };
            return Verdict::Waiting(Box::new(wait));
        }
        if self.is_held_up(event, auth) {
            self.may_have_key |= auth.iter().any(|cited| {
                cited.wait().is_some_and(|wait| wait.key.is_some())
                    && cited.sender().server_name() == event.sender().server_name()
            });
            return Verdict::Waiting(Box::new(wait));
        }
        self.check_own_auth(event, auth)
            .map_or_else(|why| super::rejection(&why), |()| Verdict::Accepted)
    }

    /// Whether an event must wait for one of its `auth` events.
    pub(super) fn is_held_up(&self, event: &Node, auth: &[Arc<Node>]) -> bool {
        // A ban, kick or unban rests on its sender's power, so a target cannot put it off by a
        // membership that nobody can check.
        let is_target = |cited: &Node| {
            is_restriction(&event.pdu)
                && cited.pdu.membership.is_some()
                && cited.state_key() == event.state_key()
        };
        let passes_without = |cited: &Arc<Node>| {
            self.checked_levels(cited).is_some_and(|levels| {
                self.check_with(event, State::EMPTY, &[&[levels], auth].concat()).is_ok()
            })
        };
        auth.iter().any(|cited| cited.is_waiting() && !is_target(cited) && !passes_without(cited))
    }

    /// For waiting power levels that came with a join: the last checked ones that they follow from, which
    /// count in their place. An event could have cited those, so a forgery grants nothing.
    pub(crate) fn checked_levels(&self, waiting: &Arc<Node>) -> Option<Arc<Node>> {
        waiting.wait().filter(|wait| wait.came_with_join)?;
        let mut line = self.memberships_up_to(waiting.clone()).take(MAX_LEVELS_PASSED);
        line.find(|it| !it.is_waiting()).filter(|it| !it.is_rejected())
    }

    /// A join cannot wait for the review that it has started. So the state that it brings, and that waits
    /// for nothing else, counts at once by its own auth events, as it would if it were new to us.
    pub(super) fn clear_for_join(&mut self, batch: &Batch) {
        let held = batch.copies.iter().filter_map(|copy| self.number(&copy.id));
        let mut cleared = Vec::new();
        for no in BTreeSet::from_iter(held) {
            let event = self.node(no);
            if event.is_waiting()
                && !event.stands_in()
                && !self.still_waits(&event)
                && self.check_own_auth(&event, &self.auth_of(&event)).is_ok()
            {
                self.store(Node { verdict: Verdict::Cleared, ..Node::clone(&event) });
                cleared.push(event);
            }
        }
        if !cleared.is_empty() {
            self.start_review(&cleared);
        }
    }

    pub(crate) fn auth_of(&self, event: &Node) -> Vec<Arc<Node>> {
        event.auth.iter().map(|no| self.node(*no)).collect()
    }

    /// Takes their ids from the unchecked events that hold those of a request's checked ones, and returns them.
    pub(super) fn unmask(&mut self, request: &ReceiveEvents) -> Vec<Arc<Node>> {
        if ids_are_hashes(&self.rules) {
            return Vec::new();
        }
        let unchecked = BTreeSet::from_iter(request.unchecked.iter().map(|it| &it.event));
        let events = request.events.iter().chain(&request.outliers);
        let impostors = events.filter(|it| !unchecked.contains(&it.id)).filter_map(|event| {
            let held = self.find(&event.id).filter(|it| it.awaited_key().is_some())?;
            let event = Pdu::check(event, self.room, &self.rules).ok()?;
            (!held.pdu.is_same_event(&event, &self.rules)).then_some(held)
        });
        let impostors = Vec::from_iter(impostors);
        impostors.iter().for_each(|it| self.free_id(it.id()));
        impostors
    }

    /// An impostor waits for good, on nobody's word. Returns it if it had counted meanwhile.
    pub(super) fn disown(&mut self, impostor: &Node) -> Option<Arc<Node>> {
        let old = impostor.wait()?.clone();
        // Under a name of its own, so that it holds up no other.
        let wait = Wait { key: Some(impostor.id().to_string()), voucher: None, ..old };
        self.keys_no_longer_awaited.extend(impostor.awaited_key());
        let verdict = Verdict::Waiting(Box::new(wait));
        Some(self.store(Node { verdict, ..impostor.clone() })).filter(|_| impostor.stands_in())
    }

    /// Takes what a batch's copies add to the events that wait. Returns those that need a review.
    pub(super) fn take_copies(&mut self, batch: &Batch, source: &Source) -> Vec<Arc<Node>> {
        let mut due = Vec::new();
        for copy in &batch.copies {
            let Some(mut held) = self.find(&copy.id) else { continue };
            if let Some(old) =
                held.wait().filter(|it| !it.came_with_join && comes_with_join(&held, source))
            {
                let verdict =
                    Verdict::Waiting(Box::new(Wait { came_with_join: true, ..old.clone() }));
                held = self.store(Node { verdict, ..Node::clone(&held) });
                due.push(held.clone());
            }
            let Some(old) = held.wait().filter(|wait| wait.key.is_some()) else { continue };
            let Ok(copy) = Pdu::check(copy, self.room, &self.rules) else { continue };
            if !held.pdu.is_same_event(&copy, &self.rules) {
                continue;
            }
            let unchecked = batch.unchecked(copy.id());
            // The hash proves the content, whoever brings it.
            let content = if held.is_stripped() && copy.is_whole() { &copy } else { &held.pdu };
            let pdu =
                content.with_signatures_of(if unchecked.is_some() { &held.pdu } else { &copy });
            let mut wait = old.clone();
            match unchecked {
                None => wait.key = None,
                Some(Unchecked {
                    credit: credit @ (Credit::Hosted | Credit::Vouched(_)), ..
                }) => {
                    wait.voucher = self.voucher(&held, credit);
                }
                Some(Unchecked { key, credit, .. }) if pdu.signed.pdu == copy.signed.pdu => {
                    wait.key = Some(key.clone());
                    wait.voucher.take_if(|_| *credit == Credit::Refuted);
                }
                Some(_) => {}
            }
            if wait == *old && pdu.signed.pdu == held.pdu.signed.pdu {
                continue;
            }
            let needs_review = wait.key.is_none() || wait.voucher != old.voucher;
            let (pdu, verdict) = (Arc::new(pdu), Verdict::Waiting(Box::new(wait)));
            let event = self.store(Node { pdu, verdict, ..Node::clone(&held) });
            self.keys_no_longer_awaited.extend(held.awaited_key());
            due.extend(needs_review.then_some(event));
        }
        due
    }

    /// Whether we hold an event, but can neither judge it nor keep a place for it until a key comes.
    pub fn waits_unplaced(&self, id: &EventId) -> bool {
        self.find(id).is_some_and(|event| event.is_waiting() && event.states.is_none())
    }

    /// Whether we lack an event, or hold it unchecked and without its content.
    pub fn awaits_content(&self, id: &EventId) -> bool {
        self.find(id).is_none_or(|event| event.is_waiting() && event.is_stripped())
    }

    /// The waiting state that our join was given, with its auth chain, for a server that joins through
    /// us and may be able to check it. An event whose key has another value here is only in the chain.
    pub fn omitted_for_peers(&self) -> GraphEvents {
        let lacked = self.entry().map(|join| self.ground(join.no).lacked).unwrap_or_default();
        let waiting = lacked.into_iter().map(|no| self.node(no)).filter(|it| !it.is_rejected());
        // Until a review has ended, current state lacks what it has cleared.
        let is_reviewed = self.review().is_none();
        let (state, others): (Vec<_>, Vec<_>) = waiting
            .filter(|it| (it.is_waiting() || !is_reviewed) && !self.is_current(it))
            .partition(|it| {
                it.slot.is_some_and(|slot| self.forest.get(self.head.current, slot) == 0)
            });
        let all = Vec::from_iter(state.iter().chain(&others).map(|it| it.no));
        let chain = self.auth_chain(&all).into_iter().map(|no| self.node(no)).chain(others);
        let signed = |event: Arc<Node>| self.for_peers(&self.readable(&event));
        GraphEvents {
            events: state.into_iter().map(signed).collect(),
            auth_chain: chain.map(signed).collect(),
        }
    }

    /// The other servers that have a member by these waiting joins. Those are unchecked, so each must
    /// have come from a server that could pass our events on anyway: one that is `held` with our join
    /// or behind a shown event, and for one that was `sent` the caller sees to it.
    pub fn joining_servers(&self, held: &[EventNo], sent: &[Json]) -> BTreeSet<OwnedServerName> {
        let lacked = self.entry().map(|join| self.ground(join.no).lacked).unwrap_or_default();
        let lacked = BTreeSet::from_iter(lacked);
        let held = held.iter().map(|no| self.node(*no)).filter(|join| {
            let is_news = || join.states.is_some() && !self.is_past(join);
            join.is_waiting()
                && (lacked.contains(&join.no) || is_news() && self.marks(join.id()).superseded)
        });
        let sent = sent.iter().filter_map(|pdu| self.identified(pdu));
        let sent = sent.filter(|it| it.membership == Some(Membership::Join));
        let sent = sent.filter(|it| self.find(it.id()).is_none_or(|held| !held.is_established()));
        let senders = held.map(|it| it.pdu.fields.sender.clone());
        let senders =
            senders.chain(sent.map(|it| it.fields.sender)).filter(|it| !self.is_local(it));
        let servers = senders.map(|user| user.server_name().to_owned());
        servers.filter(|server| self.admit(server).is_ok()).collect()
    }

    pub(crate) fn identified(&self, pdu: &Json) -> Option<Pdu> {
        Pdu::parse(self.identify(pdu)?).ok()
    }

    pub fn identify(&self, pdu: &Json) -> Option<SignedEvent> {
        named(&pdu.parse().ok()?, &self.rules).ok()
    }
}

fn comes_with_join(event: &Node, source: &Source) -> bool {
    matches!(source, Source::RemoteJoin(_)) && event.pdu.has_key("m.room.power_levels", "")
}

impl Node {
    pub fn awaited_key(&self) -> Option<AwaitedKey> {
        let key = self.wait()?.key.clone()?;
        let written_ms = self.pdu.fields.origin_server_ts.get().into();
        Some(AwaitedKey { key, written_ms, event: self.no })
    }

    pub fn is_waiting_join(&self) -> bool {
        self.is_waiting() && self.pdu.membership == Some(Membership::Join)
    }

    /// As it is held, which for state may be more than a redaction has left to be read.
    pub fn signed(&self) -> &SignedEvent {
        &self.pdu.signed
    }
}
