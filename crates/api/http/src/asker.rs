//! Checks the sender of a request again, since a logout or a lock may have come while it waited.

use halyard_model::{AccessToken, Error, Result, Session};
use halyard_protocol::accounts::LoadAccounts;
use http::{HeaderMap, Uri};

use crate::{ApiResult, Extract, Incoming, Services, extract::token_in};

/// What a request came with.
pub enum Asker {
    Device(AccessToken),
    Bridge(HeaderMap, Uri),
}

impl Asker {
    pub fn of(headers: &HeaderMap, uri: &Uri) -> Self {
        token_in(headers, uri)
            .map_or_else(|_| Self::Bridge(headers.clone(), uri.clone()), Self::Device)
    }

    /// Passes while its session goes on, even if its token has since been refreshed or passed its date.
    pub async fn confirm(&self, services: &Services) -> Result<()> {
        let token = match self {
            Self::Device(token) => token,
            Self::Bridge(headers, uri) => {
                return services.authenticate_bridge(headers, uri).await.map(drop);
            }
        };
        let undated = AccessToken { expires_ts: AccessToken::LASTING, ..token.clone() };
        match services.worker.authenticate(undated).await {
            Err(error) if error == AccessToken::expired() => {}
            outcome => return outcome.map(drop),
        }
        let (log, users) = (services.feed.current(), vec![token.user.clone()]);
        let found = services.cluster.read_each(&log, users, |users| LoadAccounts { users }).await?;
        let account = found.into_iter().flatten().next().ok_or_else(AccessToken::unknown)?;
        if account.is_locked {
            return Err(Error::locked());
        }
        let mut stored = account.devices.iter().map(|it| &it.session.token_hash);
        let goes_on = stored.any(|it| Session::is_of(it, &token.hash) && Session::is_open(it));
        goes_on.then_some(()).ok_or_else(AccessToken::expired)
    }
}

/// A request that checks its sender again later.
pub struct WithAsker<E>(pub Asker, pub E);

impl<E: Extract> Extract for WithAsker<E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let asker = Asker::of(incoming.request.headers(), incoming.request.uri());
        Ok(Self(asker, E::extract(services, incoming).await?))
    }
}
