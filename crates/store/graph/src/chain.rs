//! The auth chain of a whole state, kept as reference counts.
//!
//! An event's count is one if the state holds it, plus one for each event of the chain that cites
//! it. The chain is the events whose count is not zero, so it includes the state's own events, as
//! Synapse's does. One state's counts are stored, and a nearby state's follow from the difference.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{EventNo, Graph, storage::State, trie::Trie};

/// How many events may arrive before the stored counts are brought up to date. This bounds the
/// catching up that falls to a resolution, without rewriting counts for each state event.
const MAX_LAG_EVENTS: u32 = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chain {
    state: State,
    counts: Trie,
    /// The room's last event when `state` was current state, or 0 if it may never have been.
    current_at: EventNo,
}

/// The stored counts, with changes that are held only in memory.
pub(crate) struct Counts<'g> {
    graph: &'g Graph<'g>,
    changed: FxHashMap<EventNo, u32>,
}

impl<'g> Counts<'g> {
    pub fn new(graph: &'g Graph<'g>) -> Self {
        Self { graph, changed: FxHashMap::default() }
    }

    pub fn contains(&self, event: EventNo) -> bool {
        self.count(event) > 0
    }

    /// Takes an event, or 0 for none, out of the state.
    pub fn release(&mut self, event: EventNo) {
        self.adjust(event, -1);
    }

    fn count(&self, event: EventNo) -> u32 {
        let stored = || self.graph.forest.get(self.graph.head.chain.counts, event);
        self.changed.get(&event).copied().unwrap_or_else(stored)
    }

    fn adjust(&mut self, event: EventNo, by: i32) {
        let mut pending = Vec::from_iter((event != 0).then_some(event));
        while let Some(event) = pending.pop() {
            let old = self.count(event);
            let new = old.checked_add_signed(by).expect("only a counted event is released");
            self.changed.insert(event, new);
            if old == 0 || new == 0 {
                pending.extend(&self.graph.node(event).auth);
            }
        }
    }
}

impl Graph<'_> {
    /// Makes the stored counts those of `state`.
    pub(crate) fn move_chain_to(&mut self, state: State) {
        let differences = self.forest.diff(self.head.chain.state, state);
        let mut counts = Counts::new(self);
        // Adding first stops shared ancestors from leaving the chain only to come back.
        differences.iter().for_each(|slot| counts.adjust(slot.new, 1));
        differences.iter().for_each(|slot| counts.release(slot.old));
        let changed = counts.changed;
        let counts = self.forest.with(self.head.chain.counts, changed);
        self.head.chain = Chain { state, counts, current_at: 0 };
    }

    /// A forked room's counts stay where its resolutions need them. The turn that ends the fork,
    /// which has asked for time, brings them back, so that a later message never has to.
    pub(crate) fn keep_chain_near_current(&mut self) {
        let lag = self.head.last_event - self.head.chain.current_at;
        if lag > MAX_LAG_EVENTS && !self.head.is_forked() {
            self.move_chain_to(self.head.current);
            self.head.chain.current_at = self.head.last_event;
        }
    }
}
