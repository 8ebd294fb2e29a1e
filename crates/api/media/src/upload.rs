//! Takes a client's file. The sender is known before any of it is read.

use std::mem;

use axum::{
    Json, Router,
    body::Body,
    extract::{Path, Query, Request, rejection::PathRejection},
    response::IntoResponse,
    routing::{post, put},
};
use halyard_http::{ApiError, Client, Ctx, JsonReply, Routes, access_token};
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{
    accounts::{AskingSession, CountUpload, RefundUpload},
    files::{FileKey, LEAST_COUNTED_BYTES, NoteUpload},
};
use http::{
    HeaderValue,
    header::{AUTHORIZATION, CONTENT_TYPE},
    request::Parts,
};
use ruma::{
    UserId,
    api::{
        Metadata,
        client::media::{create_content, create_content_async, create_mxc_uri},
        path_builder::PathBuilder,
    },
};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use crate::{
    Media,
    download::is_taken_down,
    file::{Label, MediaId},
    intake,
    media_store::{self, MediaStore, already_uploaded},
};

const RESERVED_FOR_MS: u64 = 24 * 3_600_000;

/// The server and the id in the path of an upload's second step.
type Reserved = (String, String);

#[derive(Deserialize)]
struct Parameters {
    filename: Option<String>,
}

/// The first of an upload's two steps, which gives the file's address.
pub fn reserving(media: &'static Media) -> Routes {
    Routes::new().ruma(move |ctx: Ctx, client: Client<create_mxc_uri::v1::Request>| async move {
        media.own_store()?;
        let until_ms = (now_ms() + RESERVED_FOR_MS) / 1000 * 1000;
        let uri = address(&ctx, &MediaId::reserved_for(&client.user, until_ms));
        Ok(JsonReply(json!({ "content_uri": uri, "unused_expires_at": until_ms })))
    })
}

fn address(ctx: &Ctx, id: &MediaId) -> String {
    format!("mxc://{}/{id}", ctx.server_name)
}

pub fn route(ctx: Ctx, media: &'static Media) -> Router {
    let refuse = async |error, arrived| ApiError::Standard(error).into_refusal(arrived).await;
    let serve = move |reserved: Option<Reserved>, request: Request| async move {
        let ((head, mut body), arrived) = (request.into_parts(), Instant::now());
        match upload(&ctx, media, reserved, head, &mut body).await {
            // The spec does not repeat the address after the second step, but mautrix reads it.
            Ok(id) => Json(json!({ "content_uri": address(&ctx, &id) })).into_response(),
            Err(error) => {
                halyard_http::discard_body(mem::take(&mut body));
                refuse(error, arrived).await.into_response()
            }
        }
    };
    let other_method = move || {
        let message = "Files are sent by POST, or by PUT to an address that was reserved";
        refuse(Error::refused(405, "M_UNRECOGNIZED", message), Instant::now())
    };
    let in_one_step = serve.clone();
    let in_one_step = post(move |request| in_one_step(None, request)).fallback(other_method);
    // A path that cannot be decoded names no address of ours.
    let second_step = put(move |path: Result<Path<Reserved>, PathRejection>, request| {
        serve(Some(path.map(|path| path.0).unwrap_or_default()), request)
    });
    let second_step = second_step.fallback(other_method);
    let first = create_content::v3::Request::PATH_BUILDER.all_paths().map(|it| (it, &in_one_step));
    let second = create_content_async::v3::Request::PATH_BUILDER.all_paths();
    let all = first.chain(second.map(|path| (path, &second_step)));
    all.fold(Router::new(), |router, (path, methods)| router.route(path, methods.clone()))
}

/// The id, if the user has reserved it and no file has come for it.
async fn still_open(
    ctx: &Ctx,
    store: &MediaStore,
    user: &UserId,
    (server, id): Reserved,
) -> Result<MediaId> {
    let unknown = || Error::not_found("No such address is reserved, or it has lapsed");
    let id = MediaId::parse(id).ok().filter(|_| server == ctx.server_name).ok_or_else(unknown)?;
    let is_own = id.was_made_for(user);
    if is_own && is_filled(ctx, store, &id).await? {
        return Err(already_uploaded());
    }
    match (id.is_reserved(), is_own) {
        (true, true) => Ok(id),
        (true, false) => Err(Error::forbidden("This address is not reserved for you")),
        (false, _) => Err(unknown()),
    }
}

/// A file that was taken down must not come back under its address.
async fn is_filled(ctx: &Ctx, store: &MediaStore, id: &MediaId) -> Result<bool> {
    let key = FileKey::new(&ctx.server_name, &id.to_string());
    Ok(store.file(id).await?.is_some() || is_taken_down(ctx, key).await?)
}

async fn upload(
    ctx: &Ctx,
    media: &Media,
    reserved: Option<Reserved>,
    head: Parts,
    body: &mut Body,
) -> Result<MediaId> {
    let header = |name| head.headers.get(name).map(HeaderValue::as_bytes);
    let (user, by, is_suspended, is_limited) =
        match access_token(header(AUTHORIZATION), head.uri.query().unwrap_or_default()) {
            Ok(token) => {
                let (hash, device) = (token.hash, ctx.worker.authenticate(token).await?);
                ctx.note_origin(&device.user, &device.device, &head.headers, &head.extensions);
                (device.user, AskingSession::new(device.device, hash), device.is_suspended, true)
            }
            Err(_) => {
                let acting = ctx.authenticate_bridge(&head.headers, &head.uri).await?;
                (
                    acting.token.user.clone(),
                    AskingSession::default(),
                    acting.is_suspended,
                    acting.is_rate_limited(),
                )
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
    let is_reserved = reserved.is_some();
    let id = match reserved {
        Some(reserved) => still_open(ctx, store, &user, reserved).await?,
        None => MediaId::new_for(&user),
    };

    let _permit = media.uploaders.take(user.as_str()).await?;
    let (file, _share) = intake::read(body, media.limits.file_bytes, &media.uploads).await?;
    let bytes = LEAST_COUNTED_BYTES.max(file.len() as u64);
    let quota_bytes = if is_limited { media.limits.account_bytes } else { u64::MAX };
    // A count, even for a moment, tells a starting node that the folder was made and is away.
    store.ensure_present().await?;
    // The count checks a device's session, but knows nothing of bridges.
    if by.0.get().is_none() {
        ctx.authenticate_bridge(&head.headers, &head.uri).await?;
    }
    let upload = label.upload(&id, file.len() as u64);
    // Counted first, so that a crash in between costs the account a file's worth, and stores nothing
    // that no quota covers.
    ctx.cluster.write(CountUpload { user: user.clone(), bytes, quota_bytes, upload, by }).await?;
    let path = media_store::path(&id, None);
    if is_reserved {
        // After a failure it stays counted, since another attempt may share the count.
        let stored = store.put_once(&path, &label, file).await;
        // Of several attempts the largest is listed by now, which need not be the one that was stored.
        if (stored.is_ok() || stored == Err(already_uploaded()))
            && let Some(file) = store.file(&id).await?
        {
            let upload = file.label.upload(&id, file.length);
            ctx.cluster.write(NoteUpload { user, upload }).await?;
        }
        stored?;
    } else if let Err(error) = store.put(&path, &label, file).await {
        ctx.cluster.write(RefundUpload { user, id: id.to_string(), bytes }).await?;
        return Err(error);
    }
    Ok(id)
}
