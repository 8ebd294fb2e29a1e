//! `createRoom`.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_account_api::{claim_alias, unanswered::Attempt};
use halyard_federation::{invite_or_keep_trying, member_event};
use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_model::{Cursor, Error, Event, Membership, Result, SignedEvent, StateKey};
use halyard_protocol::{
    accounts::DeleteAlias,
    history::{ReadTimeline, RoomOf},
    rooms::{AbandonRoom, CreateListedRoom, CreateRoom, Draft},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomAliasId, OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::client::room::{
        Visibility,
        create_room::v3::{Request, Response},
    },
};
use serde_json::json;

use crate::{
    membership::MemberChange,
    new_room::NewRoom,
    paging::LARGEST_PAGE,
    send::{check_invitee, invitee},
};

/// How often a new room draws another id, because its partition is down.
const REDRAWS: usize = 32;
/// How many unanswered tries a request goes through, for one whose room it can be given.
const EARLIER_TRIES: usize = 8;
/// Of invitees, whose servers may be slow.
const PROFILES_AT_ONCE: usize = 32;

pub async fn create_room(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, device, bridge, body, .. } = request;
    let mut attempt = Attempt::new(&ctx, user.clone(), &format!("{device:?} {body:?}"));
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
    let invite = |target| {
        let own = MemberChange::own(&user, Membership::Invite, None);
        MemberChange { target, is_direct: body.is_direct, ..own }.draft(&ctx)
    };
    let invites = stream::iter(Vec::from_iter(body.invite.iter().map(|it| invite(it))));
    let mut invites: Vec<_> = invites.buffered(PROFILES_AT_ONCE).try_collect().await?;
    remote_invites.extend(invites.extract_if(.., invites_remote));
    drafts.extend(invites);

    if let Some(room) = adopt_earlier(&ctx, &user, &body.invite, &mut attempt).await? {
        attempt.during(invite_remotes(&ctx, &room, remote_invites)).await?;
        return Ok(attempt.answer(Response::new(room)));
    }

    if let Some(alias) = &alias {
        ctx.bridges.check_alias(bridge.as_deref(), alias).await?;
    }
    let command = CreateRoom { room: room.clone(), version: new_room.version, create, drafts };
    let is_public = body.visibility == Visibility::Public;
    attempt.make(room.as_str(), make(&ctx, &user, alias, command, is_public)).await?;
    attempt.during(invite_remotes(&ctx, &room, remote_invites)).await?;
    Ok(attempt.answer(Response::new(room)))
}

/// The alias goes first: if it is taken, no room may be left behind.
async fn make(
    services: &Services,
    user: &UserId,
    alias: Option<OwnedRoomAliasId>,
    command: CreateRoom,
    is_listed: bool,
) -> Result<()> {
    let room = command.room.clone();
    if let Some(alias) = &alias {
        claim_alias(services, alias, &room, user).await.map_err(|error| match error {
            Error::Refused { status: 409, message, .. } => {
                Error::refused(400, "M_ROOM_IN_USE", message)
            }
            other => other,
        })?;
    }
    let created = match is_listed {
        true => services.cluster.write(CreateListedRoom(command)).await,
        false => services.cluster.write(command).await,
    };
    if let (Err(Error::Refused { .. } | Error::Overloaded { .. }), Some(alias)) = (&created, alias)
    {
        // This only saves space, so its failure does not matter.
        let delete = DeleteAlias { alias, user: user.into(), room, moderates: false };
        _ = services.cluster.write(delete).await;
    }
    created
}

/// The room of an equal request that got no answer. Only its partition can say whether it was made,
/// so this fails while that is down.
async fn adopt_earlier(
    services: &Services,
    user: &UserId,
    invited: &[OwnedUserId],
    attempt: &mut Attempt,
) -> Result<Option<OwnedRoomId>> {
    for _ in 0..EARLIER_TRIES {
        let Some(made) = attempt.earlier(services).await? else { break };
        let room = RoomId::parse(&made.id).map_err(Error::invalid_param)?;
        // Its commit could otherwise land after ours.
        let abandon = AbandonRoom { room: room.clone(), alias: None };
        let is_unmade = services.cluster.write(abandon).await?;
        if is_unmade || !is_as_made(services, &room, user, invited).await? {
            attempt.take(&made).await?;
        } else if attempt.adopt(made).await? {
            return Ok(Some(room));
        }
    }
    Ok(None)
}

/// Whether all that has happened in a room since it was made are the invites and joins of `invited`.
async fn is_as_made(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    invited: &[OwnedUserId],
) -> Result<bool> {
    let own = services.read(RoomOf { room: room.into(), user: user.into() }).await?;
    let Some(join) = own.and_then(|own| own.memberships.into_iter().next()) else {
        return Ok(false);
    };
    let [after, before] = [join.position, services.feed.current().position].map(Cursor::end_of);
    let since =
        ReadTimeline { room: room.into(), after, before, backwards: true, limit: LARGEST_PAGE };
    let since = services.read(since).await?;
    let keys = BTreeSet::from_iter(invited.iter().map(|user| Some(StateKey::member(user))));
    let is_as_asked = |event: &Event| {
        keys.contains(&event.slot())
            && matches!(event.membership, Some(Membership::Invite | Membership::Join))
    };
    Ok(!since.more && since.entries.iter().all(|it| is_as_asked(&it.event.event)))
}

/// Those who have no membership yet. This fails only if an invite can be neither made nor stored.
async fn invite_remotes(services: &Services, room: &RoomId, invites: Vec<Draft>) -> Result<()> {
    for invite in invites {
        let Ok(Some(invitee)) = invitee(&invite) else { continue };
        if member_event(services, room, invitee).await?.is_none() {
            invite_or_keep_trying(services, room, invite).await?;
        }
    }
    Ok(())
}

pub fn create_event(services: &Services, new_room: &NewRoom) -> Result<(OwnedRoomId, SignedEvent)> {
    let map = services.cluster.map();
    let draw = || {
        let nonce = RoomId::new_v1(&services.server_name);
        let nonce = nonce.strip_sigil().split(':').next().unwrap_or_default();
        let now = ruma::UInt::new_saturating(halyard_model::agreed_ms());
        create_event_from(services, new_room, nonce, MilliSecondsSinceUnixEpoch(now))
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
