//! Upgrades whose worker dies halfway, or whose room never stops changing.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use super::*;

fn halyard_with(folder: &Path, failpoints: &str) -> Result<PathBuf> {
    let (executable, halyard) = (folder.join("hanging"), env!("CARGO_BIN_EXE_halyard"));
    let script = format!("#!/bin/sh\nexec env 'FAILPOINTS={failpoints}' '{halyard}' \"$@\"\n");
    fs::write(&executable, script)?;
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755))?;
    Ok(executable)
}

/// Starts an upgrade that hangs at `failpoint`, and restarts the server once `is_there` holds.
async fn cut_short(
    failpoint: &str,
    is_there: impl AsyncFn(&Device, &str) -> Result<bool>,
) -> Result<(Stage, String)> {
    let dir = tempfile::tempdir()?;
    let executable = halyard_with(dir.path(), &format!("{failpoint}1*sleep(600000)"))?;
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
    halyard_with(dir.path(), "")?;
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

/// Each round of the upgrade reads slowly, while a moderator bans and changes the levels without a pause.
/// Ann's own changes would be later writes to the same thing, and so refuse her upgrade.
async fn upgrade_a_restless_room(version: &str, crashes: bool) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let hang = if crashes { ";Query.ReadChanges=sleep(600000)" } else { "" };
    let executable = halyard_with(dir.path(), &format!("Query.ReadBans=sleep(500){hang}"))?;
    let mut stage = Stage::launch(Launch::new(&executable, Topology::Serve)).await?;
    let (ann, old) = (&stage.ann.clone(), &stage.room().await?);
    let path = |room: &str, kind: &str| format!("/rooms/{room}/state/m.room.{kind}");
    let moderator = &stage.server.homeserver.register("moderator").await?;
    moderator.join(old).await?;
    ann.put(&path(old, "power_levels"), json!({ "users": { &moderator.user_id: 100 } })).await?;
    let moderating = async {
        for number in 0.. {
            if ann.get(&path(old, "tombstone")).await.is_ok() {
                break;
            }
            moderator.moderate(old, "ban", &format!("@u{number}:far.test")).await?;
            let users = json!({ &moderator.user_id: 100, "@fay:far.test": number % 100 });
            moderator.put(&path(old, "power_levels"), json!({ "users": users })).await?;
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
        anyhow::Ok(())
    };
    let (upgrade, to) = (format!("/rooms/{old}/upgrade"), json!({ "new_version": version }));
    let upgrading = ann.request_once(Method::POST, &upgrade, Some(&to));
    if crashes {
        tokio::select! {
            replaced = moderating => replaced?,
            reply = upgrading => panic!("it ended with {}", outcome(&reply?)),
        }
        stage.server.kill_all();
        halyard_with(dir.path(), "")?;
        stage.server.restart().await?;
    } else {
        assert_eq!(outcome(&futures::try_join!(upgrading, moderating)?.0), "200");
    }

    let new = ann.get(&path(old, "tombstone")).await?["replacement_room"].take();
    let new = new.as_str().unwrap();
    let is_open = async || Ok(ann.get(&path(new, "join_rules")).await?["join_rule"] == "public");
    assert!(crashes || is_open().await?);
    eventually("the new room is open", is_open).await?;
    let page = ann.get(&format!("/rooms/{old}/messages?dir=f&limit=1000")).await?;
    let timeline = page["chunk"].as_array().into_iter().flatten();
    let before = Vec::from_iter(timeline.take_while(|it| it["type"] != "m.room.tombstone"));
    let carried = ann.state(new).await?;
    let levels = before.iter().rfind(|it| it["type"] == "m.room.power_levels").unwrap();
    let level = |levels: &Value| levels["users"]["@fay:far.test"].as_u64();
    assert_eq!(level(&ann.get(&path(new, "power_levels")).await?), level(&levels["content"]));
    for event in before.iter().filter(|it| it["content"]["membership"] == "ban") {
        let is_copy = |it: &Value| ["state_key", "content"].iter().all(|key| it[key] == event[key]);
        assert!(carried.iter().any(is_copy), "{event}");
    }
    let history = ann.get(&format!("/rooms/{new}/messages?dir=b&limit=1000")).await?;
    assert!(history.to_string().contains("org.halyard.upgrading"), "the moderators paused");
    assert_eq!(joined(ann).await?.len(), 2);
    stage.bob.join(new).await.map(drop)
}

#[tokio::test]
async fn a_room_is_upgraded_while_its_moderators_work() -> Result<()> {
    upgrade_a_restless_room("12", false).await?;
    upgrade_a_restless_room("11", false).await
}

#[tokio::test]
async fn a_room_that_a_crash_leaves_barred_is_completed_and_opened() -> Result<()> {
    upgrade_a_restless_room("11", true).await
}
