//! Of a cluster and its restores and copies, only one acts as the server.

use std::fs;

use anyhow::Result;
use halyard_sim::{Device, Remotes};
use reqwest::Method;
use serde_json::json;

use crate::{
    archive::{ONE, archived, archiving, files_of, restore},
    site::{LOGS, STORES, Site, assert_refused, copy_dir, eventually, node, output},
};

/// With the same keys and archive, at other addresses.
async fn twin_of(site: &Site, nodes: &[&str]) -> Result<Site> {
    let mut twin = Site::planned(nodes).await?;
    for key in ["config/cluster.key", "config/signing.key"] {
        fs::copy(site.path(key), twin.path(key))?;
    }
    (twin.environment, twin.peers) = (site.environment.clone(), site.peers.clone());
    twin.replan(&[], &[]).await.map(|()| twin)
}

async fn history(ann: &Device, room: &str) -> Result<String> {
    Ok(ann.get(&format!("/rooms/{room}/messages?dir=b")).await?.to_string())
}

#[tokio::test]
async fn a_copy_and_a_restore_elsewhere_stay_rehearsals_while_the_server_is_down() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    archived(&site).await?;
    site.stop("node-1").await?;
    let before = (files_of(&site, "").len(), fs::read(site.path("archive/claim"))?);

    let mut copy = twin_of(&site, &ONE).await?;
    copy_dir(&site.path("data"), &copy.path("data")).await?;
    let nodes = [&LOGS[..], &["store-1", "sync-1"]].concat();
    let mut restored = twin_of(&site, &nodes).await?;
    assert!(restored.admin("restore --archive").await?.contains("take-over"));
    for (twin, nodes) in [(&mut copy, &ONE[..]), (&mut restored, &nodes)] {
        for _ in 0..2 {
            twin.start(nodes)?;
            twin.until("status", "is a rehearsal").await?;
            twin.admin("reopen-names").await?;
            twin.homeserver.register(&format!("ann{}", rand::random::<u32>())).await?;
            twin.kill(nodes).await?;
        }
    }
    assert_eq!((files_of(&site, "").len(), fs::read(site.path("archive/claim"))?), before);
    Ok(())
}

/// A running cluster, and a copy of its folders that has not started.
async fn with_copy(nodes: &[&str]) -> Result<(Site, Site)> {
    let mut site = Site::of(nodes).await?;
    site.homeserver.register("ann").await?;
    for node in nodes.iter().filter(|node| node.starts_with("node")) {
        eventually("its standing", async || Ok(site.data(node).join("standing").exists())).await?;
    }
    for node in nodes {
        site.stop(node).await?;
    }
    let copy = twin_of(&site, nodes).await?;
    copy_dir(&site.path("data"), &copy.path("data")).await?;
    site.start(nodes)?;
    site.settle().await?;
    Ok((site, copy))
}

#[tokio::test]
async fn a_copy_of_three_nodes_stays_apart_from_the_running_original() -> Result<()> {
    let nodes = ["node-1", "node-2", "node-3"];
    let (site, mut copy) = with_copy(&nodes).await?;
    copy.admin("new-address rehearsal").await?;
    for user in ["bob", "cat"] {
        copy.start(&nodes)?;
        copy.homeserver.register(user).await?;
        copy.until("status", "is a rehearsal").await?;
        assert!(site.homeserver.login(user).await.is_err());
        copy.kill(&nodes).await?;
    }
    site.settle().await.map(drop)
}

#[tokio::test]
async fn a_copy_with_nodes_outside_the_log_starts_only_once_the_original_is_gone() -> Result<()> {
    let nodes = ["sync-1", "store-1", "log-1"];
    let (mut site, mut copy) = with_copy(&nodes).await?;
    copy.admin("new-address rehearsal").await?;
    assert_refused(output(&mut copy.node_command("log-1"), "").await, "its original still runs");
    site.kill(&nodes).await?;
    copy.start(&nodes)?;
    copy.until("status", "is a rehearsal").await?;
    copy.homeserver.login("ann").await.map(drop)
}

/// Folders that pass for the original. Those of earlier releases do not say where they ran.
#[tokio::test]
async fn snapshots_of_three_nodes_are_a_rehearsal_beside_the_running_original() -> Result<()> {
    let nodes = ["node-1", "node-2", "node-3"];
    let (site, mut copy) = with_copy(&nodes).await?;
    nodes.iter().try_for_each(|node| fs::remove_file(copy.data(node).join("origin")))?;
    fs::remove_file(copy.data("node-3").join("standing"))?;
    fs::remove_file(copy.data("node-3").join("address"))?;
    for node in nodes {
        assert_refused(output(&mut copy.node_command(node), "").await, "last ran at");
    }
    assert_refused(copy.admin("new-address move").await, "still runs at");
    copy.admin("new-address rehearsal").await?;
    copy.start(&nodes)?;
    copy.until("status", "is a rehearsal").await?;
    copy.homeserver.register("bob").await?;
    site.settle().await?;
    assert!(site.homeserver.login("bob").await.is_err());
    Ok(())
}

