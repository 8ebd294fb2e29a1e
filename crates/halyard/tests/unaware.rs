//! What other servers get of what happened while we did not know that they needed it.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{
    Device, Draft, Launch, Launched, Method, RemoteServer, Remotes, Topology, escape,
};
use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

const FAY: &str = "@fay:far.test";
const NED: &str = "@ned:near.test";

/// Ann's encrypted room, which [`FAY`] has joined. `near` is not in it.
struct Stage {
    far: RemoteServer,
    near: RemoteServer,
    ann: Device,
    room: String,
    base: String,
    server: Launched,
    _remotes: Remotes,
}

impl Stage {
    async fn start() -> Result<Self> {
        let remotes = Remotes::start(&["far.test", "near.test"]).await?;
        let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        let server = launch.start(&remotes).await?;
        let [far, near] = [0, 1].map(|index| remotes.servers()[index].clone());
        let ann = server.homeserver.register("ann").await?;
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        let megolm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        ann.set_state(&room, "m.room.encryption", "", megolm).await?;
        ann.set_power(&room, &[(FAY, 50)]).await?;
        let base = far.join(&room, FAY).await?;
        Ok(Self { far, near, ann, room, base, server, _remotes: remotes })
    }

    /// As if he had joined through `far`, which tells us only now.
    async fn hear_of_ned(&self) -> Result<()> {
        let join = self.near.build(&self.room, Draft::join(NED).after([&self.base])).await?;
        self.far.deliver(&self.room, &[join]).await
    }

    async fn change_keys(&self) -> Result<()> {
        let (user, device) = (&self.ann.user_id, &self.ann.device_id);
        let keys = json!({
            "user_id": user, "device_id": device, "algorithms": [], "signatures": {},
            "keys": { format!("ed25519:{device}"): "key" },
        });
        self.ann.post("/keys/upload", json!({ "device_keys": keys })).await.map(drop)
    }
}

async fn until(holds: impl Fn() -> bool) -> Result<()> {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.context("it was never sent")
}

async fn gets_event(server: &RemoteServer, id: &str) -> Result<()> {
    until(|| server.received_pdus().iter().any(|pdu| pdu.id == id)).await
}

async fn gets_keys(server: &RemoteServer) -> Result<()> {
    until(|| server.received_edus().iter().any(|edu| edu["edu_type"] == "m.device_list_update"))
        .await
}

#[tokio::test]
async fn a_server_whose_join_we_hear_of_late_gets_what_was_said_meanwhile() -> Result<()> {
    let s = Stage::start().await?;
    let said = s.ann.say(&s.room, "during the split").await?;
    s.hear_of_ned().await?;
    gets_event(&s.near, &said).await
}

#[tokio::test]
async fn a_server_whose_join_we_hear_of_late_gets_the_keys_that_changed_meanwhile() -> Result<()> {
    let s = Stage::start().await?;
    s.change_keys().await?;
    s.hear_of_ned().await?;
    gets_keys(&s.near).await
}

#[tokio::test]
async fn a_late_server_gets_the_keys_that_changed_while_the_room_was_not_encrypted() -> Result<()> {
    let mut s = Stage::start().await?;
    s.room = s.ann.create_room(json!({ "preset": "public_chat" })).await?;
    s.base = s.far.join(&s.room, FAY).await?;
    s.change_keys().await?;
    s.hear_of_ned().await?;
    gets_keys(&s.near).await
}

#[tokio::test]
async fn a_late_server_hears_that_a_users_last_keys_are_gone() -> Result<()> {
    let s = Stage::start().await?;
    s.change_keys().await?;
    s.ann.post("/logout", json!({})).await?;
    s.hear_of_ned().await?;
    gets_keys(&s.near).await
}

#[tokio::test]
async fn a_late_server_gets_the_keys_that_changed_before_its_user_was_renamed() -> Result<()> {
    let s = Stage::start().await?;
    let join = s.near.build(&s.room, Draft::join(NED).after([&s.base])).await?;
    s.change_keys().await?;
    let an_hour_on = u64::from(MilliSecondsSinceUnixEpoch::now().get()) + 3_600_000;
    let later = |draft| Draft { timestamp: Some(an_hour_on), ..draft };
    let said = s.near.build(&s.room, later(Draft::message(NED, "hello").after([&join]))).await?;
    let named = json!({ "membership": "join", "displayname": "Ned" });
    let renamed = later(Draft::state(NED, "m.room.member", NED, named).after([&said]));
    s.far.deliver(&s.room, &[join, said, s.near.build(&s.room, renamed).await?]).await?;
    gets_keys(&s.near).await
}

