//! The few state events that show an invited or knocking user which room it is.

use futures::future::try_join_all;
use halyard_answer::OUTLINE;
use halyard_http::Services;
use halyard_identity::{MAX_EVENT_BYTES, nests_too_deeply};
use halyard_model::{Json, Result, StateKey};
use halyard_protocol::rooms::Walk;
use ruma::{
    OwnedServerName, OwnedUserId, RoomId, UserId, api::federation::membership::RawStrippedState,
    room_version_rules::RoomVersionRules,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::room::{current_state, own_graph, raw};

const MAX_EVENTS: usize = 20;

/// What we show another server, in signed form.
pub async fn of_room(
    services: &Services,
    room: &RoomId,
    inviter: Option<&UserId>,
) -> Result<Vec<RawStrippedState>> {
    let keys =
        OUTLINE.iter().map(|kind| StateKey::new(*kind, "")).chain(inviter.map(StateKey::member));
    let state = current_state(services, room, Some(keys.collect())).await?;
    let reads = state.iter().map(|event| own_graph(services, room, Walk::Event(event.id.clone())));
    let found = try_join_all(reads).await?;
    Ok(found.into_iter().flat_map(|found| raw(found.events)).map(RawStrippedState::Pdu).collect())
}

/// A state event in the form that clients get.
#[derive(Serialize, Deserialize)]
struct Stripped {
    content: Box<RawValue>,
    sender: OwnedUserId,
    state_key: String,
    r#type: String,
}

/// The servers that wrote what [`check`] let through.
pub fn authors(shown: &Json) -> Vec<OwnedServerName> {
    let events: Vec<Stripped> = shown.parse().unwrap_or_default();
    events.iter().map(|event| event.sender.server_name().to_owned()).collect()
}

/// The entries that clients can use. A whole event must be a signed one of this room. Servers from
/// before spec v1.16 send them stripped, which leaves only their form to check.
pub async fn check(
    services: &Services,
    room: &RoomId,
    rules: &RoomVersionRules,
    entries: Vec<RawStrippedState>,
) -> Json {
    let (mut signed, mut shown) = (Vec::new(), Vec::new());
    for entry in entries.into_iter().take(MAX_EVENTS) {
        match entry {
            RawStrippedState::Pdu(event) => signed.push(event),
            stripped => shown.push(Json::of(&stripped)),
        }
    }
    let passed = services.peers.check_events(room, rules, signed).await.passed;
    shown.extend(passed.into_iter().map(|event| event.signed.pdu));
    let events = shown.iter().filter(|event| event.as_str().len() <= MAX_EVENT_BYTES);
    let is_usable = |event: &Stripped| {
        event.content.get().starts_with('{') && !nests_too_deeply(event.content.get().as_bytes())
    };
    Json::of(&Vec::from_iter(events.filter_map(|event| event.parse().ok()).filter(is_usable)))
}