/// Its folder and its plan are just those of a node that has moved.
#[tokio::test]
async fn a_stopped_node_joins_from_a_new_address_only_if_it_is_said_to_have_moved() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..], &STORES, &["sync-1"]].concat()).await?;
    site.homeserver.register("ann").await?;
    assert_refused(site.admin("new-address move").await, "no stopped node");
    // The last two are as an earlier release left them.
    for (node, has_note) in
        [("log-2", true), ("store-2", true), ("log-3", false), ("store-3", false)]
    {
        site.stop(node).await?;
        if !has_note {
            fs::remove_file(site.data(node).join("address"))?;
        }
        site.replan(&[node], &[]).await?;
        assert_refused(output(&mut site.node_command(node), "").await, "last ran at");
        assert_refused(site.admin("new-address rehearsal").await, "only new addresses");
        assert_refused(output(&mut site.node_command(node), "").await, "last ran at");
        assert_eq!(site.admin("new-address move").await?.lines().count(), 1);
        site.start(&[node])?;
        site.settle().await?;
    }
    site.homeserver.login("ann").await.map(drop)
}

#[tokio::test]
async fn nothing_of_a_copy_that_has_partly_started_calls_the_original() -> Result<()> {
    let nodes = ["log-1", "sync-1", "store-1", "store-2", "store-3"];
    let (mut site, mut copy) = with_copy(&nodes).await?;
    let status = site.settle().await?;
    let address = node(&status, "store-3").and_then(|it| it["address"].as_str()).unwrap();
    site.kill(&nodes).await?;
    copy.admin("new-address rehearsal").await?;
    // Its first start looks whether the original runs.
    copy.start(&nodes[..1])?;
    copy.until("status", "is a rehearsal").await?;
    let original = std::net::TcpListener::bind(address)?;
    original.set_nonblocking(true)?;
    copy.start(&nodes[1..4])?;
    copy.until("status", "waiting for store-3").await?;
    copy.until("force-recovery --accept-lost-writes", "new epoch").await?;
    copy.homeserver.login("ann").await?;
    assert!(original.accept().is_err());
    Ok(())
}

#[tokio::test]
async fn a_rehearsal_asks_no_other_server_until_it_takes_over() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let site = Site::among(&ONE, &remotes).await?;
    site.homeserver.register("ann").await?;
    site.admin("backup backup").await?;
    let mut twin = twin_of(&site, &ONE).await?;
    twin.admin(&format!("restore {}", site.path("backup").display())).await?;
    twin.start(&ONE)?;
    let ann = twin.homeserver.login("ann").await?;
    let is_held_back = async || {
        let reply = ann.request_once(Method::GET, "/profile/@zed:far.test", None).await?;
        anyhow::Ok(reply.status >= 500)
    };
    assert!(is_held_back().await?);
    let delete = "files delete mxc://halyard.test/abcdef --for-good";
    assert_refused(twin.admin(delete).await, "does not act as the server");
    twin.admin("backup own").await?;
    twin.kill(&ONE).await?;
    fs::remove_dir_all(twin.path("data"))?;
    twin.admin("restore own").await?;
    twin.start(&ONE)?;
    twin.until("status", "is a rehearsal").await?;

    twin.admin("take-over").await?;
    twin.settle().await?;
    eventually("it asks", async || Ok(!is_held_back().await?)).await
}

#[tokio::test]
async fn a_server_that_returns_after_another_took_over_yields_even_if_that_is_down() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    site.admin("backup backup").await?;
    site.kill(&ONE).await?;
    let mut heir = twin_of(&site, &ONE).await?;
    heir.admin("restore --archive --take-over").await?;
    heir.start(&ONE)?;
    heir.settle().await?;
    heir.kill(&ONE).await?;

    site.start(&ONE)?;
    site.until("status", "another cluster has the archive").await?;
    site.kill(&ONE).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&ONE)?;
    site.until("status", "is a rehearsal").await?;
    heir.start(&ONE)?;
    heir.settle().await.map(drop)
}

#[tokio::test]
async fn the_archive_shows_a_return_to_a_snapshot_and_keeps_what_that_lost() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let ann = site.homeserver.register("ann").await?;
    let room = ann.create_room(json!({})).await?;
    ann.post("/keys/upload", json!({ "one_time_keys": { "curve25519:a": "key" } })).await?;
    site.stop("node-1").await?;
    copy_dir(&site.data("node-1"), &site.path("copy")).await?;
    // The folder whose copy has run since is as a snapshot would be.
    fs::rename(site.data("node-1"), site.path("snapshot"))?;
    fs::rename(site.path("copy"), site.data("node-1"))?;
    site.start(&ONE)?;
    ann.say(&room, "later").await?;
    site.settle().await?;
    archived(&site).await?;
    site.kill(&ONE).await?;
    fs::remove_dir_all(site.data("node-1"))?;
    fs::rename(site.path("snapshot"), site.data("node-1"))?;

    site.start(&ONE)?;
    let counts = ann.post("/keys/upload", json!({})).await?;
    assert_ne!(counts["one_time_key_counts"]["curve25519"], 1);
    site.until("status", "the archive has later history").await?;
    ann.say(&room, "astray").await?;
    restore(&mut site, &ONE, "").await?;
    let history = history(&ann, &room).await?;
    assert!(history.contains("later") && !history.contains("astray"));
    Ok(())
}
