//! A server that meddles with other servers' events, or with where ours are placed. The simulator's
//! liar plays such moves at random, in `simulator.rs`.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Draft, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{FAY, NED, Stage};

impl Stage {
    /// A message of [`NED`]'s that his server has yet to send, and a copy without its content.
    async fn stripped(&self, body: &str) -> Result<(String, Value)> {
        let id = self.withheld(Draft::message(NED, body), &self.base).await?;
        let mut copy = self.json(&id).await?;
        copy["content"] = json!({});
        Ok((id, copy))
    }
}

#[tokio::test]
async fn a_third_server_cannot_erase_an_event_by_passing_it_on_first() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (sent, copy) = s.stripped("sent").await?;
    s.stranger.transaction(vec![copy], Vec::new()).await?;

    let (fetched, copy) = s.stripped("fetched").await?;
    s.far.answer(&format!("/v1/get_missing_events/{}", s.room), json!({ "events": [copy] }));
    s.far.send(&s.room, Draft::message(FAY, "child").after([&fetched])).await?;

    s.near.deliver(&s.room, &[&sent, &fetched]).await?;
    assert_eq!(s.shown(&sent).await?["content"]["body"], "sent");
    assert_eq!(s.shown(&fetched).await?["content"]["body"], "fetched");
    Ok(())
}

#[tokio::test]
async fn a_redacted_copy_is_taken_if_its_author_cannot_be_asked() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (id, copy) = s.stripped("redacted elsewhere").await?;
    s.near.set_offline(true);
    s.far.transaction(vec![copy], Vec::new()).await?;
    assert_eq!(s.shown(&id).await?["content"], json!({}));
    Ok(())
}

#[tokio::test]
async fn a_setting_that_we_hold_without_its_content_is_asked_of_a_server_that_speaks() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    for (kind, key, content) in [
        ("m.room.encryption", "", json!({ "algorithm": "m.megolm.v1.aes-sha2" })),
        ("org.example.widget", "board", json!({ "size": 3 })),
    ] {
        let room = s.far.create_room(FAY, "11", "public")?;
        s.alice.join_via(&room, s.far.name()).await?;
        let setting = s.far.build(&room, Draft::state(FAY, kind, key, content.clone())).await?;
        let hello = s.far.build(&room, Draft::message(FAY, "hello")).await?;
        let mut copy = json!(s.far.pdu(&room, &setting).await?.json);
        copy["content"] = json!({});
        let hello = json!(s.far.pdu(&room, &hello).await?.json);
        s.far.transaction(vec![copy, hello], Vec::new()).await?;

        let path = format!("/rooms/{}/state/{kind}/{key}", escape(&room));
        let restored = async {
            while s.alice.get(&path).await? != content {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(Duration::from_secs(60), restored).await??;
    }
    Ok(())
}

/// An ACL without its content denies every server, and the first that is asked cannot mend it.
#[tokio::test]
async fn an_acl_that_we_hold_without_its_content_is_asked_of_a_server_that_it_refuses() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.near.build(&room, Draft::join(NED)).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let open = json!({ "allow": ["*"] });
    let acl = s.far.build(&room, Draft::state(FAY, "m.room.server_acl", "", open.clone())).await?;
    let hello = s.far.build(&room, Draft::message(FAY, "hello")).await?;
    let mut copy = json!(s.far.pdu(&room, &acl).await?.json);
    copy["content"] = json!({});
    s.far.answer(&format!("/v1/state/{room}"), json!({ "pdus": [copy], "auth_chain": [] }));
    s.far.transaction(vec![copy, json!(s.far.pdu(&room, &hello).await?.json)], Vec::new()).await?;
    let path = format!("/rooms/{}/state/m.room.server_acl/", escape(&room));
    assert_eq!(s.alice.get(&path).await?, json!({}));

    let refused = s.near.build(&room, Draft::message(NED, "refused")).await?;
    s.near.transaction(vec![json!(s.near.pdu(&room, &refused).await?.json)], Vec::new()).await?;
    let restored = async {
        while s.alice.get(&path).await? != open {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), restored).await??;
    s.near.send(&room, Draft::message(NED, "heard")).await?;
    s.alice.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&refused))).await.map(drop)
}

#[tokio::test]
async fn a_message_that_was_cited_as_an_auth_event_still_reaches_sync() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let since = s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
    let message = s.withheld(Draft::message(NED, "hello"), &s.base).await?;
    let carrier = s.withheld(Draft::message(FAY, "carrier"), &s.base).await?;
    let mut carrier = s.json(&carrier).await?;
    carrier["auth_events"] = json!([message]);
    s.far.transaction(vec![s.far.sign_again(&s.room, carrier)?], Vec::new()).await?;

    s.near.deliver(&s.room, &[&message]).await?;
    let synced = s.alice.get(&format!("/sync?since={since}")).await?;
    assert_eq!(synced["rooms"]["join"][&s.room]["timeline"]["events"][0]["event_id"], message);
    Ok(())
}

