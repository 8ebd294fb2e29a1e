//! Fetches a room's history from before we joined, one page when a client asks for it.

use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Error, Result};
use halyard_protocol::rooms::{Source, Walk};
use ruma::{EventId, OwnedEventId, RoomId, api::federation::backfill::get_backfill};
use serde::Deserialize;

use crate::{
    branch::Branch,
    fetch::Fetch,
    guest::first_success,
    history::MAX_BACKFILL_EVENTS,
    room::{admit, own_graph, servers},
};

/// Stores up to about `limit` ancestors of `oldest`, or fails if no server gives any.
pub async fn backfill(
    services: &Services,
    room: &RoomId,
    oldest: &EventId,
    limit: u32,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Parents {
        prev_events: Vec<OwnedEventId>,
    }

    let nothing = || Error::not_found("There is no earlier history");
    let event = own_graph(services, room, Walk::Event(oldest.into())).await?.events.pop();
    let parents: Parents = event.ok_or_else(nothing)?.pdu.parse().map_err(Error::bad_json)?;
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    // The server that made the room is the likeliest to have all of it.
    servers.sort_by_key(|server| Some(&**server) != room.server_name());
    let parents = &parents.prev_events;
    first_success(servers, |server| async move {
        let rules = rules_of(&admit(services, room, &server).await?)?;
        let fetch = Fetch { services, server, room: room.into(), rules };
        let wanted = fetch.unknown(parents.clone(), true).await?;
        if wanted.is_empty() {
            return Err(nothing());
        }
        let _turn = services.peers.fetch_turn(&fetch.server).await;
        let limit = limit.clamp(1, MAX_BACKFILL_EVENTS).into();
        let request = get_backfill::v1::Request::new(room.into(), wanted.clone(), limit);
        let page = services.peers.send(&fetch.server, request).await?.pdus;
        let mut branch = Branch::behind(oldest, wanted);
        fetch.extend(&mut branch, page).await?;
        fetch.commit(&mut branch, Source::Backfill).await?;
        if branch.is_empty() { Err(nothing()) } else { Ok(()) }
    })
    .await
}
