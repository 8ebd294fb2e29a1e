//! [The event closest to a date](https://spec.matrix.org/v1.16/client-server-api/#get_matrixclientv1roomsroomidtimestamp_to_event),
//! for clients that jump to one, and for other servers that lack that part of the history.

use std::time::Duration;

use halyard_answer::PageToken;
use halyard_http::{ApiResult, Client, Ctx, Routes, Signed};
use halyard_model::{Cursor, Error, Membership, Position, Result};
use halyard_protocol::{
    gaps::ReadHoles,
    history::{Entry, FindDate, IndexDates, Page, ReadByDate, ReadTimeline},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UInt,
    api::{
        Direction, client::room::get_event_by_timestamp::v1 as client,
        federation::event::get_event_by_timestamp::v1 as federation,
    },
};
use tokio::time::Instant;

use crate::{paging::Walk, reader::Reader};

/// How many events are compared on each side of where the store has found the date.
const NEIGHBOURS: u32 = 16;
/// Of the events that are judged at a time, once the closest few have been hidden.
const LARGEST_PAGE: u32 = 1024;
const LONGEST_SEARCH: Duration = Duration::from_secs(8);

pub fn routes() -> Routes {
    Routes::new().ruma(for_client).ruma(for_server)
}

#[derive(Clone, Copy)]
struct Date {
    ts: u64,
    backwards: bool,
}

impl Date {
    fn new(ts: MilliSecondsSinceUnixEpoch, direction: Direction) -> Self {
        Self { ts: ts.get().into(), backwards: direction == Direction::Backward }
    }

    /// Of those on its side. Of several with one date, it is the first that a reader would meet.
    fn closest(self, entries: &[Entry]) -> Option<&Entry> {
        let key = |entry: &&Entry| (entry.event.event.origin_server_ts, entry.cursor);
        let real = entries.iter().filter(|entry| !entry.event.event.is_purged());
        match self.backwards {
            true => real.filter(|entry| key(entry).0 <= self.ts).max_by_key(key),
            false => real.filter(|entry| key(entry).0 >= self.ts).min_by_key(key),
        }
    }

    /// The first date that lies after the place which is sought.
    fn boundary(self) -> u64 {
        self.ts + u64::from(self.backwards)
    }

    fn answer(self, entries: &[Entry]) -> Result<(OwnedEventId, MilliSecondsSinceUnixEpoch)> {
        let side = if self.backwards { "before" } else { "after" };
        let none = || Error::not_found(format!("There is no event at or {side} that time"));
        let event = &self.closest(entries).ok_or_else(none)?.event.event;
        let ts = MilliSecondsSinceUnixEpoch(UInt::new_saturating(event.origin_server_ts));
        Ok((event.id.clone(), ts))
    }
}

/// The event on the date's side that is closest to it, of those that the reader is shown. Without one, of all.
async fn closest_shown(
    ctx: &Ctx,
    room: &RoomId,
    date: Date,
    reader: Option<&Reader>,
) -> Result<Option<Entry>> {
    let (Date { ts, backwards }, began) = (date, Instant::now());
    let (member_since, upto) = match reader {
        Some(reader) => (
            reader.viewer().memberships.first().map_or(Position(u64::MAX), |it| it.position),
            reader.reach().await?,
        ),
        None => (Position(0), ctx.feed.current().position),
    };
    let member_since = member_since.min(upto);
    let mut query =
        ReadByDate { room: room.into(), ts, backwards, past: None, member_since, upto, limit: 2 };
    while began.elapsed() < LONGEST_SEARCH {
        let Some(Page { entries, more }) = ctx.read(query.clone()).await? else {
            while began.elapsed() < LONGEST_SEARCH
                && !ctx.cluster.write(IndexDates { room: room.into() }).await?
            {}
            continue;
        };
        for entry in entries {
            let event = &entry.event.event;
            let is_shown = match reader {
                Some(reader) => {
                    reader.sees(&entry).await?
                        && (event.state_key.is_some()
                            || !reader.ignored_users().await?.contains(&event.sender))
                }
                None => true,
            };
            if is_shown && !event.is_purged() {
                return Ok(Some(entry));
            }
            (query.ts, query.past) = (event.origin_server_ts, Some(entry.cursor));
        }
        if !more {
            return Ok(None);
        }
        query.limit = LARGEST_PAGE.min(8 * query.limit);
    }
    Err(Error::unavailable("the room's dates are still being read. Try again shortly"))
}

