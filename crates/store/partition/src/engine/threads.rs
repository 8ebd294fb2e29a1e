//! Bounded room for reads, and for work that must stay off the async threads.
//!
//! A delivery may need a query, such as a quiet room's first unread count. So clients' reads,
//! catch-ups and loads pass a gate, which slows them while queries or the store's threads are late.

use std::{
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use halyard_budget::{Claim, Class, Gate, Principal};
use halyard_model::{Error, Result};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::JoinError,
};

use super::{deciding::Deciding, in_place::InPlace, serve::overloaded, waits::Waits};

const READS_WAITING_MAX: usize = 16_384;
/// Several even on one core, so that a long piece of work does not hold up a short one.
const THREADS_MIN: usize = 6;
const BATCH_THREADS_MIN: usize = 2;
const CORES_PER_LONG_QUERY: usize = 4;
/// Enough for 3,000 commands a second that each wait for 5 ms.
const WAITING_COMMANDS_PER_CORE: usize = 16;
const WAITING_COMMANDS_MAX: usize = 128;
/// In short reads. That is a round of the gate, so a larger batch would wait no longer.
const MOST_WORK_OF_A_BATCH: usize = 32;

pub struct Threads {
    pub queries: Readers,
    /// For clients' reads and catch-ups. A busy store gives them about a fifth of its time.
    pub giving_way: Readers,
    /// A merge sends all of a room's clients back through its history at once.
    pub long_queries: Readers,
    /// After a restart every worker loads its users at once. Few threads leave Raft its share.
    pub batches: Readers,
    /// Apart from queries, so that delivery never waits behind a row of large reads.
    pub bodies: Readers,
    pub deciding: Deciding,
    /// For the other commands, while they wait for the disk.
    pub quick_commands: Readers,
}

pub struct Readers {
    arrivals: AtomicU64,
    admitted: Semaphore,
    running: Arc<Semaphore>,
    in_place: InPlace,
    /// Of the short work that is meant for these threads, wherever it has run.
    pub waits: Arc<Waits>,
    role: Role,
}

/// What these readers have to do with the store's gate for reads.
enum Role {
    Apart,
    /// The gate is told how long this work waits for its turn.
    GoesFirst(Gate),
    /// The same, and the work passes the gate, which may refuse it.
    GivesWay(Gate),
    /// It passes the gate, and is not refused there. Its callers bound how much waits.
    Loads(Gate),
}

impl Threads {
    pub fn new(seed: u64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.max(THREADS_MIN);
        let readers = |threads| Readers {
            arrivals: AtomicU64::new(0),
            admitted: Semaphore::new(READS_WAITING_MAX),
            running: Arc::new(Semaphore::new(threads)),
            in_place: InPlace::new(cores, 1.0),
            waits: Arc::default(),
            role: Role::Apart,
        };
        let gate = Gate::new(seed, None);
        Self {
            queries: Readers { role: Role::GoesFirst(gate.clone()), ..readers(threads) },
            giving_way: Readers {
                in_place: InPlace::new(cores, 0.25),
                role: Role::GivesWay(gate.clone()),
                ..readers(threads / 2)
            },
            long_queries: readers(cores.div_ceil(CORES_PER_LONG_QUERY)),
            batches: Readers { role: Role::Loads(gate), ..readers(cores.max(BATCH_THREADS_MIN)) },
            bodies: readers(threads),
            deciding: Deciding::new(threads),
            quick_commands: readers((cores * WAITING_COMMANDS_PER_CORE).min(WAITING_COMMANDS_MAX)),
        }
    }
}

impl Readers {
    async fn admit(&self, batch_size: usize) -> Result<SemaphorePermit<'_>> {
        let admitted = self.admitted.try_acquire().map_err(|_| overloaded())?;
        // Workers have shared their reads out among users already, so here they go in order.
        let claim = |work| Claim {
            principal: Principal::named(self.arrivals.fetch_add(1, Relaxed)),
            class: Class::Read,
            work,
        };
        match &self.role {
            Role::GivesWay(gate) => _ = gate.enter(claim(1)).await?,
            Role::Loads(gate) => {
                gate.wait_for_turn(claim(batch_size.min(MOST_WORK_OF_A_BATCH) as u32)).await
            }
            Role::Apart | Role::GoesFirst(_) => {}
        }
        Ok(admitted)
    }

    fn queued<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let in_line = match &self.role {
            Role::GoesFirst(gate) | Role::GivesWay(gate) => Some(gate.join_line()),
            Role::Apart | Role::Loads(_) => None,
        };
        move || {
            drop(in_line);
            work()
        }
    }

    /// For short work.
    pub async fn run_in_place<T: Send + 'static>(
        &self,
        batch_size: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let _admitted = self.admit(batch_size).await?;
        let (waits, work) = (self.waits.clone(), self.queued(work));
        self.in_place.run(move || waits.observe(work)).await
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_batch(usize::MAX, work).await
    }

    /// With many workers most batches are small, and then several share a round of the gate.
    pub async fn run_batch<T: Send + 'static>(
        &self,
        size: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _admitted = self.admit(size).await?;
        self.run_admitted(work).await.map_err(Error::unavailable)?
    }

    /// The caller bounds how many wait.
    pub async fn run_admitted<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let work = self.queued(work);
        let running = self.running.clone().acquire_owned().await;
        // The thread is taken until the work ends, even if its caller goes away.
        halyard_wire::off_thread(move || (work(), drop(running)).0).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowds_reads_are_held_only_while_a_query_waits() {
        let threads = Threads::new(1);
        // It tries for 10 ms, so that rounds can end.
        let count_let_in = async |readers: &Readers| {
            let mut count = 0;
            let admit = || timeout(Duration::from_millis(10), readers.admit(usize::MAX));
            while count < 1000 && admit().await.is_ok() {
                count += 1;
            }
            count
        };
        for crowds in [&threads.batches, &threads.giving_way] {
            assert_eq!(count_let_in(crowds).await, 1000);
            let query = threads.queries.queued(|| ());
            assert!(count_let_in(crowds).await <= 64);
            assert_eq!(count_let_in(&threads.queries).await, 1000);
            assert_eq!(count_let_in(&threads.bodies).await, 1000);
            query();
            assert_eq!(count_let_in(crowds).await, 1000);
        }
    }
}
