//! Turns the workers' readings into [`Advice`] for the dealer. It has no IO and no clock.
//!
//! The [planner](halyard_health::Plan) says how many shards a slow worker gives to each of its warm
//! standbys, and how many any worker has room for. Apart from that, each worker's share follows its
//! lasting speed, so that the slowest machine is not full before its spell has begun.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use halyard_cluster::shards::Strain;
use halyard_health::{Load, Memory, Plan, Planner, Reading};
use halyard_model::{Deal, Holding};
use itertools::Itertools;

use super::dealer::Advice;

/// The balancers must hear of a swap, the devices must follow, and the workers must report again.
const SWAP_SHOWS_AFTER: Duration = Duration::from_secs(2);
/// A worker that has been silent for longer neither gives nor takes.
const HEARD_WITHIN: Duration = Duration::from_millis(1500);
/// An owned shard is one unit. Following the feed for so many, as owner or standby, is another.
const HELD_IN_A_UNIT: usize = 5;
/// While the usual worker is less busy, speeds are hard to tell and do not matter.
const WORTH_WEIGHING: f32 = 0.3;
/// A speed is the mean of so many ticks, which outlast most spells.
const TICKS_OF_A_SPEED: f32 = 240.0;
/// A new share makes workers fill shards, so it must differ by this much.
const SHARE_STEP: f32 = 0.12;
const SHARES: (f32, f32) = (0.5, 1.5);

/// For one reign of the log's leader.
pub struct Relief {
    workers: BTreeMap<String, Worker>,
    planner: Planner,
}

struct Worker {
    reading: Reading,
    heard: Instant,
    memory: Memory,
    /// At the last tick.
    owned: Option<usize>,
    /// The mean time busy for a unit, and of how many ticks that is.
    cost: (f32, f32),
    share: f32,
}

impl Default for Relief {
    fn default() -> Self {
        Self { workers: BTreeMap::new(), planner: Planner::new(SWAP_SHOWS_AFTER) }
    }
}

impl Relief {
    pub fn hear(&mut self, name: &str, Strain { delay, busy }: Strain, now: Instant) {
        let worker = self.workers.entry(name.to_owned()).or_insert_with(|| {
            let (reading, memory, owned, cost) = Default::default();
            Worker { reading, heard: now, memory, owned, cost, share: 1.0 }
        });
        (worker.reading.delay, worker.reading.busy, worker.heard) = (delay, busy, now);
        worker.memory.update(&mut worker.reading, now);
    }

    /// Call it on each tick, with the deal as it then is.
    pub fn advise(&mut self, deal: &Deal, now: Instant) -> BTreeMap<String, Advice> {
        self.workers.retain(|name, it| is_heard(it, now) || deal.holdings.contains_key(name));
        let loads = self.loads(deal, now);
        self.weigh(deal, &loads, now);

        // Only the swaps that the dealer then makes are booked for good.
        let mut planner = self.planner.clone();
        let mut plan = planner.plan(loads.iter().map(|(name, it)| (name.as_str(), *it)), now);
        let swapped = relieve(&mut plan, deal);
        let advice = self.workers.iter().map(|(name, Worker { share, .. })| {
            let (owned, room) = (deal.holding(name).owned.len(), plan.room(name) as usize);
            let most_owned = match swapped.get(name.as_str()) {
                Some(change) => owned.saturating_add_signed(*change),
                // It may be the standby of a slow worker, and have been passed over.
                None if !swapped.is_empty() => owned,
                None => owned + room,
            };
            (name.clone(), Advice { share: *share, most_owned, has_room: plan.has_room(name) })
        });
        advice.collect()
    }

    /// Books the swaps since the last tick, whatever caused them.
    fn loads(&mut self, deal: &Deal, now: Instant) -> BTreeMap<String, Load> {
        let mut loads = BTreeMap::new();
        for (name, worker) in &mut self.workers {
            let holding = deal.holding(name);
            let owned = holding.owned.len();
            if let Some(before) = worker.owned.replace(owned).filter(|before| *before != owned) {
                self.planner.book(name, owned as i32 - before as i32, now);
            }
            let units = units_of(&holding).saturating_add_signed(-self.planner.booked(name, now));
            if is_heard(worker, now) {
                loads.insert(name.clone(), Load { reading: worker.reading, units });
            }
        }
        loads
    }

    fn weigh(&mut self, deal: &Deal, loads: &BTreeMap<String, Load>, now: Instant) {
        if median(loads.values().map(|load| load.reading.busy)) < WORTH_WEIGHING {
            return;
        }
        for (name, Load { reading, units }) in loads {
            let is_steady =
                self.planner.booked(name, now) == 0 && deal.holding(name).cold.is_empty();
            if let Some(worker) = self.workers.get_mut(name).filter(|_| is_steady && *units > 0) {
                let (cost, ticks) = &mut worker.cost;
                *ticks = TICKS_OF_A_SPEED.min(*ticks + 1.0);
                *cost += (reading.busy / *units as f32 - *cost) / *ticks;
            }
        }
        let mut measured = self.workers.values_mut().filter(|it| it.cost.0 > 0.0).collect_vec();
        let usual = median(measured.iter().map(|worker| worker.cost.0));
        for worker in &mut measured {
            let share = (usual / worker.cost.0).clamp(SHARES.0, SHARES.1);
            if (share / worker.share - 1.0).abs() > SHARE_STEP {
                worker.share = share;
            }
        }
    }
}

fn is_heard(worker: &Worker, now: Instant) -> bool {
    now <= worker.heard + HEARD_WITHIN
}

fn units_of(holding: &Holding) -> u32 {
    (holding.owned.len() + holding.held().len() / HELD_IN_A_UNIT) as u32
}

fn median(figures: impl Iterator<Item = f32>) -> f32 {
    let sorted = figures.sorted_by(f32::total_cmp).collect_vec();
    sorted.get(sorted.len() / 2).copied().unwrap_or_default()
}

/// How many shards each worker should gain or lose, for those that should.
fn relieve<'a>(plan: &mut Plan, deal: &'a Deal) -> BTreeMap<&'a str, isize> {
    let mut swapped = BTreeMap::<&str, isize>::new();
    let slow = deal.holdings.iter().filter(|(name, _)| plan.needs_relief(name)).collect_vec();
    for (giver, own) in slow {
        let ready = |it: &Holding| (&(&own.owned & &it.warm()) - &it.going).len();
        let others = deal.holdings.iter().filter(|(name, it)| *name != giver && !it.is_stopping);
        let mut standbys = others.map(|(name, it)| (name, ready(it))).collect_vec();
        while let Some((taker, ready)) = (standbys.iter_mut())
            .filter(|(taker, ready)| *ready > 0 && plan.relieves(giver, taker, 1))
            .min_by_key(|(taker, _)| (plan.rank(taker, 1), swapped.get(taker.as_str()).copied()))
        {
            plan.book(giver, taker, 1);
            *ready -= 1;
            *swapped.entry(giver).or_default() -= 1;
            *swapped.entry(taker).or_default() += 1;
        }
    }
    swapped
}

#[cfg(test)]
mod tests;
