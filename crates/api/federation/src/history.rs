//! Serves a room's graph. The room refuses a server that is not entitled to it.

use std::{slice, sync::LazyLock};

use halyard_http::{ApiResult, Ctx, Routes, Services, Signed};
use halyard_model::{Error, Result, SignedEvent};
use halyard_protocol::{
    gaps::IsOwed,
    rooms::{FindEvent, FindStripped, GraphEvents, ReadGraph, Walk},
};
use quick_cache::sync::Cache;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, UInt,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth,
        backfill::get_backfill::v1 as backfill,
        event::{
            get_event::v1 as event, get_missing_events::v1 as missing, get_room_state::v1 as state,
            get_room_state_ids::v1 as state_ids,
        },
    },
};
use serde::{Deserialize, de::IgnoredAny};

use crate::{
    backfill::fetch_history,
    erased_users::hide_erased,
    pages::{MAX_BACKFILL_EVENTS, MAX_MISSING_EVENTS},
    room::{admit, raw, raw_state},
};

const MAX_IDS_A_REQUEST: usize = 1000;
/// How far backfill looks for what lies behind a page of denied messages.
const MAX_PASSED_OVER: u32 = 1000;

/// The denied messages that each server has asked to start a page with, in vain.
static WITHHELD: LazyLock<Cache<(OwnedServerName, OwnedEventId), ()>> =
    LazyLock::new(|| Cache::new(4096));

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
    if let (Err(Error::Refused { status: 404, .. }), Walk::StateBefore(event)) =
        (&found, &query.walk)
    {
        let is_owed = IsOwed { room: room.clone(), server: server.clone(), event: event.clone() };
        if services.read(is_owed).await?
            && fetch_history(services, &room, slice::from_ref(event)).await.is_ok()
        {
            found = services.read(query).await;
        }
    }
    hide_erased(services, &room, &server, found?).await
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
    let rooms = ctx.cluster.read_all(&frontier, FindEvent { event: event_id.clone() }).await?;
    let room = rooms.into_iter().flatten().next().ok_or_else(unknown)?;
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
    let (room, from) = (body.room_id, few(body.v)?);
    let back = |limit| {
        walk(&ctx, origin.clone(), room.clone(), Walk::Backfill { from: from.clone(), limit })
    };
    let limit = at_most(body.limit, MAX_BACKFILL_EVENTS);
    let page = back(limit).await?.events;
    let mut kept = without_denied(&ctx, room.clone(), page.clone()).await?;
    let withheld = page.iter().map(|it| &it.id).filter(|id| from.contains(id));
    // A server that gets one of those that it names has no cause yet to ask elsewhere.
    if kept.iter().all(|it| !from.contains(&it.id)) && is_asked_again(&origin, withheld) {
        kept.clone_from(&page);
    } else if kept.is_empty() && !page.is_empty() {
        // Synapse would take an empty page for the end of history.
        kept = without_denied(&ctx, room.clone(), back(MAX_PASSED_OVER).await?.events).await?;
        kept.truncate(limit as usize);
    }
    let events = raw(if kept.is_empty() { page } else { kept });
    Ok(backfill::Response::new(ctx.server_name.clone(), MilliSecondsSinceUnixEpoch::now(), events))
}

/// A server that does so has found them nowhere else, and may have no other way to what lies behind them.
fn is_asked_again<'a>(
    server: &OwnedServerName,
    withheld: impl Iterator<Item = &'a OwnedEventId>,
) -> bool {
    let keys = Vec::from_iter(withheld.map(|id| (server.clone(), id.clone())));
    let is_again = keys.iter().any(|key| WITHHELD.get(key).is_some());
    keys.into_iter().for_each(|key| WITHHELD.insert(key, ()));
    is_again
}

/// Leaves out the messages that a denial has emptied here. The server that asks would keep such a copy for
/// good, and another may have a whole one.
async fn without_denied(
    services: &Services,
    room: OwnedRoomId,
    mut page: Vec<SignedEvent>,
) -> Result<Vec<SignedEvent>> {
    #[derive(Deserialize)]
    struct Fields {
        sender: OwnedUserId,
        state_key: Option<IgnoredAny>,
    }

    let is_denied = services.peers.denials().await;
    let is_due = |it: Fields| it.state_key.is_none() && is_denied(it.sender.server_name());
    let denied = page.iter().filter(|event| event.pdu.parse().is_ok_and(is_due));
    let events = Vec::from_iter(denied.map(|event| event.id.clone()));
    if !events.is_empty() {
        let emptied = services.read(FindStripped { room, events }).await?;
        page.retain(|event| !emptied.contains(&event.id));
    }
    Ok(page)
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
    let state = walk(&ctx, origin, body.room_id, Walk::StateBefore(body.event_id)).await?;
    let ids = |events: Vec<SignedEvent>| events.into_iter().map(|event| event.id).collect();
    Ok(state_ids::Response::new(ids(state.auth_chain), ids(state.events)))
}

async fn auth(ctx: Ctx, request: Signed<event_auth::Request>) -> ApiResult<event_auth::Response> {
    let Signed { origin, body } = request;
    let chain = walk(&ctx, origin, body.room_id, Walk::AuthChain(body.event_id)).await?;
    Ok(event_auth::Response::new(raw(chain.events)))
}
