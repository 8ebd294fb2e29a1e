//! Plans which partitions a forced recovery leaves, and where each gets its rows. No IO happens here.
//!
//! The disks may hold more splits than the log, or fewer. Ids have no holes, so every child stays that
//! is older than one which goes on. If its own copies are gone and its parent's are from before the
//! split, the parent is split again. A half whose copies are all empty is founded from the rows that the
//! other has yet to shed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use halyard_log::{COPIES, recovery::Reshape};
use halyard_model::{ClusterMap, PartitionId, Placement, Split};

/// What is left of one partition.
#[derive(Clone, Debug)]
pub struct Remains {
    pub state: State,
    /// The nodes that it must be placed on, with its voters first.
    pub holders: Vec<String>,
    pub unshed: Vec<Unshed>,
}

/// The rows of `taker` as of `split`, which one node's copy of the other half still has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unshed {
    pub taker: PartitionId,
    pub split: Split,
    pub node: String,
}

#[derive(Clone, Debug)]
pub enum State {
    /// A majority holds one history, which has been through these splits.
    Held(Vec<Split>),
    /// It may be given up. With a reason, it cannot be founded anew.
    Gone(Option<String>),
    /// For this reason it can neither go on nor be given up.
    Short(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Kept,
    SplitAgain,
    FoundedFrom(PartitionId, Unshed),
    /// No partition has its owners' rows.
    FoundedEmpty,
    Blocked(String),
}

pub struct Plan {
    /// Has the planned splits, and no nodes.
    shape: ClusterMap,
    fates: Vec<Fate>,
    /// Also of those that are given up.
    pub remains: Vec<Remains>,
}

impl Remains {
    pub fn path(&self) -> Option<&[Split]> {
        if let State::Held(path) = &self.state { Some(path) } else { None }
    }
}

impl Plan {
    /// `remains` are by id, up to the youngest that anything names. `hints` are the parents of
    /// children according to the log, or to disks that do not go on.
    pub fn new(
        roots: u16,
        remains: Vec<Remains>,
        hints: &BTreeMap<PartitionId, PartitionId>,
    ) -> Result<Self> {
        let named = Vec::from_iter(remains.iter().filter_map(Remains::path).flatten().copied());
        let of = |id: PartitionId| &remains[usize::from(id.0)];
        let is_short = |id| matches!(of(id).state, State::Short(_));
        // A parent that cannot be heard may have the split.
        let unsettled =
            hints.iter().filter(|(child, parent)| is_short(**child) || is_short(**parent));
        let youngest = named.iter().map(|it| it.child).chain(unsettled.map(|it| *it.0)).max();

        let frozen = |id| {
            let all = (0..).map(PartitionId).zip(&remains);
            let all = all.flat_map(|(from, it)| it.unshed.iter().map(move |rows| (from, rows)));
            let newest = all.filter(|it| it.1.taker == id).max_by_key(|it| it.1.split.child);
            newest.map(|(from, rows)| Fate::FoundedFrom(from, rows.clone()))
        };
        let by_itself = |id| match of(id).state.clone() {
            State::Held(_) => Fate::Kept,
            State::Gone(None) => frozen(id).unwrap_or(Fate::FoundedEmpty),
            State::Gone(Some(why)) | State::Short(why) => Fate::Blocked(why),
        };
        let partitions = vec![Placement::default(); roots.into()];
        let mut shape = ClusterMap { partitions, ..ClusterMap::default() };
        let mut fates = Vec::from_iter(shape.partition_ids().map(by_itself));
        for child in (roots..=youngest.unwrap_or_default().0).map(PartitionId) {
            let certain = named.iter().find(|it| it.child == child).map(|it| it.parent);
            // A later child of the same parent would name this split. So the true parent fits, and
            // any other that does is as good.
            let fits = |id: &_| !named.iter().any(|it| it.parent == *id && it.child > child);
            let hinted = hints.get(&child).copied().filter(|id| fits(id) || is_short(child));
            let widest = || {
                let fitting = shape.partition_ids().filter(fits);
                fitting.min_by_key(|id| (is_short(*id), shape.path_to(*id).len()))
            };
            let parent = certain.or(hinted).or_else(widest).with_context(|| mixed(child))?;
            let heir = match &fates[usize::from(parent.0)] {
                Fate::FoundedFrom(from, _) => *from,
                _ => parent,
            };
            let has_given_away =
                of(heir).path().is_some_and(|it| it.contains(&Split { parent, child }));
            // One that has run and does not name itself was founded empty.
            let goes_on = is_short(child) || certain.is_some() && of(child).path().is_some();
            fates.push(match &fates[usize::from(parent.0)] {
                _ if goes_on || has_given_away => by_itself(child),
                blocked @ Fate::Blocked(_) => blocked.clone(),
                _ => Fate::SplitAgain,
            });
            shape.split(parent);
        }
        for id in shape.partition_ids().filter(|id| fates[usize::from(id.0)] == Fate::Kept) {
            // One that was made again shows its parent's later splits, until it has been opened.
            let path = of(id).path().into_iter().flatten().copied();
            let path = Vec::from_iter(path.filter(|it| it.child <= id || it.parent == id));
            ensure!(shape.path_to(id).starts_with(&path), mixed(id));
        }
        Ok(Self { shape, fates, remains })
    }

