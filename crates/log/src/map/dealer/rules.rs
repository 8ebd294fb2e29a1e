//! What the next deal is, given the last one and the state of each worker.
//!
//! [`mend`] does what cannot wait. [`improve`] makes planned moves, a few in each round: it adds a holder,
//! waits until that is warm, swaps, and drops the holder that was replaced.

use std::collections::{BTreeMap, BinaryHeap};

use halyard_model::{Deal, Shard, affinity};
use itertools::Itertools;

use super::homes::Homes;
use super::table::{Holdings, MOST_HOLDERS, Place, State, Table, Worker, shards};

/// An owner and a standby.
const HOLDERS: usize = 2;
/// Of a worker's share: how many shards it fills at once, and how many it takes over in a round.
const FILLED_AT_ONCE: f32 = 0.5;
const TAKEN_IN_A_ROUND: f32 = 0.25;
/// Of its due: beyond this, a shard rather has its standby in its owner's zone.
const MOST_KEPT: f32 = 1.5;
/// Of its due: up to this, one that stands in for another keeps the shards until that one lacks them.
const MOST_OWNED: f32 = 1.3;
/// Of its due: it is not worth filling shards to make up for less.
const SLACK: f32 = 0.05;

/// Each worker owns one range, whose standbys are spread over the workers of the other zones.
pub fn first_deal(workers: &[Worker]) -> Holdings {
    let staying = workers.iter().filter(|worker| !worker.is_leaving());
    let workers = staying.map(|it| Worker { state: State::Ready, ..it.clone() }).collect_vec();
    let deal = Deal::even(workers.iter().map(|worker| &worker.name));
    let mut table = Table::new(&deal, &workers, &BTreeMap::new());
    let mut takers = Takers::new(&table);
    for shard in shards() {
        if let Some(taker) = takers.choose(&table, shard, |_, _| true) {
            table.add(shard, taker);
        }
    }
    table.into_holdings()
}

/// Takes shards from owners that are dead, cold, stopping, drained or told to own fewer.
pub fn mend(table: &mut Table) {
    let mut takers = None;
    for shard in shards() {
        let owner = table.places(shard).first().copied();
        let is_awaited = owner.is_some_and(|it| table.workers[it.worker].state == State::Awaited);
        if !is_awaited && !table.places(shard).iter().any(|it| table.may_take(it.worker)) {
            let takers = takers.get_or_insert_with(|| Takers::new(table));
            let Some(taker) = takers.choose(table, shard, |_, _| true) else { continue };
            if table.places(shard).len() == MOST_HOLDERS {
                table.drop(shard, MOST_HOLDERS - 1);
            }
            table.add(shard, taker);
        }
        let Some(owner) = owner else { continue };
        let spares = table.places(shard).iter().enumerate().skip(1);
        let fit = spares.filter(|(_, it)| table.may_take(it.worker));
        let Some((nth, best)) = fit.max_by_key(|(_, it)| (it.is_warm, !it.is_going)) else {
            continue;
        };
        let is_due = match table.workers[owner.worker].state {
            State::Away | State::Gone => true,
            State::Awaited => best.is_warm && !owner.is_warm,
            State::Ready if table.may_take(owner.worker) => best.is_warm && !owner.is_warm,
            State::Ready => best.is_warm || !owner.is_warm,
        };
        if is_due {
            table.swap(shard, nth);
        }
    }
    let is_over = |table: &Table, it| table.tally(it).owned > table.workers[it].advice.most_owned;
    if (0..table.workers.len()).any(|worker| is_over(table, worker)) {
        swap_while(table, &Homes::of(table.workers), |table, Swap { giver, .. }| {
            is_over(table, giver)
        });
    }
}

