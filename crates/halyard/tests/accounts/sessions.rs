use super::*;

async fn whoami(device: &Device) -> Result<String> {
    attempt(device, Method::GET, "/account/whoami", Value::Null).await
}

async fn log_in(stage: &Stage, user: &str, password: &str) -> Result<String> {
    Ok(outcome(&stage.open(Method::POST, "/r0/login", Some(password_of(user, password))).await?))
}

#[tokio::test]
async fn registration_checks_the_name_before_it_asks_for_the_dummy_stage() -> Result<()> {
    let stage = Stage::new().await?;
    let register = async |body| stage.open(Method::POST, "/v3/register", Some(body)).await;
    assert_eq!(outcome(&register(json!({ "username": "ANN" })).await?), "400 M_USER_IN_USE");
    assert_eq!(outcome(&register(json!({ "username": "a b" })).await?), "400 M_INVALID_USERNAME");

    let challenge = register(json!({ "username": "cara" })).await?;
    assert_eq!(challenge.status, 401);
    assert_eq!(challenge.body["flows"], json!([{ "stages": ["m.login.dummy"] }]));
    let auth = json!({ "type": "m.login.dummy", "session": challenge.body["session"] });
    let made = register(json!({ "username": "cara", "auth": auth, "inhibit_login": true })).await?;
    assert_eq!(made.ok()?.get("access_token"), None);

    let taken = stage.open(Method::GET, "/v3/register/available?username=cara", None).await?;
    assert_eq!(outcome(&taken), "400 M_USER_IN_USE");
    assert_eq!(log_in(&stage, "cara", "").await?, "403 M_FORBIDDEN", "she has no password");
    Ok(())
}

#[tokio::test]
async fn a_login_needs_the_right_password_and_lasts_until_logout() -> Result<()> {
    let stage = Stage::new().await?;
    assert_eq!(log_in(&stage, "Ann", Device::PASSWORD).await?, "200");
    for (user, password) in [("ann", "wrong"), ("nobody", "x"), ("@ann:far.test", Device::PASSWORD)]
    {
        assert_eq!(log_in(&stage, user, password).await?, "403 M_FORBIDDEN");
    }

    let second = stage.server.homeserver.login("ann").await?;
    let third = stage.server.homeserver.login("ann").await?;
    stage.ann.post("/logout", json!({})).await?;
    assert_eq!(whoami(&stage.ann).await?, "401 M_UNKNOWN_TOKEN");
    assert_eq!(whoami(&third).await?, "200");
    second.post("/logout/all", json!({})).await?;
    assert_eq!(whoami(&third).await?, "401 M_UNKNOWN_TOKEN");
    Ok(())
}

#[tokio::test]
async fn deleting_a_device_takes_its_owners_password() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, old) = (&stage.ann, stage.server.homeserver.login("ann").await?);
    let path = &format!("/devices/{}", old.device_id);
    ann.put(path, json!({ "display_name": "Old phone" })).await?;
    assert_eq!(ann.get(path).await?["display_name"], "Old phone");
    assert_eq!(attempt(&stage.bob, Method::GET, path, Value::Null).await?, "404 M_NOT_FOUND");

    let delete =
        async |auth: Value| attempt(ann, Method::DELETE, path, json!({ "auth": auth })).await;
    assert_eq!(attempt(ann, Method::DELETE, path, Value::Null).await?, "401");
    assert_eq!(delete(password_of("ann", "wrong")).await?, "401 M_FORBIDDEN");
    assert_eq!(delete(password_of("bob", Device::PASSWORD)).await?, "403 M_FORBIDDEN");
    assert_eq!(whoami(&old).await?, "200");
    assert_eq!(delete(password_of("ann", Device::PASSWORD)).await?, "200");
    assert_eq!(whoami(&old).await?, "401 M_UNKNOWN_TOKEN");
    assert_eq!(ann.get("/devices").await?["devices"].as_array().map(Vec::len), Some(1));
    Ok(())
}

/// As matrix-nio does.
#[tokio::test]
async fn a_client_may_require_every_field_of_a_device_and_name_its_user_the_old_way() -> Result<()>
{
    let stage = Stage::new().await?;
    let (ann, old) = (&stage.ann, stage.server.homeserver.login("ann").await?);
    let listed = &ann.get("/devices").await?["devices"][1];
    assert!(listed["display_name"].is_string() && listed["last_seen_ip"].is_string(), "{listed}");

    let delete = async |auth: Value| {
        let body = json!({ "devices": [old.device_id], "auth": auth });
        attempt(ann, Method::POST, "/delete_devices", body).await
    };
    let auth =
        |user, password| json!({ "type": "m.login.password", "user": user, "password": password });
    assert_eq!(delete(json!({})).await?, "401");
    assert_eq!(delete(auth("ann", "wrong")).await?, "401 M_FORBIDDEN");
    assert_eq!(delete(auth("bob", Device::PASSWORD)).await?, "403 M_FORBIDDEN");
    assert_eq!(whoami(&old).await?, "200");
    assert_eq!(delete(auth("ann", Device::PASSWORD)).await?, "200");
    assert_eq!(whoami(&old).await?, "401 M_UNKNOWN_TOKEN");
    Ok(())
}

