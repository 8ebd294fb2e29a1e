//! `createRoom`.

use halyard_account_api::claim_alias;
use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_model::{Error, Format, Membership, Result, SignedEvent};
use halyard_protocol::{
    accounts::DeleteAlias,
    finding::SetListed,
    rooms::{CreateListedRoom, CreateRoom, Draft},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, RoomId,
    api::client::room::{
        Visibility,
        create_room::v3::{Request, Response},
    },
};
use serde_json::json;

use crate::{
    membership::MemberChange,
    new_room::NewRoom,
    send::{check_invitee, invitee},
};

/// How often a new room draws another id, because its partition is down.
const REDRAWS: usize = 32;

pub async fn create_room(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, bridge, body, .. } = request;
    let new_room = NewRoom::new(&body, &user)?;
    let (room, create) = create_event(&ctx, &new_room)?;
    let alias = new_room.alias(&ctx.server_name)?;

    let join = MemberChange::own(&user, Membership::Join, None).draft(&ctx).await?;
    let mut drafts = new_room.drafts(join.content, alias.as_deref())?;
    let invites_remote =
        |it: &mut Draft| matches!(invitee(it), Ok(Some(user)) if !ctx.is_local(user));
    let mut remote_invites = Vec::from_iter(drafts.extract_if(.., invites_remote));
    for draft in &drafts {
        check_invitee(&ctx, draft).await?;
    }
    for target in &body.invite {
        let invite = MemberChange {
            target,
            is_direct: body.is_direct,
            ..MemberChange::own(&user, Membership::Invite, None)
        };
        let queue = if ctx.is_local(target) { &mut drafts } else { &mut remote_invites };
        queue.push(invite.draft(&ctx).await?);
    }

    // The alias goes first: if it is taken, no room may be left behind.
    if let Some(alias) = &alias {
        ctx.bridges.check_alias(bridge.as_deref(), alias).await?;
        claim_alias(&ctx, alias, &room, &user).await.map_err(|error| match error {
            Error::Refused { status: 409, message, .. } => {
                Error::refused(400, "M_ROOM_IN_USE", message)
            }
            other => other,
        })?;
    }
    let version = new_room.version;
    let command = CreateRoom { room: room.clone(), version, create, drafts };
    let is_public = body.visibility == Visibility::Public;
    let is_listed_at_once = is_public && ctx.cluster.format() >= Format(6);
    let created = match is_listed_at_once {
        true => ctx.cluster.write(CreateListedRoom(command)).await,
        false => ctx.cluster.write(command).await,
    };
    if let (Err(Error::Refused { .. } | Error::Overloaded { .. }), Some(alias)) = (&created, alias)
    {
        // This only saves space, so its failure does not matter.
        let (user, room) = (user.clone(), room.clone());
        _ = ctx.cluster.write(DeleteAlias { alias, user, room, moderates: false }).await;
    }
    created?;

    if is_public && !is_listed_at_once {
        let listing = SetListed { room: room.clone(), is_listed: true };
        ctx.cluster.write(listing).await.map_err(Error::unavailable)?;
    }
    for invite in remote_invites {
        // This fails only if the invite can be neither made nor stored.
        halyard_federation::invite_or_keep_trying(&ctx, &room, invite)
            .await
            .map_err(Error::in_doubt)?;
    }
    Ok(Response::new(room))
}

pub fn create_event(services: &Services, new_room: &NewRoom) -> Result<(OwnedRoomId, SignedEvent)> {
    let map = services.cluster.map();
    let draw = || {
        let nonce = RoomId::new_v1(&services.server_name);
        let nonce = nonce.strip_sigil().split(':').next().unwrap_or_default();
        create_event_from(services, new_room, nonce, MilliSecondsSinceUnixEpoch::now())
    };
    for _ in 0..REDRAWS {
        let (room, create) = draw()?;
        if map.has_live_majority(map.partition_of(room.as_str())) {
            return Ok((room, create));
        }
    }
    draw()
}

/// The same arguments give the same room id.
pub fn create_event_from(
    services: &Services,
    new_room: &NewRoom,
    nonce: &str,
    at: MilliSecondsSinceUnixEpoch,
) -> Result<(OwnedRoomId, SignedEvent)> {
    let id_is_hash = new_room.rules.authorization.room_create_event_id_as_room_id;
    let mut content = new_room.create_content()?;
    let chosen_id =
        (!id_is_hash).then(|| RoomId::parse(format!("!{nonce}:{}", services.server_name)));
    let chosen_id = chosen_id.transpose().map_err(Error::invalid_param)?;
    if id_is_hash {
        // Otherwise two rooms made by one user in one millisecond would share an id.
        content.insert("org.halyard.nonce".into(), json!(nonce));
    }
    let mut event = json!({
        "type": "m.room.create",
        "state_key": "",
        "sender": new_room.creator,
        "content": content,
        "origin_server_ts": at,
        "depth": 1,
        "prev_events": [],
        "auth_events": [],
    });
    if let Some(id) = &chosen_id {
        event["room_id"] = json!(id);
    }
    let event = serde_json::from_value(event).map_err(Error::bad_json)?;
    let create = services.identity.sign_event(event, &new_room.rules)?;
    let hashed_id = || RoomId::new_v2(create.id.localpart()).expect("a hash is a valid room id");
    Ok((chosen_id.unwrap_or_else(hashed_id), create))
}
