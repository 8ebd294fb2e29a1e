//! What a forced recovery asks of the stores, while the log is sealed, about splits that some disks
//! have lost. Nothing here is stored in a new form.

use halyard_model::{ClusterMap, Error, PartitionId, Result, Split};
use halyard_replica::GroupId;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use super::{Store, splitting};

/// Has the parent's leader make a split whose child would be the next in the map.
#[derive(Serialize, Deserialize)]
pub struct SplitAgain(pub Split);

impl Message for SplitAgain {
    const NAME: &'static str = "store.SplitAgain";
    type Reply = Result<()>;
}

/// Sets aside the node's copy of a child that the map lacks, since its id will be used again.
#[derive(Serialize, Deserialize)]
pub struct GiveUpChild(pub PartitionId);

impl Message for GiveUpChild {
    const NAME: &'static str = "store.GiveUpChild";
    type Reply = Result<()>;
}

/// Has the node open its copy of a child without waiting for the parent's to make it.
#[derive(Serialize, Deserialize)]
pub struct OpenChild(pub PartitionId);

impl Message for OpenChild {
    const NAME: &'static str = "store.OpenChild";
    type Reply = Result<()>;
}

pub(super) fn serve(store: &Store) {
    let (network, [one, two, three]) = (store.0.cluster.network(), [(); 3].map(|()| store.clone()));
    network.on(move |SplitAgain(split)| split_again(one.clone(), split));
    network.on(move |GiveUpChild(child)| give_up(two.clone(), child));
    network.on(move |OpenChild(child)| {
        if three.hosted(child).is_err() {
            three.0.unawaited.lock().insert(child);
        }
        async { Ok(()) }
    });
}

async fn split_again(store: Store, split: Split) -> Result<()> {
    let mut map = ClusterMap::clone(&store.0.cluster.map());
    map.edit_splits(|splits| splits.under_way = Some(split.parent));
    if map.splitting() != Some(split) {
        return Err(Error::unavailable("the store has yet to hear of the log's partitions"));
    }
    // The new leadership decides nothing under a sealed log.
    store.0.host.lead_afresh(GroupId(split.parent.0.into())).await;
    let deposed = || Error::unavailable(format!("partition-{} changed its leader", split.parent));
    let hosted = store.hosted(split.parent).map_err(|_| deposed())?;
    let leadership = (*hosted.group.leadership().borrow()).ok_or_else(deposed)?;
    // Migrations go on in both halves, and the renewal starts every walk through the owners anew.
    splitting::split(&store, &hosted, leadership, &map, |_| true).await.map_err(Error::unavailable)
}

async fn give_up(store: Store, child: PartitionId) -> Result<()> {
    if child.0 < store.0.cluster.map().partition_count() {
        return Err(Error::unavailable(format!("the store's map still has partition-{child}")));
    }
    store.0.host.give_up_fork(GroupId(child.0.into())).await.map_err(Error::unavailable)
}
