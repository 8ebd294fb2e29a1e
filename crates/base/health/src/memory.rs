//! What a reading keeps of the time before it. It has no IO and no clock.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Memory {
    rest: Duration,
    well_for: Duration,
    #[serde(skip)]
    updated: Option<Instant>,
    #[serde(skip)]
    slow_since: Option<Instant>,
}

impl Memory {
    /// Keeps `busy_lately`, `worst` and `is_passing` in one node's reading. Call it when the other parts have changed.
    pub fn update(&mut self, reading: &mut Reading, now: Instant) {
        let elapsed = self.updated.replace(now).map(|then| now - then);
        self.well_for += elapsed.unwrap_or_default();
        let gap = elapsed.unwrap_or(LATELY).min(LATELY);
        reading.busy_lately += (reading.busy - reading.busy_lately) * gap.div_duration_f32(LATELY);
        self.slow_since = reading.is_slow().then(|| self.slow_since.unwrap_or(now));
        reading.is_passing = reading.wait() < BADLY_LATE
            && self.slow_since.is_some_and(|since| now < since + PASSES_WITHIN);
        if reading.is_slow() {
            if !reading.is_resting() {
                let is_relapse = self.is_watchful();
                self.rest = if is_relapse { LONGEST_REST.min(2 * self.rest) } else { FIRST_REST };
            }
            reading.worst = reading.worst.max(reading.wait());
            self.well_for = Duration::ZERO;
        } else if self.well_for >= self.rest {
            reading.worst = Duration::ZERO;
        }
    }

    /// Whether the node rests, or slowness would still be a relapse.
    pub fn is_watchful(&self) -> bool {
        !self.rest.is_zero() && self.well_for < self.rest + RELAPSE_WITHIN
    }
}
