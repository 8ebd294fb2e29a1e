//! What a replica does while it leads: pass proposals to Raft, notice when its quorum is gone, and
//! steer the group towards the wanted members.

use std::{convert::Infallible, io, pin::pin, time::Duration};

use futures::{
    StreamExt,
    future::ready,
    stream::{FuturesOrdered, FuturesUnordered},
};
use openraft::{
    ChangeMembers, Instant, ServerState, async_runtime::WatchReceiver, impls::ProgressResponder,
    raft::WriteOption,
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    ballot::SLOW_SYNC,
    machine::Machine,
    pace::{Pulse, TICK},
    plan::{LIMPING, Step, must_go, next_step},
    proposals::Proposals,
    recovery::Reports,
    replica::{Phase, Replica},
    survey::Survey,
    types::{LogId, Members, Membership, Proposal, Raft, ReplicaId},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(5);
const TICKS_BETWEEN_STEPS: u32 = 2;
/// By then the followers will have elected another, if they can.
const QUORUM_SILENCE: Duration = Duration::from_millis(700);
/// How long a handover waits for proposals in flight, and then for the successor.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(300);
/// How long a successor's slow disk is given for its vote: the round under way, and the next.
const SLOW_VOTE: Duration = Duration::from_secs(2);
const PROPOSALS_AT_ONCE: usize = 1024;

/// How a replica would fare as a candidate.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    /// It cannot call a majority of the voters.
    CutOff,
    SlowDisk,
    Fit,
}

/// Runs until Raft fails.
pub async fn lead<M: Machine>(
    replica: &Replica,
    raft: &Raft,
    proposals: &Proposals<M>,
) -> io::Result<Infallible> {
    loop {
        replica.opening.send_replace(None);
        until_leading_is(raft, true).await?;
        replica.reach(Phase::Ready).await;
        // Once this is applied, so is everything that any earlier leadership will ever commit.
        let Ok(opening) = raft.client_write(Proposal::opening()).await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let LogId { leader_id, index } = opening.log_id;
        tracing::info!(group = %replica.group, term = leader_id.term, "leading");
        metrics::counter!("halyard_replica_leaderships_total").increment(1);

        let (run, proposed) = proposals.begin(leader_id.term, index);
        replica.opening.send_replace(Some(index));
        let mut forwarding = pin!(forward(raft, opening.log_id, proposed));
        let (successor, fitness) = tokio::select! {
            () = &mut forwarding => continue,
            () = replica.reopen.notified() => continue,
            () = quorum_silence(raft, &replica.pulse) => continue,
            _ = until_deposed(raft, leader_id.term) => continue,
            successor = steer(replica, raft) => successor?,
        };
        tracing::info!(group = %replica.group, limp = ?replica.pulse.limp(), "handing over");
        proposals.wind_down();
        drop(timeout(HANDOVER_PATIENCE, forwarding).await);
        drop(run);
        if fitness == Fitness::SlowDisk {
            replica.storage.log.ballot.give_way(SLOW_VOTE);
        }
        raft.trigger().transfer_leader(successor).await.map_err(io::Error::other)?;
        drop(timeout(HANDOVER_PATIENCE, until_leading_is(raft, false)).await);
    }
}

/// Raft leaves out each follower that has just answered an append.
pub async fn send_heartbeats(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    loop {
        replica.pulse.ticks(1).await;
        if raft.is_leader() {
            raft.trigger().heartbeat().await.map_err(io::Error::other)?;
        }
    }
}

async fn until_leading_is(raft: &Raft, leading: bool) -> io::Result<()> {
    let mut server = raft.server_metrics();
    loop {
        let state = server.borrow_watched().state;
        if (state == ServerState::Leader) == leading {
            return Ok(());
        }
        if state == ServerState::Shutdown || server.changed().await.is_err() {
            let cause = raft.metrics().borrow_watched().running_state.clone().err();
            return Err(cause.map_or_else(|| io::Error::other("Raft stopped"), io::Error::other));
        }
    }
}

async fn until_deposed(raft: &Raft, term: u64) {
    let mut server = raft.server_metrics();
    loop {
        let leads = {
            let now = server.borrow_watched();
            now.state == ServerState::Leader && now.vote.leader_id.term <= term
        };
        if !leads || server.changed().await.is_err() {
            return;
        }
    }
}

/// Ends when Raft refuses a proposal, or when the queue is closed and all have been applied.
async fn forward(raft: &Raft, opening: LogId, mut proposed: mpsc::UnboundedReceiver<Proposal>) {
    let mut in_flight = FuturesOrdered::new();
    let (mut gathered, mut is_open) = (Vec::new(), true);
    loop {
        tokio::select! {
            count = proposed.recv_many(&mut gathered, PROPOSALS_AT_ONCE), if is_open => {
                is_open = count > 0;
                let Some(last) = gathered.pop() else { continue };
                // Raft takes or refuses them together, so the last one's answer speaks for all.
                let (responder, answer) = ProgressResponder::complete_only();
                let earlier = gathered.drain(..).map(|proposal| (proposal, None));
                let writes: Vec<_> = earlier.chain([(last, Some(responder))]).collect();
                let in_this_term = WriteOption::default().with_leader(opening.leader_id);
                if raft.write_many(writes).with_option(in_this_term).await.is_err() {
                    return;
                }
                in_flight.push_back(answer);
            }
            Some(answer) = in_flight.next() => {
                if !matches!(answer, Ok(Ok(_))) {
                    return;
                }
            }
            else => return,
        }
    }
}

