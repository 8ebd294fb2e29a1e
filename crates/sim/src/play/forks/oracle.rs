//! What the server must make of each event that it is given: its tips, and its current state.
//!
//! Follows the specification's steps on the remote servers' own record. No IO happens here.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use anyhow::Result;
use imbl::ordmap::DiffItem;
use ruma_state_res::Event;

use crate::{
    MEMBER, Pdu, StateKey,
    checks::Fact,
    remote::graph::{Graph, State},
    state_key,
};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Accepted,
    /// Fails the auth rules against current state. It stays in the graph, unseen.
    SoftFailed,
    /// Fails them against its own state.
    Rejected,
}

pub struct Oracle {
    pub tips: BTreeSet<String>,
    pub current: State,
    /// The fate of every event given since the room was set up.
    fates: HashMap<String, Fate>,
}

impl Oracle {
    /// For a room whose history so far is a line that ends at `head`.
    pub fn new(graph: &Graph, head: &str) -> Result<Self> {
        let (tips, fates) = ([head.to_owned()].into(), [(head.to_owned(), Fate::Accepted)].into());
        Ok(Self { tips, current: graph.state_after([head])?, fates })
    }

    pub fn has_seen(&self, id: &str) -> bool {
        self.fates.contains_key(id)
    }

    pub fn foresee(&self, graph: &Graph, pdu: &Pdu) -> Fate {
        if pdu.rejected() {
            Fate::Rejected
        } else if graph.authorize(pdu, &self.current).is_err() {
            Fate::SoftFailed
        } else {
            Fate::Accepted
        }
    }

    /// Updates the tips. An accepted event replaces its parents, and theirs if they were refused.
    pub fn admit(&mut self, graph: &Graph, pdu: &Pdu, fate: Fate) -> Result<()> {
        self.fates.insert(pdu.id.to_string(), fate);
        if fate != Fate::Accepted {
            return Ok(());
        }
        let mut cited: Vec<_> = pdu.prev_events.iter().collect();
        while let Some(id) = cited.pop() {
            self.tips.remove(id.as_str());
            if self.fates.get(id.as_str()).is_some_and(|fate| *fate != Fate::Accepted) {
                cited.extend(&graph.known(id.as_str())?.prev_events);
            }
        }
        self.tips.insert(pdu.id.to_string());
        Ok(())
    }

    /// Resolves the tips, and gives the keys at which current state changed.
    pub fn resolve(&mut self, graph: &Graph) -> Result<Vec<(StateKey, Option<Fact>)>> {
        let resolved = graph.state_after(&self.tips)?;
        let deltas = deltas(&self.current, &resolved);
        self.current = resolved;
        Ok(deltas)
    }
}

pub fn deltas(old: &State, new: &State) -> Vec<(StateKey, Option<Fact>)> {
    let delta = |item: DiffItem<'_, '_, Arc<StateKey>, Arc<Pdu>>| match item {
        DiffItem::Remove(key, _) => (StateKey::clone(key), None),
        DiffItem::Add(key, pdu) | DiffItem::Update { new: (key, pdu), .. } => {
            let fact = Fact { event_id: pdu.id.as_str().into(), is_join: is_join(pdu) };
            (StateKey::clone(key), Some(fact))
        }
    };
    old.diff(new).map(delta).collect()
}

fn is_join(pdu: &Pdu) -> bool {
    pdu.kind == MEMBER.into() && pdu.content()["membership"] == "join"
}

pub fn is_joined(state: &State, user: &str) -> bool {
    state.get(&state_key(MEMBER, user)).is_some_and(|pdu| is_join(pdu))
}
