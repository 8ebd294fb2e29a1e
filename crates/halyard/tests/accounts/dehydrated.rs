//! Dehydrated devices.

use anyhow::Result;
use halyard_sim::{Device, Method};
use serde_json::{Value, json};

use crate::{OLM, Stage, attempt, column};

const PATH: &str = "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device";

fn dehydrated(owner: &Device, id: &str) -> Value {
    json!({
        "device_id": id,
        "device_data": { "algorithm": "org.matrix.msc3814.v1.olm", "device_pickle": id },
        "device_keys": { "user_id": owner.user_id, "device_id": id, "keys": {}, "dehydrated": true },
        "one_time_keys": { format!("{OLM}:a"): "once" },
        "fallback_keys": { format!("{OLM}:b"): "always" },
    })
}

async fn with_keys(asker: &Device, owner: &Device) -> Result<Vec<String>> {
    let found = asker.post("/keys/query", json!({ "device_keys": { &owner.user_id: [] } })).await?;
    Ok(found["device_keys"][&owner.user_id]
        .as_object()
        .into_iter()
        .flatten()
        .map(|it| it.0.clone())
        .collect())
}

#[tokio::test]
async fn a_dehydrated_device_collects_messages_for_the_next_login() -> Result<()> {
    let Stage { server, ann, bob, .. } = &Stage::new().await?;
    assert_eq!(attempt(ann, Method::GET, PATH, Value::Null).await?, "404 M_NOT_FOUND");
    ann.put(PATH, dehydrated(ann, "a/b+c")).await?;
    ann.post("/logout", json!({})).await?;
    assert_eq!(with_keys(bob, ann).await?, ["a/b+c"]);
    for key in ["once", "always", "always"] {
        let claim = json!({ "one_time_keys": { &ann.user_id: { "a/b+c": OLM } } });
        assert!(bob.post("/keys/claim", claim).await?.to_string().contains(key));
    }
    for nth in 0..130 {
        let messages = json!({ "messages": { &ann.user_id: { "a/b+c": { "nth": nth } } } });
        bob.put(&format!("/sendToDevice/m.room.encrypted/{nth}"), messages).await?;
    }

    let ann = &server.homeserver.login("ann").await?;
    // A retry loses nothing, and nor does reading.
    ann.put(PATH, dehydrated(ann, "a/b+c")).await?;
    assert_eq!(ann.get(PATH).await?["device_data"]["device_pickle"], "a/b+c");
    let events = format!("{PATH}/a%2Fb%2Bc/events");
    for method in [Method::GET, Method::POST] {
        let (mut got, mut token) = (Vec::new(), String::new());
        loop {
            let body = (method == Method::POST).then(|| json!({ "next_batch": token }));
            let page =
                ann.call(method.clone(), &format!("{events}?from={token}"), body.as_ref()).await?;
            let Some(events) = page["events"].as_array().filter(|it| !it.is_empty()) else {
                assert_eq!(page["next_batch"].is_null(), method == Method::GET);
                break;
            };
            got.extend(events.iter().filter_map(|event| event["content"]["nth"].as_u64()));
            token = page["next_batch"].as_str().unwrap_or_default().into();
        }
        assert_eq!(got, Vec::from_iter(0..130));
    }
    assert_eq!(attempt(bob, Method::GET, &events, Value::Null).await?, "403 M_FORBIDDEN");
    let own = format!("{PATH}/{}/events", ann.device_id);
    assert_eq!(attempt(ann, Method::GET, &own, Value::Null).await?, "403 M_FORBIDDEN");
    Ok(())
}

#[tokio::test]
async fn a_retry_brings_back_no_device_that_has_ended_since() -> Result<()> {
    let Stage { ann, bob, .. } = &Stage::new().await?;
    for id in ["first", "second", "first"] {
        ann.put(PATH, dehydrated(ann, id)).await?;
    }
    assert_eq!(with_keys(bob, ann).await?, ["second"]);
    ann.call(Method::DELETE, PATH, None).await?;
    ann.put(PATH, dehydrated(ann, "second")).await?;
    assert_eq!(with_keys(bob, ann).await?, [""; 0]);
    let mut anew = dehydrated(ann, "first");
    anew["device_data"]["device_pickle"] = "other keys".into();
    ann.put(PATH, anew).await?;
    assert_eq!(with_keys(bob, ann).await?, ["first"]);
    Ok(())
}

#[tokio::test]
async fn there_is_one_at_most_and_a_refused_one_replaces_nothing() -> Result<()> {
    let Stage { server, ann, bob, .. } = &Stage::new().await?;
    for id in ["first", "second"] {
        ann.put(PATH, dehydrated(ann, id)).await?;
    }
    let mut large = dehydrated(ann, "large");
    large["device_data"]["device_pickle"] = "a".repeat(300_000).into();
    for (body, refusal) in [
        (dehydrated(ann, &ann.device_id), "400 M_INVALID_PARAM"),
        (dehydrated(bob, "not hers"), "400 M_INVALID_PARAM"),
        (json!({ "device_id": "bare" }), "400 M_BAD_JSON"),
        (large, "413 M_TOO_LARGE"),
    ] {
        assert_eq!(attempt(ann, Method::PUT, PATH, body).await?, refusal);
    }
    assert_eq!(with_keys(bob, ann).await?, ["second"]);
    assert!(column(&ann.get("/devices").await?["devices"], "device_id").contains(&"second"));

    assert_eq!(ann.call(Method::DELETE, PATH, None).await?["device_id"], "second");
    assert_eq!(attempt(ann, Method::DELETE, PATH, Value::Null).await?, "404 M_NOT_FOUND");
    ann.put(PATH, dehydrated(ann, "third")).await?;
    ann.post("/logout/all", json!({})).await?;
    let ann = &server.homeserver.login("ann").await?;
    assert_eq!(attempt(ann, Method::GET, PATH, Value::Null).await?, "404 M_NOT_FOUND");
    assert_eq!(with_keys(bob, ann).await?, [""; 0]);
    Ok(())
}
