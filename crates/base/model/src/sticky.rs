//! [Sticky events]: messages that every joined member is sent for a while, whatever their timeline has.
//!
//! [Sticky events]: https://spec.matrix.org/v1.20/client-server-api/#sticky-events

use serde::{Deserialize, Serialize};

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sticky {
    /// As its sender asked.
    pub duration_ms: u64,
    pub until_ts: u64,
}

impl Sticky {
    /// Of an event's field and of a section in `/sync`: the spec's, and MSC4354's, which today's
    /// clients and servers use. Both are written, and either is read.
    pub const NAMES: [&str; 2] = ["sticky", "msc4354_sticky"];
    pub const LONGEST_MS: u64 = 3_600_000;
    /// Of all that one room has at a time.
    pub const ROOM_BYTES: usize = 4 << 20;

    pub fn new(duration_ms: u64, origin_server_ts: u64, received_ts: u64) -> Self {
        let until_ts = origin_server_ts.min(received_ts) + duration_ms.min(Self::LONGEST_MS);
        Self { duration_ms, until_ts }
    }

    /// `None` once it has expired.
    pub fn remaining_ms(self, now_ts: u64) -> Option<u64> {
        self.until_ts.checked_sub(now_ts).filter(|left| *left > 0)
    }
}
