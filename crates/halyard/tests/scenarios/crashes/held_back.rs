//! One partition's commits are replicated and held back from the log, while the others go on.

use futures::future::join_all;
use halyard_sim::{Device, Reply, escape};
use serde_json::Value;

use super::*;
use crate::story::MEMBER;

const BACKUP: &str = "m.megolm_backup.v1.curve25519-aes-sha2";
const OLM: &str = "signed_curve25519";

fn partition(owner: &str) -> PartitionId {
    PartitionId::of(owner, PARTITIONS)
}

/// Names that start with `stem`, and whose ids on our server meet `is_wanted`.
fn names(
    s: &Story,
    stem: &str,
    is_wanted: impl Fn(PartitionId) -> bool,
) -> impl Iterator<Item = (String, String)> {
    let (sigil, stem) = stem.split_at(1);
    let named = (0..).map(move |n| {
        (format!("{stem}{n}"), format!("{sigil}{stem}{n}:{}", s.server.homeserver.name()))
    });
    named.filter(move |(_, id)| is_wanted(partition(id)))
}

async fn account(s: &Story, stem: &str, is_wanted: impl Fn(PartitionId) -> bool) -> Result<Device> {
    let (name, _) = names(s, stem, is_wanted).next().context("names never end")?;
    s.server.homeserver.register(&name).await
}

impl Stores {
    /// Runs `meanwhile` when `write` has been replicated, and lets the log have it afterwards.
    async fn hold_back<W, M>(
        &self,
        partition: PartitionId,
        write: impl Future<Output = W>,
        meanwhile: impl Future<Output = Result<M>>,
    ) -> Result<(W, M)> {
        let [stall, stalled] = stall_files(&self.folder, partition);
        _ = fs::remove_file(&stalled);
        fs::write(&stall, "")?;
        let meanwhile = async {
            while !stalled.exists() {
                sleep(GLANCE).await;
            }
            let outcome = meanwhile.await;
            fs::remove_file(&stall)?;
            outcome
        };
        let (written, outcome) = futures::join!(write, meanwhile);
        Ok((written, outcome?))
    }
}

/// Renaming a device is answered once its account's jobs are done.
async fn finish_jobs(user: &Device) -> Result<Value> {
    user.put(&format!("/devices/{}", user.device_id), json!({})).await
}

