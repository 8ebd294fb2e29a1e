//! Small things that stock clients rely on.

use super::*;

#[tokio::test]
async fn empty_fields_that_clients_read_are_spelt_out() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, .. } = &stage;
    let claimed = ann.post("/keys/claim", claim_on(bob)).await?;
    assert_eq!(claimed, json!({ "one_time_keys": {}, "failures": {} }));
    let found = ann.post("/keys/query", json!({ "device_keys": {} })).await?;
    for field in ["failures", "device_keys", "master_keys", "self_signing_keys"] {
        assert_eq!(found[field], json!({}), "{field}");
    }
    let room = stage.room().await?;
    let last = ann.say(&room, "last").await?;
    let context = ann.get(&format!("/rooms/{room}/context/{last}")).await?;
    assert_eq!(context["events_after"], json!([]));
    assert_eq!(context["event"]["content"]["body"], "last");
    Ok(())
}

#[tokio::test]
async fn previews_are_refused() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, .. } = &stage;
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    let preview = format!("/rooms/{room}/initialSync?limit=20");
    assert_eq!(attempt(bob, Method::GET, &preview, Value::Null).await?, "403 M_FORBIDDEN");
    Ok(())
}

#[tokio::test]
async fn a_timeout_may_be_left_out_and_a_token_left_empty() -> Result<()> {
    let stage = Stage::new().await?;
    let (Stage { ann, bob, .. }, room) = (&stage, stage.room().await?);
    let before = sync(bob, &Value::Null).await?;
    ann.put(&format!("/rooms/{room}/typing/{}", ann.user_id), json!({ "typing": true })).await?;
    let after = sync(bob, &before).await?;
    let typing = &after["rooms"]["join"][&room]["ephemeral"]["events"][0];
    assert_eq!(typing["content"]["user_ids"], json!([ann.user_id]));

    let last = ann.say(&room, "last").await?;
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&from=&to=")).await?;
    assert_eq!(page["chunk"][0]["event_id"], last);
    assert_ne!(page["start"], "");
    Ok(())
}
