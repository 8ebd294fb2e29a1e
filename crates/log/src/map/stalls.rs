//! The nodes to which a group could not be copied, as its leader has lately said.

use std::{collections::BTreeMap, time::Duration};

use halyard_cluster::calls::ReportStall;
use halyard_model::PartitionId;

/// Then the node is tried again, since it may have been mended.
const AVOIDED_FOR: Duration = Duration::from_secs(120);

/// By group, in the order in which they stalled, each with the age of the last report.
#[derive(Default)]
pub struct Stalls(BTreeMap<Option<PartitionId>, Vec<(String, Duration)>>);

impl Stalls {
    pub fn hear(&mut self, ReportStall { partition, node }: ReportStall) {
        let stalled = self.0.entry(partition).or_default();
        match stalled.iter_mut().find(|(name, _)| *name == node) {
            Some((_, age)) => *age = Duration::ZERO,
            None => {
                tracing::warn!(node, ?partition, "a replica's copy makes no progress");
                stalled.push((node, Duration::ZERO));
            }
        }
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.0.retain(|_, stalled| {
            stalled.iter_mut().for_each(|(_, age)| *age += elapsed);
            stalled.retain(|(_, age)| *age < AVOIDED_FOR);
            !stalled.is_empty()
        });
    }

    /// `None` is the log.
    pub fn of(&self, partition: Option<PartitionId>) -> Vec<String> {
        self.0.get(&partition).into_iter().flatten().map(|(name, _)| name.clone()).collect()
    }
}
