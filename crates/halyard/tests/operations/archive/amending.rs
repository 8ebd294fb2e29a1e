//! A restore lets nobody back in whom the archive knows to have been put out, and frees no name.

use std::fs;

use anyhow::Result;
use halyard_sim::Device;
use reqwest::Method;
use serde_json::json;

use super::{ONE, archived, archiving, destroy};
use crate::site::{Site, assert_refused, eventually};

const FORCE: &str = "force-recovery --accept-lost-writes";

async fn restore(site: &mut Site, nodes: &[&str], what: &str) -> Result<()> {
    destroy(site, nodes).await?;
    site.admin(&format!("restore {what}")).await?;
    site.start(nodes)?;
    site.settle().await.map(drop)
}

async fn is_in(device: &Device) -> Result<bool> {
    Ok(device.request(Method::GET, "/account/whoami", None).await?.status == 200)
}

async fn opens(site: &Site, user: &str, password: &str) -> Result<bool> {
    let identifier = json!({"type": "m.id.user", "user": user});
    let body = json!({"type": "m.login.password", "identifier": identifier, "password": password});
    Ok(site.homeserver.request(Method::POST, "/_matrix/client/v3/login", Some(&body)).await?.status
        == 200)
}

#[tokio::test]
async fn later_logouts_and_takedowns_hold_on_every_replica_across_a_split() -> Result<()> {
    let nodes = ["node-1", "node-2", "node-3"];
    let mut site = archiving(&nodes).await?;
    let server = &site.homeserver;
    let (ann, mal) = (server.register("ann").await?, server.register("mal").await?);
    let (phone, gone) = (server.login("ann").await?, server.register("gone").await?);
    let stolen = server.register("bob").await?;
    let public = || ann.create_room(json!({"preset": "public_chat"}));
    let (hall, den) = (public().await?, public().await?);
    for room in [&hall, &den] {
        gone.join(room).await?;
        mal.join(room).await?;
        mal.say(room, "unwanted").await?;
    }
    let bridge = json!({"id": "relay", "as_token": "a", "hs_token": "h", "url": null,
        "sender_localpart": "relay", "namespaces": {}});
    fs::write(site.path("relay.yaml"), bridge.to_string())?;
    site.admin("bridges add relay.yaml").await?;
    site.admin("accounts make-admin mal").await?;
    let token = site.admin("accounts registration-token").await?;
    let moment = archived(&site).await?;

    site.admin("split --to 8").await?;
    site.settle().await?;
    phone.post("/logout", json!({})).await?;
    server.register("late").await?;
    site.admin_with_input("accounts reset-password bob", "a new password\n").await?;
    for command in [
        &format!("redact mal --room {hall} --for-good"),
        &format!("rooms purge {den} --for-good"),
        &format!("accounts revoke-token {}", token.trim()),
        "accounts unmake-admin mal",
        "accounts suspend mal",
        "accounts lock mal",
        "accounts deactivate gone --erase --for-good",
        "servers deny bad.test",
        "bridges remove relay",
    ] {
        site.admin(command).await?;
    }
    let lists = async |site: &Site| {
        let mut lines = Vec::new();
        for it in ["accounts list", "accounts registration-tokens", "servers list", "bridges list"]
        {
            let list = site.admin(it).await?;
            lines.extend(list.lines().filter(|it| !it.starts_with("@late")).map(String::from));
        }
        lines.sort();
        anyhow::Ok(lines)
    };
    let latest = lists(&site).await?;
    archived(&site).await?;

    restore(&mut site, &nodes, &format!("--archive --at {moment}")).await?;
    assert_eq!(
        [is_in(&ann).await?, is_in(&phone).await?, is_in(&stolen).await?],
        [true, false, false]
    );
    assert_eq!(lists(&site).await?, latest);
    assert!(
        site.homeserver.login("bob").await.is_err()
            && opens(&site, "bob", "a new password").await?
    );
    assert!(site.homeserver.login("late").await?.join(&den).await.is_err());
    let is_carried_out = async || {
        let history = ann.get(&format!("/rooms/{hall}/messages?dir=b")).await?.to_string();
        let members = ann.get(&format!("/rooms/{hall}/joined_members")).await?.to_string();
        let purged =
            ann.request(Method::GET, &format!("/rooms/{den}/messages?dir=b"), None).await?;
        Ok(!(history + &purged.body.to_string()).contains("unwanted")
            && !members.contains("@gone")
            && ann.get("/joined_rooms").await?["joined_rooms"] == json!([hall]))
    };
    eventually("the takedowns are carried out again", is_carried_out).await?;
    site.admin("reopen-names").await?;
    assert_refused(
        site.admin_with_input("accounts create late", "a stranger's\n").await,
        "is taken",
    );
    Ok(())
}

