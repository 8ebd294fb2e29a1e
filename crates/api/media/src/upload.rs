//! Takes a client's file. The sender is known before any of it is read.

use std::mem;

use axum::{
    Json, Router,
    body::Body,
    extract::{Query, Request},
    response::IntoResponse,
    routing::post,
};
use halyard_http::{ApiError, Ctx, access_token};
use halyard_model::{Error, Result};
use halyard_protocol::accounts::{CountUpload, RefundUpload};
use http::{
    HeaderValue,
    header::{AUTHORIZATION, CONTENT_TYPE},
    request::Parts,
};
use ruma::api::{Metadata, client::media::create_content, path_builder::PathBuilder};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use crate::{
    Media,
    file::{Label, MediaId},
    intake, media_store,
};

/// So that a quota also bounds the number of files.
const LEAST_COUNTED_BYTES: u64 = 16 << 10;

#[derive(Deserialize)]
struct Parameters {
    filename: Option<String>,
}

pub fn route(ctx: Ctx, media: &'static Media) -> Router {
    let refuse = async |error, arrived| ApiError::Standard(error).into_refusal(arrived).await;
    let serve = move |request: Request| async move {
        let ((head, mut body), arrived) = (request.into_parts(), Instant::now());
        match upload(&ctx, media, head, &mut body).await {
            Ok(id) => Json(json!({ "content_uri": format!("mxc://{}/{id}", ctx.server_name) }))
                .into_response(),
            Err(error) => {
                tokio::spawn(intake::discard(mem::take(&mut body)));
                refuse(error, arrived).await.into_response()
            }
        }
    };
    let other_method = move || {
        refuse(Error::refused(405, "M_UNRECOGNIZED", "Files are sent by POST"), Instant::now())
    };
    let methods = post(serve).fallback(other_method);
    let paths = create_content::v3::Request::PATH_BUILDER.all_paths();
    paths.fold(Router::new(), |router, path| router.route(path, methods.clone()))
}

async fn upload(ctx: &Ctx, media: &Media, head: Parts, body: &mut Body) -> Result<MediaId> {
    let header = |name| head.headers.get(name).map(HeaderValue::as_bytes);
    let (user, is_suspended, is_limited) =
        match access_token(header(AUTHORIZATION), head.uri.query().unwrap_or_default()) {
            Ok(token) => {
                let device = ctx.worker.authenticate(token).await?;
                (device.user, device.is_suspended, true)
            }
            Err(_) => {
                let acting = ctx.authenticate_bridge(&head.headers, &head.uri).await?;
                (acting.token.user.clone(), acting.is_suspended, acting.is_rate_limited())
            }
        };
    if is_suspended {
        return Err(Error::suspended());
    }
    if is_limited {
        ctx.write_limiter.check(user.as_str())?;
    }
    let store = media.own_store()?;
    let Query(Parameters { filename }) =
        Query::try_from_uri(&head.uri).map_err(Error::invalid_param)?;
    let label = Label::new(header(CONTENT_TYPE), filename.as_deref());

    let _permit = media.uploaders.take(user.as_str()).await?;
    let (file, _share) = intake::read(body, media.limits.file_bytes, &media.uploads).await?;
    let bytes = LEAST_COUNTED_BYTES.max(file.len() as u64);
    let quota_bytes = if is_limited { media.limits.account_bytes } else { u64::MAX };
    // A count, even for a moment, tells a starting node that the folder was made and is away.
    store.ensure_present().await?;
    let id = MediaId::new_for(&user);
    let upload = label.upload(&id, file.len() as u64);
    // Counted first, so that a crash in between costs the account a file's worth, and stores nothing
    // that no quota covers.
    ctx.cluster.write(CountUpload { user: user.clone(), bytes, quota_bytes, upload }).await?;
    if let Err(error) = store.put(&media_store::path(&id, None), &label, file).await {
        ctx.cluster.write(RefundUpload { user, id: id.to_string(), bytes }).await?;
        return Err(error);
    }
    Ok(id)
}
