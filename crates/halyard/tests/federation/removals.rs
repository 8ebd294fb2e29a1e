//! Our users' memberships follow what the events cite, however these are batched and whenever they
//! arrive.

use anyhow::Result;
use halyard_sim::{Device, Draft, Method, RemoteServer, Topology, escape};
use serde_json::{Value, json};

use crate::{FAY, NED, Stage, eventually};

/// Where a first sync lists the room.
pub async fn section(device: &Device, room: &str) -> Result<&'static str> {
    let filter = escape(r#"{"room":{"include_leave":true}}"#);
    let rooms = device.get(&format!("/sync?filter={filter}")).await?["rooms"].take();
    let mut sections = ["join", "invite", "knock", "leave"].into_iter();
    Ok(sections.find(|name| rooms[name][room].is_object()).unwrap_or("none"))
}

/// Sends these in one transaction, of which any may be refused.
async fn offer(s: &Stage, room: &str, ids: &[&String]) -> Result<()> {
    let mut events = Vec::new();
    for id in ids {
        events.push(json!(s.far.pdu(room, id).await?.json));
    }
    s.far.transaction(events, Vec::new()).await.map(drop)
}

/// The far server gives us neither the room's history nor this event.
fn shut_out(s: &Stage, room: &str, event: &str) {
    for endpoint in ["get_missing_events", "state_ids", "state"] {
        s.far.refuse(&format!("/v1/{endpoint}/{room}"));
    }
    s.far.refuse(&format!("/v1/event/{event}"));
}

/// A room of [`FAY`]'s that Alice has joined.
async fn joined(s: &Stage) -> Result<String> {
    let room = s.far.create_room(FAY, "11", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    Ok(room)
}

/// `old <- {racing, join} <- warning <- ban`. The host answers a banned server nothing.
#[tokio::test]
async fn a_ban_is_heard_although_someone_spoke_during_the_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let levels = json!({ "users": { FAY: 100 }, "kick": 1 });
    for racing in [Draft::message(FAY, "hi"), Draft::state(FAY, "m.room.power_levels", "", levels)]
    {
        let room = s.far.create_room(FAY, "11", "public")?;
        let old = s.far.build(&room, Draft::message(FAY, "old")).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let join = s.far.tips(&room)?.remove(0);
        let racing = s.far.build(&room, racing.after([&old])).await?;
        let warning = s.far.build(&room, Draft::message(FAY, "go away")).await?;
        let ban = s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "ban")).await?;
        shut_out(&s, &room, &racing);

        offer(&s, &room, &[&join, &racing, &warning, &ban]).await?;
        assert_eq!(section(&s.alice, &room).await?, "leave");
        s.alice.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&warning))).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_ban_that_comes_with_the_kick_ends_the_invite_between_them() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (joined(&s).await?, &s.alice.user_id);
    let kick = s.far.build(&room, Draft::member(FAY, alice, "leave")).await?;
    let invite = s.far.invite(&room, FAY, alice).await?;
    let ban = s.far.build(&room, Draft::member(FAY, alice, "ban")).await?;
    shut_out(&s, &room, &invite);
    s.far.deliver(&room, &[kick, ban]).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}

/// `base <- {ban <- aside, demotion} <- merge`, where we have heard only of the ban.
#[tokio::test]
async fn a_ban_that_a_merge_undoes_is_undone_here_too() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = joined(&s).await?;
    let levels = |users| Draft::state(FAY, "m.room.power_levels", "", json!({ "users": users }));
    s.near.send(&room, Draft::join(NED)).await?;
    let base = s.far.send(&room, levels(json!({ FAY: 100, NED: 50 }))).await?;
    s.near.send(&room, Draft::member(NED, &s.alice.user_id, "ban")).await?;
    s.near.build(&room, Draft::message(NED, "aside")).await?;
    let demotion = s.far.build(&room, levels(json!({ FAY: 100 })).after([&base])).await?;
    let merge = s.far.build(&room, Draft::message(FAY, "merge")).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");

    s.far.deliver(&room, &[demotion, merge]).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");
    Ok(())
}

#[tokio::test]
async fn an_older_kick_does_not_end_a_newer_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (joined(&s).await?, &s.alice.user_id);
    let kick = s.far.build(&room, Draft::member(FAY, alice, "leave")).await?;
    s.alice.leave(&room).await?;
    eventually("the leave arrives", || s.far.tips(&room).is_ok_and(|tips| tips.len() == 2)).await?;
    s.far.invite(&room, FAY, alice).await?;
    s.far.deliver(&room, &[kick]).await?;
    assert_eq!(section(&s.alice, &room).await?, "invite");

    s.far.send(&room, Draft::member(FAY, alice, "leave")).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}

