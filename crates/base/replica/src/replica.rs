//! What a replica's tasks, its handlers and its handle share.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use futures::future::join_all;
use halyard_wire::Network;
use openraft::{Instant, RaftMetrics, async_runtime::WatchReceiver, raft::VoteRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::{
    disk::Disk,
    doubt::Doubts,
    generation::Allegiance,
    machine::Machine,
    net::Incoming,
    pace::{Pace, Pulse},
    proposals::unpack,
    recovery::{Report, Reports},
    storage::{Applied, Storage},
    survey::Survey,
    types::{GroupId, LogId, Member, Members, NOBODY, Proposal, Raft, ReplicaId, Types, Vote},
};

const UNHEARD_AFTER: Duration = Duration::from_secs(3);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It takes no part until it has heard from these nodes.
    Waiting(Vec<String>),
    /// No node holds any of the group, and it has no leave to start with nothing.
    Empty,
    CatchingUp,
    Ready,
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub group: GroupId,
    pub phase: Phase,
    /// While it waits, the nodes that hold another history of the group.
    pub rivals: Vec<String>,
    pub term: u64,
    /// It leads, and has a quorum.
    pub leads: bool,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    pub learners: Vec<String>,
    /// While it leads, the voters that have not answered it lately.
    pub unheard: Vec<String>,
    /// Indexes in the group's Raft log.
    pub last_index: u64,
    pub applied_index: u64,
}

pub struct Replica {
    pub group: GroupId,
    pub disk: Disk,
    pub network: Network,
    pub pulse: Arc<Pulse>,
    pub storage: Storage,
    pub members: watch::Sender<Members>,
    pub phase: watch::Sender<Phase>,
    pub rivals: Mutex<Vec<String>>,
    pub started_with: OnceLock<BTreeSet<u64>>,
    pub may_found: AtomicBool,
    pub is_founding: AtomicBool,
    /// See [`Machine::may_use_reserve`].
    pub may_use_reserve: fn(&Proposal) -> bool,
    pub doubts: Doubts,
    /// Absent while waiting, which is what keeps the replica out of every quorum.
    pub raft: ArcSwapOption<Raft>,
    /// Held while Raft takes over the stored vote.
    pub starting: tokio::sync::Mutex<()>,
    /// While catching up, the log that a candidate must have to get this replica's vote.
    pub floor: Mutex<Option<LogId>>,
    pub incoming: tokio::sync::Mutex<Option<Incoming>>,
    pub allegiance: Arc<Mutex<Allegiance>>,
    /// The followers whose disks took no new writes when they last answered this replica.
    pub exhausted: Arc<Mutex<BTreeSet<ReplicaId>>>,
    /// While it leads, the index of the entry that opened its leadership.
    pub opening: watch::Sender<Option<u64>>,
    /// Ends a leadership, so that a new one starts from the applied rows.
    pub reopen: Notify,
    pub pace: Pace,
    pub closing: CancellationToken,
    pub stop: CancellationToken,
}

impl Replica {
    pub fn new<M: Machine>(
        group: GroupId,
        disk: Disk,
        network: Network,
        pulse: Arc<Pulse>,
        storage: Storage,
        members: Members,
        doubts: Doubts,
    ) -> Self {
        Self {
            group,
            disk,
            network,
            pulse,
            allegiance: Arc::new(Mutex::new(Allegiance::to(storage.term()))),
            pace: storage.log.pace.clone(),
            storage,
            members: watch::Sender::new(members),
            phase: watch::Sender::new(Phase::Waiting(Vec::new())),
            rivals: Mutex::default(),
            started_with: OnceLock::new(),
            may_found: AtomicBool::new(!M::NEEDS_LEAVE_TO_FOUND),
            may_use_reserve: |proposal| unpack(proposal).is_ok_and(|it| M::may_use_reserve(&it)),
            is_founding: AtomicBool::new(false),
            doubts,
            raft: ArcSwapOption::empty(),
            starting: tokio::sync::Mutex::new(()),
            floor: Mutex::new(None),
            incoming: tokio::sync::Mutex::new(None),
            exhausted: Arc::default(),
            opening: watch::Sender::new(None),
            reopen: Notify::new(),
            closing: CancellationToken::new(),
            stop: CancellationToken::new(),
        }
    }

