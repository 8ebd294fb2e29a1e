use halyard_model::{Holding, MapChange, Node, ShardSet};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{table::shards, *};

const TICK: Duration = Duration::from_millis(250);

/// Workers that fill what they are dealt in one tick, around a dealer.
#[derive(Default)]
struct World {
    map: ClusterMap,
    dealer: Dealer,
    /// Those that run.
    running: BTreeMap<String, Warmth>,
    /// These never get warm.
    stuck: BTreeSet<String>,
    /// How many shards have gone to an owner that was cold.
    cold_swaps: usize,
    most_bytes: usize,
}

fn name(number: usize) -> String {
    format!("sync-{number}")
}

impl World {
    /// The zones take turns.
    fn settled(workers: usize, zones: usize) -> Self {
        let mut world = Self::default();
        (0..workers).for_each(|it| world.join(it, (zones > 0).then(|| it % zones)));
        world.seconds(6);
        (world.cold_swaps, world.most_bytes) = (0, 0);
        world
    }

    fn join(&mut self, number: usize, zone: Option<usize>) {
        self.map.nodes.insert(name(number), Node::new("", [Role::Sync]));
        self.map.set_zone(&name(number), zone.map(|it| it.to_string()));
        self.running.insert(name(number), Warmth::default());
    }

    fn node(&mut self, number: usize) -> &mut Node {
        self.map.nodes.get_mut(&name(number)).unwrap()
    }

    fn kill(&mut self, number: usize) {
        self.node(number).live = false;
        self.running.remove(&name(number));
    }

    fn start(&mut self, number: usize) {
        self.kill(number);
        self.node(number).live = true;
        self.dealer.hear(&name(number), false);
        self.step();
        self.running.insert(name(number), Warmth::default());
    }

    fn deal(&self) -> Arc<Deal> {
        self.map.deal().cloned().unwrap_or_default()
    }

    fn of(&self, number: usize) -> Arc<Holding> {
        self.deal().holding(&name(number))
    }

    fn step(&mut self) {
        let (before, deal) = (self.map.clone(), self.deal());
        let all = |part: fn(&Holding) -> ShardSet, deal: &Deal| {
            deal.holdings.values().fold(ShardSet::default(), |all, it| &all | &part(it))
        };
        let sources = all(Holding::warm, &deal);
        for (name, warmth) in &mut self.running {
            let holding = deal.holding(name);
            if !self.stuck.contains(name) {
                warmth.warm = &(&(&warmth.warm | &sources) & &holding.spare) | &holding.owned;
            }
            self.dealer.hear(name, true);
            if warmth.warm != holding.warm() || warmth.is_stopping != holding.is_stopping {
                self.dealer.hear_warmth(name.clone(), warmth.clone());
            }
        }
        let Some(holdings) = self.dealer.tick(TICK, &self.map) else { return };
        self.map.set_deal(Arc::new(Deal { holdings, ..Deal::default() }));
        let after = self.deal();
        let owned: usize = after.holdings.values().map(|it| it.owned.len()).sum();
        assert_eq!((owned, all(|it| it.owned.clone(), &after).len()), (4096, 4096));
        for (name, now) in &after.holdings {
            assert!((&now.owned & &now.spare).is_empty());
            self.cold_swaps += (&(&now.owned - &deal.holding(name).owned) & &now.cold).len();
        }
        let bytes = postcard::to_stdvec(&MapChange::between(&before, &self.map)).unwrap().len();
        self.most_bytes = self.most_bytes.max(bytes);
    }

    fn seconds(&mut self, count: usize) {
        (0..4 * count).for_each(|_| self.step());
    }

    /// Each shard has two warm holders in two zones, the running workers own about as many, and it stays so.
    #[track_caller]
    fn assert_whole(&mut self) {
        let deal = self.deal();
        let mut zones = vec![Vec::new(); 4096];
        for (name, holding) in &deal.holdings {
            assert!(holding.cold.is_empty() && holding.going.is_empty(), "{name}: {holding:?}");
            let zone = self.map.zone_of(name).unwrap_or(name);
            holding.held().iter().for_each(|shard| zones[usize::from(shard.0)].push(zone));
        }
        assert!(zones.iter().all(|it| it.len() == 2 && it[0] != it[1]));
        let owned = deal.holdings.values().map(|it| it.owned.len());
        let (least, most) = owned.minmax().into_option().unwrap();
        assert!(most - least <= 2, "from {least} to {most}");
        self.seconds(3);
        assert_eq!(self.deal(), deal);
    }
}

#[test]
fn many_idle_workers_come_to_own_a_range_each_and_a_death_shifts_none() {
    for zones in [0, 3] {
        let mut world = World::settled(12, zones);
        (12..40).for_each(|it| world.join(it, (zones > 0).then(|| it % zones)));
        let idle = Advice { is_idle: true, ..Advice::default() };
        world.dealer.advice.extend((0..40).map(|it| (name(it), idle)));
        let even = Deal::even(world.map.nodes.keys());
        let is_at_home =
            |world: &World, it| (&even.holding(&name(it)).owned - &world.of(it).owned).is_empty();
        world.seconds(10);
        assert!((0..40).all(|it| is_at_home(&world, it)) && world.cold_swaps == 0);
        world.seconds(6);
        world.assert_whole();

        world.kill(7);
        world.seconds(65);
        assert!((0..40).all(|it| is_at_home(&world, it) == (it != 7)));
    }
}

