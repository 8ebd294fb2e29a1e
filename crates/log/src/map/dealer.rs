//! Keeps the [deal](Deal) of shards to workers.
//!
//! This module knows the time and what workers have said. [`rules`] turns that into the next deal, as a
//! pure function, by the three changes that [`table`] allows. All that must outlast a leader is in the deal.

mod homes;
mod rules;
mod table;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_cluster::warmth::Warmth;
use halyard_model::{ClusterMap, Deal, Role, Shard};
use itertools::Itertools;

use self::table::{Holdings, State, Table, Worker};

/// Between planned moves. It lets the balancers follow a swap before the former owner is dropped.
const ROUND: Duration = Duration::from_secs(1);
/// A worker keeps its places for so long. A restart then changes no other worker's, and those who stand
/// in for a zone are not also filling while they take its devices.
const GONE_AFTER: Duration = Duration::from_secs(60);
/// A worker that has been silent for longer takes nothing, since it may have died with the giver.
const HEARD_WITHIN: Duration = Duration::from_millis(1500);
/// Once most workers are not ready, the first ones back must not get everybody's shards. So the others are
/// awaited for this long, or until nine in ten are back. If most are still missing then, those that are
/// starting or that this leader has never heard are awaited until they are gone.
const AWAITED_FOR: Duration = Duration::from_secs(15);
/// The first workers of a cluster join one by one. While each follows the last within this time, all is
/// dealt afresh, so that each owns one range, and a balancer that serves a range needs few workers.
const FOUNDING: Duration = Duration::from_secs(5);

/// What the dealer is told of a worker's speed and health.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Advice {
    /// Its lasting speed, against that of the others. What it owns follows that, at a pace. What it
    /// holds does not, since only a swap needs no filling.
    pub share: f32,
    /// Any further shards are swapped away at once, as far as their standbys are warm and may own more.
    pub most_owned: usize,
    /// Whether it may be given shards to fill that have an owner already.
    pub has_room: bool,
    /// Whether it has so little to do that its shards may be moved only to bring them home.
    pub is_idle: bool,
}

impl Default for Advice {
    fn default() -> Self {
        Self { share: 1.0, most_owned: Shard::COUNT.into(), has_room: true, is_idle: false }
    }
}

/// For one reign of the log's leader.
#[derive(Default)]
pub struct Dealer {
    /// By the worker's name.
    pub advice: BTreeMap<String, Advice>,
    /// For how long the map has shown each node as down, under any leader.
    pub down_for: BTreeMap<String, Duration>,
    now: Duration,
    next_round: Duration,
    founding_until: Duration,
    were_most_missing: bool,
    outage: Option<Outage>,
    /// When each was last heard to serve clients.
    served_at: BTreeMap<String, Duration>,
    /// Their last heartbeat said that they do not.
    starting: BTreeSet<String>,
    /// Since the last tick. Each is repeated until the map shows it, so these may be lost.
    reports: BTreeMap<String, Warmth>,
    /// What the last round found nothing to change in.
    settled: Option<(Arc<Deal>, Vec<Worker>)>,
}

/// See [`AWAITED_FOR`].
#[derive(Clone, Copy)]
struct Outage {
    since: Duration,
    is_long: bool,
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

    fn note_outage(&mut self, ready: usize, listed: usize) {
        let are_most_missing = 2 * ready < listed;
        if !std::mem::replace(&mut self.were_most_missing, are_most_missing) && are_most_missing {
            self.outage.get_or_insert(Outage { since: self.now, is_long: true });
        }
        self.outage.take_if(|Outage { since, is_long }| {
            *is_long &= are_most_missing || self.now > *since + AWAITED_FOR;
            let lasts = if *is_long { GONE_AFTER } else { AWAITED_FOR };
            10 * ready >= 9 * listed || self.now >= *since + lasts
        });
    }

    /// Those in the map, and those that are only left in the deal.
    fn workers(&mut self, map: &ClusterMap, deal: &Deal) -> Vec<Worker> {
        let node = |name: &str| map.nodes.get(name).filter(|it| it.roles.contains(&Role::Sync));
        let listed = map.nodes.keys().filter(|name| node(name).is_some()).collect_vec();
        let is_up = |this: &Self, name: &str| {
            node(name).is_some_and(|it| it.live) && !this.starting.contains(name)
        };
        let is_ready = |this: &Self, name: &str| {
            is_up(this, name)
                && this.served_at.get(name).is_some_and(|at| this.now <= *at + HEARD_WITHIN)
        };
        self.note_outage(listed.iter().filter(|name| is_ready(self, name)).count(), listed.len());
        let worker = |name: &String| {
            let (is_up, served_at) = (is_up(self, name), self.served_at.get(name).copied());
            let is_expected = served_at.is_none() || self.starting.contains(name);
            let is_awaited =
                self.outage.is_some_and(|it| is_expected || self.now < it.since + AWAITED_FOR);
            let down_for =
                self.down_for.get(name).filter(|_| node(name).is_some_and(|it| !it.live));
            let away_for = (self.now - served_at.unwrap_or_default())
                .max(down_for.copied().unwrap_or_default());
            let state = if is_ready(self, name) {
                State::Ready
            } else if node(name).is_none() || away_for >= GONE_AFTER {
                State::Gone
            } else if is_up || is_awaited {
                State::Awaited
            } else {
                State::Away
            };
            Worker {
                name: name.clone(),
                zone: map.zone_of(name).map(str::to_owned),
                state,
                is_up,
                has_range: node(name).is_some_and(|it| !it.draining),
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
