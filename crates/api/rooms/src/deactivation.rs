//! Closing an account. Its store ends its memberships, by a durable job.

use halyard_account_api::require_password;
use halyard_http::{ApiResult, Client, Ctx};
use halyard_protocol::accounts::Deactivate;
use ruma::api::client::account::{ThirdPartyIdRemovalStatus, deactivate::v3 as deactivate};

pub async fn deactivate(
    ctx: Ctx,
    Client { user, auth_session, body, .. }: Client<deactivate::Request>,
) -> ApiResult<deactivate::Response> {
    let checked = require_password(&ctx, &user, body.auth.as_ref(), auth_session).await?;
    ctx.cluster.write(Deactivate { user, checked, erases: body.erase }).await?;
    // The spec asks for "success" when there was nothing to unbind.
    Ok(deactivate::Response::new(ThirdPartyIdRemovalStatus::Success))
}