    pub fn name(&self) -> &str {
        self.disk.node()
    }

    pub fn is_ready(&self) -> bool {
        *self.phase.borrow() == Phase::Ready
    }

    pub fn can_lead(&self) -> bool {
        self.is_ready()
            && !self.disk.is_full()
            && !self.disk.stalls()
            && !self.closing.is_cancelled()
    }

    /// For a leader: whether its own disk, and those of a majority, take new writes.
    pub fn has_room(&self) -> bool {
        let exhausted = self.exhausted.lock().clone();
        let has_majority = |raft: &Arc<Raft>| {
            let members = raft.server_metrics().borrow_watched().membership_config.clone();
            let mut sets = members.membership().get_joint_config().iter();
            sets.all(|voters| voters.difference(&exhausted).count() > voters.len() / 2)
        };
        !self.disk.is_full()
            && (exhausted.is_empty() || self.raft.load().as_ref().is_none_or(has_majority))
    }

    pub async fn reach(&self, phase: Phase) {
        self.phase.subscribe().wait_for(|now| *now == phase).await.expect("we hold the sender");
    }

    pub fn report(&self) -> io::Result<Report> {
        // Before the log is read, since a leader is expected to hold what was committed by then.
        let raft = self.raft.load();
        let elected_in = raft
            .as_ref()
            .filter(|raft| raft.is_leader())
            .map(|raft| raft.server_metrics().borrow_watched().vote.leader_id.term);
        let may_campaign = raft.is_some() && self.floor.lock().is_none();
        let (has_quorum, doubt) = (self.opening.borrow().is_some(), self.doubts.now());
        let stored = stored_report(&self.disk, Some(&self.storage))?;
        Ok(Report {
            wanted: self.members.borrow().wanted_names(),
            is_ready: self.is_ready(),
            can_lead: self.can_lead(),
            limp: self.pulse.limp(),
            may_found: self.may_found.load(SeqCst),
            is_founding: self.is_founding.load(SeqCst),
            started_with: self.started_with.get().cloned(),
            may_campaign,
            // Raft says that it leads until its disk has taken the vote of a later term.
            is_elected: elected_in.is_some_and(|term| term >= self.storage.term()),
            has_quorum,
            in_doubt_for: doubt.map(|doubt| doubt.since.elapsed()),
            knows_of_loss: doubt.is_some_and(|doubt| doubt.is_loss_known),
            ..stored
        })
    }

    pub fn own_report(&self) -> io::Result<Reports> {
        Ok(Reports::from([(self.name().to_owned(), self.report()?)]))
    }

    /// The reports of those among `nodes` that answer in time.
    pub async fn ask(&self, nodes: &[Member]) -> Reports {
        let survey = &Survey::new(&self.network, self.group);
        self.gather(nodes, |peer| async move { survey.report(&peer).await }).await
    }

    /// The same, and finds which are rivals of this replica as it was at `own`. With a `term`,
    /// each must first enter that.
    pub async fn compare_with(&self, own: &Report, nodes: &[Member], term: Option<u64>) -> Reports {
        let survey = &Survey::new(&self.network, self.group);
        let fingerprint = |index| async move { self.storage.fingerprint(index).await.ok() };
        let ask = |peer| async move {
            if let Some(term) = term {
                survey.enter_term(&peer, term).await?;
            }
            survey.compared(own, fingerprint, &peer).await
        };
        self.gather(nodes, ask).await
    }

    async fn gather<F: Future<Output = Option<Report>>>(
        &self,
        nodes: &[Member],
        ask: impl Fn(Member) -> F,
    ) -> Reports {
        let peers = nodes.iter().filter(|node| node.name != self.name());
        let calls = peers.map(|node| {
            let asking = ask(self.members.borrow().locate(node).clone());
            async move { Some((node.name.clone(), asking.await?)) }
        });
        join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
    }

