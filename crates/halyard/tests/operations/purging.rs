//! The commands and the policy of `docs/retention.md`.

use std::{fs, iter, path::Path};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use halyard_sim::{Device, Dialect, escape};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::{
    load::Load,
    site::{LOGS, STORES, SYNCS, Site, assert_refused, eventually},
    splits::{HURRY, split_to},
};

const NODE: [&str; 1] = ["node-1"];

async fn messages(device: &Device, room: &str) -> Result<Vec<Value>> {
    let page = device.get(&format!("/rooms/{}/messages?dir=b&limit=50", escape(room))).await?;
    let events = page["chunk"].as_array().into_iter().flatten();
    Ok(events.filter_map(|event| event["content"].get("body").cloned()).collect())
}

fn bytes_under(path: &Path) -> u64 {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.map(|it| it.metadata().map_or(0, |it| it.len()) + bytes_under(&it.path())).sum()
}

#[tokio::test]
async fn a_token_from_before_a_purge_gets_exact_state_and_a_limited_timeline() -> Result<()> {
    let mut site = Site::of(&NODE).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = ann.create_room(json!({"preset": "public_chat", "room_alias_name": "hall"})).await?;
    bob.join(&room).await?;
    let mut away = [Dialect::StateAfter, Dialect::Sliding].map(|it| bob.syncer(it, false));
    try_join_all(away.iter_mut().map(|it| it.sync())).await?;
    let path = |rest: &str| format!("/rooms/{}/{rest}", escape(&room));
    let topic = ann.put(&path("state/m.room.topic/"), json!({"topic": "stays"})).await?;
    let send = async || ann.put(&path("send/m.room.message/1"), json!({"body": "secret"})).await;
    let (sent, mut present) = (send().await?, away.clone());
    try_join_all(present.iter_mut().map(|it| it.sync())).await?;

    let purge = "rooms purge-history #hall:halyard.test";
    assert_refused(site.admin(&format!("{purge} --keep-days 0")).await, "--for-good");
    assert_refused(site.admin(&format!("{purge} --before 2999-01-01T00:00:00Z")).await, "not come");
    assert_refused(
        site.admin("rooms purge-history !no:x --keep-days 0 --for-good").await,
        "not know",
    );
    let said = site.admin(&format!("{purge} --keep-days 1 --for-good")).await?;
    assert!(said.starts_with("Purged 0 messages"), "{said}");
    let said = site.admin(&format!("{purge} --keep-days 0 --for-good")).await?;
    assert!(said.starts_with("Purged 1 messages"), "{said}");
    assert_eq!(send().await?, sent);
    ann.say(&room, "later").await?;

    for cache in ["warm", "cold"] {
        for (syncers, is_limited) in [(&away, true), (&present, false)] {
            for mut syncer in syncers.clone() {
                let response = syncer.sync().await?;
                let joined = &response["rooms"]["join"][&room];
                assert_eq!(
                    joined["timeline"]["limited"] == true,
                    is_limited,
                    "{cache}: {response}"
                );
                let text = response.to_string();
                assert!(
                    text.contains("later") && !text.contains("secret") && !text.contains("purged")
                );
                let state = &syncer.view.rooms[room.as_str()].state;
                assert_eq!(
                    state[&("m.room.topic".into(), String::new())].event_id,
                    topic["event_id"]
                );
                if syncer.view.dialect != Dialect::Sliding {
                    assert_eq!(joined["unread_notifications"]["notification_count"], 1, "{cache}");
                }
            }
        }
        assert_eq!(messages(&bob, &room).await?, ["later"]);
        site.kill(&NODE).await?;
        site.start(&NODE)?;
        site.settle().await?;
    }

    site.admin("rooms purge #hall:halyard.test --for-good").await?;
    let response = present[0].sync().await?;
    assert!(
        response["rooms"]["leave"][&room].is_object() && !response.to_string().contains("later")
    );
    assert!(bob.join(&room).await.is_err());
    assert_refused(site.admin("rooms purge #hall:halyard.test --for-good").await, "no alias");
    site.admin(&format!("rooms unblock {room}")).await.map(drop)
}

/// Asks for the topics of the rooms up to place `last`, and for no state of the room `subscribed`.
async fn slide(device: &Device, pos: &Value, last: u32, subscribed: Option<&str>) -> Result<Value> {
    let wants = |state| json!({"timeline_limit": 1, "required_state": {"include": state}});
    let mut body = json!({"pos": pos, "lists": {"all": wants(json!([{"type": "m.room.topic"}]))}});
    body["lists"]["all"]["range"] = json!([0, last]);
    if let Some(room) = subscribed {
        body["room_subscriptions"][room] = wants(json!([]));
    }
    device.post("/_matrix/client/v4/sync", body).await
}

