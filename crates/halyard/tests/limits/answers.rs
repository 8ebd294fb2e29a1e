//! Large answers, and requests that are much work.

use std::collections::HashSet;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use halyard_sim::{Device, Dialect, Launch, Launched, Method, Remotes, Topology, escape, sliding};
use serde_json::{Value, json};

use crate::serve_under;

/// Workers and the store in processes of their own.
const APART: Topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
const EVENT_BYTES: usize = 60_000;
/// Together they pass 128 MiB, the most that one message between nodes holds.
const LARGE_EVENTS: usize = 2300;

async fn cluster() -> Result<Launched> {
    let remotes = Remotes::start(&["far.test"]).await?;
    Launch::new(env!("CARGO_BIN_EXE_halyard"), APART).start(&remotes).await
}

async fn repeat<T>(times: usize, write: impl AsyncFn(usize) -> Result<T>) -> Result<()> {
    stream::iter(0..times)
        .map(|n| write(n))
        .buffer_unordered(8)
        .try_for_each(async |_| Ok(()))
        .await
}

fn list(events: &Value) -> Result<&Vec<Value>> {
    events.as_array().context("no list")
}

/// In pieces of a million bytes.
pub async fn store_account_data(owner: &Device, pieces: usize) -> Result<()> {
    let filler = "x".repeat(1_000_000);
    let path = |n| format!("/user/{}/account_data/piece.{n}", escape(&owner.user_id));
    repeat(pieces, async |n| owner.put(&path(n), json!({"filler": filler})).await).await
}

#[tokio::test]
async fn account_data_of_140_mb_reaches_an_initial_sync_on_a_cluster() -> Result<()> {
    let server = cluster().await?;
    let ann = server.homeserver.register("ann").await?;
    store_account_data(&ann, 140).await?;
    let synced = ann.get("/sync").await?;
    let data = list(&synced["account_data"]["events"])?.iter();
    let lengths = data.filter_map(|data| data["content"]["filler"].as_str()).map(str::len);
    assert_eq!(lengths.sum::<usize>(), 140_000_000);
    Ok(())
}

#[tokio::test]
async fn state_of_138_mb_reaches_an_initial_sync_on_a_cluster() -> Result<()> {
    let server = cluster().await?;
    let ann = server.homeserver.register("ann").await?;
    let (room, filler) = (ann.create_room(json!({})).await?, "x".repeat(EVENT_BYTES));
    let set =
        async |n: usize| ann.set_state(&room, "big", &n.to_string(), json!({"a": filler})).await;
    repeat(LARGE_EVENTS, set).await?;
    let mut syncer = ann.via(1).syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    syncer.check_state(&room).await?;
    let state = syncer.view.rooms[&room].state.keys();
    assert_eq!(state.filter(|(kind, _)| kind == "big").count(), LARGE_EVENTS);
    Ok(())
}

/// Every event of this type in `answer`, wherever it is.
fn events_in<'a>(answer: &'a Value, kind: &str) -> Vec<&'a Value> {
    match answer {
        event if event["type"] == kind => vec![event],
        Value::Object(fields) => fields.values().flat_map(|it| events_in(it, kind)).collect(),
        Value::Array(items) => items.iter().flat_map(|it| events_in(it, kind)).collect(),
        _ => Vec::new(),
    }
}

#[tokio::test]
async fn each_streamed_answer_has_its_contents_and_takes_little_memory() -> Result<()> {
    let server = cluster().await?;
    let ann = server.homeserver.register("ann").await?.via(0);
    let room = ann.create_room(json!({"name": "x".repeat(300)})).await?;
    let since = ann.get("/sync").await?["next_batch"].as_str().context("no token")?.to_owned();
    let filler = "x".repeat(EVENT_BYTES);
    let content = |key: &str| json!({"a": filler, "key": key, "like": {"tag": 1, "room": room}});
    ann.set_state(&room, "big", "0", content("earlier")).await?;
    let set = async |key: String| ann.set_state(&room, "big", &key, content(&key)).await;
    repeat(LARGE_EVENTS, async |n| set(n.to_string()).await).await?;
    let (last, ann) = (ann.say(&room, &filler).await?, ann.via(1));

    let is_whole = |answer: Value| {
        let events = events_in(&answer, "big");
        let key = |event: &Value| event["state_key"].as_str().unwrap_or_default().to_owned();
        HashSet::<_>::from_iter(events.iter().map(|it| key(it))).len() == LARGE_EVENTS
            && events.iter().all(|it| it["content"] == content(&key(it)))
            && events.iter().any(|it| it["unsigned"]["prev_content"] == content("earlier"))
            && events_in(&answer, "m.room.message").iter().all(|it| it["content"]["body"] == filler)
    };
    let of_room = |rest: &str| format!("/rooms/{}/{rest}", escape(&room));
    let context = of_room(&format!("context/{}", escape(&last)));
    for path in [format!("/sync?since={since}"), of_room("state"), context] {
        assert!(is_whole(ann.get(&path).await?), "{path}");
    }
    let list = json!({"ranges": [[0, 0]], "timeline_limit": 2, "required_state": [["*", "*"]]});
    assert!(is_whole(ann.post(sliding::PATH, json!({"lists": {"all": list}})).await?));
    let list = json!({"timeline_limit": 2, "required_state": {"include": [{}]}});
    assert!(is_whole(ann.post(sliding::STABLE_PATH, json!({"lists": {"all": list}})).await?));

    let worker = server.nodes()?.into_iter().find(|it| it.name == "sync-2").context("no worker")?;
    let status = std::fs::read_to_string(format!("/proc/{}/status", worker.pid))?;
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    let peak_bytes = 1024 * peak.context("no peak")?.parse::<usize>()?;
    eprintln!("The worker's peak: {} MiB", peak_bytes >> 20);
    assert!(peak_bytes < 2 * LARGE_EVENTS * EVENT_BYTES, "{peak_bytes}");
    Ok(())
}

