//! A join or a knock that was begun is finished or undone, and loses nothing that comes meanwhile.

use halyard_sim::kill;
use nix::{sys::signal::Signal, unistd::Pid};

use super::*;

#[tokio::test]
async fn an_event_that_comes_while_the_joining_node_is_paused_is_kept() -> Result<()> {
    let s = Stage::start(Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 }).await?;
    let mut workers = s.server.nodes()?;
    workers.retain(|node| node.client_url.is_some());
    let use_only = |at: usize| s.server.homeserver.set_urls(workers[at].client_url.as_slice());
    let signal = |signal| kill(Pid::from_raw(workers[0].pid as i32), signal);
    use_only(0)?;
    let held = s.host.hold_answer("/send_join/");
    let meanwhile = async {
        let answer = held.await?;
        signal(Signal::SIGSTOP)?;
        use_only(1)?;
        let sent = s.host.send(&s.room, Draft::join("@dan:host.test")).await;
        drop(answer);
        signal(Signal::SIGCONT)?;
        sent
    };
    tokio::try_join!(s.join(), meanwhile)?;
    s.until_joined("@dan:host.test").await
}

#[tokio::test]
async fn a_receipt_that_comes_during_our_join_is_kept() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let edu = s.receipt()?;
    let held = s.host.hold_answer("/send_join/");
    let meanwhile = async {
        let answer = held.await?;
        let sent = s.host.transaction(Vec::new(), vec![edu]).await;
        drop(answer);
        sent
    };
    tokio::try_join!(s.join(), meanwhile)?;
    until("the receipt", async || s.shows_receipt().await).await
}

/// Until a transaction is answered, its server sends nothing for any room.
#[tokio::test]
async fn events_that_come_during_a_join_or_a_rejoin_are_answered_before_it_and_kept() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    for user in ["@dan:host.test", "@eve:host.test"] {
        let held = s.host.hold_answer("/send_join/");
        let meanwhile = async {
            let answer = held.await?;
            let join = s.host.build(&s.room, Draft::join(user)).await?;
            let sent = s.host.deliver(&s.room, &[join]).await;
            drop(answer);
            sent
        };
        tokio::try_join!(s.join(), meanwhile)?;
        s.until_joined(user).await?;
        s.ann.post(&format!("/rooms/{}/leave", escape(&s.room)), json!({})).await?;
        s.until_host_has_ann_as("leave").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_refusal_that_overtakes_the_answer_to_a_knock_is_answered_and_kept() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.build(&s.room, Draft::join_rule(MOD, "knock")).await?;
    let held = s.host.hold_answer("/send_knock/");
    let meanwhile = async {
        let answer = held.await?;
        let kick = s.host.build(&s.room, Draft::member(MOD, &s.ann.user_id, "leave")).await?;
        let sent = s.host.deliver(&s.room, &[kick]).await;
        drop(answer);
        sent
    };
    let knock = format!("/knock/{}?via=host.test", escape(&s.room));
    tokio::try_join!(s.ann.post(&knock, json!({})), meanwhile)?;
    let has_ended = async || Ok(s.ann.get("/sync").await?["rooms"]["knock"][&s.room].is_null());
    until("the refusal", has_ended).await
}

#[tokio::test]
async fn a_receipt_that_comes_while_our_join_has_stalled_holds_nothing_up_and_is_kept() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    s.encrypt_by_third().await?;
    s.third.set_offline(true);
    let reply = s.ann.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?;
    assert_eq!(reply.status, 503);
    s.host.transaction(Vec::new(), vec![s.receipt()?]).await?;
    s.third.set_offline(false);
    s.join().await?;
    until("the receipt", async || s.shows_receipt().await).await
}

#[tokio::test]
async fn an_invited_users_join_that_only_the_host_took_is_finished() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.invite(&s.room, MOD, &s.ann.user_id).await?;
    s.encrypt_by_third().await?;
    s.third.set_offline(true);
    let reply = s.ann.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?;
    assert_eq!(reply.status, 503);
    s.third.set_offline(false);
    let is_joined = async || Ok(s.ann.get("/joined_rooms").await?["joined_rooms"][0] == s.room);
    until("the join", is_joined).await
}

