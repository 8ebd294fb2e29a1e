//! A user's own rooms must follow deltas, whether or not an event says so.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Draft, Section, escape};
use serde_json::json;

use crate::{
    story::{
        ADMIN, BOB, CAROL, MEMBER, MODERATOR, Story, before_alice_joins, ids, in_each_version,
        list, refusal,
    },
    watchers::{LONG_POLL, Watchers, each},
};

async fn is_in_joined_rooms(s: &Story) -> Result<bool> {
    Ok(list(&s.alice.get("/joined_rooms").await?["joined_rooms"]).contains(&json!(s.room)))
}

/// `base <- {Alice's first join, the admin makes the room invite-only}`.
/// <https://github.com/matrix-org/matrix-spec/issues/2203>
#[tokio::test]
async fn a_deleted_join_moves_the_room_to_leave_with_a_tombstone() -> Result<()> {
    before_alice_joins(async |s: Story| {
        s.join(&s.alice).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        let woken = alice.woken_by(s.close_room(&s.base)).await?;

        each(woken, |seen| seen.deletes_member(&s.room, &s.alice.user_id));
        alice.check_section(&s.room, Section::Leave)?;
        s.olive.say(&s.room, "not for Alice").await?;
        each(alice.sync().await?, |seen| !seen.mentions("not for Alice"));
        assert!(!is_in_joined_rooms(&s).await?);
        assert_eq!(refusal(s.alice.say(&s.room, "hello?").await).0, 403);
        Ok(())
    })
    .await
}

/// `base <- {the moderator kicks Alice, Bob joins <- the admin demotes the moderator}`.
/// <https://github.com/matrix-org/synapse/issues/1940>
#[tokio::test]
async fn an_undone_kick_brings_the_room_back_whole() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        s.remote(Draft::member(MODERATOR, &s.alice.user_id, "leave"), &[&s.base]).await?;
        alice.sync().await?;
        alice.check_section(&s.room, Section::Leave)?;
        let bob = s.remote(Draft::join(BOB), &[&s.base]).await?;

        let woken = alice.woken_by(s.demote_moderator(&bob)).await?;

        let create = s.olive.state_id(&s.room, "m.room.create", "").await?;
        each(woken, |seen| seen.applies(&s.room, &create));
        alice.check_section(&s.room, Section::Join)?;
        alice.check_member(&s.room, BOB, Some("join"))?;
        alice.check_state(&s.room).await?;
        assert!(is_in_joined_rooms(&s).await?);
        s.alice.say(&s.room, "I am back").await.map(drop)
    })
    .await
}

/// Her client still holds Bob from her first stay, and he was deleted while she was away.
#[tokio::test]
async fn a_room_that_returns_corrects_what_she_kept_from_her_last_stay() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        s.remote(Draft::join(BOB), &[&s.base]).await?;
        s.alice.leave(&s.room).await?;
        alice.sync().await?;
        alice.check_member(&s.room, BOB, Some("join"))?;
        s.close_room(&s.base).await?;

        s.olive.moderate(&s.room, "invite", &s.alice.user_id).await?;
        s.join(&s.alice).await?;

        each(alice.sync().await?, |seen| seen.deletes_member(&s.room, BOB));
        alice.check_state(&s.room).await
    })
    .await
}

/// <https://github.com/element-hq/synapse/issues/14154>
#[tokio::test]
async fn each_room_joined_through_one_worker_arrives_at_once_through_another() -> Result<()> {
    let s = Story::on_cluster().await?;
    let mut alice = Watchers::start(&s.alice.via(1), 10).await?;
    for _ in 0..500 {
        let room = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
        let writer = s.alice.via(0);
        let (responses, _) = futures::try_join!(alice.poll(LONG_POLL), writer.join(&room))?;
        each(responses, |seen| seen.mentions("m.room.create") && !seen.room(&room).is_null());
        alice.check_member(&room, &s.alice.user_id, Some("join"))?;
    }
    Ok(())
}

/// <https://github.com/element-hq/element-web/issues/27285>
#[tokio::test]
async fn a_join_inside_a_gap_reaches_a_lazy_client() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        s.chatter(50).await?;

        each(alice.sync().await?, |seen| {
            seen.is_limited(&s.room) && ids(seen.state(&s.room)).contains(&&*join)
        });
        alice.check_state(&s.room).await
    })
    .await
}

