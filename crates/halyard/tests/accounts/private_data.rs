use futures::future::try_join_all;

use super::*;

#[tokio::test]
async fn account_data_reaches_its_owners_next_sync_and_nobody_else() -> Result<()> {
    let Stage { ann, bob, server: _server, .. } = Stage::new().await?;
    let path = |kind: &str| format!("/user/{}/account_data/{kind}", ann.user_id);
    let before = sync(&ann, &Value::Null).await?;
    ann.put(&path("org.test"), json!({ "n": 1.5 })).await?;

    let expected = json!([{ "type": "org.test", "content": { "n": 1.5 } }]);
    assert_eq!(sync(&ann, &before).await?["account_data"]["events"], expected);
    assert_eq!(
        attempt(&bob, Method::GET, &path("org.test"), Value::Null).await?,
        "403 M_FORBIDDEN"
    );
    assert_eq!(attempt(&ann, Method::PUT, &path("org.test"), json!([])).await?, "400 M_BAD_JSON");
    assert_eq!(
        attempt(&ann, Method::PUT, &path("m.push_rules"), json!({})).await?,
        "405 M_BAD_JSON"
    );
    Ok(())
}

#[tokio::test]
async fn tags_that_are_set_at_the_same_time_are_all_kept() -> Result<()> {
    let stage = Stage::new().await?;
    let tags = format!("/user/{}/rooms/{}/tags", stage.ann.user_id, stage.room().await?);
    let paths: Vec<_> = (0..20).map(|number| format!("{tags}/u.{number}")).collect();
    try_join_all(paths.iter().map(|path| stage.ann.put(path, json!({ "order": 0.5 })))).await?;
    stage.ann.call(Method::DELETE, &paths[0], None).await?;

    let kept = stage.ann.get(&tags).await?;
    assert_eq!(kept["tags"].as_object().map(|tags| tags.len()), Some(19));
    assert_eq!(kept["tags"]["u.7"], json!({ "order": 0.5 }));
    Ok(())
}

#[tokio::test]
async fn edited_push_rules_sit_among_the_defaults_and_reach_sync() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let (rule, master) =
        ("/pushrules/global/content/cake", "/pushrules/global/override/.m.rule.master");
    let before = sync(&ann, &Value::Null).await?;
    ann.put(rule, json!({ "pattern": "cake*", "actions": ["notify"] })).await?;
    ann.put(&format!("{rule}/actions"), json!({ "actions": [] })).await?;
    ann.put(&format!("{master}/enabled"), json!({ "enabled": true })).await?;

    let rules = ann.get("/pushrules/").await?;
    assert_eq!(rules["global"]["content"][0]["actions"], json!([]));
    assert_eq!(ann.get(master).await?["enabled"], true);
    assert_eq!(sync(&ann, &before).await?["account_data"]["events"][0]["content"], rules);
    assert_eq!(attempt(&ann, Method::DELETE, master, Value::Null).await?, "400 M_INVALID_PARAM");
    ann.call(Method::DELETE, rule, None).await?;
    assert_eq!(attempt(&ann, Method::GET, rule, Value::Null).await?, "404 M_NOT_FOUND");
    Ok(())
}

#[tokio::test]
async fn a_stored_filter_reads_back_as_it_was_given() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let path = format!("/user/{}/filter", ann.user_id);
    let timeline = json!({ "limit": 3, "types": [] });
    let filter =
        json!({ "room": { "timeline": timeline, "state": { "lazy_load_members": true } } });
    let stored = ann.post(&path, filter.clone()).await?;
    let id = stored["filter_id"].as_str().unwrap_or_default();
    assert_eq!(ann.get(&format!("{path}/{id}")).await?, filter);
    Ok(())
}

#[tokio::test]
async fn room_keys_are_backed_up_to_the_newest_version_only() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let description = json!({ "algorithm": "org.test", "auth_data": { "public_key": "k" } });
    let make = async || {
        let made = ann.post("/room_keys/version", description.clone()).await?;
        anyhow::Ok(made["version"].as_str().expect("a version").to_owned())
    };
    let (old, new) = (make().await?, make().await?);
    let key = json!({
        "first_message_index": 0, "forwarded_count": 0, "is_verified": true, "session_data": {},
    });
    let path = |version: &str| format!("/room_keys/keys/!room/session?version={version}");
    let refused = ann.request(Method::PUT, &path(&old), Some(&key)).await?;
    assert_eq!(outcome(&refused), "403 M_WRONG_ROOM_KEYS_VERSION");
    assert_eq!(refused.body["current_version"], new);

    ann.put(&path(&new), key.clone()).await?;
    let all = json!({ "rooms": { "!room": { "sessions": { "session": key } } } });
    assert_eq!(ann.get(&format!("/room_keys/keys?version={new}")).await?, all);
    let newest = ann.get("/room_keys/version").await?;
    assert_eq!((&newest["count"], &newest["auth_data"]), (&json!(1), &description["auth_data"]));
    assert_eq!(
        ann.call(Method::DELETE, &format!("/room_keys/keys/!room?version={new}"), None).await?["count"],
        0
    );
    assert_eq!(attempt(&ann, Method::GET, &path(&new), Value::Null).await?, "404 M_NOT_FOUND");
    Ok(())
}
