//! Fills the holes that a room should not leave to a client's paging.
//!
//! An attempt that uses up its budget ends the errand, and clients fetch the rest. What no server
//! gives is asked for again after ever longer pauses, and in the end weekly, while we are in the room.

use std::time::Duration;

use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::Result;
use halyard_protocol::gaps::{EVENTS_AN_ERRAND, ReadDueHoles};
use ruma::{OwnedEventId, OwnedServerName, RoomId};
use tokio::time::Instant;

use super::{Round, likeliest_servers};
use crate::{
    fetch::Fetch,
    originals::offer_copies,
    pages::MAX_BACKFILL_EVENTS,
    room::{admit, is_resident},
};

const MAX_PAGES: usize = EVENTS_AN_ERRAND as usize / MAX_BACKFILL_EVENTS as usize;
/// Enough to ask once for each hole that is due.
const MAX_FAILURES: usize = 50;
const MAX_TIME_WITHOUT_A_PAGE: Duration = Duration::from_secs(60);
const MAX_SERVERS_A_REDACTION: usize = 3;
const MAX_REDACTIONS: usize = 500;

/// How long to wait before asking again, `age` after the errand last grew.
pub fn pause(age: Duration) -> Duration {
    age.max(Duration::from_secs(1))
}

/// An item is a redaction that came without its target, or `None` for the holes. Returns those that are left.
pub async fn fill_holes(
    services: &Services,
    room: &RoomId,
    items: Vec<Option<OwnedEventId>>,
) -> Result<Vec<Option<OwnedEventId>>> {
    if !is_resident(services, room).await? {
        return Ok(Vec::new());
    }
    let mut redactions = Vec::from_iter(items.into_iter().flatten());
    for server in likeliest_servers(services, room).await?.into_iter().take(MAX_SERVERS_A_REDACTION)
    {
        if let Err(error) = fetch_whole(services, room, server, &mut redactions).await {
            tracing::debug!(%error, "a server gave no whole redactions");
        }
    }
    let holes = is_stuck(services, room).await?.then_some(None);
    Ok(redactions.into_iter().map(Some).chain(holes).collect())
}

/// Fetches pages, and says whether that ended at holes which no server fills.
async fn is_stuck(services: &Services, room: &RoomId) -> Result<bool> {
    let (mut round, mut last_page) = (Round::new(room), Instant::now());
    while round.pages < MAX_PAGES {
        let mut due = services.read(ReadDueHoles { room: room.into() }).await?;
        let (has_holes, pages) = (!due.is_empty(), round.pages);
        due.retain(|hole| !round.has_tried(hole));
        if due.is_empty()
            || round.failures == MAX_FAILURES
            || last_page.elapsed() > MAX_TIME_WITHOUT_A_PAGE
        {
            return Ok(has_holes);
        }
        round.fetch(services, due).await?;
        if round.pages > pages {
            last_page = Instant::now();
        }
    }
    Ok(false)
}

/// Gives the room whole copies of `events`, and leaves in there those that `server` has none of.
async fn fetch_whole(
    services: &Services,
    room: &RoomId,
    server: OwnedServerName,
    events: &mut Vec<OwnedEventId>,
) -> Result<()> {
    if events.is_empty() {
        return Ok(());
    }
    let rules = rules_of(&admit(services, room, &server).await?)?;
    let _place = services.peers.place_to_fetch(&server, room).await;
    let fetch = Fetch { services, server, room: room.into(), rules, is_news: false };
    let copies = fetch.fetch_each(events.iter().take(MAX_REDACTIONS).cloned().collect()).await?;
    let copies = services.peers.check_events(room, &fetch.rules, copies).await.passed;
    let whole = Vec::from_iter(copies.into_iter().filter(|it| !it.fails_hash).map(|it| it.signed));
    let whole = Vec::from_iter(whole.into_iter().filter(|copy| events.contains(&copy.id)));
    offer_copies(services, room, whole.clone()).await?;
    events.retain(|id| whole.iter().all(|copy| copy.id != *id));
    Ok(())
}
