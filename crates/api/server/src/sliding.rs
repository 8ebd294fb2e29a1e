//! Sliding sync's endpoints. A usual request bypasses the router, as `/sync` does.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::Request,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use halyard_http::{ApiError, Connection, Ctx, access_token, read_body};
use halyard_model::{Error, Result};
use halyard_worker::{Selections, SlidingDialect as Dialect, SlidingRequest};
use http::{HeaderValue, header};
use quick_cache::{Weighter, sync::Cache};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::sync::{Asked, SyncRequest};

pub const DIALECTS: [Dialect; 2] = [Dialect::Unstable, Dialect::Stable];
/// A hundred of Element X's subscriptions fit.
pub const LARGEST_USUAL_BODY: u64 = 80 << 10;
const LARGEST_BODY: usize = 256 << 10;
const PARSED_BYTES: u64 = 32 << 20;
const TYPICAL_WEIGHT: u64 = 4 << 10;
const HANG_UP_NOTICED_WITHIN: Duration = Duration::from_secs(5);

pub fn path(dialect: Dialect) -> &'static str {
    match dialect {
        Dialect::Unstable => "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
        Dialect::Stable => "/_matrix/client/v4/sync",
    }
}

pub fn dialect_at(wanted: &str) -> Option<Dialect> {
    DIALECTS.into_iter().find(|dialect| path(*dialect) == wanted)
}

/// What the stable dialect has in its body, and the other in its query.
#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct Parameters<'a> {
    #[serde(borrow)]
    pos: Option<&'a RawValue>,
    timeout: Option<u64>,
    set_presence: Option<String>,
}

/// Gives `asked` any parameters that `body` has. Returns what stands before and after its `pos`,
/// which is what a client repeats.
fn take_parameters<'a>(
    asked: &mut Asked,
    dialect: Dialect,
    body: &'a [u8],
) -> Result<[&'a [u8]; 2]> {
    if !dialect.is_stable() {
        return Ok([body, &[]]);
    }
    let Parameters { pos, timeout, set_presence } = SlidingRequest::decode(body)?;
    asked.params.set_presence = set_presence.map(|name| name.parse()).transpose()?;
    asked.set_timeout(timeout.unwrap_or(0));
    let since = pos.map(|pos| serde_json::from_str(pos.get())).transpose();
    asked.params.since = since.map_err(|_| Error::bad_json("pos must be a string"))?;
    Ok(pos.map_or([body, &[]], |pos| {
        let start = pos.get().as_ptr().addr() - body.as_ptr().addr();
        [&body[..start], &body[start + pos.get().len()..]]
    }))
}

/// Parsed bodies, by their hash. A client repeats its body, and most send the very same one.
pub struct Bodies(Cache<[u8; 32], Arc<SlidingRequest>, ByWeight>, Selections);

#[derive(Clone)]
struct ByWeight;

impl<K> Weighter<K, Arc<SlidingRequest>> for ByWeight {
    fn weight(&self, _: &K, request: &Arc<SlidingRequest>) -> u64 {
        request.weight as u64
    }
}

impl Default for Bodies {
    fn default() -> Self {
        let count = (PARSED_BYTES / TYPICAL_WEIGHT) as usize;
        Self(Cache::with_weighter(count, PARSED_BYTES, ByWeight), Selections::default())
    }
}

impl Bodies {
    /// A repeated request mostly has the body that it had. Its head names the same access token, so
    /// a collision of this quicker hash misleads only the client that caused it.
    pub fn parse_into(&self, request: &mut SyncRequest, dialect: Dialect, body: &[u8]) {
        let Ok(asked) = &mut request.asked else { return };
        let parsed = take_parameters(asked, dialect, body).and_then(|repeated| {
            let hash = xxh3_64_with_seed(repeated[1], xxh3_64(repeated[0]));
            let last_hash = std::mem::replace(&mut request.body_hash, hash);
            if asked.params.sliding.is_none() || last_hash != hash {
                asked.params.sliding = Some(self.parse(dialect, body, repeated)?);
            }
            Ok(())
        });
        if let Err(error) = parsed {
            request.asked = Err(error);
        }
    }

    fn parse(
        &self,
        dialect: Dialect,
        body: &[u8],
        [before, after]: [&[u8]; 2],
    ) -> Result<Arc<SlidingRequest>> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(before).update(after).update(&before.len().to_le_bytes());
        let hash = *hasher.update(&[dialect as u8]).finalize().as_bytes();
        if let Some(known) = self.0.get(&hash) {
            return Ok(known);
        }
        let request = Arc::new(SlidingRequest::parse(dialect, body, &self.1)?);
        if request.repeats() {
            self.0.insert(hash, request.clone());
        }
        Ok(request)
    }
}

/// For a body that is large, comes in chunks, or waits to be asked for. A bridge's syncs of either
/// kind also come this way.
pub fn route(ctx: Ctx, draining: CancellationToken) -> Router {
    let selections = Arc::new(Selections::default());
    let serve = move |request: Request| async move {
        let arrived = Instant::now();
        match answer(&ctx, &draining, &selections, request).await {
            Ok(response) => response,
            Err(error) => ApiError::from(error).into_refusal(arrived).await.into_response(),
        }
    };
    let router = DIALECTS
        .iter()
        .fold(Router::new(), |router, it| router.route(path(*it), post(serve.clone())));
    SyncRequest::PATHS.iter().fold(router, |router, path| router.route(path, get(serve.clone())))
}

async fn answer(
    ctx: &Ctx,
    draining: &CancellationToken,
    selections: &Selections,
    request: Request,
) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let (body, charge) = read_body(ctx, &parts, body, LARGEST_BODY).await?;
    let authorization = parts.headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let (query, sliding) = (parts.uri.query().unwrap_or_default(), dialect_at(parts.uri.path()));
    let of_bridge = || ctx.authenticate_bridge(&parts.headers, &parts.uri);
    let (access, is_bridge) = match access_token(authorization, query) {
        Ok(access) => (access, false),
        Err(_) => (of_bridge().await?.token, true),
    };
    let mut asked = Asked::parse(query, access, false, sliding)?;
    if let Some(dialect) = sliding {
        take_parameters(&mut asked, dialect, &body)?;
        asked.params.sliding = Some(Arc::new(SlidingRequest::parse(dialect, &body, selections)?));
    }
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
    if is_bridge {
        // Its user's session outlasts a change of the registry.
        of_bridge().await?;
    }
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}
