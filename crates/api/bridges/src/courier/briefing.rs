//! Makes up for what no commit tells a bridge: the changes of keys from before its registration asked
//! for them, and those that a loss of history brings. A device gets the same from its next sync.

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use halyard_model::{Frontier, PartitionId, Result};
use halyard_protocol::bridges::{BriefBridge, Briefing, FindUnbriefed};
use halyard_runner::persist;

use super::Courier;

const OWNERS_AT_ONCE: usize = 8;

impl Courier<'_> {
    /// Runs beside the deliveries, so a partition that is down holds up nothing else. The next
    /// transaction records that it is done.
    pub(super) async fn keep_briefing(&self) -> Result<()> {
        let due =
            |log: &Frontier| Briefing { changed_in: self.changed_in, last_loss: log.last_loss() };
        loop {
            self.until(|heard| {
                !heard.log.is_provisional() && heard.briefing != Some(due(&heard.log))
            })
            .await;
            let log = self.log();
            join_all(log.map.partition_ids().map(|partition| self.brief(partition))).await;
            self.catch_up().await?;
            if self.log().has_owners_of(&log) {
                self.heard.send_modify(|heard| heard.briefing = Some(due(&log)));
            }
        }
    }

    async fn brief(&self, partition: PartitionId) {
        // Format 5 did not follow aliases while there was no bridge.
        persist(|| async { self.bridges.review_aliases(&self.log(), partition).await }).await;
        let mut page = self.bridge.wants_keys.then_some(None);
        while let Some(after) = page {
            page = persist(|| self.brief_page(partition, after.clone())).await.map(Some);
        }
    }

    async fn brief_page(
        &self,
        partition: PartitionId,
        after: Option<String>,
    ) -> Result<Option<String>> {
        let (log, bridge) = (self.log(), self.number);
        let find = FindUnbriefed { bridge, after };
        let (owners, last) = self.bridges.cluster.read_partition(&log, partition, find).await?;
        let briefs = stream::iter(owners)
            .map(|owner| self.bridges.write_within(&log, BriefBridge { owner, bridge }));
        briefs.buffer_unordered(OWNERS_AT_ONCE).try_collect::<()>().await?;
        Ok(last)
    }
}
