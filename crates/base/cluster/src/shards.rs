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

use crate::next_tick;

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

/// Asks for one worker's shards, by its name. `None` until a balancer has asked for the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDealt(pub String);

impl Message for GetDealt {
    const NAME: &'static str = "log.GetDealt";
    type Reply = Result<Option<Vec<Shard>>, Declined>;
}

/// How a worker has fared since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// How long its work waited for a thread.
    pub delay: Duration,
    /// For what share of the time its threads worked.
    pub busy: f32,
}

/// Measures how long work that is ready waits for this worker's threads. Time that the machine gives
/// to others counts, and waits for other nodes do not.
#[derive(Default)]
pub struct DelayMeter {
    /// The sum of the probes' delays, and their number.
    probes: Mutex<(Duration, u32)>,
    /// When it was last read, and for how long an average thread had worked by then.
    last_read: Mutex<Option<(Instant, Duration)>>,
    is_idle: AtomicBool,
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
        let (now, worked) = (Instant::now(), halyard_budget::work_so_far());
        let busy = self.last_read.lock().replace((now, worked)).map_or(0.0, |(then, before)| {
            worked.saturating_sub(before).div_duration_f32((now - then).max(PROBE_EVERY))
        });
        self.is_idle.store(busy < IDLE, Relaxed);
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
