//! Logging in and out.

use std::net::IpAddr;

use halyard_http::{
    ApiResult, Client, Ctx, Extract, Incoming, JsonReply, Open, Routes, Services, WithToken,
    sign_on::Directory,
};
use halyard_identity::RESERVED_KEY;
use halyard_model::{AccessToken, Error, Holder, Life, Result, Session, now_ms};
use halyard_protocol::{
    accounts::{
        CheckedPassword, DeleteDevices, DescribeAccounts, Devices, Login, ReadCredentials,
        ReadLife, StartSession, name_in_use,
    },
    bridges::StartSessionForBridge,
    email::Address,
    moving,
    sign_on::RedeemTicket,
};
use ruma::{
    DeviceId, OwnedDeviceId, OwnedUserId, UserId,
    api::client::{
        account::whoami,
        session::{get_login_types, login, logout, logout_all},
        uiaa::UserIdentifier,
    },
    serde::JsonObject,
};
use serde_json::{Value, json};

use crate::{
    address_logins, addresses,
    devices::check_name,
    external, passwords,
    proofs::{Proof, Ticket},
    refreshing::{ClientTag, Tokens},
};

pub fn routes() -> Routes {
    Routes::new().ruma(get_login_types).ruma(log_in).ruma(log_out).ruma(log_out_all).ruma(whoami)
}

/// A new session, and the access token that only the client will hold.
pub fn new_login(
    user: &UserId,
    device: Option<OwnedDeviceId>,
    display_name: Option<String>,
    life: Life,
    holder: Holder,
) -> Result<(Login, String)> {
    let device = device.unwrap_or_else(DeviceId::new);
    login_with_secret(user, device, display_name, rand::random(), life, holder)
}

/// Makes it one that ends with the bridge's removal.
pub fn for_bridge(id: &str, (mut login, token): (Login, String)) -> (Login, String) {
    let token = name_bridge(&mut login.session, &token, Life::of_bridge(id));
    (login, token)
}

/// Gives a new session a token that names `bridge`.
pub fn name_bridge(session: &mut Session, token: &str, bridge: Life) -> String {
    let token = AccessToken::got_by(token, bridge);
    session.token_hash = AccessToken::hash(&token);
    token
}

pub fn login_with_secret(
    user: &UserId,
    device: OwnedDeviceId,
    display_name: Option<String>,
    secret: u128,
    life: Life,
    holder: Holder,
) -> Result<(Login, String)> {
    check_device_id(&device)?;
    check_name(display_name.as_deref())?;
    let token = AccessToken::issue_for(user, secret, life, holder);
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
    let Some(name) = name_in(identifier) else { return Ok(None) };
    match as_address(name) {
        Some(address) => Ok(addresses::holder(&services.cluster, &address).await?.map(|it| it.0)),
        None => named_user(services, name).await,
    }
}

fn name_in(identifier: &UserIdentifier) -> Option<&String> {
    match identifier {
        UserIdentifier::Matrix(identifier) => Some(&identifier.user),
        UserIdentifier::Email(identifier) => Some(&identifier.address),
        _ => None,
    }
}

/// Many clients have one field for both. No account with a password has an `@` inside its name.
fn as_address(name: &str) -> Option<Address> {
    Address::parse(name).ok()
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
    let Ok(user) = UserId::parse(format!("@{localpart}:{}", services.server_name)) else {
        return Ok(None);
    };
    Ok(Some(with_capitals(services, &user).await?.unwrap_or(user)))
}

/// The old account that a name in lower case stands for.
pub(crate) async fn with_capitals(
    services: &Services,
    user: &UserId,
) -> Result<Option<OwnedUserId>> {
    services.read(moving::ReadSpelling { user: user.to_owned() }).await
}

