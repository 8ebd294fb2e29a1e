//! Typing, receipts and read markers.

use std::time::Duration;

use futures::future::try_join_all;
use halyard_http::{ApiResult, Client, Ctx, Extract, Incoming, Routes, Services};
use halyard_model::{AccountData, Error, Json, Receipt, Result, TypingRecord};
use halyard_protocol::{accounts::SetAccountData, history::SetReceipt};
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UserId,
    api::client::{
        read_marker::set_read_marker::v3 as marker,
        receipt::create_receipt::v3::{self as receipt, ReceiptType},
        typing::create_typing_event::v3::{self as typing, Typing},
    },
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};

const LONGEST_TYPING: Duration = Duration::from_secs(120);
const DEFAULT_TYPING_MS: u64 = 30_000;

pub fn routes() -> Routes {
    Routes::new().ruma(typing).ruma(receipt).ruma(read_markers)
}

/// The spec lets a notice leave out its timeout, and `ruma` does not.
struct TypingNotice(Client<typing::Request>);

impl Extract for TypingNotice {
    type Request = typing::Request;
    const BODY_LIMIT: usize = 4 << 10;
    const IS_ORDERED: bool = true;

    async fn extract(services: &Services, mut incoming: Incoming) -> ApiResult<Self> {
        #[derive(Deserialize)]
        struct Outline {
            typing: bool,
            timeout: Option<IgnoredAny>,
        }

        if let Ok(Outline { typing: true, timeout: None }) = incoming.json()
            && let Ok(mut notice @ Value::Object(_)) = incoming.json()
        {
            notice["timeout"] = DEFAULT_TYPING_MS.into();
            *incoming.request.body_mut() = notice.to_string().into();
        }
        Ok(Self(Client::extract(services, incoming).await?))
    }
}

async fn typing(ctx: Ctx, request: TypingNotice) -> ApiResult<typing::Response> {
    let TypingNotice(Client { user, body, .. }) = request;
    if body.user_id != user {
        return Err(Error::forbidden("You cannot type for another user").into());
    }
    ctx.require_joined(&body.room_id, &user).await?;
    // The few nodes that send to other servers then need not look up every room with a typist.
    let outgoing = ctx.worker.may_be_federated(&body.room_id);
    let timeout_ms = match body.state {
        Typing::Yes(typing) => typing.timeout.min(LONGEST_TYPING).as_millis() as u32,
        Typing::No => 0,
    };
    let record = TypingRecord { outgoing, ..TypingRecord::new(body.room_id, user, timeout_ms) };
    ctx.cluster.write_typing(record).await?;
    Ok(typing::Response::new())
}

async fn receipt(ctx: Ctx, request: Client<receipt::Request>) -> ApiResult<receipt::Response> {
    let Client { user, body, .. } = request;
    let thread = body.thread.as_str().map(str::to_owned);
    mark(&ctx, &body.room_id, &user, body.receipt_type, body.event_id, thread).await?;
    Ok(receipt::Response::new())
}

async fn read_markers(ctx: Ctx, request: Client<marker::Request>) -> ApiResult<marker::Response> {
    let Client { user, body, .. } = request;
    let receipts = body.read_receipt.iter().chain(&body.private_read_receipt);
    let has_parts = receipts.clone().chain(&body.fully_read).count() > 1;
    if has_parts {
        // Each mark is a write of its own, so whatever would refuse one must be found first.
        let known = try_join_all(receipts.map(|event| find_event(&ctx, &body.room_id, event)));
        let (joined, known) = futures::join!(ctx.require_joined(&body.room_id, &user), known);
        joined.and(known)?;
    }
    let marks = [
        (ReceiptType::FullyRead, body.fully_read),
        (ReceiptType::Read, body.read_receipt),
        (ReceiptType::ReadPrivate, body.private_read_receipt),
    ];
    let marks = marks
        .into_iter()
        .filter_map(|(kind, event)| Some(mark(&ctx, &body.room_id, &user, kind, event?, None)));
    try_join_all(marks).await?;
    Ok(marker::Response::new())
}

async fn find_event(services: &Services, room: &RoomId, event: &EventId) -> Result<()> {
    let is_found = services.worker.has_event(room, event).await?;
    is_found.then_some(()).ok_or_else(|| Error::not_found("The room has no such event"))
}

async fn mark(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    kind: ReceiptType,
    event: OwnedEventId,
    thread: Option<String>,
) -> Result<()> {
    let (room, user) = (room.to_owned(), user.to_owned());
    match kind {
        ReceiptType::Read | ReceiptType::ReadPrivate => {
            let private = matches!(kind, ReceiptType::ReadPrivate);
            let ts = MilliSecondsSinceUnixEpoch::now().get().into();
            let receipt = Receipt { user, private, thread, event, ts };
            services.cluster.write(SetReceipt { room, receipt }).await
        }
        ReceiptType::FullyRead if thread.is_none() => {
            services.require_joined(&room, &user).await?;
            let content = Json::of(&json!({ "event_id": event }));
            let data = AccountData { room: Some(room), kind: "m.fully_read".into(), content };
            services.cluster.write(SetAccountData { user, data }).await
        }
        _ => Err(Error::invalid_param(
            "A receipt is m.read, m.read.private, or m.fully_read without a thread",
        )),
    }
}
