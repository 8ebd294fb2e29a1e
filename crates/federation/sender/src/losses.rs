//! Starts each partition's job for the last loss of history that the log has recorded.
//!
//! Every shift asks, and a partition does the job once for each loss. So no crash can drop it.

use futures::future::join_all;
use halyard_model::{ClusterMap, Era};
use halyard_protocol::{accounts::RetellKeys, outgoing::queue_name};
use halyard_runner::persist;
use tokio::sync::watch;

use crate::Sender;

pub async fn start_jobs(
    sender: &Sender,
    map: &ClusterMap,
    mut losses: watch::Receiver<Option<Era>>,
) {
    losses.mark_changed();
    while losses.changed().await.is_ok() {
        let Some(loss) = *losses.borrow() else { continue };
        let start = async |partition| {
            let retell = RetellKeys { queue: queue_name(map, partition), loss, after: None };
            persist(|| sender.cluster.write(retell.clone())).await;
        };
        join_all(map.partition_ids().map(start)).await;
    }
}
