//! Which worker each shard's requests should go to, and how long work waits on this worker.
//!
//! Any worker answers any user, so the map is advice to load balancers, and soft state.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_budget::requeue;
use halyard_model::Shard;
use halyard_protocol::Declined;
use halyard_wire::{Message, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::{cores, next_tick};

/// It divides no other period, so probes do not keep meeting the same work.
const PROBE_EVERY: Duration = Duration::from_millis(47);
/// A worker that is busy for less than this share of the time probes only when it wakes anyway.
const IDLE: f32 = 0.02;
const IDLE_PROBE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Grows with every change.
    pub version: u64,
    /// By the worker's name. The last to come is the first to go.
    pub holdings: BTreeMap<String, Vec<Shard>>,
}

/// Brings the caller's copy, from which a new leader of the log carries on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShards(pub Arc<ShardMap>);

impl Message for GetShards {
    const NAME: &'static str = "log.GetShards";
    type Reply = Result<Arc<ShardMap>, Declined>;
}

/// How a worker has fared since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// How long its work waited for a thread.
    pub delay: Duration,
    /// For what share of the time its threads worked, or its cores did for anyone, if that is more.
    pub busy: f32,
}

/// Measures how long work that is ready waits for this worker's threads. Time that the machine gives
/// to others counts, and waits for other nodes do not.
#[derive(Default)]
pub struct DelayMeter {
    /// The sum of the probes' delays, and their number.
    probes: Mutex<(Duration, u32)>,
    last_read: Mutex<Option<Reading>>,
    is_idle: AtomicBool,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    threads_worked: Duration,
    /// An idle worker does not ask.
    cores_idled: Option<Duration>,
}

impl Reading {
    /// The shares of the time for which the threads, and the cores, were busy.
    fn busy_since(self, before: Self) -> (f32, f32) {
        let span = (self.at - before.at).max(PROBE_EVERY);
        let share = |now: Duration, before| now.saturating_sub(before).div_duration_f32(span);
        let idled = self.cores_idled.zip(before.cores_idled);
        let cores = idled.map_or(0.0, |(now, before)| 1.0 - share(now, before));
        (share(self.threads_worked, before.threads_worked), cores)
    }
}

impl DelayMeter {
    pub async fn run(self: Arc<Self>, network: Network) {
        loop {
            let due = match self.is_idle.load(Relaxed) {
                true => next_tick(&network, IDLE_PROBE_EVERY),
                false => Instant::now() + PROBE_EVERY,
            };
            sleep_until(due).await;
            // A task that a timer has woken may run ahead of the queue.
            requeue().await;
            let (sum, count) = &mut *self.probes.lock();
            (*sum, *count) = (*sum + due.elapsed(), *count + 1);
        }
    }

    /// The means since the last reading. If no probe has ended, the present one is at least that late.
    pub fn read(&self) -> Strain {
        let (sum, count) = std::mem::take(&mut *self.probes.lock());
        let delay = sum.checked_div(count).unwrap_or(PROBE_EVERY);
        metrics::gauge!("halyard_sync_queueing_seconds").set(delay);
        let now = Reading {
            at: Instant::now(),
            threads_worked: halyard_budget::work_so_far(),
            cores_idled: if self.is_idle.load(Relaxed) { None } else { cores::idle_so_far() },
        };
        let before = self.last_read.lock().replace(now);
        let (threads, cores) = before.map(|before| now.busy_since(before)).unwrap_or_default();
        self.is_idle.store(threads < IDLE, Relaxed);
        let busy = threads.max(cores);
        metrics::gauge!("halyard_sync_busy").set(busy);
        Strain { delay, busy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_delay_includes_the_wait_behind_other_tasks() {
        let meter = Arc::<DelayMeter>::default();
        tokio::spawn(meter.clone().run(Network::new(&[0; 32], "here")));
        let work = async || {
            for _ in 0..4 {
                std::thread::sleep(PROBE_EVERY / 20);
                requeue().await;
            }
        };
        futures::future::join_all((0..40).map(|_| tokio::spawn(work()))).await;
        assert!(meter.probes.lock().1 > 0 && meter.read().delay >= PROBE_EVERY);
    }
}
