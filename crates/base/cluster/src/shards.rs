//! Which worker each shard's requests should go to, and how long work waits on this worker.
//!
//! Any worker answers any user, so the map is advice to load balancers, and soft state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halyard_model::Shard;
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Grows with every change.
    pub version: u64,
    /// By the worker's name. The last to come is the first to go.
    pub holdings: BTreeMap<String, Vec<Shard>>,
}

/// Brings the caller's copy, from which a new leader of the log carries on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShards(pub Arc<ShardMap>);

impl Message for GetShards {
    const NAME: &'static str = "log.GetShards";
    type Reply = Result<Arc<ShardMap>, Declined>;
}

/// Asks for one worker's shards, by its name. `None` until a balancer has asked for the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDealt(pub String);

impl Message for GetDealt {
    const NAME: &'static str = "log.GetDealt";
    type Reply = Result<Option<Vec<Shard>>, Declined>;
}

/// How a worker has fared since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// How long its work waited for a thread.
    pub delay: Duration,
    /// For what share of the time its threads worked.
    pub busy: f32,
}