#[tokio::test]
async fn a_late_server_gets_the_keys_that_changed_whatever_the_clocks_of_its_side_say() -> Result<()>
{
    let s = Stage::start().await?;
    let an_hour_on = u64::from(MilliSecondsSinceUnixEpoch::now().get()) + 3_600_000;
    let later = |draft| Draft { timestamp: Some(an_hour_on), ..draft };
    let said = s.far.build(&s.room, later(Draft::message(FAY, "hello").after([&s.base]))).await?;
    let join = s.near.build(&s.room, later(Draft::join(NED).after([&said]))).await?;
    s.change_keys().await?;
    s.far.deliver(&s.room, &[said]).await?;
    s.far.deliver(&s.room, &[join]).await?;
    gets_keys(&s.near).await
}

#[tokio::test]
async fn a_late_server_is_not_told_of_keys_that_changed_before_what_its_join_cites() -> Result<()> {
    let mut s = Stage::start().await?;
    s.change_keys().await?;
    s.ann = s.server.homeserver.register("bob").await?;
    s.ann.join(&s.room).await?;
    s.base = s.ann.say(&s.room, "hello").await?;
    gets_event(&s.far, &s.base).await?;
    s.change_keys().await?;
    s.hear_of_ned().await?;
    gets_keys(&s.near).await?;
    assert!(s.near.received_edus().iter().all(|edu| edu["content"]["user_id"] == s.ann.user_id));
    Ok(())
}

#[tokio::test]
async fn a_server_gets_a_change_of_state_from_a_side_that_did_not_know_of_it() -> Result<()> {
    let s = Stage::start().await?;
    s.near.join(&s.room, NED).await?;
    let join = s.far.send(&s.room, Draft::join("@dave:far.test").after([&s.base])).await?;
    gets_event(&s.near, &join).await
}

#[tokio::test]
async fn a_server_gets_a_ban_from_a_side_that_did_not_know_of_it() -> Result<()> {
    let s = Stage::start().await?;
    s.near.join(&s.room, NED).await?;
    let ban = s.far.send(&s.room, Draft::member(FAY, NED, "ban").after([&s.base])).await?;
    gets_event(&s.near, &ban).await
}

#[tokio::test]
async fn a_server_whose_join_a_merge_undoes_gets_the_cause_and_the_state_before_it() -> Result<()> {
    let s = Stage::start().await?;
    s.near.join(&s.room, NED).await?;
    let closing = s.far.build(&s.room, Draft::join_rule(FAY, "invite").after([&s.base])).await?;
    let said = s.far.send(&s.room, Draft::message(FAY, "no more guests").after([&closing])).await?;
    gets_event(&s.near, &closing).await?;
    for (event, status) in [(closing, 200), (said, 403)] {
        let path = format!("/v1/state_ids/{}?event_id={}", escape(&s.room), escape(&event));
        assert_eq!(s.near.request(Method::GET, &path, None).await?.status, status);
    }
    Ok(())
}

#[tokio::test]
async fn a_server_whose_join_a_merge_undoes_reads_no_message_of_the_other_side() -> Result<()> {
    let s = Stage::start().await?;
    s.near.join(&s.room, NED).await?;
    let closing = s.far.build(&s.room, Draft::join_rule(FAY, "invite").after([&s.base])).await?;
    let secret = s.far.build(&s.room, Draft::message(FAY, "a secret").after([&closing])).await?;
    let leave = s.far.build(&s.room, Draft::member(FAY, FAY, "leave").after([&secret])).await?;
    s.far.deliver(&s.room, &[&closing, &secret, &leave]).await?;
    gets_event(&s.near, &leave).await?;

    let (room, id) = (escape(&s.room), escape(&secret));
    let gap = json!({ "earliest_events": [s.base], "latest_events": [leave] });
    for (method, path, body) in [
        (Method::POST, format!("/v1/get_missing_events/{room}"), Some(&gap)),
        (Method::GET, format!("/v1/backfill/{room}?v={id}&limit=10"), None),
        (Method::GET, format!("/v1/event/{id}"), None),
    ] {
        let answer = s.near.request(method, &path, body).await?.ok()?.to_string();
        assert!(answer.contains("m.room.message") && !answer.contains("a secret"), "{answer}");
    }
    Ok(())
}

