//! An invite, or its end, reaches a server that was away.

use super::*;

#[tokio::test]
async fn a_new_rooms_invite_reaches_a_server_that_was_down_when_it_was_made() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.third.set_offline(true);
    let room = s.ann.create_room(json!({ "invite": [CAROL, TOM] })).await?;
    s.ann.moderate(&room, "ban", TOM).await?;
    s.third.set_offline(false);
    until("the invite", async || Ok(s.membership(&room, CAROL).await? == "invite")).await?;
    assert_eq!(s.membership(&room, TOM).await?, "ban");
    Ok(())
}

#[tokio::test]
async fn an_invite_that_was_declined_while_its_server_was_down_ends_there_too() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.invite(&s.room, MOD, "@ann:halyard.test").await?;
    s.host.set_offline(true);
    s.ann.leave(&s.room).await?;
    s.host.set_offline(false);
    s.until_host_has_ann_as("leave").await
}

#[tokio::test]
async fn a_declined_invite_that_a_neighbours_join_brings_back_ends_again() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host.invite(&s.room, MOD, &bob.user_id).await?;
    s.host.transaction(Vec::new(), Vec::new()).await?;
    s.host.set_offline(true);
    bob.leave(&s.room).await?;
    s.ann.join_via(&s.room, "third.test").await?;
    until("the leave", async || Ok(s.membership(&s.room, &bob.user_id).await? == "leave")).await
}

#[tokio::test]
async fn an_invite_that_is_tried_again_is_the_same_event() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.third.set_offline(true);
    let room = s.ann.create_room(json!({ "invite": [CAROL] })).await?;
    let mut later = Vec::new();
    for _ in 0..20 {
        later.push(s.ann.say(&room, "hello").await?);
    }
    s.third.set_offline(false);
    until("the invite", async || Ok(s.membership(&room, CAROL).await? == "invite")).await?;
    let invite = s.third.received_pdus().pop().context("it has the invite")?;
    assert!(later.iter().all(|id| json!(invite.json)["prev_events"][0] != *id));
    Ok(())
}

#[tokio::test]
async fn a_deactivated_user_whom_a_neighbours_join_brings_back_leaves() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let dan = s.server.homeserver.register("dan").await?;
    dan.post("/account/deactivate", json!({ "auth": { "type": "m.login.password", "identifier": { "type": "m.id.user", "user": "dan" }, "password": Device::PASSWORD } })).await?;
    s.host.build(&s.room, Draft::member(MOD, &dan.user_id, "invite")).await?;
    s.join().await?;
    until("the leave", async || Ok(s.membership(&s.room, &dan.user_id).await? == "leave")).await
}

#[tokio::test]
async fn a_decline_that_is_still_owed_ends_no_later_invite() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    s.host.invite(&s.room, MOD, &bob.user_id).await?;
    s.host.build(&s.room, Draft::member(MOD, &bob.user_id, "leave")).await?;
    s.host.set_offline(true);
    bob.leave(&s.room).await?;
    s.ann.join_via(&s.room, "third.test").await?;
    let invite = s.host.invite(&s.room, MOD, &bob.user_id).await?;
    let declining = s.host.hold_answer("/send_leave/");
    s.host.set_offline(false);
    assert!(timeout(Duration::from_secs(6), declining).await.is_err());
    s.host.deliver(&s.room, &[invite]).await?;
    assert_eq!(s.membership(&s.room, &bob.user_id).await?, "invite");
    Ok(())
}
