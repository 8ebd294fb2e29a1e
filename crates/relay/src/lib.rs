//! Keeps the log's leader small.
//!
//! Most of a relay's work is the exchange, which every node runs. This adds the log's other calls: it
//! merges heartbeats upward, and repeats the map and large bodies downward. It holds only soft
//! state and vouches for nothing itself.

mod packed_bodies;

use std::{sync::Arc, time::Duration};

use halyard_cluster::{
    Batcher, Cluster, Feed,
    calls::{FetchPackedBody, GetFrontier, Heard, Heartbeat, MapNews},
    frontiers::RenewFrontier,
    outlet::GetActing,
};
use halyard_model::{Result, Role};
use halyard_protocol::Declined;
use halyard_wire::Message;

use crate::packed_bodies::PackedBodies;

/// Between its own calls, however many readers ask whether the cluster acts as the server.
const ACTING_GATHERS: Duration = Duration::from_millis(100);

/// Starts relaying on the cluster's network. On a node of the log this does nothing, because the
/// log serves the same calls there.
pub fn start(cluster: &Cluster, feed: &Feed) {
    if cluster.node().roles.contains(&Role::Log) {
        return;
    }
    let fresh = feed.clone();
    pass_up(cluster, move |_, GetFrontier| {
        let feed = fresh.clone();
        async move { feed.fresh_or_provisional().await }
    });
    let fresh = feed.clone();
    pass_up(cluster, move |_, known: RenewFrontier| {
        let feed = fresh.clone();
        async move {
            let frontier = feed.fresh_or_provisional().await?;
            Ok(known.answer(&frontier, &feed.tail().borrow()))
        }
    });
    let tail = feed.tail().clone();
    pass_up(cluster, move |cluster, Heartbeat { reports, map_version }| {
        let tail = tail.clone();
        async move {
            let own = cluster.map();
            cluster.report(reports).await?;
            let tail = tail.borrow();
            let heard = Heard::since(map_version, &tail);
            // A sealed log has no feed, and a forced recovery changes its map.
            let is_stale = tail.frontier.map.version.max(map_version) < own.version;
            Ok(if is_stale { Heard { news: MapNews::Whole(own), ..heard } } else { heard })
        }
    });
    pass_up(cluster, async |cluster, report| cluster.pass_on_warmth(report).await);
    pass_up(cluster, async |cluster, fills| cluster.pass_on_fills(fills).await);
    pass_up(cluster, async |cluster, asked| cluster.limit_licence(asked).await);
    let asking = cluster.clone();
    let ask = move |_| {
        let cluster = asking.clone();
        async move { cluster.acting_through_relays().await }
    };
    let acting = Arc::new(Batcher::spaced(cluster.network(), usize::MAX, |_| ACTING_GATHERS, ask));
    pass_up(cluster, move |_, GetActing| {
        let acting = acting.clone();
        async move { acting.submit(()).await }
    });

    let bodies = Arc::new(PackedBodies::default());
    pass_up(cluster, move |cluster, wanted: FetchPackedBody| {
        let bodies = bodies.clone();
        async move { bodies.get(&cluster, wanted).await }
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
