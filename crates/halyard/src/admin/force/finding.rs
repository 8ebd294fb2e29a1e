//! Asks the disks what is left of each group. It changes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halyard_model::{ClusterMap, PartitionId, Placement, Role};
use halyard_partition::ListUnshed;
use halyard_replica::{GroupId, Majority, Member, Phase};
use itertools::Itertools;

use super::{group_of, reshaping_stores};
use crate::admin::{
    lost,
    remote::{Remote, Survey},
    reshaping::{Plan, Remains, State, Unshed},
};

pub const GROUPS_AT_ONCE: usize = 16;

pub struct Finder<'a> {
    remote: &'a Remote,
    pub survey: &'a Survey,
    /// The map when the command began. It may have taken children out since, for a while.
    earlier: &'a ClusterMap,
    /// These nodes do not count.
    without: &'a BTreeSet<String>,
    /// By child, according to the log or else to any disk.
    parents: BTreeMap<PartitionId, PartitionId>,
}

impl<'a> Finder<'a> {
    pub fn new(remote: &'a Remote, survey: &'a Survey, earlier: &'a ClusterMap) -> Self {
        const NOBODY: &BTreeSet<String> = &BTreeSet::new();
        let paths = survey.answering().flat_map(|(_, node)| node.splits.values().flatten());
        let mut parents = BTreeMap::from_iter(paths.map(|split| (split.child, split.parent)));
        for map in [earlier, &survey.map] {
            parents.extend(map.partition_ids().filter_map(|id| Some((id, map.parent_of(id)?))));
        }
        Self { remote, survey, earlier, without: NOBODY, parents }
    }

    pub fn without(self, without: &'a BTreeSet<String>) -> Self {
        Self { without, ..self }
    }

