//! Fetches the history in a gap of a room's timeline, one page when a client asks for it.

pub mod visibility;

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
use halyard_protocol::rooms::{
    FindUnknown, Moment, PassKeyless, ReadEarlierGaps, ReadGap, ReadKeyless, Source,
};
use quick_cache::sync::Cache;
use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, OwnedServerName, RoomId, api::federation::backfill::get_backfill};
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout};

use crate::{
    branch::Branch,
    fetch::{Fetch, unless_refused},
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

/// What a gap lacks.
struct Lacking {
    parents: Open,
    /// What was passed over for want of a key.
    keyless: Open,
}

impl Lacking {
    async fn read(services: &Services, room: &RoomId, position: Position) -> Result<Self> {
        let parents = services.read(ReadGap { room: room.into(), position }).await?;
        let keyless = services.read(ReadKeyless { room: room.into(), position }).await?;
        Ok(Self { parents, keyless })
    }

    fn ids(&self) -> [HashSet<&OwnedEventId>; 2] {
        [&self.parents, &self.keyless].map(|open| open.keys().collect())
    }
}

/// One try at a gap, from some of what it lacks.
struct Attempt<'a> {
    gap: Position,
    lacking: &'a Lacking,
    open: &'a Open,
    /// These were passed over before.
    is_retry: bool,
}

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
    let lacking = &Lacking::read(services, room, gap).await?;
    // The server that made the room is the likeliest to have all of it.
    servers
        .sort_by_cached_key(|server| (Some(&**server) != room.server_name(), SILENT.get(server)));
    // A page begins with the newest that it is asked from, which may be a dead server's. So what was
    // passed over comes last, and at the very last one run by itself.
    let Lacking { parents, keyless } = lacking;
    let one = keyless.clone().into_iter().choose(&mut rand::rng()).filter(|_| keyless.len() > 1);
    let mut failure = None;
    for (open, is_retry) in [(parents, false), (keyless, true), (&Open::from_iter(one), true)] {
        if !open.is_empty() {
            let attempt = Attempt { gap, lacking, open, is_retry };
            match ask_in_turn(services, room, &attempt, &mut servers).await {
                Ok(()) => return Ok(()),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
    }
    Err(failure.unwrap_or_else(nothing))
}

/// Leaves in `willing` the servers that answered, so that the client waits for no other twice.
async fn ask_in_turn(
    services: &Services,
    room: &RoomId,
    attempt: &Attempt<'_>,
    willing: &mut Vec<OwnedServerName>,
) -> Result<()> {
    let began = Instant::now();
    let candidates = std::mem::take(willing);
    let servers = candidates.iter().take(MAX_SERVERS_ASKED).cloned().enumerate();
    let mut servers = servers.take_while(|_| began.elapsed() < MAX_ASKING_TIME);
    let (mut asking, mut tried, mut failure) = (FuturesUnordered::new(), 0, nothing());
    let (mut awaited, mut pages) = (BTreeSet::new(), BTreeMap::<usize, Page>::new());
    let mut answered = BTreeSet::new();
    while tried < MAX_PAGES_TRIED {
        let is_due = |turn: &usize, page: &mut Page| {
            awaited.first().is_none_or(|first| first > turn)
                || began.elapsed() >= TAKE_PRUNED_AFTER
                || !has_pruned(&page.events)
        };
        let due = pages.extract_if(.., is_due).next();
        let filled = if let Some((_, page)) = due {
            tried += 1;
            fill(page, attempt).await
        } else {
            if pages.is_empty()
                && let Some((turn, server)) = servers.next()
            {
                awaited.insert(turn);
                let answer = ask(services, room, attempt.open, server);
                asking.push(answer.map(move |answer| (turn, answer)));
            }
            let Ok(next) = timeout(ASK_ANOTHER_AFTER, asking.next()).await else { continue };
            let Some((turn, answer)) = next else { break };
            awaited.remove(&turn);
            if answer.as_ref().err().is_none_or(Error::is_refusal) {
                answered.insert(turn);
            }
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
    willing.extend(answered.into_iter().map(|turn| candidates[turn].clone()));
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
async fn fill(Page { fetch, events }: Page<'_>, attempt: &Attempt<'_>) -> Result<()> {
    let &Attempt { gap, lacking, open, is_retry } = attempt;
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
    commit(&fetch, open, branch, is_retry).await?;
    let left = Lacking::read(fetch.services, &fetch.room, gap).await?;
    if left.ids() == lacking.ids() { Err(nothing()) } else { Ok(()) }
}

/// A page `may_be_pruned` once the servers ahead of this one have had their turn.
async fn fill_earlier(fetch: &Fetch<'_>, open: &Open, may_be_pruned: bool) -> Result<()> {
    let page = page_behind(fetch, open).await?;
    if !may_be_pruned && has_pruned(&page) {
        return Err(nothing());
    }
    commit(fetch, open, gather(fetch, open, page).await?, false).await
}

async fn gather(fetch: &Fetch<'_>, open: &Open, page: Vec<Box<RawValue>>) -> Result<Branch> {
    let mut branch = Branch::behind(open.clone());
    fetch.extend(&mut branch, page).await?;
    Ok(branch)
}

async fn commit(fetch: &Fetch<'_>, open: &Open, mut branch: Branch, is_retry: bool) -> Result<()> {
    let child = open.values().next().ok_or_else(nothing)?;
    fetch.commit(&mut branch, Source::Backfill(child.clone())).await?;
    if branch.is_empty() && branch.all().any(is_redaction) {
        // The whole page was held back, but for its redactions.
        let command = branch.command(&fetch.room, Source::Backfill(child.clone()));
        unless_refused(fetch.services.cluster.write(command).await)?;
    }
    pass_keyless(fetch, open, child, branch, is_retry).await
}

/// An id is a hash, so even an event that cannot be checked proves its parents. The next page begins
/// at those. If the gap has gone on from there before, any of them that can be checked by now was passed
/// over with that run, and starts one of its own.
async fn pass_keyless(
    fetch: &Fetch<'_>,
    open: &Open,
    listed: &OwnedEventId,
    mut branch: Branch,
    is_retry: bool,
) -> Result<()> {
    let cited = branch.events().flat_map(|event| &event.prev_events).chain(open.keys());
    let keyless = Vec::from_iter(cited.filter(|id| branch.unchecked.contains_key(*id)).cloned());
    if keyless.is_empty() {
        return Ok(());
    }
    let (room, events) = (fetch.room.clone(), branch.unchecked.keys().cloned().collect());
    let lacking = fetch.services.read(FindUnknown { room, events, as_parents: true }).await?;
    let lacking = HashSet::<_>::from_iter(lacking);
    // Without the branch's outliers, since a parent that came only as state is still missing.
    let mut waiting = Branch::default();
    waiting.unchecked.extend(branch.unchecked.drain().filter(|(id, _)| lacking.contains(id)));
    let mut behind = Vec::from_iter(waiting.waiting_from(keyless.iter().cloned()).ends.into_keys());
    behind.retain(|id| !is_retry || branch.is_unreached(id));
    let (room, listed) = (fetch.room.clone(), listed.clone());
    fetch.services.cluster.write(PassKeyless { room, listed, keyless, behind, is_retry }).await
}

pub fn is_redaction(event: &Pdu) -> bool {
    event.kind == "m.room.redaction"
}

fn has_pruned(page: &[Box<RawValue>]) -> bool {
    page.iter().any(|event| Pdu::is_pruned(event))
}

fn nothing() -> Error {
    Error::not_found("There is no earlier history")
}
