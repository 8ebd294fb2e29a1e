//! Push, to a gateway on loopback that the operator has listed as a peer.

use std::{
    collections::VecDeque,
    fs,
    os::unix::fs::PermissionsExt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use axum::{Json, Router, http::StatusCode, routing::post};
use futures::future::try_join_all;
use halyard::config::Config;
use halyard_cluster::Cluster;
use halyard_model::{AccountData, PartitionId};
use halyard_protocol::{
    accounts::SetAccountData,
    push::{PusherId, ReadPusher},
};
use halyard_sim::{Draft, escape};
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::*;

const PATH: &str = "/_matrix/push/v1/notify";

struct Gateway {
    taken: mpsc::UnboundedReceiver<Value>,
    is_down: Arc<AtomicBool>,
    /// How many calls had no event, whatever their answers.
    mere_counts: Arc<AtomicUsize>,
    /// A call for a [`slow_pusher`] waits for its answer here. Given none, it is taken.
    waiting: mpsc::UnboundedReceiver<oneshot::Sender<(StatusCode, Value)>>,
}

impl Gateway {
    async fn with_stage(topology: Topology) -> Result<(Self, Stage)> {
        Self::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await
    }

    /// It rejects the key `stale`.
    async fn launch(mut launch: Launch) -> Result<(Self, Stage)> {
        let ((take, taken), is_down) =
            (mpsc::unbounded_channel(), Arc::new(AtomicBool::new(false)));
        let (fails, (wait, waiting)) = (is_down.clone(), mpsc::unbounded_channel());
        let mere_counts = Arc::new(AtomicUsize::new(0));
        let counted = mere_counts.clone();
        let notify = async move |Json(mut body): Json<Value>| {
            counted.fetch_add(body["notification"]["event_id"].is_null().into(), SeqCst);
            if fails.load(SeqCst) {
                return Err(StatusCode::INTERNAL_SERVER_ERROR);
            }
            if body["notification"]["devices"][0]["data"]["is_slow"] == true {
                let (answer, answered) = oneshot::channel();
                _ = wait.send(answer);
                match answered.await {
                    Ok((StatusCode::OK, answer)) => return Ok(Json(answer)),
                    Ok((status, _)) => return Err(status),
                    Err(_) => {}
                }
            }
            _ = take.send(body["notification"].take());
            Ok(Json(json!({ "rejected": ["stale"] })))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        launch.flags.push(format!("--peer=push.test=http://{}", listener.local_addr()?));
        tokio::spawn(axum::serve(listener, Router::new().route(PATH, post(notify))).into_future());
        Ok((Self { taken, is_down, mere_counts, waiting }, Stage::launch(launch).await?))
    }

    async fn next_call(&mut self) -> Result<oneshot::Sender<(StatusCode, Value)>> {
        Ok(timeout(Duration::from_secs(60), self.waiting.recv()).await?.unwrap())
    }

    /// The next notification of an event.
    async fn next(&mut self) -> Result<Value> {
        loop {
            let pushed = self.next_of_any_kind().await?;
            if pushed.get("event_id").is_some() {
                return Ok(pushed);
            }
        }
    }

    /// Each must come after those before it in its room, and may come again.
    async fn take_all(&mut self, mut owed: Vec<VecDeque<String>>) -> Result<()> {
        while owed.iter().any(|room| !room.is_empty()) {
            let event = self.next().await?["event_id"].take();
            for room in &mut owed {
                if let Some(place) = room.iter().position(|it| event == *it) {
                    assert_eq!(place, 0, "{event} has overtaken others");
                    room.pop_front();
                }
            }
        }
        Ok(())
    }

    async fn next_of_any_kind(&mut self) -> Result<Value> {
        Ok(timeout(Duration::from_secs(60), self.taken.recv()).await?.unwrap())
    }
}

fn pusher(key: &str) -> Value {
    json!({
        "kind": "http", "app_id": "app", "pushkey": key, "lang": "en",
        "app_display_name": "App", "device_display_name": "Phone",
        "data": { "url": format!("https://push.test{PATH}"), "own": 1 },
    })
}

fn slow_pusher(key: &str) -> Value {
    let mut pusher = pusher(key);
    pusher["data"]["is_slow"] = true.into();
    pusher
}

async fn cluster_of(stage: &Stage) -> Result<Cluster> {
    let config = Config::load(&stage.server.data_dir().join("config/node-1.toml"))?;
    Ok(Cluster::visit(config.network("operator")?, config.log_addresses()).await?)
}

async fn keys_of(device: &Device) -> Result<Vec<String>> {
    Ok(column(&device.get("/pushers").await?["pushers"], "pushkey")
        .into_iter()
        .map(Into::into)
        .collect())
}

/// Returns each room's events.
async fn say_in_each(
    from: &Device,
    rooms: &[String],
    times: usize,
) -> Result<Vec<VecDeque<String>>> {
    let say = async |room: &String| {
        let mut events = VecDeque::new();
        for _ in 0..times {
            events.push_back(from.say(room, "hello").await?);
        }
        Ok(events)
    };
    try_join_all(rooms.iter().map(say)).await
}

async fn mention(from: &Device, room: &str, mentions: Value) -> Result<String> {
    let content = json!({ "msgtype": "m.text", "body": "look", "m.mentions": mentions });
    from.send(room, "m.room.message", content).await
}

#[tokio::test]
async fn a_mention_and_an_invite_are_pushed_and_a_muted_room_is_not() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let (muted, quiet) = (&stage.room().await?, &stage.room().await?);
    let him = json!({ "user_ids": [bob.user_id] });
    mention(ann, quiet, him.clone()).await?;
    let conditions = json!([{ "kind": "event_match", "key": "room_id", "pattern": muted }]);
    bob.put("/pushrules/global/override/mute", json!({ "conditions": conditions, "actions": [] }))
        .await?;
    bob.put(&format!("/pushrules/global/room/{quiet}"), json!({ "actions": [] })).await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    assert_eq!(bob.get("/pushers").await?["pushers"], json!([pusher("phone")]));

    mention(ann, muted, him.clone()).await?;
    ann.say(quiet, "chatter").await?;
    mention(bob, quiet, him.clone()).await?;
    let event = mention(ann, quiet, him).await?;
    let pushed = gateway.next().await?;
    assert_eq!((&pushed["event_id"], &pushed["content"]["body"]), (&json!(event), &json!("look")));
    let device = &pushed["devices"][0];
    assert_eq!(device["tweaks"], json!({ "highlight": true, "sound": "default" }));
    assert_eq!((&device["pushkey"], &device["data"]), (&json!("phone"), &json!({ "own": 1 })));
    let event = mention(ann, quiet, json!({ "room": true })).await?;
    assert_eq!(gateway.next().await?["event_id"], event);

    let mut discreet = pusher("phone");
    discreet["data"]["format"] = "event_id_only".into();
    bob.post("/pushers/set", discreet).await?;
    let new = &ann.create_room(json!({ "invite": [bob.user_id] })).await?;
    ann.say(new, "before he joins").await?;
    let pushed = gateway.next().await?;
    assert_eq!((&pushed["room_id"], pushed.get("sender")), (&json!(new), None));
    bob.join(new).await?;
    let event = ann.say(new, "welcome").await?;
    assert_eq!(gateway.next().await?["event_id"], event);
    bob.leave(new).await?;
    ann.say(new, "after he left").await?;
    let event = mention(ann, quiet, json!({ "room": true })).await?;
    assert_eq!(gateway.next().await?["event_id"], event);
    Ok(())
}

#[tokio::test]
async fn pushes_outlast_a_gateway_that_is_down_and_a_crash() -> Result<()> {
    let (mut gateway, mut stage) = Gateway::with_stage(Topology::Serve).await?;
    let room = &stage.room().await?;
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    gateway.is_down.store(true, SeqCst);
    let mut events = Vec::new();
    for _ in 0..25 {
        events.push(stage.ann.say(room, "hello").await?);
    }
    stage.server.kill_all();
    stage.server.restart().await?;
    gateway.is_down.store(false, SeqCst);
    for event in events {
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

#[tokio::test]
async fn another_worker_takes_over_the_pushers_of_one_that_dies() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
    let (mut gateway, stage) = Gateway::with_stage(topology).await?;
    let (room, mut waiting) = (&stage.room().await?, std::collections::BTreeSet::new());
    for name in (0..8).map(|number| format!("user{number}")) {
        let user = stage.server.homeserver.register(&name).await?;
        user.join(room).await?;
        user.post("/pushers/set", pusher(&name)).await?;
        waiting.insert(name);
    }
    gateway.is_down.store(true, SeqCst);
    let event = stage.ann.say(room, "hello").await?;
    let worker = stage.server.nodes()?.into_iter().rfind(|node| node.client_url.is_some()).unwrap();
    // Stopped, so that the supervisor does not bring it back.
    keys::signal(&worker, nix::sys::signal::SIGSTOP)?;
    gateway.is_down.store(false, SeqCst);
    while !waiting.is_empty() {
        let pushed = gateway.next().await?;
        assert_eq!(pushed["event_id"], event);
        waiting.remove(pushed["devices"][0]["pushkey"].as_str().unwrap());
    }
    Ok(())
}

/// Each turn costs a fence and a call, so their number decides whether a pusher keeps up.
/// The gateway answers none of a turn's calls until it has them all.
async fn send_backlog(rooms: usize, messages: usize, turns: &[usize]) -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let rooms = try_join_all((0..rooms).map(|_| stage.room())).await?;
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    stage.ann.say(&rooms[0], "holds up the rest").await?;
    let first = gateway.next_call().await?;
    let owed = say_in_each(&stage.ann, &rooms, messages).await?;
    drop(first);
    gateway.next().await?;
    for &size in turns {
        let mut calls = Vec::new();
        while calls.len() < size {
            calls.push(gateway.next_call().await?);
            assert!(!calls[0].is_closed(), "only {} of {size} came together", calls.len() - 1);
        }
        // Another call has as long as a fence and a read take.
        keys_of(&stage.bob).await?;
        assert!(gateway.waiting.is_empty(), "over {size} came together");
    }
    gateway.take_all(owed).await
}

#[tokio::test]
async fn a_backlog_is_pushed_sixteen_rooms_at_a_time() -> Result<()> {
    send_backlog(20, 2, &[16, 16, 4, 4]).await
}

#[tokio::test]
async fn another_room_passes_a_backlog_which_still_heeds_a_redaction() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (busy, quiet) = (stage.room().await?, stage.room().await?);
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    stage.ann.say(&busy, "holds up the rest").await?;
    let first = gateway.next_call().await?;
    let mut backlog = Vec::new();
    for nth in 0..10 {
        backlog.push(stage.ann.say(&busy, &nth.to_string()).await?);
    }
    drop(first);
    gateway.next().await?;
    let second = gateway.next_call().await?;
    let path = format!("/rooms/{}/redact/{}/1", escape(&busy), escape(&backlog.remove(7)));
    stage.ann.put(&path, json!({})).await?;
    let passing = stage.ann.say(&quiet, "passes").await?;
    drop(second);
    gateway.waiting = mpsc::unbounded_channel().1;
    let mut pushed = Vec::new();
    while pushed.len() < 10 {
        pushed.push(gateway.next().await?["event_id"].as_str().unwrap().to_owned());
    }
    let place = pushed.iter().position(|it| *it == passing);
    assert!(place.is_some_and(|it| it < 5), "it came at {place:?}");
    pushed.retain(|it| *it != passing);
    assert_eq!(pushed, backlog);
    Ok(())
}

