//! State resolution as a given function.

mod by_depth;

use std::sync::Arc;

use halyard_model::Membership;
use itertools::Itertools;
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, events::TimelineEventType,
    room_version_rules::RoomVersionRules,
};
use ruma_state_res::{
    Event, reverse_topological_power_sort,
    utils::{event_id_map::EventIdMap, event_id_set::EventIdSet},
};
use rustc_hash::FxHashMap;

use crate::{
    Node,
    doubt::MAX_CHANGES_SEARCHED,
    rules::{self, Room},
    status::Verdict,
};

const POWER_LEVELS: &str = "m.room.power_levels";

/// What several states disagree about.
pub struct Conflict<'a> {
    pub rules: &'a RoomVersionRules,
    /// The spec's full conflicted set. It is never empty.
    pub candidates: &'a [Arc<Node>],
    /// As much of the unconflicted state as the candidates could replace or their checks can read.
    pub agreed: &'a [Arc<Node>],
    /// Any event of the room.
    pub fetch: &'a dyn Fn(&EventId) -> Option<Arc<Node>>,
}

pub trait Resolver: Send + Sync {
    /// Picks at most one candidate for each key, and always the same for the same conflict. A
    /// conflicted key that gets none is deleted, and an unconflicted key keeps its event.
    fn resolve(&self, conflict: &Conflict) -> Result<Vec<Arc<Node>>, String>;
}

/// The spec's algorithms. Ruma's own call cannot be given our auth rules.
pub struct StandardResolver;

type Partial<'a> = FxHashMap<(&'a str, &'a str), &'a Arc<Node>>;

impl Resolver for StandardResolver {
    fn resolve(&self, conflict: &Conflict) -> Result<Vec<Arc<Node>>, String> {
        let Some(v2_rules) = conflict.rules.state_res.v2_rules() else {
            return Ok(by_depth::resolve(conflict));
        };
        let mut state = Partial::default();
        if !v2_rules.begin_iterative_auth_checks_with_empty_state_map {
            state.extend(conflict.agreed.iter().map(|event| (key_of(event), event)));
        }
        let mut waiting = conflict.candidates.iter().map(|event| (&**event.id(), event)).collect();
        let power_events = conflict.in_power_order(&waiting)?;
        conflict.admit(power_events.iter().filter_map(|id| waiting.remove(&**id)), &mut state);
        let levels = state.get(&(POWER_LEVELS, "")).copied().cloned();
        conflict.admit(conflict.in_mainline_order(waiting.into_values(), levels), &mut state);
        Ok(state.into_values().cloned().collect())
    }
}

impl<'a> Conflict<'a> {
    /// The events that can take power away, and the candidates that authorise them.
    fn in_power_order(
        &self,
        candidates: &FxHashMap<&EventId, &Arc<Node>>,
    ) -> Result<Vec<OwnedEventId>, String> {
        let mut graph = EventIdMap::<OwnedEventId, EventIdSet<OwnedEventId>>::new();
        let mut pending = Vec::from_iter(self.candidates.iter().filter(|event| takes_power(event)));
        let mut ranks = FxHashMap::default();
        while let Some(event) = pending.pop() {
            if ranks.contains_key(&**event.id()) {
                continue;
            }
            let ranked = ranked_as(event);
            let cited = |kind: &str, key: &str| self.cited(&ranked, kind, key);
            let room = Room::new(&self.rules.authorization, &cited)?;
            let power = room.power(ranked.sender().as_str());
            ranks.insert(&**event.id(), (power, event.pdu.signed_ts()));
            let auth = || event.auth_events().chain(ranked.auth_events());
            let earlier = || auth().filter_map(|id| candidates.get(&**id).copied());
            graph.insert(event.id().clone(), earlier().map(|event| event.id().clone()).collect());
            pending.extend(earlier());
        }
        // Ruma takes no negative timestamp, so each is replaced by its place among them all.
        let times = ranks.values().map(|(_, ts)| *ts).sorted_unstable().collect_vec();
        let rank = |id: &EventId| {
            let (power, ts) = ranks[id];
            let place = times.partition_point(|earlier| *earlier < ts) as u32;
            Ok((power, MilliSecondsSinceUnixEpoch(place.into())))
        };
        reverse_topological_power_sort(&graph, rank).map_err(|e| e.to_string())
    }

