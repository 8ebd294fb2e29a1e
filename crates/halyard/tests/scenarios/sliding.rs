//! What sliding sync asks of the store, with a worker that has forgotten everything in between.

use anyhow::Result;
use halyard_sim::{Draft, escape, sliding::PATH};
use serde_json::{Value, json};

use crate::story::{BOB, MEMBER, Story};

#[tokio::test]
async fn rooms_are_ranked_by_events_and_a_connection_outlives_a_restart() -> Result<()> {
    let mut s = Story::once().await?;
    let alice = s.alice.clone();
    let data = format!("/user/{}/rooms/{}/account_data/x", alice.user_id, escape(&s.room));
    alice.put(&data, json!({"n": 1})).await?;
    let quiet = alice.create_room(json!({})).await?;
    let last = alice.say(&quiet, "long ago").await?;
    s.remote(Draft::join(BOB), &[&s.base]).await?;
    alice
        .post(&format!("/rooms/{}/receipt/m.read/{}", escape(&quiet), escape(&last)), json!({}))
        .await?;

    let slide = async |pos: &Value, last: u32| {
        let list = json!({"ranges": [[0, last]], "required_state": [[MEMBER, "$LAZY"]]});
        let body = json!({"lists": {"l": list}, "extensions": {"account_data": {"enabled": true}}});
        alice.post(&format!("{PATH}?pos={}", pos.as_str().unwrap_or_default()), body).await
    };
    s.server.restart().await?;
    let first = slide(&Value::Null, 0).await?;
    assert_eq!(first["lists"]["l"]["count"], 2);
    assert_eq!(first["rooms"][&s.room]["initial"], true);
    assert!(first["rooms"][&quiet].is_null(), "a receipt moved a room up");
    let data = &first["extensions"]["account_data"];
    assert_eq!(data["rooms"][&s.room], json!([{"type": "x", "content": {"n": 1}}]));
    assert_eq!(data["global"][0]["type"], "m.push_rules");

    let joined = s.join(&s.server.homeserver.register("dave").await?).await?;
    alice.say(&quiet, "again").await?;
    s.server.restart().await?;
    let second = slide(&first["pos"], 1).await?;
    assert_eq!(second["rooms"][&quiet]["initial"], true);
    let known = &second["rooms"][&s.room];
    assert!(known["initial"].is_null());
    assert!(known["required_state"].to_string().contains(&joined));
    Ok(())
}
