//! Counts the accounts, and those in use, a page at a time.

use std::time::Duration;

use halyard_cluster::Cluster;
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::operating::{Census, CountAccounts};
use metrics::gauge;
use tokio::time::{Instant, sleep};

/// A node that has just started, or just begun to lead, has better things to do.
const LOOK_EVERY: Duration = Duration::from_secs(600);
const COUNT_EVERY: Duration = Duration::from_secs(6 * 3600);
/// So the stores spend at most a tenth of one core on it.
const REST_PER_WORK: u32 = 9;

/// With `rests`, it leaves the stores alone for most of the time.
pub async fn count_accounts(cluster: &Cluster, rests: bool) -> Result<Census> {
    let (first, mut census) = (cluster.frontier().await?, Census::default());
    for partition in first.map.partition_ids() {
        let mut next = Some(None);
        while let Some(after) = next {
            let (began, log) = (Instant::now(), cluster.frontier().await?);
            if !log.has_owners_of(&first) {
                return Err(Error::unavailable("a partition was split meanwhile"));
            }
            let count = CountAccounts { after, now_ms: now_ms() };
            let (page, last) = cluster.read_partition(&log, partition, count).await?;
            census.add(page);
            next = last.map(Some);
            if rests {
                sleep(began.elapsed() * REST_PER_WORK).await;
            }
        }
    }
    Ok(census)
}

/// Only the log's leader counts. The gauges of one that has led go back to 0.
pub(crate) async fn keep_counting(cluster: Cluster, leads_log: impl Fn() -> bool) {
    let mut counted_at = None::<Instant>;
    loop {
        sleep(LOOK_EVERY).await;
        if !leads_log() {
            counted_at.take().into_iter().for_each(|_| report(Census::default()));
        } else if counted_at.is_none_or(|at| at.elapsed() >= COUNT_EVERY)
            && let Ok(census) = count_accounts(&cluster, true).await
        {
            report(census);
            counted_at = Some(Instant::now());
        }
    }
}

fn report(Census { accounts, active }: Census) {
    gauge!("halyard_accounts").set(accounts as f64);
    for (days, count) in Census::DAYS.into_iter().zip(active) {
        gauge!("halyard_active_users", "days" => days.to_string()).set(count as f64);
    }
}