    /// Refuses the leaders of earlier terms from now on, and votes for no one in this one. A
    /// replica that is left out of the term's generation takes part in none of that anyway.
    pub async fn enter_term(&self, term: u64) -> io::Result<()> {
        let _starting = self.starting.lock().await;
        if self.stop.is_cancelled() || !self.admits(term) {
            return Ok(());
        }
        let Some(raft) = self.raft.load_full() else { return self.storage.adopt_term(term).await };
        let led = raft.is_leader() && self.storage.term() < term;
        while let Some(vote) = self.storage.log.vote().filter(|vote| vote.leader_id.term < term) {
            // As from a candidate with the best of logs, to which the leader has handed over.
            let request = VoteRequest {
                vote: Vote::new(term, NOBODY),
                last_log_id: Some(LogId::new_term_index(u64::MAX, 0)),
                leadership_transfer_from: Some(vote),
            };
            raft.vote(request).await.map_err(io::Error::other)?;
        }
        if led {
            raft.trigger().elect(false).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// The leader as far as this replica knows, even one that has lost its quorum.
    pub fn leader(&self) -> Option<Member> {
        let server = self.raft.load().as_ref()?.server_metrics();
        let server = server.borrow_watched();
        let leader = server.membership_config.get_node(&server.current_leader?)?;
        Some(self.members.borrow().locate(leader).clone())
    }

    pub fn status(&self) -> Status {
        let applied = Applied::of(&self.storage.rows.view()).unwrap_or_default();
        let membership = applied.membership.membership();
        let names = |ids: Vec<_>| {
            let nodes = ids.iter().filter_map(|id| membership.get_node(id));
            let mut names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
            names.sort();
            names
        };
        let (phase, leads) = (self.phase.borrow().clone(), self.opening.borrow().is_some());
        let raft = self.raft.load_full().filter(|_| leads);
        let is_unheard = |id: &ReplicaId| {
            raft.as_ref().is_some_and(|raft| {
                !self.has_answered(&raft.metrics().borrow_watched(), id, UNHEARD_AFTER)
            })
        };
        Status {
            group: self.group,
            phase,
            rivals: self.rivals.lock().clone(),
            term: self.storage.term(),
            leads,
            leader: self.leader().map(|leader| leader.name),
            voters: names(membership.voter_ids().collect()),
            learners: names(membership.non_write_voter_ids().collect()),
            unheard: names(membership.voter_ids().filter(is_unheard).collect()),
            last_index: self.storage.log.last().map_or(0, |last| last.index),
            applied_index: applied.last.map_or(0, |last| last.index),
        }
    }

    /// By a leader's `metrics`.
    pub fn has_answered(
        &self,
        metrics: &RaftMetrics<Types>,
        id: &ReplicaId,
        within: Duration,
    ) -> bool {
        let acked = metrics.heartbeat.as_ref().and_then(|acks| *acks.get(id)?);
        *id == self.storage.id || acked.is_some_and(|at| at.elapsed() < within)
    }

    pub fn admits(&self, term: u64) -> bool {
        self.allegiance.lock().admits(term, self.storage.log.last().is_none())
    }

    /// Hands over the lead if another replica can take it, then stops.
    pub async fn close(&self) {
        self.closing.cancel();
        if let Some(raft) = self.raft.load_full()
            && raft.is_leader()
            && raft.voter_ids().count() > 1
        {
            let id = Some(self.storage.id);
            let waiting = raft.wait(Some(HANDOVER_TIMEOUT));
            // The successor may need our vote, so we stay until it has won.
            let succeeded = waiting.metrics(
                |now| now.current_leader.is_some() && now.current_leader != id,
                "handover",
            );
            tokio::select! {
                _ = succeeded => {}
                () = self.stop.cancelled() => {}
            }
        }
        self.stop.cancel();
        self.reach(Phase::Stopped).await;
    }
}

/// What the disk alone can say, whether or not the group is open.
pub fn stored_report(disk: &Disk, storage: Option<&Storage>) -> io::Result<Report> {
    let mut report = Report {
        has_set_aside: disk.has_set_aside(),
        knew_of_loss: disk.knew_of_loss(),
        life: disk.life(),
        ..Report::default()
    };
    if let Some(storage) = storage {
        report.id = Some(storage.id);
        // In this order, because founding turns the seed into history.
        report.has_seed = storage.has_seed()?;
        report.history = storage.history()?;
    }
    Ok(report)
}

/// Marks the replica as stopped however its task ends, even if the task is dropped.
pub struct StopGuard(pub Arc<Replica>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.raft.store(None);
        self.0.opening.send_replace(None);
        self.0.phase.send_replace(Phase::Stopped);
    }
}