pub fn improve(table: &mut Table) {
    let (mut takers, homes) = (Takers::new(table), &Homes::of(table.workers));
    for shard in shards().filter(|_| !takers.all.is_empty()).collect_vec() {
        choose_who_goes(table, shard);
        finish_replacing(table, shard, takers.all.len());
        give_a_standby(table, shard, &mut takers);
        bring_home(table, shard, &takers, homes);
    }
    even_out_places(table, &takers, homes);
    let (share, mut taken) = (due_to_own(table), vec![0.0; table.workers.len()]);
    swap_while(table, homes, |table, Swap { giver, taker, gap, goes_home }| {
        let owned = |it: usize| table.tally(it).owned as f32;
        let is_needed =
            owned(taker) + 0.5 < share[taker] || owned(giver) > MOST_OWNED * share[giver];
        let is_due =
            gap > 1.5 && (is_needed || goes_home) && taken[taker] < TAKEN_IN_A_ROUND * share[taker];
        taken[taker] += f32::from(is_due);
        is_due
    });
}

/// All shards, shared out by each worker's weight.
fn dues(table: &Table, weight: impl Fn(usize) -> f32) -> Vec<f32> {
    let weights = (0..table.workers.len()).map(weight).collect_vec();
    let all = weights.iter().sum::<f32>().max(f32::EPSILON);
    weights.iter().map(|weight| f32::from(Shard::COUNT) * weight / all).collect()
}

fn due_to_own(table: &Table) -> Vec<f32> {
    dues(table, |it| if table.may_take(it) { table.workers[it].advice.share } else { 0.0 })
}

fn staying<'a>(table: &'a Table, shard: Shard) -> impl Iterator<Item = &'a Place> {
    table.places(shard).iter().filter(|place| !place.is_going)
}

fn are_apart(table: &Table, one: usize, other: usize) -> bool {
    let zone = |worker: usize| &table.workers[worker].zone;
    zone(one).is_none() || zone(one) != zone(other)
}

fn choose_who_goes(table: &mut Table, shard: Shard) {
    for nth in 0..table.places(shard).len() {
        let Place { worker, is_going, .. } = table.places(shard)[nth];
        if table.workers[worker].is_leaving() && !is_going {
            table.set_going(shard, nth, true);
        }
    }
    if staying(table, shard).count() > HOLDERS {
        let spares = table.places(shard).iter().enumerate().skip(1);
        let worst = spares.min_by_key(|(_, it)| (table.may_take(it.worker), it.is_warm));
        table.set_going(shard, worst.expect("there are three").0, true);
    }
    // What was to replace it has left.
    let could_stay = |it: &Place| it.is_going && !table.workers[it.worker].is_leaving();
    if let Some(nth) = table.places(shard).iter().position(could_stay)
        && staying(table, shard).count() < HOLDERS
    {
        table.set_going(shard, nth, false);
    }
}

/// An owner that is going is first swapped, and dropped only in the next round.
fn finish_replacing(table: &mut Table, shard: Shard, takers: usize) {
    let is_replaced = staying(table, shard).filter(|it| it.is_warm).count() >= HOLDERS.min(takers);
    for nth in (1..table.places(shard).len()).rev() {
        let Place { is_going, is_warm, .. } = table.places(shard)[nth];
        if is_going && (is_replaced || !is_warm) {
            table.drop(shard, nth);
        }
    }
    let places = table.places(shard);
    let heir =
        places.iter().rposition(|it| !it.is_going && it.is_warm && may_own(table, it.worker));
    if let Some(heir) = heir.filter(|_| places[0].is_going && is_replaced) {
        table.swap(shard, heir);
    }
}

fn may_own(table: &Table, worker: usize) -> bool {
    table.may_take(worker) && table.tally(worker).owned < table.workers[worker].advice.most_owned
}

/// If it has none, or only one in its owner's zone.
fn give_a_standby(table: &mut Table, shard: Shard, takers: &mut Takers) {
    let places = table.places(shard);
    let Some(first) = staying(table, shard).next().map(|it| it.worker) else { return };
    let second = staying(table, shard).nth(1).map(|it| it.worker);
    if places.len() == MOST_HOLDERS || second.is_some_and(|it| are_apart(table, first, it)) {
        return;
    }
    let is_wanted = |takers: &Takers, it| {
        takers.may_fill(table, it) && (second.is_none() || are_apart(table, first, it))
    };
    if let Some(taker) = takers.choose(table, shard, is_wanted) {
        if second.is_some() {
            table.set_going(shard, 1, true);
        }
        table.add(shard, taker);
    }
}

