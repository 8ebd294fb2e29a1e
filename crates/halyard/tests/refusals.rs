//! A request of several writes may find a partition full at any of them. It must then get 429 only
//! if it had no effect, and 200 only if it had all of it.
//!
//! Each request is tried with the partitions full from its first write on, then from its second, and
//! so on. That is a failpoint, which is changed from inside a process, so the server runs in this one.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use halyard::local::{ServeArgs, serve};
use halyard_sim::{
    Device, Homeserver, Launch, Method, RemoteServer, Remotes, Reply, Topology, escape,
    free_address,
};
use serde_json::{Value, json};
use tokio::{
    process::Command,
    sync::mpsc,
    time::{sleep, timeout},
};

const FULL: &str = "partition.full";
/// More than any request makes.
const WRITES: u32 = 16;
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Serve {
    #[command(flatten)]
    args: ServeArgs,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_status_tells_the_truth_whichever_write_is_refused() -> Result<()> {
    let (mut launch, listen) = (Launch::new("", Topology::Serve), free_address()?);
    launch.flags.push(format!("--peer=push.test=http://{}", free_address()?));
    let server = Homeserver::new(&launch.server_name, &[format!("http://{listen}")])?;
    let (folder, remotes) = (tempfile::tempdir()?, Remotes::start(&["far.test"]).await?);
    launch.flags.extend(remotes.peers().iter().map(|peer| format!("--peer={peer}")));
    remotes.connect(&server);
    let far = &remotes.servers()[0];
    let stories = async {
        while !server.is_healthy().await {
            sleep(Duration::from_millis(50)).await;
        }
        let (ann, bob) = (server.register("ann").await?, server.register("bob").await?);
        sweep(&[429, 503, 200], |nth, taken| a_phone_changes_hands(&ann, &bob, nth, taken)).await?;
        sweep(&[429, 200], |nth, taken| a_public_room_is_made(&server, nth, taken)).await?;
        sweep(&[429, 503, 200], |_, taken| a_far_room_is_joined(&bob, far, taken)).await?;
        sweep(&[429, 503, 200], |nth, taken| a_far_user_is_invited(&bob, far, nth, taken)).await?;
        make_admin(folder.path(), "ann").await?;
        sweep(&[429, 503, 200], |nth, taken| an_admin_changes_a_profile(&ann, &bob, nth, taken))
            .await
    };
    // The first word, `serve`, passes for the program's name.
    let Serve { args } = Serve::parse_from(launch.arguments(folder.path(), listen));
    tokio::select! {
        ended = serve(args) => ended.and(Err(anyhow!("the server ended"))),
        told = timeout(PATIENCE, stories) => told.context("a status never came")?,
    }
}

/// Plays the story with a number of its own, and each count of writes that are taken. The server's
/// own writes can use up that count, so this goes on until each `due` status has come.
async fn sweep<Story: Future<Output = Result<u16>>>(
    due: &[u16],
    story: impl Fn(u32, u32) -> Story,
) -> Result<()> {
    let (mut seen, mut nth) = (BTreeSet::new(), 0);
    while nth < WRITES || !due.iter().all(|status| seen.contains(status)) {
        let status = story(nth, nth % WRITES).await?;
        println!("{status} when {} writes are taken", nth % WRITES);
        assert!([200, 429, 503].contains(&status));
        seen.insert(status);
        nth += 1;
    }
    Ok(())
}

async fn until_full(taken: u32, request: impl Future<Output = Result<Reply>>) -> Result<Reply> {
    fail::cfg(FULL, &format!("{taken}*off->return")).unwrap();
    let reply = request.await;
    fail::remove(FULL);
    reply
}

async fn post_until_full(device: &Device, path: &str, body: &Value, taken: u32) -> Result<Reply> {
    until_full(taken, device.request_once(Method::POST, path, Some(body))).await
}

/// The new owner's pusher is set, and then the old owner's is deleted.
async fn a_phone_changes_hands(old: &Device, new: &Device, nth: u32, taken: u32) -> Result<u16> {
    let key = format!("phone-{nth}");
    let pusher = json!({
        "kind": "http", "app_id": "app", "pushkey": key, "lang": "en",
        "app_display_name": "App", "device_display_name": "Phone",
        "data": { "url": "https://push.test/_matrix/push/v1/notify" },
    });
    let has_it = async |device: &Device| {
        let pushers = device.get("/pushers").await?["pushers"].take();
        anyhow::Ok(pushers.as_array().context("a list")?.iter().any(|it| it["pushkey"] == key))
    };
    old.post("/pushers/set", pusher.clone()).await?;
    let status = post_until_full(new, "/pushers/set", &pusher, taken).await?.status;
    if status == 503 {
        new.post("/pushers/set", pusher).await?;
    }
    let owners = (has_it(old).await?, has_it(new).await?);
    assert_eq!(owners, (status == 429, status != 429), "after {status}");
    // An account may have only so many.
    for device in [old, new] {
        device
            .post("/pushers/set", json!({ "kind": null, "app_id": "app", "pushkey": key }))
            .await?;
    }
    Ok(status)
}

async fn a_public_room_is_made(server: &Homeserver, nth: u32, taken: u32) -> Result<u16> {
    let maker = server.register(&format!("maker-{nth}")).await?;
    let body = json!({ "visibility": "public" });
    let reply = post_until_full(&maker, "/createRoom", &body, taken).await?;
    if reply.status == 200 {
        let room = escape(reply.body["room_id"].as_str().context("a room")?);
        let listing = maker.get(&format!("/directory/list/room/{room}")).await?;
        assert_eq!(listing["visibility"], "public");
    } else if reply.status == 429 {
        assert_eq!(maker.get("/joined_rooms").await?["joined_rooms"], json!([]));
    }
    Ok(reply.status)
}

async fn a_far_room_is_joined(user: &Device, far: &RemoteServer, taken: u32) -> Result<u16> {
    let room = far.create_room(&far.user("fay"), "11", "public")?;
    let (tips, path) = (far.tips(&room)?, format!("/join/{}?via={}", escape(&room), far.name()));
    let status = post_until_full(user, &path, &json!({}), taken).await?.status;
    assert!(status != 429 || far.tips(&room)? == tips, "the host has a join that got 429");
    Ok(status)
}

/// An invite that their server has signed, and that the room then lacks, is taken back.
async fn a_far_user_is_invited(
    user: &Device,
    far: &RemoteServer,
    nth: u32,
    taken: u32,
) -> Result<u16> {
    let (room, invitee) = (user.create_room(json!({})).await?, far.user(&format!("guest-{nth}")));
    let ((tell, mut told), named) = (mpsc::unbounded_channel(), invitee.clone());
    far.put_behind(move |path, body| {
        if String::from_utf8_lossy(body).contains(&named) {
            _ = tell.send(path.to_owned());
        }
        None
    });
    let path = format!("/rooms/{}", escape(&room));
    let body = json!({ "user_id": invitee });
    let reply = post_until_full(user, &format!("{path}/invite"), &body, taken).await?;
    let was_signed = told.try_recv().is_ok();
    assert!(reply.status != 429 || !was_signed, "their server has an invite that got 429");
    let is_held =
        user.get(&format!("{path}/state/m.room.member/{}", escape(&invitee))).await.is_ok();
    if was_signed && !is_held {
        assert!(told.recv().await.context("a withdrawal")?.contains("/send/"));
    }
    Ok(reply.status)
}

async fn make_admin(folder: &Path, name: &str) -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_halyard"));
    command.arg("admin").arg("--dir").arg(folder).args(["accounts", "make-admin", name]);
    // It can time out on a busy machine.
    while !command.status().await?.success() {
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

/// The name is written, and then the picture.
async fn an_admin_changes_a_profile(
    admin: &Device,
    user: &Device,
    nth: u32,
    taken: u32,
) -> Result<u16> {
    let path = format!("/_synapse/admin/v2/users/{}", escape(&user.user_id));
    let body = json!({ "displayname": format!("{nth}"), "avatar_url": format!("mxc://a/{nth}") });
    let reply = until_full(taken, admin.request_once(Method::PUT, &path, Some(&body))).await?;
    if reply.status != 503 {
        let account = admin.get(&path).await?;
        let is_changed = ["displayname", "avatar_url"].map(|field| account[field] == body[field]);
        assert_eq!(is_changed, [reply.status == 200; 2], "after {}", reply.status);
    }
    Ok(reply.status)
}
