//! All that a worker needs of the rest of the cluster, so that tests can stand in for it.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU64},
};

use halyard_cluster::{Cluster, Feed, IfStalled, Source, calls::GetRoster};
use halyard_model::{
    ClusterMap, Commit, CommitNo, Frontier, Hint, Parcel, ParcelId, PartitionId, Record, Result,
    Roster, Shard, ShardSet,
};
use halyard_protocol::{
    Query, Stamp,
    accounts::AcknowledgeToDevice,
    history::{ReadRoster, ReadRosterOfCopy},
};
use halyard_wire::Message;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::{Copies, CopyShards};

pub type Wants = Arc<dyn Fn(Hint, bool) + Send + Sync>;

/// Asks another worker for its copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BorrowRoster(pub ReadRoster);

impl Message for BorrowRoster {
    const NAME: &'static str = "sync.BorrowRoster";
    const IS_QUESTION: bool = true;
    type Reply = Option<Arc<Roster>>;
}

/// A worker's part of the deal.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Duties {
    pub owned: ShardSet,
    /// It is their standby, or is to become that.
    pub spare: ShardSet,
    /// For each of both that has another warm holder, the address of one.
    pub sources: BTreeMap<Shard, String>,
}

pub trait Backend: Send + Sync + 'static {
    /// A frontier that includes everything ordered before this call.
    fn fresh(&self, if_stalled: IfStalled) -> impl Future<Output = Result<Arc<Frontier>>> + Send;

    /// The same for nobody who waits yet. It goes with the next ask, and tries only once.
    fn fresh_unhurried(&self) -> impl Future<Output = Option<Arc<Frontier>>> + Send;

    /// Counts each ask before it leaves. A fence that begins after a reading is in a later one.
    fn asks_sent(&self) -> Arc<AtomicU64>;

    /// Whether the log has been silent for so long that "nothing changed" may be false.
    fn is_silent(&self) -> bool;

    /// Whether that is not just because this worker is late.
    fn is_stalled(&self) -> bool;

    /// Whether the log has restarted whole, and no frontier is [fresh](Self::fresh) yet.
    fn is_provisional(&self) -> bool;

    /// A [guess](Cluster::is_down).
    fn is_down(&self, _: PartitionId) -> bool {
        false
    }

    fn until_stalled_is(&self, wanted: bool) -> impl Future<Output = ()> + Send;

    fn read<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> impl Future<Output = Result<Q::Reply>> + Send;

    /// One of a crowd of reads, which [share their calls](halyard_cluster::read_batches).
    fn read_in_batch<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> impl Future<Output = Result<Q::Reply>> + Send {
        self.read(frontier, partition, query)
    }

    /// A read that nobody waits for.
    fn read_ahead<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> impl Future<Output = Result<Q::Reply>> + Send {
        self.read(frontier, partition, query)
    }

    /// Asks another worker or a copy of the partition, drawn at random.
    fn borrow_roster(
        &self,
        wanted: BorrowRoster,
    ) -> impl Future<Output = Option<Arc<Roster>>> + Send;

    /// Asks a worker that has warm shards, drawn at random. `None` at once if there is no such worker.
    fn borrow_roster_of_warm_worker(
        &self,
        wanted: BorrowRoster,
    ) -> impl Future<Output = Option<Arc<Roster>>> + Send;

    fn roster_from_log(
        &self,
        wanted: ReadRoster,
    ) -> impl Future<Output = Option<Arc<Roster>>> + Send;

    /// `None` if the map has no deal.
    fn duties(&self, map: &ClusterMap) -> Option<Duties>;

    fn copy_shards(
        &self,
        source: &str,
        asked: CopyShards,
    ) -> impl Future<Output = Result<Copies>> + Send;

    /// Says whether this worker could answer the shard's devices from memory.
    fn report_warm(&self, shard: Shard, is_warm: bool);

    /// Is told of each room and user that the worker begins or ceases to follow.
    fn wants(&self) -> Wants;

    /// A body that has come with the feed.
    fn parcel(&self, id: ParcelId) -> Option<Parcel>;

    /// In the order asked for, with `None` for each large body.
    fn quick_bodies(
        &self,
        partition: PartitionId,
        source: Source,
        commits: Vec<CommitNo>,
    ) -> impl Future<Output = Result<Vec<Option<Commit>>>> + Send;

    fn large_body(
        &self,
        partition: PartitionId,
        commit: CommitNo,
    ) -> impl Future<Output = Result<Commit>> + Send;

    /// Whether the cluster is busy enough to keep to [beats](halyard_cluster::Cluster::has_beats).
    fn has_beats(&self) -> bool;

    fn acknowledge(
        &self,
        held: AcknowledgeToDevice,
        stamp: Stamp,
    ) -> impl Future<Output = Result<()>> + Send;

    fn append(&self, records: Vec<Record>) -> impl Future<Output = Result<()>> + Send;

    /// Runs `task` until the node stops.
    fn run(&self, task: impl Future<Output = ()> + Send + 'static);
}

