//! `GET` and `PUT /presence/{userId}/status`.

use std::time::Duration;

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes};
use halyard_model::{AccountData, Error, Json, PRESENCE_MESSAGE, Result};
use halyard_presence::{MOST_MESSAGE_BYTES, State, TICK};
use halyard_protocol::accounts::SetAccountData;
use ruma::api::client::presence::{get_presence::v3 as get, set_presence::v3 as set};
use rustc_hash::FxHashSet;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::Keeper;

/// A worker that has just started has the table by then.
const READY_WITHIN: Duration = Duration::from_secs(7);

pub fn routes(keeper: Option<&'static Keeper>) -> Routes {
    Routes::new()
        .ruma(move |_: Ctx, request| get(keeper, request))
        .ruma(move |_: Ctx, request| set(keeper, request))
}

/// Any shared room gives the right to ask, however large.
async fn get(
    keeper: Option<&Keeper>,
    request: Client<get::Request>,
) -> ApiResult<JsonReply<Value>> {
    let Some(keeper @ Keeper { ctx, presence, .. }) = keeper else {
        return Ok(JsonReply(json!({ "presence": State::Offline })));
    };
    let (asker, user) = (&request.user, &request.body.user_id);
    let (own, theirs) = tokio::try_join!(keeper.circle(asker), keeper.circle(user))?;
    let is_partial = own.is_partial || theirs.is_partial;
    let own = FxHashSet::from_iter(own.rooms.iter().map(|(room, _)| room));
    if asker != user && !theirs.rooms.iter().any(|(room, _)| own.contains(room)) {
        if is_partial {
            return Err(
                Error::unavailable("a partition that is down may have a shared room").into()
            );
        }
        return Err(Error::forbidden(
            "You see only the presence of those who share a room with you",
        )
        .into());
    }
    keeper.until_ready().await?;
    let mut content = presence.content_of(user);
    if ctx.is_local(user) {
        let fields = content.as_object_mut().expect("it is an event's content");
        fields.remove("status_msg");
        fields.extend(theirs.message.map(|text| ("status_msg".into(), text.into())));
    }
    Ok(JsonReply(content))
}

/// The message is kept with the account, so it outlasts a restart.
async fn set(keeper: Option<&Keeper>, request: Client<set::Request>) -> ApiResult<set::Response> {
    let Client { user, body, .. } = request;
    if body.user_id != user {
        return Err(Error::forbidden("You can only do this for your own account").into());
    }
    let Some(keeper @ Keeper { ctx, presence, .. }) = keeper else {
        return Ok(set::Response::new());
    };
    let (state, message) =
        (body.presence.as_str().parse()?, body.status_msg.filter(|it| !it.is_empty()));
    if message.as_ref().is_some_and(|text| text.len() > MOST_MESSAGE_BYTES) {
        return Err(Error::too_large(format!(
            "`status_msg` has at most {MOST_MESSAGE_BYTES} bytes"
        ))
        .into());
    }
    keeper.until_ready().await?;
    let stored = match ctx.worker.circle_at_hand(&user) {
        Some(circle) => circle.message,
        None => ctx.worker.status_message(&ctx.feed.current(), &user).await?.flatten(),
    };
    let is_new = stored != message;
    if is_new {
        let content =
            Json::of(&message.as_ref().map_or(json!({}), |text| json!({ "status_msg": text })));
        let data = AccountData { room: None, kind: PRESENCE_MESSAGE.into(), content };
        ctx.cluster.write(SetAccountData { user: user.clone(), data }).await?;
        ctx.worker.pass_fence().await?;
    }
    let local = presence.local(&user);
    presence.set_by_hand(&local, state);
    presence.settle(&local, &keeper.workers());
    if is_new {
        // The log tells every worker. This only lets the next sync here have it already.
        presence.note_message(&local);
        if let Some(doubt) = presence.doubt_of(&user) {
            _ = keeper.read_message(&doubt).await;
        }
    }
    Ok(set::Response::new())
}

impl Keeper {
    async fn until_ready(&self) -> Result<()> {
        let ready = async {
            while !self.presence.is_ready() {
                sleep(TICK / 4).await;
            }
        };
        timeout(READY_WITHIN, ready)
            .await
            .map_err(|_| Error::unavailable("this sync node has yet to learn who is online"))
    }
}