    pub fn fates(&self) -> impl Iterator<Item = (PartitionId, &Fate)> {
        self.shape.partition_ids().zip(&self.fates)
    }

    /// What children have yet to shed of parents that go on from before their splits.
    pub fn outlived(&self) -> impl Iterator<Item = (PartitionId, &Unshed)> {
        let kept = self.fates().filter(|(_, fate)| **fate == Fate::Kept);
        let of = |id: PartitionId| &self.remains[usize::from(id.0)];
        let all = kept.flat_map(move |(id, _)| of(id).unshed.iter().map(move |rows| (id, rows)));
        all.filter(|(_, rows)| {
            let taker = self.remains.get(usize::from(rows.taker.0)).and_then(Remains::path);
            rows.taker == rows.split.parent && taker.is_some_and(|it| !it.contains(&rows.split))
        })
    }

    /// The oldest that must be made again.
    pub fn next_split(&self) -> Option<Split> {
        let (child, _) = self.fates().find(|(_, fate)| **fate == Fate::SplitAgain)?;
        Some(Split { parent: self.shape.parent_of(child)?, child })
    }

    /// The next change to a sealed log's `map`. A child is made only while the map lacks it, so that
    /// ends before [`Self::next_split`]. `earlier` is the map from before any such change.
    pub fn reshape(&self, map: &ClusterMap, earlier: &ClusterMap) -> Option<Reshape> {
        let count = self.next_split().map_or(self.shape.partition_count(), |it| it.child.0);
        self.listing(count, map, earlier)
    }

    /// The same, when no more children will be made. A parent then keeps the rows of those that it lacks.
    pub fn list_all(&self, map: &ClusterMap, earlier: &ClusterMap) -> Option<Reshape> {
        self.listing(self.shape.partition_count(), map, earlier)
    }

