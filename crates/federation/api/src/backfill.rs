//! Fetches the history in a gap of a room's timeline, one page when a client asks for it.

use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Error, Position, Result};
use halyard_protocol::rooms::{FindUnknown, ReadGap, Source};
use ruma::{RoomId, api::federation::backfill::get_backfill};

use crate::{
    branch::Branch,
    fetch::Fetch,
    guest::first_success,
    history::MAX_BACKFILL_EVENTS,
    room::{admit, servers},
};

const PARENTS_A_REQUEST: usize = 20;

/// Stores events from just before the commit at `gap`, or fails if no server gives any.
pub async fn backfill(services: &Services, room: &RoomId, gap: Position) -> Result<()> {
    let nothing = || Error::not_found("There is no earlier history");
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    if servers.is_empty() {
        return Err(nothing());
    }
    let open = services.read(ReadGap { room: room.into(), position: gap }).await?;
    let child = open.values().next().ok_or_else(nothing)?;
    // The server that made the room is the likeliest to have all of it.
    servers.sort_by_key(|server| Some(&**server) != room.server_name());
    let open = &open;
    first_success(servers, |server| async move {
        let rules = rules_of(&admit(services, room, &server).await?)?;
        let _permit = services.peers.fetch_permit(&server).await;
        let from = open.keys().take(PARENTS_A_REQUEST).cloned().collect();
        // A full page, however few the client wants, since each page costs a fetch of state.
        let request = get_backfill::v1::Request::new(room.into(), from, MAX_BACKFILL_EVENTS.into());
        let page = services.peers.send(&server, request).await?.pdus;
        let fetch = Fetch { services, server, room: room.into(), rules, is_news: false };
        let mut branch = Branch::behind(open.clone());
        fetch.extend(&mut branch, page).await?;
        fetch.commit(&mut branch, Source::Backfill(child.clone())).await?;
        let events = open.keys().cloned().collect();
        let left =
            services.read(FindUnknown { room: room.into(), events, as_parents: true }).await?;
        if left.len() == open.len() { Err(nothing()) } else { Ok(()) }
    })
    .await
}