/// Has its home fill it in place of another holder, and then take it over.
fn bring_home(table: &mut Table, shard: Shard, takers: &Takers, homes: &Homes) {
    let Some(home) = homes.calling(table, shard) else { return };
    let places = table.places(shard);
    if let Some(nth) = places.iter().position(|it| it.worker == home) {
        if nth > 0 && places[nth].is_warm && !places[nth].is_going && may_own(table, home) {
            table.swap(shard, nth);
        }
    } else if let &[owner, standby] = places
        && owner.is_warm
        && !(owner.is_going || standby.is_going)
        && takers.may_fill(table, home)
    {
        let flaws = |it: Place| {
            (!are_apart(table, it.worker, home), !it.is_warm, table.tally(it.worker).kept)
        };
        table.set_going(shard, (flaws(standby) > flaws(owner)).into(), true);
        table.add(shard, home);
    }
}

/// Fills workers that hold less than their due, in place of those that hold more.
fn even_out_places(table: &mut Table, takers: &Takers, homes: &Homes) {
    let surplus = |table: &Table, it: usize| table.tally(it).kept as f32 - takers.places_due(it);
    for &taker in &takers.all {
        let is_hungry = |table: &Table| {
            takers.may_fill(table, taker)
                && -surplus(table, taker) > (SLACK * takers.places_due(taker)).max(1.5)
        };
        // Out of order, so that the taker comes to share its shards with many workers.
        let (run, runs) = (takers.run, Shard::COUNT / takers.run);
        let starts =
            (0..runs).map(|nth| (nth.wrapping_mul(2531) + taker as u16 % runs) % runs * run);
        for shard in starts.flat_map(|start| start..start + run).map(Shard) {
            if !is_hungry(table) {
                break;
            }
            let &[one, other] = table.places(shard) else { continue };
            if [one, other].iter().any(|it| it.is_going || !it.is_warm || it.worker == taker) {
                continue;
            }
            let may_go = |(_, going, kept): &(usize, usize, usize)| {
                let stays_apart =
                    are_apart(table, taker, *kept) || !are_apart(table, *going, *kept);
                surplus(table, *going) >= 0.5 && stays_apart && !homes.keeps(shard, *going)
            };
            let choices = [(0, one.worker, other.worker), (1, other.worker, one.worker)];
            let by_surplus = |it: &(_, usize, _)| surplus(table, it.1) as usize / usize::from(run);
            if let Some((nth, ..)) = choices.into_iter().filter(may_go).max_by_key(by_surplus) {
                table.set_going(shard, nth, true);
                table.add(shard, taker);
            }
        }
    }
}

struct Swap {
    giver: usize,
    taker: usize,
    /// By how many shards the giver is further over its share than the taker.
    gap: f32,
    goes_home: bool,
}

/// Swaps shards to their warm standbys for as long as that is due. Those that go home come first, and
/// then the widest gaps.
fn swap_while(table: &mut Table, homes: &Homes, mut is_due: impl FnMut(&Table, Swap) -> bool) {
    let share = due_to_own(table);
    let gap = |table: &Table, (giver, taker): (usize, usize)| {
        let over = |it: usize| table.tally(it).owned as f32 - share[it];
        over(giver) - over(taker)
    };
    let mut pairs = BTreeMap::<_, Vec<_>>::new();
    for shard in shards() {
        let places = table.places(shard);
        let heir = places.iter().skip(1).position(|it| it.is_warm && !it.is_going);
        if let Some(nth) = heir.map(|it| it + 1).filter(|_| table.may_take(places[0].worker)) {
            let (giver, taker) = (places[0].worker, places[nth].worker);
            if homes.calling(table, shard) != Some(giver) {
                let goes_home = homes.get(shard) == Some(taker);
                pairs.entry(((giver, taker), goes_home)).or_default().push((shard, nth));
            }
        }
    }
    let mut pairs = Vec::from_iter(pairs);
    // Among equals, a pair that has just swapped waits for the others.
    let rank = |table: &Table, (pair, goes_home), left: usize| {
        (goes_home, (1e3 * gap(table, pair)) as i64, left)
    };
    let ranked = pairs.iter().enumerate().map(|(at, it)| (rank(table, it.0, it.1.len()), at));
    let mut widest_first = BinaryHeap::from_iter(ranked);
    while let Some((ranked, at)) = widest_first.pop() {
        let (pair @ ((giver, taker), goes_home), shards) = (pairs[at].0, &mut pairs[at].1);
        if rank(table, pair, shards.len()) >= ranked {
            let is_due = |_: &mut _| {
                may_own(table, taker)
                    && is_due(
                        table,
                        Swap { giver, taker, gap: gap(table, (giver, taker)), goes_home },
                    )
            };
            let Some((shard, nth)) = shards.pop_if(is_due) else { continue };
            table.swap(shard, nth);
        }
        widest_first.push((rank(table, pair, shards.len()), at));
    }
}

