//! Fetches one page of a room's missing history, from whichever of its servers gives one.
//!
//! The room decides where the events go. See [backfilling] in the spec.
//!
//! [backfilling]: https://spec.matrix.org/v1.16/server-server-api/#backfilling-and-retrieving-missing-events

mod ahead;
pub mod errand;
mod round;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use halyard_http::{Quotas, Services};
use halyard_identity::rules_of;
use halyard_model::{Cursor, Error, Position, Result};
use halyard_peers::Pdu;
use halyard_protocol::{
    gaps::{ReadHoles, ReadIfMissing},
    rooms::{Moment, Source},
};
use quick_cache::sync::Cache;
pub use round::Round;
use ruma::{
    EventId, OwnedEventId, OwnedServerName, RoomId, api::federation::backfill::get_backfill,
    api::federation::event::get_event_by_timestamp::v1 as by_date,
};
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout};

use crate::{
    branch::Branch,
    fetch::Fetch,
    pages::MAX_BACKFILL_EVENTS,
    room::{admit, servers},
};

const PARENTS_A_REQUEST: usize = 20;
/// Of servers that give a page which is of no use.
const MAX_PAGES_TRIED: usize = 8;
/// Most servers of an old room may be gone.
const MAX_SERVERS_ASKED: usize = 100;
const MAX_ASKING_TIME: Duration = Duration::from_secs(30);
const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(2);
/// Until then a page with pruned events waits for the servers that were asked before its own. What we
/// store pruned may stay so. Clients commonly give up after 30 s.
const TAKE_PRUNED_AFTER: Duration = Duration::from_secs(20);
/// For an event that a client names, which need not exist.
const MAX_SERVERS_AN_EVENT: usize = 5;
const MAX_TIME_AN_EVENT: Duration = Duration::from_secs(25);
const CLOCK_SKEW_MS: u64 = 600_000;

/// The servers that have given no page since they were last asked for one, each with that time.
static SILENT: LazyLock<Cache<OwnedServerName, Instant>> = LazyLock::new(|| Cache::new(10_000));

struct Page<'a> {
    fetch: Fetch<'a>,
    events: Vec<Box<RawValue>>,
}

/// Stores a page from behind the newest holes before the commit at `gap`.
pub async fn backfill(services: &Services, room: &RoomId, gap: Position) -> Result<()> {
    let (after, before, limit) =
        (Cursor::start_of(gap), Cursor::end_of(gap), PARENTS_A_REQUEST as u32);
    let holes = services.read(ReadHoles {
        room: room.into(),
        after,
        before,
        backwards: true,
        limit,
        also_purged: true,
    });
    let events = Vec::from_iter(holes.await?.into_iter().map(|hole| hole.event));
    fetch_history(services, room, &events).await.map(drop)
}

/// Stores a page that begins with some of these missing `events`, and returns which. It fails if no
/// server gives any.
pub async fn fetch_history(
    services: &Services,
    room: &RoomId,
    events: &[OwnedEventId],
) -> Result<Vec<OwnedEventId>> {
    let mut servers = likeliest_servers(services, room).await?;
    servers.truncate(if events.is_empty() { 0 } else { MAX_SERVERS_ASKED });
    ask_in_turn(services, room, servers, events, None).await
}

/// Stores an event from before our join, with a page of what precedes it. Nothing that we hold
/// need lead to it. It must be old enough for that history, or news would be kept from sync.
pub async fn fetch_event(services: &Services, room: &RoomId, event: &EventId) -> Result<()> {
    let query = ReadIfMissing { room: room.into(), event: event.into() };
    let (end, events) = (services.read(query).await?.ok_or_else(nothing)?, [event.to_owned()]);
    let mut servers = likeliest_servers(services, room).await?;
    servers.truncate(MAX_SERVERS_AN_EVENT);
    // At the greatest depth only its date tells it from news.
    let skew_ms = if end.depth < Moment::GREATEST_DEPTH { CLOCK_SKEW_MS } else { 0 };
    let end = Moment { origin_server_ts: end.origin_server_ts + skew_ms, ..end };
    let asking = ask_in_turn(services, room, servers, &events, Some(end));
    timeout(MAX_TIME_AN_EVENT, asking).await.map_err(|_| nothing())?.map(drop)
}

