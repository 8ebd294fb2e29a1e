//! Events that a server passes on without their content, and that come whole later.

use halyard_graph::testing::member;
use halyard_model::{Cursor, Json};
use halyard_protocol::{
    history::{ReadEvent, ReadRelations},
    rooms::{ReadQuestions, Unreadable},
};
use ruma::RoomVersionId::{V10, V11};

use crate::*;

impl Scene {
    fn push_stripped(&mut self, draft: Draft) -> OwnedEventId {
        let event = self.history.append(draft);
        self.receive(self.stripped(self.history.push(&[&event]), &event));
        event
    }

    fn content(&self, event: &OwnedEventId) -> Value {
        let query = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        self.partition.read(query).unwrap().unwrap().event.event.content.parse().unwrap()
    }
}

#[test]
fn a_message_gets_its_content_back() {
    let (mut scene, root) = Scene::joined(V11);
    let content = json!({"body": "hi", "m.relates_to": {"rel_type": "m.thread", "event_id": root}});
    let said = scene.push_stripped(draft(BOB, "m.room.message", None, content.clone()));
    let commit = scene.push(&[&said]).unwrap();
    assert!(commit.timeline.is_empty() && commit.redacted[0].id == said);
    assert_eq!(
        (scene.content(&said), scene.pdu(&said)["content"].take()),
        (content.clone(), content)
    );
    let replies = ReadRelations {
        recurses: false,
        room: scene.history.room.clone(),
        parent: root,
        rel_type: Some("m.thread".into()),
        event_type: None,
        after: Cursor::start_of(Position(0)),
        before: Cursor::end_of(scene.seen),
        backwards: false,
        limit: 10,
    };
    assert_eq!(scene.partition.read(replies).unwrap().entries[0].event.event.id, said);
    assert_eq!(scene.push(&[&said]), None);
}

#[test]
fn state_that_gets_its_content_back_is_synced_again() {
    let (mut scene, _) = Scene::joined(V11);
    let content = json!({"algorithm": "m.megolm.v1.aes-sha2"});
    let encryption = scene.push_stripped(setting(ADMIN, "encryption", content.clone()));
    let commit = scene.push(&[&encryption]).unwrap();
    assert_eq!(commit.deltas[0].new.as_ref().unwrap().content, Json::of(&content));
}

/// In version 10, what is left of a redaction names no target.
#[test]
fn a_redaction_that_gets_its_target_back_takes_effect() {
    let (mut scene, _) = Scene::joined(V10);
    let said = scene.remote(message(BOB, "oops"));
    let redaction = scene.push_stripped(redaction(BOB, &said));
    assert_eq!(timeline(&scene.push(&[&redaction]).unwrap()), [&redaction]);
    assert!(scene.is_redacted(&said));
}

#[test]
fn what_was_or_may_have_been_redacted_stays_so() {
    let mut scene = Scene::outside(V11);
    let before_us = scene.history.append(setting(ADMIN, "topic", json!({"topic": "abuse"})));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.stripped(scene.history.join(&join), &before_us));
    let said = scene.push_stripped(message(BOB, "abuse"));
    scene.remote(redaction(ADMIN, &said));
    scene.push(&[&said]);
    scene.receive(scene.claiming(&before_us, &before_us));
    assert!(scene.is_redacted(&said) && scene.is_redacted(&before_us));
}

/// `topic <- redaction <- hello`, where we lack the redaction, and so does whoever has the whole topic.
#[test]
fn what_gets_its_content_back_loses_it_again_to_a_redaction_in_a_gap() {
    let (mut scene, _) = Scene::joined(V11);
    let topic = scene.push_stripped(setting(ADMIN, "topic", json!({"topic": "abuse"})));
    let redaction = scene.history.append(redaction(ADMIN, &topic));
    let hello = scene.history.append(message(BOB, "hello"));
    scene.receive(scene.claiming(&hello, &hello));
    scene.push(&[&topic]);
    assert!(!scene.is_redacted(&topic));
    let commit = scene.push(&[&redaction]).unwrap();
    assert_eq!(commit.deltas[0].new.as_ref().unwrap().content, Json::empty_object());
    scene.push(&[&topic]);
    assert!(scene.is_redacted(&topic));
}

/// A server whose join a merge undoes is given messages pruned, whatever the history visibility.
#[test]
fn a_leavers_message_in_shared_history_is_asked_for_once_we_have_rejoined() {
    let (mut scene, _) = Scene::joined(V11);
    let said = scene.push_stripped(message(BOB, "hello"));
    scene.remote(member(BOB, BOB, "leave"));
    let asked = |scene: &Scene| {
        let events = vec![Unreadable { event: said.clone(), is_hidden: false }];
        let (room, user) = (scene.history.room.clone(), ANN.try_into().unwrap());
        let questions = scene.partition.read(ReadQuestions { room, user, events }).unwrap();
        Vec::from_iter(questions.into_iter().map(|it| it.server.to_string()))
    };
    assert_eq!(asked(&scene), [""; 0]);
    scene.remote(member(ANN, ANN, "leave"));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&rejoin));
    assert_eq!(asked(&scene), ["a.test"]);
}
