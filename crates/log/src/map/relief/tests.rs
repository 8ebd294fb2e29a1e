use std::sync::Arc;

use halyard_cluster::warmth::Warmth;
use halyard_model::{ClusterMap, Format, Node, Role};

use super::*;
use crate::map::dealer::Dealer;

const TICK: Duration = Duration::from_millis(250);
/// From a swap until the devices have followed it.
const TICKS_TO_FOLLOW: usize = 3;
const WORKERS: usize = 6;

/// Workers whose load follows what they own, around the real dealer. At speed 1 they are 60% busy.
struct World {
    speeds: [f32; WORKERS],
    backlogs: [Duration; WORKERS],
    /// The newest is last.
    deals: Vec<Arc<Deal>>,
    map: ClusterMap,
    dealer: Dealer,
    relief: Relief,
    now: Instant,
}

fn name(nth: usize) -> String {
    format!("sync-{nth}")
}

impl World {
    fn settled(speeds: [f32; WORKERS]) -> Self {
        let (backlogs, mut map, dealer, relief) = <(_, ClusterMap, _, _)>::default();
        map.raise_format(Format(7));
        map.nodes.extend((0..WORKERS).map(|nth| (name(nth), Node::new("", [Role::Sync]))));
        let (deals, now) = (vec![Arc::default(); TICKS_TO_FOLLOW], Instant::now());
        let mut world = Self { speeds, backlogs, deals, map, dealer, relief, now };
        world.play(90);
        world
    }

    fn deal(&self) -> Arc<Deal> {
        self.deals[TICKS_TO_FOLLOW - 1].clone()
    }

    fn owned(&self) -> [usize; WORKERS] {
        std::array::from_fn(|nth| self.deal().holding(&name(nth)).owned.len())
    }

    fn demand(&self, nth: usize) -> f32 {
        let usual = 4096.0 * (1.0 + 2.0 / HELD_IN_A_UNIT as f32) / WORKERS as f32;
        0.6 * units_of(&self.deals[0].holding(&name(nth))) as f32 / usual / self.speeds[nth]
    }

    /// Returns for how long some worker had more to do than it could.
    fn play(&mut self, seconds: u32) -> Duration {
        TICK * (0..4 * seconds).filter(|_| self.tick()).count() as u32
    }

    fn tick(&mut self) -> bool {
        self.now += TICK;
        let deal = self.deal();
        for nth in 0..WORKERS {
            let work = self.backlogs[nth] + TICK.mul_f32(self.demand(nth));
            self.backlogs[nth] = work.saturating_sub(TICK);
            let (delay, busy) = (self.backlogs[nth], work.div_duration_f32(TICK).min(1.0));
            self.relief.hear(&name(nth), Strain { delay, busy }, self.now);
            self.dealer.hear(&name(nth), true);
            let warm = deal.holding(&name(nth)).held();
            self.dealer.hear_warmth(name(nth), Warmth { warm, is_stopping: false });
        }
        self.dealer.advice = self.relief.advise(&deal, self.now);
        if let Some(holdings) = self.dealer.tick(TICK, &self.map) {
            self.map.set_deal(Arc::new(Deal { holdings, ..Deal::default() }));
        }
        self.deals.remove(0);
        self.deals.push(self.map.deal().cloned().unwrap_or_default());
        (0..WORKERS).any(|nth| self.demand(nth) > 1.0)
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
fn uneven_workers_become_about_equally_busy_and_then_nothing_moves() {
    let mut world = World::settled([0.7, 0.85, 1.0, 1.0, 1.2, 1.4]);
    let demands = (0..WORKERS).map(|nth| world.demand(nth)).collect_vec();
    assert!(demands.iter().all(|it| (0.5..0.68).contains(it)), "{demands:?}");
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
fn swaps(world: &mut World, seconds: u32, mut change: impl FnMut(&mut World, u32)) -> usize {
    let mut swaps = 0;
    for tick in 0..4 * seconds {
        if tick.is_multiple_of(4) {
            change(world, tick / 4);
        }
        let before = world.deal();
        world.tick();
        let after = world.deal();
        let gained =
            after.holdings.iter().map(|(name, it)| &it.owned - &before.holding(name).owned);
        swaps += gained.map(|shards| shards.len()).sum::<usize>();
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

/// A swap to a warm standby loads nothing, so each spell is relieved. It costs at most one way there and back.
#[test]
fn spells_that_pass_from_worker_to_worker_move_no_more_than_each_ones_shards_and_back() {
    let mut world = World::settled([1.0; WORKERS]);
    let pass_on = |world: &mut World, second| {
        world.speeds = [1.0; WORKERS];
        world.speeds[second as usize / 10 % WORKERS] = 0.5;
    };
    let swaps = swaps(&mut world, 120, pass_on);
    assert!(swaps <= 12 * 2 * 4096 / WORKERS, "{swaps}");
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
