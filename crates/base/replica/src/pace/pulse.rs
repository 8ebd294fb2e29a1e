//! The one timer behind the periodic work of all a node's replicas.
//!
//! Waking up costs a small machine more than the work does. So heartbeats and checks share a tick,
//! and with it a wake-up and one packet to each peer. How late the ticks come is part of the
//! node's [limp](crate::standing).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use halyard_schedule::Schedule;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::standing::queueing::CommandMeter;

pub const TICK: Duration = Duration::from_millis(100);
const TICKS_IN_A_SECOND: u64 = 10;
/// With round trips this long, a leader's lease keeps running out.
pub const CRIPPLING: Duration = Duration::from_millis(150);
/// Most of so many ticks must be late, so that a few stalls change nothing.
const TICKS_JUDGED: usize = 9;
/// A timer that is later than this has waited for the processor.
const ON_TIME: Duration = Duration::from_millis(5);
const TICKS_OF_STARVATION: usize = 30;
/// A limp is remembered for so many ticks, so that a node must stay well to lead again.
const TICKS_REMEMBERED: usize = 100;

pub struct Pulse {
    pub schedule: Arc<Schedule>,
    pub commands: Mutex<CommandMeter>,
    ticked: Notify,
    lateness: Mutex<Lateness>,
}

impl Pulse {
    pub fn new(schedule: Arc<Schedule>) -> Self {
        let (commands, ticked, lateness) = Default::default();
        Self { schedule, commands, ticked, lateness }
    }

    pub async fn run(self: Arc<Self>) {
        for tick in 1_u64.. {
            let due = self.schedule.next_multiple(TICK, Instant::now().into_std()).into();
            sleep_until(due).await;
            self.lateness.lock().note(due.elapsed());
            if tick.is_multiple_of(TICKS_IN_A_SECOND) {
                self.commands.lock().end_second();
            }
            self.ticked.notify_waiters();
        }
    }

    /// Waits for so many ticks.
    pub async fn ticks(&self, count: u32) {
        for _ in 0..count {
            self.ticked.notified().await;
        }
    }

    /// Counts like a late tick.
    pub fn note_round_trip(&self, trip: Duration) {
        let noted = &mut self.lateness.lock().round_trip;
        *noted = trip.max(*noted);
    }

    /// Counts at once, since it has lasted already.
    pub fn note_stall(&self, stall: Duration) {
        self.lateness.lock().medians.front_mut().into_iter().for_each(|it| *it = stall.max(*it));
    }

    /// How long its last ticks have waited for the processor, all together. Links and disks play no part.
    pub fn starvation(&self) -> Duration {
        self.lateness.lock().starved.iter().sum()
    }

    /// How long this node's work usually waited, in its worst recent spell.
    pub fn limp(&self) -> Duration {
        self.lateness.lock().worst()
    }
}

#[derive(Default)]
struct Lateness {
    /// All three are newest first.
    starved: VecDeque<Duration>,
    ticks: VecDeque<Duration>,
    medians: VecDeque<Duration>,
    /// The longest since the last tick.
    round_trip: Duration,
}

impl Lateness {
    fn note(&mut self, late: Duration) {
        self.starved.push_front(late.saturating_sub(ON_TIME));
        self.starved.truncate(TICKS_OF_STARVATION);
        let trip = std::mem::take(&mut self.round_trip);
        // Such trips stop the work, so fewer of them are borne.
        let times = if trip >= CRIPPLING { 2 } else { 1 };
        (0..times).for_each(|_| self.ticks.push_front(late.max(trip)));
        self.ticks.resize(TICKS_JUDGED, Duration::ZERO);
        let mut ticks = Vec::from(self.ticks.clone());
        self.medians.push_front(*ticks.select_nth_unstable(TICKS_JUDGED / 2).1);
        self.medians.truncate(TICKS_REMEMBERED);
    }

    fn worst(&self) -> Duration {
        self.medians.iter().max().copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_lateness_is_a_limp_and_it_is_long_remembered() {
        let mut lateness = Lateness::default();
        let mut after = |ticks, late_ms| {
            (0..ticks).for_each(|_| lateness.note(Duration::from_millis(late_ms)));
            lateness.worst().as_millis()
        };
        assert_eq!([after(4, 5000), after(9, 1)], [0, 1], "a few stalls");
        assert_eq!([after(5, 200), after(100, 1), after(5, 1)], [200, 200, 1]);
    }

    #[test]
    fn only_late_timers_are_starvation_and_it_is_soon_forgotten() {
        let pulse = Pulse::new(Schedule::new(Duration::ZERO, Instant::now().into_std()).into());
        let after = |ticks, late_ms| {
            for _ in 0..ticks {
                pulse.note_round_trip(CRIPPLING);
                pulse.lateness.lock().note(Duration::from_millis(late_ms));
            }
            pulse.starvation().as_millis()
        };
        assert_eq!([after(30, 2), after(10, 55), after(30, 2)], [0, 500, 0]);
    }

    #[test]
    fn slow_links_and_a_stalled_disk_make_a_limp_too() {
        let pulse = Pulse::new(Schedule::new(Duration::ZERO, Instant::now().into_std()).into());
        let after = |ticks, trip_ms| {
            for _ in 0..ticks {
                pulse.note_round_trip(Duration::from_millis(trip_ms));
                pulse.lateness.lock().note(Duration::ZERO);
            }
            pulse.limp().as_millis()
        };
        assert_eq!([after(4, 90), after(1, 90), after(110, 1)], [0, 90, 1]);
        assert_eq!([after(2, 190), after(1, 190), after(110, 1)], [1, 190, 1]);
        pulse.note_stall(Duration::from_secs(1));
        assert_eq!([after(0, 1), after(99, 1), after(1, 1)], [1000, 1000, 1]);
    }
}
