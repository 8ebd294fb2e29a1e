//! Hands applied commits to the log, in order, until each has a position.
//!
//! Nothing here needs to be saved. A new leader starts from every commit whose position the
//! partition has not recorded, and the log skips those that it already has.

use std::{collections::VecDeque, mem::take, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use halyard_cluster::Cluster;
use halyard_exchange::{Append, Appends, LogLostCommits};
use halyard_model::{CommitNo, CommitRecord, Ordered, Parcel, PartitionId, Record};
use halyard_replica::Generation;
use tokio::task::JoinSet;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Outbox {
    cluster: Cluster,
    partition: PartitionId,
    generation: u64,
    /// Every commit up to here has a position.
    pub ordered: CommitNo,
    /// A record may be sent several times, and its parcels go only with the first.
    unordered: VecDeque<(CommitRecord, [Option<Parcel>; 2])>,
    appends: Appends,
    /// Each with the log's answer, unless it failed.
    appending: JoinSet<(Append, Option<Arc<Ordered>>)>,
}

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
            appends: Appends::default(),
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
            let outgoing = outgoing.and_then(|row| Parcel::of_outgoing(&record, row));
            let (generation, id) = (self.generation, parcel.as_ref().map(|parcel| parcel.id));
            (CommitRecord { generation, parcel: id, ..record }, [parcel, outgoing])
        }));
        let newest = self.unordered.back().map_or(self.ordered, |(record, _)| record.commit);
        let Some(append) = self.appends.begin(self.ordered, newest) else { return };
        fail::fail_point!("partition.replicated_not_ordered");
        fail::fail_point!(&format!("partition.{}.replicated_not_ordered", self.partition.0));
        let places = self.place_of(*append.commits.start())..=self.place_of(*append.commits.end());
        let records = self.unordered.range(places.clone()).map(|it| Record::Commit(it.0.clone()));
        let records = records.collect();
        let parcels = self.unordered.range_mut(places).flat_map(|it| take(&mut it.1)).flatten();
        let (cluster, partition) = (self.cluster.clone(), self.partition);
        let mut asking = Box::pin(ask(cluster, partition, append, records, parcels.collect()));
        // It joins the node's next ask here, since tasks may start in any order.
        match asking.as_mut().now_or_never() {
            Some(ended) => self.appending.spawn(std::future::ready(ended)),
            None => self.appending.spawn(asking),
        };
    }

    fn place_of(&self, unordered: CommitNo) -> usize {
        (unordered.0 - self.ordered.next().0) as usize
    }

    /// Waits for the log to order more. `None` if nothing is waiting for it.
    pub async fn advance(&mut self) -> Option<Result<Arc<Ordered>, LogLostCommits>> {
        let ordered = loop {
            let (append, answer) = self.appending.join_next().await?.ok()?;
            if let Err(lost) = self.appends.end(append, answer.as_ref().map(|it| it.commit)) {
                return Some(Err(lost));
            }
            match answer {
                Some(ordered) if ordered.commit > self.ordered => break ordered,
                _ => self.send([]),
            }
        };
        let place = self.place_of(ordered.commit);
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

async fn ask(
    cluster: Cluster,
    partition: PartitionId,
    append: Append,
    records: Vec<Record>,
    parcels: Vec<Parcel>,
) -> (Append, Option<Arc<Ordered>>) {
    match cluster.append(records, parcels).await {
        Ok(appended) => (append, Some(appended[&partition].clone())),
        Err(error) => {
            if append.is_first {
                tracing::warn!(%partition, %error, "commits are waiting for the log");
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            (append, None)
        }
    }
}