/// An event has at most 20 parents, and takes its history visibility from them.
#[tokio::test]
async fn a_flood_of_old_branches_does_not_give_our_message_an_old_visibility() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let closed = json!({ "history_visibility": "joined" });
    s.alice.set_state(&s.room, "m.room.history_visibility", "", closed).await?;
    for number in 0..20 {
        s.far.send(&s.room, Draft::message(FAY, &number.to_string()).after([&s.base])).await?;
    }
    let secret = s.alice.say(&s.room, "secret").await?;

    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    let served =
        s.stranger.request(Method::GET, &format!("/v1/event/{}", escape(&secret)), None).await?;
    assert_eq!(served.ok()?["pdus"][0]["content"], json!({}));
    Ok(())
}

/// We have left the room. Fay's server, which was banned before, brings Bob in with the state from
/// before its ban.
#[tokio::test]
async fn a_banned_server_cannot_lift_its_ban_by_hosting_our_rejoin() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    let join = s.json(&s.withheld(Draft::join(&bob.user_id), &s.base).await?).await?;
    let create = format!("/rooms/{}/state/m.room.create/", escape(&s.room));
    let version = s.alice.get(&create).await?["room_version"].take();
    let offer = json!({ "room_version": version, "event": join });
    s.far.answer(&format!("/v1/make_join/{}/{}", s.room, bob.user_id), offer);
    s.alice.moderate(&s.room, "ban", FAY).await?;
    let secret = s.alice.say(&s.room, "secret").await?;
    s.alice.leave(&s.room).await?;

    // It may be refused or not.
    let path = format!("/join/{}?via={}", escape(&s.room), s.far.name());
    bob.request(Method::POST, &path, Some(&json!({}))).await?;
    let served =
        s.far.request(Method::GET, &format!("/v1/event/{}", escape(&secret)), None).await?;
    assert_eq!(served.status, 403, "{}", served.body);
    Ok(())
}

#[tokio::test]
async fn the_version_that_an_inviter_claimed_does_not_outlast_the_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let invite = s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "invite")).await?;
    let claim = json!({ "room_version": "10", "event": s.far.pdu(&room, &invite).await?.json });
    let path = format!("/v2/invite/{}/{}", escape(&room), escape(&invite));
    s.far.request(Method::PUT, &path, Some(&claim)).await?.ok()?;

    // A transaction begins under that claim, and waits for a key until Alice has joined.
    let stray = json!({
        "room_id": room, "sender": "@sid:stranger.test", "type": "m.room.message", "content": {},
        "origin_server_ts": 1, "depth": 1, "prev_events": [], "auth_events": [],
    });
    let events = vec![s.stranger.sign_again(&room, stray)?];
    let held = s.stranger.hold_answer("/key/");
    let join = async {
        let _release = held.await?;
        s.alice.join_via(&room, s.far.name()).await
    };
    let (_, joined) = tokio::join!(s.far.transaction(events, Vec::new()), join);
    joined?;

    // Only from version 11 does the signature cover `invite`.
    let levels = json!({ "users": { FAY: 100 }, "invite": 50 });
    let levels = s.far.send(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
    assert_eq!(s.alice.state_id(&room, "m.room.power_levels", "").await?, levels);
    Ok(())
}

/// `base <- {closing, Sam joins <- Sam renames} <- merge`
#[tokio::test]
async fn a_kick_in_a_members_name_is_reported_to_the_operator() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let rule = json!({ "join_rule": "invite" });
    let closing = s.alice.set_state(&s.room, "m.room.join_rules", "", rule).await?;
    let sam = s.far.user("sam");
    let join = s.withheld(Draft::join(&sam), &s.base).await?;
    let renamed = json!({ "membership": "join", "displayname": "Sam" });
    let again = s.withheld(Draft::state(&sam, "m.room.member", &sam, renamed), &join).await?;
    s.far.send(&s.room, Draft::message(FAY, "merge").after([&closing, &again])).await?;

    let reports = async || s.server.admin(&["reports", "list"]).await;
    crate::until(async || Ok(!reports().await?.is_empty())).await?;
    let report: serde_json::Value = serde_json::from_str(&reports().await?)?;
    assert_eq!(report["room"], s.room);
    assert!(report["reason"].to_string().contains(&s.alice.user_id), "{report}");
    Ok(())
}
