//! A user's own membership: here if we are in the room, and through another server if not.

use std::time::Duration;

use halyard_http::{ApiResult, Client, Ctx, Routes};
use halyard_model::{Error, Membership, Result};
use halyard_protocol::{
    history::{Forget, RoomOf},
    rooms::SendEvent,
};
use ruma::{
    OwnedRoomId, OwnedRoomOrAliasId, OwnedServerName, RoomId,
    api::client::{
        knock::knock_room::v3 as knock,
        membership::{
            forget_room::v3 as forget, join_room_by_id::v3 as by_id,
            join_room_by_id_or_alias::v3 as by_name, leave_room::v3 as leave,
        },
    },
};

use crate::membership::{MemberChange, no_third_parties, plain_send};

/// A forgotten room's partition is no longer needed, if that can be noted in this time.
const ABSENCE_WAIT: Duration = Duration::from_millis(700);

pub fn routes() -> Routes {
    Routes::new().ruma(join_by_id).ruma(join_by_name).ruma(knock).ruma(leave).ruma(forget)
}

async fn join_by_id(ctx: Ctx, request: Client<by_id::Request>) -> ApiResult<by_id::Response> {
    let Client { user, body, .. } = request;
    body.third_party_signed.map_or(Ok(()), |_| Err(no_third_parties()))?;
    let join = MemberChange::own(&user, Membership::Join, body.reason);
    change(&ctx, &body.room_id, join, Vec::new()).await?;
    Ok(by_id::Response::new(body.room_id))
}

async fn join_by_name(ctx: Ctx, request: Client<by_name::Request>) -> ApiResult<by_name::Response> {
    let Client { user, body, .. } = request;
    body.third_party_signed.map_or(Ok(()), |_| Err(no_third_parties()))?;
    let (room, via) = locate(&ctx, body.room_id_or_alias, body.via).await?;
    change(&ctx, &room, MemberChange::own(&user, Membership::Join, body.reason), via).await?;
    Ok(by_name::Response::new(room))
}

async fn knock(ctx: Ctx, request: Client<knock::Request>) -> ApiResult<knock::Response> {
    let Client { user, body, .. } = request;
    let (room, via) = locate(&ctx, body.room_id_or_alias, body.via).await?;
    change(&ctx, &room, MemberChange::own(&user, Membership::Knock, body.reason), via).await?;
    Ok(knock::Response::new(room))
}

async fn leave(ctx: Ctx, request: Client<leave::Request>) -> ApiResult<leave::Response> {
    let Client { user, is_suspended, body, .. } = request;
    let leave = MemberChange::own(&user, Membership::Leave, body.reason.filter(|_| !is_suspended));
    change(&ctx, &body.room_id, leave, Vec::new()).await?;
    Ok(leave::Response::new())
}

async fn forget(ctx: Ctx, request: Client<forget::Request>) -> ApiResult<forget::Response> {
    let (room, user) = (request.body.room_id, request.user);
    ctx.cluster.write(Forget { room: room.clone(), user: user.clone() }).await?;
    let noting = Box::pin(ctx.cluster.note_absence(RoomOf { room, user }));
    drop(tokio::time::timeout(ABSENCE_WAIT, noting).await);
    Ok(forget::Response::new())
}

/// The room's id, and servers that may be in it.
pub async fn locate(
    ctx: &Ctx,
    name: OwnedRoomOrAliasId,
    mut via: Vec<OwnedServerName>,
) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
    match OwnedRoomId::try_from(name) {
        Ok(room) => Ok((room, via)),
        Err(alias) => {
            let (room, servers) =
                halyard_account_api::resolve_or_provide_alias(ctx, &alias).await?;
            via.extend(servers);
            Ok((room, via))
        }
    }
}

pub async fn change(
    ctx: &Ctx,
    room: &RoomId,
    change: MemberChange<'_>,
    via: Vec<OwnedServerName>,
) -> Result<()> {
    let membership = change.membership;
    let user = change.sender;
    let draft = change.draft(ctx).await?;
    let send =
        |member_of| ctx.cluster.write(SendEvent { member_of, ..plain_send(room, draft.clone()) });
    let mut sent = send(Vec::new()).await;
    // Few rooms are restricted and few invites late, so only a refused join pays for finding out.
    if membership == Membership::Join && matches!(sent, Err(Error::Refused { status: 403, .. })) {
        let member_of = halyard_federation::member_of(ctx, room, user).await?;
        if !member_of.is_empty() || halyard_federation::fetch_held_invite(ctx, room, user).await? {
            sent = send(member_of).await;
        }
    }
    if membership != Membership::Leave && sent.as_ref().is_err_and(needs_another_server) {
        ctx.require_unblocked(room).await?;
    }
    match sent {
        Err(error) if needs_another_server(&error) => match membership {
            Membership::Join => halyard_federation::join(ctx, room, draft, via).await,
            Membership::Knock => halyard_federation::knock(ctx, room, draft, via).await,
            _ => halyard_federation::leave(ctx, room, draft).await,
        },
        outcome => outcome.map(drop),
    }
}

/// We are not in the room, or none of our users can vouch for a restricted join.
fn needs_another_server(error: &Error) -> bool {
    const CODES: [&str; 3] =
        ["M_NOT_FOUND", "M_UNABLE_TO_GRANT_JOIN", "M_UNABLE_TO_AUTHORISE_JOIN"];
    matches!(error, Error::Refused { code, .. } if CODES.contains(&code.as_str()))
}