#[tokio::test]
async fn one_rooms_backlog_is_pushed_one_event_at_a_time() -> Result<()> {
    send_backlog(1, 3, &[1, 1, 1]).await
}

#[tokio::test]
async fn a_backlog_of_many_rooms_outlasts_calls_that_fail_and_a_worker_that_dies() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let (mut gateway, stage) = Gateway::with_stage(topology).await?;
    let rooms = try_join_all((0..20).map(|_| stage.room())).await?;
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    let owed = say_in_each(&stage.ann, &rooms, 6).await?;
    let worker = stage.server.nodes()?.into_iter().rfind(|node| node.client_url.is_some()).unwrap();
    let mut calls = std::mem::replace(&mut gateway.waiting, mpsc::unbounded_channel().1);
    let answer = async {
        for number in 0.. {
            let call = calls.recv().await.unwrap();
            match number {
                10 | 11 | 70 | 72 | 100 => _ = call.send((StatusCode::BAD_GATEWAY, Value::Null)),
                40 => keys::signal(&worker, nix::sys::signal::SIGKILL)?,
                _ => {}
            }
        }
        Ok(())
    };
    tokio::select! {
        result = answer => result,
        result = gateway.take_all(owed) => result,
    }
}

#[tokio::test]
async fn a_quiet_room_whose_partition_is_down_stops_no_push_from_a_new_room() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 7, relay: 0, sync: 1 };
    let (mut gateway, stage) = Gateway::with_stage(topology).await?;
    let mut status = std::process::Command::new(env!("CARGO_BIN_EXE_halyard"));
    status.args(["admin", "--dir"]).arg(stage.server.data_dir()).args(["status", "--json"]);
    let status: Value = serde_json::from_slice(&status.output()?.stdout)?;
    let partitions = &status["groups"].as_array().unwrap()[1..];
    let lost = partitions[0]["replicas"].as_object().unwrap();
    let lost_replicas = |owner: &str| {
        let group = &partitions[usize::from(PartitionId::of(owner, partitions.len() as u16).0)];
        lost.keys().filter(|store| !group["replicas"][store].is_null()).count()
    };
    let names = (0..100).map(|number| format!("user{number}"));
    let mut names = names.filter(|name| lost_replicas(&format!("@{name}:halyard.test")) <= 1);
    let ann = stage.server.homeserver.register(&names.next().unwrap()).await?;
    let bob = stage.server.homeserver.register(&names.next().unwrap()).await?;
    let room_with = async |lost| loop {
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        if lost_replicas(&room).max(1) == lost {
            return anyhow::Ok(room);
        }
    };
    let (quiet, old, new) = (&room_with(3).await?, &room_with(1).await?, &room_with(1).await?);
    bob.join(quiet).await?;
    bob.join(old).await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    // The second comes in a later round than the one that read every room.
    for _ in 0..2 {
        let event = ann.say(old, "hello").await?;
        assert_eq!(gateway.next().await?["event_id"], event);
    }

    for store in stage.server.nodes()?.iter().filter(|node| lost.contains_key(&node.name)) {
        keys::signal(store, nix::sys::signal::SIGSTOP)?;
    }
    bob.join(new).await?;
    let event = ann.say(new, "welcome").await?;
    assert_eq!(gateway.next().await?["event_id"], event);
    Ok(())
}

