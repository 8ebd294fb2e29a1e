//! The wall clock, which other servers and stored rows go by. It can go back.

use ruma::MilliSecondsSinceUnixEpoch;

/// Since the Unix epoch.
pub fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
