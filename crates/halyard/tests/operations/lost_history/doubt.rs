//! A partition that agrees with the log takes no write while another may show a loss.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use halyard_model::ClusterMap;
use halyard_sim::Dialect;
use tokio::time::timeout;

use super::{SYNC, copy_disks, count, ensure_refused, exchange_disks, swap_disks, until_listening};
use crate::{
    load::{Counter, Load},
    site::{LOGS, PATIENCE, SERVER, STORES, Site},
};

/// Three stores of four start, so that one partition has a leader and the others have none.
async fn start_without_a_store(are_disks_old: bool) -> Result<(Site, Counter)> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let groups = status["groups"].as_array().context("no groups")?;
    let whole = groups[1..].iter().position(|it| it["replicas"]["store-4"].is_null());
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let is_whole = |owner: &str| Some(usize::from(map.partition_of(owner).0)) == whole;
    let mut names = (0..).map(|number| format!("user{number}"));
    let name = names.find(|name| is_whole(&format!("@{name}:{SERVER}"))).context("no name")?;
    let device = site.homeserver.register(&name).await?;
    let mut rooms = BTreeMap::new();
    while rooms.len() < 2 {
        let room = device.create_room(serde_json::json!({})).await?;
        rooms.insert(is_whole(&room), room);
    }
    copy_disks(&mut site, &stores).await?;
    device.say(&rooms[&false], "late").await?;
    site.kill(&stores).await?;
    if are_disks_old {
        exchange_disks(&site, &stores)?;
    }
    site.start(&STORES)?;
    let syncer = device.syncer(Dialect::StateAfter, false);
    Ok((site, Counter { syncer, room: rooms[&true].clone(), said: 0 }))
}

#[tokio::test]
async fn a_store_that_is_late_does_not_let_the_others_take_writes_on_old_disks() -> Result<()> {
    let (_site, writer) = start_without_a_store(true).await?;
    // Twice as long as a partition without a leader is waited for.
    let said =
        timeout(Duration::from_secs(20), writer.syncer.device.say(&writer.room, "lost")).await;
    ensure!(!matches!(said, Ok(Ok(_))), "a write was acknowledged");
    Ok(())
}

#[tokio::test]
async fn nor_does_it_keep_them_from_taking_writes_on_their_right_ones() -> Result<()> {
    let (_site, writer) = start_without_a_store(false).await?;
    timeout(PATIENCE, writer.syncer.device.say(&writer.room, "kept")).await?.map(drop)
}

/// Only one room is written to after the copy, so the other partitions agree with the log.
async fn write_to_quiet_partitions(group: [&str; 3], other: &str) -> Result<()> {
    let others = [other, SYNC[0]];
    let mut site = Site::of(&[&group[..], &others].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &group).await?;
    let mut writer = Load(load.0.split_off(load.0.len() - 1));
    count(&mut writer, 3).await?;
    let restart_everything = async |site: &mut Site| {
        site.kill(&others).await?;
        swap_disks(site, &group).await?;
        site.start(&others)
    };

    restart_everything(&mut site).await?;
    site.until("status", "history is lost").await?;
    until_listening(&site).await?;
    try_join_all(load.0.iter().map(|counter| ensure_refused(counter, ""))).await?;

    restart_everything(&mut site).await?;
    site.settle().await?;
    tokio::try_join!(load.step(), writer.step()).map(drop)
}

#[tokio::test]
async fn no_partition_takes_writes_on_stores_that_were_rolled_back() -> Result<()> {
    write_to_quiet_partitions(STORES, LOGS[0]).await
}

#[tokio::test]
async fn no_partition_takes_writes_under_a_log_that_was_rolled_back() -> Result<()> {
    write_to_quiet_partitions(LOGS, STORES[0]).await
}
