//! What may be learnt of a room without joining it, from our state or from a server that is in it.

use std::time::Duration;

use halyard_account_api::ask_server;
use halyard_http::{ApiResult, Client, Ctx, Extract, Incoming, Open, Services};
use halyard_model::{Error, Event, Membership, Result, object};
use halyard_protocol::{
    accounts::ResolveAlias,
    finding::{DescribeRoom, is_open, shown_join_rule},
    history::{ReadServers, RoomOf},
};
use ruma::{
    OwnedRoomAliasId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId,
    api::{
        client::room::get_summary::v1::{Request, Response},
        federation::space::get_hierarchy::v1 as remote,
    },
    events::{room::member::MembershipState, space::child::HierarchySpaceChildEvent},
    room::{JoinRuleSummary, RoomSummary},
    serde::Raw,
};
use serde_json::json;
use tokio::time::timeout;

use crate::join::locate;

const SERVERS_TRIED: usize = 3;
const PATIENCE: Duration = Duration::from_secs(3);
const MOST_ALLOWED_ROOMS: usize = 20;

pub struct Described {
    pub summary: RoomSummary,
    pub children: Vec<Raw<HierarchySpaceChildEvent>>,
}

#[derive(Clone, Copy)]
pub enum Asker<'a> {
    Stranger,
    User(&'a UserId),
    Server(&'a ServerName),
}

impl Asker<'_> {
    async fn standing(self, services: &Services, room: &RoomId) -> Result<Option<Membership>> {
        let (frontier, room) = (services.feed.current(), room.to_owned());
        Ok(match self {
            Self::Stranger => None,
            Self::User(user) => {
                let standing = services.cluster.read(&frontier, RoomOf { room, user: user.into() });
                standing.await?.and_then(|standing| standing.membership())
            }
            Self::Server(server) => {
                let servers = services.cluster.read(&frontier, ReadServers { room }).await?;
                servers.iter().any(|it| it == server).then_some(Membership::Join)
            }
        })
    }

    /// Whether the asker is in the room, or could read it, join it or knock.
    pub async fn may_see(self, services: &Services, room: &RoomSummary) -> Result<bool> {
        match self.standing(services, &room.room_id).await? {
            Some(Membership::Join | Membership::Invite) => return Ok(true),
            Some(Membership::Ban) => return Ok(false),
            _ => {}
        }
        if let JoinRuleSummary::Restricted(rule) = &room.join_rule {
            for allowed in rule.allowed_room_ids.iter().take(MOST_ALLOWED_ROOMS) {
                if self.standing(services, allowed).await? == Some(Membership::Join) {
                    return Ok(true);
                }
            }
        }
        Ok(is_open(room))
    }
}

/// `None` unless one of our users is in the room.
pub async fn describe_here(
    services: &Services,
    room: &RoomId,
    with_children: bool,
) -> Result<Option<Described>> {
    let query = DescribeRoom { room: room.to_owned(), with_children };
    let Some(found) = services.cluster.read(&services.feed.current(), query).await? else {
        return Ok(None);
    };
    let strip = |event: &Event| {
        Raw::from(&object! {
            "type": event.kind,
            "state_key": event.state_key,
            "sender": event.sender,
            "origin_server_ts": event.origin_server_ts,
            "content": event.content.to_raw(),
        })
    };
    let children = found.children.iter().map(|event| strip(event)).collect();
    let Ok(summary) = found.summary.parse() else { return Ok(None) };
    Ok(Some(Described { summary: with_true_alias(services, summary).await, children }))
}

/// A room's state goes on naming an alias of ours that was deleted, and that may now lead elsewhere.
/// It is left out then, and also while its partition does not say.
pub async fn with_true_alias(services: &Services, mut summary: RoomSummary) -> RoomSummary {
    let is_ours = |alias: &mut OwnedRoomAliasId| alias.server_name() == services.server_name;
    if let Some(alias) = summary.canonical_alias.take_if(is_ours) {
        let (frontier, query) = (services.feed.current(), ResolveAlias { alias: alias.clone() });
        let named = timeout(PATIENCE, services.cluster.read(&frontier, query)).await;
        let is_true = matches!(named, Ok(Ok(Some((room, _)))) if room == summary.room_id);
        summary.canonical_alias = is_true.then_some(alias);
    }
    summary
}

/// `None` unless one of the first few servers answers soon.
pub async fn describe_elsewhere(
    services: &Services,
    room: &RoomId,
    via: &[OwnedServerName],
) -> Option<Described> {
    for server in via.iter().filter(|it| **it != services.server_name).take(SERVERS_TRIED) {
        let asking = ask_server(services, server, remote::Request::new(room.to_owned()));
        if let Ok(Ok(remote::Response { room: mut found, .. })) = timeout(PATIENCE, asking).await
            && found.summary.room_id == room
        {
            found.summary.join_rule = shown_join_rule(found.summary.join_rule);
            return Some(Described { summary: found.summary, children: found.children_state });
        }
    }
    None
}

/// A request for a summary, which needs no login.
pub struct Visitor(Option<OwnedUserId>, Request);

impl Extract for Visitor {
    type Request = Request;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let has_token = incoming.request.headers().contains_key("authorization")
            || incoming.request.uri().query().is_some_and(|it| it.contains("access_token="));
        if has_token {
            let Client { user, body, .. } = Client::extract(services, incoming).await?;
            return Ok(Self(Some(user), body));
        }
        let Open { address, body } = Open::extract(services, incoming).await?;
        services.write_limiter.check_address(address)?;
        services.feed.fresh().await?;
        Ok(Self(None, body))
    }
}

pub async fn get(ctx: Ctx, Visitor(user, request): Visitor) -> ApiResult<Response> {
    let (room, via) = locate(&ctx, request.room_id_or_alias, request.via).await?;
    let found = match describe_here(&ctx, &room, false).await? {
        None if user.is_some() => describe_elsewhere(&ctx, &room, &via).await,
        found => found,
    };
    let asker = user.as_deref().map_or(Asker::Stranger, Asker::User);
    let mut response = match found {
        Some(found) if asker.may_see(&ctx, &found.summary).await? => Response::new(found.summary),
        _ => return Err(Error::not_found("There is no such room that you may see").into()),
    };
    if user.is_some() {
        let membership = asker.standing(&ctx, &room).await?.unwrap_or(Membership::Leave);
        response.membership = json!(membership).as_str().map(MembershipState::from);
    }
    Ok(response)
}
