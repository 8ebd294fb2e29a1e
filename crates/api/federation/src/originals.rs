//! Keeps a third server from erasing an event by passing it on first, without its content.
//!
//! Such a copy has the event's id and signatures, and looks like one that was rightly redacted. Once
//! stored, it is what devices sync. So the server that wrote it is asked for its own.

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, TryFutureExt, future::ready, stream};
use halyard_http::Services;
use halyard_model::{Error, Result, SignedEvent};
use halyard_peers::{Limits, Pdu};
use halyard_protocol::{
    rooms::{ReceiveEvents, Source},
    unchecked::FindContentless,
};
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedServerName, RoomId, ServerName, api::federation::event::get_event,
    room_version_rules::RoomVersionRules,
};
use serde_json::value::RawValue;
use tokio::time::timeout;

use crate::{refusals::unless_refused, shut_out};

pub const ONE_EVENT: Limits = Limits { time: Duration::from_secs(5), response_bytes: 128 << 10 };
const AUTHORS_AT_ONCE: usize = 4;
const REQUESTS_AN_AUTHOR: usize = 4;

/// Replaces the new events that `source` gave without their content, where their authors have more.
pub async fn restore_originals(
    services: &Services,
    room: &RoomId,
    rules: &RoomVersionRules,
    source: &ServerName,
    events: &mut [Pdu],
) -> Result<()> {
    let relayed = events.iter().enumerate().filter(|(_, event)| {
        event.fails_hash
            && event.sender.server_name() != source
            && !services.is_local(&event.sender)
    });
    let places = relayed.map(|(place, event)| (event.signed.id.clone(), place)).into_group_map();
    if places.is_empty() {
        return Ok(());
    }
    let ids = places.keys().cloned().collect();
    let new = services.read(FindContentless { room: room.into(), events: ids }).await?;
    let wanted: HashMap<_, _> = new
        .into_iter()
        .into_group_map_by(|id| events[places[id][0]].sender.server_name().to_owned());
    let asking = stream::iter(wanted).map(|(author, ids)| ask_author(services, author, ids));
    let mut answers = asking.buffer_unordered(AUTHORS_AT_ONCE);
    while let Some(copies) = answers.next().await {
        let checked = services.peers.check_events(room, rules, copies).await;
        for original in checked.passed.into_iter().filter(|event| !event.fails_hash) {
            for place in places.get(&original.signed.id).into_iter().flatten() {
                events[*place] = original.clone();
            }
        }
    }
    Ok(())
}

/// A request that fails is made once more. An author that is out of reach is not waited for, since it
/// may be gone for good.
async fn ask_author(
    services: &Services,
    author: OwnedServerName,
    ids: Vec<OwnedEventId>,
) -> Vec<Box<RawValue>> {
    let ask = async |id: OwnedEventId| {
        let once = async || {
            let request = get_event::v1::Request::new(id.clone());
            unless_refused(services.peers.send_within(&author, request, ONE_EVENT).await)
        };
        let twice = timeout(ONE_EVENT.time, once().or_else(|_| once())).await;
        twice.map_err(Error::unavailable)?
    };
    let answers = stream::iter(ids).map(ask).buffer_unordered(REQUESTS_AN_AUTHOR);
    let answers = answers.take_while(|answer| ready(answer.is_ok()));
    answers.filter_map(|answer| ready(answer.ok().flatten().map(|it| it.pdu))).collect().await
}

/// The room takes the content of those that are whole, and that it holds without.
pub async fn offer_copies(
    services: &Services,
    room: &RoomId,
    outliers: Vec<SignedEvent>,
) -> Result<()> {
    if !outliers.is_empty() {
        let copies =
            ReceiveEvents { outliers, ..ReceiveEvents::new(room.into(), Source::Transaction) };
        services.cluster.write(shut_out::mark(services, copies).await?).await?;
    }
    Ok(())
}
