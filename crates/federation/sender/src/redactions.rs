//! Asks the partitions which queued events have been redacted.
//!
//! Every transaction with an event needs that, and one event may go to thousands of servers. So all
//! destinations share each partition's reads.

use std::{collections::HashMap, sync::Arc};

use halyard_cluster::{Batcher, Cluster};
use halyard_model::{CommitNo, Frontier, Json, PartitionId, Result};
use halyard_protocol::outgoing::ReadRedactedRows;
use itertools::Itertools;
use parking_lot::Mutex;

const QUESTIONS_A_READ: usize = 1024;

type Question = (Arc<Frontier>, Vec<CommitNo>);
type Reader = Batcher<Question, Arc<[Json]>>;

pub struct Redactions {
    cluster: Cluster,
    readers: Mutex<HashMap<PartitionId, Arc<Reader>>>,
}

impl Redactions {
    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, readers: Mutex::default() }
    }

    /// The events of these rows that are redacted as of `log`, and perhaps others that are.
    pub async fn among(
        &self,
        log: Arc<Frontier>,
        partition: PartitionId,
        rows: Vec<CommitNo>,
    ) -> Result<Arc<[Json]>> {
        // A redaction is a later commit.
        if rows.iter().all_equal_value().ok() == Some(&log.horizon(partition).ordered.commit) {
            return Ok([].into());
        }
        let start = || {
            let cluster = self.cluster.clone();
            let read = move |questions| read(cluster.clone(), partition, questions);
            Arc::new(Batcher::start(self.cluster.network(), QUESTIONS_A_READ, read))
        };
        let reader = self.readers.lock().entry(partition).or_insert_with(start).clone();
        reader.submit((log, rows)).await
    }
}

async fn read(
    cluster: Cluster,
    partition: PartitionId,
    questions: Vec<Question>,
) -> Result<Arc<[Json]>> {
    let (logs, rows): (Vec<_>, Vec<_>) = questions.into_iter().unzip();
    let newest = logs.iter().max_by_key(|log| log.position).expect("no batch is empty");
    let rows = ReadRedactedRows(rows.into_iter().flatten().sorted_unstable().dedup().collect());
    Ok(cluster.read_partition(newest, partition, rows).await?.into())
}
