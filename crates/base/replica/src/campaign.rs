//! Has a follower campaign as soon as its leader's lease has run out.
//!
//! openraft waits out a whole election timeout on top of the lease, although the leader takes no
//! writes by then. A campaign starts with a pre-vote, so an early one cannot depose a live leader.

use std::{convert::Infallible, io, sync::atomic::Ordering::Relaxed, time::Duration};

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::{pace::TICK, replica::Replica, types::Raft};

/// For this long after hearing from its leader, a follower votes for nobody else.
pub const LEASE: Duration = Duration::from_millis(350);

/// Followers campaign one after another, this far apart. A split vote costs a whole election timeout.
const STAGGER: Duration = Duration::from_millis(50);
/// The other followers may have heard from the leader a little later.
const FIRST_CAMPAIGN: Duration = Duration::from_millis(370);

pub async fn campaign_when_leader_is_silent(
    replica: &Replica,
    raft: &Raft,
) -> io::Result<Infallible> {
    loop {
        let Some(watch) = Watch::of(replica, raft).filter(|watch| watch.until_campaign() <= TICK)
        else {
            replica.pulse.ticks(1).await;
            continue;
        };
        let wait = watch.until_campaign();
        sleep(wait).await;
        // Later on, openraft's own slower retries leave each round time to finish.
        let is_due = |now: Watch| (watch.silence + wait..2 * LEASE).contains(&now.silence);
        if Watch::of(replica, raft).is_some_and(is_due) && replica.may_campaign.load(Relaxed) {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

/// What a voter that follows a leader knows.
struct Watch {
    silence: Duration,
    /// Its place among the `followers`.
    rank: u32,
    followers: u32,
}

impl Watch {
    fn of(replica: &Replica, raft: &Raft) -> Option<Self> {
        let silence = replica.leaders_silence(raft)?;
        let metrics = raft.metrics();
        let now = metrics.borrow_watched();
        let followers =
            || now.membership_config.voter_ids().filter(|id| Some(*id) != now.current_leader);
        Some(Self {
            silence,
            rank: followers().position(|id| id == now.id)? as u32,
            followers: followers().count() as u32,
        })
    }

    /// How long until this follower may next campaign, if the leader stays silent.
    fn until_campaign(&self) -> Duration {
        let (first, round) = (FIRST_CAMPAIGN + STAGGER * self.rank, STAGGER * self.followers);
        let rounds_begun = self
            .silence
            .checked_sub(first)
            .map_or(0, |late| late.div_duration_f32(round) as u32 + 1);
        (first + round * rounds_begun).saturating_sub(self.silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_followers_campaign_alternately() {
        let campaign_at = |rank, silence_ms| {
            let silence = Duration::from_millis(silence_ms);
            (silence + Watch { silence, rank, followers: 2 }.until_campaign()).as_millis()
        };
        assert_eq!([campaign_at(0, 30), campaign_at(1, 30)], [370, 420]);
        assert_eq!([campaign_at(0, 371), campaign_at(1, 421)], [470, 520]);
    }
}
