//! Takes searches from the network to a replica and its index.

use std::{
    num::NonZero,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_cluster::Cluster;
use halyard_model::{Error, PartitionId, Result};
use halyard_partition::{Store, View};
use halyard_protocol::{
    Declined, Measured, Query, Read,
    search::{Found, KeepIndex, SearchRooms},
};
use halyard_replica::Disk;
use tokio::time::timeout;

use crate::{
    background::in_background,
    index::Snapshot,
    keeper::{Keeper, Shelf, Slot},
    matching::{Outcome, search},
    places::SearchPlaces,
};

/// After this long the search goes to another replica, and later comes back.
const LONGEST_WAIT_FOR_INDEX: Duration = Duration::from_secs(2);
const TELL_OTHERS_EVERY: Duration = Duration::from_secs(60);

struct Searches {
    store: Store,
    cluster: Cluster,
    shelf: Arc<Shelf>,
    places: SearchPlaces,
}

/// Serves searches on a store, and keeps their indexes in its data folder.
pub fn start(store: Store, cluster: &Cluster, disk: &Disk, data_dir: &Path) {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let (network, shelf) = (cluster.network(), Arc::<Shelf>::default());
    let searches = Arc::new(Searches {
        store: store.clone(),
        cluster: cluster.clone(),
        shelf: shelf.clone(),
        places: SearchPlaces::new(cores),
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
        let _admitted = self.places.admit(&query.user).map_err(Declined::Failed)?;
        self.store.newest_commit(partition).ok_or(Declined::Elsewhere { leader: None })?;
        let (slot, query, began) = (self.shelf.slot(partition), Arc::new(query), Instant::now());
        self.tell_others(partition, &slot);
        let mut steps = slot.index.subscribe();
        loop {
            // In this order, so that the index is no newer than the rows.
            let index = slot.index_for(&horizon);
            let view = self.store.view(partition, horizon.clone()).await?;
            let (has_index, damage) = (index.is_some(), index.as_ref().map(|it| it.damage.clone()));
            let outcome = self.run(view, index, query.clone()).await;
            if outcome.is_err() && damage.is_some_and(|it| it.is_known()) {
                continue;
            }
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
        let running = self.places.run_for(&query.user).await?;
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
