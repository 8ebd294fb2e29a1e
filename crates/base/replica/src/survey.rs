//! Asks nodes about their replicas of a group, whether or not those are open.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use halyard_wire::{Message, Network};
use tokio::time::timeout;

use crate::{
    generation::Generation,
    leading::Fitness,
    net::{AskFingerprint, EnterTerm, Probe, Refusal, Rehearse},
    recovery::{Report, Reports, has_majority},
    rivals::{Comparison, Fingerprint, compare},
    types::{GroupId, Member},
};

/// A replica asks again soon.
const REPLICA_PATIENCE: Duration = Duration::from_millis(500);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

pub struct Survey<'a> {
    network: &'a Network,
    group: GroupId,
    patience: Duration,
}

impl<'a> Survey<'a> {
    pub fn new(network: &'a Network, group: GroupId) -> Self {
        Self { network, group, patience: REPLICA_PATIENCE }
    }

    async fn call<M, T>(&self, node: &Member, message: M) -> Option<T>
    where
        M: Message<Reply = Result<T, Refusal>>,
    {
        timeout(self.patience, self.network.call(&node.address, message)).await.ok()?.ok()?.ok()
    }

    fn probe(&self, node: &Member) -> Probe {
        Probe { group: self.group, node: node.name.clone() }
    }

    pub async fn report(&self, node: &Member) -> Option<Report> {
        self.call(node, self.probe(node)).await
    }

    pub async fn rehearse(&self, node: &Member) -> Fitness {
        self.call(node, Rehearse(self.probe(node))).await.unwrap_or(Fitness::CutOff)
    }

    pub async fn enter_term(&self, node: &Member, term: u64) -> Option<()> {
        self.call(node, EnterTerm(self.probe(node), term)).await
    }

    async fn fingerprint(&self, node: &Member, index: u64) -> Option<Fingerprint> {
        self.call(node, AskFingerprint(self.probe(node), index)).await
    }

    /// The report of `peer`, which says whether it is a rival of the replica that `own` describes.
    pub async fn compared<F: Future<Output = Option<Fingerprint>>>(
        &self,
        own: &Report,
        own_fingerprint: impl FnOnce(u64) -> F,
        peer: &Member,
    ) -> Option<Report> {
        let report = self.report(peer).await?;
        let is_rival = match compare(own, &report) {
            Comparison::Alike => false,
            Comparison::Rivals => true,
            Comparison::DependsOn(index) => {
                let theirs = self.fingerprint(peer, index).await?;
                own_fingerprint(index).await?.differs_from(theirs)
            }
        };
        Some(Report { is_rival, ..report })
    }
}

/// Nodes that could go on together in a forced recovery.
pub struct Majority {
    pub nodes: Vec<String>,
    /// Those that answered, and hold another history.
    pub rivals: Vec<String>,
    /// No replica that answered has an entry of this one.
    pub next_generation: Generation,
    /// They have no history, and it takes every member to found the group.
    pub is_unfounded: bool,
    /// Nor have they imported rows.
    pub is_empty: bool,
}

/// Those among `nodes` that answer, hold one history, and are a majority of its voters.
pub async fn majority(network: &Network, group: GroupId, nodes: &[Member]) -> Option<Majority> {
    let survey = &Survey { network, group, patience: OPERATOR_PATIENCE };
    let views = join_all(nodes.iter().map(async |node| {
        let own = survey.report(node).await?;
        let peers = nodes.iter().filter(|peer| peer.name != node.name).map(async |peer| {
            let report = survey.compared(&own, |index| survey.fingerprint(node, index), peer);
            Some((peer.name.clone(), report.await?))
        });
        let mut view: Reports = join_all(peers).await.into_iter().flatten().collect();
        view.insert(node.name.clone(), own);
        Some((&node.name, view))
    }));
    let views = Vec::from_iter(views.await.into_iter().flatten());
    let mut rivals = BTreeSet::new();
    for (node, view) in &views {
        let seen = view.iter().filter(|(_, report)| report.is_rival).map(|(peer, _)| peer);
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
    let is_new = |side: &Reports| newest.is_none() && !side.values().any(|it| it.has_set_aside);
    let able = sides.filter(|side| is_united(side) && (has_majority(side) || is_new(side)));
    let best = able.max_by_key(|side| (last(side).map(|last| last.index), side.len()))?;
    Some(Majority {
        is_empty: newest.is_none() && !best.values().any(|report| report.has_seed),
        rivals: views.iter().map(|it| it.0.clone()).filter(|it| !best.contains_key(it)).collect(),
        nodes: best.into_keys().collect(),
        next_generation: Generation::of(newest.map_or(0, |last| last.leader_id.term)).next(),
        is_unfounded: newest.is_none(),
    })
}
