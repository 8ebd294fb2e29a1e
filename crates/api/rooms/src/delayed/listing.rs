//! Shows users their delayed events.

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, endpoint, parameters};
use halyard_model::{Error, Json};
use halyard_protocol::delayed::{Delayed, Outcome, ReadDelayed, Stage, unknown_delay};
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};

use super::UNSTABLE;

endpoint!(Get: GET "/_matrix/client/v1/delayed_events/{delay_id}");
endpoint!(List: GET "/_matrix/client/unstable/org.matrix.msc4140/delayed_events");

pub fn routes() -> Routes {
    Routes::new().ruma(get).ruma_at(&format!("{UNSTABLE}/{{delay_id}}"), get).ruma(list)
}

/// The content stays text, which as a [`Value`] could take many times the memory.
#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    fields: Value,
    content: Box<RawValue>,
}

/// With the fields that both dialects have, besides `fields`.
fn show(name: &str, delayed: &Delayed, content: &Json, mut fields: Value) -> Shown {
    fields["delay_id"] = name.into();
    fields["room_id"] = delayed.room.as_str().into();
    fields["type"] = delayed.kind.as_str().into();
    if let Some(key) = &delayed.state_key {
        fields["state_key"] = key.as_str().into();
    }
    Shown { fields, content: content.to_raw() }
}

fn show_outcome(outcome: &Outcome, mut fields: Value) -> Value {
    match outcome {
        Outcome::Cancelled => {}
        Outcome::Sent(event) => fields["event_id"] = json!(event),
        Outcome::Failed(Error::Refused { code, message, .. }) => {
            fields["error"] = json!({ "errcode": code, "error": message });
        }
        Outcome::Failed(other) => {
            fields["error"] = json!({ "errcode": "M_UNKNOWN", "error": other.to_string() });
        }
    }
    fields
}

async fn get(ctx: Ctx, request: Client<Get>) -> ApiResult<JsonReply<Shown>> {
    let Client { user, body: Get(mut body), .. } = request;
    let found = ctx.read(ReadDelayed { user, name: body.path_args.pop() }).await?;
    let (name, delayed, content) = found.first().ok_or_else(unknown_delay)?;
    let mut fields = json!({ "delay_ms": delayed.delay_ms, "delayed_since_ts": delayed.since_ts });
    if let Stage::Final { ts, outcome } = &delayed.stage {
        fields["finalised"] = show_outcome(outcome, json!({ "finalised_ts": ts }));
    }
    Ok(JsonReply(show(name, delayed, content, fields)))
}

#[derive(Default, Serialize)]
struct Listed {
    scheduled: Vec<Shown>,
    finalised: Vec<Finalised>,
}

#[derive(Serialize)]
struct Finalised {
    delayed_event: Shown,
    #[serde(flatten)]
    fields: Value,
}

async fn list(ctx: Ctx, request: Client<List>) -> ApiResult<JsonReply<Listed>> {
    let Client { user, body: List(body), .. } = request;
    let wants_final = match parameters(&body.uri, "status").next().as_deref() {
        None => None,
        Some("scheduled") => Some(false),
        Some("finalised") => Some(true),
        Some(_) => return Err(Error::invalid_param("`status` is scheduled or finalised").into()),
    };
    let names = Vec::from_iter(parameters(&body.uri, "delay_id"));
    let mut found = ctx.read(ReadDelayed { user, name: None }).await?;
    found.retain(|(name, delayed, _)| {
        (names.is_empty() || names.contains(name))
            && wants_final.is_none_or(|it| it == matches!(delayed.stage, Stage::Final { .. }))
    });
    found.sort_by_key(|(_, delayed, _)| delayed.due_ts());
    let mut listed = Listed::default();
    for (name, delayed, content) in &found {
        let fields = json!({ "delay": delayed.delay_ms, "running_since": delayed.since_ts });
        let delayed_event = show(name, delayed, content, fields);
        let Stage::Final { ts, outcome } = &delayed.stage else {
            listed.scheduled.push(delayed_event);
            continue;
        };
        let (word, reason) = match outcome {
            Outcome::Sent(_) if *ts >= delayed.due_ts() => ("send", "delay"),
            Outcome::Sent(_) => ("send", "action"),
            Outcome::Cancelled => ("cancel", "action"),
            Outcome::Failed(_) => ("cancel", "error"),
        };
        let fields = json!({ "outcome": word, "reason": reason, "origin_server_ts": ts });
        listed.finalised.push(Finalised { delayed_event, fields: show_outcome(outcome, fields) });
    }
    Ok(JsonReply(listed))
}
