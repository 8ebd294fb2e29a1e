//! Migrations through crashes, and what a partition serves meanwhile.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_model::{Error, Format};
use halyard_partition::{Migration, ReadMigrations};
use halyard_protocol::{Allowance, Declined, Read};

use crate::{
    PROCESS,
    counters::{COUNTS, Count, add, count_of, counter},
    rig::{PARTITION, Rig, STORES, soon},
};

const COUNTERS: usize = 299;

#[derive(Default)]
struct Control {
    steps: AtomicUsize,
    may_finish: AtomicBool,
}

/// Adds ten to each counter, three times. The second step fails for one in the second page.
fn adding(control: &Arc<Control>) -> Migration {
    let control = control.clone();
    Migration::of_users("adding", move |txn, counter, done: Option<u8>| {
        control.steps.fetch_add(1, SeqCst);
        COUNTS.put(txn, counter, count_of(txn, counter) + 10);
        if counter.localpart() == "280" && done == Some(1) && !control.may_finish.load(SeqCst) {
            return Err(Error::forbidden("not yet"));
        }
        Ok(Some(done.unwrap_or(0) + 1).filter(|done| *done < 3))
    })
}

fn names() -> impl Iterator<Item = String> {
    (0..COUNTERS).map(|nth| format!("{nth:03}"))
}

async fn with_old_counters() -> Rig {
    let rig = Rig::start().await;
    let write = async |(request, name): (u128, String)| _ = rig.insist(request, add(&name)).await;
    stream::iter((1..).zip(names())).for_each_concurrent(32, write).await;
    rig
}

async fn statuses(rig: &Rig) -> Vec<(&'static str, String)> {
    let mut statuses = Vec::new();
    for name in STORES {
        let led = rig.client.network().call(rig.address_of(name), ReadMigrations).await;
        statuses.extend(led.into_iter().flatten().map(|(_, it)| (name, it.to_string())));
    }
    statuses
}

/// The leader, and what it says.
async fn until_stuck(rig: &Rig) -> (&'static str, String) {
    soon(async {
        loop {
            if let Some(stuck) = statuses(rig).await.into_iter().find(|it| it.1.contains("not yet"))
            {
                return stuck;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await
}

#[tokio::test]
async fn each_step_counts_once_through_crashes_and_nothing_is_served_before_the_last() {
    let (_shared, mut rig) = (PROCESS.read().await, with_old_counters().await);
    let control = Arc::default();
    rig.upgrade([adding(&control)]);
    let (leader, status) = until_stuck(&rig).await;
    let expected = "migrating before it serves: adding, 256 of 300 done (failing at @280:test: ";
    assert!(status.starts_with(expected), "{status}");

    let midway = rig.client.frontier().await.unwrap();
    let query = Count { counter: counter("280") };
    let allowance = Allowance { bytes: 1024, is_raised: false, gives_way: false };
    let read = Read { partition: PARTITION, horizon: midway.horizon(PARTITION), allowance, query };
    for name in STORES {
        let answer = rig.client.network().call(rig.address_of(name), read.clone()).await.unwrap();
        assert!(answer.is_err() && rig.ask(name, 1000, add("280")).await.is_err());
    }

    rig.kill(leader);
    rig.restart(leader);
    until_stuck(&rig).await;
    rig.upgrade([]);
    assert_eq!(until_stuck(&rig).await.1, status);
    control.may_finish.store(true, SeqCst);
    let leader = rig.leader().await;
    for name in names() {
        assert_eq!(rig.count(&name).await, (31, 0), "{name}");
    }
    let answer = rig.client.network().call(rig.address_of(leader), read).await.unwrap();
    assert!(matches!(answer, Err(Declined::Failed(Error::Overloaded { .. }))));

    let steps = control.steps.load(SeqCst);
    rig.upgrade([]);
    assert_eq!(rig.insist(1000, add("280")).await.1, 32);
    assert_eq!((control.steps.load(SeqCst), statuses(&rig).await), (steps, Vec::new()));
}

#[tokio::test]
async fn one_in_the_background_takes_turns_with_commands() {
    let (_shared, mut rig) = (PROCESS.read().await, with_old_counters().await);
    let control = Arc::default();
    rig.upgrade([adding(&control).in_background(Format::NEWEST)]);
    assert!(until_stuck(&rig).await.1.starts_with("migrating while it serves"));
    assert_eq!(rig.insist(1000, add("280")).await.1, 12);
    assert_eq!(rig.count("280").await, (12, 0));

    control.may_finish.store(true, SeqCst);
    rig.reaches("280", 32).await;
    assert_eq!(rig.insist(1001, add("280")).await.1, 33);
}

#[tokio::test]
async fn a_partition_needs_none_of_the_release_that_founded_it() {
    let (_shared, control) = (PROCESS.read().await, Arc::default());
    let mut rig = Rig::with(vec![adding(&control)]).await;
    rig.insist(1, add("ann")).await;
    rig.upgrade([]);
    assert_eq!(rig.insist(2, add("ann")).await.1, 2);
    assert_eq!(control.steps.load(SeqCst), 0);
}