#[tokio::test]
async fn a_server_whose_own_side_closed_the_room_gets_a_bare_event_of_the_other() -> Result<()> {
    let s = Stage::start().await?;
    let secret = Draft::message(FAY, &"a secret".repeat(2000)).after([&s.base]);
    let first = s.far.build(&s.room, secret).await?;
    let second = s.far.build(&s.room, Draft::message(FAY, "another").after([&first])).await?;
    s.hear_of_ned().await?;
    s.ann.set_state(&s.room, "m.room.join_rules", "", json!({ "join_rule": "invite" })).await?;
    // Only without its content does it fit.
    s.near.limit_requests(10_000);
    s.far.deliver(&s.room, &[&first, &second]).await?;
    gets_event(&s.near, &first).await?;
    for (event, status) in [(&first, 200), (&second, 403)] {
        let path = format!("/v1/state_ids/{}?event_id={}", escape(&s.room), escape(event));
        assert_eq!(s.near.request(Method::GET, &path, None).await?.status, status);
    }
    let path = format!("/v1/event/{}", escape(&first));
    assert_ne!(s.near.request(Method::GET, &path, None).await?.status, 200);
    Ok(())
}

#[tokio::test]
async fn a_side_that_is_shorter_than_the_one_we_joined_through_counts() -> Result<()> {
    let s = Stage::start().await?;
    let (room, dave) = (s.far.create_room(FAY, "11", "public")?, "@dave:near.test");
    let fork = s.near.build(&room, Draft::join(NED)).await?;
    for _ in 0..10 {
        s.far.build(&room, Draft::message(FAY, "chat")).await?;
    }
    s.ann.join_via(&room, "far.test").await?;
    let before = |draft| Draft { timestamp: Some(1), ..draft };
    let join = s.near.build(&room, before(Draft::join(dave).after([fork]))).await?;
    s.near.send(&room, before(Draft::message(NED, "hello").after([&join]))).await?;
    assert_eq!(s.ann.state_id(&room, "m.room.member", dave).await?, join);
    Ok(())
}

/// For all that we know, Ned has stayed. But he may have left, and `near` have refused the topic.
#[tokio::test]
async fn a_server_that_joins_through_us_again_gets_what_was_sent_to_its_earlier_stay() -> Result<()>
{
    let s = Stage::start().await?;
    let stay = s.near.join(&s.room, NED).await?;
    let topic = Draft::state(FAY, "m.room.topic", "", json!({ "topic": "new" }));
    let said = s.far.build(&s.room, Draft::message(FAY, "hello").after([&stay])).await?;
    let topic = s.far.build(&s.room, topic.after([&said])).await?;
    s.near.join(&s.room, "@nina:near.test").await?;
    s.far.deliver(&s.room, &[&said]).await?;
    s.far.deliver(&s.room, &[&topic]).await?;
    gets_event(&s.near, &topic).await?;
    assert!(s.near.received_pdus().iter().any(|pdu| pdu.id == said));
    Ok(())
}

/// `base <- {Ann sets the topic, Fay closes the room}`
#[tokio::test]
async fn a_change_of_ours_that_others_may_have_soft_failed_is_cited() -> Result<()> {
    let s = Stage::start().await?;
    let topic = s.ann.set_state(&s.room, "m.room.topic", "", json!({ "topic": "ours" })).await?;
    s.far.send(&s.room, Draft::join_rule(FAY, "invite").after([&s.base])).await?;
    until(|| s.far.received_pdus().iter().any(|it| it.prev_events.iter().any(|id| *id == topic)))
        .await
}

/// `Ann joins <- {Eve joins, Ann leaves <- the room is closed} <- merge <- it is opened <- Ann joins`
#[tokio::test]
async fn a_backlog_that_comes_after_our_rejoin_revives_nobody() -> Result<()> {
    let s = Stage::start().await?;
    let (room, eve) = (s.far.create_room(FAY, "11", "public")?, "@eve:far.test");
    s.ann.join_via(&room, "far.test").await?;
    let first = s.ann.state_id(&room, "m.room.member", &s.ann.user_id).await?;
    s.ann.post(&format!("/rooms/{}/leave", escape(&room)), json!({})).await?;
    until(|| s.far.tips(&room).is_ok_and(|tips| tips != [&*first])).await?;
    let early = |draft| Draft { timestamp: Some(1), ..draft };
    let closing = s.far.build(&room, Draft::join_rule(FAY, "invite")).await?;
    let undone = s.far.build(&room, early(Draft::join(eve).after([&first]))).await?;
    let merge = Draft::message(FAY, "merge").after([&closing, &undone]);
    let merge = s.far.build(&room, merge).await?;
    s.far.build(&room, Draft::join_rule(FAY, "public").after([merge])).await?;
    s.ann.join_via(&room, "far.test").await?;
    s.far.deliver(&room, &[undone]).await?;
    assert!(s.ann.state(&room).await?.iter().all(|event| event["state_key"] != eve));
    Ok(())
}