#[tokio::test]
async fn a_room_that_was_out_of_range_before_a_purge_comes_with_its_state() -> Result<()> {
    let site = Site::of(&NODE).await?;
    let ann = site.homeserver.register("ann").await?;
    let quiet = ann.create_room(json!({"topic": "never sent"})).await?;
    let old = ann.say(&quiet, "old").await?;
    ann.create_room(json!({})).await?;
    // This moves the room's partition past the cutoff, but not the room.
    ann.post(&format!("/rooms/{quiet}/receipt/m.read/{}", escape(&old)), json!({})).await?;
    let first = slide(&ann, &Value::Null, 0, None).await?;
    assert!(first["rooms"][&quiet].is_null(), "{first}");

    ann.say(&quiet, "goes").await?;
    site.admin(&format!("rooms purge-history {quiet} --keep-days 0 --for-good")).await?;
    let entry = &slide(&ann, &first["pos"], 0, None).await?["rooms"][&quiet];
    assert_eq!(entry["initial"], true, "{entry}");
    assert_eq!(entry["required_state"][0]["content"]["topic"], "never sent");
    Ok(())
}

#[tokio::test]
async fn workers_agree_on_what_a_list_held_before_a_purge() -> Result<()> {
    let site = Site::of(&[&LOGS[..1], &STORES[..1], &SYNCS].concat()).await?;
    let ann = site.homeserver.register("ann").await?;
    let other = ann.create_room(json!({})).await?;
    let room = ann.create_room(json!({"topic": "wanted"})).await?;
    ann.say(&room, "on top").await?;
    let first = slide(&ann.via(0), &Value::Null, 0, None).await?;

    ann.say(&room, "goes").await?;
    site.admin(&format!("rooms purge-history {room} --keep-days 0 --for-good")).await?;
    ann.say(&other, "on top").await?;
    let second = slide(&ann.via(1), &first["pos"], 0, Some(&room)).await?;
    assert_eq!(second["rooms"][&room]["initial"], true, "the client drops the topic");
    let third = slide(&ann.via(0), &second["pos"], 1, Some(&room)).await?;
    assert_eq!(third["rooms"][&room]["required_state"][0]["content"]["topic"], "wanted", "{third}");
    Ok(())
}

#[tokio::test]
async fn only_a_policy_lets_a_room_have_its_messages_expire() -> Result<()> {
    let mut site = Site::of(&NODE).await?;
    let ann = site.homeserver.register("ann").await?;
    let brief = json!({"type": "m.room.retention", "content": {"max_lifetime": 1}});
    let brief = ann.create_room(json!({"initial_state": [brief]})).await?;
    let lasting = ann.create_room(json!({})).await?;
    try_join_all([&brief, &lasting].map(|room| ann.say(room, "hello"))).await?;
    site.kill(&NODE).await?;
    site.start(&NODE)?;
    site.settle().await?;
    assert_eq!(messages(&ann, &brief).await?, ["hello"]);

    let (file, key) = (site.config(NODE[0]), "[retention]\nmin_days = 0.00001\n");
    let config = fs::read_to_string(&file)?;
    fs::write(&file, format!("{config}\n{key}default_days = 0"))?;
    assert_refused(site.admin("status").await, "above 0");
    fs::write(&file, format!("{config}\n{key}max_days = 30"))?;
    site.kill(&NODE).await?;
    site.start(&NODE)?;
    site.settle().await?;
    ann.say(&brief, "again").await?;
    eventually("both expire", async || Ok(messages(&ann, &brief).await?.is_empty())).await?;
    assert_eq!(messages(&ann, &lasting).await?, ["hello"]);
    Ok(())
}

/// Gives the `command` once. Then `nodes` die at the next of the `failpoints` in each of their lives,
/// until the purge `is_done`. Returns how often they died.
async fn crash_until_done(
    site: &mut Site,
    nodes: &[&str],
    failpoints: &[&str],
    command: &str,
    is_done: impl AsyncFn() -> Result<bool>,
) -> Result<usize> {
    let lives = iter::once(&"purge.step=panic").chain(failpoints.iter().cycle());
    for (crashes, failpoint) in lives.enumerate().take(30) {
        site.kill(nodes).await?;
        site.environment.insert("FAILPOINTS", (*failpoint).into());
        site.start(nodes)?;
        let earlier = fs::read(site.path("log"))?.len();
        let has_died = async || {
            let log = fs::read(site.path("log"))?;
            Ok(String::from_utf8_lossy(&log[earlier..]).contains("failpoint"))
        };
        let finishing = async {
            if crashes == 0 {
                site.settle().await?;
                // It may see the crash before we do.
                _ = site.admin(command).await;
            }
            eventually("the purge is done", &is_done).await
        };
        tokio::select! {
            died = eventually("a node dies", has_died) => died?,
            done = finishing => {
                done?;
                site.kill(nodes).await?;
                site.environment.remove("FAILPOINTS");
                site.start(nodes)?;
                return site.settle().await.map(|_| crashes);
            }
        }
    }
    bail!("the purge gets no further")
}

