//! What a server's admin can do in a room, by acting as its local members. The room's own rules still hold.

use halyard_http::Ctx;
use halyard_model::{Error, Event, Json, Membership, Result, StateKey};
use halyard_protocol::{
    history::{ReadState, RoomOf},
    rooms::{Draft, SendEvent},
};
use halyard_rules::Powers;
use ruma::{
    OwnedRoomId, OwnedRoomOrAliasId, RoomId, UserId, events::room::power_levels::UserPowerLevel,
};
use serde_json::{Value, json};

use crate::{
    join::{change, locate},
    membership::MemberChange,
};

const POWER_LEVELS: &str = "m.room.power_levels";

async fn membership(ctx: &Ctx, room: &RoomId, user: &UserId) -> Result<Option<Membership>> {
    let standing = ctx.read(RoomOf { room: room.into(), user: user.into() }).await?;
    Ok(standing.and_then(|it| it.membership()))
}

async fn invite(ctx: &Ctx, room: &RoomId, sender: &UserId, target: &UserId) -> Result<()> {
    let invite = MemberChange { target, ..MemberChange::own(sender, Membership::Invite, None) };
    ctx.cluster.write(SendEvent::new(room.into(), invite.draft(ctx).await?)).await.map(drop)
}

/// Joins a local user to a room. If that takes an invite, `admin` must be able to give one.
pub async fn force_join(
    ctx: &Ctx,
    admin: &UserId,
    user: &UserId,
    room: OwnedRoomOrAliasId,
) -> Result<OwnedRoomId> {
    let (room, via) = locate(ctx, room, Vec::new()).await?;
    // Another join would replace a name that they have chosen for this room.
    if membership(ctx, &room, user).await? == Some(Membership::Join) {
        return Ok(room);
    }
    let join = || change(ctx, &room, MemberChange::own(user, Membership::Join, None), via.clone());
    match join().await {
        Err(Error::Refused { status: 403, .. })
            if membership(ctx, &room, admin).await? == Some(Membership::Join) =>
        {
            invite(ctx, &room, admin, user).await?;
            join().await?;
        }
        joined => joined?,
    }
    Ok(room)
}

/// Has the most powerful local member give a local user their own level, and invite them.
pub async fn make_room_admin(ctx: &Ctx, user: &UserId, room: OwnedRoomOrAliasId) -> Result<()> {
    let (room, _) = locate(ctx, room, Vec::new()).await?;
    let log = ctx.feed.fresh().await?;
    let keys = ["m.room.create", POWER_LEVELS].map(|kind| StateKey::new(kind, "")).into();
    let (at, non_members, deleted) = (log.position, false, false);
    let query = ReadState { room: room.clone(), at, non_members, members: true, keys, deleted };
    let state = ctx.cluster.read(&log, query).await?.events;
    let setting = |kind: &str| state.iter().find(|event| event.kind == kind).cloned();
    let powers =
        Powers::in_state(setting).ok_or_else(|| Error::not_found("There is no such room"))?;
    let is_able = |it: &&std::sync::Arc<Event>| {
        it.membership == Some(Membership::Join)
            && ctx.is_local(&it.sender)
            && powers.may_send(it.sender.as_str(), POWER_LEVELS, true)
    };
    let giver =
        state.iter().filter(is_able).map(|it| &it.sender).max_by_key(|it| powers.of(it.as_str()));
    let nobody = || {
        Error::refused(
            400,
            "M_UNKNOWN",
            "No member of this server may change the room's power levels",
        )
    };
    let giver = giver.ok_or_else(nobody)?;

    let stored = setting(POWER_LEVELS).map(|it| it.content.parse::<Value>());
    let stored = stored.transpose().map_err(Error::bad_json)?;
    let level = match powers.of(giver.as_str()) {
        UserPowerLevel::Int(level) => level.into(),
        // A creator's level cannot be given. This is enough for all that the room's levels name.
        _ => stored.as_ref().and_then(highest_number).unwrap_or(0).max(100),
    };
    if powers.of(user.as_str()) < UserPowerLevel::Int(ruma::Int::new_saturating(level)) {
        let mut content = stored.unwrap_or_else(|| match powers.of(giver.as_str()) {
            UserPowerLevel::Int(_) => json!({ "users": { giver.as_str(): level } }),
            _ => json!({}),
        });
        content["users"][user.as_str()] = level.into();
        let (sender, kind, state_key) = (giver.clone(), POWER_LEVELS.into(), Some(String::new()));
        let draft = Draft { sender, kind, state_key, content: Json::of(&content) };
        ctx.cluster.write(SendEvent::new(room.clone(), draft)).await?;
    }
    match membership(ctx, &room, user).await? {
        Some(Membership::Join | Membership::Invite) => Ok(()),
        _ => invite(ctx, &room, giver, user).await,
    }
}

fn highest_number(value: &Value) -> Option<i64> {
    value.as_i64().or_else(|| value.as_object()?.values().filter_map(highest_number).max())
}