/// The account's password hash, if `password` matches it. The caller has paced the check.
pub async fn check_password(
    services: &Services,
    user: &UserId,
    password: &str,
) -> Result<Option<CheckedPassword>> {
    let credentials = services.read(ReadCredentials { user: user.to_owned() }).await?;
    if credentials.as_ref().is_some_and(|credentials| credentials.deactivated) {
        return Err(deactivated());
    }
    let hash = credentials.and_then(|credentials| credentials.password_hash);
    let checked = match (&hash, &services.sign_on.directory) {
        (None, Some(directory)) => {
            check_in_directory(services, &**directory, user, password).await?
        }
        _ => {
            let matches = passwords::verify(password.to_owned(), hash.clone()).await?;
            hash.filter(|_| matches).map(CheckedPassword)
        }
    };
    let outcome = if checked.is_some() { "right" } else { "wrong" };
    metrics::counter!("halyard_password_checks_total", "outcome" => outcome).increment(1);
    Ok(checked)
}

async fn check_in_directory(
    services: &Services,
    directory: &dyn Directory,
    user: &UserId,
    password: &str,
) -> Result<Option<CheckedPassword>> {
    let Some(person) = directory.check(user.localpart(), password).await? else { return Ok(None) };
    match external::enrol(services, person, user.localpart()).await {
        Ok(proof) if proof.user == user => Ok(Some(proof.checked)),
        Err(error) if error != name_in_use(user) => Err(error),
        _ => Err(Error::forbidden(format!(
            "Your entry in the directory is not linked to {user}. Ask the operator"
        ))),
    }
}

pub fn deactivated() -> Error {
    Error::refused(403, "M_USER_DEACTIVATED", "This account was deactivated")
}

/// Checks a name or an email address, and a password, as a stranger has typed them.
pub async fn prove_by_password(
    services: &Services,
    from: IpAddr,
    name: &str,
    password: &str,
) -> Result<Proof> {
    services.login_limiter.check_address(from)?;
    passwords::ask_from(from);
    let proof = match as_address(name) {
        Some(address) => Some(address_logins::prove(services, from, &address, password).await?),
        None => prove_by_name(services, from, name, password).await?,
    };
    let proof = proof.ok_or_else(|| Error::forbidden("The user name or password is wrong"))?;
    // Only guesses are paced, since a whole office may log in from one address.
    services.login_limiter.refund_address(from);
    Ok(proof)
}

async fn prove_by_name(
    services: &Services,
    from: IpAddr,
    name: &str,
    password: &str,
) -> Result<Option<Proof>> {
    let Some(user) = named_user(services, name).await? else { return Ok(None) };
    services.check_login(&user, from).await?;
    Ok(check_password(services, &user, password).await?.map(|checked| Proof { user, checked }))
}

async fn get_login_types(
    ctx: Ctx,
    _: Open<get_login_types::v3::Request>,
) -> ApiResult<JsonReply<Value>> {
    let mut flows = vec![
        json!({ "type": "m.login.password" }),
        json!({ "type": "m.login.application_service" }),
    ];
    let providers = &ctx.sign_on.providers;
    if !providers.is_empty() {
        let providers = providers.iter().map(|(id, name)| json!({ "id": id, "name": name }));
        flows.push(
            json!({ "type": "m.login.sso", "identity_providers": Value::from_iter(providers) }),
        );
        flows.push(json!({ "type": "m.login.token" }));
    }
    Ok(JsonReply(json!({ "flows": flows })))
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
    body.device_id.as_deref().map_or(Ok(()), check_device_id)?;
    let warrant = match &body.login_info {
        login::v3::LoginInfo::ApplicationService(given) => {
            warrant_of_bridge(&ctx, &token?, given).await?
        }
        login::v3::LoginInfo::Password(given) => {
            #[expect(deprecated, reason = "bots and scripts still send `user` or `address`")]
            let name = match (&given.identifier, given.user.as_ref().or(given.address.as_ref())) {
                (Some(identifier), _) => name_in(identifier).ok_or_else(|| {
                    Error::forbidden("Log in with a user name or an email address")
                })?,
                (None, Some(name)) => name,
                (None, None) => return Err(Error::bad_json("The login names no user").into()),
            };
            Warrant::Password(prove_by_password(&ctx, address, name, &given.password).await?)
        }
        login::v3::LoginInfo::Token(given) if !ctx.sign_on.providers.is_empty() => {
            ctx.write_limiter.check_address(address)?;
            let ticket = Ticket::of_login_token(&ctx, &given.token);
            Warrant::Ticket(ticket.ok_or_else(|| Error::forbidden("The login token is not valid"))?)
        }
        _ => {
            return Err(
                Error::refused(400, "M_UNKNOWN", "This type of login is not offered").into()
            );
        }
    };
    let user = warrant.user().to_owned();
    let (name, client) = (body.initial_device_display_name, body.refresh_token.then_some(None));
    let (device, tokens) = start_session(&ctx, warrant, body.device_id, name, client).await?;
    let mut response = login::v3::Response::new(user, tokens.access, device);
    (response.refresh_token, response.expires_in) = (tokens.refresh, tokens.expires_in);
    Ok(response)
}

