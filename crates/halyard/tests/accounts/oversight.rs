//! An operator lists, locks and deactivates accounts.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use halyard_sim::{Device, Method};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::{Stage, attempt, eventually, outcome, password_of, sync};

impl Stage {
    pub async fn operate(&self, command: &str) -> Result<String> {
        self.admin(&format!("accounts {command}")).await
    }

    pub async fn admin(&self, command: &str) -> Result<String> {
        let mut admin = Command::new(env!("CARGO_BIN_EXE_halyard"));
        admin.args(["admin", "--dir"]).arg(self.server.data_dir());
        let output = admin.args(command.split(' ')).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    async fn try_login(&self, user: &Device) -> Result<String> {
        let login = password_of(&user.user_id, Device::PASSWORD);
        Ok(outcome(&self.open(Method::POST, "/v3/login", Some(login)).await?))
    }
}

#[tokio::test]
async fn a_locked_account_can_only_log_out_and_loses_nothing() -> Result<()> {
    let mut stage = Stage::new().await?;
    let (room, ann) = (stage.room().await?, stage.ann.clone());
    let before = sync(&ann, &Value::Null).await?;
    let poll = format!("/sync?timeout=600000&since={}", before["next_batch"].as_str().unwrap());
    let (parked, locked) =
        tokio::join!(ann.request(Method::GET, &poll, None), stage.operate("lock ann"));
    let (parked, _) = (parked?, locked?);
    assert_eq!(
        (&*outcome(&parked), &parked.body["soft_logout"]),
        ("401 M_USER_LOCKED", &json!(true))
    );
    stage.bob.say(&room, "while she is locked").await?;

    for _ in ["as the worker heard of it", "as the worker loads it"] {
        let send = format!("/rooms/{room}/send/m.room.message/1");
        assert_eq!(attempt(&ann, Method::PUT, &send, json!({})).await?, "401 M_USER_LOCKED");
        assert_eq!(attempt(&ann, Method::GET, "/sync", Value::Null).await?, "401 M_USER_LOCKED");
        assert_eq!(stage.try_login(&ann).await?, "401 M_USER_LOCKED");
        stage.server.kill_all();
        stage.server.restart().await?;
    }
    assert!(stage.operate("list").await?.contains("@ann:halyard.test\tlocked\t1\t0\n"));
    stage.operate("unlock ann").await?;
    assert!(sync(&ann, &before).await?.to_string().contains("while she is locked"));

    stage.operate("lock ann").await?;
    assert_eq!(attempt(&ann, Method::POST, "/logout", json!({})).await?, "200");
    assert_eq!(attempt(&ann, Method::GET, "/sync", Value::Null).await?, "401 M_UNKNOWN_TOKEN");
    assert!(stage.operate("lock nobody").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_deactivated_account_leaves_its_rooms_and_every_account_is_listed_once() -> Result<()> {
    let stage = Stage::new().await?;
    let (room, bob) = (stage.room().await?, &stage.bob);
    assert!(stage.operate("deactivate bob").await.unwrap_err().to_string().contains("--for-good"));
    assert_eq!(stage.try_login(bob).await?, "200");
    for _ in 0..2 {
        stage.operate("deactivate bob --for-good").await?;
    }
    assert_eq!(attempt(bob, Method::GET, "/sync", Value::Null).await?, "401 M_UNKNOWN_TOKEN");
    assert_eq!(stage.try_login(bob).await?, "403 M_USER_DEACTIVATED");
    let member = format!("/rooms/{room}/state/m.room.member/{}", bob.user_id);
    eventually("Bob has left", async || Ok(stage.ann.get(&member).await?["membership"] == "leave"))
        .await?;

    let names = tempfile::NamedTempFile::new()?;
    std::fs::write(&names, (0..100).map(|n| format!("u{n}\n")).collect::<String>())?;
    stage.operate(&format!("import {}", names.path().display())).await?;
    let list = stage.operate("list --json").await?;
    assert_eq!((list.lines().count(), list.lines().collect::<BTreeSet<_>>().len()), (102, 102));
    let listed = r#"{"user":"@bob:halyard.test","status":"deactivated","devices":0,"uploaded_bytes":0,"suspended":false,"admin":false}"#;
    assert!(list.contains(listed), "{list}");
    Ok(())
}
