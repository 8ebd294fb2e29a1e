//! Who may read a room's graph, and what a handshake may add to it.

use anyhow::Result;
use halyard_sim::{Draft, Method, Topology, escape};
use serde_json::json;

use crate::{FAY, NED, Stage};

#[tokio::test]
async fn only_a_server_in_the_room_reads_its_graph() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let said = s.alice.say(&s.room, "hello").await?;
    let (room, event) = (escape(&s.room), escape(&said));
    let between = json!({ "earliest_events": [], "latest_events": [said] });
    let questions = [
        (format!("/v1/event/{event}"), None, "pdus"),
        (format!("/v1/state/{room}?event_id={event}"), None, "pdus"),
        (format!("/v1/state_ids/{room}?event_id={event}"), None, "pdu_ids"),
        (format!("/v1/event_auth/{room}/{event}"), None, "auth_chain"),
        (format!("/v1/backfill/{room}?v={event}&limit=5"), None, "pdus"),
        (format!("/v1/get_missing_events/{room}"), Some(&between), "events"),
    ];
    for (path, body, field) in questions {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let answer = s.far.request(method.clone(), &path, body).await?.ok()?;
        assert!(!answer[field][0].is_null(), "{path}");
        assert_eq!(s.stranger.request(method, &path, body).await?.status, 403, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn a_handshake_takes_only_the_askers_own_change_of_membership() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = escape(&s.room);
    let template =
        |user: &str, versions| format!("/v1/make_join/{room}/{}?{versions}", escape(user));
    let for_another = template("@new:near.test", "ver=10&ver=11&ver=12");
    assert_eq!(s.far.request(Method::GET, &for_another, None).await?.status, 403);
    let too_old = s.far.request(Method::GET, &template(FAY, "ver=1"), None).await?;
    assert_eq!(too_old.body["errcode"], "M_INCOMPATIBLE_ROOM_VERSION");

    let drafts = [Draft::message(FAY, "hi"), Draft::member(FAY, FAY, "leave"), Draft::join(NED)];
    for draft in drafts {
        let id = s.withheld(draft, &s.base).await?;
        let path = format!("/v2/send_join/{room}/{}", escape(&id));
        assert_eq!(s.far.request(Method::PUT, &path, Some(&s.json(&id).await?)).await?.status, 400);
    }
    Ok(())
}

#[tokio::test]
async fn we_do_not_vouch_for_a_join_that_meets_no_condition() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let rule = json!({ "join_rule": "restricted", "allow": [] });
    let rule = s.alice.set_state(&s.room, "m.room.join_rules", "", rule).await?;
    let user = s.far.user("intruder");
    let content =
        json!({ "membership": "join", "join_authorised_via_users_server": s.alice.user_id });
    let id = s.withheld(Draft::state(&user, "m.room.member", &user, content), &rule).await?;

    let path = format!("/v2/send_join/{}/{}", escape(&s.room), escape(&id));
    assert!(s.far.request(Method::PUT, &path, Some(&s.json(&id).await?)).await?.ok().is_err());
    assert!(s.far.deliver(&s.room, &[&id]).await.is_err() && s.shown(&id).await.is_err());
    Ok(())
}

#[tokio::test]
async fn an_old_knock_tells_a_banned_user_nothing() -> Result<()> {
    let s = Stage::start(Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 }).await?;
    s.alice.set_state(&s.room, "m.room.join_rules", "", json!({ "join_rule": "knock" })).await?;
    let user = s.stranger.user("kim");
    let knock = s.stranger.knock(&s.room, &user).await?;
    let path = format!("/v1/send_knock/{}/{}", escape(&s.room), escape(&knock));
    let event = s.json(&knock).await?;
    assert_eq!(s.stranger.request(Method::PUT, &path, Some(&event)).await?.status, 200);

    s.alice.set_state(&s.room, "m.room.member", &user, json!({ "membership": "ban" })).await?;
    assert_eq!(s.stranger.request(Method::PUT, &path, Some(&event)).await?.status, 403);
    Ok(())
}

/// `shared <- {Sam joins, earlier <- closing}`. Synapse keeps the first copy that it gets.
#[tokio::test]
async fn a_server_whose_join_is_undone_gets_whole_what_came_before_that_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    let shared = s.alice.say(&s.room, "shared").await?;
    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    let earlier = s.withheld(Draft::message(FAY, "earlier"), &shared).await?;
    let closing = s.withheld(Draft::join_rule(FAY, "invite"), &earlier).await?;
    s.far.deliver(&s.room, &[&earlier, &closing]).await?;

    let body = json!({ "earliest_events": [], "latest_events": [closing], "limit": 2 });
    let path = format!("/v1/get_missing_events/{}", escape(&s.room));
    let events = s.stranger.request(Method::POST, &path, Some(&body)).await?.ok()?["events"].take();
    assert_eq!(events[0]["content"]["body"], "shared");
    assert_eq!(events[1]["content"], json!({}));
    Ok(())
}
