//! A panic in each place that contains one costs that piece of work, and nothing else. Nor does
//! an upgrade that fails halfway leave a room behind, or a write that stalls undo a later one.
//!
//! Failpoints are changed from inside a process, so the server runs in this one.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{Json, Router, routing::post};
use clap::Parser;
use futures::future::try_join_all;
use halyard::local::{ServeArgs, serve};
use halyard_check::{
    Setup,
    judge::judge,
    play,
    schedule::{Ordeal, Schedule},
};
use halyard_sim::{
    Device, Draft, Homeserver, Launch, Method, RemoteServer, Remotes, Topology, free_address,
};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::mpsc,
    task::block_in_place,
    time::{sleep, timeout},
};

const NOTIFY: &str = "/_matrix/push/v1/notify";
const LOOK_EVERY: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Serve {
    #[command(flatten)]
    args: ServeArgs,
}

/// The next such work panics when it has done everything else.
fn arm(work: &str) {
    fail::cfg(work, "1*panic(on purpose)").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_server_goes_on_giving_right_answers() -> Result<()> {
    let (remotes, folder) = (Remotes::start(&["far.test"]).await?, tempfile::tempdir()?);
    let (gateway, (take, mut pushed)) =
        (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
    let (mut launch, listen) = (Launch::new("", Topology::Serve), free_address()?);
    let peers =
        remotes.peers().into_iter().chain([format!("push.test=http://{}", gateway.local_addr()?)]);
    launch.flags.extend(peers.map(|peer| format!("--peer={peer}")));
    let notify = async move |Json(body): Json<Value>| {
        _ = take.send(body);
        r#"{"rejected":[]}"#
    };
    tokio::spawn(axum::serve(gateway, Router::new().route(NOTIFY, post(notify))).into_future());
    let server = Homeserver::new(&launch.server_name, &[format!("http://{listen}")])?;
    remotes.connect(&server);

    let story = async {
        while !server.is_healthy().await {
            sleep(LOOK_EVERY).await;
        }
        let (ann, bob) = (server.register("ann").await?, server.register("bob").await?);
        let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
        let far = remotes.get("far.test")?;
        far.answer("/v1/query/profile", json!({ "displayname": "Fay" }));
        for (work, path, status) in [
            ("request", "/account/whoami", 400),
            ("Query.ListDevices", "/devices", 500),
            ("answer", "/profile/@fay:far.test", 502),
        ] {
            let right = ann.get(path).await?;
            arm(work);
            assert_eq!(ann.request_once(Method::GET, path, None).await?.status, status, "{work}");
            assert_eq!(ann.get(path).await?, right);
        }

        // Neither its rows nor the room's memo survive a command, so its retry is a new one.
        let send = async |body: &str| {
            let path = format!("/rooms/{room}/send/m.room.message/1");
            ann.request_once(Method::PUT, &path, Some(&json!({ "body": body }))).await
        };
        let newest = async || bob.get(&format!("/rooms/{room}/messages?dir=b&limit=2")).await;
        let before = newest().await?["chunk"][0]["event_id"].take();
        arm("Command.SendEvent");
        assert_eq!(send("lost").await?.status, 500);
        assert_eq!(send("kept").await?.status, 200);
        let after = newest().await?["chunk"].take();
        assert_eq!(
            (&after[0]["content"]["body"], &after[1]["event_id"]),
            (&json!("kept"), &before)
        );

        let join = far.join(&room, "@fay:far.test").await?;
        let said = far.build(&room, Draft::message("@fay:far.test", "hi").after([join])).await?;
        let path = format!("/rooms/{room}/event/{said}");
        // A transaction whose first try fails is checked again, so every check panics.
        fail::cfg("event", "panic(on purpose)").unwrap();
        _ = far.deliver(&room, &[&said]).await;
        fail::remove("event");
        assert_eq!(ann.request_once(Method::GET, &path, None).await?.status, 404);
        far.deliver(&room, &[&said]).await?;
        ann.get(&path).await?;

        let pusher = json!({
            "kind": "http", "app_id": "app", "pushkey": "phone", "lang": "en",
            "app_display_name": "App", "device_display_name": "Phone",
            "data": { "url": format!("https://push.test{NOTIFY}") },
        });
        bob.post("/pushers/set", pusher).await?;
        // Rules that could not be read are read again.
        arm("push.rules");
        for work in ["push", "push.body"] {
            arm(work);
            ann.say(&room, "lost").await?;
            let kept = ann.say(&room, "kept").await?;
            assert_eq!(pushed.recv().await.context("a push")?["notification"]["event_id"], kept);
        }
        anyhow::Ok(())
    };
    let stories = async {
        timeout(PATIENCE, story).await??;
        timeout(PATIENCE * 2, upgrades_that_fail(server.register("cara").await?)).await??;
        timeout(PATIENCE, a_new_profile_that_stalls(server.register("eve").await?)).await??;
        let (gus, far) = (server.register("gus").await?, remotes.get("far.test")?);
        timeout(PATIENCE, a_typist_who_is_banned_meanwhile(gus, far)).await??;
        timeout(PATIENCE, an_upgrade_during_bans(server.register("dan").await?)).await?
    };
    // The first word, `serve`, passes for the program's name.
    let Serve { args } = Serve::parse_from(launch.arguments(folder.path(), listen));
    tokio::select! {
        ended = serve(args) => ended.and(Err(anyhow::anyhow!("the server ended"))),
        told = stories => told,
    }
}

/// An upgrade's `SendEvents` sets up the new room, and its `ReplaceRoom` closes the old one.
async fn upgrades_that_fail(cara: Device) -> Result<()> {
    let old = cara.create_room(json!({ "room_alias_name": "deck" })).await?;
    let (path, to) = (format!("/rooms/{old}/upgrade"), json!({ "new_version": "12" }));
    let upgrade =
        async || anyhow::Ok(cara.request_once(Method::POST, &path, Some(&to)).await?.status);
    let joined = async || anyhow::Ok(cara.get("/joined_rooms").await?["joined_rooms"].take());
    let upgrade_stalling_at = async |command: &str| {
        let (calls, is_stalled) = (AtomicU32::new(1), Arc::new(AtomicBool::new(true)));
        let stalls = is_stalled.clone();
        let stall = move || {
            let is_first = calls.fetch_add(1, SeqCst) == 1;
            while is_first && stalls.load(SeqCst) {
                block_in_place(|| std::thread::sleep(LOOK_EVERY));
            }
        };
        fail::cfg_callback(command, stall).unwrap();
        let status = upgrade().await;
        is_stalled.store(false, SeqCst);
        status
    };

    arm("Command.SendEvents");
    assert_eq!((upgrade().await?, joined().await?), (500, json!([old])));
    assert_eq!(upgrade_stalling_at("Command.SendEvents").await?, 503);
    while joined().await? != json!([old]) {
        sleep(LOOK_EVERY).await;
    }

    assert_eq!(upgrade_stalling_at("Command.ReplaceRoom").await?, 503);
    let addressed = async || cara.get("/directory/room/%23deck:halyard.test").await;
    while addressed().await?["room_id"] == old {
        sleep(LOOK_EVERY).await;
    }
    let tombstone = cara.get(&format!("/rooms/{old}/state/m.room.tombstone")).await?;
    let (new, joined) = (&tombstone["replacement_room"], joined().await?);
    assert_eq!(&addressed().await?["room_id"], new);
    assert!(joined == json!([old, new]) || joined == json!([new, old]), "{joined}");
    Ok(())
}

/// While the new room is set up, one user is banned from the old one and another is forgiven.
async fn an_upgrade_during_bans(dan: Device) -> Result<()> {
    let old = dan.create_room(json!({})).await?;
    let act = async |action: &str, nth: u32| {
        let target = json!({ "user_id": format!("@u{nth}:halyard.test") });
        dan.post(&format!("/rooms/{old}/{action}"), target).await
    };
    // So many are copied on a thread of their own, in the command's second try.
    for nth in 0..20 {
        act("ban", nth).await?;
    }
    let (calls, (stall, mut stalled)) = (AtomicU32::new(1), mpsc::unbounded_channel());
    let stall_second = move || {
        if calls.fetch_add(1, SeqCst) == 2 {
            let (release, released) = std::sync::mpsc::channel::<()>();
            _ = stall.send(release);
            _ = released.recv();
        }
    };
    fail::cfg_callback("Command.SendEvents", stall_second).unwrap();
    let moderate = async {
        let _release = stalled.recv().await;
        act("ban", 20).await?;
        act("unban", 0).await
    };
    let path = format!("/rooms/{old}/upgrade");
    let (upgraded, _) =
        tokio::try_join!(dan.post(&path, json!({ "new_version": "12" })), moderate)?;

    let new = upgraded["replacement_room"].as_str().context("a room")?;
    for (nth, due) in [(0, "leave"), (1, "ban"), (20, "ban")] {
        let path = format!("/rooms/{new}/state/m.room.member/@u{nth}:halyard.test");
        let held = dan.request_once(Method::GET, &path, None).await?.body;
        assert_eq!(held["membership"].as_str().unwrap_or("leave"), due, "user {nth}");
    }
    let all = halyard_sim::escape(r#"{"room":{"include_leave":true}}"#);
    let rooms = dan.get(&format!("/sync?filter={all}")).await?["rooms"].take();
    assert_eq!(rooms["leave"], Value::Null, "a room was made in vain");
    Ok(())
}

/// It has been decided, and is not yet committed, when names are set for single rooms.
async fn a_new_profile_that_stalls(eve: Device) -> Result<()> {
    let mut rooms = try_join_all((0..9).map(|_| eve.create_room(json!({})))).await?;
    let (eve, plain, user) = (&eve, rooms.pop().context("a room")?, &eve.user_id);
    let own = |room: &str| format!("/rooms/{room}/state/m.room.member/{user}");
    let rename = async |name: &str, rooms: &[String]| {
        eve.put(&format!("/profile/{user}/displayname"), json!({ "displayname": name })).await?;
        for room in rooms {
            while eve.get(&own(room)).await?["displayname"] != name {
                sleep(LOOK_EVERY).await;
            }
        }
        anyhow::Ok(())
    };
    let (stall, mut stalled) = mpsc::unbounded_channel();
    let wait = move || {
        let (release, released) = std::sync::mpsc::channel::<()>();
        _ = stall.send(release);
        _ = block_in_place(|| released.recv());
    };
    fail::cfg_callback("Command.SetProfile", wait).unwrap();
    let name = async |room: &String| {
        eve.put(&own(room), json!({ "membership": "join", "displayname": "later" })).await
    };
    let mut naming = pin!(try_join_all(rooms.iter().map(name)));
    let name_rooms = async {
        let release = stalled.recv().await;
        // They may wait for the profile or pass it, but must outlast it.
        let early = timeout(Duration::from_millis(500), &mut naming).await;
        drop((release, stalled));
        if let Ok(named) = early { named } else { naming.await }
    };
    tokio::try_join!(rename("earlier", std::slice::from_ref(&plain)), name_rooms)?;

    rename("last", &rooms).await?;
    for room in &rooms {
        let newest = eve.get(&format!("/rooms/{room}/messages?dir=b&limit=2")).await?;
        assert_eq!(newest["chunk"][1]["content"]["displayname"], "later");
    }
    Ok(())
}

/// No client notices this panic, since a delivered message is deleted in the background.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_contained_panic_fails_the_fault_check() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (executable, halyard) = (dir.path().join("panicking"), env!("CARGO_BIN_EXE_halyard"));
    let failpoint = "FAILPOINTS=Command.AcknowledgeToDevice=1*panic";
    fs::write(&executable, format!("#!/bin/sh\nexec env '{failpoint}' '{halyard}' \"$@\"\n"))?;
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755))?;
    let setup = Setup { executable, dir: dir.path().join("run"), faketime: None, previous: None };
    let mut schedule = Schedule::new(Ordeal::Faults, 1);
    schedule.episodes.truncate(1);
    let mut wrong = judge(&play(&schedule, &setup).await?).violations;
    wrong.retain(|violation| !violation.promise.is_time_bound());
    assert!(wrong.iter().any(|it| it.evidence.contains("a panic was contained")), "{wrong:?}");
    Ok(())
}

