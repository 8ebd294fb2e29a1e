//! Invites across servers, which both servers sign.

use std::collections::BTreeMap;

use std::time::Duration;

use futures::FutureExt;
use halyard_http::{ApiResult, Ctx, Services, Signed};
use halyard_identity::{Object, named, rules_of};
use halyard_model::{Error, Json, Membership, Result};
use halyard_peers::{Pdu, bad_answer};
use halyard_protocol::{
    accounts::ReadCredentials,
    errands::{Pending, WithdrawInvite},
    rooms::{Draft, PrepareEvent, RecordMembership},
};
use ruma::{
    OwnedEventId, OwnedUserId, RoomId, RoomVersionId, ServerName, UserId,
    api::{
        IncomingRequest, Metadata, error::DeserializationError,
        federation::membership::create_invite::v2,
    },
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};

use crate::{
    preview,
    room::{add_handshake, admit, check_order, is_resident, member_event},
    standing::{Answer, Question},
    watched::{ask_soon, contacts},
};

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const WITHDRAWN_WITHIN: Duration = Duration::from_secs(3600);

/// Invites the remote user whom `draft` names.
pub async fn invite(services: &Services, room: &RoomId, draft: Draft) -> Result<OwnedEventId> {
    let prepared = prepare(services, room, &draft).await?;
    let outcome = offer(services, room, &draft, prepared.clone()).await;
    // Their server may have signed it, and nobody will offer this event again.
    if outcome.as_ref().is_err_and(|error| !error.is_refusal()) {
        withdraw(services, room, &draft, &prepared).await?;
    }
    outcome
}

