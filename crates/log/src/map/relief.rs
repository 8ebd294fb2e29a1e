//! Turns the workers' readings into [`Advice`] for the dealer. It has no IO and no clock.
//!
//! The [planner](halyard_health::Plan) says how many shards a slow worker gives to each of its warm
//! standbys, and how many any worker has room for. Apart from that, each worker's [share](speeds) follows
//! its lasting speed, so that the slowest machine is not full before its spell has begun.

mod homecoming;
mod speeds;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use halyard_cluster::shards::Strain;
use halyard_health::{LATE, Limit, Load, Memory, Plan, Planner, Reading};
use halyard_model::{Deal, Holding, Shard};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::{
    homecoming::{AWAY_AFTER, Homecoming},
    speeds::{Sample, Speed},
};
use super::{TICK, dealer::Advice};

/// The balancers must hear of a swap, the devices must follow, and the workers must report again.
const SWAP_SHOWS_AFTER: Duration = Duration::from_secs(2);
/// Until then a shard costs its taker so many times as much, since each of its devices connects anew.
const PRICE_OF_A_SWAP: i32 = 4;
/// A worker that has been silent for longer neither gives nor takes.
const HEARD_WITHIN: Duration = Duration::from_millis(1500);
const IDLE: f32 = 0.2;
/// An owned shard is one unit. Following the feed for so many, as owner or standby, is another.
const HELD_IN_A_UNIT: usize = 5;

/// For one reign of the log's leader.
pub struct Relief {
    workers: BTreeMap<String, Worker>,
    /// From the last reign, until each is heard.
    inherited: BTreeMap<String, Past>,
    planner: Planner,
}

struct Worker {
    reading: Reading,
    heard: Instant,
    memory: Memory,
    limit: Limit,
    /// At the last tick.
    owned: Option<usize>,
    speed: Speed,
    homecoming: Homecoming,
    /// By the last reign, for having been slow.
    was_watched: bool,
}

/// What a worker's next report will not tell.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Past {
    worst: Duration,
    memory: Memory,
    limit: Limit,
}

impl Default for Relief {
    fn default() -> Self {
        Self::new(BTreeMap::new())
    }
}

impl Relief {
    pub fn new(inherited: BTreeMap<String, Past>) -> Self {
        let planner = Planner::new(SWAP_SHOWS_AFTER, PRICE_OF_A_SWAP);
        Self { workers: BTreeMap::new(), inherited, planner }
    }

    /// Of the workers that have lately been slow.
    pub fn pasts(&self) -> BTreeMap<String, Past> {
        let pasts = self.workers.iter().map(|(name, &Worker { reading, memory, limit, .. })| {
            (name.clone(), Past { worst: reading.worst, memory, limit })
        });
        pasts.filter(|(_, it)| it.memory.is_watchful() || it.limit.is_watchful()).collect()
    }

    pub fn hear(&mut self, name: &str, Strain { delay, busy }: Strain, now: Instant) {
        let worker = self.workers.entry(name.to_owned()).or_insert_with(|| {
            let Past { worst, memory, limit } = self.inherited.remove(name).unwrap_or_default();
            let reading = Reading { worst, ..Reading::default() };
            let was_watched = memory.is_watchful();
            let (speed, homecoming) = Default::default();
            Worker {
                reading,
                heard: now,
                memory,
                limit,
                owned: None,
                speed,
                homecoming,
                was_watched,
            }
        });
        let owns_nothing = worker.owned == Some(0);
        if owns_nothing && now > worker.heard + AWAY_AFTER {
            worker.homecoming.begin(now);
        }
        if owns_nothing && worker.homecoming.is_on(now) {
            (worker.memory, worker.reading) = Default::default();
        }
        (worker.reading.delay, worker.reading.busy, worker.heard) = (delay, busy, now);
        worker.memory.update(&mut worker.reading, now);
        if !owns_nothing && worker.reading.is_slow() && !worker.reading.is_passing {
            worker.homecoming.end();
        }
    }

