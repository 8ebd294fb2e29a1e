//! For how long a node that was slow is given no work. It has no IO and no clock.

use std::time::{Duration, Instant};

use crate::Reading;

const FIRST: Duration = Duration::from_secs(5);
/// It doubles if the node is slow again this soon after a rest, as when the load comes with the work.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
const LONGEST: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Rest {
    length: Duration,
    until: Option<Instant>,
}

impl Rest {
    /// Keeps [`Reading::worst`] in one node's reading, each time that the rest of that has changed.
    pub fn judge(&mut self, reading: &mut Reading, now: Instant) {
        if reading.is_slow() {
            if !reading.is_resting() {
                let is_relapse = self.until.is_some_and(|until| now < until + RELAPSE_WITHIN);
                self.length = if is_relapse { LONGEST.min(2 * self.length) } else { FIRST };
            }
            reading.worst = reading.worst.max(reading.wait());
            self.until = Some(now + self.length);
        } else if self.until.is_some_and(|until| until <= now) {
            reading.worst = Duration::ZERO;
        }
    }
}
