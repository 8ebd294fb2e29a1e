//! Upgrades whose worker dies halfway.

use std::{fs, os::unix::fs::PermissionsExt};

use super::*;

/// Starts an upgrade that hangs at `failpoint`, and restarts the server once `is_there` holds.
async fn cut_short(
    failpoint: &str,
    is_there: impl AsyncFn(&Device, &str) -> Result<bool>,
) -> Result<(Stage, String)> {
    let dir = tempfile::tempdir()?;
    let (executable, halyard) = (dir.path().join("hanging"), env!("CARGO_BIN_EXE_halyard"));
    let script = |setting| format!("#!/bin/sh\nexec env {setting} '{halyard}' \"$@\"\n");
    fs::write(&executable, script(format!("'FAILPOINTS={failpoint}1*sleep(600000)'")))?;
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755))?;
    let mut stage = Stage::launch(Launch::new(&executable, Topology::Serve)).await?;
    // With so many, the new room is set up on a thread of its own, at the second try.
    let child = |nth| json!({ "type": "m.space.child", "state_key": format!("!{nth}:a"), "content": { "via": ["a"] } });
    let state = Value::from_iter((0..20).map(child));
    let old =
        stage.ann.create_room(json!({ "room_alias_name": "deck", "initial_state": state })).await?;

    let (ann, path) = (stage.ann.clone(), format!("/rooms/{old}/upgrade"));
    let upgrade = tokio::spawn(async move {
        ann.request_once(Method::POST, &path, Some(&json!({ "new_version": "12" }))).await
    });
    eventually("the upgrade hangs", async || is_there(&stage.ann, &old).await).await?;
    stage.server.kill_all();
    upgrade.abort();
    fs::write(&executable, script(String::new()))?;
    stage.server.restart().await?;
    Ok((stage, old))
}

async fn joined(device: &Device) -> Result<Vec<String>> {
    Ok(serde_json::from_value(device.get("/joined_rooms").await?["joined_rooms"].take())?)
}

#[tokio::test]
async fn its_maker_leaves_a_room_that_nothing_points_to() -> Result<()> {
    let is_made = async |ann: &Device, _: &str| Ok(joined(ann).await?.len() == 2);
    let (stage, old) = cut_short("Command.SendEvents=1*off->", is_made).await?;
    eventually("she has left", async || Ok(joined(&stage.ann).await? == [&*old])).await?;
    let again = json!({ "new_version": "12" });
    stage.ann.post(&format!("/rooms/{old}/upgrade"), again).await.map(drop)
}

#[tokio::test]
async fn the_addresses_follow_the_tombstone() -> Result<()> {
    let path = |old: &str| format!("/rooms/{old}/state/m.room.tombstone");
    let is_closed = async |ann: &Device, old: &str| {
        Ok(attempt(ann, Method::GET, &path(old), Value::Null).await? == "200")
    };
    let (stage, old) = cut_short("Query.ListAliases=", is_closed).await?;
    let new = stage.ann.get(&path(&old)).await?["replacement_room"].take();
    let addressed = async || stage.ann.get("/directory/room/%23deck:halyard.test").await;
    eventually("the alias has moved", async || Ok(addressed().await?["room_id"] == new)).await?;
    assert_eq!(joined(&stage.ann).await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn its_maker_stays_in_a_room_that_a_tombstone_has_once_named() -> Result<()> {
    let is_reopened = async |ann: &Device, old: &str| {
        let path = format!("/rooms/{old}/state/m.room.tombstone");
        let is_closed = attempt(ann, Method::GET, &path, Value::Null).await? == "200";
        Ok(is_closed && ann.put(&path, json!({})).await.is_ok())
    };
    let (stage, _) = cut_short("Query.ListAliases=", is_reopened).await?;
    // A job that leaves all as it is gives no sign of having run.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(joined(&stage.ann).await?.len(), 2);
    Ok(())
}
