//! A server that was killed with much unfinished between it and other servers. The next release must
//! finish all of it, once those answer and give their keys.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use halyard_sim::{Device, Draft, Launched, RemoteServer, Remotes, escape};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

pub const SERVERS: [&str; 2] = ["host.test", "keyless.test"];
const MOD: &str = "@mod:host.test";
const CAROL: &str = "@carol:keyless.test";

#[derive(Serialize, Deserialize)]
pub struct Unfinished {
    /// Rooms in which Carol's join and message wait for her server's key, by how we came to know them.
    awaiting_key: BTreeMap<String, String>,
    /// Its newest event waits for a parent that the host did not give.
    awaiting_parent: String,
    /// Ann has not paged past this token, and has seen these messages.
    half_fetched: (String, String, Vec<String>),
    /// The host has taken Ann's join, and its answer never came.
    half_joined: String,
    /// An event of Ann's that the host is owed.
    unsent: String,
    /// A room with threads, and Ann's unread counts in it.
    threads: (String, Value),
}

/// Messages, newest first, and the token for older ones.
async fn page(
    ann: &Device,
    room: &str,
    from: Option<String>,
) -> Result<(Vec<String>, Option<String>)> {
    let from = from.map(|from| format!("&from={}", escape(&from))).unwrap_or_default();
    let page = ann.get(&format!("/rooms/{}/messages?dir=b&limit=30{from}", escape(room))).await?;
    let events = page["chunk"].as_array().into_iter().flatten();
    let bodies = events.filter_map(|event| event["content"]["body"].as_str().map(Into::into));
    Ok((bodies.collect(), page["end"].as_str().map(Into::into)))
}

async fn history(ann: &Device, room: &str, mut from: Option<String>) -> Result<Vec<String>> {
    let mut all = Vec::new();
    loop {
        let bodies;
        (bodies, from) = page(ann, room, from).await?;
        all.extend(bodies);
        if from.is_none() {
            return Ok(all);
        }
    }
}

fn long_history() -> impl DoubleEndedIterator<Item = String> {
    (0..250).map(|nth| nth.to_string())
}

async fn unread_counts(ann: &Device, room: &str) -> Result<Value> {
    let timeline = json!({ "unread_thread_notifications": true });
    let filter = json!({ "room": { "rooms": [room], "timeline": timeline } }).to_string();
    let sync = ann.get(&format!("/sync?filter={}", escape(&filter))).await?;
    let room = &sync["rooms"]["join"][room];
    Ok(json!([room["unread_notifications"], room["unread_thread_notifications"]]))
}

/// Ann has read part of one thread. Each has a mention, and a reply that was redacted.
async fn tell_threads(ann: &Device, bob: &Device) -> Result<(String, Value)> {
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    let here = format!("/rooms/{}", escape(&room));
    bob.join(&room).await?;
    for thread in 0..2 {
        let (root, mut replies) = (bob.say(&room, "A root").await?, Vec::new());
        for nth in 0..4 {
            let reply = json!({
                "msgtype": "m.text", "body": "A reply",
                "m.relates_to": { "rel_type": "m.thread", "event_id": root },
                "m.mentions": { "user_ids": Vec::from_iter((nth == 2).then_some(&ann.user_id)) },
            });
            let sent =
                bob.put(&format!("{here}/send/m.room.message/{thread}-{nth}"), reply).await?;
            replies.push(escape(sent["event_id"].as_str().context("no id")?).to_string());
        }
        bob.put(&format!("{here}/redact/{}/{thread}", replies[1]), json!({})).await?;
        if thread == 0 {
            ann.post(
                &format!("{here}/receipt/m.read/{}", replies[0]),
                json!({ "thread_id": root }),
            )
            .await?;
        }
    }
    let counts = unread_counts(ann, &room).await?;
    ensure!(counts[1].as_object().is_some_and(|threads| threads.len() == 2), "{counts}");
    Ok((room, counts))
}

async fn tell_keys(
    ann: &Device,
    host: &RemoteServer,
    keyless: &RemoteServer,
) -> Result<BTreeMap<String, String>> {
    keyless.withhold_keys(true);
    let mut rooms = BTreeMap::new();
    for way in ["sent", "cited", "in a join's state", "in fetched history"] {
        let room = host.create_room(MOD, "11", "public")?;
        let is_live = ["sent", "cited"].contains(&way);
        if is_live {
            ann.join_via(&room, host.name()).await?;
        }
        let join = keyless.build(&room, Draft::join(CAROL)).await?;
        let hello = keyless.build(&room, Draft::message(CAROL, "Hello")).await?;
        if way == "sent" {
            ensure!(host.deliver(&room, &[join, hello]).await.is_err(), "they cannot be checked");
        }
        let welcome = host.build(&room, Draft::message(MOD, "Welcome")).await?;
        match is_live {
            true => host.deliver(&room, &[welcome]).await?,
            false => _ = ann.join_via(&room, host.name()).await?,
        }
        if way != "in a join's state" {
            assert_eq!(history(ann, &room, None).await?, ["Welcome"]);
        }
        rooms.insert(way.to_owned(), room);
    }
    Ok(rooms)
}

