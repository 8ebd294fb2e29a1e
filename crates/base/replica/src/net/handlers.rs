//! The answering side, which keeps a recovering replica out of elections.

use std::{
    fmt::Display,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use halyard_wire::{Message, Network};
use openraft::{
    EntryPayload,
    async_runtime::WatchReceiver,
    raft::{AppendEntriesRequest, TransferLeaderResponse, VoteResponse},
};
use tokio::sync::oneshot;

use super::{
    Append, Appended, Arbitrate, AskDigests, AskFingerprint, AskFounding, AskMark, AskVote,
    Deposit, Dismiss, EnterTerm, HasRoom, LargeAppend, ListPartitions, Nudge, Probe, Recall,
    Refusal, Rehearse, RollCall, StillLeads, TakeOver, To, Warn, snapshots,
};
use crate::{
    campaign::{self, LEASE},
    disk::Space,
    host::Replicas,
    leading::{Fitness, fitness},
    recovery::{rivals::are_apart, term_to_enter},
    replica::{Replica, shuns},
    storage::Founding,
    types::{Entry, LogId, Raft, Types, Vote, entry_bytes},
};

/// For all of a node's groups, until its disk has room again.
const OVERDRAFT_BYTES: usize = 8 << 20;

pub fn register(network: &Network, host: &Weak<Replicas>) {
    on(network, host, |host, probe: Probe| async move { host.report(probe).await });
    on(network, host, |host, AskFingerprint(probe, index)| async move {
        host.fingerprint(probe, index).await
    });
    on(
        network,
        host,
        |host, AskDigests(probe, range)| async move { host.digests(probe, range).await },
    );
    on(network, host, |host, ListPartitions| async move { Ok(host.disk.partitions()?) });
    on(network, host, |host, AskMark(probe, number)| async move {
        Ok(named(&host, &probe)?.mark(number).await?)
    });
    on(network, host, |host, Recall(probe, giver)| async move {
        Ok(named(&host, &probe).ok().map(|keeper| {
            let mut custodies = keeper.custodies.lock();
            (keeper.storage.id, custodies.entry(giver).or_default().recall(rand::random()))
        }))
    });
    on(network, host, |host, Deposit(probe, giver, deposit)| async move {
        named(&host, &probe)?.custodies.lock().entry(giver).and_modify(|it| it.deposit(deposit));
        Ok(())
    });
    on(network, host, |host, Arbitrate(giver, serial, motion)| async move {
        Ok(host.outside.dockets.lock().entry(giver).or_default().agrees(serial, motion))
    });
    on(network, host, |host, Nudge(probe)| async move {
        named(&host, &probe).map(|replica| replica.later_generation.notify_one())
    });
    on(network, host, warn);
    on(network, host, dismiss);
    on(network, host, enter_term);
    on(network, host, rehearse);
    on(network, host, append);
    on(network, host, |host, LargeAppend(large)| append(host, large));
    on(network, host, |host, RollCall(claims)| async move {
        Ok(claims.into_iter().map(|claim| answer_roll_call(&host, claim).is_some()).collect())
    });
    on(network, host, vote);
    on(network, host, take_over);
    on(network, host, |host, AskFounding(probe)| async move {
        Ok(Founding::of(&named(&host, &probe)?.storage.rows.view())?)
    });
    on(network, host, snapshots::take);
    on(network, host, snapshots::lend);
    on(network, host, snapshots::read);
}

fn on<M, T, F>(network: &Network, host: &Weak<Replicas>, answer: fn(Arc<Replicas>, M) -> F)
where
    M: Message<Reply = Result<T, Refusal>>,
    F: Future<Output = M::Reply> + Send + 'static,
{
    let host = host.clone();
    network.on::<M>(move |message| {
        let answering = host.upgrade().map(|host| answer(host, message));
        async move { answering.ok_or(Refusal::NoSuchReplica)?.await }
    });
}

fn addressed(host: &Replicas, to: To) -> Result<Arc<Replica>, Refusal> {
    let replica = host.get(to.group).filter(|replica| replica.storage.id == to.replica);
    replica.ok_or(Refusal::NoSuchReplica)
}

pub fn named(host: &Replicas, to: &Probe) -> Result<Arc<Replica>, Refusal> {
    host.get(to.group).filter(|replica| replica.name() == to.node).ok_or(Refusal::NoSuchReplica)
}

fn running(host: &Replicas, to: To) -> Result<(Arc<Replica>, Arc<Raft>), Refusal> {
    let replica = addressed(host, to)?;
    let raft = replica.raft.load_full().ok_or(Refusal::Recovering)?;
    Ok((replica, raft))
}

/// Only an elected leader calls this, so a later generation has a quorum without this replica.
pub(super) fn led(
    host: &Arc<Replicas>,
    to: To,
    leader: &Vote,
) -> Result<(Arc<Replica>, Arc<Raft>), Refusal> {
    let replica = addressed(host, to)?;
    ensure_not_shunned(&replica, leader)?;
    if !replica.admits(leader.leader_id.term) {
        replica.network.spawn(host.clone().give_way(replica.clone()));
        return Err(Refusal::Recovering);
    }
    running(host, to)
}

/// Again before the reply, so that whatever a shunned peer can count was done before the pledge.
pub fn ensure_not_shunned(replica: &Replica, caller: &Vote) -> Result<(), Refusal> {
    let caller = caller.leader_id.voted_for;
    let is_shunned = shuns(&replica.bond, caller) || replica.unwarned.lock().contains_key(&caller);
    (!is_shunned).then_some(()).ok_or(Refusal::Shunned)
}

/// For a rival that the replica did not meet when it started. It will at its next start.
pub fn ensure_no_rival(
    replica: &Replica,
    raft: &Raft,
    leader: &Vote,
    mut offered: impl Iterator<Item = LogId>,
) -> Result<(), Refusal> {
    let applied = raft.metrics().borrow_watched().last_applied;
    // A deposed leader may hold entries that were never committed, and Raft refuses it.
    if applied.is_some_and(|applied| offered.any(|offered| are_apart(offered, applied)))
        && leader.leader_id.term >= replica.storage.term()
    {
        replica.disk.fail(format!(
            "the leader of {} holds another history than this node. See \"History is lost\" in \
             the runbook",
            replica.group
        ));
        return Err(Refusal::Recovering);
    }
    Ok(())
}

/// An exhausted disk takes no new writes. It takes a little of the older ones, without which a
/// replica that restarted would never be ready, and a new leader could never serve, and of those
/// that may be the way out, with whatever is queued beside them.
fn ensure_room(
    host: &Replicas,
    replica: &Replica,
    request: &AppendEntriesRequest<Types>,
) -> Result<(), Refusal> {
    let space = replica.disk.space();
    if space < Space::Exhausted {
        host.overdrawn.store(0, Relaxed);
        return Ok(());
    }
    let (floor, term) = (replica.state().floor(), request.vote.leader_id.term);
    let is_old = |entry: &Entry| Some(entry.log_id) <= floor || entry.log_id.leader_id.term < term;
    let is_way_out = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(proposal) => (replica.may_use_reserve)(proposal),
        EntryPayload::Membership(_) => true,
        EntryPayload::Blank => false,
    };
    let has_way_out = || space < Space::Gone && request.entries.iter().any(is_way_out);
    let has_data =
        |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(it) if !it.entry.is_empty());
    let data = || request.entries.iter().filter(has_data);
    let bytes: usize = data().map(entry_bytes).sum();
    let draw = |drawn| Some(drawn + bytes).filter(|drawn| *drawn <= OVERDRAFT_BYTES);
    let is_taken = (data().all(is_old) || has_way_out())
        && host.overdrawn.fetch_update(Relaxed, Relaxed, draw).is_ok();
    is_taken.then_some(()).ok_or(Refusal::DiskFull)
}

