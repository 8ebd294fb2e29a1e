//! Transactions that arrive while some partitions have no majority.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Dialect, Topology};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tokio::time::timeout;

use crate::{FAY, Stage};

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn new_keys_are_taken_in_during_an_outage_and_announced_after_it() -> Result<()> {
    let stage = Stage::start(Topology::Cluster { log: 1, store: 6, relay: 0, sync: 1 }).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    stage.alice.set_state(&stage.room, "m.room.encryption", "", encryption).await?;
    let mut syncer = stage.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    let nodes = stage.server.nodes()?;
    let stores = nodes.iter().filter(|node| node.roles == ["store"]).take(3);
    let signal_all =
        |signal| stores.clone().try_for_each(|it| kill(Pid::from_raw(it.pid as i32), signal));

    signal_all(Signal::SIGSTOP)?;
    let update = json!({ "user_id": FAY, "device_id": "NEW", "stream_id": 1, "prev_id": [] });
    let edu = json!({ "edu_type": "m.device_list_update", "content": update });
    let taken = timeout(PATIENCE, stage.far.transaction(Vec::new(), vec![edu])).await;
    signal_all(Signal::SIGCONT)?;
    taken??;
    let announced = async {
        while syncer.poll(PATIENCE).await?["device_lists"]["changed"] != json!([FAY]) {}
        Ok(())
    };
    timeout(PATIENCE, announced).await?
}
