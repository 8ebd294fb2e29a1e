//! User-interactive authentication.
//!
//! Every flow has one stage, so the request that passes it also does the work. `halyard_http` adds
//! the session to a challenge, and completes the request that answers it.

use halyard_http::{ApiError, ApiResult, OwnSession, Services};
use halyard_model::Error;
use halyard_protocol::accounts::{CheckedPassword, ReadCredentials};
use http::StatusCode;
use ruma::{
    UserId,
    api::client::uiaa::{AuthData, AuthType},
};
use serde_json::json;

use crate::{
    proofs::Topic,
    sessions::{check_password, identified_user},
};

/// The 401 that asks for `stage`, saying why the last attempt failed if there was one.
pub fn challenge(stage: AuthType, failure: Option<&str>) -> ApiError {
    let mut body = json!({ "flows": [{ "stages": [stage] }], "params": {} });
    if let Some(failure) = failure {
        body["errcode"] = "M_FORBIDDEN".into();
        body["error"] = failure.into();
    }
    ApiError::Detailed(StatusCode::UNAUTHORIZED, body)
}

/// Passes only if `auth` holds the user's own password, or a session that they have confirmed in a browser.
pub async fn require_password(
    services: &Services,
    user: &UserId,
    auth: Option<&AuthData>,
    session: Option<OwnSession>,
) -> ApiResult<CheckedPassword> {
    let Some(AuthData::Password(given)) = auth else {
        return require_confirmation(services, user, session).await;
    };
    if identified_user(services, &given.identifier).await?.as_deref() != Some(user) {
        return Err(Error::forbidden("The password must be that of the logged-in user").into());
    }
    services.guess_limiter.check_logged_in(user)?;
    let checked = check_password(services, user, &given.password).await?;
    checked.ok_or_else(|| challenge(AuthType::Password, Some("The password is wrong")))
}

async fn require_confirmation(
    services: &Services,
    user: &UserId,
    session: Option<OwnSession>,
) -> ApiResult<CheckedPassword> {
    if services.sign_on.providers.is_empty() {
        return Err(challenge(AuthType::Password, None));
    }
    let credentials = services.read(ReadCredentials { user: user.to_owned() }).await?;
    if credentials.is_some_and(|it| it.password_hash.is_some()) {
        return Err(challenge(AuthType::Password, None));
    }
    if let Some(session) = session
        && let Some(checked) = Topic::Request(user, session.id()).approval(services).await?
    {
        return Ok(checked);
    }
    let by_directory = services.sign_on.directory.as_ref().map(|_| AuthType::Password);
    let flows = [AuthType::Sso].into_iter().chain(by_directory).map(|it| json!({ "stages": [it] }));
    let body = json!({ "flows": Vec::from_iter(flows), "params": {} });
    Err(ApiError::Detailed(StatusCode::UNAUTHORIZED, body))
}

/// A client that logged in by OAuth never sees a password, and sends its user to the account page.
pub async fn require_leave_to_reset(
    services: &Services,
    user: &UserId,
    account_page: &str,
) -> ApiResult<CheckedPassword> {
    const UNSTABLE: &str = "org.matrix.cross_signing_reset";
    Topic::CrossSigningReset(user).approval(services).await?.ok_or_else(|| {
        let page = json!({ "url": format!("{account_page}?action={UNSTABLE}") });
        let flows = ["m.oauth", UNSTABLE].map(|stage| json!({ "stages": [stage] }));
        let body = json!({ "flows": flows, "params": { "m.oauth": page, UNSTABLE: page } });
        ApiError::Detailed(StatusCode::UNAUTHORIZED, body)
    })
}
