//! What a sync's filter and limit ask for, on a real store.

use anyhow::Result;
use halyard_sim::{Device, Method, escape};
use serde_json::{Value, json};

use crate::Stage;
use crate::threads::ageless;

async fn synced(device: &Device, room: &str, filter: Value) -> Result<Value> {
    let filter = escape(&json!({ "room": filter }).to_string());
    Ok(device.get(&format!("/sync?filter={filter}")).await?["rooms"]["join"][room].take())
}

#[tokio::test]
async fn a_limited_timeline_has_the_bundles_that_history_has() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let room = &ann.create_room(json!({})).await?;
    ann.say(room, "earlier").await?;
    let root = ann.say(room, "root").await?;
    let relate = async |kind, rel_type, parent: &str| {
        let relation = json!({ "rel_type": rel_type, "event_id": parent });
        ann.send(room, kind, json!({ "m.relates_to": relation, "m.new_content": {} })).await
    };
    let reply = relate("org.test.reply", "m.thread", &root).await?;
    let edit = relate("org.test.reply", "m.replace", &reply).await?;
    let read = ann.get(&format!("/rooms/{}/event/{}", escape(room), escape(&root))).await?;
    let bundle = &read["unsigned"]["m.relations"];
    let latest = &bundle["m.thread"]["latest_event"];
    assert_eq!(latest["unsigned"]["m.relations"]["m.replace"]["event_id"], edit);

    for (timeline, wanted) in [
        (json!({ "limit": 3 }), bundle),
        (json!({ "limit": 1, "types": ["m.room.message"] }), bundle),
        (json!({ "limit": 100 }), &Value::Null),
    ] {
        let joined = synced(&ann, room, json!({ "timeline": timeline })).await?;
        let mut events = joined["timeline"]["events"].as_array().into_iter().flatten();
        let root = events.find(|event| event["event_id"] == root).expect("the root is there");
        let [synced, wanted] = [&root["unsigned"]["m.relations"], wanted].map(Value::clone);
        assert_eq!(ageless(synced), ageless(wanted), "with {timeline}");
        assert!(root["unsigned"]["transaction_id"].is_string());
    }
    Ok(())
}

#[tokio::test]
async fn contains_url_also_sifts_account_data_and_ephemeral_events() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let id = &ann.create_room(json!({})).await?;
    let (room, user) = (escape(id), escape(&ann.user_id));
    for (kind, content) in [("with", json!({ "url": "mxc://a/b" })), ("without", json!({ "a": 1 }))]
    {
        ann.put(&format!("/user/{user}/rooms/{room}/account_data/{kind}"), content).await?;
    }
    ann.put(&format!("/rooms/{room}/typing/{user}"), json!({ "typing": true, "timeout": 120_000 }))
        .await?;
    for (wanted, kind) in [(true, "with"), (false, "without")] {
        let part = json!({ "contains_url": wanted });
        let joined = synced(&ann, id, json!({ "account_data": part, "ephemeral": part })).await?;
        let data = joined["account_data"]["events"].as_array().into_iter().flatten();
        assert_eq!(Vec::from_iter(data.map(|event| &event["type"])), [kind]);
        assert_eq!(joined["ephemeral"].is_null(), wanted);
    }
    Ok(())
}

#[tokio::test]
async fn only_a_large_filter_is_unknown_to_a_server_that_has_not_stored_it() -> Result<()> {
    let (first, second) = tokio::try_join!(Stage::new(), Stage::new())?;
    for (count, elsewhere) in [(3, 200), (300, 200), (560, 400)] {
        let types = Vec::from_iter((0..count).map(|n: u64| format!("org.test.{}", n.pow(7))));
        let filter = json!({ "room": { "timeline": { "not_types": types } } });
        let path = format!("/user/{}/filter", escape(&first.ann.user_id));
        let stored = first.ann.post(&path, filter.clone()).await?;
        let id = stored["filter_id"].as_str().unwrap_or_default();
        assert_eq!(first.ann.get(&format!("{path}/{id}")).await?, filter);
        for (ann, status) in [(&first.ann, 200), (&second.ann, elsewhere)] {
            assert_eq!(
                ann.request(Method::GET, &format!("/sync?filter={id}"), None).await?.status,
                status
            );
        }
    }
    Ok(())
}
