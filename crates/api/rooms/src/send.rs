//! Sending messages, state and redactions.

use halyard_cluster::{current_stamp, stamped};
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Repeatable, Routes, Services, Speaker};
use halyard_model::{Error, Json, MEMBER, Membership, Result, StateKey, Transaction};
use halyard_protocol::{
    Disorder, Stamp,
    accounts::{Likeness, ReadLikenesses, StampProfile},
    rooms::{Draft, SendEvent},
};
use ruma::{
    OwnedEventId, RoomId, UserId,
    api::client::{redact::redact_event::v3 as redact, state::send_state_event::v3 as state},
};
use serde::Deserialize;
use serde_json::json;

use crate::{
    as_written::AsWritten,
    canonical_alias,
    delayed::{Taken, privileges, schedule},
    membership::{as_member, plain_send, send_as_member},
    reader::{Reader, Select},
    state::paths_without_state_key,
    timing::{Timed, checked_stickiness},
};

pub fn routes() -> Routes {
    let routes = Routes::new().ruma(send_message).ruma(redact).ruma(send_state);
    paths_without_state_key().fold(routes, |routes, path| routes.ruma_at(&path, send_state))
}

async fn send_message(
    ctx: Ctx,
    Timed { delay_ms, sticky_ms, request }: Timed<AsWritten<Repeatable<Speaker>>>,
) -> ApiResult<JsonReply<Taken>> {
    let AsWritten { mut path_args, request } = request;
    let Repeatable(life, Speaker(client, proof)) = request;
    let privileges = privileges(&client, client.body.timestamp);
    let delay = delay_ms.map(|ms| (ms, Box::new(client.session())));
    let Client { user, device, is_suspended, body, .. } = client;
    let kind = path_args.swap_remove(1);
    let content = (&body.body).into();
    let mut draft = Draft { sender: user, kind, state_key: None, content };
    if is_suspended {
        if delay_ms.or(sticky_ms).is_some() {
            return Err(Error::suspended().into());
        }
        Box::pin(restrict_to_own_redaction(&ctx, &body.room_id, &mut draft)).await?;
    }
    let transaction =
        Some(Transaction { device: life.of(&device).into_owned(), id: body.txn_id.to_string() });
    let sticky_ms = checked_stickiness(sticky_ms, &draft)?;
    if let Some((delay_ms, by)) = delay {
        // Boxed, or every message's future would be as large.
        Box::pin(proof.check(&ctx)).await?;
        return Box::pin(schedule(
            &ctx,
            body.room_id,
            draft,
            transaction,
            delay_ms,
            sticky_ms,
            (*by, privileges),
        ))
        .await;
    }
    let timestamp = privileges.timestamp;
    let event = SendEvent { transaction, timestamp, sticky_ms, ..plain_send(&body.room_id, draft) };
    #[cfg(next_release)]
    let event = event.with_worker(ctx.cluster.format(), ctx.cluster.network().address());
    Ok(JsonReply(Taken::EventId(as_member(event, |event| proof.write(&ctx, event)).await?)))
}

async fn redact(
    ctx: Ctx,
    request: Repeatable<Client<redact::Request>>,
) -> ApiResult<redact::Response> {
    let Repeatable(life, Client { user, device, is_suspended, body, .. }) = request;
    let mut content = json!({ "redacts": body.event_id });
    if let Some(reason) = body.reason {
        content["reason"] = reason.into();
    }
    let (kind, content) = ("m.room.redaction".to_owned(), Json::of(&content));
    let mut draft = Draft { sender: user, kind, state_key: None, content };
    if is_suspended {
        restrict_to_own_redaction(&ctx, &body.room_id, &mut draft).await?;
    }
    let transaction =
        Some(Transaction { device: life.of(&device).into_owned(), id: body.txn_id.to_string() });
    let event = SendEvent { transaction, ..plain_send(&body.room_id, draft) };
    Ok(redact::Response::new(send_as_member(&ctx, event).await?))
}

/// A suspended user may take back what they said, and say nothing in doing so.
async fn restrict_to_own_redaction(ctx: &Ctx, room: &RoomId, draft: &mut Draft) -> Result<()> {
    #[derive(Deserialize)]
    struct Redaction {
        redacts: OwnedEventId,
    }

    let redaction = draft.content.parse().ok().filter(|_| draft.kind == "m.room.redaction");
    let Redaction { redacts } = redaction.ok_or_else(Error::suspended)?;
    let reader = Reader::open(ctx.clone(), room.to_owned(), draft.sender.clone()).await?;
    let (event, user) = (reader.event(&redacts).await?.event.event, &draft.sender);
    if event.sender != *user || event.slot().is_some_and(|it| it != StateKey::member(user)) {
        return Err(Error::suspended());
    }
    draft.content = Json::of(&json!({ "redacts": redacts }));
    Ok(())
}

