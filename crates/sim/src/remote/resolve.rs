//! State resolution the slow, plain way: full state maps and full auth chains, every time.
//!
//! The server reduces the resolver's input to what differs. Taking no such shortcut here is what
//! makes the simulator a witness against those shortcuts.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId};
use ruma_state_res::{StateMap, utils::event_id_set::EventIdSet};

use super::graph::{Graph, State};

impl Graph {
    pub fn resolve(&self, states: &[&State]) -> Result<State> {
        let Some((&first, others)) = states.split_first() else { return Ok(State::new()) };
        if others.iter().all(|state| state.ptr_eq(first)) {
            return Ok(first.clone());
        }
        let (inputs, output) = &mut *self.last_resolution.borrow_mut();
        let unchanged = states.iter().all(|state| inputs.iter().any(|input| input.ptr_eq(state)))
            && inputs.iter().all(|input| states.iter().any(|state| input.ptr_eq(state)));
        if !unchanged {
            *output = self.resolve_afresh(states)?;
            *inputs = states.iter().copied().cloned().collect();
        }
        Ok(output.clone())
    }

    fn resolve_afresh(&self, states: &[&State]) -> Result<State> {
        let maps = states.iter().map(|state| state_map(state)).collect_vec();
        // Like Synapse, we count a state's own events as part of its auth chain.
        let chains = maps.iter().map(|map| self.auth_closure(map.values()));
        let resolved = ruma_state_res::resolve(
            &self.rules.authorization,
            self.rules.state_res.v2_rules().context("room version 1 is not supported")?,
            &maps,
            chains.map(|chain| chain.into_iter().map(EventId::to_owned).collect()).collect(),
            |id| self.event(id.as_str()).map(Arc::as_ref),
            |conflicted| Some(self.conflicted_subgraph(conflicted)),
        )?;

        // Patching one input keeps the result sharing memory with it.
        let mut state = states[0].clone();
        for (kind, key) in maps[0].keys().filter(|key| !resolved.contains_key(key)) {
            state.remove(&(kind.to_string(), key.clone()));
        }
        for (key, id) in resolved.iter().filter(|&(key, id)| maps[0].get(key) != Some(id)) {
            let event = self.known(id.as_str())?.clone();
            state.insert(Arc::new((key.0.to_string(), key.1.clone())), event);
        }
        Ok(state)
    }

    /// These events, and all that they reach through `auth_events`.
    pub fn auth_closure<'a>(
        &'a self,
        events: impl IntoIterator<Item = &'a OwnedEventId>,
    ) -> HashSet<&'a EventId> {
        let mut pending = events.into_iter().collect_vec();
        let mut reached = HashSet::new();
        while let Some(id) = pending.pop() {
            if reached.insert(&**id) {
                pending.extend(self.auth_events_of(id));
            }
        }
        reached
    }

    fn auth_events_of(&self, id: &EventId) -> &[OwnedEventId] {
        self.event(id.as_str()).map_or(&[], |event| &event.auth_events)
    }

    /// Every event on an auth path from one conflicted event to another.
    fn conflicted_subgraph(
        &self,
        conflicted: &StateMap<Vec<OwnedEventId>>,
    ) -> EventIdSet<OwnedEventId> {
        let ancestors = self.auth_closure(conflicted.values().flatten());
        let citers = ancestors
            .iter()
            .flat_map(|&id| self.auth_events_of(id).iter().map(move |cited| (&**cited, id)))
            .into_group_map();
        let mut pending = conflicted.values().flatten().map(|id| &**id).collect_vec();
        let mut subgraph = EventIdSet::new();
        while let Some(id) = pending.pop() {
            if subgraph.insert(id.to_owned()) {
                pending.extend(citers.get(id).into_iter().flatten());
            }
        }
        subgraph
    }
}

fn state_map(state: &State) -> StateMap<OwnedEventId> {
    let entries = state.iter();
    entries.map(|(key, event)| ((key.0.as_str().into(), key.1.clone()), event.id.clone())).collect()
}
