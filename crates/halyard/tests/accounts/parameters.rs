//! What a request asks for is done or refused, and never passed over.

use super::*;

/// Each step goes to another node.
#[tokio::test]
async fn a_challenge_may_be_answered_with_auth_alone() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
    let stage = Stage::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await?;
    let challenge = async |who: &Device, path: &str, body: Value| {
        let mut reply = who.via(0).request(Method::POST, path, Some(&body)).await?;
        assert_eq!(reply.status, 401);
        anyhow::Ok(reply.body["session"].take())
    };
    let (ann, password) = (&stage.ann, "seven green kettles");
    let blank = challenge(ann, "/register", json!({})).await?;
    let wish = json!({
        "username": "cara", "password": password, "device_id": "PHONE", "auth": { "session": blank },
    });
    let session = challenge(ann, "/register", wish).await?;
    let repeat = json!({ "auth": { "session": session } });
    assert_eq!(challenge(ann, "/register", repeat).await?, session);
    let auth = json!({ "auth": { "type": "m.login.dummy", "session": session } });
    let made = ann.via(1).post("/register", auth).await?;
    assert_eq!([&made["user_id"], &made["device_id"]], ["@cara:halyard.test", "PHONE"]);

    let login = ann.post("/login", password_of("cara", password)).await?;
    let change = async |login: &Value, body: Value| {
        let token = login["access_token"].as_str().unwrap();
        let path = format!("/v3/account/password?access_token={token}");
        stage.open(Method::POST, &path, Some(body)).await
    };
    let answer = |challenge: Reply| {
        let mut auth = password_of("cara", password);
        auth["session"] = challenge.body["session"].clone();
        json!({ "auth": auth })
    };
    let long = json!({ "new_password": "new", "padding": "x".repeat(9000) });
    let auth = answer(change(&made, long).await?);
    assert_eq!(outcome(&change(&made, auth).await?), "400 M_MISSING_PARAM");
    let auth = answer(change(&made, json!({ "new_password": "new" })).await?);
    assert_eq!(outcome(&change(&login, auth.clone()).await?), "400 M_MISSING_PARAM");
    assert_eq!(outcome(&change(&made, auth).await?), "200");
    ann.post("/login", password_of("cara", "new")).await.map(drop)
}

#[tokio::test]
async fn the_filter_of_a_context_bounds_it_and_sifts_its_state() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, room) = (&stage.ann, &stage.room().await?);
    let event = ann.say(room, "here").await?;
    let filter = "%7B%22types%22:%5B%22m.room.member%22%5D,%22limit%22:2%7D";
    let context = ann.get(&format!("/rooms/{room}/context/{event}?filter={filter}")).await?;
    assert_eq!(column(&context["state"], "type"), ["m.room.member"; 2]);
    assert_eq!(column(&context["events_before"], "sender"), [&stage.bob.user_id]);
    Ok(())
}

#[tokio::test]
async fn a_tag_keeps_all_its_fields() -> Result<()> {
    let stage = Stage::new().await?;
    let tags = format!("/user/{}/rooms/{}/tags", stage.ann.user_id, stage.room().await?);
    let tag = json!({ "order": 0.5, "org.test.colour": "green" });
    stage.ann.put(&format!("{tags}/u.work"), tag.clone()).await?;
    assert_eq!(stage.ann.get(&tags).await?["tags"], json!({ "u.work": tag }));
    Ok(())
}

#[tokio::test]
async fn anyone_may_list_the_aliases_of_a_world_readable_room() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let room = &ann.create_room(json!({ "room_alias_name": "deck" })).await?;
    let path = &format!("/rooms/{room}/aliases");
    assert_eq!(attempt(bob, Method::GET, path, Value::Null).await?, "403 M_FORBIDDEN");
    let open = json!({ "history_visibility": "world_readable" });
    ann.set_state(room, "m.room.history_visibility", "", open).await?;
    assert_eq!(bob.get(path).await?["aliases"], json!(["#deck:halyard.test"]));
    Ok(())
}

#[tokio::test]
async fn a_join_with_a_third_partys_proof_is_refused() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    let proof =
        json!({ "sender": ann.user_id, "mxid": bob.user_id, "token": "t", "signatures": {} });
    for path in [format!("/join/{room}"), format!("/rooms/{room}/join")] {
        let body = json!({ "third_party_signed": proof });
        assert_eq!(attempt(bob, Method::POST, &path, body).await?, "400 M_INVALID_PARAM");
    }
    Ok(())
}

