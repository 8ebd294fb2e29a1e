//! The search of messages, as a client sees it.

use halyard_sim::{Draft, escape};

use super::*;

async fn page(device: &Device, criteria: &Value, batch: &Value) -> Result<Value> {
    let path = format!("/search?next_batch={}", batch.as_str().unwrap_or_default());
    let body = json!({ "search_categories": { "room_events": criteria } });
    Ok(device.post(&path, body).await?["search_categories"]["room_events"].take())
}

fn texts(page: &Value) -> Vec<String> {
    let contents = page["results"].as_array().unwrap().iter().map(|it| &it["result"]["content"]);
    let text = |content: &Value| {
        ["body", "name", "topic"].iter().find_map(|it| content[it].as_str().map(Into::into))
    };
    contents.filter_map(text).collect()
}

/// Of all pages, sorted.
async fn all(device: &Device, criteria: Value) -> Result<Vec<String>> {
    let (mut found, mut batch) = (Vec::new(), Value::Null);
    loop {
        let mut page = page(device, &criteria, &batch).await?;
        found.extend(texts(&page));
        batch = page["next_batch"].take();
        if batch.is_null() {
            ensure!(page["count"] == found.len(), "{} are counted of {found:?}", page["count"]);
            found.sort();
            return Ok(found);
        }
    }
}

async fn find(device: &Device, term: &str) -> Result<Vec<String>> {
    all(device, json!({ "search_term": term, "filter": { "limit": 2 } })).await
}

fn public() -> Value {
    json!({ "preset": "public_chat" })
}

#[tokio::test]
async fn an_answer_has_all_that_was_asked_for() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    bob.put(&format!("/profile/{}/displayname", bob.user_id), json!({ "displayname": "Bob" }))
        .await?;
    let hall = bob
        .join(&ann.create_room(json!({ "preset": "public_chat", "name": "Knots" })).await?)
        .await?;
    let den = ann.create_room(json!({ "topic": "No knot" })).await?;
    let picture = json!({ "body": "knot.png", "url": "mxc://a/b" });
    let first = ann.send(&den, "m.room.message", picture).await?;
    ann.say(&hall, "before").await?;
    let said = bob.say(&hall, "Knotting is fun").await?;
    ann.say(&hall, "after").await?;
    ann.say(&stage.room().await?, "a knot in an encrypted room").await?;

    let mut criteria = json!({
        "search_term": "knot",
        "order_by": "recent",
        "filter": { "limit": 2 },
        "event_context": { "before_limit": 1, "after_limit": 1, "include_profile": true },
        "include_state": true,
        "groupings": { "group_by": [{ "key": "room_id" }, { "key": "sender" }] },
    });
    let found = page(ann, &criteria, &Value::Null).await?;
    assert_eq!(texts(&found), ["Knotting is fun", "knot.png"]);
    assert_eq!((&found["count"], &found["highlights"]), (&json!(4), &json!(["knot", "knotting"])));
    let (result, context) = (&found["results"][0]["result"], &found["results"][0]["context"]);
    assert_eq!([&result["event_id"], &result["room_id"]], [&said, &hall]);
    assert_eq!(context["events_before"][0]["content"]["body"], "before");
    assert_eq!(context["events_after"][0]["content"]["body"], "after");
    assert_eq!(context["profile_info"][&bob.user_id], json!({ "displayname": "Bob" }));
    let from = escape(context["start"].as_str().unwrap());
    let earlier = ann.get(&format!("/rooms/{hall}/messages?dir=b&limit=1&from={from}")).await?;
    assert_eq!(earlier["chunk"][0]["state_key"], bob.user_id);
    assert_eq!(found["state"][&den].as_array().unwrap().len(), ann.state(&den).await?.len());
    assert_eq!(found["groups"]["sender"][&bob.user_id]["results"], json!([said]));
    let group = &found["groups"]["room_id"][&den];
    assert_eq!((&group["order"], &group["results"]), (&json!(2), &json!([first])));
    assert_eq!(texts(&page(ann, &criteria, &group["next_batch"]).await?), ["No knot"]);
    assert_eq!(texts(&page(ann, &criteria, &found["next_batch"]).await?), ["No knot", "Knots"]);

    criteria = json!({ "search_term": "knot" });
    let plain = page(ann, &criteria, &Value::Null).await?;
    assert!(plain["results"][0]["context"].is_null() && plain["state"].is_null(), "{plain}");
    assert!(plain["results"][0]["rank"].as_f64() > plain["results"][3]["rank"].as_f64());
    for (field, value, expected) in [
        ("keys", json!(["content.name", "content.topic"]), &["Knots", "No knot"][..]),
        ("filter", json!({ "rooms": [den, den, "!unknown:a"] }), &["No knot", "knot.png"]),
        ("filter", json!({ "not_rooms": [den], "not_senders": [bob.user_id] }), &["Knots"]),
        ("filter", json!({ "senders": [bob.user_id] }), &["Knotting is fun"]),
        ("filter", json!({ "types": ["m.room.*"], "not_types": ["*e"] }), &["No knot"]),
        ("filter", json!({ "contains_url": true }), &["knot.png"]),
    ] {
        assert_eq!(all(ann, json!({ "search_term": "knot", field: value })).await?, expected);
    }
    let nothing = json!({ "count": 0, "highlights": [], "results": [] });
    assert_eq!(page(ann, &json!({ "search_term": "rope" }), &Value::Null).await?, nothing);
    Ok(())
}

