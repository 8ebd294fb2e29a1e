//! The health of other homeservers.

use halyard_model::{Error, Result};
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, Direction, answer, done, with};
use crate::destinations::{self, Destination};

/// Synapse's tools take a `retry_last_ts` of 0 for a server that is well.
fn describe(server: &ServerName, destination: &Destination) -> Value {
    let known = destination.reachability.as_ref();
    let failure = known.and_then(|it| it.failure.as_ref());
    json!({
        "destination": server,
        "failure_ts": failure.map(|it| it.since_ms),
        "retry_last_ts": failure.and(known).map_or(0, |it| it.last_attempt_ms),
        "retry_interval": 0,
        "last_successful_stream_ordering": null,
        "org.halyard.last_success_ts": known.and_then(|it| it.last_success_ms),
        "org.halyard.owed_since_ts": failure.and_then(|it| it.owed_since_ms),
        "org.halyard.cause": failure.map(|it| &it.cause),
        "org.halyard.has_set_aside": destination.has_set_aside,
    })
}

pub async fn list(call: Call) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Wanted {
        destination: String,
    }
    let (wanted, window) = (call.query::<Wanted>()?.destination, call.window(Direction::Forwards)?);
    let mut all = Vec::from_iter(destinations::all(call.cluster()).await?);
    all.retain(|(server, _)| server.as_str().to_lowercase().contains(&wanted.to_lowercase()));
    if window.backwards {
        all.reverse();
    }
    let page = all.iter().skip(window.from).take(window.limit).map(|(name, it)| describe(name, it));
    let next = window.next(all.len()).map(|it| it.to_string());
    answer(with(
        json!({"destinations": Value::from_iter(page), "total": all.len()}),
        "next_token",
        next,
    ))
}

async fn named(call: &Call) -> Result<(OwnedServerName, Destination)> {
    let found = destinations::all(call.cluster())
        .await?
        .remove_entry(&call.argument::<OwnedServerName>(0)?);
    found.ok_or_else(|| Error::not_found("Nothing has lately been sent to that server"))
}

pub async fn get(call: Call) -> Answer {
    let (server, destination) = named(&call).await?;
    answer(describe(&server, &destination))
}

/// It is tried again at once, as if it had called us.
pub async fn retry(call: Call) -> Answer {
    named(&call).await.map(|(server, _)| call.ctx.peers.note_heard(&server)).map(done)
}
