//! One time for all workers, whatever their machines' clocks do.
//!
//! It starts from the wall clock and then never goes back. Each message carries it, and whoever is behind
//! jumps ahead. So all workers soon agree to within the time that a message takes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::time::Instant;

pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

pub struct Clock {
    start: Instant,
    at_start: AtomicU64,
}

impl Clock {
    pub fn new() -> Self {
        Self { start: Instant::now(), at_start: (halyard_model::agreed_ms() * 1000).into() }
    }

    pub fn now(&self) -> Micros {
        self.at_start.load(Relaxed) + self.elapsed()
    }

    pub fn hear(&self, now: Micros) {
        self.at_start.fetch_max(now.saturating_sub(self.elapsed()), Relaxed);
    }

    fn elapsed(&self) -> Micros {
        self.start.elapsed().as_micros() as u64
    }
}
