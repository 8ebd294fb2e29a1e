//! What we learn by asking, some time after a join or an invite. The server's clock is moved on.

#![cfg(target_os = "linux")]

use std::{fs, process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, response::IntoResponse};
use halyard_sim::{Draft, Launch, Method, Topology, escape};
use serde_json::json;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::{FAY, NED, Stage, pending::PATIENCE, until};

const LATER: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec *time) {
    long failed = syscall(SYS_clock_gettime, which, time);
    time->tv_sec += which == CLOCK_REALTIME ? SECONDS : 0;
    return failed;
}";
const MINUTE: Duration = Duration::from_secs(60);

struct Clock(TempDir);

impl Clock {
    async fn with_stage() -> Result<(Self, Stage)> {
        let folder = tempfile::tempdir()?;
        let library = folder.path().join("clock.so").display().to_string();
        let preload = r#"[ -f "$0" ] && export LD_PRELOAD="$0"; exec "$@""#;
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        launch.wrapper = vec!["sh".into(), "-c".into(), preload.into(), library];
        Ok((Self(folder), Stage::launch(launch).await?))
    }

    /// Restarts the server, which then runs each errand at once.
    async fn skip(&self, s: &mut Stage, time: Duration) -> Result<()> {
        let [source, library] = ["clock.c", "clock.so"].map(|name| self.0.path().join(name));
        fs::write(&source, LATER.replace("SECONDS", &time.as_secs().to_string()))?;
        let mut cc = Command::new("cc");
        ensure!(cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?.success());
        s.server.restart().await
    }
}

impl Stage {
    /// Alice joins a room of `far`, in which [`NED`] has power. Returns it, and the tip before her join.
    async fn join_far(&self) -> Result<(String, String)> {
        let room = self.far.create_room(FAY, "11", "public")?;
        let levels = json!({ "users": { FAY: 100, NED: 50 } });
        self.far.build(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
        let fork = self.near.build(&room, Draft::join(NED)).await?;
        self.alice.join_via(&room, self.far.name()).await?;
        Ok((room, fork))
    }

    async fn until_held(&self, room: &str, id: &str) -> Result<()> {
        let path = format!("/rooms/{}/event/{}", escape(room), escape(id));
        let wait = async {
            while self.alice.request(Method::GET, &path, None).await?.status != 200 {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Ok(())
        };
        timeout(PATIENCE, wait).await?
    }
}

#[tokio::test]
async fn the_other_side_of_a_split_in_which_we_joined_is_fetched() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let (room, fork) = s.join_far().await?;
    let topic = Draft::state(NED, "m.room.topic", "", json!({ "topic": "new" }));
    let topic = s.near.build(&room, topic.after([fork])).await?;
    clock.skip(&mut s, MINUTE).await?;
    s.until_held(&room, &topic).await?;
    assert!(s.alice.state(&room).await?.iter().any(|event| event["event_id"] == topic));
    Ok(())
}

#[tokio::test]
async fn an_event_of_that_side_whose_key_is_missing_is_judged_once_the_key_comes() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    s.stranger.withhold_keys(true);
    let (room, fork) = s.join_far().await?;
    let join = Draft::join(&s.stranger.user("sam"));
    let waiting = s.stranger.build(&room, join.after([fork])).await?;
    let tip = s.far.build(&room, Draft::message(FAY, "tip").after([waiting.clone()])).await?;
    clock.skip(&mut s, MINUTE).await?;
    s.until_held(&room, &tip).await?;

    s.stranger.withhold_keys(false);
    s.server.restart().await?;
    s.until_held(&room, &waiting).await
}

#[tokio::test]
async fn an_invite_is_still_asked_about_after_a_week() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.server.kill_all();
    s.far.refuse(&s.leave_template(&room));
    clock.skip(&mut s, 8 * 24 * 60 * MINUTE).await?;
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn messages_are_refused_only_while_every_other_server_denies_our_membership() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let [(undone, _), (disputed, _)] = [s.join_far().await?, s.join_far().await?];
    for (server, room) in [(&s.far, &undone), (&s.near, &undone), (&s.far, &disputed)] {
        server.refuse(&s.leave_template(room));
    }
    let unsent = s.near.build(&disputed, Draft::message(NED, "found by asking")).await?;
    clock.skip(&mut s, MINUTE).await?;
    until(async || Ok(s.alice.say(&undone, "anyone?").await.is_err())).await?;
    let refusal = s.alice.say(&undone, "anyone?").await.unwrap_err();
    assert!(format!("{refusal:#}").contains("no other server counts you"), "{refusal:#}");
    let renamed = json!({ "membership": "join", "displayname": "Alicia" });
    s.alice.set_state(&undone, "m.room.member", &s.alice.user_id, renamed).await?;
    assert!(s.alice.say(&undone, "anyone?").await.is_err(), "a new name has ended the refusal");
    s.until_held(&disputed, &unsent).await?;
    s.alice.say(&disputed, "hello").await?;

    s.near.answer(&s.leave_template(&undone), json!({ "event": { "auth_events": [] } }));
    clock.skip(&mut s, 2 * MINUTE).await?;
    until(async || Ok(s.alice.say(&undone, "back").await.is_ok())).await
}

