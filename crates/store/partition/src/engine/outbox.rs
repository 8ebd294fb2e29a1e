//! Hands applied commits to the log, in order, until each has a position.
//!
//! Nothing here needs to be saved. A new leader starts from every commit whose position the
//! partition has not recorded, and the log skips those that it already has.

use std::{collections::VecDeque, mem::take, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_cluster::Cluster;
use halyard_model::{CommitNo, CommitRecord, Ordered, Parcel, PartitionId, Record};
use halyard_replica::Generation;
use tokio::task::JoinSet;

const RECORDS_PER_APPEND_MAX: usize = 1024;
const APPENDS_IN_FLIGHT: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Outbox {
    cluster: Cluster,
    partition: PartitionId,
    generation: u64,
    /// Every commit up to here has a position.
    pub ordered: CommitNo,
    /// A record may be sent several times, and its parcels go only with the first.
    unordered: VecDeque<(CommitRecord, [Option<Parcel>; 2])>,
    /// The newest commit that an append has carried.
    sent: CommitNo,
    /// Each starts from the first unordered commit, so they may overtake each other.
    appending: JoinSet<Result<Arc<Ordered>, LogLostCommits>>,
}

/// The log ends before a commit that it had ordered, or in one that this leader does not hold.
pub struct LogLostCommits;

impl Outbox {
    pub fn new(
        cluster: Cluster,
        partition: PartitionId,
        Generation(generation): Generation,
        ordered: CommitNo,
    ) -> Self {
        Self {
            cluster,
            partition,
            generation,
            ordered,
            sent: ordered,
            unordered: VecDeque::new(),
            appending: JoinSet::new(),
        }
    }

    /// Each record comes with its body, and with its row in the queue for other servers.
    pub fn send(
        &mut self,
        records: impl IntoIterator<Item = (CommitRecord, Option<Parcel>, Option<Bytes>)>,
    ) {
        self.unordered.extend(records.into_iter().map(|(record, parcel, outgoing)| {
            let outgoing =
                outgoing.filter(|_| self.cluster.map().format() >= Parcel::OUTGOING_SINCE);
            let outgoing = outgoing.and_then(|row| Parcel::of_outgoing(&record, row));
            let (generation, id) = (self.generation, parcel.as_ref().map(|parcel| parcel.id));
            (CommitRecord { generation, parcel: id, ..record }, [parcel, outgoing])
        }));
        let count = self.unordered.len().min(RECORDS_PER_APPEND_MAX);
        let Some((newest, _)) = self.unordered.range(..count).next_back() else { return };
        let newest = newest.commit;
        if newest > self.sent && self.appending.len() < APPENDS_IN_FLIGHT {
            fail::fail_point!("partition.replicated_not_ordered");
            fail::fail_point!(&format!("partition.{}.replicated_not_ordered", self.partition.0));
            self.sent = newest;
            let records = self.unordered.range(..count).map(|(record, _)| record.clone()).collect();
            let parcels =
                self.unordered.range_mut(..count).flat_map(|it| take(&mut it.1)).flatten();
            let (cluster, parcels) = (self.cluster.clone(), parcels.collect());
            self.appending.spawn(append(cluster, self.partition, records, parcels));
        }
    }

    /// Waits for the log to order more. `None` if nothing is waiting for it.
    pub async fn advance(&mut self) -> Option<Result<Arc<Ordered>, LogLostCommits>> {
        let ordered = loop {
            match self.appending.join_next().await?.ok()? {
                Ok(ordered) if ordered.commit <= self.ordered => self.send([]),
                Ok(ordered) => break ordered,
                Err(lost) => return Some(Err(lost)),
            }
        };
        let place = (ordered.commit.0 - self.ordered.next().0) as usize;
        if self.unordered.get(place).is_none_or(|(record, _)| record.hash != ordered.hash) {
            return Some(Err(LogLostCommits));
        }
        fail::fail_point!("partition.ordered_not_recorded");
        self.ordered = ordered.commit;
        while self.unordered.pop_front_if(|(record, _)| record.commit <= ordered.commit).is_some() {
        }
        self.send([]);
        Some(Ok(ordered))
    }
}

async fn append(
    cluster: Cluster,
    partition: PartitionId,
    records: Vec<CommitRecord>,
    mut parcels: Vec<Parcel>,
) -> Result<Arc<Ordered>, LogLostCommits> {
    let newest = records[records.len() - 1].commit;
    loop {
        match cluster
            .append(records.iter().cloned().map(Record::Commit).collect(), take(&mut parcels))
            .await
        {
            Ok(appended) => {
                let ordered = appended[&partition].clone();
                return if ordered.commit >= newest { Ok(ordered) } else { Err(LogLostCommits) };
            }
            Err(error) => tracing::warn!(%partition, %error, "commits are waiting for the log"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
