//! Presence on one server, and with scripted remote ones.

use std::collections::BTreeMap;

use anyhow::Result;
use halyard_sim::{Device, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{Stage, attempt, eventually, media::configured};

async fn stage() -> Result<Stage> {
    Stage::launch(configured(Topology::Serve, &["CLIENTS__PRESENCE=true"])).await
}

fn status(user: &str) -> String {
    format!("/presence/{user}/status")
}

/// A device's polls, and the last that it has been told of each user.
struct Watcher<'a> {
    device: &'a Device,
    query: String,
    since: String,
    knows: BTreeMap<String, Value>,
}

impl<'a> Watcher<'a> {
    fn new(device: &'a Device, query: &str) -> Self {
        Self { device, query: query.into(), since: String::new(), knows: BTreeMap::new() }
    }

    async fn poll(&mut self, timeout_ms: u32) -> Result<Value> {
        let path = format!("/sync?timeout={timeout_ms}&since={}&{}", self.since, self.query);
        let answer = self.device.get(&path).await?;
        self.since = answer["next_batch"].as_str().unwrap_or_default().into();
        for event in answer["presence"]["events"].as_array().into_iter().flatten() {
            assert_eq!(event["type"], "m.presence");
            let content = &event["content"];
            let shown = json!([content["presence"], content["status_msg"]]);
            self.knows.insert(event["sender"].as_str().unwrap_or_default().into(), shown);
        }
        Ok(answer)
    }

    /// Its polls are so long that the test's time would run out if one were not woken.
    async fn until(&mut self, user: &str, shown: Value) -> Result<()> {
        let polls = async {
            while self.knows.get(user) != Some(&shown) {
                self.poll(600_000).await?;
            }
            Ok(())
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), polls).await?
    }
}

#[tokio::test]
async fn presence_wakes_those_who_share_a_room_and_is_shown_to_nobody_else() -> Result<()> {
    let stage = stage().await?;
    let (ann, bob, cara) =
        (&stage.ann, &stage.bob, &stage.server.homeserver.register("cara").await?);
    let room = stage.room().await?;
    let [mut bobs, mut caras] = [bob, cara].map(|device| Watcher::new(device, ""));
    tokio::try_join!(bobs.poll(0), caras.poll(0))?;
    let text = "\"Out\" <b>é</b>\n";
    ann.put(&status(&ann.user_id), json!({ "presence": "unavailable", "status_msg": text }))
        .await?;
    bobs.until(&ann.user_id, json!(["unavailable", text])).await?;
    assert_eq!(bob.get(&status(&ann.user_id)).await?["status_msg"], text);
    caras.until(&cara.user_id, json!(["online", null])).await?;
    assert_eq!(caras.knows.len(), 1);
    for stranger in [&*ann.user_id, "@nobody:halyard.test", "@nobody:far.test"] {
        assert_eq!(
            attempt(cara, Method::GET, &status(stranger), Value::Null).await?,
            "403 M_FORBIDDEN"
        );
    }

    // A sliding sync speaks for its device too, and the message stays.
    let sliding = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
    ann.post(sliding, json!({})).await?;
    bobs.until(&ann.user_id, json!(["online", text])).await?;
    cara.join(&room).await?;
    caras.poll(0).await?;
    assert_eq!(caras.knows[&ann.user_id], json!(["online", text]));

    bob.leave(&room).await?;
    ann.put(&status(&ann.user_id), json!({ "presence": "unavailable", "status_msg": "later" }))
        .await?;
    caras.poll(0).await?;
    assert_eq!(caras.knows[&ann.user_id], json!(["unavailable", "later"]));
    // Bob hears nothing of that. He is soon told that she is offline, since they share no room.
    for polls in 0.. {
        bobs.poll(500).await?;
        if bobs.knows[&ann.user_id] == json!(["offline", null]) {
            break;
        }
        assert_eq!(bobs.knows[&ann.user_id], json!(["online", text]));
        assert!(polls < 120, "he is never told");
    }
    ann.put(&status(&ann.user_id), json!({ "presence": "offline" })).await?;
    caras.poll(0).await?;
    assert_eq!(caras.knows[&ann.user_id][0], "offline");
    // A token with presence is a bound for paging like any other.
    cara.get(&format!("/rooms/{room}/messages?dir=b&from={}", caras.since)).await?;
    Ok(())
}

