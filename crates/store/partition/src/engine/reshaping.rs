//! What a forced recovery asks of the stores, while the log is sealed, about splits that some disks
//! have lost.

use std::io;

use halyard_cluster::admin::SeedHalf;
use halyard_model::{ClusterMap, Error, PartitionId, Result, Split};
use halyard_replica::{Batch, Generation, GroupId};
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use super::{Store, machine::rows, splitting};
use crate::{THIS_COMMIT, halves::change_sides, ledger::HEAD};

/// Has the parent's leader make a split whose child would be the next in the map.
#[derive(Serialize, Deserialize)]
pub struct SplitAgain(pub Split);

impl Message for SplitAgain {
    const NAME: &'static str = "store.SplitAgain";
    type Reply = Result<()>;
}

/// Asks a store whose rows its copy of a partition has yet to shed, whether or not that is open.
#[derive(Serialize, Deserialize)]
pub struct ListUnshed(pub PartitionId);

impl Message for ListUnshed {
    const NAME: &'static str = "store.ListUnshed";
    type Reply = Result<Vec<(PartitionId, Split)>>;
}

/// Saves the node's copy of a partition, with what it has yet to shed. The reply names the file.
#[derive(Serialize, Deserialize)]
pub struct SaveUnshed(pub PartitionId);

impl Message for SaveUnshed {
    const NAME: &'static str = "store.SaveUnshed";
    type Reply = Result<String>;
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
    on(store, |store, ListUnshed(id)| async move {
        let view = store.0.host.disk().view(GroupId(id.0.into())).map_err(Error::unavailable)?;
        Ok(view.map_or(Vec::new(), |view| rows(view, THIS_COMMIT).halves().takers().collect()))
    });
    on(store, |store, SaveUnshed(id)| async move {
        let path = store.0.host.save_rows(GroupId(id.0.into())).await;
        Ok(path.map_err(Error::unavailable)?.display().to_string())
    });
    on(store, |store, half| async move { seed(&store, half).await.map_err(Error::unavailable) });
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
    // Migrations go on in both halves, and the renewal starts every walk through the owners anew.
    splitting::split(&store, &hosted, leadership, &map, |_| true).await.map_err(Error::unavailable)
}

async fn seed(store: &Store, SeedHalf { lost, from, generation }: SeedHalf) -> io::Result<()> {
    let (host, [group, from]) = (&store.0.host, [lost, from].map(|id| GroupId(id.0.into())));
    let turn = |view, batch: &mut Batch| {
        change_sides(lost, HEAD.get(&rows(view, THIS_COMMIT), ()).unwrap_or_default().commit, batch)
    };
    host.seed_from(from, group, turn).await?;
    host.force_recovery(group, Generation(generation));
    store.0.forks.send_replace(());
    Ok(())
}

async fn give_up(store: Store, child: PartitionId) -> Result<()> {
    if child.0 < store.0.cluster.map().partition_count() {
        return Err(Error::unavailable(format!("the store's map still has partition-{child}")));
    }
    store.0.host.give_up_fork(GroupId(child.0.into())).await.map_err(Error::unavailable)
}
