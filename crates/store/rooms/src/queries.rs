//! Questions about a room's graph. They serve other homeservers, the status page and the checks
//! before a write. Clients read history instead.

use halyard_graph::{Graph, Server};
use halyard_model::{Membership, Result};
use halyard_partition::View;
use halyard_protocol::errands::ReadLocalMember;
use halyard_protocol::forks::{Outline, ReadJoinedBefore, ReadMemberships, ReadOutline};
use halyard_protocol::rooms::{
    AdmitServer, FindEvent, FindUnknown, GraphEvents, ReadAllowedRooms, ReadGraph, ReadRoomVersion,
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, RoomVersionId};

use crate::{
    inbox::invites,
    nodes::EVENT_NUMBERS,
    tables::{self, RoomRows},
    turn::unknown_room,
};

pub fn read_room_version(view: &View, query: ReadRoomVersion) -> Result<Option<RoomVersionId>> {
    Ok(tables::head(view, &query.room).map(|head| head.version))
}

pub fn find_event(view: &View, query: FindEvent) -> Result<Option<OwnedRoomId>> {
    let held = EVENT_NUMBERS.scan(view, (&query.event,)).find(|row| {
        tables::head(view, &row.key.1).is_some_and(|head| row.value <= head.last_event())
    });
    Ok(held.map(|row| row.key.1))
}

pub fn admit_server(
    server: &Server,
    view: &View,
    query: AdmitServer,
) -> Result<Option<RoomVersionId>> {
    read(server, view, &query.room, |graph| graph.admit(&query.server))?;
    read_room_version(view, ReadRoomVersion { room: query.room })
}

pub fn read_joined_before(
    server: &Server,
    view: &View,
    ReadJoinedBefore { room, joins }: ReadJoinedBefore,
) -> Result<Vec<OwnedUserId>> {
    Ok(read(server, view, &room, |graph| Ok(graph.joined_before(&joins)))?.unwrap_or_default())
}

pub fn read_memberships(
    server: &Server,
    view: &View,
    ReadMemberships { room, user, events }: ReadMemberships,
) -> Result<Vec<(OwnedEventId, Membership)>> {
    let known = read(server, view, &room, |graph| {
        let with_membership =
            |id: OwnedEventId| graph.membership_after(&id, &user).map(|it| (id, it));
        Ok(events.into_iter().filter_map(with_membership).collect())
    });
    Ok(known?.unwrap_or_default())
}

pub fn read_allowed_rooms(
    server: &Server,
    view: &View,
    query: ReadAllowedRooms,
) -> Result<Vec<OwnedRoomId>> {
    Ok(read(server, view, &query.room, |graph| Ok(graph.allowed_rooms()))?.unwrap_or_default())
}

pub fn read_local_member(
    server: &Server,
    view: &View,
    query: ReadLocalMember,
) -> Result<Option<OwnedUserId>> {
    Ok(read(server, view, &query.room, |graph| Ok(graph.local_member()))?.flatten())
}

pub fn read_graph(server: &Server, view: &View, query: ReadGraph) -> Result<GraphEvents> {
    read(server, view, &query.room, |graph| graph.serve(&query.server, &query.walk))?
        .ok_or_else(unknown_room)
}

pub fn read_outline(server: &Server, view: &View, query: ReadOutline) -> Result<Option<Outline>> {
    read(server, view, &query.room, |graph| graph.outline(query.around.as_deref()))
}

pub fn find_unknown(server: &Server, view: &View, query: FindUnknown) -> Result<Vec<OwnedEventId>> {
    let FindUnknown { room, mut events, as_parents } = query;
    read(server, view, &room, |graph| {
        events.retain(|event| !graph.holds(event, as_parents));
        Ok(())
    })?;
    if !as_parents {
        let held = invites::held_among(view, &room, &events);
        events.retain(|event| held.iter().all(|invite| invite.id != *event));
    }
    Ok(events)
}

/// `None` if the room is unknown.
pub fn read<R>(
    server: &Server,
    view: &View,
    room: &RoomId,
    answer: impl FnOnce(&Graph) -> Result<R>,
) -> Result<Option<R>> {
    let Some(head) = tables::head(view, room) else { return Ok(None) };
    answer(&Graph::open(server, room, head, &RoomRows { rows: view, room })?).map(Some)
}