/// The event that the room's likeliest servers have closest to a date. It is only their word.
pub async fn ask_for_date(
    services: &Services,
    request: by_date::Request,
) -> Result<Option<OwnedEventId>> {
    const PATIENCE: Duration = Duration::from_secs(3);
    let mut servers = likeliest_servers(services, &request.room_id).await?;
    servers.truncate(MAX_SERVERS_AN_EVENT);
    let asks = servers.iter().map(|it| timeout(PATIENCE, services.peers.send(it, request.clone())));
    let answers = futures::future::join_all(asks).await.into_iter().flatten().flatten();
    let distance =
        |it: &by_date::Response| u64::from(it.origin_server_ts.0).abs_diff(request.ts.0.into());
    Ok(answers.min_by_key(distance).map(|answer| answer.event_id))
}

/// The room's other servers. The one that made it is the likeliest to have all of it.
async fn likeliest_servers(services: &Services, room: &RoomId) -> Result<Vec<OwnedServerName>> {
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    servers
        .sort_by_cached_key(|server| (Some(&**server) != room.server_name(), SILENT.get(server)));
    Ok(servers)
}

/// With an `end`, only events that precede it are taken.
async fn ask_in_turn(
    services: &Services,
    room: &RoomId,
    servers: Vec<OwnedServerName>,
    events: &[OwnedEventId],
    end: Option<Moment>,
) -> Result<Vec<OwnedEventId>> {
    let (began, servers) = (Instant::now(), servers.into_iter().enumerate());
    let mut servers = servers.take_while(|_| began.elapsed() < MAX_ASKING_TIME);
    let (mut asking, mut tried, mut failure) = (FuturesUnordered::new(), 0, nothing());
    let (mut awaited, mut pages) = (BTreeSet::new(), BTreeMap::<usize, Page>::new());
    let mut last_resort = None;
    while tried < MAX_PAGES_TRIED {
        let is_due = |turn: &usize, page: &mut Page| {
            awaited.first().is_none_or(|first| first > turn)
                || began.elapsed() >= TAKE_PRUNED_AFTER
                || !has_pruned(&page.events)
        };
        let due = pages.extract_if(.., is_due).next();
        let filled = if let Some((_, page)) = due {
            tried += 1;
            let filled = fill(&page, events, end, false).await;
            if filled == Err(only_pruned()) {
                last_resort.get_or_insert(page);
            }
            filled
        } else if last_resort.is_some() && began.elapsed() >= TAKE_PRUNED_AFTER {
            break;
        } else {
            if pages.is_empty()
                && let Some((turn, server)) = servers.next()
            {
                awaited.insert(turn);
                let answer = ask(services, room, events, server);
                asking.push(answer.map(move |answer| (turn, answer)));
            }
            let Ok(next) = timeout(ASK_ANOTHER_AFTER, asking.next()).await else { continue };
            let Some((turn, answer)) = next else { break };
            awaited.remove(&turn);
            match answer {
                Ok(page) => {
                    pages.insert(turn, page);
                    continue;
                }
                Err(error) => Err(error),
            }
        };
        match filled {
            Ok(given) => return Ok(given),
            Err(error) if Quotas::is_lack_of_room(&error) => return Err(error),
            // A server's verdict says more than another's silence.
            Err(_) if matches!(failure, Error::Refused { status: 403, .. }) => {}
            Err(error) => failure = error,
        }
    }
    match last_resort {
        Some(page) => fill(&page, events, end, true).await,
        None => Err(failure),
    }
}

