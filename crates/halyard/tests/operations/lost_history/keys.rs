//! One story through every way to lose history: no one-time key is given twice, and every device
//! list ends right. And the ways to start that lose none, and must keep every key.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use halyard_sim::{Device, Method, RemoteServer, Remotes};
use itertools::Itertools;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::{FORCE, SYNC, copy_disks, exchange_disks, swap_disks};
use crate::site::{LOGS, STORES, Site, assert_refused, copy_dir, eventually};

const ONE: [&str; 1] = ["node-1"];
const THREE: [&str; 3] = ["node-1", "node-2", "node-3"];
const APART: [&str; 3] = [STORES[0], LOGS[0], SYNC[0]];
const SLIDING: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
const BOB: &str = "@bob:far.test";
const FALLBACK: &str = "fallback";

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Restore,
    Copy,
    /// Over the files that are there, which are therefore not created anew.
    CopyInPlace,
    /// Of the filesystem. Only a token from the lost time shows it.
    Snapshot,
    /// The operator says so.
    DeclaredSnapshot,
    /// Two nodes go back, and agree. The third is gone.
    ForcingWithoutMember,
    /// The first so many nodes go back.
    Forcing(usize),
    ForcingWithEmptyLog,
}

async fn upload(device: &Device, names: &[&str]) -> Result<Value> {
    let keys = Value::from_iter(names.iter().map(|name| (format!("curve25519:{name}"), *name)));
    let counts = device.post("/keys/upload", json!({ "one_time_keys": keys })).await?;
    Ok(counts["one_time_key_counts"]["curve25519"].clone())
}

async fn claim(device: &Device) -> Result<Value> {
    let (user, id) = (&device.user_id, &device.device_id);
    let wanted = json!({ "one_time_keys": { user: { id: "curve25519" } } });
    let answer = device.post("/keys/claim", wanted).await?;
    let keys = answer["one_time_keys"][user][id].as_object();
    Ok(keys.and_then(|keys| keys.values().next().cloned()).unwrap_or_default())
}

/// Has the one-time keys `a` and `b`, and a fallback key.
async fn owner_of_keys(site: &Site) -> Result<Device> {
    let ann = site.homeserver.register("ann").await?;
    ann.post("/keys/upload", json!({ "fallback_keys": { "curve25519:f": FALLBACK } })).await?;
    upload(&ann, &["a", "b"]).await?;
    Ok(ann)
}

fn text(value: &Value) -> Result<String> {
    Ok(value.as_str().with_context(|| format!("{value} is no string"))?.into())
}

async fn sync(device: &Device, since: &Value) -> Result<Value> {
    device.get(&format!("/sync?since={}", text(since)?)).await
}

async fn slide(device: &Device, query: &str) -> Result<Value> {
    let request = json!({ "extensions": { "e2ee": { "enabled": true } } });
    device.post(&format!("{SLIDING}?{query}"), request).await
}

fn changed(lists: &Value) -> Vec<&str> {
    lists["changed"].as_array().into_iter().flatten().filter_map(Value::as_str).sorted().collect()
}

/// How often `server` has been told to fetch the user's keys.
pub fn times_told(server: &RemoteServer, user: &Device) -> usize {
    let is_update = |edu: &&Value| {
        edu["edu_type"] == "m.device_list_update" && edu["content"]["user_id"] == user.user_id
    };
    server.received_edus().iter().filter(is_update).count()
}

/// Gives the copy the folder's own files of these names, with the contents that the copy had.
fn overwrite_in_place(data: &Path, copy: &Path, names: &[&str]) -> Result<()> {
    for name in names {
        fs::write(data.join(name), fs::read(copy.join(name))?)?;
        fs::rename(data.join(name), copy.join(name))?;
    }
    Ok(())
}

