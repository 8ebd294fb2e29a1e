//! What workers of format 6 ask about shards, and say of their load.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use halyard_model::{ClusterMap, Shard};
use halyard_protocol::Declined;
use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct ShardMap {
    version: u64,
    owned: BTreeMap<String, Vec<Shard>>,
}

#[derive(Serialize, Deserialize)]
struct GetShards(ShardMap);

impl Message for GetShards {
    const NAME: &'static str = "log.GetShards";
    type Reply = Result<ShardMap, Declined>;
}

/// Asks for one worker's shards, by its name.
#[derive(Serialize, Deserialize)]
struct GetDealt(String);

impl Message for GetDealt {
    const NAME: &'static str = "log.GetDealt";
    type Reply = Result<Option<Vec<Shard>>, Declined>;
}

/// Workers of format 6 ask the log or a relay who owns each shard, where later ones read their map.
pub fn answer_format_6(
    network: &Network,
    map: impl Fn() -> Arc<ClusterMap> + Clone + Send + Sync + 'static,
) {
    let owned = move || {
        let holdings = map().deal_or_even().holdings.clone().into_iter();
        BTreeMap::from_iter(holdings.map(|(name, it)| (name, Vec::from_iter(it.owned.iter()))))
    };
    let all = owned.clone();
    network.on(move |GetShards(_)| ready(Ok(ShardMap { version: 1, owned: all() })));
    network.on(move |GetDealt(worker)| ready(Ok(owned().remove(&worker))));
}

/// How a worker has fared since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// How long its work waited for a thread.
    pub delay: Duration,
    /// For what share of the time its threads worked.
    pub busy: f32,
}
