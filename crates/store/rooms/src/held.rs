//! Walks through every event that we hold of a room, for an operator.
//!
//! The timeline comes first, from its newest event. Then comes what the graph holds besides: state
//! below the floor or from before our join, and soft-failed events, which other servers may show.

use std::{ops::ControlFlow, sync::Arc};

use halyard_graph::{EventNo, Graph, Server, Surroundings};
use halyard_history::Place;
use halyard_model::{CommitNo, Event, MEMBER, Result, StateKey};
use halyard_partition::{Builder, Rows, View};
use halyard_protocol::oversight::{FindEventsOf, FindFiles, Reached, Stretch};
use ruma::RoomId;
use serde_json::{Map, Value};

use crate::{
    query,
    tables::{self, RoomRows},
};

const PAST_THE_TIMELINE: CommitNo = CommitNo(0);
/// Of the events that one query looks at.
const STRETCH_BYTES: usize = 2 << 20;
/// What it counts for to pass over an event.
const LOOK_BYTES: usize = 1024;

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder
        .query(query(server, |server, view, FindFiles { room, before }| {
            let (events, next) = stretch(server, view, &room, before)?;
            Ok((events.iter().flat_map(|event| files_in(event)).collect(), next))
        }))
        .query(query(server, |server, view, FindEventsOf { room, user, before }| {
            let (mut events, next) = stretch(server, view, &room, before)?;
            events.retain(|it| it.sender == user || it.slot() == Some(StateKey::member(&user)));
            Ok((events, next))
        }));
}

/// Goes on after `from`, until `visit` breaks or `bytes` are read. Returns how far it came, unless to the end.
pub fn walk(
    server: &Server,
    rows: &Rows,
    room: &RoomId,
    from: Option<Reached>,
    mut bytes: usize,
    mut visit: impl FnMut(Arc<Event>) -> ControlFlow<()>,
) -> Result<Option<Reached>> {
    let Some(head) = tables::head(rows, room) else { return Ok(None) };
    let (place, end) = match from.unwrap_or((rows.upto(), i64::MAX)) {
        (PAST_THE_TIMELINE, no) => (None, no as EventNo),
        (commit, index) => (Some(Place { commit, index }), EventNo::MAX),
    };
    let (numbers, storage) = (1..end.min(head.last_event() + 1), RoomRows { rows, room });
    let graph = Graph::open(server, room, head, &storage)?;
    let listed = place.into_iter().flat_map(|it| halyard_history::events_before(rows, room, it));
    let listed = listed.map(|(place, event)| ((place.commit, place.index), Some(event)));
    let others = numbers.rev().map(|no| {
        let is_new = !halyard_history::is_listed(rows, room, &storage.id_of(no));
        let event = is_new.then(|| graph.render_held(no)).flatten();
        ((PAST_THE_TIMELINE, no.into()), event.map(Arc::new))
    });
    for (reached, event) in listed.chain(others) {
        bytes = bytes.saturating_sub(event.as_ref().map_or(LOOK_BYTES, |event| event.bytes()));
        if event.is_some_and(|event| visit(event).is_break()) || bytes == 0 {
            return Ok(Some(reached));
        }
    }
    Ok(None)
}

fn stretch(
    server: &Server,
    view: &View,
    room: &RoomId,
    from: Option<Reached>,
) -> Result<Stretch<Arc<Event>>> {
    let mut events = Vec::new();
    let next = walk(server, view, room, from, STRETCH_BYTES, |event| {
        events.push(event);
        ControlFlow::Continue(())
    })?;
    Ok((events, next))
}

/// A member's avatar is left out, since it is mostly the one that they have everywhere.
fn files_in(event: &Event) -> Vec<String> {
    let mut content: Map<String, Value> = event.content.parse().unwrap_or_default();
    if event.kind == MEMBER {
        content.remove("avatar_url");
    }
    let address = |rest: &str| {
        let (server, rest) = rest.split_once('/')?;
        let id =
            rest.split(|it: char| !(it.is_ascii_alphanumeric() || "-_".contains(it))).next()?;
        Some(format!("mxc://{server}/{id}"))
    };
    // Written anew, it has no needless escapes.
    Value::Object(content).to_string().split("mxc://").skip(1).filter_map(address).collect()
}
