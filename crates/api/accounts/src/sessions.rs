//! Logging in and out, and changing a password.

use halyard_http::{ApiResult, Client, Ctx, Extract, Incoming, Open, Routes, Services, WithToken};
use halyard_identity::RESERVED_KEY;
use halyard_model::{AccessToken, Error, Life, Result, Session, now_ms};
use halyard_protocol::{
    accounts::{
        CheckedPassword, DeleteDevices, Devices, Login, ReadCredentials, ReadLife, SetPassword,
        StartSession,
    },
    bridges::StartSessionForBridge,
};
use ruma::{
    DeviceId, OwnedDeviceId, OwnedUserId, UserId,
    api::client::{
        account::{change_password, whoami},
        session::{get_login_types, login, logout, logout_all},
        uiaa::UserIdentifier,
    },
    serde::JsonObject,
};

use crate::{devices::check_name, passwords, reauthentication::require_password};

pub fn routes() -> Routes {
    Routes::new()
        .ruma(get_login_types)
        .ruma(log_in)
        .ruma(log_out)
        .ruma(log_out_all)
        .ruma(whoami)
        .ruma(change_password)
}

/// A new session, and the access token that only the client will hold.
pub fn new_login(
    user: &UserId,
    device: Option<OwnedDeviceId>,
    display_name: Option<String>,
    life: Life,
) -> Result<(Login, String)> {
    let device = device.unwrap_or_else(DeviceId::new);
    login_with_secret(user, device, display_name, rand::random(), life)
}

pub fn login_with_secret(
    user: &UserId,
    device: OwnedDeviceId,
    display_name: Option<String>,
    secret: u128,
    life: Life,
) -> Result<(Login, String)> {
    check_device_id(&device)?;
    check_name(display_name.as_deref())?;
    let token = AccessToken::issue_for(user, secret, life);
    let session = Session { device, token_hash: AccessToken::hash(&token) };
    Ok((Login { session, display_name, ts: now_ms(), life }, token))
}

fn check_device_id(device: &DeviceId) -> Result<()> {
    if ["", "*", RESERVED_KEY].contains(&device.as_str()) {
        return Err(Error::invalid_param(format!("A device id cannot be {:?}", device.as_str())));
    }
    check_name(Some(device.as_str()))
}

pub async fn identified_user(
    services: &Services,
    identifier: &UserIdentifier,
) -> Result<Option<OwnedUserId>> {
    let UserIdentifier::Matrix(identifier) = identifier else { return Ok(None) };
    named_user(services, &identifier.user).await
}

/// From a full id or a localpart. Ours are lower case, however people type them, but for old ones
/// that were moved in.
async fn named_user(services: &Services, name: &str) -> Result<Option<OwnedUserId>> {
    let user = UserId::parse_with_server_name(name, &services.server_name).ok();
    // Parsed whole, because `ruma` does not check the length of an id that it puts together.
    let user = user.and_then(|user| UserId::parse(user.as_str()).ok());
    let Some(user) = user.filter(|user| services.is_local(user)) else { return Ok(None) };
    let localpart = user.localpart().to_ascii_lowercase();
    if localpart != user.localpart()
        && services.read(ReadCredentials { user: user.clone() }).await?.is_some()
    {
        return Ok(Some(user));
    }
    Ok(UserId::parse(format!("@{localpart}:{}", services.server_name)).ok())
}

/// The account's password hash, if `password` matches it. The caller has paced the check.
pub async fn check_password(
    services: &Services,
    user: &UserId,
    password: &str,
) -> Result<Option<CheckedPassword>> {
    let credentials = services.read(ReadCredentials { user: user.to_owned() }).await?;
    if credentials.as_ref().is_some_and(|credentials| credentials.deactivated) {
        return Err(Error::refused(403, "M_USER_DEACTIVATED", "This account was deactivated"));
    }
    let hash = credentials.and_then(|credentials| credentials.password_hash);
    let matches = passwords::verify(password.to_owned(), hash.clone()).await?;
    let outcome = if matches { "right" } else { "wrong" };
    metrics::counter!("halyard_password_checks_total", "outcome" => outcome).increment(1);
    Ok(hash.filter(|_| matches).map(CheckedPassword))
}

async fn get_login_types(
    _: Ctx,
    _: Open<get_login_types::v3::Request>,
) -> ApiResult<get_login_types::v3::Response> {
    let password = get_login_types::v3::LoginType::Password(Default::default());
    let bridge = get_login_types::v3::LoginType::ApplicationService(Default::default());
    Ok(get_login_types::v3::Response::new(vec![password, bridge]))
}

/// A login that names its type. `ruma` panics on one that does not.
struct TypedLogin(Open<login::v3::Request>);

impl Extract for TypedLogin {
    type Request = login::v3::Request;
    const BODY_LIMIT: usize = Open::<Self::Request>::BODY_LIMIT;
    const IS_ORDERED: bool = Open::<Self::Request>::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        if !incoming.json::<JsonObject>()?.contains_key("type") {
            return Err(Error::bad_json("missing field `type`").into());
        }
        Open::extract(services, incoming).await.map(Self)
    }
}

