//! When a leader begins on the commands that have come since its last entry. There is no clock here.
//!
//! After each sleep the processor's caches are cold, and a lone command then takes many times as long
//! as one in a row of others. No command leaves before the beat anyway. So in a busy cluster they
//! stay in the inbox, and are decided in one *burst* that ends just before it.

use std::time::Duration;

use halyard_schedule::Beats;
use tokio::time::Instant;

/// A timer may be late by a millisecond, and a command that needs a thread of its own gets the rest.
const MARGIN: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Burst {
    pub begins: Instant,
    pub beat: Instant,
}

#[derive(Default)]
pub struct Bursts {
    /// Commands wait for it.
    pub next: Option<Burst>,
    /// On deciding, since the last entry.
    spent: Duration,
    /// The most that was lately spent between two entries.
    expected: Duration,
}

impl Bursts {
    pub fn note_work(&mut self, took: Duration) {
        self.spent += took;
    }

    /// An entry has just left. A leader that needs over half of each period has warm caches already.
    pub fn plan(&mut self, beats: Option<Beats>) {
        self.expected = std::mem::take(&mut self.spent).max(self.expected * 7 / 8);
        let lead = self.expected + MARGIN;
        let beat = beats.filter(|it| 2 * lead <= it.period).map(|it| Instant::from(it.next));
        self.next = beat.map(|beat| Burst { begins: beat - lead, beat });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_begins_early_enough_for_the_busiest_recent_beat_and_only_in_a_busy_cluster() {
        let (mut bursts, next) = (Bursts::default(), Instant::now() + Duration::from_secs(1));
        let mut lead_ms = |spent_ms, period_ms: Option<u64>| {
            bursts.note_work(Duration::from_millis(spent_ms));
            let beats = |ms| Beats { next: next.into_std(), period: Duration::from_millis(ms) };
            bursts.plan(period_ms.map(beats));
            bursts.next.map(|burst| (burst.beat - burst.begins).as_millis())
        };
        assert_eq!([lead_ms(1, None), lead_ms(1, Some(4))], [None, None]);
        let leads = [1, 8, 0, 0, 9].map(|spent_ms| lead_ms(spent_ms, Some(20)));
        assert_eq!(leads, [Some(3), Some(10), Some(9), Some(8), None]);
    }
}