async fn quorum_silence(raft: &Raft, pulse: &Pulse) {
    loop {
        pulse.ticks(1).await;
        let acked = raft.metrics().borrow_watched().last_quorum_acked;
        let is_silent = acked.is_none_or(|at| at.into_inner().elapsed() > QUORUM_SILENCE);
        if is_silent && raft.voter_ids().count() > 1 {
            return;
        }
    }
}

/// Changes the members one step at a time, and returns when another replica should lead.
async fn steer(replica: &Replica, raft: &Raft) -> io::Result<(ReplicaId, Fitness)> {
    let mut is_closing = false;
    loop {
        tokio::select! {
            () = replica.pulse.ticks(TICKS_BETWEEN_STEPS) => {}
            () = replica.closing.cancelled(), if !is_closing => is_closing = true,
        }
        if is_settled(replica, raft) {
            continue;
        }
        let members = replica.members.borrow().clone();
        let mut reports = replica.own_report()?;
        reports.extend(replica.ask(&members.wanted).await);
        let stored = raft.metrics().borrow_watched().membership_config.clone();
        let (step, fitness) = possible_step(replica, stored.membership(), &members, reports).await;
        let change = match step {
            Some(Step::HandOver(successor)) => return Ok((successor, fitness)),
            _ if is_closing => {
                replica.stop.cancel();
                continue;
            }
            Some(Step::AddLearner(id, node)) => ChangeMembers::AddNodes([(id, node)].into()),
            Some(Step::RemoveLearner(id)) => ChangeMembers::RemoveNodes([id].into()),
            Some(Step::SetVoters(voters)) => ChangeMembers::ReplaceAllVoters(voters),
            None => continue,
        };
        tracing::info!(group = %replica.group, ?change, "changing members");
        if let Err(error) = raft.change_membership(change, false).await {
            tracing::debug!(group = %replica.group, %error, "the change will be tried again");
        }
    }
}

/// A node that answers may still be unable to call anyone, or to sync its vote in time, so a
/// successor must first show that it can. A slow disk is the last resort of a leader that must go.
async fn possible_step(
    replica: &Replica,
    membership: &Membership,
    members: &Members,
    mut reports: Reports,
) -> (Option<Step>, Fitness) {
    let (me, mut slow) = (replica.name(), None);
    loop {
        let step = next_step(me, membership, members, &reports);
        let Some(Step::HandOver(successor)) = step else {
            return match slow.filter(|_| must_go(me, members, &reports[me])) {
                Some(successor) => (Some(Step::HandOver(successor)), Fitness::SlowDisk),
                None => (step, Fitness::Fit),
            };
        };
        let node = members.locate(membership.get_node(&successor).expect("a voter has a node"));
        match Survey::new(&replica.network, replica.group).rehearse(node).await {
            Fitness::Fit => return (step, Fitness::Fit),
            Fitness::SlowDisk => slow = slow.or(Some(successor)),
            Fitness::CutOff => {}
        }
        reports.get_mut(&node.name).expect("a successor has reported").can_lead = false;
    }
}

pub async fn fitness(replica: &Replica, raft: &Raft) -> Fitness {
    let sync = timeout(SLOW_SYNC, replica.disk.write(replica.disk.batch()));
    match tokio::join!(reaches_majority(replica, raft, None), sync) {
        (false, _) => Fitness::CutOff,
        (true, Ok(Ok(()))) => Fitness::Fit,
        (true, _) => Fitness::SlowDisk,
    }
}

/// With a `term`, only the voters that have entered it count.
pub async fn reaches_majority(replica: &Replica, raft: &Raft, term: Option<u64>) -> bool {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let peers = stored.voter_ids().filter(|id| *id != replica.storage.id);
    let members = replica.members.borrow().clone();
    let survey = &Survey::new(&replica.network, replica.group);
    let peers = peers.filter_map(|id| stored.get_node(&id)).map(|node| members.locate(node));
    let call = |node| async move {
        match term {
            Some(term) => survey.enter_term(node, term).await,
            None => survey.report(node).await.map(drop),
        }
    };
    let calls = FuturesUnordered::from_iter(peers.map(call));
    let needed = calls.len().div_ceil(2);
    calls.filter_map(ready).take(needed).count().await == needed
}

/// Whether there is surely nothing to do, which spares a healthy group all probes.
fn is_settled(replica: &Replica, raft: &Raft) -> bool {
    if !replica.can_lead() || replica.pulse.limp() >= LIMPING || replica.doubts.now().is_some() {
        return false;
    }
    let metrics = raft.metrics();
    let now = metrics.borrow_watched();
    let membership = now.membership_config.membership();
    let answers = |id| replica.has_answered(&now, id, 3 * TICK);
    let members = replica.members.borrow();
    members.wanted.first().is_some_and(|first| first.name == replica.name())
        && membership.get_joint_config().len() == 1
        && membership.voter_ids().count() == members.wanted.len()
        && membership.nodes().count() == members.wanted.len()
        && membership.nodes().all(|(id, node)| members.wants(&node.name) && answers(id))
}
