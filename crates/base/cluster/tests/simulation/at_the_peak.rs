//! Hundreds of machines of one core, on which sending has its price.
//!
//! `cargo test --test simulation -- --ignored --nocapture at_the_peak` prints where the time goes.

use std::time::Duration;

use halyard_model::Format;

use crate::{
    SMALL,
    faults::Faults,
    judge::Judge,
    network::Time,
    prices::Prices,
    stages::Stage,
    world::{LOGS, Shape, World},
};

const MS: Duration = Duration::from_millis(1);
/// The peak of `workloads/tern.toml`, with as few workers as leave no relay without one.
const TERN: Shape = Shape {
    relays: 60,
    stores: 216,
    workers: 72,
    commits_per_s: 16_200.0,
    sync: MS.saturating_mul(2),
    replication: MS.saturating_mul(5),
    prices: Prices::ONE_CORE,
    ..SMALL
};
/// The same tree with fewer stores and commits, which is played in seconds.
const PEAK: Shape = Shape {
    stores: 36,
    workers: 36,
    commits_per_s: 2025.0,
    prices: Prices::ONE_CORE.with_commits_heavier(8),
    ..TERN
};

fn play(shape: Shape, faults: Faults, speed: fn(usize, Time) -> f64, seconds: u64) -> Judge {
    let mut world = World::new(shape, faults, 1);
    (world.network.loss, world.network.lag, world.speed) = (0.0, MS / 2, speed);
    world.next_leader = Some(0);
    let judge = world.play(Duration::from_secs(seconds));
    let (sending, copies) = ([0, 1, 2].map(|log| judge.percent_sending(log)), judge.copies());
    println!("{faults:?}: {judge}\n  {}", judge.stages);
    println!("  the log's nodes send for {sending:?}% of the time, {copies:.2} copies of a record");
    println!(
        "  {} moves, {} of them below the log",
        judge.steady_moves().count(),
        moves_below_the_log(&judge)
    );
    judge
}

fn moves_below_the_log(judge: &Judge) -> usize {
    judge.steady_moves().filter(|(_, _, to)| *to >= LOGS).count()
}

fn even(_: usize, _: Time) -> f64 {
    1.0
}

fn slow_leader(node: usize, at: Time) -> f64 {
    if node == 0 && at.as_secs() >= 2 { 0.4 } else { 1.0 }
}

#[test]
fn the_leader_sends_each_record_once_and_to_its_followers_alone() {
    let judge = play(PEAK, Faults::None, even, 4);
    assert!((5..=20).contains(&judge.percent_sending(0)), "{judge}");
    assert!(judge.wait_ms(99) <= 110 && judge.fetched == 0, "{judge}");
    assert_eq!((judge.copies(), judge.steady_moves().count()), (1.0, 0));
}

#[test]
fn a_leader_at_two_fifths_of_its_speed_keeps_up_unless_it_feeds_the_relays_itself() {
    let judge = play(PEAK, Faults::None, slow_leader, 4);
    assert!(judge.wait_ms(99) <= 150 && judge.steady_moves().count() == 0, "{judge}");
    let before = play(Shape { format: Format(7), ..PEAK }, Faults::None, slow_leader, 4);
    assert!(before.wait_ms(99) > 200, "{before}");
}

#[test]
fn neither_a_stall_of_the_leader_nor_its_handovers_move_a_reader_from_its_relay() {
    for faults in [Faults::StallingLeader, Faults::Handovers] {
        let judge = play(PEAK, faults, slow_leader, 5);
        assert!(judge.slowest_write >= 300 * MS, "no fault hit anything");
        assert!(moves_below_the_log(&judge) == 0 && judge.fetched * 50 < judge.pushed, "{judge}");
    }
}

/// A partition's row grows with its backlog, so a copy in each answer would cost the square of that.
#[test]
fn a_stall_of_the_leader_adds_little_to_what_it_must_send() {
    let [calm, stalled] =
        [Faults::None, Faults::StallingLeader].map(|it| play(PEAK, it, even, 4).sent_bytes[&0]);
    assert!(stalled * 10 < calm * 11, "{stalled} bytes against {calm}");
}

#[test]
fn a_commit_passes_one_relay_and_waits_neither_for_bodies_nor_for_the_workers_asks() {
    let stages = play(Shape { relays: 35, workers: 88, ..PEAK }, Faults::None, even, 4).stages;
    assert!(stages.wait_for(Stage::AtLowerRelay).is_zero(), "{stages}");
    assert!(stages.wait_for(Stage::AtLog) < 3 * MS, "{stages}");
    assert!(stages.wait_for(Stage::RoundBegan) < 4 * MS, "{stages}");
    assert!(stages.total(50) < 46 * MS, "{stages}");
}

#[test]
#[ignore = "it prints a model's figures, and takes minutes"]
fn where_the_time_goes() {
    play(TERN, Faults::None, even, 5);
    for faults in [Faults::None, Faults::StallingLeader, Faults::Handovers] {
        play(TERN, faults, slow_leader, 5);
    }
}
