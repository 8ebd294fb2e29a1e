//! What a forced recovery asks of the stores, while the log is sealed, about splits that some disks
//! have lost.

use halyard_model::{ClusterMap, Error, Format, PartitionId, Result, Split};
use halyard_replica::GroupId;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use super::{Store, splitting};
use crate::THIS_COMMIT;

/// Has the parent's leader make a split whose child would be the next in the map.
#[derive(Serialize, Deserialize)]
pub struct SplitAgain(pub Split);

impl Message for SplitAgain {
    const NAME: &'static str = "store.SplitAgain";
    type Reply = Result<()>;
}

/// Asks a partition's leader whose rows it has yet to shed, and could give away again.
#[derive(Serialize, Deserialize)]
pub struct ListUnshed(pub PartitionId);

impl Message for ListUnshed {
    const NAME: &'static str = "store.ListUnshed";
    type Reply = Result<Vec<PartitionId>>;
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
    on(store, |store, SplitAgain(split)| split_again(store, split));
    on(store, |store, GiveUpChild(child)| give_up(store, child));
    on(store, |store, ListUnshed(parent)| async move {
        let rows = store.hosted(parent).map_err(|_| deposed(parent))?.rows(THIS_COMMIT);
        let is_allowed = store.0.cluster.format() >= Format(6);
        Ok(rows.halves().takers().filter(|_| is_allowed).collect())
    });
    on(store, |store, OpenChild(child)| async move {
        if store.hosted(child).is_err() {
            store.0.unawaited.lock().insert(child);
        }
        Ok(())
    });
}

fn on<M: Message, F>(store: &Store, answer: fn(Store, M) -> F)
where
    F: Future<Output = M::Reply> + Send + 'static,
{
    let serving = store.clone();
    store.0.cluster.network().on(move |message| answer(serving.clone(), message));
}

fn deposed(id: PartitionId) -> Error {
    Error::unavailable(format!("partition-{id} changed its leader"))
}

async fn split_again(store: Store, split: Split) -> Result<()> {
    let mut map = ClusterMap::clone(&store.0.cluster.map());
    map.edit_splits(|splits| splits.under_way = Some(split.parent));
    if map.splitting() != Some(split) {
        return Err(Error::unavailable("the store has yet to hear of the log's partitions"));
    }
    // The new leadership decides nothing under a sealed log.
    store.0.host.lead_afresh(GroupId(split.parent.0.into())).await;
    let hosted = store.hosted(split.parent).map_err(|_| deposed(split.parent))?;
    let leadership = (*hosted.group.leadership().borrow()).ok_or_else(|| deposed(split.parent))?;
    if hosted.rows(THIS_COMMIT).halves().path().any(|made| made == split) {
        let born = splitting::bear_again(&store, &hosted, leadership, split).await;
        return born.map_err(Error::unavailable);
    }
    // Migrations go on in both halves, and the renewal starts every walk through the owners anew.
    splitting::split(&store, &hosted, leadership, &map, |_| true).await.map_err(Error::unavailable)
}

async fn give_up(store: Store, child: PartitionId) -> Result<()> {
    if child.0 < store.0.cluster.map().partition_count() {
        return Err(Error::unavailable(format!("the store's map still has partition-{child}")));
    }
    store.0.host.give_up_fork(GroupId(child.0.into())).await.map_err(Error::unavailable)
}
