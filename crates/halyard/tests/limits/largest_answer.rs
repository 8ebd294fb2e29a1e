//! What streaming does not help, on a server whose largest answer is 1 MiB in place of 512.

use anyhow::Result;
use halyard_sim::{Method, escape};
use serde_json::json;

use crate::{outcome, serve_under};

#[tokio::test]
async fn only_contents_are_streamed_so_an_answer_of_too_many_events_gets_413() -> Result<()> {
    let (server, _remotes) = serve_under(&["env", "FAILPOINTS=answers.smaller=return"]).await?;
    let ann = server.homeserver.register("ann").await?;
    let get = async |path: &str| anyhow::Ok(outcome(&ann.request(Method::GET, path, None).await?));
    let room_of = async |events: usize, bytes: usize| {
        let content = json!({"a": "x".repeat(bytes)});
        let event =
            |nth: usize| json!({"type": "a", "state_key": nth.to_string(), "content": content});
        ann.create_room(json!({"initial_state": Vec::from_iter((0..events).map(event))})).await
    };

    room_of(30, 60_000).await?;
    assert_eq!(get("/sync").await?, "200");
    let fields = escape(r#"{"event_fields":["content"]}"#);
    assert_eq!(get(&format!("/sync?filter={fields}")).await?, "413 M_TOO_LARGE");

    for _ in 0..5 {
        room_of(1000, 100).await?;
    }
    assert_eq!(get("/sync").await?, "413 M_TOO_LARGE");
    let fewer = escape(r#"{"room":{"rooms":[]}}"#);
    assert_eq!(get(&format!("/sync?filter={fewer}")).await?, "200");
    Ok(())
}
