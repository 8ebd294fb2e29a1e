//! The tokens of Matrix Authentication Service (MAS), which a move from Synapse has brought.
//!
//! Unlike all others they do not name their user. So the move links each to its account, as it does an identity at
//! a provider, and a worker reads that link before the token's first request. The link only says where to look:
//! the account's session decides, as for any token.

use std::{collections::BTreeMap, net::IpAddr};

use axum::{
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use halyard_model::{AccessToken, Holder, Life, Result};
use halyard_protocol::sign_on::{ExternalId, ReadLink};
use parking_lot::RwLock;
use ruma::OwnedUserId;
use tokio::time::Instant;

use crate::{ApiError, Ctx, Services, bridged::token_text_in, client_address};

/// The start of an OAuth session's refresh token.
pub const OAUTH_REFRESH: &str = "mar_";
/// The same for one that began at `/login`.
pub const LEGACY_REFRESH: &str = "mcr_";
const ACCESS: [&str; 2] = ["mat_", "mct_"];

/// By the access token's hash. It holds no more than the move has brought, and what it says never changes.
static USERS: RwLock<BTreeMap<[u8; 32], OwnedUserId>> = RwLock::new(BTreeMap::new());

/// No provider's id has a space.
pub fn link_of(token: &str) -> ExternalId {
    ExternalId::new("moved token", token)
}

/// Otherwise MAS has taken it over from Synapse.
pub fn is_nameless(text: &str) -> bool {
    is_access_token(text) || text.starts_with(OAUTH_REFRESH) || text.starts_with(LEGACY_REFRESH)
}

fn is_access_token(text: &str) -> bool {
    ACCESS.iter().any(|start| text.starts_with(start))
}

/// `None` for any other token, and until this one has been [learnt](learn).
pub(crate) fn parse(text: &str) -> Option<AccessToken> {
    let hash = is_access_token(text).then(|| AccessToken::hash(text))?;
    let user = USERS.read().get(&hash)?.clone();
    let (life, holder, expires_ts) = (Life::default(), Holder::Unknown, AccessToken::LASTING);
    Some(AccessToken { user, hash, life, holder, expires_ts })
}

pub(crate) fn is_to_be_learnt(text: &str) -> bool {
    is_access_token(text) && parse(text).is_none()
}

pub async fn learn(services: &Services, from: IpAddr, text: &str) -> Result<()> {
    if is_to_be_learnt(text) {
        services.write_limiter.check_address(from)?;
        if let Some(user) = services.read(ReadLink { id: link_of(text) }).await? {
            services.write_limiter.refund_address(from);
            USERS.write().insert(AccessToken::hash(text), user);
        }
    }
    Ok(())
}

/// The router's layer. Every shorter way leaves a token that it cannot parse to the router.
pub async fn learn_routed(State(ctx): State<Ctx>, request: Request) -> Result<Request, Response> {
    let text = token_text_in(request.headers(), request.uri()).ok();
    if let Some(text) = text.filter(|it| is_to_be_learnt(it)) {
        let from = client_address(&ctx.settings, request.headers(), request.extensions());
        let arrived = Instant::now();
        if let Err(error) = Box::pin(learn(&ctx, from, &text)).await {
            return Err(ApiError::from(error).into_refusal(arrived).await.into_response());
        }
    }
    Ok(request)
}
