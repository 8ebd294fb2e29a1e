//! Even at debug level, and even when requests fail, logs hold nothing that must stay private.

use std::fs;

use anyhow::{Context, Result};
use halyard_sim::{Device, Dialect, Draft, Method, escape};
use serde_json::{Value, json};

use crate::{BOB, MODERATOR, Stage};

const PRIVATE: &str = "periwinkle";

/// Returns the log, having checked it.
async fn log_of_a_busy_day(format: &str) -> Result<String> {
    let stage = Stage::new(&["HALYARD_LOG=debug,halyard=debug", format]).await?;
    let Stage { server, far, ann, room, fork, .. } = &stage;
    let phone = server.homeserver.login("ann").await?;
    let user = format!("/user/{}", escape(&ann.user_id));
    let content = json!({ "body": PRIVATE, "topic": PRIVATE });

    ann.say(room, PRIVATE).await?;
    ann.set_state(room, "m.room.topic", "", content.clone()).await?;
    ann.put(&format!("{user}/account_data/x"), content.clone()).await?;
    ann.put("/sendToDevice/x/1", json!({ "messages": { &ann.user_id: { "*": content } } })).await?;
    let sync = phone.syncer(Dialect::StateAfter, false).sync().await?;
    let since = sync["next_batch"].as_str().context("no token")?;
    for path in ["sync", "account/whoami", "unknown"] {
        let query = format!("access_token={}&since={since}", phone.access_token);
        let path = format!("/_matrix/client/v3/{path}?{query}");
        server.homeserver.request(Method::GET, &path, None).await?;
    }

    // Parsers like to quote what they cannot read.
    let user_id = json!({ "type": "m.id.user", "user": "ann" });
    let guess = json!({ "type": "m.login.password", "identifier": user_id, "password": PRIVATE });
    let mistakes = [("/login", guess), ("/createRoom", json!({ "invite": PRIVATE }))];
    for (path, body) in mistakes {
        assert_ne!(ann.request(Method::POST, path, Some(&body)).await?.status, 200);
    }
    far.send(room, Draft::message(BOB, PRIVATE)).await?;
    far.send(room, Draft::state(MODERATOR, "m.room.topic", "", content.clone()).after([fork]))
        .await?;
    let levels = Draft::state(MODERATOR, "m.room.power_levels", "", json!({ "ban": PRIVATE }));
    let mut pdus = vec![json!({ "room_id": room, "content": content, "depth": PRIVATE })];
    for draft in [levels, Draft::message("@stranger:far.test", PRIVATE)] {
        let pdu = json!(far.pdu(room, &far.build(room, draft).await?).await?.json);
        let mut forged = pdu.clone();
        forged["origin_server_ts"] = 1.into();
        pdus.extend([pdu, forged]);
    }
    let edus = ["m.direct_to_device", "m.receipt", "m.typing", "m.device_list_update"]
        .map(|kind| json!({ "edu_type": kind, "content": PRIVATE }));
    far.transaction(pdus, edus.into()).await?;
    stage.close_room().await?;
    let admin_password = stage.admin("password")?;
    let page = stage.get("room")?.query(&[("room", &**room), ("since", since)]);
    page.basic_auth("admin", Some(&admin_password)).send().await?.error_for_status()?;
    phone.post("/logout", json!({})).await?;
    assert_eq!(phone.request(Method::GET, "/sync", None).await?.status, 401);

    let mut secrets = [PRIVATE, Device::PASSWORD, "hly_", since].map(str::to_owned).to_vec();
    secrets.push(admin_password);
    let config = halyard::config::Config::load(&server.data_dir().join("config/node-1.toml"))?;
    for file in [config.cluster.secret_file, config.cluster.signing_key_file] {
        secrets.push(fs::read_to_string(file)?.trim().to_owned());
    }
    let log = server.log();
    assert!(log.contains("DEBUG"), "the level was not raised:\n{log}");
    let is_leak = |line: &&str| secrets.iter().any(|secret| line.contains(secret));
    assert_eq!(log.lines().filter(is_leak).collect::<Vec<_>>(), [""; 0]);
    Ok(log)
}

#[tokio::test]
async fn text_logs_hold_no_secret_and_no_content() -> Result<()> {
    log_of_a_busy_day("HALYARD_LOG_FORMAT=text").await.map(drop)
}

#[tokio::test]
async fn json_logs_hold_none_either_and_every_line_is_an_object() -> Result<()> {
    for line in log_of_a_busy_day("HALYARD_LOG_FORMAT=json").await?.lines() {
        assert!(serde_json::from_str::<Value>(line)?["level"].is_string(), "{line}");
    }
    Ok(())
}
