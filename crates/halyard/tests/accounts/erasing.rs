//! Deactivation with `erase`.

use halyard_sim::escape;

use super::*;

const NAME: &str = "Eve Example";
const TEXT: &str = "something to regret";

struct Story {
    stage: Stage,
    eve: Device,
    room: String,
    /// Ann's message, under which Eve has replied.
    root: String,
    said: String,
    /// A token from while Eve was there.
    then: String,
}

impl Story {
    /// Ann syncs, so that the worker holds all of it in memory.
    async fn begin(visibility: &str) -> Result<Self> {
        let stage = Stage::new().await?;
        let (ann, eve) = (&stage.ann, stage.server.homeserver.register("eve").await?);
        eve.put(&format!("/profile/{}/displayname", eve.user_id), json!({ "displayname": NAME }))
            .await?;
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        let setting = json!({ "history_visibility": visibility });
        ann.set_state(&room, "m.room.history_visibility", "", setting).await?;
        ann.set_power(&room, &[(&eve.user_id, 50)]).await?;
        let start = sync(ann, &Value::Null).await?;
        let root = ann.say(&eve.join(&room).await?, "welcome").await?;
        eve.set_state(&room, "m.room.topic", "", json!({ "topic": "Knots" })).await?;
        let said = eve.say(&room, TEXT).await?;
        for (rel_type, parent) in [("m.thread", &root), ("m.replace", &said)] {
            let relation = json!({ "rel_type": rel_type, "event_id": parent });
            let content = json!({ "body": TEXT, "m.new_content": {}, "m.relates_to": relation });
            eve.send(&room, "m.room.message", content).await?;
        }
        let then = sync(ann, &start).await?["next_batch"].as_str().unwrap().to_owned();
        sync(ann, &Value::Null).await?;
        Ok(Self { stage, eve, room, root, said, then })
    }

    /// The second step has only `auth`.
    async fn deactivate(&self, erase: bool) -> Result<()> {
        let (path, wish) = ("/account/deactivate", json!({ "erase": erase }));
        let mut auth = password_of("eve", Device::PASSWORD);
        auth["session"] =
            self.eve.request(Method::POST, path, Some(&wish)).await?.body["session"].take();
        self.eve.post(path, json!({ "auth": auth })).await.map(drop)
    }

    /// Every way to read the room, each with its answer.
    async fn read_by(&self, reader: &Device) -> Result<Vec<(String, String)>> {
        let Self { room, root, said, then, .. } = self;
        let lazy = json!({ "lazy_load_members": true });
        let mut paths = vec![
            format!("/rooms/{room}/messages?dir=b&limit=100"),
            format!(
                "/rooms/{room}/messages?dir=b&from={then}&filter={}",
                escape(&lazy.to_string())
            ),
            format!("/rooms/{room}/event/{said}"),
            format!("/rooms/{room}/context/{said}?limit=0"),
            format!("/rooms/{room}/state"),
            format!("/rooms/{room}/members?at={then}"),
            format!("/_matrix/client/v1/rooms/{room}/threads"),
            format!("/_matrix/client/v1/rooms/{room}/relations/{root}"),
        ];
        for (limit, state) in [(1, &json!({})), (4, &json!({})), (4, &lazy), (100, &lazy)] {
            let filter = json!({ "room": { "timeline": { "limit": limit }, "state": state } });
            paths.push(format!("/sync?filter={}", escape(&filter.to_string())));
        }
        let mut answers = Vec::new();
        for path in paths {
            answers.push((path.clone(), reader.get(&path).await?.to_string()));
        }
        let wanted = json!({ room: { "timeline_limit": 100, "required_state": [["*", "*"]] } });
        let path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
        let sliding = reader.post(path, json!({ "room_subscriptions": wanted })).await?;
        answers.push((path.into(), sliding.to_string()));
        Ok(answers)
    }

    async fn read_by_server(&self, join: &str) -> Result<Vec<(String, String)>> {
        let (Self { room, said, .. }, far) = (self, &self.stage.far);
        let served = far.request(Method::GET, &format!("/v1/event/{join}"), None).await?.body;
        let between = json!({ "earliest_events": [], "latest_events": [join], "limit": 100 });
        let leave = self.stage.ann.state_id(room, "m.room.member", &self.eve.user_id).await?;
        let mut answers = Vec::new();
        for (method, path, body) in [
            (Method::GET, format!("/v1/backfill/{room}?v={leave}&limit=100"), None),
            (Method::GET, format!("/v1/event/{said}"), None),
            (Method::GET, format!("/v1/state/{room}?event_id={said}"), None),
            (Method::GET, format!("/v1/event_auth/{room}/{said}"), None),
            (Method::POST, format!("/v1/get_missing_events/{room}"), Some(&between)),
            (Method::PUT, format!("/v2/send_join/{room}/{join}"), Some(&served["pdus"][0])),
        ] {
            let reply = far.request(method, &path, body).await?;
            assert_eq!(reply.status, 200, "{path}: {}", reply.body);
            answers.push((path, reply.body.to_string()));
        }
        Ok(answers)
    }
}

fn assert_erased(answers: &[(String, String)]) {
    for (path, answer) in answers {
        assert!(!answer.contains(NAME) && !answer.contains(TEXT), "{path}: {answer}");
    }
    assert!(answers[0].1.contains("welcome") && answers[0].1.contains("Knots"));
}

fn assert_whole(answers: &[(String, String)]) {
    assert!(answers[0].1.contains(NAME) && answers[0].1.contains(TEXT), "{:?}", answers[0]);
}

#[tokio::test]
async fn users_and_servers_that_come_later_get_redacted_copies() -> Result<()> {
    for (visibility, has_left) in [("shared", false), ("world_readable", true)] {
        let story = Story::begin(visibility).await?;
        let (Stage { ann, bob, far, .. }, room) = (&story.stage, &story.room);
        if has_left {
            story.eve.leave(room).await?;
        }
        story.deactivate(true).await?;
        bob.join(room).await?;
        assert_erased(&story.read_by(bob).await?);
        let hers = story.read_by(ann).await?;
        assert_whole(&hers);
        assert_whole(&hers[hers.len() - 2..]);
        assert_erased(&story.read_by_server(&far.join(room, "@fay:far.test").await?).await?);
    }
    Ok(())
}

#[tokio::test]
async fn a_server_that_was_there_can_still_fetch_everything() -> Result<()> {
    let story = Story::begin("shared").await?;
    let join = story.stage.far.join(&story.room, "@fay:far.test").await?;
    story.deactivate(true).await?;
    assert_whole(&story.read_by_server(&join).await?);
    Ok(())
}

#[tokio::test]
async fn without_erase_a_newcomer_reads_everything() -> Result<()> {
    let story = Story::begin("shared").await?;
    story.deactivate(false).await?;
    story.stage.bob.join(&story.room).await?;
    assert_whole(&story.read_by(&story.stage.bob).await?);
    Ok(())
}

#[tokio::test]
async fn a_filter_does_not_tell_which_erased_messages_were_files() -> Result<()> {
    let story = Story::begin("shared").await?;
    let (Stage { ann, bob, .. }, room) = (&story.stage, &story.room);
    story.eve.send(room, "m.room.message", json!({ "url": "mxc://halyard.test/a" })).await?;
    story.deactivate(true).await?;
    bob.join(room).await?;
    let path =
        format!("/rooms/{room}/messages?dir=b&filter={}", escape(r#"{"contains_url":true}"#));
    for (reader, files) in [(ann, 1), (bob, 0)] {
        assert_eq!(column(&reader.get(&path).await?["chunk"], "event_id").len(), files);
    }
    Ok(())
}
