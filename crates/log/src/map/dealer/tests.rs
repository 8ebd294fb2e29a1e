//! The dealer against modelled workers, with cold loads, stalls and bursts.

use std::collections::VecDeque;

use halyard_model::Node;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

/// Between a worker's reports, in seconds.
const STEP: f32 = 0.5;
/// The steps that balancers and devices take to follow a map.
const FOLLOWING: usize = 3;
const OVERHEAD: f32 = 0.1;
/// Loading a shard's users costs as much as serving them for so many seconds.
const COLD_LOAD: f32 = 3.0;
/// A device has one request at a time, which bounds a worker's queue. In seconds.
const LONGEST_QUEUE: f32 = 0.5;
/// The mean delay of a worker whose users have a p99 of about 200 ms.
const TOLERABLE: f32 = 0.03;
const SEEDS: std::ops::Range<u64> = 0..5;

#[derive(Default)]
struct Machine {
    /// 0 if it is lost.
    speed: f32,
    /// Of the shards that it serves.
    weight: f32,
    cold: f32,
    queue: f32,
    /// Without stalls and bursts.
    delay: f32,
}

struct Model {
    dealer: Dealer,
    nodes: ClusterMap,
    machines: BTreeMap<String, Machine>,
    maps: VecDeque<Arc<ShardMap>>,
    weights: Vec<f32>,
    /// What an even share adds to a worker of speed 1.
    load: f32,
    rng: StdRng,
}

impl Model {
    /// Its leader has watched for long enough.
    fn new(seed: u64, workers: usize, load: f32) -> Self {
        let mut model = Self::just_started(seed, workers);
        model.dealer.round += WATCHING_ROUNDS;
        model.seconds(10);
        model.load = load;
        model
    }

    fn just_started(seed: u64, workers: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let weights = (0..Shard::COUNT).map(|_| rng.random_range(0.5..1.5)).collect();
        let (dealer, nodes, machines, maps) = Default::default();
        let mut model = Self { dealer, nodes, machines, maps, weights, load: 0.0, rng };
        (0..workers).for_each(|worker| model.set_speed(worker, 1.0));
        model.step();
        model.dealer.map_or_newer(Arc::default());
        model
    }

    fn set_speed(&mut self, worker: usize, speed: f32) {
        self.nodes.nodes.insert(worker.to_string(), Node::new("", [Role::Sync]));
        self.machines.entry(worker.to_string()).or_default().speed = speed;
    }

    fn shards(&self, worker: impl ToString) -> &[Shard] {
        self.dealer.map.holdings.get(&worker.to_string()).map_or(&[], Vec::as_slice)
    }

    /// The work that the newest map gives the busiest worker, as a share of what it can do.
    fn most_demand(&self) -> f32 {
        let per_weight = self.load * self.machines.len() as f32 / f32::from(Shard::COUNT);
        let demand = |(name, machine): (&String, &Machine)| {
            let weight: f32 = self.shards(name).iter().map(|it| self.weights[it.0 as usize]).sum();
            (OVERHEAD + weight * per_weight) / machine.speed
        };
        self.machines.iter().map(demand).fold(0.0, f32::max)
    }

    fn worst_delay(&self) -> f32 {
        self.machines.values().map(|machine| machine.delay).fold(0.0, f32::max)
    }

