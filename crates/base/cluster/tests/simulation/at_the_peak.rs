//! Hundreds of machines of one core, on which sending has its price.
//!
//! `cargo test --test simulation -- --ignored --nocapture at_the_peak` prints where the time goes.

use std::time::Duration;

use crate::{
    SMALL,
    faults::Faults,
    judge::Judge,
    network::Time,
    prices::Prices,
    world::{Shape, World},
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
    world.first_leader = Some(0);
    let judge = world.play(Duration::from_secs(seconds));
    let (sending, copies) = ([0, 1, 2].map(|log| judge.percent_sending(log)), judge.copies());
    println!("{faults:?}: {judge}\n  {}", judge.stages);
    println!("  the log's nodes send for {sending:?}% of the time, {copies:.2} copies of a record");
    println!("  {} moves", judge.steady_moves().count());
    judge
}

fn even(_: usize, _: Time) -> f64 {
    1.0
}

fn slow_leader(node: usize, at: Time) -> f64 {
    if node == 0 && at.as_secs() >= 2 { 0.4 } else { 1.0 }
}

#[test]
fn a_node_pays_for_what_it_sends_and_a_slow_one_pays_more() {
    let [usual, slow] = [even, slow_leader].map(|speed| play(PEAK, Faults::None, speed, 4));
    assert!((5..100).contains(&usual.percent_sending(0)), "{usual}");
    assert!(slow.percent_sending(0) > usual.percent_sending(0), "{slow}");
    assert!(slow.stages.total(50) > usual.stages.total(50), "{slow}");
    assert_eq!(usual.copies(), 1.0);
}

#[test]
#[ignore = "it prints a model's figures, and takes minutes"]
fn where_the_time_goes() {
    play(TERN, Faults::None, even, 5);
    play(TERN, Faults::None, slow_leader, 5);
}
