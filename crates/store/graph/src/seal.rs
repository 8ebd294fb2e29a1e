//! Keeps what we already hold from servers that got in on another's word.
//!
//! A rejoin, a claim or an old branch can bring a way into the room that our own state would have refused, such as
//! an invite that a banned user backdated. Whoever comes in by it can invite others, so the messages
//! held until then are sealed against every server that was not in the room: it gets only their place in the graph.

use std::collections::BTreeMap;

use halyard_model::Membership;
use rustc_hash::FxHashSet;

use crate::{
    EventNo, Graph, Node,
    graph::{JOIN_RULES, POWER_LEVELS},
    status::Verdict,
    storage::{Seal, State},
};

/// Arrivals that share a seal.
pub(crate) struct Span {
    /// Current state before them.
    known: State,
    /// The room's last event before them.
    last: EventNo,
    events: Vec<EventNo>,
    has_rejoined: bool,
}

impl Span {
    pub fn from(known: State) -> Self {
        Self { known, last: 0, events: Vec::new(), has_rejoined: false }
    }

    /// `last` was the room's last event before this one came.
    pub fn add(&mut self, event: EventNo, last: EventNo, is_join: bool) {
        self.last = if self.events.is_empty() { last } else { self.last };
        self.events.push(event);
        self.has_rejoined |= is_join;
    }
}

impl Graph<'_> {
    pub(crate) fn seal_turn(&mut self) {
        if self.known_state != self.head.current {
            self.seal_after(&Span {
                known: self.known_state,
                last: self.last_event_at_start,
                events: self.placed.iter().map(|it| it.event).collect(),
                has_rejoined: self.has_rejoined,
            });
        }
    }

    /// Sets the seal that a span's change of current state calls for, if any.
    pub(crate) fn seal_after(&mut self, span: &Span) {
        let known = span.known;
        if known == self.head.current || known == State::EMPTY {
            return;
        }
        let backdated = self.resting_on_backdated(span);
        let changes = self.forest.diff(known, self.head.current).into_iter();
        let on_word = changes.filter_map(|slot| {
            let (old, new) = (self.node_if(slot.old), self.node_if(slot.new)?);
            // Only a rejoin or a claim puts an outlier into a state.
            let is_on_word = span.has_rejoined
                || !self.has_place(&new)
                || backdated.contains(&new.no)
                || self.is_backdated(old.as_deref(), &new);
            (is_on_word && opens_room(old.as_deref(), &new)).then_some(new.no)
        });
        if self.would_have_admitted(known, &Vec::from_iter(on_word)) {
            return;
        }
        // Whoever an earlier seal shut out stays out.
        let earlier = self.seal().map_or(known, |seal| seal.readers);
        let changed = self.forest.diff(earlier, known).into_iter().map(|slot| slot.key);
        let gone =
            changed.filter(|slot| self.membership_at(known, *slot) != Some(Membership::Join));
        let gone = Vec::from_iter(gone.map(|slot| (slot, 0)));
        self.seal = Some(Some(Seal { last: span.last, readers: self.forest.with(earlier, gone) }));
    }

    /// A span's state events that a backdated one authorises, directly or not. They are accepted
    /// once it is in, and may have replaced it by the end of the span.
    fn resting_on_backdated(&self, span: &Span) -> FxHashSet<EventNo> {
        let is_new_way_in = |cited: &Node| {
            let old = cited.slot.and_then(|slot| self.at_slot(span.known, slot));
            old.as_ref().is_none_or(|old| old.no != cited.no)
                && self.is_backdated(old.as_deref(), cited)
        };
        let mut resting = FxHashSet::default();
        for event in span.events.iter().map(|no| self.node(*no)).filter(|it| it.is_state()) {
            if event.auth.iter().any(|no| resting.contains(no) || is_new_way_in(&self.node(*no))) {
                resting.insert(event.no);
            }
        }
        resting
    }

    /// Whether `state` leads to these events, if it takes them and their auth
    /// events one by one. An event that is less deep than its key's value would be a step back.
    pub(crate) fn would_have_admitted(&mut self, mut state: State, events: &[EventNo]) -> bool {
        let (mut steps, mut pending) = (BTreeMap::new(), events.to_vec());
        while let Some(event) = pending.pop() {
            let event = self.node(event);
            let (Some(slot), depth) = (event.slot, event.pdu.fields.depth) else { continue };
            let held = self.at_slot(state, slot);
            if held.is_none_or(|held| held.no != event.no && held.pdu.fields.depth <= depth)
                && steps.insert((depth, event.no), slot).is_none()
            {
                pending.extend(&event.auth);
            }
        }
        for ((_, event), slot) in steps {
            if self.check_as_news(&self.node(event), state).is_ok() {
                state = self.forest.with(state, [(slot, event)]);
            }
        }
        events
            .iter()
            .all(|no| self.node(*no).slot.is_some_and(|slot| self.forest.get(state, slot) == *no))
    }

    /// Whether an event lets someone in although our state refused it, or never judged it. It takes
    /// power to overturn a ban, join rules or power levels, so those are left to resolution.
    fn is_backdated(&self, old: Option<&Node>, new: &Node) -> bool {
        (matches!(new.verdict, Verdict::SoftFailed | Verdict::Overtaken) || !self.has_place(new))
            && !is_ban(old)
            && !matches!(new.slot, Some(JOIN_RULES | POWER_LEVELS))
            && opens_room(old, new)
    }
}

fn is_ban(event: Option<&Node>) -> bool {
    event.is_some_and(|event| event.pdu.membership == Some(Membership::Ban))
}

/// Whether a change of state can let anyone in.
fn opens_room(old: Option<&Node>, new: &Node) -> bool {
    match new.pdu.membership {
        Some(Membership::Join | Membership::Invite) => true,
        Some(membership) => is_ban(old) && membership != Membership::Ban,
        None => {
            matches!(new.slot, Some(JOIN_RULES | POWER_LEVELS))
                || *new.pdu.fields.kind == ruma::events::TimelineEventType::RoomThirdPartyInvite
        }
    }
}
