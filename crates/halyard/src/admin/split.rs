//! `halyard admin split`: has partitions split sooner than the cluster would by itself.

use std::{cmp::Reverse, collections::BinaryHeap};

use anyhow::{Context, Result, ensure};
use halyard_cluster::admin::Request;
use halyard_model::{ClusterMap, PartitionId};
use itertools::Itertools;

use super::remote::Remote;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// As the status names it, such as partition-3
    #[arg(value_parser = partition)]
    partition: Option<PartitionId>,
    /// Split the partitions with the largest share of rooms and users, until there are this many
    #[arg(long, value_name = "PARTITIONS")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=ClusterMap::PARTITIONS_MAX.into()))]
    to: Option<u16>,
    /// Cancel the splits that have not begun
    #[arg(long)]
    cancel: bool,
}

fn partition(name: &str) -> Result<PartitionId> {
    let number = name.strip_prefix("partition-").unwrap_or(name).parse().ok();
    number.map(PartitionId).context("expected a partition's name, such as partition-3")
}

pub async fn run(remote: &Remote, Args { partition, to, cancel }: Args) -> Result<()> {
    let log = remote.ask_log(if cancel { Request::CancelSplits } else { Request::Status }).await?;
    let planned = log.map.as_planned();
    let (after, mut parents) = (planned.partition_count(), Vec::from_iter(partition));
    ensure!(
        to.is_none_or(|to| to >= after),
        "{after} partitions exist or are planned already, and no split can be undone"
    );
    let halvings = planned.partition_ids().map(|id| Reverse((planned.path_to(id).len(), id)));
    let mut widest_first = BinaryHeap::from_iter(halvings);
    for child in (after..to.unwrap_or(after)).map(PartitionId) {
        let Reverse((halvings, parent)) = widest_first.pop().context("there is no partition")?;
        widest_first.extend([parent, child].map(|half| Reverse((halvings + 1, half))));
        parents.push(parent);
    }
    let log = remote.ask_log(Request::Split { after, parents }).await?;
    match pending(&log.map) {
        Some(_) => println!(
            "Splitting until there are {} partitions. `halyard admin status --wait 600` ends once \
             that is done.",
            log.map.as_planned().partition_count()
        ),
        None => println!("There are {} partitions.", log.map.partition_count()),
    }
    Ok(())
}

/// For the status.
pub fn pending(map: &ClusterMap) -> Option<String> {
    let planned = map.as_planned();
    let (next, later) = planned.parents()[map.parents().len()..].split_first()?;
    let first = match map.splitting() {
        Some(_) => format!("partition-{next} is being split"),
        None => format!(
            "partition-{next} is to be split, once its replicas are ready, the disks have room \
             and every partition has a leader"
        ),
    };
    let rest = (!later.is_empty()).then(|| format!("{} more will follow", later.len()));
    Some([first].into_iter().chain(rest).join("; "))
}