async fn ask<'a>(
    services: &'a Services,
    room: &RoomId,
    from: &[OwnedEventId],
    server: OwnedServerName,
) -> Result<Page<'a>> {
    let rules = rules_of(&admit(services, room, &server).await?)?;
    // Given back with the answer, since the page may wait long for another server.
    let _place = services.peers.place_to_fetch(&server, room).await;
    let fetch = Fetch { services, server, room: room.into(), rules, is_news: false };
    SILENT.insert(fetch.server.clone(), Instant::now());
    let events = request_page(&fetch, from.into()).await?;
    SILENT.remove(&fetch.server);
    Ok(Page { fetch, events })
}

/// A full page, however few the client wants, since each commit costs a fetch of state.
async fn request_page(fetch: &Fetch<'_>, from: Vec<OwnedEventId>) -> Result<Vec<Box<RawValue>>> {
    let request =
        get_backfill::v1::Request::new(fetch.room.clone(), from, MAX_BACKFILL_EVENTS.into());
    Ok(fetch.services.peers.send(&fetch.server, request).await?.pdus)
}

/// Commits what `asked` leads to in a page. Returns those of them that need no more asking.
async fn fill(
    Page { fetch, events }: &Page<'_>,
    asked: &[OwnedEventId],
    end: Option<Moment>,
    is_last_resort: bool,
) -> Result<Vec<OwnedEventId>> {
    let mut events = events.clone();
    events.retain(|event| end.is_none_or(|end| precedes(event, end)));
    let _place = fetch.services.peers.place_to_fetch(&fetch.server, &fetch.room).await;
    let mut branch = Branch::behind(asked.iter().map(|id| (id.clone(), id.clone())).collect());
    if fetch.extend(&mut branch, events.clone()).await?.is_none() && end.is_none() {
        find_way_into(fetch, &mut branch, events, asked.into(), is_last_resort).await?;
    }
    match end {
        None => ahead::commit(fetch, branch).await?,
        Some(_) => drop(fetch.commit(&mut branch, Source::Backfill).await?),
    }
    let lacking = fetch.unknown(asked.into(), true).await?;
    let given = Vec::from_iter(asked.iter().filter(|id| !lacking.contains(id)).cloned());
    if given.is_empty() { Err(nothing()) } else { Ok(given) }
}

/// No page holds the events that its server has rejected, and only those lead to what lies behind them.
/// Nor does one hold what a purge or a denial has emptied there, which another server may have whole.
async fn find_way_into(
    fetch: &Fetch<'_>,
    branch: &mut Branch,
    page: Vec<Box<RawValue>>,
    mut left_out: Vec<OwnedEventId>,
    takes_pruned: bool,
) -> Result<()> {
    let began = Instant::now();
    while branch.added < MAX_BACKFILL_EVENTS as usize && began.elapsed() < MAX_ASKING_TIME {
        let copies = fetch.fetch_each(left_out).await?;
        if !takes_pruned && has_pruned(&copies) {
            return Err(only_pruned());
        }
        if fetch.extend(branch, copies).await?.is_none()
            || fetch.extend(branch, page.clone()).await?.is_some()
        {
            break;
        }
        let parents = branch.events().flat_map(|it| &it.prev_events);
        let wanted = BTreeSet::from_iter(parents.filter(|id| branch.is_wanted(id)));
        left_out = wanted.into_iter().take(PARENTS_A_REQUEST).cloned().collect();
    }
    Ok(())
}

fn precedes(event: &RawValue, end: Moment) -> bool {
    serde_json::from_str::<Moment>(event.get()).is_ok_and(|written| written.precedes(end))
}

fn has_pruned(page: &[Box<RawValue>]) -> bool {
    page.iter().any(|event| Pdu::is_pruned(event))
}

fn only_pruned() -> Error {
    Error::not_found("That server has the history only without its content")
}

fn nothing() -> Error {
    Error::not_found("There is no earlier history")
}
