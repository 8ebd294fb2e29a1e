//! How a worker tells the dealer which shards it has in memory, and that it is stopping.
//!
//! It speaks only while the map says something else, and until the map agrees. So a settled cluster
//! sends nothing, and a lost or late report, a new leader and a restart all mend themselves.

use std::{sync::Arc, time::Duration};

use halyard_model::{ClusterMap, Role, Shard, ShardSet};
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;

const REPORT_AT_MOST_EVERY: Duration = Duration::from_millis(250);
/// For the map to show a report. A log that is away, sealed or full cannot change it.
const SHOWN_WITHIN: Duration = Duration::from_millis(1500);
/// For shards that must first be given a standby. A node has 30 s to stop.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(10);
/// Balancers read the deal twice in this time.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Warmth {
    pub warm: ShardSet,
    pub is_stopping: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportWarmth {
    pub worker: String,
    /// Tells it from another process of that name.
    pub address: String,
    pub warmth: Warmth,
}

impl Message for ReportWarmth {
    const NAME: &'static str = "log.ReportWarmth";
    type Reply = Result<(), Declined>;
}

impl Warmth {
    fn is_shown_by(&self, map: &ClusterMap, worker: &str) -> bool {
        map.deal().and_then(|deal| deal.holdings.get(worker)).is_none_or(|holding| {
            holding.cold == &holding.held() - &self.warm && holding.is_stopping == self.is_stopping
        })
    }
}

impl Cluster {
    /// Says whether this worker can answer the shard's users from memory. None is warm at first.
    /// It is cheap, and changes are sent together.
    pub fn report_warm(&self, shard: Shard, is_warm: bool) {
        self.warmth().send_if_modified(|warmth| warmth.warm.set(shard, is_warm));
    }

    /// For a worker that is about to listen. It waits until the map no longer takes it for its warm
    /// predecessor, since balancers would send it that one's devices.
    pub async fn disown_predecessor(&self) {
        let is_honest = |map: &Arc<ClusterMap>| {
            let shown = map.deal().map(|deal| deal.holding(self.name()).warm());
            shown.is_none_or(|shown| (&shown - &self.warmth().borrow().warm).is_empty())
        };
        drop(timeout(SHOWN_WITHIN, self.watch_map_and_deal().wait_for(is_honest)).await);
    }

    /// Has [`Self::hand_over_shards`] end with `task`, once the balancers send its devices elsewhere.
    pub fn after_handover(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut handed_over = self.handed_over().subscribe();
        self.network().spawn(async move {
            if handed_over.changed().await.is_ok() {
                task.await;
            }
            drop(handed_over);
        });
    }

    /// For a worker that is about to stop. It waits until warm standbys own its shards and the balancers
    /// have followed, unless no worker is left to take them or the log is away.
    pub async fn hand_over_shards(&self) {
        let began = Instant::now();
        self.warmth().send_modify(|warmth| warmth.is_stopping = true);
        loop {
            let map = self.map();
            let Some(deal) = map.deal() else { return };
            let own = deal.holding(self.name());
            let is_heir = |name: &str| name != self.name() && !deal.holding(name).is_stopping;
            let has_heir =
                map.nodes.iter().any(|(name, it)| it.serves(Role::Sync) && is_heir(name));
            let heard = *self.links().last_heard.read();
            let is_log_away = heard.is_none_or(|(_, at)| at.elapsed() > SHOWN_WITHIN)
                || !own.is_stopping && began.elapsed() > SHOWN_WITHIN;
            if !has_heir || is_log_away || own.held().is_empty() {
                return;
            } else if own.owned.is_empty() || began.elapsed() > HAND_OVER_WITHIN {
                tracing::info!(
                    left = own.owned.len(),
                    "other sync nodes have taken over its shards"
                );
                sleep(FOLLOWED_WITHIN).await;
                self.handed_over().send_replace(());
                return self.handed_over().closed().await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(crate) async fn keep_warmth_known(self) {
        let (mut maps, mut own) = (self.watch_map_and_deal(), self.warmth().subscribe());
        loop {
            let (map, warmth) = (maps.borrow_and_update().clone(), own.borrow_and_update().clone());
            if warmth.is_shown_by(&map, self.name()) {
                tokio::select! {
                    _ = maps.changed() => {}
                    _ = own.changed() => {}
                }
                continue;
            }
            let (worker, address) = (self.name().to_owned(), self.node().address.clone());
            drop(self.pass_on_warmth(ReportWarmth { worker, address, warmth }).await);
            sleep(REPORT_AT_MOST_EVERY).await;
        }
    }

    pub async fn pass_on_warmth(&self, report: ReportWarmth) -> halyard_model::Result<()> {
        self.links().ask_log(report).await
    }
}
