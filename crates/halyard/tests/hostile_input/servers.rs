//! Events and questions from another server.

use std::time::{Duration, Instant};

use super::*;

/// An id that no event has, and that is too long for a row's key.
fn endless_id() -> String {
    format!("${}", "a".repeat(5000))
}

#[tokio::test]
async fn a_redaction_of_an_endless_id_does_not_hold_up_the_events_after_it() -> Result<()> {
    let s = Stage::start().await?;
    let redaction = Draft::new(FAY, "m.room.redaction", json!({ "redacts": endless_id() }));
    let redaction = s.withheld(redaction, &s.base).await?;
    let later = s.far.send(&s.room, Draft::message(FAY, "later").after([&redaction])).await?;
    s.shown(&later).await.map(drop)
}

/// `base <- malformed <- later`. The signature holds, so only the room can tell.
#[tokio::test]
async fn a_malformed_parent_leaves_a_gap_and_the_room_goes_on() -> Result<()> {
    let s = Stage::start().await?;
    let malformed = s.withheld(Draft::new(FAY, &"x".repeat(300), json!({})), &s.base).await?;
    let later = s.far.send(&s.room, Draft::message(FAY, "later").after([&malformed])).await?;
    assert!(s.shown(&later).await.is_ok() && s.shown(&malformed).await.is_err());
    Ok(())
}

/// `base <- a join with too many parents <- its user's message <- later`.
#[tokio::test]
async fn a_malformed_auth_event_costs_only_the_events_that_it_authorises() -> Result<()> {
    let s = Stage::start().await?;
    let user = s.far.user("new");
    let mut parents = Vec::new();
    for number in 0..21 {
        parents.push(
            s.far.send(&s.room, Draft::message(FAY, &number.to_string()).after([&s.base])).await?,
        );
    }
    let join = s.far.build(&s.room, Draft::join(&user).after(&parents)).await?;
    let message = s.withheld(Draft::message(&user, "unauthorised"), &join).await?;
    let later = s.far.send(&s.room, Draft::message(FAY, "later").after([&message])).await?;
    assert!(s.shown(&later).await.is_ok() && s.shown(&message).await.is_err());
    Ok(())
}

/// Version 10 names the target outside the content, but clients look in both places.
#[tokio::test]
async fn a_redaction_whose_target_was_not_checked_is_not_shown() -> Result<()> {
    let s = Stage::in_version("10").await?;
    let said = s.alice.say(&s.room, "hello").await?;
    let redaction = Draft::new(FAY, "m.room.redaction", json!({ "redacts": said }));
    s.far.send(&s.room, redaction.after([&said])).await?;
    assert!(!s.alice.get("/sync").await?.to_string().contains("redacts"));
    Ok(())
}

