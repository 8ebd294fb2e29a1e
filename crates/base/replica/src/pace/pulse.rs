//! The one timer behind the periodic work of all a node's replicas.
//!
//! Waking up costs a small machine more than the work does. So heartbeats and checks share a tick,
//! and with it a wake-up and one packet to each peer.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use halyard_health::{Limit, Load, Meter, Planner};
use halyard_schedule::Schedule;
use halyard_wire::Network;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

pub const TICK: Duration = Duration::from_millis(100);
/// A timer that is later than this has waited for the processor.
const ON_TIME: Duration = Duration::from_millis(5);
const TICKS_OF_STARVATION: usize = 30;
/// A spell is over when the last so many ticks have had less than this part of it. A leader that was
/// starved with this node has then had several leases in which to speak.
const SPELL_IS_OVER: (usize, u32) = (10, 10);

pub struct Pulse {
    pub schedule: Arc<Schedule>,
    /// Shared by the node's leaders, so that they do not all leave, nor all for one successor.
    pub planner: Mutex<Planner>,
    meter: Arc<Meter>,
    ticked: Notify,
    ticks: Mutex<Ticks>,
}

#[derive(Default)]
struct Ticks {
    /// Newest first.
    starved: VecDeque<Duration>,
    /// What the replicas have said since the last tick.
    noted: Noted,
    /// Of the tick before.
    units: u32,
    limit: Limit,
}

#[derive(Default)]
struct Noted {
    units: u32,
    round_trip: Duration,
    stall: Duration,
}

impl Pulse {
    pub fn new(network: &Network) -> Self {
        let (planner, ticked, ticks) = Default::default();
        let (schedule, meter) = (network.schedule().clone(), network.meter().clone());
        Self { schedule, planner, meter, ticked, ticks }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let due = self.schedule.next_multiple(TICK, Instant::now().into_std()).into();
            sleep_until(due).await;
            self.tick(due.elapsed());
        }
    }

    fn tick(&self, late: Duration) {
        let mut ticks = self.ticks.lock();
        ticks.starved.push_front(late.saturating_sub(ON_TIME));
        ticks.starved.truncate(TICKS_OF_STARVATION);
        let Noted { units, round_trip, stall } = std::mem::take(&mut ticks.noted);
        ticks.units = units;
        ticks.limit.note(Load { reading: self.meter.read(), units }, TICK);
        drop(ticks);
        self.meter.note_links_and_disk(round_trip, stall);
        self.ticked.notify_waiters();
    }

    /// Waits for so many ticks.
    pub async fn ticks(&self, count: u32) {
        for _ in 0..count {
            self.ticked.notified().await;
        }
    }

    /// Each replica calls this once in a tick.
    pub fn note_replica(&self, units: u32, round_trip: Duration, stall: Duration) {
        let noted = &mut self.ticks.lock().noted;
        noted.units += units;
        (noted.round_trip, noted.stall) =
            (noted.round_trip.max(round_trip), noted.stall.max(stall));
    }

    /// How long its last ticks have waited for the processor, all together. Unlike the node's reading,
    /// this has every stall in it, and at once.
    pub fn starvation(&self) -> Duration {
        let (starved, (ticks, part)) = (&self.ticks.lock().starved, SPELL_IS_OVER);
        starved.iter().sum::<Duration>().min(starved.iter().take(ticks).sum::<Duration>() * part)
    }

    pub fn load(&self) -> Load {
        let Ticks { units, limit, .. } = *self.ticks.lock();
        limit.apply(Load { reading: self.meter.read(), units })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test]
    async fn only_late_timers_are_starvation_and_it_is_soon_forgotten() {
        let pulse = Pulse::new(&Network::new(&[0; 32], "here"));
        let after = |ticks, late_ms| {
            for _ in 0..ticks {
                pulse.note_replica(1, 2 * TICK, TICK);
                pulse.tick(MS * late_ms);
            }
            pulse.starvation().as_millis()
        };
        assert_eq!([after(30, 2), after(10, 55), after(30, 2)], [0, 500, 0]);
        assert_eq!([after(3, 505), after(9, 6), after(1, 6)], [1500, 1509, 100]);
    }

    #[tokio::test]
    async fn the_load_has_the_work_of_all_replicas_and_the_waits_of_the_worst() {
        let pulse = Pulse::new(&Network::new(&[0; 32], "here"));
        for _ in 0..3 {
            pulse.note_replica(3, MS * 90, Duration::ZERO);
            pulse.note_replica(1, Duration::ZERO, MS * 1000);
            pulse.tick(Duration::ZERO);
        }
        let Load { reading, units } = pulse.load();
        assert_eq!((units, reading.links, reading.disk), (4, MS * 90, MS * 1000));
    }
}
