//! Quiet groups: one call between two nodes stands in for the heartbeats of all their idle groups.
//!
//! A partition becomes *quiet* once all its replicas have long held the same entries. Its leader then
//! names it in each tick's [`RollCall`], and Raft sends nothing. Both ends count that as a heartbeat,
//! so a dead leader is replaced as soon as ever. Raft's own lease runs out meanwhile, and the next
//! write waits one round trip to [renew](renew_lease) it.
//!
//! # Invariants
//!
//! - A roll call only puts elections off. No write or read rests on one.
//! - It counts only under the vote that it named, and until Raft itself is heard again.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use halyard_wire::Network;
use openraft::{Instant as _, RaftMetrics, ReadPolicy, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use crate::{
    campaign::LEASE,
    leading::is_settled,
    net::{RollCall, SILENCE, StillLeads, To},
    replica::Replica,
    types::{GroupId, LogId, Raft, ReplicaId, Types, Vote},
};

const IDLE_TICKS: u32 = 30;

type Metrics = RaftMetrics<Types>;

/// What roll calls have shown one replica.
#[derive(Default)]
pub struct Quiet {
    vote: Option<Vote>,
    /// On a follower: when the last came.
    called: Option<Instant>,
    /// On the leader: when the last one left that each follower answered.
    answered: BTreeMap<ReplicaId, Instant>,
    idle_ticks: u32,
}

impl Quiet {
    pub fn note_call(&mut self, vote: Vote) {
        self.under(vote).called = Some(Instant::now());
    }

    fn under(&mut self, vote: Vote) -> &mut Self {
        if self.vote.replace(vote) != Some(vote) {
            (self.called, self.answered) = Default::default();
        }
        self
    }

    pub fn since_answer(&self, raft: &Metrics, follower: &ReplicaId) -> Option<Duration> {
        self.answered.get(follower).filter(|_| self.vote == Some(raft.vote)).map(Instant::elapsed)
    }

    /// How long ago a follower heard its leader, or the leader a quorum, if that was by a roll call.
    pub fn silence(&self, raft: &Metrics) -> Option<Duration> {
        self.vote.filter(|vote| *vote == raft.vote)?;
        let mut answers = Vec::from_iter(self.answered.values().map(Instant::elapsed));
        answers.sort();
        let needed = raft.membership_config.voter_ids().count() / 2;
        let silence = self.called.map(|at| at.elapsed());
        let silence = silence.or_else(|| answers.get(needed.checked_sub(1)?).copied())?;
        let by_raft = match self.called {
            Some(_) => raft.last_leader_contact.map(|at| at.elapsed()),
            None => raft.last_quorum_acked.map(|at| at.elapsed()),
        };
        by_raft.is_none_or(|by_raft| silence < by_raft).then_some(silence)
    }
}

/// One follower's part in a roll call.
pub struct Listed {
    address: String,
    claim: StillLeads,
    leader: Arc<Mutex<Quiet>>,
}

/// Each tick adds one for each follower, and all are taken at once.
pub type Roll = mpsc::UnboundedSender<Listed>;

pub fn call_rolls(network: &Network) -> Roll {
    let ((roll, mut listed), calling) = (mpsc::unbounded_channel::<Listed>(), network.clone());
    network.spawn(async move {
        while let Some(first) = listed.recv().await {
            // The other groups were woken by the same tick.
            tokio::task::yield_now().await;
            let mut by_node = BTreeMap::<_, Vec<_>>::new();
            for one in std::iter::successors(Some(first), |_| listed.try_recv().ok()) {
                by_node.entry(one.address).or_default().push((one.claim, one.leader));
            }
            for (address, groups) in by_node {
                calling.spawn(call_roll(calling.clone(), address, groups));
            }
        }
    });
    roll
}

async fn call_roll(
    network: Network,
    address: String,
    groups: Vec<(StillLeads, Arc<Mutex<Quiet>>)>,
) {
    let (call, left) = (RollCall(groups.iter().map(|(claim, _)| *claim).collect()), Instant::now());
    let Ok(Ok(agreed)) = network.call_unless_silent(&address, call, SILENCE).await else { return };
    for ((claim, leader), agrees) in groups.into_iter().zip(agreed) {
        let quiet = &mut *leader.lock();
        if agrees {
            let answered = quiet.under(claim.vote).answered.entry(claim.to.replica).or_insert(left);
            *answered = left.max(*answered);
        } else {
            quiet.idle_ticks = 0;
        }
    }
}

/// Raft leaves out each follower that has just answered an append.
pub async fn send_heartbeats(
    replica: &Replica,
    raft: &Raft,
    roll: &Roll,
) -> io::Result<Infallible> {
    let mut idle_at = None;
    loop {
        replica.pulse.ticks(1).await;
        if !raft.is_leader() {
            continue;
        }
        let before = std::mem::replace(&mut idle_at, last_entry_if_idle(replica, raft));
        let idle_ticks = {
            let ticks = &mut replica.quiet.lock().idle_ticks;
            *ticks =
                if before.is_some() && before == idle_at { ticks.saturating_add(1) } else { 0 };
            *ticks
        };
        if idle_ticks >= IDLE_TICKS {
            list(replica, &raft.metrics().borrow_watched(), roll);
        } else {
            raft.trigger().heartbeat().await.map_err(io::Error::other)?;
        }
    }
}

/// The log is never idle, since every worker keeps fencing.
fn last_entry_if_idle(replica: &Replica, raft: &Raft) -> Option<LogId> {
    let is_at_rest = replica.group != GroupId::LOG
        && replica.opening.borrow().is_some()
        && replica.exhausted.lock().is_empty()
        && is_settled(replica, raft);
    let metrics = raft.metrics();
    let now = metrics.borrow_watched();
    let have_all = now.replication.as_ref()?.values().all(|held| *held == now.last_applied);
    now.last_applied.filter(|last| is_at_rest && have_all && Some(last.index) == now.last_log_index)
}

fn list(leader: &Replica, raft: &Metrics, roll: &Roll) {
    for (id, node) in raft.membership_config.nodes().filter(|(id, _)| **id != raft.id) {
        let to = To { group: leader.group, replica: *id };
        let claim = StillLeads { to, vote: raft.vote, last: raft.last_applied };
        let address = leader.members.borrow().locate(node).address.clone();
        _ = roll.send(Listed { address, claim, leader: leader.quiet.clone() });
    }
}

/// Wakes a quiet group. Without a lease Raft takes no write.
pub async fn renew_lease(replica: &Replica, raft: &Raft) {
    if replica.quiet_silence(raft).is_some_and(|silence| silence < LEASE) {
        replica.quiet.lock().idle_ticks = 0;
        drop(raft.ensure_linearizable(ReadPolicy::ReadIndex).await);
    }
}