#[tokio::test]
async fn a_pusher_ends_with_its_session_its_phone_or_its_key() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let own = TcpListener::bind("127.0.0.1:0").await?.local_addr()?;
    for url in [
        format!("https://{own}{PATH}"),
        format!("http://push.test{PATH}"),
        "https://push.test/".into(),
    ] {
        let mut unlisted = pusher("phone");
        unlisted["data"]["url"] = url.into();
        assert_eq!(
            attempt(bob, Method::POST, "/pushers/set", unlisted).await?,
            "400 M_INVALID_PARAM"
        );
    }

    ann.post("/pushers/set", pusher("phone")).await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    assert_eq!(keys_of(ann).await?, [""; 0]);
    bob.post("/pushers/set", json!({ "kind": null, "app_id": "app", "pushkey": "phone" })).await?;
    bob.post("/pushers/set", pusher("stale")).await?;
    ann.say(room, "hello").await?;
    assert_eq!(gateway.next().await?["devices"][0]["pushkey"], "stale");
    eventually("the key is dropped", async || Ok(keys_of(bob).await?.is_empty())).await?;

    let login =
        stage.open(Method::POST, "/v3/login", Some(password_of("bob", Device::PASSWORD))).await?;
    let mut tablet = bob.clone();
    tablet.access_token = login.body["access_token"].as_str().unwrap().into();
    tablet.post("/pushers/set", pusher("tablet")).await?;
    assert_eq!(keys_of(bob).await?, ["tablet"]);
    tablet.post("/logout", json!({})).await?;
    assert_eq!(keys_of(bob).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
async fn a_pusher_follows_changes_of_its_users_rules_and_name() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let (room, other) = (&stage.room().await?, &stage.room().await?);
    bob.post("/pushers/set", pusher("phone")).await?;
    let event = ann.say(room, "hello").await?;
    assert_eq!(gateway.next().await?["event_id"], event);

    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await?;
    let named =
        json!({ "conditions": [{ "kind": "contains_display_name" }], "actions": ["notify"] });
    bob.put("/pushrules/global/override/named", named).await?;
    ann.say(room, "muted, Robert").await?;
    let event = ann.say(other, "not muted").await?;
    assert_eq!(gateway.next().await?["event_id"], event);

    let renamed = json!({ "membership": "join", "displayname": "Robert" });
    bob.set_state(room, "m.room.member", &bob.user_id, renamed).await?;
    let event = ann.say(room, "now, Robert").await?;
    assert_eq!(gateway.next().await?["event_id"], event);
    Ok(())
}

