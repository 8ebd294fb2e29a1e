//! Time as the simulator counts it.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

/// Microseconds, since the Unix epoch unless said otherwise.
pub type Micros = u64;

/// Never goes back. Slices on different machines agree as well as their wall clocks do; only
/// latencies depend on that, never a check.
pub fn now() -> Micros {
    static ORIGIN: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    (ORIGIN.1 + ORIGIN.0.elapsed()).as_micros() as Micros
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

pub fn until(moment: Micros) -> Duration {
    Duration::from_micros(moment.saturating_sub(now()))
}
