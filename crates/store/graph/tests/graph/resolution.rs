//! The graph's shortcuts against ruma's full call on whole states, in seeded random histories.
//!
//! `HALYARD_SEEDS=5000 cargo test --release -p halyard-graph` runs more of them.

use std::collections::BTreeSet;

use crate::{
    cases,
    failing::{harms, would_take},
    receive, room_for,
};
use halyard_graph::{
    StandardResolver,
    testing::{History, WholeState},
};
use halyard_model::StateKey;
use halyard_protocol::rooms::ReceiveEvents;
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::Value;

fn ancestors(history: &History, of: &BTreeSet<OwnedEventId>) -> BTreeSet<OwnedEventId> {
    let mut ancestors = BTreeSet::new();
    let mut pending = Vec::from_iter(of.iter().flat_map(|event| history.parents(event)));
    while let Some(event) = pending.pop() {
        if ancestors.insert(event.clone()) {
            pending.extend(history.parents(event));
        }
    }
    ancestors
}

/// The tips, straight from their definition.
fn tips(history: &History, accepted: &BTreeSet<OwnedEventId>) -> BTreeSet<OwnedEventId> {
    accepted - &ancestors(history, accepted)
}

/// Whether this is a knocker's event that cites what no host offers, and so harms another key, or
/// whose auth chain brings a way in that the room would refuse.
fn meddles(
    history: &History,
    accepted: &BTreeSet<OwnedEventId>,
    current: &WholeState,
    event: &OwnedEventId,
) -> bool {
    let pdu = |id: &OwnedEventId| history.signed(id).pdu.parse::<Value>().unwrap();
    let membership = |id: &OwnedEventId| pdu(id)["content"]["membership"].take();
    let own = StateKey::member(pdu(event)["sender"].as_str().unwrap());
    let withdraws = membership(event) == "leave"
        && pdu(event)["state_key"] == own.key
        && current.get(&own).is_some_and(|held| membership(held) == "knock");
    if membership(event) != "knock" && !withdraws {
        return false;
    }
    let unknown = &history.with_auth_chain([event]) - &history.with_auth_chain(current.values());
    let is_way_in = |id| membership(id) == "join" || membership(id) == "invite";
    let mut ways_in = unknown.difference(accepted).filter(|id| is_way_in(id));
    if ways_in.any(|id| !would_take(history, current, &[id])) {
        return true;
    }
    let parents = BTreeSet::from_iter(history.parents(event).iter().cloned());
    let behind = ancestors(history, &parents);
    let left = &(&tips(history, accepted) - &parents) - &behind;
    let before = history.state_before(event);
    let outcome =
        history.resolve_states(left.iter().map(|tip| history.state_after(tip)).chain([before]));
    let is_offered = parents.is_subset(accepted) && parents.is_disjoint(&behind);
    !is_offered && [before, &outcome].iter().all(|state| harms(history, &own, current, state))
}

#[test]
fn verdicts_tips_and_states_match_the_full_call_after_each_event() {
    let (mut rejections, mut soft_failures, mut merges) = (0, 0, 0);
    let both = |(seed, version): (_, RoomVersionId)| {
        [History::random(seed, version.clone(), 60), History::bushy(seed, version)]
            .map(|history| (seed, history))
    };
    for (seed, history) in cases().flat_map(both) {
        let mut room = room_for(&history, StandardResolver);
        let mut accepted = BTreeSet::new();
        let first = &history.deliveries(seed, false)[0];
        receive(&mut room, first);
        accepted.insert(first.events[0].id.clone());

        for event in history.events.iter().skip_while(|event| **event != first.events[0].id).skip(1)
        {
            let current = room.current_state();
            let allowed_now = history.is_allowed_by(event, &current)
                && !meddles(&history, &accepted, &current, event);
            let (rejected, change) = receive(&mut room, &history.push(&[event]));
            assert_eq!(
                !rejected.is_empty(),
                history.is_rejected(event),
                "seed {seed}: {rejected:?}"
            );
            assert_eq!(
                room.state_before(event).as_ref(),
                Some(history.state_before(event)),
                "seed {seed}"
            );
            let is_accepted = allowed_now && rejected.is_empty();
            assert_eq!(change.timeline.len(), usize::from(is_accepted), "seed {seed}");
            accepted.extend(is_accepted.then(|| event.clone()));

            let tips = tips(&history, &accepted);
            assert_eq!(BTreeSet::from_iter(room.tips()), tips, "seed {seed}");
            assert_eq!(room.current_state(), history.resolve(&tips), "seed {seed}");
            rejections += rejected.len();
            soft_failures += usize::from(!allowed_now && rejected.is_empty());
            merges += usize::from(tips.len() > 1);
        }
    }
    println!("{merges} merges of tips, {rejections} rejections, {soft_failures} soft failures");
    assert!(rejections > 0 && soft_failures > 0 && merges > 0);
}

#[test]
fn a_batch_ends_as_its_events_would_one_by_one() {
    for (seed, version) in cases() {
        let history = History::random(seed, version, 60);
        let mut batched = room_for(&history, StandardResolver);
        let mut singly = batched.clone();
        for mut request in history.deliveries(seed, false) {
            receive(&mut batched, &request);
            assert_eq!(batched.current_state(), history.resolve(&batched.tips()), "seed {seed}");

            let mut waiting = std::mem::take(&mut request.events);
            waiting.sort_by_key(|event| {
                let pdu: serde_json::Value = event.pdu.parse().unwrap();
                (pdu["depth"].as_u64(), pdu["origin_server_ts"].as_u64(), event.id.clone())
            });
            while let Some(next) = waiting.iter().position(|event| {
                !history
                    .references(&event.id)
                    .any(|cited| waiting.iter().any(|other| other.id == *cited))
            }) {
                receive(
                    &mut singly,
                    &ReceiveEvents { events: vec![waiting.remove(next)], ..request.clone() },
                );
            }
            assert_eq!(batched.tips(), singly.tips(), "seed {seed}");
        }
    }
}
