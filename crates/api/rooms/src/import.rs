//! Makes many rooms, or joins many local users to one: `POST /rooms` and `POST /members` on the
//! admin listener.

use std::collections::HashMap;

use futures::future::join_all;
use halyard_account_api::claim_alias;
use halyard_http::{Ctx, check_client_json};
use halyard_model::{Error, Membership, Result, SignedEvent};
use halyard_protocol::{
    accounts::{DeleteAlias, Likeness, ReadLikenesses, ResolveAlias},
    history::RoomOf,
    rooms::{Draft, ImportRoom, SendEvents},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedRoomOrAliasId, OwnedUserId, RoomAliasId, RoomId,
    UserId,
    api::{
        IncomingRequestExt,
        client::room::{Visibility, create_room::v3::Request},
    },
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    create::create_event_from, join::locate, membership::MemberChange, new_room::NewRoom,
    upgrade::read_content,
};

const MAX_USERS: usize = 1000;
/// As many as in any other room's id.
const NONCE_CHARACTERS: usize = 18;
const CLOCKS_DIFFER_BY_MS: u32 = 3_600_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Members {
    room: OwnedRoomOrAliasId,
    users: Vec<OwnedUserId>,
}

#[derive(Serialize)]
pub struct Joined {
    room_id: OwnedRoomId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rooms {
    rooms: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    /// With the creator, the time and the create event's content it decides the room's id, so that a repeat makes no second room.
    key: String,
    creator: OwnedUserId,
    created_ts: MilliSecondsSinceUnixEpoch,
    /// The body of `createRoom`.
    #[serde(default)]
    settings: serde_json::Map<String, Value>,
    #[serde(default)]
    members: Vec<OwnedUserId>,
}

/// Each join is the user's own, and must pass the room's rules. If one is refused, none happens.
pub async fn import_members(ctx: Ctx, Members { room, users }: Members) -> Result<Joined> {
    let accounts = Accounts::read(&ctx, users.clone());
    let ((room, _), accounts) = futures::try_join!(locate(&ctx, room, Vec::new()), accounts)?;
    let drafts = users.iter().map(|user| accounts.join_of(&ctx, user)).collect::<Result<_>>()?;
    ctx.cluster.write(SendEvents::new(room.clone(), drafts)).await?;
    Ok(Joined { room_id: room })
}

/// Gives each entry's room or refusal, in order. A room is made with its members, or not at all.
pub async fn import_rooms(ctx: Ctx, Rooms { rooms }: Rooms) -> Result<Value> {
    let users = rooms.iter().flat_map(|room| room.members.iter().chain([&room.creator]));
    let accounts = Accounts::read(&ctx, users.cloned().collect()).await?;
    let prepared = join_all(rooms.iter().map(|room| prepare(&ctx, &accounts, room))).await;
    let commands = prepared.iter().flatten().cloned().collect();
    let mut made = ctx.cluster.import(commands).await?.into_iter();
    let mut ids = Vec::new();
    for (command, Entry { creator, .. }) in prepared.into_iter().zip(rooms) {
        ids.push(match command.map(|command| (command, made.next().expect("each has one"))) {
            Ok((ImportRoom { room, alias: Some(alias), .. }, Err(error))) if error.is_refusal() => {
                // Or it would name the room that the corrected entry makes.
                let release = DeleteAlias { alias, user: creator, room, moderates: false };
                match ctx.cluster.write(release).await {
                    Err(failure) if !failure.is_refusal() => Err(failure),
                    _ => Err(error),
                }
            }
            other => other.and_then(|(command, made)| made.map(|()| command.room)),
        });
    }
    let outcomes = ids.into_iter().map(|id| match id {
        Ok(id) => Ok(json!({ "room_id": id })),
        Err(Error::Refused { code, message, .. }) => {
            Ok(json!({ "errcode": code, "error": message }))
        }
        Err(other) => Err(other),
    });
    Ok(json!({ "rooms": outcomes.collect::<Result<Vec<_>>>()? }))
}

async fn prepare(ctx: &Ctx, accounts: &Accounts, entry: &Entry) -> Result<ImportRoom> {
    let Entry { key, creator, created_ts, settings, members } = entry;
    let body = serde_json::to_vec(settings).map_err(Error::bad_json)?;
    check_client_json(&body)?;
    if created_ts.get() > MilliSecondsSinceUnixEpoch::now().get() + CLOCKS_DIFFER_BY_MS.into() {
        return Err(Error::invalid_param("`created_ts` is in the future. It counts milliseconds"));
    }
    let request = http::Request::post("/").body(&body[..]).map_err(Error::bad_json)?;
    let request = Request::try_from_http_request(request, &[]).map_err(Error::bad_json)?;
    if !request.invite.is_empty() || request.visibility == Visibility::Public {
        return Err(Error::invalid_param("An import neither invites nor lists a room"));
    }
    let new_room = NewRoom::new(&request, creator)?;
    let (room, create) = name_room(ctx, &new_room, key, *created_ts).await?;
    let alias = new_room.alias(&ctx.server_name)?;
    let mut drafts = new_room.drafts(accounts.join_of(ctx, creator)?.content, alias.as_deref())?;
    for member in members {
        drafts.push(accounts.join_of(ctx, member)?);
    }
    // The alias of a room that was made earlier may have been deleted since.
    if let Some(alias) = &alias
        && ctx.read(RoomOf { room: room.clone(), user: creator.clone() }).await?.is_none()
    {
        claim_again(ctx, alias, &room, creator).await?;
    }
    Ok(ImportRoom { room, version: new_room.version, create, drafts, alias })
}

/// The same entry gets the same id, also if release 0.2.0 has made its room.
async fn name_room(
    ctx: &Ctx,
    new_room: &NewRoom<'_>,
    key: &str,
    at: MilliSecondsSinceUnixEpoch,
) -> Result<(OwnedRoomId, SignedEvent)> {
    let named_after = |text: &str| {
        let nonce = blake3::hash(text.as_bytes()).to_hex();
        create_event_from(ctx, new_room, &nonce[..NONCE_CHARACTERS], at)
    };
    // A user's id holds no space, so no two entries give the same text.
    let entry = format!("{} {} {key}", new_room.creator, at.get());
    let (room, create) = named_after(&entry)?;
    // Before version 12 an id does not cover the content, and that release left it out.
    let mut content = json!(new_room.create_content()?);
    if new_room.rules.authorization.room_create_event_id_as_room_id
        || read_content(ctx, &room, "m.room.create").await? == content
    {
        return Ok((room, create));
    }
    content.sort_all_objects();
    named_after(&format!("{content} {entry}"))
}

/// An earlier attempt may have claimed the alias for the same room.
async fn claim_again(ctx: &Ctx, alias: &RoomAliasId, room: &RoomId, user: &UserId) -> Result<()> {
    match claim_alias(ctx, alias, room, user).await {
        Err(Error::Refused { status: 409, message, .. }) => {
            let named = ctx.read(ResolveAlias { alias: alias.to_owned() }).await?;
            let is_ours = named.is_some_and(|(named, _)| named == room);
            is_ours.then_some(()).ok_or_else(|| Error::refused(400, "M_ROOM_IN_USE", message))
        }
        other => other,
    }
}

struct Accounts(HashMap<OwnedUserId, Option<Likeness>>);

impl Accounts {
    async fn read(ctx: &Ctx, users: Vec<OwnedUserId>) -> Result<Self> {
        if users.len() > MAX_USERS {
            return Err(Error::too_large(format!("A batch has at most {MAX_USERS} users")));
        }
        let frontier = ctx.feed.fresh().await?;
        let read =
            ctx.cluster.read_each(&frontier, users.clone(), |users| ReadLikenesses { users });
        Ok(Self(users.into_iter().zip(read.await?).collect()))
    }

    fn join_of(&self, ctx: &Ctx, user: &UserId) -> Result<Draft> {
        if !ctx.is_local(user) {
            return Err(Error::invalid_param(format!(
                "{user} is not a user of {}",
                ctx.server_name
            )));
        }
        let join = MemberChange::own(user, Membership::Join, None);
        match &self.0[user] {
            Some(Likeness::Profile(profile)) => Ok(join.draft_with(profile.value.clone())),
            // It could never leave again.
            Some(Likeness::Deactivated { .. }) => {
                Err(Error::forbidden(format!("{user} is deactivated")))
            }
            None => Err(Error::not_found(format!("There is no user {user}"))),
        }
    }
}
