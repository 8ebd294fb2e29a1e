//! Gives files and thumbnails to our clients and to other homeservers.

use std::{pin::pin, time::Duration};

use futures::{StreamExt, TryStreamExt, future::poll_immediate, stream};
use halyard_budget::{charge, leave_gate, memory_for};
use halyard_http::{ApiResult, Asker, Client, Ctx, JsonReply, Routes, Signed, WithAsker};
use halyard_model::{Error, Result};
use halyard_peers::not_yet_uploaded;
use halyard_protocol::files::{FileKey, Mark, ReadMarks};
use ruma::{
    ServerName, UserId,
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

#[derive(Clone, Copy)]
enum Reader<'a> {
    User(&'a UserId, &'a Asker),
    Server(&'a ServerName),
}

impl<'a> Reader<'a> {
    fn name(self) -> &'a str {
        match self {
            Self::User(user, _) => user.as_str(),
            Self::Server(server) => server.as_str(),
        }
    }

    async fn confirm(self, ctx: &Ctx) -> Result<()> {
        match self {
            Self::User(_, asker) => asker.confirm(ctx).await,
            Self::Server(server) => ctx.peers.admit(server).await,
        }
    }
}

pub fn routes(media: &'static Media) -> Routes {
    let config = move |_, _: Client<config::Request>| async move {
        Ok(JsonReply(json!({ "m.upload.size": media.limits.file_bytes })))
    };
    Routes::new()
        .ruma(config)
        .ruma_at("/_matrix/media/v3/config", config)
        .ruma_at("/_matrix/media/r0/config", config)
        .ruma(
            move |ctx,
                  WithAsker(asker, Client { user, body, .. }): WithAsker<
                Client<content::Request>,
            >| async move {
                media
                    .find(
                        &ctx,
                        Reader::User(&user, &asker),
                        &body.server_name,
                        (body.media_id, body.timeout_ms),
                        None,
                    )
                    .await
            },
        )
        .ruma(
            move |ctx,
                  WithAsker(asker, Client { user, body, .. }): WithAsker<
                Client<named::Request>,
            >| async move {
                let file = media
                    .find(
                        &ctx,
                        Reader::User(&user, &asker),
                        &body.server_name,
                        (body.media_id, body.timeout_ms),
                        None,
                    )
                    .await?;
                Ok(File { label: file.label.renamed(&body.filename), ..file })
            },
        )
        .ruma(
            move |ctx,
                  WithAsker(asker, Client { user, body, .. }): WithAsker<
                Client<thumbnail::Request>,
            >| async move {
                let size = Size::covering(body.method, body.width.into(), body.height.into())?;
                let (server, wanted) = (&body.server_name, (body.media_id, body.timeout_ms));
                media
                    .find_thumbnail(
                        &ctx,
                        Reader::User(&user, &asker),
                        server,
                        wanted,
                        size,
                        body.animated,
                    )
                    .await
            },
        )
        .ruma(move |ctx: Ctx, Signed { origin, body }: Signed<our_content::Request>| async move {
            let file = media.find(
                &ctx,
                Reader::Server(&origin),
                &ctx.server_name,
                (body.media_id, body.timeout_ms),
                None,
            );
            file.await.map(multipart::wrap)
        })
        .ruma(move |ctx: Ctx, Signed { origin, body }: Signed<our_thumbnail::Request>| async move {
            let size = Size::covering(body.method, body.width.into(), body.height.into())?;
            let (server, wanted) = (&ctx.server_name, (body.media_id, body.timeout_ms));
            let file = media.find_thumbnail(
                &ctx,
                Reader::Server(&origin),
                server,
                wanted,
                size,
                body.animated,
            );
            file.await.map(multipart::wrap)
        })
}

impl Media {
    /// A picture itself stands for a very large thumbnail, unless it may move and must not.
    async fn find_thumbnail(
        &self,
        ctx: &Ctx,
        asker: Reader<'_>,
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
        asker: Reader<'_>,
        server: &ServerName,
        (id, wait): Wanted,
        size: Option<Size>,
    ) -> ApiResult<File> {
        // What follows waits on other machines, and has places of its own.
        leave_gate();
        let id = MediaId::parse(id)?;
        let (key, began) = (FileKey::new(server, &id.to_string()), Instant::now());
        require_shown(ctx, &key).await?;
        let look = || async {
            if server == ctx.server_name {
                return match self.own(asker.name(), &id, size).await {
                    Err(error) if error == no_such_file() && id.is_reserved() => {
                        Err(not_yet_uploaded())
                    }
                    outcome => outcome,
                };
            }
            ctx.peers.admit(server).await?;
            let key = (server.to_owned(), id.clone(), size);
            self.remote.get(&ctx.peers, asker.name(), key, began).await
        };
        let file = paid_for(|| self.when_uploaded(asker.name(), wait, &look)).await?;
        // It may have waited for an upload, another server, a thumbnail or memory.
        if began.elapsed() >= PAUSES[0] {
            asker.confirm(ctx).await?;
            require_shown(ctx, &key).await?;
        }
        Ok(file)
    }

    /// Looks until the file is there. The upload may go to any worker, or to another server, where a
    /// request that waited would keep one of that server's few places.
    async fn when_uploaded<Look: Future<Output = Result<File>>>(
        &self,
        asker: &str,
        wait: Duration,
        look: impl Fn() -> Look,
    ) -> Result<File> {
        let (deadline, mut pause) = (Instant::now() + wait.min(LONGEST_WAIT), PAUSES[0]);
        let mut place = None;
        loop {
            match look().await {
                Err(error) if error == not_yet_uploaded() => {}
                outcome => return outcome,
            }
            place = place.or_else(|| self.waiters.try_take(asker));
            if place.is_none() || Instant::now() >= deadline {
                return Err(not_yet_uploaded());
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

/// Charges the request for the file that `open` gives. If that must wait, the file is let go and opened again,
/// since nothing bounds how many wait.
async fn paid_for<Open: Future<Output = Result<File>>>(open: impl Fn() -> Open) -> Result<File> {
    let mut paid = 0;
    loop {
        let file = open().await?;
        let due = memory_for(file.held_bytes).saturating_sub(paid);
        if due == 0 {
            return Ok(file);
        }
        let mut charging = pin!(charge(due));
        if let Some(outcome) = poll_immediate(&mut charging).await {
            return outcome.map(|()| file);
        }
        drop(file);
        charging.await?;
        paid += due;
    }
}

pub fn no_such_file() -> Error {
    Error::not_found("There is no such file")
}

async fn require_shown(ctx: &Ctx, key: &FileKey) -> Result<()> {
    if is_taken_down(ctx, key.clone()).await? { Err(no_such_file()) } else { Ok(()) }
}

pub async fn is_taken_down(ctx: &Ctx, key: FileKey) -> Result<bool> {
    let (cluster, log) = (&ctx.cluster, ctx.feed.fresh().await?);
    let mut read = pin!(cluster.read_each(&log, vec![key.clone()], ReadMarks));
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
