//! Has the stores write one round's slices, and chooses which replica is asked for what.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::future::{join_all, try_join_all};
use halyard_model::{Frontier, PartitionId};
use halyard_replica::Generation;
use halyard_wire::Network;
use itertools::Itertools;
use tokio::time::{Instant, timeout};

use crate::{
    Objects,
    cuts::{Cut, Round, Step},
    orders::{Order, Outcome, Progress, Want},
    tracks::{Base, Track},
};

pub const SILENCE: Duration = Duration::from_secs(1);
/// While other replicas are left to ask, a store gets this, or thrice what an order last took.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(150);
/// A store that has failed an order is asked last for so long.
const SHUNNED_FOR: Duration = Duration::from_secs(20);
/// A node that fails is waited for as long as this, if doing without it takes a new base.
const BASE_PATIENCE: Duration = Duration::from_secs(60);

/// What a leader remembers of the stores. Its successor loses only time for lack of it.
#[derive(Default)]
pub struct Stores {
    slowest_order: Duration,
    failed_at: BTreeMap<String, Instant>,
    /// Since when the node that writes a partition's base has not answered for it.
    base_silent_since: BTreeMap<PartitionId, Instant>,
    /// Since when those of a partition's replicas that answer have had a gap.
    gap_since: BTreeMap<PartitionId, Instant>,
}

/// One round, while it gathers what the stores have written.
pub struct Draft {
    pub objects: Objects,
    pub archive: u64,
    pub round: Round,
    pub time_ms: u64,
    pub frontier: Arc<Frontier>,
    pub generation: Generation,
    pub tracks: BTreeMap<PartitionId, Track>,
    pub step: Step,
    /// The partitions whose cursors are known to be in the log's history.
    pub proven: BTreeSet<PartitionId>,
    pub troubles: BTreeMap<PartitionId, String>,
}

impl Stores {
    /// Asks each partition's replicas in turn, until one has written its slice.
    pub async fn gather(&mut self, network: &Network, draft: &mut Draft, tip: Option<&Cut>) {
        let frontier = draft.frontier.clone();
        // A restore can go back to before a split.
        draft.tracks.retain(|id, _| usize::from(id.0) < frontier.partitions.len());
        let mut untried = BTreeMap::new();
        for (id, target) in frontier.map.partition_ids().zip(&frontier.partitions) {
            // Also if no replica is up to write its next base.
            draft.proven.extend(draft.tracks.get(&id).filter(|it| it.is_at(target)).map(|_| id));
            match draft.tracks.get(&id) {
                Some(it)
                    if it.is_at(target)
                        && it.pending.is_none()
                        && !it.needs_base(draft.time_ms) => {}
                None if tip.is_some_and(|tip| may_yet_be_split_off(tip, id)) => {}
                track => drop(untried.insert(id, self.candidates(&frontier, id, track))),
            }
        }
        let (mut gaps, mut unheard) = (BTreeMap::new(), BTreeSet::new());
        while !untried.is_empty() {
            let next = untried.iter_mut().filter_map(|(id, nodes)| Some((nodes.pop()?, *id)));
            let next = next.into_group_map();
            let patience = match untried.values().all(|nodes| !nodes.is_empty()) {
                true => (3 * self.slowest_order).clamp(LEAST_PATIENCE, MOST_PATIENCE),
                false => MOST_PATIENCE,
            };
            for (id, node, outcome) in self.ask(network, draft, next, patience).await {
                match outcome {
                    Ok(Some(())) => drop((untried.remove(&id), gaps.remove(&id))),
                    Ok(None) => drop(gaps.entry(id).or_insert(node)),
                    Err(error) => {
                        unheard.extend(frontier.map.nodes[&node].live.then_some(id));
                        draft.troubles.entry(id).or_insert(format!("{node}: {error}"));
                    }
                }
            }
            untried.retain(|_, nodes| !nodes.is_empty());
        }
        // One that has just been rebuilt lacks entries which the others have.
        self.gap_since.retain(|id, _| gaps.contains_key(id));
        gaps.retain(|id, _| {
            let since = self.gap_since.entry(*id).or_insert_with(Instant::now);
            !unheard.contains(id) || since.elapsed() >= BASE_PATIENCE
        });
        for id in gaps.keys() {
            tracing::warn!(partition = %id, "no replica can go on with the archive: starting afresh");
            draft.tracks.remove(id);
        }
        let afresh = gaps.into_iter().map(|(id, node)| (node, id)).into_group_map();
        self.ask(network, draft, afresh, MOST_PATIENCE).await;
    }

    /// The nodes to ask, with the first at the end: whichever writes its base, and then its likely leader.
    fn candidates(&self, log: &Frontier, id: PartitionId, track: Option<&Track>) -> Vec<String> {
        let source = track.and_then(|track| Some(&track.pending.as_ref()?.1));
        let is_shunned =
            |name| self.failed_at.get(name).is_some_and(|at: &Instant| at.elapsed() < SHUNNED_FOR);
        let holders = log.map.partitions[usize::from(id.0)].holders();
        let known = holders.filter_map(|name| Some((name, log.map.nodes.get(name)?.live)));
        let in_order = known
            .sorted_by_key(|&(name, is_live)| (!is_live, is_shunned(name), Some(name) != source));
        in_order.rev().map(|(name, _)| name.clone()).collect()
    }

