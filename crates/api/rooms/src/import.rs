//! Joins many local users to a room in one commit, for `POST /members` on the admin listener.

use futures::{StreamExt, TryStreamExt, stream};
use halyard_http::Ctx;
use halyard_model::{Error, Membership, Result};
use halyard_protocol::{
    accounts::{Profile, ReadCredentials},
    rooms::{Draft, SendEvents},
};
use ruma::{OwnedRoomId, OwnedRoomOrAliasId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    join::locate,
    membership::{MemberChange, profile_of},
};

const MAX_USERS: usize = 1000;
const PROFILES_AT_ONCE: usize = 64;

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

/// Each join is the user's own, and must pass the room's rules. If one is refused, none happens.
pub async fn import_members(ctx: Ctx, Members { room, users }: Members) -> Result<Joined> {
    if users.len() > MAX_USERS {
        return Err(Error::too_large(format!("A batch has at most {MAX_USERS} users")));
    }
    if let Some(user) = users.iter().find(|user| !ctx.is_local(user)) {
        return Err(Error::invalid_param(format!("{user} is not a user of {}", ctx.server_name)));
    }
    let ctx = &ctx;
    let drafts = stream::iter(users).map(|user| join_of(ctx, user));
    let drafts = drafts.buffered(PROFILES_AT_ONCE).try_collect();
    let ((room, _), drafts) = futures::try_join!(locate(ctx, room, Vec::new()), drafts)?;
    ctx.cluster.write(SendEvents { room: room.clone(), drafts }).await?;
    Ok(Joined { room_id: room })
}

/// A deactivated account could never leave again. It has no profile, so few users need two reads.
async fn join_of(ctx: &Ctx, user: OwnedUserId) -> Result<Draft> {
    let profile = profile_of(ctx, &user).await?;
    if profile == Profile::default() {
        let credentials = ctx.read(ReadCredentials { user: user.clone() }).await?;
        if credentials.is_some_and(|credentials| credentials.deactivated) {
            return Err(Error::forbidden(format!("{user} is deactivated")));
        }
    }
    Ok(MemberChange::own(&user, Membership::Join, None).draft_with(profile))
}
