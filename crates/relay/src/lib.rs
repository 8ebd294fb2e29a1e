//! Keeps the log's leader small.
//!
//! A relay serves the log's own calls. It repeats the feed and the map downward, and merges
//! appends, fences and heartbeats upward. It holds only soft state and vouches for nothing itself:
//! every fence and beat that it gives out came from the log after it was asked for.

mod packed_bodies;

use std::sync::Arc;

use halyard_cluster::{
    Cluster, Feed,
    calls::{Append, Fence, FetchPackedBody, Follow, Followed, GetFrontier, Heartbeat},
};
use halyard_model::{Result, Role};
use halyard_protocol::Declined;
use halyard_wire::Message;

use crate::packed_bodies::PackedBodies;

/// Starts relaying on the cluster's network. On a node of the log this does nothing, because the
/// log serves the same calls there.
pub fn start(cluster: &Cluster, feed: &Feed) {
    if cluster.node().roles.contains(&Role::Log) {
        return;
    }
    pass_up(cluster, async |cluster, Append(records)| cluster.append(records).await);
    pass_up(cluster, async |cluster, Fence| cluster.fence().await);
    let fresh = feed.clone();
    pass_up(cluster, move |_, GetFrontier| {
        let feed = fresh.clone();
        async move { feed.fresh().await }
    });
    let tail = feed.tail().clone();
    pass_up(cluster, move |cluster, Heartbeat { reports, map_version }| {
        let tail = tail.clone();
        async move { cluster.report(reports).await.map(|()| tail.map_news(map_version)) }
    });

    let bodies = Arc::new(PackedBodies::default());
    pass_up(cluster, move |cluster, FetchPackedBody { partition, commit }| {
        let bodies = bodies.clone();
        async move { bodies.get(&cluster, partition, commit).await }
    });

    let (tail, upward) = (feed.tail().clone(), cluster.clone());
    cluster.network().on::<Follow>(move |Follow(mark)| {
        let (tail, cluster) = (tail.clone(), upward.clone());
        async move {
            match tail.follow(mark).await {
                Some(runs @ Followed::Runs(_)) => Ok(runs),
                // A source above may have a longer tail, so only the log makes a reader reload.
                Some(Followed::Trimmed) => cluster.follow(mark).await.map_err(Declined::Failed),
                None => Err(Declined::Elsewhere { leader: None }),
            }
        }
    });
}

fn pass_up<T, M, Answering>(
    cluster: &Cluster,
    answer: impl Fn(Cluster, M) -> Answering + Send + Sync + 'static,
) where
    M: Message<Reply = Result<T, Declined>>,
    Answering: Future<Output = Result<T>> + Send + 'static,
{
    let owned = cluster.clone();
    cluster.network().on::<M>(move |message| {
        let answering = answer(owned.clone(), message);
        async move { answering.await.map_err(Declined::Failed) }
    });
}
