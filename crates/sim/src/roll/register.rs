//! What the first slice knows of all. Its time is counted in sweeps, so that its own stall is not held
//! against the others.

use serde::{Deserialize, Serialize};

use super::Shortfall;
use crate::{
    balancer::{State, States},
    clock::Micros,
};

/// One passes between two calls of a slice.
type Sweeps = u64;

/// The last answer that a punctual slice has confirmed is up to three sweeps old.
const LATE_AFTER: Sweeps = 4;
/// A starved machine runs now and then, and is not well for that.
const PROBATION: Sweeps = 20;
/// By then the server has dealt with whatever the slice sent last.
const LOST_AFTER: Sweeps = 80;
const NEVER_BEGAN_AFTER: Sweeps = 480;
/// The largest number that an event may hold.
const FOR_EVER: Micros = (1 << 53) - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct Call {
    pub slice: usize,
    pub nth: u64,
    /// Of the last answer that it got.
    pub sweep: Sweeps,
    /// Since the start of the run.
    pub acked_before: Micros,
    pub wards: States,
    pub has_failed: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Answer {
    /// Of the call.
    pub nth: u64,
    pub sweep: Sweeps,
    pub absent: Vec<usize>,
    pub down: States,
    pub is_lost: bool,
}

#[derive(Default, Clone)]
struct Entry {
    heard: Option<Sweeps>,
    confirmed: Sweeps,
    absent_until: Sweeps,
    acked_before: Micros,
    has_failed: bool,
    is_lost: bool,
}

pub struct Register {
    sweep: Sweeps,
    entries: Vec<Entry>,
    down: States,
}

impl Register {
    pub fn new(slices: usize) -> Self {
        Self { sweep: 0, entries: vec![Entry::default(); slices], down: States::new() }
    }

    pub fn hear(&mut self, call: Call) -> Option<Answer> {
        let (sweep, entry) = (self.sweep, self.entries.get_mut(call.slice)?);
        let is_lost = entry.is_lost;
        entry.has_failed |= call.has_failed;
        if !is_lost {
            let confirmed = entry.heard.replace(sweep).map_or(sweep, |_| call.sweep);
            entry.confirmed = confirmed.max(entry.confirmed);
            entry.acked_before = call.acked_before.max(entry.acked_before);
        }
        if entry.absent_until <= sweep {
            self.down.extend(call.wards);
            self.down.retain(|_, state| *state != State::Up);
        }
        let absent = (0..self.entries.len()).filter(|&it| self.entries[it].absent_until > sweep);
        let (absent, down) = (absent.collect(), self.down.clone());
        Some(Answer { nth: call.nth, sweep, absent, down, is_lost })
    }

    pub fn sweep(&mut self) {
        self.sweep += 1;
        let (sweep, count) = (self.sweep, self.entries.len());
        let is_late = |entry: &Entry| entry.heard.is_some() && entry.confirmed + LATE_AFTER < sweep;
        let is_own_fault = 2 * self.entries.iter().filter(|it| is_late(it)).count() > count;
        for (slice, entry) in self.entries.iter_mut().enumerate() {
            let is_absent = match is_own_fault {
                true => slice == 0 || entry.heard.is_some_and(|at| at + PROBATION < sweep),
                false => is_late(entry),
            };
            if is_absent || entry.is_lost {
                entry.absent_until = sweep + PROBATION;
            }
        }
    }

    pub fn failed(&self) -> Vec<usize> {
        (0..self.entries.len()).filter(|&it| self.entries[it].has_failed).collect()
    }

    pub fn go_without(&mut self, slice: usize) {
        if self.entries.get_mut(slice).is_some_and(|it| !std::mem::replace(&mut it.is_lost, true)) {
            eprintln!("Slice {} is lost, and the run goes on without it", slice + 1);
        }
    }

    pub fn give_up_on_the_silent(&mut self) -> Vec<Shortfall> {
        for slice in 0..self.entries.len() {
            if self.entries[slice].heard.map_or(NEVER_BEGAN_AFTER, |at| at + LOST_AFTER)
                <= self.sweep
            {
                self.go_without(slice);
            }
        }
        let lost = self.entries.iter().enumerate().filter(|(_, entry)| entry.is_lost);
        let shortfall = |(slice, entry): (usize, &Entry)| Shortfall {
            slice,
            unacked: entry.acked_before..FOR_EVER,
            forked: Vec::new(),
        };
        lost.map(shortfall).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each slice confirms an answer of so many sweeps ago, or does not call.
    fn play(register: &mut Register, sweeps: Sweeps, ages: [Option<Sweeps>; 4]) -> Vec<usize> {
        for _ in 0..sweeps {
            for (slice, age) in ages.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))) {
                let sweep = register.sweep.saturating_sub(age);
                register.hear(Call { slice, sweep, ..Call::default() });
            }
            register.sweep();
        }
        register.hear(Call::default()).unwrap().absent
    }

    const ON_TIME: Option<Sweeps> = Some(1);

    #[test]
    fn a_slice_whose_network_is_slow_is_absent_and_its_word_on_a_worker_does_not_count() {
        let mut register = Register::new(4);
        assert_eq!(play(&mut register, 10, [ON_TIME, ON_TIME, Some(5), ON_TIME]), [2]);
        for (slice, counts) in [(2, false), (3, true)] {
            let call = Call { slice, wards: [(7, State::Silent)].into(), ..Call::default() };
            assert_eq!(register.hear(call).unwrap().down.contains_key(&7), counts);
        }
        assert_eq!(play(&mut register, PROBATION - 1, [ON_TIME; 4]), [2]);
        assert!(play(&mut register, 1, [ON_TIME; 4]).is_empty());
    }

    #[test]
    fn a_call_that_was_overtaken_takes_back_no_failure() {
        let mut register = Register::new(4);
        for has_failed in [true, false] {
            register.hear(Call { slice: 2, has_failed, ..Call::default() });
        }
        assert_eq!(register.failed(), [2]);
    }

    #[test]
    fn if_most_seem_late_it_is_the_first_that_is_absent() {
        assert_eq!(play(&mut Register::new(4), 50, [ON_TIME, Some(9), Some(9), Some(9)]), [0]);
    }

    #[test]
    fn a_slice_is_lost_only_if_it_is_silent_when_the_others_wait_for_it() {
        let mut register = Register::new(4);
        assert!(play(&mut register, LOST_AFTER, [ON_TIME, None, None, None]).is_empty());
        assert!(register.give_up_on_the_silent().is_empty(), "they may be reading their worlds");
        play(&mut register, 1, [ON_TIME; 4]);
        assert_eq!(play(&mut register, 5 * LOST_AFTER, [ON_TIME, None, None, ON_TIME]), [1, 2]);
        play(&mut register, 1, [ON_TIME, ON_TIME, None, ON_TIME]);
        let lost = register.give_up_on_the_silent();
        assert_eq!(Vec::from_iter(lost.iter().map(|it| it.slice)), [2]);
        assert!(register.hear(Call { slice: 2, ..Call::default() }).unwrap().is_lost);
        assert_eq!(register.give_up_on_the_silent().len(), 1);
    }
}