    fn step(&mut self) {
        self.maps.push_front(self.dealer.map.clone());
        self.maps.truncate(FOLLOWING);
        let followed = &self.maps.back().unwrap().holdings;
        let per_weight = self.load * self.machines.len() as f32 / f32::from(Shard::COUNT);
        // A large room wakes polls on every worker.
        let burst = if self.rng.random_bool(0.15) { 0.04 } else { 0.0 };
        for (name, it) in self.machines.iter_mut().filter(|(_, it)| it.speed > 0.0) {
            let shards = followed.get(name).into_iter().flatten();
            let weight: f32 = shards.map(|shard| self.weights[shard.0 as usize]).sum();
            it.cold += (weight - it.weight).max(0.0) * per_weight * COLD_LOAD;
            it.weight = weight;
            it.cold /= 2.0;
            let demand = OVERHEAD + weight * per_weight * self.rng.random_range(0.9..1.1);
            let busy = (demand + it.cold / STEP) / it.speed;
            it.queue = (it.queue + (busy - 1.0) * STEP).clamp(0.0, LONGEST_QUEUE);
            it.delay = it.queue + 0.002 / (1.0 - busy.min(0.95));
            let stall =
                if self.rng.random_bool(0.05) { self.rng.random_range(0.0..0.06) } else { 0.0 };
            let delay = (it.delay + burst / it.speed) * self.rng.random_range(0.6..1.4) + stall;
            self.dealer.hear(
                name,
                Strain {
                    delay: Duration::from_secs_f32(delay),
                    busy: (busy + it.queue / STEP).min(1.0),
                },
            );
        }
        let is_lost = |name: &str| self.machines[name].speed == 0.0;
        self.dealer.tick(Duration::from_secs_f32(STEP), &self.nodes, is_lost);
    }

    /// Returns how many shards moved.
    fn seconds(&mut self, count: usize) -> usize {
        let mut moved = 0;
        for _ in 0..2 * count {
            let before = self.dealer.map.clone();
            self.step();
            if before.version == self.dealer.map.version {
                continue;
            }
            for (worker, shards) in &before.holdings {
                let kept: BTreeSet<_> = self.shards(worker).iter().collect();
                moved += shards.iter().filter(|shard| !kept.contains(shard)).count();
            }
            let all = self.dealer.map.holdings.values().flatten().map(|shard| shard.0).sorted();
            assert!(all.eq(0..Shard::COUNT));
        }
        moved
    }
}

#[test]
fn nothing_moves_while_nobody_is_late_or_all_are() {
    for (seed, load) in SEEDS.cartesian_product([0.0, 0.3, 0.6, 2.0]) {
        let mut model = Model::new(seed, 80, load);
        assert!((0..80).all(|worker| (51..=52).contains(&model.shards(worker).len())), "{load}");
        assert_eq!(model.seconds(75), 0, "{seed}, {load}");
    }
}

#[test]
fn a_tenth_at_half_speed_is_relieved_within_ten_seconds_and_stays_so() {
    for (seed, workers) in SEEDS.cartesian_product([10, 80, 250]) {
        let mut model = Model::new(seed, workers, 0.55);
        (0..seed).for_each(|_| model.step());
        (0..workers / 10).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(2);
        assert!(model.worst_delay() > 0.2);
        model.seconds(8);
        assert!(model.worst_delay() < TOLERABLE, "{seed}, {workers}: {}", model.worst_delay());
        let kept: usize = (0..workers / 10).map(|worker| model.shards(worker).len()).sum();
        assert!(kept > 100, "{kept}");
        model.seconds(10);
        let moved = model.seconds(140);
        assert!(moved < 80 && model.worst_delay() < TOLERABLE, "{seed}, {workers}: {moved}");
    }
}

#[test]
fn slow_workers_are_dealt_no_more_than_they_can_do_within_five_seconds() {
    let mut model = Model::new(1, 80, 0.6);
    (0..8).for_each(|worker| model.set_speed(worker, 0.5));
    assert!(model.most_demand() > 1.3);
    let moved = model.seconds(5);
    assert!(model.most_demand() < 0.9 && moved < 300, "{} after {moved}", model.most_demand());
    model.seconds(10);
    let moved = model.seconds(125);
    assert!(moved < 20, "{moved}");
}

#[test]
fn workers_that_are_well_again_get_their_share_back_within_fifteen_seconds_and_keep_it() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 80, 0.6);
        (0..8).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(140);
        assert!((0..8).all(|worker| model.shards(worker).len() < 30));
        (0..8).for_each(|worker| model.set_speed(worker, 1.0));
        model.seconds(15);
        let shares = Vec::from_iter((0..8).map(|worker| model.shards(worker).len()));
        assert!(shares.iter().all(|share| *share >= 45), "{seed}: {shares:?}");
        assert_eq!(model.seconds(120), 0, "{seed}");
    }
}

