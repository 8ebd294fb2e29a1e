//! What a replica does while it leads: pass proposals to Raft, notice when its quorum is gone, and
//! steer the group towards the wanted members.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{
    StreamExt,
    future::ready,
    stream::{FuturesOrdered, FuturesUnordered},
};
use halyard_health::Planner;
use openraft::{
    ChangeMembers, ServerState,
    async_runtime::WatchReceiver,
    impls::ProgressResponder,
    raft::{TransferLeaderRequest, WriteOption},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use crate::{
    ballot::SLOW_SYNC,
    campaign::{LEASE, vote_and_last_entry},
    machine::Machine,
    net::{TakeOver, To},
    plan::{Step, must_go, next_step},
    proposals::Proposals,
    quiet::renew_lease,
    recovery::Reports,
    replica::{Phase, Replica},
    standing::{self, ANSWERS_WITHIN, Probations, UNITS_OF_A_LEAD},
    survey::Survey,
    types::{GroupId, LogId, Members, Membership, Proposal, Raft, ReplicaId},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(5);
const TICKS_BETWEEN_STEPS: u32 = 2;
/// How long a handover waits for proposals in flight, and then for the successor.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(300);
/// How long a successor's slow disk is given for its vote: the round under way, and the next.
const SLOW_VOTE: Duration = Duration::from_secs(2);
/// With waits this long, a leader hardly commits anything.
const CRIPPLING: Duration = Duration::from_millis(150);
/// With waits this long, even a slow disk is a better leader.
const FAILING: Duration = Duration::from_secs(1);
/// A new leader of the log first meets all that waited for it, which would fill any other node too.
const FIRST_RUSH: Duration = Duration::from_secs(10);
const PROPOSALS_AT_ONCE: usize = 1024;

/// How a replica would fare as a candidate.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    /// It cannot call a majority of the voters.
    CutOff,
    SlowDisk,
    /// With its round trip to a majority.
    Fit(Duration),
}

/// Runs until Raft fails.
pub async fn lead<M: Machine>(
    replica: &Replica,
    raft: &Raft,
    proposals: &Proposals<M>,
) -> io::Result<Infallible> {
    let probations = Mutex::default();
    tokio::select! {
        never = standing::watch(replica, raft, &probations) => match never {},
        failed = lead_when_elected(replica, raft, proposals, &probations) => failed,
    }
}

async fn lead_when_elected<M: Machine>(
    replica: &Replica,
    raft: &Raft,
    proposals: &Proposals<M>,
    probations: &Mutex<Probations>,
) -> io::Result<Infallible> {
    loop {
        replica.opening.send_replace(None);
        until_leading_is(raft, true).await?;
        replica.reach(Phase::Ready).await;
        let is_leaving = AtomicBool::new(false);
        let mut spells = Box::pin(take_proposals(replica, raft, proposals, &is_leaving));
        // Steering outlasts the spells, since a leader that should go may have only short ones.
        let (successor, fitness) = tokio::select! {
            () = &mut spells => continue,
            successor = steer(replica, raft, probations) => successor?,
        };
        let reading = replica.pulse.load().reading;
        let (waits, busy) = (reading.wait(), reading.busy);
        tracing::info!(group = %replica.group, ?waits, busy, "handing over");
        metrics::counter!("halyard_replica_handovers_total").increment(1);
        probations.lock().note_handover(successor);
        is_leaving.store(true, Relaxed);
        proposals.wind_down();
        // A crippled leader's successor ends what is in flight sooner than it could.
        let is_crippled = waits >= CRIPPLING;
        drop(timeout(if is_crippled { Duration::ZERO } else { HANDOVER_PATIENCE }, spells).await);
        if fitness == Fitness::SlowDisk {
            replica.storage.log.ballot.give_way(SLOW_VOTE);
        }
        let patience = HANDOVER_PATIENCE + replica.patience() - LEASE;
        let patience = if fitness == Fitness::SlowDisk { SLOW_VOTE } else { patience };
        timeout(patience, hand_over(replica, raft, successor)).await.unwrap_or(Ok(()))?;
    }
}

/// Has the successor campaign at once, and returns when that has deposed this replica. If it never
/// does, this one simply leads on. After openraft's own handover it would take no write for seconds.
async fn hand_over(replica: &Replica, raft: &Raft, successor: ReplicaId) -> io::Result<()> {
    let (vote, last) = vote_and_last_entry(raft).await?;
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let is_own = vote.committed && vote.leader_id.voted_for == replica.storage.id;
    if let Some(node) = stored.get_node(&successor).filter(|_| is_own) {
        let address = replica.members.borrow().locate(node).address.clone();
        let to = To { group: replica.group, replica: successor };
        let take_over = TakeOver(to, TransferLeaderRequest::new(vote, successor, last));
        drop(replica.network.call(&address, take_over).await);
    }
    until_leading_is(raft, false).await
}

/// Serves one spell after another while Raft leads. A spell ends when Raft refuses a proposal, or the
/// quorum has long been silent.
async fn take_proposals<M: Machine>(
    replica: &Replica,
    raft: &Raft,
    proposals: &Proposals<M>,
    is_leaving: &AtomicBool,
) {
    let leads = || raft.server_metrics().borrow_watched().state == ServerState::Leader;
    while leads() && !is_leaving.load(Relaxed) {
        replica.opening.send_replace(None);
        if is_quorum_silent_for(replica, raft, replica.patience()) {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        renew_lease(replica, raft).await;
        // Once this is applied, so is everything that any earlier leadership will ever commit.
        let opened = raft.client_write(Proposal::opening()).await;
        let (Ok(opening), false) = (opened, is_leaving.load(Relaxed)) else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let LogId { leader_id, index } = opening.log_id;
        tracing::info!(group = %replica.group, term = leader_id.term, "leading");
        metrics::counter!("halyard_replica_leaderships_total").increment(1);

        let (_run, proposed) = proposals.begin(leader_id.term, index);
        replica.opening.send_replace(Some(index));
        tokio::select! {
            () = forward(replica, raft, opening.log_id, proposed) => {}
            () = replica.reopen.notified() => {}
            () = quorum_silence(replica, raft) => {}
            () = until_deposed(raft, leader_id.term) => return,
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
async fn forward(
    replica: &Replica,
    raft: &Raft,
    opening: LogId,
    mut proposed: mpsc::UnboundedReceiver<Proposal>,
) {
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
                renew_lease(replica, raft).await;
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

fn is_quorum_silent_for(replica: &Replica, raft: &Raft, time: Duration) -> bool {
    replica.quorums_silence(raft) > time && raft.voter_ids().count() > 1
}

/// By then the followers will have elected another, if they can.
async fn quorum_silence(replica: &Replica, raft: &Raft) {
    loop {
        replica.pulse.ticks(1).await;
        if is_quorum_silent_for(replica, raft, replica.patience() + LEASE) {
            return;
        }
    }
}

/// Changes the members one step at a time, and returns when another replica should lead.
async fn steer(
    replica: &Replica,
    raft: &Raft,
    probations: &Mutex<Probations>,
) -> io::Result<(ReplicaId, Fitness)> {
    let mut opening = replica.opening.subscribe();
    drop(opening.wait_for(Option::is_some).await);
    let (mut is_closing, rush_ends) = (false, Instant::now() + FIRST_RUSH);
    let mut ticks = TICKS_BETWEEN_STEPS;
    loop {
        tokio::select! {
            () = replica.pulse.ticks(ticks) => {}
            () = replica.closing.cancelled(), if !is_closing => is_closing = true,
        }
        if is_settled(replica, raft) {
            ticks = 1;
            continue;
        }
        ticks = TICKS_BETWEEN_STEPS;
        let members = replica.members.borrow().clone();
        let mut reports = replica.own_report()?;
        reports.extend(replica.ask(&members.wanted).await);
        let stored = raft.metrics().borrow_watched().membership_config.clone();
        if let Some(id) = preferred_without_room(replica, &members, &reports) {
            probations.lock().begin_again(id);
        }
        let trusted = probations.lock().trusted();
        let (step, fitness) =
            possible_step(replica, stored.membership(), &members, reports, &trusted, rush_ends)
                .await;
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
        if opening.borrow_and_update().is_none() {
            continue;
        }
        tracing::info!(group = %replica.group, ?change, "changing members");
        tokio::select! {
            changed = raft.change_membership(change, false) => if let Err(error) = changed {
                tracing::debug!(group = %replica.group, %error, "the change will be tried again");
            },
            _ = opening.changed() => {}
        }
    }
}

fn preferred_without_room(
    replica: &Replica,
    members: &Members,
    reports: &Reports,
) -> Option<ReplicaId> {
    let (me, preferred) = (replica.name(), members.preferred()?);
    let loads = reports.iter().map(|(name, report)| (name.as_str(), report.standing.load()));
    // Other groups' handovers only make this one wait for its turn, so none is booked here.
    let mut planner = Planner::default();
    let health = planner.plan(loads, Instant::now().into_std());
    reports.get(preferred)?.id.filter(|_| !health.may_return(me, preferred, UNITS_OF_A_LEAD))
}

/// A node that answers may still be unable to call anyone, or be slow to, or to sync its vote. So a
/// successor must first show that it can. A slow disk is the last resort of a leader that must go.
async fn possible_step(
    replica: &Replica,
    membership: &Membership,
    members: &Members,
    mut reports: Reports,
    trusted: &[ReplicaId],
    rush_ends: Instant,
) -> (Option<Step>, Fitness) {
    let (me, mut slow, mut fit) = (replica.name(), None, Vec::new());
    let loads = reports.iter().map(|(name, report)| (name.clone(), report.standing.load()));
    let mut loads = BTreeMap::from_iter(loads);
    // The log's lead grows with its readers, so a follower's reading does not show that it would do better.
    let own = &mut loads.get_mut(me).expect("it has its own report").reading;
    let bearable = if Instant::now() < rush_ends { FAILING } else { CRIPPLING };
    if replica.group == GroupId::LOG && own.is_full_of_work() && own.delay < bearable {
        own.delay = Duration::ZERO;
    }
    let node_of = |id| members.locate(membership.get_node(&id).expect("a voter has a node"));
    loop {
        let step = {
            let (mut planner, now) = (replica.pulse.planner.lock(), Instant::now().into_std());
            let mut health = planner.plan(loads.iter().map(|(name, it)| (name.as_str(), *it)), now);
            let step = next_step(me, membership, members, &reports, trusted, &health);
            if let Some(Step::HandOver(successor)) = step
                && fit.contains(&successor)
            {
                health.book(me, &node_of(successor).name, UNITS_OF_A_LEAD);
                return (step, Fitness::Fit(Duration::ZERO));
            }
            step
        };
        let successor = match step {
            Some(Step::HandOver(successor)) => successor,
            _ => {
                let is_failing = loads[me].reading.wait() >= FAILING;
                let last_resort = slow.filter(|_| is_failing || must_go(me, members, &reports[me]));
                return (last_resort.map(Step::HandOver).or(step), Fitness::SlowDisk);
            }
        };
        let node = node_of(successor);
        let fitness = Survey::of_members(replica).rehearse(node).await;
        let report = reports.get_mut(&node.name).expect("a successor has reported");
        match fitness {
            Fitness::Fit(round_trip) => {
                let links = &mut loads.get_mut(&node.name).expect("it has reported").reading.links;
                *links = round_trip.max(*links);
                fit.push(successor);
            }
            Fitness::SlowDisk => (slow, report.can_lead) = (slow.or(Some(successor)), false),
            Fitness::CutOff => report.can_lead = false,
        }
    }
}

pub async fn fitness(replica: &Replica, raft: &Raft) -> Fitness {
    let sync = timeout(SLOW_SYNC, replica.disk.write(replica.disk.batch()));
    match tokio::join!(reaches_majority(replica, raft, None), sync) {
        (false, _) => Fitness::CutOff,
        (true, Ok(Ok(()))) => Fitness::Fit(standing::round_trip_to_majority(replica, raft)),
        (true, _) => Fitness::SlowDisk,
    }
}

/// With a `term`, only the voters that have entered it count.
pub async fn reaches_majority(replica: &Replica, raft: &Raft, term: Option<u64>) -> bool {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let peers = stored.voter_ids().filter(|id| *id != replica.storage.id);
    let members = replica.members.borrow().clone();
    let survey = &Survey::of_members(replica);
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
pub fn is_settled(replica: &Replica, raft: &Raft) -> bool {
    let is_slow = replica.pulse.load().reading.is_slow();
    if !replica.can_lead() || is_slow || replica.doubts.now().is_some() {
        return false;
    }
    let metrics = raft.metrics();
    let now = metrics.borrow_watched();
    let membership = now.membership_config.membership();
    let answers = |id| replica.has_answered(&now, id, ANSWERS_WITHIN);
    let members = replica.members.borrow();
    members.wants(replica.name())
        && members.preferred().is_none_or(|preferred| preferred == replica.name())
        && membership.get_joint_config().len() == 1
        && membership.voter_ids().count() == members.wanted.len()
        && membership.nodes().count() == members.wanted.len()
        && membership.nodes().all(|(id, node)| members.wants(&node.name) && answers(id))
}
