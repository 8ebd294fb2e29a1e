use halyard_model::Node;
use itertools::Itertools;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const OVERHEAD: f32 = 0.1;

/// Workers of given speeds, and shards of uneven weight. A worker of speed 0 is lost.
struct Model {
    dealer: Dealer,
    nodes: ClusterMap,
    speeds: BTreeMap<String, f32>,
    weights: Vec<f32>,
    /// What an even share adds to a worker of speed 1.
    load: f32,
    rng: StdRng,
}

impl Model {
    fn new(workers: usize, load: f32) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let weights = (0..Shard::COUNT).map(|_| rng.random_range(0.5..1.5)).collect();
        let (dealer, nodes, speeds) = Default::default();
        let mut model = Self { dealer, nodes, speeds, weights, load: 0.0, rng };
        (0..workers).for_each(|worker| model.set_speed(worker, 1.0));
        model.rounds(1);
        model.load = load;
        model.rounds(1);
        model
    }

    fn set_speed(&mut self, worker: usize, speed: f32) {
        self.nodes.nodes.insert(worker.to_string(), Node::new("", [Role::Sync]));
        self.speeds.insert(worker.to_string(), speed);
    }

    fn shards(&self, worker: impl ToString) -> &[Shard] {
        self.dealer.map.holdings.get(&worker.to_string()).map_or(&[], Vec::as_slice)
    }

    fn demand(&self, worker: &str) -> f32 {
        let weight: f32 = self.shards(worker).iter().map(|it| self.weights[it.0 as usize]).sum();
        let share = weight * self.speeds.len() as f32 / f32::from(Shard::COUNT);
        (OVERHEAD + self.load * share) / self.speeds[worker]
    }

    fn live(&self) -> Vec<String> {
        self.speeds.keys().filter(|name| self.speeds[*name] > 0.0).cloned().collect()
    }

    fn most_demand(&self) -> f32 {
        self.live().iter().map(|worker| self.demand(worker)).fold(0.0, f32::max)
    }

    /// Returns how many shards moved.
    fn rounds(&mut self, count: usize) -> usize {
        let mut moved = 0;
        for _ in 0..count {
            let before = self.dealer.map.clone();
            for worker in self.live() {
                let busy = self.demand(&worker) + self.rng.random_range(-0.03..0.03);
                self.dealer.hear(&worker, busy.min(1.0));
            }
            self.dealer.tick(ROUND, &self.nodes, |name| self.speeds[name] == 0.0);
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
fn equal_workers_get_equal_shares_and_keep_them_at_any_load() {
    for load in [0.0, 0.3, 0.6, 2.0] {
        let mut model = Model::new(80, load);
        assert!((0..80).all(|worker| (51..=52).contains(&model.shards(worker).len())), "{load}");
        assert_eq!(model.rounds(30), 0, "{load}");
    }
}

#[test]
fn slow_workers_are_relieved_within_two_rounds_and_get_their_share_back_when_well() {
    let mut model = Model::new(80, 0.6);
    (0..8).for_each(|worker| model.set_speed(worker, 0.5));
    assert!(model.most_demand() > 1.3);
    let moved = model.rounds(2);
    assert!(model.most_demand() < 0.9 && moved < 300, "{} after {moved}", model.most_demand());
    model.rounds(4);
    assert!(model.rounds(50) < 20);

    (0..8).for_each(|worker| model.set_speed(worker, 1.0));
    model.rounds(6);
    assert!((0..8).all(|worker| model.shards(worker).len() >= 45));
}

#[test]
fn machines_that_differ_twofold_settle() {
    for (workers, most) in [(2, 0.85), (20, 0.85), (80, 0.85), (500, 0.95)] {
        let mut model = Model::new(workers, 0.6);
        for worker in 0..workers {
            model.set_speed(worker, 0.67 + 0.66 * worker as f32 / (workers - 1) as f32);
        }
        model.rounds(8);
        assert!(model.most_demand() < most, "{workers}: {}", model.most_demand());
        let moved = model.rounds(20);
        assert!(moved < 80, "{workers}: {moved}");
    }
}

#[test]
fn only_the_shards_of_a_lost_or_drained_worker_move_and_a_new_one_is_filled() {
    let mut model = Model::new(8, 0.2);
    model.set_speed(0, 0.0);
    model.nodes.nodes.get_mut("1").unwrap().draining = true;
    assert_eq!(model.rounds(3), 1024);
    assert!(model.shards(0).is_empty() && model.shards(1).is_empty());
    model.set_speed(8, 1.0);
    assert!(model.rounds(3) <= 586);
    assert!(model.shards(8).len() >= 585);
}

#[test]
fn the_first_deal_does_not_depend_on_who_is_up_first() {
    let model = Model::new(5, 0.2);
    let mut dealer = Dealer::default();
    dealer.hear("3", 1.0);
    dealer.tick(ROUND, &model.nodes, |_| false);
    assert_eq!(dealer.map, model.dealer.map);
}

#[test]
fn a_silent_worker_keeps_its_shards_and_a_new_leader_carries_on_from_a_workers_copy() {
    let model = Model::new(2, 0.2);
    let mut dealer = Dealer::default();
    assert_eq!(dealer.map_or_newer(model.dealer.map.clone()), model.dealer.map);
    dealer.hear("0", 0.1);
    dealer.tick(ROUND, &model.nodes, |_| false);
    assert_eq!(dealer.map_or_newer(Arc::default()), model.dealer.map);
}
