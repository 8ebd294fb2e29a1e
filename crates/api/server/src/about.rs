//! What the server says about itself.

use axum::{Router, routing::get};
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Open, Routes};
use halyard_protocol::{
    accounts::ReadCredentials,
    delayed::{MAX_DELAY_MS, MAX_SCHEDULED},
};
use http::StatusCode;
use ruma::api::client::discovery::{get_capabilities, get_supported_versions};
use serde_json::{Map, Value, json};

/// `use_state_after` is stable from v1.16.
const NEWEST_MINOR_VERSION: u8 = 16;

pub fn routes() -> Routes {
    Routes::new().ruma(versions).ruma(capabilities)
}

pub fn health(ctx: Ctx) -> Router {
    let check = move || async move {
        match ctx.worker.hindrance() {
            None => (StatusCode::OK, "ok\n".to_owned()),
            Some(cause) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
        }
    };
    Router::new().route("/health", get(check))
}

async fn versions(_: Ctx, _: Open<get_supported_versions::Request>) -> ApiResult<JsonReply<Value>> {
    let stable = (1..=NEWEST_MINOR_VERSION).map(|minor| format!("v1.{minor}"));
    let versions: Vec<_> = ["r0.6.1".to_owned()].into_iter().chain(stable).collect();
    let unstable = json!({
        "org.matrix.msc4140": true,
        "org.matrix.msc4140.stable": true,
        "org.matrix.msc4143": true,
        "org.matrix.msc4222": true,
        "org.matrix.msc4354": true,
        "org.matrix.msc4380.stable": true,
        "org.matrix.msc4508.stable": true,
        "org.matrix.msc4538.stable": true,
        "org.matrix.msc4543.stable": true,
        "org.matrix.msc4548.stable": true,
        "org.matrix.msc4551.stable": true,
        "org.matrix.simplified_msc3575": true,
        "org.matrix.simplified_msc3575.stable": true,
        "uk.half-shot.msc2666.query_mutual_rooms": true,
        "uk.half-shot.msc2666.query_mutual_rooms.stable": true,
        "uk.tcpip.msc4133.stable": true,
    });
    Ok(JsonReply(json!({ "versions": versions, "unstable_features": unstable })))
}

async fn capabilities(
    ctx: Ctx,
    client: Client<get_capabilities::v3::Request>,
) -> ApiResult<JsonReply<Value>> {
    let credentials = ctx.read(ReadCredentials { user: client.user.clone() }).await?;
    let has_password = credentials.is_some_and(|it| it.password_hash.is_some());
    let available: Map<_, _> = halyard_identity::ROOM_VERSIONS
        .iter()
        .map(|version| (version.to_string(), "stable".into()))
        .collect();
    let mut capabilities = json!({
        "m.room_versions": { "default": halyard_room_api::DEFAULT_VERSION, "available": available },
        "m.delayed_events": { "max_delay_ms": MAX_DELAY_MS, "max_scheduled": MAX_SCHEDULED },
        "m.change_password": { "enabled": has_password },
        "m.3pid_changes": { "enabled": ctx.settings.has_mail_server },
        "m.preview_url": { "enabled": ctx.settings.previews.is_some() },
        "m.profile_fields": { "enabled": true },
    });
    if ctx.is_admin(&client).await? {
        capabilities["m.account_moderation"] = json!({ "suspend": true, "lock": true });
    }
    Ok(JsonReply(json!({ "capabilities": capabilities })))
}
