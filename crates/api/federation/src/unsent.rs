//! Tells other servers of the changes of membership that they could not be told of at the time.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Error, Json, Membership, Result};
use halyard_protocol::{
    errands::{AddErrand, Errand, Task},
    handshakes::{Cause, OwedLeave},
    rooms::{Draft, SendEvent},
};
use ruma::{EventId, RoomId, ServerName, UserId};

use crate::{
    guest::{Guest, own_leave},
    handshake::{Handshakes, take_over_dropped},
    invites::{Prepared, invite, invitee, offer, prepare, withdraw},
    refusals::unless_refused,
    room::{is_resident, member_event},
};

/// A client whose join failed may well try again, and then needs no leave.
const RETRY_EXPECTED_FOR: Duration = Duration::from_secs(2);
/// A host that is slow may still be taking a join or a knock whose answer we have given up on.
const HANDSHAKE_EXPECTED_FOR: Duration = Duration::from_secs(600);
/// An inviter that lost our answer has no invite to end, until it has made that invite again.
const INVITE_EXPECTED_FOR: Duration = Duration::from_secs(3600);

/// An item of [`Task::Invite`].
type OwedInvite = (Draft, Option<Prepared>);

/// For an invite whose failure the inviter cannot be told of. Only a refusal is final.
pub async fn invite_or_keep_trying(services: &Services, room: &RoomId, draft: Draft) -> Result<()> {
    let errand = Errand::new(room, Task::Invite, draft.state_key.as_deref().unwrap_or_default());
    let prepared = prepare(services, room, &draft).await;
    let items = vec![Json::of(&(&draft, prepared.as_ref().ok()))];
    match async { offer(services, room, &draft, prepared?).await }.await {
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
    invites: Vec<OwedInvite>,
) -> Result<Vec<OwedInvite>> {
    for (draft, prepared) in invites {
        match (member_event(services, room, &invitee(&draft)?).await?, prepared) {
            // Their server may have it already, and a new event would outdate their answer.
            (None, Some(prepared)) => drop(offer(services, room, &draft, prepared).await?),
            (None, None) => drop(invite(services, room, draft).await?),
            (Some(_), Some(prepared)) => withdraw(services, room, &draft, &prepared).await?,
            (Some(_), None) => {}
        }
    }
    Ok(Vec::new())
}

/// Sees to it that one of these servers hears that the user has left, unless the user is in the room
/// by then. Returns those that are still owed that. Nothing has been added for at least `age`.
pub async fn leave_again(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    owed: Vec<OwedLeave>,
    age: Duration,
) -> Result<Vec<OwedLeave>> {
    let Handshakes::Ended { abandoned } = take_over_dropped(services, room).await? else {
        return Ok(owed);
    };
    let draft = own_leave(user);
    let guest = Guest { services, room, draft: &draft };
    let join_may_land = age < HANDSHAKE_EXPECTED_FOR && owed.iter().any(|it| it.join.is_some());
    // The user was not told that the join had failed, and still wants it.
    if join_may_land
        && abandoned.iter().any(|it| it == user)
        && unless_refused(finish_join(&guest, &owed).await)? == Some(true)
    {
        return Ok(Vec::new());
    }
    let seen = member_event(services, room, user).await?;
    let is_back =
        seen.as_ref().is_some_and(|own| owed.iter().any(|it| it.ended.as_ref() == Some(&own.id)));
    match &seen {
        Some(own) if is_back && is_resident(services, room).await? => {
            let (room, target_is) = (room.into(), Vec::from_iter(own.membership));
            let leave = SendEvent { target_is, ..SendEvent::new(room, draft) };
            return services.cluster.write(leave).await.map(|_| Vec::new());
        }
        Some(own) if own.membership == Some(Membership::Join) => return Ok(Vec::new()),
        // A leave would cost the user an invite or a knock, and a join that the host has ends them.
        Some(own) if !matches!(own.membership, Some(Membership::Leave | Membership::Ban)) => {
            let is_finished = age >= RETRY_EXPECTED_FOR
                && match finish_join(&guest, &owed).await {
                    // The host has a join that we cannot take.
                    Err(error) if halyard_http::Quotas::is_lack_of_room(&error) => {
                        Box::pin(crate::guest::leave(services, room, draft.clone()))
                            .await
                            .map(|()| true)?
                    }
                    finished => finished?,
                };
            return Ok(if join_may_land && !is_finished { owed } else { Vec::new() });
        }
        _ => {}
    }
    if age < RETRY_EXPECTED_FOR {
        return Ok(owed);
    }
    // The room will tell us what it has. A leave now could end an invite that is still held here.
    if is_resident(services, room).await? {
        return Ok(if age < INVITE_EXPECTED_FOR { owed } else { Vec::new() });
    }
    let mut left = Vec::new();
    for item in owed {
        let expected_for =
            if item.ended.is_some() { INVITE_EXPECTED_FOR } else { HANDSHAKE_EXPECTED_FOR };
        match leave_late(&guest, &item.server, seen.as_ref().map(|it| &*it.id)).await {
            Ok(()) => return Ok(Vec::new()),
            Err(error) if error.is_refusal() && age >= expected_for => {}
            Err(_) => left.push(item),
        }
    }
    Ok(left)
}

/// Sends a leave, unless the user's membership has changed since it was `seen`.
pub async fn leave_late(
    guest: &Guest<'_>,
    server: &ServerName,
    seen: Option<&EventId>,
) -> Result<()> {
    let leave = guest.make_leave(server).await?;
    let handshake = guest.begin(Cause::Errand).await?;
    let sent = match member_event(guest.services, guest.room, &guest.draft.sender).await {
        Ok(now) if now.as_ref().map(|it| &*it.id) == seen => guest.send_leave(server, &leave).await,
        Ok(_) => Err(Error::unavailable("the membership has just changed")),
        Err(error) => Err(error),
    };
    handshake.end(sent).await
}

/// Says whether any of these servers has a join that it was given.
async fn finish_join(guest: &Guest<'_>, owed: &[OwedLeave]) -> Result<bool> {
    for OwedLeave { server, join, .. } in owed.iter().rev() {
        if let Some(join) = join
            && guest.finish_join(server.clone(), join.clone()).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
