//! Backing up, verifying and restoring, and what clients see afterwards.

use std::{cell::Cell, fs};

use anyhow::Result;
use futures::future::try_join_all;
use halyard_sim::{Device, Dialect, Method};
use serde_json::{Value, json};

use crate::{
    load::{Load, RESET},
    site::{LOGS, STORES, SYNCS, Site, assert_refused, halyard, output},
};

async fn restore_single_node(site: &mut Site) -> Result<()> {
    site.kill(&["node-1"]).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&["node-1"])
}

#[tokio::test]
async fn a_backup_under_load_is_one_moment_of_the_whole_cluster() -> Result<()> {
    let mut site = Site::full().await?;
    let ann = site.homeserver.register("ann").await?;
    let rooms = try_join_all((0..12).map(|_| ann.create_room(json!({})))).await?;
    let mut load = Load::new(&site.homeserver).await?;

    // One write after another, round and round the partitions.
    let (acknowledged, is_done) = (Cell::new(0), Cell::new(false));
    let write = async || {
        let number = acknowledged.get() + 1;
        ann.set_state(&rooms[number % rooms.len()], "count", "", json!({ "n": number })).await?;
        acknowledged.set(number);
        anyhow::Ok(())
    };
    for _ in &rooms {
        write().await?;
    }
    let before = acknowledged.get();
    let writing = async {
        while !is_done.get() {
            write().await?;
        }
        Ok(())
    };
    let backing_up = async { site.admin("backup backup").await.inspect(|_| is_done.set(true)) };
    let (_, report) = load.during(async { tokio::try_join!(writing, backing_up) }).await?;
    print!("{report}");
    let after = acknowledged.get();
    write().await?;

    site.kill(&[&LOGS[..], &STORES, &SYNCS].concat()).await?;
    assert_refused(site.admin("restore backup").await, "is not empty");
    fs::rename(site.path("data"), site.path("old"))?;
    // Onto a cluster of another shape, one machine at a time.
    site.replan(&["store-4"], &[]).await?;
    let keepers = [&LOGS[..], &STORES, &["store-4"]].concat();
    for node in &keepers {
        let mut restore = halyard();
        restore.args(["admin", "--config"]).arg(site.config(node));
        output(restore.arg("restore").arg(site.path("backup")), "").await?;
    }
    site.start(&[&keepers[..], &SYNCS].concat())?;
    site.settle().await?;

    let mut counts = Vec::new();
    for room in &rooms {
        let content = ann.get(&format!("/rooms/{room}/state/count/")).await?;
        counts.push(content["n"].as_u64().unwrap() as usize);
    }
    counts.sort();
    assert_eq!(counts, Vec::from_iter(counts[0]..counts[0] + rooms.len()));
    assert!((before..=after).contains(&counts[rooms.len() - 1]));
    load.take_reset().await?;

    // A disk from before the restore, started by mistake, is set aside.
    load.during(async {
        site.stop("store-1").await?;
        fs::remove_dir_all(site.data("store-1"))?;
        fs::rename(site.path("old/store-1"), site.data("store-1"))?;
        site.start(&["store-1"])?;
        assert!(!site.ended("store-1").await?.success());
        site.start(&["store-1"])?;
        site.settle().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn each_restore_of_one_backup_starts_an_epoch_of_its_own() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.admin("backup backup").await?;
    for _ in 0..2 {
        load.step().await?;
        restore_single_node(&mut site).await?;
        load.take_reset().await?;
        assert_eq!(load.said(), said);
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_that_0_5_0_left_with_redactions_to_repeat_is_whole() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    site.homeserver.register("ann").await?;
    site.kill(&["node-1"]).await?;
    fs::write(site.data("node-1").join("restoring"), r#"[["task","!room:halyard.test"]]"#)?;
    site.start(&["node-1"])?;
    site.homeserver.login("ann").await.map(drop)
}

async fn mail(from: &Device, to: &Device, text: &str) -> Result<()> {
    let messages = json!({ &to.user_id: { &to.device_id: { "text": text } } });
    from.put(&format!("/sendToDevice/m.test/{text}"), json!({ "messages": messages })).await?;
    Ok(())
}

fn mail_in(response: &Value) -> Vec<&str> {
    let events = response["to_device"]["events"].as_array().into_iter().flatten();
    events.filter_map(|event| event["content"]["text"].as_str()).collect()
}

#[tokio::test]
async fn a_cursor_from_before_a_restore_swallows_no_to_device_message() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    let bob = site.homeserver.register("bob").await?;
    let mut syncer = ann.syncer(Dialect::StateAfter, false);
    mail(&bob, &ann, "kept").await?;
    site.admin("backup backup").await?;
    mail(&bob, &ann, "second").await?;
    mail(&bob, &ann, "third").await?;
    assert_eq!(mail_in(&syncer.sync().await?), ["kept", "second", "third"]);

    restore_single_node(&mut site).await?;
    mail(&bob, &ann, "after").await?;
    // As if the first response were lost.
    assert_eq!(mail_in(&syncer.clone().sync().await?), ["kept", "after"]);
    assert_eq!(mail_in(&syncer.sync().await?), ["kept", "after"]);
    mail(&bob, &ann, "later").await?;
    assert_eq!(mail_in(&syncer.sync().await?), ["later"]);
    Ok(())
}

/// Otherwise Ann would go on encrypting for the devices that she has cached.
#[tokio::test]
async fn a_reset_makes_a_client_fetch_the_keys_that_changed_while_it_was_away() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    let bob = site.homeserver.register("bob").await?;
    let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let state = json!([{ "type": "m.room.encryption", "content": content }]);
    let room = ann.create_room(json!({ "preset": "public_chat", "initial_state": state })).await?;
    bob.join(&room).await?;
    let mut syncer = ann.syncer(Dialect::Classic, true);
    syncer.sync().await?;

    let phone = site.homeserver.login("bob").await?;
    let keys = json!({
        "user_id": phone.user_id,
        "device_id": phone.device_id,
        "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
        "keys": { format!("ed25519:{}", phone.device_id): "public" },
        "signatures": {},
    });
    phone.post("/keys/upload", json!({ "device_keys": keys })).await?;
    site.admin("backup backup").await?;
    restore_single_node(&mut site).await?;

    let response = syncer.sync().await?;
    assert_eq!(response[RESET], true);
    assert_eq!(response["rooms"]["join"][&room]["timeline"]["limited"], true);
    assert!(response["device_lists"]["changed"].as_array().unwrap().contains(&json!(bob.user_id)));
    let found = ann.post("/keys/query", json!({ "device_keys": { &bob.user_id: [] } })).await?;
    assert_eq!(found["device_keys"][&bob.user_id][&phone.device_id]["keys"], keys["keys"]);
    Ok(())
}

#[tokio::test]
async fn a_backup_that_is_damaged_foreign_or_of_an_unknown_version_is_refused() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    site.admin("backup backup").await?;
    assert_refused(site.admin("backup backup").await, "is not empty");
    assert!(site.admin("verify backup").await?.contains("is intact"));
    site.kill(&["node-1"]).await?;
    fs::remove_dir_all(site.path("data"))?;

    let edits = [
        ("partition-2.rows", "rows 1", "rows 2", "partition-2.rows is damaged"),
        ("manifest.json", "\"position\": ", "\"position\": 7", "manifest.json is damaged"),
        ("manifest.json", "\"version\": 8", "\"version\": 1", "has format version 1"),
    ];
    for (file, from, to, complaint) in edits {
        let path = site.path("backup").join(file);
        let whole = fs::read(&path)?;
        fs::write(&path, String::from_utf8_lossy(&whole).replacen(from, to, 1))?;
        assert_refused(site.admin("verify backup").await, complaint);
        assert_refused(site.admin("restore backup").await, complaint);
        fs::write(&path, whole)?;
    }

    let other = Site::planned(&["node-1"]).await?;
    fs::rename(site.path("backup"), other.path("backup"))?;
    assert_refused(other.admin("restore backup").await, "is not the secret");
    Ok(())
}

#[tokio::test]
async fn a_restore_gives_out_no_key_twice_and_has_the_device_upload_new_ones() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    let mut syncer = ann.syncer(Dialect::StateAfter, false);
    let (user, device) = (&ann.user_id, &ann.device_id);
    let claim = async || {
        let wanted = json!({ "one_time_keys": { user: { device: "curve25519" } } });
        anyhow::Ok(ann.post("/keys/claim", wanted).await?["one_time_keys"][user][device].clone())
    };
    let first = json!({
        "one_time_keys": { "curve25519:a": "first", "curve25519:b": "second" },
        "fallback_keys": { "curve25519:z": "fallback" },
    });
    ann.post("/keys/upload", first.clone()).await?;
    syncer.sync().await?;
    site.admin("backup backup").await?;
    assert_eq!(claim().await?, json!({ "curve25519:a": "first" }));

    restore_single_node(&mut site).await?;
    assert_eq!(syncer.sync().await?["device_one_time_keys_count"]["curve25519"], 0);
    // As if it had never heard the answer.
    ann.post("/keys/upload", first).await?;
    assert_eq!(claim().await?, json!({ "curve25519:z": "fallback" }));
    ann.post("/keys/upload", json!({ "one_time_keys": { "curve25519:a": "new" } })).await?;
    assert_eq!(claim().await?, json!({ "curve25519:a": "new" }));
    Ok(())
}

