//! What a replica's tasks, its handlers and its handle share.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use futures::future::{BoxFuture, join_all};
use halyard_model::Ground;
use halyard_wire::Network;
use openraft::{Instant, RaftMetrics, async_runtime::WatchReceiver, raft::VoteRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::{
    campaign::{LEASE, campaign},
    disk::{Disk, View, blocking},
    doubt::{Doubt, Doubts},
    generation::{Allegiance, Lineage},
    leading::reaches_majority,
    machine::Machine,
    net::Incoming,
    pace::{Pace, Pulse},
    proposals::unpack,
    quiet::Quiet,
    recovery::{
        Doubted, Office, Report, Reports, Standing, State,
        arbiters::{Docket, Rider},
        grants::Grant,
        pledges::{Bond, Custody},
        rivals::{Mark, Witness},
    },
    storage::{Applied, Storage},
    survey::{Place, Survey},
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

pub type AskWitness = Box<dyn Fn(GroupId) -> BoxFuture<'static, Option<Witness>> + Send + Sync>;
type Petition =
    Box<dyn Fn(GroupId, Witness, Grant, Ground) -> BoxFuture<'static, ()> + Send + Sync>;
type FindMark = fn(View, &[Proposal], Option<u64>) -> io::Result<Option<Mark>>;

/// What a node's replicas learn from beyond their own groups.
#[derive(Default)]
pub struct Outside {
    pub doubt: watch::Sender<Option<Doubt>>,
    /// See [`Host::warnings`](crate::Host::warnings).
    pub warnings: OnceLock<mpsc::UnboundedSender<oneshot::Sender<()>>>,
    /// The log's.
    pub lineage: watch::Sender<Option<Lineage>>,
    pub witness: OnceLock<AskWitness>,
    pub grantor: OnceLock<Petition>,
    /// As an arbiter, by giver.
    pub dockets: Mutex<BTreeMap<ReplicaId, Docket>>,
    /// If there is an archive, the index of each partition's first entry that it is known to lack.
    pub unarchived: Mutex<Option<BTreeMap<GroupId, u64>>>,
}

impl Outside {
    pub fn first_unarchived(&self, group: GroupId) -> Option<u64> {
        let first = self.unarchived.lock().as_ref()?.get(&group).copied();
        (group != GroupId::LOG).then_some(first.unwrap_or(0))
    }
}

pub struct Replica {
    pub group: GroupId,
    pub disk: Disk,
    pub network: Network,
    pub pulse: Arc<Pulse>,
    pub storage: Storage,
    pub members: watch::Sender<Members>,
    pub state: Mutex<State>,
    /// The state as an operator sees it.
    pub phase: watch::Sender<Phase>,
    pub rivals: Mutex<Vec<String>>,
    pub started_with: Mutex<Option<BTreeSet<u64>>>,
    /// The life of the last peer that dismissed this replica.
    pub dismissals: watch::Sender<u64>,
    /// Something has shown a later generation than this replica's, which the log may have granted.
    pub later_generation: Notify,
    pub bond: Arc<Mutex<Option<Bond>>>,
    /// The node of the bond's keeper, which may since have left the group.
    pub keeper: Mutex<Option<Member>>,
    /// Those of the pledges that the keeper may have, with the newest last.
    pub riders: Mutex<Vec<Option<Rider>>>,
    /// For its next pledge.
    pub arbiters: Mutex<Vec<Member>>,
    /// The voters that do not share its doubt yet. It neither follows nor elects them.
    pub unwarned: Mutex<BTreeMap<ReplicaId, Member>>,
    /// By giver.
    pub custodies: Mutex<BTreeMap<ReplicaId, Custody>>,
    /// It was outvoted, and has set its rows aside.
    pub spent: CancellationToken,
    pub may_found: AtomicBool,
    /// See [`Host::stand_aside`](crate::Host::stand_aside).
    pub stands_aside: AtomicBool,
    /// It has heard its peers, and none holds the log's last commit.
    pub has_found_loss: AtomicBool,
    /// See [`Machine::may_use_reserve`].
    pub may_use_reserve: fn(&Proposal) -> bool,
    find_mark: FindMark,
    pub outside: Arc<Outside>,
    pub doubts: Doubts,
    /// Absent while waiting, which is what keeps the replica out of every quorum.
    pub raft: ArcSwapOption<Raft>,
    /// Held while Raft takes over the stored vote.
    pub starting: tokio::sync::Mutex<()>,
    pub incoming: tokio::sync::Mutex<Incoming>,
    pub allegiance: Arc<Mutex<Allegiance>>,
    /// The followers whose disks took no new writes when they last answered this replica.
    pub exhausted: Arc<Mutex<BTreeSet<ReplicaId>>>,
    /// How often a follower has fetched part of a snapshot from it, or waited for its turn to.
    pub stints: Arc<std::sync::atomic::AtomicU64>,
    /// While it leads, the index of the entry that opened its leadership.
    pub opening: watch::Sender<Option<u64>>,
    /// Ends a leadership, so that a new one starts from the applied rows.
    pub reopen: Notify,
    pub pace: Pace,
    /// See [`muting`](crate::muting).
    pub is_muted: watch::Sender<bool>,
    pub quiet: Arc<Mutex<Quiet>>,
    /// See [`Self::patience`].
    pub learnt_patience: Mutex<Duration>,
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
        outside: Arc<Outside>,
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
            state: Mutex::default(),
            started_with: Mutex::default(),
            dismissals: watch::Sender::default(),
            later_generation: Notify::new(),
            bond: Arc::default(),
            keeper: Mutex::default(),
            riders: Mutex::default(),
            arbiters: Mutex::default(),
            unwarned: Mutex::default(),
            custodies: Mutex::default(),
            spent: CancellationToken::new(),
            may_found: AtomicBool::new(!M::NEEDS_LEAVE_TO_FOUND),
            stands_aside: AtomicBool::new(false),
            has_found_loss: AtomicBool::new(false),
            may_use_reserve: |proposal| unpack(proposal).is_ok_and(|it| M::may_use_reserve(&it)),
            find_mark: |rows, unapplied, number| {
                let unapplied: io::Result<Vec<_>> = unapplied.iter().map(unpack).collect();
                Ok(M::mark(rows, &unapplied?, number))
            },
            doubts: Doubts::new(outside.doubt.subscribe()),
            outside,
            raft: ArcSwapOption::empty(),
            starting: tokio::sync::Mutex::new(()),
            incoming: tokio::sync::Mutex::default(),
            exhausted: Arc::default(),
            stints: Arc::default(),
            opening: watch::Sender::new(None),
            reopen: Notify::new(),
            is_muted: watch::Sender::default(),
            quiet: Arc::default(),
            learnt_patience: Mutex::default(),
            closing: CancellationToken::new(),
            stop: CancellationToken::new(),
        }
    }

    pub fn name(&self) -> &str {
        self.disk.node()
    }

    pub fn address_of(&self, name: &str) -> Option<Member> {
        let members = self.members.borrow();
        members.wanted.iter().chain(&members.others).find(|node| node.name == name).cloned()
    }

    pub fn state(&self) -> State {
        *self.state.lock()
    }

    /// The log is the witness of partitions, and has none itself.
    pub fn pledges(&self) -> bool {
        self.group == GroupId::LOG
    }

    pub fn may_be_granted(&self) -> bool {
        !self.pledges() && self.outside.grantor.get().is_some()
    }

    pub fn is_ready(&self) -> bool {
        *self.phase.borrow() == Phase::Ready
    }

    pub fn can_lead(&self) -> bool {
        self.is_ready()
            && !self.disk.is_full()
            && !self.closing.is_cancelled()
            && !self.stands_aside.load(SeqCst)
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
        // Likewise, so that a founder is seen as one, or with what it has founded.
        let (state, has_quorum) = (self.state(), self.opening.borrow().is_some());
        let doubted =
            |Doubt { since, is_loss_known }| Doubted { age: since.elapsed(), is_loss_known };
        let doubt = self.doubts.now().map(doubted);
        let stored = stored_report(&self.disk, Some(&self.storage))?;
        // Raft says that it leads until its disk has taken the vote of a later term.
        let is_elected = elected_in.is_some_and(|term| term >= self.storage.term());
        let silence = raft.as_ref().and_then(|raft| self.leaders_silence(raft));
        Ok(Report {
            state,
            is_led: has_quorum || silence.is_some_and(|silence| silence < LEASE),
            office: match (has_quorum, is_elected) {
                (true, _) => Office::Leading,
                (false, true) => Office::Elected,
                (false, false) => Office::None,
            },
            doubt,
            started_with: self.started_with.lock().clone(),
            wanted: self.members.borrow().wanted_names(),
            may_found: self.may_found.load(SeqCst),
            can_lead: self.can_lead(),
            standing: Standing::new(self.pulse.load()),
            ..stored
        })
    }

    /// See [`Machine::mark`].
    pub async fn mark(&self, number: Option<u64>) -> io::Result<Option<Mark>> {
        let ((rows, unapplied), find) = (self.storage.view_and_unapplied().await?, self.find_mark);
        blocking(move || find(rows, &unapplied, number)).await
    }

    pub fn own_report(&self) -> io::Result<Reports> {
        Ok(Reports::from([(self.name().to_owned(), self.report()?)]))
    }

    /// The reports of those among `nodes` that answer in time.
    pub async fn ask(&self, nodes: &[Member]) -> Reports {
        let survey = &Survey::of_members(self);
        self.gather(nodes, |peer| async move { survey.report(&peer).await }).await
    }

    /// The same, and finds which are rivals of this replica as it was at `own`.
    pub async fn compare_with(&self, own: &Report, nodes: &[Member]) -> Reports {
        let survey = &Survey::by(self);
        let ask = |peer| async move { survey.compared(Place::Here(self), own, &peer).await };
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
        let starting = self.starting.lock().await;
        if self.stop.is_cancelled() || !self.admits(term) {
            return Ok(());
        }
        let Some(raft) = self.raft.load_full() else { return self.storage.adopt_term(term).await };
        let led = raft.is_leader() && self.storage.term() < term;
        self.use_up_terms(&raft, term).await?;
        drop(starting);
        // Its followers give up its lease as they enter the term, so the election is quick.
        if led && reaches_majority(self, &raft, Some(term)).await {
            campaign(&raft).await?;
        }
        Ok(())
    }

    /// Casts a vote for no one in `term`, unless the replica has reached that.
    pub async fn use_up_terms(&self, raft: &Raft, term: u64) -> io::Result<()> {
        while let Some(vote) = self.storage.log.vote().filter(|vote| vote.leader_id.term < term) {
            // As from a candidate with the best of logs, to which the leader has handed over.
            let request = VoteRequest {
                vote: Vote::new(term, NOBODY),
                last_log_id: Some(LogId::new_term_index(u64::MAX, 0)),
                leadership_transfer_from: Some(vote),
            };
            raft.vote(request).await.map_err(io::Error::other)?;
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
        let silences = [acked.map(|at| at.elapsed()), self.quiet.lock().since_answer(metrics, id)];
        *id == self.storage.id || silences.into_iter().flatten().any(|silence| silence < within)
    }

    /// See [`Quiet::silence`].
    pub fn quiet_silence(&self, raft: &Raft) -> Option<Duration> {
        let metrics = raft.metrics();
        let now = metrics.borrow_watched();
        self.quiet.lock().silence(&now)
    }

    /// For a leader: how long ago a quorum was last known to follow it.
    pub fn quorums_silence(&self, raft: &Raft) -> Duration {
        let acked = raft.metrics().borrow_watched().last_quorum_acked;
        self.quiet_silence(raft).or(acked.map(|at| at.elapsed())).unwrap_or(Duration::MAX)
    }

    /// For a follower: how long ago it heard from its leader.
    pub fn leaders_silence(&self, raft: &Raft) -> Option<Duration> {
        let contact = raft.metrics().borrow_watched().last_leader_contact?;
        Some(self.quiet_silence(raft).unwrap_or_else(|| contact.elapsed()))
    }

    pub fn admits(&self, term: u64) -> bool {
        let admits = self.allegiance.lock().admits(term, self.storage.log.last().is_none());
        if !admits {
            self.later_generation.notify_one();
        }
        admits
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

pub fn shuns(bond: &Mutex<Option<Bond>>, peer: ReplicaId) -> bool {
    bond.lock().is_some_and(|bond| bond.shunned == peer)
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
        report.lineage = storage.lineage()?;
    }
    Ok(report)
}

/// Marks the replica as stopped however its task ends, even if the task is dropped.
pub struct StopGuard(pub Arc<Replica>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.raft.store(None);
        self.0.opening.send_replace(None);
        *self.0.state.lock() = State::Asking;
        self.0.phase.send_replace(Phase::Stopped);
    }
}