/// Gives `user` a rule that is beyond the quota, as an account from Synapse may have.
async fn move_rule_in(stage: &Stage, user: &Device, kind: &str, mut rule: Value) -> Result<()> {
    (rule["rule_id"], rule["default"], rule["enabled"]) =
        ("moved".into(), false.into(), true.into());
    let mut rules = user.get("/pushrules/").await?;
    rules["global"][kind].as_array_mut().expect("it has such rules").push(rule);
    let cluster = cluster_of(stage).await?;
    let content = halyard_model::Json::of(&rules);
    let data = AccountData { room: None, kind: "m.push_rules".into(), content };
    Ok(cluster.write(SetAccountData { user: user.user_id.parse()?, data }).await?)
}

#[tokio::test]
async fn long_patterns_and_names_are_matched_like_short_ones() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let tweak = |name: &str| json!(["notify", { "set_tweak": name }]);
    let long = "a?".repeat(20_000);
    let rule = json!({ "pattern": "ha??est", "actions": tweak("adjacent") });
    bob.put("/pushrules/global/content/adjacent", rule).await?;
    let conditions = json!([{ "kind": "contains_display_name" }]);
    let rule = json!({ "conditions": conditions, "actions": tweak("named") });
    bob.put("/pushrules/global/override/named", rule).await?;
    let rule = json!({ "pattern": long, "actions": tweak("long") });
    move_rule_in(&stage, bob, "content", rule).await?;
    let renamed = json!({ "membership": "join", "displayname": long });
    bob.set_state(room, "m.room.member", &bob.user_id, renamed).await?;
    bob.post("/pushers/set", pusher("phone")).await?;

    let matching = "ab".repeat(20_000);
    for (body, tweak) in
        [("hi", "sound"), ("the harvest", "adjacent"), (&matching, "long"), (&long, "named")]
    {
        ann.say(room, body).await?;
        let tweaks = gateway.next().await?["devices"][0]["tweaks"].take();
        assert!(tweaks.get(tweak).is_some(), "{tweaks} lacks {tweak}");
    }
    Ok(())
}

