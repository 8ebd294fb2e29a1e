//! Resolution orders two values of a key by their timestamps, even if one followed the other.

use halyard_graph::{
    StandardResolver,
    testing::{History, LOCAL_USERS, Place, draft, member, unsigned_event},
};
use halyard_protocol::rooms::ReceiveEvents;
use ruma::{RoomVersionId, room_version_rules::RoomVersionRules};
use serde_json::json;

use crate::{receive, room_for};

const ANN: &str = LOCAL_USERS[0];
const BOB: &str = "@bob:b.test";
const HOUR_MS: u64 = 3_600_000;

/// Ann sets a key twice, and the clock goes back between. Bob's message crosses the second value.
fn second_value_stands(kind: &str, field: &str, values: [&str; 2], hours_back: u64) -> bool {
    let mut history = History::new(RoomVersionId::V11, ANN);
    let join = history.append(member(BOB, BOB, "join"));
    let mut room = room_for(&history, StandardResolver);
    receive(&mut room, &history.join(&history.events[3]));
    receive(&mut room, &history.push(&[&join]));
    let [first, second] = [(values[0], 100), (values[1], 100 - hours_back)].map(|(value, hour)| {
        let change = draft(ANN, kind, Some(""), json!({ field: value }));
        room.turn(|graph| graph.send(&change, &[], None, hour * HOUR_MS)).unwrap().0
    });

    let auth = [history.events[0].clone(), history.events[2].clone(), join];
    let place = Place { parents: &[first], auth: &auth, depth: 7, ts: 100 * HOUR_MS };
    let message = draft(BOB, "m.room.message", None, json!({}));
    let message = unsigned_event(&RoomVersionRules::V11, Some(&history.room), &message, place);
    let request = ReceiveEvents { events: vec![message], ..history.push(&[]) };
    assert_eq!(receive(&mut room, &request).0, []);
    room.current_state().values().any(|event| *event == second)
}

#[test]
fn a_clock_that_went_back_lets_no_message_undo_a_change() {
    assert!(second_value_stands("m.room.join_rules", "join_rule", ["knock", "invite"], 1));
    assert!(second_value_stands("m.room.topic", "topic", ["old", "new"], 47));
}

/// A known issue.
#[test]
fn a_message_undoes_a_change_by_a_clock_that_went_back_over_two_days() {
    assert!(!second_value_stands("m.room.topic", "topic", ["old", "new"], 49));
}

/// `Bob's topic, an hour ahead <- {Ann's topic, his message}`
#[test]
fn another_servers_fast_clock_lets_no_message_undo_a_change() {
    let mut history = History::new(RoomVersionId::V11, BOB);
    let levels = history.append(history.power_levels(BOB, &[(ANN, 50)]));
    let join = history.append(member(ANN, ANN, "join"));
    let mut room = room_for(&history, StandardResolver);
    receive(&mut room, &history.join(&join));
    let auth = [history.events[0].clone(), history.events[1].clone(), levels];
    let bobs = |parent, draft| {
        let place = Place { parents: &[parent], auth: &auth, depth: 7, ts: 101 * HOUR_MS };
        let event = unsigned_event(&RoomVersionRules::V11, Some(&history.room), &draft, place);
        ReceiveEvents { events: vec![event], ..history.push(&[]) }
    };
    let topic = |sender| draft(sender, "m.room.topic", Some(""), json!({ "topic": sender }));
    let first = bobs(join, topic(BOB));
    receive(&mut room, &first);
    let second = room.turn(|graph| graph.send(&topic(ANN), &[], None, 100 * HOUR_MS)).unwrap().0;
    let message = draft(BOB, "m.room.message", None, json!({}));
    assert_eq!(receive(&mut room, &bobs(first.events[0].id.clone(), message)).0, []);
    assert!(room.current_state().values().any(|event| *event == second));
}