async fn for_client(ctx: Ctx, request: Client<client::Request>) -> ApiResult<client::Response> {
    let Client { user, body, .. } = request;
    let date = Date::new(body.ts, body.dir);
    let mut reader = Reader::open(ctx, body.room_id, user).await?;
    let mut near = match reader.ctx.cluster.format() >= ReadByDate::SINCE {
        true => {
            let side = |backwards| {
                closest_shown(&reader.ctx, &reader.room, Date { backwards, ..date }, Some(&reader))
            };
            // One after the other, so that the dates are indexed once.
            [side(true).await?, side(false).await?].into_iter().flatten().collect()
        }
        false => shown_near(&reader, date).await?,
    };
    if reader.is_joined() && is_in_a_hole(&reader, date, &near).await? {
        let asked = federation::Request::new(reader.room.clone(), body.ts, body.dir);
        if let Some(event) = halyard_federation::ask_for_date(&reader.ctx, asked).await? {
            match reader.fetch_event(&event).await {
                Err(error) if error.is_refusal() => {}
                fetched => near.push(fetched?),
            }
        }
    }
    let (event, ts) = date.answer(&near)?;
    Ok(client::Response::new(event, ts))
}

/// For as long as the stores can only halve the timeline.
async fn shown_near(reader: &Reader, date: Date) -> Result<Vec<Entry>> {
    let end = Cursor::end_of(reader.reach().await?);
    let found =
        reader.read(FindDate { room: reader.room.clone(), ts: date.boundary() }).await?.min(end);
    let mut near = shown_around(reader, found).await?;
    // A long time may be hidden from the user. What they see goes on where their membership changed.
    if date.closest(&near).is_none() {
        let mut changes = reader.viewer().memberships.iter();
        let change = match date.backwards {
            true => changes.rfind(|it| it.position < found.position),
            false => changes
                .find(|it| it.position > found.position && it.value == Some(Membership::Join)),
        };
        if let Some(change) = change {
            near.extend(shown_around(reader, Cursor::end_of(change.position)).await?);
        }
    }
    Ok(near)
}

async fn shown_around(reader: &Reader, cursor: Cursor) -> Result<Vec<Entry>> {
    let (from, filter) = (PageToken::after(cursor), &Default::default());
    let side = |backwards| Walk {
        from,
        to: None,
        backwards,
        limit: NEIGHBOURS,
        filter,
        relation: None,
        pause: None,
    };
    let (earlier, later) = (side(true), side(false));
    let (earlier, later) = futures::try_join!(earlier.run(reader), later.run(reader))?;
    Ok([earlier.entries, later.entries].concat())
}

/// Whether history is missing between the events on the two sides of the date.
async fn is_in_a_hole(reader: &Reader, date: Date, near: &[Entry]) -> Result<bool> {
    let neighbour = |backwards| Date { backwards, ..date }.closest(near).map(|it| it.cursor);
    let (after, before) = (neighbour(true).unwrap_or(Cursor::START), neighbour(false));
    let Some(before) = before.filter(|before| after < *before) else { return Ok(false) };
    let room = reader.room.clone();
    let holes = ReadHoles { room, after, before, backwards: true, limit: 1, also_purged: false };
    Ok(!reader.read(holes).await?.is_empty())
}

/// It gives only an id and a date, which any server in the room can have by backfill.
async fn for_server(
    ctx: Ctx,
    request: Signed<federation::Request>,
) -> ApiResult<federation::Response> {
    let Signed { origin, body: federation::Request { room_id: room, ts, dir, .. } } = request;
    let date = Date::new(ts, dir);
    halyard_federation::admit_member(&ctx, &room, &origin).await?;
    if ctx.cluster.format() >= ReadByDate::SINCE {
        let (event, ts) = date.answer(closest_shown(&ctx, &room, date, None).await?.as_slice())?;
        return Ok(federation::Response::new(event, ts));
    }
    let found = ctx.read(FindDate { room: room.clone(), ts: date.boundary() }).await?;
    let (log, point) = (ctx.feed.current(), PageToken::after(found));
    let side = |after, before, backwards| {
        let query =
            ReadTimeline { room: room.clone(), after, before, backwards, limit: NEIGHBOURS };
        ctx.cluster.read(&log, query)
    };
    let earlier = side(Cursor::START, point.upper_bound(), true);
    let later = side(point.lower_bound(), Cursor::end_of(log.position), false);
    let (earlier, later) = futures::try_join!(earlier, later)?;
    let (event, ts) = date.answer(&[earlier.entries, later.entries].concat())?;
    Ok(federation::Response::new(event, ts))
}