#[test]
fn the_first_workers_get_a_range_each_with_its_standbys_spread_over_the_other_zones() {
    let mut world = World::settled(0, 0);
    for number in [3, 11, 0, 1, 2, 4, 5, 6, 7, 8, 9, 10] {
        world.join(number, Some(number % 3));
        world.seconds(1);
    }
    world.assert_whole();
    assert_eq!(world.of(11).owned, (3754..4096).map(Shard).collect());
    for other in (0..11).filter(|it| it % 3 != 2) {
        let taken = (&world.of(11).owned & &world.of(other).spare).len();
        assert!((34..=52).contains(&taken), "{other} stands by for {taken}");
    }
}

#[test]
fn a_lone_worker_owns_all_and_without_zones_the_standby_is_any_other() {
    assert_eq!(World::settled(1, 0).of(0).owned, ShardSet::all());
    [2, 3, 7].into_iter().for_each(|count| World::settled(count, 0).assert_whole());
}

#[test]
fn a_dead_zones_shards_go_to_their_standbys_at_once_and_come_back_only_when_it_is_warm() {
    let mut world = World::settled(9, 3);
    let places = |world: &World| (0..9).map(|it| world.of(it).held()).collect_vec();
    let before = places(&world);
    [0, 3, 6].into_iter().for_each(|it| world.kill(it));
    world.step();
    assert!([0, 3, 6].iter().all(|it| world.of(*it).owned.is_empty()));
    world.seconds(50);
    world.stuck.extend([0, 3, 6].map(name));
    [0, 3, 6].into_iter().for_each(|it| world.start(it));
    world.seconds(20);
    assert!(world.of(0).owned.is_empty());
    world.stuck.clear();
    world.seconds(1);
    assert!((1..=114).contains(&world.of(0).owned.len()), "its return is paced");
    world.seconds(5);
    world.assert_whole();
    assert!(places(&world) == before && world.cold_swaps == 0);
}

#[test]
fn a_zone_that_stays_away_is_replaced_at_a_pace_and_only_where_there_is_room() {
    let mut world = World::settled(6, 3);
    world.dealer.advice.insert(name(1), Advice { has_room: false, ..Advice::default() });
    world.stuck.insert(name(2));
    let before = world.of(1).held();
    [0, 3].into_iter().for_each(|it| world.kill(it));
    world.seconds(70);
    assert_eq!((world.of(1).held(), world.of(2).cold.len()), (before, 512));
    (world.dealer.advice, world.stuck) = Default::default();
    world.seconds(15);
    world.assert_whole();
    [0, 3].into_iter().for_each(|it| world.start(it));
    world.seconds(20);
    world.assert_whole();
    assert_eq!((world.deal().holdings.len(), world.cold_swaps), (6, 0));
}

#[test]
fn a_new_worker_is_filled_from_many_and_a_drained_one_is_emptied_with_no_cold_move() {
    let mut world = World::settled(11, 3);
    world.join(11, Some(2));
    world.seconds(20);
    world.assert_whole();
    let shared = (0..11).map(|it| (&world.of(it).held() & &world.of(11).held()).len());
    assert!(shared.max() < Some(170) && world.of(11).owned.len() >= 340);
    world.node(4).draining = true;
    world.step();
    assert!(world.of(4).owned.is_empty());
    world.seconds(20);
    world.assert_whole();
    assert_eq!((world.of(4), world.cold_swaps), (Arc::default(), 0));
}

#[test]
fn a_stopping_worker_hands_over_only_to_the_warm_and_gets_a_standby_where_its_own_is_down() {
    let mut world = World::settled(3, 3);
    world.kill(1);
    world.seconds(1);
    world.stuck.insert(name(2));
    world.running.get_mut(&name(0)).unwrap().is_stopping = true;
    world.seconds(2);
    assert!(!world.of(0).owned.is_empty() && world.of(0).owned == world.of(2).cold);
    world.stuck.clear();
    world.step();
    assert_eq!((world.of(2).owned.len(), world.cold_swaps), (4096, 0));
    [0, 1].into_iter().for_each(|it| world.start(it));
    world.seconds(20);
    world.assert_whole();
}

#[test]
fn a_worker_that_restarts_unnoticed_loses_its_shards_to_the_warm() {
    let mut world = World::settled(3, 0);
    world.start(0);
    assert!(world.of(0).owned.is_empty() && world.of(0).warm().is_empty());
}

#[test]
fn a_shard_whose_holders_are_both_dead_gets_a_live_owner() {
    let mut world = World::settled(4, 0);
    [0, 1].into_iter().for_each(|it| world.kill(it));
    world.step();
    assert_eq!(world.of(2).owned.len() + world.of(3).owned.len(), 4096);
}

