//! Tells other servers of the changes of membership that they could not be told of at the time.

use halyard_cluster::stamped;
use halyard_http::Services;
use halyard_model::{Error, Json, Membership, Result, SignedEvent};
use halyard_protocol::{
    Stamp,
    errands::{AddErrand, Errand, Task},
    rooms::{CheckOrder, Draft, SendEvent},
};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, OwnedServerName, OwnedUserId, RoomId, RoomVersionId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    fetch::unless_refused,
    guest::{Guest, own_leave},
    invites::{Prepared, invite, invitee, offer, prepare, withdraw},
    joining::{await_handshakes, between_handshakes},
    room::{is_resident, member_event},
};

/// A client whose join failed may well try again, and then needs no leave.
const RETRY_EXPECTED_FOR_MS: u64 = 2000;
/// A host that is slow may still be taking a join or a knock whose answer we have given up on.
const HANDSHAKE_EXPECTED_FOR_MS: u64 = 600_000;
/// An inviter that lost our answer has no invite to end, until it has made that invite again.
const INVITE_EXPECTED_FOR_MS: u64 = 3_600_000;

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
    drafts: Vec<Json>,
) -> Result<Vec<Json>> {
    for draft in drafts {
        let (draft, prepared): (Draft, Option<Prepared>) =
            draft.parse().map_err(Error::bad_json)?;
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

/// An item of [`Task::Leave`].
#[derive(Serialize, Deserialize)]
struct OwedLeave {
    server: OwnedServerName,
    /// The invite or knock that the user has ended here. A neighbour's join can bring it back.
    ended: Option<OwnedEventId>,
    join: Option<SentJoin>,
}

/// A join that a server was given, and whose answer may not have come.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentJoin {
    pub version: RoomVersionId,
    pub event: SignedEvent,
    pub stamp: Option<Stamp>,
}

/// Sees to it that `servers` hear that `user` has left, unless the user is in the room by then.
pub async fn owe_leave(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    servers: &[OwnedServerName],
    ended: Option<&EventId>,
    join: Option<SentJoin>,
) -> Result<()> {
    let owed = |server: &OwnedServerName| OwedLeave {
        server: server.clone(),
        ended: ended.map(Into::into),
        join: join.clone(),
    };
    let items = servers.iter().map(|server| Json::of(&owed(server))).collect();
    services.cluster.write(AddErrand { errand: Errand::new(room, Task::Leave, user), items }).await
}

pub async fn leave_again(
    services: &Services,
    room: &RoomId,
    user: &str,
    items: Vec<Json>,
    age_ms: u64,
) -> Result<Vec<Json>> {
    let sender = OwnedUserId::try_from(user).map_err(Error::invalid_param)?;
    let owed = items.iter().unique().map(Json::parse::<OwedLeave>);
    let owed: Vec<_> = owed.try_collect().map_err(Error::bad_json)?;
    let draft = own_leave(&sender);
    let guest = Guest { services, room, draft: &draft };
    // The node that was joining may be dead. If it is not, it commits the same event.
    let has_stalled = await_handshakes(services, room).await?;
    if has_stalled && unless_refused(finish_join(&guest, &owed).await)? == Some(true) {
        return Ok(Vec::new());
    }
    let seen = member_event(services, room, &sender).await?;
    let is_back =
        seen.as_ref().is_some_and(|own| owed.iter().any(|it| it.ended.as_ref() == Some(&own.id)));
    match &seen {
        Some(own) if is_back && is_resident(services, room).await? => {
            let (room, target_is) = (room.into(), Vec::from_iter(own.membership));
            let leave =
                SendEvent { room, draft, transaction: None, target_is, member_of: Vec::new() };
            return services.cluster.write(leave).await.map(|_| Vec::new());
        }
        Some(own) if own.membership == Some(Membership::Join) => return Ok(Vec::new()),
        // A leave would cost the user an invite or a knock, and a join that the host has ends them.
        Some(own) if !matches!(own.membership, Some(Membership::Leave | Membership::Ban)) => {
            let is_early = has_stalled || age_ms < RETRY_EXPECTED_FOR_MS;
            if is_early && owed.iter().any(|it| it.join.is_some()) {
                return Ok(items);
            }
            return finish_join(&guest, &owed).await.map(|_| Vec::new());
        }
        _ => {}
    }
    if age_ms < RETRY_EXPECTED_FOR_MS {
        return Ok(items);
    }
    // The room will tell us what it has. A leave now could end an invite that is still held here.
    if is_resident(services, room).await? {
        return Ok(if age_ms < INVITE_EXPECTED_FOR_MS { items } else { Vec::new() });
    }
    let mut left = Vec::new();
    for item in owed {
        let tell = async {
            let leave = guest.make_leave(&item.server).await?;
            let send = async {
                if has_stalled {
                    shut_out_handshakes(&guest).await?;
                }
                let now = member_event(services, room, &sender).await?;
                if now.as_ref().map(|it| &it.id) != seen.as_ref().map(|it| &it.id) {
                    return Err(Error::unavailable("the membership has just changed"));
                }
                guest.send_leave(&item.server, &leave).await
            };
            between_handshakes(services, room, &sender, send).await
        };
        let expected_for_ms =
            if item.ended.is_some() { INVITE_EXPECTED_FOR_MS } else { HANDSHAKE_EXPECTED_FOR_MS };
        let may_be_early = has_stalled || age_ms < expected_for_ms;
        match tell.await {
            Ok(()) => return Ok(Vec::new()),
            Err(error) if error.is_refusal() && !may_be_early => {}
            Err(_) => left.push(Json::of(&item)),
        }
    }
    Ok(left)
}

/// If the node whose handshake has stalled is only paused, it must now begin that anew.
async fn shut_out_handshakes(&Guest { services, room, draft }: &Guest<'_>) -> Result<()> {
    let now = services.feed.fresh().await?;
    let write = CheckOrder { room: room.into(), draft: draft.clone(), is_write: true };
    let stamp = Stamp::of_job(now.position, &now);
    unless_refused(stamped(Some(stamp), services.cluster.write(write)).await).map(drop)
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
