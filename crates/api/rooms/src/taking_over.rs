//! What a server's admin can do in a room, by acting as its local members. The room's own rules still hold.

use futures::try_join;
use halyard_http::Ctx;
use halyard_model::{Error, Event, Json, MEMBER, Membership, Result, StateKey};
use halyard_protocol::{
    finding::ReadBans,
    history::{ReadState, RoomOf, State},
    rooms::{Draft, SendEvents, Settings},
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

async fn invite(ctx: &Ctx, sender: &UserId, target: &UserId) -> Result<Draft> {
    MemberChange { target, ..MemberChange::own(sender, Membership::Invite, None) }.draft(ctx).await
}

/// Joins a local user to a room. If that takes an invite, `admin` must be able to give one.
pub async fn force_join(
    ctx: &Ctx,
    admin: &UserId,
    user: &UserId,
    room: OwnedRoomOrAliasId,
) -> Result<OwnedRoomId> {
    crate::server_notices::require_not_sender(ctx, user).await?;
    let (room, via) = locate(ctx, room, Vec::new()).await?;
    // Another join would replace a name that they have chosen for this room.
    if membership(ctx, &room, user).await? == Some(Membership::Join) {
        return Ok(room);
    }
    let join = || MemberChange::own(user, Membership::Join, None);
    match change(ctx, &room, join(), via).await {
        Err(Error::Refused { status: 403, .. })
            if membership(ctx, &room, admin).await? == Some(Membership::Join) =>
        {
            let drafts = vec![invite(ctx, admin, user).await?, join().draft(ctx).await?];
            ctx.cluster.write(SendEvents::new(room.clone(), drafts)).await?;
        }
        joined => joined?,
    }
    Ok(room)
}

/// Has the most powerful local member give a local user their own level, and invite them. It does
/// both or neither, and is [overtaken](halyard_protocol::Disorder) if the levels change meanwhile.
pub async fn make_room_admin(ctx: &Ctx, user: &UserId, room: OwnedRoomOrAliasId) -> Result<()> {
    crate::server_notices::require_not_sender(ctx, user).await?;
    let (room, _) = locate(ctx, room, Vec::new()).await?;
    let log = ctx.feed.fresh().await?;
    let keys = ["m.room.create", POWER_LEVELS].map(|kind| StateKey::new(kind, "")).into();
    let (at, non_members, deleted) = (log.position, false, false);
    let query = ReadState { room: room.clone(), at, non_members, members: true, keys, deleted };
    let bans = ctx.cluster.read(&log, ReadBans { room: room.clone() });
    let (State { events: state, .. }, (_, as_of)) = try_join!(ctx.cluster.read(&log, query), bans)?;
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
    crate::server_notices::require_not_sender(ctx, giver).await?;

    let stored = setting(POWER_LEVELS).map(|it| it.content.parse::<Value>());
    let stored = stored.transpose().map_err(Error::bad_json)?;
    let level = match powers.of(giver.as_str()) {
        UserPowerLevel::Int(level) => level.into(),
        // A creator's level cannot be given. This is enough for all that the room's levels name.
        _ => stored.as_ref().and_then(highest_number).unwrap_or(0).max(100),
    };
    let mut drafts = Vec::new();
    if !matches!(membership(ctx, &room, user).await?, Some(Membership::Join | Membership::Invite)) {
        drafts.push(invite(ctx, giver, user).await?);
    }
    if powers.of(user.as_str()) < UserPowerLevel::Int(ruma::Int::new_saturating(level)) {
        let mut content = stored.unwrap_or_else(|| match powers.of(giver.as_str()) {
            UserPowerLevel::Int(_) => json!({ "users": { giver.as_str(): level } }),
            _ => json!({}),
        });
        content["users"][user.as_str()] = level.into();
        let (sender, kind, state_key) = (giver.clone(), POWER_LEVELS.into(), Some(String::new()));
        drafts.push(Draft { sender, kind, state_key, content: Json::of(&content) });
    }
    let expects = Some(Settings { kinds: vec![POWER_LEVELS.into(), MEMBER.into()], as_of });
    ctx.cluster.write(SendEvents { expects, ..SendEvents::new(room, drafts) }).await
}

fn highest_number(value: &Value) -> Option<i64> {
    value.as_i64().or_else(|| value.as_object()?.values().filter_map(highest_number).max())
}
