//! One request to the site, and how its failure is told.

use std::{net::IpAddr, sync::Arc};

use axum::{
    Json,
    body::Bytes,
    extract::{Path, Request},
    response::{IntoResponse, Response},
    routing::{MethodFilter, MethodRouter, on},
};
use cookie::{Cookie, SameSite};
use futures::TryFutureExt;
use halyard_http::{ApiError, Connection, Ctx, client_address, in_order, read_body};
use halyard_model::{Error, Result};
use http::{
    HeaderMap, Method,
    header::{CACHE_CONTROL, COOKIE, REFERRER_POLICY, SET_COOKIE},
    request::Parts,
};
use maud::html;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{Site, page};

const BODY_LIMIT: usize = 32 << 10;

#[derive(Clone, Copy)]
pub enum Audience {
    Browser,
    Program,
}

#[derive(Clone)]
pub struct Visit {
    pub ctx: Ctx,
    pub site: Arc<Site>,
    pub address: IpAddr,
    /// The value of the browser's cookie, which is random and stands for no login.
    pub browser: String,
    /// The one that the path names.
    pub provider: Option<String>,
    pub head: Parts,
    pub body: Bytes,
}

impl Visit {
    pub fn connection(&self) -> Option<Connection> {
        self.head.extensions.get().copied()
    }

    pub fn query<T: DeserializeOwned>(&self) -> Result<T> {
        serde_urlencoded::from_str(self.head.uri.query().unwrap_or_default()).map_err(invalid)
    }

    pub fn form<T: DeserializeOwned>(&self) -> Result<T> {
        serde_urlencoded::from_bytes(&self.body).map_err(invalid)
    }
}

/// `code` is one of OAuth's.
pub fn refusal(code: &str, description: impl ToString) -> Error {
    Error::refused(400, code, description)
}

pub fn invalid(description: impl ToString) -> Error {
    refusal("invalid_request", description)
}

pub fn answer(body: Value) -> Result<Response> {
    Ok(Json(body).into_response())
}

pub fn handler<Handling: Future<Output = Result<Response>> + Send + 'static>(
    method: MethodFilter,
    (ctx, site): (Ctx, Arc<Site>),
    audience: Audience,
    handle: fn(Visit) -> Handling,
) -> MethodRouter {
    on(method, move |Path(mut path): Path<Vec<String>>, request: Request| async move {
        let (arrived, (head, body)) = (Instant::now(), request.into_parts());
        let cookie = cookie_for(&site, &head.headers);
        let handled = async {
            let (body, _charge) = read_body(&ctx, &head, body, BODY_LIMIT).await?;
            let address = client_address(&ctx.settings, &head.headers, &head.extensions);
            let (browser, provider) = (cookie.value().to_owned(), path.pop());
            let visit = Visit { ctx: ctx.clone(), site, address, browser, provider, head, body };
            if visit.head.method != Method::POST {
                return Ok(handle(visit).await?);
            }
            let admit = |_| async { Ok(ctx.feed.fresh().await.map(|_| visit.clone())?) };
            in_order(&ctx, visit.connection(), admit, |visit| handle(visit).err_into()).await
        };
        let response = match handled.await {
            Ok(response) => response,
            Err(error) => tell(&ctx, audience, error, arrived).await,
        };
        let cookie =
            matches!(audience, Audience::Browser).then(|| [(SET_COOKIE, cookie.to_string())]);
        (cookie, [(CACHE_CONTROL, "no-store"), (REFERRER_POLICY, "no-referrer")], response)
            .into_response()
    })
}

fn cookie_for(site: &Site, headers: &HeaderMap) -> Cookie<'static> {
    let is_secure = site.public_url.starts_with("https:");
    // The prefix keeps neighbouring hosts from setting it.
    let name = if is_secure { "__Host-halyard" } else { "halyard" };
    let lines = headers.get_all(COOKIE).iter().map(|line| String::from_utf8_lossy(line.as_bytes()));
    let sent = lines.flat_map(Cookie::split_parse).flatten().find(|cookie| cookie.name() == name);
    let value = sent.and_then(|it| it.value().parse().ok()).unwrap_or_else(rand::random::<u128>);
    let cookie = Cookie::build((name, value.to_string())).path("/").same_site(SameSite::Lax);
    cookie.http_only(true).secure(is_secure).build()
}

async fn tell(ctx: &Ctx, audience: Audience, error: ApiError, arrived: Instant) -> Response {
    let mut refusal = error.into_refusal(arrived).await;
    let text = |field: &str| refusal.body[field].as_str().unwrap_or_default();
    if let Audience::Browser = audience {
        let body = html! { (page::alert(Some(text("error")))) p { "Go back to your app, and try again." } };
        return (refusal.status, page::show(ctx, "That did not work", body)).into_response();
    }
    let code = match (refusal.retry_after_s, text("errcode")) {
        (Some(_), _) => "temporarily_unavailable",
        (None, of_matrix) if of_matrix.starts_with("M_") => "invalid_request",
        (None, code) => code,
    };
    refusal.body = json!({ "error": code, "error_description": text("error") });
    refusal.into_response()
}
