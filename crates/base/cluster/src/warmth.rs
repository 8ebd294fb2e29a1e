//! How a worker tells the dealer which shards it has in memory, and that it is stopping.
//!
//! It speaks only while the map says something else, and until the map agrees. So a settled cluster
//! sends nothing, and a lost or late report, a new leader and a restart all mend themselves.

use std::time::Duration;

use halyard_model::{ClusterMap, Shard, ShardSet};
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Cluster;

const REPORT_AT_MOST_EVERY: Duration = Duration::from_millis(250);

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

    pub(crate) async fn keep_warmth_known(self) {
        let (mut maps, mut own) = (self.watch_map(), self.warmth().subscribe());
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