/// The log refuses the stalled notice, since a later one came first. By its next offer she is banned.
async fn a_typist_who_is_banned_meanwhile(gus: Device, far: &RemoteServer) -> Result<()> {
    let (room, fay) =
        (&gus.create_room(json!({ "preset": "public_chat" })).await?, &far.user("fay"));
    far.join(room, fay).await?;
    let notice = |typing: bool| {
        let content = json!({ "room_id": room, "user_id": fay, "typing": typing });
        far.transaction(Vec::new(), vec![json!({ "edu_type": "m.typing", "content": content })])
    };
    let (has_begun, is_stalled) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let stalls = is_stalled.clone();
    let stall = move || {
        if !has_begun.swap(true, SeqCst) {
            stalls.store(true, SeqCst);
            while stalls.load(SeqCst) {
                block_in_place(|| std::thread::sleep(LOOK_EVERY));
            }
        }
    };
    fail::cfg_callback("Query.AdmitServer", stall).unwrap();
    let overtaking = async {
        while !is_stalled.load(SeqCst) {
            sleep(LOOK_EVERY).await;
        }
        notice(false).await?;
        gus.moderate(room, "ban", fay).await?;
        // The worker follows the room from here on, and so has not seen the ban.
        gus.get("/sync").await?;
        is_stalled.store(false, SeqCst);
        Ok(())
    };
    tokio::try_join!(notice(true), overtaking)?;
    let shown = gus.get("/sync").await?["rooms"]["join"][room]["ephemeral"].to_string();
    assert!(!shown.contains(fay), "{shown}");
    Ok(())
}
