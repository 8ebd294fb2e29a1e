//! Transactions that arrive while some partitions have no majority.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Dialect, Method, Topology};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tokio::time::timeout;

use crate::{FAY, Stage};

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn new_keys_get_503_in_an_outage_and_are_announced_once_accepted() -> Result<()> {
    let stage = Stage::start(Topology::Cluster { log: 1, store: 6, relay: 0, sync: 1 }).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    stage.alice.set_state(&stage.room, "m.room.encryption", "", encryption).await?;
    let mut syncer = stage.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    let nodes = stage.server.nodes()?;
    let stores = nodes.iter().filter(|node| node.roles == ["store"]).take(3);
    let signal_all =
        |signal| stores.clone().try_for_each(|it| kill(Pid::from_raw(it.pid as i32), signal));

    let update = json!({ "user_id": FAY, "device_id": "NEW", "stream_id": 1, "prev_id": [] });
    let edu = json!({ "edu_type": "m.device_list_update", "content": update });
    let body =
        json!({ "origin": stage.far.name(), "origin_server_ts": 1, "pdus": [], "edus": [edu] });
    let path = "/_matrix/federation/v1/send/keys";
    let signed = stage.far.authorization(&Method::PUT, path, Some(&body))?;
    let url = format!("{}{path}", stage.server.homeserver.urls()[0].trim_end_matches('/'));
    let client = reqwest::Client::builder().no_proxy().build()?;
    let once = client.put(url).header("authorization", signed).body(body.to_string());

    signal_all(Signal::SIGSTOP)?;
    let refused = timeout(PATIENCE, once.send()).await;
    signal_all(Signal::SIGCONT)?;
    assert_eq!(refused??.status(), 503);

    stage.far.request(Method::PUT, "/v1/send/keys", Some(&body)).await?.ok()?;
    assert_eq!(syncer.sync().await?["device_lists"]["changed"], json!([FAY]));
    Ok(())
}