#[tokio::test]
async fn a_read_of_state_that_needs_a_larger_allowance_comes_whole() -> Result<()> {
    let server = cluster().await?;
    let ann = server.homeserver.register("ann").await?;
    let (room, content) =
        (ann.create_room(json!({})).await?, json!({"a": "x".repeat(EVENT_BYTES)}));
    repeat(80, async |n: usize| ann.set_state(&room, "big", &n.to_string(), content.clone()).await)
        .await?;
    assert_eq!(ann.state(&room).await?.iter().filter(|event| event["type"] == "big").count(), 80);
    Ok(())
}

#[tokio::test]
async fn a_key_backup_of_138_mb_is_restored_whole_on_a_cluster() -> Result<()> {
    const KEYS_A_REQUEST: usize = 50;
    let server = cluster().await?;
    let ann = server.homeserver.register("ann").await?;
    let algorithm = json!({"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}});
    let made = ann.post("/room_keys/version", algorithm).await?;
    let version = made["version"].as_str().context("no version")?;
    let key = json!({
        "first_message_index": 0, "forwarded_count": 0, "is_verified": true,
        "session_data": {"ciphertext": "x".repeat(EVENT_BYTES)},
    });
    let upload = async |request: usize| {
        let sessions = (0..KEYS_A_REQUEST).map(|n| (format!("{request}.{n}"), key.clone()));
        ann.put(
            &format!("/room_keys/keys/!r:a?version={version}"),
            json!({"sessions": Value::from_iter(sessions)}),
        )
        .await
    };
    repeat(LARGE_EVENTS / KEYS_A_REQUEST, upload).await?;
    let restored = ann.get(&format!("/room_keys/keys?version={version}")).await?;
    let sessions = restored["rooms"]["!r:a"]["sessions"].as_object().context("no sessions")?;
    assert!(sessions.len() == LARGE_EVENTS && sessions.values().all(|restored| *restored == key));
    let left =
        ann.call(Method::DELETE, &format!("/room_keys/keys?version={version}"), None).await?;
    assert_eq!(left["count"], 0);
    Ok(())
}

#[tokio::test]
async fn a_timeline_and_a_page_stop_at_4_mib_and_paging_gets_the_rest() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let ann = server.homeserver.register("ann").await?;
    let (room, filler) = (ann.create_room(json!({})).await?, "x".repeat(EVENT_BYTES));
    repeat(160, async |_| ann.say(&room, &filler).await).await?;
    let synced = ann.syncer(Dialect::StateAfter, false).with_limit(1000).sync().await?;
    let timeline = &synced["rooms"]["join"][&room]["timeline"];
    assert_eq!((list(&timeline["events"])?.len(), &timeline["limited"]), (70, &json!(true)));

    let (mut from, mut messages) = (timeline["prev_batch"].clone(), Vec::new());
    while let Some(token) = from.as_str() {
        let path = format!("/rooms/{}/messages?dir=b&limit=1000&from={token}", escape(&room));
        let page = ann.get(&path).await?;
        let is_message = |event: &&Value| event["type"] == "m.room.message";
        messages.push(list(&page["chunk"])?.iter().filter(is_message).count());
        from = page["end"].clone();
    }
    // Only a page without events says that there are no more.
    assert_eq!(messages, [70, 20, 0]);
    Ok(())
}
