//! Transactions that are bad, or whose history must be fetched.

use anyhow::Result;
use halyard_sim::{Draft, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{FAY, NED, Stage};

#[tokio::test]
async fn a_bad_event_costs_the_others_in_its_transaction_nothing() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (mut ids, mut events) = (Vec::new(), Vec::new());
    for body in ["sound", "altered", "forged"] {
        let id = s.withheld(Draft::message(FAY, body), &s.base).await?;
        events.push(s.json(&id).await?);
        ids.push(id);
    }
    events[1]["content"]["body"] = "something else".into();
    events[2]["signatures"] = events[0]["signatures"].clone();
    events.extend([json!(7), json!({ "room_id": s.room }), json!({ "room_id": "!no:far.test" })]);

    let verdicts = s.far.transaction(events, vec![json!({ "edu_type": "m.typing" })]).await?;

    assert_eq!(s.shown(&ids[0]).await?["content"]["body"], "sound");
    assert_eq!(s.shown(&ids[1]).await?["content"], json!({}));
    assert!(verdicts["pdus"][&ids[2]]["error"].is_string() && s.shown(&ids[2]).await.is_err());
    Ok(())
}

#[tokio::test]
async fn content_too_deep_for_clients_to_parse_is_redacted() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let content = (0..110).fold(json!({}), |inner, _| json!({ "in": inner }));
    let id =
        s.far.send(&s.room, Draft::new(FAY, "m.room.message", content).after([&s.base])).await?;
    assert_eq!(s.shown(&id).await?["content"], json!({}));
    Ok(())
}

#[tokio::test]
async fn a_transaction_that_is_too_long_or_unsigned_is_refused_whole() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let id = s.withheld(Draft::message(FAY, "hello"), &s.base).await?;
    let event = s.json(&id).await?;
    assert!(s.far.transaction(vec![event.clone(); 51], Vec::new()).await.is_err());
    assert!(s.far.transaction(vec![event.clone()], vec![json!({}); 101]).await.is_err());
    let body = json!({ "origin": "far.test", "origin_server_ts": 0, "pdus": [event] });
    let path = "/_matrix/federation/v1/send/1";
    assert_eq!(s.server.homeserver.request(Method::PUT, path, Some(&body)).await?.status, 401);
    assert!(s.shown(&id).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_branch_of_several_pages_is_fetched_whole() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.alice.say(&s.room, "so that the branch starts from no tip").await?;
    let mut tip = s.base.clone();
    for number in 0..400 {
        tip = s.withheld(Draft::join(&s.far.user(&format!("u{number}"))), &tip).await?;
    }
    s.far.deliver(&s.room, &[tip]).await?;

    let path = format!("/rooms/{}/messages?dir=b&limit=1000", escape(&s.room));
    let history = s.alice.get(&path).await?["chunk"].take();
    let is_newcomer =
        |event: &&Value| event["sender"].as_str().is_some_and(|it| it.starts_with("@u"));
    assert_eq!(history.as_array().into_iter().flatten().filter(is_newcomer).count(), 400);
    Ok(())
}

/// `base <- {shallow, 40 messages <- newer}`, and a merge of `shallow` with the 40th. A server that
/// walks deepest first fills a page with the 40, unless it is told that we have them.
#[tokio::test]
async fn a_shallow_parent_is_found_behind_deep_history_that_we_have() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let shallow = s.withheld(Draft::message(FAY, "shallow"), &s.base).await?;
    let mut deep = String::new();
    for _ in 0..40 {
        deep = s.alice.say(&s.room, "deep").await?;
    }
    s.alice.say(&s.room, "newer").await?;
    s.far.send(&s.room, Draft::message(FAY, "merge").after([&deep, &shallow])).await?;
    s.shown(&shallow).await.map(drop)
}

/// `base <- joins <- lost <- hello`. Few joins are fetched one by one, and many in one answer.
#[tokio::test]
async fn a_parent_that_cannot_be_had_is_replaced_by_the_state_after_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let mut tip = s.base.clone();
    for joins in [3, 100] {
        let before = s.alice.state(&s.room).await?.len();
        for number in 0..joins {
            tip = s.withheld(Draft::join(&s.far.user(&format!("u{joins}.{number}"))), &tip).await?;
        }
        let lost = s.withheld(Draft::message(FAY, "lost"), &tip).await?;
        s.far.set_hidden(&s.room, &lost, true)?;
        tip = s.far.send(&s.room, Draft::message(FAY, "hello").after([&lost])).await?;

        assert!(s.shown(&tip).await.is_ok() && s.shown(&lost).await.is_err());
        assert_eq!(s.alice.state(&s.room).await?.len(), before + joins);
    }
    Ok(())
}

