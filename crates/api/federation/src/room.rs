//! The questions about a room that several endpoints ask.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_http::Services;
use halyard_model::{Error, Event, Frontier, Membership, Result, SignedEvent, StateKey};
use halyard_peers::by_size;
use halyard_protocol::{
    history::{ReadServers, ReadState},
    rooms::{
        AdmitServer, CheckOrder, Draft, GraphEvents, ReadAllowedRooms, ReadGraph, ReceiveEvents,
        Received, Source, Walk,
    },
};
use ruma::{OwnedRoomId, OwnedServerName, RoomId, RoomVersionId, ServerName, UserId};
use serde_json::value::RawValue;

/// The room's version, unless we do not know the room or its ACL denies `server`.
pub async fn admit(
    services: &Services,
    room: &RoomId,
    server: &ServerName,
) -> Result<RoomVersionId> {
    let version = services.read(AdmitServer { room: room.into(), server: server.into() }).await?;
    version.ok_or_else(|| not_resident(room))
}

/// The same, but it must have a joined member too.
pub async fn admit_member(services: &Services, room: &RoomId, server: &ServerName) -> Result<()> {
    admit(services, room, server).await?;
    match servers(services, room).await?.iter().any(|member| member == server) {
        true => Ok(()),
        false => Err(Error::forbidden(format!("{server} is not in {room}"))),
    }
}

pub fn not_resident(room: &RoomId) -> Error {
    Error::not_found(format!("This server is not in {room}"))
}

pub async fn servers(services: &Services, room: &RoomId) -> Result<Vec<OwnedServerName>> {
    services.read(ReadServers { room: room.into() }).await
}

/// Whether one of our users is joined. Otherwise any state that we hold is stale.
pub async fn is_resident(services: &Services, room: &RoomId) -> Result<bool> {
    Ok(servers(services, room).await?.contains(&services.server_name))
}

/// The current events of these keys, or of all keys.
pub async fn current_state(
    services: &Services,
    room: &RoomId,
    keys: Option<Vec<StateKey>>,
) -> Result<Vec<Arc<Event>>> {
    state_at(services, &*services.feed.fresh().await?, room, keys).await
}

pub async fn state_at(
    services: &Services,
    frontier: &Frontier,
    room: &RoomId,
    keys: Option<Vec<StateKey>>,
) -> Result<Vec<Arc<Event>>> {
    let query = ReadState {
        room: room.into(),
        at: frontier.position,
        non_members: keys.is_none(),
        members: keys.is_none(),
        keys: keys.unwrap_or_default(),
        deleted: false,
    };
    Ok(services.cluster.read(frontier, query).await?.events)
}

pub async fn member_event(
    services: &Services,
    room: &RoomId,
    user: &UserId,
) -> Result<Option<Arc<Event>>> {
    Ok(current_state(services, room, Some(vec![StateKey::member(user)])).await?.pop())
}

pub async fn is_joined(services: &Services, room: &RoomId, user: &UserId) -> Result<bool> {
    let event = member_event(services, room, user).await?;
    Ok(event.is_some_and(|event| event.membership == Some(Membership::Join)))
}

/// Of the rooms whose members may join `room`, one that we can see `user` in.
pub async fn member_of(
    services: &Services,
    room: &RoomId,
    user: &UserId,
) -> Result<Vec<OwnedRoomId>> {
    let allowed = services.read(ReadAllowedRooms { room: room.into() }).await?;
    let checks = allowed.into_iter().map(|room| async move {
        let member =
            is_joined(services, &room, user).await? && is_resident(services, &room).await?;
        Ok::<_, Error>(member.then_some(room))
    });
    let (mut checks, mut outcome) = (FuturesUnordered::from_iter(checks), Ok(Vec::new()));
    while let Some(check) = checks.next().await {
        match check {
            Ok(Some(room)) => return Ok(vec![room]),
            Ok(None) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// Reads the graph with our own right to all of it.
pub async fn own_graph(services: &Services, room: &RoomId, walk: Walk) -> Result<GraphEvents> {
    let server = services.server_name.clone();
    services.read(ReadGraph { room: room.into(), server, walk }).await
}

/// The last moment to refuse a late write: what another server is given cannot be taken back.
pub async fn check_order(services: &Services, room: &RoomId, draft: &Draft) -> Result<()> {
    let check = CheckOrder { room: room.into(), draft: draft.clone(), is_write: false };
    services.cluster.write(check).await
}

/// Adds the event that a handshake produced, and sends it to the room's other servers.
pub async fn add_handshake(services: &Services, room: &RoomId, event: SignedEvent) -> Result<()> {
    let command =
        ReceiveEvents { events: vec![event], ..ReceiveEvents::new(room.into(), Source::Handshake) };
    match services.cluster.write(command).await? {
        Received::Done { mut rejected } => {
            rejected.pop().map_or(Ok(()), |(_, why)| Err(Error::forbidden(why)))
        }
        Received::Missing { .. } => {
            Err(Error::invalid_param("The event cites events that this server does not have"))
        }
    }
}

/// The events and the auth chain, ready to send. A large room's take a while.
pub async fn raw_state(state: GraphEvents) -> (Vec<Box<RawValue>>, Vec<Box<RawValue>>) {
    let bytes = state.events.iter().map(|event| event.pdu.as_str().len()).sum();
    by_size(bytes, || (raw(state.events), raw(state.auth_chain))).await
}

pub fn raw(events: Vec<SignedEvent>) -> Vec<Box<RawValue>> {
    events.iter().map(|event| event.pdu.to_raw()).collect()
}
