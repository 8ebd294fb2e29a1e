//! Deals the shards to the workers, and takes some from a worker whose users wait.
//!
//! A move costs its users a cold load, which delays the taker and loads the stores. So shards move
//! only from a worker that stays late while others are not, a few to each taker, and on a budget.
//!
//! Delay says who suffers, but not who has room: a worker at ease reads the same, whatever its room. So
//! time busy is heeded too, where it is far from that of the peers. One that is nearly full gives a few
//! shards up, and one that has become far less busy gets its share back.
//!
//! Moves help only against a few slow machines. When many workers are late, together or in turn, the
//! cause is a crowd or passing spells, and cold loads would feed it. The cluster is then *unsettled*,
//! and only a worker whose lateness outlasts any spell is relieved.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_cluster::shards::{ShardMap, Strain};
use halyard_model::{ClusterMap, Role, Shard};
use itertools::Itertools;

/// Time for the balancers to hear of a move, and for devices to follow.
const ROUND: Duration = Duration::from_secs(2);
/// A request queues several times, and its p99 is several times the mean.
const LATE: Duration = Duration::from_millis(15);
/// A worker must be late in so many reports in a row, so that a stall moves nothing.
const REPORTS: usize = 4;
/// A late worker's delay is also over this many times that of a quarter of the workers.
const CONTRAST: u32 = 3;
/// A worker is nearly full from this share of its time, if that is also so many times its peers'.
const NEARLY_FULL: f32 = 0.82;
const BUSY_CONTRAST: f32 = 1.2;
/// It is relieved to this.
const COMFORTABLE: f32 = 0.78;
/// A worker is well again once it is, against its peers, under this part as busy as it was.
const WELL_AGAIN: f32 = 0.68;
/// While its peers are less busy, it is not worth giving it its shards back.
const WORTH_EVENING: f32 = 0.3;
/// A taker is loading its new users for so many rounds, so its delay says nothing.
const LOADING_ROUNDS: u64 = 2;
/// A giver takes nothing for so many rounds.
const RESTING_ROUNDS: u64 = 60;
/// Nor does it get its share back for so many, since one spell is often followed by another.
const DOUBTED_ROUNDS: u64 = 30;
/// Lateness that ends by itself, as when a host holds a machine back, lasts for up to so many rounds.
const SPELL_ROUNDS: u64 = 20;
/// A new leader only watches for so many. It does not know what the last one has spent, and the whole
/// cluster may be starting.
const WATCHING_ROUNDS: u64 = 30;
/// Of an even share. The most bounds a worker's open files, and the least keeps it measured.
const MOST_SHARE: f32 = 1.5;
const LEAST_SHARE: f32 = 0.125;
const TAKEN_IN_A_ROUND: f32 = 0.125;
/// The budget, in the shards of a tenth of the workers, or of one. It lasts for those to halve.
const MOVES_IN_A_ROUND: f32 = 0.4;
const MOVES_SAVED: f32 = 0.75;
const MOVES_EARNED: f32 = 0.05;

#[derive(Default)]
pub struct Dealer {
    /// Its version is 0 until somebody has asked for it. Till then a move costs nothing.
    map: Arc<ShardMap>,
    workers: BTreeMap<String, Worker>,
    round: u64,
    since_round: Duration,
    /// The part of `MOVES_SAVED` that has not been earned again.
    spent: f32,
}

#[derive(Clone, Copy, Default)]
struct Worker {
    /// Its last reports, newest first.
    delays: [Duration; REPORTS],
    busy: [f32; REPORTS],
    is_heard: bool,
    was_ever_heard: bool,
    /// In a row, whatever its peers were.
    late_rounds: u64,
    /// It was late or silent, and until then counts towards an unsettled cluster.
    unsettles_until: u64,
    loads_until: u64,
    /// Until then its reports may not show what it has given.
    eases_until: u64,
    /// The most that it has been busy, against its peers, for as many shards as it has now.
    busiest: f32,
    rests_until: u64,
    doubted_until: u64,
    /// It is filled until it has an even share, or is late.
    due: Option<Due>,
}

#[derive(Clone, Copy, PartialEq)]
enum Due {
    /// It came without shards. Filling it costs nothing of the budget.
    New,
    WellAgain,
}

impl Worker {
    fn mean_busy(&self) -> f32 {
        self.busy.iter().sum::<f32>() / REPORTS as f32
    }
}

