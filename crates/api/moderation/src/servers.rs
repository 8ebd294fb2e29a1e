//! Has every worker obey the policy on other servers, without a fence or a read for each request.
//!
//! A worker keeps its copy until a record of the log names the policy's owner. A change is acknowledged
//! after a roll call of the [licensed](halyard_model::Licence) workers, and any other passes the fence.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use halyard_cluster::{Cluster, Feed};
use halyard_model::{Frontier, Hint, Result, Role};
use halyard_peers::Peers;
use halyard_protocol::{
    server_policy::{
        BorrowPolicy, ChangePolicy, KeepPolicyCopy, PolicyCopy, ReadEdition, ReadPolicy,
        ReadPolicyCopy, SERVER_POLICY, ServerPolicy, sign_of_edition,
    },
    spool::keepers,
};
use halyard_worker::Worker;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const BORROW_EVERY: Duration = Duration::from_millis(100);
const COPIES_WAIT: Duration = Duration::from_secs(2);
const MEND_COPIES_EVERY: Duration = Duration::from_secs(600);

pub async fn change(cluster: &Cluster, change: ChangePolicy) -> Result<()> {
    cluster.write(change).await?;
    futures::join!(cluster.await_workers(), spread(cluster)).0
}

/// Gives the keepers that are up a copy, if they lack one. A worker that finds none only waits.
async fn spread(cluster: &Cluster) {
    let spreading = async {
        let log = &*cluster.frontier().await?;
        let (edition, policy) = cluster.read(log, ReadEdition).await?;
        let copy = &PolicyCopy { edition, policy, read_at: (log.era(), log.position) };
        let give = |keeper: ruma::OwnedUserId| {
            cluster.unless_down(cluster.partition_of(keeper.as_str()), async move {
                let held = cluster.read(log, ReadPolicyCopy { keeper: keeper.clone() }).await?;
                if held.as_ref().is_some_and(|it| it.edition == edition && it.is_of(log)) {
                    return Ok(());
                }
                let replaces = held.map(|it| it.read_at);
                cluster.write(KeepPolicyCopy { keeper, copy: copy.clone(), replaces }).await
            })
        };
        let all = Vec::from_iter(keepers().filter(|_| edition > 0).map(give));
        Result::<_>::Ok(join_all(all).await)
    };
    drop(Box::pin(timeout(COPIES_WAIT, spreading)).await);
}

/// For an upgrade, a restore, and a change that was cut short.
async fn mend_copies(cluster: Cluster) {
    loop {
        sleep(MEND_COPIES_EVERY).await;
        let map = cluster.map();
        if map
            .owner_among(Role::Sync, SERVER_POLICY)
            .is_some_and(|(name, _)| name == cluster.name())
        {
            spread(&cluster).await;
        }
    }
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
    follower.cluster.network().spawn(mend_copies(follower.cluster.clone()));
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

    /// `None` unless the roster shows that no later edition was ordered before this call.
    async fn newest_copy(&self) -> Option<Arc<ServerPolicy>> {
        self.worker.pass_fence().await.ok()?;
        let is_newest = |edition: u64| {
            !self.worker.may_hold_takedown(SERVER_POLICY, sign_of_edition(edition + 1))
        };
        if is_newest(0) {
            return Some(Arc::default());
        }
        let log = &*self.feed.current();
        let read = |keeper| self.cluster.read(log, ReadPolicyCopy { keeper });
        let mut copies = FuturesUnordered::from_iter(keepers().map(read));
        while let Some(copy) = copies.next().await {
            if let Ok(Some(copy)) = copy
                && copy.is_of(log)
                && is_newest(copy.edition)
            {
                return Some(copy.policy);
            }
        }
        None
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
        let copied = async {
            loop {
                sleep(BORROW_EVERY).await;
                if self.cluster.is_down(self.cluster.partition_of(SERVER_POLICY)) {
                    return self.newest_copy().await;
                }
            }
        };
        tokio::select! {
            Some(copied) = copied => Ok(copied),
            read = self.cluster.read(log, ReadPolicy) => read,
            borrowed = borrow => Ok(borrowed),
        }
    }
}