/// With the whole path of each field spelt out, this message takes over 200 MiB.
#[tokio::test]
async fn many_fields_under_a_long_key_take_little_memory_to_judge() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, room) = (&stage.ann, &stage.room().await?);
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    let mut peak_mib_after = async |content| -> Result<u64> {
        let event = ann.send(room, "m.room.message", content).await?;
        assert_eq!(gateway.next().await?["event_id"], event);
        let status = std::fs::read_to_string(format!("/proc/{}/status", stage.server.pids()[0]))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        Ok(peak.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    };
    let before = peak_mib_after(json!({ "body": "hi" })).await?;
    let fields: Value = (0..3600).map(|number| (format!("{number:x}"), 0)).collect();
    let after = peak_mib_after(json!({ ".".repeat(32_000): fields })).await?;
    assert!(after < before + 100, "from {before} to {after} MiB");
    Ok(())
}

#[tokio::test]
async fn a_push_that_waited_tells_nothing_redacted_and_nothing_from_after_a_ban() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let rename = |name: &str| ann.set_state(room, "m.room.name", "", json!({ "name": name }));
    rename("before").await?;
    bob.post("/pushers/set", slow_pusher("phone")).await?;
    let secret = ann.say(room, "secret").await?;
    let call = gateway.next_call().await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    ann.put(&format!("/rooms/{room}/redact/{secret}/1"), json!({})).await?;
    let last = ann.say(room, "last").await?;
    ann.moderate(room, "ban", &bob.user_id).await?;
    rename("after").await?;
    _ = call.send((StatusCode::SERVICE_UNAVAILABLE, Value::Null));
    let pushed = gateway.next().await?;
    assert_eq!((&pushed["event_id"], &pushed["room_name"]), (&json!(last), &json!("before")));
    Ok(())
}

#[tokio::test]
async fn a_push_that_waited_is_judged_by_the_room_as_it_was_then() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let cy = stage.server.homeserver.register("cy").await?;
    bob.put("/pushrules/global/underride/.m.rule.message/actions", json!({ "actions": [] }))
        .await?;
    bob.post("/pushers/set", slow_pusher("phone")).await?;
    let first = ann.say(room, "first").await?;
    let call = gateway.next_call().await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    let direct = ann.say(room, "to the two of us").await?;
    cy.join(room).await?;
    ann.say(room, "to the group").await?;
    ann.set_power(room, &[(&cy.user_id, 50)]).await?;
    let to_all = mention(&cy, room, json!({ "room": true })).await?;
    ann.set_power(room, &[(&cy.user_id, 0)]).await?;
    let last = mention(ann, room, json!({ "user_ids": [bob.user_id] })).await?;
    drop(call);
    for event in [first, direct, to_all, last] {
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

#[tokio::test]
async fn an_event_is_pushed_however_it_is_dated() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (room, far) = (&stage.room().await?, &stage.far.user("far"));
    stage.far.join(room, far).await?;
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    for timestamp in [halyard_model::now_ms() - 48 * 3600 * 1000, 1].map(Some) {
        let event =
            stage.far.send(room, Draft { timestamp, ..Draft::message(far, "hello") }).await?;
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

/// The pauses between attempts are left out, and still add up.
async fn without_pauses(dir: &std::path::Path) -> Result<(Gateway, Stage)> {
    let (executable, halyard) = (dir.join("hasty"), env!("CARGO_BIN_EXE_halyard"));
    fs::write(
        &executable,
        format!("#!/bin/sh\nexec env FAILPOINTS=push.pause=return '{halyard}' \"$@\"\n"),
    )?;
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755))?;
    Gateway::launch(Launch::new(&executable, Topology::Serve)).await
}

