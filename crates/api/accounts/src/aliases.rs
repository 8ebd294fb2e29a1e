//! Room aliases: making, listing, deleting and resolving them, here or on their own server.
//!
//! A new room's alias is claimed before the room is made, on another partition. It counts only once
//! the room exists, so a creation that fails halfway leaves the name free.

use std::sync::Arc;

use halyard_http::{ApiResult, Client, Ctx, Open, Routes, Services, Signed, not_in};
use halyard_model::{Error, Event, HISTORY_VISIBILITY, Json, Result, StateKey, Visibility};
use halyard_protocol::{
    accounts::{CreateAlias, DeleteAlias, ListAliases, ResolveAlias},
    history::{ReadServers, ReadState, RoomOf},
    rooms::{AbandonRoom, Draft, PrepareEvent},
};
use ruma::{
    OwnedRoomId, OwnedServerName, RoomAliasId, RoomId, UserId,
    api::{
        client::{
            alias::{create_alias, delete_alias, get_alias},
            room::aliases,
        },
        federation::query::get_room_information as query_directory,
    },
};

use crate::remote;

pub fn routes() -> Routes {
    Routes::new().ruma(create).ruma(get).ruma(delete).ruma(list).ruma(answer_server)
}

/// The room that an alias names, and servers to join it through, the alias's own first.
pub async fn resolve_alias(
    services: &Services,
    alias: &RoomAliasId,
) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
    if alias.server_name() == services.server_name {
        return resolve_local(services, alias).await;
    }
    let request = query_directory::v1::Request::new(alias.to_owned());
    let mut answer = remote::ask(services, alias.server_name(), request).await?;
    answer.servers.sort_by_key(|server| server != alias.server_name());
    Ok((answer.room_id, answer.servers))
}

/// The same, but a bridge is asked to make an alias of ours that is unknown.
pub async fn resolve_or_provide_alias(
    services: &Services,
    alias: &RoomAliasId,
) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
    let resolved = resolve_alias(services, alias).await;
    let is_unknown = alias.server_name() == services.server_name
        && resolved.as_ref().is_err_and(Error::is_refusal);
    match is_unknown && services.bridges.provide_alias(alias).await? {
        true => resolve_local(services, alias).await,
        false => resolved,
    }
}

fn no_such_alias() -> Error {
    Error::not_found("There is no such alias")
}

async fn resolve_local(
    services: &Services,
    alias: &RoomAliasId,
) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
    let Some((room, true)) = look_up(services, alias).await? else {
        return Err(no_such_alias());
    };
    let mut servers = services.read(ReadServers { room: room.clone() }).await?;
    servers.sort_by_key(|server| *server != services.server_name);
    Ok((room, servers))
}

/// The room that an alias is stored with, and whether it exists.
async fn look_up(services: &Services, alias: &RoomAliasId) -> Result<Option<(OwnedRoomId, bool)>> {
    let frontier = services.feed.fresh().await?;
    let stored = services.cluster.read(&frontier, ResolveAlias { alias: alias.to_owned() }).await?;
    let Some((room, user)) = stored else { return Ok(None) };
    // Whoever makes an alias is in its room, or makes the room.
    let standing = services.cluster.read(&frontier, RoomOf { room: room.clone(), user }).await?;
    Ok(Some((room, standing.is_some())))
}

/// Refused with 409 if the alias names a room that exists.
pub async fn claim_alias(
    services: &Services,
    alias: &RoomAliasId,
    room: &RoomId,
    creator: &UserId,
) -> Result<()> {
    let mut replaces = None;
    if let Some((unmade, false)) = look_up(services, alias).await?
        && unmade != room
    {
        let abandon = AbandonRoom { room: unmade.clone(), alias: Some(alias.to_owned()) };
        let is_abandoned = services.cluster.write(abandon).await?;
        replaces = is_abandoned.then_some(unmade);
    }
    let (alias, room, creator) = (alias.to_owned(), room.to_owned(), creator.to_owned());
    services.cluster.write(CreateAlias { alias, room, creator, replaces }).await
}

