//! Keeps the [deal](Deal) of shards to workers.
//!
//! This module knows the time and what workers have said. [`rules`] turns that into the next deal, as a
//! pure function, by the three changes that [`table`] allows. All that must outlast a leader is in the deal.

mod rules;
mod table;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_cluster::warmth::Warmth;
use halyard_model::{ClusterMap, Deal, Format, Role, Shard};
use itertools::Itertools;

use self::table::{Holdings, State, Table, Worker};

/// Between planned moves. It lets the balancers follow a swap before the former owner is dropped.
const ROUND: Duration = Duration::from_secs(1);
/// A worker keeps its places for so long. A restart then changes no other worker's, and those who stand
/// in for a zone are not also filling while they take its devices.
const GONE_AFTER: Duration = Duration::from_secs(60);
/// For so long a new leader takes nothing from a worker that it has yet to hear, unless a warm standby
/// wants it. If most are still silent then, the whole cluster is starting, and it waits for nine in ten.
const AWAITED_FOR: Duration = Duration::from_secs(15);
/// The first workers of a cluster join one by one. While each follows the last within this time, all is
/// dealt afresh, so that each owns one range, and a balancer that serves a range needs few workers.
const FOUNDING: Duration = Duration::from_secs(5);

/// What the dealer is told of a worker's speed and health.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Advice {
    /// Its lasting speed, against that of the others. Its part of the deal follows that, at a pace.
    pub share: f32,
    /// Any further shards are swapped away at once, as far as their standbys are warm and may own more.
    pub most_owned: usize,
    /// Whether it may be given shards to fill that have an owner already.
    pub has_room: bool,
}

impl Default for Advice {
    fn default() -> Self {
        Self { share: 1.0, most_owned: Shard::COUNT.into(), has_room: true }
    }
}

/// For one reign of the log's leader.
#[derive(Default)]
pub struct Dealer {
    /// By the worker's name.
    pub advice: BTreeMap<String, Advice>,
    now: Duration,
    next_round: Duration,
    founding_until: Duration,
    awaits_the_unheard: bool,
    /// When each was last heard to serve clients.
    served_at: BTreeMap<String, Duration>,
    /// Their last heartbeat said that they do not.
    starting: BTreeSet<String>,
    /// Since the last tick. Each is repeated until the map shows it, so these may be lost.
    reports: BTreeMap<String, Warmth>,
    /// What the last round found nothing to change in.
    settled: Option<(Arc<Deal>, Vec<Worker>)>,
}

impl Dealer {
    pub fn hear(&mut self, worker: &str, serves_clients: bool) {
        if serves_clients {
            self.starting.remove(worker);
            self.served_at.insert(worker.to_owned(), self.now);
        } else {
            self.starting.insert(worker.to_owned());
        }
    }

    pub fn hear_warmth(&mut self, worker: String, warmth: Warmth) {
        self.reports.insert(worker, warmth);
    }

    /// The next step for the deal in `map`, if there is one.
    pub fn tick(&mut self, elapsed: Duration, map: &ClusterMap) -> Option<Holdings> {
        self.now += elapsed;
        let reports = std::mem::take(&mut self.reports);
        if map.format() < Format(7) {
            return None;
        }
        let before = map.deal().cloned().unwrap_or_default();
        let workers = self.workers(map, &before);
        let is_settled = self.settled.as_ref().is_some_and(|it| it.0 == before && it.1 == workers);
        if is_settled && reports.is_empty() || workers.iter().all(Worker::is_leaving) {
            return None;
        }
        let is_held = |worker: &Worker| before.holdings.contains_key(&worker.name);
        let mut staying = workers.iter().filter(|worker| !worker.is_leaving());
        let is_fresh = match self.now < self.founding_until {
            true => !staying.all(is_held),
            // Also after a restore onto other machines.
            false => !workers.iter().filter(|it| map.nodes.contains_key(&it.name)).any(is_held),
        };
        let holdings = if is_fresh {
            self.founding_until = self.now + FOUNDING;
            rules::first_deal(&workers)
        } else {
            let mut table = Table::new(&before, &workers, &reports);
            rules::mend(&mut table);
            let is_round = self.now >= self.next_round;
            if is_round {
                self.next_round = self.now + ROUND;
                rules::improve(&mut table);
            }
            metrics::counter!("halyard_map_shard_moves_total").increment(table.swaps);
            metrics::gauge!("halyard_map_shards_without_standby").set(table.exposed() as f64);
            let holdings = table.into_holdings();
            self.settled =
                (is_round && holdings == before.holdings).then(|| (before.clone(), workers));
            holdings
        };
        (holdings != before.holdings).then_some(holdings)
    }

    /// Those in the map, and those that are only left in the deal.
    fn workers(&mut self, map: &ClusterMap, deal: &Deal) -> Vec<Worker> {
        let node = |name: &str| map.nodes.get(name).filter(|it| it.roles.contains(&Role::Sync));
        let listed = map.nodes.keys().filter(|name| node(name).is_some()).collect_vec();
        self.awaits_the_unheard = match self.now < AWAITED_FOR {
            true => 2 * self.served_at.len() < listed.len(),
            false => self.awaits_the_unheard && 10 * self.served_at.len() < 9 * listed.len(),
        };
        let worker = |name: &String| {
            let is_up = node(name).is_some_and(|it| it.live) && !self.starting.contains(name);
            let state = match self.served_at.get(name).copied() {
                _ if node(name).is_none() => State::Gone,
                Some(_) if is_up => State::Ready,
                at if self.now >= at.unwrap_or_default() + GONE_AFTER => State::Gone,
                None if self.now < AWAITED_FOR || self.awaits_the_unheard => State::Awaited,
                _ => State::Away,
            };
            Worker {
                name: name.clone(),
                zone: map.zone_of(name).map(str::to_owned),
                state,
                is_up,
                is_draining: node(name).is_some_and(|it| it.draining),
                advice: self.advice.get(name).copied().unwrap_or_default(),
            }
        };
        let names = listed.iter().copied().merge(deal.holdings.keys()).dedup();
        let mut workers = names.map(worker).collect_vec();
        if workers.iter().all(|it| it.state != State::Ready || it.is_draining)
            && workers.iter().all(|it| it.state != State::Awaited)
        {
            // A drained worker does the work for as long as no other can.
            workers.iter_mut().for_each(|it| it.is_draining = false);
        }
        workers
    }
}

#[cfg(test)]
mod tests;