async fn send_state(
    ctx: Ctx,
    Timed { delay_ms, sticky_ms, request }: Timed<Client<state::Request>>,
) -> ApiResult<JsonReply<Taken>> {
    let privileges = privileges(&request, request.body.timestamp);
    let by = request.session();
    let (Client { user, body, .. }, timestamp) = (request, privileges.timestamp);
    let draft = Draft {
        sender: user.clone(),
        kind: body.event_type.to_string(),
        state_key: Some(body.state_key),
        content: (&body.body).into(),
    };
    let sticky_ms = checked_stickiness(sticky_ms, &draft)?;
    if let Some(delay_ms) = delay_ms {
        return schedule(&ctx, body.room_id, draft, None, delay_ms, sticky_ms, (by, privileges))
            .await;
    }
    check_alias(&ctx, &body.room_id, &draft).await?;
    let invitee = invitee(&draft)?;
    check_invitee(&ctx, &draft).await?;
    if is_own_join(&draft) {
        follow_profile(&ctx, &draft.sender).await?;
    }
    let event = match invitee {
        Some(user) if !ctx.is_local(user) => {
            halyard_federation::invite(&ctx, &body.room_id, draft).await?
        }
        _ => {
            send_as_member(&ctx, SendEvent { timestamp, ..plain_send(&body.room_id, draft) })
                .await?
        }
    };
    Ok(JsonReply(Taken::EventId(event)))
}

/// Refuses a new canonical alias that does not name the room.
pub async fn check_alias(ctx: &Ctx, room: &RoomId, draft: &Draft) -> Result<()> {
    if draft.kind == "m.room.canonical_alias" && draft.state_key.is_some() {
        let reader = Reader::open(ctx.clone(), room.to_owned(), draft.sender.clone()).await?;
        let key = Select::Keys(vec![StateKey::new(&draft.kind, "")]);
        let current = reader.state(None, key).await?.pop();
        let current = current.as_ref().map(|event| &event.content);
        canonical_alias::check(ctx, room, current, &draft.content).await?;
    }
    Ok(())
}

/// Refuses an invite to a user of ours who takes none.
pub async fn check_invitee(services: &Services, draft: &Draft) -> Result<()> {
    match invitee(draft) {
        Ok(Some(user)) if services.is_local(user) => services.require_invitable(user).await,
        _ => Ok(()),
    }
}

fn is_own_join(draft: &Draft) -> bool {
    draft.kind == MEMBER
        && draft.state_key.as_deref() == Some(draft.sender.as_str())
        && draft.content.parse::<MemberContent>().is_ok_and(|it| it.membership == Membership::Join)
}

/// A profile reaches each room with the stamp of its commit. So a name for one room outlasts every
/// earlier change of profile only if those have been committed before the name's stamp, or never will be.
async fn follow_profile(ctx: &Ctx, user: &UserId) -> Result<()> {
    // The room refuses a request that was given up on.
    let Some((_, seen)) = current_stamp().and_then(Stamp::seen) else { return Ok(()) };
    let bar = Stamp::of_job(seen.next(), &ctx.feed.current());
    match stamped(Some(bar), ctx.cluster.write(StampProfile { user: user.into() })).await {
        // A later stamp bars as much.
        Err(error) if Disorder::of(&error).is_some() => {}
        barred => barred?,
    }
    let (frontier, users) = (ctx.feed.fresh().await?, vec![user.to_owned()]);
    let found = ctx.cluster.read_each(&frontier, users, |users| ReadLikenesses { users }).await?;
    match &found[..] {
        [Some(Likeness::Profile(profile))] if profile.position > seen => {
            Disorder::Overtaken.refuse()
        }
        _ => Ok(()),
    }
}

#[derive(Deserialize)]
struct MemberContent {
    membership: Membership,
}

/// Refuses a malformed member event, and says whom a well-formed one invites.
pub fn invitee(draft: &Draft) -> Result<Option<&UserId>> {
    let Some(target) = draft.state_key.as_deref().filter(|_| draft.kind == MEMBER) else {
        return Ok(None);
    };
    let target = <&UserId>::try_from(target)
        .map_err(|error| Error::invalid_param(format!("A member's state key: {error}")))?;
    let content: MemberContent = draft.content.parse().map_err(Error::bad_json)?;
    Ok((content.membership == Membership::Invite).then_some(target))
}
