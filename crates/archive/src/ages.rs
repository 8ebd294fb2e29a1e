//! How old the cuts are at least, whatever a clock says. No IO happens here.
//!
//! Time that a leader saw pass on its monotonic clock is sure. The rest of what the wall clock shows is
//! made of *jumps*: a stop, a change of leader, or a clock that is wrong, which look alike. So the two
//! largest since a cut do not count towards its age.

use serde::{Deserialize, Serialize};

const JUMPS_DOUBTED: usize = 2;
/// Less is not worth a mark of its own.
const LEAST_JUMP_MS: u64 = 60_000;

/// Oldest first.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Ages(Vec<Mark>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Mark {
    /// The number of a round that had its cut by then.
    round: u64,
    at_ms: u64,
    /// The time that surely passed until the next mark.
    sure_ms: u64,
}

fn jumps_doubted() -> usize {
    fail::fail_point!("erasure.days_ahead", |_| 0);
    JUMPS_DOUBTED
}

impl Ages {
    pub fn last_round(&self) -> Option<u64> {
        self.0.last().map(|mark| mark.round)
    }

    /// `sure_ms` have passed since the last call.
    pub fn note(&mut self, round: u64, now_ms: u64, sure_ms: u64) {
        // A copy of the archive may lack the last cuts, and gives those numbers out again.
        self.0.retain(|mark| mark.round <= round);
        if let Some(last) = self.0.last_mut() {
            last.sure_ms += sure_ms;
            if last.round == round && now_ms.abs_diff(last.at_ms + last.sure_ms) < LEAST_JUMP_MS {
                return;
            }
        }
        self.0.push(Mark { round, at_ms: now_ms, sure_ms: 0 });
    }

    /// The last round that is at least so old. It forgets those before.
    pub fn last_as_old_as(&mut self, age_ms: u64) -> Option<u64> {
        let now_ms = self.0.last().map(|last| last.at_ms + last.sure_ms)?;
        let (mut next_ms, mut sure_ms, mut largest) = (now_ms, 0, Vec::new());
        let found = self.0.iter().rposition(|mark| {
            largest.push(next_ms.saturating_sub(mark.at_ms + mark.sure_ms));
            largest.sort_by(|a, b| b.cmp(a));
            largest.truncate(jumps_doubted());
            (next_ms, sure_ms) = (mark.at_ms, sure_ms + mark.sure_ms);
            sure_ms.max(now_ms.saturating_sub(mark.at_ms + largest.iter().sum::<u64>())) >= age_ms
        })?;
        self.0.drain(..found);
        Some(self.0[0].round)
    }

    /// How old the clock alone makes the first round after `expired`.
    pub fn shown_age_ms(&self, expired: Option<u64>, now_ms: u64) -> u64 {
        let first = self.0.iter().find(|mark| Some(mark.round) > expired);
        first.map_or(0, |mark| now_ms.saturating_sub(mark.at_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3600 * 1000;
    const DAY: i64 = 24 * HOUR;

    /// One round an hour for three days, with a day kept. Returns the last that has expired at each.
    fn expired(offset_at: impl Fn(i64) -> i64, sure_ms: i64) -> Vec<Option<u64>> {
        let mut ages = Ages::default();
        let pass = |hour: i64| {
            let now_ms = 20_000 * DAY + hour * HOUR + offset_at(hour);
            ages.note(hour as u64, now_ms as u64, sure_ms as u64);
            ages.last_as_old_as(DAY as u64)
        };
        (0..72).map(pass).collect()
    }

    #[test]
    fn a_wrong_clock_expires_nothing_early_and_stops_no_expiry_while_the_cluster_runs() {
        let due = Vec::from_iter((0..72_u64).map(|hour| hour.checked_sub(24)));
        let times: [fn(i64) -> bool; 4] =
            [|hour| hour < 30, |hour| hour >= 30, |hour| hour == 30, |hour| hour % 3 == 0];
        for offset in [0, DAY, -DAY, 3650 * DAY, -3650 * DAY] {
            for is_wrong in times {
                let offset_at = |hour| offset * i64::from(is_wrong(hour));
                assert_eq!(expired(offset_at, HOUR), due);
                assert!(expired(offset_at, 0).iter().zip(&due).all(|(found, due)| found <= due));
            }
        }
    }

    #[test]
    fn a_cluster_that_keeps_restarting_expires_all_the_same() {
        assert_eq!(expired(|_| 0, 0)[71], Some(71 - 24 - 2));
    }
}