    /// By where each event's power levels meet the ancestry of `levels`, oldest first.
    fn in_mainline_order(
        &self,
        events: impl Iterator<Item = &'a Arc<Node>>,
        levels: Option<Arc<Node>>,
    ) -> Vec<&'a Arc<Node>> {
        let mut events = Vec::from_iter(events);
        if events.len() < 2 {
            return events;
        }
        let ancestry =
            |levels| std::iter::successors(levels, |event| self.cited(event, POWER_LEVELS, ""));
        let mainline = Vec::from_iter(ancestry(levels).map(|event| event.id().clone()));
        let places: FxHashMap<_, usize> = mainline.into_iter().rev().zip(1..).collect();
        events.sort_by_cached_key(|&event| {
            let place = ancestry(Some(ranked_as(event))).find_map(|met| places.get(met.id()));
            (place, event.pdu.signed_ts(), event.id())
        });
        events
    }

    /// Adds each event that the rules allow. Its own auth events stand in for what `state` lacks.
    fn admit(&self, events: impl IntoIterator<Item = &'a Arc<Node>>, state: &mut Partial<'a>) {
        for event in events {
            let passes = |event: &Arc<Node>| {
                let lookup = |kind: &str, key: &str| {
                    let held = state.get(&(kind, key)).copied().cloned();
                    let held = held.filter(|it| !self.cites_waiting_successor(event, it));
                    held.or_else(|| self.cited(event, kind, key))
                };
                rules::check(&self.rules.authorization, event, &lookup).is_ok()
            };
            let is_allowed = || passes(event) && event.as_vouchers().as_ref().is_none_or(passes);
            // A stand-in of disk format 4 has no auth events.
            if event.verdict == Verdict::OutOfBand || !event.rejected() && is_allowed() {
                state.insert(key_of(event), event);
            }
        }
    }

    /// Whether a stand-in rests on an event that would have replaced `held`, if it did not wait too.
    fn cites_waiting_successor(&self, event: &Arc<Node>, held: &Node) -> bool {
        if !event.stands_in() {
            return false;
        }
        let (kind, key) = key_of(held);
        let cited = self.cited(event, kind, key).filter(|it| it.is_waiting());
        let line = std::iter::successors(cited, |it| self.named(it, kind, key));
        line.take(MAX_CHANGES_SEARCHED).any(|it| it.id() == held.id())
    }

    /// What an event may rest on. Waiting power levels may be forged, so the ones before them count.
    fn cited(&self, event: &Arc<Node>, kind: &str, key: &str) -> Option<Arc<Node>> {
        let mut line =
            std::iter::successors(self.named(event, kind, key), |it| self.named(it, kind, key));
        line.find(|it| kind != POWER_LEVELS || !it.is_waiting() || event.stands_in())
    }

    /// One of an event's auth events. From version 12, its room id stands for the create event.
    fn named(&self, event: &Arc<Node>, kind: &str, key: &str) -> Option<Arc<Node>> {
        if kind == "m.room.create" && event.pdu.has_key(kind, key) {
            Some(event.clone())
        } else if kind == "m.room.create"
            && self.rules.authorization.room_create_event_id_as_room_id
        {
            (self.fetch)(&EventId::parse(format!("${}", event.room_id()?.strip_sigil())).ok()?)
        } else {
            let mut cited = event.auth_events().filter_map(|id| (self.fetch)(id));
            cited.find(|cited| cited.pdu.has_key(kind, key) && !cited.rejected())
        }
    }
}

/// An unchecked event may be its voucher's forgery, so it gets no better a place than theirs would.
fn ranked_as(event: &Arc<Node>) -> Arc<Node> {
    event.as_vouchers().unwrap_or_else(|| event.clone())
}

pub(crate) fn takes_power(event: &Node) -> bool {
    use TimelineEventType::{RoomCreate, RoomJoinRules, RoomPowerLevels};

    match event.pdu.membership {
        Some(Membership::Leave | Membership::Ban) => {
            event.state_key() != Some(event.sender().as_str())
        }
        _ => {
            matches!(event.event_type(), RoomCreate | RoomJoinRules | RoomPowerLevels)
                && event.state_key() == Some("")
        }
    }
}

fn key_of(event: &Node) -> (&str, &str) {
    (event.pdu.fields.kind.as_str(), event.state_key().expect("only state events are in a state"))
}