async fn go_back(site: &mut Site, nodes: &[&str], way: Way) -> Result<()> {
    let (data, copy) = (site.data(nodes[0]), site.path(nodes[0]));
    match way {
        Way::Restore => {
            site.kill(nodes).await?;
            fs::remove_dir_all(site.path("data"))?;
            site.admin("restore backup").await?;
            site.start(nodes)
        }
        Way::Copy => swap_disks(site, nodes).await,
        Way::CopyInPlace | Way::Snapshot | Way::DeclaredSnapshot => {
            site.kill(nodes).await?;
            overwrite_in_place(&data, &copy, &["syncs"])?;
            match way {
                Way::CopyInPlace => overwrite_in_place(&data, &copy, &["identity", "origin"])?,
                _ => fs::rename(data.join("origin"), copy.join("origin"))?,
            }
            exchange_disks(site, nodes)?;
            if way == Way::DeclaredSnapshot {
                site.admin("rolled-back").await?;
            }
            site.start(nodes)
        }
        Way::ForcingWithoutMember => {
            site.kill(&nodes[2..]).await?;
            site.homeserver.set_urls(&site.homeserver.urls()[..2])?;
            site.kill(&nodes[..2]).await?;
            exchange_disks(site, &nodes[..2])?;
            // So that nothing but the forcing tells of the loss.
            nodes[..2].iter().try_for_each(|it| fs::remove_file(site.data(it).join("origin")))?;
            site.start(&nodes[..2])?;
            site.until(FORCE, "").await
        }
        Way::Forcing(old) => {
            swap_disks(site, &nodes[..old]).await?;
            site.until("status", "history is lost").await?;
            site.admin(FORCE).await.map(drop)
        }
        Way::ForcingWithEmptyLog => {
            site.kill(&LOGS[..1]).await?;
            fs::remove_dir_all(site.data(LOGS[0]))?;
            swap_disks(site, &STORES[..1]).await?;
            site.start(&LOGS[..1])?;
            site.until("status", "history is lost").await?;
            site.admin(FORCE).await.map(drop)
        }
    }
}

async fn lose_history(nodes: &[&str], way: Way) -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let far = &remotes.servers()[0];
    let mut site = Site::among(nodes, &remotes).await?;
    let (ann, sleeper) = (owner_of_keys(&site).await?, site.homeserver.register("sleeper").await?);
    let encryption =
        json!({ "type": "m.room.encryption", "content": { "algorithm": "m.megolm.v1.aes-sha2" } });
    let settings = json!({ "preset": "public_chat", "initial_state": [encryption] });
    let room = ann.create_room(settings).await?;
    sleeper.join(&room).await?;
    far.join(&room, BOB).await?;
    let everyone = [&ann.user_id, BOB, &sleeper.user_id];
    let (asleep, sliding) = (sleeper.get("/sync").await?, slide(&sleeper, "").await?);
    match way {
        Way::Restore => drop(site.admin("backup backup").await?),
        _ => copy_disks(&mut site, nodes.strip_suffix(&SYNC).unwrap_or(nodes)).await?,
    }

    assert_eq!(claim(&ann).await?, "a");
    let change = json!({ "user_id": BOB, "device_id": "NEW", "stream_id": 1 });
    let edu = json!({ "edu_type": "m.device_list_update", "content": change });
    far.transaction(Vec::new(), vec![edu]).await?;
    let awake = ann.get("/sync").await?;
    assert_eq!(awake["device_one_time_keys_count"]["curve25519"], 1);
    assert_eq!(times_told(far, &ann), 0);

    go_back(&mut site, nodes, way).await?;
    if way != Way::ForcingWithoutMember {
        site.settle().await?;
    }
    if way == Way::Snapshot {
        let quiet = sync(&sleeper, &asleep["next_batch"]).await?;
        assert!(quiet["device_lists"].is_null(), "something else showed the loss");
        let poll = format!("/sync?timeout=600000&since={}", text(&quiet["next_batch"])?);
        let show_loss = async {
            let is_parked = async || Ok(site.metrics(nodes[0]).await?.contains("_parked_polls 1"));
            eventually("the poll is parked", is_parked).await?;
            sync(&ann, &awake["next_batch"]).await
        };
        let (woken, _) = tokio::try_join!(sleeper.get(&poll), show_loss)?;
        assert_eq!(changed(&woken["device_lists"]), everyone);
    }

    assert_eq!(claim(&ann).await?, FALLBACK);
    let woken = sync(&sleeper, &asleep["next_batch"]).await?;
    assert_eq!(changed(&woken["device_lists"]), everyone);
    let slid = slide(&sleeper, &format!("pos={}", text(&sliding["pos"])?)).await?;
    assert_eq!(changed(&slid["extensions"]["e2ee"]["device_lists"]), everyone);
    let [from, to] = [&asleep, &woken].map(|answer| text(&answer["next_batch"]));
    let changes = sleeper.get(&format!("/keys/changes?from={}&to={}", from?, to?)).await?;
    assert_eq!(changed(&changes), everyone);
    eventually("the other server is told", async || Ok(times_told(far, &ann) > 0)).await?;

    // A repeated upload brings no key back, and a lost token drops none of the new ones.
    assert_eq!(upload(&ann, &["a", "b", "c", "d"]).await?, 2);
    let reset = sync(&ann, &awake["next_batch"]).await?;
    assert_eq!(reset["org.halyard.reset"], true);
    assert_eq!(changed(&reset["device_lists"]), everyone);
    // As many as were dropped, so the stored count has ended as it began.
    assert_eq!(reset["device_one_time_keys_count"]["curve25519"], 2);
    assert_eq!(claim(&ann).await?, "c");
    if way != Way::ForcingWithoutMember {
        site.kill(nodes).await?;
        site.start(nodes)?;
        site.settle().await?;
    }
    assert!(sync(&sleeper, &woken["next_batch"]).await?["device_lists"].is_null());
    assert_eq!(claim(&ann).await?, "d");
    assert_eq!(claim(&ann).await?, FALLBACK);
    Ok(())
}

