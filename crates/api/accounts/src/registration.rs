//! Making accounts. Unless registration is open, it takes a token that an operator made.

use std::net::IpAddr;

use futures::future::OptionFuture;
use halyard_cluster::Cluster;
use halyard_http::{ApiResult, Ctx, Open, Routes, Services, WithToken};
use halyard_model::{Error, Holder, Membership, Result, now_ms};
use halyard_protocol::{
    accounts::{
        CheckedPassword, CreateAccount, CreateNewcomer, FindRegistrationToken, IsAdmitted, Login,
        NewAccount, ReadCredentials, RefundRegistrationToken, SpendRegistrationToken, name_in_use,
    },
    bridges::Registration,
    history::MemberRoom,
};
use ruma::{
    OwnedDeviceId, OwnedRoomOrAliasId, OwnedUserId, ServerName, UserId,
    api::client::{
        account::{
            check_registration_token_validity as check_token,
            get_username_availability as availability, register,
        },
        uiaa::{AuthData, AuthType},
    },
};

use crate::{
    passwords,
    proofs::Proof,
    reauthentication::challenge,
    refreshing::Tokens,
    sessions::{Warrant, new_login, prove_by_password, start_session},
    unanswered::Attempt,
};

const REGISTER: &str = "register";
const BAD_TOKEN: &str = "The registration token is unknown, used up or expired";

pub fn routes() -> Routes {
    Routes::new().ruma(register).ruma(check_availability).ruma(check_token)
}

pub fn new_user_id(name: &str, server_name: &ServerName) -> Result<OwnedUserId> {
    let localpart = name.to_ascii_lowercase();
    let user = UserId::parse(format!("@{localpart}:{server_name}")).ok();
    user.filter(|user| user.localpart() == localpart && user.validate_strict().is_ok()).ok_or_else(
        || {
            let message = "A user name holds only a-z, 0-9 and ._=-/+, and an id at most 255 bytes";
            Error::refused(400, "M_INVALID_USERNAME", message)
        },
    )
}

pub fn token_hash(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_string()
}

async fn register(
    ctx: Ctx,
    WithToken(token, Open { address, body }): WithToken<Open<register::v3::Request>>,
) -> ApiResult<register::v3::Response> {
    if body.kind != register::RegistrationKind::User {
        return Err(Error::forbidden("Guest accounts are not offered").into());
    }
    if matches!(body.login_type, Some(register::LoginType::ApplicationService)) {
        return Ok(register_for_bridge(&ctx, &token?, body).await?);
    }
    ctx.login_limiter.check_address(address)?;
    passwords::ask_from(address);
    if let Some(response) = answer_earlier(&ctx, address, &body).await? {
        return Ok(response);
    }
    if !is_retry(&ctx, &body).await? {
        check_registration_possible(&ctx).await?;
    }
    let user = match &body.username {
        Some(name) => free_user_id(&ctx, name).await?,
        None => UserId::new(&ctx.server_name),
    };
    let (login, token) = new_login(
        &user,
        body.device_id,
        body.initial_device_display_name,
        Default::default(),
        Holder::Owner,
    )?;
    let registration_token = match (ctx.settings.open_registration, &body.auth) {
        (true, Some(AuthData::Dummy(_))) => None,
        (true, _) => return Err(challenge(AuthType::Dummy, None)),
        (false, Some(AuthData::RegistrationToken(given))) => Some(&given.token),
        (false, _) => return Err(challenge(AuthType::RegistrationToken, None)),
    };
    let login = (!body.inhibit_login).then_some((login, token));
    let (login, response) = answer(&ctx, &user, login, body.refresh_token);
    match create(&ctx, user, body.password, registration_token.map(String::as_str), login).await {
        Err(error) if error == Error::forbidden(BAD_TOKEN) => {
            Err(challenge(AuthType::RegistrationToken, Some(BAD_TOKEN)))
        }
        created => Ok(created.map(|_| response)?),
    }
}

/// If the account was made by a request that got no answer, its password gets that request's device.
async fn answer_earlier(
    services: &Services,
    address: IpAddr,
    request: &register::v3::Request,
) -> Result<Option<register::v3::Response>> {
    let user = request.username.as_ref().map(|name| new_user_id(name, &services.server_name));
    let (Some(Ok(user)), Some(password)) = (user, &request.password) else { return Ok(None) };
    let mut attempt = Attempt::new(services, user.clone(), REGISTER);
    let Some(made) = attempt.earlier(services).await? else { return Ok(None) };
    let proof = match prove_by_password(services, address, user.as_str(), password).await {
        Err(error) if error.is_refusal() => return Ok(None),
        proof => proof?,
    };
    if !attempt.adopt(made.clone()).await? {
        return Ok(None);
    }
    let mut response = register::v3::Response::new(user);
    if !request.inhibit_login {
        let earlier = (!made.id.is_empty()).then(|| made.id.into());
        let (device, name) =
            (request.device_id.clone().or(earlier), request.initial_device_display_name.clone());
        let (warrant, client) = (Warrant::Password(proof), request.refresh_token.then_some(None));
        let (device, tokens) = start_session(services, warrant, device, name, client).await?;
        add_session(&mut response, device, tokens);
    }
    Ok(Some(attempt.answer(response)))
}

