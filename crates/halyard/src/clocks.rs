//! Has a node whose clock is far from most others' date its events by theirs.
//!
//! Other servers hold back an event from too far ahead, and resolution orders values by their dates.
//! Once an event has an id, it cannot be dated again.

use std::time::Duration;

use futures::future::join_all;
use halyard_cluster::Cluster;
use halyard_model::{agreed_ms, note_outvoted, now_ms, watch_for_jumps};
use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub const FAR_MS: u64 = 3_600_000;
const ASKED_EVERY: Duration = Duration::from_secs(30);
const WATCHED_EVERY: Duration = Duration::from_secs(5);
/// A node that is down delays a start by no more than twice this.
const PATIENCE: Duration = Duration::from_millis(500);
/// All are asked only if one of these differs from us.
const ASKED_FIRST: usize = 2;

#[derive(Serialize, Deserialize)]
pub struct WhatTime;

impl Message for WhatTime {
    const NAME: &'static str = "halyard.WhatTime";
    const IS_QUESTION: bool = true;
    type Reply = u64;
}

pub fn serve(network: &Network) {
    network.on::<WhatTime>(|WhatTime| std::future::ready(now_ms()));
}

/// Goes on after it has returned.
pub async fn follow_majority(cluster: &Cluster) {
    compare(cluster).await;
    cluster.network().spawn(async {
        loop {
            watch_for_jumps();
            sleep(WATCHED_EVERY).await;
        }
    });
    let asker = cluster.clone();
    cluster.network().spawn(async move {
        loop {
            sleep(ASKED_EVERY).await;
            compare(&asker).await;
        }
    });
}

async fn compare(cluster: &Cluster) {
    let map = cluster.map();
    let others = map.nodes.iter().filter(|(name, node)| node.live && *name != cluster.name());
    let mut others = Vec::from_iter(others.map(|(name, node)| (name, node.address.as_str())));
    // Not our neighbours by name, which may share our machine.
    let opposite = others.partition_point(|it| it.0.as_str() < cluster.name()) + others.len() / 2;
    let opposite = opposite % others.len().max(1);
    others.rotate_left(opposite);
    let ask = async |count| {
        let calls = others.iter().take(count).map(|it| it.1.to_owned());
        let calls = Vec::from_iter(calls).into_iter().map(async |address| {
            timeout(PATIENCE, cluster.network().call(&address, WhatTime)).await.ok()?.ok()
        });
        Vec::from_iter(join_all(calls).await.into_iter().flatten())
    };
    let mut times = ask(ASKED_FIRST).await;
    if times.is_empty() {
        return;
    }
    if times.iter().any(|it| it.abs_diff(now_ms()) > FAR_MS) {
        times = ask(usize::MAX).await;
    }
    let outvoting = outvoting(now_ms(), &times, map.nodes.len())
        .or_else(|| upheld(now_ms(), agreed_ms(), &times));
    if let Some(theirs) = outvoting {
        let minutes = theirs.abs_diff(now_ms()) / 60_000;
        tracing::warn!(
            minutes,
            "this node's clock is far from most others', so it dates events by theirs"
        );
    }
    note_outvoted(outvoting);
}

/// A time that is far from `ours`, and near that of most of the cluster's `nodes`.
fn outvoting(ours: u64, others: &[u64], nodes: usize) -> Option<u64> {
    let mut far = Vec::from_iter(others.iter().copied().filter(|it| it.abs_diff(ours) > FAR_MS));
    far.sort_unstable();
    let most = far.windows(nodes / 2 + 1).find(|it| it[it.len() - 1] - it[0] <= FAR_MS)?;
    Some(most[most.len() / 2])
}

/// An earlier verdict stands while all who still answer bear it out.
fn upheld(ours: u64, agreed: u64, others: &[u64]) -> Option<u64> {
    let bears_out = |it: &u64| it.abs_diff(ours) > FAR_MS && it.abs_diff(agreed) <= FAR_MS;
    (!others.is_empty() && others.iter().all(bears_out)).then_some(agreed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verdict_outlasts_the_loss_of_its_majority_until_someone_contradicts_it() {
        let (ours, theirs) = (50 * FAR_MS, 9 * FAR_MS);
        assert_eq!(upheld(ours, theirs, &[theirs]), Some(theirs));
        assert_eq!(upheld(ours, theirs, &[theirs, ours]), None);
        assert_eq!(upheld(ours, ours, &[theirs]), None, "a minority makes no verdict");
        assert_eq!(upheld(theirs, theirs, &[theirs]), None, "our clock has been put right");
    }

    #[test]
    fn only_a_majority_of_all_nodes_that_agrees_outvotes_a_clock() {
        let hours = |others: &[u64], nodes| {
            let others = Vec::from_iter(others.iter().map(|it| it * FAR_MS));
            outvoting(50 * FAR_MS, &others, nodes).map(|it| it / FAR_MS)
        };
        assert_eq!([hours(&[9, 9], 3), hours(&[70, 9, 70, 70], 5)], [Some(9), Some(70)]);
        assert_eq!(
            [hours(&[9], 2), hours(&[9, 70], 3), hours(&[9, 50], 3), hours(&[9, 9], 4)],
            [None; 4]
        );
    }
}