/// Chooses further holders, so that each worker shares its shards evenly with those of other zones.
struct Takers {
    all: Vec<usize>,
    /// How many shards each would own at equal speeds, counting those that are only away.
    share: Vec<f32>,
    /// For how many of an owner's shards another stands by, at `owner * workers + other`.
    shared: Vec<u16>,
    /// So many neighbouring shards go together, which keeps the deal short. It is a power of two.
    run: u16,
    /// The last shard that was given a holder, its first holder, and the new one.
    last: Option<(Shard, usize, usize)>,
}

impl Takers {
    fn new(table: &Table) -> Self {
        let count = table.workers.len();
        let mut shared = vec![0; count * count];
        for shard in shards() {
            let mut holders = staying(table, shard).map(|it| it.worker);
            if let Some(first) = holders.next() {
                holders.for_each(|other| shared[first * count + other] += 1);
            }
        }
        Self {
            all: (0..count).filter(|it| table.may_take(*it)).collect(),
            share: dues(table, |it| (!table.workers[it].is_leaving()).into()),
            shared,
            run: 1 << (usize::from(Shard::COUNT) / (8 * count * count)).max(1).ilog2(),
            last: None,
        }
    }

    /// How many places it should have.
    fn places_due(&self, worker: usize) -> f32 {
        (HOLDERS as f32 * self.share[worker]).min(Shard::COUNT.into())
    }

    fn may_fill(&self, table: &Table, worker: usize) -> bool {
        table.workers[worker].advice.has_room
            && (table.tally(worker).cold as f32) < FILLED_AT_ONCE * self.share[worker]
    }

    /// The best there is, or none if `is_wanted` holds only for one that is worse for its zone or its load.
    fn choose(
        &mut self,
        table: &Table,
        shard: Shard,
        is_wanted: impl Fn(&Self, usize) -> bool,
    ) -> Option<usize> {
        let (places, count) = (table.places(shard), table.workers.len());
        let first = staying(table, shard).chain(places).next().map(|it| it.worker);
        let flaws = |it: usize| {
            let is_full = table.tally(it).kept as f32 >= MOST_KEPT * self.places_due(it);
            (is_full, first.is_some_and(|first| !are_apart(table, first, it)))
        };
        let others = self.all.iter().copied().filter(|it| places.iter().all(|at| at.worker != *it));
        let best = others.min_set_by_key(|it| flaws(*it));
        let rank = |it: usize| {
            let continues = self.last.is_some_and(|(last, with, taker)| {
                (last.0 / self.run, Some(with), taker) == (shard.0 / self.run, first, it)
            });
            let shared = first.map_or(0, |first| self.shared[first * count + it]);
            let by_share = |count: f32| (1e6 * count / self.share[it]) as u64;
            // Or neighbours would all have the same few standbys, and could not be relieved together.
            let lot =
                first.map(|first| affinity(&table.workers[it].name, &table.workers[first].name));
            (!continues, by_share(shared.into()), by_share(table.tally(it).kept as f32), lot)
        };
        let taker =
            best.into_iter().filter(|it| is_wanted(self, *it)).min_by_key(|it| rank(*it))?;
        if let Some(first) = first {
            self.shared[first * count + taker] += 1;
            self.last = Some((shard, first, taker));
        }
        Some(taker)
    }
}
