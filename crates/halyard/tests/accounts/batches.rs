//! One odd, huge or slow entry of a batch costs only itself, in either direction.

use halyard_sim::{Draft, escape};
use tokio::net::TcpListener;

use super::*;

const CARA: &str = "@cara:far.test";
const NO_ID: &str = "@carol:far test";

fn edu(kind: &str, content: Value) -> Value {
    json!({ "edu_type": kind, "content": content })
}

async fn mail(device: &Device) -> Result<Value> {
    Ok(sync(device, &Value::Null).await?["to_device"]["events"].take())
}

#[tokio::test]
async fn a_room_key_reaches_every_device_even_one_without_an_id() -> Result<()> {
    let s = Stage::new().await?;
    let key = json!({ "key": "k" });
    let remote = json!({ "": key, "PHONE": key });
    let messages =
        json!({ NO_ID: { "A": key }, CARA: remote, &s.bob.user_id: { "": key, "*": key } });
    s.ann.put("/sendToDevice/m.room.encrypted/1", json!({ "messages": messages })).await?;
    assert_eq!(mail(&s.bob).await?[0]["content"], key);
    eventually("both are sent", async || Ok(s.far.received_edus().len() == 2)).await?;
    let sent =
        s.far.received_edus().into_iter().map(|mut it| it["content"]["messages"][CARA].take());
    let sent = Vec::from_iter(sent);
    assert!(sent.contains(&json!({ "": key })) && sent.contains(&json!({ "PHONE": key })));

    let malformed = json!({ "messages": { NO_ID: {}, &s.bob.user_id: 5 } });
    let refused = attempt(&s.ann, Method::PUT, "/sendToDevice/m.room.encrypted/2", malformed);
    assert_eq!(refused.await?, "400 M_BAD_JSON");
    Ok(())
}

#[tokio::test]
async fn a_name_that_is_no_id_is_only_missing_for_a_client_and_for_a_server() -> Result<()> {
    let Stage { ann, bob, far, server, _remotes } = Stage::new().await?;
    let keys = upload_identity(&bob).await?;
    let one_time = json!({ format!("{OLM}:1"): "key", format!("{OLM}:2"): "key" });
    bob.post("/keys/upload", json!({ "one_time_keys": one_time })).await?;
    let query = json!({ "device_keys": { NO_ID: [], &bob.user_id: [] } });
    let mut claim = claim_on(&bob);
    claim["one_time_keys"][NO_ID] = json!({ "A": OLM });
    let of_server = async |path, body| far.request(Method::POST, path, Some(body)).await?.ok();
    for found in [
        ann.post("/keys/query", query.clone()).await?,
        of_server("/v1/user/keys/query", &query).await?,
    ] {
        assert_eq!(found["device_keys"], json!({ &bob.user_id: { &bob.device_id: keys } }));
    }
    for claimed in [
        ann.post("/keys/claim", claim.clone()).await?,
        of_server("/v1/user/keys/claim", &claim).await?,
    ] {
        assert!(claimed["one_time_keys"][&bob.user_id][&bob.device_id].is_object());
    }

    let signed = json!({ NO_ID: { "A": {} }, &bob.user_id: { "B": {} } });
    let failures = ann.post("/keys/signatures/upload", signed).await?["failures"].take();
    assert!(failures[NO_ID]["A"].is_object() && failures[&bob.user_id]["B"].is_object());

    let wanted = json!({ "server_keys": { "no name": {}, "far.test": { "no id": {} } } });
    let notary = server.homeserver.request(Method::POST, "/_matrix/key/v2/query", Some(&wanted));
    assert_eq!(column(&notary.await?.ok()?["server_keys"], "server_name"), ["far.test"]);
    Ok(())
}

#[tokio::test]
async fn an_odd_entry_of_another_servers_answer_is_left_out() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    let (keys, other) = (json!({ "keys": {} }), "@dan:far.test");
    let listed = json!({ CARA: { "A": keys, "B": 5 }, NO_ID: {}, other: [] });
    far.answer("/v1/user/keys/query", json!({ "device_keys": listed, "master_keys": null }));
    let found = ann.post("/keys/query", json!({ "device_keys": { CARA: [], other: [] } })).await?;
    assert_eq!(found["device_keys"], json!({ CARA: { "A": keys } }));

    let key = json!({ format!("{OLM}:1"): "key" });
    let claimed = json!({ CARA: { "A": key, "B": { "no id": "key" } }, other: 5 });
    far.answer("/v1/user/keys/claim", json!({ "one_time_keys": claimed }));
    let claim = json!({ "one_time_keys": { CARA: { "A": OLM, "B": OLM } } });
    let claimed = ann.post("/keys/claim", claim).await?;
    assert_eq!(claimed, json!({ "one_time_keys": { CARA: { "A": key } }, "failures": {} }));
    Ok(())
}

