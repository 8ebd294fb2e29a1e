//! The HTTP listener of a sync node, and `/sync` itself.

// A connection's future holds all of a sync, and proving it `Send` goes that deep.
#![recursion_limit = "256"]

mod about;
mod alarm;
mod connection;
mod head;
mod listener;
mod response;
mod routed;
mod shards;
mod sliding;
mod slow;
mod socket;
mod sync;

use std::time::Duration;

use axum::{Router, middleware::map_response};
use halyard_http::{Ctx, Routes, count_routed};
use http::{Method, header};
use tokio_util::sync::CancellationToken;
use tower_http::{
    compression::{CompressionLayer, CompressionLevel, predicate::SizeAbove},
    cors::{Any, CorsLayer},
};

pub use listener::{listen, serve};

const SMALLEST_COMPRESSED_BYTES: u16 = 4096;

fn routes() -> Routes {
    about::routes()
        .ruma(sync::key_changes)
        .merge(halyard_account_api::routes())
        .merge(halyard_room_api::routes())
        .merge(halyard_federation::routes())
}

fn router(routes: Routes, ctx: Ctx, draining: CancellationToken) -> Router {
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::POST, Method::PUT, Method::DELETE, Method::OPTIONS])
        .allow_headers([
            header::AUTHORIZATION,
            header::CONTENT_TYPE,
            header::HeaderName::from_static("x-requested-with"),
        ])
        .max_age(Duration::from_secs(86_400));
    let gzip = CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(SizeAbove::new(SMALLEST_COMPRESSED_BYTES.into()));
    routes
        .into_router(ctx.clone())
        .merge(sliding::route(ctx.clone(), draining))
        .merge(shards::route(ctx.clone()))
        .merge(about::health(ctx))
        .layer(map_response(count_routed))
        .layer(gzip)
        .layer(cors)
}
