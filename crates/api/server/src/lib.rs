//! The HTTP listener of a sync node, and `/sync` itself.

// A task's future holds all of a sync, and proving it `Send` goes that deep.
#![recursion_limit = "256"]

mod about;
mod alarm;
mod batch;
mod calls;
mod chores;
mod connection;
mod door;
mod head;
mod holders;
mod listener;
mod partings;
mod pickup;
mod query;
mod repeat;
mod response;
mod routed;
mod rows;
mod shards;
mod sliding;
mod slow;
mod socket;
mod spare;
mod streamed;
mod sync;
mod well_known;

use std::time::Duration;

use axum::{
    Router,
    middleware::{map_request_with_state, map_response},
};
use halyard_http::{Ctx, Routes, count_routed, moved_tokens::learn_routed};
use halyard_media::Media;
use http::{HeaderMap, Method, header};
use tokio_util::sync::CancellationToken;
use tower_http::{
    compression::{CompressionLayer, CompressionLevel, Predicate, predicate::SizeAbove},
    cors::{Any, CorsLayer},
};

pub use listener::{listen, serve};

const SMALLEST_COMPRESSED_BYTES: u16 = 4096;

fn routes() -> Routes {
    about::routes()
        .ruma(sync::key_changes)
        .merge(calls::routes())
        .merge(halyard_account_api::routes())
        .merge(halyard_push::routes())
        .merge(halyard_room_api::routes())
        .merge(halyard_federation::routes())
}

fn router(
    routes: Routes,
    ctx: Ctx,
    media: &'static Media,
    sign_on: Router,
    draining: CancellationToken,
) -> Router {
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::POST, Method::PUT, Method::DELETE, Method::OPTIONS])
        .allow_headers([
            header::AUTHORIZATION,
            header::CONTENT_TYPE,
            header::HeaderName::from_static("x-requested-with"),
        ])
        .max_age(Duration::from_secs(86_400));
    // Files are mostly compressed already, and clients want their length.
    let is_no_file =
        |_, _, headers: &HeaderMap, _: &_| !headers.contains_key(header::CONTENT_DISPOSITION);
    let gzip = CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(SizeAbove::new(SMALLEST_COMPRESSED_BYTES.into()).and(is_no_file));
    routes
        .merge(halyard_media::routes(media))
        .merge(halyard_moderation::routes(media))
        .merge(halyard_presence_api::start(&ctx))
        .merge(halyard_previews::start(&ctx, media))
        .into_router(ctx.clone())
        .merge(halyard_media::upload_route(ctx.clone(), media))
        .merge(sign_on)
        .merge(well_known::routes(ctx.clone()))
        .merge(sliding::route(ctx.clone(), draining))
        .merge(shards::route(ctx.clone()))
        .merge(about::health(ctx.clone()))
        .layer(map_request_with_state(ctx, learn_routed))
        .layer(map_response(count_routed))
        .layer(gzip)
        .layer(cors)
}
