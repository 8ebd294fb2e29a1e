//! Every release must open the data folders and backups of earlier ones, and honour their tokens.
//!
//! Each archive beside this file holds a folder, and the answers that its release gave. Its secrets
//! are for this test alone. To write the archives that a released binary does not have yet:
//!
//! ```text
//! HALYARD_KEEP_DATA=halyard-0.6.0 HALYARD_RELEASE_BEFORE=halyard-0.5.0 cargo test --test old_data keep
//! ```

mod access;
mod archive;
mod crashes;
mod encodings;
mod erasure;
mod gateway;
mod refusal;
mod story;
mod unfinished;
mod writers;

use std::{env, fs, path::Path};

use anyhow::{Context, Result, ensure};
use halyard_model::Format;
use halyard_replica::FORMAT_VERSION;
use halyard_sim::{Device, Launched, Method};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    access::Access,
    archive::{Kind, Outside},
    unfinished::Unfinished,
    writers::Writers,
};

#[derive(Serialize, Deserialize)]
struct Kept {
    access_token: String,
    room: String,
    /// By the path of a `GET`, which may hold sync and pagination tokens.
    answers: Vec<(String, Value)>,
    /// The path, body and answer of some `POST`s.
    #[serde(default)]
    queries: Vec<(String, Value, Value)>,
    /// Whether Bob has a pusher.
    #[serde(default)]
    has_pusher: bool,
    /// Those who were writing when the server was killed.
    writers: Option<Writers>,
}

macro_rules! archives {
    ($($test:ident: $kind:ident $release:literal,)*) => {
        const OPENED: &[&str] = &[$($release),*];
        $(#[tokio::test]
        async fn $test() -> Result<()> {
            open(Kind::$kind, $release).await.context("if a format has changed, migrate the old one")
        })*
    };
}

// Each survives crashes in its upgrade, and then gives the same answers.
archives! {
    serve_of_0_1_0: Serve "0.1.0",
    serve_of_0_2_0: Serve "0.2.0",
    serve_of_0_3_0: Serve "0.3.0",
    serve_of_0_4_0: Serve "0.4.0",
    serve_of_0_5_0: Serve "0.5.0",
    serve_of_0_6_0: Serve "0.6.0",
    killed_cluster_of_0_1_0: Cluster "0.1.0",
    killed_cluster_of_0_2_0: Cluster "0.2.0",
    killed_cluster_of_0_3_0: Cluster "0.3.0",
    killed_cluster_of_0_4_0: Cluster "0.4.0",
    killed_cluster_of_0_5_0: Cluster "0.5.0",
    killed_cluster_of_0_6_0: Cluster "0.6.0",
    backup_of_0_1_0: Backup "0.1.0",
    backup_of_0_2_0: Backup "0.2.0",
    backup_of_0_3_0: Backup "0.3.0",
    backup_of_0_4_0: Backup "0.4.0",
    backup_of_0_5_0: Backup "0.5.0",
    backup_of_0_6_0: Backup "0.6.0",
    archive_of_0_4_0: Archive "0.4.0",
    archive_of_0_5_0: Archive "0.5.0",
    archive_of_0_6_0: Archive "0.6.0",
    unfinished_business_of_0_3_0: Unfinished "0.3.0",
    unfinished_business_of_0_4_0: Unfinished "0.4.0",
    unfinished_business_of_0_5_0: Unfinished "0.5.0",
    unfinished_business_of_0_6_0: Unfinished "0.6.0",
    access_of_0_5_0: Access "0.5.0",
    access_of_0_6_0: Access "0.6.0",
    unfinalized_cluster_of_0_5_0: Unfinalized "0.5.0",
    unfinalized_cluster_of_0_6_0: Unfinalized "0.6.0",
}

#[tokio::test]
async fn unfinished_business_in_a_backup_of_0_3_0() -> Result<()> {
    finish_business(Kind::Backup, "0.3.0").await
}

#[tokio::test]
async fn unfinished_business_in_a_backup_of_0_4_0() -> Result<()> {
    finish_business(Kind::Backup, "0.4.0").await
}

#[tokio::test]
async fn unfinished_business_in_a_backup_of_0_5_0() -> Result<()> {
    finish_business(Kind::Backup, "0.5.0").await
}

#[tokio::test]
async fn unfinished_business_in_a_backup_of_0_6_0() -> Result<()> {
    finish_business(Kind::Backup, "0.6.0").await
}

