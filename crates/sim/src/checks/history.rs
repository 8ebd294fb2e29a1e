//! The versions that a room's current state has gone through, by the oracle's account.
//!
//! Changes to one room are made one at a time, so its versions form a line. The oracle learns a
//! version only after the server has acknowledged it, which may be after a device has received it,
//! so the history also says up to when it is *settled*.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use crate::{StateKey, clock::Micros};

/// A state event, as far as the checks care.
#[derive(Debug, Clone, PartialEq)]
pub struct Fact {
    pub event_id: Arc<str>,
    pub is_join: bool,
}

/// An event that belongs in timelines.
#[derive(Debug, Clone, Default)]
pub struct Shown {
    pub event_id: String,
    /// A state event may be left out of a timeline, but a message may not.
    pub is_message: bool,
    /// Those from whom the room's history visibility hides it.
    pub hidden_from: Vec<String>,
}

#[derive(Default)]
pub struct Commit {
    pub started: Micros,
    pub acked: Micros,
    pub deltas: Vec<(StateKey, Option<Fact>)>,
    pub timeline: Vec<Shown>,
    /// The server passed through states on the way that the oracle did not work out.
    pub has_steps: bool,
}

pub(super) struct Version {
    started: Micros,
    pub acked: Micros,
    pub state: imbl::OrdMap<Arc<StateKey>, Fact>,
    pub changed: Vec<Arc<StateKey>>,
    pub timeline: Vec<Shown>,
    pub has_steps: bool,
}

/// A version, and an index into its timeline.
pub(super) type Place = (usize, usize);

#[derive(Default)]
pub struct History {
    /// The first is the room as it was set up.
    pub(super) versions: Vec<Version>,
    pub(super) places: HashMap<String, Place>,
    /// Rejected and soft-failed events.
    pub refused: HashSet<String>,
    /// When the change now under way was started.
    pub open_since: Option<Micros>,
}

impl History {
    pub fn is_kept(&self) -> bool {
        !self.versions.is_empty()
    }

    pub fn push(&mut self, Commit { started, acked, deltas, timeline, has_steps }: Commit) {
        let mut state = self.versions.last().map(|last| last.state.clone()).unwrap_or_default();
        let mut changed = Vec::new();
        for (key, fact) in deltas {
            let key = Arc::new(key);
            changed.push(key.clone());
            match fact {
                Some(fact) => state.insert(key, fact),
                None => state.remove(&key),
            };
        }
        let version = self.versions.len();
        let places = timeline.iter().enumerate();
        self.places.extend(places.map(|(index, shown)| (shown.event_id.clone(), (version, index))));
        self.versions.push(Version { started, acked, state, changed, timeline, has_steps });
    }

    pub(super) fn is_settled_at(&self, moment: Micros) -> bool {
        self.open_since.is_none_or(|started| started > moment)
    }

    /// The last version acknowledged before this moment.
    pub(super) fn acked_before(&self, moment: Micros) -> usize {
        self.versions.partition_point(|version| version.acked < moment).saturating_sub(1)
    }

    /// The last version that could exist at this moment.
    pub(super) fn started_by(&self, moment: Micros) -> usize {
        self.versions.partition_point(|version| version.started <= moment).saturating_sub(1)
    }

    pub(super) fn event_at(&self, version: usize, key: &StateKey) -> Option<&str> {
        self.versions[version].state.get(key).map(|fact| &*fact.event_id)
    }

    pub(super) fn is_joined(&self, version: usize, member: &StateKey) -> bool {
        self.versions[version].state.get(member).is_some_and(|fact| fact.is_join)
    }

    /// The keys that changed between two versions, in either order.
    pub(super) fn changed(&self, a: usize, b: usize) -> impl Iterator<Item = &StateKey> {
        let between = &self.versions[a.min(b) + 1..=a.max(b)];
        between.iter().flat_map(|version| &version.changed).map(Arc::as_ref)
    }
}