#[test]
fn workers_that_stay_slow_start_no_flapping_when_the_load_rises() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 80, 0.6);
        (0..8).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(140);
        model.load = 0.7;
        let moved = model.seconds(315);
        assert!(moved < 400, "{seed}: {moved}");
    }
}

#[test]
fn the_budget_lasts_for_a_second_tenth_that_slows_twenty_seconds_after_the_first() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 80, 0.5);
        (0..8).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(20);
        (8..16).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(10);
        assert!(model.worst_delay() < TOLERABLE, "{seed}: {}", model.worst_delay());
    }
}

#[test]
fn machines_that_differ_twofold_have_room_to_spare_within_twenty_seconds() {
    for (workers, most) in [(2, 0.85), (20, 0.85), (80, 0.85), (500, 0.95)] {
        let mut model = Model::new(1, workers, 0.6);
        for worker in 0..workers {
            model.set_speed(worker, 0.67 + 0.66 * worker as f32 / (workers - 1) as f32);
        }
        model.seconds(20);
        assert!(model.most_demand() < most, "{workers}: {}", model.most_demand());
        // Of 500 workers, each has so few shards that those who took one are still loading it.
        let worst = model.worst_delay();
        assert!(worst < TOLERABLE || workers == 500, "{workers}: {worst}");
        let moved = model.seconds(50);
        assert!(moved < 80, "{workers}: {moved}");
    }
}

#[test]
fn machines_that_differ_twofold_settle() {
    for (seed, workers) in SEEDS.cartesian_product([2, 20, 80, 250]) {
        let mut model = Model::new(seed, workers, 0.6);
        for worker in 0..workers {
            model.set_speed(worker, 0.67 + 0.66 * worker as f32 / (workers - 1) as f32);
        }
        model.seconds(40);
        let moved = model.seconds(20);
        let worst = model.worst_delay();
        assert!(moved < 60 && worst < 0.05, "{seed}, {workers}: {moved}, {worst}");
    }
}

#[test]
fn whatever_workers_report_the_moves_keep_to_their_budget() {
    let mut model = Model::new(0, 80, 0.3);
    (0..20).for_each(|worker| model.set_speed(worker, 0.05));
    let (first, next) = (model.seconds(20), model.seconds(20));
    assert!((450..510).contains(&first) && (180..210).contains(&next), "{first}, {next}");
}

#[test]
fn spells_that_pass_from_worker_to_worker_are_not_chased() {
    for (seed, lasts) in SEEDS.cartesian_product([4, 10]) {
        let mut model = Model::new(seed, 80, 0.5);
        let mut churn = |seconds: usize| -> usize {
            let spell = |_| {
                for worker in 0..80 {
                    let speed = if model.rng.random_bool(0.2) { 0.3 } else { 1.0 };
                    model.set_speed(worker, speed);
                }
                model.seconds(lasts)
            };
            (0..seconds / lasts).map(spell).sum()
        };
        let (first, next) = (churn(40), churn(120));
        assert!(first < 420 && next == 0, "{seed}, {lasts}: {first}, {next}");
    }
}

#[test]
fn a_worker_gets_nothing_back_between_one_spell_and_the_next() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 18, 0.55);
        let moved = [(); 2].map(|()| {
            model.set_speed(0, 0.5);
            let given = model.seconds(15);
            model.set_speed(0, 1.0);
            given + model.seconds(10)
        });
        assert!(moved[0] > 0 && moved[1] == 0 && model.shards(0).len() < 130, "{seed}: {moved:?}");
    }
}