struct Hand {
    name: String,
    worker: Worker,
    shards: Vec<Shard>,
    had: usize,
}

impl Hand {
    /// A worker that was not heard in this round has none, and neither gives nor takes.
    fn delays(&self) -> Option<[Duration; REPORTS]> {
        self.worker.is_heard.then_some(self.worker.delays)
    }

    /// The mean, once its new users are loaded.
    fn busy(&self, round: u64) -> Option<f32> {
        (self.worker.is_heard && round >= self.worker.loads_until).then(|| self.worker.mean_busy())
    }

    /// By its last two reports, so that one stall does not count.
    fn is_at_ease(&self) -> bool {
        self.delays().is_some_and(|[last, before, ..]| last.min(before) <= LATE)
    }
}

impl Dealer {
    /// For a change of leaders. What it heard in an earlier reign is stale.
    pub fn start_again(&mut self) {
        *self = Self { map: self.map.clone(), ..Self::default() };
    }

    pub fn hear(&mut self, worker: &str, Strain { delay, busy }: Strain) {
        let worker = self.workers.entry(worker.to_owned()).or_default();
        worker.delays.rotate_right(1);
        worker.busy.rotate_right(1);
        (worker.delays[0], worker.busy[0], worker.is_heard) = (delay, busy, true);
        worker.was_ever_heard = true;
    }

    pub fn dealt_to(&self, worker: &str) -> Option<Vec<Shard>> {
        (self.map.version > 0).then(|| self.map.holdings.get(worker).cloned().unwrap_or_default())
    }

    pub fn map_or_newer(&mut self, known: Arc<ShardMap>) -> Arc<ShardMap> {
        if known.version > self.map.version {
            self.map = known;
        } else if self.map.version == 0 && !self.map.holdings.is_empty() {
            Arc::make_mut(&mut self.map).version = 1;
        }
        self.map.clone()
    }

    /// A worker that is down keeps its shards until it is lost. Balancers go round it meanwhile.
    pub fn tick(&mut self, elapsed: Duration, nodes: &ClusterMap, is_lost: impl Fn(&str) -> bool) {
        let may_be_starting = |name: &str| {
            self.round < WATCHING_ROUNDS
                && !self.workers.get(name).is_some_and(|worker| worker.was_ever_heard)
                && self.map.version > 0
        };
        let workers = nodes.nodes.iter().filter(|(name, node)| {
            let is_gone = node.draining || is_lost(name) && !may_be_starting(name);
            node.roles.contains(&Role::Sync) && !is_gone
        });
        let workers = workers.map(|(name, _)| name).collect_vec();
        if self.map.version == 0 {
            return self.deal_afresh(workers);
        }
        self.since_round += elapsed;
        if self.since_round < ROUND {
            return;
        }
        (self.round, self.since_round) = (self.round + 1, Duration::ZERO);
        let known = std::mem::take(&mut self.workers);
        let hand = |name: &String| {
            let shards = self.map.holdings.get(name).cloned().unwrap_or_default();
            let worker = known.get(name).copied().unwrap_or_default();
            Hand { name: name.clone(), worker, had: shards.len(), shards }
        };
        let mut hands: Vec<_> = workers.into_iter().map(hand).collect();
        if !hands.iter().any(|hand| hand.worker.is_heard) {
            return;
        }
        hands.retain(|hand| hand.worker.is_heard || hand.had > 0);
        let even_share = f32::from(Shard::COUNT) / hands.len() as f32;
        Round { hands: &mut hands, number: self.round, even_share }.play(&mut self.spent);
        let mut holdings = BTreeMap::new();
        for Hand { name, mut worker, shards, had } in hands {
            worker.is_heard = false;
            if shards.len() > had {
                worker.loads_until = self.round + LOADING_ROUNDS + 1;
            } else if shards.len() < had {
                worker.eases_until = self.round + LOADING_ROUNDS;
                worker.busiest *= shards.len() as f32 / had as f32;
            }
            self.workers.insert(name.clone(), worker);
            holdings.insert(name, shards);
        }
        if holdings != self.map.holdings {
            self.map = Arc::new(ShardMap { version: self.map.version + 1, holdings });
        }
    }