/// Whoever may set a room's canonical alias may delete any of its aliases.
pub async fn moderates(services: &Services, user: &UserId, room: &RoomId) -> Result<bool> {
    let draft = Draft {
        sender: user.to_owned(),
        kind: "m.room.canonical_alias".into(),
        state_key: Some(String::new()),
        content: Json::empty_object(),
    };
    let trial = PrepareEvent { room: room.to_owned(), draft, member_of: Vec::new() };
    match services.cluster.write(trial).await {
        Err(error) if !error.is_refusal() => Err(error),
        outcome => Ok(outcome.is_ok()),
    }
}

async fn create(
    ctx: Ctx,
    Client { user, bridge, body, .. }: Client<create_alias::v3::Request>,
) -> ApiResult<create_alias::v3::Response> {
    let (alias, room) = (body.room_alias, body.room_id);
    if alias.server_name() != ctx.server_name {
        let message = format!("An alias made here must end in :{}", ctx.server_name);
        return Err(Error::invalid_param(message).into());
    }
    ctx.bridges.check_alias(bridge.as_deref(), &alias).await?;
    let maker = ctx.bridges.member_for(user, bridge.as_deref(), &room).await?;
    claim_alias(&ctx, &alias, &room, &maker.ok_or_else(|| not_in(&room))?).await?;
    Ok(create_alias::v3::Response::new())
}

async fn get(
    ctx: Ctx,
    Open { address, body }: Open<get_alias::v3::Request>,
) -> ApiResult<get_alias::v3::Response> {
    remote::pace_stranger(&ctx, address, body.room_alias.server_name())?;
    let (room, servers) = resolve_or_provide_alias(&ctx, &body.room_alias).await?;
    Ok(get_alias::v3::Response::new(room, servers))
}

async fn answer_server(
    ctx: Ctx,
    Signed { body, .. }: Signed<query_directory::v1::Request>,
) -> ApiResult<query_directory::v1::Response> {
    if body.room_alias.server_name() != ctx.server_name {
        return Err(no_such_alias().into());
    }
    let (room, servers) = resolve_or_provide_alias(&ctx, &body.room_alias).await?;
    Ok(query_directory::v1::Response::new(room, servers))
}

async fn delete(
    ctx: Ctx,
    Client { user, bridge, body, .. }: Client<delete_alias::v3::Request>,
) -> ApiResult<delete_alias::v3::Response> {
    let alias = body.room_alias;
    let (room, _) = resolve_local(&ctx, &alias).await?;
    ctx.bridges.check_alias(bridge.as_deref(), &alias).await?;
    let moderates = bridge.is_some() || moderates(&ctx, &user, &room).await?;
    ctx.cluster.write(DeleteAlias { alias, user, room, moderates }).await?;
    Ok(delete_alias::v3::Response::new())
}

async fn list(ctx: Ctx, client: Client<aliases::v3::Request>) -> ApiResult<aliases::v3::Response> {
    let room = client.body.room_id.clone();
    if !is_world_readable(&ctx, &room).await?
        && !ctx.worker.is_joined(&client.user, &room).await?
        && !ctx.is_admin(&client).await?
    {
        return Err(not_in(&room).into());
    }
    let query = ListAliases { room };
    Ok(aliases::v3::Response::new(ctx.cluster.read_all(&ctx.feed.current(), query).await?.concat()))
}

async fn is_world_readable(services: &Services, room: &RoomId) -> Result<bool> {
    let setting = setting(services, room, HISTORY_VISIBILITY).await?;
    Ok(Visibility::set_by(setting.as_deref()) == Visibility::WorldReadable)
}

async fn setting(services: &Services, room: &RoomId, kind: &str) -> Result<Option<Arc<Event>>> {
    let (frontier, keys) = (services.feed.current(), vec![StateKey::new(kind, "")]);
    let (room, at) = (room.to_owned(), frontier.position);
    let query = ReadState { room, at, non_members: false, members: false, keys, deleted: false };
    Ok(services.cluster.read(&frontier, query).await?.events.pop())
}
