//! Has every worker obey the policy on other servers, without a fence or a read for each request.
//!
//! A worker keeps its copy until a record of the log names the policy's owner. A change is acknowledged
//! after a roll call of the [licensed](halyard_model::Licence) workers, and any other passes the fence.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use halyard_cluster::{Cluster, Feed};
use halyard_model::{Frontier, Hint, Result};
use halyard_peers::Peers;
use halyard_protocol::server_policy::{
    BorrowPolicy, ChangePolicy, ReadPolicy, SERVER_POLICY, ServerPolicy,
};
use halyard_worker::Worker;
use parking_lot::Mutex;
use tokio::time::sleep;

const BORROW_EVERY: Duration = Duration::from_millis(100);

pub async fn change(cluster: &Cluster, change: ChangePolicy) -> Result<()> {
    cluster.write(change).await?;
    cluster.await_workers().await
}

struct Follower {
    cluster: Cluster,
    feed: Feed,
    worker: Worker,
    known: Mutex<Option<(Arc<ServerPolicy>, Arc<Frontier>)>>,
}

pub fn enforce(peers: &Peers, cluster: Cluster, feed: Feed, worker: Worker) {
    let follower = Arc::new(Follower { cluster, feed, worker, known: Mutex::default() });
    // Ahead of need, so that the policy's partition need not be up for the first request.
    let early = follower.clone();
    let reading = async move { drop(halyard_runner::persist(|| early.clone().policy()).await) };
    follower.cluster.network().spawn(reading);
    let lender = follower.clone();
    follower.cluster.network().on(move |BorrowPolicy| {
        let lender = lender.clone();
        async move { lender.worker.pass_fence().await.ok().and_then(|()| lender.at_hand()) }
    });
    peers.obey(Box::new(move || follower.clone().policy().boxed()));
}

impl Follower {
    async fn policy(self: Arc<Self>) -> Result<Arc<ServerPolicy>> {
        if !self.worker.is_licensed() {
            Box::pin(self.worker.pass_fence()).await?;
        }
        if let Some(policy) = self.at_hand() {
            return Ok(policy);
        }
        let log = self.feed.current();
        let policy = Box::pin(self.read_or_borrow(&log)).await?;
        *self.known.lock() = Some((policy.clone(), log));
        Ok(policy)
    }

    fn at_hand(&self) -> Option<Arc<ServerPolicy>> {
        let (policy, log) = self.known.lock().clone()?;
        self.worker
            .has_kept_sessions(Hint::of(SERVER_POLICY), log.era(), log.position)
            .then_some(policy)
    }

    async fn read_or_borrow(&self, log: &Frontier) -> Result<Arc<ServerPolicy>> {
        let borrow = async {
            loop {
                sleep(BORROW_EVERY).await;
                if let Some(lender) = self.cluster.another_worker()
                    && let Ok(Some(policy)) = self.cluster.call_node(&lender, BorrowPolicy).await
                {
                    return policy;
                }
            }
        };
        tokio::select! {
            read = self.cluster.read(log, ReadPolicy) => read,
            borrowed = borrow => Ok(borrowed),
        }
    }
}
