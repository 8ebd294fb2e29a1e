//! Deals the shards to the workers, so that none is much busier than the rest.
//!
//! A move costs its users a cold load, so shards move only for a clear gain. A shard is taken to
//! cost its holder's mean, which is more than leaving it saves: moves fall short, and never swing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_cluster::shards::ShardMap;
use halyard_model::{ClusterMap, Role, Shard};

/// Time for the balancers to hear of a move, for devices to follow, and for the load to show.
const ROUND: Duration = Duration::from_millis(2500);
/// A worker that is less busy has no queue to speak of.
const AT_EASE: f32 = 0.5;
/// Only a worker that is busier gives shards up. Waking costs a small machine so much that it is
/// half busy at a fraction of what it can carry, and its reports are noisy.
const STRAINED: f32 = 0.85;
/// How far above the mean a worker must be to give shards up.
const MARGIN: f32 = 0.1;
/// When all are this busy on average, none has room, and the cold loads of a move only add work.
const ALL_BUSY: f32 = 0.8;
/// Beyond this a worker has more work than shows, and is taken to have `BEYOND_FULL`.
const FULL: f32 = 0.95;
const BEYOND_FULL: f32 = 1.2;
/// Below this a worker's time is mostly overhead, and says little about what a shard costs it.
const NEARLY_IDLE: f32 = 0.2;
/// Of an even share. The most bounds a worker's open files, and the least keeps it measured.
const MOST_SHARE: f32 = 1.5;
const LEAST_SHARE: f32 = 0.125;
/// The work that may be evened out in one round, as a share of what all workers could do.
const EVENING_BUDGET: f32 = 0.05;

#[derive(Default)]
pub struct Dealer {
    map: Arc<ShardMap>,
    /// Each worker's last two reports in this round.
    busy: BTreeMap<String, [f32; 2]>,
    /// Those who took shards in the last round, and are still loading their users.
    loading: BTreeSet<String>,
    since_round: Duration,
}

struct Hand {
    name: String,
    shards: Vec<Shard>,
    /// `None` if it has not reported. It then neither gives nor takes.
    busy: Option<f32>,
    per_shard: f32,
    had: usize,
}

impl Hand {
    fn busy_with(&self, more: f32) -> Option<f32> {
        Some(self.busy? + (self.shards.len() as f32 + more - self.had as f32) * self.per_shard)
    }
}

impl Dealer {
    pub fn hear(&mut self, worker: &str, busy: f32) {
        let reports = self.busy.entry(worker.to_owned()).or_insert([busy; 2]);
        *reports = [reports[1], busy];
    }

    pub fn map_or_newer(&mut self, known: Arc<ShardMap>) -> Arc<ShardMap> {
        if known.version > self.map.version {
            self.map = known;
        }
        self.map.clone()
    }

    /// A worker that is down keeps its shards until it is lost. Balancers go round it meanwhile.
    pub fn tick(&mut self, elapsed: Duration, nodes: &ClusterMap, is_lost: impl Fn(&str) -> bool) {
        self.since_round += elapsed;
        if self.since_round < ROUND {
            return;
        }
        self.since_round = Duration::ZERO;
        let reports = std::mem::take(&mut self.busy);
        let workers = nodes.nodes.iter().filter(|(name, node)| {
            node.roles.contains(&Role::Sync) && !node.draining && !is_lost(name)
        });
        let hand = |name: &String| {
            let shards = self.map.holdings.get(name).cloned().unwrap_or_default();
            let busy = reports.get(name).map(|[earlier, later]| earlier.min(*later));
            Hand { name: name.clone(), had: shards.len(), shards, busy, per_shard: 0.0 }
        };
        let mut hands: Vec<_> = workers.map(|(name, _)| hand(name)).collect();
        if hands.iter().all(|hand| hand.busy.is_none()) {
            return;
        } else if self.map.holdings.is_empty() {
            // Whoever is up first, so that after a restart of everything most shards stay put.
            let turns = (0..hands.len()).cycle().zip(0..Shard::COUNT);
            turns.for_each(|(hand, shard)| hands[hand].shards.push(Shard(shard)));
        } else {
            hands.retain(|hand| hand.busy.is_some() || hand.had > 0);
            Round::new(&mut hands).play(&self.loading);
        }
        let takers = hands.iter().filter(|hand| hand.shards.len() > hand.had);
        self.loading = takers.map(|hand| hand.name.clone()).collect();
        let holdings = hands.into_iter().map(|hand| (hand.name, hand.shards)).collect();
        if holdings != self.map.holdings {
            self.map = Arc::new(ShardMap { version: self.map.version + 1, holdings });
        }
    }
}

