//! Charges what a request stores to whoever sent it.
//!
//! Each command names the *payer* of the request or job that makes it, and its store [charges](Cluster::charge)
//! the rows that it wrote. So no command has to know what it costs, and a client gains nothing by hanging up.
//!
//! No write waits for that. Payers share a fixed number of counters, and whoever fills one is charged
//! for all of it, which on average is what they wrote.

use std::{
    cell::RefCell,
    hash::{BuildHasher, RandomState},
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use halyard_model::{PartitionId, Result, Role};
use halyard_protocol::{
    Payer,
    accounts::{CountBytes, GetSpace, OverQuota, Space},
};
use tokio::{runtime::Handle, time::timeout};

use crate::Cluster;

const COUNTERS: usize = 1 << 14;
const CHARGED_AT_ONCE: i64 = 1 << 20;
const SPACE_TOLD_WITHIN: Duration = Duration::from_millis(500);

tokio::task_local! {
    static PAYER: RefCell<Option<Payer>>;
}

/// Has `payer` charged for the writes that `work` makes in its own task, and for their jobs.
pub fn paid_by<F: Future>(payer: Option<Payer>, work: F) -> impl Future<Output = F::Output> {
    PAYER.scope(RefCell::new(payer), work)
}

/// For work within [`paid_by`] that has just found out whose it is.
pub fn name_payer(payer: Payer) {
    PAYER.with(|it| it.replace(Some(payer)));
}

pub fn payer() -> Option<Payer> {
    PAYER.try_with(|it| it.borrow().clone()).ok().flatten()
}

pub(crate) struct Meter {
    key: RandomState,
    counters: Box<[AtomicI64]>,
    /// A slow command is decided on a thread that has none.
    runtime: Handle,
}

impl Default for Meter {
    fn default() -> Self {
        let counters = (0..COUNTERS).map(|_| AtomicI64::new(0)).collect();
        Self { key: RandomState::new(), counters, runtime: Handle::current() }
    }
}

impl Cluster {
    /// For bytes that are stored with `owner`, or deleted there. Returns at once. If that takes the
    /// payer over their quota, the workers are told.
    pub fn charge(&self, payer: &Payer, owner: &str, bytes: i64) {
        self.add_to_meter(payer, owner, bytes);
        if bytes > 0 && payer.is_for_others() {
            self.add_to_meter(Payer::all_others(), owner, bytes);
        }
    }

    fn add_to_meter(&self, payer: &Payer, owner: &str, bytes: i64) {
        let Meter { key, counters, runtime } = self.meter();
        let counter = &counters[key.hash_one(payer) as usize % COUNTERS];
        let (Ok(held) | Err(held)) =
            counter.fetch_update(Relaxed, Relaxed, |held| Some((held + bytes) % CHARGED_AT_ONCE));
        let due = (held + bytes) / CHARGED_AT_ONCE * CHARGED_AT_ONCE;
        if due != 0 {
            let (_entered, partition) = (runtime.enter(), self.map().partition_of(owner));
            self.network().spawn(self.clone().settle(payer.clone(), partition, due));
        }
    }

    async fn settle(self, payer: Payer, partition: PartitionId, bytes: i64) {
        if self.count(&payer, partition, bytes).await == Ok(false) && bytes > 0 {
            let (map, news) = (self.map(), OverQuota(payer, partition));
            let workers = map.nodes.values().filter(|node| node.roles.contains(&Role::Sync));
            join_all(workers.map(|node| self.call_node(&node.address, news.clone()))).await;
        }
    }

    /// Adds to the payer's count, and says whether the disks of `partition` allow for that.
    pub async fn count(&self, payer: &Payer, partition: PartitionId, bytes: i64) -> Result<bool> {
        let space = self.space(partition).await;
        if payer == Payer::all_others() {
            Ok(space.is_none_or(|space| space.open_to_others() > 0))
        } else {
            self.write(CountBytes { payer: payer.clone(), bytes, space }).await
        }
    }

    /// Of the [`tightest`] disk that takes what is written to `partition`.
    pub async fn space(&self, partition: PartitionId) -> Option<Space> {
        let map = self.map();
        let stores = map.partitions.get(usize::from(partition.0))?.replicas.iter();
        let stores = stores.filter_map(|name| map.nodes.get(name)).filter(|node| node.live);
        let asking =
            stores.map(|it| timeout(SPACE_TOLD_WITHIN, self.call_node(&it.address, GetSpace)));
        tightest(join_all(asking).await.into_iter().flatten().flatten().collect())
    }
}

/// A disk that is full already, or far fuller than the next, is passed over. Something else has
/// filled it, and that must cost no more than its node's death.
fn tightest(mut disks: Vec<Space>) -> Option<Space> {
    disks.retain(|disk| disk.spare > 0);
    disks.sort_by_key(|disk| disk.spare);
    match disks[..] {
        [odd, next, _, ..] if odd.spare < next.spare / 4 => Some(next),
        _ => disks.first().copied(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_disk_counts_unless_the_group_can_do_without_it() {
        let of = |spare: &[u64]| {
            tightest(spare.iter().map(|&spare| Space { spare, taken: 0 }).collect())
                .map(|it| it.spare)
        };
        assert_eq!(of(&[90, 40, 100]), Some(40));
        assert_eq!(of(&[90, 5, 100]), Some(90));
        assert_eq!(of(&[90, 0, 100]), Some(90));
        assert_eq!(of(&[0, 5, 100]), Some(5));
        assert_eq!(of(&[0]), None);
    }
}
