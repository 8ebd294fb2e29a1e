//! What a reading keeps of the time before it. It has no IO and no clock.

use std::time::{Duration, Instant};

use crate::Reading;

/// A node that was slow is given no work until it has been well for so long.
const FIRST_REST: Duration = Duration::from_secs(5);
/// It doubles if the node is slow again this soon after a rest, as when the load comes with the work.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(40);
/// A reading shows slowness after about 0.4 s, so this makes it a second.
const PASSES_WITHIN: Duration = Duration::from_millis(600);
/// A wait that users notice is worth no further patience.
const BADLY_LATE: Duration = Duration::from_millis(200);
const LATELY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Memory {
    rest: Duration,
    rests_until: Option<Instant>,
    updated: Option<Instant>,
    slow_since: Option<Instant>,
}

impl Memory {
    /// Keeps `busy_lately`, `worst` and `is_passing` in one node's reading. Call it when the other parts have changed.
    pub fn update(&mut self, reading: &mut Reading, now: Instant) {
        let gap = self.updated.replace(now).map_or(LATELY, |then| LATELY.min(now - then));
        reading.busy_lately += (reading.busy - reading.busy_lately) * gap.div_duration_f32(LATELY);
        self.slow_since = reading.is_slow().then(|| self.slow_since.unwrap_or(now));
        reading.is_passing = reading.wait() < BADLY_LATE
            && self.slow_since.is_some_and(|since| now < since + PASSES_WITHIN);
        if reading.is_slow() {
            if !reading.is_resting() {
                let is_relapse = self.rests_until.is_some_and(|until| now < until + RELAPSE_WITHIN);
                self.rest = if is_relapse { LONGEST_REST.min(2 * self.rest) } else { FIRST_REST };
            }
            reading.worst = reading.worst.max(reading.wait());
            self.rests_until = Some(now + self.rest);
        } else if self.rests_until.is_some_and(|until| until <= now) {
            reading.worst = Duration::ZERO;
        }
    }
}
