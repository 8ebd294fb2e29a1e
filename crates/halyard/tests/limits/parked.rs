//! What a poll holds while it waits.

use anyhow::Result;
use halyard_sim::Method;
use serde_json::json;

use crate::{
    raw::{Connection, bearer, length},
    serve_under,
};

const SLIDING: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";

/// Each body is charged about 25 MiB while it is parsed, and the budget is 512.
#[tokio::test]
async fn parked_polls_hold_none_of_the_budget_for_bodies() -> Result<()> {
    let (server, _remotes) = serve_under(&["env"]).await?;
    let ann = server.homeserver.register("ann").await?;
    let pos = ann.post(SLIDING, json!({})).await?["pos"].take();
    let line = format!("POST {SLIDING}?pos={}&timeout=600000", pos.as_str().unwrap_or_default());
    let body = json!({ "padding": vec![json!({ "": 0 }); 35_000] });
    let (text, mut parked) = (body.to_string(), Vec::new());
    for _ in 0..30 {
        let headers = [length(text.len()), bearer(&ann.access_token)];
        let mut connection = Connection::begin(&server, &line, &headers).await?;
        connection.send(&text).await?;
        parked.push(connection);
        assert_eq!(ann.request_once(Method::POST, SLIDING, Some(&body)).await?.status, 200);
    }
    Ok(())
}
