//! The state that a worker's tasks share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64},
};

use halyard_answer::Tokens;
use halyard_model::{Frontier, Result};
use halyard_protocol::{Owned, Query};
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use parking_lot::RwLock;
use tokio::sync::{Notify, Semaphore};

use crate::{
    Backend,
    cache::{
        crowd::Crowds,
        directory::Directory,
        memo::Memo,
        misses::{Misses, Unserved},
    },
    published::Published,
};

const ACKNOWLEDGEMENTS_IN_FLIGHT: usize = 1024;
const CATCH_UPS_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct Config {
    tokens: Tokens,
    /// Requests of further users are refused until idle ones have been dropped.
    pub most_users: usize,
    /// For the rooms' recent commits.
    pub recent_bytes: usize,
    /// For what was read from the store.
    pub memo_bytes: u64,
}

impl Config {
    /// Sized for a node with 4 GiB.
    pub fn new(cluster_secret: &[u8; 32]) -> Self {
        let tokens = Tokens::new(cluster_secret);
        Self { tokens, most_users: 250_000, recent_bytes: 256 << 20, memo_bytes: 512 << 20 }
    }
}

pub struct Shared<B> {
    pub backend: B,
    pub config: Config,
    pub directory: RwLock<Directory>,
    pub published: Published,
    /// What the backend last said.
    pub is_stalled: AtomicBool,
    pub crowds: Arc<Crowds>,
    pub memo: Memo,
    pub sweeps: AtomicU64,
    pub acknowledgements: Arc<Semaphore>,
    pub catch_ups: Semaphore,
    pub counters: Counters,
    /// By partition.
    pub misses: Vec<Misses>,
    pub rosters_fetched: Notify,
}

/// The metrics of busy paths, which are looked up once.
pub struct Counters {
    pub answers: Counter,
    pub bodies: Counter,
    pub carried_bodies: Counter,
    pub store_reads: Counter,
    pub parked: Gauge,
    /// From hearing of a batch of records to waking those whom its bodies concern.
    pub wake: Histogram,
}

impl<B: Backend> Shared<B> {
    pub fn new(backend: B, frontier: Arc<Frontier>, config: Config) -> (Arc<Self>, Vec<Unserved>) {
        let (misses, unserved) = frontier.map.partition_ids().map(Misses::new).unzip();
        let shared = Arc::new(Shared {
            directory: RwLock::new(Directory::new(frontier.clone(), backend.wants())),
            backend,
            published: Published::new(frontier),
            is_stalled: AtomicBool::new(false),
            crowds: Arc::default(),
            memo: Memo::new(config.memo_bytes),
            config,
            sweeps: AtomicU64::new(0),
            acknowledgements: Arc::new(Semaphore::new(ACKNOWLEDGEMENTS_IN_FLIGHT)),
            catch_ups: Semaphore::new(CATCH_UPS_AT_ONCE),
            counters: Counters {
                answers: counter!("halyard_sync_answers_total"),
                bodies: counter!("halyard_sync_bodies_fetched_total"),
                carried_bodies: counter!("halyard_sync_bodies_carried_total"),
                store_reads: counter!("halyard_sync_store_reads_total"),
                parked: gauge!("halyard_sync_parked_polls"),
                wake: histogram!("halyard_sync_wake_seconds"),
            },
            misses,
            rosters_fetched: Notify::new(),
        });
        (shared, unserved)
    }

    pub fn tokens(&self) -> &Tokens {
        &self.config.tokens
    }

    pub async fn pass_fence(&self) -> Result<()> {
        self.published.pass(&self.backend, self.published.ticket()).await
    }

    pub async fn read<Q: Query + Owned>(&self, frontier: &Frontier, query: Q) -> Result<Q::Reply> {
        self.counters.store_reads.increment(1);
        self.backend.read(frontier, frontier.map.partition_of(query.owner()), query).await
    }
}
