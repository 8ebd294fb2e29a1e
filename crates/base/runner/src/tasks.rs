//! Keeps one run going for each stored task of this worker's slots.
//!
//! No task is missed. The commit that stores one leaves a job, which [announces](announce) it until
//! a worker has, behind the fence, found the slot its own. If the slot moves after that fence, its
//! next owner's list has the task.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::{Cluster, Feed};
use halyard_model::{ClusterMap, Error, Frontier, PartitionId, Result};
use halyard_protocol::tasks::{Slot, TaskId};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{persist, running::Running};

const ANNOUNCED_WITHIN: Duration = Duration::from_secs(5);
const LIST_AT_MOST_EVERY: Duration = Duration::from_secs(1);

/// One kind of stored task.
pub trait Tasks: Send + Sync + 'static {
    type Id: TaskId;
    /// For tasks that become due without being announced.
    const LIST_EVERY: Duration = Duration::MAX;

    /// Those of `slots` that a partition holds.
    fn list(
        &self,
        log: &Frontier,
        partition: PartitionId,
        slots: &[Slot],
    ) -> impl Future<Output = Result<Vec<Self::Id>>> + Send;

    /// Reads the task, and returns once it is done or gone. `changed` hears of each announcement.
    fn run(&self, id: &Self::Id, changed: &Notify) -> impl Future<Output = ()> + Send;
}

/// Tells a task's owner that it was added, changed or deleted.
pub async fn announce<Id: TaskId>(cluster: Cluster, id: Id) -> Result<()> {
    let map = cluster.map();
    let owner = Id::DUTY.owner(&map, id.slot(&map));
    let (_, owner) = owner.ok_or_else(|| Error::unavailable("no sync node is up"))?;
    let reply = timeout(ANNOUNCED_WITHIN, cluster.call_node(&owner.address, id)).await;
    reply.map_err(Error::unavailable)??
}

/// Runs until the cluster's network closes.
pub fn run_tasks<T: Tasks>(cluster: Cluster, feed: Feed, tasks: Arc<T>) {
    let network = cluster.network().clone();
    let runner = Arc::new(Runner { cluster, feed, tasks, running: Running::default() });
    let told = runner.clone();
    network.on::<T::Id>(move |id| told.clone().hear(id));
    network.spawn(async move { runner.follow_map().await });
}

struct Runner<T: Tasks> {
    cluster: Cluster,
    feed: Feed,
    tasks: Arc<T>,
    running: Running<T::Id>,
}

impl<T: Tasks> Runner<T> {
    fn start(&self, id: T::Id) -> Option<Arc<Notify>> {
        let (tasks, outlet) = (self.tasks.clone(), self.cluster.outlet().clone());
        self.running.start(id.clone(), move |changed| {
            let (tasks, outlet, id) = (tasks.clone(), outlet.clone(), id.clone());
            async move { outlet.while_open(|| tasks.run(&id, &changed)).await }
        })
    }

    async fn hear(self: Arc<Self>, id: T::Id) -> Result<()> {
        let is_ours =
            |map: &ClusterMap| T::Id::DUTY.falls_to(self.cluster.name(), map, id.slot(map));
        if is_ours(&self.feed.fresh().await?.map) {
            self.start(id.clone()).inspect(|changed| changed.notify_one());
            // Afterwards, so that either this or `follow_map` sees a slot go.
            if is_ours(&self.cluster.map()) {
                return Ok(());
            }
            self.running.retain(|it| *it != id || is_ours(&self.cluster.map()));
        }
        Err(Error::unavailable("another node has the task's slot"))
    }

    async fn follow_map(&self) {
        let mut maps = self.cluster.watch_map();
        // A new epoch may have tasks that the last one had deleted.
        let charge = |map: &ClusterMap| {
            let slots = T::Id::DUTY.slots_of(self.cluster.name(), map);
            (slots, map.partitions.len(), self.feed.current().epoch)
        };
        loop {
            let map = maps.borrow_and_update().clone();
            let (listed, mut version) = (charge(&map), map.version);
            self.running.retain(|id| listed.0.binary_search(&id.slot(&map)).is_ok());
            let until_stale = async {
                sleep(LIST_AT_MOST_EVERY).await;
                // In a version that we did not see, another node may have been told of our tasks.
                let is_stale = |map: &Arc<ClusterMap>| {
                    map.version > std::mem::replace(&mut version, map.version) + 1
                        || charge(map) != listed
                };
                maps.wait_for(is_stale).await.is_ok()
            };
            let lists = map.partition_ids().map(|it| self.keep_listing(it, &listed.0));
            tokio::select! {
                _ = join_all(lists), if !listed.0.is_empty() && listed.1 > 0 => {}
                is_open = until_stale => if !is_open { return },
            }
        }
    }

    /// Never returns. A partition that is down keeps back only its own.
    async fn keep_listing(&self, partition: PartitionId, slots: &[Slot]) {
        loop {
            let list = || async {
                let log = self.feed.fresh().await?;
                self.tasks.list(&log, partition, slots).await
            };
            persist(list).await.into_iter().for_each(|id| drop(self.start(id)));
            sleep(T::LIST_EVERY).await;
        }
    }
}
