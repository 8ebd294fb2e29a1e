//! Serves a room's graph. The room refuses a server that is not entitled to it.

use std::slice;

use halyard_http::{ApiResult, Ctx, Routes, Services, Signed};
use halyard_model::{Error, Result, SignedEvent};
use halyard_protocol::{
    gaps::IsOwed,
    rooms::{FindEvent, GraphEvents, ReadGraph, Walk},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, UInt,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth,
        backfill::get_backfill::v1 as backfill,
        event::{
            get_event::v1 as event, get_missing_events::v1 as missing, get_room_state::v1 as state,
            get_room_state_ids::v1 as state_ids,
        },
    },
};

use crate::{
    backfill::fetch_history,
    emptied::refill,
    erased_users::hide_erased,
    pages::{MAX_BACKFILL_EVENTS, MAX_MISSING_EVENTS},
    room::{admit, raw, raw_state},
};

const MAX_IDS_A_REQUEST: usize = 1000;

pub fn routes() -> Routes {
    Routes::new().ruma(event).ruma(missing).ruma(backfill).ruma(state).ruma(state_ids).ruma(auth)
}

async fn walk(
    services: &Services,
    server: OwnedServerName,
    room: OwnedRoomId,
    walk: Walk,
) -> Result<GraphEvents> {
    admit(services, &room, &server).await?;
    let query = ReadGraph { room: room.clone(), server: server.clone(), walk };
    let mut found = services.read(query.clone()).await;
    // A server that is out of the room can ask nobody else.
    if let (
        Err(Error::Refused { status: 404, .. }),
        Walk::StateBefore(event) | Walk::StateIdsBefore(event),
    ) = (&found, &query.walk)
    {
        let is_owed = IsOwed { room: room.clone(), server: server.clone(), event: event.clone() };
        if services.read(is_owed).await?
            && fetch_history(services, &room, slice::from_ref(event)).await.is_ok()
        {
            found = services.read(query.clone()).await;
        }
    }
    let mut found = found?;
    if matches!(query.walk, Walk::Event(_) | Walk::Missing { .. } | Walk::Backfill { .. }) {
        let is_by_id = matches!(query.walk, Walk::Event(_));
        let refilled = refill(services, &room, &server, &found.events, is_by_id).await?;
        // History can be had elsewhere or later. To refuse a parent might cost the event that cites it.
        if refilled.is_unfinished && matches!(query.walk, Walk::Backfill { .. }) {
            return Err(Error::unavailable("some of this history is held without its content"));
        }
        if refilled.has_changed {
            found = services.read(query).await?;
        }
    }
    hide_erased(services, &room, &server, found).await
}

fn at_most(limit: UInt, most: u32) -> u32 {
    u64::from(limit).min(most.into()) as u32
}

fn few(ids: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
    if ids.len() > MAX_IDS_A_REQUEST {
        return Err(Error::invalid_param(format!(
            "At most {MAX_IDS_A_REQUEST} events may be named"
        )));
    }
    Ok(ids)
}

async fn event(ctx: Ctx, request: Signed<event::Request>) -> ApiResult<event::Response> {
    let Signed { origin, body: event::Request { event_id, .. } } = request;
    let unknown = || Error::not_found(format!("There is no event {event_id}"));
    let frontier = ctx.feed.fresh().await?;
    let query = FindEvent { event: event_id.clone() };
    let room =
        ctx.cluster.find_anywhere(&frontier, query, |room| room).await?.ok_or_else(unknown)?;
    let found = walk(&ctx, origin, room, Walk::Event(event_id.clone())).await?;
    let pdu = raw(found.events).pop().ok_or_else(unknown)?;
    Ok(event::Response::new(ctx.server_name.clone(), MilliSecondsSinceUnixEpoch::now(), pdu))
}

async fn missing(ctx: Ctx, request: Signed<missing::Request>) -> ApiResult<missing::Response> {
    let Signed { origin, body } = request;
    let between = Walk::Missing {
        earliest: few(body.earliest_events)?,
        latest: few(body.latest_events)?,
        limit: at_most(body.limit, MAX_MISSING_EVENTS),
        min_depth: body.min_depth.into(),
    };
    Ok(missing::Response::new(raw(walk(&ctx, origin, body.room_id, between).await?.events)))
}

async fn backfill(ctx: Ctx, request: Signed<backfill::Request>) -> ApiResult<backfill::Response> {
    let Signed { origin, body } = request;
    let (from, limit) = (few(body.v)?, at_most(body.limit, MAX_BACKFILL_EVENTS));
    let events =
        raw(walk(&ctx, origin, body.room_id, Walk::Backfill { from, limit }).await?.events);
    Ok(backfill::Response::new(ctx.server_name.clone(), MilliSecondsSinceUnixEpoch::now(), events))
}

async fn state(ctx: Ctx, request: Signed<state::Request>) -> ApiResult<state::Response> {
    let Signed { origin, body } = request;
    let state = walk(&ctx, origin, body.room_id, Walk::StateBefore(body.event_id)).await?;
    let (events, auth_chain) = raw_state(state).await;
    Ok(state::Response::new(auth_chain, events))
}

async fn state_ids(
    ctx: Ctx,
    request: Signed<state_ids::Request>,
) -> ApiResult<state_ids::Response> {
    let Signed { origin, body } = request;
    let before = Walk::StateIdsBefore(body.event_id);
    let state = walk(&ctx, origin, body.room_id, before).await?;
    let ids = |events: Vec<SignedEvent>| events.into_iter().map(|event| event.id).collect();
    Ok(state_ids::Response::new(ids(state.auth_chain), ids(state.events)))
}

async fn auth(ctx: Ctx, request: Signed<event_auth::Request>) -> ApiResult<event_auth::Response> {
    let Signed { origin, body } = request;
    let chain = walk(&ctx, origin, body.room_id, Walk::AuthChain(body.event_id)).await?;
    Ok(event_auth::Response::new(raw(chain.events)))
}
