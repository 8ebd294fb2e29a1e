mod together;

use std::sync::Arc;

use halyard_cluster::warmth::Warmth;
use halyard_model::{ClusterMap, Node, Role};

use super::*;
use crate::map::dealer::Dealer;

/// From a swap until the devices have followed it.
const TICKS_TO_FOLLOW: usize = 3;
/// And until they have all connected anew, which triples their work.
const TICKS_TO_ARRIVE: usize = 8;
const WORKERS: usize = 6;
/// The part of a worker's usual work that does not follow what it owns. The planner takes it to be less.
const FIXED: f32 = 0.4;

/// Workers whose load follows what they own, around the real dealer. At speed 1 they are 60% busy.
struct World<const N: usize = WORKERS> {
    speeds: [f32; N],
    backlogs: [Duration; N],
    /// The part of their work that shows as time busy while they keep up.
    visible: f32,
    /// What each has owned lately. The newest is last.
    history: Vec<[usize; N]>,
    map: ClusterMap,
    dealer: Dealer,
    relief: Relief,
    now: Instant,
}

fn name(nth: usize) -> String {
    format!("sync-{nth}")
}

impl<const N: usize> World<N> {
    fn settled(speeds: [f32; N]) -> Self {
        let (mut map, dealer, relief) = <(ClusterMap, _, _)>::default();
        map.nodes.extend((0..N).map(|nth| (name(nth), Node::new("", [Role::Sync]))));
        let (history, now) = (vec![[4096 / N; N]; TICKS_TO_ARRIVE], Instant::now());
        let backlogs = [Duration::ZERO; N];
        let mut world = Self { speeds, backlogs, visible: 1.0, history, map, dealer, relief, now };
        world.play(if speeds.iter().all_equal() { 20 } else { 90 });
        world
    }

    fn change_leader(&mut self) {
        let briefed = postcard::to_stdvec(&self.relief.pasts()).unwrap();
        self.relief = Relief::new(postcard::from_bytes(&briefed).unwrap());
        self.dealer = Dealer::default();
    }

    fn deal(&self) -> Arc<Deal> {
        self.map.deal().cloned().unwrap_or_default()
    }

    fn owned(&self) -> [usize; N] {
        let deal = self.deal();
        std::array::from_fn(|nth| deal.holding(&name(nth)).owned.len())
    }

    fn demand(&self, nth: usize) -> f32 {
        let owned = self.history[TICKS_TO_ARRIVE - TICKS_TO_FOLLOW][nth];
        let arriving = owned.saturating_sub(self.history[0][nth]);
        let shares = (owned + 2 * arriving) as f32 * N as f32 / 4096.0;
        0.6 * (FIXED + (1.0 - FIXED) * shares) / self.speeds[nth]
    }

    /// Returns for how long some worker had more to do than it could.
    fn play(&mut self, seconds: u32) -> Duration {
        TICK * (0..4 * seconds).filter(|_| self.tick()).count() as u32
    }

    fn tick(&mut self) -> bool {
        self.now += TICK;
        let deal = self.deal();
        for nth in 0..N {
            let work = self.backlogs[nth] + TICK.mul_f32(self.demand(nth));
            self.backlogs[nth] = work.saturating_sub(TICK);
            let (delay, busy) = (self.backlogs[nth], work.div_duration_f32(TICK));
            let busy = if delay.is_zero() { busy * self.visible } else { 1.0 };
            self.relief.hear(&name(nth), Strain { delay, busy }, self.now);
            self.dealer.hear(&name(nth), true);
            let holding = deal.holding(&name(nth));
            if !holding.cold.is_empty() {
                self.dealer
                    .hear_warmth(name(nth), Warmth { warm: holding.held(), is_stopping: false });
            }
        }
        self.dealer.advice = self.relief.advise(&deal, self.now);
        if let Some(holdings) = self.dealer.tick(TICK, &self.map) {
            self.map.set_deal(Arc::new(Deal { holdings, ..Deal::default() }));
        }
        self.history.remove(0);
        self.history.push(self.owned());
        (0..N).any(|nth| self.demand(nth) > 1.0)
    }
}

#[test]
fn a_worker_in_a_spell_sheds_at_once_fills_nobody_and_is_made_whole_afterwards() {
    let mut world = World::settled([1.0; WORKERS]);
    let even = world.owned();
    world.speeds[0] = 0.45;
    assert!(world.play(40) <= Duration::from_secs(1), "{:?}", world.owned());
    assert!((0..WORKERS).all(|nth| world.demand(nth) < 0.85), "{:?}", world.owned());

    world.speeds[0] = 1.0;
    assert_eq!(world.play(180), Duration::ZERO);
    assert!(world.owned()[0].abs_diff(even[0]) < even[0] / 7, "{:?}", world.owned());
}

