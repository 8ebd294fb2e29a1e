//! Hands applied commits to the log, in order, until each has a position.
//!
//! Nothing here needs to be saved. A new leader starts from every commit whose position the
//! partition has not recorded, and the log skips those that it already has.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use halyard_cluster::Cluster;
use halyard_model::{CommitNo, CommitRecord, Ordered, PartitionId, Record};
use tokio::task::JoinSet;

const RECORDS_PER_APPEND_MAX: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Outbox {
    cluster: Cluster,
    partition: PartitionId,
    /// Every commit up to here has a position.
    pub ordered: CommitNo,
    unordered: VecDeque<CommitRecord>,
    /// At most one, since two could overtake each other.
    appending: JoinSet<Arc<Ordered>>,
}

impl Outbox {
    pub fn new(cluster: Cluster, partition: PartitionId, ordered: CommitNo) -> Self {
        Self { cluster, partition, ordered, unordered: VecDeque::new(), appending: JoinSet::new() }
    }

    pub fn send(&mut self, records: impl IntoIterator<Item = CommitRecord>) {
        self.unordered.extend(records);
        if self.unordered.is_empty() || !self.appending.is_empty() {
            return;
        }
        fail::fail_point!("partition.replicated_not_ordered");
        let records = self.unordered.iter().take(RECORDS_PER_APPEND_MAX).cloned().collect();
        self.appending.spawn(append(self.cluster.clone(), self.partition, records));
    }

    /// Waits for the log to order more. `None` if nothing is waiting for it.
    pub async fn advance(&mut self) -> Option<Arc<Ordered>> {
        let ordered = self.appending.join_next().await?.ok()?;
        fail::fail_point!("partition.ordered_not_recorded");
        self.ordered = ordered.commit;
        while self.unordered.pop_front_if(|record| record.commit <= ordered.commit).is_some() {}
        self.send([]);
        Some(ordered)
    }
}

async fn append(
    cluster: Cluster,
    partition: PartitionId,
    records: Vec<CommitRecord>,
) -> Arc<Ordered> {
    loop {
        match cluster.append(records.iter().cloned().map(Record::Commit).collect()).await {
            Ok(appended) => {
                let ordered = appended.partitions[&partition].clone();
                assert!(
                    ordered.commit >= records[0].commit,
                    "the log has lost commits of partition {partition}: it ends at {}, and the \
                     partition knows the positions of all before {}",
                    ordered.commit,
                    records[0].commit,
                );
                return ordered;
            }
            Err(error) => tracing::warn!(%partition, %error, "commits are waiting for the log"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
