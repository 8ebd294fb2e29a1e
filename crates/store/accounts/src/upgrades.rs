//! Has a worker settle each room upgrade, also if the one that began it has gone.

use std::time::Duration;

use halyard_cluster::Cluster;
use halyard_model::{Error, Result, Role};
use halyard_partition::{Builder, Job};
use halyard_protocol::upgrades::{SettleUpgrade, Upgrade};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// A worker that is silent for this long is passed over. Its upgrade then fails, unless it is done.
const WORKER_WAIT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct WatchUpgrade(Upgrade);

impl Job for WatchUpgrade {
    const NAME: &'static str = "WatchUpgrade";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(watch).command(|txn, upgrade: Upgrade| {
        txn.enqueue(&WatchUpgrade(upgrade));
        Ok(())
    });
}

async fn watch(cluster: Cluster, WatchUpgrade(upgrade): WatchUpgrade) -> Result<()> {
    loop {
        let map = cluster.map();
        let other = map.owner_among(Role::Sync, upgrade.new.as_str()).map(|(_, node)| node);
        let mut reply = Err(Error::unavailable("no sync node answers"));
        for node in map.nodes.get(&upgrade.worker).into_iter().chain(other) {
            let call = cluster.network().call(&node.address, SettleUpgrade(upgrade.clone()));
            if let Ok(Ok(answered)) = timeout(WORKER_WAIT, call).await {
                reply = answered;
                break;
            }
        }
        if reply? {
            return Ok(());
        }
        sleep(ASK_EVERY).await;
    }
}
