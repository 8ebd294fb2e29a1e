//! Which of two histories a forced recovery keeps, and what becomes of the other.

use std::fs;

use anyhow::Result;
use halyard::{config::Config, node::DISK_FAILED};
use halyard_log::recovery::Suspend;
use halyard_model::ClusterMap;
use halyard_sim::{Device, Method, escape};
use serde_json::{Value, json};

use super::{
    FORCE, SYNC, copy_disks, count, restart_with_swapped_disks, site_with_a_partition_apart,
    swap_disks,
};
use crate::{
    load::Load,
    site::{LOGS, SERVER, STORES, Site, assert_refused, eventually},
};

#[tokio::test]
async fn a_disk_of_a_restored_cluster_is_set_aside_after_empty_stores_were_forced() -> Result<()> {
    let all = [&LOGS[..1], &STORES, &SYNC].concat();
    let mut site = Site::of(&all).await?;
    Load::new(&site.homeserver).await?;
    site.admin("backup backup").await?;
    site.kill(&all).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&all)?;
    site.settle().await?;
    STORES.iter().try_for_each(|node| fs::create_dir(site.path(node)))?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "the log has ordered commits that are missing from partition-").await?;
    site.admin(FORCE).await?;
    site.settle().await?;

    swap_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(site.ended(STORES[0]).await?.code(), Some(DISK_FAILED));
    site.start(&STORES[..1])?;
    site.settle().await.map(drop)
}

/// The restore gives the lost history a late generation. The first store would be the founder of
/// some partitions, and not of others.
#[tokio::test]
async fn empty_stores_are_forced_although_one_had_joined_the_lost_history() -> Result<()> {
    let all = [&LOGS[..1], &STORES, &SYNC].concat();
    let mut site = Site::of(&all).await?;
    Load::new(&site.homeserver).await?;
    site.admin("backup backup").await?;
    site.kill(&all).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&all)?;
    site.settle().await?;

    site.kill(&STORES).await?;
    fs::remove_dir_all(site.data(STORES[0]))?;
    // A restored group can only be joined by a snapshot, and this store gets no piece of one.
    let folder = Config::load(&site.config(STORES[0]))?.node.data_dir;
    site.environment
        .insert("FAILPOINTS", format!("before piece {}=return", folder.display()).into());
    site.start(&STORES)?;
    eventually("the emptied store has joined", async || {
        let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
        let phase = |group: usize| &status["groups"][group]["replicas"][STORES[0]]["phase"];
        Ok((1..=4).all(|group| phase(group) == "catching-up"))
    })
    .await?;
    STORES[1..].iter().try_for_each(|node| fs::create_dir(site.path(node)))?;
    swap_disks(&mut site, &STORES[1..]).await?;
    site.until("status", "the log has ordered commits that are missing from partition-").await?;
    site.admin(FORCE).await?;
    site.settle().await?;
    site.admin("reopen-names").await?;
    site.homeserver.register("newcomer").await?;

    swap_disks(&mut site, &STORES[1..2]).await?;
    assert_eq!(site.ended(STORES[1]).await?.code(), Some(DISK_FAILED));
    site.start(&STORES[1..2])?;
    site.settle().await.map(drop)
}

#[tokio::test]
async fn a_newer_disk_that_returns_after_forcing_is_set_aside() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    count(&mut load, 2).await?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "history is lost").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    load.step().await?;

    swap_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(site.ended(STORES[0]).await?.code(), Some(DISK_FAILED));
    site.start(&STORES[..1])?;
    load.during(site.settle()).await?;
    assert!(site.data(STORES[0]).join("set-aside-1").exists());
    Ok(())
}

/// The whole cluster runs on old disks and takes writes. Then only the log and two stores get their
/// former ones back, which hold what `load` has said.
async fn mix_two_used_histories(site: &mut Site, load: &mut Load, stores: &[&str]) -> Result<()> {
    let keepers = [&LOGS[..1], stores].concat();
    copy_disks(site, &keepers).await?;
    count(load, 2).await?;
    restart_with_swapped_disks(site, &keepers).await?;
    Writers::new(site).await?.write_what_is_given_up(site).await?;
    restart_with_swapped_disks(site, &keepers[..3]).await
}

#[tokio::test]
async fn forcing_between_two_histories_keeps_the_one_that_most_copies_hold() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    mix_two_used_histories(&mut site, &mut load, &STORES).await?;
    let said = load.said();
    for node in &STORES[..2] {
        site.until("status", &format!("{node} holds another history than store-3 of")).await?;
    }

    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    assert_eq!(site.ended(STORES[2]).await?.code(), Some(DISK_FAILED));
    load.step().await
}

