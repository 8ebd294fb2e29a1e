//! Whatever happened between a device's two tokens reaches it, and not only changes of state.

use anyhow::Result;
use halyard_sim::{Device, Dialect, Draft, Section, escape};
use serde_json::{Value, json};

use crate::{
    story::{BOB, MEMBER, Story, ids, list},
    watchers::{LONG_POLL, Seen, Watchers, each},
};

async fn announce_new_device(s: &Story, user: &str) -> Result<()> {
    let content = json!({ "user_id": user, "device_id": "NEW", "stream_id": 1 });
    let update = json!({ "edu_type": "m.device_list_update", "content": content });
    s.far.transaction(Vec::new(), vec![update]).await.map(drop)
}

async fn ignore(device: &Device, user: &str) -> Result<()> {
    let path = format!("/user/{}/account_data/m.ignored_user_list", escape(&device.user_id));
    device.put(&path, json!({ "ignored_users": { user: {} } })).await.map(drop)
}

/// The user's last member event in a response.
fn own_event<'a>(seen: &'a Seen, room: &str, user: &str) -> &'a Value {
    let mut events = seen.state(room).iter().chain(seen.timeline(room));
    events.rfind(|event| event["state_key"] == user).unwrap_or(&Value::Null)
}

/// While she is out, her server hears nothing of Bob's devices.
#[tokio::test]
async fn a_leave_and_a_return_list_everyone_as_changed() -> Result<()> {
    let s = Story::once().await?;
    let room = s.far.create_room(BOB, "12", "public")?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    s.far.build(&room, Draft::state(BOB, "m.room.encryption", "", encryption)).await?;
    s.alice.join_via(&room, "far.test").await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let from = alice.0[0].since.clone().unwrap();

    s.alice.leave(&room).await?;
    s.alice.join_via(&room, "far.test").await?;

    each(alice.sync().await?, |seen| seen.lists_devices("changed", BOB));
    let to = alice.0[0].since.clone().unwrap();
    let changes = s.alice.get(&format!("/keys/changes?from={from}&to={to}")).await?;
    assert!(list(&changes["changed"]).contains(&json!(BOB)), "{changes}");
    Ok(())
}

#[tokio::test]
async fn a_member_who_changes_keys_and_then_leaves_every_room_has_left() -> Result<()> {
    let s = Story::once().await?;
    let other = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    s.olive.set_state(&other, "m.room.encryption", "", encryption).await?;
    s.alice.join(&other).await?;
    for room in [&s.room, &other] {
        s.far.join(room, BOB).await?;
    }
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let mut awake = s.alice.syncer(Dialect::StateAfter, false);
    awake.sync().await?;

    announce_new_device(&s, BOB).await?;
    let told = async {
        while awake.poll(LONG_POLL).await?["device_lists"].is_null() {}
        anyhow::Ok(())
    };
    tokio::time::timeout(4 * LONG_POLL, told).await??;
    for room in [&s.room, &other] {
        s.olive.moderate(room, "kick", BOB).await?;
    }

    each(alice.sync().await?, |seen| {
        seen.lists_devices("left", BOB) && !seen.lists_devices("changed", BOB)
    });
    Ok(())
}

