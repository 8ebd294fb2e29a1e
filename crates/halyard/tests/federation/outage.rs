//! Transactions that arrive while some partitions have no majority.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_model::PartitionId;
use halyard_sim::{Dialect, Draft, Method, Topology, kill};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{FAY, Stage};

const PATIENCE: Duration = Duration::from_secs(60);

/// The names of the stores that hold each partition.
async fn placement(stage: &Stage) -> Result<Vec<Vec<String>>> {
    stage.server.settle().await?;
    let mut status = tokio::process::Command::new(env!("CARGO_BIN_EXE_halyard"));
    status.args(["admin", "--dir"]).arg(stage.server.data_dir()).args(["status", "--json"]);
    let status: Value = serde_json::from_slice(&status.output().await?.stdout)?;
    let groups = status["groups"].as_array().context("it lists the groups")?;
    let replicas = groups[1..].iter().filter_map(|group| group["replicas"].as_object());
    Ok(replicas.map(|replicas| replicas.keys().cloned().collect()).collect())
}

fn stores_of<'a>(placement: &'a [Vec<String>], owner: &str) -> &'a [String] {
    &placement[usize::from(PartitionId::of(owner, placement.len() as u16).0)]
}

fn new_keys(stage: &Stage) -> Value {
    let update = json!({ "user_id": FAY, "device_id": "NEW", "stream_id": 1, "prev_id": [] });
    let edu = json!({ "edu_type": "m.device_list_update", "content": update });
    json!({ "origin": stage.far.name(), "origin_server_ts": 1, "pdus": [], "edus": [edu] })
}

#[tokio::test]
async fn new_keys_are_taken_while_a_partition_without_their_user_is_down() -> Result<()> {
    // Stores form trios, and the three owners below may need three of them.
    let stage = Stage::start(Topology::Cluster { log: 1, store: 12, relay: 0, sync: 1 }).await?;
    let placement = placement(&stage).await?;
    let needed = [FAY, &stage.room, stage.far.name()].map(|owner| stores_of(&placement, owner));
    let spares = |stores: &&Vec<String>| {
        needed.iter().all(|kept| kept.iter().filter(|it| stores.contains(it)).count() < 2)
    };
    let doomed = placement.iter().find(spares).context("every partition is needed")?;
    for node in stage.server.nodes()?.iter().filter(|node| doomed.contains(&node.name)) {
        kill(Pid::from_raw(node.pid as i32), Signal::SIGSTOP)?;
    }
    let body = new_keys(&stage);
    timeout(PATIENCE, stage.far.request(Method::PUT, "/v1/send/keys", Some(&body))).await??.ok()?;
    Ok(())
}

#[tokio::test]
async fn new_keys_get_202_in_an_outage_and_are_announced_once_accepted() -> Result<()> {
    new_keys_in_an_outage(true).await
}

/// Synapse takes 202 for an acknowledgement.
#[tokio::test]
async fn they_are_announced_although_their_server_does_not_repeat_them() -> Result<()> {
    new_keys_in_an_outage(false).await
}

/// Synapse never repeats what got 202, so the spool is the only copy.
#[tokio::test]
async fn what_got_202_survives_a_crash_of_every_node() -> Result<()> {
    let mut stage = Stage::start(Topology::Cluster { log: 1, store: 6, relay: 0, sync: 1 }).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let tip = stage.alice.set_state(&stage.room, "m.room.encryption", "", encryption).await?;
    let said = stage.withheld(Draft::message(FAY, "spooled"), &tip).await?;
    let mut body = new_keys(&stage);
    body["pdus"] = json!([stage.json(&said).await?]);
    let mut syncer = stage.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;

    let stores = stores_of_room(&stage).await?;
    stores.iter().try_for_each(|pid| kill(*pid, Signal::SIGSTOP))?;
    assert_eq!(send_once(&stage, &body).await?, 202);
    stage.server.restart().await?;

    let arrived = async {
        let (mut has_message, mut has_keys) = (false, false);
        while !(has_message && has_keys) {
            let answer = syncer.poll(Duration::from_secs(1)).await?;
            has_message |= answer["rooms"].to_string().contains(&said);
            has_keys |= answer["device_lists"]["changed"] == json!([FAY]);
        }
        Ok(())
    };
    timeout(PATIENCE, arrived).await?
}

async fn stores_of_room(stage: &Stage) -> Result<Vec<Pid>> {
    let (nodes, placement) = (stage.server.nodes()?, placement(stage).await?);
    let stores = nodes.iter().filter(|it| stores_of(&placement, &stage.room).contains(&it.name));
    Ok(stores.map(|it| Pid::from_raw(it.pid as i32)).collect())
}

/// Returns the status.
async fn send_once(stage: &Stage, body: &Value) -> Result<u16> {
    let path = "/_matrix/federation/v1/send/keys";
    let signed = stage.far.authorization(&Method::PUT, path, Some(body))?;
    let url = format!("{}{path}", stage.server.homeserver.urls()[0].trim_end_matches('/'));
    let client = reqwest::Client::builder().no_proxy().build()?;
    let once = client.put(url).header("authorization", signed).body(body.to_string());
    Ok(timeout(PATIENCE, once.send()).await??.status().as_u16())
}

async fn new_keys_in_an_outage(is_repeated: bool) -> Result<()> {
    let stage = Stage::start(Topology::Cluster { log: 1, store: 6, relay: 0, sync: 1 }).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    stage.alice.set_state(&stage.room, "m.room.encryption", "", encryption).await?;
    let mut syncer = stage.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    let (stores, body) = (stores_of_room(&stage).await?, new_keys(&stage));
    let signal_all = |signal| stores.iter().try_for_each(|pid| kill(*pid, signal));

    signal_all(Signal::SIGSTOP)?;
    let stored = send_once(&stage, &body).await;
    signal_all(Signal::SIGCONT)?;
    assert_eq!(stored?, 202);

    if !is_repeated {
        let announced = async {
            while syncer.sync().await?["device_lists"]["changed"] != json!([FAY]) {}
            Ok(())
        };
        return timeout(PATIENCE, announced).await?;
    }
    stage.far.request(Method::PUT, "/v1/send/keys", Some(&body)).await?.ok()?;
    assert_eq!(syncer.sync().await?["device_lists"]["changed"], json!([FAY]));
    Ok(())
}