    /// Call it on each tick, with the deal as it then is.
    pub fn advise(&mut self, deal: &Deal, now: Instant) -> BTreeMap<String, Advice> {
        self.workers.retain(|name, it| is_heard(it, now) || deal.holdings.contains_key(name));
        let loads = self.loads(deal, now);
        self.weigh(deal, &loads, now);

        // Only the swaps that the dealer then makes are booked for good.
        let mut planner = self.planner.clone();
        let limited = |(name, load): (&'_ String, &Load)| self.workers[name].limit.apply(*load);
        let mut plan = planner.plan(loads.iter().map(|it| (it.0.as_str(), limited(it))), now);
        let swapped = relieve(&mut plan, deal, &loads);
        let costs = loads.iter().filter(|(name, _)| !self.workers[*name].homecoming.is_on(now));
        let costs = costs.map(|(_, it)| it.reading.busy_lately / it.units.max(1) as f32);
        let costs = costs.sorted_by(f32::total_cmp).collect_vec();
        let usual_cost = costs.get(costs.len() / 2).map(|it| it * PRICE_OF_A_SWAP as f32);
        let advice =
            self.workers.iter().map(|(name, Worker { speed, reading, homecoming, limit, .. })| {
                let (owned, mut room) = (deal.holding(name).owned.len(), plan.room(name) as usize);
                let coming_home =
                    loads.get(name).filter(|_| homecoming.is_on(now) && reading.is_well());
                if let Some((load, cost)) = coming_home.zip(usual_cost) {
                    room = room.max(homecoming::room(limit.apply(*load).reading, cost));
                }
                let most_owned = match swapped.get(name.as_str()) {
                    Some(change) => owned.saturating_add_signed(*change),
                    // It may be the standby of a slow worker, and have been passed over.
                    None if !swapped.is_empty() => owned,
                    None => (owned + room).min(Shard::COUNT.into()),
                };
                let has_room = plan.has_room(name);
                let is_idle = has_room && reading.busy_lately < IDLE;
                (name.clone(), Advice { share: speed.share, most_owned, has_room, is_idle })
            });
        advice.collect()
    }

    /// Books the swaps since the last tick, whatever caused them.
    fn loads(&mut self, deal: &Deal, now: Instant) -> BTreeMap<String, Load> {
        let mut loads = BTreeMap::new();
        for (name, worker) in &mut self.workers {
            let holding = deal.holding(name);
            let owned = holding.owned.len();
            // It has been away since before this reign, unless it has given all away for being slow.
            if worker.owned.is_none() && owned == 0 && !worker.was_watched {
                worker.homecoming.begin(now);
            }
            // A new leader goes on from the shares that the last one has dealt.
            if worker.owned.is_none() && owned > 0 && holding.cold.is_empty() {
                let most = deal
                    .holdings
                    .values()
                    .map(|it| it.owned.len())
                    .k_largest(1 + deal.holdings.len() / 2);
                worker.speed = Speed::of(owned as f32 / most.last().unwrap_or(owned).max(1) as f32);
            }
            if let Some(before) = worker.owned.replace(owned).filter(|before| *before != owned) {
                self.planner.book(name, owned as i32 - before as i32, now);
            }
            worker.limit.note(Load { reading: worker.reading, units: units_of(&holding) }, TICK);
            let units = units_of(&holding).saturating_add_signed(-self.planner.booked(name, now));
            if is_heard(worker, now) {
                loads.insert(name.clone(), Load { reading: worker.reading, units });
            }
        }
        loads
    }

    fn weigh(&mut self, deal: &Deal, loads: &BTreeMap<String, Load>, now: Instant) {
        let even = f32::from(Shard::COUNT) / deal.holdings.len().max(1) as f32;
        let samples = self.workers.iter_mut().filter_map(|(name, Worker { speed, .. })| {
            let (load, holding) = (loads.get(name).filter(|it| it.units > 0)?, deal.holding(name));
            Some(Sample {
                speed,
                reading: load.reading,
                owned: holding.owned.len() as f32 / even,
                held: (holding.held().len() / HELD_IN_A_UNIT) as f32 / even,
                is_steady: self.planner.booked(name, now) == 0 && holding.cold.is_empty(),
            })
        });
        speeds::weigh(&mut samples.collect_vec());
    }
}

fn is_heard(worker: &Worker, now: Instant) -> bool {
    now <= worker.heard + HEARD_WITHIN
}

fn units_of(holding: &Holding) -> u32 {
    (holding.owned.len() + holding.held().len() / HELD_IN_A_UNIT) as u32
}

/// How many shards each worker should gain or lose, for those that should.
///
/// A swap adds to the work of all, so it is only for a worker that is late, and not merely full. While most
/// have been late, it is only for one whose lateness is dire.
fn relieve<'a>(
    plan: &mut Plan,
    deal: &'a Deal,
    loads: &BTreeMap<String, Load>,
) -> BTreeMap<&'a str, isize> {
    let mut swapped = BTreeMap::<&str, isize>::new();
    let is_common = 2 * loads.values().filter(|it| it.reading.worst >= LATE).count() > loads.len();
    let is_late = |name: &str| {
        plan.needs_relief(name)
            && (plan.is_dire(name) || !is_common && loads[name].reading.is_late())
    };
    for (giver, own) in deal.holdings.iter().filter(|(name, _)| is_late(name)).collect_vec() {
        let ready = |it: &Holding| (&(&own.owned & &it.warm()) - &it.going).len();
        let others = deal.holdings.iter().filter(|(name, it)| *name != giver && !it.is_stopping);
        let mut standbys = others.map(|(name, it)| (name, ready(it))).collect_vec();
        while let Some((taker, ready)) = (standbys.iter_mut())
            .filter(|(taker, ready)| *ready > 0 && plan.relieves(giver, taker, 1))
            .min_by_key(|(taker, _)| {
                (plan.rank(taker, 1), Reverse(swapped.get(taker.as_str()).copied()))
            })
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
