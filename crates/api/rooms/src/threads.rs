//! A room's list of threads, and the aggregations that are bundled with events read from history.

use std::collections::HashMap;

use halyard_answer::{PageToken, render_bundled};
use halyard_http::{ApiResult, Client, Ctx, Repeatable, check_choice};
use halyard_model::{Cursor, Error, Ignored, Result};
use halyard_protocol::{
    history::Entry,
    relations::{Bundle, ReadBundles, ReadThreads},
};
use ruma::{
    OwnedEventId,
    api::client::threads::get_threads::v1::{IncludeThreads, Request, Response},
    serde::Raw,
};
use serde_json::{Value, json};

use crate::{paging::ignored_users, reader::Reader};

const DEFAULT_THREADS: u32 = 20;
const MOST_THREADS: u32 = 100;

pub async fn list(ctx: Ctx, request: Repeatable<Client<Request>>) -> ApiResult<Response> {
    let Repeatable(life, Client { user, device, body, .. }) = request;
    let limit = body.limit.map_or(DEFAULT_THREADS, |it| it.try_into().unwrap_or(MOST_THREADS));
    check_choice("include", Some(&body.include), &["all", "participated"])?;
    if limit == 0 {
        return Err(Error::invalid_param("`limit` must be at least 1").into());
    }
    let reader = Reader::open(ctx, body.room_id, user).await?.on_device(&device, life);
    let at = reader.reach().await?;
    let from = reader.parse_token(body.from.as_deref(), true).await?;
    let before = from.map_or(Cursor::end_of(at), PageToken::upper_bound);
    let (room, limit) = (reader.room.clone(), limit.min(MOST_THREADS));
    let query = ReadThreads { room, at, before, limit, reader: reader.viewer().into() };
    let threads = reader.read(query).await?;

    let bundles = Bundles::read(&reader, &threads.roots).await?;
    let is_wanted = |root: &&Entry| {
        let bundle = bundles.by_event.get(&root.event.event.id);
        bundle.and_then(|bundle| bundle.thread.as_ref()).is_some_and(|thread| {
            thread.participated || body.include != IncludeThreads::Participated
        })
    };
    let render = |root: &Entry| {
        let mut event = bundles.value(root);
        // Others' replies keep the thread in the list, but without what its author wrote.
        if bundles.ignored.contains(&root.event.event.sender) {
            event["content"] = json!({});
        }
        raw(&event)
    };
    let mut response = Response::new(threads.roots.iter().filter(is_wanted).map(render).collect());
    response.next_batch = threads.next.map(|last| reader.print_token(PageToken::before(last)));
    Ok(response)
}

/// Renders events with `unsigned["m.relations"]`.
pub struct Bundles<'a> {
    reader: &'a Reader,
    ignored: Ignored,
    by_event: HashMap<OwnedEventId, Bundle>,
}

impl<'a> Bundles<'a> {
    pub async fn read(reader: &'a Reader, entries: &[Entry]) -> Result<Self> {
        let mut bundles = Self { reader, ignored: Ignored::new(), by_event: HashMap::new() };
        let events = entries.iter().map(|entry| &entry.event.event);
        let events: Vec<_> =
            events.filter(|event| event.state_key.is_none()).map(|it| it.id.clone()).collect();
        if events.is_empty() {
            return Ok(bundles);
        }
        let at = match reader.reach().await {
            // Someone who is only invited may see an event, and nothing around it.
            Err(error) if error.is_refusal() => return Ok(bundles),
            reach => reach?,
        };
        bundles.ignored = ignored_users(reader).await?.into_iter().collect();
        let (room, ignored) = (reader.room.clone(), bundles.ignored.clone());
        let query = ReadBundles { room, events, at, reader: reader.viewer().into(), ignored };
        bundles.by_event.extend(reader.read(query).await?);
        Ok(bundles)
    }

    pub fn render<T>(&self, entry: &Entry) -> Raw<T> {
        match self.by_event.contains_key(&entry.event.event.id) {
            true => raw(&self.value(entry)),
            false => self.reader.render(&self.reader.viewer().copy_of(entry)),
        }
    }

    pub fn render_all<T>(&self, entries: &[Entry]) -> Vec<Raw<T>> {
        entries.iter().map(|entry| self.render(entry)).collect()
    }

    fn value(&self, entry: &Entry) -> Value {
        let render = |entry: &Entry| {
            let rendered = self.reader.render::<Value>(&self.reader.viewer().copy_of(entry));
            rendered.deserialize().unwrap_or_default()
        };
        let bundle = self.by_event.get(&entry.event.event.id);
        render_bundled(entry, bundle.unwrap_or(&Bundle::default()), &render)
    }
}

pub fn raw<T>(value: &Value) -> Raw<T> {
    Raw::from_json(halyard_model::Json::of(value).to_raw())
}
