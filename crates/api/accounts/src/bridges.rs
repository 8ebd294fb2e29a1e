//! A bridge's ping, and the third-party lookups that bridges answer.

use halyard_bridges::{Failure, Sought};
use halyard_http::{ApiError, ApiResult, Client, Ctx, JsonReply, Routes, WithFields};
use halyard_model::Error;
use http::StatusCode;
use ruma::api::client::{
    appservice::request_ping::v1 as ping,
    thirdparty::{
        get_location_for_protocol::v3 as locations, get_location_for_room_alias::v3 as of_alias,
        get_protocol::v3 as protocol, get_protocols::v3 as protocols,
        get_user_for_protocol::v3 as users, get_user_for_user_id::v3 as of_user,
    },
};
use serde_json::{Value, json};

type Answer = ApiResult<JsonReply<Value>>;
type Lookup<R> = WithFields<Client<R>>;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(ping)
        .ruma(list_protocols)
        .ruma(get_protocol)
        .ruma(|ctx, it: Lookup<of_alias::Request>| look_up(ctx, Sought::Location, None, it.0))
        .ruma(|ctx, it: Lookup<of_user::Request>| look_up(ctx, Sought::User, None, it.0))
        .ruma(|ctx, it: Lookup<locations::Request>| {
            look_up(ctx, Sought::Location, Some(it.1.body.protocol), it.0)
        })
        .ruma(|ctx, it: Lookup<users::Request>| {
            look_up(ctx, Sought::User, Some(it.1.body.protocol), it.0)
        })
}

async fn ping(
    ctx: Ctx,
    Client { bridge, body, .. }: Client<ping::Request>,
) -> ApiResult<ping::Response> {
    let bridge = bridge.filter(|bridge| bridge.id == body.appservice_id);
    let bridge = bridge.ok_or_else(|| Error::forbidden("This is not that bridge's `as_token`"))?;
    let pinged =
        ctx.bridges.ping(&bridge, body.transaction_id.as_deref().map(|it| it.as_str())).await;
    pinged.map(ping::Response::new).map_err(|failure| {
        let mut body = json!({ "error": failure.to_string() });
        let (status, code) = match failure {
            Failure::NoUrl => (StatusCode::BAD_REQUEST, "M_URL_NOT_SET"),
            Failure::TimedOut => (StatusCode::GATEWAY_TIMEOUT, "M_CONNECTION_TIMEOUT"),
            Failure::Unreachable(_) | Failure::Withdrawn => {
                (StatusCode::BAD_GATEWAY, "M_CONNECTION_FAILED")
            }
            Failure::Status(status, text) => {
                (body["status"], body["body"]) = (status.into(), text.into());
                (StatusCode::BAD_GATEWAY, "M_BAD_STATUS")
            }
        };
        body["errcode"] = code.into();
        ApiError::Detailed(status, body)
    })
}

async fn list_protocols(ctx: Ctx, _: Client<protocols::Request>) -> Answer {
    Ok(JsonReply(ctx.bridges.protocols(None).await?.into()))
}

async fn get_protocol(ctx: Ctx, Client { body, .. }: Client<protocol::Request>) -> Answer {
    let found = ctx.bridges.protocols(Some(&body.protocol)).await?.remove(&body.protocol);
    Ok(JsonReply(found.ok_or_else(|| Error::not_found("No bridge answers for this protocol"))?))
}

async fn look_up(
    ctx: Ctx,
    sought: Sought,
    protocol: Option<String>,
    fields: Vec<(String, String)>,
) -> Answer {
    Ok(JsonReply(ctx.bridges.look_up(sought, protocol.as_deref(), &fields).await?.into()))
}