/// `Ann joins <- secret <- {Ann leaves, Fay redacts it <- she leaves} <- Ann joins`
#[tokio::test]
async fn a_redaction_in_such_a_backlog_acts_although_its_sender_has_left() -> Result<()> {
    let s = Stage::start().await?;
    let (room, eve) = (s.far.create_room(FAY, "11", "public")?, "@eve:far.test");
    s.far.build(&room, Draft::join(eve)).await?;
    s.ann.join_via(&room, "far.test").await?;
    let secret = s.far.send(&room, Draft::message(eve, "a secret")).await?;
    s.ann.post(&format!("/rooms/{}/leave", escape(&room)), json!({})).await?;
    until(|| s.far.tips(&room).is_ok_and(|tips| tips != [&*secret])).await?;
    let redaction = Draft::new(FAY, "m.room.redaction", json!({ "redacts": secret }));
    let redaction = Draft { timestamp: Some(1), ..redaction.after([&secret]) };
    let redaction = s.far.build(&room, redaction).await?;
    s.far.build(&room, Draft::member(FAY, FAY, "leave")).await?;
    s.ann.join_via(&room, "far.test").await?;
    s.far.deliver(&room, &[redaction]).await?;
    let read = s.ann.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&secret))).await?;
    assert_eq!(read["content"], json!({}));
    Ok(())
}

#[tokio::test]
async fn an_inviter_hears_of_the_invitees_new_keys() -> Result<()> {
    let s = Stage::start().await?;
    let room = s.near.create_room(NED, "11", "invite")?;
    s.near.invite(&room, NED, &s.ann.user_id).await?;
    s.change_keys().await?;
    gets_keys(&s.near).await
}

/// Until its transaction comes, the invite is only held, and Bob shares no room with the inviter.
#[tokio::test]
async fn an_inviter_hears_of_the_keys_that_changed_while_the_invite_was_on_its_way() -> Result<()> {
    let mut s = Stage::start().await?;
    s.ann = s.server.homeserver.register("bob").await?;
    let invite = s.far.invite(&s.room, FAY, &s.ann.user_id).await?;
    s.change_keys().await?;
    s.far.deliver(&s.room, &[invite]).await?;
    gets_keys(&s.far).await
}

#[tokio::test]
async fn a_merge_that_brings_our_invite_back_sends_the_keys_that_changed_meanwhile() -> Result<()> {
    let mut s = Stage::start().await?;
    let [cat, bob] = ["cat", "bob"].map(|name| s.server.homeserver.register(name));
    let (cat, bob) = (cat.await?, bob.await?);
    cat.join(&s.room).await?;
    s.ann.set_power(&s.room, &[(FAY, 100), (&cat.user_id, 50)]).await?;
    let path = |act: &str| format!("/rooms/{}/{act}", escape(&s.room));
    s.ann.post(&path("invite"), json!({ "user_id": bob.user_id })).await?;
    let invite = cat.state_id(&s.room, "m.room.member", &bob.user_id).await?;
    cat.post(&path("kick"), json!({ "user_id": bob.user_id })).await?;
    s.ann = bob;
    s.change_keys().await?;
    let kick = Draft::member(FAY, &cat.user_id, "leave").after([&invite]);
    s.far.send(&s.room, kick).await?;
    gets_keys(&s.far).await
}

#[tokio::test]
async fn what_is_redacted_while_a_server_is_down_reaches_it_without_its_content() -> Result<()> {
    let s = Stage::start().await?;
    s.far.set_offline(true);
    s.ann.say(&s.room, "hello").await?;
    until(|| s.server.log().contains("will keep trying")).await?;
    let secret = s.ann.say(&s.room, "a secret").await?;
    s.ann
        .put(&format!("/rooms/{}/redact/{}/1", escape(&s.room), escape(&secret)), json!({}))
        .await?;
    s.far.set_offline(false);
    gets_event(&s.far, &secret).await?;
    assert_eq!(s.far.pdu(&s.room, &secret).await?.content(), json!({}));
    Ok(())
}

