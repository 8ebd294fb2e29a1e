//! A message passes no fence, and still no token writes after its logout.

use anyhow::{Context, Result};
use halyard_model::ClusterMap;
use halyard_sim::{Device, Method, escape};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::site::{SERVER, STORES, SYNCS, Site, eventually};

const FENCED: &str = "halyard_messages_fenced_total";
const RETURNED: &str = "halyard_messages_returned_total";

/// Of the first worker.
async fn count(site: &Site, metric: &str) -> Result<u64> {
    let page = site.metrics(SYNCS[0]).await?;
    let value = page.lines().find_map(|line| line.strip_prefix(metric)?.trim().parse().ok());
    Ok(value.unwrap_or(0))
}

async fn has_licences(site: &Site, count: usize) -> Result<bool> {
    Ok(site.metrics("log-1").await?.contains(&format!("halyard_map_licences {count}\n")))
}

/// Sends through the first worker until that vouches for the device, and the partition agrees.
async fn until_vouched(site: &Site, device: &Device, room: &str) -> Result<()> {
    let fences = async || anyhow::Ok(count(site, FENCED).await? + count(site, RETURNED).await?);
    let is_vouched = async || {
        let before = fences().await?;
        device.via(0).say(room, "hello").await?;
        Ok(fences().await? == before)
    };
    eventually("a message passes no fence", is_vouched).await
}

/// Puts a message into the first worker's socket, and gives a way to wait for its status.
async fn begin(
    site: &Site,
    device: &Device,
    room: &str,
) -> Result<impl Future<Output = u16> + use<>> {
    let mut stream = TcpStream::connect(site.machine(SYNCS[0]).for_clients()).await?;
    let (room, token, id) = (escape(room), &device.access_token, rand::random::<u64>());
    let request = format!(
        "PUT /_matrix/client/v3/rooms/{room}/send/late/{id} HTTP/1.1\r\nHost: test\r\n\
         Connection: close\r\nAuthorization: Bearer {token}\r\nContent-Length: 2\r\n\r\n{{}}"
    );
    stream.write_all(request.as_bytes()).await?;
    Ok(async move {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.expect("the worker answers");
        answer[9..12].parse().expect("a status")
    })
}