async fn until(what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let waiting = async {
        while !holds().await? {
            sleep(GLANCE).await;
        }
        Ok(())
    };
    timeout(LONG_POLL, waiting).await.with_context(|| format!("still waiting until {what}"))?
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_in_flight_follows_a_new_name_and_a_deactivation() -> Result<()> {
    let s = Story::on_cluster().await?;
    let (stores, held) = (Stores::take_over(&s).await?, partition(&s.room));
    let member = async |user: &Device| {
        s.olive.get(&format!("/rooms/{}/state/{MEMBER}/{}", s.room, user.user_id)).await
    };

    let nina = account(&s, "@nina", |it| it != held).await?;
    let rename = async {
        let path = format!("/profile/{}/displayname", nina.user_id);
        nina.put(&path, json!({ "displayname": "Nina" })).await?;
        finish_jobs(&nina).await
    };
    stores.hold_back(held, nina.join(&s.room), rename).await?.0?;
    until("she is renamed", async || Ok(member(&nina).await?["displayname"] == "Nina")).await?;

    let otto = account(&s, "@otto", |it| it != held).await?;
    let other = loop {
        let room = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
        if partition(&room) != held {
            break otto.join(&room).await?;
        }
    };
    let deactivate = async {
        let identifier = json!({ "type": "m.id.user", "user": otto.user_id });
        let auth = json!({ "type": "m.login.password", "identifier": identifier, "password": Device::PASSWORD });
        otto.post("/account/deactivate", json!({ "auth": auth })).await?;
        let path = format!("/rooms/{other}/state/{MEMBER}/{}", otto.user_id);
        until("his job has run", async || Ok(s.olive.get(&path).await?["membership"] == "leave"))
            .await
    };
    stores.hold_back(held, otto.join(&s.room), deactivate).await?.0?;
    until("he has left", async || Ok(member(&otto).await?["membership"] == "leave")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_shows_a_write_that_has_no_position() -> Result<()> {
    let s = Story::on_cluster().await?;
    let stores = Stores::take_over(&s).await?;
    let ann = account(&s, "@ann", |it| it != partition(&s.room)).await?;
    let (user, device, held) = (&ann.user_id, &ann.device_id, partition(&ann.user_id));
    let spare = s.server.homeserver.login(&user[1..user.find(':').context("an id")?]).await?;
    ann.join(&s.room).await?;
    let (_, alias) = names(&s, "#lobby", |it| it == held).next().context("names never end")?;
    let alias = format!("/directory/room/{}", escape(&alias));
    let keys = json!({ "user_id": user, "device_id": device, "algorithms": [], "keys": {}, "signatures": {} });
    let key = json!({ "first_message_index": 0, "forwarded_count": 0, "is_verified": true, "session_data": {} });
    let backup = json!({ "algorithm": BACKUP, "auth_data": {} });
    let made = ann.post("/room_keys/version", backup.clone()).await?;
    let version = made["version"].as_str().context("a version")?;
    let session = format!("/room_keys/keys/{}/session?version={version}", s.room);
    let writes = [
        (&ann, Method::PUT, format!("/profile/{user}/displayname"), json!({ "displayname": "A" })),
        (&ann, Method::PUT, format!("/devices/{device}"), json!({ "display_name": "Phone" })),
        (&ann, Method::POST, "/keys/upload".into(), json!({ "device_keys": keys })),
        (&ann, Method::PUT, alias.clone(), json!({ "room_id": s.room })),
        (&ann, Method::DELETE, alias.clone(), json!({})),
        (&ann, Method::PUT, session.clone(), key),
        (&ann, Method::DELETE, format!("/room_keys/version/{version}"), json!({})),
        (&ann, Method::POST, "/room_keys/version".into(), backup),
        (&spare, Method::POST, "/logout".into(), json!({})),
    ];
    let paths = [
        format!("/profile/{user}"),
        "/devices".into(),
        alias,
        format!("/rooms/{}/aliases", s.room),
        "/room_keys/version".into(),
        session,
    ];
    let read_all = async || {
        let mut seen = vec![ann.post("/keys/query", json!({ "device_keys": { user: [] } })).await?];
        for path in &paths {
            let mut body = ann.request(Method::GET, path, None).await?.body;
            // A worker notes a device's use by itself, so the write's own request moves this.
            let devices = body.get_mut("devices").and_then(|it| it.as_array_mut());
            devices.into_iter().flatten().for_each(|device| device["last_seen_ts"] = 0.into());
            seen.push(body);
        }
        anyhow::Ok(seen)
    };
    for (by, method, path, body) in writes {
        let before = read_all().await?;
        let write = by.call(method, &path, Some(&body));
        let (written, during) = stores.hold_back(held, write, read_all()).await?;
        written?;
        assert_eq!(during, before, "{path} shows early");
        assert_ne!(read_all().await?, before, "{path} changes nothing");
        finish_jobs(&ann).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_creation_that_ends_halfway_leaves_its_alias_free() -> Result<()> {
    let s = Story::on_cluster().await?;
    let (stores, held) = (Stores::take_over(&s).await?, partition(&s.alice.user_id));
    let (name, alias) = names(&s, "#lobby", |it| it == held).next().context("names never end")?;
    let (settings, path) =
        (json!({ "room_alias_name": name }), format!("/directory/room/{}", escape(&alias)));
    finish_jobs(&s.alice).await?;

    let nodes = s.server.nodes()?;
    let url = s.server.homeserver.urls().remove(0);
    let worker = nodes.iter().find(|node| node.client_url.as_ref() == Some(&url));
    let worker = Pid::from_raw(worker.context("the first worker")?.pid.cast_signed());
    let (first, second) = (s.alice.via(0), s.alice.via(1));
    let create = first.request_once(Method::POST, "/createRoom", Some(&settings));
    let crash = async { Ok(kill(worker, Signal::SIGKILL)?) };
    assert!(stores.hold_back(held, create, crash).await?.0.is_err());
    // It is on the same partition, so the alias has a position by the time that this is answered.
    finish_jobs(&second).await?;

    assert_eq!(second.request(Method::GET, &path, None).await?.status, 404);
    let attempts = (0..8).map(|_| second.request(Method::POST, "/createRoom", Some(&settings)));
    let replies: Vec<Reply> = join_all(attempts).await.into_iter().collect::<Result<_>>()?;
    let (made, refused): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.status == 200);
    assert!(refused.iter().all(|reply| reply.body["errcode"] == "M_ROOM_IN_USE"), "{refused:?}");
    let made = Vec::from_iter(made.iter().map(|reply| &reply.body["room_id"]));
    assert_eq!(made, [&second.get(&path).await?["room_id"]]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_reaches_only_some_of_its_users_is_not_called_refused() -> Result<()> {
    let s = Story::on_cluster().await?;
    let stores = Stores::take_over(&s).await?;
    let busy = account(&s, "@busy", |it| it != partition(&s.alice.user_id)).await?;
    let held = partition(&busy.user_id);
    let free = account(&s, "@free", |it| it != held).await?;
    let key = json!({ format!("{OLM}:a"): { "key": "a", "signatures": {} } });
    free.post("/keys/upload", json!({ "one_time_keys": key })).await?;
    let to = |users: &[&Device], each: Value| {
        Value::from_iter(users.iter().map(|it| (&it.user_id, json!({ &it.device_id: each }))))
    };
    let send = async |txn: usize, users: &[&Device]| {
        let (path, body) =
            (format!("/sendToDevice/note/{txn}"), json!({ "messages": to(users, json!({})) }));
        s.alice.request_once(Method::PUT, &path, Some(&body)).await
    };

    // These fill the partition's queue.
    let nobodies = names(&s, "@nobody", |it| it == held).map(|(_, id)| (id, json!({ "A": OLM })));
    let claims = json!({ "one_time_keys": Value::from_iter(nobodies.take(256)) });
    let overloaded = async {
        let filling = join_all(
            (0..34).map(|_| s.alice.request_once(Method::POST, "/keys/claim", Some(&claims))),
        );
        let asking = async {
            until("the queue is full", async || {
                let answer = timeout(10 * GLANCE, send(1, &[&busy])).await;
                Ok(answer.is_ok_and(|reply| reply.is_ok_and(|reply| reply.status == 429)))
            })
            .await?;
            let (both, claim) =
                ([&busy, &free], json!({ "one_time_keys": to(&[&busy, &free], json!(OLM)) }));
            futures::try_join!(
                send(2, &both),
                s.alice.request_once(Method::POST, "/keys/claim", Some(&claim))
            )
        };
        tokio::select! {
            answers = asking => answers,
            _ = filling => anyhow::bail!("the queue never filled"),
        }
    };
    let (_, (sent, claimed)) = stores.hold_back(held, send(0, &[&busy]), overloaded).await?;
    assert_eq!(sent.status, 503, "{sent:?}");
    let claimed = claimed.ok()?;
    assert_eq!(claimed["one_time_keys"], to(&[&free], key));
    assert!(claimed["failures"][s.server.homeserver.name()].is_object(), "{claimed}");

    until("a retry is taken", async || Ok(send(2, &[&busy, &free]).await?.status == 200)).await?;
    let notes = free.get("/sync").await?["to_device"]["events"].take();
    assert_eq!(notes.as_array().map(Vec::len), Some(1), "{notes}");
    Ok(())
}
