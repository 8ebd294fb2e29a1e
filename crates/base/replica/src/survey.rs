//! Asks nodes about their replicas of a group, whether or not those are open.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::future::join_all;
use halyard_model::Ground;
use halyard_wire::{Message, Network, WireError};
use tokio::{sync::OnceCell, time::timeout};

use crate::{
    generation::{Generation, Lineage},
    leading::Fitness,
    net::{
        Arbitrate, AskDigests, AskFingerprint, AskFounding, AskMark, Deposit, Dismiss, EnterTerm,
        Nudge, Probe, Recall, Refusal, Rehearse, SILENCE, Warn,
    },
    recovery::{
        Report, Reports,
        arbiters::Motion,
        grants::Grant,
        has_majority,
        pledges::Custody,
        rivals::{
            Comparison, Digests, Fingerprint, Holders, Mark, Rivalry, Witness, compare,
            defends_unapplied, have_twins, must_be_held, unsettled,
        },
    },
    replica::{Phase, Replica},
    storage::Founding,
    types::{GroupId, Member, ReplicaId},
};

/// A replica asks again soon.
const REPLICA_PATIENCE: Duration = Duration::from_millis(500);
/// One that waits for its peers has nothing better to do. On starved machines every answer may be late.
const WAITING_PATIENCE: Duration = Duration::from_secs(3);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

pub struct Survey<'a> {
    network: &'a Network,
    group: GroupId,
    patience: Duration,
    /// A call ends sooner if the node answers not even pings for this long.
    silence: Duration,
    asker: Option<&'a Replica>,
    /// The log is asked only if replicas differ, and then once.
    witness: OnceCell<Option<Witness>>,
}

