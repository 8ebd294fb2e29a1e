//! Stamps from before a new epoch or a rolled-back log.

use std::{process::Command, sync::Arc, time::Duration};

use halyard_cluster::stamped;
use halyard_log::recovery::{Peek, Renew, Suspend, SuspendAgain};
use halyard_model::{Epoch, Frontier, Result};
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::{
    Allowance, Declined, Disorder, Read, Stamp, Write, new_request_id, request,
};
use serde::{Deserialize, Serialize};

use crate::{
    PROCESS,
    counters::Count,
    rig::{PARTITION, Rig, STORES, soon},
};

const VALUES: Table<String, u64> = Table::new(TableNo::Test1);

/// Replies with the value that it replaced.
#[derive(Clone, Serialize, Deserialize)]
struct Swap {
    key: String,
    value: u64,
}
halyard_protocol::ordered!(ByKey: Swap);
request!(Command Swap by key -> Option<u64>);

pub fn register(builder: &mut Builder) {
    builder.command(|txn: &mut Txn, Swap { key, value }| {
        txn.in_order(&["value"])?;
        let old = VALUES.get(txn, &key);
        VALUES.put(txn, &key, &value);
        Ok(old)
    });
}

fn swap(value: u64) -> Swap {
    Swap { key: "key".into(), value }
}

async fn until<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    soon(async {
        loop {
            match attempt().await {
                Some(done) => return done,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await
}

async fn frontier(rig: &Rig) -> Arc<Frontier> {
    until(async || rig.client.frontier().await.ok()).await
}

async fn write(rig: &Rig, stamp: Stamp, value: u64) -> Result<Option<u64>> {
    stamped(Some(stamp), rig.client.write(swap(value))).await
}

/// Delivers a request's and a job's write that were stamped at `old`. Neither may land, and the
/// job must get an error after which it runs again.
async fn deliver_strays(rig: &Rig, request: Stamp, old: &Frontier) {
    let refusal = write(rig, request, 666).await.unwrap_err();
    assert_eq!(Disorder::of(&refusal), Some(Disorder::Overtaken));
    let (stamp, request) = (Some(Stamp::of_job(old.position, old)), new_request_id());
    let stray = Write {
        class: Default::default(),
        partition: PARTITION,
        request,
        settles: false,
        stamp,
        sender: halyard_protocol::Sender::Unnamed,
        command: swap(667),
    };
    let error = until(async || {
        let leader = rig.address_of(rig.leader().await);
        match rig.client.network().call(leader, stray.clone()).await.ok()? {
            Ok(_) => panic!("a job of another era landed"),
            Err(Declined::Failed(error) | Declined::Shed(error)) => Some(error),
            Err(Declined::Elsewhere { .. }) => None,
        }
    });
    assert!(!error.await.is_refusal());
}

#[tokio::test]
async fn a_stray_of_the_last_epoch_lands_over_no_write_of_this_one() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let old = frontier(&rig).await;
    let stray = Stamp::of_request(&old);

    let (network, log) = (rig.client.network(), rig.address_of("log"));
    network.call(log, Suspend).await.unwrap();
    let sealed = until(async || network.call(log, Peek).await.ok().filter(|it| it.is_sealed)).await;
    let held = (*sealed.frontier.partitions[0]).clone();
    network.call(log, Renew { partitions: vec![held], ..Renew::default() }).await.unwrap().unwrap();

    // As from a forcing that has not heard that its renewal took effect.
    network.call(log, SuspendAgain(old.epoch)).await.unwrap();

    let new = frontier(&rig).await;
    assert_ne!(new.epoch, old.epoch);
    assert_eq!(write(&rig, Stamp::of_request(&new), 1).await, Ok(None));
    deliver_strays(&rig, stray, &old).await;
    assert_eq!(write(&rig, Stamp::of_request(&*frontier(&rig).await), 2).await, Ok(Some(1)));
}

#[tokio::test]
async fn positions_that_the_log_lost_neither_let_a_stray_in_nor_keep_a_key_shut() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::start().await);
    let (data, copy) = (rig.data_of("log"), rig.data_of("old log"));
    rig.kill("log");
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    // Each reign takes a position.
    for _ in 0..5 {
        rig.restart("log");
        frontier(&rig).await;
        rig.kill("log");
    }
    rig.restart("log");
    let lost = frontier(&rig).await;
    assert_eq!(write(&rig, Stamp::of_request(&lost), 1).await, Ok(None));
    let stray = Stamp::of_request(&lost);

    let nodes = || STORES.into_iter().chain(["log"]);
    nodes().for_each(|name| rig.kill(name));
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&copy, &data).unwrap();
    nodes().for_each(|name| rig.restart(name));
    rig.leader().await;

    let again = frontier(&rig).await;
    assert!(again.position < lost.position);
    assert_eq!(write(&rig, Stamp::of_job(again.position, &again), 2).await, Ok(Some(1)));
    deliver_strays(&rig, stray, &lost).await;
    assert_eq!(write(&rig, Stamp::of_request(&*frontier(&rig).await), 3).await, Ok(Some(2)));
}

#[tokio::test]
async fn no_read_is_answered_as_of_another_log() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let is_answered = async |log: &Frontier| {
        let allowance = Allowance { bytes: 1024, is_raised: false, gives_way: false };
        let query = Count { counter: "@ann:hs.test".try_into().unwrap() };
        let read = Read { partition: PARTITION, horizon: log.horizon(PARTITION), allowance, query };
        matches!(rig.client.network().call(rig.address_of(STORES[0]), read).await, Ok(Ok(_)))
    };
    let own = frontier(&rig).await;
    until(async || is_answered(&own).await.then_some(())).await;
    assert!(!is_answered(&Frontier { epoch: Epoch(!own.epoch.0), ..(*own).clone() }).await);
}

#[tokio::test]
async fn a_write_whose_caller_gave_no_stamp_still_keeps_a_late_one_out() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let late = Stamp::of_request(&*frontier(&rig).await);
    assert_eq!(rig.client.write(swap(1)).await, Ok(None));
    let refusal = write(&rig, late, 666).await.unwrap_err();
    assert_eq!(Disorder::of(&refusal), Some(Disorder::Overtaken));
}