#[tokio::test]
async fn a_neighbours_join_through_the_host_follows_the_messages_before_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host
        .build(
            &s.room,
            Draft::state(
                MOD,
                "m.room.power_levels",
                "",
                json!({ "users": { MOD: 100 }, "invite": 50 }),
            ),
        )
        .await?;
    s.join().await?;
    let space = bob.create_room(json!({})).await?;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    s.host.send(&s.room, Draft::state(MOD, "m.room.join_rules", "", rule)).await?;
    let mut syncer = s.ann.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    // None of this has been sent yet.
    s.host.build(&s.room, Draft::member(MOD, &bob.user_id, "invite")).await?;
    for text in ["one", "two", "three"] {
        s.host.build(&s.room, Draft::message(MOD, text)).await?;
    }
    bob.join_via(&s.room, "host.test").await?;
    let synced = syncer.sync().await?;
    let events =
        synced["rooms"]["join"][&s.room]["timeline"]["events"].as_array().context("no timeline")?;
    let texts = Vec::from_iter(events.iter().filter_map(|event| event["content"]["body"].as_str()));
    assert_eq!(texts, ["one", "two", "three"]);
    Ok(())
}

#[tokio::test]
async fn a_join_that_the_host_took_is_finished_after_our_crash() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    s.crash_during(&s.ann.clone(), s.join_path(), "/send_join/").await?;
    let is_joined = async || Ok(s.ann.get("/joined_rooms").await?["joined_rooms"][0] == s.room);
    until("the join", is_joined).await
}

impl Stage {
    fn receipt(&self) -> Result<Value> {
        let read =
            json!({ MOD: { "event_ids": self.host.tips(&self.room)?, "data": { "ts": 1 } } });
        Ok(json!({ "edu_type": "m.receipt", "content": { &self.room: { "m.read": read } } }))
    }

    async fn shows_receipt(&self) -> Result<bool> {
        let sync = self.ann.get("/sync").await?;
        Ok(sync["rooms"]["join"][&self.room]["ephemeral"].to_string().contains(MOD))
    }

    /// Kills our server once the host has taken what `path` asks for, and starts it again.
    async fn crash_during(&mut self, device: &Device, path: String, step: &str) -> Result<()> {
        let (held, device) = (self.host.hold_answer(step), device.clone());
        let asking = tokio::spawn(async move {
            device.request_once(Method::POST, &path, Some(&json!({}))).await
        });
        let answer = held.await?;
        self.server.kill_all();
        ensure!(asking.await?.is_err(), "it is in doubt");
        drop(answer);
        self.server.restart().await
    }
}

#[tokio::test]
async fn a_crash_during_a_knock_holds_up_neither_its_undoing_nor_a_withdrawal() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host.build(&s.room, Draft::join_rule(MOD, "knock")).await?;
    s.host.invite(&s.room, MOD, &bob.user_id).await?;
    let knock = format!("/knock/{}?via=host.test", escape(&s.room));
    s.crash_during(&s.ann.clone(), knock, "/send_knock/").await?;
    s.until_host_has_ann_as("leave").await?;

    let kick = s.host.build(&s.room, Draft::member(MOD, &bob.user_id, "leave")).await?;
    s.host.deliver(&s.room, &[kick]).await?;
    assert!(bob.get("/sync").await?["rooms"]["invite"][&s.room].is_null());
    Ok(())
}

#[tokio::test]
async fn what_comes_between_a_failed_join_and_its_finishing_is_kept() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.invite(&s.room, MOD, &s.ann.user_id).await?;
    s.encrypt_by_third().await?;
    s.third.set_offline(true);
    let reply = s.ann.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?;
    assert_eq!(reply.status, 503);
    // No try at finishing it is under way, which would hold the event back.
    s.host.set_offline(true);
    let join = s.host.build(&s.room, Draft::join("@dan:host.test")).await?;
    let join = json!(s.host.pdu(&s.room, &join).await?.json);
    s.host.transaction(vec![join], Vec::new()).await?;
    s.third.set_offline(false);
    s.host.set_offline(false);
    let is_joined = async || Ok(s.ann.get("/joined_rooms").await?["joined_rooms"][0] == s.room);
    until("the join", is_joined).await?;
    s.until_joined("@dan:host.test").await
}

#[tokio::test]
async fn a_server_that_joins_beside_our_join_hears_of_the_keys_that_changed_meanwhile() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    let held = s.host.hold_answer("/send_join/");
    let meanwhile = async {
        let _answer = held.await?;
        let (user, device) = (&s.ann.user_id, &s.ann.device_id);
        let keys = json!({
            "user_id": user, "device_id": device, "algorithms": [], "signatures": {}, "keys": {},
        });
        s.ann.post("/keys/upload", json!({ "device_keys": keys })).await?;
        s.third.build(&s.room, Draft::join(CAROL)).await
    };
    let (_, carols) = tokio::try_join!(s.join(), meanwhile)?;
    until("the host's copy", async || Ok(!s.host.received_edus().is_empty())).await?;
    s.host.deliver(&s.room, &[carols]).await?;
    until("the keys", async || Ok(!s.third.received_edus().is_empty())).await
}
