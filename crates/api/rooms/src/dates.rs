//! [The event closest to a date](https://spec.matrix.org/v1.16/client-server-api/#get_matrixclientv1roomsroomidtimestamp_to_event),
//! for clients that jump to one, and for other servers that lack that part of the history.

use halyard_answer::PageToken;
use halyard_http::{ApiResult, Client, Ctx, Routes, Services, Signed};
use halyard_model::{Cursor, Error, Membership, Result};
use halyard_protocol::{
    gaps::ReadHoles,
    history::{Entry, FindDate, ReadTimeline},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, UInt,
    api::{
        Direction, client::room::get_event_by_timestamp::v1 as client,
        federation::event::get_event_by_timestamp::v1 as federation,
    },
};

use crate::{paging::Walk, reader::Reader};

/// How many events are compared on each side of where the store has found the date.
const NEIGHBOURS: u32 = 16;

pub fn routes() -> Routes {
    Routes::new().ruma(for_client).ruma(for_server)
}

#[derive(Clone, Copy)]
struct Date {
    ts: u64,
    backwards: bool,
}

impl Date {
    fn new(
        services: &Services,
        ts: MilliSecondsSinceUnixEpoch,
        direction: Direction,
    ) -> Result<Self> {
        if services.cluster.format() < FindDate::SINCE {
            let advice = "This is served once the server's operator has finalized its upgrade";
            return Err(Error::refused(404, "M_UNRECOGNIZED", advice));
        }
        Ok(Self { ts: ts.get().into(), backwards: direction == Direction::Backward })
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

async fn for_client(ctx: Ctx, request: Client<client::Request>) -> ApiResult<client::Response> {
    let Client { user, body, .. } = request;
    let date = Date::new(&ctx, body.ts, body.dir)?;
    let mut reader = Reader::open(ctx, body.room_id, user).await?;
    let end = Cursor::end_of(reader.reach().await?);
    let found =
        reader.read(FindDate { room: reader.room.clone(), ts: date.boundary() }).await?.min(end);
    let mut near = shown_around(&reader, found).await?;
    if reader.is_joined() && is_in_a_hole(&reader, date, &near).await? {
        let asked = federation::Request::new(reader.room.clone(), body.ts, body.dir);
        if let Some(event) = halyard_federation::ask_for_date(&reader.ctx, asked).await? {
            match reader.fetch_event(&event).await {
                Err(error) if error.is_refusal() => {}
                fetched => near.push(fetched?),
            }
        }
    }
    // A long time may be hidden from the user. What they see goes on where their membership changed.
    if date.closest(&near).is_none() {
        let mut changes = reader.viewer().memberships.iter();
        let change = match date.backwards {
            true => changes.rfind(|it| it.position < found.position),
            false => changes
                .find(|it| it.position > found.position && it.value == Some(Membership::Join)),
        };
        if let Some(change) = change {
            near = shown_around(&reader, Cursor::end_of(change.position)).await?;
        }
    }
    let (event, ts) = date.answer(&near)?;
    Ok(client::Response::new(event, ts))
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
    let date = Date::new(&ctx, ts, dir)?;
    halyard_federation::admit_member(&ctx, &room, &origin).await?;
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
