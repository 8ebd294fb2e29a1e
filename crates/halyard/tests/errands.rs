//! What could not be settled with another server at the time is settled later.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use halyard_sim::{
    Device, Dialect, Draft, Launch, Launched, Method, RemoteServer, Remotes, Topology, escape,
};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

const MOD: &str = "@mod:host.test";
const CAROL: &str = "@carol:third.test";
const TOM: &str = "@tom:third.test";

/// A public room of `host`, which Ann has not joined. We have never fetched the key of `third`.
struct Stage {
    server: Launched,
    host: RemoteServer,
    third: RemoteServer,
    gone: RemoteServer,
    ann: Device,
    room: String,
    _remotes: Remotes,
}

impl Stage {
    async fn start(topology: Topology) -> Result<Self> {
        let remotes = Remotes::start(&["host.test", "third.test", "gone.test"]).await?;
        let server = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology).start(&remotes).await?;
        let [host, third, gone] = [0, 1, 2].map(|index| remotes.servers()[index].clone());
        let ann = server.homeserver.register("ann").await?;
        let room = host.create_room(MOD, "11", "public")?;
        Ok(Self { server, host, third, gone, ann, room, _remotes: remotes })
    }

    fn join_path(&self) -> String {
        format!("/join/{}?via=host.test", escape(&self.room))
    }

    async fn join(&self) -> Result<String> {
        self.ann.post(&self.join_path(), json!({})).await?;
        self.ann.state_id(&self.room, "m.room.member", "@ann:halyard.test").await
    }

    /// In Ann's copy of a room.
    async fn membership(&self, room: &str, user: &str) -> Result<Value> {
        let state = self.ann.state(room).await?;
        let event = state.iter().find(|event| event["state_key"] == user);
        Ok(event.map_or(Value::Null, |event| event["content"]["membership"].clone()))
    }

    async fn encrypt_by_third(&self) -> Result<String> {
        let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
        self.host.build(&self.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
        self.third.build(&self.room, Draft::join(CAROL)).await?;
        let megolm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        self.third.build(&self.room, Draft::state(CAROL, "m.room.encryption", "", megolm)).await
    }

    async fn until_joined(&self, user: &str) -> Result<()> {
        until(user, async || Ok(self.membership(&self.room, user).await? == "join")).await
    }

    async fn until_host_has_ann_as(&self, membership: &str) -> Result<()> {
        let is_so = async || {
            let tip = self.host.tips(&self.room)?.pop().context("a room has a tip")?;
            Ok(self.host.pdu(&self.room, &tip).await?.content()["membership"] == membership)
        };
        until(membership, is_so).await
    }
}

async fn until(what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let wait = async {
        while !holds().await? {
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    };
    timeout(Duration::from_secs(60), wait).await.with_context(|| format!("waiting for {what}"))?
}

#[tokio::test]
async fn members_whose_key_a_join_lacked_return_even_if_the_room_has_closed() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::member(CAROL, "@dan:host.test", "invite")).await?;
    s.host.build(&s.room, Draft::join("@dan:host.test")).await?;
    s.third.set_offline(true);
    let join = s.join().await?;
    s.host.send(&s.room, Draft::join_rule(MOD, "invite")).await?;
    let mut syncer = s.ann.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    assert_eq!(s.membership(&s.room, CAROL).await?, Value::Null);

    s.server.kill_all();
    s.server.restart().await?;
    s.third.set_offline(false);
    s.until_joined(CAROL).await?;
    s.until_joined("@dan:host.test").await?;
    s.third.send(&s.room, Draft::message(CAROL, "on an old event").after([join])).await?;
    assert!(syncer.sync().await?.to_string().contains("on an old event"));
    syncer.check_state(&s.room).await?;
    s.until_joined(CAROL).await
}

#[tokio::test]
async fn a_join_is_put_off_while_it_would_lose_the_rooms_encryption() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let set = s.encrypt_by_third().await?;
    s.third.set_offline(true);
    let reply = s.ann.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?;
    assert_eq!(reply.status, 503);
    // The host took that join, and we did not.
    s.until_host_has_ann_as("leave").await?;

    s.third.set_offline(false);
    s.join().await?;
    assert_eq!(s.ann.state_id(&s.room, "m.room.encryption", "").await?, set);
    Ok(())
}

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
async fn a_new_rooms_invite_reaches_a_server_that_was_down_when_it_was_made() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.third.set_offline(true);
    let room = s.ann.create_room(json!({ "invite": [CAROL, TOM] })).await?;
    s.ann.moderate(&room, "ban", TOM).await?;
    s.third.set_offline(false);
    until("the invite", async || Ok(s.membership(&room, CAROL).await? == "invite")).await?;
    assert_eq!(s.membership(&room, TOM).await?, "ban");
    Ok(())
}

