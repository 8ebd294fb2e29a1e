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

/// One test for each schedule, so that they can run side by side.
macro_rules! the_promises_hold {
    ($($test:ident: $ordeal:ident $seed:literal $($change:ident)?,)*) => {
        const PLAYED: &[(Ordeal, u64)] = &[$((Ordeal::$ordeal, $seed)),*];

        mod the_promises_hold {
            $(
                #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
                async fn $test() {
                    let schedule = super::Schedule::new(super::Ordeal::$ordeal, $seed);
                    super::no_answer_is_wrong(schedule$(.$change())?).await;
                }
            )*
        }
    };
}

the_promises_hold! {
    under_faults_1: Faults 1,
    under_faults_4: Faults 4,
    under_faults_7: Faults 7,
    under_faults_8: Faults 8,
    under_faults_9: Faults 9,
    // Under this seed's flickering links, a stray copy of a write once undid later ones.
    under_flickering_links_3: Flicker 3,
    with_one_dead_while_the_others_restart_in_turn_0: OneDead 0,
    with_one_dead_through_a_power_cut_1: OneDead 1,
    // Its slow leaders have round trips of about 190 ms, at which one once kept the lead.
    with_sick_leaders_3: SickLeaders 3,
    // The procedures that reset tokens: a restore, and a forced recovery of partitions and of the
    // log. Seed 15 was once told that there was nothing to force.
    in_drill_2: Drill 2,
    in_drill_3: Drill 3,
    in_drill_15: Drill 15,
    // Partitions that no grant can mend, since the stores that remain lack their last commits.
    in_forcing_old_stores_0: ForceOld 0,
    while_standbys_are_killed_paused_and_starved_0: Standbys 0,
    while_partitions_split_11: Split 11,
    // With bridges, `/v4/sync`, purges, delayed events, the account page and OAuth.
    for_the_side_load_while_workers_hang_1: Hangs 1 with_side_load,
    for_the_side_load_through_a_restore_6: Drill 6 with_side_load,
    for_the_side_load_through_a_restore_from_the_archive_1: Archive 1 with_side_load,
}

#[test]
fn the_seeds_cover_every_fault_that_needs_no_library() {
    let faults = PLAYED.iter().filter(|(ordeal, _)| matches!(ordeal, Ordeal::Faults));
    let schedules: Vec<_> = faults.map(|&(ordeal, seed)| Schedule::new(ordeal, seed)).collect();
    for kind in Kind::ALL.into_iter().filter(|&kind| kind != Kind::ClockJump) {
        assert!(schedules.iter().flat_map(Schedule::faults).any(|f| f.kind == kind), "no {kind:?}");
    }
}

async fn no_answer_is_wrong(schedule: Schedule) {
    let dir = TempDir::with_prefix("halyard-faults-").unwrap();
    let failure = match play(&schedule, &setup(&dir)).await {
        Ok(record) => {
            let verdict = judge(&record);
            println!("{verdict}");
            let wrong = verdict.violations.iter().find(|v| !v.promise.is_time_bound());
            wrong.map(|violation| format!("{violation:?}"))
        }
        Err(error) => Some(format!("{error:#}")),
    };
    if let Some(how) = failure {
        panic!("kept in {:?}: {how}", dir.keep());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_answer_is_wrong_and_none_waits_for_a_lost_zone_to_return() {
    let dir = TempDir::with_prefix("halyard-faults-").unwrap();
    let verdict = judge(&play(&Schedule::new(Ordeal::Zones, 1), &setup(&dir)).await.unwrap());
    println!("{verdict}");
    let longest = verdict.times.0.iter().map(|worst| worst.write.max(worst.wake)).max().unwrap();
    let has_waited = u128::from(longest) >= halyard_check::schedule::ZONE_AWAY.as_micros();
    let is_right = verdict.violations.iter().all(|it| it.promise.is_time_bound());
    assert!(is_right && !has_waited, "kept in {:?}", dir.keep());
}

fn setup(dir: &TempDir) -> Setup {
    let executable = env!("CARGO_BIN_EXE_halyard").into();
    Setup { executable, dir: dir.path().into(), faketime: None, previous: None }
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
    let record = play(&schedule, &setup(&dir)).await.unwrap();
    let fetching = record.messages.iter().filter(|it| record.after_gaps.contains(&it.label));
    let longest = fetching.map(|it| it.span.end - it.span.start).max().unwrap();
    println!("the longest took {longest} µs");
    assert!(longest > 2 * SECOND);
}