pub fn failed(error: impl Display) -> Refusal {
    Refusal::Failed(error.to_string())
}

async fn enter_term(host: Arc<Replicas>, EnterTerm(to, term): EnterTerm) -> Result<(), Refusal> {
    let replica = named(&host, &to)?;
    // It may yet join that generation, in a lower term.
    if replica.may_be_granted() && !replica.admits(term) {
        return Err(Refusal::Recovering);
    }
    Ok(replica.enter_term(term).await?)
}

async fn warn(host: Arc<Replicas>, Warn(to): Warn) -> Result<(), Refusal> {
    named(&host, &to)?.doubts.set_vouched_for(false);
    if let Some(warnings) = host.outside.warnings.get() {
        let (heeded, heeding) = oneshot::channel();
        warnings.send(heeded).map_err(failed)?;
        heeding.await.map_err(failed)?;
    }
    Ok(())
}

async fn dismiss(host: Arc<Replicas>, Dismiss { to, rival, by }: Dismiss) -> Result<(), Refusal> {
    // Another process may have another disk.
    if rival == host.disk.life() {
        named(&host, &to)?.dismissals.send_replace(by);
    }
    Ok(())
}

async fn rehearse(host: Arc<Replicas>, Rehearse(to): Rehearse) -> Result<Fitness, Refusal> {
    let replica = named(&host, &to)?;
    let raft = replica.raft.load_full().ok_or(Refusal::Recovering)?;
    Ok(fitness(&replica, &raft).await)
}