/// Ten pauses are shorter than the ten minutes of which a day has 144. Returns the call that follows.
async fn fail(
    gateway: &mut Gateway,
    long_pauses: usize,
) -> Result<oneshot::Sender<(StatusCode, Value)>> {
    for _ in 0..10 + long_pauses {
        _ = gateway.next_call().await?.send((StatusCode::BAD_GATEWAY, json!({})));
    }
    gateway.next_call().await
}

#[tokio::test]
async fn a_gateway_that_refuses_counts_has_not_shown_that_it_works() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut gateway, stage) = without_pauses(dir.path()).await?;
    let room = &stage.room().await?;
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    let event = stage.ann.say(room, "waits").await?;
    let mut probes = 0;
    while probes < 2 {
        let call = gateway.next_call().await?;
        let before = std::mem::replace(&mut probes, gateway.mere_counts.load(SeqCst));
        let status =
            if probes > before { StatusCode::BAD_REQUEST } else { StatusCode::BAD_GATEWAY };
        _ = call.send((status, json!({})));
    }
    drop(gateway.next_call().await?);
    assert_eq!(gateway.next().await?["event_id"], event);
    Ok(())
}

#[tokio::test]
async fn an_outage_counts_no_longer_once_nothing_waits() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut gateway, stage) = without_pauses(dir.path()).await?;
    let room = &stage.room().await?;
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    let regretted = stage.ann.say(room, "regretted").await?;
    let call = fail(&mut gateway, 20).await?;
    let cluster = cluster_of(&stage).await?;
    let id = PusherId { user: stage.bob.user_id.parse()?, app: "app".into(), key: "phone".into() };
    let failing_for = async || {
        let stored =
            cluster.read(&*cluster.frontier().await?, ReadPusher { id: id.clone() }).await?;
        anyhow::Ok(stored.unwrap().failing_for)
    };
    assert!(!failing_for().await?.is_zero());
    stage.ann.put(&format!("/rooms/{room}/redact/{}/1", escape(&regretted)), json!({})).await?;
    _ = call.send((StatusCode::BAD_GATEWAY, json!({})));
    let is_cleared = async {
        while !failing_for().await?.is_zero() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    timeout(Duration::from_secs(60), is_cleared).await?
}

#[tokio::test]
async fn a_waiting_push_loses_the_names_that_are_redacted() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, room) = (&stage.ann, &stage.room().await?);
    let member = json!({ "membership": "join", "displayname": "secret" });
    let names = [
        ann.set_state(room, "m.room.name", "", json!({ "name": "secret" })).await?,
        ann.set_state(room, "m.room.member", &ann.user_id, member).await?,
    ];
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    let event = ann.say(room, "look").await?;
    let call = gateway.next_call().await?;
    for (nth, name) in names.iter().enumerate() {
        ann.put(&format!("/rooms/{room}/redact/{}/{nth}", escape(name)), json!({})).await?;
    }
    _ = call.send((StatusCode::BAD_GATEWAY, json!({})));
    drop(gateway.next_call().await?);
    let pushed = gateway.next().await?;
    assert!(pushed["event_id"] == event && !pushed.to_string().contains("secret"), "{pushed}");
    Ok(())
}

