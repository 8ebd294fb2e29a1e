//! Tells a sync node that is cut off from one whose log is only slow.
//!
//! Neither gets answers from the log, and a node that cannot send may even go on hearing the feed. But
//! while the log is slow, other nodes still show that they hear this one. Those of its own zone prove
//! nothing, since they may be cut off with it, unless only they could take over.
//!
//! A node that is cut off fails its health check, and its requests wait for nothing, so that their
//! clients turn to another. Where there is no other, it never counts as cut off.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{ClusterMap, Error, Role};
use halyard_wire::Network;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Cluster,
    feed::{SILENT_AFTER, STALLED_CHECK, until_stalled},
    topology::go_betweens_for,
};

/// With no sign for this long that it is heard, a node calls a few others. An ordinary failover of the
/// log is over by then.
const DOUBT_AFTER: Duration = Duration::from_millis(500);
const CALL_EVERY: Duration = Duration::from_millis(200);

pub async fn watch_reach(cluster: Cluster) {
    tokio::join!(call_witnesses(&cluster), judge(&cluster));
}

/// Ends once this node is cut off, if the caller works for a client. Background work waits on.
pub async fn request_is_cut_off(network: &Network) -> Error {
    if !halyard_budget::has_tab() {
        return std::future::pending().await;
    }
    Box::pin(network.until_cut_off()).await;
    Error::unavailable("this sync node is cut off from the others")
}

async fn judge(cluster: &Cluster) {
    let due = || heard_at(cluster) + SILENT_AFTER;
    loop {
        until_stalled(due).await;
        tracing::warn!("cut off: no other node shows that it hears this one");
        cluster.network().set_cut_off(true);
        while due() <= Instant::now() {
            sleep(STALLED_CHECK).await;
        }
        cluster.network().set_cut_off(false);
    }
}

async fn call_witnesses(cluster: &Cluster) {
    loop {
        while let due = heard_at(cluster) + DOUBT_AFTER
            && Instant::now() < due
        {
            sleep_until(due).await;
        }
        let map = cluster.map();
        let (near, witnesses) = (
            go_betweens_for(&map, cluster.name(), cluster.node()),
            witnesses(&map, cluster.name()),
        );
        let called = near.iter().filter(|address| witnesses.contains(address.as_str()));
        let calls = join_all(called.map(|address| cluster.network().echo(address, CALL_EVERY)));
        tokio::join!(calls, sleep(CALL_EVERY));
    }
}

/// When the log or a witness last showed that it hears this node.
fn heard_at(cluster: &Cluster) -> Instant {
    let answered_at = cluster.links().exchange.answered_at();
    if answered_at.elapsed() < DOUBT_AFTER {
        return answered_at;
    }
    let map = cluster.map();
    let witnesses = witnesses(&map, cluster.name());
    if witnesses.is_empty() {
        return Instant::now();
    }
    let echoed_at = cluster.network().echoed_at(|address| witnesses.contains(address));
    echoed_at.map_or(answered_at, |at| at.max(answered_at))
}

/// The addresses of the nodes that would not be cut off together with `name`, or else of all others.
/// There are none unless one of them could serve its clients.
fn witnesses<'a>(map: &'a ClusterMap, name: &str) -> FxHashSet<&'a str> {
    let zone = map.zone_of(name);
    let others = || map.nodes.iter().filter(|(other, _)| *other != name);
    let is_apart = |other: &str| map.zone_of(other) != zone;
    let mut takers = others().filter(|(_, node)| node.serves(Role::Sync)).peekable();
    if takers.peek().is_none() {
        return FxHashSet::default();
    }
    let by_zone = zone.is_some() && takers.any(|(other, _)| is_apart(other));
    let witnesses = others().filter(|(other, _)| !by_zone || is_apart(other));
    witnesses.map(|(_, node)| node.address.as_str()).collect()
}

#[cfg(test)]
mod tests {
    use halyard_model::Node;
    use itertools::Itertools;

    use super::*;

    #[test]
    fn witnesses_are_of_other_zones_if_one_there_could_take_over_and_none_if_nobody_could() {
        let (mut map, names) = (ClusterMap::default(), ["a1", "a2", "b1", "b2"]);
        for (name, role) in names.into_iter().zip([Role::Sync, Role::Sync, Role::Sync, Role::Log]) {
            map.nodes.insert(name.into(), Node::new(name, [role]));
        }
        let of_first = |map: &ClusterMap| witnesses(map, "a1").into_iter().sorted().join(" ");
        assert_eq!(of_first(&map), "a2 b1 b2");
        names.into_iter().for_each(|name| map.set_zone(name, Some(name[..1].into())));
        assert_eq!(of_first(&map), "b1 b2");
        map.nodes.remove("b1");
        assert_eq!(of_first(&map), "a2 b2");
        map.nodes.remove("a2");
        assert_eq!(of_first(&map), "");
    }
}
