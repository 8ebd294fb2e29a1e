//! Refresh tokens, for `/refresh` and for OAuth.
//!
//! A refresh token is `hlr_<sealed>`. It holds its session's own token, from which each refresh makes
//! a new [`Envelope`], and its [`Lineage`], by which the store tells whether it is spent. That token
//! follows from a *root*, which no envelope holds, so none can be made into a refresh token.

use halyard_http::{
    ApiResult, Connection, Ctx, Extract, Incoming, Open, Routes, Services,
    moved_tokens::{self, LEGACY_REFRESH, OAUTH_REFRESH},
    sign_on::{Envelope, parse_token},
};
use halyard_model::{AccessToken, Added, Life, Result, Session, now_ms};
use halyard_protocol::sign_on::{
    Lineage, ReadLink, Refresh, RefreshForeign, Renew, Revoke, SessionOf, spent_refresh_token,
};
use ruma::{OwnedDeviceId, UserId, api::client::session::refresh_token};
use serde::{Deserialize, Serialize};
use std::{net::IpAddr, ops::Range, time::Duration};
use tokio::time::timeout;

/// A worker that is silent for longer may still take a message under the old token, until its date.
const WORKERS_AWAITED_FOR: Duration = Duration::from_secs(2);

const SYNAPSES: &str = "syr_";

/// Tells OAuth's clients apart. `None` stands for the legacy API.
pub type ClientTag = Option<u128>;

/// What a client is given.
pub struct Tokens {
    pub access: String,
    pub refresh: Option<String>,
    pub expires_in: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
struct RefreshToken {
    token: String,
    device: OwnedDeviceId,
    client: ClientTag,
    lineage: Lineage,
    root: Added<u128, 6>,
}

pub(crate) fn routes() -> Routes {
    Routes::new().ruma(refresh_legacy)
}

impl Tokens {
    /// For a `session` that has yet to be stored, and was made for `token`. They expire only if there is
    /// a `client` that can refresh.
    pub(crate) fn first(
        services: &Services,
        session: &mut Session,
        mut token: String,
        client: Option<ClientTag>,
    ) -> Self {
        if AccessToken::bridge_in(&token).is_none() {
            token = crate::sessions::name_bridge(session, &token, Life::OF_NO_BRIDGE);
        }
        let Some(client) = client else {
            return Self { access: token, refresh: None, expires_in: None };
        };
        let first = RefreshToken::first(token, rand::random(), session.device.clone(), client);
        let (ts, own) = (now_ms(), first.own().expect("we have just made it"));
        let (secret, expires_ts) = (rand::random(), ts + lifetime_ms(services));
        session.token_hash = Session::hash_in_turn(&own.hash, secret, expires_ts);
        first.next(services, &own.user, Some(secret), ts..expires_ts)
    }
}

fn lifetime_ms(services: &Services) -> u64 {
    services.sign_on.token_lifetime.as_millis() as u64
}

impl RefreshToken {
    /// Its session's own token is one like `token` that follows from `root`, once the format allows.
    fn first(token: String, root: u128, device: OwnedDeviceId, client: ClientTag) -> Self {
        let token = AccessToken::rooted_in(&token, root).expect("we have just made it");
        Self { token, device, client, lineage: Lineage::default(), root: Added::new(root) }
    }

    fn open(services: &Services, text: &str) -> Option<Self> {
        services.sign_on.lasting_seal.open("refresh", text.strip_prefix("hlr_")?)
    }

    fn own(&self) -> Result<AccessToken> {
        let own = AccessToken::parse(&self.token)?;
        let is_genuine = match self.root.get() {
            Some(root) => AccessToken::rooted_in(&self.token, *root).as_ref() == Ok(&self.token),
            None => AccessToken::predates_roots(&self.token),
        };
        is_genuine.then_some(own).ok_or_else(AccessToken::unknown)
    }

    fn next(
        mut self,
        services: &Services,
        user: &UserId,
        secret: Option<u128>,
        lasts: Range<u64>,
    ) -> Tokens {
        let seal = services.sign_on.lasting_seal;
        self.lineage = self.lineage.child(rand::random());
        let refresh = Some(format!("hlr_{}", seal.close("refresh", &self)));
        let envelope = Envelope {
            token: self.token,
            expires_ts: lasts.end,
            is_of_oauth: self.client.is_some(),
            secret: secret.map(Added::new).unwrap_or_default(),
        };
        let expires_in = Some(Duration::from_millis(lasts.end - lasts.start));
        Tokens { access: envelope.close(seal, user), refresh, expires_in }
    }
}

struct Request(Option<Connection>, Open<refresh_token::v3::Request>);

impl Extract for Request {
    type Request = refresh_token::v3::Request;
    const BODY_LIMIT: usize = Open::<Self::Request>::BODY_LIMIT;
    const IS_ORDERED: bool = Open::<Self::Request>::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let connection = incoming.request.extensions().get().copied();
        Ok(Self(connection, Open::extract(services, incoming).await?))
    }
}

