//! Decides which partition is [split](halyard_model::Splits) next, and when. No IO happens here.
//!
//! No split is ever undone, and each partition costs its stores a Raft group. So a partition is split
//! unasked only when it is slow to copy, or when it is sizeable and the stores lack partitions to
//! share out. Splits are made one at a time, each while all the copies concerned are well.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use halyard_model::{ClusterMap, Error, PartitionId, Placement, Result, Role};

use super::{liveness::Led, placement::COPIES};

/// About three minutes of copying.
const LARGE_BYTES: u64 = 16 << 30;
const SIZEABLE_BYTES: u64 = LARGE_BYTES / 16;
/// Most of what a store of one core can decide.
const BUSY_COMMITS_A_SECOND: u64 = 1000;
const BUSY_FOR_MINUTES: usize = 5;
const MINUTE: Duration = Duration::from_secs(60);
/// With fewer, whole partitions cannot be shared out evenly.
const PARTITIONS_A_STORE: usize = 4;
const REPLICAS_A_STORE_MAX: usize = 256;
/// Beyond that of the partition with the most owners. One huge room stays huge in any half.
const MORE_HALVINGS_MAX: usize = 2;
/// A split holds up its parent's owners for a quarter of a second or less. Splitting every partition
/// once is spread over this long, so that under one write in a hundred meets that.
const A_DOUBLING: Duration = Duration::from_secs(40);
/// With fewer partitions, splits are as far apart as with this many.
const PACED_PARTITIONS_MIN: u32 = 16;

#[derive(Default)]
pub struct Splitter {
    /// How many partitions there were at the last tick.
    count: usize,
    since_split: Option<Duration>,
    since_last: Duration,
    /// The number of each partition's last commit, once a minute.
    samples: VecDeque<Vec<u64>>,
}

impl Splitter {
    pub fn tick(&mut self, elapsed: Duration, last_commits: impl ExactSizeIterator<Item = u64>) {
        let earlier = std::mem::replace(&mut self.count, last_commits.len());
        self.since_split = match (1..self.count).contains(&earlier) {
            true => Some(Duration::ZERO),
            false => self.since_split.map(|since| since + elapsed),
        };
        self.since_last += elapsed;
        if self.since_last >= MINUTE {
            self.since_last = Duration::ZERO;
            self.samples.push_back(last_commits.collect());
            self.samples.drain(..self.samples.len().saturating_sub(BUSY_FOR_MINUTES + 1));
        }
    }

    /// In the quietest of the last minutes. Zero if the partition has been split meanwhile.
    fn commits_a_second(&self, map: &ClusterMap, id: PartitionId) -> u64 {
        let known = self.samples.front().map_or(0, Vec::len);
        let is_changed = map.path_to(id).last().is_some_and(|it| usize::from(it.child.0) >= known);
        if self.samples.len() <= BUSY_FOR_MINUTES || is_changed {
            return 0;
        }
        let commit = |sample: &Vec<u64>| sample.get(usize::from(id.0)).copied().unwrap_or(0);
        let minutes = self.samples.iter().zip(self.samples.iter().skip(1));
        let commits = minutes.map(|(start, end)| commit(end).saturating_sub(commit(start)));
        commits.min().unwrap_or(0) / MINUTE.as_secs()
    }

    /// Names the next parent in `map`, if its time has come. `led` has an entry for each partition.
    /// None begins that `full` disks would hold up, since it could not be taken back.
    pub fn begin_next(&self, map: &mut ClusterMap, led: &[Option<&Led>], full: &BTreeSet<String>) {
        if map.splitting().is_some() || !map.log.has_majority(|name| !full.contains(name)) {
            return;
        }
        let is_well = |id: PartitionId| {
            let Placement { replicas, moving, .. } = &map.partitions[usize::from(id.0)];
            let is_live = |name| map.nodes.get(name).is_some_and(|node| node.live);
            !moving && replicas.iter().all(|name| is_live(name) && !full.contains(name))
        };
        let asked = map.splits().and_then(|splits| splits.due.first().copied());
        let Some(parent) = asked.or_else(|| self.most_deserving(map, led, is_well)) else {
            return;
        };
        // The last child counts too, so that splits go no faster than children come up.
        if led.iter().all(Option::is_some)
            && self.since_split.is_none_or(|since| since >= pause_before(map, parent))
            && is_well(parent)
        {
            map.edit_splits(|splits| {
                splits.due.drain(..usize::from(asked.is_some()));
                splits.under_way = Some(parent);
            });
        }
    }

