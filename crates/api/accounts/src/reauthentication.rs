//! User-interactive authentication.
//!
//! Every flow has one stage, so the request that passes it also does the work. `halyard_http` adds
//! the session to a challenge, and completes the request that answers it.

use halyard_http::{ApiError, ApiResult, Services};
use halyard_model::Error;
use halyard_protocol::accounts::CheckedPassword;
use http::StatusCode;
use ruma::{
    UserId,
    api::client::uiaa::{AuthData, AuthType},
};
use serde_json::json;

use crate::sessions::{check_password, identified_user};

/// The 401 that asks for `stage`, saying why the last attempt failed if there was one.
pub fn challenge(stage: AuthType, failure: Option<&str>) -> ApiError {
    let mut body = json!({ "flows": [{ "stages": [stage] }], "params": {} });
    if let Some(failure) = failure {
        body["errcode"] = "M_FORBIDDEN".into();
        body["error"] = failure.into();
    }
    ApiError::Detailed(StatusCode::UNAUTHORIZED, body)
}

/// Passes only if `auth` holds the user's own password.
pub async fn require_password(
    services: &Services,
    user: &UserId,
    auth: Option<&AuthData>,
) -> ApiResult<CheckedPassword> {
    let Some(AuthData::Password(given)) = auth else {
        return Err(challenge(AuthType::Password, None));
    };
    if identified_user(services, &given.identifier).await?.as_deref() != Some(user) {
        return Err(Error::forbidden("The password must be that of the logged-in user").into());
    }
    services.guess_limiter.check_logged_in(user)?;
    let checked = check_password(services, user, &given.password).await?;
    checked.ok_or_else(|| challenge(AuthType::Password, Some("The password is wrong")))
}
