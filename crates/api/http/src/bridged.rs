//! Requests whose token is no device's, and so may be a bridge's.

use halyard_bridges::Acting;
use halyard_budget::Principal;
use halyard_model::Result;
use halyard_worker::Device;
use http::{HeaderMap, HeaderValue, Uri, header::AUTHORIZATION};
use ruma::api::IncomingRequest;

use crate::{ApiResult, Client, Extract, Incoming, Services, extract::token_text};

pub(crate) fn token_text_in(headers: &HeaderMap, uri: &Uri) -> Result<String> {
    let authorization = headers.get(AUTHORIZATION).map(HeaderValue::as_bytes);
    token_text(authorization, uri.query().unwrap_or_default()).map(Into::into)
}

fn parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

impl Services {
    /// Passes the fence.
    pub async fn authenticate_bridge(&self, headers: &HeaderMap, uri: &Uri) -> Result<Acting> {
        let named =
            |names: &[&str]| parameters(uri).find(|it| names.contains(&&*it.0)).map(|it| it.1);
        let (user, device) =
            (named(&["user_id"]), named(&["device_id", "org.matrix.msc3202.device_id"]));
        self.bridges.act(&token_text_in(headers, uri)?, user.as_deref(), device.as_deref()).await
    }
}

impl<R: IncomingRequest + 'static> Client<R> {
    /// Each of a bridge's users has a share of their own.
    pub(crate) async fn of_bridge(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let acting = services
            .authenticate_bridge(incoming.request.headers(), incoming.request.uri())
            .await?;
        let rate = acting.is_rate_limited().then_some(&services.write_limiter);
        let Acting { bridge, token, device, is_suspended } = acting;
        incoming.admit::<R>(Principal::named(token.user.as_str())).await?;
        Ok(Self::with_share(
            services,
            Device { user: token.user, device, is_suspended },
            Some(bridge),
            rate,
            incoming,
        )
        .await?)
    }
}

/// A request that a bridge may make in a way of its own, with its token as yet unchecked.
pub struct WithToken<E>(pub Result<String>, pub E);

impl<E: Extract> Extract for WithToken<E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let token = token_text_in(incoming.request.headers(), incoming.request.uri());
        Ok(Self(token, E::extract(services, incoming).await?))
    }
}

/// A read whose parameters are for a bridge. The caller's token is not among them.
pub struct WithFields<E>(pub Vec<(String, String)>, pub E);

impl<E: Extract> Extract for WithFields<E> {
    type Request = E::Request;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let fields = parameters(incoming.request.uri())
            .into_owned()
            .filter(|it| it.0 != "access_token")
            .collect();
        Ok(Self(fields, E::extract(services, incoming).await?))
    }
}
