use itertools::Itertools;
use proptest::prelude::*;

use super::*;

/// A map whose groups do at once whatever they are told.
struct World {
    map: ClusterMap,
    lost: BTreeSet<String>,
    full: BTreeSet<String>,
    zone_count: usize,
    weights: Vec<u64>,
    copied: usize,
}

fn zone(n: usize, zone_count: usize) -> Option<String> {
    n.checked_rem(zone_count).map(|zone| zone.to_string())
}

fn store(n: usize) -> String {
    format!("store-{n}")
}

impl World {
    fn new(stores: usize, partitions: u16) -> Self {
        Self::in_zones(stores, partitions, 0)
    }

    /// The stores are dealt to the zones in turn.
    fn in_zones(stores: usize, partitions: u16, zone_count: usize) -> Self {
        let zones = (0..stores).filter_map(|n| Some((store(n), zone(n, zone_count)?))).collect();
        let stores = (0..stores).map(|n| (store(n), Node::new(store(n), [Role::Store])));
        let nodes = stores.chain([("log".into(), Node::new("log", [Role::Log]))]).collect();
        let (lost, full, weights, copied) = Default::default();
        let map = first(Bootstrap { nodes, zones, partitions }).unwrap();
        Self { map, lost, full, zone_count, weights, copied }
    }

    fn add(&mut self, n: usize) {
        self.map.nodes.insert(store(n), Node::new(store(n), [Role::Store]));
        self.map.set_zone(&store(n), zone(n, self.zone_count));
        self.lost.remove(&store(n));
    }

    /// How many groups have two replicas in one zone.
    fn crowded(&self) -> usize {
        let zones = |it: &Placement| it.replicas.iter().map(|it| self.map.zone_of(it)).all_unique();
        self.map.partitions.iter().filter(|it| !zones(it)).count()
    }

    /// How many different sets of stores hold a group.
    fn trios(&self) -> usize {
        self.map.partitions.iter().unique_by(|it| BTreeSet::from_iter(&it.replicas)).count()
    }

    fn node(&mut self, n: usize) -> &mut Node {
        self.map.nodes.get_mut(&store(n)).unwrap()
    }

    fn lose(&mut self, n: usize) {
        self.node(n).live = false;
        self.lost.insert(store(n));
    }

    fn as_placed(&self) -> Vec<Option<Led>> {
        let led = |Placement { replicas, .. }: &Placement| {
            Some(Led { leader: replicas[0].clone(), voters: replicas.clone(), ..Led::default() })
        };
        self.map.partitions.iter().map(led).collect()
    }

    fn step(&mut self, led: &[Option<Led>]) {
        let led = &led.iter().map(Option::as_ref).collect_vec();
        let is_lost = &|name: &str| self.lost.contains(name);
        let (nodes, zones) = (&self.map.nodes, &self.map.zones().clone());
        let (full, weights) = (&self.full, &self.weights);
        let facts = Facts { role: Role::Store, nodes, zones, is_lost, full, led, weights };
        improve(facts, &mut self.map.partitions);
    }

    /// Steps until nothing changes, and checks that no step takes two replicas from a group.
    fn settle(&mut self) {
        for _ in 0..1000 {
            let before = self.map.partitions.clone();
            self.step(&self.as_placed());
            for (before, after) in before.iter().zip(&self.map.partitions) {
                let taken = before.replicas.iter().filter(|name| !after.replicas.contains(name));
                assert_eq!(taken.cloned().collect_vec(), after.leaving);
                self.copied += after.leaving.len();
                assert!(after.leaving.len() <= 1 && after.replicas.iter().all_unique());
                assert!(after.replicas.len() >= before.replicas.len());
            }
            if before == self.map.partitions {
                return;
            }
        }
        panic!("the placement never settled");
    }

    fn moving(&self) -> usize {
        self.map.partitions.iter().filter(|placement| placement.moving).count()
    }

    fn replicas_on(&self, n: usize) -> usize {
        self.map.partitions.iter().filter(|group| group.replicas.contains(&store(n))).count()
    }

    fn leaders_on(&self, n: usize) -> usize {
        self.map.partitions.iter().filter(|group| group.replicas[0] == store(n)).count()
    }
}

#[test]
fn a_new_cluster_is_even_and_needs_no_move() {
    let mut world = World::new(4, 16);
    assert!((0..4).all(|n| world.replicas_on(n) == 12 && world.leaders_on(n) == 4));
    let before = world.map.clone();
    world.settle();
    assert_eq!(world.map, before);
}

