//! How much work may wait, wherever it waits. No IO and no clock.
//!
//! A backlog may be long enough for a burst or a failover. Once even more has come, this is overload, and
//! it is kept short, so that what is admitted is quick again.

use std::time::Duration;

use tokio::time::Instant;

const USUAL: Duration = Duration::from_millis(1200);
const SHORT: Duration = Duration::from_millis(200);
/// It stays short until nothing was refused for this long.
const SHORT_FOR: Duration = Duration::from_secs(3);
/// The usual backlog drains in this time on a node that is otherwise 60% busy. One that lasts longer is no burst.
pub const LONGEST_BURST: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub struct Backlog {
    refused_at: Option<Instant>,
}

impl Backlog {
    pub fn note_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    pub(crate) fn has_refused_within(self, time: Duration, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + time)
    }

    pub fn is_overloaded(self, now: Instant) -> bool {
        self.has_refused_within(SHORT_FOR, now)
    }

    /// A newcomer that would wait longer is refused.
    pub fn longest_wait(self, now: Instant) -> Duration {
        if self.is_overloaded(now) { SHORT } else { USUAL }
    }
}
