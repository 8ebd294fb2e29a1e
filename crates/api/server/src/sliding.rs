//! Sliding sync's endpoint. A usual request bypasses the router, as `/sync` does.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::Request,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use halyard_http::{ApiError, Connection, Ctx, access_token, read_body};
use halyard_model::Result;
use halyard_worker::SlidingRequest;
use http::{HeaderValue, Method, header};
use quick_cache::{Weighter, sync::Cache};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::sync::{Asked, SyncRequest};

pub const PATH: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
/// A hundred of Element X's subscriptions fit.
pub const LARGEST_USUAL_BODY: u64 = 80 << 10;
const LARGEST_BODY: usize = 256 << 10;
const PARSED_BYTES: u64 = 32 << 20;
const TYPICAL_WEIGHT: u64 = 4 << 10;
const HANG_UP_NOTICED_WITHIN: Duration = Duration::from_secs(5);

/// Parsed bodies, by their hash. A client repeats its body, and most send the very same one.
pub struct Bodies(Cache<[u8; 32], Arc<SlidingRequest>, ByWeight>);

#[derive(Clone)]
struct ByWeight;

impl<K> Weighter<K, Arc<SlidingRequest>> for ByWeight {
    fn weight(&self, _: &K, request: &Arc<SlidingRequest>) -> u64 {
        request.weight as u64
    }
}

impl Default for Bodies {
    fn default() -> Self {
        Self(Cache::with_weighter((PARSED_BYTES / TYPICAL_WEIGHT) as usize, PARSED_BYTES, ByWeight))
    }
}

impl Bodies {
    /// A repeated request mostly has the body that it had. Its head names the same access token, so
    /// a collision of this quicker hash misleads only the client that caused it.
    pub fn parse_into(&self, request: &mut SyncRequest, body: &[u8]) {
        let Ok(Asked { params, .. }) = &mut request.asked else { return };
        let last_hash = std::mem::replace(&mut request.body_hash, xxh3_64(body));
        if params.sliding.is_none() || last_hash != request.body_hash {
            match self.parse(body) {
                Ok(body) => params.sliding = Some(body),
                Err(error) => request.asked = Err(error),
            }
        }
    }

    fn parse(&self, body: &[u8]) -> Result<Arc<SlidingRequest>> {
        let hash = *blake3::hash(body).as_bytes();
        if let Some(known) = self.0.get(&hash) {
            return Ok(known);
        }
        let request = Arc::new(SlidingRequest::parse(body)?);
        if request.repeats() {
            self.0.insert(hash, request.clone());
        }
        Ok(request)
    }
}

/// For a body that is large, comes in chunks, or waits to be asked for. A bridge's syncs of either
/// kind also come this way.
pub fn route(ctx: Ctx, draining: CancellationToken) -> Router {
    let serve = move |request: Request| async move {
        let arrived = Instant::now();
        match answer(&ctx, &draining, request).await {
            Ok(response) => response,
            Err(error) => ApiError::from(error).into_refusal(arrived).await.into_response(),
        }
    };
    let router = Router::new().route(PATH, post(serve.clone()));
    SyncRequest::PATHS.iter().fold(router, |router, path| router.route(path, get(serve.clone())))
}

async fn answer(ctx: &Ctx, draining: &CancellationToken, request: Request) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let (body, charge) = read_body(ctx, &parts, body, LARGEST_BODY).await?;
    let authorization = parts.headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let (query, slides) = (parts.uri.query().unwrap_or_default(), parts.method == Method::POST);
    let access = match access_token(authorization, query) {
        Ok(access) => access,
        Err(_) => ctx.authenticate_bridge(&parts.headers, &parts.uri).await?.token,
    };
    let mut asked = Asked::parse(query, access, false, slides)?;
    asked.params.sliding = slides.then(|| SlidingRequest::parse(&body)).transpose()?.map(Arc::new);
    // A poll may park for minutes, and what is left of its body is small.
    drop((body, charge));
    let connection = parts.extensions.get::<Connection>().copied();
    let hung_up = async {
        while !connection.is_some_and(Connection::has_ended) {
            sleep(HANG_UP_NOTICED_WITHIN).await;
        }
    };
    let patience =
        async { _ = draining.run_until_cancelled(timeout(asked.timeout(), hung_up)).await };
    let body = match asked.answer(ctx, pin!(patience)).await {
        Err(error) if error == halyard_budget::must_stream() => {
            Body::from_stream(Box::pin(crate::streamed::answer(ctx, &asked)).await?)
        }
        body => body?.pieces.concat().into(),
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}
