//! Scheduling and managing [delayed events](halyard_protocol::delayed), as the spec has it and in
//! the dialect of MSC4140, which today's clients speak.

mod listing;
mod sending;

use halyard_http::{
    ApiError, ApiResult, Client, Ctx, JsonReply, Repeatable, Routes, Sender, endpoint,
};
use halyard_model::{Added, Error, Result, Transaction};
use halyard_protocol::{
    delayed::{
        CancelDelayed, Claim, ClaimDelayed, DelayId, MAX_DELAY_MS, Outcome, Privileges,
        ReadDelayed, RestartDelayed, ScheduleDelayed, Scheduling, Stage, too_late, unknown_delay,
    },
    rooms::{Draft, PrepareEvent, SendEvent},
};
use http::StatusCode;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, TransactionId,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json, value::RawValue};

pub use self::sending::send_delayed_events;
use crate::{
    membership::as_member,
    send::{check_alias, check_invitee, invitee},
    timing::{checked_stickiness, number},
};

const UNSTABLE: &str = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events";

endpoint!(Schedule: PUT "/_matrix/client/v3/rooms/{room_id}/delayed_event/{event_type}/{txn_id}");
endpoint!(Manage: POST "/_matrix/client/v1/delayed_events/{delay_id}/{action}");
endpoint!(ManageUnstable: POST "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}");

pub fn routes() -> Routes {
    listing::routes()
        .ruma(put)
        .ruma(manage)
        .ruma(manage_unstable)
        .ruma_at(&format!("{UNSTABLE}/{{delay_id}}/{{action}}"), manage_unstable)
}

/// The answer to a request to send an event.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Taken {
    EventId(OwnedEventId),
    DelayId(String),
}

async fn put(ctx: Ctx, request: Repeatable<Sender<Schedule>>) -> ApiResult<JsonReply<Taken>> {
    #[derive(Deserialize)]
    struct Body {
        delay_ms: u64,
        state_key: Option<String>,
        #[serde(alias = "org.matrix.msc4354.sticky_duration_ms")]
        sticky_duration_ms: Option<u64>,
        content: Box<RawValue>,
    }

    let Repeatable(life, Sender(client)) = request;
    let timestamp =
        client.bridge.as_ref().map_or(Ok(None), |_| number(&client.body.0.uri, &["ts"]))?;
    let timestamp = timestamp.map(TryInto::try_into).transpose().map_err(Error::invalid_param)?;
    let privileges = privileges(&client, timestamp.map(MilliSecondsSinceUnixEpoch));
    let (by, Client { user, device, body: Schedule(body), .. }) = (client.session(), client);
    let Body { delay_ms, state_key, sticky_duration_ms, content } = body.json()?;
    let [room, kind, id] = <[String; 3]>::try_from(body.path_args).expect("the path has three");
    let room = RoomId::parse(room).map_err(Error::invalid_param)?;
    let draft = Draft { sender: user, kind, state_key, content: (&*content).into() };
    let transaction = Transaction { device: life.of(&device).into_owned(), id };
    let sticky_ms = checked_stickiness(sticky_duration_ms, &draft)?;
    schedule(&ctx, room, draft, Some(transaction), delay_ms, sticky_ms, (by, privileges)).await
}

pub fn privileges<R>(client: &Client<R>, date: Option<MilliSecondsSinceUnixEpoch>) -> Privileges {
    client.bridge.as_ref().map_or_else(Privileges::default, |bridge| Privileges {
        timestamp: date.map(|it| it.get().into()),
        is_unlimited: !bridge.is_rate_limited || bridge.sender == client.user,
    })
}

/// Refuses what could not be sent now. The room judges it again when it is due.
pub async fn schedule(
    ctx: &Ctx,
    room: OwnedRoomId,
    draft: Draft,
    transaction: Option<Transaction>,
    delay_ms: u64,
    sticky_ms: Option<u32>,
    (by, privileges): (halyard_protocol::accounts::AskingSession, Privileges),
) -> ApiResult<JsonReply<Taken>> {
    check_delay(delay_ms)?;
    if invitee(&draft)?.is_some_and(|user| !ctx.is_local(user)) {
        return Err(Error::invalid_param("An invite to another server cannot be delayed").into());
    }
    let name = match transaction {
        Some(transaction) => {
            let request = json!([draft.sender, room, draft.kind, transaction]).to_string();
            blake3::hash(request.as_bytes()).to_hex()[..32].to_owned()
        }
        None => TransactionId::new().to_string(),
    };
    let id = DelayId { user: draft.sender.clone(), name: name.clone() };
    if let Err(error) = check_allowed(ctx, &room, draft.clone()).await {
        let earlier = ReadDelayed { user: id.user, name: Some(id.name) };
        let is_retry = error.is_refusal() && !ctx.read(earlier).await?.is_empty();
        return if is_retry { Ok(JsonReply(Taken::DelayId(name))) } else { Err(error.into()) };
    }
    let privileges = Added::new(privileges);
    match ctx
        .cluster
        .write(ScheduleDelayed { id, room, draft, delay_ms, sticky_ms, privileges, by })
        .await?
    {
        Scheduling::Done => Ok(JsonReply(Taken::DelayId(name))),
        Scheduling::Full { next_due_in_ms } => {
            Err(Error::Overloaded { retry_after_ms: next_due_in_ms.max(1) }.into())
        }
    }
}