/// Where a replica is.
#[derive(Clone, Copy)]
pub enum Place<'a> {
    Here(&'a Replica),
    At(&'a Member),
}

impl<'a> Survey<'a> {
    pub fn new(network: &'a Network, group: GroupId) -> Self {
        let (patience, silence) = (REPLICA_PATIENCE, OPERATOR_PATIENCE);
        Self { network, group, patience, silence, asker: None, witness: OnceCell::new() }
    }

    /// One that waits for as long as the group's members have lately needed.
    pub fn of_members(asker: &'a Replica) -> Self {
        let patience = REPLICA_PATIENCE.max(asker.patience());
        Self { patience, ..Self::new(&asker.network, asker.group) }
    }

    /// One that can also ask the log.
    pub fn by(asker: &'a Replica) -> Self {
        let survey = Self { asker: Some(asker), ..Self::of_members(asker) };
        match &*asker.phase.borrow() {
            Phase::Waiting(peers) if !peers.is_empty() => {
                Self { patience: WAITING_PATIENCE, silence: SILENCE, ..survey }
            }
            _ => survey,
        }
    }

    async fn call<M, T>(&self, node: &Member, message: M) -> Option<T>
    where
        M: Message<Reply = Result<T, Refusal>>,
    {
        let call = self.network.call_unless_silent(&node.address, message, self.silence);
        timeout(self.patience, call).await.ok()?.ok()?.ok()
    }

    fn probe(&self, node: &Member) -> Probe {
        Probe { group: self.group, node: node.name.clone() }
    }

    pub async fn report(&self, node: &Member) -> Option<Report> {
        self.call(node, self.probe(node)).await
    }

    pub async fn founding(&self, node: &Member) -> Option<Founding> {
        self.call(node, AskFounding(self.probe(node))).await?
    }

    pub async fn rehearse(&self, node: &Member) -> Fitness {
        self.call(node, Rehearse(self.probe(node))).await.unwrap_or(Fitness::CutOff)
    }

    pub async fn enter_term(&self, node: &Member, term: u64) -> Option<()> {
        self.call(node, EnterTerm(self.probe(node), term)).await
    }

    pub async fn dismiss(&self, node: &Member, rival: &Report, own: &Report) {
        self.call(node, Dismiss { to: self.probe(node), rival: rival.life, by: own.life }).await;
    }

    /// The keeper's id, and what it keeps for `giver`. The inner `None` if it has no open replica.
    pub async fn recall(
        &self,
        keeper: &Member,
        giver: ReplicaId,
    ) -> Option<Option<(ReplicaId, Custody)>> {
        self.call(keeper, Recall(self.probe(keeper), giver)).await
    }

    pub async fn deposit(&self, keeper: &Member, giver: ReplicaId, deposit: Custody) -> Option<()> {
        self.call(keeper, Deposit(self.probe(keeper), giver, deposit)).await
    }

    pub async fn arbitrate(
        &self,
        node: &Member,
        giver: ReplicaId,
        serial: u64,
        motion: Motion,
    ) -> bool {
        self.call(node, Arbitrate(giver, serial, motion)).await == Some(true)
    }

    /// Whether its machine refuses the connection, rather than being silent.
    pub async fn is_gone(&self, node: &Member) -> bool {
        let call = timeout(self.patience, self.network.call(&node.address, self.probe(node)));
        matches!(call.await, Ok(Err(WireError::Disconnected(_))))
    }

    pub async fn nudge(&self, node: &Member) {
        self.call(node, Nudge(self.probe(node))).await;
    }

    pub async fn warn(&self, node: &Member) -> Option<()> {
        self.call(node, Warn(self.probe(node))).await
    }

    pub async fn petition(&self, witness: Witness, grant: Grant, ground: Ground) {
        if let Some(grantor) = self.asker.and_then(|asker| asker.outside.grantor.get()) {
            drop(timeout(OPERATOR_PATIENCE, grantor(self.group, witness, grant, ground)).await);
        }
    }

    /// Whether the Raft log that `report` describes holds `mark`. `None` if it has changed since.
    pub async fn still_holds(&self, place: Place<'_>, report: &Report, mark: Mark) -> Option<bool> {
        let holds = self.holds(place, Some(mark)).await?;
        let now = match place {
            Place::Here(replica) => replica.report().ok()?,
            Place::At(node) => self.report(node).await?,
        };
        ((now.life, now.last()) == (report.life, report.last())).then_some(holds)
    }

    async fn fingerprint(&self, place: Place<'_>, index: u64) -> Option<Fingerprint> {
        match place {
            Place::Here(replica) => replica.storage.fingerprint(index).await.ok(),
            Place::At(node) => self.call(node, AskFingerprint(self.probe(node), index)).await,
        }
    }

    /// Here and below, the outer `None` means that a replica did not answer.
    async fn mark(&self, place: Place<'_>, number: Option<u64>) -> Option<Option<Mark>> {
        match place {
            Place::Here(replica) => replica.mark(number).await.ok(),
            Place::At(node) => self.call(node, AskMark(self.probe(node), number)).await,
        }
    }

    async fn holds(&self, place: Place<'_>, mark: Option<Mark>) -> Option<bool> {
        let Some(mark) = mark else { return Some(false) };
        Some(self.mark(place, Some(mark.number)).await? == Some(mark))
    }

    async fn differ(&self, one: Place<'_>, other: Place<'_>, index: Option<u64>) -> Option<bool> {
        let Some(index) = index else { return Some(false) };
        let theirs = self.fingerprint(other, index).await?;
        Some(self.fingerprint(one, index).await?.differs_from(theirs))
    }

    async fn digests(&self, place: Place<'_>, range: Range<u64>) -> Option<Digests> {
        match place {
            Place::Here(replica) => replica.storage.digests(range).await.ok(),
            Place::At(node) => self.call(node, AskDigests(self.probe(node), range)).await,
        }
    }

    async fn have_twins(
        &self,
        one: Place<'_>,
        other: Place<'_>,
        range: Range<u64>,
    ) -> Option<bool> {
        if range.is_empty() {
            return Some(false);
        }
        let theirs = self.digests(other, range.clone()).await?;
        Some(have_twins(&self.digests(one, range).await?, &theirs))
    }

    pub async fn witness(&self) -> Option<Witness> {
        let ask = self.asker?.outside.witness.get()?;
        let asking = || async { timeout(self.patience, ask(self.group)).await.ok()? };
        *self.witness.get_or_init(asking).await
    }

    /// The report of `peer`, which says whether it is a rival of the replica that `own` describes.
    pub async fn compared(&self, asker: Place<'_>, own: &Report, peer: &Member) -> Option<Report> {
        let (report, peer) = (self.report(peer).await?, Place::At(peer));
        let is_rival = match compare(own, &report) {
            Comparison::Alike => false,
            Comparison::Rivals => true,
            Comparison::DependsOn { applied, unapplied } => {
                self.differ(asker, peer, applied).await?
                    || self.have_twins(asker, peer, unsettled(own, &report)).await?
                    || (self.differ(asker, peer, unapplied).await?
                        && self.defends_unapplied(asker, peer, &report).await?)
            }
        };
        Some(Report { rivalry: is_rival.then(Rivalry::default), ..report })
    }

    async fn defends_unapplied(
        &self,
        asker: Place<'_>,
        peer: Place<'_>,
        report: &Report,
    ) -> Option<bool> {
        let witness = self.witness().await;
        let ordered = witness.map(|it| it.ordered);
        let (asker, peer) = (self.holds(asker, ordered).await?, self.holds(peer, ordered).await?);
        Some(defends_unapplied(report, witness, Holders { asker, peer }))
    }

    /// Finds out who else differs from `rival`, and what going on without it would lose. `allies`
    /// include the asker.
    pub async fn rivalry(
        &self,
        allies: &[(Place<'_>, &Report)],
        rival: &Member,
    ) -> Option<Rivalry> {
        let (here, there) = (Place::Here(self.asker?), Place::At(rival));
        let needed = must_be_held(self.witness().await, self.mark(there, None).await?);
        let holds_our_commits = self.holds(there, self.mark(here, None).await?).await?;
        let own = self.asker?.report().ok()?;
        let backs_us = |log: Witness| log.speaks_for(&own) && log.newest() == own.generation();
        let does_log_back_us = self.witness().await.is_some_and(backs_us);
        let mut rivalry = Rivalry { holds_our_commits, does_log_back_us, ..Rivalry::default() };
        for &(place, ally) in allies {
            if self.compared(place, ally, rival).await?.is_rival() {
                rivalry.opponents.extend(ally.id);
                rivalry.is_dispensable |= self.holds(place, needed).await?;
            }
        }
        Some(rivalry)
    }
}

/// Nodes that could go on together in a forced recovery.
pub struct Majority {
    pub nodes: Vec<String>,
    /// Those of them that make the majority.
    pub voters: Vec<String>,
    /// Those that answered, and hold another history.
    pub rivals: Vec<String>,
    /// No replica that answered has an entry of this one.
    pub next_generation: Generation,
    /// They have no history, and it takes every member to found the group.
    pub is_unfounded: bool,
    /// Nor have they imported rows.
    pub is_empty: bool,
    /// Those whose replicas have such rows.
    pub seeded: Vec<String>,
    /// Those that keep a database which they have set aside.
    pub with_set_aside: Vec<String>,
    /// The latest that any of them has noted.
    pub lineage: Option<Lineage>,
}

/// Those among `nodes` that answer, hold one history, and are a majority of its voters. A node
/// that has yet to make its replica counts with the id that it [will inherit](crate::Host::inherit_id)
/// from one of the group's `ancestors`.
pub async fn majority(
    network: &Network,
    group: GroupId,
    ancestors: &[GroupId],
    nodes: &[Member],
) -> Option<Majority> {
    let survey = &Survey { patience: OPERATOR_PATIENCE, ..Survey::new(network, group) };
    let views = join_all(nodes.iter().map(async |node| {
        let own = survey.report(node).await?;
        let peers = nodes.iter().filter(|peer| peer.name != node.name).map(async |peer| {
            let report = survey.compared(Place::At(node), &own, peer);
            Some((peer.name.clone(), report.await?))
        });
        let mut view: Reports = join_all(peers).await.into_iter().flatten().collect();
        view.insert(node.name.clone(), own);
        Some((&node.name, view))
    }));
    let mut views = Vec::from_iter(views.await.into_iter().flatten());
    for node in nodes {
        for &ancestor in ancestors {
            let reports = views.iter_mut().filter_map(|(_, view)| view.get_mut(&node.name));
            let nameless = Vec::from_iter(reports.filter(|report| report.id.is_none()));
            if !nameless.is_empty() {
                let survey =
                    Survey { patience: OPERATOR_PATIENCE, ..Survey::new(network, ancestor) };
                let id = survey.report(node).await.and_then(|report| report.id);
                nameless.into_iter().for_each(|report| report.id = id);
            }
        }
    }
    let mut rivals = BTreeSet::new();
    for (node, view) in &views {
        let seen = view.iter().filter(|(_, report)| report.is_rival()).map(|(peer, _)| peer);
        rivals.extend(seen.flat_map(|peer| [(*node, peer), (peer, *node)]));
    }
    let sides = views.iter().map(|(node, view)| {
        let allies = view.iter().filter(|(peer, _)| !rivals.contains(&(*node, *peer)));
        Reports::from_iter(allies.map(|(peer, report)| (peer.clone(), report.clone())))
    });
    // A replica from before the histories parted agrees with both, and must not bring them together.
    let is_united = |side: &Reports| {
        !rivals.iter().any(|(one, other)| side.contains_key(*one) && side.contains_key(*other))
    };
    let last = |side: &Reports| side.values().filter_map(Report::last).max();
    let newest = views.iter().filter_map(|(_, view)| last(view)).max();
    let able = sides.filter(|side| is_united(side) && (has_majority(side) || newest.is_none()));
    let best = able.max_by_key(|side| (last(side).map(|last| last.index), side.len()))?;
    let lineages = best.values().filter_map(|report| report.lineage.clone());
    let latest = best.values().filter_map(|it| it.history.as_ref()).max_by_key(|it| it.last);
    let ids = Vec::from_iter(latest.iter().flat_map(|it| it.membership.voter_ids()).map(Some));
    let those = |test: &dyn Fn(&Report) -> bool| {
        best.iter().filter(|(_, report)| test(report)).map(|(name, _)| name.clone()).collect()
    };
    Some(Majority {
        voters: those(&|it| ids.contains(&it.id)),
        seeded: those(&|it| it.has_seed && it.id.is_some()),
        with_set_aside: those(&|it| it.has_set_aside),
        lineage: lineages.max_by_key(|lineage| lineage.replaced.len()),
        is_empty: newest.is_none() && !best.values().any(|report| report.has_seed),
        rivals: views.iter().map(|it| it.0.clone()).filter(|it| !best.contains_key(it)).collect(),
        nodes: best.into_keys().collect(),
        next_generation: Generation::of(newest.map_or(0, |last| last.leader_id.term)).next(),
        is_unfounded: newest.is_none(),
    })
}