#[tokio::test]
async fn an_invite_that_was_declined_while_its_server_was_down_ends_there_too() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.invite(&s.room, MOD, "@ann:halyard.test").await?;
    s.host.set_offline(true);
    s.ann.leave(&s.room).await?;
    s.host.set_offline(false);
    s.until_host_has_ann_as("leave").await
}

#[tokio::test]
async fn an_event_whose_signer_gives_no_key_is_judged_once_it_does() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    let join = s.third.build(&s.room, Draft::join(CAROL)).await?;
    ensure!(s.host.deliver(&s.room, &[join]).await.is_err(), "it cannot be checked");
    s.third.withhold_keys(false);
    s.until_joined(CAROL).await
}

#[tokio::test]
async fn the_ban_of_a_user_whose_server_gives_no_key_costs_no_later_event() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::message(CAROL, "buy this")).await?;
    let ban = s.host.build(&s.room, Draft::member(MOD, CAROL, "ban")).await?;
    ensure!(s.host.deliver(&s.room, &[ban]).await.is_err(), "it cannot be checked");
    s.host.send(&s.room, Draft::join("@dan:host.test")).await?;
    s.host.send(&s.room, Draft::message(MOD, "that is better")).await?;
    s.until_joined("@dan:host.test").await?;

    s.third.withhold_keys(false);
    until("the ban", async || Ok(s.membership(&s.room, CAROL).await? == "ban")).await
}

#[tokio::test]
async fn bans_and_settings_that_a_join_cannot_check_hold_until_it_can() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let eve = s.server.homeserver.register("eve").await?;
    let bob = s.server.homeserver.register("bob").await?;
    let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
    s.host.build(&s.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    let ban = json!({ "membership": "ban", "reason": "no redaction could take this back" });
    s.third.build(&s.room, Draft::state(CAROL, "m.room.member", &eve.user_id, ban)).await?;
    let set =
        async |kind, content| s.third.build(&s.room, Draft::state(CAROL, kind, "", content)).await;
    set("m.room.history_visibility", json!({ "history_visibility": "joined" })).await?;
    let megolm = set("m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })).await?;
    s.third.withhold_keys(true);
    s.join().await?;
    // Across a gap, whose claimed state cannot hold them.
    s.third.build(&s.room, Draft::message(CAROL, "hello")).await?;
    s.host.send(&s.room, Draft::message(MOD, "hello")).await?;
    let said = s.ann.say(&s.room, "not for later members").await?;
    bob.join(&s.room).await?;
    let tip = s.ann.say(&s.room, "welcome").await?;
    let path = format!("/rooms/{}/event/{}", escape(&s.room), escape(&said));
    let all_hold = async || {
        assert_eq!(s.ann.state_id(&s.room, "m.room.encryption", "").await?, megolm);
        assert_eq!(bob.request_once(Method::GET, &path, None).await?.status, 404);
        assert_eq!(
            eve.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?.status,
            403
        );
        anyhow::Ok(())
    };
    all_hold().await?;
    assert!(!json!(s.ann.state(&s.room).await?).to_string().contains("take this back"));

    s.third.withhold_keys(false);
    s.until_joined(CAROL).await?;
    all_hold().await?;
    until("the message", async || Ok(s.third.received_pdus().iter().any(|it| it.id == tip))).await
}

#[tokio::test]
async fn a_declined_invite_that_a_neighbours_join_brings_back_ends_again() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host.invite(&s.room, MOD, &bob.user_id).await?;
    s.host.transaction(Vec::new(), Vec::new()).await?;
    s.host.set_offline(true);
    bob.leave(&s.room).await?;
    s.ann.join_via(&s.room, "third.test").await?;
    until("the leave", async || Ok(s.membership(&s.room, &bob.user_id).await? == "leave")).await
}

#[tokio::test]
async fn a_join_that_a_fetch_could_not_check_is_judged_once_it_can_be() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.host.send(&s.room, Draft::message(MOD, "welcome")).await?;
    s.third.withhold_keys(false);
    s.until_joined(CAROL).await
}

