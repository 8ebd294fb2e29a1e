//! Values that the spec allows or a stranger can send, and that a library does not expect.

use super::*;

#[tokio::test]
async fn a_login_without_a_type_is_refused() -> Result<()> {
    let s = Stage::start().await?;
    let bodies = [json!({}), json!({ "password": "any" }), json!({ "type": null }), json!([])];
    for body in bodies.iter().map(Some).chain([None]) {
        let reply = s.server.homeserver.request(Method::POST, "/_matrix/client/v3/login", body);
        assert_eq!(reply.await?.body["errcode"], "M_BAD_JSON", "{body:?}");
    }
    Ok(())
}

#[tokio::test]
async fn an_unknown_join_rule_is_shown_as_one_that_admits_no_stranger() -> Result<()> {
    let s = Stage::start().await?;
    let rule = json!({ "join_rule": "org.example.approval" });
    s.alice.set_state(&s.room, "m.room.join_rules", "", rule.clone()).await?;
    let listing = format!("/directory/list/room/{}", s.room);
    s.alice.put(&listing, json!({ "visibility": "public" })).await?;
    assert_eq!(s.eve.get("/publicRooms").await?["chunk"][0]["join_rule"], "invite");

    let remote = "!remote:far.test";
    let described = json!({
        "room_id": remote, "join_rule": rule["join_rule"], "num_joined_members": 1,
        "world_readable": true, "guest_can_join": false, "children_state": [],
    });
    let answer = json!({ "room": described, "children": [], "inaccessible_children": [] });
    s.far.answer(&format!("/v1/hierarchy/{remote}"), answer);
    for room in [&*s.room, remote] {
        let summary = format!("/_matrix/client/v1/room_summary/{room}?via=far.test");
        assert_eq!(s.alice.get(&summary).await?["join_rule"], "invite");
        let hierarchy = s.alice.get(&format!("/_matrix/client/v1/rooms/{room}/hierarchy")).await?;
        assert_eq!(hierarchy["rooms"][0]["join_rule"], "invite");
    }
    Ok(())
}

/// Clients parse heroes as user ids, and fail the whole sync on anything else.
#[tokio::test]
async fn a_ban_of_what_is_no_user_id_makes_no_hero() -> Result<()> {
    let s = Stage::start().await?;
    let power = s.alice.set_power(&s.room, &[(FAY, 100)]).await?;
    let ban =
        s.far.send(&s.room, Draft::member(FAY, "nobody:far.test", "ban").after([&power])).await?;
    s.far.send(&s.room, Draft::member(FAY, FAY, "leave").after([&ban])).await?;
    let synced = s.alice.get("/sync").await?;
    assert_eq!(synced["rooms"]["join"][&s.room]["summary"]["m.heroes"], json!([FAY]));

    let content = json!({ "membership": "ban" });
    let ban =
        json!({ "type": "m.room.member", "state_key": "nobody:far.test", "content": content });
    let settings = json!({ "initial_state": [ban] });
    assert_eq!(status(&s.eve, Method::POST, "/createRoom", settings).await?, 400);
    Ok(())
}

/// A device's id is a key in the answers to everyone who encrypts for it.
#[tokio::test]
async fn a_device_cannot_be_named_by_the_parsers_reserved_key() -> Result<()> {
    let s = Stage::start().await?;
    let login = json!({
        "type": "m.login.password", "user": "eve", "password": Device::PASSWORD,
        "device_id": "$serde_json::private::RawValue",
    });
    assert_eq!(status(&s.eve, Method::POST, "/login", login).await?, 400);
    Ok(())
}

/// Python refuses an integer of over 4,300 digits, and with it the whole sync.
#[tokio::test]
async fn a_to_device_message_cannot_hold_an_endless_number() -> Result<()> {
    let s = Stage::start().await?;
    let url = format!("{}/_matrix/client/v3/sendToDevice/m.x/1", s.server.homeserver.urls()[0]);
    for (digits, expected) in [(5000, 400), (300, 200)] {
        let (user, number) = (&s.alice.user_id, "1".repeat(digits));
        let body = format!(r#"{{"messages":{{"{user}":{{"*":{{"n":{number}}}}}}}}}"#);
        let request = reqwest::Client::new().put(&url).bearer_auth(&s.eve.access_token);
        assert_eq!(request.body(body).send().await?.status(), expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_malformed_entry_in_an_ignore_list_spoils_no_other() -> Result<()> {
    let s = Stage::start().await?;
    let path = format!("/user/{}/account_data/m.ignored_user_list", s.alice.user_id);
    s.alice.put(&path, json!({ "ignored_users": { FAY: {}, "@spammer": 1 } })).await?;
    let said = s.far.send(&s.room, Draft::message(FAY, "nasty").after([&s.base])).await?;
    assert!(!s.alice.get(&s.path("messages?dir=b")).await?.to_string().contains(&said));
    Ok(())
}

#[tokio::test]
async fn a_room_is_not_described_by_an_alias_that_has_gone_to_another() -> Result<()> {
    let s = Stage::start().await?;
    let settings = json!({ "room_alias_name": "shed", "visibility": "public" });
    let room = s.alice.create_room(settings).await?;
    let alias = format!("#shed:{}", s.server.homeserver.name());
    let shown = async || {
        let summary = s.eve.get(&format!("/_matrix/client/v1/room_summary/{room}")).await?;
        let listed = s.eve.get("/publicRooms").await?["chunk"][0].take();
        anyhow::Ok([summary, listed].map(|room| room["canonical_alias"] == alias))
    };
    assert_eq!(shown().await?, [true; 2]);
    let path = format!("/directory/room/{}", escape(&alias));
    s.alice.call(Method::DELETE, &path, None).await?;
    s.alice.put(&path, json!({ "room_id": s.room })).await?;
    assert_eq!(shown().await?, [false; 2]);
    Ok(())
}
