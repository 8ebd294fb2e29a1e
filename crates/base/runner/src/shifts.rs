//! A shift is one worker's time in charge of one set of slots.

use halyard_cluster::Cluster;
use halyard_model::ClusterMap;
use halyard_protocol::tasks::{Duty, Slot};

/// Runs `work` on this node's slots, if it has any. It starts anew when it returns, and is dropped
/// and started anew when they change. Never returns while the node runs.
pub async fn in_shifts<Work: Future<Output = ()>>(
    cluster: Cluster,
    duty: Duty,
    work: impl Fn(Vec<Slot>) -> Work,
) {
    let mut maps = cluster.watch_map();
    let own = |map: &ClusterMap| duty.slots_of(cluster.name(), map);
    loop {
        let slots = own(&maps.borrow());
        tokio::select! {
            () = cluster.outlet().while_open(|| work(slots.clone())), if !slots.is_empty() => {}
            is_open = async { maps.wait_for(|map| own(map) != slots).await.is_ok() } => {
                if !is_open {
                    return;
                }
            }
        }
    }
}