async fn warrant_of_bridge(
    services: &Services,
    token: &str,
    given: &login::v3::ApplicationService,
) -> Result<Warrant> {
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
    let user = UserId::parse(id).ok().filter(|user| bridge.has_user(user)).ok_or_else(outside)?;
    let log = services.feed.current();
    let found = services.cluster.read_each(&log, vec![user.clone()], DescribeAccounts).await?;
    if user != bridge.sender && found.iter().flatten().any(|account| account.is_admin) {
        return Err(Error::forbidden("A bridge cannot log in as an admin of this server"));
    }
    Ok(Warrant::Bridge { id: bridge.id.clone(), holder: bridge.holder_for(&user), user })
}

/// What allows a session to start.
pub enum Warrant {
    Password(Proof),
    Ticket(Ticket),
    Bridge { id: String, holder: Holder, user: OwnedUserId },
}

impl Warrant {
    fn user(&self) -> &UserId {
        match self {
            Self::Password(proof) | Self::Ticket(Ticket { proof, .. }) => &proof.user,
            Self::Bridge { user, .. } => user,
        }
    }

    fn holder(&self) -> Holder {
        if let Self::Bridge { holder, .. } = self { *holder } else { Holder::Owner }
    }
}

/// The device, and its tokens. Those expire if there is a `client` that can refresh.
pub async fn start_session(
    ctx: &Services,
    warrant: Warrant,
    device: Option<OwnedDeviceId>,
    display_name: Option<String>,
    client: Option<ClientTag>,
) -> Result<(OwnedDeviceId, Tokens)> {
    let (owner, may_replace_token) = (warrant.user().to_owned(), device.is_some());
    let life = match device.clone() {
        Some(device) => {
            let known = ctx.read(ReadLife { user: owner.clone(), device }).await?;
            known.unwrap_or_else(|| Life(rand::random()))
        }
        None => Life::default(),
    };
    let new = new_login(&owner, device, display_name, life, warrant.holder())?;
    let (mut login, token) = match &warrant {
        Warrant::Bridge { id, .. } => for_bridge(id, new),
        _ => new,
    };
    let tokens = Tokens::first(ctx, &mut login.session, token, client);
    let device = login.session.device.clone();
    match warrant {
        Warrant::Password(Proof { user, checked }) => {
            ctx.cluster.write(StartSession { user, checked, login }).await?
        }
        Warrant::Ticket(ticket) if ticket.has_expired() => {
            return Err(Ticket::expired());
        }
        Warrant::Ticket(Ticket { proof: Proof { user, checked }, id: ticket, expires_ts }) => {
            let start = StartSession { user: user.clone(), checked, login };
            ctx.cluster.write(RedeemTicket { user, ticket, expires_ts, start }).await?
        }
        Warrant::Bridge { id, user, .. } => {
            ctx.cluster.write(StartSessionForBridge { user: user.clone(), login }).await?;
            require_registered(ctx, &id, &user).await?
        }
    }
    if may_replace_token {
        ctx.cluster.enforce_logouts(owner.as_str()).await?;
    }
    Ok((device, tokens))
}

/// After a bridge's login has been stored. An earlier removal or narrowing may have missed that session.
pub async fn require_registered(services: &Services, id: &str, user: &UserId) -> Result<()> {
    services.worker.pass_fence().await?;
    let is_registered =
        services.bridges.registry().await?.all().any(|it| it.id == id && it.has_user(user));
    is_registered.then_some(()).ok_or_else(AccessToken::unknown)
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