/// The real cluster.
pub struct Live {
    pub(crate) cluster: Cluster,
    pub(crate) feed: Feed,
}

impl Backend for Live {
    fn is_down(&self, partition: PartitionId) -> bool {
        self.cluster.is_down(partition)
    }

    async fn fresh(&self, if_stalled: IfStalled) -> Result<Arc<Frontier>> {
        self.feed.fresh_with(if_stalled).await
    }

    async fn fresh_unhurried(&self) -> Option<Arc<Frontier>> {
        self.feed.fresh_unhurried().await
    }

    fn asks_sent(&self) -> Arc<AtomicU64> {
        self.feed.asks_sent()
    }

    fn is_silent(&self) -> bool {
        self.feed.is_silent()
    }

    fn is_stalled(&self) -> bool {
        self.feed.is_stalled()
    }

    fn is_provisional(&self) -> bool {
        self.feed.current().is_provisional()
    }

    async fn until_stalled_is(&self, wanted: bool) {
        drop(self.feed.watch_stalled().wait_for(|is_stalled| *is_stalled == wanted).await);
    }

    async fn read<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        self.cluster.read_partition(frontier, partition, query).await
    }

    async fn read_in_batch<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        self.cluster.read_in_batch(frontier, partition, query).await
    }

    async fn borrow_roster(&self, wanted: BorrowRoster) -> Option<Arc<Roster>> {
        let (map, network) = (self.cluster.map(), self.cluster.network());
        if let Some(worker) = self.cluster.another_worker().filter(|_| rand::random()) {
            return network.call(&worker, wanted).await.ok()?;
        }
        let holders = map.partitions.get(usize::from(wanted.0.partition.0))?.holders();
        let store = holders.filter_map(|name| map.nodes.get(name)).choose(&mut rand::rng())?;
        network.call(&store.address, ReadRosterOfCopy(wanted.0)).await.ok()?
    }

    async fn borrow_roster_of_warm_worker(&self, wanted: BorrowRoster) -> Option<Arc<Roster>> {
        let map = self.cluster.map();
        let holdings = &map.deal()?.holdings;
        let is_warm = |name: &str| holdings.get(name).is_some_and(|it| !it.warm().is_empty());
        self.cluster
            .network()
            .call(&self.cluster.another_worker_that(is_warm)?, wanted)
            .await
            .ok()?
    }

    async fn roster_from_log(&self, wanted: ReadRoster) -> Option<Arc<Roster>> {
        self.cluster.roster(GetRoster(wanted)).await.ok()?
    }

    fn duties(&self, map: &ClusterMap) -> Option<Duties> {
        let (deal, name) = (map.deal()?, self.cluster.name());
        let holding = deal.holding(name);
        let with_source = |shard| {
            let source = map.nodes.get(deal.source(shard, name)?).filter(|node| node.live)?;
            Some((shard, source.address.clone()))
        };
        let sources = holding.held().iter().filter_map(with_source).collect();
        Some(Duties { owned: holding.owned.clone(), spare: holding.spare.clone(), sources })
    }

    async fn copy_shards(&self, source: &str, asked: CopyShards) -> Result<Copies> {
        self.cluster.call_node(source, asked).await?
    }

    fn report_warm(&self, shard: Shard, is_warm: bool) {
        self.cluster.report_warm(shard, is_warm);
    }

    fn wants(&self) -> Wants {
        let feed = self.feed.clone();
        Arc::new(move |hint, is_wanted| feed.want(hint, is_wanted))
    }

    fn parcel(&self, id: ParcelId) -> Option<Parcel> {
        self.feed.parcel(id)
    }

    async fn quick_bodies(
        &self,
        partition: PartitionId,
        source: Source,
        commits: Vec<CommitNo>,
    ) -> Result<Vec<Option<Commit>>> {
        self.cluster.quick_bodies(partition, source, commits).await
    }

    async fn large_body(&self, partition: PartitionId, commit: CommitNo) -> Result<Commit> {
        self.cluster.large_body(partition, commit).await
    }

    fn has_beats(&self) -> bool {
        self.cluster.has_beats()
    }

    async fn acknowledge(&self, held: AcknowledgeToDevice, stamp: Stamp) -> Result<()> {
        halyard_cluster::stamped(Some(stamp), self.cluster.write(held)).await
    }

    async fn append(&self, records: Vec<Record>) -> Result<()> {
        self.cluster.append(records, Vec::new()).await.map(drop)
    }

    fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.cluster.network().spawn(task);
    }
}