#[tokio::test]
async fn opening_a_room_does_not_give_strangers_its_earlier_history() -> Result<()> {
    let s = Stage::start().await?;
    let secret = s.alice.say(&s.room, "secret").await?;
    let open = json!({ "history_visibility": "world_readable" });
    let opened = s.alice.set_state(&s.room, "m.room.history_visibility", "", open).await?;
    let backfill = format!("/v1/backfill/{}?v={}&limit=10", escape(&s.room), escape(&opened));
    for path in [format!("/v1/event/{}", escape(&secret)), backfill] {
        let answer = s.stranger.request(Method::GET, &path, None).await?;
        assert!(!answer.body.to_string().contains("secret"), "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn a_receipt_with_an_endless_id_is_not_passed_on() -> Result<()> {
    let s = Stage::start().await?;
    let long_thread = json!({ "ts": 1, "thread_id": endless_id()[..1000] });
    for (event, data) in [(endless_id(), json!({ "ts": 1 })), (s.base.clone(), long_thread)] {
        let read = json!({ "m.read": { FAY: { "event_ids": [event], "data": data } } });
        let edu = json!({ "edu_type": "m.receipt", "content": { &s.room: read } });
        s.far.transaction(Vec::new(), vec![edu]).await?;
    }
    assert!(!s.alice.get("/sync").await?.to_string().contains("m.receipt"));
    Ok(())
}

#[tokio::test]
async fn a_receipt_that_overtakes_its_join_is_shown_after_it() -> Result<()> {
    let s = Stage::start().await?;
    let (gil, never) = (s.far.user("gil"), s.far.user("never"));
    let join = s.withheld(Draft::member(&gil, &gil, "join"), &s.base).await?;
    let read = json!({ "event_ids": [join], "data": { "ts": 1 } });
    let content = json!({ &s.room: { "m.read": { &gil: read, &never: read } } });
    let edu = json!({ "edu_type": "m.receipt", "content": content });
    s.far.transaction(Vec::new(), vec![edu]).await?;
    let receipts = async || {
        let sync = s.alice.get("/sync").await?;
        anyhow::Ok(sync["rooms"]["join"][&s.room]["ephemeral"].to_string())
    };
    assert!(!receipts().await?.contains(&gil));

    s.far.deliver(&s.room, &[&join]).await?;
    let began = Instant::now();
    while !receipts().await?.contains(&gil) {
        assert!(began.elapsed() < Duration::from_secs(60), "the receipt never came");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!receipts().await?.contains(&never));
    Ok(())
}

#[tokio::test]
async fn a_receipt_that_comes_with_its_senders_leave_is_shown_and_a_later_one_is_not() -> Result<()>
{
    let s = Stage::start().await?;
    let gil = s.far.user("gil");
    let join = s.far.send(&s.room, Draft::join(&gil)).await?;
    let leave = s.withheld(Draft::member(&gil, &gil, "leave"), &join).await?;
    for (ts, event) in [&join, &leave].into_iter().enumerate() {
        let read = json!({ &gil: { "event_ids": [event], "data": { "ts": ts } } });
        let edu = json!({ "edu_type": "m.receipt", "content": { &s.room: { "m.read": read } } });
        s.far.transaction(vec![s.pdu(&leave).await?], vec![edu]).await?;
        let sync = s.alice.get("/sync").await?;
        let shown = sync["rooms"]["join"][&s.room]["ephemeral"].to_string();
        assert!(shown.contains(&join) && !shown.contains(&leave), "{shown}");
    }
    Ok(())
}

/// After a 403, the joining server would not try one that is in the other room.
#[tokio::test]
async fn a_restricted_join_that_we_cannot_judge_is_sent_elsewhere() -> Result<()> {
    let s = Stage::start().await?;
    let known = s.eve.create_room(json!({})).await?;
    let path = format!("/v1/make_join/{}/{}?ver=12", escape(&s.room), s.far.user("new"));
    for (room, code) in [("!space:far.test", "M_UNABLE_TO_AUTHORISE_JOIN"), (&known, "M_FORBIDDEN")]
    {
        let allow = json!([{ "type": "m.room_membership", "room_id": room }]);
        let rule = json!({ "join_rule": "restricted", "allow": allow });
        s.alice.set_state(&s.room, "m.room.join_rules", "", rule).await?;
        assert_eq!(s.far.request(Method::GET, &path, None).await?.body["errcode"], code);
    }
    Ok(())
}

/// A third-party invite needs no signature from its sender's server. With a wrong hash it is
/// redacted, and in version 10 that leaves an ordinary invite.
#[tokio::test]
async fn an_unsigned_third_party_invite_does_not_become_an_ordinary_one() -> Result<()> {
    for version in ["10", "11"] {
        let s = Stage::in_version(version).await?;
        let intruder = s.stranger.user("intruder");
        let invite = s.withheld(Draft::member(&s.alice.user_id, &intruder, "invite"), &s.base);
        let mut forged = s.pdu(&invite.await?).await?;
        forged["content"]["third_party_invite"] = json!({});

        s.stranger.transaction(vec![forged], Vec::new()).await?;

        assert!(s.alice.state_id(&s.room, "m.room.member", &intruder).await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_false_claim_about_a_rooms_version_does_not_block_its_invites() -> Result<()> {
    let s = Stage::start().await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    let bogus = Draft::member(&s.stranger.user("liar"), &s.eve.user_id, "invite");
    let bogus = s.stranger.build(&room, bogus).await?;
    let body = json!({ "room_version": "10", "event": s.far.pdu(&room, &bogus).await?.json, "invite_room_state": [] });
    let path = format!("/v2/invite/{}/{}", escape(&room), escape(&bogus));
    s.stranger.request(Method::PUT, &path, Some(&body)).await?.ok()?;

    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.alice.join_via(&room, s.far.name()).await.map(drop)
}
