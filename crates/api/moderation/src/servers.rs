//! Has every worker obey the policy on other servers, without a fence or a read for each request.
//!
//! A worker keeps its copy until a record of the log names the policy's owner. A change is acknowledged
//! after a roll call of the [licensed](halyard_model::Licence) workers, and any other passes the fence.

use std::sync::Arc;

use futures::FutureExt;
use halyard_cluster::{Cluster, Feed};
use halyard_model::{Era, Hint, Position, Result};
use halyard_peers::Peers;
use halyard_protocol::server_policy::{ChangePolicy, ReadPolicy, SERVER_POLICY, ServerPolicy};
use halyard_worker::Worker;
use parking_lot::Mutex;

pub async fn change(cluster: &Cluster, change: ChangePolicy) -> Result<()> {
    cluster.write(change).await?;
    cluster.await_workers().await
}

struct Follower {
    cluster: Cluster,
    feed: Feed,
    worker: Worker,
    known: Mutex<Option<(Arc<ServerPolicy>, Era, Position)>>,
}

pub fn enforce(peers: &Peers, cluster: Cluster, feed: Feed, worker: Worker) {
    let follower = Arc::new(Follower { cluster, feed, worker, known: Mutex::default() });
    // Ahead of need, so that the policy's partition need not be up for the first request.
    let early = follower.clone();
    let reading = async move { drop(halyard_runner::persist(|| early.clone().policy()).await) };
    follower.cluster.network().spawn(reading);
    peers.obey(Box::new(move || follower.clone().policy().boxed()));
}

impl Follower {
    async fn policy(self: Arc<Self>) -> Result<Arc<ServerPolicy>> {
        if !self.worker.is_licensed() {
            Box::pin(self.worker.pass_fence()).await?;
        }
        let known = self.known.lock().clone();
        if let Some((policy, era, position)) = known
            && self.worker.has_kept_sessions(Hint::of(SERVER_POLICY), era, position)
        {
            return Ok(policy);
        }
        let log = self.feed.current();
        let policy = Box::pin(self.cluster.read(&log, ReadPolicy)).await?;
        *self.known.lock() = Some((policy.clone(), log.era(), log.position));
        Ok(policy)
    }
}
