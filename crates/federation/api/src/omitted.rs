//! Keeps the state that a join must do without for want of a key, and hands it to the room once it
//! can be checked. A join cannot wait for that, since old rooms hold events of servers that are gone.

use halyard_http::Services;
use halyard_identity::{nests_too_deeply, rules_of};
use halyard_model::{Json, MEMBER, Result, SignedEvent};
use halyard_peers::{Checked, Pdu};
use halyard_protocol::{
    errands::JoinRoom,
    rooms::{ReadRoomVersion, Received, Source},
};
use ruma::{RoomId, RoomVersionId};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use crate::{branch::Branch, room::is_resident};

/// Fails if the join had better be tried again. Its events are empty if nothing authorises it.
pub fn join_command(
    room: &RoomId,
    version: RoomVersionId,
    join: Pdu,
    mut state: Checked,
    mut chain: Checked,
) -> Result<JoinRoom> {
    if let Some(error) = state.failure.take().or(chain.failure.take()) {
        return Err(error.in_doubt());
    }
    let (user, postponed) =
        (join.sender.clone(), state.postponed.take().or(chain.postponed.take()));
    let is_whole = state.unchecked.is_empty() && chain.unchecked.is_empty();
    let all = |checked: &Checked| match is_whole {
        true => Vec::new(),
        false => sound(checked),
    };
    let (mut omitted_state, mut omitted_chain) = (all(&state), all(&chain));
    let branch = Branch::of_join(join, state.passed, chain.passed);
    omitted_state.retain(|event| !branch.holds(&event.id));
    omitted_chain.retain(|event| !branch.holds(&event.id));
    let guards = Vec::from_iter(omitted_state.iter().filter_map(|it| Some((guard(it)?, it))));
    // A ban is often by or of a server that is gone, which is not worth the wait.
    let is_unfit = branch.is_empty() || guards.iter().any(|(guard, _)| *guard == Guard::Setting);
    if let Some(error) = postponed.filter(|_| is_unfit) {
        return Err(error);
    }
    Ok(JoinRoom {
        user,
        receive: branch.command(room, Source::RemoteJoin(version)),
        omitted: omitted_state.iter().chain(&omitted_chain).map(|it| it.pdu.clone()).collect(),
        omitted_state: omitted_state.iter().map(|event| event.id.clone()).collect(),
        guards: guards.into_iter().map(|(_, event)| event.clone()).collect(),
    })
}

/// The events that passed, or yet may.
fn sound(checked: &Checked) -> Vec<SignedEvent> {
    checked.passed.iter().map(|event| &event.signed).chain(&checked.unchecked).cloned().collect()
}

/// State without which what is said stays open to more readers than the room allows.
#[derive(PartialEq)]
enum Guard {
    Setting,
    Ban,
}

fn guard(event: &SignedEvent) -> Option<Guard> {
    #[derive(Deserialize)]
    struct Typed<'a> {
        #[serde(rename = "type")]
        kind: String,
        #[serde(borrow)]
        content: &'a RawValue,
    }

    let Typed { kind, content } = event.pdu.parse().ok()?;
    let content = Some(content.get()).filter(|it| !nests_too_deeply(it.as_bytes()))?;
    let field = |name: &str| serde_json::from_str::<Value>(content).ok()?.get(name).cloned();
    match &*kind {
        "m.room.encryption" => Some(Guard::Setting),
        "m.room.history_visibility" => {
            (field("history_visibility")? != "world_readable").then_some(Guard::Setting)
        }
        MEMBER => (field("membership")? == "ban").then_some(Guard::Ban),
        _ => None,
    }
}

/// Returns the events that still wait for a key.
pub async fn complete_state(
    services: &Services,
    room: &RoomId,
    events: Vec<Json>,
) -> Result<Vec<Json>> {
    let version = services.read(ReadRoomVersion { room: room.into() }).await?;
    let (Some(version), true) = (version, is_resident(services, room).await?) else {
        return Ok(Vec::new());
    };
    let events = events.iter().map(Json::to_raw).collect();
    let checked = services.peers.check_events(room, &rules_of(&version)?, events).await;
    let (mut left, mut branch) = (sound(&checked), Branch::default());
    branch.add_outliers(checked.passed);
    branch.lose(checked.unchecked.iter().map(|event| event.id.clone()).collect());
    loop {
        let command = branch.command(room, Source::Transaction);
        if command.outliers.is_empty() {
            break;
        }
        let Received::Missing { outliers, .. } = services.cluster.write(command).await? else {
            break;
        };
        // Each round loses the events that cite these, so the rounds end.
        branch.lose(outliers);
    }
    left.retain(|event| !checked.unchecked.is_empty() && !branch.holds(&event.id));
    Ok(left.into_iter().map(|event| event.pdu).collect())
}

#[cfg(test)]
mod tests {
    use halyard_model::Error;
    use ruma::{owned_event_id, owned_user_id, room_id};

    use super::*;

    #[test]
    fn a_join_does_without_no_key_that_only_our_own_store_failed_to_give() {
        let signed = SignedEvent { id: owned_event_id!("$join"), pdu: Json::empty_object() };
        let join = Pdu {
            signed,
            sender: owned_user_id!("@ann:us.test"),
            kind: MEMBER.into(),
            state_key: Some("@ann:us.test".into()),
            prev_events: Vec::new(),
            auth_events: Vec::new(),
            fails_hash: false,
        };
        let is_taken = |state| {
            let room = room_id!("!room:host.test");
            join_command(room, RoomVersionId::V11, join.clone(), state, Checked::default()).is_ok()
        };
        let down = Some(Error::unavailable("down"));
        assert!(is_taken(Checked { postponed: down.clone(), ..Checked::default() }));
        assert!(!is_taken(Checked { failure: down, ..Checked::default() }));
    }
}
