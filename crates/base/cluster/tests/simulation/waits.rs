//! What the schedule costs and what it saves, with round trips of 2 ms and no lost packets.

use std::time::Duration;

use crate::{
    FLAT, LARGE, SMALL, TREE,
    faults::Faults,
    judge::Judge,
    world::{Shape, World},
};

const MS: Duration = Duration::from_millis(1);

fn play(shape: Shape, commits_per_s: f64, seconds: u64, seed: u64) -> Judge {
    let shape = Shape { commits_per_s, replication: 2 * MS + shape.sync, ..shape };
    let mut world = World::new(shape, Faults::None, seed);
    world.network.loss = 0.0;
    let judge = world.play(Duration::from_secs(seconds));
    println!("{shape:?}\n  {judge}");
    judge
}

fn assert_on_beat(judge: &Judge, period_ms: usize, p50_ms: u128, p99_ms: u128) {
    let (beats, rounds) = (1000 / period_ms, judge.per_second(judge.rounds));
    assert!(rounds <= beats + 2 && judge.packets_per_second() <= beats + 5, "{judge}");
    assert!(judge.wait_ms(50) <= p50_ms && judge.wait_ms(99) <= p99_ms, "{judge}");
}

#[test]
fn a_busy_cluster_does_everything_once_a_beat_and_has_one_steady_state() {
    // Fewer than twenty nodes have a shorter period.
    let twenty = Shape { workers: 14, ..SMALL };
    // Theirs is played for longer, or the luck of its five slowest entries would be its p99.
    for (shape, seconds, period_ms, p50_ms) in
        [(SMALL, 20, 12, 15), (twenty, 4, 20, 21), (FLAT, 4, 20, 23), (TREE, 4, 20, 24)]
    {
        let medians = [1, 2, 3, 4].map(|seed| {
            let judge = play(shape, 3000.0, seconds, seed);
            assert_on_beat(&judge, period_ms, p50_ms, p50_ms + period_ms as u128 + 2);
            judge.wait_ms(50)
        });
        assert!(medians.iter().all(|it| it.abs_diff(medians[0]) <= 1), "{medians:?}");
    }
}

/// In a short run its few slowest entries decide the p99.
#[test]
fn over_four_seconds_the_smallest_cluster_keeps_its_p99_too() {
    let judges = [1, 2, 3, 4].map(|seed| play(SMALL, 3000.0, 4, seed));
    judges.iter().for_each(|judge| assert_on_beat(judge, 12, 15, 29));
    assert!(judges.iter().all(|it| it.wait_ms(50).abs_diff(judges[0].wait_ms(50)) <= 1));
}

/// The same load as above, but from devices that would each have to wait for a beat.
#[test]
fn a_few_devices_are_served_at_once_however_much_they_write_and_fence() {
    let judge = play(Shape { devices: 8, ..FLAT }, 3000.0, 4, 1);
    assert!(judge.per_second(judge.rounds) > 500 && judge.wait_ms(50) <= 14, "{judge}");
}

#[test]
fn a_small_cluster_at_a_modest_load_waits_little() {
    let judge = play(SMALL, 450.0, 4, 1);
    assert!(judge.wait_ms(50) <= 14 && judge.wait_ms(99) <= 22, "{judge}");
}

#[test]
fn a_thousand_nodes_keep_the_same_beat() {
    for commits_per_s in [2000.0, 2600.0] {
        let judge = play(LARGE, commits_per_s, 3, 1);
        assert!(judge.per_second(judge.rounds) <= 52, "{judge}");
        assert!(judge.wait_ms(50) <= 35 && judge.wait_ms(99) <= 70, "{judge}");
    }
}

/// A sync counts twice, in the partition and in the log, and its spread half as much again.
#[test]
fn the_schedule_follows_slower_disks() {
    for sync_ms in [4, 8, 16] {
        let judge = play(Shape { sync: MS * sync_ms, ..FLAT }, 3000.0, 4, 1);
        let p50_ms = u128::from(28 + 5 * sync_ms / 2);
        assert!(judge.per_second(judge.rounds) <= 55 && judge.wait_ms(50) <= p50_ms, "{judge}");
    }
}

/// The path takes 14 ms: six hops and two rounds of a quorum.
#[test]
fn a_quiet_cluster_sends_at_once_and_an_idle_one_checks_together() {
    assert!(play(TREE, 20.0, 8, 1).wait_ms(99) <= 20);
    let idle = play(TREE, 1e-9, 8, 1);
    assert!(idle.per_second(idle.rounds) <= 16, "{idle}");
}
