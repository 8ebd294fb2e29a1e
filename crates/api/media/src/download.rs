//! Gives files and thumbnails to our clients and to other homeservers.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_budget::{charge, leave_gate, memory_for};
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, Signed};
use halyard_model::{Error, Result};
use halyard_protocol::files::{FileKey, Mark, ReadMarks};
use ruma::{
    ServerName,
    api::{
        client::authenticated_media::{
            get_content::v1 as content, get_content_as_filename::v1 as named,
            get_content_thumbnail::v1 as thumbnail, get_media_config::v1 as config,
        },
        federation::authenticated_media::{
            get_content::v1 as our_content, get_content_thumbnail::v1 as our_thumbnail,
        },
    },
};
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use crate::{
    Media, Size,
    file::{File, MediaId},
    multipart,
    picture::{is_picture, may_move},
};

const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// Between two looks for a file that is still to come.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// A file's id, and how long to wait for its upload.
type Wanted = (String, Duration);

pub fn routes(media: &'static Media) -> Routes {
    let config = move |_, _: Client<config::Request>| async move {
        Ok(JsonReply(json!({ "m.upload.size": media.limits.file_bytes })))
    };
    Routes::new()
        .ruma(config)
        .ruma_at("/_matrix/media/v3/config", config)
        .ruma_at("/_matrix/media/r0/config", config)
        .ruma(move |ctx, Client { user, body, .. }: Client<content::Request>| async move {
            media
                .find(
                    &ctx,
                    user.as_str(),
                    &body.server_name,
                    (body.media_id, body.timeout_ms),
                    None,
                )
                .await
        })
        .ruma(move |ctx, Client { user, body, .. }: Client<named::Request>| async move {
            let file = media
                .find(
                    &ctx,
                    user.as_str(),
                    &body.server_name,
                    (body.media_id, body.timeout_ms),
                    None,
                )
                .await?;
            Ok(File { label: file.label.renamed(&body.filename), ..file })
        })
        .ruma(move |ctx, Client { user, body, .. }: Client<thumbnail::Request>| async move {
            let size = Size::covering(body.method, body.width.into(), body.height.into())?;
            let (server, wanted) = (&body.server_name, (body.media_id, body.timeout_ms));
            media.find_thumbnail(&ctx, user.as_str(), server, wanted, size, body.animated).await
        })
        .ruma(move |ctx: Ctx, Signed { origin, body }: Signed<our_content::Request>| async move {
            let file = media.find(
                &ctx,
                origin.as_str(),
                &ctx.server_name,
                (body.media_id, body.timeout_ms),
                None,
            );
            file.await.map(multipart::wrap)
        })
        .ruma(move |ctx: Ctx, Signed { origin, body }: Signed<our_thumbnail::Request>| async move {
            let size = Size::covering(body.method, body.width.into(), body.height.into())?;
            let (server, wanted) = (&ctx.server_name, (body.media_id, body.timeout_ms));
            let file =
                media.find_thumbnail(&ctx, origin.as_str(), server, wanted, size, body.animated);
            file.await.map(multipart::wrap)
        })
}

impl Media {
    /// A picture itself stands for a very large thumbnail, unless it may move and must not.
    async fn find_thumbnail(
        &self,
        ctx: &Ctx,
        asker: &str,
        server: &ServerName,
        wanted: Wanted,
        size: Option<Size>,
        animated: Option<bool>,
    ) -> ApiResult<File> {
        let mut file = self.find(ctx, asker, server, wanted.clone(), size).await?;
        if size.is_some() {
            return Ok(file);
        }
        let first = file.pieces.try_next().await?;
        let start = first.as_deref().unwrap_or_default();
        if !is_picture(start) || animated == Some(false) && may_move(start) {
            drop(file);
            return self.find(ctx, asker, server, wanted, Some(Size::LARGEST)).await;
        }
        Ok(File { pieces: stream::iter(first.map(Ok)).chain(file.pieces).boxed(), ..file })
    }

    async fn find(
        &self,
        ctx: &Ctx,
        asker: &str,
        server: &ServerName,
        (id, wait): Wanted,
        size: Option<Size>,
    ) -> ApiResult<File> {
        // What follows waits on other machines, and has permits of its own.
        leave_gate();
        let id = MediaId::parse(id)?;
        if is_taken_down(ctx, FileKey::new(server, &id.to_string())).await? {
            return Err(no_such_file().into());
        }
        let file = match server == ctx.server_name {
            true => self.own_when_uploaded(asker, &id, size, wait).await?,
            false => {
                ctx.peers.admit(server).await?;
                self.remote.get(&ctx.peers, server, id, size, wait).await?
            }
        };
        charge(memory_for(file.held_bytes)).await?;
        Ok(file)
    }

    /// The upload may go to any worker, so this one looks in the store until the file is there.
    async fn own_when_uploaded(
        &self,
        asker: &str,
        id: &MediaId,
        size: Option<Size>,
        wait: Duration,
    ) -> Result<File> {
        let (deadline, mut pause) = (Instant::now() + wait.min(LONGEST_WAIT), PAUSES[0]);
        let mut permit = None;
        loop {
            match self.own(asker, id, size).await {
                Err(error) if error == no_such_file() && id.is_reserved() => {}
                outcome => return outcome,
            }
            permit = permit.or_else(|| self.waiters.try_take(asker));
            if permit.is_none() || Instant::now() >= deadline {
                let message = "The file has not been uploaded yet";
                return Err(Error::refused(504, "M_NOT_YET_UPLOADED", message));
            }
            sleep_until(deadline.min(Instant::now() + pause)).await;
            pause = PAUSES[1].min(2 * pause);
        }
    }

    async fn own(&self, asker: &str, id: &MediaId, size: Option<Size>) -> Result<File> {
        let store = self.store.as_ref().ok_or_else(no_such_file)?;
        let Some(size) = size else { return store.file(id).await?.ok_or_else(no_such_file) };
        match store.thumbnail(id, size).await? {
            Some(thumbnail) => Ok(thumbnail),
            None => self.thumbnails.make(store, asker, id, size).await,
        }
    }
}

pub fn no_such_file() -> Error {
    Error::not_found("There is no such file")
}

pub async fn is_taken_down(ctx: &Ctx, key: FileKey) -> Result<bool> {
    let (cluster, log) = (&ctx.cluster, ctx.feed.fresh().await?);
    let mut read = std::pin::pin!(cluster.read_each(&log, vec![key.clone()], ReadMarks));
    let marks = match cluster.unless_down(cluster.partition_of(key.as_ref()), &mut read).await {
        Some(marks) => marks?,
        None => {
            ctx.worker.pass_fence().await?;
            if !ctx.worker.may_hold_takedown(key.as_ref(), key.takedown()) {
                return Ok(false);
            }
            read.await?
        }
    };
    Ok(marks.iter().flatten().any(Mark::hides))
}