#[tokio::test]
async fn a_friends_invite_shows_before_or_after_an_ignored_users() -> Result<()> {
    let s = Story::once().await?;
    let pest = s.server.homeserver.register("pest").await?;
    ignore(&s.alice, &pest.user_id).await?;
    for senders in [[&pest, &s.olive], [&s.olive, &pest]] {
        let room = s.olive.create_room(json!({ "preset": "private_chat" })).await?;
        s.olive.moderate(&room, "invite", &pest.user_id).await?;
        pest.join(&room).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        for sender in senders {
            sender.moderate(&room, "invite", &s.alice.user_id).await?;
        }

        for mut device in [Watchers::new(&s.alice, 10), Watchers(std::mem::take(&mut alice.0))] {
            each(device.sync().await?, |seen| {
                let invite = list(&seen.room(&room)["invite_state"]["events"]).last();
                invite.is_some_and(|invite| invite["sender"] == s.olive.user_id)
            });
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_ignored_users_invite_does_not_hide_the_kick_before_it() -> Result<()> {
    let s = Story::once().await?;
    ignore(&s.alice, &s.olive.user_id).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    for action in ["kick", "invite"] {
        s.olive.moderate(&s.room, action, &s.alice.user_id).await?;
    }

    alice.sync().await?;
    alice.check_section(&s.room, Section::Leave)?;
    alice.check_member(&s.room, &s.alice.user_id, Some("leave"))
}

/// Clients keep a member whom the list merely omits.
#[tokio::test]
async fn the_list_of_members_has_a_tombstone_for_one_whom_resolution_deleted() -> Result<()> {
    let s = Story::once().await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    s.remote(Draft::join(BOB), &[&s.base]).await?;
    s.close_room(&s.base).await?;
    let mut tombstone = alice.sync().await?[0].tombstone(&s.room, MEMBER, BOB).unwrap().clone();
    tombstone["room_id"] = s.room.clone().into();

    let at = format!("?at={}", alice.0[0].since.clone().unwrap());
    for (query, is_listed) in
        [("", true), (&at, true), ("?membership=leave", true), ("?not_membership=leave", false)]
    {
        let members = s.alice.get(&s.path(&format!("members{query}"))).await?;
        let bob = list(&members["chunk"]).iter().find(|event| event["state_key"] == BOB);
        assert_eq!(bob, is_listed.then_some(&tombstone), "{query}");
    }
    assert!(s.alice.state(&s.room).await?.iter().all(|event| event["state_key"] != BOB));
    Ok(())
}

#[tokio::test]
async fn a_state_event_that_is_redacted_in_a_gap_comes_again_without_its_content() -> Result<()> {
    let mut s = Story::once().await?;
    let topic = s.olive.set_state(&s.room, "m.room.topic", "", json!({ "topic": "rude" })).await?;
    let devices = [Watchers::start(&s.alice, 2).await?, Watchers::start(&s.alice, 2).await?];

    s.olive.put(&s.path(&format!("redact/{}/1", escape(&topic))), json!({})).await?;
    s.chatter(5).await?;

    // The second time, the answer comes from the store.
    for mut alice in devices {
        each(alice.sync().await?, |seen| seen.is_limited(&s.room) && seen.applies(&s.room, &topic));
        for device in &alice.0 {
            assert_eq!(device.view.get(&s.room, "m.room.topic", "").unwrap().content(), json!({}));
        }
        s.server.restart().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_tag_from_before_the_join_comes_with_the_room() -> Result<()> {
    let s = Story::once().await?;
    let room = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
    let path = format!("/user/{}/rooms/{}/tags/u.work", escape(&s.alice.user_id), escape(&room));
    s.alice.put(&path, json!({})).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    s.alice.join(&room).await?;

    let tag = json!([{ "type": "m.tag", "content": { "tags": { "u.work": {} } } }]);
    each(alice.sync().await?, |seen| seen.room(&room)["account_data"]["events"] == tag);
    Ok(())
}

#[tokio::test]
async fn typing_that_a_restart_forgot_is_ended_once() -> Result<()> {
    let mut s = Story::once().await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let typists = |seen: &Seen| seen.room(&s.room)["ephemeral"]["events"][0]["content"].clone();
    let typing = s.path(&format!("typing/{}", escape(&s.olive.user_id)));
    s.olive.put(&typing, json!({ "typing": true, "timeout": 60_000 })).await?;
    each(alice.sync().await?, |seen| typists(seen) == json!({ "user_ids": [s.olive.user_id] }));

    s.server.restart().await?;

    each(alice.sync().await?, |seen| typists(seen) == json!({ "user_ids": [] }));
    each(alice.sync().await?, |seen| seen.room(&s.room).is_null());
    Ok(())
}

#[tokio::test]
async fn classic_state_is_the_state_at_the_timelines_start() -> Result<()> {
    let s = Story::once().await?;
    let named =
        |name| Draft::state(BOB, MEMBER, BOB, json!({ "membership": "join", "displayname": name }));
    let behind = Watchers::start(&s.alice, 3).await?;
    let old = s.remote(named("Old"), &[&s.base]).await?;
    let mut up_to_date = Watchers::start(&s.alice, 3).await?;

    let first = s.remote(Draft::message(BOB, "before"), &[&old]).await?;
    let new = s.remote(named("New"), &[&first]).await?;
    let last = s.remote(Draft::message(BOB, "after"), &[&new]).await?;

    let holds = |seen: &Seen, start: Option<&String>| {
        let bob = seen.state(&s.room).iter().filter(|event| event["state_key"] == BOB);
        let wanted = if seen.dialect == Dialect::Classic { start } else { Some(&new) };
        ids(seen.timeline(&s.room)) == [&first, &new, &last]
            && bob.map(|event| event["event_id"].as_str()).eq(wanted.map(|id| Some(&**id)))
    };
    for mut alice in [Watchers::new(&s.alice, 3), behind] {
        each(alice.sync().await?, |seen| holds(seen, Some(&old)));
        alice.check_state(&s.room).await?;
    }
    // Only a lazy client may lack the old event.
    each(up_to_date.sync().await?, |seen| holds(seen, seen.lazy.then_some(&old)));
    Ok(())
}

/// matrix-js-sdk files an accepted direct chat under `prev_sender`.
#[tokio::test]
async fn a_join_names_who_sent_the_invite() -> Result<()> {
    let s = Story::once().await?;
    let direct = json!({ "is_direct": true, "invite": [s.alice.user_id] });
    let (near, far) = (s.olive.create_room(direct).await?, s.far.create_room(BOB, "12", "invite")?);
    s.far.invite(&far, BOB, &s.alice.user_id).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    for (room, inviter) in [(&near, &*s.olive.user_id), (&far, BOB)] {
        s.alice.join(room).await?;
        each(alice.sync().await?, |seen| {
            let unsigned = &own_event(seen, room, &s.alice.user_id)["unsigned"];
            unsigned["prev_sender"] == inviter && unsigned["prev_content"]["membership"] == "invite"
        });
    }
    Ok(())
}

/// Clients tell a refusal from a kick by `prev_content`.
#[tokio::test]
async fn a_leave_from_a_room_that_we_are_not_in_says_what_it_replaces() -> Result<()> {
    let s = Story::once().await?;
    let room = s.far.create_room(BOB, "12", "invite")?;
    let invite = s.far.invite(&room, BOB, &s.alice.user_id).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    s.far.send(&room, Draft::member(BOB, &s.alice.user_id, "leave")).await?;

    each(alice.poll(LONG_POLL).await?, |seen| {
        let unsigned = &own_event(seen, &room, &s.alice.user_id)["unsigned"];
        unsigned["replaces_state"] == invite && unsigned["prev_content"]["membership"] == "invite"
    });
    Ok(())
}
