//! The few state events that show an invited or knocking user which room it is.

use futures::future::try_join_all;
use halyard_answer::OUTLINE;
use halyard_http::Services;
use halyard_model::{Json, Result, StateKey};
use halyard_peers::Pdu;
use halyard_protocol::rooms::Walk;
use ruma::{
    RoomId, UserId, api::federation::membership::RawStrippedState,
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

/// The entries that are signed state events of this room. Nothing vouches for the others.
pub async fn check(
    services: &Services,
    room: &RoomId,
    rules: &RoomVersionRules,
    entries: Vec<RawStrippedState>,
) -> Vec<Pdu> {
    let signed = entries.into_iter().take(MAX_EVENTS).filter_map(|entry| match entry {
        RawStrippedState::Pdu(event) => Some(event),
        _ => None,
    });
    let mut passed = services.peers.check_events(room, rules, signed.collect()).await.passed;
    passed.retain(|event| event.state_key.is_some());
    passed
}

/// In the form that clients get.
pub fn strip(events: &[Pdu]) -> Json {
    #[derive(Serialize, Deserialize)]
    struct Stripped<'a> {
        #[serde(borrow)]
        content: &'a RawValue,
        sender: String,
        state_key: String,
        r#type: String,
    }

    let stripped = events.iter().filter_map(|event| event.signed.pdu.parse::<Stripped>().ok());
    Json::of(&stripped.collect::<Vec<_>>())
}