/// <https://github.com/x86pup/conduwuit/issues/411>
#[tokio::test]
async fn state_kept_from_before_we_left_a_remote_room_is_not_trusted() -> Result<()> {
    in_each_version(async |mut s: Story| {
        s.room = s.far.create_room(ADMIN, s.version, "public")?;
        s.alice.join_via(&s.room, s.far.name()).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        s.alice.leave(&s.room).await?;
        let left = alice.sync().await?;
        let leave = ids(left[0].timeline(&s.room)).pop().unwrap().to_owned();
        while !s.far.received_pdus().iter().any(|pdu| pdu.id == leave) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }

        let carol = s.withheld(Draft::join(CAROL), &[&leave]).await?;
        let rule = s.withheld(Draft::join_rule(ADMIN, "invite"), &[&carol]).await?;
        alice.woken_by(s.far.invite(&s.room, ADMIN, &s.alice.user_id)).await?;
        alice.check_section(&s.room, Section::Invite)?;
        s.alice.join(&s.room).await?;

        each(alice.sync().await?, |seen| seen.applies(&s.room, &rule));
        alice.check_member(&s.room, CAROL, Some("join"))?;
        alice.check_state(&s.room).await
    })
    .await
}

/// <https://github.com/x86pup/conduwuit/issues/714>
#[tokio::test]
async fn an_invitation_to_a_room_that_we_never_saw_wakes_the_poll() -> Result<()> {
    in_each_version(async |s: Story| {
        let unknown = s.far.create_room(ADMIN, s.version, "invite")?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        let woken = alice.woken_by(s.far.invite(&unknown, ADMIN, &s.alice.user_id)).await?;

        each(woken, |seen| {
            let stripped = list(&seen.room(&unknown)["invite_state"]["events"]);
            stripped.iter().any(|event| event["type"] == "m.room.create")
                && stripped.iter().any(|event| event["content"]["membership"] == "invite")
        });
        alice.check_section(&unknown, Section::Invite)
    })
    .await
}

/// <https://github.com/matrix-construct/tuwunel/issues/82>
#[tokio::test]
async fn a_crash_during_a_remote_join_leaves_the_room_absent_or_whole() -> Result<()> {
    const JOINERS: usize = 2000;
    let mut s = Story::once().await?;
    for crash_after_ms in [20, 100, 250, 500, 1000, 2000, 4000] {
        s.room = s.far.create_room(ADMIN, s.version, "public")?;
        s.join_many(JOINERS, &s.far.tips(&s.room)?[0]).await?;
        let join = s.alice.join_via(&s.room, s.far.name());
        let acknowledged = tokio::time::timeout(Duration::from_millis(crash_after_ms), join).await;
        s.server.restart().await?;

        let alice = Watchers::start(&s.alice, 10).await?;
        if let Some(room) = alice.0[0].view.rooms.get(&s.room) {
            assert!(room.state.len() > JOINERS);
            alice.0[0].check_state(&s.room).await?;
        } else {
            assert!(acknowledged.is_err(), "a join that was answered is missing");
        }
    }
    Ok(())
}

#[tokio::test]
async fn she_joins_a_restricted_room_only_through_a_room_that_it_allows() -> Result<()> {
    before_alice_joins(async |s: Story| {
        let allow = json!([{ "type": "m.room_membership", "room_id": s.room }]);
        let rule = json!({ "join_rule": "restricted", "allow": allow });
        let state = json!([{ "type": "m.room.join_rules", "content": rule }]);
        let settings = json!({ "room_version": s.version, "initial_state": state });
        let restricted = s.olive.create_room(settings).await?;

        assert_eq!(refusal(s.alice.join(&restricted).await).0, 403);
        s.join(&s.alice).await?;
        s.alice.join(&restricted).await.map(drop)
    })
    .await
}

#[tokio::test]
async fn an_undone_kick_brings_a_new_profile_and_keeps_a_name_for_the_room() -> Result<()> {
    let s = Story::once().await?;
    let nick = s.server.homeserver.register("nick").await?;
    s.join(&nick).await?;
    let content = json!({ "membership": "join", "displayname": "For this room" });
    let base = nick.set_state(&s.room, MEMBER, &nick.user_id, content).await?;
    let first = s.remote(Draft::member(MODERATOR, &nick.user_id, "leave"), &[&base]).await?;
    s.remote(Draft::member(MODERATOR, &s.alice.user_id, "leave"), &[&first]).await?;
    let profile = format!("/profile/{}/displayname", escape(&s.alice.user_id));
    s.alice.put(&profile, json!({ "displayname": "New" })).await?;
    s.chatter(10).await?;
    s.demote_moderator(&base).await?;

    let name = async |user: &str| {
        let mut member = s.olive.get(&s.path(&format!("state/{MEMBER}/{}", escape(user)))).await?;
        anyhow::Ok(member["displayname"].take())
    };
    let renamed = async {
        while name(&s.alice.user_id).await? != "New" {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), renamed).await??;
    assert_eq!(name(&nick.user_id).await?, "For this room");
    Ok(())
}