#[tokio::test]
async fn a_new_password_logs_out_the_other_devices() -> Result<()> {
    let stage = Stage::new().await?;
    let other = stage.server.homeserver.login("ann").await?;
    let change = json!({ "new_password": "new", "auth": password_of("ann", Device::PASSWORD) });
    stage.ann.post("/account/password", change).await?;

    assert_eq!(whoami(&stage.ann).await?, "200");
    assert_eq!(whoami(&other).await?, "401 M_UNKNOWN_TOKEN");
    assert_eq!(log_in(&stage, "ann", Device::PASSWORD).await?, "403 M_FORBIDDEN");
    assert_eq!(log_in(&stage, "ann", "new").await?, "200");
    Ok(())
}

#[tokio::test]
async fn a_deactivated_account_leaves_its_rooms_and_cannot_log_in() -> Result<()> {
    let stage = Stage::new().await?;
    let room = stage.room().await?;
    let auth = password_of("bob", Device::PASSWORD);
    stage.bob.post("/account/deactivate", json!({ "auth": auth })).await?;

    assert_eq!(log_in(&stage, "bob", Device::PASSWORD).await?, "403 M_USER_DEACTIVATED");
    let path = format!("/rooms/{room}/state/m.room.member/{}", stage.bob.user_id);
    eventually("Bob has left", async || Ok(stage.ann.get(&path).await?["membership"] == "leave"))
        .await
}

#[tokio::test]
async fn transaction_ids_outlast_a_new_login_but_not_their_device() -> Result<()> {
    let stage = Stage::new().await?;
    let (room, mut bot) = (stage.room().await?, stage.ann.clone());
    let mut login = password_of("ann", Device::PASSWORD);
    login["device_id"] = "BOT".into();
    let mut events = Vec::new();
    for logs_out in [false, true, false] {
        let session = stage.open(Method::POST, "/v3/login", Some(login.clone())).await?.ok()?;
        bot.access_token = session["access_token"].as_str().unwrap().into();
        events.push(bot.put(&format!("/rooms/{room}/send/m.room.message/1"), json!({})).await?);
        let note = json!({ "messages": { &stage.bob.user_id: { "*": {} } } });
        bot.put("/sendToDevice/org.example.note/1", note).await?;
        if logs_out {
            bot.post("/logout", json!({})).await?;
        }
    }
    assert!(events[0] == events[1] && events[1] != events[2], "{events:?}");
    let notes = sync(&stage.bob, &Value::Null).await?["to_device"]["events"].take();
    assert_eq!(column(&notes, "type").len(), 2);
    Ok(())
}

#[tokio::test]
async fn a_device_is_not_shown_the_transaction_ids_of_a_deleted_one_of_its_name() -> Result<()> {
    let stage = Stage::new().await?;
    let (room, mut bot) = (stage.room().await?, stage.ann.clone());
    let mut login = password_of("ann", Device::PASSWORD);
    login["device_id"] = bot.device_id.as_str().into();
    for id in ["first", "second", "third"] {
        let path = format!("/rooms/{room}/send/m.room.message/{id}");
        let event = bot.put(&path, json!({})).await?["event_id"].take();
        let event = event.as_str().unwrap();
        let sliding = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
        let subscription = json!({ "room_subscriptions": { &room: { "timeline_limit": 9 } } });
        for answer in [
            sync(&bot, &Value::Null).await?,
            bot.post(sliding, subscription).await?,
            bot.get(&format!("/rooms/{room}/messages?dir=b")).await?,
            bot.get(&format!("/rooms/{room}/context/{event}")).await?,
        ] {
            let text = answer.to_string();
            let shown = text.split(r#""transaction_id":""#).skip(1);
            assert_eq!(Vec::from_iter(shown.filter_map(|rest| rest.split('"').next())), [id]);
        }
        bot.post("/logout", json!({})).await?;
        let session = stage.open(Method::POST, "/v3/login", Some(login.clone())).await?.ok()?;
        bot.access_token = session["access_token"].as_str().unwrap().into();
    }
    Ok(())
}

#[tokio::test]
async fn a_device_is_seen_when_it_polls_speaks_or_asks() -> Result<()> {
    let stage = Stage::new().await?;
    let room = stage.room().await?;
    let earlier = sync(&stage.ann, &Value::Null).await?;
    for way in ["polls", "speaks", "asks"] {
        let phone = stage.server.homeserver.login("ann").await?;
        let path = format!("/devices/{}", phone.device_id);
        let seen = async || anyhow::Ok(stage.ann.get(&path).await?["last_seen_ts"].as_u64());
        let logged_in = seen().await?;
        eventually("the clock moves", async || Ok(Some(halyard_model::now_ms()) > logged_in))
            .await?;
        assert_eq!(seen().await?, logged_in);
        match way {
            "polls" => drop(sync(&phone, &earlier).await?),
            "speaks" => drop(phone.say(&room, "here").await?),
            _ => drop(phone.get("/account/whoami").await?),
        }
        assert!(seen().await? > logged_in, "it {way} unseen");
    }
    Ok(())
}
