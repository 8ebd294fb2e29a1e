//! The remote servers' own record of one room: its events, and the state at each.
//!
//! An event is *known* once we have its JSON, and *placed* once the state before it is worked out.
//! No IO happens here.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, RoomVersionId, UserId,
    room_version_rules::RoomVersionRules,
};
use ruma_state_res::{
    Event, auth_types_for_event, check_state_dependent_auth_rules,
    check_state_independent_auth_rules,
};
use serde::{Deserialize, Serialize};
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};

use super::{Draft, Pdu};
use crate::{StateKey, state_key};

/// The most parents that the specification lets an event cite.
pub const MAX_PARENTS: usize = 20;

pub type State = imbl::OrdMap<Arc<StateKey>, Arc<Pdu>>;

pub fn state_of(events: Vec<Arc<Pdu>>) -> State {
    events.into_iter().filter_map(|pdu| Some((Arc::new(pdu.key()?), pdu))).collect()
}

pub struct Placement {
    pub before: State,
    pub after: State,
}

pub struct Graph {
    /// Empty until a room of version 12 has its create event.
    pub room_id: String,
    pub version: RoomVersionId,
    pub rules: RoomVersionRules,
    /// Events that the remote servers deny having.
    pub hidden: HashSet<String>,
    events: HashMap<String, Arc<Pdu>>,
    placements: HashMap<String, Placement>,
    tips: BTreeSet<String>,
    last_timestamp: u64,
    /// The resolver's latest input and output. A message leaves the input as it was.
    pub(super) last_resolution: RefCell<(Vec<State>, State)>,
}

/// A graph, to be kept in a file.
#[derive(Serialize, Deserialize)]
pub struct SavedGraph {
    room_id: String,
    version: String,
    last_timestamp: u64,
    events: Vec<(OwnedEventId, Box<RawValue>)>,
    /// Parents first. An event whose parents are not placed comes with the state before it.
    placed: Vec<(String, Option<Vec<OwnedEventId>>)>,
}

impl Graph {
    pub fn saved(&self) -> SavedGraph {
        let placed = self.placements.iter().sorted_by_key(|(id, _)| self.events[*id].depth);
        let placed = placed.map(|(id, Placement { before, .. })| {
            let is_root = !self.events[id].prev_events.iter().all(|it| self.is_placed(it.as_str()));
            (id.clone(), is_root.then(|| before.values().map(|pdu| pdu.id.clone()).collect()))
        });
        SavedGraph {
            room_id: self.room_id.clone(),
            version: self.version.to_string(),
            last_timestamp: self.last_timestamp,
            events: self.events.values().map(|pdu| (pdu.id.clone(), pdu.json.clone())).collect(),
            placed: placed.collect(),
        }
    }

    pub fn restore(saved: SavedGraph) -> Result<Self> {
        let mut graph = Self::new(&saved.room_id, &saved.version)?;
        graph.last_timestamp = saved.last_timestamp;
        for (id, json) in saved.events {
            graph.events.insert(id.to_string(), Arc::new(Pdu::with_id(id, json)?));
        }
        for (id, before) in saved.placed {
            let pdu = graph.known(&id)?.clone();
            let Some(before) = before else {
                graph.place(&pdu)?;
                continue;
            };
            let before: Vec<_> =
                before.iter().map(|id| graph.known(id.as_str()).cloned()).try_collect()?;
            graph.place_on(&pdu, state_of(before));
        }
        Ok(graph)
    }

    pub fn new(room_id: &str, version: &str) -> Result<Self> {
        let version = RoomVersionId::try_from(version)?;
        Ok(Self {
            room_id: room_id.to_owned(),
            rules: version.rules().with_context(|| format!("unknown room version {version}"))?,
            version,
            hidden: HashSet::new(),
            events: HashMap::new(),
            placements: HashMap::new(),
            tips: BTreeSet::new(),
            last_timestamp: 0,
            last_resolution: RefCell::default(),
        })
    }

    pub fn event(&self, id: &str) -> Option<&Arc<Pdu>> {
        self.events.get(id)
    }

    pub fn known(&self, id: &str) -> Result<&Arc<Pdu>> {
        self.event(id).with_context(|| format!("event {id} is unknown"))
    }

    /// An event that we admit to having.
    pub fn served(&self, id: &str) -> Option<&Arc<Pdu>> {
        self.event(id).filter(|_| !self.hidden.contains(id))
    }

    pub fn placement(&self, id: &str) -> Result<&Placement> {
        self.placements.get(id).with_context(|| format!("the state at {id} is unknown"))
    }

    pub fn is_placed(&self, id: &str) -> bool {
        self.placements.contains_key(id)
    }

    pub fn tips(&self) -> Vec<String> {
        self.tips.iter().cloned().collect()
    }

