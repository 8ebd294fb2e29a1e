//! State that a join could not check is held to, and comes back once its key does.

use super::*;

#[tokio::test]
async fn members_whose_key_a_join_lacked_return_even_if_the_room_has_closed() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::member(CAROL, "@dan:host.test", "invite")).await?;
    s.host.build(&s.room, Draft::join("@dan:host.test")).await?;
    s.third.set_offline(true);
    let join = s.join().await?;
    s.host.send(&s.room, Draft::join_rule(MOD, "invite")).await?;
    let mut syncer = s.ann.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    assert_eq!(s.membership(&s.room, CAROL).await?, Value::Null);

    s.server.kill_all();
    s.server.restart().await?;
    s.third.set_offline(false);
    s.until_joined(CAROL).await?;
    s.until_joined("@dan:host.test").await?;
    s.third.send(&s.room, Draft::message(CAROL, "on an old event").after([join])).await?;
    assert!(syncer.sync().await?.to_string().contains("on an old event"));
    syncer.check_state(&s.room).await?;
    s.until_joined(CAROL).await
}

#[tokio::test]
async fn a_join_is_put_off_while_it_would_lose_the_rooms_encryption() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let set = s.encrypt_by_third().await?;
    s.third.set_offline(true);
    let reply = s.ann.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?;
    assert_eq!(reply.status, 503);
    // The host took that join, and we did not.
    s.until_host_has_ann_as("leave").await?;

    s.third.set_offline(false);
    s.join().await?;
    assert_eq!(s.ann.state_id(&s.room, "m.room.encryption", "").await?, set);
    Ok(())
}

#[tokio::test]
async fn bans_and_settings_that_a_join_cannot_check_hold_until_it_can() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let eve = s.server.homeserver.register("eve").await?;
    let bob = s.server.homeserver.register("bob").await?;
    let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
    s.host.build(&s.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    let ban = json!({ "membership": "ban", "reason": "no redaction could take this back" });
    s.third.build(&s.room, Draft::state(CAROL, "m.room.member", &eve.user_id, ban)).await?;
    let set =
        async |kind, content| s.third.build(&s.room, Draft::state(CAROL, kind, "", content)).await;
    set("m.room.history_visibility", json!({ "history_visibility": "joined" })).await?;
    let megolm = set("m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })).await?;
    s.third.withhold_keys(true);
    s.join().await?;
    // Across a gap, whose claimed state cannot hold them.
    s.third.build(&s.room, Draft::message(CAROL, "hello")).await?;
    s.host.send(&s.room, Draft::message(MOD, "hello")).await?;
    let said = s.ann.say(&s.room, "not for later members").await?;
    bob.join(&s.room).await?;
    let tip = s.ann.say(&s.room, "welcome").await?;
    let path = format!("/rooms/{}/event/{}", escape(&s.room), escape(&said));
    let all_hold = async || {
        assert_eq!(s.ann.state_id(&s.room, "m.room.encryption", "").await?, megolm);
        assert_eq!(bob.request_once(Method::GET, &path, None).await?.status, 404);
        assert_eq!(
            eve.request_once(Method::POST, &s.join_path(), Some(&json!({}))).await?.status,
            403
        );
        anyhow::Ok(())
    };
    all_hold().await?;
    assert!(!json!(s.ann.state(&s.room).await?).to_string().contains("take this back"));

    s.third.withhold_keys(false);
    s.until_joined(CAROL).await?;
    all_hold().await?;
    until("the message", async || Ok(s.third.received_pdus().iter().any(|it| it.id == tip))).await
}

#[tokio::test]
async fn an_unban_that_waited_with_its_omitted_ban_stays() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let eve = "@eve:host.test";
    let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
    s.host.build(&s.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
    s.third.build(&s.room, Draft::join(CAROL)).await?;
    s.third.build(&s.room, Draft::member(CAROL, eve, "ban")).await?;
    s.third.withhold_keys(true);
    s.join().await?;
    s.host.build(&s.room, Draft::member(MOD, eve, "leave")).await?;
    s.host.build(&s.room, Draft::join(eve)).await?;
    s.host.send(&s.room, Draft::message(MOD, "welcome back")).await?;
    s.close_and_give_key().await?;
    s.until_joined(CAROL).await?;
    s.until_joined_for_good(eve).await
}

#[tokio::test]
async fn a_server_that_joins_through_us_gets_the_state_that_we_cannot_check() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.encrypt_by_third().await?;
    s.third.withhold_keys(true);
    s.join().await?;
    let gus = s.gone.user("gus");
    let join = s.gone.build(&s.room, Draft::join(&gus)).await?;
    let path = format!("/v2/send_join/{}/{}", escape(&s.room), escape(&join));
    let event = json!(s.gone.pdu(&s.room, &join).await?.json);
    let answer = s.gone.request(Method::PUT, &path, Some(&event)).await?.ok()?;
    let state = answer["state"].as_array().context("it has the state")?;
    let count = |field: &str, value: &str| state.iter().filter(|it| it[field] == value).count();
    assert_eq!((count("state_key", CAROL), count("type", "m.room.encryption")), (1, 1));
    Ok(())
}
