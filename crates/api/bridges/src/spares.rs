//! Keeps spare copies of the registry on other partitions, for workers that need it while its own is down.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use halyard_model::{Era, Frontier, Hint, Position, Result, Role};
use halyard_protocol::{
    bridges::{
        KeepSpareRegistry, REGISTRY, ReadRegistry, ReadSpareRegistry, Registry, SpareRegistry,
        sign_of_version,
    },
    spool::keepers,
};
use ruma::OwnedUserId;
use tokio::time::{sleep, timeout};

use crate::Bridges;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const SOUGHT_AGAIN_AFTER: Duration = Duration::from_millis(500);
const SPREAD_WITHIN: Duration = Duration::from_secs(2);
const MEND_EVERY: Duration = Duration::from_secs(30);

/// After a loss, another registry may come to have its version.
fn is_of(log: &Frontier, (_, era, position): &SpareRegistry) -> bool {
    *position <= log.position && log.admits(*era, *position) && !log.may_have_lost_after(*position)
}

/// Settling a bridge makes no version.
fn is_same(one: &Registry, other: &Registry) -> bool {
    let settled = |it: &Registry| Vec::from_iter(it.bridges.iter().map(|it| it.settled_in));
    one.version == other.version && settled(one) == settled(other)
}

impl Bridges {
    /// As of `log`, or later.
    pub(crate) async fn read_registry(&self, log: &Frontier) -> Result<Arc<Registry>> {
        let spare = async {
            loop {
                sleep(LOOK_EVERY).await;
                if self.is_down(REGISTRY) {
                    match Box::pin(self.newest_spare()).await {
                        Some(spare) => return spare,
                        // A worker that has just started lacks the roster for a moment.
                        None => sleep(SOUGHT_AGAIN_AFTER).await,
                    }
                }
            }
        };
        tokio::select! {
            read = self.cluster.read(log, ReadRegistry) => read,
            spare = spare => Ok(spare),
        }
    }

    fn is_down(&self, owner: &str) -> bool {
        self.cluster.is_down(self.cluster.partition_of(owner))
    }

    /// `None` unless the roster shows that no later version was ordered before this call.
    async fn newest_spare(&self) -> Option<Arc<Registry>> {
        self.worker.pass_fence().await.ok()?;
        let is_newest =
            |version: u32| !self.worker.may_hold_takedown(REGISTRY, sign_of_version(version + 1));
        if is_newest(0) {
            return Some(Arc::default());
        }
        let log = &*self.feed.current();
        let read = |keeper| self.cluster.read(log, ReadSpareRegistry { keeper });
        let up = keepers().filter(|keeper| !self.is_down(keeper.as_str()));
        let mut spares = FuturesUnordered::from_iter(up.map(read));
        while let Some(spare) = spares.next().await {
            if let Ok(Some(spare)) = spare
                && is_of(log, &spare)
                && is_newest(spare.0.version)
            {
                return Some(spare.0);
            }
        }
        None
    }

    /// Returns as of when it was read, if every keeper now has it. A worker that finds none only waits.
    pub(crate) async fn spread_spares(&self) -> Option<(Era, Position)> {
        let spreading = async {
            self.worker.pass_fence().await.ok()?;
            let spare = &self.dated_registry().await.ok()?;
            let (cluster, log) = (&self.cluster, &*self.feed.current());
            let give = |keeper: OwnedUserId| {
                cluster.unless_down(cluster.partition_of(keeper.as_str()), async move {
                    let held = cluster.read(log, ReadSpareRegistry { keeper: keeper.clone() });
                    match held.await? {
                        Some(held) if is_of(log, &held) && is_same(&held.0, &spare.0) => Ok(()),
                        _ => {
                            cluster.write(KeepSpareRegistry { keeper, spare: spare.clone() }).await
                        }
                    }
                })
            };
            let all = Vec::from_iter(keepers().filter(|_| spare.0.version > 0).map(give));
            let is_done = join_all(all).await.iter().all(|it| matches!(it, Some(Ok(()))));
            is_done.then_some((spare.1, spare.2))
        };
        Box::pin(timeout(SPREAD_WITHIN, spreading)).await.ok()?
    }

    /// For an upgrade, a restore, and a change that was cut short.
    pub(crate) async fn mend_spares(self: Arc<Self>) {
        let mut spread = None;
        loop {
            sleep(MEND_EVERY).await;
            let map = self.cluster.map();
            let owner = map.owner_among(Role::Sync, REGISTRY);
            let holds = |(era, at)| self.worker.has_kept_sessions(Hint::of(REGISTRY), era, at);
            if owner.is_some_and(|(name, _)| name == self.cluster.name())
                && !spread.is_some_and(holds)
            {
                spread = self.spread_spares().await;
            }
        }
    }
}
