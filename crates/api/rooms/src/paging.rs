//! Walks a room's timeline, keeping what one reader may see and asked for.

use halyard_answer::{EventFilter, MOST_TIMELINE_BYTES, PageToken};
use halyard_model::{Cursor, Event, Result};
use halyard_protocol::{
    history::{Entry, Page, ReadRelations, ReadTimeline},
    rooms::Unreadable,
};
use ruma::{OwnedEventId, api::client::filter::RoomEventFilter};

use crate::reader::Reader;

pub const LARGEST_PAGE: u32 = 1000;
/// A strict filter may match nothing for a long way. Past this, the client gets a short page and
/// a token to go on from.
const MOST_EVENTS_SCANNED: usize = 5000;
const MOST_BYTES_SCANNED: usize = 32 << 20;
/// Of events that may each cost [a read](Reader::sees).
const MOST_EVENTS_RECALLED: usize = 200;

pub struct Walk<'a> {
    pub from: PageToken,
    pub to: Option<PageToken>,
    pub backwards: bool,
    pub limit: u32,
    pub filter: &'a RoomEventFilter,
    pub relation: Option<Relation>,
    /// Where to stop for now, because the history beyond is still being fetched.
    pub pause: Option<PageToken>,
}

#[derive(Clone)]
pub struct Relation {
    pub parent: OwnedEventId,
    pub parent_cursor: Cursor,
    pub rel_type: Option<String>,
    pub event_type: Option<String>,
    pub recurses: bool,
}

pub struct Walked {
    pub entries: Vec<Entry>,
    /// Just past the last event looked at.
    pub end: PageToken,
    pub more: bool,
    /// Other servers' events that are empty, or hidden from the reader.
    pub unreadable: Vec<Unreadable>,
}

impl Walk<'_> {
    pub async fn run(&self, reader: &Reader) -> Result<Walked> {
        let (reach, ignored) = futures::try_join!(reader.reach(), reader.ignored_users())?;
        let wanted = |event: &Event| event.state_key.is_some() || !ignored.contains(&event.sender);
        let filter = EventFilter::from(self.filter.clone());
        let mut sieve = filter.sieve();
        let limit = self.limit.min(LARGEST_PAGE) as usize;
        let (entries, unreadable) = Default::default();
        let mut walked = Walked { entries, end: self.from, more: true, unreadable };
        let (mut scanned, mut bytes_kept, mut bytes_scanned, mut recalled) = (0, 0, 0, 0);
        let is_full =
            |walked: &Walked, bytes| walked.entries.len() == limit || bytes >= MOST_TIMELINE_BYTES;
        while walked.more
            && !is_full(&walked, bytes_kept)
            && scanned < MOST_EVENTS_SCANNED
            && bytes_scanned < MOST_BYTES_SCANNED
            && recalled < MOST_EVENTS_RECALLED
        {
            let size = limit.max(scanned).min(LARGEST_PAGE as usize) as u32;
            let page = self.page(reader, walked.end, Cursor::end_of(reach), size).await?;
            walked.more = page.more;
            for entry in page.entries {
                if is_full(&walked, bytes_kept) || recalled == MOST_EVENTS_RECALLED {
                    walked.more = true;
                    break;
                }
                scanned += 1;
                let past = if self.backwards { PageToken::before } else { PageToken::after };
                walked.end = past(entry.cursor);
                let event = &entry.event.event;
                bytes_scanned += event.bytes();
                if event.is_purged() {
                    continue;
                }
                recalled += usize::from(reader.viewer().may_have_forgotten(entry.cursor.position));
                let is_hidden = !reader.sees(&entry).await?;
                if (is_hidden || event.is_blank()) && !reader.ctx.is_local(&event.sender) {
                    walked.unreadable.push(Unreadable { event: event.id.clone(), is_hidden });
                }
                let copy = reader.viewer().copy_of(&entry);
                if !is_hidden && wanted(event) && sieve.allows(&reader.room, &copy).await {
                    bytes_kept += event.bytes();
                    walked.entries.push(entry);
                }
            }
        }
        if let Some(pause) = self.pause.filter(|_| !walked.more) {
            walked.end = if self.backwards { walked.end.min(pause) } else { walked.end.max(pause) };
            walked.more = true;
        }
        Ok(walked)
    }

    /// The exclusive bounds of what is left to walk `from` a point, in a timeline with this `end`.
    pub fn range(&self, from: PageToken, end: Cursor) -> (Cursor, Cursor) {
        let limits = self.to.into_iter().chain(self.pause);
        let (older, newer) = match self.backwards {
            true => (limits.map(PageToken::lower_bound).max(), Some(from)),
            false => (Some(from.lower_bound()), limits.min()),
        };
        (older.unwrap_or(Cursor::START), newer.map_or(end, |newer| newer.upper_bound().min(end)))
    }

    async fn page(
        &self,
        reader: &Reader,
        from: PageToken,
        end: Cursor,
        limit: u32,
    ) -> Result<Page> {
        let (room, backwards) = (reader.room.clone(), self.backwards);
        let (after, before) = self.range(from, end);
        if after >= before {
            return Ok(Page::default());
        }
        match self.relation.clone() {
            None => reader.read(ReadTimeline { room, after, before, backwards, limit }).await,
            Some(Relation { parent, rel_type, event_type, recurses, .. }) => {
                let query = ReadRelations {
                    room,
                    parent,
                    rel_type,
                    event_type,
                    recurses,
                    after,
                    before,
                    backwards,
                    limit,
                };
                reader.read(query).await
            }
        }
    }
}
