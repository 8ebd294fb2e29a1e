//! What the pushers of this node's slots have in common. Two owners at once only repeat pushes.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use halyard_answer::Settings;
use halyard_budget::contain;
use halyard_cluster::Update;
use halyard_http::Ctx;
use halyard_model::{AccountData, Frontier, PartitionId, Result};
use halyard_protocol::{
    push::{FindPushers, PusherId},
    tasks::Slot,
};
use halyard_runner::{Bounds, Place, Places, Tasks, run_tasks};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use tokio::sync::{Notify, Semaphore};

use crate::{
    gateways::Gateways,
    judge::Rules,
    pusher,
    recall::Recall,
    registry::{Registry, Watcher},
    saving,
};

/// Pushers that read the stores at once. The others' rounds grow meanwhile, and so get cheaper.
const READING: Bounds = Bounds { all: 64, each: 16, spare: 256 };
const JUDGING: Bounds = Bounds { all: 16, each: 1, spare: 0 };
const JUDGING_SLOWLY: Bounds = Bounds { all: 4, each: 1, spare: 0 };
/// The users whom the worker follows for their pushers. Any others are read from the stores.
const MOST_FOLLOWED: usize = 50_000;
/// The wait after the cluster itself failed to answer.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Shared {
    pub ctx: Ctx,
    pub registry: Mutex<Registry>,
    pub recall: Recall,
    /// The latest that a user's pushers hold.
    rules: Mutex<HashMap<OwnedUserId, Weak<Rules>>>,
    /// By the partition that is waited for.
    pub reading: Places<PartitionId>,
    pub judging: Places<OwnedUserId>,
    /// For work that has turned out to be slow.
    pub judging_slowly: Places<OwnedUserId>,
    pub gateways: Gateways,
    pub followed: Arc<Semaphore>,
    has_pushers: Notify,
    /// Some pusher has a cursor to store.
    pub has_progress: Notify,
}

/// Runs until the cluster's network closes.
pub fn start(ctx: Ctx) {
    let network = ctx.cluster.network().clone();
    let shared = Arc::new(Shared {
        registry: Mutex::new(Registry::new(ctx.feed.current())),
        recall: Recall::new(ctx.cluster.clone()),
        ctx,
        rules: Mutex::default(),
        reading: Places::new(READING),
        judging: Places::new(JUDGING),
        judging_slowly: Places::new(JUDGING_SLOWLY),
        gateways: Gateways::default(),
        followed: Arc::new(Semaphore::new(MOST_FOLLOWED)),
        has_pushers: Notify::new(),
        has_progress: Notify::new(),
    });
    run_tasks(shared.ctx.cluster.clone(), shared.ctx.feed.clone(), shared.clone());
    network.spawn(saving::keep_saving(shared.clone()));
    network.spawn(async move { shared.follow_records().await });
}

impl Tasks for Shared {
    type Id = PusherId;

    async fn list(&self, log: &Frontier, on: PartitionId, slots: &[Slot]) -> Result<Vec<PusherId>> {
        self.ctx.cluster.read_partition(log, on, FindPushers::InSlots(slots.to_vec())).await
    }

    async fn run(&self, id: &PusherId, changed: &Notify) {
        let watcher = self.registry.lock().add(id);
        let _watching = Watching(self, &watcher);
        self.has_pushers.notify_one();
        let note_changes = async {
            loop {
                changed.notified().await;
                self.registry.lock().note_change(&watcher);
            }
        };
        tokio::select! {
            () = pusher::serve(self, &watcher) => {}
            () = note_changes => {}
        }
    }
}

struct Watching<'a>(&'a Shared, &'a Arc<Watcher>);

impl Drop for Watching<'_> {
    fn drop(&mut self) {
        self.0.registry.lock().remove(self.1);
        let (mut rules, user) = (self.0.rules.lock(), &self.1.id.user);
        if rules.get(user).is_some_and(|it| it.strong_count() == 0) {
            rules.remove(user);
        }
        self.0.has_progress.notify_one();
    }
}

impl Shared {
    /// One copy for all of a user's pushers. `settings` are made from `written`.
    pub fn rules(
        &self,
        user: &UserId,
        written: &[AccountData],
        settings: Arc<Settings>,
    ) -> Result<Arc<Rules>> {
        let held = self.rules.lock().get(user).and_then(Weak::upgrade);
        if let Some(held) = held.filter(|it| it.are(written, &settings)) {
            return Ok(held);
        }
        let rules = contain("push.rules", || Arc::new(Rules::new(user, written, settings)))
            .inspect_err(|_| tracing::error!(%user, "a user's push rules met a fault"))?;
        self.rules.lock().insert(user.to_owned(), Arc::downgrade(&rules));
        Ok(rules)
    }

    pub async fn place_to_read(&self, owner: &str) -> Place<PartitionId> {
        let partition = self.ctx.cluster.map().partition_of(owner);
        self.reading.take(partition).await
    }

    /// A frontier with all that was acknowledged before this call.
    pub async fn fence(&self) -> Result<Arc<Frontier>> {
        metrics::counter!("halyard_push_fences_awaited_total").increment(1);
        self.ctx.feed.fresh().await
    }

    async fn follow_records(&self) {
        loop {
            self.has_pushers.notified().await;
            let mut records = self.ctx.feed.subscribe();
            self.registry.lock().take_in(Update::Restart(records.frontier().clone()));
            while !self.registry.lock().watchers.is_empty() {
                let update = records.next().await;
                self.registry.lock().take_in(update);
            }
        }
    }
}
