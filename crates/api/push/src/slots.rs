//! Keeps one task running for each pusher in this node's slots. Two owners at once only repeat pushes.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::Update;
use halyard_http::Ctx;
use halyard_model::{ClusterMap, Epoch, Error, PartitionId, Result};
use halyard_protocol::push::{FindPushers, PusherChanged, PusherId, push_owner, push_slot};
use parking_lot::Mutex;
use ruma::OwnedUserId;
use tokio::{sync::Notify, task::JoinSet, time::sleep};

use crate::{
    places::{Bounds, Place, Places},
    pusher,
    recall::Recall,
    registry::{Registry, Watcher},
};

/// Pushers that read the stores at once. The others' rounds grow meanwhile, and so get cheaper.
const READING: Bounds = Bounds { all: 64, each: 16, spare: 256 };
const JUDGING: Bounds = Bounds { all: 16, each: 1, spare: 0 };
const JUDGING_SLOWLY: Bounds = Bounds { all: 4, each: 1, spare: 0 };
const SENDING: Bounds = Bounds { all: 512, each: 256, spare: 128 };
/// The wait after the cluster itself failed to answer.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Shared {
    pub ctx: Ctx,
    pub registry: Mutex<Registry>,
    pub recall: Recall,
    reading: Places<PartitionId>,
    pub judging: Places<OwnedUserId>,
    /// For work that has turned out to be slow.
    pub judging_slowly: Places<OwnedUserId>,
    /// By the gateway's URL.
    pub sending: Places<String>,
    /// Locked before the registry. Dropping a set ends its task.
    tasks: Mutex<HashMap<PusherId, JoinSet<()>>>,
    has_pushers: Notify,
}

/// Runs until the cluster's network closes.
pub fn start(ctx: Ctx) {
    let network = ctx.cluster.network().clone();
    let shared = Arc::new(Shared {
        registry: Mutex::new(Registry::new(ctx.feed.current())),
        recall: Recall::new(ctx.cluster.clone()),
        ctx,
        reading: Places::new(READING),
        judging: Places::new(JUDGING),
        judging_slowly: Places::new(JUDGING_SLOWLY),
        sending: Places::new(SENDING),
        tasks: Mutex::default(),
        has_pushers: Notify::new(),
    });
    let told = shared.clone();
    network.on(move |PusherChanged(id)| {
        let shared = told.clone();
        async move {
            // If the slot moves after this fence, its next owner's list has the pusher.
            if !shared.owns(&shared.ctx.feed.fresh().await?.map, push_slot(&id.user)) {
                return Err(Error::unavailable("another node has the pusher's slot"));
            }
            shared.serve(id);
            Ok(())
        }
    });
    network.spawn(async move {
        let _stop = Stop(&shared);
        tokio::join!(shared.follow_map(), shared.follow_records());
    });
}

struct Stop<'a>(&'a Shared);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.tasks.lock().clear();
    }
}

impl Shared {
    pub async fn place_to_read(&self, owner: &str) -> Place<PartitionId> {
        let partition = self.ctx.cluster.map().partition_of(owner);
        self.reading.take(partition).await
    }

    fn owns(&self, map: &ClusterMap, slot: u8) -> bool {
        push_owner(map, slot).is_some_and(|(name, _)| name == self.ctx.cluster.name())
    }

    fn serve(self: &Arc<Self>, id: PusherId) {
        let mut tasks = self.tasks.lock();
        if let Some(watcher) = self.registry.lock().announce(&id) {
            let task = tasks.entry(id.clone()).or_default();
            task.spawn(pusher::serve(self.clone(), id, watcher));
            self.has_pushers.notify_one();
        }
    }

    /// Ends a deleted pusher's task, unless it may have been set again.
    pub fn retire(&self, id: &PusherId, watcher: &Arc<Watcher>) -> bool {
        let mut tasks = self.tasks.lock();
        // Its slot may have gone and come back, with another task.
        let mut registry = self.registry.lock();
        let is_current = registry.watchers.get(id).is_some_and(|it| Arc::ptr_eq(it, watcher));
        !is_current || (registry.retire(id, watcher) && tasks.remove(id).is_some())
    }

    async fn follow_map(self: &Arc<Self>) {
        let mut maps = self.ctx.cluster.watch_map();
        let mut listed = (0, Vec::new(), Epoch(0));
        loop {
            let map = maps.borrow_and_update().clone();
            let slots: Vec<u8> = (0..=u8::MAX).filter(|slot| self.owns(&map, *slot)).collect();
            // In a version that we did not see, another node may have been told of our pushers.
            // A new epoch may have pushers that the last one had deleted.
            let epoch = self.ctx.feed.current().epoch;
            if slots != listed.1 || map.version > listed.0 + 1 || epoch != listed.2 {
                if let Err(error) = self.take_over(&slots).await {
                    tracing::debug!(%error, "the pushers will be listed again");
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                sleep(RETRY_PAUSE).await;
            }
            listed = (map.version, slots, epoch);
            if maps.changed().await.is_err() {
                return;
            }
        }
    }

    async fn take_over(self: &Arc<Self>, slots: &[u8]) -> Result<()> {
        let frontier = self.ctx.feed.fresh().await?;
        let is_ours = |slot: u8| slots.contains(&slot) || self.owns(&frontier.map, slot);
        let kept: Vec<u8> = (0..=u8::MAX).filter(|slot| is_ours(*slot)).collect();
        let is_lost = |id: &PusherId, _: &mut _| !kept.contains(&push_slot(&id.user));
        for (id, _) in self.tasks.lock().extract_if(is_lost) {
            self.registry.lock().remove(&id);
        }
        let frontier = &frontier;
        let list = |partition| async move {
            let query = FindPushers::InSlots(slots.to_vec());
            let found = self.ctx.cluster.read_partition(frontier, partition, query).await?;
            found.into_iter().for_each(|id| self.serve(id));
            Ok(())
        };
        // One that is down keeps back only its own.
        let partitions = frontier.map.partition_ids().filter(|_| !slots.is_empty());
        join_all(partitions.map(list)).await.into_iter().collect()
    }

    async fn follow_records(&self) {
        loop {
            self.has_pushers.notified().await;
            let mut records = self.ctx.feed.subscribe();
            self.registry.lock().take_in(Update::Restart(records.frontier().clone()));
            while !self.tasks.lock().is_empty() {
                let update = records.next().await;
                self.registry.lock().take_in(update);
            }
        }
    }
}
