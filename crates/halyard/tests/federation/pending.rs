//! Invites and knocks in rooms that we are not in, where no event tells what became of them.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{Draft, Method, RemoteServer, Topology, escape};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{FAY, NED, Stage, eventually, removals::section};

pub const PATIENCE: Duration = Duration::from_secs(90);

impl Stage {
    pub async fn until_listed_under(&self, room: &str, wanted: &str) -> Result<()> {
        let wait = async {
            while section(&self.alice, room).await? != wanted {
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        timeout(PATIENCE, wait).await.context(wanted.to_owned())?
    }

    pub fn join_template(&self, room: &str) -> String {
        format!("/v1/make_join/{room}/{}", self.alice.user_id)
    }

    pub fn leave_template(&self, room: &str) -> String {
        format!("/v1/make_leave/{room}/{}", self.alice.user_id)
    }

    async fn knock(&self, room: &str, via: &str) -> Result<()> {
        self.alice.post(&format!("/knock/{}?via={via}", escape(room)), json!({})).await.map(drop)
    }
}

#[tokio::test]
async fn a_knock_that_its_host_no_longer_has_ends() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "knock")?;
    s.knock(&room, s.near.name()).await?;
    s.near.refuse(&s.leave_template(&room));
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn an_invite_that_its_server_lacks_ends_and_is_back_once_it_has_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    let invite = s.far.invite(&room, FAY, &s.alice.user_id).await?;
    let shown = s.alice.get("/sync").await?["rooms"]["invite"][&room].take();
    s.far.refuse(&s.leave_template(&room));
    s.until_listed_under(&room, "leave").await?;

    s.far.answer(&s.leave_template(&room), json!({ "event": { "auth_events": [invite] } }));
    s.until_listed_under(&room, "invite").await?;
    let again = s.alice.get("/sync").await?["rooms"]["invite"][&room].take();
    let count = |room: &serde_json::Value| room["invite_state"]["events"].as_array().map(Vec::len);
    assert_eq!(count(&again), count(&shown));
    Ok(())
}

#[tokio::test]
async fn an_invite_is_checked_once_our_last_member_has_left() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, bob) =
        (s.far.create_room(FAY, "11", "public")?, s.server.homeserver.register("bob").await?);
    bob.join_via(&room, s.far.name()).await?;
    s.far.send(&room, Draft::member(FAY, &s.alice.user_id, "invite")).await?;
    bob.leave(&room).await?;
    s.far.refuse(&s.leave_template(&room));
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn a_declined_invite_stays_declined_although_its_server_still_has_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    let invite = s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.alice.leave(&room).await?;
    s.far.answer(&s.leave_template(&room), json!({ "event": { "auth_events": [invite] } }));
    // The second question follows whatever the first answer led to.
    for _ in 0..2 {
        drop(timeout(PATIENCE, s.far.hold_answer("/make_leave/")).await??);
    }
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}

#[tokio::test]
async fn a_knock_is_taken_back_through_its_host_when_the_previews_authors_have_left() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    s.near.build(&room, Draft::join(NED)).await?;
    s.far.build(&room, Draft::join_rule(FAY, "knock")).await?;
    s.knock(&room, s.near.name()).await?;
    s.far.set_offline(true);
    s.alice.leave(&room).await?;
    let tip = s.near.pdu(&room, &s.near.tips(&room)?[0]).await?;
    assert_eq!(tip.content()["membership"], "leave");
    Ok(())
}

#[tokio::test]
async fn the_withdrawal_of_a_failed_invite_brings_back_the_knock_that_it_hid() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (s.far.create_room(FAY, "11", "knock")?, &s.alice.user_id);
    s.knock(&room, s.far.name()).await?;
    let knock = s.far.tips(&room)?.remove(0);
    let invite = s.far.invite(&room, FAY, alice).await?;
    s.far.answer(&s.leave_template(&room), json!({ "event": { "auth_events": [knock] } }));
    let leave = s.far.build(&room, Draft::member(FAY, alice, "leave")).await?;
    let mut bare = json!(s.far.pdu(&room, &leave).await?.json);
    bare["auth_events"] = json!([invite]);
    s.far.transaction(vec![s.far.sign_again(&room, bare)?], Vec::new()).await?;
    s.until_listed_under(&room, "knock").await
}

#[tokio::test]
async fn a_third_servers_ban_ends_an_invite_once_the_inviters_server_has_left() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.forget(&s.leave_template(&room));
    s.near.refuse(&s.leave_template(&room));
    let ban = s.near.build(&room, Draft::member(NED, &s.alice.user_id, "ban")).await?;
    assert!(s.near.deliver(&room, &[ban]).await.is_err());
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn a_removal_that_keeps_coming_does_not_put_off_the_question() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.refuse(&s.leave_template(&room));
    let ban = s.near.build(&room, Draft::member(NED, &s.alice.user_id, "ban")).await?;
    let repeating = async {
        while s.near.deliver(&room, &[&ban]).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = repeating => panic!("a third server's ban was taken"),
        ended = s.until_listed_under(&room, "leave") => ended,
    }
}