/// `end` must kill the server.
pub async fn tell(
    server: &mut Launched,
    remotes: &Remotes,
    end: impl FnOnce(&mut Launched) -> Result<()>,
) -> Result<Unfinished> {
    let [host, keyless] = remotes.servers() else { unreachable!() };
    let (ann, bob) =
        (server.homeserver.register("ann").await?, server.homeserver.register("bob").await?);
    let threads = tell_threads(&ann, &bob).await?;
    let awaiting_key = tell_keys(&ann, host, keyless).await?;

    let room = host.create_room(MOD, "12", "public")?;
    for body in long_history() {
        host.build(&room, Draft::message(MOD, &body)).await?;
    }
    ann.join_via(&room, host.name()).await?;
    let (seen, token) = page(&ann, &room, None).await?;
    let half_fetched = (room, token.context("there is more")?, seen);

    let awaiting_parent = host.create_room(MOD, "11", "public")?;
    ann.join_via(&awaiting_parent, host.name()).await?;
    for endpoint in ["get_missing_events", "state_ids"] {
        host.refuse(&format!("/v1/{endpoint}/{awaiting_parent}"));
    }
    host.build(&awaiting_parent, Draft::message(MOD, "Parent")).await?;
    let child = host.build(&awaiting_parent, Draft::message(MOD, "Child")).await?;
    host.transaction(vec![json!(host.pdu(&awaiting_parent, &child).await?.json)], Vec::new())
        .await?;

    let (half_joined, held) =
        (host.create_room(MOD, "11", "public")?, host.hold_answer("send_join"));
    let (joiner, room) = (ann.clone(), half_joined.clone());
    let joining = tokio::spawn(async move { joiner.join_via(&room, SERVERS[0]).await });
    let _answer = held.await?;

    host.set_offline(true);
    let unsent = ann.say(&half_fetched.0, "Unsent").await?;
    end(server)?;
    joining.abort();
    Ok(Unfinished { awaiting_key, awaiting_parent, half_fetched, half_joined, unsent, threads })
}

async fn until(what: &str, expected: Value, read: impl AsyncFn() -> Result<Value>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let now = read().await;
        if now.as_ref().is_ok_and(|now| *now == expected) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "{what}: {now:?} instead of {expected}");
        sleep(Duration::from_millis(100)).await;
    }
}

impl Unfinished {
    pub async fn finish(
        self,
        ann: &Device,
        remotes: &Remotes,
        release: &str,
        is_restored: bool,
    ) -> Result<()> {
        let (host, (room, counts)) = (remotes.get(MOD)?, self.threads);
        assert_eq!(unread_counts(ann, &room).await?, counts);

        let messages = async |room| Ok(json!(history(ann, room, None).await?));
        for (way, room) in &self.awaiting_key {
            let carol = format!("/rooms/{}/state/m.room.member/{CAROL}", escape(room));
            until(way, json!("join"), async || Ok(ann.get(&carol).await?["membership"].take()))
                .await?;
            until(way, json!(["Welcome", "Hello"]), || messages(room)).await?;
        }
        until("an orphan", json!(["Child", "Parent"]), || messages(&self.awaiting_parent)).await?;

        let (room, token, seen) = self.half_fetched;
        let all = Vec::from_iter(long_history().chain(["Unsent".into()]).rev());
        if !is_restored {
            // The upgrade from 0.3.0 reorders a gap, so a token from within one starts again at its end.
            assert!(all[1..].starts_with(&seen));
            let passed = if release == "0.3.0" { 0 } else { seen.len() };
            assert_eq!(history(ann, &room, Some(token)).await?, all[1 + passed..]);
        }
        assert_eq!(history(ann, &room, None).await?, all);
        let is_sent =
            async || Ok(host.received_pdus().iter().any(|it| it.id == self.unsent).into());
        until("the unsent event", json!(true), is_sent).await?;

        ann.join_via(&self.half_joined, host.name()).await?;
        host.send(&self.half_joined, Draft::message(MOD, "At last")).await?;
        until("the second join", json!(["At last"]), || messages(&self.half_joined)).await
    }
}
