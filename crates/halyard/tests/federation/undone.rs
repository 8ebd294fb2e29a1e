//! Joins that a merge undoes, with no event that names their user.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Draft, Method, Topology, escape};
use serde_json::json;
use tokio::time::timeout;

use crate::{FAY, NED, Stage, eventually, removals::section, until};

/// Synapse rejects an event that it is sent unless it can fetch its parents.
#[tokio::test]
async fn a_server_whose_join_is_undone_may_fetch_what_lies_behind_the_cause() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let fork = s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    let earlier = s.withheld(Draft::message(FAY, "earlier"), &fork).await?;
    let closing = s.withheld(Draft::join_rule(FAY, "invite"), &earlier).await?;
    let later = s.withheld(Draft::message(FAY, "later"), &closing).await?;
    s.far.deliver(&s.room, &[&earlier, &closing, &later]).await?;

    let room = escape(&s.room);
    let behind = async |event: &str| {
        let body = json!({ "earliest_events": [fork], "latest_events": [event] });
        let path = format!("/v1/get_missing_events/{room}");
        s.stranger.request(Method::POST, &path, Some(&body)).await
    };
    let mut bare = s.json(&earlier).await?;
    bare["content"] = json!({});
    assert_eq!(behind(&closing).await?.ok()?["events"], json!([bare]));
    assert_eq!(behind(&later).await?.status, 403);
    let path = format!("/v1/state_ids/{room}?event_id={}", escape(&fork));
    s.stranger.request(Method::GET, &path, None).await?.ok().map(drop)
}

/// Ned's message is less deep than our join. It undoes that only if it is no ancestor of it.
#[tokio::test]
async fn a_side_of_shallow_messages_undoes_our_join_although_nothing_cites_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for length in [3, 250] {
        let room = s.far.create_room(FAY, "11", "public")?;
        let fork = s.near.build(&room, Draft::join(NED)).await?;
        for _ in 0..length {
            s.far.build(&room, Draft::message(FAY, "chat")).await?;
        }
        s.alice.join_via(&room, s.far.name()).await?;
        s.stranger.join(&room, &s.stranger.user("sam")).await?;
        s.far.send(&room, Draft::join_rule(FAY, "invite")).await?;
        let said = s.near.send(&room, Draft::message(NED, "the other side").after([fork])).await?;
        until(async || Ok(section(&s.alice, &room).await? != "join")).await?;
        let is_sent = || s.stranger.received_pdus().iter().any(|it| it.id == *said);
        eventually("Sam's server is told why he is out too", is_sent).await?;
    }
    Ok(())
}

/// `old <- Alice joins <- {Sam joins <- closing, said}`. Synapse takes `said` only with its parent,
/// and the state after each event that the parent cites.
#[tokio::test]
async fn a_server_whose_join_is_undone_is_given_history_that_we_had_not_fetched() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let old = s.far.build(&room, Draft::message(FAY, "old")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let fork = s.far.tips(&room)?;
    s.stranger.join(&room, &s.stranger.user("sam")).await?;
    s.far.send(&room, Draft::join_rule(FAY, "invite")).await?;
    let said = s.far.send(&room, Draft::message(FAY, "the other side").after(fork)).await?;
    let is_sent = || s.stranger.received_pdus().iter().any(|it| it.id == *said);
    eventually("it is sent", is_sent).await?;

    let state = format!("/v1/state_ids/{}?event_id={}", escape(&room), escape(&old));
    for path in [state, format!("/v1/event/{}", escape(&old))] {
        s.stranger.request(Method::GET, &path, None).await?.ok()?;
        assert_eq!(s.near.request(Method::GET, &path, None).await?.status, 403);
    }
    Ok(())
}

#[tokio::test]
async fn a_server_gets_back_its_users_decline_if_that_undoes_their_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let sam = s.stranger.user("sam");
    s.alice.set_state(&s.room, "m.room.join_rules", "", json!({ "join_rule": "invite" })).await?;
    s.alice.moderate(&s.room, "invite", &sam).await?;
    let invite = s.alice.state_id(&s.room, "m.room.member", &sam).await?;
    // Only a server in the room may fetch what the branches are built on.
    s.far.pdu(&s.room, &invite).await?;
    // Through another host, so that it is no part of its own server's graph.
    let decline =
        s.stranger.build(&s.room, Draft::member(&sam, &sam, "leave").after([&invite])).await?;
    s.stranger.send(&s.room, Draft::join(&sam).after([&invite])).await?;
    s.far.deliver(&s.room, &[&decline]).await?;
    assert_eq!(s.alice.state_id(&s.room, "m.room.member", &sam).await?, decline);
    let is_sent = || s.stranger.received_pdus().iter().any(|it| it.id == *decline);
    eventually("it is sent", is_sent).await
}

/// Synapse hides messages that come after their sender's leave.
#[tokio::test]
async fn a_rejoin_follows_the_queued_leave_which_overtakes_no_message() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    let held = s.far.hold_answer("/send/");
    s.alice.say(&room, "in flight").await?;
    let transaction = held.await?;
    s.alice.say(&room, "queued").await?;
    s.alice.leave(&room).await?;

    let [first, second] = ["/make_join/"; 2].map(|path| s.far.hold_answer(path));
    let queue_moves = async {
        drop(first.await?);
        let _template = timeout(Duration::from_secs(60), second).await??;
        drop(transaction);
        eventually("the queue", || {
            s.far.received_pdus().iter().any(|it| it.content()["body"] == "queued")
        })
        .await
    };
    tokio::try_join!(s.alice.join_via(&room, s.far.name()), queue_moves)?;

    let received = s.far.received_pdus();
    let place = |key: &str, value: &str| received.iter().position(|it| it.content()[key] == value);
    assert!(place("body", "queued") < place("membership", "leave"));
    let join = s.alice.state_id(&room, "m.room.member", &s.alice.user_id).await?;
    let join = s.far.pdu(&room, &join).await?;
    let parent = s.far.pdu(&room, join.prev_events[0].as_str()).await?;
    assert_eq!(parent.content()["membership"], "leave");
    Ok(())
}

