//! The commands that wait for one owner's turn, and which of them are refused. No IO and no clock.
//!
//! The partition's gate sees only each owner's next command, so that a busy room holds back no other.
//! A flood of a few rooms therefore passes it, and must be refused here, by the same rule.

use std::{collections::VecDeque, time::Duration};

use halyard_budget::{Backlog, LONGEST_BURST, Throughput};
use tokio::time::Instant;

/// A line is full when its first command has waited for [too long](Backlog), and so many are waiting.
const USUALLY_WAITING: usize = 64;
/// The same in an overload.
const FEW_WAITING: usize = 16;
/// A longer line is also full if it would take that time at its recent pace. So is any in an overload.
const LARGEST_BURST: usize = 256;

pub struct Line<T> {
    waiting: VecDeque<Waiter<T>>,
    backlog: Backlog,
    /// For each command, going by the last that had many before it.
    pace: Duration,
    /// Once it has been long: the last few turns, of which one slow command does not count, and when the last began.
    turns: Option<Box<(Throughput, Instant)>>,
}

struct Waiter<T> {
    command: T,
    came: Instant,
    found_waiting: usize,
    may_be_refused: bool,
    /// Only for one that joined a long line. A few may wait behind a slow command for as long as it takes.
    deadline: Option<Instant>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            backlog: Backlog::default(),
            pace: Duration::ZERO,
            turns: None,
        }
    }
}