#[tokio::test]
async fn an_event_whose_history_is_denied_is_refused_and_its_neighbour_is_not() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let lost = s.withheld(Draft::message(FAY, "lost"), &s.base).await?;
    let orphan = s.withheld(Draft::message(FAY, "orphan"), &lost).await?;
    let neighbour = s.withheld(Draft::message(FAY, "neighbour"), &s.base).await?;
    s.far.set_hidden(&s.room, &lost, true)?;
    s.far.refuse(&format!("/v1/state_ids/{}", s.room));

    assert!(s.far.deliver(&s.room, &[&orphan, &neighbour]).await.is_err());
    assert!(s.shown(&orphan).await.is_err() && s.shown(&neighbour).await.is_ok());
    Ok(())
}

#[tokio::test]
async fn a_transaction_is_put_off_while_its_parents_are_out_of_reach() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let parent = s.withheld(Draft::message(FAY, "parent"), &s.base).await?;
    let child = [s.withheld(Draft::message(FAY, "child"), &parent).await?];
    s.far.set_offline(true);
    let comes_back = async {
        // Meanwhile, the room takes other servers' events.
        s.near.send(&s.room, Draft::message(NED, "meanwhile").after([&s.base])).await?;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        s.far.set_offline(false);
        Ok(())
    };
    tokio::try_join!(s.far.deliver(&s.room, &child), comes_back)?;
    assert!(s.shown(&parent).await.is_ok() && s.shown(&child[0]).await.is_ok());
    Ok(())
}

#[tokio::test]
async fn a_server_that_the_acl_denies_is_not_heard() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let denied = s.withheld(Draft::message(FAY, "denied"), &s.base).await?;
    let acl = json!({ "allow": ["*"], "deny": ["far.*"] });
    s.alice.set_state(&s.room, "m.room.server_acl", "", acl).await?;

    assert!(s.far.deliver(&s.room, &[&denied]).await.is_err() && s.shown(&denied).await.is_err());
    assert!(s.far.join(&s.room, "@another:far.test").await.is_err());
    s.near.send(&s.room, Draft::message(NED, "allowed").after([&s.base])).await.map(drop)
}

#[tokio::test]
async fn an_acl_also_stops_a_server_that_has_just_been_heard() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let heard = s.far.send(&s.room, Draft::message(FAY, "heard").after([&s.base])).await?;
    let parent = s.withheld(Draft::message(FAY, "denied"), &heard).await?;
    let child = s.withheld(Draft::message(FAY, "denied, with a parent to fetch"), &parent).await?;
    let acl = json!({ "allow": ["*"], "deny": ["far.*"] });
    s.alice.set_state(&s.room, "m.room.server_acl", "", acl).await?;

    for event in [&child, &parent] {
        let refusal = s.far.deliver(&s.room, &[event]).await.unwrap_err().to_string();
        assert!(refusal.contains("ACL denies"), "{refusal}");
        assert!(s.shown(&child).await.is_err() && s.shown(&parent).await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_kick_reaches_our_user_though_its_server_answers_us_no_more() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    let lost = s.far.build(&room, Draft::message(FAY, "lost")).await?;
    s.far.set_hidden(&room, &lost, true)?;
    s.far.refuse(&format!("/v1/state_ids/{room}"));

    s.far.send(&room, Draft::member(FAY, &s.alice.user_id, "leave").after([&lost])).await?;
    assert_eq!(s.alice.get("/joined_rooms").await?["joined_rooms"], json!([s.room]));
    Ok(())
}

/// `base <- lost <- {Fay's message, a newcomer's join}`, both brought by the newcomer's server.
#[tokio::test]
async fn a_server_outside_the_room_gives_the_state_only_at_its_own_events() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let lost = s.withheld(Draft::message(FAY, "lost"), &s.base).await?;
    let relayed = s.withheld(Draft::message(FAY, "relayed"), &lost).await?;
    let join =
        s.stranger.build(&s.room, Draft::join(&s.stranger.user("new")).after([&lost])).await?;
    s.far.set_hidden(&s.room, &lost, true)?;

    assert!(s.stranger.deliver(&s.room, &[&relayed]).await.is_err());
    assert!(s.shown(&relayed).await.is_err());
    s.stranger.deliver(&s.room, &[&join]).await?;
    s.far.deliver(&s.room, &[&relayed]).await?;
    assert!(s.shown(&join).await.is_ok() && s.shown(&relayed).await.is_ok());
    Ok(())
}
