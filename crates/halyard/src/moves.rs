//! Tells the log of moves that make no progress, among those of the groups that this node leads.
//!
//! Only a group's leader can tell, since a node whose disk hangs, or which it cannot reach, still sends heartbeats.

use std::{collections::BTreeMap, time::Duration};

use halyard_cluster::{Cluster, calls::ReportStall};
use halyard_model::{Format, PartitionId};
use halyard_replica::{GroupId, Host, Newcomer};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(20);
/// A newcomer takes nothing while it checks the files that it has fetched, so a large one gets longer.
const CHECKED_IN_A_SECOND: u64 = 50 << 20;

pub async fn report_stalls(host: Host, cluster: Cluster) {
    let mut watch = Watch::default();
    loop {
        sleep(LOOK_EVERY).await;
        let map = cluster.map();
        // One that is down may only be restarting, and is given up by another rule.
        let is_up = |it: &Newcomer| map.nodes.get(&it.node).is_some_and(|node| node.live);
        let stalled = watch.tick(LOOK_EVERY, host.newcomers().into_iter().filter(is_up));
        for (group, node) in stalled.into_iter().filter(|_| map.format() >= Format(8)) {
            let partition = (group != GroupId::LOG).then_some(PartitionId(group.0 as u16));
            drop(cluster.ask_log_leader(ReportStall { partition, node }).await);
        }
    }
}

/// Each newcomer's progress, and for how long that has not changed. It has no IO and no clock.
#[derive(Default)]
struct Watch(BTreeMap<(GroupId, String), (u64, Duration)>);

impl Watch {
    /// Returns those that have stalled.
    fn tick(
        &mut self,
        elapsed: Duration,
        newcomers: impl Iterator<Item = Newcomer>,
    ) -> Vec<(GroupId, String)> {
        let (before, mut stalled) = (std::mem::take(&mut self.0), Vec::new());
        for Newcomer { group, node, progress, bytes } in newcomers {
            let key = (group, node);
            let unchanged = before.get(&key).filter(|(then, _)| *then == progress);
            let idle_for = unchanged.map_or(Duration::ZERO, |(_, idle_for)| *idle_for + elapsed);
            if idle_for >= PATIENCE + Duration::from_secs(bytes / CHECKED_IN_A_SECOND) {
                stalled.push(key.clone());
            }
            self.0.insert(key, (progress, idle_for));
        }
        stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_has_stalled_only_once_it_has_taken_nothing_for_long_given_its_size() {
        let stalls_at = |gib: u64, progress: fn(u64) -> u64| {
            let mut watch = Watch::default();
            (0..1000).find(|second| {
                let (node, progress, bytes) = ("new".into(), progress(*second), gib << 30);
                let newcomer = Newcomer { group: GroupId(0), node, progress, bytes };
                !watch.tick(LOOK_EVERY, [newcomer].into_iter()).is_empty()
            })
        };
        assert_eq!(stalls_at(0, |_| 0), Some(20));
        assert_eq!(stalls_at(0, |second| second / 15), None);
        assert_eq!(stalls_at(10, |second| second.min(100)), Some(324));
    }
}
