use futures::future::try_join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::*;

pub fn signal(node: &halyard_sim::Node, signal: Signal) -> Result<()> {
    Ok(kill(Pid::from_raw(node.pid.try_into()?), signal)?)
}

#[tokio::test]
async fn the_very_next_sync_of_a_room_mate_lists_each_change_of_keys() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    stage.room().await?;
    let mut last = sync(ann, &Value::Null).await?;
    for _ in 0..5 {
        let device = stage.server.homeserver.login("bob").await?;
        let keys = upload_identity(&device).await?;
        last = sync(ann, &last).await?;
        assert_eq!(last["device_lists"]["changed"], json!([bob.user_id]));
        let found = ann.post("/keys/query", json!({ "device_keys": { &bob.user_id: [] } })).await?;
        assert_eq!(found["device_keys"][&bob.user_id], json!({ &device.device_id: keys }));

        device.post("/logout", json!({})).await?;
        last = sync(ann, &last).await?;
        assert_eq!(last["device_lists"]["changed"], json!([bob.user_id]));
    }
    Ok(())
}

#[tokio::test]
async fn no_one_time_key_goes_out_twice_while_a_store_node_dies() -> Result<()> {
    const CLAIMERS: usize = 8;
    const CLAIMS_EACH: usize = 40;
    // The leader of Bob's partition is one of the three, so each dies in one of the runs.
    for victim in 0..3 {
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::CLUSTER);
        launch.flags.push("--no-restart".into());
        let stage = Stage::launch(launch).await?;
        let (ann, bob) = (&stage.ann, &stage.bob);
        let keys: Value = (0..1000).map(|n| (format!("{OLM}:{n}"), format!("key {n}"))).collect();
        bob.post("/keys/upload", json!({ "one_time_keys": keys })).await?;
        let mut stores = stage.server.nodes()?;
        stores.retain(|node| node.roles.iter().any(|role| role == "store"));

        let claim_many = async |claimer: usize| -> Result<Vec<String>> {
            let mut claimed = Vec::new();
            for turn in 0..CLAIMS_EACH {
                if (claimer, turn) == (0, CLAIMS_EACH / 2) {
                    signal(&stores[victim], Signal::SIGKILL)?;
                }
                let answer = ann.via(claimer % 2).post("/keys/claim", claim_on(bob)).await?;
                claimed.push(answer["one_time_keys"][&bob.user_id][&bob.device_id].to_string());
            }
            Ok(claimed)
        };
        let mut claimed = try_join_all((0..CLAIMERS).map(claim_many)).await?.concat();
        claimed.sort();
        claimed.dedup();
        claimed.retain(|key| key.contains("key"));
        assert_eq!(claimed.len(), CLAIMERS * CLAIMS_EACH);
        let left = sync(bob, &Value::Null).await?["device_one_time_keys_count"][OLM].as_u64();
        assert!(left.is_some_and(|left| left as usize <= 1000 - claimed.len()), "{left:?}");
    }
    Ok(())
}