/// Alice leaves a room whose host refuses that leave, and gets 503 for her rejoin. Returns the room.
async fn put_off_rejoin(s: &Stage) -> Result<String> {
    let room = s.far.create_room(FAY, "11", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    // Templates are asked for without a body, and the join's own is smaller than this.
    s.far.limit_requests(10_000);
    let path = format!("/rooms/{}/leave", escape(&room));
    s.alice.post(&path, json!({ "reason": "x".repeat(20_000) })).await?;
    let path = format!("/join/{}?via={}", escape(&room), s.far.name());
    assert_eq!(s.alice.request_once(Method::POST, &path, Some(&json!({}))).await?.status, 503);
    Ok(room)
}

#[tokio::test]
async fn a_rejoin_is_put_off_while_its_leave_is_stuck_and_then_outlasts_the_rooms_closing()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = put_off_rejoin(&s).await?;
    s.far.limit_requests(usize::MAX);
    s.alice.join_via(&room, s.far.name()).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");

    s.far.send(&room, Draft::join_rule(FAY, "invite")).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");
    Ok(())
}

/// The host never learns of the leave, so its closing of the room must not let that win here.
#[tokio::test]
async fn a_leave_that_is_refused_for_good_puts_off_only_one_rejoin() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = put_off_rejoin(&s).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");
    s.far.send(&room, Draft::join_rule(FAY, "invite")).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");
    Ok(())
}

/// `fork <- {said, Sam joins <- {closing, he invites Sue <- she joins}} <- she speaks`. The merge undoes
/// Sam's join and keeps Sue's. Once he is out, hers looks like one that he dated back.
#[tokio::test]
async fn the_guest_of_an_undone_joiner_is_heard_only_if_she_came_before_the_merge() -> Result<()> {
    for came_first in [true, false] {
        let s = Stage::start(Topology::Serve).await?;
        let [sam, sue] = ["sam", "sue"].map(|name| s.stranger.user(name));
        let fork = s.alice.set_power(&s.room, &[(FAY, 50), (&sam, 50)]).await?;
        let undone = s.stranger.join(&s.room, &sam).await?;
        let said = s.withheld(Draft::message(NED, "the other side"), &fork).await?;
        let closing = s.withheld(Draft::join_rule(FAY, "invite"), &undone).await?;
        let invite = Draft::member(&sam, &sue, "invite").after([undone]);
        let invite = s.stranger.build(&s.room, invite).await?;
        let join = s.stranger.build(&s.room, Draft::join(&sue).after([&invite])).await?;
        if came_first {
            s.stranger.deliver(&s.room, &[&invite, &join]).await?;
        }
        s.far.deliver(&s.room, &[&said, &closing]).await?;
        s.stranger.deliver(&s.room, &[&invite, &join]).await?;
        let merge = Draft::message(&sue, "hello").after([said, closing, join]);
        let merge = s.stranger.send(&s.room, merge).await?;

        let state = s.alice.state(&s.room).await?;
        let is_in = |user: String| state.iter().any(|event| event["state_key"] == user);
        assert_eq!([sam, sue].map(is_in), [false, came_first]);
        assert_eq!(s.shown(&merge).await.is_ok(), came_first);
    }
    Ok(())
}

/// The same graph on the guest's server, which cannot tell in what order the others got it.
#[tokio::test]
async fn the_guest_of_our_undone_joiner_stays_and_can_be_invited_anew() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let cat = s.server.homeserver.register("cat").await?;
    for version in ["10", "12"] {
        let room = s.far.create_room(FAY, version, "public")?;
        let fork = s.near.build(&room, Draft::join(NED)).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let closing = s.far.build(&room, Draft::join_rule(FAY, "invite")).await?;
        let said = s.near.build(&room, Draft::message(NED, "the other side").after([fork])).await?;
        s.alice.moderate(&room, "invite", &cat.user_id).await?;
        cat.join(&room).await?;
        s.far.deliver(&room, &[&said, &closing]).await?;
        until(async || Ok(section(&s.alice, &room).await? != "join")).await?;
        assert_eq!(section(&cat, &room).await?, "join");

        cat.leave(&room).await?;
        let invite = Draft::member(FAY, &cat.user_id, "invite").after([said, closing]);
        s.far.invite_by(&room, FAY, invite).await?;
        until(async || Ok(section(&cat, &room).await? == "invite")).await?;
    }
    Ok(())
}

/// Synapse rejoins before it has sent the leave, and from then on cites only the join.
#[tokio::test]
async fn a_server_whose_own_leave_beats_its_rejoin_gets_an_event_that_merges_them() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let rule = json!({ "join_rule": "invite" });
    let fork = s.alice.set_state(&s.room, "m.room.join_rules", "", rule).await?;
    let leave = s.withheld(Draft::member(FAY, FAY, "leave"), &fork).await?;
    let rejoin = s.withheld(Draft::join(FAY), &fork).await?;
    s.far.deliver(&s.room, &[&rejoin]).await?;
    s.far.deliver(&s.room, &[&leave]).await?;
    let is_sent =
        || s.far.received_pdus().iter().any(|it| it.prev_events.iter().any(|id| *id == *leave));
    eventually("it is sent", is_sent).await
}
