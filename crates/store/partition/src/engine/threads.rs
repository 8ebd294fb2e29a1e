//! Bounded room for reads, and for work that must stay off the async threads.

use std::{num::NonZero, sync::Arc};

use halyard_model::{Error, Result};
use tokio::{sync::Semaphore, task::JoinError, time::Instant};

use super::{
    deciding::Deciding, in_place::InPlace, precedence::Precedence, serve::overloaded, waits::Waits,
};

const READS_WAITING_MAX: usize = 16_384;
/// Several even on one core, so that a long piece of work does not hold up a short one.
const THREADS_MIN: usize = 6;
const BATCH_THREADS_MIN: usize = 2;
const CORES_PER_LONG_QUERY: usize = 4;
/// Enough for 3,000 commands a second that each wait for 5 ms.
const WAITING_COMMANDS_PER_CORE: usize = 16;
const WAITING_COMMANDS_MAX: usize = 128;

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
    admitted: Semaphore,
    running: Arc<Semaphore>,
    in_place: InPlace,
    /// Of the short work that is meant for these threads, wherever it has run.
    pub waits: Arc<Waits>,
    /// Is told how long this work waits for its turn.
    goes_first: Option<Arc<Precedence>>,
    gives_way: Option<Arc<Precedence>>,
}

impl Default for Threads {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.max(THREADS_MIN);
        let readers = |threads| Readers {
            admitted: Semaphore::new(READS_WAITING_MAX),
            running: Arc::new(Semaphore::new(threads)),
            in_place: InPlace::new(cores, 1.0),
            waits: Arc::default(),
            goes_first: None,
            gives_way: None,
        };
        let precedence = Some(Arc::default());
        let yielding = |threads| Readers { gives_way: precedence.clone(), ..readers(threads) };
        Self {
            queries: Readers { goes_first: precedence.clone(), ..readers(threads) },
            giving_way: Readers { in_place: InPlace::new(cores, 0.25), ..yielding(threads / 2) },
            long_queries: readers(cores.div_ceil(CORES_PER_LONG_QUERY)),
            batches: yielding(cores.max(BATCH_THREADS_MIN)),
            bodies: readers(threads),
            deciding: Deciding::new(threads),
            quick_commands: readers((cores * WAITING_COMMANDS_PER_CORE).min(WAITING_COMMANDS_MAX)),
        }
    }
}

impl Readers {
    fn queued<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let queued = self.goes_first.clone().map(|precedence| (precedence, Instant::now()));
        move || {
            queued.inspect(|(precedence, at)| precedence.note_turn(*at));
            work()
        }
    }

    /// For short work.
    pub async fn run_in_place<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let _admitted = self.admitted.try_acquire().map_err(|_| overloaded())?;
        let (waits, work) = (self.waits.clone(), self.queued(work));
        self.in_place.run(move || waits.observe(work)).await
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _admitted = self.admitted.try_acquire().map_err(|_| overloaded())?;
        self.run_admitted(work).await.map_err(Error::unavailable)?
    }

    /// The caller bounds how many wait.
    pub async fn run_admitted<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let work = self.queued(work);
        let running = self.running.clone().acquire_owned().await;
        if let Some(precedence) = &self.gives_way {
            precedence.give_way().await;
        }
        // The thread is taken until the work ends, even if its caller goes away.
        halyard_wire::off_thread(move || (work(), drop(running)).0).await
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use futures::poll;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowds_reads_are_held_only_after_a_query_has_waited() {
        let threads = Threads::default();
        let is_held = async |readers: &Readers| {
            let began = Instant::now();
            readers.run(|| Ok(())).await.unwrap();
            !began.elapsed().is_zero()
        };
        for (waited_ms, crowds) in
            [(10, &threads.batches), (300, &threads.batches), (300, &threads.giving_way)]
        {
            let mut query = pin!(threads.queries.run_in_place(|| ()));
            assert!(poll!(&mut query).is_pending());
            advance(Duration::from_millis(waited_ms)).await;
            query.await.unwrap();
            assert!(!is_held(&threads.queries).await && !is_held(&threads.bodies).await);
            assert_eq!(is_held(crowds).await, waited_ms > 10);
            assert!(!is_held(crowds).await);
        }
    }
}