    fn listing(&self, count: u16, map: &ClusterMap, earlier: &ClusterMap) -> Option<Reshape> {
        let wanted = &self.shape.parents()[..usize::from(count - map.roots())];
        let shared = wanted.iter().zip(map.parents()).take_while(|(a, b)| a == b).count();
        let parents = if shared < map.parents().len() { &wanted[..shared] } else { wanted };
        let mut placements = map.partitions.clone();
        for (id, parent) in (usize::from(map.roots())..).zip(parents).skip(shared) {
            let holders = &self.remains[id].holders;
            let has_all = |it: &&Placement| holders.iter().all(|a| it.holders().any(|b| a == b));
            let usual = earlier.partitions.get(id).into_iter();
            let usual = usual.chain([&placements[usize::from(parent.0)]]).find(has_all).cloned();
            placements.push(usual.unwrap_or_else(|| {
                let (replicas, leaving) = holders.split_at(holders.len().min(COPIES));
                Placement { leaving: leaving.into(), ..Placement::on(replicas.into()) }
            }));
        }
        let added = placements.split_off(map.partitions.len());
        (parents != map.parents()).then(|| Reshape {
            parents: parents.into(),
            added,
            map_version: map.version,
        })
    }
}

fn mixed(id: PartitionId) -> String {
    format!(
        "the stores disagree about the splits that led to partition-{id}, so their disks are of \
         different histories. Start all nodes on disks of one history, or restore a backup"
    )
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const ROOTS: u16 = 2;

    fn map(parents: &[u16]) -> ClusterMap {
        let partitions = vec![Placement::default(); ROOTS.into()];
        let mut map = ClusterMap { partitions, ..ClusterMap::default() };
        parents.iter().for_each(|parent| map.split(PartitionId(*parent)));
        map
    }

    /// As it was after the splits of `parents`.
    fn copy(id: u16, parents: &[u16]) -> State {
        let (id, map) = (PartitionId(id), map(parents));
        if id.0 < map.partition_count() { State::Held(map.path_to(id)) } else { State::Gone(None) }
    }

    fn plan(states: &[State], log: &ClusterMap) -> Result<Plan> {
        let remains = states.iter().map(|it| Remains {
            state: it.clone(),
            holders: Vec::new(),
            unshed: Vec::new(),
        });
        let hints = log.partition_ids().filter_map(|id| Some((id, log.parent_of(id)?)));
        Plan::new(ROOTS, remains.collect(), &hints.collect())
    }

    /// Plans afresh before each step, as after a command that was killed.
    fn carry_out(states: &mut [State], mut log: ClusterMap) -> ClusterMap {
        for _ in 0..20 {
            let plan = plan(states, &log).unwrap();
            for (child, fate) in plan.fates() {
                let has_shed = |(parent, state): (PartitionId, &State)| matches!(state, State::Held(path) if path.contains(&Split { parent, child }));
                let is_lost = matches!(states[usize::from(child.0)], State::Gone(_))
                    && (0..).map(PartitionId).zip(&*states).any(has_shed);
                assert_eq!(*fate == Fate::FoundedEmpty, is_lost);
                assert!(!matches!(fate, Fate::Blocked(_)));
            }
            if let Some(Reshape { parents, .. }) = plan.reshape(&log, &log) {
                log = map(&Vec::from_iter(parents.iter().map(|id| id.0)));
            } else if let Some(Split { parent, child }) = plan.next_split() {
                assert_eq!(child.0, log.partition_count());
                let mut after = log.clone();
                after.split(parent);
                for half in [parent, child] {
                    states[usize::from(half.0)] = State::Held(after.path_to(half));
                }
            } else {
                return log;
            }
        }
        panic!("it never ends");
    }

    #[test]
    fn however_far_each_group_has_gone_back_all_that_are_left_go_on_and_no_held_row_is_given_up() {
        for history in (0..3).map(|made| 0..ROOTS + made).multi_cartesian_product() {
            for ages in (0..6).map(|_| 0..=history.len()).multi_cartesian_product() {
                let before = (0..).zip(&ages[1..]).map(|(id, age)| copy(id, &history[..*age]));
                let before = Vec::from_iter(before);
                let log = carry_out(&mut before.clone(), map(&history[..ages[0]]));
                for (id, state) in (0..).map(PartitionId).zip(&before) {
                    if let State::Held(path) = state {
                        assert!(id.0 < log.partition_count() && log.path_to(id).starts_with(path));
                    }
                }
            }
        }
    }

    #[test]
    fn a_child_is_founded_empty_only_if_its_parent_has_given_its_rows_away() {
        let fate = |parent: State, child: State| {
            let states = [parent, copy(1, &[0, 1]), child, copy(3, &[0, 1])];
            plan(&states, &map(&[0, 1])).unwrap().fates.remove(2)
        };
        let (why, blocked) = (String::new, Fate::Blocked(String::new()));
        assert_eq!(fate(copy(0, &[0]), State::Gone(None)), Fate::FoundedEmpty);
        assert_eq!(fate(copy(0, &[0]), State::Gone(Some(why()))), blocked);
        assert_eq!(fate(copy(0, &[]), State::Gone(Some(why()))), Fate::SplitAgain);
        assert_eq!(fate(copy(0, &[]), State::Held(Vec::new())), Fate::SplitAgain);
        assert_eq!(fate(copy(0, &[]), State::Short(why())), blocked);
        assert_eq!(fate(State::Short(why()), State::Gone(None)), blocked);
    }

    #[test]
    fn a_lost_parent_gets_the_newest_rows_that_a_child_has_yet_to_shed() {
        let log = map(&[0, 0]);
        let rows = |child| {
            let split = Split { parent: PartitionId(0), child: PartitionId(child) };
            Unshed { taker: split.parent, split, node: String::new() }
        };
        let states = [State::Gone(None), copy(1, &[]), copy(2, &[0, 0]), copy(3, &[0, 0])];
        let mut plan = plan(&states, &log).unwrap();
        assert_eq!(plan.fates[0], Fate::FoundedEmpty);
        for child in [2, 3] {
            plan.remains[usize::from(child)].unshed.push(rows(child));
            plan = Plan::new(ROOTS, plan.remains, &BTreeMap::new()).unwrap();
            assert_eq!(plan.fates[0], Fate::FoundedFrom(PartitionId(child), rows(child)));
        }
    }

    #[test]
    fn an_unopened_copy_of_a_parent_with_later_splits_is_kept() {
        let states = [0, 1, 0, 3].map(|id| copy(id, &[0, 0]));
        assert!(plan(&states, &map(&[])).unwrap().fates().all(|(_, fate)| *fate == Fate::Kept));
    }

    #[test]
    fn two_parents_of_one_child_are_refused() {
        assert!(plan(&[copy(0, &[0]), copy(1, &[1]), copy(2, &[1])], &map(&[1])).is_err());
    }
}