    fn placement(&self, group: GroupId) -> Option<&'a Placement> {
        let listed = self.survey.groups().find(|it| it.0 == group).map(|it| it.2);
        listed.or(self.earlier.partitions.get(group.0 as usize))
    }

    /// Any store may hold a partition that the log does not know.
    fn placed(&self, group: GroupId) -> Vec<&'a String> {
        let stores = self.survey.map.nodes.iter().filter(|it| it.1.serves(Role::Store));
        self.placement(group).map_or(stores.map(|it| it.0).collect(), |it| it.holders().collect())
    }

    fn on_disk(&self, group: GroupId) -> impl Iterator<Item = &'a str> + use<'a> {
        let holders = self.survey.answering().filter(move |it| it.1.partitions.contains(&group));
        holders.map(|(name, _)| name)
    }

    async fn ask(&self, group: GroupId) -> Option<Majority> {
        let (survey, placed) = (self.survey, self.placed(group));
        let holders = survey.answering().filter(|(name, node)| {
            placed.iter().any(|placed| placed == name)
                || node.partitions.contains(&group)
                || node.replicas.iter().any(|replica| replica.group == group)
        });
        let member =
            |name: &str| Member { name: name.into(), address: survey.address(name).into() };
        let holders = holders.filter(|(name, _)| !self.without.contains(*name));
        let holders = holders.map(|(name, _)| member(name)).collect_vec();
        let (parents, id) = (&self.parents, u16::try_from(group.0).ok().map(PartitionId));
        let ancestors = successors(id, |id| parents.get(id).copied()).skip(1).map(group_of);
        let (network, ancestors) = (&self.remote.network, ancestors.collect_vec());
        let mut found = halyard_replica::majority(network, group, &ancestors, &holders).await?;
        // No leader calls a replica that is merely left over.
        found.rivals.retain(|rival| placed.contains(&rival));
        Some(found)
    }

    fn accept(&self, group: GroupId, found: Option<Majority>) -> Result<Majority> {
        let placed = self.placed(group);
        let has_all = |found: &Majority| placed.iter().all(|name| found.nodes.contains(name));
        // Only a log that works has shown the operator that the partition's history is lost.
        let may_be_empty = self.survey.leader(GroupId::LOG).is_some();
        let found = found.filter(|found| !found.is_empty || may_be_empty);
        if let Some(found) = found.as_ref().filter(|found| found.is_empty && has_all(found)) {
            ensure!(
                found.with_set_aside.is_empty(),
                "all copies of {group} are empty, and a forced recovery cannot make up a majority \
                 while the databases that are set aside on {} may hold it. Restore a backup, or \
                 move their set-aside-N folders away and restart them",
                found.with_set_aside.join(", ")
            );
        }
        found.filter(|found| !found.is_unfounded || has_all(found)).with_context(|| {
            format!(
                "most copies of {group} ({}) are down, empty or of different histories, and a \
                 forced recovery cannot make up a majority. Start them with their data, or \
                 restore a backup",
                placed.iter().format(", ")
            )
        })
    }

    /// The nodes with which `group` can go on. Any other is left behind.
    pub async fn majority(&self, group: GroupId) -> Result<Majority> {
        self.accept(group, self.ask(group).await)
    }

    async fn remains(&self, id: PartitionId) -> Result<Remains> {
        let (group, leader) = (group_of(id), self.survey.leader(group_of(id)));
        let path_on = |name: &str| self.survey.nodes[name].as_ref().ok()?.splits.get(&group);
        let mut holders = Vec::from_iter(self.on_disk(group).map(str::to_owned));
        if let Some(path) = leader.and_then(path_on) {
            let unshed = self.unshed(id, leader.as_slice()).await?;
            return Ok(Remains { state: State::Held(path.clone()), holders, unshed });
        }
        let found = self.ask(group).await;
        // Otherwise its silent copies could go on by themselves, or one that answers has rows.
        let is_gone = self.placement(group).is_none_or(|placement| {
            let blank = found.as_ref().filter(|found| found.is_empty);
            blank.is_some_and(|it| placement.has_majority(|name| it.nodes.contains(&name.into())))
        });
        let mut unshed = Vec::new();
        let state = match self.accept(group, found) {
            Ok(found) if found.is_empty => State::Gone(None),
            Ok(found) => {
                holders.retain(|name| found.nodes.contains(name));
                // A voter may have yet to make its copy.
                holders = found.voters.into_iter().chain(holders).unique().collect();
                unshed = self.unshed(id, &holders.iter().map(|it| &**it).collect_vec()).await?;
                let paths = holders.iter().filter_map(|name| path_on(name));
                State::Held(paths.max_by_key(|it| it.len()).cloned().unwrap_or_default())
            }
            Err(why) if is_gone => State::Gone(Some(why.to_string())),
            Err(why) => State::Short(why.to_string()),
        };
        Ok(Remains { state, holders, unshed })
    }

    /// What the copies on `nodes`, and those that follow one of them, have of other halves. The fittest
    /// founder comes last.
    async fn unshed(&self, id: PartitionId, nodes: &[&str]) -> Result<Vec<Unshed>> {
        let (survey, group, mut all) = (self.survey, group_of(id), Vec::new());
        let status = |group, node: &str| Some(survey.replicas(group).find(|it| it.0 == node)?.1);
        for (name, node) in reshaping_stores(survey) {
            let leader =
                || status(group, name).filter(|it| it.phase == Phase::Ready)?.leader.as_deref();
            if node.splits.get(&group).is_some_and(|path| !path.is_empty())
                && (nodes.contains(&name) || leader().is_some_and(|it| nodes.contains(&it)))
            {
                let takers = self.remote.call(survey.address(name), ListUnshed(id)).await??;
                let rows = |(taker, split)| Unshed { taker, split, node: name.into() };
                all.extend(takers.into_iter().map(rows));
            }
        }
        // One that has joined the lost history can only be called.
        all.sort_by_key(|it| {
            status(group_of(it.taker), &it.node).is_none_or(|it| it.phase != Phase::CatchingUp)
        });
        Ok(all)
    }

    pub async fn plan(&self) -> Result<Plan> {
        let roots = match self.survey.map.roots() {
            0 => self.configured_roots()?,
            roots => roots,
        };
        let ids =
            (0..self.parents.keys().map(|id| id.0 + 1).fold(roots, u16::max)).map(PartitionId);
        let remains = stream::iter(ids.clone()).map(|id| self.remains(id));
        let mut remains: Vec<_> = remains.buffered(GROUPS_AT_ONCE).try_collect().await?;
        for id in ids {
            if self.was_given_up(id, &remains).await? {
                let why = format!(
                    "the copies of partition-{id} are from a split that was given up. Start their \
                     stores on their newer disks, or restore a backup"
                );
                remains[usize::from(id.0)].state = State::Gone(Some(why));
            }
        }
        Plan::new(roots, remains, &self.parents)
    }

    /// Whether a partition went on into a later epoch without one of the splits that made this
    /// one. It then has newer rows of the same owners.
    async fn was_given_up(&self, id: PartitionId, remains: &[Remains]) -> Result<bool> {
        let path = |id: PartitionId| remains[usize::from(id.0)].path();
        for split in path(id).unwrap_or_default() {
            if path(split.parent).is_some_and(|path| !path.contains(split))
                && let Some(own) = self.majority(group_of(id)).await?.lineage
                && let Some(later) = self.majority(group_of(split.parent)).await?.lineage
                && later.replaced.contains(&own.epoch)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A log that replaces a lost one has only the configuration to tell it how owners were hashed.
    fn configured_roots(&self) -> Result<u16> {
        let (mut held, first_child) = (lost::orphans(self.survey), self.parents.keys().next());
        let configured = self.remote.config.cluster.partitions.get();
        held.retain(|group| first_child.is_none_or(|child| group.0 < child.0.into()));
        ensure!(
            held.is_empty() || held.iter().copied().eq((0..configured.into()).map(GroupId)),
            "the stores that answer hold {} partitions from before any split, and the configuration says {configured}. \
             Start every store, list each in the plan, and set `partitions` as it was",
            held.len()
        );
        Ok(configured)
    }
}