#[test]
fn a_drain_goes_round_a_full_disk_whether_that_filled_before_or_during_the_moves() {
    for steps_before in [0, 1] {
        let mut world = World::new(5, 32);
        world.node(0).draining = true;
        world.add(5);
        let mut led = world.as_placed();
        (0..steps_before).for_each(|_| world.step(&led));
        world.full.insert(store(5));
        for _ in 0..100 {
            world.step(&led);
            // No copy to the full disk ever ends.
            let placed = world.as_placed().into_iter().zip(led);
            let ends = |to: &Option<Led>| to.iter().all(|to| !to.voters.contains(&store(5)));
            led = placed.map(|(to, from)| if ends(&to) { to } else { from }).collect();
        }
        assert_eq!((world.replicas_on(0), world.replicas_on(5), world.moving()), (0, 0, 0));
    }
}

#[test]
fn a_cluster_without_stores_is_refused() {
    let nodes = [("log".into(), Node::new("log", [Role::Log]))].into();
    assert!(first(Bootstrap { nodes, zones: Zones::new(), partitions: 16 }).is_err());
}

#[test]
fn a_node_that_only_just_died_loses_its_leaders_but_keeps_its_replicas() {
    let mut world = World::new(4, 16);
    world.node(0).live = false;
    world.settle();
    assert_eq!((world.replicas_on(0), world.leaders_on(0)), (12, 0));
}

#[test]
fn a_lost_node_is_rebuilt_a_few_groups_at_a_time() {
    let mut world = World::new(4, 16);
    world.lose(0);
    let unmoved = world.as_placed();
    world.step(&unmoved);
    world.step(&unmoved);
    assert_eq!(world.moving(), 4);
    world.settle();
    assert_eq!((0..4).map(|n| world.replicas_on(n)).collect_vec(), [0, 16, 16, 16]);
}

#[test]
fn replicas_stay_where_they_are_when_there_is_nowhere_to_go() {
    let mut world = World::new(3, 16);
    world.lose(0);
    world.node(1).draining = true;
    world.settle();
    assert!((0..3).all(|n| world.replicas_on(n) == 16));
}

#[test]
fn a_group_without_a_leader_is_left_alone() {
    let mut world = World::new(5, 16);
    world.lose(0);
    world.step(&vec![None; 16]);
    assert_eq!(world.moving(), 0);
}

#[test]
fn a_move_whose_target_is_lost_gets_another() {
    let mut world = World::new(3, 4);
    let unmoved = world.as_placed();
    world.add(3);
    world.step(&unmoved);
    assert!(world.replicas_on(3) > 0);
    world.lose(3);
    world.step(&unmoved);
    world.step(&unmoved);
    assert_eq!((world.replicas_on(3), world.moving()), (0, 0));
}

#[test]
fn groups_of_one_grow_to_three_as_nodes_are_added() {
    let mut world = World::new(1, 6);
    world.add(1);
    world.add(2);
    world.settle();
    assert!((0..3).all(|n| world.replicas_on(n) == 6 && world.leaders_on(n) == 2));
}

proptest! {
    #[test]
    fn any_series_of_additions_losses_and_drains_ends_even(
        partitions in 1..40_u16,
        changes in prop::collection::vec((0..3, 3..9_usize), 0..10),
    ) {
        let mut world = World::new(9, partitions);
        for (change, n) in changes {
            match change {
                0 => world.add(n),
                1 => world.lose(n),
                _ => world.node(n).draining = true,
            }
            world.settle();
        }
        let (serving, others): (Vec<_>, Vec<_>) =
            (0..9).partition(|&n| world.map.nodes[&store(n)].serves(Role::Store));
        prop_assert!(others.iter().all(|&n| world.replicas_on(n) == 0));
        let loads = serving.iter().map(|&n| world.replicas_on(n));
        let (least, most) = loads.minmax().into_option().unwrap();
        prop_assert!(most - least <= 1);
    }
}

#[test]
fn with_as_many_partitions_as_stores_each_store_leads_one() {
    for stores in 1..40 {
        let world = World::new(stores, stores as u16);
        assert!(world.map.partitions.iter().map(|placement| &placement.replicas[0]).all_unique());
    }
}

