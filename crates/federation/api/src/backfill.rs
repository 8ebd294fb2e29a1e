//! Fetches the history in a gap of a room's timeline, one page when a client asks for it.

use std::collections::HashMap;

use futures::future::try_join_all;
use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Cursor, Error, Position, Result};
use halyard_protocol::{
    history::ReadTimeline,
    rooms::{FindUnknown, Source, Walk},
};
use ruma::{OwnedEventId, RoomId, api::federation::backfill::get_backfill};
use serde::Deserialize;

use crate::{
    branch::Branch,
    fetch::Fetch,
    guest::first_success,
    history::MAX_BACKFILL_EVENTS,
    room::{admit, own_graph, servers},
};

/// A page that ends inside a fork leaves several of the oldest events without their parents.
const OLDEST_EXAMINED: u32 = 20;
const PARENTS_A_REQUEST: usize = 20;

/// Stores events from just before the commit at `gap`, or fails if no server gives any.
pub async fn backfill(services: &Services, room: &RoomId, gap: Position) -> Result<()> {
    let nothing = || Error::not_found("There is no earlier history");
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    let open =
        if servers.is_empty() { HashMap::new() } else { open_parents(services, room, gap).await? };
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
        if branch.is_empty() { Err(nothing()) } else { Ok(()) }
    })
    .await
}

/// The parents that a commit's oldest events lack, each with its child.
async fn open_parents(
    services: &Services,
    room: &RoomId,
    position: Position,
) -> Result<HashMap<OwnedEventId, OwnedEventId>> {
    #[derive(Deserialize)]
    struct Parents {
        prev_events: Vec<OwnedEventId>,
    }

    let oldest = ReadTimeline {
        room: room.into(),
        after: Cursor::start_of(position),
        before: Cursor::end_of(position),
        backwards: false,
        limit: OLDEST_EXAMINED,
    };
    let oldest = services.read(oldest).await?.entries.into_iter();
    let reads = oldest.map(|it| own_graph(services, room, Walk::Event(it.event.event.id.clone())));
    let mut children = HashMap::new();
    for event in try_join_all(reads).await?.into_iter().flat_map(|found| found.events) {
        let Parents { prev_events } = event.pdu.parse().map_err(Error::bad_json)?;
        children.extend(prev_events.into_iter().map(|parent| (parent, event.id.clone())));
    }
    let events = children.keys().cloned().collect();
    let unknown =
        services.read(FindUnknown { room: room.into(), events, as_parents: true }).await?;
    Ok(unknown.iter().filter_map(|parent| children.remove_entry(parent)).collect())
}