#[test]
fn a_third_that_stays_slow_is_relieved_once_that_is_no_spell() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 30, 0.5);
        (0..10).for_each(|worker| model.set_speed(worker, 0.5));
        assert_eq!(model.seconds(38), 0, "{seed}");
        model.seconds(80);
        assert!(model.worst_delay() < TOLERABLE, "{seed}: {}", model.worst_delay());
    }
}

#[test]
fn nothing_moves_while_the_whole_cluster_starts() {
    for seed in SEEDS {
        let mut model = Model::just_started(seed, 77);
        (0..77).for_each(|worker| model.set_speed(worker, 0.0));
        model.dealer.start_again();
        model.load = 0.5;
        let mut moved = 0;
        // They return over 26 s, and each then loads all its users.
        for worker in 0..77 {
            model.set_speed(worker, 1.0);
            model.machines.get_mut(&worker.to_string()).unwrap().cold = 1e6;
            moved += model.seconds(usize::from(worker % 3 == 0));
        }
        assert!(model.worst_delay() > 0.2);
        assert_eq!(moved + model.seconds(50), 0, "{seed}");
    }
}

#[test]
fn a_new_leader_watches_for_a_minute_before_it_relieves_anyone() {
    let mut model = Model::new(0, 80, 0.55);
    (0..8).for_each(|worker| model.set_speed(worker, 0.5));
    model.dealer.start_again();
    assert_eq!(model.seconds(60), 0);
    model.seconds(10);
    assert!(model.worst_delay() < TOLERABLE, "{}", model.worst_delay());
}

#[test]
fn only_the_shards_of_a_lost_or_drained_worker_move_and_a_new_one_is_filled() {
    let mut model = Model::new(0, 8, 0.2);
    model.set_speed(0, 0.0);
    model.nodes.nodes.get_mut("1").unwrap().draining = true;
    assert_eq!(model.seconds(6), 1024);
    assert!(model.shards(0).is_empty() && model.shards(1).is_empty());
    model.set_speed(8, 1.0);
    assert_eq!(model.seconds(7), 585);
    assert_eq!((model.shards(8).len(), model.seconds(13)), (585, 0));
}

#[test]
fn until_the_map_is_asked_for_each_listed_worker_has_one_range_in_the_order_of_their_numbers() {
    let (few, many) = (Model::new(0, 5, 0.2), Model::new(0, 16, 0.2));
    let mut dealer = Dealer::default();
    dealer.tick(ROUND, &few.nodes, |_| false);
    dealer.hear("3", Strain { delay: Duration::from_secs(1), busy: 1.0 });
    dealer.tick(ROUND, &many.nodes, |_| false);
    let map = dealer.map_or_newer(Arc::default());
    for worker in 0..16 {
        let shards = map.holdings[&worker.to_string()].iter().map(|shard| shard.0);
        assert!(shards.eq(256 * worker..256 * (worker + 1)));
    }
}

#[test]
fn a_silent_worker_keeps_its_shards_and_a_new_leader_carries_on_from_a_workers_copy() {
    let model = Model::new(0, 2, 0.2);
    let mut dealer = Dealer::default();
    assert_eq!(dealer.map_or_newer(model.dealer.map.clone()), model.dealer.map);
    dealer.hear("0", Strain::default());
    dealer.tick(ROUND, &model.nodes, |_| false);
    assert_eq!(dealer.map_or_newer(Arc::default()), model.dealer.map);
}

#[test]
fn workers_that_were_slow_only_briefly_have_their_share_when_the_load_rises() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 80, 0.6);
        (0..8).for_each(|worker| model.set_speed(worker, 0.5));
        model.seconds(15);
        (0..8).for_each(|worker| model.set_speed(worker, 1.0));
        model.seconds(125);
        assert!((0..8).all(|worker| model.shards(worker).len() >= 45), "{seed}");
        model.load = 0.8;
        model.seconds(25);
        assert!((0..8).all(|worker| model.shards(worker).len() >= 45), "{seed}");
        assert!(model.most_demand() < 1.0, "{seed}: {}", model.most_demand());
    }
}