#[tokio::test]
async fn access_in_a_backup_of_0_5_0() -> Result<()> {
    check_access(Kind::Backup, "0.5.0").await
}

#[tokio::test]
async fn access_in_a_backup_of_0_6_0() -> Result<()> {
    check_access(Kind::Backup, "0.6.0").await
}

#[tokio::test]
async fn a_release_keeps_no_archive_that_is_not_opened() -> Result<()> {
    if let Some(binary) = env::var_os("HALYARD_KEEP_DATA") {
        archive::keep(Path::new(&binary)).await?;
    }
    assert_eq!(archive::count()?, OPENED.len(), "list each archive in `archives!`");
    Ok(())
}

async fn upgrade(
    server: &mut Launched,
    outside: &Outside,
    from: Kind,
    release: &str,
) -> Result<()> {
    let has_older_format = release < Format::RELEASE_OF_OLDEST_WRITTEN || from == Kind::Unfinalized;
    let migrates_before_it_serves = ["0.1.0", "0.2.0", "0.3.0"].contains(&release);
    let backup = server.data_dir().join("backup").display().to_string();
    // It has other addresses than it had.
    match from {
        Kind::Backup => drop(server.admin(&["restore", &backup, "--take-over"]).await?),
        Kind::Archive => {
            let mut restore = vec!["restore", "--archive", "--take-over"];
            if release == "0.4.0" {
                let refusal =
                    server.admin(&restore).await.expect_err("anyone could have written it");
                assert!(format!("{refusal:#}").contains("is not encrypted"), "{refusal:#}");
                restore.push("--trust-unencrypted");
            }
            server.admin(&restore).await?;
        }
        _ if migrates_before_it_serves => {
            crashes::while_marking(server, &outside.failpoints).await?
        }
        _ => {}
    }
    if migrates_before_it_serves {
        crashes::while_migrating(server, &outside.failpoints).await?;
    } else if has_older_format {
        crashes::while_serving(server, &outside.failpoints).await?;
    }
    if has_older_format {
        server.restart().await?;
        server.settle().await?;
    }
    crashes::while_finalizing(server, &outside.failpoints).await?;
    server.restart().await?;
    server.settle().await?;
    let formats = crashes::formats(&server.data_dir());
    ensure!(formats.iter().all(|format| *format == FORMAT_VERSION), "the formats are {formats:?}");
    Ok(())
}

/// The archive of `kind` holds both data and a backup, and `from` says which to begin with.
async fn upgraded<K: DeserializeOwned>(
    kind: Kind,
    from: Kind,
    release: &str,
) -> Result<(Launched, Outside, K)> {
    let (mut server, outside, kept) = archive::unpack(kind, release).await?;
    if from.is_restored() {
        fs::remove_dir_all(server.data_dir().join("data"))?;
    }
    upgrade(&mut server, &outside, from, release).await?;
    Ok((server, outside, kept))
}

async fn check_access(from: Kind, release: &str) -> Result<()> {
    let (server, _outside, kept) = upgraded::<Access>(Kind::Access, from, release).await?;
    kept.check(&server).await
}

async fn finish_business(from: Kind, release: &str) -> Result<()> {
    let (server, outside, kept) = upgraded::<Unfinished>(Kind::Unfinished, from, release).await?;
    kept.finish(
        &server.homeserver.login("ann").await?,
        &outside.remotes,
        release,
        from.is_restored(),
    )
    .await
}

async fn open(kind: Kind, release: &str) -> Result<()> {
    match kind {
        Kind::Unfinished => return finish_business(kind, release).await,
        Kind::Access => return check_access(kind, release).await,
        _ => {}
    }
    let (mut server, outside, kept) = archive::unpack::<Kept>(kind, release).await?;
    upgrade(&mut server, &outside, kind, release).await?;
    compare(kind, release, &server, outside, kept).await
}

