//! What other servers get of us after an operator's work.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use halyard_sim::{Device, Draft, Method, RemoteServer, Remotes, escape};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::site::{PATIENCE, Site, copy_dir};

const NODES: [&str; 3] = ["log-1", "store-1", "sync-1"];
const NEW_KEY: &str = "BwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwc=";

async fn send_mail(from: &Device, to: &RemoteServer, id: &str) -> Result<()> {
    let messages = json!({ to.user("bob"): { "*": { "id": id } } });
    from.put(&format!("/sendToDevice/org.test/{id}"), json!({ "messages": messages })).await?;
    let is_it = |edu: &Value| edu["content"]["messages"] == messages;
    let arrival = async {
        while !to.received_edus().iter().any(is_it) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE / 3, arrival).await.with_context(|| format!("{id} was never sent"))
}

#[tokio::test]
async fn what_is_queued_comes_with_the_feed_and_only_a_large_row_is_read() -> Result<()> {
    const SENT: usize = 30;
    let remotes = Remotes::start(&["far.test"]).await?;
    let far = &remotes.servers()[0];
    let site = Site::among(&["log-1", "store-1", "relay-1", "sync-1"], &remotes).await?;
    let ann = site.homeserver.register("ann").await?;
    let reads = async || site.counted("store-1", &["_count{", "Query.ReadQueue"]).await;
    send_mail(&ann, far, "first").await?;
    let before = reads().await?;
    for number in 0..SENT {
        send_mail(&ann, far, &format!("small-{number}")).await?;
    }
    // A relay that is late may pass on a record before its parcel.
    let small = reads().await?;
    assert!(small - before < SENT / 3, "{} reads", small - before);

    let large = json!({ far.user("bob"): { "*": { "id": "a".repeat(40_000) } } });
    ann.put("/sendToDevice/org.test/large", json!({ "messages": large })).await?;
    send_mail(&ann, far, "last").await?;
    assert!(reads().await? > small);
    let edus = far.received_edus();
    assert_eq!(edus[edus.len() - 2]["content"]["messages"], large);
    Ok(())
}

#[tokio::test]
async fn what_is_written_after_forcing_is_sent_by_a_sync_node_that_kept_running() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let far = &remotes.servers()[0];
    let mut site = Site::among(&NODES, &remotes).await?;
    let ann = site.homeserver.register("ann").await?;
    site.stop("store-1").await?;
    copy_dir(&site.data("store-1"), &site.path("copy")).await?;
    site.start(&["store-1"])?;
    site.settle().await?;
    for number in 0..20 {
        send_mail(&ann, far, &format!("lost-{number}")).await?;
    }

    site.kill(&["store-1"]).await?;
    fs::remove_dir_all(site.data("store-1"))?;
    fs::rename(site.path("copy"), site.data("store-1"))?;
    site.start(&["store-1"])?;
    site.until("status", "history is lost").await?;
    site.admin("force-recovery --accept-lost-writes").await?;
    site.settle().await?;
    send_mail(&ann, far, "new").await
}

/// Whom `server` has been told to fetch the keys of.
fn rekeyed(server: &RemoteServer) -> Vec<Value> {
    let edus = server.received_edus().into_iter();
    let updates = edus.filter(|edu| edu["edu_type"] == "m.device_list_update");
    updates.map(|edu| edu["content"]["user_id"].clone()).collect()
}

async fn until_rekeyed(server: &RemoteServer) -> Result<()> {
    let arrival = async {
        while rekeyed(server).is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE / 3, arrival).await.context("the other server was never told")
}

#[tokio::test]
async fn after_a_restore_other_servers_are_told_to_fetch_our_users_keys() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let far = &remotes.servers()[0];
    let mut site = Site::among(&["node-1"], &remotes).await?;
    let ann = site.homeserver.register("ann").await?;
    site.homeserver.register("loner").await?;
    far.join(&ann.create_room(json!({ "preset": "public_chat" })).await?, &far.user("bob")).await?;
    site.admin("backup backup").await?;
    site.kill(&["node-1"]).await?;
    assert!(rekeyed(far).is_empty());
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&["node-1"])?;
    site.settle().await?;
    until_rekeyed(far).await?;
    assert!(rekeyed(far).iter().all(|user| *user == ann.user_id));
    Ok(())
}

#[tokio::test]
async fn a_key_that_nobody_fetched_is_published_once_it_is_replaced() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    site.homeserver.register("ann").await?.create_room(json!({})).await?;
    site.stop("node-1").await?;
    fs::write(site.signing_key("node-1")?, NEW_KEY)?;
    site.start(&["node-1"])?;
    site.settle().await?;

    site.homeserver.register("bob").await?;
    let url = format!("{}/_matrix/key/v2/server", site.homeserver.urls()[0].trim_end_matches('/'));
    let published = reqwest::Client::builder().no_proxy().build()?.get(url).send().await?;
    let published: Value = serde_json::from_str(&published.text().await?)?;
    assert_eq!(published["old_verify_keys"].as_object().map(|keys| keys.len()), Some(1));
    Ok(())
}