#[tokio::test]
async fn an_invite_in_a_new_rooms_state_reaches_a_remote_user() -> Result<()> {
    let stage = Stage::new().await?;
    let (fay, content) = (stage.far.user("fay"), json!({ "membership": "invite" }));
    let state = json!([{ "type": "m.room.member", "state_key": fay, "content": content }]);
    let room = stage.ann.create_room(json!({ "initial_state": state })).await?;
    let invite = stage.ann.state_id(&room, "m.room.member", &fay).await?;
    stage.far.join(&room, &fay).await?;
    let path = format!("/v1/event/{invite}");
    let signed = stage.far.request(Method::GET, &path, None).await?.body;
    assert!(signed["pdus"][0]["signatures"]["far.test"].is_object(), "{signed}");
    Ok(())
}

#[tokio::test]
async fn a_remote_profile_keeps_its_further_fields() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, profile) = (&stage.ann, json!({ "displayname": "Fay", "m.tz": "Europe/Oslo" }));
    stage.far.answer("/v1/query/profile", profile.clone());
    assert_eq!(ann.get("/profile/@fay:far.test").await?, profile);
    let zone = ann.get("/profile/@fay:far.test/m.tz").await?;
    assert_eq!(zone, json!({ "m.tz": "Europe/Oslo" }));
    assert_eq!(
        attempt(ann, Method::PUT, "/profile/@fay:far.test/m.tz", zone).await?,
        "403 M_FORBIDDEN"
    );
    Ok(())
}

#[tokio::test]
async fn the_summary_of_an_alias_is_asked_of_the_named_servers() -> Result<()> {
    let stage = Stage::new().await?;
    let room = stage.ann.create_room(json!({ "room_alias_name": "deck" })).await?;
    stage.ann.leave(&room).await?;
    let summary = json!({
        "room_id": room, "join_rule": "public", "num_joined_members": 7,
        "guest_can_join": false, "world_readable": false, "children_state": [],
    });
    let answer = json!({ "room": summary, "children": [], "inaccessible_children": [] });
    stage.far.answer(&format!("/v1/hierarchy/{room}"), answer);
    let path = "/_matrix/client/v1/room_summary/%23deck:halyard.test?via=far.test";
    assert_eq!(stage.bob.get(path).await?["num_joined_members"], 7);
    Ok(())
}

/// Going on would make an account without its name, or close one without erasing it.
#[tokio::test]
async fn auth_alone_is_refused_if_its_session_is_unknown() -> Result<()> {
    let stage = Stage::new().await?;
    let (dummy, password) =
        (json!({ "type": "m.login.dummy" }), password_of("ann", Device::PASSWORD));
    for (path, mut auth) in [("/register", dummy), ("/account/deactivate", password)] {
        auth["session"] = "from before the key changed".into();
        let refusal = attempt(&stage.ann, Method::POST, path, json!({ "auth": auth })).await?;
        assert_eq!(refusal, "400 M_MISSING_PARAM");
    }
    Ok(())
}

#[tokio::test]
async fn a_misspelt_word_does_not_pass_for_the_default() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, user, room) = (&stage.ann, &stage.ann.user_id, stage.room().await?);
    let pusher = json!({
        "kind": "http", "app_id": "a", "pushkey": "k", "lang": "en",
        "app_display_name": "A", "device_display_name": "D",
        "data": { "url": "https://far.test/_matrix/push/v1/notify", "format": "id_only" },
    });
    for (method, path, body) in [
        (Method::POST, "/createRoom".into(), json!({ "preset": "public" })),
        (Method::POST, "/createRoom".into(), json!({ "visibility": "Public" })),
        (Method::POST, "/pushers/set".into(), pusher),
        (Method::POST, format!("/user/{user}/filter"), json!({ "event_format": "raw" })),
        (Method::GET, format!("/rooms/{room}/state/m.room.create?format=full"), Value::Null),
        (Method::GET, format!("/rooms/{room}/members?membership=joined"), Value::Null),
        (Method::GET, format!("/rooms/{room}/members?not_membership=left"), Value::Null),
        (Method::GET, format!("/_matrix/client/v1/rooms/{room}/threads?include=mine"), Value::Null),
    ] {
        assert_eq!(attempt(ann, method, &path, body).await?, "400 M_INVALID_PARAM", "{path}");
    }
    let all = ann.get(&format!("/rooms/{room}/members?membership=")).await?;
    assert_eq!(column(&all["chunk"], "state_key").len(), 2);
    Ok(())
}
