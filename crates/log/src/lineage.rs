//! Tells a node's replicas which epoch the log is in, and which epochs that replaced.

use std::time::Duration;

use halyard_cluster::Cluster;
use halyard_model::MAP_VERSION_LEAP;
use halyard_replica::{Host, Lineage};
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub async fn follow(host: Host, cluster: Cluster) {
    let mut maps = cluster.watch_map();
    loop {
        // Each new epoch begins with a leap of the map's version.
        let leaps = maps.borrow().version / MAP_VERSION_LEAP;
        let Ok(log) = cluster.frontier().await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let replaced = log.replaced.iter().map(|epoch| epoch.0).collect();
        host.set_lineage(Lineage { epoch: log.epoch.0, replaced });
        if maps.wait_for(|map| map.version / MAP_VERSION_LEAP != leaps).await.is_err() {
            return;
        }
    }
}
