//! [Where a user connects from](https://spec.matrix.org/v1.16/client-server-api/#get_matrixclientv3adminwhoisuserid).

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, Services};
use halyard_model::{Error, Result};
use ruma::{UserId, api::client::admin::get_user_info::v3::Request};
use serde_json::{Map, Value, json};

pub fn routes() -> Routes {
    Routes::new().ruma(serve)
}

async fn serve(ctx: Ctx, client: Client<Request>) -> ApiResult<JsonReply<Value>> {
    if client.body.user_id != client.user {
        if let Some(why) = ctx.why_no_admin(client.user, client.holder).await? {
            return Err(Error::forbidden(why).into());
        }
        halyard_budget::leave_gate();
    } else {
        // It calls every worker.
        ctx.login_limiter.check(client.user.as_str())?;
    }
    Ok(JsonReply(describe(&ctx, &client.body.user_id).await?))
}

pub async fn describe(services: &Services, user: &UserId) -> Result<Value> {
    let is_closed = crate::account(&services.cluster, user).await?.is_deactivated();
    let mut devices = Map::new();
    // A worker may still remember what a deactivation has deleted.
    for origin in services.origins_of(user).await?.into_iter().filter(|_| !is_closed) {
        let new = || json!({"sessions": [{"connections": []}]});
        let device = devices.entry(origin.device.as_str()).or_insert_with(new);
        if let Value::Array(connections) = &mut device["sessions"][0]["connections"] {
            connections.push(json!({
                "ip": origin.address,
                "last_seen": origin.last_seen_ms,
                "user_agent": origin.user_agent,
            }));
        }
    }
    Ok(json!({"user_id": user, "devices": devices}))
}
