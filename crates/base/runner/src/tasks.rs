//! Keeps one run going for each stored task of this worker's slots.
//!
//! No task is missed. The commit that stores one leaves a job, which [announces](announce) it until
//! a worker has, behind the fence, found the slot its own. If the slot moves after that fence, its
//! next owner's list has the task.

use std::{collections::BTreeSet, mem::take, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::{Cluster, Feed};
use halyard_model::{ClusterMap, Error, Frontier, PartitionId, Result, affinity};
use halyard_protocol::tasks::{Slot, TaskId};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::{persist, running::Running};

const ANNOUNCED_WITHIN: Duration = Duration::from_secs(5);
const LIST_AT_MOST_EVERY: Duration = Duration::from_secs(1);
/// Between two partitions' lists, so that asking hundreds is no stall for a small machine.
const STAGGER: Duration = Duration::from_millis(4);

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
    let owner = Id::owner(&map, id.slot(&map));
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

    fn is_ours(&self, id: &T::Id, map: &ClusterMap) -> bool {
        T::Id::owner(map, id.slot(map)).is_some_and(|(owner, _)| owner == self.cluster.name())
    }

    /// Returns whether the slot is still this node's. Either this or `follow_map` sees it go.
    fn keep_if_ours(&self, id: &T::Id) -> bool {
        let is_ours = self.is_ours(id, &self.cluster.map());
        if !is_ours {
            self.running.retain(|it| it != id || self.is_ours(id, &self.cluster.map()));
        }
        is_ours
    }

    async fn hear(self: Arc<Self>, id: T::Id) -> Result<()> {
        if self.is_ours(&id, &self.feed.fresh().await?.map) {
            self.start(id.clone()).inspect(|changed| changed.notify_one());
            if self.keep_if_ours(&id) {
                return Ok(());
            }
        }
        Err(Error::unavailable("another node has the task's slot"))
    }

    async fn follow_map(&self) {
        let (mut maps, version_of): (_, fn(&ClusterMap) -> u64) = match T::Id::FOLLOWS_DEAL {
            true => (self.cluster.watch_map_and_deal(), |map| map.version),
            false => (self.cluster.watch_map(), ClusterMap::version_without_deal),
        };
        // A new epoch may have tasks that the last one had deleted.
        let basis = |map: &ClusterMap| (map.partitions.len(), self.feed.current().epoch);
        loop {
            let mut map = maps.borrow_and_update().clone();
            let (first, own) = (basis(&map), watch::Sender::new(Vec::new()));
            let unlisted =
                Vec::from_iter(map.partition_ids().map(|it| (it, watch::Sender::default())));
            let follow = async {
                let mut last = map.clone();
                while basis(&map) == first {
                    let slots = T::Id::slots_of(self.cluster.name(), &map);
                    let mut known = own.send_replace(slots.clone());
                    self.running.retain(|id| slots.binary_search(&id.slot(&map)).is_ok());
                    // In a version that we did not see, another node may have been told of our tasks.
                    let last = std::mem::replace(&mut last, map.clone());
                    if version_of(&map).wrapping_sub(version_of(&last)) > 1 {
                        known = self.kept_throughout(known, &last, map.version).unwrap_or_default();
                    }
                    let new =
                        Vec::from_iter(slots.iter().filter(|it| known.binary_search(it).is_err()));
                    for (_, unlisted) in unlisted.iter().filter(|_| !new.is_empty()) {
                        unlisted.send_modify(|it: &mut BTreeSet<_>| it.extend(new.iter().copied()));
                    }
                    maps.changed().await.ok()?;
                    map = maps.borrow_and_update().clone();
                }
                Some(())
            };
            let lists =
                unlisted.iter().map(|(id, unlisted)| self.keep_listing(*id, unlisted, &own));
            tokio::select! {
                biased;
                is_open = follow => if is_open.is_none() { return },
                _ = join_all(lists), if !unlisted.is_empty() => {}
            }
        }
    }

    /// Those of `slots` that were this node's in each version of the map between `last` and `version`.
    /// `None` unless the feed has the changes.
    fn kept_throughout(
        &self,
        mut slots: Vec<Slot>,
        last: &ClusterMap,
        version: u64,
    ) -> Option<Vec<Slot>> {
        let (changes, mut map) =
            (self.feed.tail().borrow().map_changes_after(last.version)?, last.clone());
        for change in changes.iter().take_while(|change| change.version < version) {
            change.follows(&map).then(|| change.apply_to(&mut map))?;
            let own = T::Id::slots_of(self.cluster.name(), &map);
            slots.retain(|slot| own.binary_search(slot).is_ok());
        }
        (map.version + 1 == version).then_some(slots)
    }

    /// Starts the tasks of the slots that this node gains. Never returns. A partition that is down keeps
    /// back only its own.
    async fn keep_listing(
        &self,
        partition: PartitionId,
        unlisted: &watch::Sender<BTreeSet<Slot>>,
        own: &watch::Sender<Vec<Slot>>,
    ) {
        let mut gains = unlisted.subscribe();
        let partitions = u64::from(self.cluster.map().partition_count().max(1));
        let turn =
            (u64::from(partition.0) + affinity(self.cluster.name(), "") % partitions) % partitions;
        let stagger = STAGGER * turn as u32;
        loop {
            let is_due = timeout(T::LIST_EVERY, gains.wait_for(|it| !it.is_empty())).await.is_err();
            sleep(stagger).await;
            let mut slots = Vec::new();
            unlisted.send_modify(|it| slots.extend(take(it)));
            if is_due {
                slots = own.borrow().clone();
            }
            if slots.is_empty() {
                continue;
            }
            let list = || async {
                let log = self.feed.fresh().await?;
                self.tasks.list(&log, partition, &slots).await
            };
            for id in persist(list).await {
                // `follow_map` runs on this task, and will see any later change of the map.
                if own.borrow().binary_search(&id.slot(&self.cluster.map())).is_ok() {
                    self.start(id);
                }
            }
            sleep(LIST_AT_MOST_EVERY.min(T::LIST_EVERY)).await;
        }
    }
}
