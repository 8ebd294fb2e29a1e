//! Answers `PUT /send`.
//!
//! The answer is 200 only when every event in it is committed, refused for good or in an [inbox](crate::inbox).
//! It is 202 if some of it waits in the [spool]. Otherwise it is a 5xx, and the sender repeats the
//! transaction, which has no second effect.

use std::collections::HashMap;

use halyard_http::{ApiResult, Ctx, Signed, Unconfirmed, WithStatus};
use halyard_model::Error;
use halyard_protocol::spool::Progress;
use http::StatusCode;
use ruma::{
    api::federation::transactions::{edu::Edu, send_transaction_message::v1 as send},
    serde::Raw,
};
use serde_json::value::RawValue;

use crate::{presence, spool, transaction::Load, unfenced};

const MAX_PDUS: usize = 50;
const MAX_EDUS: usize = 100;

pub async fn receive(
    ctx: Ctx,
    request: Unconfirmed<send::Request>,
) -> ApiResult<WithStatus<send::Response>> {
    let Signed { origin, body } = &request.0;
    if body.pdus.len() > MAX_PDUS || body.edus.len() > MAX_EDUS {
        let message = format!("A transaction may hold {MAX_PDUS} PDUs and {MAX_EDUS} EDUs");
        return Err(Error::invalid_param(message).into());
    }
    let rooms = body
        .pdus
        .iter()
        .filter_map(|it| Raw::<()>::from_json(it.clone()).get_field("room_id").ok()?);
    ctx.quotas.require_room(&ctx.cluster, rooms.chain(body.edus.iter().flat_map(stored_with)))?;
    metrics::counter!("halyard_federation_pdus_received_total").increment(body.pdus.len() as u64);
    if body.edus.is_empty()
        && let Some(verdicts) = Box::pin(unfenced::take(&ctx, origin, &body.pdus)).await
    {
        return Ok(WithStatus(StatusCode::OK, send::Response::new(verdicts)));
    }
    let Signed { origin, body } = request.confirm(&ctx).await?;
    let presence = presence::among(&ctx, &body.edus);
    let taken = spool::take_or_keep(&ctx, &origin, Load { pdus: body.pdus, edus: body.edus }).await;
    let (verdicts, progress) = taken.map_err(Error::in_doubt)?;
    // After the events, which may be the joins that give these users their rooms.
    presence::receive(&ctx, &origin, presence);
    let status = match progress {
        Progress::Stored => StatusCode::ACCEPTED,
        Progress::Applied => StatusCode::OK,
    };
    Ok(WithStatus(status, send::Response::new(verdicts)))
}

/// The rooms and users with which it may store something.
fn stored_with(edu: &Raw<Edu>) -> Vec<String> {
    type Object<'a> = HashMap<String, &'a RawValue>;
    let content: Object = edu.get_field("content").ok().flatten().unwrap_or_default();
    let field = |name| content.get(name).map_or("", |it| it.get());
    match edu.get_field::<String>("edu_type").ok().flatten().as_deref() {
        Some("m.typing" | "m.presence") => Vec::new(),
        Some("m.receipt") => content.into_keys().collect(),
        Some("m.direct_to_device") => serde_json::from_str::<Object>(field("messages"))
            .unwrap_or_default()
            .into_keys()
            .collect(),
        _ => Vec::from_iter(serde_json::from_str(field("user_id"))),
    }
}
