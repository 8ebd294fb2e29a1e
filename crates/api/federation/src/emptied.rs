//! The denied servers' messages that are stored without their content, as they were before format 7.
//!
//! A server that fetched such a copy from us would keep it for good. So we first get a whole one from
//! another server of the room.

use std::{sync::LazyLock, time::Duration};

use futures::{StreamExt, future::ready, stream};
use halyard_http::Services;
use halyard_model::{Result, SignedEvent};
use halyard_peers::Pdu;
use halyard_protocol::rooms::FindStripped;
use quick_cache::sync::Cache;
use ruma::{
    EventId, OwnedEventId, OwnedServerName, RoomId, ServerName, api::federation::event::get_event,
    room_version_rules::RoomVersionRules,
};
use tokio::time::Instant;

use crate::{
    originals::{ONE_EVENT, offer_copies},
    room::servers,
    shut_out::{author_of_message, rules},
};

const SERVERS_ASKED: usize = 4;
const EVENTS_AT_ONCE: usize = 16;
/// No further event is asked for after this, since a server waits.
const MAX_ASKING_TIME: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

type Times = LazyLock<Cache<OwnedEventId, Instant>>;

/// The events that are being asked for. We ask by id, so such a request must not make us ask again:
/// servers that have all emptied an event would ask each other in a circle.
static ASKING: Times = LazyLock::new(|| Cache::new(4096));
static NOT_FOUND: Times = LazyLock::new(|| Cache::new(4096));

fn is_recent(times: &Times, event: &EventId) -> bool {
    times.get(event).is_some_and(|then| then.elapsed() < ASK_AGAIN_AFTER)
}

#[derive(Default)]
pub struct Refilled {
    /// The room has more content than before.
    pub has_changed: bool,
    /// Another server has, or may have, content that the room still lacks.
    pub is_unfinished: bool,
}

/// Seeks the content of those emptied messages that are about to be served to `asker`.
pub async fn refill(
    services: &Services,
    room: &RoomId,
    asker: &ServerName,
    served: &[SignedEvent],
    is_by_id: bool,
) -> Result<Refilled> {
    let policy = services.peers.policy().await?;
    let is_emptied = |event: &&SignedEvent| {
        !policy.denied.is_empty()
            && author_of_message(event).is_some_and(|server| policy.denies(&server))
            && Pdu::is_pruned(&event.pdu.to_raw())
            && !(is_recent(&NOT_FOUND, &event.id) || is_by_id && is_recent(&ASKING, &event.id))
    };
    let events = Vec::from_iter(served.iter().filter(is_emptied).map(|event| event.id.clone()));
    if events.is_empty() {
        return Ok(Refilled::default());
    }
    let events = services.read(FindStripped { room: room.into(), events }).await?;
    let (mut others, rules) = (servers(services, room).await?, rules(services, room).await?);
    others.retain(|it| it != asker && *it != services.server_name && policy.admit(it).is_ok());
    others.truncate(SERVERS_ASKED);

    let (began, due) = (Instant::now(), events.len());
    let asking = stream::iter(events).take_while(|_| ready(began.elapsed() < MAX_ASKING_TIME));
    let asking = asking.map(|event| whole_copy(services, room, &rules, &others, event));
    let answers: Vec<_> = asking.buffer_unordered(EVENTS_AT_ONCE).collect().await;
    let is_cut_short = answers.len() < due;
    let copies = Vec::from_iter(answers.into_iter().flatten());
    let has_copies = !copies.is_empty();
    offer_copies(services, room, copies).await?;
    Ok(Refilled { has_changed: has_copies, is_unfinished: is_cut_short })
}

/// The first that any of `servers` gives.
async fn whole_copy(
    services: &Services,
    room: &RoomId,
    rules: &RoomVersionRules,
    servers: &[OwnedServerName],
    event: OwnedEventId,
) -> Option<SignedEvent> {
    ASKING.insert(event.clone(), Instant::now());
    let ask = async |server: OwnedServerName| {
        let request = get_event::v1::Request::new(event.clone());
        let copy = services.peers.send_within(&server, request, ONE_EVENT).await.ok()?.pdu;
        let copy = services.peers.check_event(room, rules, copy).await.ok()?;
        (copy.signed.id == event && !copy.fails_hash).then_some(copy.signed)
    };
    let answers = stream::FuturesUnordered::from_iter(servers.iter().cloned().map(ask));
    let copy = answers.filter_map(ready).next().await;
    if copy.is_none() {
        NOT_FOUND.insert(event.clone(), Instant::now());
    }
    ASKING.remove(&event);
    copy
}
