//! `GET /sync`. It bypasses the router, so that a parked poll holds next to nothing and its
//! answer goes out as the worker's shared pieces.

use std::{borrow::Cow, time::Duration};

use axum::extract::Query;
use bytes::Bytes;
use halyard_http::{ApiError, ApiResult, Client, Ctx, Services, access_token};
use halyard_model::{Error, Result};
use halyard_worker::{Body, Dialect, SyncParams};
use http::{HeaderName, Method, Request, StatusCode, Version, header};
use hyper::body::{Body as _, Incoming};
use ruma::api::client::keys::get_key_changes::v3 as key_changes;
use serde::Deserialize;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Deserialize)]
struct Parameters {
    since: Option<String>,
    filter: Option<String>,
    #[serde(default)]
    timeout: u64,
    #[serde(default)]
    full_state: bool,
    #[serde(default)]
    use_state_after: bool,
    #[serde(default, rename = "org.matrix.msc4222.use_state_after")]
    use_unstable_state_after: bool,
}

pub struct SyncRequest {
    /// The access token, and what is asked.
    asked: Result<(String, SyncParams)>,
    closes: bool,
}

/// A whole HTTP response.
pub struct SyncResponse {
    pub pieces: Vec<Bytes>,
    pub closes: bool,
}

pub fn is_sync<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET
        && matches!(request.uri().path(), "/_matrix/client/v3/sync" | "/_matrix/client/r0/sync")
}

impl SyncRequest {
    pub fn of(request: &Request<Incoming>) -> Self {
        let asked = access_token(request).and_then(|token| Ok((token, params(request)?)));
        // A body is never read, so nothing after it could be told from it.
        let closes = request.version() != Version::HTTP_11
            || !request.body().is_end_stream()
            || lists(request, header::CONNECTION, "close");
        Self { asked, closes }
    }

    pub async fn answer(self, services: &Services, draining: &CancellationToken) -> SyncResponse {
        let arrived = Instant::now();
        let (status, headers, mut pieces) = match poll(services, self.asked, draining).await {
            Ok(body) => {
                let encoding = if body.gzip { "content-encoding: gzip\r\n" } else { "" };
                (StatusCode::OK, Cow::from(encoding), body.pieces)
            }
            Err(error) => {
                let refusal = ApiError::from(error).into_refusal(arrived).await;
                let retry = refusal.retry_after_s.map(|wait| format!("retry-after: {wait}\r\n"));
                let body = vec![refusal.body.to_string().into()];
                (refusal.status, retry.unwrap_or_default().into(), body)
            }
        };
        let closes = self.closes || draining.is_cancelled();
        let closing = if closes { "connection: close\r\n" } else { "" };
        let length: usize = pieces.iter().map(Bytes::len).sum();
        let head = format!(
            "HTTP/1.1 {status}\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\
             access-control-allow-origin: *\r\ncache-control: no-store\r\n{headers}{closing}\r\n"
        );
        pieces.insert(0, head.into());
        SyncResponse { pieces, closes }
    }
}

/// A draining node answers at once, so that the device's next poll goes elsewhere.
async fn poll(
    services: &Services,
    asked: Result<(String, SyncParams)>,
    draining: &CancellationToken,
) -> Result<Body> {
    let (token, params) = asked?;
    match draining.run_until_cancelled(services.worker.sync(&token, params.clone())).await {
        Some(answer) => answer,
        None => {
            services.worker.sync(&token, SyncParams { timeout: Duration::ZERO, ..params }).await
        }
    }
}

/// Whether a comma-separated header has this item.
fn lists<B>(request: &Request<B>, name: HeaderName, item: &str) -> bool {
    let values = request.headers().get_all(name).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|list| list.split(',')).any(|listed| listed.trim().eq_ignore_ascii_case(item))
}

fn params<B>(request: &Request<B>) -> Result<SyncParams> {
    let Query(query) = Query::<Parameters>::try_from_uri(request.uri())
        .map_err(|error| Error::invalid_param(error.body_text()))?;
    Ok(SyncParams {
        since: query.since,
        filter: query.filter,
        timeout: Duration::from_millis(query.timeout),
        full_state: query.full_state,
        dialect: Dialect {
            stable: query.use_state_after,
            unstable: query.use_unstable_state_after,
        },
        gzip: lists(request, header::ACCEPT_ENCODING, "gzip"),
    })
}

/// The `device_lists` that a sync between the two tokens would carry.
pub async fn key_changes(
    ctx: Ctx,
    request: Client<key_changes::Request>,
) -> ApiResult<key_changes::Response> {
    let Client { user, body, .. } = request;
    let (changed, left) = ctx.worker.key_changes(&user, &body.from, &body.to).await?;
    Ok(key_changes::Response::new(changed, left))
}