async fn crash_at_every_step(mut site: Site, nodes: &[&str]) -> Result<()> {
    const AFTER_ONE_STEP: &str = "purge.step=1*off->panic";
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({"preset": "public_chat"})).await?).await?;
    let mut away = bob.syncer(Dialect::StateAfter, false);
    away.sync().await?;
    let secret = "secret".repeat(10_000);
    let fill_three_steps = || try_join_all((0..45).map(|_| ann.say(&room, &secret)));
    let topic = ann.set_state(&room, "m.room.topic", "", json!({"topic": "stays"})).await?;
    let is_empty = async || Ok(messages(&ann, &room).await?.is_empty());

    fill_three_steps().await?;
    let command = format!("rooms purge-history {room} --keep-days 0 --for-good");
    let crashes = crash_until_done(&mut site, nodes, &[AFTER_ONE_STEP], &command, is_empty).await?;
    assert!(crashes >= 2, "{crashes}");
    ann.say(&room, "later").await?;
    let response = away.sync().await?;
    assert_eq!(response["rooms"]["join"][&room]["timeline"]["limited"], true);
    let text = response.to_string();
    assert!(text.contains(&topic) && text.contains("later") && !text.contains("secret"));

    fill_three_steps().await?;
    let within_a_step =
        ["partition.replicated_not_ordered=panic", "partition.ordered_not_recorded=panic"];
    let failpoints = [&within_a_step[..], &[AFTER_ONE_STEP]].concat();
    let command = format!("rooms purge {room} --for-good");
    let crashes = crash_until_done(&mut site, nodes, &failpoints, &command, is_empty).await?;
    assert!(crashes >= 3, "{crashes}");
    let response = away.sync().await?;
    assert!(response["rooms"]["leave"][&room].is_object());
    assert!(!response.to_string().contains("secret") && is_empty().await?);
    assert!(bob.join(&room).await.is_err());
    Ok(())
}

#[tokio::test]
async fn the_only_copy_survives_a_crash_at_every_step() -> Result<()> {
    crash_at_every_step(Site::of(&NODE).await?, &NODE).await
}

#[tokio::test]
async fn three_copies_survive_a_crash_at_every_step() -> Result<()> {
    crash_at_every_step(Site::of(&[&LOGS[..1], &STORES, &SYNCS[..1]].concat()).await?, &STORES)
        .await
}

#[tokio::test]
async fn a_purge_outlives_a_crash_and_a_split_and_frees_the_space() -> Result<()> {
    let mut site = Site::planned(&NODE).await?;
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.start(&NODE)?;
    site.settle().await?;
    let (ann, mut load) =
        (site.homeserver.register("ann").await?, Load::new(&site.homeserver).await?);
    let room = ann.create_room(json!({})).await?;
    for _ in 0..300 {
        let text = Alphanumeric.sample_string(&mut rand::rng(), 60_000);
        ann.say(&room, &text).await?;
    }
    // That puts all rows in files.
    split_to(&site, 8).await?;
    site.stop(NODE[0]).await?;
    let rows = site.data(NODE[0]).join("db/rows");
    assert!(bytes_under(&rows) > 12 << 20);

    site.environment.insert("FAILPOINTS", "purge.step=3*off->panic".into());
    site.start(&NODE)?;
    site.settle().await?;
    let command = format!("rooms purge-history {room} --keep-days 0 --for-good");
    let has_stopped = async || Ok(fs::read_to_string(site.path("log"))?.contains("purge.step"));
    tokio::select! {
        said = site.admin(&command) => panic!("it ended with {said:?}"),
        stopped = eventually("the purge is cut short", has_stopped) => stopped?,
    }
    site.kill(&NODE).await?;
    site.environment.insert("FAILPOINTS", format!("{HURRY};purge.step=sleep(200)").into());
    site.start(&NODE)?;
    site.settle().await?;
    load.during(split_to(&site, 16)).await?;
    eventually("all is purged", async || Ok(messages(&ann, &room).await?.is_empty())).await?;
    eventually("the space is free", async || Ok(bytes_under(&rows) < 6 << 20)).await
}