    /// Gives each listed worker one range, whoever is up first. So most shards stay put after a
    /// restart of everything, and a balancer that serves a range of shards needs few workers.
    fn deal_afresh(&mut self, mut workers: Vec<&String>) {
        workers.sort_by_key(|name| (name.len(), *name));
        let start = |nth| (nth * usize::from(Shard::COUNT) / workers.len()) as u16;
        let range = |nth| (start(nth)..start(nth + 1)).map(Shard).collect();
        let holdings = workers.iter().enumerate().map(|(nth, name)| ((*name).clone(), range(nth)));
        self.map = Arc::new(ShardMap { version: 0, holdings: holdings.collect() });
    }
}

struct Round<'a> {
    hands: &'a mut [Hand],
    number: u64,
    even_share: f32,
}

impl Round<'_> {
    fn play(mut self, spent: &mut f32) {
        let usual_busy = self.usual_busy();
        self.note_who_is_late();
        let is_settled = self.is_settled();
        let is_watching = self.number <= WATCHING_ROUNDS;
        self.note_who_is_due(usual_busy, is_settled && !is_watching);
        self.deal_unheld();
        let tenth = self.even_share.max(f32::from(Shard::COUNT) / 10.0);
        *spent = (*spent - MOVES_EARNED).max(0.0);
        let allowed = (MOVES_IN_A_ROUND.min(MOVES_SAVED - *spent) * tenth) as usize;
        let allowed = if is_watching { 0 } else { allowed };
        let mut moved = self.relieve(allowed, usual_busy, is_settled);
        if is_settled {
            moved += self.fill(allowed - moved, Due::WellAgain);
        }
        *spent += moved as f32 / tenth;
        self.fill((MOVES_IN_A_ROUND * tenth) as usize - moved, Due::New);
    }

    /// The median over the workers that were heard.
    fn usual_busy(&self) -> f32 {
        let heard = self.hands.iter().filter(|hand| hand.worker.is_heard);
        let means = heard.map(|hand| hand.worker.mean_busy());
        let means = means.sorted_by(f32::total_cmp).collect_vec();
        means[(means.len() - 1) / 2]
    }

    /// Each report is set against its peers' of that time, since a large room delays them all.
    fn late_from(&self) -> [Duration; REPORTS] {
        std::array::from_fn(|nth| {
            let delays = self.hands.iter().filter_map(|hand| Some(hand.delays()?[nth]));
            let delays = delays.sorted().collect_vec();
            LATE.max(CONTRAST * delays[delays.len() / 4])
        })
    }

    fn note_who_is_late(&mut self) {
        let late = self.late_from();
        for Hand { worker, .. } in &mut *self.hands {
            let is_over = |limits: [Duration; REPORTS]| {
                let is_judged = worker.is_heard && self.number >= worker.loads_until;
                is_judged && worker.delays.into_iter().zip(limits).all(|(it, limit)| it > limit)
            };
            let (is_late, is_delayed) = (is_over(late), is_over([LATE; REPORTS]));
            worker.late_rounds = if is_delayed { worker.late_rounds + 1 } else { 0 };
            if is_late || !worker.is_heard {
                worker.unsettles_until = self.number + SPELL_ROUNDS;
            } else if is_delayed {
                worker.unsettles_until = worker.unsettles_until.max(self.number + 1);
            }
        }
    }

    /// Whether at most a quarter of the workers, or one, are delayed now, or were lately late or silent.
    fn is_settled(&self) -> bool {
        let troubled = self.hands.iter().filter(|hand| self.number < hand.worker.unsettles_until);
        troubled.count() <= (self.hands.len() / 4).max(1)
    }

    fn note_who_is_due(&mut self, usual_busy: f32, is_settled: bool) {
        for hand in &mut *self.hands {
            let is_steady =
                is_settled && usual_busy >= WORTH_EVENING && self.number >= hand.worker.eases_until;
            let busy = hand.busy(self.number).filter(|_| is_steady).map(|busy| busy / usual_busy);
            let Worker { busiest, due, .. } = &mut hand.worker;
            if hand.had == 0 {
                *due = Some(Due::New);
            } else if let Some(busy) = busy.filter(|busy| *busy < WELL_AGAIN * *busiest) {
                (*due, *busiest) = (due.or(Some(Due::WellAgain)), busy);
            }
            *busiest = busiest.max(busy.unwrap_or_default());
        }
    }

    fn deal_unheld(&mut self) {
        let held: BTreeSet<_> = self.hands.iter().flat_map(|hand| &hand.shards).copied().collect();
        for shard in (0..Shard::COUNT).map(Shard).filter(|shard| !held.contains(shard)) {
            let taker = self.least(|hand| {
                let is_spared = !hand.is_at_ease() || self.rests(hand);
                hand.delays().map(|_| (self.is_full(hand), is_spared, hand.shards.len()))
            });
            self.hands[taker.expect("a worker was heard")].shards.push(shard);
        }
    }

    /// Returns how many shards moved.
    fn relieve(&mut self, budget: usize, usual_busy: f32, is_settled: bool) -> usize {
        let late = self.late_from();
        let percent_of_late = |hand: &Hand| {
            let percent =
                |(delay, late): (Duration, _)| (100 * delay).div_duration_f32(late) as u64;
            Some(hand.delays()?.into_iter().zip(late).map(percent))
        };
        let nearly_full = NEARLY_FULL.max(BUSY_CONTRAST * usual_busy);
        // The ranks stay the same, so shards go in runs.
        for moved in 0..budget {
            let giver = self.least(|hand| {
                let (busy, lasting) = (hand.busy(self.number)?, percent_of_late(hand)?.min()?);
                let is_nearly_full = busy > nearly_full && self.number >= hand.worker.eases_until;
                let step = match lasting {
                    201.. => hand.had.div_ceil(3),
                    101.. => hand.had.div_ceil(8),
                    _ if is_nearly_full => {
                        (hand.had as f32 * (1.0 - COMFORTABLE / busy)).ceil() as usize
                    }
                    _ => 0,
                };
                let given = hand.had.checked_sub(hand.shards.len())?;
                let can_spare = hand.shards.len() as f32 - 1.0 >= self.even_share * LEAST_SHARE;
                let is_no_spell = is_settled || hand.worker.late_rounds > SPELL_ROUNDS;
                (is_no_spell && can_spare && given < step).then_some(std::cmp::Reverse(lasting))
            });
            let taker = self.least(|hand| {
                let mean = percent_of_late(hand)?.sum::<u64>() / REPORTS as u64;
                let taken = hand.shards.len().checked_sub(hand.had)?;
                let has_room = (taken as f32) < self.even_share * TAKEN_IN_A_ROUND;
                let may_take = hand.is_at_ease() && !self.is_full(hand) && !self.rests(hand);
                (mean <= 50 && has_room && may_take).then_some(mean)
            });
            let Some((giver, taker)) = giver.zip(taker) else { return moved };
            let worker = &mut self.hands[giver].worker;
            (worker.rests_until, worker.due) = (self.number + RESTING_ROUNDS, None);
            worker.doubted_until = self.number + DOUBTED_ROUNDS;
            self.pass(giver, taker);
        }
        budget
    }

    /// Returns how many shards moved.
    fn fill(&mut self, budget: usize, due: Due) -> usize {
        let even_share = self.even_share as usize;
        let mut moved = 0;
        while moved < budget
            && let Some(taker) = self.least(|hand| {
                let is_doubted = due == Due::WellAgain && self.number < hand.worker.doubted_until;
                (hand.worker.due == Some(due) && hand.is_at_ease() && !is_doubted)
                    .then_some(hand.shards.len())
            })
            && let Some(giver) =
                self.least(|hand| hand.delays().map(|_| -(hand.shards.len() as i32)))
            && self.hands[taker].shards.len()
                < even_share.min(self.hands[giver].shards.len().saturating_sub(1))
        {
            self.pass(giver, taker);
            moved += 1;
        }
        for hand in &mut *self.hands {
            hand.worker.due.take_if(|_| hand.shards.len() >= even_share);
        }
        moved
    }

    fn is_full(&self, hand: &Hand) -> bool {
        (hand.shards.len() + 1) as f32 > self.even_share * MOST_SHARE
    }

    fn rests(&self, hand: &Hand) -> bool {
        self.number < hand.worker.rests_until
    }

    fn least<R: Ord>(&self, rank: impl Fn(&Hand) -> Option<R>) -> Option<usize> {
        let ranks = self.hands.iter().enumerate().filter_map(|(at, hand)| Some((rank(hand)?, at)));
        ranks.min().map(|(_, at)| at)
    }

    fn pass(&mut self, giver: usize, taker: usize) {
        let shard = self.hands[giver].shards.pop().expect("a giver has a shard");
        self.hands[taker].shards.push(shard);
        metrics::counter!("halyard_map_shard_moves_total").increment(1);
    }
}

#[cfg(test)]
mod tests;
