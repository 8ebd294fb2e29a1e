//! [Previews of links](https://spec.matrix.org/v1.16/client-server-api/#get_matrixclientv1mediapreview_url),
//! which are off unless the operator turns them on.
//!
//! A worker fetches the page and its picture, and remembers the result for an hour. Only the picture is
//! stored, with the media. Nothing goes through a partition or the log.

mod allowance;
mod body;
mod encoding;
mod fetch;
mod guard;
mod markup;
mod page;
mod remembered;

use std::{sync::Arc, time::Duration};

use halyard_budget::{Principal, overloaded};
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes};
use halyard_media::{Media, Picture};
use halyard_model::{Error, Result, now_ms};
use halyard_peers::SystemDns;
use halyard_protocol::tasks::Duty;
use halyard_runner::{Bounds, Places, in_shifts};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId, api::client::authenticated_media::get_media_preview::v1::Request};
use serde_json::{Map, Value};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use url::Url;

use crate::{
    allowance::Allowance,
    fetch::{Fetched, Fetcher, LONGEST_TIME},
    guard::Guard,
    page::Description,
    remembered::{Made, Remembered, Weighed},
};

/// Accounts share only memory, of which one that waits for a slow server holds next to none.
const OWN_LINKS: Bounds = Bounds::each(4);
const SWEEPING: Duty = Duty { name: "previews", slots: |_| 1 };
/// The first sweep of a shift waits, since shifts change often while nodes start.
const SWEEP_PAUSES: [Duration; 2] = [Duration::from_secs(600), Duration::from_secs(6 * 3600)];

type Preview = Map<String, Value>;

struct Previews {
    fetcher: Fetcher,
    media: &'static Media,
    pages: Remembered<Description>,
    /// Apart from their pages, since one asker may get a picture that another could not.
    pictures: Remembered<Picture>,
    own_links: Places<OwnedUserId>,
    allowance: Mutex<Allowance>,
}

impl Weighed for Description {
    fn bytes_of_text(&self) -> usize {
        let link = self.picture.as_ref().map_or(0, |it| it.as_str().len());
        link + self.fields.values().map(String::capacity).sum::<usize>()
    }
}

impl Weighed for Picture {
    fn bytes_of_text(&self) -> usize {
        self.content_type.capacity()
    }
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
            pages: Remembered::new(),
            pictures: Remembered::new(),
            own_links: Places::new(OWN_LINKS),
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
        let enter = async || {
            ctx.cluster.outlet().require_open().await?;
            ctx.write_limiter.check(user.as_str())?;
            let place = timeout(LONGEST_TIME, self.own_links.take(user.to_owned())).await;
            place.map_err(|_| Error::Overloaded { retry_after_ms: 2000 })
        };
        let (page, place) = match self.pages.get(&url) {
            Some(known) => (known?, None),
            None => {
                let place = enter().await?;
                (self.pages.get_or_make(&url, self.describe(user, &url)).await?, Some(place))
            }
        };
        // A page whose picture cannot be had still has a preview.
        let picture = async {
            let url = page.picture.as_ref()?;
            if let Some(known) = self.pictures.get(url) {
                return known.ok();
            }
            let _place = if place.is_some() { place } else { Some(enter().await.ok()?) };
            let kept = self.pictures.get_or_make(url, self.keep(user, url)).await;
            kept.inspect_err(|error| tracing::debug!(%error, "a preview lacks its picture")).ok()
        };
        Ok(render(ctx, &page, picture.await.as_deref()))
    }

    async fn describe(&self, user: &UserId, url: &Url) -> Result<Made<Description>> {
        let fetched = self.fetcher.link(Principal::named(user), url.clone()).await;
        metrics::counter!("halyard_link_previews_fetched_total").increment(1);
        let (description, is_whole) = match fetched? {
            Fetched::Page { url, label, start } => {
                let is_whole = start.is_whole;
                let describe = move || page::describe(&url, label.as_ref(), start.bytes());
                let described = spawn_blocking(|| halyard_budget::contain("page", describe)).await;
                (described.map_err(Error::unavailable)??, is_whole)
            }
            Fetched::Picture(url) => {
                (Description { picture: Some(url), ..Description::default() }, true)
            }
            Fetched::Other => (Description::default(), true),
        };
        Ok(Made { value: description, is_whole })
    }

    async fn keep(&self, user: &UserId, url: &Url) -> Result<Made<Picture>> {
        if !self.allowance.lock().has_room(user, now_ms()) {
            return Err(overloaded());
        }
        let mut original = self.fetcher.picture(Principal::named(user), url.clone()).await?;
        let keep = self.media.keep_preview(user.as_str(), original.take_bytes());
        let kept = timeout(LONGEST_TIME, keep).await.map_err(Error::unavailable)??;
        self.allowance.lock().count(user, kept.bytes);
        Ok(Made { value: kept, is_whole: original.is_whole })
    }
}

fn render(ctx: &Ctx, page: &Description, picture: Option<&Picture>) -> Preview {
    let texts = page.fields.iter().map(|(name, text)| (*name, Value::from(text.as_str())));
    let of_picture = picture.map(|Picture { id, content_type, width, height, bytes }| {
        [
            ("og:image", Value::from(format!("mxc://{}/{id}", ctx.server_name))),
            ("og:image:type", content_type.as_str().into()),
            ("og:image:width", (*width).into()),
            ("og:image:height", (*height).into()),
            ("matrix:image:size", (*bytes).into()),
        ]
    });
    let fields = texts.chain(of_picture.into_iter().flatten());
    fields.map(|(name, value)| (name.into(), value)).collect()
}
