//! The seven promises as checks on what a device receives. No IO happens here.
//!
//! Tokens are opaque, so a response cannot be tied to a point in the server's log. It can be tied
//! to a *window*: it must hold every change acknowledged before its request left, and none that
//! was sent after it arrived. Writers note both moments in a record, and a response is judged
//! against that record. Each promise has a `check_…` function of its name wherever it applies.

mod follower;
mod history;
mod room;
mod signals;
mod stream;
#[cfg(test)]
mod tests;

use std::fmt;

pub use follower::{Carries, FILTERED_TYPE, Findings, Follower, Gaps, Role, RoomRecord};
pub use history::{Commit, Fact, History, Shown};
use serde::{Deserialize, Serialize};
pub use signals::{GUEST_PREFIX, SignalKind, TYPING_TIMEOUT_MS, is_guest};
pub use stream::Stream;

use crate::clock::Micros;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    Exact,
    Fresh,
    Monotonic,
    Prompt,
    Ordered,
    Private,
}

impl Promise {
    pub const ALL: [Self; 7] = [
        Self::Durable,
        Self::Exact,
        Self::Fresh,
        Self::Monotonic,
        Self::Prompt,
        Self::Ordered,
        Self::Private,
    ];

    pub fn broken(self, detail: impl fmt::Display) -> Violation {
        Violation { promise: self, detail: detail.to_string() }
    }

    fn require(self, holds: bool, detail: impl FnOnce() -> String) -> Verdict {
        if holds { Ok(()) } else { Err(self.broken(detail())) }
    }
}

#[derive(Debug, Clone)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Violation {
    pub fn at(self, place: impl fmt::Display) -> Self {
        self.promise.broken(format_args!("{place}: {}", self.detail))
    }
}

pub type Verdict = Result<(), Violation>;

/// When a response was asked for and received.
#[derive(Debug, Clone, Copy)]
pub struct Timing {
    /// The first attempt. Refusals such as 503 since then count against the server.
    pub first_asked: Micros,
    /// The attempt that was answered.
    pub asked: Micros,
    pub head: Micros,
    pub end: Micros,
    /// The device's sync shard was down: a connection broke, or was cut from a silent worker.
    pub interrupted: bool,
    pub prompt_limit: Micros,
}

impl Timing {
    /// A change acknowledged before this moment should have ended the poll sooner.
    fn overdue_before(&self) -> Option<Micros> {
        let moment = self.head.saturating_sub(self.prompt_limit);
        (!self.interrupted && self.first_asked < moment).then_some(moment)
    }

    /// For a change that the device did not hold when it asked.
    fn check_prompt(&self, acked: Micros, what: impl FnOnce() -> String) -> Verdict {
        Promise::Prompt.require(self.overdue_before().is_none_or(|moment| acked >= moment), || {
            let waited_ms = (self.head - acked.max(self.first_asked)) / 1000;
            format!("the poll stayed blocked for {waited_ms} ms after {}", what())
        })
    }

    /// For a change that the device still does not hold.
    fn check_fresh(&self, acked: Micros, what: impl FnOnce() -> String) -> Verdict {
        Promise::Fresh.require(acked >= self.asked, || {
            let age_ms = (self.asked - acked) / 1000;
            format!("{} is missing, though acknowledged {age_ms} ms before the request", what())
        })
    }
}
