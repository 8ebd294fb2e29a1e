//! A time that the replicas of a cluster share, so that their beats and ticks fall together.
//!
//! Machines' own clocks can differ by more than a beat. So each append carries its sender's time,
//! and a node that is behind moves up to it. Nothing but cost depends on this.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

pub struct Clock {
    started: Instant,
    /// What it read then, with every later correction.
    started_micros: AtomicU64,
}

impl Default for Clock {
    fn default() -> Self {
        Self::reading(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
    }
}

impl Clock {
    fn reading(micros: u64) -> Self {
        Self { started: Instant::now(), started_micros: micros.into() }
    }

    pub fn micros(&self) -> u64 {
        self.started_micros.load(Relaxed).saturating_add(self.micros_since_start())
    }

    /// A reading is old by the time that it arrives, so clocks never push each other onwards.
    pub fn hear(&self, micros: u64) {
        self.started_micros.fetch_max(micros.saturating_sub(self.micros_since_start()), Relaxed);
    }

    pub fn next_multiple(&self, period: Duration) -> Instant {
        let into_period = self.micros() % period.as_micros() as u64;
        Instant::now() + (period - Duration::from_micros(into_period))
    }

    fn micros_since_start(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn clocks_that_hear_each_other_beat_together_and_no_faster() {
        const BEAT: Duration = Duration::from_millis(16);
        let (behind, ahead) = (Clock::reading(1_000), Clock::reading(71_000));
        for _ in 0..100 {
            let (early, late) = (behind.micros(), ahead.micros());
            tokio::time::advance(Duration::from_millis(1)).await;
            behind.hear(late);
            ahead.hear(early);
        }
        assert_eq!(ahead.micros(), 171_000);
        assert_eq!(
            behind.next_multiple(BEAT) - ahead.next_multiple(BEAT),
            Duration::from_millis(1)
        );
    }
}