#[test]
fn a_fourth_log_node_is_a_spare_and_a_log_that_began_with_four_lets_a_lost_one_go() {
    let names = ["a", "b", "c", "d"].map(String::from);
    let nodes = names.clone().map(|name| (name, Node::new("", [Role::Log, Role::Store]))).into();
    let map = first(Bootstrap { nodes, zones: Zones::new(), partitions: 1 }).unwrap();
    assert_eq!(map.log.replicas, ["a", "b", "c"]);

    let led = Led { leader: "a".into(), voters: names.to_vec(), ..Led::default() };
    let mut log = [Placement::on(names.into())];
    for (lost, left) in [("", &["a", "b", "c", "d"][..]), ("b", &["a", "c", "d"])] {
        let is_lost = &|name: &str| name == lost;
        improve(
            Facts {
                role: Role::Log,
                nodes: &map.nodes,
                zones: &Zones::new(),
                weights: &[],
                is_lost,
                full: &BTreeSet::new(),
                led: &[Some(&led)],
            },
            &mut log,
        );
        assert_eq!(log[0].replicas, left);
    }
}

#[test]
fn the_log_has_five_members_while_there_are_five_nodes_for_it() {
    let node = |name: &str| (name.to_owned(), Node::new("", [Role::Log, Role::Store]));
    let nodes = ["a", "b", "c", "d", "e", "f"].map(node).into();
    let mut map = first(Bootstrap { nodes, zones: Zones::new(), partitions: 1 }).unwrap();
    assert_eq!((map.log.replicas.concat(), map.partitions[0].replicas.len()), ("abcde".into(), 3));

    for (lost, members) in [("b", "acdef"), ("bc", "adef"), ("bcd", "aef"), ("b", "acdef")] {
        map.nodes.iter_mut().for_each(|(name, node)| node.live = !lost.contains(name));
        for _ in 0..4 {
            let led =
                Led { leader: "a".into(), voters: map.log.replicas.clone(), ..Led::default() };
            let is_lost = &|name: &str| lost.contains(name);
            let facts = Facts {
                role: Role::Log,
                nodes: &map.nodes,
                zones: &Zones::new(),
                weights: &[],
                is_lost,
                full: &BTreeSet::new(),
                led: &[Some(&led)],
            };
            improve(facts, std::slice::from_mut(&mut map.log));
        }
        assert_eq!(map.log.replicas.iter().sorted().join(""), members);
    }
}

#[test]
fn a_new_cluster_is_spread_over_its_zones_in_trios_and_needs_no_move() {
    for (stores, zones, partitions) in itertools::iproduct!(3..20, 3..6, [1, 16, 64]) {
        let mut world = World::in_zones(stores, partitions, zones);
        world.settle();
        assert_eq!((world.crowded(), world.copied), (0, 0), "{stores} in {zones}, {partitions}");
        assert!(zones > 3 || stores % 3 > 0 || world.trios() <= stores / 3, "{stores} stores");
    }
}

#[test]
fn stores_that_are_added_in_threes_form_trios_and_no_replica_is_copied_twice() {
    for (zones, (before, after)) in itertools::iproduct!([0, 3], [(3, 6), (3, 9), (6, 12), (9, 12)])
    {
        let mut world = World::in_zones(before, 48, zones);
        (before..after).for_each(|n| world.add(n));
        world.settle();
        let needed: usize = (before..after).map(|n| world.replicas_on(n)).sum();
        assert_eq!(
            (world.trios(), world.copied),
            (after / 3, needed),
            "{before} to {after} in {zones}"
        );
    }
}

#[test]
fn a_cluster_is_spread_once_its_last_store_has_named_a_zone() {
    let mut world = World::new(9, 48);
    world.zone_count = 3;
    // Each trio turns out to be within one zone.
    let stores =
        world.map.partitions.iter().flat_map(|it| it.replicas.clone()).unique().collect_vec();
    for (nth, name) in stores.iter().enumerate() {
        assert_eq!(world.copied, 0);
        world.map.set_zone(name, Some((nth / 3).to_string()));
        world.settle();
    }
    assert_eq!((world.crowded(), world.copied), (0, 2 * 48));
    assert!((0..9).all(|n| world.replicas_on(n) == 16));
}

#[test]
fn a_zone_that_is_away_has_nothing_copied_and_leads_its_share_afterwards() {
    let mut world = World::in_zones(9, 18, 3);
    for (live, leads) in [(false, 0), (true, 6)] {
        [0, 3, 6].into_iter().for_each(|n| world.node(n).live = live);
        world.settle();
        assert_eq!([0, 3, 6].map(|n| world.leaders_on(n)).iter().sum::<usize>(), leads);
    }
    assert_eq!(world.copied, 0);
}