/// For an invite that the invitee's server may have, and the room will not get.
pub async fn withdraw(
    services: &Services,
    room: &RoomId,
    draft: &Draft,
    (version, pdu): &Prepared,
) -> Result<()> {
    let invite = named(&pdu.parse().map_err(Error::bad_json)?, &rules_of(version)?)?.id;
    let (room, inviter, invitee) = (room.into(), draft.sender.clone(), invitee(draft)?);
    let (cluster, command) =
        (services.cluster.clone(), WithdrawInvite { room, invite, inviter, invitee });
    let is_owed = |outcome: &Result<()>| outcome.as_ref().is_err_and(|it| !it.is_refusal());
    let outcome = cluster.write(command.clone()).await;
    // What has kept the invite out of the room may keep this out too, for a while.
    if is_owed(&outcome) {
        let repeating = async move {
            let mut pause = FIRST_PAUSE;
            while is_owed(&cluster.write(command.clone()).await) {
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        };
        services.cluster.network().spawn(timeout(WITHDRAWN_WITHIN, repeating).map(drop));
    }
    outcome
}

pub fn invitee(draft: &Draft) -> Result<OwnedUserId> {
    draft.state_key.as_deref().unwrap_or_default().try_into().map_err(Error::invalid_param)
}

/// An invite that we have signed, and its room's version.
pub type Prepared = (RoomVersionId, Json);

pub async fn prepare(services: &Services, room: &RoomId, draft: &Draft) -> Result<Prepared> {
    let prepare = PrepareEvent { room: room.into(), draft: draft.clone(), member_of: Vec::new() };
    services.cluster.write(prepare).await
}

/// Has the invitee's server sign the invite too, and adds it to the room.
pub async fn offer(
    services: &Services,
    room: &RoomId,
    draft: &Draft,
    (version, pdu): Prepared,
) -> Result<OwnedEventId> {
    #[derive(Deserialize)]
    struct Countersigned {
        signatures: BTreeMap<String, BTreeMap<String, String>>,
    }

    let target = invitee(draft)?;
    let (server, sender) = (target.server_name(), draft.sender.clone());
    admit(services, room, server).await?;
    let rules = rules_of(&version)?;
    let id = named(&pdu.parse().map_err(Error::bad_json)?, &rules)?.id;
    let preview = preview::of_room(services, room, Some(&sender)).await?;
    let request = v2::Request::new(room.into(), id.clone(), version.clone(), pdu.to_raw(), preview);
    check_order(services, room, draft).await?;
    let answer = services.peers.send(server, request).await?;

    // Only the signature is taken, so that the other server can change nothing else.
    let theirs = serde_json::from_str::<Countersigned>(answer.event.get()).ok();
    let theirs = theirs.and_then(|mut event| event.signatures.remove(server.as_str()));
    let theirs = theirs.ok_or_else(|| bad_answer(format!("{server} did not sign the invite")))?;
    let mut event: Object = pdu.parse().map_err(Error::bad_json)?;
    let mut signatures = event.child("signatures").unwrap_or_default();
    signatures.set(server.as_str(), &theirs);
    event.set("signatures", &signatures);
    let event = named(&event, &rules)?;
    let added = add_handshake(services, room, event).await;
    if added.as_ref().is_err_and(Error::is_refusal) {
        withdraw(services, room, draft, &(version, pdu)).await?;
    }
    added.map(|()| id)
}

/// Ruma's request, except that `invite_room_state` may be left out, as the spec allows.
pub struct Invitation(v2::Request);

impl Metadata for Invitation {
    const METHOD: http::Method = v2::Request::METHOD;
    const RATE_LIMITED: bool = v2::Request::RATE_LIMITED;
    const PATH_BUILDER: Self::PathBuilder = v2::Request::PATH_BUILDER;
    type Authentication = <v2::Request as Metadata>::Authentication;
    type PathBuilder = <v2::Request as Metadata>::PathBuilder;
}

impl IncomingRequest for Invitation {
    type EndpointError = <v2::Request as IncomingRequest>::EndpointError;
    type OutgoingResponse = v2::Response;

    fn try_from_http_request_inner(
        request: http::Request<&[u8]>,
        path_args: &[&str],
    ) -> Result<Self, DeserializationError> {
        let (parts, body) = request.into_parts();
        let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(body)?;
        fields.entry("invite_room_state".into()).or_insert(serde_json::from_str("[]")?);
        let body = serde_json::to_vec(&fields)?;
        let request = http::Request::from_parts(parts, &body[..]);
        v2::Request::try_from_http_request_inner(request, path_args).map(Self)
    }
}

pub async fn receive(ctx: Ctx, request: Signed<Invitation>) -> ApiResult<v2::Response> {
    let Signed { origin, body: Invitation(body) } = request;
    let (room, version) = (body.room_id, body.room_version);
    let rules = rules_of(&version).map_err(|_| Error::IncompatibleVersion(version.clone()))?;
    // Of a room that we are not in, we know only a stale ACL, or what an earlier inviter claimed.
    if is_resident(&ctx, &room).await? && admit(&ctx, &room, &origin).await? != version {
        return Err(Error::invalid_param(format!("{room} is not of version {version}")).into());
    }
    let invite = ctx.peers.check_event(&room, &rules, body.event).await?;
    let user = match invite.membership() {
        Some((user, Membership::Invite))
            if ctx.is_local(user)
                && invite.sender.server_name() == origin
                && invite.signed.id == body.event_id =>
        {
            user.to_owned()
        }
        _ => return Err(Error::invalid_param("This is not your invite to a user of ours").into()),
    };
    let account = ctx.read_of_user(&user, ReadCredentials { user: user.clone() }).await?;
    if account.is_none_or(|account| account.deactivated) {
        return Err(Error::forbidden(format!("There is no user {user}")).into());
    }
    ctx.require_invitable(&user).await?;
    ctx.require_unblocked(&room).await?;
    let preview = preview::check(&ctx, &room, &rules, body.invite_room_state).await;
    let event = invite.signed.pdu.parse().map_err(Error::bad_json)?;
    let event = ctx.peers.identity().countersign(event, &rules)?;
    let response = v2::Response::new(event.pdu.to_raw());
    let stripped_state = Some(preview);
    ctx.cluster.write(RecordMembership { room, version, event, stripped_state }).await?;
    Ok(response)
}

/// In a room that we are not in, the only event that concerns us ends an invite or a knock. We
/// cannot run the auth rules on it, so it must cite that event, and only an inviter's server can
/// take an invite back, or vouch for another that did.
pub async fn receive_withdrawal(
    services: &Services,
    origin: &ServerName,
    room: &RoomId,
    version: &RoomVersionId,
    event: Pdu,
) -> Result<()> {
    let irrelevant = || crate::room::not_resident(room);
    let user = crate::fetch::removed_user(services, &event).ok_or_else(irrelevant)?;
    let pending = member_event(services, room, user).await?.ok_or_else(irrelevant)?;
    let entitled = match pending.membership {
        Some(Membership::Invite) => {
            [origin, event.sender.server_name()].contains(&pending.sender.server_name())
        }
        Some(Membership::Knock) => {
            !host_stands_by(services, origin, room, user, &pending.id).await?
        }
        _ => return Err(irrelevant()),
    };
    let cites_it = event.auth_events.contains(&pending.id);
    if !entitled || !cites_it {
        // It may yet be true. If the inviter's server has left, one that knew the invite is asked.
        let via = [pending.sender.server_name(), origin].map(Into::into);
        let is_invite = pending.membership == Some(Membership::Invite);
        let via = if cites_it && is_invite { via.into() } else { Vec::new() };
        ask_soon(services, room, user, Pending { shown: pending.id.clone(), via }).await?;
        return Err(irrelevant());
    }
    let (room, version) = (room.into(), version.clone());
    let record = RecordMembership { room, version, event: event.signed, stripped_state: None };
    services.cluster.write(record).await
}

/// Whether a knock's host still has it, although another server says that it has ended.
async fn host_stands_by(
    services: &Services,
    origin: &ServerName,
    room: &RoomId,
    user: &UserId,
    knock: &OwnedEventId,
) -> Result<bool> {
    /// That server's transaction waits.
    const ANSWERED_WITHIN: Duration = Duration::from_secs(5);
    let host =
        contacts(services, room, user).await?.into_iter().find(|it| *it != services.server_name);
    let Some(host) = host.filter(|host| host != origin) else { return Ok(false) };
    let answer = timeout(ANSWERED_WITHIN, Question { services, room, user }.ask(&host)).await;
    Ok(matches!(answer, Ok(Ok(Answer::Template(it))) if it.auth_events.contains(knock)))
}