#[tokio::test]
async fn another_server_in_the_room_ends_an_invite_once_the_inviters_has_left() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.near.create_room(NED, "11", "public")?;
    s.far.build(&room, Draft::join(FAY)).await?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.forget(&s.leave_template(&room));
    s.near.refuse(&s.leave_template(&room));
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn an_inviters_server_that_has_left_upholds_no_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.near.create_room(NED, "11", "public")?;
    s.far.build(&room, Draft::join(FAY)).await?;
    let invite = s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.answer(&s.leave_template(&room), json!({ "event": { "auth_events": [invite] } }));
    s.far.forget(&s.join_template(&room));
    s.near.refuse(&s.leave_template(&room));
    s.until_listed_under(&room, "leave").await
}

#[tokio::test]
async fn a_server_that_denies_ours_does_not_end_an_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.refuse(&s.leave_template(&room));
    s.far.refuse(&s.join_template(&room));
    for _ in 0..2 {
        drop(timeout(PATIENCE, s.far.hold_answer("/make_leave/")).await??);
    }
    assert_eq!(section(&s.alice, &room).await?, "invite");
    Ok(())
}

#[tokio::test]
async fn a_join_that_a_slow_host_takes_after_we_gave_up_is_taken_back() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (s.far.create_room(FAY, "11", "public")?, &s.alice.user_id);
    s.far.refuse(&s.leave_template(&room));
    let [template, refusal, leave] =
        ["/make_join/", "/make_leave/", "/send_leave/"].map(|path| s.far.hold_answer(path));
    let path = format!("/join/{}?via={}", escape(&room), s.far.name());
    let host_stalls = async {
        let _template = template.await?;
        s.far.set_offline(true);
        Ok(())
    };
    let body = json!({});
    let (reply, ()) =
        tokio::try_join!(s.alice.request_once(Method::POST, &path, Some(&body)), host_stalls)?;
    assert_ne!(reply.status, 200);
    s.far.set_offline(false);

    drop(timeout(PATIENCE, refusal).await??);
    let event = json!({
        "type": "m.room.member", "room_id": room, "sender": alice, "state_key": alice,
        "content": { "membership": "leave" }, "prev_events": [], "auth_events": [], "depth": 1,
    });
    s.far.answer(&s.leave_template(&room), json!({ "event": event, "room_version": "11" }));
    timeout(PATIENCE, leave).await?.map(drop).context("the leave")
}

/// Synapse hands out no template for a join once it has left, but answers about a leave from its old state.
#[tokio::test]
async fn a_server_that_has_left_and_may_never_have_had_an_invite_does_not_end_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.near.create_room(NED, "11", "public")?;
    s.far.build(&room, Draft::join(FAY)).await?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.far.forget(&s.leave_template(&room));
    s.near.refuse(&s.leave_template(&room));
    s.near.forget(&s.join_template(&room));
    for _ in 0..2 {
        drop(timeout(PATIENCE, s.near.hold_answer("/make_leave/")).await??);
    }
    assert_eq!(section(&s.alice, &room).await?, "invite");
    Ok(())
}

#[tokio::test]
async fn no_other_invite_is_shown_while_a_decline_is_owed() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, alice) = (s.far.create_room(FAY, "11", "invite")?, &s.alice.user_id);
    let other = s.far.invite(&room, FAY, alice).await?;
    s.far.build(&room, Draft::member(FAY, alice, "leave")).await?;
    s.far.invite(&room, FAY, alice).await?;
    // This is no template that a leave can be made from.
    s.far.answer(&s.leave_template(&room), json!({ "event": { "auth_events": [other] } }));
    s.alice.leave(&room).await?;
    sleep(Duration::from_secs(14)).await;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}

/// A known issue. This fails once it is fixed.
#[tokio::test]
async fn an_invitees_new_keys_reach_no_server_of_the_room_but_the_inviters() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, bob) =
        (s.far.create_room(FAY, "11", "public")?, s.server.homeserver.register("bob").await?);
    s.near.build(&room, Draft::join(NED)).await?;
    s.far.invite(&room, FAY, &bob.user_id).await?;
    let keys = json!({
        "user_id": bob.user_id, "device_id": bob.device_id, "algorithms": [], "keys": {}, "signatures": {},
    });
    bob.post("/keys/upload", json!({ "device_keys": keys })).await?;
    let has = |server: &RemoteServer, kind: &str| {
        server.received_edus().iter().any(|edu| edu["edu_type"] == kind)
    };
    eventually("the update", || has(&s.far, "m.device_list_update")).await?;
    bob.put("/sendToDevice/mark/1", json!({ "messages": { NED: { "*": {} } } })).await?;
    eventually("a later message", || has(&s.near, "m.direct_to_device")).await?;
    assert!(!has(&s.near, "m.device_list_update"));
    Ok(())
}

#[tokio::test]
async fn a_third_server_ends_a_knock_only_if_its_host_does_not_stand_by_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "knock")?;
    s.knock(&room, s.near.name()).await?;
    let stands = json!({ "event": { "auth_events": s.near.tips(&room)? } });
    s.near.answer(&s.leave_template(&room), stands);
    let kick = s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "leave")).await?;
    let kick = vec![json!(s.far.pdu(&room, &kick).await?.json)];
    s.far.transaction(kick.clone(), Vec::new()).await?;
    assert_eq!(section(&s.alice, &room).await?, "knock");
    s.near.refuse(&s.leave_template(&room));
    s.far.transaction(kick, Vec::new()).await?;
    assert_eq!(section(&s.alice, &room).await?, "leave");
    Ok(())
}
