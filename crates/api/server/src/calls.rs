//! Where a call's media can go, and the credentials for it. Nothing here is stored.

use std::time::Duration;

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Open, Routes, Sender, endpoint};
use halyard_model::{Error, now_ms};
use halyard_protocol::accounts::MayAct;
use ruma::{
    OwnedUserId,
    api::{
        client::{
            account::request_openid_token::v3 as openid, voip::get_turn_server_info::v3 as turn,
        },
        federation::openid::get_openid_userinfo::v1 as userinfo,
    },
    authentication::TokenType,
};
use serde_json::{Value, json};

const OPENID: &str = "openid";
const OPENID_LIFETIME_MS: u64 = 3_600_000;

endpoint!(Transports: GET "/_matrix/client/v1/rtc/transports");
endpoint!(UnstableTransports: GET "/_matrix/client/unstable/org.matrix.msc4143/rtc/transports");

pub fn routes() -> Routes {
    Routes::new()
        .ruma(turn_server)
        .ruma(transports)
        .ruma(unstable_transports)
        .ruma(openid_token)
        .ruma(user_info)
}

async fn turn_server(ctx: Ctx, request: Client<turn::Request>) -> ApiResult<turn::Response> {
    let turn = ctx.settings.calls.turn.as_ref();
    let turn = turn.ok_or_else(|| Error::not_found("The operator has set no TURN server"))?;
    Ok(turn.credentials(&request.user, now_ms()))
}

async fn transports(ctx: Ctx, _: Client<Transports>) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "transports": ctx.settings.calls.transports })))
}

async fn unstable_transports(
    ctx: Ctx,
    _: Client<UnstableTransports>,
) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "rtc_transports": ctx.settings.calls.transports })))
}

async fn openid_token(
    ctx: Ctx,
    Sender(request): Sender<openid::Request>,
) -> ApiResult<openid::Response> {
    if request.body.user_id != request.user {
        return Err(Error::forbidden("You can only get a token for yourself").into());
    }
    let token = ctx.brief_seal().close(OPENID, &(request.user, now_ms() + OPENID_LIFETIME_MS));
    let lifetime = Duration::from_millis(OPENID_LIFETIME_MS);
    Ok(openid::Response::new(token, TokenType::Bearer, ctx.server_name.clone(), lifetime))
}

async fn user_info(ctx: Ctx, request: Open<userinfo::Request>) -> ApiResult<userinfo::Response> {
    let opened = ctx.brief_seal().open::<(OwnedUserId, u64)>(OPENID, &request.body.access_token);
    if let Some((user, expires_ts)) = opened
        && now_ms() < expires_ts
        && ctx.read(MayAct { user: user.clone() }).await?
    {
        return Ok(userinfo::Response::new(user));
    }
    Err(Error::refused(401, "M_UNKNOWN_TOKEN", "The OpenID token is unknown or has expired").into())
}