    /// Has each node work on these partitions, and takes in what they did. `None` is a gap.
    async fn ask(
        &mut self,
        network: &Network,
        draft: &mut Draft,
        partitions: HashMap<String, Vec<PartitionId>>,
        patience: Duration,
    ) -> Vec<(PartitionId, String, Result<Option<()>, String>)> {
        let (began, mut calls) = (Instant::now(), Vec::new());
        for (node, ids) in partitions {
            let wants =
                BTreeMap::from_iter(ids.iter().map(|id| (*id, self.want(draft, *id, &node))));
            let bases = Vec::from_iter(wants.iter().map(|(id, want)| (*id, want.base.clone())));
            let order = Order { archive: draft.archive, round: draft.round, wants };
            let call = network.call_unless_silent(
                &draft.frontier.map.nodes[&node].address,
                order,
                SILENCE,
            );
            let (objects, round) = (draft.objects.clone(), draft.round);
            calls.push(async move {
                let reply = async {
                    let reply = timeout(patience, call).await.context("it takes too long")?;
                    let outcomes = reply
                        .context("it is down, or has no [archive]")?
                        .map_err(|it| anyhow!(it))?;
                    let names = reported(round, &bases, &outcomes);
                    let found = try_join_all(names.iter().map(|name| objects.require(name))).await;
                    found.context("it has another archive than the log's leader")?;
                    anyhow::Ok(outcomes)
                };
                let reply = reply.await;
                (node, bases, reply, began.elapsed())
            });
        }
        let (replies, mut results) = (join_all(calls).await, Vec::new());
        let times = replies.iter().filter_map(|(.., reply, time)| reply.is_ok().then_some(*time));
        self.slowest_order = times.max().unwrap_or(self.slowest_order);
        for (node, bases, mut reply, _) in replies {
            self.failed_at.extend(reply.is_err().then(|| (node.clone(), Instant::now())));
            for (id, base) in bases {
                let outcome = match &mut reply {
                    Ok(outcomes) => {
                        outcomes.remove(&id).unwrap_or(Outcome::Failed("no answer".into()))
                    }
                    Err(error) => Outcome::Failed(format!("{error:#}")),
                };
                let result = match outcome {
                    Outcome::Done(progress) => {
                        if base.is_some() {
                            self.base_silent_since.remove(&id);
                        }
                        draft.take_in(id, base.map(|base| (base, node.clone())), *progress);
                        Ok(Some(()))
                    }
                    Outcome::Gap => Ok(None),
                    Outcome::Failed(error) => Err(error),
                };
                results.push((id, node.clone(), result));
            }
        }
        results
    }

    fn want(&mut self, draft: &Draft, partition: PartitionId, node: &str) -> Want {
        let (track, index) = (draft.tracks.get(&partition), usize::from(partition.0));
        let new = || Base {
            partition,
            since: draft.round,
            random: rand::random(),
            time_ms: draft.time_ms,
        };
        let base = match track.and_then(|track| track.pending.as_ref()) {
            Some((base, source)) if source == node => Some(base.clone()),
            Some((_, source)) => {
                let since = self.base_silent_since.entry(partition).or_insert_with(Instant::now);
                let may_return = draft.frontier.map.partitions[index].holders().contains(source);
                (!may_return || since.elapsed() >= BASE_PATIENCE).then(new)
            }
            None => track.is_none_or(|track| track.needs_base(draft.time_ms)).then(new),
        };
        let target = &draft.frontier.partitions[index];
        Want { commit: target.commit, hash: target.hash, cursor: track.map(|it| it.cursor), base }
    }
}

impl Draft {
    fn take_in(&mut self, id: PartitionId, pending: Option<(Base, String)>, progress: Progress) {
        let Progress { cursor, slice, children, base, generation } = progress;
        let mut track =
            self.tracks.remove(&id).unwrap_or(Track { cursor, written: None, pending: None });
        for (child, cursor) in children {
            self.tracks.entry(child).or_insert_with(|| track.of_child(child, cursor));
        }
        (track.cursor, track.pending) = (cursor, pending.or(track.pending));
        self.troubles.remove(&id);
        match base {
            Some(Ok(extent)) => {
                track.finish_base(extent, &self.frontier.partitions[usize::from(id.0)])
            }
            Some(Err(error)) => drop(self.troubles.insert(id, format!("its full copy: {error}"))),
            None => {}
        }
        self.generation = self.generation.max(generation);
        self.step.slices.extend(slice);
        self.tracks.insert(id, track);
        self.proven.insert(id);
    }
}

/// The objects that a store says it has written. A base's listing is written after its parts.
fn reported(
    round: Round,
    bases: &[(PartitionId, Option<Base>)],
    outcomes: &BTreeMap<PartitionId, Outcome>,
) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for (id, base) in bases {
        let Some(Outcome::Done(progress)) = outcomes.get(id) else { continue };
        names.extend(progress.slice.as_ref().map(|slice| round.slices(slice.object)));
        if let (Some(base), Some(Ok(extent))) = (base, &progress.base) {
            names.insert(base.listing(extent));
        }
    }
    names
}

/// Whether a partition without a track may get one from its parent's, which spares it a base.
fn may_yet_be_split_off(tip: &Cut, id: PartitionId) -> bool {
    let targets = &tip.frontier.partitions;
    let is_behind =
        |(id, track): (&PartitionId, &Track)| !track.has_reached(&targets[usize::from(id.0)]);
    usize::from(id.0) >= targets.len() || tip.tracks.iter().any(is_behind)
}
