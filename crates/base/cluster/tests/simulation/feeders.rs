//! The log's followers feed the relays. Whatever befalls them, workers read the log and nothing else.

use std::collections::BTreeMap;

use halyard_model::Format;
use itertools::Itertools;

use crate::{
    SMALL,
    faults::Faults,
    judge::Judge,
    play,
    world::{LOGS, Shape},
};

/// Eight relays are the workers', and two the stores'.
const FED: Shape = Shape { relays: 10, stores: 6, workers: 8, commits_per_s: 100.0, ..SMALL };

/// How many of the workers' relays each node of the log feeds in the end.
fn readers_of_the_log(judge: &Judge) -> Vec<usize> {
    let sources = BTreeMap::from_iter(judge.moves.iter().map(|(_, node, to)| (*node, *to)));
    let counts = sources.range(LOGS + FED.stores..).take(8).map(|(_, to)| *to).counts();
    (0..LOGS).map(|log| counts.get(&log).copied().unwrap_or(0)).sorted().collect()
}

#[test]
fn the_followers_share_the_relays_whoever_leads() {
    for (faults, seed) in [Faults::None, Faults::Handovers].into_iter().cartesian_product(0..3) {
        let readers = readers_of_the_log(&play(FED, faults, 4, seed));
        assert!(readers[0] == 0 && readers[1] >= 3, "{readers:?}");
    }
}

#[test]
fn before_the_finalize_the_leader_feeds_them_all() {
    let judge = play(Shape { format: Format(7), ..FED }, Faults::None, 4, 1);
    assert_eq!(readers_of_the_log(&judge), [0, 0, 8]);
}

#[test]
fn a_follower_that_dies_hangs_or_is_cut_off_holds_nobody_up_for_long() {
    for seed in 0..6 {
        let judge = play(FED, Faults::FailingFollowers, 20, seed);
        assert!(judge.slowest_delivery.as_millis() > 200, "no fault hit anything");
        assert!(judge.slowest_delivery.as_millis() < 1000 && judge.reloads == 0, "{judge}");
        judge.assert_prompt();
    }
}

/// A follower sleeps through each, and wakes with the tail of the last epoch.
#[test]
fn all_pass_into_the_epoch_of_a_forced_recovery() {
    for seed in 0..6 {
        let judge = play(FED, Faults::ForcedRecoveries, 10, seed);
        assert_eq!(judge.reloads, 3 * FED.workers, "{judge}");
    }
}

#[test]
fn no_record_is_missed_while_nodes_take_in_maps_with_and_without_feeders() {
    for seed in 0..6 {
        let judge = play(FED, Faults::ChangingMaps, 15, seed);
        assert!(judge.steady_moves().count() > 20 && judge.reloads == 0, "{judge}");
        judge.assert_prompt();
    }
}
