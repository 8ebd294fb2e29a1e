//! `GET /sync`. It bypasses the router, because its body comes in shared, ready-compressed pieces.

use std::{convert::Infallible, time::Duration};

use axum::{body::Body, extract::Query, response::Response};
use halyard_http::{ApiError, ApiResult, Client, Ctx, Services, access_token};
use halyard_model::{Error, Result};
use halyard_worker::{Dialect, SyncParams};
use http::{HeaderValue, Method, Request, header};
use ruma::api::client::keys::get_key_changes::v3 as key_changes;
use serde::Deserialize;
use tokio::time::Instant;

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

pub fn is_sync<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET
        && matches!(request.uri().path(), "/_matrix/client/v3/sync" | "/_matrix/client/r0/sync")
}

pub async fn answer(services: &Services, request: Request<()>) -> Response {
    let arrived = Instant::now();
    let mut response = match poll(services, request).await {
        Ok(response) => response,
        Err(error) => ApiError::from(error).respond(arrived).await,
    };
    let any = HeaderValue::from_static("*");
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, any);
    response
}

async fn poll(services: &Services, request: Request<()>) -> Result<Response> {
    let token = access_token(&request)?;
    let params = params(&request)?;
    drop(request);
    let body = services.worker.sync(&token, params).await?;
    let mut response = Response::builder()
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CONTENT_LENGTH, body.pieces.iter().map(|piece| piece.len()).sum::<usize>());
    if body.gzip {
        response = response.header(header::CONTENT_ENCODING, "gzip");
    }
    let pieces = futures::stream::iter(body.pieces.into_iter().map(Ok::<_, Infallible>));
    Ok(response.body(Body::from_stream(pieces)).expect("the headers are valid"))
}

fn params(request: &Request<()>) -> Result<SyncParams> {
    let Query(query) = Query::<Parameters>::try_from_uri(request.uri())
        .map_err(|error| Error::invalid_param(error.body_text()))?;
    let encodings = request.headers().get(header::ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
    Ok(SyncParams {
        since: query.since,
        filter: query.filter,
        timeout: Duration::from_millis(query.timeout),
        full_state: query.full_state,
        dialect: Dialect {
            stable: query.use_state_after,
            unstable: query.use_unstable_state_after,
        },
        gzip: encodings.is_some_and(|list| list.split(',').any(|name| name.trim() == "gzip")),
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