#[tokio::test]
async fn a_push_is_passed_over_only_if_it_has_failed_for_a_day_and_its_gateway_works() -> Result<()>
{
    let dir = tempfile::tempdir()?;
    let (mut gateway, mut stage) = without_pauses(dir.path()).await?;
    let room = &stage.room().await?;
    stage.bob.post("/pushers/set", slow_pusher("phone")).await?;
    stage.ann.say(room, "never taken").await?;
    let _unanswered = fail(&mut gateway, 100).await?;
    stage.server.kill_all();
    stage.server.restart().await?;
    _ = fail(&mut gateway, 44).await?.send((StatusCode::BAD_GATEWAY, json!({})));
    drop(gateway.next_call().await?);
    assert!(gateway.next_of_any_kind().await?["event_id"].is_null());
    _ = gateway.next_call().await?.send((StatusCode::BAD_GATEWAY, json!({})));

    let next = stage.ann.say(room, "next").await?;
    drop(gateway.next_call().await?);
    assert_eq!(gateway.next().await?["event_id"], next);
    let last = stage.ann.say(room, "gets a whole day again").await?;
    let call = fail(&mut gateway, 144).await?;
    assert_eq!(gateway.mere_counts.load(SeqCst), 1, "the gateway was tested before a day was over");
    drop(call);
    assert_eq!(gateway.next().await?["event_id"], last);
    let owed = [stage.ann.say(room, "outlasts").await?, stage.ann.say(room, "an outage").await?];
    let call = fail(&mut gateway, 300).await?;
    gateway.waiting.close();
    drop(call);
    for event in owed {
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

#[tokio::test]
async fn a_late_rejection_spares_a_pusher_that_was_set_again() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    bob.post("/pushers/set", slow_pusher("phone")).await?;
    let event = ann.say(room, "hello").await?;
    let call = gateway.next_call().await?;
    bob.post("/pushers/set", pusher("phone")).await?;
    _ = call.send((StatusCode::OK, json!({ "rejected": ["phone"] })));
    assert_eq!(gateway.next().await?["event_id"], event);
    assert_eq!(keys_of(bob).await?, ["phone"]);
    Ok(())
}

#[tokio::test]
async fn a_message_that_is_redacted_just_after_it_was_read_is_not_pushed() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    bob.post("/pushers/set", slow_pusher("phone")).await?;
    let first = ann.say(room, "first").await?;
    let call = gateway.next_call().await?;
    // These three are read together once that call ends.
    let second = ann.say(room, "second").await?;
    let secret = ann.say(room, "secret").await?;
    let last = ann.say(room, "last").await?;
    drop(call);
    let call = gateway.next_call().await?;
    ann.put(&format!("/rooms/{room}/redact/{secret}/1"), json!({})).await?;
    drop(call);
    drop(gateway.next_call().await?);
    for event in [first, second, last] {
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

#[tokio::test]
async fn nothing_is_pushed_to_a_locked_account() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    bob.post("/pushers/set", pusher("phone")).await?;
    stage.operate("lock bob").await?;
    ann.say(room, "while he is locked").await?;
    let admin = halyard::local::configs(&stage.server.data_dir())?[0].node.admin_listen.unwrap();
    let metrics = format!("http://{admin}/metrics");
    let client = reqwest::Client::builder().no_proxy().build()?;
    let is_dealt_with = async || {
        Ok(client.get(&metrics).send().await?.text().await?.contains("halyard_pushes_total{"))
    };
    eventually("the message is dealt with", is_dealt_with).await?;
    stage.operate("unlock bob").await?;
    let event = ann.say(room, "afterwards").await?;
    assert_eq!(gateway.next().await?["event_id"], event);
    Ok(())
}

/// Each of the others' pushers takes many minutes over these messages.
#[tokio::test]
async fn many_accounts_with_slow_rules_hold_up_nobody_elses_push() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, hall, private) = (&stage.ann, &stage.room().await?, &stage.room().await?);
    let condition = json!({ "kind": "event_match", "key": "content.body", "pattern": "?z" });
    let rule = json!({ "conditions": vec![condition; 15_000], "actions": [] });
    for name in (0..17).map(|number| format!("slow{number}")) {
        let user = stage.server.homeserver.register(&name).await?;
        user.join(hall).await?;
        move_rule_in(&stage, &user, "override", rule.clone()).await?;
        user.post("/pushers/set", pusher(&name)).await?;
    }
    stage.bob.leave(hall).await?;
    // Many rules and a long text are not slow by themselves.
    for number in 0..200 {
        let muted = format!("room/!{number:043}:elsewhere.test");
        for rule in [muted, format!("content/word{number}")] {
            let body = json!({ "pattern": format!("word{number}"), "actions": [] });
            stage.bob.put(&format!("/pushrules/global/{rule}"), body).await?;
        }
    }
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    for _ in 0..3 {
        ann.say(hall, &("a ".repeat(30_000) + "zz")).await?;
    }
    for _ in 0..10 {
        let event = ann.say(private, &"log line\n".repeat(5_000)).await?;
        assert_eq!(gateway.next().await?["event_id"], event);
    }
    Ok(())
}

#[tokio::test]
async fn a_denied_servers_message_is_not_pushed_as_news_or_when_it_comes_late() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (far, near, room) = (&stage.far, stage._remotes.get("near.test")?, &stage.room().await?);
    let (fay, ned) = (&far.user("fay"), &near.user("ned"));
    far.join(room, fay).await?;
    near.join(room, ned).await?;
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    stage.server.admin(&["servers", "deny", "near.test"]).await?;
    for is_late in [false, true, false] {
        let spam = near.build(room, Draft::message(ned, "spam")).await?;
        far.set_hidden(room, &spam, is_late)?;
        let reply = far.send(room, Draft::message(fay, "reply")).await?;
        far.deliver(room, &[spam]).await?;
        assert_eq!(gateway.next().await?["event_id"], reply);
    }
    Ok(())
}

