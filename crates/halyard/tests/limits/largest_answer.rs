//! State of more keys than any answer can hold, on a server whose largest answer is 1 MiB in place of 512.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use halyard_sim::{Draft, Method, escape};
use serde_json::{Value, json};

use crate::serve_under;

const SMALLER: [&str; 2] = ["env", "FAILPOINTS=answers.smaller=return"];
const MEMBER: &str = "m.room.member";

/// No key may come twice.
fn count(events: &Value, kind: &str) -> Result<usize> {
    let events = events.as_array().context("no events")?.iter().filter(|it| it["type"] == kind);
    let keys = BTreeSet::from_iter(events.clone().map(|event| event["state_key"].as_str()));
    assert_eq!(keys.len(), events.count());
    Ok(keys.len())
}

#[tokio::test]
async fn a_first_sync_has_all_the_state_of_rooms_that_together_have_too_much() -> Result<()> {
    let (server, _remotes) = serve_under(&SMALLER).await?;
    let ann = server.homeserver.register("ann").await?;
    let mut rooms = Vec::new();
    for (events, bytes) in [(30, 60_000)].into_iter().chain([(1000, 100); 5]) {
        let content = json!({"a": "x".repeat(bytes)});
        let event =
            |nth: usize| json!({"type": "a", "state_key": nth.to_string(), "content": content});
        let state = Vec::from_iter((0..events).map(event));
        rooms.push((ann.create_room(json!({"initial_state": state})).await?, events));
    }
    ann.say(&rooms[0].0, "A short one").await?;
    let fields = r#"{"event_fields":["type","state_key"],"room":{"timeline":{"limit":1}}}"#;
    let whole = ann.get("/sync?use_state_after=true").await?;
    let picked = ann.get(&format!("/sync?filter={}", escape(fields))).await?;
    for (room, events) in &rooms {
        assert_eq!(count(&whole["rooms"]["join"][room]["state_after"]["events"], "a")?, *events);
        let picked = &picked["rooms"]["join"][room];
        let (state, timeline) = (&picked["state"]["events"], &picked["timeline"]["events"]);
        assert_eq!(count(state, "a")? + count(timeline, "a")?, *events);
        assert!(!state.to_string().contains("content"));
    }
    Ok(())
}

#[tokio::test]
async fn every_list_has_all_the_members_of_one_room_that_has_too_many() -> Result<()> {
    const JOINS: usize = 3000;
    let (server, remotes) = serve_under(&SMALLER).await?;
    let ann = server.homeserver.register("ann").await?;
    let encryption = json!({"type": "m.room.encryption", "content": {"algorithm": "x"}});
    let room =
        ann.create_room(json!({"preset": "public_chat", "initial_state": [encryption]})).await?;
    let far = remotes.get("far.test")?;
    far.join(&room, "@host:far.test").await?;
    let mut last = ann.say(&room, "Come in").await?;
    let before = ann.get("/sync").await?;
    for nth in 0..JOINS {
        let mut join = Draft::join(&format!("@guest{nth}:far.test"));
        join.content["displayname"] = "x".repeat(200).into();
        last = match nth % 50 {
            0 => far.send(&room, join.after([last])).await?,
            _ => far.build(&room, join.after([last])).await?,
        };
    }
    let tip = far.send(&room, Draft::join("@host:far.test").after([last])).await?;

    let since = before["next_batch"].as_str().context("no token")?;
    let later = ann.get(&format!("/sync?use_state_after=true&since={since}")).await?;
    assert_eq!(count(&later["rooms"]["join"][&room]["state_after"]["events"], MEMBER)?, JOINS + 1);
    assert_eq!(later["device_lists"]["changed"].as_array().map(Vec::len), Some(JOINS + 1));

    let list = json!({"ranges": [[0, 0]], "timeline_limit": 1, "required_state": [[MEMBER, "*"]]});
    let slid = ann.post(halyard_sim::sliding::PATH, json!({"lists": {"l": list}})).await?;
    let state = &slid["rooms"][&room]["required_state"];
    assert_eq!((count(state, MEMBER)?, count(state, "m.room.power_levels")?), (JOINS + 2, 0));

    let read = async |list: &str| ann.get(&format!("/rooms/{}/{list}", escape(&room))).await;
    assert_eq!(count(&read("state").await?, MEMBER)?, JOINS + 2);
    assert_eq!(count(&read("members").await?["chunk"], MEMBER)?, JOINS + 2);
    let context = read(&format!("context/{}?limit=0", escape(&tip))).await?;
    assert_eq!(count(&context["state"], MEMBER)?, JOINS + 2);
    let joined = read("joined_members").await?;
    assert_eq!(joined["joined"].as_object().map(|all| all.len()), Some(JOINS + 2));
    Ok(())
}