#[tokio::test]
async fn a_store_with_another_key_than_the_running_nodes_does_not_start() -> Result<()> {
    let mut site = Site::of(&NODES).await?;
    site.replan(&["store-2"], &[]).await?;
    let file = site.signing_key("store-2")?;
    let right_key = fs::read(&file)?;
    fs::write(&file, NEW_KEY)?;
    site.start(&["store-2"])?;
    assert!(!site.ended("store-2").await?.success());
    assert!(fs::read_to_string(site.path("log"))?.contains("is not the signing key of"));
    assert!(site.admin("status").await?.contains("store-2 has not joined"));

    fs::write(&file, right_key)?;
    site.start(&["store-2"])?;
    site.settle().await.map(drop)
}

#[tokio::test]
async fn a_worker_that_cannot_hear_of_a_denial_takes_nothing_from_a_server() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (far, site) = (&remotes.servers()[0], Site::among(&NODES, &remotes).await?);
    let is_licensed =
        async || Ok(site.metrics("log-1").await?.contains("halyard_map_licences 1\n"));
    crate::site::eventually("the worker has a licence", is_licensed).await?;
    far.transaction(Vec::new(), Vec::new()).await?;
    site.signal(&["log-1"], nix::sys::signal::Signal::SIGSTOP)?;
    let taken = timeout(Duration::from_secs(1), far.transaction(Vec::new(), Vec::new())).await;
    assert!(!matches!(taken, Ok(Ok(_))));
    Ok(())
}

#[tokio::test]
async fn a_servers_message_passes_no_fence_and_still_a_paused_worker_heeds_its_denial() -> Result<()>
{
    use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
    let remotes = Remotes::start(&["far.test"]).await?;
    let nodes = ["log-1", "store-1", "relay-1", "sync-1", "sync-2"];
    let (far, site) = (&remotes.servers()[0], Site::among(&nodes, &remotes).await?);
    let (ann, bob) = (site.homeserver.register("ann").await?, far.user("bob"));
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    far.join(&room, &bob).await?;
    let say = async || far.build(&room, Draft::message(&bob, "hello")).await;
    let is_shown = async |id: &str| {
        let path = format!("/rooms/{}/event/{}", escape(&room), escape(id));
        anyhow::Ok(ann.request(Method::GET, &path, None).await?.status == 200)
    };
    let has_vouched = async |worker| {
        anyhow::Ok(site.counted(worker, &["transactions_unfenced_total"]).await? > 0)
    };
    let is_unfenced = async || {
        let id = say().await?;
        far.deliver(&room, &[&id]).await?;
        assert!(is_shown(&id).await?);
        Ok(has_vouched("sync-1").await? || has_vouched("sync-2").await?)
    };
    crate::site::eventually("a message passes no fence", is_unfenced).await?;

    let (late, worker) =
        (say().await?, if has_vouched("sync-1").await? { "sync-1" } else { "sync-2" });
    site.signal(&[worker], SIGSTOP)?;
    let is_denied = async || Ok(site.admin("servers deny far.test").await.is_ok());
    crate::site::eventually("the paused worker's licence is retired", is_denied).await?;
    site.signal(&[worker], SIGCONT)?;
    assert!(far.deliver(&room, &[&late]).await.is_err());
    assert!(!is_shown(&late).await?);
    Ok(())
}

#[tokio::test]
async fn the_first_message_that_a_worker_gets_for_a_room_passes_no_fence_either() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (far, site) = (&remotes.servers()[0], Site::among(&NODES, &remotes).await?);
    let (ann, bob) = (site.homeserver.register("ann").await?, far.user("bob"));
    let is_unfenced = async || {
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        far.join(&room, &bob).await?;
        let id = far.build(&room, Draft::message(&bob, "hello")).await?;
        far.deliver(&room, &[&id]).await?;
        ann.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&id))).await?;
        Ok(site.counted("sync-1", &["transactions_unfenced_total"]).await? > 0)
    };
    crate::site::eventually("a room's first message passes no fence", is_unfenced).await?;
    Ok(())
}

#[tokio::test]
async fn a_denied_servers_message_is_hidden_until_it_is_admitted_and_sends_that_again() -> Result<()>
{
    let remotes = Remotes::start(&["bad.test", "far.test"]).await?;
    let (bad, far) = (&remotes.servers()[0], &remotes.servers()[1]);
    let site = Site::among(&NODES, &remotes).await?;
    let ann = site.homeserver.register("ann").await?;
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    for server in [bad, far] {
        server.join(&room, &server.user("bob")).await?;
    }
    site.admin("servers deny bad.test").await?;
    let spam = bad.build(&room, Draft::message(&bad.user("bob"), "spam")).await?;
    let path = format!("/rooms/{}/event/{}", escape(&room), escape(&spam));
    let spam = vec![json!(bad.pdu(&room, &spam).await?.json)];
    far.transaction(spam.clone(), Vec::new()).await?;
    assert_eq!(ann.request(halyard_sim::Method::GET, &path, None).await?.status, 404);

    site.admin("servers undeny bad.test").await?;
    bad.transaction(spam, Vec::new()).await?;
    assert_eq!(ann.get(&path).await?["content"]["body"], "spam");
    Ok(())
}