async fn log_in(
    ctx: Ctx,
    WithToken(token, TypedLogin(Open { address, body })): WithToken<TypedLogin>,
) -> ApiResult<login::v3::Response> {
    if let login::v3::LoginInfo::ApplicationService(given) = &body.login_info {
        let user = bridged_user(&ctx, &token?, given).await?;
        return start_session(&ctx, user, None, body).await;
    }
    ctx.login_limiter.check_address(address)?;
    let login::v3::LoginInfo::Password(given) = &body.login_info else {
        return Err(
            Error::refused(400, "M_UNKNOWN", "People log in only with m.login.password").into()
        );
    };
    #[expect(deprecated, reason = "bots and scripts still send the `user` field")]
    let user = match (&given.identifier, &given.user) {
        (Some(identifier), _) => identified_user(&ctx, identifier).await?,
        (None, Some(name)) => named_user(&ctx, name).await?,
        (None, None) => return Err(Error::bad_json("The login names no user").into()),
    };
    let wrong = || Error::forbidden("The user name or password is wrong");
    let user = user.ok_or_else(wrong)?;
    body.device_id.as_deref().map_or(Ok(()), check_device_id)?;
    ctx.guess_limiter.check_login(&user, address)?;
    let checked = check_password(&ctx, &user, &given.password).await?.ok_or_else(wrong)?;
    // Only guesses are paced, since a whole office may log in from one address.
    ctx.login_limiter.refund_address(address);
    start_session(&ctx, user, Some(checked), body).await
}

async fn bridged_user(
    services: &Services,
    token: &str,
    given: &login::v3::ApplicationService,
) -> Result<OwnedUserId> {
    let bridge = services.bridges.authenticate(token).await?;
    #[expect(deprecated, reason = "bridges still send the `user` field")]
    let name = match (&given.identifier, &given.user) {
        (Some(UserIdentifier::Matrix(identifier)), _) => &identifier.user,
        (None, Some(name)) => name,
        _ => return Err(Error::bad_json("The login names no user")),
    };
    let id = if name.starts_with('@') {
        name.clone()
    } else {
        format!("@{name}:{}", services.server_name)
    };
    let outside =
        || Error::refused(403, "M_EXCLUSIVE", "The user is not in this bridge's namespaces");
    UserId::parse(id).ok().filter(|user| bridge.has_user(user)).ok_or_else(outside)
}

/// Only a bridge has no password `checked`.
async fn start_session(
    ctx: &Services,
    user: OwnedUserId,
    checked: Option<CheckedPassword>,
    body: login::v3::Request,
) -> ApiResult<login::v3::Response> {
    let may_replace_token = body.device_id.is_some();
    let life = match body.device_id.clone() {
        Some(device) => {
            let known = ctx.read(ReadLife { user: user.clone(), device }).await?;
            known.unwrap_or_else(|| Life(rand::random()))
        }
        None => Life::default(),
    };
    let (login, token) = new_login(&user, body.device_id, body.initial_device_display_name, life)?;
    let device = login.session.device.clone();
    match checked {
        Some(checked) => {
            ctx.cluster.write(StartSession { user: user.clone(), checked, login }).await?
        }
        None => _ = ctx.cluster.write(StartSessionForBridge { user: user.clone(), login }).await?,
    }
    if may_replace_token {
        ctx.cluster.enforce_logouts(user.as_str()).await?;
    }
    Ok(login::v3::Response::new(user, token, device))
}

async fn log_out(
    ctx: Ctx,
    Client { user, device, .. }: Client<logout::v3::Request>,
) -> ApiResult<logout::v3::Response> {
    ctx.cluster
        .write(DeleteDevices { user, checked: None, devices: Devices::These(vec![device]) })
        .await?;
    Ok(logout::v3::Response::new())
}

async fn log_out_all(
    ctx: Ctx,
    Client { user, .. }: Client<logout_all::v3::Request>,
) -> ApiResult<logout_all::v3::Response> {
    ctx.cluster.write(DeleteDevices { user, checked: None, devices: Devices::All }).await?;
    Ok(logout_all::v3::Response::new())
}

async fn whoami(
    _: Ctx,
    Client { user, device, .. }: Client<whoami::v3::Request>,
) -> ApiResult<whoami::v3::Response> {
    let mut response = whoami::v3::Response::new(user, false);
    response.device_id = Some(device).filter(|device| *device != "");
    Ok(response)
}

async fn change_password(
    ctx: Ctx,
    Client { user, device, body, .. }: Client<change_password::v3::Request>,
) -> ApiResult<change_password::v3::Response> {
    let checked = require_password(&ctx, &user, body.auth.as_ref()).await;
    // A client that retries takes a refusal of its old password to mean that the first attempt took effect.
    if checked.is_err() && body.auth.is_some() {
        ctx.cluster.enforce_logouts(user.as_str()).await?;
    }
    let checked = Some(checked?);
    let password_hash = passwords::hash(body.new_password).await?;
    let log_out =
        if body.logout_devices { Devices::AllBut(device) } else { Devices::These(Vec::new()) };
    ctx.cluster.write(SetPassword { user, checked, password_hash, log_out }).await?;
    Ok(change_password::v3::Response::new())
}