    fn most_deserving(
        &self,
        map: &ClusterMap,
        led: &[Option<&Led>],
        is_well: impl Fn(PartitionId) -> bool,
    ) -> Option<PartitionId> {
        let wanted = (PARTITIONS_A_STORE * stores(map)).next_power_of_two();
        let are_few = map.partitions.len() < wanted;
        let bytes = |id: PartitionId| {
            let led = led[usize::from(id.0)].filter(|led| !led.has_other_half);
            led.map_or(0, |led| or_as_tested(led.bytes))
        };
        // In hundredths of what calls for a split.
        let need = |id| match are_few {
            true => (100 * bytes(id) / SIZEABLE_BYTES)
                .max(100 * self.commits_a_second(map, id) / BUSY_COMMITS_A_SECOND),
            false => 100 * bytes(id) / LARGE_BYTES,
        };
        let mut needy = map.partition_ids().filter(|id| need(*id) >= 100).peekable();
        needy.peek()?;
        let fewest = map.partition_ids().map(|id| map.path_to(id).len()).min()?;
        let may_split = |id: &PartitionId| {
            map.path_to(*id).len() <= fewest + MORE_HALVINGS_MAX && check(map, *id).is_ok()
        };
        needy.filter(|id| is_well(*id) && may_split(id)).max_by_key(|id| (need(*id), Reverse(*id)))
    }
}

/// The child is on the stores that its parent had at the split's commit, and gets the parent's
/// placement only when the log orders that, which may be much later. So until then no move of the
/// parent ends, and no store counts as rid of it.
pub fn keep_parents_holders(before: &ClusterMap, map: &mut ClusterMap) {
    let Some(parent) = map.splitting().map(|split| usize::from(split.parent.0)) else { return };
    let (was, now) = (&before.partitions[parent], &mut map.partitions[parent]);
    now.leaving = was.holders().filter(|name| !now.replicas.contains(name)).cloned().collect();
    now.moving |= !now.leaving.is_empty();
}

fn pause_before(map: &ClusterMap, parent: PartitionId) -> Duration {
    fail::fail_point!("split.pause", |_| Duration::ZERO);
    let like_it = u32::from(map.roots()) << map.path_to(parent).len();
    A_DOUBLING / like_it.max(PACED_PARTITIONS_MIN)
}

/// For a test that cannot write gigabytes.
fn or_as_tested(bytes: u64) -> u64 {
    fail::fail_point!("split.bytes", |given| given.map_or(bytes, |it| it.parse().unwrap()));
    bytes
}

fn stores(map: &ClusterMap) -> usize {
    map.nodes.values().filter(|node| node.serves(Role::Store)).count()
}

fn check(map: &ClusterMap, parent: PartitionId) -> Result<()> {
    let stores = stores(map).max(1);
    let most =
        (REPLICAS_A_STORE_MAX * stores / COPIES.min(stores)).min(ClusterMap::PARTITIONS_MAX.into());
    if parent.0 >= map.partition_count() {
        Err(Error::not_found(format!("there is no partition-{parent}")))
    } else if map.partitions.len() >= most {
        Err(Error::forbidden(format!(
            "the stores that are up can hold {most} partitions at most, with \
             {REPLICAS_A_STORE_MAX} replicas each. No cluster has more than {}",
            ClusterMap::PARTITIONS_MAX
        )))
    } else if map.path_to(parent).len() >= ClusterMap::SPLITS_IN_A_ROW_MAX {
        Err(Error::forbidden(format!("partition-{parent} has been split as often as it can be")))
    } else {
        Ok(())
    }
}

/// See [`Request::Split`](halyard_cluster::admin::Request::Split).
pub fn ask(map: &mut ClusterMap, after: u16, parents: &[PartitionId]) -> Result<()> {
    let mut planned = map.as_planned();
    let since =
        after.checked_sub(planned.roots()).and_then(|it| planned.parents().get(it.into()..));
    if since.is_some_and(|since| since.starts_with(parents)) {
        return Ok(());
    } else if planned.partition_count() != after {
        return Err(Error::forbidden("another split was planned meanwhile; run this again"));
    }
    for parent in parents {
        check(&planned, *parent)?;
        planned.split(*parent);
    }
    map.edit_splits(|splits| splits.due.extend(parents));
    Ok(())
}

#[cfg(test)]
mod tests {
    use halyard_model::Node;

    use super::*;

    const GIB: u64 = 1 << 30;

    fn map(stores: usize, partitions: usize) -> ClusterMap {
        let nodes = (0..stores).map(|n| (n.to_string(), Node::new("", [Role::Store]))).collect();
        let partitions = vec![Placement::on(vec!["0".into()]); partitions];
        let log = Placement::on(vec!["log".into()]);
        ClusterMap { nodes, partitions, log, ..ClusterMap::default() }
    }

    fn led(bytes: u64) -> Led {
        Led { bytes, ..Led::default() }
    }

    fn next(splitter: &Splitter, map: &mut ClusterMap, led: &[Led]) -> Option<u16> {
        splitter.begin_next(map, &Vec::from_iter(led.iter().map(Some)), &BTreeSet::new());
        map.splitting().map(|split| split.parent.0)
    }