#[tokio::test]
async fn an_invite_from_another_server_is_pushed_with_its_names_and_its_membership() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (far, fay) = (&stage.far, &stage.far.user("fay"));
    stage.bob.post("/pushers/set", pusher("phone")).await?;
    let room = &far.create_room(fay, "11", "invite")?;
    for (kind, key, content) in [
        ("m.room.name", "", json!({ "name": "Allotment" })),
        ("m.room.canonical_alias", "", json!({ "alias": "#plot:far.test" })),
        ("m.room.member", &**fay, json!({ "membership": "join", "displayname": "Fay" })),
    ] {
        far.build(room, Draft::state(fay, kind, key, content)).await?;
    }
    let invite = far.invite(room, fay, &stage.bob.user_id).await?;
    let mut pushed = gateway.next().await?;
    pushed.as_object_mut().unwrap().remove("devices");
    let expected = json!({
        "event_id": invite, "room_id": room, "type": "m.room.member", "prio": "high",
        "sender": fay, "sender_display_name": "Fay",
        "room_name": "Allotment", "room_alias": "#plot:far.test",
        "content": { "membership": "invite" }, "membership": "invite", "user_is_target": true,
        "counts": { "unread": 0 },
    });
    assert_eq!(pushed, expected);
    Ok(())
}

#[tokio::test]
async fn power_levels_with_a_key_that_is_no_user_id_still_say_who_may_mention_the_room()
-> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let fay = &stage.far.user("fay");
    ann.set_power(room, &[(fay, 100)]).await?;
    stage.far.join(room, fay).await?;
    let mut levels = ann.get(&format!("/rooms/{room}/state/m.room.power_levels")).await?;
    levels["users"]["@odd:"] = 1.into();
    levels["users"][&bob.user_id] = 50.into();
    stage.far.send(room, Draft::state(fay, "m.room.power_levels", "", levels)).await?;
    ann.post("/pushers/set", pusher("phone")).await?;
    mention(bob, room, json!({ "room": true })).await?;
    assert_eq!(gateway.next().await?["devices"][0]["tweaks"]["highlight"], true);
    let synced = sync(ann, &Value::Null).await?;
    assert_eq!(synced["rooms"]["join"][room]["unread_notifications"]["highlight_count"], 1);
    Ok(())
}

#[tokio::test]
async fn a_push_counts_what_is_unread_in_all_rooms_and_reading_lowers_that() -> Result<()> {
    let (mut gateway, stage) = Gateway::with_stage(Topology::Serve).await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let (room, other, muted) = (&stage.room().await?, &stage.room().await?, &stage.room().await?);
    bob.put(&format!("/pushrules/global/room/{muted}"), json!({ "actions": [] })).await?;
    ann.say(muted, "chatter").await?;
    let earlier = ann.say(other, "before the pusher").await?;
    let mut discreet = pusher("phone");
    discreet["data"]["format"] = "event_id_only".into();
    bob.post("/pushers/set", discreet).await?;
    ann.say(room, "hello").await?;
    assert_eq!(gateway.next().await?["counts"], json!({ "unread": 2 }));
    let call = ann.send(room, "m.call.invite", json!({})).await?;
    assert_eq!(gateway.next().await?["counts"], json!({ "unread": 3, "missed_calls": 1 }));
    for (room, event, left) in [(room, call, 1), (other, earlier, 0)] {
        bob.post(&format!("/rooms/{room}/receipt/m.read/{}", escape(&event)), json!({})).await?;
        let pushed = gateway.next_of_any_kind().await?;
        assert_eq!((&pushed["counts"], pushed.get("event_id")), (&json!({ "unread": left }), None));
    }
    Ok(())
}

#[tokio::test]
async fn a_push_goes_to_the_whole_url_and_again_after_a_proxys_web_page() -> Result<()> {
    let (listener, (note, mut calls)) =
        (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    launch.flags.push(format!("--peer=push.test=http://{}/prefix", listener.local_addr()?));
    let proxy = async move |uri: axum::http::Uri, Json(mut body): Json<Value>| {
        _ = note.send((uri.to_string(), body["notification"]["event_id"].take()));
        "<html>We will be back soon</html>"
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(proxy)).into_future());
    let stage = Stage::launch(launch).await?;
    let (room, mut pusher) = (stage.room().await?, pusher("phone"));
    pusher["data"]["url"] = format!("https://push.test{PATH}?auth=secret").into();
    stage.bob.post("/pushers/set", pusher).await?;
    let event = stage.ann.say(&room, "hello").await?;
    for _ in 0..2 {
        let call = timeout(Duration::from_secs(60), calls.recv()).await?;
        assert_eq!(call, Some((format!("/prefix{PATH}?auth=secret"), json!(event))));
    }
    Ok(())
}