#[tokio::test]
async fn filters_and_the_ignore_list_apply_and_bad_input_changes_nothing() -> Result<()> {
    let stage = stage().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    stage.room().await?;
    for device in [bob, ann] {
        device
            .put(&status(&device.user_id), json!({ "presence": "online", "status_msg": "in" }))
            .await?;
    }
    let long = json!({ "presence": "offline", "status_msg": "a".repeat(1025) });
    for (user, body, refusal) in [
        (ann, json!({ "presence": "asleep" }), "400 M_INVALID_PARAM"),
        (ann, long, "413 M_TOO_LARGE"),
        (bob, json!({ "presence": "offline" }), "403 M_FORBIDDEN"),
    ] {
        assert_eq!(attempt(ann, Method::PUT, &status(&user.user_id), body).await?, refusal);
    }
    assert_eq!(
        attempt(ann, Method::GET, "/sync?set_presence=asleep", Value::Null).await?,
        "400 M_INVALID_PARAM"
    );
    let shown = async |filter: Value| {
        let filter = escape(&json!({ "presence": filter }).to_string());
        let mut watcher = Watcher::new(bob, &format!("filter={filter}"));
        watcher.poll(0).await?;
        assert!(watcher.knows.values().all(|it| it[1] == "in"));
        anyhow::Ok(Vec::from_iter(watcher.knows.into_keys()))
    };
    assert_eq!(shown(json!({})).await?, [&*ann.user_id, &bob.user_id]);
    assert_eq!(shown(json!({ "not_types": ["*"] })).await?, [""; 0]);
    assert_eq!(shown(json!({ "senders": [ann.user_id] })).await?, [&*ann.user_id]);
    assert_eq!(shown(json!({ "limit": 1 })).await?.len(), 1);
    let ignored = json!({ "ignored_users": { &ann.user_id: {} } });
    bob.put(&format!("/user/{}/account_data/m.ignored_user_list", bob.user_id), ignored).await?;
    assert_eq!(shown(json!({})).await?, [&*bob.user_id]);
    Ok(())
}

#[tokio::test]
async fn servers_hear_and_speak_only_of_users_in_shared_rooms() -> Result<()> {
    let stage = stage().await?;
    let (ann, far, near) = (&stage.ann, &stage.far, stage._remotes.get("near.test")?);
    let (room, [dan, eve]) = (stage.room().await?, ["dan", "eve"].map(|name| far.user(name)));
    let mut anns = Watcher::new(ann, "");
    anns.until(&ann.user_id, json!(["online", null])).await?;
    far.join(&room, &dan).await?;
    let told = |server: &halyard_sim::RemoteServer| {
        let edus = server.received_edus().into_iter().filter(|edu| edu["edu_type"] == "m.presence");
        let updates =
            edus.flat_map(|edu| edu["content"]["push"].as_array().cloned().unwrap_or_default());
        Vec::from_iter(updates.map(|it| json!([it["user_id"], it["presence"], it["status_msg"]])))
    };
    let is_told =
        async |message: Value| Ok(told(far).contains(&json!([ann.user_id, "online", message])));
    eventually("the new server is told", async || is_told(Value::Null).await).await?;
    ann.put(&status(&ann.user_id), json!({ "presence": "online", "status_msg": "hi" })).await?;
    eventually("it is told of a change", async || is_told("hi".into()).await).await?;
    assert_eq!(told(near), [Value::Null; 0]);

    let edu = |push| vec![json!({ "edu_type": "m.presence", "content": { "push": push } })];
    let update =
        |user: &str, text| json!({ "user_id": user, "presence": "online", "status_msg": text });
    let odd = json!({ "user_id": 7 });
    let push =
        json!([odd, update(&eve, "stranger"), update(&ann.user_id, "forged"), update(&dan, "own")]);
    far.transaction(vec![], edu(push)).await?;
    near.transaction(vec![], edu(json!([update(&dan, "forged")]))).await?;
    anns.until(&dan, json!(["online", "own"])).await?;
    assert_eq!((anns.knows.get(&eve), &anns.knows[&ann.user_id][1]), (None, &json!("hi")));
    assert_eq!(ann.get(&status(&dan)).await?["status_msg"], "own");
    Ok(())
}