/// The rows of a large commit are stored in another form.
#[tokio::test]
async fn keys_that_came_in_one_large_upload_are_dropped_by_a_restore_too() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    let upload = async |count| {
        let keys = (0..count).map(|nth| (format!("curve25519:{nth}"), "k".repeat(2000)));
        let body = json!({ "one_time_keys": Value::from_iter(keys) });
        anyhow::Ok(
            ann.post("/keys/upload", body).await?["one_time_key_counts"]["curve25519"].take(),
        )
    };
    assert_eq!([upload(1).await?, upload(200).await?], [1, 200]);
    site.admin("backup backup").await?;

    restore_single_node(&mut site).await?;
    assert_eq!(ann.get("/sync").await?["device_one_time_keys_count"]["curve25519"], 0);
    assert_eq!(upload(201).await?, 1);
    Ok(())
}

/// Renaming stands in for mounting.
#[tokio::test]
async fn a_restored_node_takes_no_empty_mount_point_for_the_folder_of_its_files() -> Result<()> {
    const UPLOAD: &str = "/_matrix/media/v3/upload";
    let mut site = Site::planned(&["node-1"]).await?;
    let (folder, away) = (site.path("files"), site.path("away"));
    let mut config: toml::Table = fs::read_to_string(site.config("node-1"))?.parse()?;
    let media = toml::Table::from_iter([("folder".into(), folder.to_str().unwrap().into())]);
    config.insert("media".into(), media.into());
    fs::write(site.config("node-1"), config.to_string())?;
    site.start(&["node-1"])?;
    site.settle().await?;
    let (ann, file) = (site.homeserver.register("ann").await?, json!({ "a": "file" }));

    // With no file stored yet, there is none to miss.
    site.admin("backup backup").await?;
    fs::remove_dir_all(&folder)?;
    restore_single_node(&mut site).await?;
    let address = ann.post(UPLOAD, file.clone()).await?["content_uri"].take();
    let download = address.as_str().unwrap().replace("mxc:/", "/_matrix/client/v1/media/download");

    fs::remove_dir_all(site.path("backup"))?;
    site.settle().await?;
    site.admin("backup backup").await?;
    fs::rename(&folder, &away)?;
    fs::create_dir(&folder)?;
    restore_single_node(&mut site).await?;
    site.settle().await?;
    assert_eq!(ann.request_once(Method::GET, &download, None).await?.status, 503);
    assert_eq!(ann.request_once(Method::POST, UPLOAD, Some(&file)).await?.status, 503);

    fs::rename(&away, &folder)?;
    assert_eq!(ann.get(&download).await?, file);
    ann.post(UPLOAD, file).await.map(drop)
}