#[tokio::test]
async fn a_user_whose_keys_are_too_large_or_fail_hides_nobody_elses() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    let (huge, broken) = ("@huge:far.test", "@broken:far.test");
    far.put_behind(move |_, body| {
        let mut asked = serde_json::from_slice::<Value>(body).ok()?["device_keys"].take();
        if asked.get(broken).is_some() {
            return Some((500, json!({ "errcode": "M_UNKNOWN" }).to_string()));
        }
        let padding = if asked.get(huge).is_some() { " ".repeat(17 << 20) } else { String::new() };
        asked.as_object_mut()?.values_mut().for_each(|it| *it = json!({ "A": {} }));
        Some((200, json!({ "device_keys": asked }).to_string() + &padding))
    });
    for (odd, is_failure) in [(huge, false), (broken, true)] {
        let query = json!({ "device_keys": { CARA: [], odd: [] }, "timeout": 60_000 });
        let found = ann.post("/keys/query", query).await?;
        assert_eq!(found["device_keys"], json!({ CARA: { "A": {} } }));
        assert_eq!(found["failures"]["far.test"].is_object(), is_failure);
    }
    let alone = json!({ "device_keys": { huge: [] }, "timeout": 60_000 });
    assert!(ann.post("/keys/query", alone).await?["failures"]["far.test"].is_object());
    Ok(())
}

#[tokio::test]
async fn silent_servers_keep_no_other_from_being_asked() -> Result<()> {
    let silent = TcpListener::bind("127.0.0.1:0").await?;
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    let mut claims = json!({ CARA: { "A": OLM } });
    for nth in 0..300 {
        launch.flags.push(format!("--peer=a{nth}.test=http://{}", silent.local_addr()?));
        claims[format!("@gone:a{nth}.test")] = json!({ "A": OLM });
    }
    let s = Stage::launch(launch).await?;
    let keys = json!({ CARA: { "A": { format!("{OLM}:1"): "key" } } });
    s.far.answer("/v1/user/keys/claim", json!({ "one_time_keys": keys }));
    let claimed = s.ann.post("/keys/claim", json!({ "one_time_keys": claims })).await?;
    assert_eq!(claimed["one_time_keys"], keys);
    assert_eq!(claimed["failures"].as_object().map(|it| it.len()), Some(300));
    Ok(())
}

#[tokio::test]
async fn an_odd_entry_of_an_edu_costs_only_itself() -> Result<()> {
    let s = Stage::new().await?;
    let room = s.room().await?;
    let join = s.far.join(&room, CARA).await?;
    let before = sync(&s.ann, &Value::Null).await?;
    let messages =
        json!({ NO_ID: {}, &s.bob.user_id: 5, &s.ann.user_id: { "": {}, "*": { "a": 1 } } });
    let read = json!({ NO_ID: {}, "@dan:far.test": 5, CARA: { "data": {}, "event_ids": [join] } });
    let edus = vec![
        edu(
            "m.direct_to_device",
            json!({ "sender": CARA, "type": "t", "message_id": "1", "messages": messages }),
        ),
        edu(
            "m.receipt",
            json!({ "no room": {}, "!other:far.test": {}, &room: { "m.read": read } }),
        ),
        edu("m.device_list_update", json!({ "user_id": CARA, "device_id": 5, "stream_id": -1 })),
    ];
    s.far.transaction(Vec::new(), edus).await?;
    let news = sync(&s.ann, &before).await?;
    assert_eq!(news["to_device"]["events"][0]["content"], json!({ "a": 1 }));
    assert_eq!(news["device_lists"]["changed"], json!([CARA]));
    let receipts = &news["rooms"]["join"][&room]["ephemeral"]["events"][0]["content"];
    assert!(receipts[&join]["m.read"][CARA].is_object());
    Ok(())
}

#[tokio::test]
async fn an_id_outside_the_grammar_reaches_clients_only_in_events() -> Result<()> {
    let s = Stage::new().await?;
    let room = s.room().await?;
    s.far.join(&room, CARA).await?;
    for (user, is_named) in
        [("@rené b:far.test", false), ("@:far.test", false), ("@Rene!:far.test", true)]
    {
        let before = sync(&s.ann, &Value::Null).await?;
        let join = s.far.send(&room, Draft::join(user)).await?;
        let messages = json!({ &s.ann.user_id: { "*": {} } });
        let read = json!({ user: { "data": {}, "event_ids": [join] } });
        let edus = vec![
            edu(
                "m.direct_to_device",
                json!({ "sender": user, "type": "t", "message_id": "1", "messages": messages }),
            ),
            edu("m.receipt", json!({ &room: { "m.read": read } })),
            edu("m.typing", json!({ "room_id": room, "user_id": user, "typing": true })),
            edu("m.signing_key_update", json!({ "user_id": user })),
        ];
        s.far.transaction(Vec::new(), edus).await?;
        s.far.answer("/v1/user/keys/query", json!({ "device_keys": { user: {}, CARA: {} } }));
        let news = sync(&s.ann, &before).await?;
        let (entry, search) = (&news["rooms"]["join"][&room], json!({ "search_term": "far.test" }));
        assert_eq!(entry["timeline"]["events"][0]["sender"], user);
        for outside in [
            news["to_device"].clone(),
            news["device_lists"].clone(),
            entry["ephemeral"].clone(),
            entry["summary"].clone(),
            s.ann.get(&format!("/rooms/{}/joined_members", escape(&room))).await?,
            s.ann.post("/user_directory/search", search).await?,
            s.ann.post("/keys/query", json!({ "device_keys": { user: [], CARA: [] } })).await?,
        ] {
            assert_eq!(outside.to_string().contains(user), is_named, "{user} in {outside}");
        }
    }
    Ok(())
}
