//! `/notifications`.

use anyhow::Result;
use halyard_sim::{Device, Method};
use serde_json::{Value, json};

use crate::{Stage, attempt};

/// Through all pages.
async fn listed(device: &Device, query: &str) -> Result<Vec<Value>> {
    let (mut all, mut from) = (Vec::new(), String::new());
    loop {
        let page = device.get(&format!("/notifications?{query}&from={from}")).await?;
        all.extend(page["notifications"].as_array().into_iter().flatten().cloned());
        let Some(next) = page["next_token"].as_str() else { return Ok(all) };
        from = next.to_owned();
    }
}

async fn bodies(device: &Device, query: &str) -> Result<Vec<String>> {
    let body = |it: &Value| it["event"]["content"]["body"].as_str().unwrap_or("?").to_owned();
    Ok(listed(device, query).await?.iter().map(body).collect())
}

async fn mention(from: &Device, room: &str, whom: &Device, body: &str) -> Result<String> {
    let mentions = json!({ "user_ids": [whom.user_id] });
    let content = json!({ "msgtype": "m.text", "body": body, "m.mentions": mentions });
    from.send(room, "m.room.message", content).await
}

#[tokio::test]
async fn the_notifications_of_all_rooms_come_newest_first_in_pages() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let rooms = [stage.room().await?, stage.room().await?, stage.room().await?];
    let (mut all, mut highlights) = (Vec::new(), Vec::new());
    for nth in 0..120 {
        let (room, body) = (&rooms[[0, 0, 1, 0, 2][nth % 5]], nth.to_string());
        match nth {
            _ if nth % 7 == 0 => _ = bob.say(room, "his own").await?,
            _ if nth % 11 == 0 => _ = ann.send(room, "org.example.quiet", json!({})).await?,
            _ if nth % 13 == 0 => {
                mention(ann, room, bob, &body).await?;
                highlights.insert(0, body.clone());
                all.insert(0, body);
            }
            _ => {
                ann.say(room, &body).await?;
                all.insert(0, body);
            }
        }
    }
    for limit in [1, 7, 1000] {
        assert_eq!(bodies(bob, &format!("limit={limit}")).await?, all, "{limit}");
        assert_eq!(bodies(bob, &format!("limit={limit}&only=highlight")).await?, highlights);
    }
    for query in ["limit=0", "only=all", "from=nonsense"] {
        let path = format!("/notifications?{query}");
        let refusal = attempt(bob, Method::GET, &path, Value::Null);
        assert_eq!(refusal.await?, "400 M_INVALID_PARAM", "{query}");
    }
    Ok(())
}

#[tokio::test]
async fn a_notification_follows_receipts_rules_redactions_and_membership() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let room = &ann.create_room(json!({ "preset": "public_chat" })).await?;
    mention(ann, room, bob, "before he came").await?;
    bob.join(room).await?;
    let first = ann.say(room, "first").await?;
    let second = mention(ann, room, bob, "second").await?;
    bob.post(&format!("/rooms/{room}/receipt/m.read/{first}"), json!({})).await?;
    let shown = listed(bob, "").await?;
    let outline = |it: &Value| json!([it["event"]["event_id"], it["room_id"], it["read"]]);
    let outlines = Vec::from_iter(shown.iter().map(outline));
    assert_eq!(outlines, [json!([second, room, false]), json!([first, room, true])]);
    let sound = json!({ "set_tweak": "sound", "value": "default" });
    assert_eq!(shown[0]["actions"], json!(["notify", sound, { "set_tweak": "highlight" }]));
    assert_eq!(shown[0]["ts"], shown[0]["event"]["origin_server_ts"]);

    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await?;
    assert_eq!(bodies(bob, "").await?, ["second"]);
    bob.call(Method::DELETE, &format!("/pushrules/global/room/{room}"), None).await?;
    ann.put(&format!("/rooms/{room}/redact/{second}/1"), json!({})).await?;
    assert_eq!(bodies(bob, "").await?, ["first"]);
    let ignored = format!("/user/{}/account_data/m.ignored_user_list", bob.user_id);
    bob.put(&ignored, json!({ "ignored_users": { &ann.user_id: {} } })).await?;
    assert_eq!(bodies(bob, "").await?, [""; 0]);
    bob.put(&ignored, json!({ "ignored_users": {} })).await?;
    bob.leave(room).await?;
    ann.say(room, "after he went").await?;
    assert_eq!(bodies(bob, "").await?, [""; 0]);
    Ok(())
}
