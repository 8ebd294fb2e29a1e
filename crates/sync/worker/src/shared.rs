//! The state that a worker's tasks share.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
};

use halyard_answer::Tokens;
use halyard_budget::Turns;
use halyard_cluster::{IfStalled, licences::scope::Scoping};
use halyard_model::{Epoch, Error, Frontier, PartitionId, PerPartition, Result, Shard};
use halyard_presence::Presence;
use halyard_protocol::{Owned, Query};
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use crate::{
    Backend,
    acknowledgements::Acknowledgements,
    cache::{
        aging::Aging,
        bursts::Bursts,
        catch_ups::{CatchUps, Reader, Reading},
        directory::Directory,
        memo::Memo,
        misses::{Misses, QueuesInUse, Unserved},
        room::Room,
    },
    published::{Published, Ticket},
    restart::Crowd,
    rollbacks::Rollbacks,
    sightings::Sightings,
};

tokio::task_local! {
    /// Set while the task works for a device that is catching up.
    pub static CATCHING_UP: Reader;
}

#[derive(Clone)]
pub struct Config {
    tokens: Tokens,
    /// Requests of further users are refused until idle ones have been dropped.
    pub most_users: usize,
    /// For the rooms' recent commits.
    pub recent_bytes: usize,
    /// For what was read from the store.
    pub memo_bytes: u64,
    /// Tests turn it off, to compare the two ways of answering.
    pub has_short_way: bool,
    /// `None` while it is off.
    pub presence: Option<Arc<Presence>>,
}

impl Config {
    /// Sized for a node with 4 GiB.
    pub fn new(cluster_secret: &[u8; 32]) -> Self {
        let tokens = Tokens::new(cluster_secret);
        Self {
            tokens,
            most_users: 250_000,
            recent_bytes: 128 << 20,
            memo_bytes: 512 << 20,
            has_short_way: true,
            presence: None,
        }
    }
}

pub struct Shared<B> {
    pub backend: B,
    pub config: Config,
    pub directory: RwLock<Directory>,
    pub aging: Arc<Aging<Room>>,
    pub published: Published,
    /// What the backend last said.
    pub is_stalled: AtomicBool,
    pub rollbacks: Rollbacks,
    pub crowd: Crowd,
    pub bursts: Arc<Bursts>,
    /// For the readers of a mass change.
    pub turns: Turns,
    pub memo: Memo,
    pub sweeps: AtomicU64,
    pub acknowledgements: Acknowledgements,
    pub sightings: Sightings,
    /// Locked last.
    pub scoping: Mutex<Scoping>,
    pub catch_ups: CatchUps,
    /// The position about 30 s ago, or when this worker began.
    pub lately: AtomicU64,
    pub counters: Counters,
    misses: PerPartition<Misses>,
    queues_in_use: QueuesInUse,
    /// The other ends of `misses`, as they are made.
    unserved: mpsc::UnboundedSender<Unserved>,
    pub rosters_fetched: Notify,
    /// Those whose writers are to be read.
    pub opened_shards: mpsc::Sender<Shard>,
    /// Someone is typing.
    pub typed: Notify,
    pub map_changed: Notify,
}

/// What the tasks that load are to work off.
pub type Queues = (mpsc::UnboundedReceiver<Unserved>, mpsc::Receiver<Shard>);

/// The metrics of busy paths, which are looked up once.
pub struct Counters {
    pub answers: Counter,
    pub usual_answers: Counter,
    pub bodies: Counter,
    pub carried_bodies: Counter,
    pub store_reads: Counter,
    pub parked: Gauge,
    /// From hearing of a batch of records to waking those whom its bodies concern.
    pub wake: Histogram,
}

impl<B: Backend> Shared<B> {
    pub fn new(backend: B, frontier: Arc<Frontier>, config: Config) -> (Arc<Self>, Queues) {
        let (unserved, to_serve) = mpsc::unbounded_channel();
        let (opened_shards, unread) = mpsc::channel(Shard::COUNT.into());
        let aging = Arc::new(Aging::default());
        let shared = Arc::new(Shared {
            directory: RwLock::new(Directory::new(
                frontier.clone(),
                backend.wants(),
                aging.clone(),
            )),
            aging,
            lately: AtomicU64::new(frontier.position.0),
            published: Published::new(frontier, backend.asks_sent()),
            backend,
            is_stalled: AtomicBool::new(false),
            rollbacks: Rollbacks::default(),
            crowd: Crowd::new(Instant::now()),
            bursts: Arc::new(Bursts::new()),
            turns: Turns::for_this_runtime(),
            memo: Memo::new(config.memo_bytes),
            config,
            sweeps: AtomicU64::new(0),
            acknowledgements: Acknowledgements::default(),
            sightings: Sightings::default(),
            scoping: Mutex::default(),
            catch_ups: CatchUps::default(),
            counters: Counters {
                answers: counter!("halyard_sync_answers_total"),
                usual_answers: counter!("halyard_sync_usual_answers_total"),
                bodies: counter!("halyard_sync_bodies_fetched_total"),
                carried_bodies: counter!("halyard_sync_bodies_carried_total"),
                store_reads: counter!("halyard_sync_store_reads_total"),
                parked: gauge!("halyard_sync_parked_polls"),
                wake: histogram!("halyard_sync_wake_seconds"),
            },
            misses: PerPartition::default(),
            queues_in_use: QueuesInUse::default(),
            unserved,
            rosters_fetched: Notify::new(),
            opened_shards,
            typed: Notify::new(),
            map_changed: Notify::new(),
        });
        (shared, (to_serve, unread))
    }

    pub fn tokens(&self) -> &Tokens {
        &self.config.tokens
    }

    pub async fn pass_fence(&self) -> Result<()> {
        self.published.pass(&self.backend, self.published.ticket(), IfStalled::Wait).await
    }

    /// A poll does not wait out a stall, since its device must be served elsewhere within 2 s.
    pub fn pass_fence_of_poll(&self, ticket: Ticket) -> impl Future<Output = Result<()>> {
        self.published.pass(&self.backend, ticket, IfStalled::Refuse)
    }

    /// The published frontier, for a request that began in `epoch`.
    pub fn newest(&self, epoch: Epoch) -> Result<Arc<Frontier>> {
        let newest = Some(self.published.now().clone()).filter(|now| now.epoch == epoch);
        newest.ok_or_else(|| Error::unavailable("the server was restored during this request"))
    }

    pub async fn read<Q: Query + Owned>(&self, frontier: &Frontier, query: Q) -> Result<Q::Reply> {
        let partition = frontier.map.partition_of(query.owner());
        self.counters.store_reads.increment(1);
        let Ok(reader) = CATCHING_UP.try_get() else {
            return self.backend.read(frontier, partition, query).await;
        };
        Box::pin(async {
            let places = self.catch_ups.place_for_read(reader, partition).await;
            let read = pin!(async {
                match reader.reading {
                    Reading::InBatches => {
                        self.backend.read_in_batch(frontier, partition, query).await
                    }
                    _ => self.backend.read(frontier, partition, query).await,
                }
            });
            halyard_budget::holding(places, read).await
        })
        .await
    }
}

impl<B> Shared<B> {
    pub fn misses(&self, partition: PartitionId) -> &Misses {
        self.misses.get_or_init(partition, || {
            let (misses, unserved) = Misses::new(partition, &self.queues_in_use);
            // This fails only once the node has stopped.
            _ = self.unserved.send(unserved);
            misses
        })
    }
}
