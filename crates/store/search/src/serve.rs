//! Takes searches from the network to a replica and its index.

use std::{
    num::NonZero,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_cluster::Cluster;
use halyard_model::{CommitNo, Error, PartitionId, Result};
use halyard_partition::{Store, View};
use halyard_protocol::{
    Declined, Measured, Query, Read,
    search::{Found, KeepIndex, SINCE, SearchRooms},
};
use halyard_replica::Disk;
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    background::in_background,
    index::Snapshot,
    keeper::{Keeper, Shelf, Slot},
    matching::{Outcome, search},
};

/// After this long the search goes to another replica, and later comes back.
const LONGEST_WAIT_FOR_INDEX: Duration = Duration::from_secs(2);
const TELL_OTHERS_EVERY: Duration = Duration::from_secs(60);
const MOST_WAITING: usize = 1024;

struct Searches {
    store: Store,
    cluster: Cluster,
    shelf: Arc<Shelf>,
    admitted: Semaphore,
    /// One for each core, and at least two, so that a long search does not hold up all others.
    running: Arc<Semaphore>,
}

/// Serves searches on a store, and keeps their indexes in its data folder.
pub fn start(store: Store, cluster: &Cluster, disk: &Disk, data_dir: &Path) {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let (network, shelf) = (cluster.network(), Arc::<Shelf>::default());
    let searches = Arc::new(Searches {
        store: store.clone(),
        cluster: cluster.clone(),
        shelf: shelf.clone(),
        admitted: Semaphore::new(MOST_WAITING),
        running: Arc::new(Semaphore::new(cores.max(2))),
    });
    let told = shelf.clone();
    network.on(move |KeepIndex(partition)| {
        told.slot(partition);
        async {}
    });
    let took = metrics::histogram!("halyard_partition_query_seconds", "query" => SearchRooms::NAME);
    network.on(move |read: Read<SearchRooms>| {
        let (searches, took, began) = (searches.clone(), took.clone(), Instant::now());
        async move {
            let reply = searches.answer(read).await?;
            took.record(began.elapsed());
            // A page of ids is within any allowance.
            let bytes = postcard::experimental::serialized_size(&reply).unwrap_or_default();
            Ok(Measured::Within { reply, bytes, share: None })
        }
    });
    let (cluster, disk, folder) = (cluster.clone(), disk.clone(), data_dir.join("search"));
    network.spawn(Keeper { store, cluster, disk, folder, shelf }.run());
}

impl Searches {
    async fn answer(&self, read: Read<SearchRooms>) -> Result<Found, Declined> {
        let Read { partition, horizon, query, .. } = read;
        let busy = |_| Declined::Failed(Error::Overloaded { retry_after_ms: 500 });
        let _admitted = self.admitted.try_acquire().map_err(busy)?;
        self.store.newest_commit(partition).ok_or(Declined::Elsewhere { leader: None })?;
        let (slot, query, began) = (self.shelf.slot(partition), Arc::new(query), Instant::now());
        self.tell_others(partition, &slot);
        let mut steps = slot.index.subscribe();
        loop {
            // In this order, so that the index is no newer than the rows.
            let index = slot.index_for(&horizon);
            let view = self.store.view(partition, horizon.clone()).await?;
            let has_index = index.is_some();
            let outcome = self.run(view, index, query.clone()).await;
            let Outcome { found, behind } = outcome.map_err(Declined::Failed)?;
            if !behind.is_empty() || !has_index {
                self.shelf.wish(&slot, behind);
            }
            if let Some(found) = found {
                return Ok(found);
            }
            let left = LONGEST_WAIT_FOR_INDEX.saturating_sub(began.elapsed());
            if left.is_zero() || timeout(left, steps.changed()).await.is_err() {
                metrics::counter!("halyard_search_behind_total").increment(1);
                let cause = "the index for searches is still being built. Try again shortly";
                return Err(Declined::Failed(Error::unavailable(cause)));
            }
        }
    }

    async fn run(
        &self,
        view: View,
        index: Option<Snapshot>,
        query: Arc<SearchRooms>,
    ) -> Result<Outcome> {
        // A partition takes on the format with its first commit, and has nothing to find before.
        if view.format() < SINCE && view.upto() > CommitNo(0) {
            return Err(Error::unavailable("the partition has yet to reach the cluster's format"));
        }
        let running = self.running.clone().acquire_owned().await;
        let work = move || {
            let _running = running;
            let outcome = search(&view, index.as_ref(), &query);
            view.require_exact().and(outcome)
        };
        in_background("searching", work).await?
    }

    fn tell_others(&self, partition: PartitionId, slot: &Slot) {
        let mut told = slot.told_others.lock();
        if told.is_some_and(|at| at.elapsed() < TELL_OTHERS_EVERY) {
            return;
        }
        *told = Some(Instant::now());
        let map = self.cluster.map();
        let holders =
            map.partitions.get(usize::from(partition.0)).into_iter().flat_map(|it| it.holders());
        for node in
            holders.filter(|it| *it != self.cluster.name()).filter_map(|it| map.nodes.get(it))
        {
            let (cluster, address) = (self.cluster.clone(), node.address.clone());
            let tell = async move { drop(cluster.call_node(&address, KeepIndex(partition)).await) };
            self.cluster.network().spawn(tell);
        }
    }
}
