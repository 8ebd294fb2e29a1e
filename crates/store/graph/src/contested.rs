//! Has our own changes of state cited where another server may have soft-failed them.
//!
//! Whether an event soft-fails depends on what a server got before it. One that did keeps it out of
//! its state until an event cites it, and in a quiet room none does. So if a change of ours crosses
//! one that bears on its authorisation, and wins here, we cite it with an empty event.
//!
//! Nobody may be left to do that for another's change, and Synapse drops an event for good if one
//! fetch of its parents fails. So a room that has fallen silent with its state forked gets one too.

use std::{collections::BTreeSet, sync::LazyLock};

use halyard_model::{Json, Membership, Result};
use halyard_protocol::rooms::Draft;
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedUserId, ServerName, events::TimelineEventType};
use serde::{Deserialize, Serialize};

use crate::{
    EventNo, Graph, Head, Node,
    graph::{JOIN_RULES, POWER_LEVELS},
    local::MAX_PARENTS,
    storage::State,
};

/// Synapse sends this type for a like purpose, and keeps it from its clients.
const EMPTY_EVENT: &str = "org.matrix.dummy_event";
/// Of the events that are noted, the states that are compared and the senders that are tried.
const AT_MOST: usize = 20;

/// Part of the disk format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contested {
    ours: BTreeSet<EventNo>,
    /// The room's last event before the newest of those that crossed them.
    known: EventNo,
}

impl Contested {
    pub fn add(&mut self, later: Self) {
        self.ours = (&self.ours | &later.ours).into_iter().rev().take(AT_MOST).collect();
        self.known = later.known;
    }
}

impl Head {
    /// Whether other servers may differ from us until someone speaks, and one event would end that,
    /// if the room [has sides](Graph::has_sides).
    pub fn awaits_merge(&self) -> bool {
        self.tips.len() <= MAX_PARENTS
            && self.is_forked()
            && self.has_local_members()
            && self.has_remote_members()
    }
}

pub(crate) fn is_empty_event(event: &Node) -> bool {
    static KIND: LazyLock<TimelineEventType> = LazyLock::new(|| EMPTY_EVENT.into());
    event.pdu.fields.kind == *KIND
}

impl Graph<'_> {
    /// Our values in current state that this turn's events have crossed.
    pub(crate) fn contested(&self) -> Option<Contested> {
        let current = self.head.current;
        let (mut crossed, mut compared) = (BTreeSet::new(), 0);
        for event in self.placed.iter().rev().map(|it| self.node(it.event)) {
            let (Some(slot), Some(states)) = (event.slot, event.states) else { continue };
            let is_old = || self.is_past(&event) || self.marks(event.id()).late;
            if states.after == current || self.is_ours(&event) || is_old() {
                continue;
            }
            let member = event.pdu.member();
            if matches!(slot, POWER_LEVELS | JOIN_RULES)
                || member.is_some_and(|it| self.is_local(it))
            {
                compared += 1;
                if compared <= AT_MOST {
                    crossed
                        .extend(self.forest.diff(states.before, current).iter().map(|it| it.new));
                }
            } else if member.is_some() {
                let held = self.forest.get(current, slot);
                crossed.extend((held != self.forest.get(states.before, slot)).then_some(held));
            }
        }
        let known = self.last_event_at_start;
        let ours = crossed.range(..=known).rev().filter_map(|no| self.node_if(*no));
        let ours = ours.filter(|it| self.is_ours(it)).map(|it| it.no).take(AT_MOST).collect();
        Some(Contested { ours, known }).filter(|it| self.is_uncited(it))
    }

    /// Does nothing if an event has cited them meanwhile, or none of our users may send one.
    pub fn cite(&mut self, contested: &Contested, now_ms: u64) -> Result<()> {
        if !self.head.has_remote_members() || !self.is_uncited(contested) {
            return Ok(());
        }
        self.cite_tips(self.safest_senders(contested), now_ms)
    }

    /// Does nothing if none of our users may send the empty event.
    pub fn merge_tips(&mut self, now_ms: u64) -> Result<()> {
        let members = self.members_of(&self.server.identity.server_name, AT_MOST);
        let safest = self.safest_senders(&Contested::default());
        self.cite_tips(safest.into_iter().chain(members).collect(), now_ms)
    }

    /// Whether the tips that an event of ours would cite differ in state.
    pub fn has_sides(&self) -> bool {
        !self.live_tips().map(|(_, state)| state).all_equal()
    }

    /// Another server's empty event has merged only what that server has.
    pub fn is_silent_since(&self, known: EventNo) -> bool {
        let since = known + 1..=self.head.last_event;
        since
            .take(AT_MOST + 1)
            .enumerate()
            .all(|(nth, no)| nth < AT_MOST && is_empty_event(&self.node(no)))
    }

    pub fn own_tips(&self) -> Vec<OwnedEventId> {
        let tips = self.live_tips().rev().take(MAX_PARENTS).map(|(no, _)| self.node(*no));
        let own = tips.filter(|it| self.is_local(&it.pdu.fields.sender) && !it.is_purged());
        own.map(|it| it.id().clone()).collect()
    }

    /// A server's joined users.
    pub fn members_of(&self, server: &ServerName, limit: usize) -> Vec<OwnedUserId> {
        let slots = self.storage.member_slots(server).into_iter();
        let members = slots.filter_map(|slot| self.at_slot(self.head.current, slot));
        let joined = members.filter(|it| it.is_join()).take(limit);
        joined.filter_map(|it| Some(it.pdu.member()?.to_owned())).collect()
    }

    fn cite_tips(&mut self, senders: Vec<OwnedUserId>, now_ms: u64) -> Result<()> {
        for sender in senders {
            let (kind, content) = (EMPTY_EVENT.into(), Json::empty_object());
            let draft = Draft { sender, kind, state_key: None, content };
            if self.prepare(&draft, &[], now_ms).is_ok() {
                return self.send_unshown(&draft, now_ms);
            }
        }
        Ok(())
    }

    fn is_uncited(&self, Contested { ours, known }: &Contested) -> bool {
        ours.iter().map(|no| self.node(*no)).any(|event| {
            let holds = |state: &State| {
                event.slot.is_some_and(|it| self.forest.get(*state, it) == event.no)
            };
            let mut later = self.head.tips.range(known + 1..);
            self.is_current(&event) && !later.any(|(_, state)| holds(state))
        })
    }

    /// The empty event can soft-fail too, so the users whom every tip has as joined come first.
    fn safest_senders(&self, contested: &Contested) -> Vec<OwnedUserId> {
        let is_joined = |state, slot| self.membership_at(state, slot) == Some(Membership::Join);
        let mut slots = self.storage.member_slots(&self.server.identity.server_name);
        slots.sort_unstable();
        slots.retain(|slot| self.live_tips().all(|(_, state)| is_joined(*state, *slot)));
        let members = slots.into_iter().take(AT_MOST).filter_map(|slot| {
            Some(self.at_slot(self.head.current, slot)?.pdu.member()?.to_owned())
        });
        let authors = contested.ours.iter().map(|no| self.node(*no).pdu.fields.sender.clone());
        let authors = authors.filter(|it| self.membership(it.as_str()) == Some(Membership::Join));
        members.chain(authors).collect()
    }

    /// For a state event, which we sign as soon as we make it.
    fn is_ours(&self, event: &Node) -> bool {
        let name = self.server.identity.server_name.as_str();
        let is_signed = || Some(event.pdu.object().child("signatures")?.has(name));
        self.is_local(&event.pdu.fields.sender) && is_signed() == Some(true)
    }
}