#[test]
fn a_new_leader_changes_nothing_and_after_a_restart_of_everything_owners_keep_their_shards() {
    let mut world = World::settled(9, 3);
    let before = world.deal();
    world.dealer = Dealer::default();
    world.seconds(20);
    assert_eq!(world.deal(), before);
    world.dealer = Dealer::default();
    (0..9).for_each(|it| world.kill(it));
    for number in 0..9 {
        world.start(number);
        world.seconds(if number < 4 { 5 } else { 0 });
        assert_eq!(world.of(number).owned, before.holding(&name(number)).owned);
    }
    world.seconds(2);
    assert_eq!(world.deal(), before);
}

#[test]
fn the_first_worker_back_from_an_outage_of_all_gets_the_others_shards_only_if_they_stay_away() {
    let mut world = World::settled(3, 0);
    let before = world.deal();
    world.running.clear();
    world.seconds(3);
    for number in 0..3 {
        world.kill(number);
        world.step();
    }
    world.start(0);
    world.seconds(10);
    assert_eq!(world.of(0).owned, before.holding(&name(0)).owned);
    world.seconds(5);
    assert_eq!(world.of(0).owned, ShardSet::all());
}

#[test]
fn a_slow_worker_is_relieved_at_once_as_far_as_its_standbys_may_own_more() {
    let mut world = World::settled(4, 0);
    let capped = |most_owned| Advice { most_owned, ..Advice::default() };
    world.dealer.advice.extend([(name(0), capped(400)), (name(1), capped(1030))]);
    world.step();
    assert_eq!([0, 1].map(|it| world.of(it).owned.len()), [400, 1030]);
    world.seconds(5);
    assert_eq!(world.of(0).owned.len(), 400);
    world.dealer.advice.clear();
    world.seconds(5);
    world.assert_whole();
    assert_eq!(world.cold_swaps, 0);
}

#[test]
fn a_worker_of_half_the_speed_comes_to_own_half_as_much_by_swaps_alone() {
    let mut world = World::settled(6, 3);
    let held = world.of(0).held();
    world.dealer.advice.insert(name(0), Advice { share: 0.5, ..Advice::default() });
    world.seconds(15);
    assert!(world.of(0).owned.len().abs_diff(372) <= 2 && world.of(0).held() == held);
}

#[test]
fn the_lone_worker_of_a_small_zone_does_not_stand_by_for_everyone() {
    let mut world = World::settled(0, 0);
    (0..10).for_each(|it| world.join(it, Some(usize::from(it == 9))));
    world.seconds(10);
    assert!(world.of(9).held().len() <= 1230);
    let settled = world.deal();
    world.seconds(5);
    assert!(shards().all(|shard| settled.holders(shard).count() == 2) && world.deal() == settled);
}

#[test]
fn a_deal_that_names_none_of_the_workers_is_made_afresh() {
    let mut world = World::settled(3, 0);
    (world.map.nodes, world.running, world.dealer) = Default::default();
    (3..6).for_each(|it| world.join(it, None));
    world.seconds(1);
    world.assert_whole();
}

#[test]
fn among_500_workers_a_death_costs_each_node_2_kb_and_a_zones_at_most_40() {
    let mut world = World::settled(500, 3);
    world.kill(7);
    world.step();
    println!("a death: {} bytes", world.most_bytes);
    assert!(world.most_bytes < 2000);
    (0..500).step_by(3).for_each(|it| world.kill(it));
    world.step();
    println!("a zone: {} bytes", world.most_bytes);
    assert!(world.most_bytes < 40_000);
}

#[test]
fn whatever_has_happened_the_deal_becomes_whole_again() {
    for seed in 0..4 {
        let (mut world, mut random) = (World::settled(6, 3), StdRng::seed_from_u64(seed));
        for _ in 0..20 {
            let number = random.random_range(0..6);
            match random.random_range(0..6) {
                0 => world.kill(number),
                1 => world.start(number),
                2 => world.node(number).draining ^= true,
                3 => _ = world.running.get_mut(&name(number)).map(|it| it.is_stopping = true),
                4 => world.dealer = Dealer::default(),
                _ => world.dealer.now += GONE_AFTER,
            }
            (0..random.random_range(1..8)).for_each(|_| world.step());
        }
        for number in 0..6 {
            world.node(number).draining = false;
            world.start(number);
        }
        world.seconds(30);
        world.assert_whole();
    }
}

#[test]
fn a_dead_workers_places_are_filled_after_a_minute_however_often_the_leader_changes() {
    let mut world = World::settled(3, 0);
    world.kill(2);
    for down_s in (0..80).step_by(10) {
        assert!(down_s > 60 || world.deal().holdings.contains_key(&name(2)));
        world.dealer = Dealer::default();
        world.dealer.down_for.insert(name(2), Duration::from_secs(down_s));
        world.seconds(10);
    }
    world.assert_whole();
}
