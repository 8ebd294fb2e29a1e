//! Carries a change of the registry to every partition, and deletes from the queues.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use halyard_model::{Cursor, Error, Frontier, PartitionId, Position, Result};
use halyard_protocol::{
    accounts::CreateAccount,
    bridges::{
        Bridge, BridgeNo, CopyRegistry, DropItems, FindBridgedAliases, FindNeedless,
        FindQueuedUpTo, ItemName, Needless, Registry, ReviewBridgedAlias, SettleBridge,
        TrimBridgeQueue,
    },
    outgoing::queue_name,
};
use tokio::time::{Instant, sleep, timeout};

use super::Courier;
use crate::Bridges;

const TRIM_AT_MOST_EVERY: Duration = Duration::from_millis(500);
const THIN_AT_MOST_EVERY: Duration = Duration::from_secs(10);
/// How many times as long as a round of thinning took, the next one waits.
const THINNING_RESTS: u32 = 100;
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
    /// So the queue of a bridge that is down grows only with what the server keeps anyway.
    pub(super) async fn keep_thinning(&self) -> Result<()> {
        let (mut refused, mut pause) = (self.refused.subscribe(), THIN_AT_MOST_EVERY);
        loop {
            drop(refused.wait_for(Option::is_some).await);
            let has_lasted = timeout(pause, refused.changed()).await.is_err();
            let Some(end) = refused.borrow().filter(|_| has_lasted) else { continue };
            let (log, mut worked) = (self.log(), Duration::ZERO);
            for partition in log.map.partition_ids() {
                let began = Instant::now();
                match self.thin(&log, partition, end).await {
                    Ok(()) => worked += began.elapsed(),
                    Err(error) => {
                        tracing::debug!(%error, "cannot drop outdated entries from a bridge's queue yet")
                    }
                }
            }
            pause = THIN_AT_MOST_EVERY.max(worked * THINNING_RESTS);
        }
    }

    async fn thin(&self, log: &Frontier, partition: PartitionId, after: Cursor) -> Result<()> {
        let (mut subjects, mut before) = (HashSet::new(), None);
        loop {
            let query = FindNeedless { bridge: self.number, after, before };
            let (mut found, next) =
                self.bridges.cluster.read_partition(log, partition, query).await?;
            found.retain(|(_, needless)| match needless {
                Needless::Already => true,
                Needless::IfFollowed(subject) => !subjects.insert(*subject),
            });
            self.drop_items(log, partition, found.iter().map(|it| it.0).collect(), false).await?;
            if next.is_none() {
                return Ok(());
            }
            before = next;
        }
    }

    pub(super) async fn drop_items(
        &self,
        log: &Frontier,
        partition: PartitionId,
        names: Vec<ItemName>,
        are_taken: bool,
    ) -> Result<()> {
        let queue = queue_name(&log.map, partition);
        let command = DropItems { queue, bridge: self.number, names, are_taken };
        while !command.names.is_empty() && self.bridges.write_within(log, command.clone()).await? {}
        Ok(())
    }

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
