//! Carries a change of the registry to every partition, and deletes from the queues.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use halyard_model::{Cursor, Error, Frontier, PartitionId, Position, Result};
use halyard_protocol::{
    accounts::CreateAccount,
    bridges::{
        Bridge, BridgeNo, CopyRegistry, FindBridgedAliases, FindQueuedUpTo, Registry,
        ReviewBridgedAlias, SettleBridge, TrimBridgeQueue,
    },
    outgoing::queue_name,
};
use tokio::time::sleep;

use super::Courier;
use crate::Bridges;

const TRIM_AT_MOST_EVERY: Duration = Duration::from_millis(500);
const ALIASES_AT_ONCE: usize = 16;

impl Bridges {
    pub(super) async fn settle(
        &self,
        log: &Frontier,
        registry: &Arc<Registry>,
        bridge: &Bridge,
    ) -> Result<()> {
        let copy = |partition| {
            let (queue, registry) = (queue_name(&log.map, partition), registry.clone());
            self.write_within(log, CopyRegistry { queue, epoch: log.epoch, registry })
        };
        try_join_all(log.map.partition_ids().map(copy)).await?;
        let after = self.feed.fresh().await?;
        if !after.has_owners_of(log) {
            return Err(Error::unavailable("the child of a split may lack its copy"));
        }
        let partitions = || after.map.partition_ids();
        if let Some(registration) = &bridge.registration {
            let create = CreateAccount {
                user: registration.sender.clone(),
                password_hash: None,
                login: None,
            };
            match crate::create_for_owner(&self.cluster, create).await {
                Err(error) if !error.is_refusal() => return Err(error),
                _ => {}
            }
            try_join_all(partitions().map(|it| self.review_aliases(&after, it))).await?;
        }
        if bridge.registration.as_ref().is_none_or(|it| it.url.is_none()) {
            let empty =
                |partition| self.trim(&after, partition, bridge.number, after.position, false);
            try_join_all(partitions().map(empty)).await?;
        }
        let Bridge { number: bridge, changed_in, .. } = *bridge;
        self.write_within(log, SettleBridge { bridge, changed_in, epoch: log.epoch }).await
    }

    pub(super) async fn review_aliases(
        &self,
        log: &Frontier,
        partition: PartitionId,
    ) -> Result<()> {
        let aliases = self.cluster.read_partition(log, partition, FindBridgedAliases).await?;
        let reviews =
            stream::iter(aliases).map(|alias| self.cluster.write(ReviewBridgedAlias { alias }));
        reviews.buffer_unordered(ALIASES_AT_ONCE).try_collect().await
    }

    /// A command that lands after a split is true of either half.
    pub(super) async fn trim(
        &self,
        log: &Frontier,
        partition: PartitionId,
        bridge: BridgeNo,
        upto: Position,
        are_taken: bool,
    ) -> Result<()> {
        let found = self.cluster.read_partition(log, partition, FindQueuedUpTo { bridge, upto });
        let Some(upto) = found.await? else { return Ok(()) };
        let trim =
            TrimBridgeQueue { queue: queue_name(&log.map, partition), bridge, upto, are_taken };
        while self.write_within(log, trim.clone()).await? {}
        Ok(())
    }
}

impl Courier<'_> {
    pub(super) async fn keep_trimming(&self) -> Result<()> {
        let (mut trimmed, mut partitions) = (Position(0), 0);
        loop {
            drop(self.taken.subscribe().wait_for(|taken| *taken > trimmed).await);
            sleep(TRIM_AT_MOST_EVERY).await;
            let (log, taken) = (self.log(), *self.taken.borrow());
            // The last round may have reached only one half of a split.
            if std::mem::replace(&mut partitions, log.partitions.len()) != partitions {
                trimmed = Position(0);
            }
            let due = Vec::from_iter(self.heard.borrow().queues_after(Cursor::end_of(trimmed)));
            let trims =
                due.into_iter().map(|it| self.bridges.trim(&log, it, self.number, taken, true));
            if join_all(trims).await.iter().all(Result::is_ok) {
                trimmed = taken;
                self.heard.send_modify(|heard| heard.trimmed = taken);
            }
        }
    }
}
