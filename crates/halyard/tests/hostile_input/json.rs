//! JSON that is valid, and that a parser may still trip over.

use super::*;

/// `serde_json` fails on an object that starts with this key.
const RESERVED: &str = "$serde_json::private::RawValue";

fn nested(levels: usize) -> Value {
    (0..levels).fold(json!({}), |inner, _| json!({ "in": inner }))
}

/// In this order the keys parse, and once they are sorted they do not.
#[tokio::test]
async fn a_client_may_not_store_the_parsers_reserved_key() -> Result<()> {
    let s = Stage::start().await?;
    let url = format!("{}/_matrix/client/v3/room_keys/version", s.server.homeserver.urls()[0]);
    let backup = format!(r#"{{"algorithm":"any","auth_data":{{"x":{{"a":1,"{RESERVED}":"1"}}}}}}"#);
    let client = reqwest::Client::builder().no_proxy().build()?;
    let stored = client.post(url).bearer_auth(&s.alice.access_token).body(backup).send().await?;

    assert_eq!(s.alice.request(Method::GET, "/room_keys/version", None).await?.status, 404);
    assert_eq!(stored.status(), 400);
    s.alice.say(&s.room, RESERVED).await.map(drop)
}

#[tokio::test]
async fn a_fetched_event_with_the_reserved_key_is_kept_redacted() -> Result<()> {
    let s = Stage::start().await?;
    let parent = s.withheld(Draft::message(FAY, "parent"), &s.base).await?;
    let child = s.withheld(Draft::message(FAY, "child"), &parent).await?;
    let mut altered = s.pdu(&parent).await?;
    altered["content"]["x"] = json!({ RESERVED: "1" });
    s.far.answer(&format!("/v1/get_missing_events/{}", s.room), json!({ "events": [altered] }));

    s.far.deliver(&s.room, &[&child]).await?;
    assert_eq!(s.shown(&parent).await?["content"], json!({}));
    Ok(())
}

/// Its server would repeat the transaction for ever, and send nothing after it.
#[tokio::test]
async fn an_event_too_deep_to_parse_costs_its_transaction_nothing() -> Result<()> {
    let s = Stage::start().await?;
    let sound = s.withheld(Draft::message(FAY, "sound"), &s.base).await?;
    let mut deep = s.pdu(&s.withheld(Draft::message(FAY, "deep"), &s.base).await?).await?;
    deep["content"] = nested(130);
    s.far.transaction(vec![deep, s.pdu(&sound).await?], Vec::new()).await?;
    s.shown(&sound).await.map(drop)
}

/// A device that cannot parse its sync never acknowledges the message, so it would stay for good.
#[tokio::test]
async fn a_to_device_message_too_deep_for_clients_is_dropped() -> Result<()> {
    let s = Stage::start().await?;
    let edus = [("deep", nested(110)), ("sound", json!({}))].map(|(kind, content)| {
        let messages = json!({ &s.alice.user_id: { "*": content } });
        let content =
            json!({ "sender": FAY, "type": kind, "message_id": kind, "messages": messages });
        json!({ "edu_type": "m.direct_to_device", "content": content })
    });
    s.far.transaction(Vec::new(), edus.into()).await?;
    let inbox = s.alice.get("/sync").await?["to_device"]["events"].take();
    assert_eq!(inbox, json!([{ "type": "sound", "sender": FAY, "content": {} }]));
    Ok(())
}

#[tokio::test]
async fn a_to_device_message_that_is_too_large_costs_no_other_recipient_theirs() -> Result<()> {
    let s = Stage::start().await?;
    let large = json!({ "*": { "text": "x".repeat(70_000) } });
    let messages = json!({ &s.eve.user_id: large, &s.alice.user_id: { "*": {} } });
    let content = json!({ "sender": FAY, "type": "a", "message_id": "1", "messages": messages });
    let edu = json!({ "edu_type": "m.direct_to_device", "content": content });
    s.far.transaction(Vec::new(), vec![edu]).await?;
    let inbox = s.alice.get("/sync").await?["to_device"]["events"].take();
    assert_eq!(inbox, json!([{ "type": "a", "sender": FAY, "content": {} }]));
    assert!(s.eve.get("/sync").await?["to_device"]["events"][0].is_null());
    Ok(())
}

/// Redaction keeps a join rule's `allow`, however deep.
#[tokio::test]
async fn an_event_that_is_too_deep_even_when_redacted_is_not_shown() -> Result<()> {
    let s = Stage::start().await?;
    let room = s.far.create_room(FAY, "12", "invite")?;
    let rule = json!({ "join_rule": "invite", "allow": nested(110) });
    s.far.build(&room, Draft::state(FAY, "m.room.join_rules", "", rule)).await?;
    s.far.invite(&room, FAY, &s.eve.user_id).await?;
    let invite = s.eve.get("/sync").await?["rooms"]["invite"][&room].to_string();
    assert!(invite.contains("m.room.create") && !invite.contains("allow"));
    Ok(())
}

/// A tag comes in the path, and is stored as a key.
#[tokio::test]
async fn a_tag_may_not_be_the_reserved_key() -> Result<()> {
    let s = Stage::start().await?;
    let own = format!("/user/{}{}", s.alice.user_id, s.path(""));
    let tag = format!("{own}tags/{}", escape(RESERVED));
    let tagged = status(&s.alice, Method::PUT, &tag, json!({})).await?;
    let stored = s.alice.request(Method::GET, &format!("{own}account_data/m.tag"), None).await?;
    assert_eq!((tagged, stored.status), (400, 404));
    Ok(())
}