#[tokio::test]
async fn a_server_that_had_not_heard_of_our_join_has_its_users_devices_asked_for_again()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, fork) = s.join_far().await?;
    let algorithm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    s.far.send(&room, Draft::state(FAY, "m.room.encryption", "", algorithm)).await?;
    let synced = s.alice.get("/sync").await?;
    let next = format!("/sync?since={}", escape(synced["next_batch"].as_str().unwrap()));
    s.near.send(&room, Draft::message(NED, "the other side").after([fork])).await?;
    until(async || Ok(s.alice.get(&next).await?["device_lists"]["changed"] == json!([NED]))).await
}

/// Synapse tells of no device while it takes a join for failed.
#[tokio::test]
async fn a_server_that_comes_through_a_host_again_has_its_members_devices_asked_for_again()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (encryption, algorithm) = ("m.room.encryption", json!({ "algorithm": "x" }));
    let ours = s.alice.create_room(json!({ "preset": "public_chat" })).await?;
    s.alice.set_state(&ours, encryption, "", algorithm.clone()).await?;
    let theirs = s.far.create_room(FAY, "11", "public")?;
    s.far.build(&theirs, Draft::state(FAY, encryption, "", algorithm)).await?;
    s.alice.join_via(&theirs, s.far.name()).await?;

    for (room, name) in [(&ours, "nia"), (&theirs, "noa")] {
        let join = async |user: &str| match *room == ours {
            true => s.near.join(room, user).await.map(drop),
            false => s.far.deliver(room, &[s.near.build(room, Draft::join(user)).await?]).await,
        };
        let first = s.near.user(name);
        join(&first).await?;
        for user in [first.clone(), s.near.user("another")] {
            let synced = s.alice.get("/sync").await?;
            let next = format!("/sync?since={}", escape(synced["next_batch"].as_str().unwrap()));
            join(&user).await?;
            let changed = s.alice.get(&next).await?["device_lists"]["changed"].take();
            assert!(changed.as_array().is_some_and(|it| it.contains(&json!(first))), "{changed}");
        }
    }
    Ok(())
}

/// `fork <- {Ned kicks Alice, Fay demotes Ned}`. Nobody sends us the demotion, which undoes the kick.
#[tokio::test]
async fn our_last_user_comes_back_if_a_merge_that_we_missed_undid_her_kick() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let (room, _) = s.join_far().await?;
    let fork = s.far.tips(&room)?;
    s.near.send(&room, Draft::member(NED, &s.alice.user_id, "leave")).await?;
    let demotion = Draft::state(FAY, "m.room.power_levels", "", json!({ "users": { FAY: 100 } }));
    s.far.build(&room, demotion.after(fork)).await?;
    s.until_listed_under(&room, "leave").await?;
    clock.skip(&mut s, MINUTE).await?;
    s.until_listed_under(&room, "join").await
}

/// Synapse answers 200 for an event that it then drops.
#[tokio::test]
async fn our_last_user_leaves_again_where_her_leave_was_dropped() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    let joined = s.far.tips(&room)?;
    s.far.divert_transactions(|_| Box::pin(async { Json(json!({ "pdus": {} })).into_response() }));
    s.alice.leave(&room).await?;
    let mut skips = 60..70;
    // It is asked only once the queue has let go of the leave.
    while s.far.tips(&room)? == joined {
        let seconds = skips.next().context("she stays joined there")?;
        clock.skip(&mut s, Duration::from_secs(seconds)).await?;
        _ = timeout(Duration::from_secs(5), until(async || Ok(s.far.tips(&room)? != joined))).await;
    }
    let tip = s.far.pdu(&room, &s.far.tips(&room)?[0]).await?;
    assert_eq!(tip.content()["membership"], "leave");
    Ok(())
}
