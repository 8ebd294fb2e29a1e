//! Measures a node, on its own runtime.

use std::{sync::Arc, time::Duration};

use halyard_schedule::Schedule;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::{
    Reading,
    core_time::CoreTime,
    requeue::{wait_for_a_thread, work_so_far},
    window::{ON_TIME, Window},
};

/// It divides no other period, so probes do not keep meeting the same work.
const PROBE_EVERY: Duration = Duration::from_millis(23);
/// A node that is busy for less than this share of the time, and on time, probes only when it wakes anyway.
const IDLE: f32 = 0.05;
const IDLE_PROBE_EVERY: Duration = Duration::from_millis(200);

/// All of a node's roles share one.
#[derive(Default)]
pub struct Meter {
    window: Mutex<Window>,
    slowed: Notify,
}

impl Meter {
    pub async fn run(self: Arc<Self>, schedule: Arc<Schedule>) {
        let delay = metrics::gauge!("halyard_node_delay_seconds");
        let (busy, slow) =
            (metrics::gauge!("halyard_node_busy_ratio"), metrics::gauge!("halyard_node_slow"));
        let (mut is_idle, mut core) = (true, CoreTime::now());
        loop {
            let due = match is_idle {
                true => schedule.next_multiple(IDLE_PROBE_EVERY, Instant::now().into_std()).into(),
                false => Instant::now() + PROBE_EVERY,
            };
            sleep_until(due).await;
            // A task that a timer has woken may run ahead of the queue.
            wait_for_a_thread().await;
            let late = due.elapsed();
            if self.note_probe(late, work_so_far()) {
                if let Some(before) = &mut core
                    && let Some(now) = CoreTime::now()
                    && let Some(taken) = now.share_taken_since(*before)
                {
                    *before = now;
                    self.window.lock().note_core(taken);
                }
                let reading = self.read();
                is_idle = reading.busy < IDLE && reading.delay.max(late) <= ON_TIME;
                delay.set(reading.delay);
                busy.set(reading.busy);
                slow.set(u8::from(reading.is_slow()));
            }
        }
    }

    /// A probe has come so `late`, when an average thread had `worked` for so long in all. Returns whether
    /// the reading is new.
    pub fn note_probe(&self, late: Duration, worked: Duration) -> bool {
        let now = Instant::now().into_std();
        self.update(|window| window.note_probe(late, worked, now))
    }

    pub fn read(&self) -> Reading {
        self.window.lock().reading
    }

    /// Returns when the node next turns from well to slow.
    pub async fn slowed(&self) {
        self.slowed.notified().await;
    }

    /// A piece of work has waited this long in one of the node's own queues.
    pub fn note_wait(&self, waited: Duration) {
        self.window.lock().waits.add(waited);
    }

    /// A node with replicas calls this ten times a second.
    pub fn note_links_and_disk(&self, round_trip: Duration, hung_for: Duration) {
        let now = Instant::now().into_std();
        self.update(|window| window.note_links_and_disk(round_trip, hung_for, now));
    }

    fn update<T>(&self, change: impl FnOnce(&mut Window) -> T) -> T {
        let mut window = self.window.lock();
        let was_slow = window.reading.is_slow();
        let changed = change(&mut window);
        if window.reading.is_slow() && !was_slow {
            self.slowed.notify_waiters();
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LATE, requeue};

    #[tokio::test]
    async fn the_delay_includes_the_wait_behind_other_tasks() {
        let meter = Arc::<Meter>::default();
        let schedule = Schedule::new(Duration::ZERO, Instant::now().into_std());
        tokio::spawn(meter.clone().run(schedule.into()));
        let work = async || {
            loop {
                std::thread::sleep(LATE / 20);
                requeue().await;
            }
        };
        (0..40).for_each(|_| _ = tokio::spawn(work()));
        meter.slowed().await;
        assert!(meter.read().delay >= LATE && meter.read().is_resting());
    }
}
