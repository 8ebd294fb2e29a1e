//! Tokens stay valid and keep moving, across workers and restarts. Bad ones are refused by name.

use std::time::{Duration, Instant};

use anyhow::Result;
use halyard_sim::{Dialect, escape};
use serde_json::json;

use crate::{
    story::{Story, ids, refusal},
    watchers::{Watchers, each},
};

/// <https://github.com/element-hq/synapse/issues/17274>
/// <https://github.com/element-hq/synapse/issues/20080>
#[tokio::test]
async fn a_token_from_before_a_crash_works_on_every_worker_after_it() -> Result<()> {
    let mut s = Story::on_cluster().await?;
    let me = escape(&s.alice.user_id);
    let hello = s.olive.put(&s.path("send/m.room.message/once"), json!({ "body": "hi" })).await?;
    for _also_as_a_no_op in 0..2 {
        s.alice.put(&s.path(&format!("typing/{me}")), json!({ "typing": false })).await?;
        s.alice.post(&s.path("read_markers"), json!({ "m.read": hello["event_id"] })).await?;
        s.alice.put(&format!("/user/{me}/account_data/x.rare"), json!({})).await?;
        s.alice.join(&s.room).await?;
    }
    let mut alice = Watchers::start(&s.alice.via(0), 10).await?;

    s.server.restart().await?;

    let again = s.olive.put(&s.path("send/m.room.message/once"), json!({ "body": "hi" })).await?;
    assert_eq!(again, hello);
    for worker in [1, 0] {
        alice.0.iter_mut().for_each(|syncer| syncer.device = s.alice.via(worker));
        let woken = alice.woken_by(s.olive.say(&s.room, "after the crash")).await?;
        each(woken, |seen| seen.timeline(&s.room).len() == 1 && seen.mentions("after the crash"));
    }
    alice.check_state(&s.room).await
}

/// <https://github.com/matrix-org/synapse/issues/8518>
#[tokio::test]
async fn a_poll_that_timed_out_blocks_again_and_still_wakes() -> Result<()> {
    let s = Story::once().await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let timeout = Duration::from_millis(300);
    for _ in 0..2 {
        let started = Instant::now();
        each(alice.poll(timeout).await?, |seen| seen.room(&s.room).is_null());
        assert!(started.elapsed() >= timeout);
    }
    each(alice.woken_by(s.olive.say(&s.room, "wake up")).await?, |seen| seen.mentions("wake up"));
    Ok(())
}

#[tokio::test]
async fn a_sync_after_an_acknowledgement_has_the_change_on_the_other_worker() -> Result<()> {
    let s = Story::on_cluster().await?;
    let mut alice = Watchers::start(&s.alice.via(1), 10).await?;
    for _ in 0..100 {
        let hello = s.olive.via(0).say(&s.room, "hello").await?;
        each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&hello]);
    }
    Ok(())
}

#[tokio::test]
async fn a_malformed_or_foreign_token_is_a_400_that_logs_nobody_out() -> Result<()> {
    let (s, elsewhere) = futures::try_join!(Story::once(), Story::once())?;
    let mut stranger = elsewhere.alice.syncer(Dialect::Classic, false);
    stranger.sync().await?;
    for token in ["s72594_4483_1934", "not a token", &stranger.since.unwrap()] {
        let (status, code) = refusal(s.alice.get(&format!("/sync?since={}", escape(token))).await);
        assert!(status == 400 && code != "M_UNKNOWN_TOKEN", "{token}: {status} {code}");
    }
    Ok(())
}

#[tokio::test]
async fn logging_out_ends_a_parked_poll_and_the_session_on_every_worker() -> Result<()> {
    let s = Story::on_cluster().await?;
    let mut alice = Watchers::start(&s.alice.via(1), 10).await?;
    let unknown = (401, "M_UNKNOWN_TOKEN".to_owned());

    let here = s.alice.via(0);
    assert_eq!(refusal(alice.woken_by(here.post("/logout", json!({}))).await), unknown);
    for worker in [0, 1] {
        assert_eq!(refusal(s.alice.via(worker).get("/account/whoami").await), unknown);
    }
    Ok(())
}

#[tokio::test]
async fn behind_a_relay_a_token_sends_from_its_login_until_its_logout() -> Result<()> {
    let s = Story::behind_a_relay().await?;
    let unknown = (401, "M_UNKNOWN_TOKEN".to_owned());
    let note = json!({ "messages": { &s.olive.user_id: { "*": {} } } });
    for _ in 0..10 {
        let phone = s.server.homeserver.login("alice").await?;
        let (here, there) = (phone.via(0), phone.via(1));
        there.say(&s.room, "still here").await?;
        there.put("/sendToDevice/x.note/before", note.clone()).await?;
        here.post("/logout", json!({})).await?;
        assert_eq!(refusal(there.say(&s.room, "gone").await), unknown);
        assert_eq!(refusal(there.put("/sendToDevice/x.note/after", note.clone()).await), unknown);
    }
    s.alice.say(&s.room, "her other device is not affected").await.map(drop)
}