#[test]
fn a_heavy_partition_has_its_stores_nearly_to_itself() {
    let mut world = World::in_zones(6, 16, 3);
    world.weights = [vec![52], vec![4; 15]].concat();
    world.settle();
    let holders = &world.map.partitions[0].replicas;
    let others = world.map.partitions[1..].iter().filter(|it| it.replicas.contains(&holders[0]));
    assert_eq!((others.count(), world.crowded(), world.trios()), (1, 0, 2));
}

#[test]
fn the_log_is_spread_and_has_five_members_only_if_no_zone_then_has_a_majority() {
    for (names, members) in [
        ("a1 a2 a3 b1 c1", "abc"),
        ("a1 a2 b1 c1", "abc"),
        ("a1 a2 a3 b1 b2 c1", "aabbc"),
        ("a1 a2 a3 b1 c1 d1 e1", "abcde"),
        ("a1 a2 a3 a4 b1 b2", "aaabb"),
    ] {
        let node = |name: &str| (name.to_owned(), Node::new("", [Role::Log, Role::Store]));
        let nodes = &BTreeMap::from_iter(names.split(' ').map(node));
        let zones = &Zones::from_iter(nodes.keys().map(|it| (it.clone(), it[..1].to_owned())));
        for known_at_first in [zones.clone(), Zones::new()] {
            let bootstrap =
                Bootstrap { nodes: nodes.clone(), zones: known_at_first, partitions: 1 };
            let mut log = [first(bootstrap).unwrap().log];
            for _ in 0..5 {
                let led =
                    Led { leader: "a1".into(), voters: log[0].replicas.clone(), ..Led::default() };
                let (is_lost, full, led) = (&|_: &str| false, &BTreeSet::new(), &[Some(&led)]);
                let facts =
                    Facts { role: Role::Log, nodes, zones, is_lost, full, led, weights: &[] };
                improve(facts, &mut log);
            }
            assert_eq!(log[0].replicas.iter().map(|it| &it[..1]).sorted().join(""), members);
        }
    }
}

proptest! {
    #[test]
    fn any_series_of_changes_in_zones_comes_to_rest_spread(
        zones in 3..6_usize,
        weights in prop::collection::vec(4..40_u64, 1..40),
        changes in prop::collection::vec((0..3, 3..12_usize), 0..10),
    ) {
        let mut world = World::in_zones(12, weights.len() as u16, zones);
        world.weights = weights;
        for (change, n) in changes {
            match change {
                0 => world.add(n),
                1 => world.lose(n),
                _ => world.node(n).draining = true,
            }
            world.settle();
            prop_assert_eq!(world.crowded(), 0);
        }
    }
}

#[test]
fn a_drain_with_no_spare_shrinks_a_group_of_two_but_none_of_three() {
    for (stores, left) in [(2, 1), (3, 3)] {
        let mut world = World::new(stores, 1);
        world.lose(0);
        world.step(&world.as_placed());
        assert_eq!(world.map.partitions[0].replicas.len(), stores);
        world.node(0).draining = true;
        world.step(&world.as_placed());
        assert_eq!((world.map.partitions[0].replicas.len(), world.replicas_on(1)), (left, 1));
    }
}

#[test]
fn a_move_to_a_dead_store_turns_elsewhere_once_that_is_drained() {
    let mut world = World::new(3, 1);
    let led = world.as_placed();
    world.add(3);
    world.node(0).draining = true;
    world.step(&led);
    world.add(4);
    world.node(3).live = false;
    for (is_drained, target) in [(false, 3), (true, 4)] {
        world.node(3).draining = is_drained;
        world.step(&led);
        assert_eq!(world.replicas_on(target), 1);
    }
}

#[test]
fn a_node_that_takes_nothing_holds_up_no_rebuild() {
    let mut world = World::new(5, 16);
    let mut led = world.as_placed();
    world.add(5);
    world.step(&led);
    world.lose(0);
    for _ in 0..20 {
        for (placement, led) in world.map.partitions.iter().zip(led.iter_mut().flatten()) {
            match placement.replicas.contains(&store(5)) {
                true => led.stalled = vec![store(5)],
                false => led.voters = placement.replicas.clone(),
            }
        }
        world.step(&led);
    }
    let holders = BTreeSet::from_iter(world.map.partitions.iter().flat_map(Placement::holders));
    assert_eq!(holders.into_iter().cloned().collect_vec(), [1, 2, 3, 4].map(store));
    assert!(world.map.partitions.iter().all(|it| it.replicas.len() == COPIES && !it.moving));
}
