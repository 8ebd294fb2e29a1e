//! Seeded sequences of faults, with proposals in flight. `HALYARD_SEEDS=10..50` runs others.

use std::{ops::Range, thread::sleep, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::cluster::Cluster;

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("HALYARD_SEEDS") else { return 0..2 };
    let (first, end) = seeds.split_once("..").expect("HALYARD_SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Proposals whose outcomes no one waits for.
fn put_in_flight(cluster: &Cluster, random: &mut StdRng) {
    for node in cluster.up() {
        let group = &cluster.node(node).group;
        let Some(leadership) = *group.leadership().borrow() else { continue };
        for _ in 0..200 {
            drop(group.propose(leadership, (random.random(), Bytes::from_static(&[0; 500]))));
        }
    }
    sleep(Duration::from_micros(random.random_range(0..3_000)));
}

fn play(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::started(3, 1);
    let mut nodes = [0, 1, 2, 3];
    (0..3).for_each(|node| cluster.copy_disk(node));
    cluster.start(3);
    cluster.copy_disk(3);
    for _ in 0..10 {
        let victim = nodes[random.random_range(0..3)];
        let rest: Vec<_> = (0..4).filter(|node| *node != victim).collect();
        let fault = random.random_range(0..8);
        println!("seed {seed}: fault {fault} on node {victim} of {:?}", &nodes[..3]);
        put_in_flight(&cluster, &mut random);
        match fault {
            0 => cluster.restart(victim),
            1 => {
                let _paused = cluster.pause(victim);
                cluster.write_through(&rest, 20, 100);
            }
            2 => {
                cluster.deafen(victim, true);
                cluster.write_through(&rest, 20, 100);
                cluster.deafen(victim, false);
            }
            3 => {
                cluster.kill(victim);
                cluster.roll_back(victim);
                cluster.start(victim);
            }
            4 => {
                cluster.kill(victim);
                cluster.wipe(victim);
                cluster.start(victim);
            }
            5 => {
                (0..4).for_each(|node| cluster.kill(node));
                (0..4).for_each(|node| cluster.start(node));
            }
            6 => cluster.copy_disk(victim),
            _ => {
                nodes.shuffle(&mut random);
                cluster.want(&nodes[..3]);
                sleep(Duration::from_millis(random.random_range(0..700)));
                cluster.restart(victim);
            }
        }
        cluster.write(20);
        cluster.settle();
    }
}

#[test]
fn no_schedule_loses_a_write_or_lets_replicas_differ() {
    seeds().for_each(play);
}