#[tokio::test]
async fn an_invite_outlasts_the_knock_or_rejection_that_it_answers() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for is_knock in [true, false] {
        let room = s.far.create_room(FAY, "11", "knock")?;
        let (path, handshake) = if is_knock {
            (format!("/knock/{}?via={}", escape(&room), s.far.name()), "send_knock")
        } else {
            s.far.invite(&room, FAY, &s.alice.user_id).await?;
            (format!("/rooms/{}/leave", escape(&room)), "send_leave")
        };
        let held = s.far.hold_answer(handshake);
        let inviting = async {
            let _answer = held.await?;
            s.far.invite(&room, FAY, &s.alice.user_id).await
        };
        tokio::try_join!(s.alice.post(&path, json!({})), inviting)?;
        assert_eq!(section(&s.alice, &room).await?, "invite", "{handshake}");
    }
    Ok(())
}

#[tokio::test]
async fn a_knock_is_taken_back_in_a_room_whose_id_names_no_server() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "knock")?;
    s.alice.post(&format!("/knock/{}?via={}", escape(&room), s.far.name()), json!({})).await?;
    s.alice.post(&format!("/rooms/{}/leave", escape(&room)), json!({})).await?;
    let tip = s.far.pdu(&room, &s.far.tips(&room)?[0]).await?;
    assert_eq!(json!(tip.json)["content"]["membership"], "leave");
    Ok(())
}

/// The invitee's server cannot judge a third server's ban, so it takes the inviter's word.
#[tokio::test]
async fn the_inviters_server_passes_on_a_third_servers_ban() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let sam = s.stranger.user("sam");
    s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    s.alice.post(&format!("/rooms/{}/invite", escape(&s.room)), json!({ "user_id": sam })).await?;
    let invite = s.alice.state_id(&s.room, "m.room.member", &sam).await?;
    let ban = s.far.send(&s.room, Draft::member(FAY, &sam, "ban").after([invite])).await?;
    let has_ban = || s.stranger.received_pdus().iter().any(|event| event.id == *ban);
    eventually("the ban is passed on", has_ban).await
}

/// Waits until the invitee's server has a removal that cites the invite which it was sent first.
async fn is_withdrawn(server: &RemoteServer) -> Result<()> {
    let invite = server.received_pdus()[0].id.clone();
    let ends_it = |event: &Value| {
        event["content"]["membership"] == "leave" && event["auth_events"] == json!([invite])
    };
    let has_it = || server.received_pdus().iter().any(|event| ends_it(&json!(event.json)));
    eventually("the invite is withdrawn", has_it).await
}

#[tokio::test]
async fn an_invite_that_a_ban_crossed_is_withdrawn() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let sam = s.stranger.user("sam");
    s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    let fork = s.alice.say(&s.room, "hello").await?;
    s.alice.moderate(&s.room, "invite", &sam).await?;
    s.far.send(&s.room, Draft::member(FAY, &sam, "ban").after([fork])).await?;
    is_withdrawn(&s.stranger).await
}

#[tokio::test]
async fn an_invite_that_is_overtaken_after_it_was_signed_is_withdrawn() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (sam, held) = (s.stranger.user("sam"), s.stranger.hold_answer("/invite/"));
    let meanwhile = async {
        let _answer = held.await?;
        s.alice.moderate(&s.room, "ban", &sam).await
    };
    let (invited, banned) = tokio::join!(s.alice.moderate(&s.room, "invite", &sam), meanwhile);
    banned?;
    assert!(invited.is_err());
    is_withdrawn(&s.stranger).await
}

#[tokio::test]
async fn a_third_servers_ban_ends_an_invite_on_the_inviters_word() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    let ban = s.near.build(&room, Draft::member(NED, &s.alice.user_id, "ban")).await?;
    assert!(s.near.deliver(&room, &[&ban]).await.is_err());
    assert_eq!(section(&s.alice, &room).await?, "invite");
    s.far.deliver(&room, &[&ban]).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}

#[tokio::test]
async fn the_acl_of_a_room_that_we_have_left_stops_no_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (joined(&s).await?, &s.alice.user_id);
    let acl = json!({ "allow": ["*"], "deny": [s.near.name()] });
    s.far.send(&room, Draft::state(FAY, "m.room.server_acl", "", acl)).await?;
    assert!(s.near.invite(&room, NED, alice).await.is_err());
    s.alice.leave(&room).await?;

    s.near.invite(&room, NED, alice).await?;
    assert_eq!(section(&s.alice, &room).await?, "invite");
    Ok(())
}

async fn gets(server: &RemoteServer, event: &str) -> Result<()> {
    eventually("it is sent", || server.received_pdus().iter().any(|it| it.id == *event)).await
}

