//! When a node's calls leave for the log, in a cluster with relays.
//!
//! The time of a relay or the log's leader goes on packets, not on the calls in them. So a busy
//! node answers each packet of the feed with one, which holds its appends, its fences and its next
//! request for the feed. The log's leader thereby sets the pace for all.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::Gap;

/// About a round trip. A relay waits this much longer than those below it, so that their calls
/// can go on with its own.
const WAIT_PER_LEVEL: Duration = Duration::from_millis(2);
/// More would not be over before the log's next round.
const LEVELS_THAT_WAIT: u32 = 2;
/// In case the feed brings nothing.
const LONGEST_GAP: Duration = Duration::from_millis(12);

#[derive(Clone, Default)]
pub struct Cadence(Arc<Notify>);

impl Cadence {
    /// A lone caller's batch need only return, so that a quiet cluster waits for nothing.
    pub fn gap_after(&self, callers: usize) -> Gap {
        Gap::until(timeout(LONGEST_GAP, self.0.clone().notified_owned())).binding_if(callers > 1)
    }

    /// Returns when a feed that has just had a reply should ask again. The top relays have depth 0.
    pub async fn after_feed(&self, relay_depth: Option<u32>) {
        if let Some(depth @ ..LEVELS_THAT_WAIT) = relay_depth {
            sleep(WAIT_PER_LEVEL * (LEVELS_THAT_WAIT - depth)).await;
        }
        self.0.notify_waiters();
    }
}