#[test]
fn slow_machines_are_relieved_before_they_are_full_and_then_nothing_moves() {
    let mut world = World::settled([0.7, 0.85, 1.0, 1.0, 1.2, 1.4]);
    let demands = (0..WORKERS).map(|nth| world.demand(nth)).collect_vec();
    // Even shares would make the slowest 86% busy. Quick ones are not filled up.
    let mut due = demands.iter().zip([0.71, 0.67, 0.63, 0.63, 0.53, 0.45]);
    assert!(due.all(|(demand, due)| (demand - due).abs() < 0.02), "{demands:?}");
    let before = world.deal();
    world.play(120);
    assert_eq!(world.deal(), before);
}

#[test]
fn an_overload_of_all_workers_moves_nothing() {
    let mut world = World::settled([1.0; WORKERS]);
    let before = world.deal();
    world.speeds = [0.5, 0.52, 0.54, 0.5, 0.52, 0.54];
    world.play(20);
    assert_eq!(world.deal(), before);
}

#[test]
fn speeds_make_no_difference_while_the_workers_have_little_to_do() {
    let owned = World::settled([3.0, 4.0, 5.0, 6.0, 7.0, 8.0]).owned();
    assert!(owned.iter().all(|it| it.abs_diff(4096 / WORKERS) <= 1), "{owned:?}");
}

/// How many shards change their owner while `change` is applied before each of so many seconds.
fn swaps<const N: usize>(
    world: &mut World<N>,
    seconds: u32,
    mut change: impl FnMut(&mut World<N>, u32),
) -> usize {
    let mut swaps = 0;
    for tick in 0..4 * seconds {
        if tick.is_multiple_of(4) {
            change(world, tick / 4);
        }
        let before = world.deal();
        world.tick();
        swaps += away_from_home(&world.deal(), &before);
    }
    swaps
}

#[test]
fn nothing_goes_back_and_forth_when_the_load_rises_while_workers_stay_slow() {
    let mut world = World::settled([0.6, 0.7, 1.0, 1.0, 1.1, 1.1]);
    let rise = |world: &mut World, _| world.speeds.iter_mut().for_each(|speed| *speed *= 0.998);
    assert!(swaps(&mut world, 100, rise) < 4096 / WORKERS / 4, "{:?}", world.owned());
    assert_eq!(swaps(&mut world, 60, |_, _| {}), 0);
}

fn away_from_home(now: &Deal, first: &Deal) -> usize {
    now.holdings.iter().map(|(name, it)| (&it.owned - &first.holding(name).owned).len()).sum()
}

#[test]
fn an_idle_cluster_that_grows_from_120_workers_to_400_has_ranges_again_within_20_s() {
    let mut world = World::settled([10.0; 400]);
    let (even, all) = (world.deal(), world.map.nodes.clone());
    world.map.nodes.retain(|name, _| (0..120).any(|nth| *name == self::name(nth)));
    world.map.set_deal(Arc::default());
    (world.dealer, world.relief) = Default::default();
    (0..120).for_each(|nth| world.dealer.hear(&name(nth), true));
    let holdings = world.dealer.tick(TICK, &world.map).unwrap();
    world.map.set_deal(Arc::new(Deal { holdings, ..Deal::default() }));
    (world.map.nodes, world.dealer) = (all, Dealer::default());
    world.play(20);
    assert_eq!(away_from_home(&world.deal(), &even), 0);
}

#[test]
fn passing_spells_that_workers_can_carry_are_not_chased() {
    for lasts in [4, 10] {
        let mut world = World::settled([1.0; WORKERS]);
        let pass_on = |world: &mut World, second: u32| {
            world.speeds = [1.0; WORKERS];
            world.speeds[(second / lasts) as usize % WORKERS] = 0.65;
        };
        assert_eq!(swaps(&mut world, 120, pass_on), 0, "{lasts}");
    }
}

#[test]
fn deeper_passing_spells_move_each_workers_shards_at_most_away_and_back() {
    let mut world = World::settled([1.0; WORKERS]);
    let pass_on = |world: &mut World, second: u32| {
        world.speeds = [1.0; WORKERS];
        world.speeds[(second / 10) as usize % WORKERS] = 0.5;
    };
    let swaps = swaps(&mut world, 120, pass_on);
    assert!(swaps <= 12 * 2 * 4096 / WORKERS, "{swaps}");
}

