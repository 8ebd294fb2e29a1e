//! Which events fail by the rules of `docs/rooms.md`, worked out on whole states with ruma's checks.

use halyard_graph::testing::{History, MemoryRoom, WholeState};
use halyard_model::StateKey;
use halyard_protocol::rooms::ReceiveEvents;
use ruma::OwnedEventId;
use serde_json::Value;

fn pdu(history: &History, event: &OwnedEventId) -> Value {
    history.signed(event).pdu.parse().unwrap()
}

fn key(history: &History, event: &OwnedEventId) -> Option<StateKey> {
    let pdu = pdu(history, event);
    Some(StateKey::new(pdu["type"].as_str()?, pdu["state_key"].as_str()?))
}

/// Whether `state` would come to hold `values` if they and their auth chains came one by one, oldest
/// first. Each must pass the state so far, and none may take a key back to a less deep event.
pub fn would_take(history: &History, state: &WholeState, values: &[&OwnedEventId]) -> bool {
    let depth = |event: &OwnedEventId| pdu(history, event)["depth"].as_u64();
    let chain = history.with_auth_chain(values.iter().copied());
    let mut steps = Vec::from_iter(history.events.iter().filter(|event| chain.contains(*event)));
    steps.sort_by_cached_key(|event| depth(event));
    let mut state = state.clone();
    for event in steps {
        if let Some(key) = key(history, event)
            && state.get(&key).is_none_or(|held| depth(held) <= depth(event))
            && history.is_allowed_by(event, &state)
        {
            state.insert(key, event.clone());
        }
    }
    values.iter().all(|value| state.values().any(|held| held == *value))
}

/// Whether `to` deletes a key other than `own`, takes one back, or has a value that `from` would refuse.
pub fn harms(history: &History, own: &StateKey, from: &WholeState, to: &WholeState) -> bool {
    let new = to.iter().filter(|(key, value)| *key != own && from.get(key) != Some(value));
    from.keys().any(|key| key != own && !to.contains_key(key))
        || !would_take(history, from, &Vec::from_iter(new.map(|(_, value)| value)))
}

/// The events of a delivery that rest on one of its claims and fail. `room` has not had the delivery
/// yet, and gives only the states that it meets.
pub fn may_lose_their_place(
    history: &History,
    request: &ReceiveEvents,
    room: &MemoryRoom,
    is_arbitrary: bool,
) -> Vec<OwnedEventId> {
    let is_delivered = |id: &&OwnedEventId| request.events.iter().any(|event| event.id == **id);
    let delivered = Vec::from_iter(history.events.iter().filter(is_delivered));
    let state_after = |id: &OwnedEventId| {
        let mut state = room.state_before(id)?;
        let own = key(history, id).filter(|_| !history.is_rejected(id));
        state.extend(own.map(|key| (key, id.clone())));
        Some(state)
    };
    let tips = Vec::from_iter(room.tips().iter().filter_map(state_after));
    let (current, mut failing) = (room.current_state(), Vec::new());
    for event in delivered.iter().copied() {
        let is_on_claim = request.state_before.iter().any(|(id, _)| id == event)
            || history.parents(event).iter().any(|parent| failing.contains(parent));
        if !is_on_claim {
            continue;
        }
        // The others may be taken first, and change current state.
        let others = delivered.iter().filter(|other| **other != event);
        let others = Vec::from_iter(others.map(|other| history.state_after(other)));
        let before = history.state_before(event);
        let with_tips =
            |more: &[&WholeState]| history.resolve_states(tips.iter().chain(more.iter().copied()));
        let mut states = vec![current.clone(), with_tips(&[before])];
        states.extend(others.iter().flat_map(|it| [with_tips(&[it]), with_tips(&[it, before])]));
        if is_arbitrary {
            let parents = delivered.iter().flat_map(|it| history.parents(it));
            states.extend(parents.filter_map(state_after).chain(tips.clone()));
            states.extend(others.into_iter().cloned());
            // Such a resolver may drop any key that is in dispute.
            let mut agreed = before.clone();
            agreed.retain(|key, value| states.iter().all(|state| state.get(key) == Some(value)));
            states.push(agreed);
        }
        if history.is_rejected(event) || states.iter().any(|it| soft_fails(history, event, it)) {
            failing.push(event.clone());
        }
    }
    failing
}

fn soft_fails(history: &History, event: &OwnedEventId, present: &WholeState) -> bool {
    let membership = |id| pdu(history, id)["content"]["membership"].take();
    let own = StateKey::member(pdu(history, event)["sender"].as_str().unwrap());
    let is_by_knocker = key(history, event).as_ref() == Some(&own)
        && [Some(event), present.get(&own)]
            .into_iter()
            .flatten()
            .any(|id| membership(id) == "knock");
    !history.is_allowed_by(event, present)
        || is_by_knocker && harms(history, &own, present, history.state_before(event))
}
