//! Turns the last few ticks' samples into a [`Reading`]. It has no IO and no clock.
//!
//! A tick ends with a probe, so one stall spoils one tick however long it is. Waits are the median of
//! the ticks, so a node is late only after three bad ones.

use std::time::{Duration, Instant};

use crate::{HUNG, Memory, Reading, reading::HELD};

const TICK: Duration = Duration::from_millis(100);
const TICKS: usize = 5;
/// A timer may be this late on a machine with nothing to do.
pub const ON_TIME: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Window {
    pub reading: Reading,
    probes: Mean,
    late_probes: u32,
    pub waits: Mean,
    /// When this tick began, and for how long an average thread had worked by then.
    began: Option<(Instant, Duration)>,
    delays: Ticks<Duration>,
    /// These two are shares: of the time, and of the probes.
    worked: Ticks<f32>,
    late: Ticks<f32>,
    links: Ticks<Duration>,
    disk: Ticks<Duration>,
    memory: Memory,
}

impl Window {
    /// Returns whether the probe ended a tick.
    pub fn note_probe(&mut self, late: Duration, worked: Duration, now: Instant) -> bool {
        self.probes.add(late);
        self.late_probes += u32::from(late > ON_TIME);
        let (began, worked_before) = *self.began.get_or_insert((now, worked));
        if now - began < TICK {
            return false;
        }
        self.began = Some((now, worked));
        self.late.push(std::mem::take(&mut self.late_probes) as f32 / self.probes.count as f32);
        self.delays.push(self.probes.take().max(self.waits.take()));
        // A thread reports its work late, so one tick may show more than all of the time.
        self.worked
            .push(worked.saturating_sub(worked_before).div_duration_f32(now - began).min(1.2));
        // A host that takes time from a sleeping node shows only in the probes.
        let worked = self.worked.mean().min(1.0);
        let delay = self.delays.median();
        let busy = if delay < HELD { worked } else { worked.max(self.late.mean()) };
        self.reading = Reading { delay, busy, held: busy - worked, ..self.reading };
        self.memory.update(&mut self.reading, now);
        true
    }

    /// This share of the machine's only core was taken in about the last half second.
    pub fn note_core(&mut self, taken: f32) {
        let beside = (taken - self.worked.mean()).max(0.0);
        self.reading.beside += (beside - self.reading.beside) / 4.0;
    }

    pub fn note_links_and_disk(&mut self, round_trip: Duration, hung_for: Duration, now: Instant) {
        self.links.push(round_trip);
        self.disk.push(hung_for);
        self.reading.links = self.links.median();
        self.reading.disk = if hung_for >= HUNG { hung_for } else { self.disk.median() };
        self.memory.update(&mut self.reading, now);
    }
}

#[derive(Default)]
pub struct Mean {
    sum: Duration,
    count: u32,
}

impl Mean {
    pub fn add(&mut self, sample: Duration) {
        (self.sum, self.count) = (self.sum + sample, self.count + 1);
    }

    fn take(&mut self) -> Duration {
        let Self { sum, count } = std::mem::take(self);
        sum.checked_div(count).unwrap_or_default()
    }
}

/// Newest first.
#[derive(Default)]
struct Ticks<T>([T; TICKS]);

impl<T> Ticks<T> {
    fn push(&mut self, newest: T) {
        self.0.rotate_right(1);
        self.0[0] = newest;
    }
}

impl Ticks<f32> {
    fn mean(&self) -> f32 {
        self.0.iter().sum::<f32>() / TICKS as f32
    }
}

impl Ticks<Duration> {
    fn median(&self) -> Duration {
        *self.0.clone().select_nth_unstable(TICKS / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    struct Node {
        window: Window,
        now: Instant,
        worked: Duration,
    }

    impl Node {
        fn new() -> Self {
            let mut node =
                Self { window: Window::default(), now: Instant::now(), worked: Duration::ZERO };
            node.after(10, 1, 0.5);
            node
        }

        fn after(&mut self, ticks: u32, late_ms: u32, busy: f32) -> Reading {
            for _ in 0..ticks {
                let length = TICK + MS * late_ms;
                (self.now, self.worked) = (self.now + length, self.worked + length.mul_f32(busy));
                self.window.note_probe(MS * late_ms, self.worked, self.now);
            }
            self.window.reading
        }
    }

    #[test]
    fn two_stalls_are_no_spell_however_long_and_three_bad_ticks_are() {
        let mut node = Node::new();
        assert!(!node.after(2, 5000, 1.0).is_slow() && !node.after(5, 1, 0.5).is_resting());
        assert!(!node.after(2, 60, 0.1).is_slow() && node.after(1, 60, 0.1).is_late());
    }

    #[test]
    fn a_node_is_full_within_half_a_second_but_not_from_work_that_makes_no_queue() {
        let mut node = Node::new();
        assert!(!node.after(20, 1, 1.0).is_slow());
        node.after(5, 1, 0.5);
        assert!(node.after(5, 15, 1.0).is_full());
    }

    #[test]
    fn slowness_may_be_passing_for_a_second_unless_it_is_bad() {
        let mut node = Node::new();
        assert_eq!(
            [3, 3, 1].map(|ticks| node.after(ticks, 60, 1.0).is_passing),
            [true, true, false]
        );
        assert!(!node.after(5, 1, 0.5).is_passing && node.after(3, 60, 1.0).is_passing);
        assert!(!node.after(3, 200, 1.0).is_passing);
    }

    #[test]
    fn a_node_that_is_kept_from_waking_is_full_however_little_it_works() {
        let reading = Node::new().after(5, 20, 0.25);
        assert!(reading.is_full() && (reading.held - 0.75).abs() < 0.01, "{reading:?}");
    }

    #[test]
    fn waits_in_a_queue_count_as_delay() {
        let mut node = Node::new();
        for _ in 0..3 {
            [40, 120].into_iter().for_each(|ms| node.window.waits.add(MS * ms));
            node.after(1, 1, 0.5);
        }
        assert_eq!(node.window.reading.delay, MS * 80);
    }

    #[test]
    fn a_node_rests_for_five_seconds_and_twice_as_long_after_each_relapse() {
        let mut node = Node::new();
        let rests = [0, 0, 0, 0, 0, 110].map(|ticks_before| {
            node.after(ticks_before, 0, 0.1);
            assert_eq!(node.after(3, 60, 0.1).worst, MS * 60);
            (0..).take_while(|_| node.after(1, 0, 0.1).is_resting()).count() / 10
        });
        assert_eq!(rests, [5, 10, 20, 40, 40, 5]);
    }

    #[test]
    fn slow_links_and_reads_count_after_three_ticks_and_a_hung_disk_at_once() {
        let Node { mut window, now, .. } = Node::new();
        let mut after = |trip_ms, hung_ms| {
            window.note_links_and_disk(MS * trip_ms, MS * hung_ms, now);
            window.reading.wait().as_millis()
        };
        assert_eq!([after(90, 0), after(90, 0), after(90, 0), after(1, 1000)], [1, 1, 90, 1000]);
        assert_eq!([0; 5].map(|ms| after(1, ms))[4], 1);
        assert_eq!([300, 0, 200, 100].map(|ms| after(1, ms)), [1, 1, 1, 100]);
    }
}
