//! One store is dead and a second returns on an old disk, so that the log must be the witness.

use std::{fs, process::Command, time::Duration};

use halyard_model::{CommitNo, CommitRecord, Record};
use halyard_protocol::{Declined, FetchBodies};
use halyard_replica::{Generation, Phase};
use tokio::time::sleep;

use crate::{
    PROCESS,
    counters::add,
    rig::{PARTITION, Rig, STORES, soon},
};

const DEAD: &str = STORES[0];
const OLD: &str = STORES[1];
const THIRD: &str = STORES[2];

fn copy(rig: &mut Rig, node: &str) {
    rig.kill(node);
    rig.until_disk_is_free(node);
    let paths = [rig.data_of(node), rig.data_of("copy")];
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    rig.restart(node);
}

fn roll_back(rig: &mut Rig, node: &str) {
    rig.kill(node);
    rig.until_disk_is_free(node);
    fs::remove_dir_all(rig.data_of(node)).unwrap();
    fs::rename(rig.data_of("copy"), rig.data_of(node)).unwrap();
    rig.restart(node);
}

/// Every store holds one write, and the copy of the second none.
async fn with_a_copy(mut rig: Rig) -> Rig {
    rig.until_stores_are_level().await;
    copy(&mut rig, OLD);
    rig.insist(1, add("ann")).await;
    rig.until_stores_are_level().await;
    rig
}

fn kill_one_and_roll_back_another(rig: &mut Rig) {
    rig.kill(DEAD);
    roll_back(rig, OLD);
}

async fn generation(rig: &Rig) -> u64 {
    rig.client.frontier().await.unwrap().granted_generation(PARTITION)
}

async fn assert_waits_for_the_dead(rig: &Rig, before: u64) {
    let waits = |rig: &Rig| {
        rig.statuses().get(OLD).is_some_and(|it| it.phase == Phase::Waiting(vec![DEAD.into()]))
    };
    soon(async {
        while !waits(rig) {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    // Past the time for which starting replicas wait before they turn to the log.
    sleep(Duration::from_secs(4)).await;
    assert!(waits(rig) && generation(rig).await == before);
}

#[tokio::test]
async fn two_go_on_if_one_holds_the_last_commit_and_the_third_rejoins_with_its_rows() {
    let (_shared, mut rig) = (PROCESS.read().await, with_a_copy(Rig::start().await).await);
    kill_one_and_roll_back_another(&mut rig);
    assert_eq!(rig.insist(2, add("ann")).await.1, 2);
    let generation = generation(&rig).await + 1;
    assert!(generation > 1);
    let fetch = FetchBodies { partition: PARTITION, generation, commits: vec![CommitNo(1)] };
    let body = rig.client.network().call(rig.address_of(THIRD), fetch).await.unwrap();
    assert!(matches!(body, Err(Declined::Elsewhere { .. })), "an earlier generation gave a body");

    rig.restart(DEAD);
    rig.until_stores_are_level().await;
    assert!(!rig.data_of(DEAD).join("outvoted").exists());
    rig.kill(THIRD);
    assert_eq!(rig.insist(3, add("ann")).await.1, 3);
}

#[tokio::test]
async fn two_that_lack_the_last_commit_wait_for_the_third() {
    let (_shared, mut rig) = (PROCESS.read().await, with_a_copy(Rig::start().await).await);
    rig.kill(THIRD);
    rig.insist(2, add("ann")).await;
    let before = generation(&rig).await;
    kill_one_and_roll_back_another(&mut rig);
    rig.restart(THIRD);
    assert_waits_for_the_dead(&rig, before).await;

    rig.restart(DEAD);
    assert_eq!(rig.insist(3, add("ann")).await.1, 3);
}

#[tokio::test]
async fn a_store_that_returns_with_a_commit_that_was_never_ordered_is_rebuilt() {
    let (_shared, mut rig) = (PROCESS.read().await, with_a_copy(Rig::start().await).await);
    rig.kill(THIRD);
    let leader = rig.leader().await;
    rig.kill("log");
    let before = rig.statuses()[leader].last_index;
    let applied = async {
        while rig.statuses()[DEAD].applied_index <= before {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        reply = rig.ask(leader, 2, add("bob")) => panic!("{reply:?} without the log"),
        () = soon(applied) => {}
    }
    kill_one_and_roll_back_another(&mut rig);
    rig.restart(THIRD);
    rig.restart("log");
    assert_eq!(rig.insist(3, add("ann")).await.1, 2);

    rig.restart(DEAD);
    rig.until_stores_are_level().await;
    assert!(rig.data_of(DEAD).join("outvoted").exists());
    assert_eq!(rig.insist(4, add("bob")).await.1, 1);
}

/// No disk is old here, but nothing within reach shows that.
#[tokio::test]
async fn a_log_that_has_restarted_stands_in_for_no_store() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::doubting().await);
    rig.until_stores_are_level().await;
    let before = generation(&rig).await;
    ["log", DEAD, OLD, THIRD].iter().for_each(|node| rig.kill(node));
    ["log", OLD, THIRD].iter().for_each(|node| rig.restart(node));
    assert_waits_for_the_dead(&rig, before).await;

    rig.restart(DEAD);
    assert_eq!(rig.insist(1, add("ann")).await.1, 1);
}

#[tokio::test]
async fn a_log_that_forgot_a_grant_never_orders_what_an_old_leader_sends() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::doubting().await);
    copy(&mut rig, "log");
    let is_sure =
        async |rig: &Rig| rig.client.frontier().await.is_ok_and(|it| it.is_sure_of(PARTITION));
    soon(async { while !is_sure(&rig).await {} }).await;
    rig.until_stores_are_level().await;
    rig.kill(DEAD);
    rig.kill(OLD);
    rig.restart(OLD);
    soon(async { while generation(&rig).await == 0 {} }).await;
    rig.until(|all| Some(all.values().any(|it| it.leads && Generation::of(it.term).0 > 0))).await;

    let last = rig.client.frontier().await.unwrap().horizon(PARTITION).ordered;
    let late = Record::Commit(CommitRecord {
        partition: PARTITION,
        commit: last.commit.next(),
        hash: last.hash.then(1),
        generation: 0,
        recorded: CommitNo(0),
        room: None,
        users: Vec::new(),
        changes_sessions: false,
        outgoing: false,
        parcel: None,
        child: None,
    });
    roll_back(&mut rig, "log");
    soon(async {
        loop {
            let was_sure = is_sure(&rig).await;
            if let Ok(ordered) = rig.client.append(vec![late.clone()], Vec::new()).await {
                assert_ne!(ordered[&PARTITION].hash, last.hash.then(1));
                if was_sure {
                    break;
                }
            }
        }
    })
    .await;
    assert_eq!(rig.insist(1, add("ann")).await.1, 1);
}