/// An invitee's server is a stranger until it calls us, and only 128 of those are retried.
#[tokio::test]
async fn a_server_that_we_gave_up_on_gets_the_newest_event_when_it_is_back() -> Result<()> {
    let remotes = Remotes::start(&Vec::from_iter((0..=128).map(|n| format!("s{n}.test")))).await?;
    let server =
        Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve).start(&remotes).await?;
    let ann = server.homeserver.register("ann").await?;
    let (back, others) = remotes.servers().split_first().context("there are servers")?;
    let room =
        ann.create_room(json!({ "preset": "public_chat", "invite": [back.user("bob")] })).await?;
    remotes.servers().iter().for_each(|remote| remote.set_offline(true));
    let messages: Value = others.iter().map(|it| (it.user("ann"), json!({ "*": {} }))).collect();
    ann.put("/sendToDevice/org.test/1", json!({ "messages": messages })).await?;
    until(|| server.log().matches("will keep trying").count() == others.len()).await?;
    ann.moderate(&room, "kick", &back.user("bob")).await?;
    until(|| server.log().contains("what a server would not take")).await?;

    // The simulated servers keep only the events of rooms that one of them has joined.
    others[0].set_offline(false);
    others[0].join(&room, &others[0].user("cat")).await?;
    back.set_offline(false);
    back.transaction(Vec::new(), Vec::new()).await?;
    gets_event(back, &ann.state_id(&room, "m.room.member", &back.user("bob")).await?).await
}

#[tokio::test]
async fn a_message_that_is_set_aside_and_then_redacted_goes_out_without_its_content() -> Result<()>
{
    let s = Stage::start().await?;
    s.far.limit_requests(10_000);
    let secret = s.ann.say(&s.room, &"a secret".repeat(2000)).await?;
    until(|| s.server.log().contains("what a server would not take")).await?;
    s.ann
        .put(&format!("/rooms/{}/redact/{}/1", escape(&s.room), escape(&secret)), json!({}))
        .await?;
    // Only without its content does it fit.
    gets_event(&s.far, &secret).await
}

#[tokio::test]
async fn a_tip_that_is_passed_on_and_then_redacted_goes_out_without_its_content() -> Result<()> {
    let s = Stage::start().await?;
    s.near.transaction(Vec::new(), Vec::new()).await?;
    s.far.set_offline(true);
    s.near.set_offline(true);
    let messages = json!({ "messages": { NED: { "*": {} } } });
    s.ann.put("/sendToDevice/org.test/1", messages).await?;
    let secret = s.ann.say(&s.room, "a secret").await?;
    until(|| s.server.log().matches("will keep trying").count() == 2).await?;
    s.hear_of_ned().await?;
    s.ann
        .put(&format!("/rooms/{}/redact/{}/1", escape(&s.room), escape(&secret)), json!({}))
        .await?;
    s.near.set_offline(false);
    gets_event(&s.near, &secret).await?;
    assert_eq!(s.near.pdu(&s.room, &secret).await?.content(), json!({}));
    Ok(())
}

#[tokio::test]
async fn a_redaction_that_is_redacted_while_it_is_owed_still_names_its_target() -> Result<()> {
    let s = Stage::start().await?;
    let room = s.ann.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await?;
    s.far.join(&room, FAY).await?;
    s.far.set_offline(true);
    let target = s.ann.say(&room, "a secret").await?;
    until(|| s.server.log().contains("will keep trying")).await?;
    let redact = async |event: &str, id: u8| {
        let path = format!("/rooms/{}/redact/{}/{id}", escape(&room), escape(event));
        let sent = s.ann.put(&path, json!({})).await?;
        anyhow::Ok(sent["event_id"].as_str().context("it has an id")?.to_owned())
    };
    let redaction = redact(&target, 1).await?;
    redact(&redaction, 2).await?;
    s.far.set_offline(false);
    gets_event(&s.far, &redaction).await?;
    assert_eq!(json!(s.far.pdu(&room, &redaction).await?.json)["redacts"], target);
    Ok(())
}

#[tokio::test]
async fn state_that_is_redacted_while_it_is_owed_goes_out_whole() -> Result<()> {
    let s = Stage::start().await?;
    s.far.set_offline(true);
    s.ann.say(&s.room, "hello").await?;
    until(|| s.server.log().contains("will keep trying")).await?;
    let acl = |denied| json!({ "allow": ["*"], "deny": [denied] });
    let old = s.ann.set_state(&s.room, "m.room.server_acl", "", acl("typo.test")).await?;
    s.ann.set_state(&s.room, "m.room.server_acl", "", acl("spam.test")).await?;
    s.ann.put(&format!("/rooms/{}/redact/{}/1", escape(&s.room), escape(&old)), json!({})).await?;
    s.far.set_offline(false);
    gets_event(&s.far, &old).await?;
    assert_eq!(s.far.pdu(&s.room, &old).await?.content(), acl("typo.test"));
    Ok(())
}
