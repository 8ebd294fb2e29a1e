//! Tells other servers of the changes of membership that they could not be told of at the time.

use halyard_http::Services;
use halyard_model::{Error, Json, MEMBER, Membership, Result};
use halyard_protocol::{
    errands::{AddErrand, Errand, Task},
    rooms::Draft,
};
use itertools::Itertools;
use ruma::{OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{guest::tell_of_leave, invites::invite, joining::await_joins, room::member_event};

/// A client whose join failed may well try again, and then needs no leave.
const RETRY_EXPECTED_FOR_MS: u64 = 2000;

/// For an invite whose failure the inviter cannot be told of. Only a refusal is final.
pub async fn invite_or_keep_trying(services: &Services, room: &RoomId, draft: Draft) -> Result<()> {
    let errand = Errand::new(room, Task::Invite, draft.state_key.as_deref().unwrap_or_default());
    let items = vec![Json::of(&draft)];
    match invite(services, room, draft).await {
        Ok(_) => Ok(()),
        Err(error) if error.is_refusal() => {
            tracing::warn!(%room, %error, "an invite was refused");
            Ok(())
        }
        Err(_) => services.cluster.write(AddErrand { errand, items }).await,
    }
}

/// Whatever has become of the invitee since comes after the invite, which is then dropped.
pub async fn invite_again(
    services: &Services,
    room: &RoomId,
    drafts: Vec<Json>,
) -> Result<Vec<Json>> {
    for draft in drafts {
        let draft: Draft = draft.parse().map_err(Error::bad_json)?;
        let target = UserId::parse(draft.state_key.as_deref().unwrap_or_default());
        if member_event(services, room, &target.map_err(Error::invalid_param)?).await?.is_none() {
            invite(services, room, draft).await?;
        }
    }
    Ok(Vec::new())
}

/// Sees to it that `servers` hear that `user` has left, if the user then has no membership here.
pub async fn owe_leave(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    servers: &[OwnedServerName],
) -> Result<()> {
    let (errand, items) = (Errand::new(room, Task::Leave, user), servers.iter().map(Json::of));
    services.cluster.write(AddErrand { errand, items: items.collect() }).await
}

pub async fn leave_again(
    services: &Services,
    room: &RoomId,
    user: &str,
    items: Vec<Json>,
    age_ms: u64,
) -> Result<Vec<Json>> {
    let sender = OwnedUserId::try_from(user).map_err(Error::invalid_param)?;
    let own = async || {
        await_joins(services, room).await?;
        member_event(services, room, &sender).await
    };
    let seen = own().await?;
    if seen.as_ref().is_some_and(|event| event.membership != Some(Membership::Leave)) {
        // The user's next change goes to the room's servers in any case.
        return Ok(Vec::new());
    }
    if age_ms < RETRY_EXPECTED_FOR_MS {
        return Ok(items);
    }
    let is_still_due = async || {
        let is_same = own().await?.map(|it| it.id.clone()) == seen.as_ref().map(|it| it.id.clone());
        is_same.then_some(()).ok_or_else(|| Error::unavailable("the membership has just changed"))
    };
    let content = Json::of(&serde_json::json!({ "membership": "leave" }));
    let draft = Draft {
        sender: sender.clone(),
        kind: MEMBER.into(),
        state_key: Some(user.into()),
        content,
    };
    let mut left = Vec::new();
    for item in items.into_iter().unique() {
        let server = item.parse().map_err(Error::bad_json)?;
        match tell_of_leave(services, room, &draft, server, is_still_due()).await {
            Ok(()) => return Ok(Vec::new()),
            Err(error) if error.is_refusal() => {}
            Err(_) => left.push(item),
        }
    }
    Ok(left)
}
