//! Stands in for the load balancer: which of the server's URLs a request goes to.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use http::{Method, uri::Authority};
use tokio::time::{sleep, timeout};

use crate::{Homeserver, homeserver::Call};

pub const SHARDS: usize = 4096;
/// As in the shipped HAProxy set-up.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
const SLICES_PER_ASKED_WORKER: usize = 16;

#[derive(Default)]
pub struct Balancer {
    pub addresses: Vec<Authority>,
    /// By shard, an index into `addresses`. Empty unless the server's map is followed.
    holders: Vec<Option<u16>>,
}

impl Balancer {
    pub fn new(addresses: Vec<Authority>) -> Self {
        Self { addresses, holders: Vec::new() }
    }

    /// The routes of a failed node move by different strides, so no one node inherits them all.
    pub fn pick(&self, route: usize, failures: usize) -> usize {
        let count = self.addresses.len();
        let first = self.holders.get(route % SHARDS).copied().flatten().map_or(route, usize::from);
        let stride = || 1 + route / count % (count - 1).max(1);
        // Only the first step is a stride, since repeating one can cycle among dead nodes.
        let steps = failures.checked_sub(1).map_or(0, |further| stride() + further);
        (first + steps) % count
    }

    /// Each of `lines` is a worker's name and its shards. Returns how many shards have moved.
    fn adopt(&mut self, lines: &str, names: &HashMap<Authority, String>) -> usize {
        let named = self.addresses.iter().zip(0..);
        let indices: HashMap<_, _> = named
            .filter_map(|(address, index)| Some((names.get(address)?.as_str(), index)))
            .collect();
        let mut holders = vec![None; SHARDS];
        for mut words in lines.lines().map(str::split_whitespace) {
            let index = words.next().and_then(|name| indices.get(name).copied());
            words.flat_map(str::parse::<usize>).for_each(|shard| holders[shard % SHARDS] = index);
        }
        let moved = self.holders.iter().zip(&holders).filter(|(old, new)| old != new).count();
        self.holders = holders;
        moved
    }
}

/// Follows the server's map of shards, if it has one and there is a choice of URLs.
pub struct MapFollower {
    homeserver: Homeserver,
    names: HashMap<Authority, String>,
    /// Many slices ask the same worker while it answers, which spares the log.
    asked: usize,
}

impl MapFollower {
    /// `None` if there is nothing to follow.
    pub async fn start(homeserver: &Homeserver, slice: usize) -> Option<Self> {
        let mut follower = Self {
            homeserver: homeserver.clone(),
            names: HashMap::new(),
            asked: slice / SLICES_PER_ASKED_WORKER,
        };
        if homeserver.urls().len() > 1 {
            follower.catch_up().await;
        }
        (!follower.names.is_empty()).then_some(follower)
    }

    pub async fn run(mut self, count_moves: impl Fn(usize)) {
        loop {
            sleep(FOLLOW_INTERVAL).await;
            count_moves(self.catch_up().await);
        }
    }

    async fn catch_up(&mut self) -> usize {
        let addresses = self.homeserver.balancer.read().addresses.clone();
        let nameless = addresses.iter().filter(|address| !self.names.contains_key(*address));
        let names =
            nameless.map(async |address| Some((address.clone(), self.ask(address).await.ok()?.0)));
        self.names.extend(futures::future::join_all(names).await.into_iter().flatten());
        match self.ask(&addresses[self.asked % addresses.len()]).await {
            // The cluster has just started, and has dealt nothing yet.
            Ok((_, lines)) if lines.is_empty() => 0,
            Ok((_, lines)) => self.homeserver.balancer.write().adopt(&lines, &self.names),
            Err(_) => {
                self.asked += 1;
                0
            }
        }
    }

    /// The worker's own name, and the map.
    async fn ask(&self, address: &Authority) -> Result<(String, String)> {
        let (method, path) = (Method::GET, "/shards");
        let call = Call { method, path, authorization: None, body: None, route: 0 };
        let asking = self.homeserver.attempt_at(address.clone(), &call);
        let text = timeout(2 * FOLLOW_INTERVAL, asking).await??.ok()?;
        let parts = text.as_str().and_then(|text| text.strip_prefix("# ")?.split_once('\n'));
        parts.map(|(name, lines)| (name.into(), lines.into())).context("this is no map of shards")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_goes_to_its_holder_and_elsewhere_if_that_fails_or_is_unknown() {
        let addresses = ["a", "b", "c"].map(Authority::from_static);
        let names = addresses.iter().map(|it| (it.clone(), format!("sync-{it}"))).collect();
        let mut balancer = Balancer::new(addresses.into());
        balancer.adopt("sync-c 0 1\nsync-a 2\nsync-z 4\n", &names);
        assert_eq!([0, 1, 2, 3, 4].map(|shard| balancer.pick(shard, 0)), [2, 2, 0, 0, 1]);
        assert_ne!(balancer.pick(0, 1), 2);
        assert_eq!(balancer.adopt("sync-c 0\nsync-a 2 1\n", &names), 1);
        assert_eq!(balancer.pick(1, 0), 0);
    }
}