#[tokio::test]
async fn after_a_restore() -> Result<()> {
    lose_history(&ONE, Way::Restore).await
}

#[tokio::test]
async fn after_a_start_on_a_copy() -> Result<()> {
    lose_history(&ONE, Way::Copy).await
}

#[tokio::test]
async fn after_a_start_on_three_copies() -> Result<()> {
    lose_history(&THREE, Way::Copy).await
}

#[tokio::test]
async fn after_a_copy_was_written_over_the_folder() -> Result<()> {
    lose_history(&ONE, Way::CopyInPlace).await
}

#[tokio::test]
async fn after_a_token_has_shown_a_return_to_a_snapshot() -> Result<()> {
    lose_history(&ONE, Way::Snapshot).await
}

#[tokio::test]
async fn after_the_operator_has_declared_one() -> Result<()> {
    lose_history(&ONE, Way::DeclaredSnapshot).await
}

#[tokio::test]
async fn after_forcing_onto_two_equally_old_disks() -> Result<()> {
    lose_history(&THREE, Way::ForcingWithoutMember).await
}

#[tokio::test]
async fn after_forcing_onto_an_old_store() -> Result<()> {
    lose_history(&APART, Way::Forcing(1)).await
}

#[tokio::test]
async fn after_forcing_past_a_loss_that_only_a_worker_has_seen() -> Result<()> {
    lose_history(&APART, Way::Forcing(2)).await
}

#[tokio::test]
async fn after_forcing_onto_an_old_store_and_an_empty_log() -> Result<()> {
    lose_history(&APART, Way::ForcingWithEmptyLog).await
}

/// Stops all nodes, and starts the `moved` ones on fresh copies of their folders.
async fn move_folders(site: &mut Site, nodes: &[&str], moved: &[&str]) -> Result<()> {
    site.kill(nodes).await?;
    start_on_copies(site, nodes, moved).await
}

async fn start_on_copies(site: &mut Site, nodes: &[&str], moved: &[&str]) -> Result<()> {
    for node in moved {
        copy_dir(&site.data(node), &site.path(node)).await?;
    }
    exchange_disks(site, moved)?;
    site.start(nodes)?;
    site.settle().await.map(drop)
}

async fn move_each_folder_in_turn(nodes: &[&str]) -> Result<()> {
    let mut site = Site::of(nodes).await?;
    let ann = owner_of_keys(&site).await?;
    let before = ann.get("/sync").await?;
    for node in nodes.strip_suffix(&SYNC).unwrap_or(nodes) {
        move_folders(&mut site, nodes, &[node]).await?;
        let origin = halyard_log::Origin::of(&site.data(node));
        eventually("the copy has caught up", async || Ok(!origin.is_copy())).await?;
    }
    assert!(sync(&ann, &before["next_batch"]).await?["device_lists"].is_null());
    assert_eq!(claim(&ann).await?, "a");
    Ok(())
}

#[tokio::test]
async fn a_copy_for_which_its_peers_vouch_drops_no_key() -> Result<()> {
    move_each_folder_in_turn(&THREE).await
}

#[tokio::test]
async fn the_log_and_the_stores_vouch_for_each_other() -> Result<()> {
    move_each_folder_in_turn(&APART).await
}

#[tokio::test]
async fn a_device_is_told_that_it_has_no_keys_left_before_any_is_claimed() -> Result<()> {
    let mut site = Site::of(&ONE).await?;
    let ann = owner_of_keys(&site).await?;
    let before = ann.get("/sync").await?;
    assert_refused(site.admin("rolled-back").await, "stop it first");
    move_folders(&mut site, &ONE, &ONE).await?;
    let after = sync(&ann, &before["next_batch"]).await?;
    assert_eq!(after["device_one_time_keys_count"]["curve25519"], 0);
    assert!(after["org.halyard.reset"].is_null());
    Ok(())
}