impl<T> Line<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.backlog.is_overloaded(now)
    }

    /// Gives the command back if it is refused. One without a deadline never is.
    pub fn push(&mut self, now: Instant, command: T, deadline: Option<Instant>) -> Result<(), T> {
        let (is_overload, found_waiting) = (self.is_overloaded(now), self.waiting.len());
        let time = self.backlog.longest_wait(now);
        let least = if is_overload { FEW_WAITING } else { USUALLY_WAITING };
        let may_be_refused = deadline.is_some();
        let deadline = deadline.filter(|_| found_waiting >= least);
        // Commands come in batches, and all of one may find the first of the line still young.
        let is_too_long = || {
            (is_overload || found_waiting >= LARGEST_BURST)
                && self.pace * found_waiting as u32 >= time
        };
        if deadline.is_some() && (now >= self.waiting[0].came + time || is_too_long()) {
            self.backlog.note_refusal(now);
            return Err(command);
        }
        self.waiting.push_back(Waiter {
            command,
            came: now,
            found_waiting,
            may_be_refused,
            deadline,
        });
        Ok(())
    }

    /// The next command. Those before it whose deadlines have passed are refused, but never the last of all.
    pub fn pop(&mut self, now: Instant, mut refuse: impl FnMut(T)) -> Option<T> {
        self.shorten(now, &mut refuse);
        loop {
            let Waiter { command, came, found_waiting, deadline, .. } = self.waiting.pop_front()?;
            if self.is_empty() || deadline.is_none_or(|deadline| now < deadline) {
                if found_waiting >= FEW_WAITING / 2 {
                    self.pace = (now - came) / found_waiting as u32;
                }
                return Some(command);
            }
            self.backlog.note_refusal(now);
            refuse(command);
        }
    }

    /// A flood's first commands came before anything was known, and passed for a burst. Once the line
    /// refuses newcomers, so it does those of them whose turn is too far off.
    fn shorten(&mut self, now: Instant, refuse: &mut impl FnMut(T)) {
        if self.waiting.len() <= FEW_WAITING {
            self.turns = None;
            return;
        }
        let (turns, began) =
            &mut **self.turns.get_or_insert_with(|| Box::new((Throughput::default(), now)));
        turns.note(1, now - std::mem::replace(began, now));
        while self.backlog.is_overloaded(now) && self.waiting.len() > FEW_WAITING {
            let ahead = turns.time_for(self.waiting.len() as f64);
            let is_long = ahead > self.backlog.longest_wait(now);
            let is_too_late = |last: &mut Waiter<T>| {
                is_long && last.may_be_refused && now + ahead > last.came + LONGEST_BURST
            };
            let Some(last) = self.waiting.pop_back_if(is_too_late) else { return };
            refuse(last.command);
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_budget::LONGEST_WAIT;

    use super::*;

    const COMMAND_MS: u64 = 10;

    /// For each command, when it came and how long it waited, in milliseconds.
    #[derive(Default)]
    struct Outcomes {
        served: Vec<(u64, u64)>,
        refused: Vec<(u64, u64)>,
    }

    /// `arrivals` is told the time, and how many commands are unanswered.
    fn play(seconds: u64, mut arrivals: impl FnMut(u64, usize) -> usize) -> Outcomes {
        let (start, mut line, mut all) = (Instant::now(), Line::default(), Outcomes::default());
        for ms in 0..seconds * 1000 {
            let now = start + Duration::from_millis(ms);
            for _ in 0..arrivals(ms, line.waiting.len()) {
                let refused = line.push(now, ms, Some(now + LONGEST_WAIT)).err();
                all.refused.extend(refused.map(|came| (came, 0)));
            }
            if ms % COMMAND_MS == 0 {
                let next = line.pop(now, |came| all.refused.push((came, ms - came)));
                all.served.extend(next.map(|came| (came, ms - came)));
            }
        }
        all
    }

    fn slowest(outcomes: &[(u64, u64)], from_ms: u64) -> u64 {
        outcomes.iter().filter(|it| it.0 >= from_ms).map(|it| it.1).max().unwrap_or(0)
    }

    #[test]
    fn three_times_a_rooms_capacity_is_refused_at_once_and_the_room_never_idles() {
        let all = play(30, |ms, _| if ms % COMMAND_MS == 0 { 3 } else { 0 });
        assert_eq!((all.served.len(), slowest(&all.refused, 0)), (3000, 0));
        assert!(slowest(&all.served, 0) < 4000 && slowest(&all.served, 2000) < 300);
    }

    #[test]
    fn senders_who_keep_hundreds_under_way_are_refused_and_not_queued() {
        let all = play(30, |_, unanswered| usize::from(unanswered < 250));
        assert_eq!(all.served.len(), 3000);
        assert!(slowest(&all.served, 2000) < 300 && all.refused.len() > 3000);
    }

    #[test]
    fn a_flood_that_comes_in_batches_is_kept_as_short() {
        let all = play(30, |ms, _| if ms % 150 == 0 { 200 } else { 0 });
        assert!(all.served.len() > 2900 && slowest(&all.served, 3000) <= 220);
    }

    #[test]
    fn a_flood_that_begins_as_a_burst_is_cut_short_once_it_goes_on() {
        let all = play(30, |ms, _| if ms == 0 { 2000 } else { usize::from(ms % 5 == 0) });
        assert_eq!(all.served.len(), 3000);
        assert!(slowest(&all.served, 0) < 3500 && slowest(&all.refused, 0) < 1500);
    }

    #[test]
    fn a_short_line_that_refuses_is_cut_if_its_commands_are_slow_but_not_after_one_that_was() {
        for (later_ms, is_cut) in [(200, true), (1, false)] {
            let (start, mut line, mut refused) = (Instant::now(), Line::default(), 0);
            let at = |ms| start + Duration::from_millis(ms);
            (0..64).for_each(|_| line.push(start, (), Some(start + LONGEST_WAIT)).unwrap());
            line.pop(start, |()| refused += 1);
            let pushed = [(); 2].map(|()| line.push(at(4000), (), Some(at(9000))).is_ok());
            assert_eq!(pushed, [true, false]);
            (0..64).for_each(|nth| _ = line.pop(at(4000 + later_ms * nth), |()| refused += 1));
            assert_eq!(refused > 0, is_cut, "{refused}");
        }
    }

    #[test]
    fn a_burst_is_served_until_its_deadline() {
        let all = play(30, |ms, _| if ms == 0 { 2000 } else { 0 });
        assert_eq!((all.served.len(), all.refused.len()), (501, 1499));
        assert_eq!([slowest(&all.served, 0), slowest(&all.refused, 0)], [5000; 2]);
    }

    #[test]
    fn a_few_wait_behind_a_slow_command_and_so_does_the_stores_own_work() {
        let (start, mut line) = (Instant::now(), Line::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut push = |nth, may_be_refused: bool| {
            line.push(at(nth), nth, may_be_refused.then_some(at(nth) + LONGEST_WAIT)).is_ok()
        };
        assert!((0..64).all(|nth| push(nth, true)));
        assert!(!push(64, true) && push(64, false));
        let served = std::iter::from_fn(|| line.pop(at(100), |nth| panic!("{nth} is refused")));
        assert!(served.eq(0..=64));
    }
}
