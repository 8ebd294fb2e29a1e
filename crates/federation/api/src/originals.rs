//! Keeps a third server from erasing an event by passing it on first, without its content.
//!
//! Such a copy has the event's id and signatures, and looks like one that was rightly redacted. Once
//! stored, it would stand for the event for good. So the server that wrote it is asked for its own.
//!
//! An honest server strips what history visibility hides from us too. If that is state, we may
//! still have it, and must: it can become current. So it is asked for again as state.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, future::ready, stream};
use halyard_http::Services;
use halyard_model::{Result, StateKey};
use halyard_peers::{Limits, Pdu};
use halyard_protocol::rooms::FindUnknown;
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedServerName, RoomId, ServerName, api::federation::event::get_event,
    room_version_rules::RoomVersionRules,
};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use crate::{
    branch::Branch,
    fetch::{Fetch, unless_refused},
    room::current_state,
};

pub const ONE_EVENT: Limits = Limits { time: Duration::from_secs(5), response_bytes: 128 << 10 };
const AUTHORS_AT_ONCE: usize = 4;
const REQUESTS_AN_AUTHOR: usize = 4;
const STATES_A_BRANCH: usize = 4;
const HISTORY_VISIBILITY: &str = "m.room.history_visibility";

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
    let new =
        services.read(FindUnknown { room: room.into(), events: ids, as_parents: false }).await?;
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

/// An author that is out of reach is not waited for, since it may be gone for good.
async fn ask_author(
    services: &Services,
    author: OwnedServerName,
    ids: Vec<OwnedEventId>,
) -> Vec<Box<RawValue>> {
    let ask = async |id| {
        let request = get_event::v1::Request::new(id);
        unless_refused(services.peers.send_within(&author, request, ONE_EVENT).await)
    };
    let answers = stream::iter(ids).map(ask).buffer_unordered(REQUESTS_AN_AUTHOR);
    let answers = answers.take_while(|answer| ready(answer.is_ok()));
    answers.filter_map(|answer| ready(answer.ok().flatten().map(|it| it.pdu))).collect().await
}

/// Replaces a branch's stripped state events by their copies in the state at its newest events.
/// One of those is in no state yet. If nothing is left of it, it is put off until an event cites it.
pub async fn restore_state(fetch: &Fetch<'_>, branch: &mut Branch) -> Result<()> {
    #[derive(Deserialize, PartialEq, Eq, Hash)]
    struct Key {
        #[serde(rename = "type")]
        kind: String,
        state_key: Option<String>,
    }

    if branch.stripped_state().next().is_none() || !may_hide_history(fetch, branch).await? {
        return Ok(());
    }
    for head in branch.heads().into_iter().take(STATES_A_BRANCH) {
        let key =
            |event: &Pdu| Key { kind: event.kind.clone(), state_key: event.state_key.clone() };
        let wanted: HashSet<_> = branch.stripped_state().map(key).collect();
        if wanted.is_empty() {
            break;
        }
        let mut state = unless_refused(fetch.whole_state(&head).await)?.unwrap_or_default();
        state
            .retain(|event| serde_json::from_str(event.get()).is_ok_and(|it| wanted.contains(&it)));
        let checked = fetch.services.peers.check_events(&fetch.room, &fetch.rules, state).await;
        checked.passed.into_iter().for_each(|whole| branch.restore(whole));
    }
    let is_empty = |event: &Pdu| {
        event.signed.pdu.parse::<Value>().is_ok_and(|event| event["content"] == json!({}))
    };
    let emptied = branch.stripped_state().filter(|event| is_empty(event));
    let emptied: HashSet<_> = emptied.map(|event| event.signed.id.clone()).collect();
    branch.heads().iter().filter(|id| emptied.contains(*id)).for_each(|id| branch.set_aside(id));
    Ok(())
}

/// Otherwise what is stripped was redacted, and a huge state would be fetched in vain.
async fn may_hide_history(fetch: &Fetch<'_>, branch: &Branch) -> Result<bool> {
    let key = StateKey::new(HISTORY_VISIBILITY, "");
    let setting = current_state(fetch.services, &fetch.room, Some(vec![key])).await?.pop();
    let content: Value = setting.and_then(|it| it.content.parse().ok()).unwrap_or_default();
    Ok(matches!(content["history_visibility"].as_str(), Some("joined" | "invited"))
        || branch.all().any(|event| event.kind == HISTORY_VISIBILITY))
}
