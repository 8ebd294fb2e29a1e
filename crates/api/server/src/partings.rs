//! Ends the parked polls of shards that this worker has given to another, so that their devices follow.
//!
//! A quiet device would otherwise stay for up to its whole timeout. A worker that has stood in for a zone
//! would then hold half as many connections again as its share, long after that zone is back, and its own
//! loss would take as much longer.

use std::{sync::Arc, time::Duration};

use halyard_model::{ClusterMap, ShardSet};
use tokio::time::sleep;

use crate::connection::Server;

/// The balancers read the deal twice a second. Until they have, a device would only come back here.
const BALANCERS_KNOW_AFTER: Duration = Duration::from_secs(1);
/// So few make no crowd if this worker is lost.
const FEW_CONNECTIONS: usize = 1000;

pub async fn let_devices_follow(server: Arc<Server>) {
    let cluster = &server.ctx.cluster;
    let owned_in = |map: &ClusterMap| {
        map.deal().map_or_else(ShardSet::default, |deal| deal.holding(cluster.name()).owned.clone())
    };
    let (mut maps, mut owned) = (cluster.watch_map_and_deal(), owned_in(&cluster.map()));
    while maps.changed().await.is_ok() {
        let before = std::mem::replace(&mut owned, owned_in(&cluster.map()));
        let given = &before - &owned;
        // A late worker is relieved of its busy devices, and has no time for the quiet ones.
        let is_late = cluster.network().meter().read().is_late();
        if !given.is_empty() && !is_late && server.drain.connections() > FEW_CONNECTIONS {
            sleep(BALANCERS_KNOW_AFTER).await;
            server.drain.part_with(&given - &owned_in(&cluster.map()));
        }
    }
}