#[tokio::test]
async fn a_space_with_too_many_keys_has_a_context_and_filters_a_list() -> Result<()> {
    const HOST: &str = "@host:far.test";
    const KEYS: usize = 3000;
    let (server, remotes) = serve_under(&SMALLER).await?;
    let ann = server.homeserver.register("ann").await?;
    let (child, far) = (ann.create_room(json!({})).await?, remotes.get("far.test")?);
    let link = json!({"type": "m.space.child", "state_key": child, "content": {"via": ["a.test"]}});
    let space = ann.create_room(json!({"preset": "public_chat", "initial_state": [link]})).await?;
    far.join(&space, HOST).await?;
    let mut last = ann.set_power(&space, &[(HOST, 100)]).await?;
    for nth in 1..=KEYS {
        let key = Draft::state(HOST, "a", &format!("{nth:0250}"), json!({"a": "x".repeat(200)}));
        last = match nth % 50 {
            0 => far.send(&space, key.after([last])).await?,
            _ => far.build(&space, key.after([last])).await?,
        };
    }
    let said = ann.say(&space, "That is all").await?;

    let list = json!({"ranges": [[0, 9]], "filters": {"spaces": [space]}});
    let slid = ann.post(halyard_sim::sliding::PATH, json!({"lists": {"l": list}})).await?;
    assert_eq!(slid["lists"]["l"]["count"], 1);
    assert!(slid["rooms"][&child].is_object());

    let filter = escape(r#"{"lazy_load_members":true,"not_types":["m.space.child"]}"#);
    let path = format!("/rooms/{}/context/{}?limit=0", escape(&space), escape(&said));
    let context = ann.get(&format!("{path}&filter={filter}")).await?;
    assert_eq!(context["event"]["event_id"], said);
    let counts = ["a", MEMBER, "m.space.child"].map(|kind| count(&context["state"], kind).ok());
    assert_eq!(counts, [KEYS, 1, 0].map(Some));

    // A known issue. This fails once it is fixed.
    let late = far.build(&space, Draft::message(HOST, "late").after([&said])).await?;
    far.set_hidden(&space, &late, true)?;
    far.send(&space, Draft::message(HOST, "reply").after([&late])).await?;
    far.set_hidden(&space, &late, false)?;
    far.deliver(&space, &[&late]).await?;
    let path = format!("/rooms/{}/context/{}?limit=0", escape(&space), escape(&late));
    assert_eq!(ann.request(Method::GET, &path, None).await?.status, 413);
    Ok(())
}

/// Each start of the log begins a new era, which is not that of an earlier state.
#[tokio::test]
async fn a_state_from_before_a_restart_comes_in_pages() -> Result<()> {
    const KEYS: usize = 30;
    let (mut server, _remotes) = serve_under(&SMALLER).await?;
    let ann = server.homeserver.register("ann").await?;
    let content = json!({"a": "x".repeat(60_000)});
    let key = |nth: usize| json!({"type": "a", "state_key": nth.to_string(), "content": content});
    let state = Vec::from_iter((0..KEYS).map(key));
    let room = ann.create_room(json!({"initial_state": state})).await?;
    let said = ann.say(&room, "Before").await?;
    let of_room = |rest: &str| format!("/rooms/{}/{rest}", escape(&room));
    ann.post(&of_room("leave"), json!({})).await?;
    server.restart().await?;

    let context = ann.get(&of_room(&format!("context/{}?limit=0", escape(&said)))).await?;
    assert_eq!(count(&context["state"], "a")?, KEYS);
    assert_eq!(count(&ann.get(&of_room("state")).await?, "a")?, KEYS);
    let filter = escape(r#"{"room":{"include_leave":true,"timeline":{"limit":1}}}"#);
    let synced = ann.get(&format!("/sync?filter={filter}")).await?;
    assert_eq!(count(&synced["rooms"]["leave"][&room]["state"]["events"], "a")?, KEYS);
    Ok(())
}

#[tokio::test]
async fn members_at_a_token_from_before_a_restart_come_in_pages() -> Result<()> {
    const GUESTS: usize = 30;
    let (mut server, remotes) = serve_under(&SMALLER).await?;
    let ann = server.homeserver.register("ann").await?;
    let room = ann.create_room(json!({"preset": "public_chat"})).await?;
    let far = remotes.get("far.test")?;
    far.join(&room, "@host:far.test").await?;
    for nth in 0..GUESTS {
        let mut join = Draft::join(&format!("@guest{nth}:far.test"));
        join.content["a"] = "x".repeat(60_000).into();
        far.send(&room, join).await?;
    }
    let synced = ann.get("/sync").await?;
    let at = escape(synced["next_batch"].as_str().context("no token")?);
    server.restart().await?;
    let members = ann.get(&format!("/rooms/{}/members?at={at}", escape(&room))).await?;
    assert_eq!(count(&members["chunk"], MEMBER)?, GUESTS + 2);
    Ok(())
}

#[tokio::test]
async fn a_sync_has_every_invite_and_ban_however_long_their_contents_are() -> Result<()> {
    const ROOMS: usize = 20;
    let (server, _remotes) = serve_under(&SMALLER).await?;
    let (ann, eve) =
        (server.homeserver.register("ann").await?, server.homeserver.register("eve").await?);
    let before = ann.get("/sync").await?;
    let (long, mut rooms) = ("x".repeat(60_000), Vec::new());
    for nth in 0..2 * ROOMS {
        let name = json!({"type": "m.room.name", "content": {"name": "A name", "a": long}});
        let settings =
            json!({"creation_content": {"type": "a", "a": long}, "initial_state": [name]});
        let room = eve.create_room(settings).await?;
        let path = format!("/rooms/{}/{}", escape(&room), ["invite", "ban"][nth % 2]);
        eve.post(&path, json!({"user_id": ann.user_id, "reason": long})).await?;
        rooms.push(room);
    }
    let since = before["next_batch"].as_str().context("no token")?;
    let synced = ann.get(&format!("/sync?use_state_after=true&since={since}")).await?;
    let filters = json!({"room_types": ["a"]});
    let list = json!({"ranges": [[0, 99]], "filters": filters, "timeline_limit": 1});
    let slid = ann.post(halyard_sim::sliding::PATH, json!({"lists": {"l": list}})).await?;
    let long_ones = |events: &Value| {
        let contents = events.as_array().into_iter().flatten().map(|it| &it["content"]);
        contents.filter(|it| it["a"] == long || it["reason"] == long).count()
    };
    for [invited, banned] in rooms.as_chunks().0 {
        assert_eq!(long_ones(&synced["rooms"]["invite"][invited]["invite_state"]["events"]), 3);
        assert_eq!(long_ones(&slid["rooms"][invited]["invite_state"]), 3);
        assert_eq!(long_ones(&synced["rooms"]["leave"][banned]["state_after"]["events"]), 1);
    }
    Ok(())
}

#[tokio::test]
async fn one_servers_invites_neither_end_a_users_syncs_nor_hide_another_servers() -> Result<()> {
    const EVE: &str = "@eve:far.test";
    let (server, remotes) = serve_under(&SMALLER).await?;
    let (ann, far) = (server.homeserver.register("ann").await?, remotes.get("far.test")?);
    let (host, mut newest) = (remotes.get("host.test")?, String::new());
    let honest = host.create_room("@bob:host.test", "11", "invite")?;
    host.invite(&honest, "@bob:host.test", &ann.user_id).await?;
    for _ in 0..160 {
        let room = far.create_room(EVE, "11", "invite")?;
        newest.clone_from(&room);
        let topic = json!({"topic": "x".repeat(7000)});
        far.build(&room, Draft::state(EVE, "m.room.topic", "", topic)).await?;
        far.invite(&room, EVE, &ann.user_id).await?;
    }
    let synced = ann.get("/sync").await?;
    let invites = synced["rooms"]["invite"].as_object().context("no invites")?;
    assert!(invites.len() == 64 && invites.contains_key(&honest) && invites.contains_key(&newest));
    let list = json!({"ranges": [[0, 9]], "filters": {"not_room_types": ["m.space"]}});
    let path = halyard_sim::sliding::PATH;
    assert_eq!(
        ann.post(path, json!({"lists": {"all": list}})).await?["lists"]["all"]["count"],
        161
    );
    Ok(())
}