/// Makes an account from a form that a stranger has filled in.
pub async fn sign_up(
    services: &Services,
    address: IpAddr,
    name: &str,
    password: &str,
    registration_token: &str,
) -> Result<Proof> {
    services.login_limiter.check_address(address)?;
    passwords::ask_from(address);
    let user = new_user_id(name, &services.server_name)?;
    if !services.read(IsAdmitted { token_hash: token_hash(registration_token), user }).await? {
        check_registration_possible(services).await?;
    }
    let user = free_user_id(services, name).await?;
    let token = (!services.settings.open_registration).then_some(registration_token);
    create(services, user, Some(password.to_owned()), token, None).await
}

async fn create(
    services: &Services,
    user: OwnedUserId,
    password: Option<String>,
    registration_token: Option<&str>,
    login: Option<Login>,
) -> Result<Proof> {
    // Before the token is spent, since a bad password is refused here.
    let password_hash = OptionFuture::from(password.map(passwords::hash)).await.transpose()?;
    if let Some(token) = registration_token {
        let token_hash = token_hash(token);
        let spend = SpendRegistrationToken { token_hash, user: user.clone(), now_ts: now_ms() };
        if !services.cluster.write(spend).await? {
            return Err(Error::forbidden(BAD_TOKEN));
        }
    }
    let checked = CheckedPassword(password_hash.clone().unwrap_or_default());
    let mut attempt = Attempt::new(services, user.clone(), REGISTER);
    let device = login.as_ref().map_or_else(String::new, |it| it.session.device.to_string());
    let account = NewAccount::Own(CreateAccount { user: user.clone(), password_hash, login });
    let write = create_person(&services.cluster, account, &services.settings.default_rooms);
    let created = attempt.make(&device, write).await;
    if let Some(token) = registration_token
        && created.as_ref().is_err_and(Error::is_refusal)
    {
        let refund = RefundRegistrationToken { token_hash: token_hash(token), user: user.clone() };
        services.cluster.write(refund).await?;
    }
    created?;
    Ok(attempt.answer(Proof { user, checked }))
}

/// Every account but a bridge's or an imported one is made here, and so joins the default rooms.
pub async fn create_person(
    cluster: &Cluster,
    account: NewAccount,
    default_rooms: &[OwnedRoomOrAliasId],
) -> Result<()> {
    match account {
        account if !default_rooms.is_empty() && cluster.format() >= account.since() => {
            cluster.write(CreateNewcomer { account, rooms: default_rooms.into() }).await
        }
        NewAccount::Own(create) => cluster.write(create).await,
        NewAccount::ForOwner(create) => halyard_bridges::create_for_owner(cluster, create).await,
        NewAccount::ForProvider(create) => cluster.write(create).await,
    }
}

fn answer(
    services: &Services,
    user: &UserId,
    login: Option<(Login, String)>,
    can_refresh: bool,
) -> (Option<Login>, register::v3::Response) {
    let mut response = register::v3::Response::new(user.into());
    let Some((mut login, token)) = login else { return (None, response) };
    let tokens = Tokens::first(services, &mut login.session, token, can_refresh.then_some(None));
    add_session(&mut response, login.session.device.clone(), tokens);
    (Some(login), response)
}

fn add_session(response: &mut register::v3::Response, device: OwnedDeviceId, tokens: Tokens) {
    response.device_id = Some(device);
    response.access_token = Some(tokens.access);
    (response.refresh_token, response.expires_in) = (tokens.refresh, tokens.expires_in);
}

