//! What only rooms of versions 1 to 9 can hold.

use halyard_identity::{Object, named};
use halyard_model::Json;
use halyard_protocol::{
    history::ReadEvent,
    unchecked::{ReadUnchecked, Which},
};
use ruma::RoomVersionId::{V1, V2, V5, V6, V9};

use crate::*;

impl Scene {
    /// Delivers an event with some fields changed, and hashed again. Before version 3 that keeps its id.
    fn altered(&self, event: &OwnedEventId, fields: Value) -> ReceiveEvents {
        let mut object: Object = self.history.signed(event).pdu.parse().unwrap();
        fields.as_object().unwrap().iter().for_each(|(name, value)| object.set(name, value));
        object.add_content_hash();
        let altered = named(&object, &self.history.version.rules().unwrap()).unwrap();
        ReceiveEvents { events: vec![altered], ..self.history.push(&[]) }
    }

    fn shown_content(&self, event: &OwnedEventId) -> Option<Json> {
        let query = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        Some(self.partition.read(query).unwrap()?.event.event.content.clone())
    }
}

#[test]
fn a_second_event_under_an_id_changes_nothing_even_if_the_first_came_pruned() {
    for version in [V1, V2] {
        let (mut scene, _) = Scene::joined(version);
        let first = scene.history.append(message(BOB, "first"));
        scene.receive(scene.stripped(scene.history.push(&[&first]), &first));
        let twins = [
            json!({ "content": { "body": "second" } }),
            json!({ "type": "m.room.topic", "state_key": "", "sender": ADMIN }),
        ];
        for (content, is_whole) in [(json!({}), false), (json!({ "body": "first" }), true)] {
            if is_whole {
                scene.push(&[&first]);
            }
            for twin in &twins {
                assert_eq!(scene.receive(scene.altered(&first, twin.clone())), None);
                assert_eq!(scene.shown_content(&first), Some(Json::of(&content)));
            }
        }
    }
}

/// Our join's state has a topic that cannot be checked.
fn with_unchecked_topic() -> (Scene, OwnedEventId) {
    let mut scene = Scene::outside(V2);
    let topic = scene.history.append(setting(ADMIN, "topic", json!({ "topic": "forged" })));
    let join = scene.history.append(member(ANN, ANN, "join"));
    let mut request = scene.history.join(&join);
    let (event, key) = (topic.clone(), "a.test".into());
    request.unchecked.push(halyard_protocol::unchecked::Unchecked {
        event,
        key,
        credit: Credit::Hosted,
    });
    scene.receive(request);
    (scene, topic)
}

#[test]
fn a_checked_event_does_not_clear_a_forgery_that_has_its_id() {
    let (mut scene, topic) = with_unchecked_topic();
    let cleared = scene.receive(scene.history.copies(&[&topic])).unwrap();
    assert_eq!(deltas(&cleared), [("", Some(&topic))]);

    let (mut scene, topic) = with_unchecked_topic();
    let twin = scene.altered(&topic, json!({ "content": { "topic": "true" } })).events;
    assert_eq!(scene.receive(ReceiveEvents { outliers: twin, ..scene.history.push(&[]) }), None);
    assert_eq!(scene.receive(scene.history.copies(&[&topic])), None);
    assert_eq!(scene.shown_content(&topic), None);
    assert_eq!(scene.pdu(&topic)["content"]["topic"], "true");
}

#[test]
fn a_forgery_that_waits_under_the_id_of_a_ban_does_not_keep_that_out() {
    for version in [V1, V2] {
        let (mut scene, _) = Scene::joined(version);
        let ban = scene.history.append(member(ADMIN, BOB, "ban"));
        let forgery = scene.altered(&ban, json!({ "type": "m.room.topic", "state_key": "" }));
        assert_eq!(scene.receive(without_keys(forgery, Credit::Unknown, |_| true)), None);
        assert_eq!(deltas(&scene.push(&[&ban]).unwrap()), [(BOB, Some(&ban))]);
        let (room, which) = (scene.history.room.clone(), Which::OldestAfter(String::new()));
        assert_eq!(scene.partition.read(ReadUnchecked { room, which }).unwrap(), []);
    }
}

/// `join <- one <- two`, but `one` cites `two` too, which ids that are no hashes allow.
#[test]
fn events_that_cite_each_other_leave_the_room_usable() {
    for (version, source) in [V1, V2].into_iter().flat_map(|it| [(it.clone(), 0), (it, 1)]) {
        let (mut scene, join) = Scene::joined(version);
        let [one, two] = ["one", "two"].map(|body| scene.history.append(message(BOB, body)));
        let citing = |parent| json!({ "prev_events": [[&join, {}], [parent, {}]] });
        assert_eq!(scene.receive(scene.altered(&one, citing(&one))), None);

        let mut closing = scene.altered(&one, citing(&two));
        let mut together = scene.history.push(&[&two]);
        together.events.extend(closing.events.clone());
        assert_eq!(status(scene.partition.write(together)), 400);

        let mut over_gap = scene.history.push(&[&two]);
        scene.history.bridge_gap(&mut over_gap, &two);
        scene.receive(over_gap);
        if source == 1 {
            closing.source = halyard_protocol::rooms::Source::Backfill;
        }
        scene.receive(closing);
        let own = scene.send(message(ANN, "still here")).unwrap();
        assert_eq!(timeline(&scene.commit().unwrap()), [&own]);
        assert_ne!(scene.pdu(&own)["prev_events"], json!([]));
        assert!(scene.shown_content(&two).is_some());
    }
}

#[test]
fn aliases_need_no_power_before_version_6_but_an_outsider_s_wait_to_be_cited() {
    let aliases = |user| draft(user, "m.room.aliases", Some("b.test"), json!({ "aliases": [] }));
    for (version, is_special) in [(V5, true), (V6, false)] {
        let (mut scene, _) = Scene::joined(version);
        let members = scene.remote(aliases(BOB));
        assert_eq!(scene.shown_content(&members).is_some(), is_special);
    }
    let (mut scene, _) = Scene::joined(V5);
    let outsiders = scene.history.append(aliases("@stranger:b.test"));
    assert!(scene.push(&[&outsiders]).is_none_or(|it| it.deltas.is_empty()));
    let child = scene.history.append(message(BOB, "hello"));
    assert_eq!(deltas(&scene.push(&[&child]).unwrap()), [("b.test", Some(&outsiders))]);
}

#[test]
fn our_users_write_levels_that_every_server_reads_alike() {
    let (mut scene, _) = Scene::joined(V9);
    scene.remote(setting(ADMIN, "power_levels", json!({ "users": { ADMIN: 100, ANN: "50" } })));
    let levels = |kick| {
        setting(ANN, "power_levels", json!({ "users": { ADMIN: 100, ANN: "50" }, "kick": kick }))
    };
    assert_eq!(status(scene.send(levels("many"))), 403);
    let written = scene.send(levels(" 7")).unwrap();
    let expected = json!({ "users": { ADMIN: 100, ANN: 50 }, "kick": 7 });
    assert_eq!(scene.shown_content(&written), Some(Json::of(&expected)));
}
