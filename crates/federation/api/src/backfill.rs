//! Fetches the history in a gap of a room's timeline, one page when a client asks for it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::LazyLock,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Error, Position, Result};
use halyard_peers::Pdu;
use halyard_protocol::rooms::{FindUnknown, Moment, PassKeyless, ReadEarlierGaps, ReadGap, Source};
use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedServerName, RoomId, api::federation::backfill::get_backfill};
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout};

use crate::{
    branch::Branch,
    fetch::Fetch,
    history::MAX_BACKFILL_EVENTS,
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
const MAX_EARLIER_TIME: Duration = Duration::from_secs(5);

/// The servers that have given no page since they were last asked for one, each with that time.
static SILENT: LazyLock<Cache<OwnedServerName, Instant>> = LazyLock::new(|| Cache::new(10_000));

/// Missing parents, each with an event of the commit that they go before.
type Open = HashMap<OwnedEventId, OwnedEventId>;

struct Page<'a> {
    fetch: Fetch<'a>,
    events: Vec<Box<RawValue>>,
}

/// Stores events from just before the commit at `gap`, or fails if no server gives any.
pub async fn backfill(services: &Services, room: &RoomId, gap: Position) -> Result<()> {
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    if servers.is_empty() {
        return Err(nothing());
    }
    let open = services.read(ReadGap { room: room.into(), position: gap }).await?;
    if open.is_empty() {
        return Err(nothing());
    }
    // The server that made the room is the likeliest to have all of it.
    servers
        .sort_by_cached_key(|server| (Some(&**server) != room.server_name(), SILENT.get(server)));
    let began = Instant::now();
    let servers = servers.into_iter().take(MAX_SERVERS_ASKED).enumerate();
    let mut servers = servers.take_while(|_| began.elapsed() < MAX_ASKING_TIME);
    let (mut asking, mut tried, mut failure) = (FuturesUnordered::new(), 0, nothing());
    let (mut awaited, mut pages) = (BTreeSet::new(), BTreeMap::<usize, Page>::new());
    while tried < MAX_PAGES_TRIED {
        let is_due = |turn: &usize, page: &mut Page| {
            awaited.first().is_none_or(|first| first > turn)
                || began.elapsed() >= TAKE_PRUNED_AFTER
                || !has_pruned(&page.events)
        };
        let due = pages.extract_if(.., is_due).next();
        let filled = if let Some((_, page)) = due {
            tried += 1;
            fill(page, gap, &open).await
        } else {
            if pages.is_empty()
                && let Some((turn, server)) = servers.next()
            {
                awaited.insert(turn);
                asking.push(ask(services, room, &open, server).map(move |answer| (turn, answer)));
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
            Ok(()) => return Ok(()),
            // A server's verdict says more than another's silence.
            Err(_) if matches!(failure, Error::Refused { status: 403, .. }) => {}
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn ask<'a>(
    services: &'a Services,
    room: &RoomId,
    open: &Open,
    server: OwnedServerName,
) -> Result<Page<'a>> {
    let rules = rules_of(&admit(services, room, &server).await?)?;
    // Given back with the answer, since the page may wait long for another server.
    let _permit = services.peers.fetch_permit(&server).await;
    let fetch = Fetch { services, server, room: room.into(), rules, is_news: false };
    SILENT.insert(fetch.server.clone(), Instant::now());
    let events = page_behind(&fetch, open).await?;
    SILENT.remove(&fetch.server);
    Ok(Page { fetch, events })
}

async fn page_behind(fetch: &Fetch<'_>, open: &Open) -> Result<Vec<Box<RawValue>>> {
    let from = open.keys().take(PARENTS_A_REQUEST).cloned().collect();
    // A full page, however few the client wants, since each page costs a fetch of state.
    let request =
        get_backfill::v1::Request::new(fetch.room.clone(), from, MAX_BACKFILL_EVENTS.into());
    Ok(fetch.services.peers.send(&fetch.server, request).await?.pdus)
}

/// A side branch can lead round what we hold into an earlier gap, whose history would then be listed in
/// this one. So the earlier gaps that the page reaches under get a page first, and its walk ends at that.
async fn fill(Page { fetch, events }: Page<'_>, gap: Position, open: &Open) -> Result<()> {
    let _permit = fetch.services.peers.fetch_permit(&fetch.server).await;
    let mut branch = gather(&fetch, open, events.clone()).await?;
    let moments = branch.events().filter_map(|event| event.signed.pdu.parse::<Moment>().ok());
    let depth = moments.map(|it| it.depth).min().unwrap_or(u64::MAX);
    let query = ReadEarlierGaps { room: fetch.room.clone(), position: gap, depth };
    let earlier = fetch.services.read(query).await?;
    if !earlier.is_empty() {
        let may_be_pruned = has_pruned(&events);
        let filling = async {
            for open in &earlier {
                if let Err(error) = fill_earlier(&fetch, open, may_be_pruned).await {
                    tracing::debug!(%error, "an earlier gap got no page");
                }
            }
        };
        // Only the order is at stake.
        let _ = timeout(MAX_EARLIER_TIME, filling).await;
        branch = gather(&fetch, open, events).await?;
    }
    commit(&fetch, open, branch).await?;
    let left = fetch.services.read(ReadGap { room: fetch.room.clone(), position: gap }).await?;
    let is_stuck = left.len() == open.len() && left.keys().all(|id| open.contains_key(id));
    if is_stuck { Err(nothing()) } else { Ok(()) }
}

/// A page `may_be_pruned` once the servers ahead of this one have had their turn.
async fn fill_earlier(fetch: &Fetch<'_>, open: &Open, may_be_pruned: bool) -> Result<()> {
    let page = page_behind(fetch, open).await?;
    if !may_be_pruned && has_pruned(&page) {
        return Err(nothing());
    }
    commit(fetch, open, gather(fetch, open, page).await?).await
}

async fn gather(fetch: &Fetch<'_>, open: &Open, page: Vec<Box<RawValue>>) -> Result<Branch> {
    let mut branch = Branch::behind(open.clone());
    fetch.extend(&mut branch, page).await?;
    Ok(branch)
}

async fn commit(fetch: &Fetch<'_>, open: &Open, mut branch: Branch) -> Result<()> {
    let child = open.values().next().ok_or_else(nothing)?;
    fetch.commit(&mut branch, Source::Backfill(child.clone())).await?;
    pass_keyless(fetch, open, child, branch).await
}

/// An id is a hash, so even an event that cannot be checked proves its parents. The next page begins
/// at those.
async fn pass_keyless(
    fetch: &Fetch<'_>,
    open: &Open,
    listed: &OwnedEventId,
    mut branch: Branch,
) -> Result<()> {
    let cited = branch.events().flat_map(|event| &event.prev_events).chain(open.keys());
    let keyless = Vec::from_iter(cited.filter(|id| branch.unchecked.contains_key(*id)).cloned());
    if keyless.is_empty() {
        return Ok(());
    }
    let (room, events) = (fetch.room.clone(), branch.unchecked.keys().cloned().collect());
    let lacking = fetch.services.read(FindUnknown { room, events, as_parents: true }).await?;
    let lacking = HashSet::<_>::from_iter(lacking);
    branch.unchecked.retain(|id, _| lacking.contains(id));
    let behind = branch.waiting_from(keyless.iter().cloned()).ends.into_keys().collect();
    let (room, listed) = (fetch.room.clone(), listed.clone());
    fetch.services.cluster.write(PassKeyless { room, listed, keyless, behind }).await
}

fn has_pruned(page: &[Box<RawValue>]) -> bool {
    page.iter().any(|event| Pdu::is_pruned(event))
}

fn nothing() -> Error {
    Error::not_found("There is no earlier history")
}
