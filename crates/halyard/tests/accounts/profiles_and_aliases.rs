use super::*;

#[tokio::test]
async fn a_new_profile_reaches_the_joined_rooms_and_no_others() -> Result<()> {
    let stage = Stage::new().await?;
    let (bob, left, joined) = (&stage.bob, stage.room().await?, stage.room().await?);
    bob.leave(&left).await?;
    let profile = format!("/profile/{}", bob.user_id);
    bob.put(&format!("{profile}/avatar_url"), json!({ "avatar_url": "mxc://a/b" })).await?;
    bob.put(&format!("{profile}/displayname"), json!({ "displayname": "Rob" })).await?;

    let public = stage.open(Method::GET, &format!("/v3{profile}"), None).await?.ok()?;
    assert_eq!(public, json!({ "displayname": "Rob", "avatar_url": "mxc://a/b" }));
    let member = async |room: &str| {
        stage.ann.get(&format!("/rooms/{room}/state/m.room.member/{}", bob.user_id)).await
    };
    eventually("it is in the room", async || Ok(member(&joined).await?["displayname"] == "Rob"))
        .await?;
    assert_eq!(member(&joined).await?["avatar_url"], "mxc://a/b");
    assert_eq!(member(&left).await?["membership"], "leave");
    Ok(())
}

#[tokio::test]
async fn only_its_user_can_delete_a_field_of_a_profile() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let profile = format!("/profile/{}", bob.user_id);
    let [name, avatar] = ["displayname", "avatar_url"].map(|field| format!("{profile}/{field}"));
    bob.put(&avatar, json!({ "avatar_url": "mxc://a/b" })).await?;
    bob.put(&name, json!({ "displayname": "Rob" })).await?;
    for (field, left) in [(avatar, json!({ "displayname": "Rob" })), (name, json!({}))] {
        assert_eq!(attempt(ann, Method::DELETE, &field, Value::Null).await?, "403 M_FORBIDDEN");
        bob.call(Method::DELETE, &field, None).await?;
        assert_eq!(ann.get(&profile).await?, left);
    }
    Ok(())
}

#[tokio::test]
async fn an_alias_leads_to_its_room_until_its_maker_or_a_moderator_deletes_it() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, stage.room().await?);
    let name = stage.server.homeserver.name();
    let path = |alias: &str| format!("/directory/room/%23{alias}:{name}");
    let target = json!({ "room_id": room });
    ann.put(&path("anns"), target.clone()).await?;
    bob.put(&path("bobs"), target.clone()).await?;
    assert_eq!(attempt(bob, Method::PUT, &path("anns"), target).await?, "409 M_UNKNOWN");
    assert_eq!(bob.get(&path("anns")).await?, json!({ "room_id": room, "servers": [name] }));

    assert_eq!(attempt(bob, Method::DELETE, &path("anns"), Value::Null).await?, "403 M_FORBIDDEN");
    ann.call(Method::DELETE, &path("bobs"), None).await?;
    let aliases = bob.get(&format!("/rooms/{room}/aliases")).await?;
    assert_eq!(aliases["aliases"], json!([format!("#anns:{name}")]));
    Ok(())
}

#[tokio::test]
async fn a_profile_has_further_fields_until_they_or_its_account_are_deleted() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let profile = format!("/profile/{}", ann.user_id);
    let set = async |device: &Device, name: &str, value: Value| {
        attempt(device, Method::PUT, &format!("{profile}/{name}"), json!({ name: value })).await
    };
    let desk = json!({ "floor": 3, "near": ["window"] });
    assert_eq!(set(ann, "m.tz", json!("Europe/Oslo")).await?, "200");
    assert_eq!(set(ann, "org.example.desk", desk.clone()).await?, "200");
    for (device, name, value, refusal) in [
        (bob, "m.tz", json!("UTC"), "403 M_FORBIDDEN"),
        (ann, "m.tz", json!(1), "400 M_BAD_JSON"),
        (ann, "Desk", json!(1), "400 M_INVALID_PARAM"),
        (ann, &"a".repeat(256), json!(1), "400 M_KEY_TOO_LARGE"),
        (ann, "org.example.desk", json!("a".repeat(62_000)), "400 M_PROFILE_TOO_LARGE"),
    ] {
        assert_eq!(set(device, name, value).await?, refusal, "{name}");
    }
    let whole = json!({ "displayname": "ann", "m.tz": "Europe/Oslo", "org.example.desk": desk });
    assert_eq!(bob.get(&profile).await?, whole);
    let zone = &format!("{profile}/m.tz");
    assert_eq!(bob.get(zone).await?, json!({ "m.tz": "Europe/Oslo" }));
    assert_eq!(attempt(ann, Method::DELETE, zone, Value::Null).await?, "200");
    assert_eq!(attempt(bob, Method::GET, zone, Value::Null).await?, "404 M_NOT_FOUND");

    ann.post("/account/deactivate", json!({ "auth": password_of("ann", Device::PASSWORD) }))
        .await?;
    assert_eq!(bob.get(&profile).await?, json!({}));
    Ok(())
}