/// Each partition has a majority, but each of several stores is left out of one, and would set
/// its whole database aside.
#[tokio::test]
async fn forcing_is_refused_if_the_nodes_that_it_leaves_behind_are_needed_elsewhere() -> Result<()>
{
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    mix_two_used_histories(&mut site, &mut load, &stores).await?;
    for node in &stores[..2] {
        site.until("status", &format!("{node} holds another history")).await?;
    }
    assert_refused(site.admin(FORCE).await, "would set their databases aside");

    swap_disks(&mut site, &stores[2..]).await?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn nodes_that_run_on_follow_the_map_of_a_log_that_went_back_past_a_forcing() -> Result<()> {
    let mut site = Site::of(&["log-1", "store-1", "sync-1"]).await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let config = Config::load(&site.config("log-1"))?;
    // The store may not hear of the last, and from a single one the map would soon catch up.
    for _ in 0..3 {
        config.network("operator")?.call(&config.log_addresses()[0], Suspend).await?;
        site.until(FORCE, "new epoch").await?;
    }
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until(FORCE, "new epoch").await?;
    load.take_reset().await?;

    site.replan(&STORES[1..], &[]).await?;
    site.start(&STORES[1..])?;
    site.admin("drain store-1").await?;
    site.settle().await.map(drop)
}

#[tokio::test]
async fn the_name_of_a_lost_account_is_not_free_while_a_room_knows_it() -> Result<()> {
    let (mut site, old, name) = site_with_a_partition_apart().await?;
    let ann = site.homeserver.register("ann").await?;
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let room = loop {
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        if map.partition_of(&room) == map.partition_of(&ann.user_id) {
            break room;
        }
    };
    let ban = json!({ "user_id": format!("@unborn:{SERVER}") });
    ann.post(&format!("/rooms/{room}/ban"), ban).await?;
    copy_disks(&mut site, &old).await?;
    site.homeserver.register(&name).await?.join(&room).await?;
    swap_disks(&mut site, &old).await?;
    site.until("status", "history is lost").await?;
    site.until(FORCE, "new epoch").await?;

    let ask = async |name| {
        ann.request(Method::GET, &format!("/register/available?username={name}"), None).await
    };
    assert_eq!(ask(&*name).await?.body["errcode"], "M_USER_IN_USE");
    assert_eq!(ask("unborn").await?.status, 200);
    let (create, list) = (format!("accounts create {name}"), format!("@{name}:{SERVER}\n"));
    assert_refused(site.admin_with_input("accounts import -", &list).await, "has rooms");
    assert_refused(site.admin_with_input(&create, "for anyone\n").await, "has rooms");
    site.admin_with_input(&format!("{create} --lost"), "for its owner\n").await.map(drop)
}

/// One for each partition, in their order.
struct Writers(Vec<Device>);

impl Writers {
    async fn new(site: &Site) -> Result<Self> {
        let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
        let mut writers = Vec::new();
        for id in map.partition_ids() {
            let mut names = (0..).map(|number| format!("user{number}"));
            let name = names.find(|name| map.partition_of(&format!("@{name}:{SERVER}")) == id);
            writers.push(site.homeserver.register(&name.unwrap()).await?);
        }
        Ok(Self(writers))
    }

    fn path(writer: &Device) -> String {
        format!("/user/{}/account_data/note", escape(&writer.user_id))
    }

    async fn commits(site: &Site) -> Result<Vec<u64>> {
        let status = site.settle().await?;
        Ok((1..=4).map(|group| status["groups"][group]["commit"].as_u64().unwrap()).collect())
    }

    /// Brings each partition to so many commits, counting those that the cluster makes by itself.
    async fn write_up_to(&self, site: &Site, wanted: &[u64], text: &str) -> Result<()> {
        loop {
            let partitions = self.0.iter().zip(Self::commits(site).await?).zip(wanted);
            let short = Vec::from_iter(partitions.filter(|((_, held), wanted)| held < *wanted));
            if short.is_empty() {
                return Ok(());
            }
            for ((writer, held), _) in short {
                writer.put(&Self::path(writer), json!({ "text": text, "number": held })).await?;
            }
        }
    }

    /// Returns each partition's number of commits afterwards.
    async fn write_what_is_given_up(&self, site: &Site) -> Result<Vec<u64>> {
        let wanted = Vec::from_iter(Self::commits(site).await?.iter().map(|held| held + 8));
        self.write_up_to(site, &wanted, "given up").await?;
        Ok(wanted)
    }

    /// The stores' copies are the disks that were given up, with so many `commits`.
    async fn notice_given_up_disks(&self, site: &mut Site, commits: &[u64]) -> Result<()> {
        self.write_up_to(site, commits, "acknowledged").await?;
        site.kill(&SYNC).await?;
        swap_disks(site, &STORES).await?;
        site.until("status", "history is lost").await?;

        swap_disks(site, &STORES).await?;
        site.start(&SYNC)?;
        site.settle().await?;
        for writer in &self.0 {
            assert_eq!(writer.get(&Self::path(writer)).await?["text"], "acknowledged");
        }
        Ok(())
    }
}

#[tokio::test]
async fn disks_that_forcing_gave_up_are_noticed_though_they_hold_as_many_commits() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let writers = Writers::new(&site).await?;
    copy_disks(&mut site, &STORES).await?;
    let commits = writers.write_what_is_given_up(&site).await?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "history is lost").await?;
    site.until(FORCE, "new epoch").await?;
    writers.notice_given_up_disks(&mut site, &commits).await
}

#[tokio::test]
async fn disks_from_before_a_whole_rollback_are_noticed_though_they_hold_as_many_commits()
-> Result<()> {
    let keepers = [&LOGS[..1], &STORES].concat();
    let mut site = Site::of(&[&keepers[..], &SYNC].concat()).await?;
    let writers = Writers::new(&site).await?;
    copy_disks(&mut site, &keepers).await?;
    let commits = writers.write_what_is_given_up(&site).await?;
    restart_with_swapped_disks(&mut site, &keepers).await?;
    writers.notice_given_up_disks(&mut site, &commits).await
}

#[tokio::test]
async fn disks_that_a_restore_replaced_are_noticed_though_they_hold_as_many_commits() -> Result<()>
{
    let all = [&LOGS[..1], &STORES, &SYNC].concat();
    let mut site = Site::of(&all).await?;
    let writers = Writers::new(&site).await?;
    site.admin("backup backup").await?;
    let commits = writers.write_what_is_given_up(&site).await?;
    site.kill(&all).await?;
    STORES.iter().try_for_each(|node| fs::rename(site.data(node), site.path(node)))?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&all)?;
    writers.notice_given_up_disks(&mut site, &commits).await
}
