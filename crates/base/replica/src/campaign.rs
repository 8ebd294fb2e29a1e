//! When a replica campaigns, and when it grants a vote to another that does.
//!
//! openraft has one fixed lease for three things: a leader takes writes only within it, a follower votes
//! for nobody else, and campaigns only a whole timeout later. Slow machines need it long, and a failover
//! needs it short. So openraft's is [long](RAFTS_LEASE), its timer is off, and the rest is decided here.
//! No read or write rests on a lease. A campaign starts with a pre-vote, so an early one cannot depose a
//! live leader.

use std::{convert::Infallible, io, time::Duration};

use openraft::{
    async_runtime::WatchReceiver,
    raft::{TransferLeaderRequest, VoteRequest, VoteResponse},
};
use tokio::time::{Instant, sleep};

use crate::{
    pace::TICK,
    patience::MOST_PATIENCE,
    replica::Replica,
    types::{LogId, NOBODY, Raft, Types, Vote},
};

/// For this long after hearing from its leader, a follower votes for nobody else.
pub const LEASE: Duration = Duration::from_millis(350);
/// It outlasts any silence that a leader bears.
pub const RAFTS_LEASE: Duration = MOST_PATIENCE.saturating_add(Duration::from_secs(1));

/// Followers campaign one after another, this far apart. A split vote costs a whole election timeout.
const STAGGER: Duration = Duration::from_millis(50);
/// The other followers may have heard from the leader a little later.
const MARGIN: Duration = Duration::from_millis(20);
/// An election timeout is drawn from these shares of the replica's patience.
const TIMEOUTS: std::ops::Range<f32> = 0.45..1.0;

pub async fn campaign_without_a_leader(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    let draw = || (Instant::now(), rand::random_range(TIMEOUTS));
    let (mut vote, (mut since, mut timeout)) = (replica.storage.log.vote(), draw());
    let mut may_campaign = false;
    // The silence at which it last campaigned in its turn, or zero.
    let mut tried_at = Duration::ZERO;
    loop {
        let now = (replica.storage.log.vote(), replica.state().may_campaign() && !raft.is_leader());
        if now != (vote, may_campaign) {
            (vote, may_campaign, (since, timeout)) = (now.0, now.1, draw());
        }
        let patience = replica.patience();
        let watch = Watch::of(replica, raft).filter(|it| it.silence < 2 * patience);
        let wait = match &watch {
            Some(watch) => {
                tried_at = if watch.silence < tried_at { Duration::ZERO } else { tried_at };
                watch.next_turn(patience, tried_at).saturating_sub(watch.silence)
            }
            None => patience.mul_f32(timeout).saturating_sub(since.elapsed()),
        };
        if !may_campaign || wait > TICK {
            replica.pulse.ticks(1).await;
        } else if !wait.is_zero() {
            sleep(wait).await;
        } else {
            campaign(raft).await?;
            (tried_at, (since, timeout)) = (watch.map_or(Duration::ZERO, |it| it.silence), draw());
        }
    }
}

/// Does nothing on a leader, or on a replica that is no voter.
pub async fn campaign(raft: &Raft) -> io::Result<()> {
    let vote = raft.metrics().borrow_watched().vote;
    if vote.committed && !raft.is_leader() {
        // This is how a follower is told to forget openraft's lease.
        let ended = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NOBODY, None));
        ended.await.map_err(io::Error::other)?.ok();
    }
    raft.trigger().elect(true).await.map_err(io::Error::other)
}

/// Whether this replica has lately heard from its leader, or as the leader from its quorum.
fn is_led(replica: &Replica, raft: &Raft) -> bool {
    match raft.is_leader() {
        true => replica.quorums_silence(raft) < replica.patience(),
        false => replica.leaders_silence(raft).is_some_and(|silence| silence < LEASE),
    }
}

/// With all that Raft has been handed so far.
pub async fn vote_and_last_entry(raft: &Raft) -> io::Result<(Vote, Option<LogId>)> {
    let read = raft.with_raft_state(|state| (*state.vote_ref(), state.log_ids.last().copied()));
    read.await.map_err(io::Error::other)
}

/// Whether the candidate would be granted a vote. It changes nothing.
pub async fn pre_vote(
    replica: &Replica,
    raft: &Raft,
    request: &VoteRequest<Types>,
) -> io::Result<VoteResponse<Types>> {
    let (vote, last) = vote_and_last_entry(raft).await?;
    let is_granted = !is_led(replica, raft) && request.last_log_id >= last && request.vote >= vote;
    Ok(VoteResponse::new(vote, last, is_granted))
}

pub async fn vote(
    replica: &Replica,
    raft: &Raft,
    mut request: VoteRequest<Types>,
) -> io::Result<VoteResponse<Types>> {
    if !is_led(replica, raft) {
        // As if its leader had handed over, which ends openraft's lease.
        request.leadership_transfer_from = Some(vote_and_last_entry(raft).await?.0);
    }
    raft.vote(request).await.map_err(io::Error::other)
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

    /// The first silence after `tried_at` at which this follower may campaign.
    fn next_turn(&self, patience: Duration, tried_at: Duration) -> Duration {
        let stagger = STAGGER.mul_f64(patience.div_duration_f64(LEASE));
        let (first, round) = (patience + MARGIN + stagger * self.rank, stagger * self.followers);
        let late = tried_at.checked_sub(first);
        first + round * late.map_or(0, |late| late.div_duration_f64(round) as u32 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_followers_campaign_alternately() {
        let campaign_at = |patience, rank, tried_at_ms| {
            let watch = Watch { silence: Duration::ZERO, rank, followers: 2 };
            watch.next_turn(patience, Duration::from_millis(tried_at_ms)).as_millis()
        };
        assert_eq!([campaign_at(LEASE, 0, 0), campaign_at(LEASE, 1, 0)], [370, 420]);
        assert_eq!([campaign_at(LEASE, 0, 371), campaign_at(LEASE, 1, 421)], [470, 520]);
        assert_eq!([campaign_at(2 * LEASE, 0, 0), campaign_at(2 * LEASE, 1, 0)], [720, 820]);
    }
}