#[test]
fn a_spell_that_is_too_much_moves_only_its_workers_shards_once_and_slows_no_taker() {
    let mut world = World::settled([1.0; WORKERS]);
    let (before, places) = (world.owned(), world.deal());
    let spell = |world: &mut World, second| {
        world.speeds[0] = if second < 10 { 0.45 } else { 1.0 };
        assert!(world.backlogs[1..].iter().all(Duration::is_zero), "{:?}", world.owned());
    };
    let swaps = swaps(&mut world, 70, spell);
    assert!(swaps <= 2 * before[0], "{swaps}");
    assert!(away_from_home(&world.deal(), &places) <= 2);
    assert!(
        world.deal().holdings.iter().all(|(name, it)| it.held() == places.holding(name).held())
    );
}

#[test]
fn a_very_late_worker_overloads_no_taker() {
    let mut world = World::settled([1.0; 3]);
    (world.speeds[0], world.backlogs[0]) = (0.3, 8 * TICK);
    for _ in 0..40 {
        world.tick();
        assert!(world.backlogs[1..].iter().all(|it| *it < TICK / 2), "{:?}", world.owned());
    }
    assert!(world.owned()[0] < 4096 / 10, "{:?}", world.owned());
}

#[test]
fn noise_moves_nothing_however_busy_the_workers_are() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let mut dice = StdRng::seed_from_u64(1);
    for speed in [1.0, 1.4, 2.0] {
        let mut world = World::settled([speed; WORKERS]);
        let waver =
            |world: &mut World, _| world.speeds.fill_with(|| speed * dice.random_range(0.8..1.2));
        assert_eq!(swaps(&mut world, 60, waver), 0, "{speed}");
    }
}

#[test]
fn a_new_leader_keeps_the_shares_that_the_last_one_has_found() {
    let mut world = World::settled([0.7, 0.85, 1.0, 1.0, 1.2, 1.4]);
    (world.dealer, world.relief) = Default::default();
    assert!(swaps(&mut world, 30, |_, _| {}) <= WORKERS);
}

#[test]
fn among_400_workers_each_in_a_spell_is_relieved_and_no_other_falls_behind() {
    let mut world = World::settled([1.0; 400]);
    let first = world.deal();
    world.speeds.iter_mut().step_by(13).for_each(|speed| *speed = 0.45);
    world.play(4);
    let is_relieved = |nth| world.demand(nth) < 1.0;
    assert!((0..400).all(is_relieved), "{:?}", world.owned());
    world.speeds = [1.0; 400];
    assert_eq!(world.play(30), Duration::ZERO);
    assert!(away_from_home(&world.deal(), &first) <= 31);
}

#[test]
fn whatever_workers_report_each_sheds_its_shards_at_most_once_in_a_rest() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let (mut world, mut dice) = (World::settled([1.0; WORKERS]), StdRng::seed_from_u64(1));
    let at_random = |world: &mut World, _| {
        world.backlogs = [(); WORKERS].map(|()| TICK * dice.random_range(0..3));
        world.speeds = [(); WORKERS].map(|()| dice.random_range(0.2..3.0));
    };
    let swaps = swaps(&mut world, 120, at_random);
    assert!(swaps <= 120 / 40 * 2 * 4096, "{swaps}");
}

#[test]
fn nothing_moves_while_all_workers_load_their_users_after_a_start() {
    let mut world = World::settled([1.0; WORKERS]);
    (world.dealer, world.relief) = Default::default();
    world.backlogs = [8, 9, 10, 8, 9, 10].map(|ticks| TICK * ticks);
    assert_eq!(swaps(&mut world, 4, |_, _| {}), 0);
}

#[test]
fn a_worker_far_behind_is_relieved_although_the_others_are_full_and_have_all_been_late() {
    let mut world = World::settled([0.72; 12]);
    world.backlogs = [TICK; 12];
    world.play(3);
    world.speeds[0] = 0.35;
    for _ in 0..40 {
        world.tick();
        assert!(world.backlogs.iter().all(|it| *it < 6 * TICK), "{:?}", world.backlogs);
    }
}

#[test]
fn a_worker_that_looks_idle_until_it_is_late_is_refilled_ever_more_seldom_under_any_leader() {
    let mut world = World { visible: 0.4, ..World::settled([1.0; WORKERS]) };
    world.speeds[0] = 0.55;
    let change = |world: &mut World, second: u32| {
        if second.is_multiple_of(30) {
            world.change_leader();
        }
    };
    swaps(&mut world, 120, change);
    let swaps = swaps(&mut world, 240, change);
    assert!(swaps <= 3000, "{swaps}");
}
