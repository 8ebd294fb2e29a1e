//! The wall clock, which other servers and stored rows go by. It can go back.

mod jumps;

use std::{sync::RwLock, time::Instant};

pub use jumps::{jumped_ahead_since_ms, watch_for_jumps};
use ruma::MilliSecondsSinceUnixEpoch;

/// What most of the cluster's clocks showed at a moment, while ours is far from that.
static OUTVOTED_BY: RwLock<Option<(Instant, u64)>> = RwLock::new(None);

/// Since the Unix epoch.
pub fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

pub fn note_outvoted(by_ms: Option<u64>) {
    *OUTVOTED_BY.write().expect("nobody panics with it") = by_ms.map(|it| (Instant::now(), it));
}

/// For whatever other servers see or judge: our clock, unless it is outvoted.
pub fn agreed_ms() -> u64 {
    event_time_ms(now_ms())
}

/// The date for an event that is made when our own clock shows `now_ms`.
pub fn event_time_ms(now_ms: u64) -> u64 {
    let outvoted = *OUTVOTED_BY.read().expect("nobody panics with it");
    outvoted.map_or(now_ms, |(at, then_ms)| then_ms + at.elapsed().as_millis() as u64)
}
