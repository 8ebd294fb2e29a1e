//! A room's list of threads, and the aggregations that are bundled with events read from history.

use std::collections::HashMap;

use halyard_answer::{MOST_TIMELINE_BYTES, PageToken, render_bundled};
use halyard_http::{ApiResult, Client, Ctx, Repeatable, check_choice};
use halyard_model::{Added, Cursor, Error, Ignored, Membership, Position, Result};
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
    /// For each gap before which the user was invited or had knocked: the date of that.
    asked_ts: HashMap<Position, u64>,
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
        let (ignored, by_event, asked_ts) = Default::default();
        let mut bundles = Self { reader, ignored, by_event, asked_ts };
        for entry in entries.iter().filter(|entry| entry.cursor.index < 0) {
            let gap = entry.cursor.position;
            if matches!(
                reader.viewer().membership_at(gap.previous()),
                Some(Membership::Invite | Membership::Knock)
            ) && !bundles.asked_ts.contains_key(&gap)
                && let Some(own) = reader.own_event(gap.previous()).await?
            {
                bundles.asked_ts.insert(gap, own.origin_server_ts);
            }
        }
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
        bundles.ignored = reader.ignored_users().await?.iter().cloned().collect();
        let (room, ignored) = (reader.room.clone(), bundles.ignored.clone());
        let most_bytes = Added::new(MOST_TIMELINE_BYTES);
        let query =
            ReadBundles { room, events, at, reader: reader.viewer().into(), ignored, most_bytes };
        bundles.by_event.extend(reader.read(query).await?);
        Ok(bundles)
    }

    pub fn render<T>(&self, entry: &Entry) -> Raw<T> {
        match self.by_event.contains_key(&entry.event.event.id) {
            true => raw(&self.value(entry)),
            false => self.render_alone(entry),
        }
    }

    pub fn render_all<T>(&self, entries: &[Entry]) -> Vec<Raw<T>> {
        entries.iter().map(|entry| self.render(entry)).collect()
    }

    fn render_alone<T>(&self, entry: &Entry) -> Raw<T> {
        let viewer = self.reader.viewer();
        let membership = viewer.membership_after(entry).or_else(|| self.membership_by_date(entry));
        self.reader.render_as(&viewer.copy_of(entry), membership)
    }

    /// An invite from another server is listed before the history that the user's join then brings.
    /// Only its date tells which of that history came first.
    fn membership_by_date(&self, entry: &Entry) -> Option<Membership> {
        let Cursor { position: gap, index } = entry.cursor;
        let asked_ts = self.asked_ts.get(&gap).filter(|_| index < 0)?;
        let mut earlier = self.reader.viewer().upto(gap.previous()).memberships.iter().rev();
        let change = earlier.nth(usize::from(entry.event.event.origin_server_ts < *asked_ts));
        Some(change.and_then(|change| change.value).unwrap_or(Membership::Leave))
    }

    fn value(&self, entry: &Entry) -> Value {
        let render =
            |entry: &Entry| self.render_alone::<Value>(entry).deserialize().unwrap_or_default();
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
    Raw::from_json(halyard_model::Json::of(value).to_raw())
}