async fn append(
    host: Arc<Replicas>,
    Append(to, mut request, cue): Append,
) -> Result<(Appended, HasRoom), Refusal> {
    let (replica, raft) = led(&host, to, &request.vote)?;
    let offered = request.entries.iter().map(|entry| entry.log_id);
    ensure_no_rival(&replica, &raft, &request.vote, offered.chain(request.prev_log_id))?;
    replica.pace.follow(cue, &replica.pulse);
    ensure_room(&host, &replica, &request)?;
    // Raft would remember a commit beyond this replica's log, and as leader announce it. After a
    // forced recovery, that entry may no longer exist.
    let sent = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
    let term = request.vote.leader_id.term;
    let held = replica.storage.log.last().filter(|last| last.leader_id.term == term);
    request.leader_commit = request.leader_commit.min(sent.max(held));
    // It would also believe a leader that it turns down, which may be a rival.
    request.leader_commit.take_if(|_| term < replica.storage.term());
    for entry in &request.entries {
        if let EntryPayload::Membership(members) = &entry.payload {
            replica.custodies.lock().retain(|_, custody| custody.outlasts(members));
        }
    }
    let leader = request.vote;
    let appended = raft.append_entries(request).await.map_err(failed)?;
    ensure_not_shunned(&replica, &leader)?;
    Ok((appended.into(), HasRoom(replica.disk.space() < Space::Exhausted)))
}

/// Anything out of the ordinary is left to Raft's own heartbeat, which follows a refusal.
fn answer_roll_call(host: &Replicas, StillLeads { to, vote, last }: StillLeads) -> Option<()> {
    let (replica, raft) = running(host, to).ok()?;
    let metrics = raft.metrics();
    let own = metrics.borrow_watched();
    let agrees = (own.vote, own.last_applied) == (vote, last);
    drop(own);
    let is_well = replica.is_ready() && replica.disk.space() < Space::Exhausted;
    (agrees && is_well && replica.admits(vote.leader_id.term))
        .then(|| replica.quiet.lock().note_call(vote))
}

async fn vote(host: Arc<Replicas>, ask: AskVote) -> Result<VoteResponse<Types>, Refusal> {
    let (replica, raft) = running(&host, ask.to)?;
    let candidate = ask.request.vote;
    ensure_not_shunned(&replica, &candidate)?;
    if ask.is_pre_vote {
        if replica.quiet_silence(&raft).is_some_and(|silence| silence < LEASE) {
            return Err(Refusal::Quiet);
        }
        replica.storage.log.ballot.until_free_to_answer().await;
    }
    let is_behind = ask.request.last_log_id < replica.state().floor();
    // Raft would prefer a rival's log if it ends in a later term.
    let applied = raft.metrics().borrow_watched().last_applied;
    let is_rival = ask.request.last_log_id.zip(applied).is_some_and(|(a, b)| are_apart(a, b));
    if !replica.admits(candidate.leader_id.term) || is_behind || is_rival {
        return Err(Refusal::Recovering);
    }
    if !ask.is_pre_vote {
        let response = campaign::vote(&replica, &raft, ask.request).await?;
        return ensure_not_shunned(&replica, &candidate).map(|()| response);
    }
    let term = term_to_enter(ask.request.vote.leader_id.term);
    let response = campaign::pre_vote(&replica, &raft, &ask.request).await?;
    if response.vote_granted {
        replica.use_up_terms(&raft, term).await?;
    }
    ensure_not_shunned(&replica, &candidate).map(|()| response)
}

async fn take_over(
    host: Arc<Replicas>,
    TakeOver(to, request): TakeOver,
) -> Result<TransferLeaderResponse<Types>, Refusal> {
    let (replica, raft) = running(&host, to)?;
    if replica.state().floor().is_some() {
        return Err(Refusal::Recovering);
    }
    raft.handle_transfer_leader(request).await.map_err(failed)
}