#[tokio::test]
async fn nothing_is_found_or_counted_that_the_user_may_not_read() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let eve = stage.server.homeserver.register("eve").await?;
    let room = &eve.join(&ann.create_room(public()).await?).await?;
    ann.say(room, "plan shared").await?;
    let hidden = json!({ "history_visibility": "joined" });
    ann.set_state(room, "m.room.history_visibility", "", hidden).await?;
    ann.say(room, "plan before").await?;
    let named = json!({ "search_term": "plan", "filter": { "rooms": [room] } });
    assert_eq!(all(bob, named.clone()).await?, [""; 0]);
    bob.join(room).await?;
    let regretted = ann.say(room, "plan regretted").await?;
    eve.say(room, "plan of Eve").await?;
    ann.send(room, "m.room.topic", json!({ "topic": "a plan that is no state" })).await?;
    assert_eq!(find(bob, "plan").await?, ["plan of Eve", "plan regretted", "plan shared"]);

    ann.put(&format!("/rooms/{room}/redact/{}/1", escape(&regretted)), json!({})).await?;
    let ignore = async |users: Value| {
        let path = format!("/user/{}/account_data/m.ignored_user_list", bob.user_id);
        bob.put(&path, json!({ "ignored_users": users })).await
    };
    ignore(json!({ &eve.user_id: {} })).await?;
    assert_eq!(find(bob, "plan").await?, ["plan shared"]);
    ignore(json!({})).await?;
    bob.leave(room).await?;
    ann.say(room, "plan after").await?;
    assert_eq!(find(bob, "plan").await?, ["plan of Eve", "plan shared"]);

    let auth = password_of("eve", Device::PASSWORD);
    eve.post("/account/deactivate", json!({ "erase": true, "auth": auth })).await?;
    eventually("Eve is erased", async || Ok(find(bob, "plan").await? == ["plan shared"])).await?;
    bob.post(&format!("/rooms/{room}/forget"), json!({})).await?;
    assert_eq!(all(bob, named).await?, [""; 0]);
    assert_eq!(find(ann, "plan").await?, ["plan after", "plan before", "plan shared"]);
    Ok(())
}

#[tokio::test]
async fn history_from_another_server_is_found_once_it_is_fetched() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, far) = (&stage.ann, &stage.far);
    let room = far.create_room("@fay:far.test", "12", "public")?;
    far.build(&room, Draft::message("@fay:far.test", "tide then")).await?;
    ann.join_via(&room, far.name()).await?;
    ann.say(&room, "tide now").await?;
    assert!(find(ann, "tide").await?.contains(&"tide now".into()));
    ann.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await?;
    assert_eq!(find(ann, "tide").await?, ["tide now", "tide then"]);
    Ok(())
}

#[tokio::test]
async fn a_bad_search_is_told_what_is_wrong() -> Result<()> {
    let stage = Stage::new().await?;
    stage.ann.create_room(public()).await?;
    for (query, criteria, expected, words) in [
        ("", json!({}), "400 M_BAD_JSON", "search_term"),
        ("", json!({ "search_term": " " }), "400 M_INVALID_PARAM", "empty"),
        ("", json!({ "search_term": "\"?!" }), "400 M_INVALID_PARAM", "no letter"),
        ("", json!({ "search_term": "a ".repeat(200) }), "400 M_INVALID_PARAM", "255 bytes"),
        ("", json!({ "search_term": "a", "order_by": "age" }), "400 M_INVALID_PARAM", "recent"),
        (
            "",
            json!({ "search_term": "a", "keys": ["sender"] }),
            "400 M_INVALID_PARAM",
            "content.body",
        ),
        ("?next_batch=s1", json!({ "search_term": "a" }), "400 M_INVALID_PARAM", "next_batch"),
    ] {
        let body = json!({ "search_categories": { "room_events": criteria } });
        let reply =
            stage.ann.request(Method::POST, &format!("/search{query}"), Some(&body)).await?;
        assert_eq!(outcome(&reply), expected, "{criteria}");
        assert!(reply.body["error"].as_str().unwrap().contains(words), "{}", reply.body);
    }
    Ok(())
}