#[tokio::test]
async fn a_server_whose_user_is_kicked_in_the_merge_that_closes_the_room_gets_both() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (sam, sue) = (s.stranger.user("sam"), s.stranger.user("sue"));
    let fork = s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    s.stranger.join(&s.room, &sam).await?;
    s.stranger.send(&s.room, Draft::join(&sue)).await?;
    let closing = s.withheld(Draft::join_rule(FAY, "invite"), &fork).await?;
    let kick = s.withheld(Draft::member(FAY, &sam, "leave"), &closing).await?;
    s.far.deliver(&s.room, &[&closing, &kick]).await?;
    gets(&s.stranger, &kick).await?;
    gets(&s.stranger, &closing).await?;
    let path = format!("/v1/state_ids/{}?event_id={}", escape(&s.room), escape(&closing));
    s.stranger.request(Method::GET, &path, None).await?.ok().map(drop)
}

/// `join <- {rejoin, leave <- closing}`, where the host of the rejoin had not heard of the leave.
#[tokio::test]
async fn a_server_whose_own_leave_outlasts_its_rejoin_is_told_that_the_room_closed() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let sam = s.stranger.user("sam");
    s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    let join = s.stranger.join(&s.room, &sam).await?;
    let leave = Draft::member(&sam, &sam, "leave").after([&join]);
    let leave = s.stranger.build(&s.room, leave).await?;
    s.stranger.send(&s.room, Draft::join(&sam).after([&join])).await?;
    let closing = s.withheld(Draft::join_rule(FAY, "invite"), &leave).await?;
    s.far.deliver(&s.room, &[&closing]).await?;
    assert_eq!(s.alice.state_id(&s.room, "m.room.member", &sam).await?, leave);
    gets(&s.stranger, &closing).await
}

#[tokio::test]
async fn a_server_whose_join_is_undone_by_a_handshake_that_we_host_is_told() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let base = s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    let invite = s.withheld(Draft::member(FAY, "@nia:near.test", "invite"), &base).await?;
    s.far.deliver(&s.room, &[&invite]).await?;
    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    s.alice.set_state(&s.room, "m.room.join_rules", "", json!({ "join_rule": "invite" })).await?;
    // Her template is from before his join.
    let join = s.withheld(Draft::join("@nia:near.test"), &invite).await?;
    let path = format!("/v2/send_join/{}/{}", escape(&s.room), escape(&join));
    s.near.request(Method::PUT, &path, Some(&s.json(&join).await?)).await?.ok()?;
    gets(&s.stranger, &join).await
}

/// Synapse gives no history of a room that its last user has left.
#[tokio::test]
async fn a_leave_counts_although_its_server_then_answers_nobody() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let unsent = s.withheld(Draft::message(FAY, "goodbye"), &s.base).await?;
    let leave = s.withheld(Draft::member(FAY, FAY, "leave"), &unsent).await?;
    shut_out(&s, &s.room, &unsent);
    offer(&s, &s.room, &[&leave]).await?;
    assert_eq!(s.alice.state_id(&s.room, "m.room.member", FAY).await?, leave);
    Ok(())
}

/// `base <- {Fay is kicked, unsent <- Ned speaks <- Gus of Fay's server joins}`
#[tokio::test]
async fn a_join_from_a_server_that_is_out_counts_although_it_follows_anothers_event() -> Result<()>
{
    let (s, gus) = (Stage::start(Topology::Serve).await?, "@gus:far.test");
    s.alice.moderate(&s.room, "kick", FAY).await?;
    let unsent = s.withheld(Draft::message(NED, "one"), &s.base).await?;
    let said = s.withheld(Draft::message(NED, "two"), &unsent).await?;
    let join = s.withheld(Draft::join(gus), &said).await?;
    s.far.refuse(&format!("/v1/get_missing_events/{}", s.room));
    // Or the gap would be filled in the background, and rightly show the message.
    for server in [&s.far, &s.near] {
        server.refuse(&format!("/v1/backfill/{}", s.room));
    }
    offer(&s, &s.room, &[&said, &join]).await?;
    assert_eq!(s.alice.state_id(&s.room, "m.room.member", gus).await?, join);
    assert!(s.shown(&said).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_ban_is_heard_although_only_a_third_server_gives_what_authorises_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = joined(&s).await?;
    s.near.send(&room, Draft::join(NED)).await?;
    let levels = Draft::state(FAY, "m.room.power_levels", "", json!({ "users": { FAY: 99 } }));
    let unsent = s.far.build(&room, levels).await?;
    let ban = s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "ban")).await?;
    shut_out(&s, &room, &unsent);
    offer(&s, &room, &[&ban]).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}
