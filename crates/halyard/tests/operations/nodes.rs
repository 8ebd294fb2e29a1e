//! Adding, draining, replacing and restarting nodes, while users notice nothing.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use halyard_model::PartitionId;
use halyard_sim::{Device, Launch, Method, Remotes, Topology, free_address};
use serde_json::{Value, json};

use crate::{
    load::Load,
    site::{
        HALYARD, LOGS, PATIENCE, STORES, SYNCS, Site, assert_refused, eventually, halyard, node,
        output,
    },
};

#[tokio::test]
async fn added_nodes_take_their_share_and_drained_ones_can_be_removed() -> Result<()> {
    let mut site = Site::full().await?;
    let mut load = Load::new(&site.homeserver).await?;
    load.during(async {
        site.replan(&["log-4", "store-4", "sync-3"], &[]).await?;
        assert_refused(site.admin("status --wait 1").await, "store-4 has not joined");
        site.start(&["log-4", "store-4", "sync-3"])?;
        site.until("status", ", store-4").await?;

        assert_refused(site.admin("drain store-9").await, "no node is named store-9");
        assert_refused(site.admin("remove store-1").await, "still holds");
        site.admin("drain store-2").await?;
        site.admin("undrain store-2").await?;
        for old in ["log-1", "store-1", "sync-1"] {
            site.admin(&format!("drain {old}")).await?;
            assert_eq!(node(&site.settle().await?, old).unwrap()["state"], "drained");
            assert_refused(site.admin(&format!("remove {old}")).await, "stop it");
            site.stop(old).await?;
            site.until(&format!("remove {old}"), "no longer").await?;
            site.replan(&[], &[old]).await?;
        }
        let status = site.settle().await?;
        assert_eq!(node(&status, "store-1"), None);
        assert_eq!(node(&status, "store-4").unwrap()["replicas"], 4);
        assert_eq!(node(&status, "log-4").unwrap()["replicas"], 1);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn nodes_that_are_gone_for_good_are_rebuilt_on_new_ones() -> Result<()> {
    let mut site = Site::full().await?;
    let mut load = Load::new(&site.homeserver).await?;
    load.during(async {
        site.kill(&["log-1", "store-1"]).await?;
        site.until("status", "store-1 is down").await?;
        assert_refused(site.admin("force-recovery --accept-lost-writes").await, "nothing to force");

        site.replan(&["log-4", "store-4"], &["log-1", "store-1"]).await?;
        site.start(&["log-4", "store-4"])?;
        site.until("remove log-1", "no longer").await?;
        site.until("remove store-1", "no longer").await?;
        site.settle().await?;
        // Only with the new copies do the groups still have a majority.
        site.kill(&["log-2", "store-2"]).await
    })
    .await
}

#[tokio::test]
async fn a_node_whose_disk_was_replaced_comes_back_under_its_own_name() -> Result<()> {
    let mut site = Site::full().await?;
    let mut load = Load::new(&site.homeserver).await?;
    load.during(async {
        for name in ["log-1", "store-1"] {
            site.kill(&[name]).await?;
            fs::remove_dir_all(site.data(name))?;
            site.start(&[name])?;
            site.settle().await?;
        }
        site.kill(&["log-2", "store-2"]).await
    })
    .await
}

#[tokio::test]
async fn a_rolling_restart_loses_no_write_and_resets_no_client() -> Result<()> {
    let mut site = Site::full().await?;
    let mut load = Load::new(&site.homeserver).await?;
    load.during(async {
        for name in [&LOGS[..], &STORES, &SYNCS].concat() {
            site.stop(name).await?;
            site.start(&[name])?;
            site.settle().await?;
            assert!(site.is_healthy(name).await?);
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_node_answers_its_parked_polls_before_it_stops() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    let token = ann.get("/sync").await?["next_batch"].take();
    let path = format!("/sync?timeout=600000&since={}", token.as_str().unwrap());
    let stop = async {
        let deadline = Instant::now() + PATIENCE;
        while !site.metrics("node-1").await?.contains("halyard_sync_parked_polls 1\n") {
            ensure!(Instant::now() < deadline, "the poll was never parked");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        site.stop("node-1").await
    };
    let (reply, ()) = tokio::try_join!(ann.request_once(Method::GET, &path, None), stop)?;
    assert!(reply.ok()?["next_batch"].is_string());
    Ok(())
}

#[tokio::test]
async fn a_single_process_grows_into_a_cluster_with_its_data_and_tokens() -> Result<()> {
    let (dir, listen) = (tempfile::tempdir()?, Some(free_address()?));
    let remotes = Remotes::start(&[] as &[&str]).await?;
    let start = |topology| {
        let data_dir = Some(dir.path().into());
        Launch { data_dir, listen, ..Launch::new(HALYARD, topology) }.start_serving(&remotes)
    };
    let admin = async |command: &str| {
        output(halyard().arg("admin").args(command.split(' ')).arg("--dir").arg(dir.path()), "")
            .await
    };
    let single = start(Topology::Serve).await?;
    let mut load = Load::new(&single.homeserver).await?;
    single.terminate().await?;

    let grown = load.during(async {
        let cluster = start(Topology::Cluster { log: 4, store: 4, relay: 0, sync: 2 }).await?;
        admin("status --wait 180").await?;
        // With nothing left on the first node, whatever the users see has been copied.
        admin("drain node-1").await?;
        Ok((cluster, serde_json::from_str::<Value>(&admin("status --json --wait 180").await?)?))
    });
    let (cluster, status) = grown.await?;
    cluster.terminate().await?;
    assert_eq!(node(&status, "node-1").unwrap()["replicas"], 0);
    Ok(())
}

/// With more than four relays, no node turns to the log by itself.
#[tokio::test]
async fn a_cluster_that_has_lost_all_its_relays_goes_on_with_a_new_one_or_with_none() -> Result<()>
{
    let relays = ["relay-1", "relay-2", "relay-3", "relay-4", "relay-5"];
    let mut site = Site::of(&[&LOGS[..], &STORES, &SYNCS, &relays].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    load.during(async {
        site.kill(&relays).await?;
        site.replan(&["relay-6"], &[]).await?;
        site.start(&["relay-6"])?;
        site.until("status", "\nrelay-6 ").await
    })
    .await?;
    load.during(async {
        site.kill(&["relay-6"]).await?;
        for relay in relays.iter().chain(&["relay-6"]) {
            site.until(&format!("remove {relay}"), "no longer").await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_status_names_a_sync_node_that_runs_and_cannot_serve() -> Result<()> {
    let mut site = Site::planned(&["log-1", "store-1", "sync-1"]).await?;
    site.start(&["log-1", "store-1"])?;
    site.until("status", "no sync node has joined").await?;
    site.start(&["sync-1"])?;
    site.settle().await?;
    site.kill(&["store-1", "sync-1"]).await?;
    site.start(&["sync-1"])?;
    site.until("status", "sync-1 cannot serve").await?;
    site.start(&["store-1"])?;
    site.settle().await?;
    site.homeserver.register("ann").await.map(drop)
}

/// Two of four stores are dead. Ann's account has its majority, and one of her rooms has not.
async fn ann_with_a_room_that_is_down() -> Result<(Site, Device)> {
    let stores = ["store-1", "store-2", "store-3", "store-4"];
    let mut site = Site::of(&[&["log-1", "sync-1"][..], &stores].concat()).await?;
    let ann = site.homeserver.register("ann").await?;
    let status = site.settle().await?;
    let partitions = &status["groups"].as_array().expect("it lists the groups")[1..];
    let holds = |store: &str, owner: &str| {
        let partition = PartitionId::of(owner, partitions.len() as u16);
        partitions[usize::from(partition.0)]["replicas"].get(store).is_some()
    };
    let (holders, others): (Vec<_>, Vec<_>) =
        stores.into_iter().partition(|store| holds(store, &ann.user_id));
    let victims = [holders[0], others[0]];
    loop {
        let room = ann.create_room(json!({})).await?;
        if victims.iter().all(|store| holds(store, &room)) {
            break;
        }
    }
    site.settle().await?;
    site.kill(&victims).await?;
    eventually("the worker knows", async || {
        let metrics = site.metrics("sync-1").await?;
        let mut counts = metrics
            .lines()
            .filter_map(|it| it.strip_prefix("halyard_partitions_without_majority "));
        Ok(counts.any(|count| count != "0"))
    })
    .await?;
    Ok((site, ann))
}

#[tokio::test]
async fn a_keyword_that_waits_for_a_room_is_not_confirmed_and_holds_up_no_logout() -> Result<()> {
    let (_site, ann) = ann_with_a_room_that_is_down().await?;
    let rule = json!({ "pattern": "cake", "actions": ["notify"] });
    let mut statuses = Vec::new();
    for (method, path) in [
        (Method::PUT, "/pushrules/global/content/cake"),
        (Method::PUT, "/pushrules/global/content/cake"),
        (Method::POST, "/logout"),
    ] {
        statuses.push(ann.request_once(method, path, Some(&rule)).await?.status);
    }
    assert_eq!(statuses, [503, 503, 200]);
    Ok(())
}

#[tokio::test]
async fn a_new_room_avoids_the_partitions_that_are_down() -> Result<()> {
    let (_site, ann) = ann_with_a_room_that_is_down().await?;
    for _ in 0..20 {
        let reply = ann.request(Method::POST, "/createRoom", Some(&json!({}))).await?;
        assert_eq!(reply.status, 200, "{}", reply.body);
    }
    Ok(())
}
