//! When the next ask leaves a busy line. A small machine pays for packets, not for their size.
//!
//! Behind relays, asks climb the tree in one *wave* for each round of the log. Its packet down
//! is the signal: workers ask at once, and each level above waits just long enough for the one
//! below. With a timer at each level, an ask would wait half a period at every hop.

use std::time::{Duration, Instant};

pub const GATHER: Duration = Duration::from_millis(4);
/// With several cores, packets matter less than the wait.
pub const BRIEF_GATHER: Duration = Duration::from_millis(1);
/// A round trip, and some time for a busy machine to notice.
const CLIMB: Duration = Duration::from_millis(4);
/// An ask waits no longer for a round that is slow, or that nobody else has begun.
const LONGEST_WAVE: Duration = Duration::from_millis(24);

#[derive(Clone, Copy)]
pub enum Pace {
    AtOnce,
    Timer(Duration),
    Wave {
        /// How many levels of readers are below this node.
        height: u8,
        /// When the first packet since its last ask came down.
        signal: Option<Instant>,
    },
}

impl Pace {
    /// After an ask of no more callers than this, the next need only wait for its answer.
    pub fn few_callers(self) -> usize {
        if matches!(self, Self::Wave { .. }) { 1 } else { 3 }
    }

    pub fn next_after(self, last_sent: Instant) -> Instant {
        match self {
            Self::AtOnce => last_sent,
            Self::Timer(gather) => last_sent + gather,
            Self::Wave { height, signal } => {
                let climbed = signal.map(|down| down + CLIMB * height.into());
                climbed.unwrap_or(last_sent + LONGEST_WAVE)
            }
        }
    }
}
