//! Refresh tokens, for `/refresh` and for OAuth.
//!
//! A refresh token is `hlr_<sealed>`. It holds its session's own token, from which each refresh makes
//! a new [`Envelope`], and its [`Lineage`], by which the store tells whether it is spent.

use halyard_http::{
    ApiResult, Connection, Ctx, Extract, Incoming, Open, Routes, Services,
    sign_on::{Envelope, parse_token},
};
use halyard_model::{AccessToken, Result, now_ms};
use halyard_protocol::sign_on::{
    Lineage, Refresh, RefreshForeign, Revoke, SessionOf, spent_refresh_token,
};
use ruma::{DeviceId, OwnedDeviceId, UserId, api::client::session::refresh_token};
use serde::{Deserialize, Serialize};
use std::time::Duration;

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
}

pub(crate) fn routes() -> Routes {
    Routes::new().ruma(refresh_legacy)
}

impl Tokens {
    /// The first of a new session, whose own token is `token`.
    pub fn expiring(
        services: &Services,
        user: &UserId,
        device: &DeviceId,
        token: String,
        client: ClientTag,
    ) -> Self {
        RefreshToken { token, device: device.to_owned(), client, lineage: Lineage::default() }
            .next(services, user)
    }

    /// In the legacy API a token expires only if its client has said that it can refresh.
    pub(crate) fn legacy(
        services: &Services,
        user: &UserId,
        device: &DeviceId,
        token: String,
        can_refresh: bool,
    ) -> Self {
        match can_refresh {
            true => Self::expiring(services, user, device, token, None),
            false => Self { access: token, refresh: None, expires_in: None },
        }
    }
}

impl RefreshToken {
    fn open(services: &Services, text: &str) -> Option<Self> {
        services.sign_on.lasting_seal.open("refresh", text.strip_prefix("hlr_")?)
    }

    fn next(mut self, services: &Services, user: &UserId) -> Tokens {
        let (seal, lifetime) = (services.sign_on.lasting_seal, services.sign_on.token_lifetime);
        self.lineage = self.lineage.child(rand::random());
        let refresh = Some(format!("hlr_{}", seal.close("refresh", &self)));
        let expires_ts = now_ms() + lifetime.as_millis() as u64;
        let envelope =
            Envelope { token: self.token, expires_ts, is_of_oauth: self.client.is_some() };
        Tokens { access: envelope.close(seal, user), refresh, expires_in: Some(lifetime) }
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
    let tokens = if body.refresh_token.starts_with("syr_") {
        ctx.write_limiter.check_address(address)?;
        refresh_foreign(&ctx, &body.refresh_token).await?
    } else {
        refresh(&ctx, &body.refresh_token, None, connection).await?
    };
    let mut response = refresh_token::v3::Response::new(tokens.access);
    (response.refresh_token, response.expires_in_ms) = (tokens.refresh, tokens.expires_in);
    Ok(response)
}

pub async fn refresh(
    services: &Services,
    text: &str,
    client: ClientTag,
    connection: Option<Connection>,
) -> Result<Tokens> {
    let given = RefreshToken::open(services, text).filter(|given| given.client == client);
    let given = given.ok_or_else(AccessToken::unknown)?;
    let AccessToken { user, hash: token_hash, .. } = AccessToken::parse(&given.token)?;
    let (device, lineage) = (given.device.clone(), given.lineage);
    // By session, so that an ended one's token cannot use up its user's allowance.
    services.write_limiter.check(&blake3::Hash::from(token_hash).to_hex())?;
    let noted =
        services.cluster.write(Refresh { user: user.clone(), device, token_hash, lineage }).await;
    if noted == Err(spent_refresh_token()) {
        let revoke = Revoke { user: user.clone(), session: SessionOf::Token { hash: token_hash } };
        end_replayed(services, revoke, connection).await?;
    }
    noted.map(|()| given.next(services, &user))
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

/// The new session's token follows from Synapse's refresh token, so that a late repeat of the
/// request does not replace it.
async fn refresh_foreign(services: &Services, text: &str) -> Result<Tokens> {
    let user =
        AccessToken::user_of_foreign(&text.replacen("syr_", "syt_", 1), &services.server_name);
    let user = user.ok_or_else(AccessToken::foreign)?;
    let token = AccessToken::issue(&user, services.sign_on.lasting_seal.digest(text));
    let (refresh_hash, token_hash) = (AccessToken::hash(text), AccessToken::hash(&token));
    let command = RefreshForeign { user: user.clone(), refresh_hash, token_hash, ts: now_ms() };
    let device = services.cluster.write(command).await?;
    Ok(Tokens::expiring(services, &user, &device, token, None))
}

/// Ends the session of an access token or a refresh token. Any other text is passed over.
pub async fn revoke(services: &Services, text: &str) -> Result<()> {
    let own = RefreshToken::open(services, text).map(|given| given.token);
    let Ok(token) = parse_token(own.as_deref().unwrap_or(text)) else { return Ok(()) };
    // It can end no later session, and an app that is closing may not wait for the answer.
    let revoke = Revoke { user: token.user, session: SessionOf::Token { hash: token.hash } };
    halyard_cluster::stamped(None, services.cluster.write(revoke)).await
}
