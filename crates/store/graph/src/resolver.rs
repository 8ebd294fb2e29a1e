//! State resolution as a given function.

use std::sync::Arc;

use ruma::{
    EventId, ID_MAX_BYTES, OwnedEventId, events::StateEventType,
    room_version_rules::RoomVersionRules,
};
use ruma_state_res::{Event, StateMap, utils::event_id_set::EventIdSet};

use crate::Node;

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

/// The spec's algorithm, by ruma.
pub struct StandardResolver;

impl Resolver for StandardResolver {
    /// ruma wants whole states, so it gets two that differ in one candidate, and auth chains whose
    /// difference is all the candidates. That makes its full conflicted set equal to ours.
    fn resolve(&self, conflict: &Conflict) -> Result<Vec<Arc<Node>>, String> {
        let agreed: StateMap<OwnedEventId> = conflict.agreed.iter().map(entry).collect();
        let mut disagreeing = agreed.clone();
        // No event has so long a state key.
        let unused_key = (StateEventType::RoomTopic, "-".repeat(ID_MAX_BYTES + 1));
        disagreeing.insert(unused_key, conflict.candidates[0].id().clone());
        let candidates = conflict.candidates.iter().map(|event| event.id().clone()).collect();
        let resolved = ruma_state_res::resolve(
            &conflict.rules.authorization,
            conflict.rules.state_res.v2_rules().expect("room versions from 2 have them"),
            [&agreed, &disagreeing],
            vec![candidates, EventIdSet::new()],
            conflict.fetch,
            |_| Some(EventIdSet::new()),
        );
        let resolved = resolved.map_err(|error| error.to_string())?;
        Ok(resolved.values().filter_map(|id| (conflict.fetch)(id)).collect())
    }
}

fn entry(event: &Arc<Node>) -> ((StateEventType, String), OwnedEventId) {
    let key = event.state_key().expect("only state events are in a state");
    ((event.event_type().to_string().into(), key.to_owned()), event.id().clone())
}
