//! Has a follower campaign as soon as its leader's lease has run out.
//!
//! openraft waits out a whole election timeout on top of the lease, although the leader takes no
//! writes by then. A campaign starts with a pre-vote, so an early one cannot depose a live leader.

use std::{convert::Infallible, io, time::Duration};

use openraft::{Instant, async_runtime::WatchReceiver};
use tokio::time::sleep;

use crate::types::Raft;

/// For this long after hearing from its leader, a follower votes for nobody else.
pub const LEASE: Duration = Duration::from_millis(350);

pub async fn campaign_when_leader_is_silent(raft: &Raft) -> io::Result<Infallible> {
    loop {
        let contact = raft.metrics().borrow_watched().last_leader_contact;
        let silence = contact.map_or(Duration::ZERO, |contact| contact.elapsed());
        // After that, openraft's own slower retries leave each round time to finish.
        if (LEASE..2 * LEASE).contains(&silence) {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
        // The other follower's lease may end a heartbeat later, and the two should not collide.
        let spread = Duration::from_millis(rand::random_range(20..90));
        sleep(LEASE.saturating_sub(silence) + spread).await;
    }
}