#[tokio::test]
async fn a_backup_is_amended_by_what_was_done_later_and_not_by_what_was_lost() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let mut site = archiving(&nodes).await?;
    let ann = site.homeserver.register("ann").await?;
    site.homeserver
        .register("bob")
        .await?
        .put("/profile/@bob:halyard.test/displayname", json!({"displayname": "B"}))
        .await?;
    site.homeserver.login("bob").await?;
    site.homeserver.register("cy").await?;
    site.stop("store-1").await?;
    crate::site::copy_dir(&site.data("store-1"), &site.path("old")).await?;
    site.start(&["store-1"])?;
    site.settle().await?;
    site.admin_with_input("accounts reset-password bob", "a new password\n").await?;
    let phone = site.homeserver.login("ann").await?;
    let tablet = site.homeserver.login("cy").await?;
    site.admin("backup backup").await?;
    archived(&site).await?;

    site.kill(&["store-1"]).await?;
    fs::remove_dir_all(site.data("store-1"))?;
    fs::rename(site.path("old"), site.data("store-1"))?;
    site.start(&["store-1"])?;
    site.until("status", "history is lost").await?;
    site.until(FORCE, "new epoch").await?;
    site.settle().await?;
    ann.post("/logout", json!({})).await?;
    archived(&site).await?;

    restore(&mut site, &nodes, "backup").await?;
    assert_eq!([is_in(&ann).await?, is_in(&tablet).await?], [false, true]);
    // Her logout may have been one of all devices, so the phone must log in again, and keeps its keys.
    let refusal = phone.request(Method::GET, "/account/whoami", None).await?;
    assert_eq!((refusal.status, &refusal.body["soft_logout"]), (401, &json!(true)));
    assert!(opens(&site, "bob", "a new password").await?);
    restore(&mut site, &nodes, "backup --exactly").await?;
    assert!(is_in(&ann).await?);
    Ok(())
}

#[tokio::test]
async fn a_client_that_merges_its_reset_keeps_no_room_member_or_state_of_the_lost_time()
-> Result<()> {
    let mut site = archiving(&ONE).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let hall = ann.create_room(json!({"preset": "public_chat"})).await?;
    let moment = archived(&site).await?;
    bob.join(&hall).await?;
    ann.put(&format!("/rooms/{hall}/state/m.room.topic"), json!({"topic": "later"})).await?;
    let den = ann.create_room(json!({"invite": ["@bob:halyard.test"]})).await?;
    let mut tokens = Vec::new();
    for device in [&ann, &bob] {
        tokens.push(device.get("/sync").await?["next_batch"].as_str().unwrap().to_owned());
    }
    archived(&site).await?;

    restore(&mut site, &ONE, &format!("--archive --at {moment}")).await?;
    let reset = async |device: &Device, token: &str| {
        anyhow::Ok(device.get(&format!("/sync?since={token}")).await?["rooms"].clone())
    };
    let is_told = async || {
        let (anns, bobs) = (reset(&ann, &tokens[0]).await?, reset(&bob, &tokens[1]).await?);
        let state = anns["join"][hall.as_str()]["state"]["events"].as_array().cloned();
        let deleted =
            state.iter().flatten().filter(|it| it["unsigned"]["org.halyard.deleted"] == true);
        let mut deleted = Vec::from_iter(deleted.map(|it| it["type"].to_string()));
        deleted.sort();
        let left = [(&anns, &den), (&bobs, &den), (&bobs, &hall)];
        Ok(deleted == ["\"m.room.member\"", "\"m.room.topic\""]
            && left.iter().all(|(rooms, room)| rooms["leave"][room.as_str()].is_object()))
    };
    eventually("both are told of what is lost", is_told).await?;

    assert!(bob.join(&den).await.is_err());
    assert!(!site.admin("rooms list").await?.contains(den.as_str()));
    assert_eq!(bob.get("/sync").await?["rooms"]["leave"].as_object().map_or(0, |it| it.len()), 0);
    assert_eq!(bob.request(Method::GET, &format!("/rooms/{hall}/state"), None).await?.status, 403);
    bob.join(&hall).await?;
    let rooms = &ann.get("/sync").await?["rooms"];
    assert_eq!(rooms["join"][hall.as_str()]["summary"]["m.joined_member_count"], 2);
    Ok(())
}