/// A known issue. Nothing on the disks tells this start from an ordinary one.
#[tokio::test]
async fn a_key_is_given_again_if_nobody_tells_of_a_return_to_a_snapshot() -> Result<()> {
    let mut site = Site::of(&ONE).await?;
    let ann = owner_of_keys(&site).await?;
    copy_disks(&mut site, &ONE).await?;
    assert_eq!(claim(&ann).await?, "a");
    go_back(&mut site, &ONE, Way::Snapshot).await?;
    site.settle().await?;
    assert_eq!(claim(&ann).await?, "a");
    Ok(())
}

/// The worker runs on, so it passes claims to the store before the log has judged its start.
#[tokio::test]
async fn nobody_gets_an_earlier_key_while_the_cluster_starts_on_copies() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (far, mut site) = (&remotes.servers()[0], Site::among(&APART, &remotes).await?);
    let ann = owner_of_keys(&site).await?;
    let wanted = json!({ "one_time_keys": { &ann.user_id: { &ann.device_id: "curve25519" } } });
    let claim_from_afar = async || loop {
        let reply = far.request(Method::POST, "/v1/user/keys/claim", Some(&wanted)).await?;
        if reply.status != 503 {
            return anyhow::Ok(reply.ok()?["one_time_keys"][&ann.user_id][&ann.device_id].take());
        }
    };
    assert_eq!(claim_from_afar().await?, json!({ "curve25519:a": "a" }));
    let keepers = &APART[..2];
    for name in ["c", "d", "e"] {
        upload(&ann, &[name]).await?;
        site.kill(keepers).await?;
        let start = start_on_copies(&mut site, keepers, keepers);
        let (theirs, ours, ()) = tokio::try_join!(claim_from_afar(), claim(&ann), start)?;
        assert_eq!([theirs, ours], [json!({ "curve25519:f": FALLBACK }), json!(FALLBACK)]);
        for node in keepers {
            fs::remove_dir_all(site.path(node))?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_copy_of_a_running_node_is_noticed_when_written_over_its_folder() -> Result<()> {
    let mut site = Site::of(&ONE).await?;
    let ann = owner_of_keys(&site).await?;
    let (data, copy) = (site.data(ONE[0]), site.path(ONE[0]));
    site.signal(&ONE, Signal::SIGSTOP)?;
    copy_dir(&data, &copy).await?;
    site.signal(&ONE, Signal::SIGCONT)?;
    assert_eq!(claim(&ann).await?, "a");
    let differs = async || Ok(fs::read(data.join("origin"))? != fs::read(copy.join("origin"))?);
    eventually("the folder is marked anew", differs).await?;
    go_back(&mut site, &ONE, Way::CopyInPlace).await?;
    site.settle().await?;
    assert_eq!(claim(&ann).await?, FALLBACK);
    Ok(())
}

#[tokio::test]
async fn an_outdated_fallback_key_is_given_out_until_its_device_is_asked_for_another() -> Result<()>
{
    let mut site = Site::of(&ONE).await?;
    let ann = owner_of_keys(&site).await?;
    let replace = async |name: &str| {
        ann.post("/keys/upload", json!({ "fallback_keys": { format!("curve25519:{name}"): name } }))
            .await
    };
    let unused =
        async || anyhow::Ok(ann.get("/sync").await?["device_unused_fallback_key_types"].take());
    site.admin("backup backup").await?;
    replace("lost").await?;
    go_back(&mut site, &ONE, Way::Restore).await?;
    site.settle().await?;
    assert_eq!(unused().await?, json!([]));
    upload(&ann, &["c"]).await?;
    assert_eq!(unused().await?, json!([]));
    assert_eq!([claim(&ann).await?, claim(&ann).await?], ["c", FALLBACK]);
    replace("new").await?;
    assert_eq!(unused().await?, json!(["curve25519"]));
    assert_eq!(claim(&ann).await?, "new");
    Ok(())
}

/// No test can resume a snapshot of memory, so this makes the token that a device would then hold.
#[tokio::test]
async fn a_token_that_is_ahead_within_its_reign_shows_a_loss_and_is_never_accepted() -> Result<()> {
    let site = Site::of(&ONE).await?;
    let ann = owner_of_keys(&site).await?;
    let key = halyard::config::Config::load(&site.config(ONE[0]))?.cluster_key()?;
    let tokens = halyard_answer::Tokens::new(&key.founding);
    let mut token = tokens.parse_sync(ann.get("/sync").await?["next_batch"].as_str().unwrap())?;
    token.position.0 += 5;
    let path = format!("/sync?since={}", tokens.print_sync(&token));
    let is_reset = async || Ok(ann.request(Method::GET, &path, None).await?.status == 200);
    crate::site::eventually("the device is reset", is_reset).await?;
    assert_eq!(claim(&ann).await?, FALLBACK);
    Ok(())
}