/// The name is taken as it is, since other networks' names have capitals and further signs.
async fn register_for_bridge(
    services: &Services,
    token: &str,
    request: register::v3::Request,
) -> Result<register::v3::Response> {
    let bridge = services.bridges.authenticate(token).await?;
    let name = request.username.unwrap_or_default();
    let user = UserId::parse(format!("@{name}:{}", services.server_name)).ok();
    let invalid = || Error::refused(400, "M_INVALID_USERNAME", "`username` is no user's name");
    let user = user
        .filter(|it| it.localpart() == name && it.validate_historical().is_ok())
        .ok_or_else(invalid)?;
    require_free(services, Some(&bridge), &user).await?;
    let login = new_login(
        &user,
        request.device_id,
        request.initial_device_display_name,
        Default::default(),
        bridge.holder_for(&user),
    )?;
    let login = crate::sessions::for_bridge(&bridge.id, login);
    let (login, response) =
        answer(services, &user, (!request.inhibit_login).then_some(login), request.refresh_token);
    let create = CreateAccount { user, password_hash: None, login };
    match bridge.reserves_user(&create.user) {
        true => halyard_bridges::create_for_owner(&services.cluster, create).await?,
        false => services.cluster.write(create).await?,
    }
    if response.access_token.is_some() {
        crate::sessions::require_registered(services, &bridge.id, &response.user_id).await?;
    }
    Ok(response)
}

async fn check_availability(
    ctx: Ctx,
    Open { address, body }: Open<availability::v3::Request>,
) -> ApiResult<availability::v3::Response> {
    ctx.write_limiter.check_address(address)?;
    check_registration_possible(&ctx).await?;
    free_user_id(&ctx, &body.username).await?;
    Ok(availability::v3::Response::new(true))
}

async fn check_token(
    ctx: Ctx,
    Open { address, body }: Open<check_token::v1::Request>,
) -> ApiResult<check_token::v1::Response> {
    ctx.login_limiter.check_address(address)?;
    Ok(check_token::v1::Response::new(find_token(&ctx, Some(token_hash(&body.token))).await?))
}

/// Whether an earlier attempt has spent the token on this name. That may have been the last use of all.
async fn is_retry(services: &Services, request: &register::v3::Request) -> Result<bool> {
    let user = request.username.as_ref().map(|name| new_user_id(name, &services.server_name));
    let (Some(Ok(user)), Some(AuthData::RegistrationToken(given))) = (user, &request.auth) else {
        return Ok(false);
    };
    services.read(IsAdmitted { token_hash: token_hash(&given.token), user }).await
}

pub async fn check_registration_possible(services: &Services) -> Result<()> {
    if services.settings.open_registration || find_token(services, None).await? {
        return Ok(());
    }
    Err(Error::forbidden("Registration is closed. Ask the operator for an account or a token"))
}

async fn find_token(services: &Services, token_hash: Option<String>) -> Result<bool> {
    let frontier = services.feed.fresh().await?;
    let owning = token_hash.as_deref().map(|hash| frontier.map.partition_of(hash));
    let query = FindRegistrationToken { token_hash, now_ts: now_ms() };
    match owning {
        Some(partition) => services.cluster.read_partition(&frontier, partition, query).await,
        None => Ok(services
            .cluster
            .find_anywhere(&frontier, query, |it| it.then_some(()))
            .await?
            .is_some()),
    }
}

pub async fn free_user_id(services: &Services, name: &str) -> Result<OwnedUserId> {
    let user = new_user_id(name, &services.server_name)?;
    require_free(services, None, &user).await.map(|()| user)
}

/// Everyone but the operator gets a name by this rule.
async fn require_free(services: &Services, by: Option<&Registration>, user: &UserId) -> Result<()> {
    services.bridges.check_user(by, user).await?;
    // No person can have had it, and a bridge must be able to make a lost user of its own again.
    if by.is_some_and(|bridge| bridge.reserves_user(user)) {
        return Ok(());
    }
    if services.read(ReadCredentials { user: user.into() }).await?.is_some()
        || crate::sessions::with_capitals(services, user).await?.is_some()
        || has_ever_joined(&services.worker.rooms_of(user).await?)
    {
        return Err(name_in_use(user));
    }
    Ok(())
}

/// Rooms outlive an account whose history was lost, and would let in whoever took its name. Only a
/// join counts, since anyone can invite or ban a name.
pub fn has_ever_joined(rooms: &[MemberRoom]) -> bool {
    let mut changes = rooms.iter().flat_map(|room| &room.memberships);
    changes.any(|change| change.value == Some(Membership::Join))
}

#[cfg(test)]
mod tests {
    use ruma::server_name;

    use super::*;

    #[test]
    fn a_new_name_is_lowered_and_must_fit_the_grammar() {
        let id = |name: &str| new_user_id(name, server_name!("hs.test"));
        assert_eq!(id("Ann.B-1").unwrap(), "@ann.b-1:hs.test");
        for name in ["", "@ann", "ann:evil.test", "a b", "ånn", &"a".repeat(250)] {
            assert!(id(name).is_err(), "{name}");
        }
    }
}