#[tokio::test]
async fn no_way_gives_out_a_name_that_the_archive_missed_until_the_operator_says_so() -> Result<()>
{
    let mut site = archiving(&ONE).await?;
    archived(&site).await?;
    fs::rename(site.path("archive"), site.path("away"))?;
    site.homeserver.register("ann").await?;
    site.kill(&ONE).await?;
    fs::rename(site.path("away"), site.path("archive"))?;
    fs::remove_dir_all(site.path("data"))?;
    assert!(site.admin("restore --archive").await?.contains("reopen-names"));
    site.start(&ONE)?;
    site.settle().await?;
    site.admin("split --to 8").await?;
    site.settle().await?;
    site.until("status", "reopen-names").await?;

    assert!(format!("{:?}", site.homeserver.register("ann").await.err()).contains("reopen-names"));
    assert_refused(
        site.admin_with_input("accounts create ann", "password\n").await,
        "reopen-names",
    );
    let names = String::from_iter((0..20).map(|nth| format!("@ann{nth}:halyard.test\n")));
    assert_refused(site.admin_with_input("accounts import -", &names).await, "20 of the lines");
    let bridge = json!({"id": "relay", "as_token": "a", "hs_token": "h", "url": null,
        "sender_localpart": "bot", "namespaces": {}});
    fs::write(site.path("relay.yaml"), bridge.to_string())?;
    assert_refused(site.admin("bridges add relay.yaml").await, "--take-over");
    site.admin("bridges add relay.yaml --take-over").await?;
    site.admin_with_input("accounts create ann --lost", "password\n").await?;
    assert_eq!(site.admin("accounts list").await?.lines().count(), 2);

    site.admin("reopen-names").await?;
    assert!(!site.admin("status").await?.contains("reopen-names"));
    site.admin_with_input("accounts import -", &names).await.map(drop)
}

#[tokio::test]
async fn a_dehydrated_device_that_was_replaced_does_not_come_back() -> Result<()> {
    const PATH: &str = "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device";
    let mut site = archiving(&ONE).await?;
    let ann = site.homeserver.register("ann").await?;
    let dehydrate = |id: &str| {
        let keys = json!({"user_id": ann.user_id, "device_id": id, "keys": {}});
        let data = json!({"algorithm": "test", "device_pickle": id});
        ann.put(PATH, json!({"device_id": id, "device_data": data, "device_keys": keys}))
    };
    dehydrate("OLD").await?;
    let moment = archived(&site).await?;
    dehydrate("NEW").await?;
    archived(&site).await?;

    restore(&mut site, &ONE, &format!("--archive --at {moment}")).await?;
    let kept = ann.get(PATH).await?;
    assert_eq!([&kept["device_id"], &kept["device_data"]["device_pickle"]], ["NEW"; 2]);
    Ok(())
}