async fn compare(
    kind: Kind,
    release: &str,
    server: &Launched,
    mut outside: Outside,
    mut kept: Kept,
) -> Result<()> {
    let is_first_release = release == "0.1.0";
    if is_first_release {
        story::uncount_redacted(&mut kept);
    }
    let mut ann = server.homeserver.login("ann").await.context("the old password")?;
    ann.access_token = kept.access_token;
    for (path, then) in kept.answers {
        if kind.is_restored() && path.contains("since=") {
            ensure_cut_off(&ann, &path).await?;
            continue;
        }
        let now = ann.call(Method::GET, &path, None).await?;
        let then = if kind.is_restored() { with_no_keys_left(then) } else { then };
        // A restored server prints the same places as other tokens.
        let is_page = kind.is_restored() && path.contains("from=");
        let then = if is_page { serde_json::json!({ "chunk": then["chunk"] }) } else { then };
        let then = match is_first_release {
            true => with_state_at_start(then, path.contains("since=").then_some(&now)),
            false => then,
        };
        ensure!(covers(&now, &then), "GET {path} gave\n{then}\nand now gives\n{now}");
    }
    for (path, body, then) in kept.queries {
        if kind.is_restored() && path.contains("pos=") {
            let reply = ann.request(Method::POST, &path, Some(&body)).await?;
            ensure!(reply.body["org.halyard.reset"] == true, "POST {path} gives {}", reply.body);
            continue;
        }
        let now = ann.post(&path, body).await?;
        if kind.is_restored() && path == "/keys/claim" {
            let nothing = serde_json::json!({ "failures": {}, "one_time_keys": {} });
            ensure!(now == nothing, "a claim after a restore gives {now}");
            continue;
        }
        let then = if kind.is_restored() { with_no_keys_left(then) } else { then };
        ensure!(covers(&now, &then), "POST {path} gave\n{then}\nand now gives\n{now}");
    }
    if let Some(writers) = kept.writers {
        writers.carry_on(&server.homeserver).await?;
    }
    let newest = story::carry_on(&ann, &kept.room).await?;
    if kept.has_pusher {
        outside.gateway.expect(&newest).await?;
    }
    Ok(())
}

/// A restore takes every one-time key for claimed.
fn with_no_keys_left(mut answer: Value) -> Value {
    for place in ["", "/extensions/e2ee"].map(|it| format!("{it}/device_one_time_keys_count")) {
        let counts = answer.pointer_mut(&place).and_then(Value::as_object_mut);
        counts.into_iter().flatten().for_each(|(_, left)| *left = 0.into());
    }
    answer
}

/// Version 0.1.0 gave a sync's `state` the values at the timeline's end, where the spec wants those
/// at its start. A key that the timeline sets must now hold what the first such event replaced. An
/// `incremental` answer may lack that, since the client can have it already.
fn with_state_at_start(mut answer: Value, incremental: Option<&Value>) -> Value {
    let key = |event: &Value| (event["type"].clone(), event["state_key"].clone());
    let rooms = answer.pointer_mut("/rooms/join").and_then(Value::as_object_mut);
    for (id, room) in rooms.into_iter().flatten() {
        let is_due = |event: &Value| {
            incremental.is_none_or(|now| {
                let state = now["rooms"]["join"][id]["state"]["events"].as_array();
                state.into_iter().flatten().any(|it| key(it) == key(event))
            })
        };
        let timeline = room["timeline"]["events"].as_array().cloned().unwrap_or_default();
        let Some(state) = room.pointer_mut("/state/events").and_then(Value::as_array_mut) else {
            continue;
        };
        state.retain_mut(|event| {
            let Some(first) = timeline.iter().find(|it| key(it) == key(event)) else { return true };
            let replaced = &first["unsigned"];
            *event = serde_json::json!({
                "type": first["type"], "state_key": first["state_key"],
                "event_id": replaced["replaces_state"], "content": replaced["prev_content"],
            });
            !event["event_id"].is_null() && is_due(event)
        });
    }
    answer
}

async fn ensure_cut_off(ann: &Device, path: &str) -> Result<()> {
    let reply = ann.request(Method::GET, path, None).await?;
    ensure!(reply.body["org.halyard.reset"] == true, "GET {path} gives {}", reply.body);
    Ok(())
}

/// A later release may add fields.
fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(field, then)| match field.as_str() {
                "state" | "state_after" | "required_state" => {
                    covers(&by_key(&now[field]), &by_key(then))
                }
                _ => covers(&now[field], then),
            })
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        _ => now == then,
    }
}

/// A state section's events come in no particular order. Anything else is left as it is.
fn by_key(section: &Value) -> Value {
    let mut section = section.clone();
    let events = if section.is_array() { Some(&mut section) } else { section.get_mut("events") };
    if let Some(Value::Array(events)) = events {
        events.sort_by_key(|event| [&event["type"], &event["state_key"]].map(Value::to_string));
    }
    section
}