#[tokio::test]
async fn a_join_whose_key_comes_after_the_room_has_closed_counts_and_was_not_forked_around()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::message(CAROL, "hello")).await?;
    let closing = s.host.send(&s.room, Draft::join_rule(MOD, "invite")).await?;
    let said = s.ann.say(&s.room, "is everyone here?").await?;
    assert_eq!(json!(s.host.pdu(&s.room, &said).await?.json)["prev_events"], json!([closing]));

    s.third.withhold_keys(false);
    s.until_joined(CAROL).await?;
    s.third.send(&s.room, Draft::message(CAROL, "I am").after([said])).await?;
    s.ann.say(&s.room, "good").await?;
    assert_eq!(s.membership(&s.room, CAROL).await?, "join");
    Ok(())
}

#[tokio::test]
async fn an_invite_that_is_tried_again_is_the_same_event() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.third.set_offline(true);
    let room = s.ann.create_room(json!({ "invite": [CAROL] })).await?;
    let mut later = Vec::new();
    for _ in 0..20 {
        later.push(s.ann.say(&room, "hello").await?);
    }
    s.third.set_offline(false);
    until("the invite", async || Ok(s.membership(&room, CAROL).await? == "invite")).await?;
    let invite = s.third.received_pdus().pop().context("it has the invite")?;
    assert!(later.iter().all(|id| json!(invite.json)["prev_events"][0] != *id));
    Ok(())
}

impl Stage {
    /// Closes the room while the key of `third` is away, has Ann speak, and brings the key back.
    async fn close_and_give_key(&self) -> Result<()> {
        self.host.send(&self.room, Draft::join_rule(MOD, "invite")).await?;
        self.ann.say(&self.room, "is everyone here?").await?;
        self.third.withhold_keys(false);
        Ok(())
    }

    /// Through a merge of all tips too.
    async fn until_joined_for_good(&self, user: &str) -> Result<()> {
        self.until_joined(user).await?;
        self.ann.say(&self.room, "good").await?;
        assert_eq!(self.membership(&self.room, user).await?, "join");
        Ok(())
    }
}

#[tokio::test]
async fn a_join_that_waits_for_its_key_counts_although_its_neighbour_is_kicked() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::join(TOM)).await?;
    s.host.send(&s.room, Draft::message(MOD, "welcome")).await?;
    s.host.build(&s.room, Draft::member(MOD, TOM, "leave")).await?;
    s.close_and_give_key().await?;
    s.until_joined_for_good(CAROL).await?;
    assert_eq!(s.membership(&s.room, TOM).await?, "leave");
    Ok(())
}

#[tokio::test]
async fn a_join_that_waits_for_its_key_counts_between_events_whose_key_never_comes() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.gone.withhold_keys(true);
    s.gone.build(&s.room, Draft::join("@gus:gone.test")).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.gone.build(&s.room, Draft::message("@gus:gone.test", "hello")).await?;
    s.close_and_give_key().await?;
    s.until_joined_for_good(CAROL).await
}

#[tokio::test]
async fn a_join_that_waits_for_its_key_counts_behind_many_messages_that_wait_too() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    for _ in 0..250 {
        s.third.build(&s.room, Draft::message(CAROL, "hello")).await?;
    }
    s.close_and_give_key().await?;
    s.until_joined_for_good(CAROL).await
}

#[tokio::test]
async fn an_unban_that_waited_with_its_omitted_ban_stays() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let eve = "@eve:host.test";
    let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
    s.host.build(&s.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::member(CAROL, eve, "ban")).await?;
    s.third.withhold_keys(true);
    s.join().await?;
    s.host.build(&s.room, Draft::member(MOD, eve, "leave")).await?;
    s.host.build(&s.room, Draft::join(eve)).await?;
    s.host.send(&s.room, Draft::message(MOD, "welcome back")).await?;
    s.close_and_give_key().await?;
    s.until_joined(CAROL).await?;
    s.until_joined_for_good(eve).await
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
async fn a_deactivated_user_whom_a_neighbours_join_brings_back_leaves() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let dan = s.server.homeserver.register("dan").await?;
    dan.post("/account/deactivate", json!({ "auth": { "type": "m.login.password", "identifier": { "type": "m.id.user", "user": "dan" }, "password": Device::PASSWORD } })).await?;
    s.host.build(&s.room, Draft::member(MOD, &dan.user_id, "invite")).await?;
    s.join().await?;
    until("the leave", async || Ok(s.membership(&s.room, &dan.user_id).await? == "leave")).await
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

