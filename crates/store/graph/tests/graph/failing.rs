//! Which events fail by the rules of `docs/rooms.md`, worked out on whole states with ruma's checks.

use std::collections::HashMap;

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

/// A delivery's new events and outliers: each after those that it needs, and otherwise oldest first.
fn in_order(history: &History, request: &ReceiveEvents, room: &MemoryRoom) -> Vec<OwnedEventId> {
    let events = request.events.iter().filter(|it| !room.graph().holds(&it.id, true));
    let outliers = request.outliers.iter().filter(|it| !room.graph().holds(&it.id, false));
    let mut waiting = Vec::from_iter(events.chain(outliers).map(|it| it.id.clone()));
    waiting.sort_by_cached_key(|id| {
        let pdu = pdu(history, id);
        (pdu["depth"].as_u64(), pdu["origin_server_ts"].as_u64(), id.clone())
    });
    waiting.dedup();
    let mut order = Vec::new();
    while let Some(next) = waiting.iter().position(|id| {
        let claimed = claim(request, id).into_iter().flatten();
        history.references(id).chain(claimed).all(|it| it == id || !waiting.contains(it))
    }) {
        order.push(waiting.remove(next));
    }
    order
}

fn claim<'r>(request: &'r ReceiveEvents, event: &OwnedEventId) -> Option<&'r [OwnedEventId]> {
    request.state_before.iter().find(|(id, _)| id == event).map(|(_, state)| &state[..])
}

/// `room` once it has had these of a delivery's events.
fn after_part(room: &MemoryRoom, request: &ReceiveEvents, part: &[OwnedEventId]) -> MemoryRoom {
    let (mut room, mut request) = (room.clone(), request.clone());
    request.events.retain(|event| part.contains(&event.id));
    request.outliers.retain(|event| part.contains(&event.id));
    room.turn(|graph| graph.receive(&request)).unwrap();
    room
}

/// The events of a delivery that rest on one of its claims and fail, each judged by the state at
/// its own turn. `room` has not had the delivery yet. It gives the tips that each event meets, and
/// resolves states if `is_arbitrary`.
pub fn failing_on_claims(
    history: &History,
    request: &ReceiveEvents,
    rejected: &[OwnedEventId],
    room: &MemoryRoom,
    is_arbitrary: bool,
) -> Vec<OwnedEventId> {
    let order = in_order(history, request, room);
    let (mut failing, mut states_before) = (Vec::new(), HashMap::new());
    for (at, event) in order.iter().enumerate() {
        let parents = history.parents(event);
        if request.events.iter().all(|it| it.id != *event)
            || claim(request, event).is_none() && !parents.iter().any(|it| failing.contains(it))
        {
            continue;
        }
        let room = after_part(room, request, &order[..at]);
        let resolve = |states: &[WholeState]| match is_arbitrary {
            true => room.resolve(states),
            false => history.resolve_states(states),
        };
        let state_after = |id: &OwnedEventId| {
            let mut state = room.state_before(id).or_else(|| states_before.get(id).cloned())?;
            let own =
                key(history, id).filter(|_| !rejected.contains(id) && !history.is_rejected(id));
            state.extend(own.map(|key| (key, id.clone())));
            Some(state)
        };
        let mut known = Vec::from_iter(parents.iter().filter_map(state_after));
        let is_on_claim = known.len() < parents.len();
        if !is_on_claim && !parents.iter().any(|parent| failing.contains(parent)) {
            continue;
        }
        known.extend(is_on_claim.then(|| history.state_before(event).clone()));
        let (before, current) = (resolve(&known), room.current_state());
        let is_allowed = if is_on_claim {
            let tips = room.tips().into_iter().filter_map(|tip| state_after(&tip));
            let merged = resolve(&Vec::from_iter(tips.chain([before.clone()])));
            history.is_allowed_by(event, &merged)
                && history.is_allowed_by(event, &with_new_auth(history, event, &current, &merged))
        } else {
            history.is_allowed_by(event, &current) && history.is_allowed_by(event, &before)
        };
        if rejected.contains(event) || !is_allowed || may_meddle(history, event, &current, &before)
        {
            failing.push(event.clone());
        }
        // One that a claim refuses gets no place even for the rest of the delivery.
        if !is_on_claim || history.is_rejected(event) || history.is_allowed_by(event, &before) {
            states_before.insert(event.clone(), before);
        }
    }
    failing
}

/// `current` with those of an event's auth events that are new to it and pass it, one by one. Only a
/// membership counts without winning in `merged`.
fn with_new_auth(
    history: &History,
    event: &OwnedEventId,
    current: &WholeState,
    merged: &WholeState,
) -> WholeState {
    let new = &history.with_auth_chain([event]) - &history.with_auth_chain(current.values());
    let mut state = current.clone();
    for cited in history.events.iter().filter(|id| *id != event && new.contains(*id)) {
        let key = key(history, cited).unwrap();
        if (key.is_member() || merged.get(&key) == Some(cited))
            && history.is_allowed_by(cited, &state)
        {
            state.insert(key, cited.clone());
        }
    }
    state
}

fn may_meddle(
    history: &History,
    event: &OwnedEventId,
    present: &WholeState,
    before: &WholeState,
) -> bool {
    let membership = |id| pdu(history, id)["content"]["membership"].take();
    let own = StateKey::member(pdu(history, event)["sender"].as_str().unwrap());
    let is_by_knocker = key(history, event).as_ref() == Some(&own)
        && (membership(event) == "knock"
            || membership(event) == "leave"
                && present.get(&own).is_some_and(|id| membership(id) == "knock"));
    let new = &history.with_auth_chain([event]) - &history.with_auth_chain(present.values());
    let mut ways_in =
        new.iter().filter(|id| membership(id) == "join" || membership(id) == "invite");
    is_by_knocker
        && (harms(history, &own, present, before)
            || ways_in.any(|id| !would_take(history, present, &[id])))
}