fn check_delay(delay_ms: u64) -> ApiResult<()> {
    match delay_ms {
        0 => Err(Error::invalid_param("A delay is at least 1 ms").into()),
        1..=MAX_DELAY_MS => Ok(()),
        _ => {
            let body = json!({
                "errcode": "M_DELAY_TOO_LARGE",
                "error": format!("A delay is at most {MAX_DELAY_MS} ms"),
                "org.matrix.msc4140.errcode": "M_MAX_DELAY_EXCEEDED",
                "org.matrix.msc4140.max_delay": MAX_DELAY_MS,
            });
            Err(ApiError::Detailed(StatusCode::BAD_REQUEST, body))
        }
    }
}

async fn check_allowed(ctx: &Ctx, room: &RoomId, draft: Draft) -> Result<()> {
    check_alias(ctx, room, &draft).await?;
    check_invitee(ctx, &draft).await?;
    let trial = |SendEvent { room, draft, .. }| {
        ctx.cluster.write(PrepareEvent { room, draft, member_of: Vec::new() })
    };
    as_member(SendEvent::new(room.to_owned(), draft), trial).await.map(drop)
}

async fn manage(ctx: Ctx, request: Client<Manage>) -> ApiResult<JsonReply<Value>> {
    let Client { user, body: Manage(body), .. } = request;
    act(&ctx, user, &body.path_args[0], &body.path_args[1]).await?;
    Ok(JsonReply(json!({})))
}

async fn manage_unstable(ctx: Ctx, request: Client<ManageUnstable>) -> ApiResult<JsonReply<Value>> {
    #[derive(Deserialize)]
    struct Body {
        action: String,
    }

    let Client { user, body: ManageUnstable(body), .. } = request;
    let action = match body.path_args.get(1) {
        Some(action) => action.clone(),
        None => body.json::<Body>()?.action,
    };
    match act(&ctx, user, &body.path_args[0], &action).await {
        Ok(()) => Ok(JsonReply(json!({}))),
        // On 404 matrix-js-sdk schedules another. On 409 it would give up the call.
        Err(Error::Refused { status: 409, message, .. }) => Err(Error::not_found(message).into()),
        Err(error) => Err(error.into()),
    }
}

async fn act(ctx: &Ctx, user: OwnedUserId, name: &str, action: &str) -> Result<()> {
    if name.len() > 255 {
        return Err(unknown_delay());
    }
    let id = DelayId { user, name: name.to_owned() };
    match action {
        "restart" => ctx.cluster.write(RestartDelayed { id }).await,
        "cancel" => ctx.cluster.write(CancelDelayed { id }).await,
        "send" => send_now(ctx, id).await,
        _ => Err(Error::invalid_param("The action is restart, cancel or send")),
    }
}

async fn send_now(ctx: &Ctx, id: DelayId) -> Result<()> {
    // A claim cannot be taken back, and one that the room would refuse is to stay scheduled.
    let read = ReadDelayed { user: id.user.clone(), name: Some(id.name.clone()) };
    if let Some((_, delayed, content)) = ctx.read(read).await?.pop()
        && delayed.stage == Stage::Scheduled
    {
        let (kind, state_key) = (delayed.kind, delayed.state_key);
        let draft = Draft { sender: id.user.clone(), kind, state_key, content };
        check_allowed(ctx, &delayed.room, draft).await?;
    }
    match ctx.cluster.write(ClaimDelayed { id: id.clone(), even_if_early: true }).await? {
        Claim::Granted(event) | Claim::GrantedFreely(event) => {
            match sending::send_claimed(ctx, id, *event).await? {
                Outcome::Failed(refusal) => Err(refusal),
                _ => Ok(()),
            }
        }
        Claim::Over(Outcome::Sent(_)) => Ok(()),
        Claim::Over(_) => Err(too_late()),
        Claim::Early { .. } => Err(Error::unavailable("the event was not claimed")),
    }
}