async fn refresh_legacy(
    ctx: Ctx,
    Request(connection, Open { address, body }): Request,
) -> ApiResult<refresh_token::v3::Response> {
    let tokens = refresh(&ctx, address, &body.refresh_token, None, connection).await?;
    let mut response = refresh_token::v3::Response::new(tokens.access);
    (response.refresh_token, response.expires_in_ms) = (tokens.refresh, tokens.expires_in);
    Ok(response)
}

pub async fn refresh(
    services: &Services,
    from: IpAddr,
    text: &str,
    client: ClientTag,
    connection: Option<Connection>,
) -> Result<Tokens> {
    let foreign: &[_] =
        if client.is_some() { &[OAUTH_REFRESH] } else { &[SYNAPSES, LEGACY_REFRESH] };
    if foreign.iter().any(|start| text.starts_with(start)) {
        services.write_limiter.check_address(from)?;
        return refresh_foreign(services, text, client).await;
    }
    let given = RefreshToken::open(services, text).filter(|given| given.client == client);
    let given = given.ok_or_else(AccessToken::unknown)?;
    let AccessToken { user, hash: token_hash, .. } = given.own()?;
    let (device, lineage) = (given.device.clone(), given.lineage);
    // By session, so that an ended one's token cannot use up its user's allowance.
    services.write_limiter.check(&blake3::Hash::from(token_hash).to_hex())?;
    let refresh = Refresh { user: user.clone(), device, token_hash, lineage };
    let (ts, lifetime_ms) = (now_ms(), lifetime_ms(services));
    let of_old_session = || services.sign_on.lasting_seal.digest(&given.token);
    let key = given.root.get().copied().unwrap_or_else(of_old_session);
    let renew = Renew { user: user.clone(), key, ts, lifetime_ms, refresh };
    let noted = services.cluster.write(renew).await;
    if noted == Err(spent_refresh_token()) {
        let revoke = Revoke { user: user.clone(), session: SessionOf::Token { hash: token_hash } };
        end_replayed(services, revoke, connection).await?;
    }
    let expires_ts = noted?;
    drop(timeout(WORKERS_AWAITED_FOR, services.cluster.enforce_logouts(user.as_str())).await);
    Ok(given.next(services, &user, Some(Renew::secret(key, expires_ts)), ts..expires_ts))
}

/// Ends a session whose spent code or refresh token has come again, since two parties hold it.
/// A request whose client has gone shows no such thing: a paused worker may have held it past its retry.
pub async fn end_replayed(
    services: &Services,
    revoke: Revoke,
    connection: Option<Connection>,
) -> Result<()> {
    if connection.is_some_and(Connection::has_ended) {
        return Ok(());
    }
    services.cluster.write(revoke).await
}

/// The new session's token follows from the old server's refresh token, so that a late repeat of the
/// request does not replace it.
async fn refresh_foreign(services: &Services, text: &str, client: ClientTag) -> Result<Tokens> {
    let user = match text.strip_prefix(SYNAPSES) {
        Some(rest) => AccessToken::user_of_foreign(&format!("syt_{rest}"), &services.server_name),
        None => services.read(ReadLink { id: moved_tokens::link_of(text) }).await?,
    };
    let user = user.ok_or_else(AccessToken::foreign)?;
    let (secret, ts) = (services.sign_on.lasting_seal.digest(text), now_ms());
    let first = RefreshToken::first(AccessToken::issue(&user, secret), secret, "".into(), client);
    let (refresh_hash, token_hash) = (AccessToken::hash(text), AccessToken::hash(&first.token));
    let command = RefreshForeign { user: user.clone(), refresh_hash, token_hash, ts };
    let device = services.cluster.write(command).await?;
    Ok(RefreshToken { device, ..first }.next(services, &user, None, ts..ts + lifetime_ms(services)))
}

/// Ends the session of an access token or a refresh token. Any other text is passed over.
pub async fn revoke(services: &Services, from: IpAddr, text: &str) -> Result<()> {
    moved_tokens::learn(services, from, text).await?;
    // Only a refresh finds the device of one that was moved in.
    let renewed = match text.starts_with(OAUTH_REFRESH) {
        true => match refresh_foreign(services, text, None).await {
            Err(error) if error.is_refusal() => return Ok(()),
            tokens => Some(tokens?.access),
        },
        false => None,
    };
    let text = renewed.as_deref().unwrap_or(text);
    let own = RefreshToken::open(services, text).map(|given| given.token);
    let Ok(token) = parse_token(own.as_deref().unwrap_or(text)) else { return Ok(()) };
    // It can end no later session, and an app that is closing may not wait for the answer.
    let revoke = Revoke { user: token.user, session: SessionOf::Token { hash: token.hash } };
    halyard_cluster::stamped(None, services.cluster.write(revoke)).await
}
