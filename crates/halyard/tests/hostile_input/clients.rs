//! Requests from clients.

use super::*;

#[tokio::test]
async fn a_push_rule_moves_after_any_other_rule_but_not_after_itself() -> Result<()> {
    let s = Stage::start().await?;
    let put = async |rest: &str| {
        let rule = json!({ "pattern": "word", "actions": [] });
        status(&s.alice, Method::PUT, &format!("/pushrules/global/content/{rest}"), rule).await
    };
    for rule in ["c", "b", "a"] {
        put(rule).await?;
    }
    s.alice.put("/pushrules/global/content/a/enabled", json!({ "enabled": false })).await?;

    for (change, order) in [("a?after=b", "bac"), ("a?after=c", "bca"), ("b?before=a", "cba")] {
        assert_eq!(put(change).await?, 200);
        let rules = s.alice.get("/pushrules/").await?["global"]["content"].take();
        let rules = rules.as_array().into_iter().flatten().filter(|rule| rule["default"] == false);
        assert_eq!(rules.filter_map(|rule| rule["rule_id"].as_str()).collect::<String>(), order);
    }
    assert_eq!((put("a?after=a").await?, put("new?after=new").await?), (404, 404));
    assert_eq!(s.alice.get("/pushrules/global/content/a/enabled").await?["enabled"], false);
    Ok(())
}

#[tokio::test]
async fn a_refusal_does_not_tell_an_outsider_who_is_in_the_room() -> Result<()> {
    let s = Stage::start().await?;
    let banned = "@banned:far.test";
    s.alice.moderate(&s.room, "ban", banned).await?;
    for action in ["kick", "unban"] {
        let mut answers = Vec::new();
        for user in [FAY, banned, "@absent:far.test"] {
            let body = json!({ "user_id": user });
            answers.push(s.eve.request(Method::POST, &s.path(action), Some(&body)).await?.body);
        }
        assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    }
    Ok(())
}

/// A request is a retry only if its whole path is the same.
#[tokio::test]
async fn one_transaction_id_redacts_two_different_events() -> Result<()> {
    let s = Stage::start().await?;
    for body in ["one", "two"] {
        let said = s.alice.say(&s.room, body).await?;
        let path = s.path(&format!("redact/{}/1", escape(&said)));
        assert_eq!(s.alice.put(&path, json!({})).await?, s.alice.put(&path, json!({})).await?);
        assert_eq!(s.shown(&said).await?["content"], json!({}));
    }
    Ok(())
}

/// Each thread is another receipt, which every member is sent in every initial sync.
#[tokio::test]
async fn a_receipt_names_only_a_thread_that_exists() -> Result<()> {
    let s = Stage::start().await?;
    let said = s.alice.say(&s.room, "hello").await?;
    let path = s.path(&format!("receipt/m.read/{}", escape(&said)));
    for (thread, expected) in [("main", 200), (&said, 200), ("$unknown", 400), ("", 400)] {
        let body = json!({ "thread_id": thread });
        assert_eq!(status(&s.alice, Method::POST, &path, body).await?, expected, "{thread}");
    }
    Ok(())
}

/// Clients show the canonical alias as the room's address.
#[tokio::test]
async fn a_room_cannot_advertise_another_rooms_alias() -> Result<()> {
    let s = Stage::start().await?;
    let [own, taken, unknown] =
        ["own", "taken", "unknown"].map(|name| format!("#{name}:{}", s.server.homeserver.name()));
    let initial = json!([{ "type": "m.room.canonical_alias", "content": { "alias": taken } }]);
    s.eve.create_room(json!({ "room_alias_name": "taken", "initial_state": initial })).await?;
    let borrowing = json!({ "initial_state": initial });
    assert_eq!(status(&s.alice, Method::POST, "/createRoom", borrowing).await?, 400);
    let directory = format!("/directory/room/{}", escape(&own));
    s.alice.put(&directory, json!({ "room_id": s.room })).await?;

    let path = s.path("state/m.room.canonical_alias");
    let set = async |content| status(&s.alice, Method::PUT, &path, content).await;
    assert_eq!(set(json!({ "alias": taken })).await?, 400);
    assert_eq!(set(json!({ "alias": own, "alt_aliases": [unknown] })).await?, 400);
    assert_eq!(set(json!({ "alias": "nonsense" })).await?, 400);
    assert_eq!(set(json!({ "alias": own })).await?, 200);

    // One that is listed already is not checked again.
    s.alice.call(Method::DELETE, &directory, None).await?;
    assert_eq!(set(json!({ "alias": "", "alt_aliases": [own] })).await?, 200);
    Ok(())
}

/// Everyone who encrypts for the device fetches its keys, with all their signatures.
#[tokio::test]
async fn repeated_uploads_cannot_grow_a_devices_keys_without_end() -> Result<()> {
    let s = Stage::start().await?;
    for (key, expected) in [("ed25519:one", 200), ("ed25519:two", 413)] {
        let keys = json!({
            "user_id": s.eve.user_id,
            "device_id": s.eve.device_id,
            "algorithms": [],
            "keys": {},
            "signatures": { &s.eve.user_id: { key: "x".repeat(40_000) } },
        });
        let upload = json!({ "device_keys": keys });
        assert_eq!(status(&s.eve, Method::POST, "/keys/upload", upload).await?, expected);
    }
    Ok(())
}

/// On a cluster, since one process passes ids on without decoding them.
#[tokio::test]
async fn a_login_name_too_long_for_a_user_id_is_simply_wrong() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let remotes = Remotes::default();
    let server = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology).start(&remotes).await?;
    let user = json!({ "type": "m.id.user", "user": "a".repeat(300) });
    let body = json!({ "type": "m.login.password", "identifier": user, "password": "any" });
    let login = server.homeserver.request(Method::POST, "/_matrix/client/v3/login", Some(&body));
    assert_eq!(login.await?.status, 403);
    Ok(())
}
