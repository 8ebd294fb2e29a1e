//! `GET /shards`: the map that load balancers follow.

use std::{fmt::Write, sync::Arc, time::Duration};

use axum::{Extension, Router, routing::get};
use bytes::Bytes;
use halyard_http::{Ctx, PeerAddress};
use http::{HeaderMap, StatusCode};
use tokio::{sync::Mutex, time::Instant};

/// However many balancers ask, the log is asked no more often.
const KEPT_FOR: Duration = Duration::from_millis(250);

type Answer = (StatusCode, Bytes);

pub fn route(ctx: Ctx) -> Router {
    let latest: Arc<Mutex<Option<(Instant, Answer)>>> = Arc::default();
    let answer = move |Extension(PeerAddress(peer)), headers: HeaderMap| async move {
        let is_proxy = ctx.settings.is_proxy(peer);
        if !is_proxy || headers.contains_key("x-forwarded-for") {
            return (StatusCode::FORBIDDEN, "only for `trusted_proxies` themselves\n".into());
        }
        let mut latest = latest.lock().await;
        if let Some((_, answer)) = latest.as_ref().filter(|(at, _)| at.elapsed() < KEPT_FOR) {
            return answer.clone();
        }
        let answer = fetch(&ctx).await;
        latest.insert((Instant::now(), answer)).1.clone()
    };
    Router::new().route("/shards", get(answer))
}

/// This node's name in a comment, and then a line for each worker: its name and its shards.
async fn fetch(ctx: &Ctx) -> Answer {
    let Ok(map) = ctx.cluster.shards().await else {
        return (StatusCode::SERVICE_UNAVAILABLE, "out of touch with the log\n".into());
    };
    let mut text = format!("# {}\n", ctx.cluster.name());
    for (worker, shards) in &map.holdings {
        text += worker;
        shards.iter().for_each(|shard| write!(text, " {shard}").expect("a string takes any text"));
        text.push('\n');
    }
    (StatusCode::OK, text.into())
}