    /// How many partitions there are in the end. Each has its share of `spread`, and the first `room`.
    fn settled(mut map: ClusterMap, spread: u64, room: u64) -> usize {
        loop {
            let share = |id| (spread / u64::from(map.roots())) >> map.path_to(id).len();
            let bytes = map.partition_ids().map(|id| share(id) + if id.0 == 0 { room } else { 0 });
            let led = Vec::from_iter(bytes.map(led));
            match next(&Splitter::default(), &mut map, &led) {
                Some(parent) => map.split(PartitionId(parent)),
                None => return map.partitions.len(),
            }
        }
    }

    #[test]
    fn partitions_follow_the_bytes_and_the_stores_but_not_one_huge_room() {
        for (stores, gib, partitions) in
            [(1, 100, 16), (1, 300, 32), (12, 10, 16), (12, 20, 32), (12, 500, 64), (60, 3500, 256)]
        {
            assert_eq!(settled(map(stores, 16), gib * GIB, 0), partitions, "{stores}, {gib} GiB");
        }
        assert_eq!(settled(map(3, 16), GIB, 50 * GIB), 19);
    }

    #[test]
    fn a_child_is_placed_on_every_store_that_its_parent_has_had_since_the_split_began() {
        let mut map = map(3, 1);
        map.edit_splits(|splits| splits.under_way = Some(PartitionId(0)));
        for store in ["1", "2"] {
            let before = map.clone();
            map.partitions[0] = Placement::on(vec![store.into()]);
            keep_parents_holders(&before, &mut map);
        }
        map.split(PartitionId(0));
        let child = &map.partitions[1];
        assert!(child.moving && child.holders().eq(["2", "1", "0"]));
    }

    #[test]
    fn bytes_that_are_about_to_be_dropped_cause_no_split() {
        let halved = Led { has_other_half: true, ..led(20 * GIB) };
        assert_eq!(next(&Splitter::default(), &mut map(1, 1), &[halved]), None);
    }

    #[test]
    fn only_lasting_load_splits_a_partition_and_only_once_for_the_same_minutes() {
        let (mut splitter, mut map, mut commits) = (Splitter::default(), map(3, 2), 0);
        for rate in [0, 9000, 9000, 9000, 9000, 900, 2000, 2000, 2000, 2000, 2000] {
            assert_eq!(next(&splitter, &mut map, &[led(0), led(0)]), None);
            commits += 60 * rate;
            splitter.tick(MINUTE, [0, commits].into_iter());
        }
        assert_eq!(next(&splitter, &mut map, &[led(0), led(0)]), Some(1));
        map.split(PartitionId(1));
        assert_eq!(next(&splitter, &mut map, &[led(0), led(0), led(0)]), None);
    }

    #[test]
    fn the_next_split_waits_in_proportion_to_the_owners_that_it_holds_up() {
        for (roots, ticks) in [(4, 10), (16, 10), (40, 4)] {
            let (mut splitter, mut map) = (Splitter::default(), map(3, roots));
            let mut ticks_until_next = |map: &mut ClusterMap| {
                (0..).find(|_| {
                    splitter.tick(Duration::from_millis(250), map.partitions.iter().map(|_| 0));
                    next(&splitter, map, &vec![led(0); map.partitions.len()]).is_some()
                })
            };
            ask(&mut map, roots as u16, &[0, 1].map(PartitionId)).unwrap();
            assert_eq!(ticks_until_next(&mut map), Some(0));
            map.split(PartitionId(0));
            assert_eq!(ticks_until_next(&mut map), Some(ticks));
        }
    }

    #[test]
    fn a_request_counts_once_and_waits_until_the_parents_copies_are_well() {
        let (splitter, mut map, parents) =
            (Splitter::default(), map(3, 1), [0, 1].map(PartitionId));
        (0..2).for_each(|_| ask(&mut map, 1, &parents).unwrap());
        assert!(
            ask(&mut map, 1, &parents[1..]).is_err()
                && ask(&mut map, 3, &[PartitionId(3)]).is_err()
        );
        assert!(ask(&mut map, 3, &Vec::from_iter((0..254).map(PartitionId))).is_err());
        assert_eq!(map.as_planned().parents(), parents);

        splitter.begin_next(&mut map, &[None], &BTreeSet::new());
        for full in ["0", "log"] {
            splitter.begin_next(&mut map, &[Some(&led(0))], &[full.into()].into());
        }
        assert_eq!(map.splitting(), None);
        map.nodes.get_mut("0").unwrap().live = false;
        assert_eq!(next(&splitter, &mut map, &[led(0)]), None);
        map.nodes.get_mut("0").unwrap().live = true;
        assert_eq!(next(&splitter, &mut map, &[led(0)]), Some(0));
        ask(&mut map, 1, &parents).unwrap();
        assert_eq!(map.as_planned().parents(), parents);
    }
}
