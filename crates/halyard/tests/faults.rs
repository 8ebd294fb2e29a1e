//! The fault check's fixed schedules, against real processes.
//!
//! A busy machine is slow, so delays are printed but not judged; see `docs/promises.md`. A seed
//! that finds a new wrong answer stays here: seed 4 lost a receipt.

use halyard_check::{
    Setup,
    judge::judge,
    play,
    record::SECOND,
    schedule::{Kind, Ordeal, Schedule},
};
use tempfile::TempDir;

const SEEDS: [u64; 5] = [1, 4, 7, 8, 9];
/// The procedures that reset tokens: a restore, and a forced recovery of partitions and of the
/// log. Seed 15 was once told that there was nothing to force.
const DRILLS: [u64; 3] = [2, 3, 15];
/// Under this seed's flickering links, a stray copy of a write once undid later ones.
const FLICKER: u64 = 3;

#[test]
fn the_seeds_cover_every_fault_that_needs_no_library() {
    let schedules = SEEDS.map(|seed| Schedule::new(Ordeal::Faults, seed));
    for kind in Kind::ALL.into_iter().filter(|&kind| kind != Kind::ClockJump) {
        assert!(schedules.iter().flat_map(Schedule::faults).any(|f| f.kind == kind), "no {kind:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_promises_hold_while_nodes_fail_and_an_operator_works() {
    let mut failures = Vec::new();
    let faults = SEEDS.map(|seed| (Ordeal::Faults, seed)).into_iter();
    let drills = DRILLS.map(|seed| (Ordeal::Drill, seed));
    for (ordeal, seed) in faults.chain([(Ordeal::Flicker, FLICKER)]).chain(drills) {
        let (schedule, seed) = (Schedule::new(ordeal, seed), format!("{seed} ({ordeal:?})"));
        let dir = TempDir::with_prefix("halyard-faults-").unwrap();
        let executable = env!("CARGO_BIN_EXE_halyard").into();
        let setup = Setup { executable, dir: dir.path().into(), faketime: None, previous: None };
        let failure = match play(&schedule, &setup).await {
            Ok(record) => {
                let verdict = judge(&record);
                println!("seed {seed}: {verdict}");
                let wrong = verdict.violations.iter().find(|v| !v.promise.is_time_bound());
                wrong.map(|violation| format!("{violation:?}"))
            }
            Err(error) => Some(format!("{error:#}")),
        };
        failures.extend(failure.map(|how| format!("seed {seed}, kept in {:?}: {how}", dir.keep())));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A known issue: this asserts the fault. Such a transaction makes about a dozen calls in a row.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_transaction_that_fetches_parents_takes_over_two_seconds_while_every_link_is_slow() {
    let mut schedule = Schedule::new(Ordeal::SlowLinks, 1);
    // The first of these has the tolerable lag.
    schedule.episodes.retain(|it| matches!(it.faults[0].kind, Kind::LagAll(_)));
    schedule.episodes.truncate(1);
    schedule.episodes[0].lasts *= 2;
    let dir = TempDir::with_prefix("halyard-faults-").unwrap();
    let executable = env!("CARGO_BIN_EXE_halyard").into();
    let setup = Setup { executable, dir: dir.path().into(), faketime: None, previous: None };
    let record = play(&schedule, &setup).await.unwrap();
    let fetching = record.messages.iter().filter(|it| record.after_gaps.contains(&it.label));
    let longest = fetching.map(|it| it.span.end - it.span.start).max().unwrap();
    println!("the longest took {longest} µs");
    assert!(longest > 2 * SECOND);
}
