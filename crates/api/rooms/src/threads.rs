//! A room's list of threads, and the aggregations that are bundled with events read from history.

use std::{collections::HashMap, sync::Arc};

use halyard_answer::{MOST_TIMELINE_BYTES, PageToken, render_bundled};
use halyard_http::{ApiResult, Client, Ctx, Repeatable, check_choice};
use halyard_model::{Added, Cursor, Error, Ignored, Json, Membership, Result};
use halyard_protocol::{
    forks::ReadMemberships,
    history::Entry,
    relations::{Bundle, ReadBundles, ReadThreads},
};
use ruma::{
    OwnedEventId,
    api::client::threads::get_threads::v1::{IncludeThreads, Request, Response},
    serde::Raw,
};
use serde_json::Value;

use crate::{paging::Walked, reader::Reader};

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
    let mut threads = reader.read(query.clone()).await?;

    let bundles = Bundles::read(&reader, &threads.roots).await?;
    // Only the store knows where a shorter page ends.
    if let Some(last) = bundles.filling(&threads.roots) {
        threads = reader.read(ReadThreads { limit: last as u32 + 1, ..query }).await?;
    }
    let is_wanted = |root: &&Entry| {
        let bundle = bundles.by_event.get(&root.event.event.id);
        bundle.and_then(|bundle| bundle.thread.as_ref()).is_some_and(|thread| {
            thread.participated || body.include != IncludeThreads::Participated
        })
    };
    let render = |root: &Entry| {
        let mut event = bundles.bundled(root);
        // Others' replies keep the thread in the list, but without what its author wrote.
        if bundles.ignored.contains(&root.event.event.sender) {
            event = event.with("content", Json::empty_object());
        }
        Raw::from(&event)
    };
    let mut response = Response::new(threads.roots.iter().filter(is_wanted).map(render).collect());
    response.next_batch = threads.next.map(|last| reader.print_token(PageToken::before(last)));
    Ok(response)
}

/// Renders events with `unsigned["m.relations"]`.
pub struct Bundles<'a> {
    reader: &'a Reader,
    ignored: Arc<Ignored>,
    by_event: HashMap<OwnedEventId, Bundle>,
    /// What the reader was at the events that came too late for sync.
    memberships: HashMap<OwnedEventId, Membership>,
}

impl<'a> Bundles<'a> {
    /// Ends the page where its events and their bundles fill it.
    pub async fn of_page(reader: &'a Reader, page: &mut Walked) -> Result<Self> {
        let bundles = Self::read(reader, &page.entries).await?;
        bundles.filling(&page.entries).into_iter().for_each(|last| end_with(page, last));
        Ok(bundles)
    }

    /// The place of the entry with which a page is full.
    fn filling(&self, entries: &[Entry]) -> Option<usize> {
        let mut bytes = 0;
        entries.iter().map(|entry| &entry.event.event).position(|event| {
            bytes += event.bytes() + self.by_event.get(&event.id).map_or(0, Bundle::bytes);
            bytes >= MOST_TIMELINE_BYTES
        })
    }

    /// It may lack the bundles of entries that no page has room for.
    pub async fn read(reader: &'a Reader, entries: &[Entry]) -> Result<Self> {
        let (ignored, by_event, memberships) = Default::default();
        let mut bundles = Self { reader, ignored, by_event, memberships };
        bundles.read_relations(entries).await?;
        bundles.read_memberships(entries).await?;
        Ok(bundles)
    }

    async fn read_relations(&mut self, entries: &[Entry]) -> Result<()> {
        let reader = self.reader;
        let events = entries.iter().map(|entry| &entry.event.event);
        let events: Vec<_> =
            events.filter(|event| event.state_key.is_none()).map(|it| it.id.clone()).collect();
        if events.is_empty() {
            return Ok(());
        }
        let at = match reader.reach().await {
            // Someone who is only invited may see an event, and nothing around it.
            Err(error) if error.is_refusal() => return Ok(()),
            reach => reach?,
        };
        self.ignored = reader.ignored_users().await?.clone();
        let (room, ignored) = (reader.room.clone(), self.ignored.clone());
        let most_bytes = Added::new(MOST_TIMELINE_BYTES);
        let query =
            ReadBundles { room, events, at, reader: reader.viewer().into(), ignored, most_bytes };
        self.by_event.extend(reader.read(query).await?);
        Ok(())
    }

    /// Fetched history can hold changes of the reader's membership that this server never saw, and can lie on either
    /// side of those that it did.
    async fn read_memberships(&mut self, entries: &[Entry]) -> Result<()> {
        let Reader { room, user, .. } = self.reader;
        let shown = entries.iter().chain(self.by_event.values().flat_map(Bundle::shown));
        let late = shown.filter(|entry| entry.event.backfill);
        let events = Vec::from_iter(late.map(|entry| entry.event.event.id.clone()));
        if !events.is_empty() {
            let query = ReadMemberships { room: room.clone(), user: user.clone(), events };
            self.memberships.extend(self.reader.read(query).await?);
        }
        Ok(())
    }

    pub fn render<T>(&self, entry: &Entry) -> Raw<T> {
        match self.by_event.contains_key(&entry.event.event.id) {
            true => Raw::from(&self.bundled(entry)),
            false => self.render_alone(entry),
        }
    }

    pub fn render_all<T>(&self, entries: &[Entry]) -> Vec<Raw<T>> {
        entries.iter().map(|entry| self.render(entry)).collect()
    }

    fn render_alone<T>(&self, entry: &Entry) -> Raw<T> {
        let viewer = self.reader.viewer();
        let by_graph = || self.memberships.get(&entry.event.event.id).copied();
        let membership = viewer.membership_after(entry).or_else(by_graph);
        self.reader.render_as(&viewer.copy_of(entry), membership)
    }

    fn bundled(&self, entry: &Entry) -> Json {
        let render = |entry: &Entry| Json::from(&self.render_alone::<()>(entry));
        let bundle = self.by_event.get(&entry.event.event.id);
        render_bundled(entry, bundle.unwrap_or(&Bundle::default()), &render)
    }
}

/// Leaves the entries after that one to the next page.
fn end_with(page: &mut Walked, last: usize) {
    if let [last, next, ..] = &page.entries[last..] {
        let past = if next.cursor < last.cursor { PageToken::before } else { PageToken::after };
        (page.end, page.more) = (past(last.cursor), true);
    }
    page.entries.truncate(last + 1);
}

pub fn raw<T>(value: &Value) -> Raw<T> {
    Raw::from_json(Json::of(value).to_raw())
}