#[tokio::test]
async fn a_server_that_joins_through_us_gets_the_state_that_we_cannot_check() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.encrypt_by_third().await?;
    s.third.withhold_keys(true);
    s.join().await?;
    let gus = s.gone.user("gus");
    let join = s.gone.build(&s.room, Draft::join(&gus)).await?;
    let path = format!("/v2/send_join/{}/{}", escape(&s.room), escape(&join));
    let event = json!(s.gone.pdu(&s.room, &join).await?.json);
    let answer = s.gone.request(Method::PUT, &path, Some(&event)).await?.ok()?;
    let state = answer["state"].as_array().context("it has the state")?;
    let count = |field: &str, value: &str| state.iter().filter(|it| it[field] == value).count();
    assert_eq!((count("state_key", CAROL), count("type", "m.room.encryption")), (1, 1));
    Ok(())
}

impl Stage {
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
async fn an_event_that_waits_for_its_key_is_kept_although_five_thousand_wait_already() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    let base = s.join().await?;
    s.gone.withhold_keys(true);
    s.third.withhold_keys(true);
    let gus = s.gone.build(&s.room, Draft::join("@gus:gone.test")).await?;
    let mut event = json!(s.gone.pdu(&s.room, &gus).await?.json);
    for batch in 0..100 {
        let others = (0..50).map(|n| {
            event["depth"] = json!(batch * 50 + n);
            event.clone()
        });
        s.host.transaction(others.collect(), Vec::new()).await?;
    }
    let join = s.third.build(&s.room, Draft::join(CAROL).after([base])).await?;
    ensure!(s.host.deliver(&s.room, &[join]).await.is_err(), "it cannot be checked");
    s.third.withhold_keys(false);
    s.until_joined(CAROL).await
}

/// A known issue. This fails once it is fixed.
#[tokio::test]
async fn a_server_that_joins_through_us_lacks_a_later_event_that_waits_for_its_key() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.host.send(&s.room, Draft::message(MOD, "welcome")).await?;
    let join = s.gone.build(&s.room, Draft::join(&s.gone.user("gus"))).await?;
    let path = format!("/v2/send_join/{}/{}", escape(&s.room), escape(&join));
    let event = json!(s.gone.pdu(&s.room, &join).await?.json);
    let answer = s.gone.request(Method::PUT, &path, Some(&event)).await?.ok()?;
    let state = answer["state"].as_array().context("it has the state")?;
    assert!(state.iter().all(|event| event["state_key"] != CAROL));
    Ok(())
}

#[tokio::test]
async fn a_decline_that_is_still_owed_ends_no_later_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host.invite(&s.room, MOD, &bob.user_id).await?;
    s.host.build(&s.room, Draft::member(MOD, &bob.user_id, "leave")).await?;
    s.host.set_offline(true);
    bob.leave(&s.room).await?;
    s.ann.join_via(&s.room, "third.test").await?;
    let invite = s.host.invite(&s.room, MOD, &bob.user_id).await?;
    let declining = s.host.hold_answer("/send_leave/");
    s.host.set_offline(false);
    assert!(timeout(Duration::from_secs(6), declining).await.is_err());
    s.host.deliver(&s.room, &[invite]).await?;
    assert_eq!(s.membership(&s.room, &bob.user_id).await?, "invite");
    Ok(())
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

#[tokio::test]
async fn a_join_whose_history_was_refused_counts_once_that_has_come() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    let said = s.host.build(&s.room, Draft::message(MOD, "during the split")).await?;
    let join = s.third.build(&s.room, Draft::join(CAROL)).await?;
    for endpoint in ["get_missing_events", "state_ids"] {
        s.third.refuse(&format!("/v1/{endpoint}/{}", s.room));
    }
    s.third.transaction(vec![json!(s.third.pdu(&s.room, &join).await?.json)], Vec::new()).await?;
    assert_eq!(s.membership(&s.room, CAROL).await?, Value::Null);
    // It is kept although a further try fails too.
    for _ in 0..2 {
        drop(timeout(Duration::from_secs(60), s.third.hold_answer("/state_ids/")).await??);
    }
    s.host.deliver(&s.room, &[said]).await?;
    s.until_joined(CAROL).await
}