async fn late_messages(reader: &Device, room: &str) -> Result<usize> {
    let filter = escape(r#"{"types":["late"]}"#);
    let page =
        reader.get(&format!("/rooms/{room}/messages?dir=f&limit=500&filter={filter}")).await?;
    Ok(page["chunk"].as_array().context("a page")?.len())
}

async fn log_out(device: &Device) -> Result<u16> {
    Ok(device.via(1).request_once(Method::POST, "/logout", None).await?.status)
}

/// The status of a second attempt. The first gets 503, and leaves the token with the status `left`.
async fn retry(device: &Device, method: Method, path: &str, left: u16) -> Result<u16> {
    let user = json!({ "type": "m.id.user", "user": device.user_id });
    let auth =
        json!({ "type": "m.login.password", "identifier": user, "password": Device::PASSWORD });
    let body = json!({ "auth": auth, "devices": [device.device_id], "new_password": "another" });
    let device = device.via(1);
    let attempt = async || device.request_once(method.clone(), path, Some(&body)).await;
    assert_eq!(attempt().await?.status, 503);
    assert_eq!(device.request(Method::GET, "/account/whoami", None).await?.status, left);
    Ok(attempt().await?.status)
}

#[tokio::test]
async fn a_paused_worker_that_has_not_heard_of_a_sessions_end_cannot_write_with_it() -> Result<()> {
    let site = Site::of(&["log-1", "store-1", "relay-1", "sync-1", "sync-2"]).await?;
    let bob = site.homeserver.register("bob").await?;
    let room = bob.create_room(json!({ "preset": "public_chat" })).await?;
    let mut accepted = 0;
    // A worker that has been out of touch for long passes the fence anyway, so a busy machine needs more rounds.
    for round in 0..20 {
        let name = format!("ann{round}");
        let ann = site.homeserver.register(&name).await?;
        let kept = site.homeserver.register(&format!("cara{round}")).await?;
        for device in [&ann, &kept] {
            device.join(&room).await?;
            until_vouched(&site, device, &room).await?;
        }
        let returned = count(&site, RETURNED).await?;

        // Without its relay, nothing of the log reaches the worker's sockets meanwhile.
        site.signal(&["sync-1", "relay-1"], SIGSTOP)?;
        match round % 2 {
            0 => assert_eq!(log_out(&ann).await?, 200),
            _ => drop(site.admin(&format!("accounts lock {name}")).await?),
        }
        let (dead, good) = (begin(&site, &ann, &room).await?, begin(&site, &kept, &room).await?);
        site.signal(&["sync-1"], SIGCONT)?;
        let statuses = tokio::join!(dead, good);
        site.signal(&["relay-1"], SIGCONT)?;

        assert!(matches!(statuses, (401, 200) | (401 | 503, 503) | (503, 200)), "{statuses:?}");
        accepted += usize::from(statuses.1 == 200);
        assert_eq!(late_messages(&bob.via(1), &room).await?, accepted);
        if statuses == (401, 200) && count(&site, RETURNED).await? == returned + 2 {
            // The worker gets a new licence.
            return until_vouched(&site, &kept, &room).await;
        }
    }
    anyhow::bail!("the worker never vouched in ignorance")
}

#[tokio::test]
async fn a_paused_worker_that_has_not_heard_of_a_suspension_sends_nothing_for_it() -> Result<()> {
    let site = Site::of(&["log-1", "store-1", "relay-1", "sync-1", "sync-2"]).await?;
    for round in 0..20 {
        let ann = site.homeserver.register(&format!("ann{round}")).await?;
        let room = ann.create_room(json!({})).await?;
        until_vouched(&site, &ann, &room).await?;
        let returned = count(&site, RETURNED).await?;

        site.signal(&["sync-1", "relay-1"], SIGSTOP)?;
        site.admin(&format!("accounts suspend ann{round}")).await?;
        let message = begin(&site, &ann, &room).await?;
        site.signal(&["sync-1"], SIGCONT)?;
        let status = message.await;
        site.signal(&["relay-1"], SIGCONT)?;

        assert!(matches!(status, 403 | 503), "{status}");
        assert_eq!(late_messages(&ann.via(1), &room).await?, 0);
        if status == 403 && count(&site, RETURNED).await? > returned {
            site.admin(&format!("accounts unsuspend ann{round}")).await?;
            return until_vouched(&site, &ann, &room).await;
        }
    }
    anyhow::bail!("the worker never vouched in ignorance")
}

#[tokio::test]
async fn what_another_worker_has_acknowledged_lets_the_next_message_through() -> Result<()> {
    let site = Site::of(&["log-1", "store-1", "relay-1", "sync-1", "sync-2"]).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.create_room(json!({ "preset": "public_chat" })).await?;
    ann.join(&room).await?;
    until_vouched(&site, &ann, &room).await?;
    let say = async |device: &Device| anyhow::Ok(begin(&site, device, &room).await?.await);

    ann.via(1).leave(&room).await?;
    assert_eq!(say(&ann).await?, 403);
    ann.via(1).join(&room).await?;
    assert_eq!(say(&ann).await?, 200);
    assert_eq!(say(&site.homeserver.login("ann").await?).await?, 200);
    until_vouched(&site, &ann, &room).await?;
    site.admin("accounts lock ann").await?;
    assert_eq!(say(&ann).await?, 401);
    site.admin("accounts unlock ann").await?;
    assert_eq!(say(&ann).await?, 200);
    Ok(())
}

#[tokio::test]
async fn a_logout_needs_its_rooms_partition_only_while_a_worker_is_silent() -> Result<()> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::planned(&[&["log-1"], &stores[..], &SYNCS].concat()).await?;
    site.environment.clear();
    site.start(&[&["log-1"], &stores[..], &SYNCS].concat())?;
    let status = site.settle().await?;
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let stays = |owner: &str| {
        let replicas = &status["groups"][1 + usize::from(map.partition_of(owner).0)]["replicas"];
        stores[2..].iter().any(|store| replicas[store].is_null())
    };
    let mut names = (0..).map(|number| format!("user{number}"));
    let mut register = async || {
        let name = names.find(|name| stays(&format!("@{name}:{SERVER}"))).expect("endless");
        site.homeserver.register(&name).await
    };
    let (bob, early, ann, apart) =
        (register().await?, register().await?, register().await?, register().await?);
    let last = register().await?;
    let closing = [register().await?, register().await?, register().await?, register().await?];
    let create = async |is_to_stay| loop {
        let room = bob.create_room(json!({ "preset": "public_chat" })).await?;
        if stays(&room) == is_to_stay {
            return anyhow::Ok(room);
        }
    };
    let (away, near) = (create(false).await?, create(true).await?);
    for (device, room) in [(&early, &away), (&ann, &away), (&apart, &near)] {
        device.join(room).await?;
        until_vouched(&site, device, room).await?;
    }
    for device in closing.iter().chain([&last]) {
        device.join(&away).await?;
    }

    site.signal(&stores[2..], SIGSTOP)?;
    let is_logged_out = async |device| Ok([200, 401].contains(&log_out(device).await?));
    eventually("a logout goes on without its room", async || is_logged_out(&early).await).await?;
    site.signal(&["sync-1"], SIGSTOP)?;
    eventually("another needs neither", async || is_logged_out(&apart).await).await?;

    // The worker and the partition may be cut off together, and still be taking Ann's messages.
    let [first, second, third, fourth] = &closing;
    let own = format!("/devices/{}", second.device_id);
    let retried = futures::future::try_join_all([
        retry(&ann, Method::POST, "/logout", 401),
        retry(first, Method::POST, "/account/deactivate", 401),
        retry(second, Method::DELETE, &own, 401),
        retry(third, Method::POST, "/delete_devices", 401),
        retry(fourth, Method::POST, "/account/password", 200),
    ]);
    assert_eq!(retried.await?, [503; 5], "a retry was acknowledged");
    site.signal(&stores[2..], SIGCONT)?;
    eventually("the retry is answered", async || is_logged_out(&ann).await).await?;

    let late = begin(&site, &ann, &away).await?;
    site.signal(&["sync-1"], SIGCONT)?;
    assert!([401, 503].contains(&late.await));
    assert_eq!(late_messages(&bob.via(1), &away).await?, 0);

    // Once a dead worker's licence is retired, no logout needs a partition for it.
    until_vouched(&site, &bob, &away).await?;
    site.kill(&["sync-1"]).await?;
    eventually("the licence is retired", async || has_licences(&site, 1).await).await?;
    site.signal(&stores[2..], SIGSTOP)?;
    eventually("a logout goes on without both", async || is_logged_out(&bob).await).await?;

    // One that is stopped gives its licence up, which needs no partition at all.
    site.start(&["sync-1"])?;
    eventually("the worker has a licence", async || has_licences(&site, 2).await).await?;
    eventually("it has started", async || site.is_healthy("sync-1").await).await?;
    site.stop("sync-1").await?;
    eventually("the licence is given up", async || has_licences(&site, 1).await).await?;

    // Nobody knows that a crashed worker is not merely cut off, until its successor listens in its place.
    site.start(&["sync-1"])?;
    eventually("the worker has a licence", async || has_licences(&site, 2).await).await?;
    site.kill(&["sync-1"]).await?;
    assert_eq!(retry(&last, Method::POST, "/logout", 401).await?, 503);
    site.start(&["sync-1"])?;
    eventually("the successor retires it", async || is_logged_out(&last).await).await?;
    Ok(())
}
