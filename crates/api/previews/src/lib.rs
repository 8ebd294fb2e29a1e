//! [Previews of links](https://spec.matrix.org/v1.16/client-server-api/#get_matrixclientv1mediapreview_url),
//! which are off unless the operator turns them on.
//!
//! A worker fetches the page and its picture, and remembers the result for an hour. Only the picture is
//! stored, with the media. Nothing goes through a partition or the log.

mod allowance;
mod fetch;
mod guard;
mod page;

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes};
use halyard_media::{Media, Picture};
use halyard_model::{Error, Result, now_ms};
use halyard_peers::SystemDns;
use halyard_protocol::tasks::Duty;
use halyard_runner::{Bounds, Places, in_shifts};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use ruma::{OwnedUserId, UserId, api::client::authenticated_media::get_media_preview::v1::Request};
use serde_json::{Map, Value};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use url::Url;

use crate::{
    allowance::Allowance,
    fetch::{Fetched, Fetcher, LONGEST_TIME},
    guard::Guard,
};

const LINKS_REMEMBERED: usize = 4096;
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
const FAILURE_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Each may hold a picture in memory.
const FETCHES: Bounds = Bounds { all: 16, each: 4, spare: 8 };
const SWEEPING: Duty = Duty { name: "previews", slots: |_| 1 };
/// The first sweep of a shift waits, since shifts change often while nodes start.
const SWEEP_PAUSES: [Duration; 2] = [Duration::from_secs(600), Duration::from_secs(6 * 3600)];

type Preview = Arc<Map<String, Value>>;

struct Previews {
    fetcher: Fetcher,
    media: &'static Media,
    /// Each with the time until which it holds.
    known: Cache<Url, (Instant, Result<Preview>)>,
    fetches: Places<OwnedUserId>,
    allowance: Mutex<Allowance>,
}

/// Once for a node. Old pictures are deleted also while previews are off.
pub fn start(ctx: &Ctx, media: &'static Media) -> Routes {
    let sweep = move |_| async move {
        loop {
            sleep(SWEEP_PAUSES[0]).await;
            // The store has logged any failure, and the next sweep finds what is left.
            drop(media.delete_old_previews().await);
            sleep(SWEEP_PAUSES[1]).await;
        }
    };
    ctx.cluster.network().spawn(in_shifts(ctx.cluster.clone(), SWEEPING, sweep));
    let previews = ctx.settings.previews.clone().map(|ranges| {
        &*Box::leak(Box::new(Previews {
            fetcher: Fetcher::new(Guard(ranges), Arc::new(SystemDns::default())),
            media,
            known: Cache::new(LINKS_REMEMBERED),
            fetches: Places::new(FETCHES),
            allowance: Mutex::default(),
        }))
    });
    let serve = move |ctx, request| serve(previews, ctx, request);
    Routes::new()
        .ruma(serve)
        .ruma_at("/_matrix/media/v3/preview_url", serve)
        .ruma_at("/_matrix/media/r0/preview_url", serve)
}

async fn serve(
    previews: Option<&'static Previews>,
    ctx: Ctx,
    Client { user, body, .. }: Client<Request>,
) -> ApiResult<JsonReply<Preview>> {
    let previews =
        previews.ok_or_else(|| Error::forbidden("This server makes no previews of links"))?;
    let mut url =
        Url::parse(&body.url).map_err(|error| Error::invalid_param(format!("`url`: {error}")))?;
    url.set_fragment(None);
    previews.fetcher.check(&url)?;
    // What follows waits on other machines, and has places of its own.
    halyard_budget::leave_gate();
    Ok(JsonReply(previews.find(&ctx, &user, url).await?))
}

impl Previews {
    async fn find(&self, ctx: &Ctx, user: &UserId, url: Url) -> Result<Preview> {
        let is_current = |(until, _): &(Instant, _)| Instant::now() < *until;
        if let Some((_, known)) = self.known.get(&url).filter(is_current) {
            return known;
        }
        self.known.remove_if(&url, |known| !is_current(known));
        ctx.cluster.outlet().require_open().await?;
        ctx.write_limiter.check(user.as_str())?;
        let place = timeout(LONGEST_TIME, self.fetches.take(user.to_owned())).await;
        let _place = place.map_err(|_| Error::Overloaded { retry_after_ms: 2000 })?;
        // A whole room asks for a new link at once, and shares one fetch.
        let make = async {
            let made = self.make(ctx, user, url.clone()).await;
            metrics::counter!("halyard_link_previews_fetched_total").increment(1);
            let holds_for = if made.is_ok() { REMEMBERED_FOR } else { FAILURE_REMEMBERED_FOR };
            Ok::<_, Infallible>((Instant::now() + holds_for, made))
        };
        let Ok((_, made)) = self.known.get_or_insert_async(&url, make).await;
        made
    }

    async fn make(&self, ctx: &Ctx, user: &UserId, url: Url) -> Result<Preview> {
        let mut preview = Map::new();
        let picture = match self.fetcher.get(url).await? {
            Fetched::Page { url, content_type, start } => {
                let describe = move || page::describe(&content_type, &start);
                let described = spawn_blocking(|| halyard_budget::contain("page", describe)).await;
                let mut fields = described.map_err(Error::unavailable)??;
                let picture = fields.remove("og:image").and_then(|it| url.join(&it).ok());
                preview.extend(fields.into_iter().map(|(name, text)| (name.into(), text.into())));
                self.fetch_picture(picture).await
            }
            Fetched::Picture(bytes) => Some(bytes),
            Fetched::Other => None,
        };
        if let Some(Picture { id, content_type, width, height, bytes }) =
            self.keep(user, picture).await
        {
            let fields = [
                ("og:image", Value::from(format!("mxc://{}/{id}", ctx.server_name))),
                ("og:image:type", content_type.into()),
                ("og:image:width", width.into()),
                ("og:image:height", height.into()),
                ("matrix:image:size", bytes.into()),
            ];
            preview.extend(fields.map(|(name, value)| (name.into(), value)));
        }
        Ok(preview.into())
    }

    /// A page whose picture cannot be had still has a preview.
    async fn fetch_picture(&self, url: Option<Url>) -> Option<Bytes> {
        match self.fetcher.get(url?).await {
            Ok(Fetched::Picture(bytes)) => Some(bytes),
            _ => None,
        }
    }

    async fn keep(&self, user: &UserId, picture: Option<Bytes>) -> Option<Picture> {
        let picture = picture.filter(|_| self.allowance.lock().has_room(user, now_ms()))?;
        let kept =
            timeout(LONGEST_TIME, self.media.keep_preview(user.as_str(), picture)).await.ok()?;
        let kept = kept.inspect_err(|error| tracing::debug!(%error, "a preview lacks its picture"));
        kept.ok().inspect(|kept| self.allowance.lock().count(user, kept.bytes))
    }
}
