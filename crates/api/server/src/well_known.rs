//! Tells clients and other homeservers where this server is reached.

use axum::{Json, Router, response::IntoResponse, routing::get};
use halyard_http::{ApiError, Ctx};
use halyard_model::Error;
use http::{HeaderMap, Uri, header::HOST};
use serde_json::{Value, json};
use tokio::time::Instant;

pub fn routes(ctx: Ctx) -> Router {
    let serve = |document: fn(&Ctx, &Uri) -> Option<Value>| {
        let ctx = ctx.clone();
        get(move |headers: HeaderMap| async move {
            let unknown =
                Error::not_found("The operator has set no `public_url` that answers this");
            match public_url(&ctx, &headers).and_then(|url| document(&ctx, &url)) {
                Some(document) => Json(document).into_response(),
                None => ApiError::from(unknown).into_refusal(Instant::now()).await.into_response(),
            }
        })
    };
    Router::new()
        .route("/.well-known/matrix/client", serve(for_clients))
        .route("/.well-known/matrix/server", serve(for_servers))
}

/// Discovery asks `https://` and the server's name, so a request for that host shows that it works.
/// Whoever came by another address would be led astray by a guess.
fn public_url(ctx: &Ctx, headers: &HeaderMap) -> Option<Uri> {
    let name = &ctx.server_name;
    let is_by_name =
        name.port().is_none() && headers.get(HOST).is_some_and(|it| it == name.as_str());
    let by_name = || format!("https://{name}").parse().ok().filter(|_| is_by_name);
    ctx.settings.public_url.clone().or_else(by_name)
}

fn for_clients(ctx: &Ctx, url: &Uri) -> Option<Value> {
    let mut document =
        json!({ "m.homeserver": { "base_url": url.to_string().trim_end_matches('/') } });
    if let transports @ [_, ..] = &ctx.settings.calls.transports[..] {
        document["org.matrix.msc4143.rtc_foci"] = json!(transports);
    }
    Some(document)
}

/// Federation has no plain HTTP, and no prefix to its paths.
fn for_servers(_: &Ctx, url: &Uri) -> Option<Value> {
    let host = url.host().filter(|_| url.scheme_str() == Some("https") && url.path() == "/")?;
    Some(json!({ "m.server": format!("{host}:{}", url.port_u16().unwrap_or(443)) }))
}
