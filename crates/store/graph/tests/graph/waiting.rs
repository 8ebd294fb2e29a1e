//! Seeded histories in which one server's events wait for its key, and come after all the others.

use std::collections::{HashMap, HashSet};

use halyard_graph::{
    StandardResolver,
    testing::{History, MemoryRoom, draft},
};
use halyard_protocol::{errands::PassedOver, rooms::Received};
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::{Value, json};

use crate::{cases, receive, room_for};

const ADMIN: &str = "@admin:a.test";

struct Outage<'h> {
    history: &'h History,
    room: MemoryRoom,
    /// Oldest first.
    withheld: Vec<OwnedEventId>,
    passed_over: HashMap<OwnedEventId, PassedOver>,
}

impl Outage<'_> {
    /// Does what a fetch does: an event waits with its auth events, and a claim lacks what waits.
    fn deliver(&mut self, event: &OwnedEventId, lacks_key: bool) {
        let history = self.history;
        let chain = history.with_auth_chain([event]);
        if lacks_key || self.withheld.iter().any(|id| chain.contains(id)) {
            return self.withheld.push(event.clone());
        }
        let mut request = history.push(&[event]);
        let (mut behind, mut pending) = (HashSet::new(), Vec::from_iter(history.parents(event)));
        while let Some(id) = pending.pop() {
            if self.withheld.contains(id) && behind.insert(id) {
                pending.extend(history.parents(id));
            }
        }
        if !behind.is_empty() {
            history.bridge_gap(&mut request, event);
            request.outliers.retain(|it| !self.withheld.contains(&it.id));
            request.state_before[0].1.retain(|id| !self.withheld.contains(id));
        }
        receive(&mut self.room, &request);
        if self.room.state_before(event).is_none() {
            return self.withheld.push(event.clone());
        }
        let behind = Vec::from_iter(behind.into_iter().map(|id| history.signed(id)));
        for (id, event) in self.room.turn(|graph| graph.pass_over(&behind)).unwrap().0 {
            self.passed_over.entry(id).or_insert(event);
        }
    }

    fn end(&mut self, at_once: usize) {
        for events in std::mem::take(&mut self.withheld).chunks(at_once) {
            let request = self.history.push(&Vec::from_iter(events));
            let waiting = &mut self.passed_over;
            let turn = self.room.turn(|graph| {
                graph.take_passed_over(&request, waiting)?;
                let received = graph.receive(&request)?;
                graph.take_passed_over(&request, waiting)?;
                Ok(received)
            });
            assert!(matches!(turn.unwrap().0, Received::Done { .. }));
        }
    }
}

/// Ends every branch in a message of the admin, whom nothing in a random history can remove.
fn merge_all(history: &mut History) {
    for _ in 0..2 {
        let cited =
            HashSet::<_>::from_iter(history.events.iter().flat_map(|it| history.parents(it)));
        let heads = Vec::from_iter(history.events.iter().filter(|it| !cited.contains(it)).cloned());
        history.add(&Vec::from_iter(&heads), draft(ADMIN, "m.room.message", None, json!({})));
    }
}

/// Returns the history, the room at its end, and how many events were passed over.
fn play(seed: u64, version: RoomVersionId) -> (History, MemoryRoom, usize) {
    let mut history = History::random(seed, version, 30);
    merge_all(&mut history);
    let join = history.deliveries(seed, false).swap_remove(0);
    let mut room = room_for(&history, StandardResolver);
    receive(&mut room, &join);
    let mut outage =
        Outage { history: &history, room, withheld: Vec::new(), passed_over: HashMap::new() };
    let events = history.events.iter().skip_while(|id| **id != join.events[0].id).skip(1);
    for (place, event) in events.enumerate() {
        let pdu: Value = history.signed(event).pdu.parse().unwrap();
        let is_signer = pdu["sender"].as_str().unwrap().ends_with(":b.test");
        outage.deliver(event, is_signer && place as u64 >= seed % 20);
    }
    let waited = outage.passed_over.len();
    outage.end([1, 3, 50][seed as usize / 7 % 3]);
    let room = outage.room;
    (history, room, waited)
}

#[test]
fn a_room_ends_as_if_no_event_had_waited_for_a_key() {
    let mut waited = 0;
    for (seed, version) in cases() {
        let (history, room, count) = play(seed, version);
        waited += count;
        assert_eq!(room.tips(), [history.last()], "seed {seed}");
        assert_eq!(&room.current_state(), history.state_after(&history.last()), "seed {seed}");
    }
    assert!(waited > 0);
}

/// A known issue: this fails once it is mended.
#[test]
fn a_join_on_outdated_rules_is_taken_behind_an_event_that_waits_for_its_key() {
    let (history, room, _) = play(844, RoomVersionId::V11);
    assert_ne!(&room.current_state(), history.state_after(&history.last()));
}