    /// The resolution of the states after these events.
    pub fn state_after(&self, ids: impl IntoIterator<Item = impl AsRef<str>>) -> Result<State> {
        let states = ids.into_iter().map(|id| Ok(&self.placement(id.as_ref())?.after));
        self.resolve(&states.collect::<Result<Vec<_>>>()?)
    }

    pub fn remember(&mut self, object: &CanonicalJsonObject) -> Result<Arc<Pdu>> {
        let pdu = Pdu::new(object, &self.rules)?;
        Ok(self.events.entry(pdu.id.to_string()).or_insert_with(|| Arc::new(pdu)).clone())
    }

    /// Places an event whose parents are placed.
    pub fn place(&mut self, pdu: &Arc<Pdu>) -> Result<()> {
        if !self.is_placed(pdu.id.as_str()) {
            self.place_on(pdu, self.state_after(&pdu.prev_events)?);
        }
        Ok(())
    }

    pub fn place_on(&mut self, pdu: &Arc<Pdu>, before: State) {
        let mut after = before.clone();
        if self.authorize(pdu, &before).is_err() {
            pdu.rejected.store(true, Relaxed);
        } else {
            after.extend(pdu.key().map(|key| (Arc::new(key), pdu.clone())));
            self.tips.retain(|tip| !pdu.prev_events.iter().any(|parent| parent == tip));
            self.tips.insert(pdu.id.to_string());
        }
        self.placements.insert(pdu.id.to_string(), Placement { before, after });
    }

    /// Whether the auth rules allow an event, given this state.
    pub fn authorize(&self, pdu: &Pdu, state: &State) -> Result<(), String> {
        let rules = &self.rules.authorization;
        check_state_independent_auth_rules(rules, pdu, |id| self.event(id.as_str()).cloned())?;
        check_state_dependent_auth_rules(rules, pdu, |kind, key| {
            state.get(&state_key(&kind.to_string(), key)).cloned()
        })
    }

    /// Completes a draft whose parents are placed. Returns it unsigned, with the state before it.
    pub fn template(&mut self, draft: &Draft) -> Result<(CanonicalJsonObject, State)> {
        let parents = match draft.parents.as_slice() {
            [] => self.tips.iter().take(MAX_PARENTS).cloned().collect(),
            chosen => chosen.to_vec(),
        };
        let before = self.state_after(&parents)?;
        let auth_keys = auth_types_for_event(
            &draft.kind.as_str().into(),
            <&UserId>::try_from(draft.sender.as_str())?,
            draft.state_key.as_deref(),
            &to_raw_value(&draft.content)?,
            &self.rules.authorization,
        )
        .map_err(|reason| anyhow!(reason))?;
        let auth_events = auth_keys
            .into_iter()
            .filter_map(|(kind, key)| Some(&before.get(&(kind.to_string(), key))?.id))
            .collect_vec();
        let depth = parents.iter().filter_map(|id| Some(self.event(id)?.depth)).max().unwrap_or(0);
        let now = MilliSecondsSinceUnixEpoch::now().get().into();
        self.last_timestamp = (self.last_timestamp + 1).max(now);

        let mut event = json!({
            "sender": draft.sender,
            "type": draft.kind,
            "content": draft.content,
            "prev_events": parents,
            "auth_events": auth_events,
            "depth": draft.depth.unwrap_or((depth + 1).min(ruma::UInt::MAX.into())),
            "origin_server_ts": draft.timestamp.unwrap_or(self.last_timestamp),
        });
        if let Some(key) = &draft.state_key {
            event["state_key"] = key.as_str().into();
        }
        if let Some(duration_ms) = draft.sticky_ms {
            event["sticky"] = json!({ "duration_ms": duration_ms });
        }
        if !self.room_id.is_empty() {
            event["room_id"] = self.room_id.as_str().into();
        }
        Ok((serde_json::from_value(event)?, before))
    }

    /// Up to `limit` served events, walking back from `from` and stopping at `stop`, oldest first.
    pub fn walk_back(
        &self,
        from: impl IntoIterator<Item = OwnedEventId>,
        stop: &[OwnedEventId],
        limit: usize,
    ) -> Vec<&Arc<Pdu>> {
        let mut seen: HashSet<_> = stop.iter().cloned().collect();
        let mut pending: VecDeque<_> = from.into_iter().collect();
        let mut found = Vec::new();
        while let Some(id) = pending.pop_front().filter(|_| found.len() < limit) {
            if let Some(event) = self.served(id.as_str()).filter(|_| seen.insert(id)) {
                pending.extend(event.prev_events().cloned());
                found.push(event);
            }
        }
        found.sort_by_key(|event| event.depth);
        found
    }
}