struct Round<'a> {
    hands: &'a mut [Hand],
    mean: f32,
    even_share: f32,
}

impl<'a> Round<'a> {
    fn new(hands: &'a mut [Hand]) -> Self {
        let reports = || hands.iter().filter_map(|hand| hand.busy);
        let mean = reports().sum::<f32>() / reports().count() as f32;
        let even_share = f32::from(Shard::COUNT) / hands.len() as f32;
        for hand in &mut *hands {
            hand.busy = hand.busy.map(|busy| if busy > FULL { BEYOND_FULL } else { busy });
            hand.per_shard = match hand.busy {
                Some(busy) if busy > NEARLY_IDLE && hand.had > 0 => busy / hand.had as f32,
                _ => mean / even_share,
            };
        }
        Self { hands, mean, even_share }
    }

    fn play(mut self, loading: &BTreeSet<String>) {
        self.deal_unheld();
        if self.mean > ALL_BUSY {
            return;
        }
        let too_busy = STRAINED.max(self.mean + MARGIN);
        for giver in 0..self.hands.len() {
            let Hand { name, busy, .. } = &self.hands[giver];
            if busy.is_some_and(|busy| busy > too_busy) && !loading.contains(name) {
                self.relieve(giver);
            }
        }
        self.even_out();
    }

    fn deal_unheld(&mut self) {
        let held: BTreeSet<_> = self.hands.iter().flat_map(|hand| &hand.shards).copied().collect();
        for shard in (0..Shard::COUNT).map(Shard).filter(|shard| !held.contains(shard)) {
            let fewest = self.least(|hand| hand.busy.map(|_| hand.shards.len() as f32));
            let taker = self.least_busy_taker(AT_EASE).or(fewest).expect("a worker has reported");
            self.hands[taker].shards.push(shard);
        }
    }

    fn relieve(&mut self, giver: usize) {
        let level = (AT_EASE - MARGIN / 2.0).max(self.mean + MARGIN / 4.0);
        while let Some(taker) = self.least_busy_taker(0.0) {
            let (from, to) = (&self.hands[giver], &self.hands[taker]);
            let can_spare = from.shards.len() as f32 - 1.0 >= self.even_share * LEAST_SHARE;
            let helps =
                to.busy_with(1.0) <= from.busy_with(-1.0).map(|busy| busy.min(FULL - MARGIN));
            if !(can_spare && helps && from.busy_with(0.0) > Some(level)) {
                return;
            }
            self.pass(giver, taker);
        }
    }

    /// Gives a worker that is new, back or well again its even share, as far as it stays at ease.
    fn even_out(&mut self) {
        let limit = (AT_EASE - MARGIN).max(self.mean - MARGIN / 4.0);
        let mut budget = EVENING_BUDGET * self.hands.len() as f32;
        while budget >= 0.0 {
            let count = |hand: &Hand| hand.busy.map(|_| hand.shards.len() as f32);
            let has_room = |hand: &Hand| hand.busy_with(1.0) < Some(limit);
            let taker = self.least(|hand| count(hand).filter(|_| has_room(hand)));
            let Some((taker, giver)) = taker.zip(self.least(|hand| Some(-count(hand)?))) else {
                return;
            };
            let [has, gives] = [taker, giver].map(|index| self.hands[index].shards.len());
            if has as f32 >= self.even_share || gives <= has + 1 {
                return;
            }
            budget -= self.hands[giver].per_shard;
            self.pass(giver, taker);
        }
    }

    /// Among those that are less busy than `alike`, the one with the fewest shards.
    fn least_busy_taker(&self, alike: f32) -> Option<usize> {
        let rank = |hand: &Hand| {
            let share = (hand.shards.len() + 1) as f32 / self.even_share;
            let busy = hand.busy_with(1.0).filter(|_| share <= MOST_SHARE)?;
            Some(busy.max(alike) + share * 1e-3)
        };
        self.least(rank)
    }

    fn least(&self, rank: impl Fn(&Hand) -> Option<f32>) -> Option<usize> {
        let ranks = self.hands.iter().enumerate().filter_map(|(at, hand)| Some((at, rank(hand)?)));
        ranks.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(at, _)| at)
    }

    fn pass(&mut self, giver: usize, taker: usize) {
        let shard = self.hands[giver].shards.pop().expect("a giver has a shard");
        self.hands[taker].shards.push(shard);
        metrics::counter!("halyard_map_shard_moves_total").increment(1);
    }
}

#[cfg(test)]
mod tests;
