//! What is removed stays in no other event, and an operator finds all that we hold.

use halyard_protocol::{
    erased_users::EraseUser,
    oversight::{FindEventsOf, FindFiles},
    purging::{Block, ShutRoom},
};
use ruma::RoomVersionId::{V1, V10, V12};

use crate::{purging::between, *};

impl Scene {
    fn holds(&mut self, text: &str) -> bool {
        self.partition.shed();
        self.partition.contains(text)
    }

    /// Undo rows, which go with the daily sweep, do not count.
    fn has_an_event_with(&mut self, text: &str) -> bool {
        let (room, nodes) = (self.history.room.clone(), self.nodes_that_hold(""));
        let view = self.partition.view_at(self.partition.position());
        let ids = nodes.iter().map(|node| node.id());
        let mut stored = ids.filter(|id| halyard_history::is_stored(&view, &room, id));
        format!("{nodes:?}").contains(text)
            || stored.any(|id| {
                format!("{:?}", halyard_history::stored_event(&view, &room, id)).contains(text)
            })
    }
}

fn edit(sender: &str, original: &OwnedEventId, text: &str) -> Draft {
    let relation = json!({"rel_type": "m.replace", "event_id": original});
    draft(
        sender,
        "m.room.message",
        None,
        json!({"m.relates_to": relation, "m.new_content": {"body": text}}),
    )
}

#[test]
fn what_is_not_listed_is_found_once() {
    let (mut scene, join) = Scene::joined(V12);
    let name = json!({"membership": "join", "avatar_url": "mxc://b.test/everywhere"});
    let state = scene.remote(draft(BOB, "m.room.member", Some(BOB), name));
    scene.purge_before(u64::MAX);
    let listed = scene.remote(message(BOB, r#"<img src="mxc://b.test/one">"#));
    scene.remote(member(ADMIN, BOB, "ban"));
    let soft_failed = scene.history.add(&[&join], message(BOB, "mxc://b.test/two, too"));
    scene.push(&[&soft_failed]);

    let (room, user) = (scene.history.room.clone(), BOB.try_into().unwrap());
    let files = scene.partition.read(FindFiles { room: room.clone(), before: None }).unwrap().0;
    assert_eq!(files, ["mxc://b.test/one", "mxc://b.test/two"]);
    let found = scene.partition.read(FindEventsOf { room, user, before: None }).unwrap().0;
    for id in [state, listed, soft_failed] {
        assert_eq!(found.iter().filter(|it| it.id == id).count(), 1);
    }
}

#[test]
fn a_purge_takes_quoted_reasons_and_later_edits() {
    for version in [V1, V10, V12] {
        let (mut scene, _) = Scene::joined(version);
        let topic = scene.remote(setting(ADMIN, "topic", json!({"topic": "a slip"})));
        scene.remote(draft(
            ADMIN,
            "m.room.redaction",
            None,
            json!({"redacts": topic, "reason": "secret"}),
        ));
        let his = scene.remote(message(BOB, "secret"));
        let said = scene.send(message(ANN, "secret")).unwrap();
        let time = between();
        for _ in 0..130 {
            scene.send(edit(ANN, &said, "secret!")).unwrap();
        }
        scene.send(edit(ANN, &his, "her own words")).unwrap();
        scene.purge_before(time);
        assert!(!scene.holds("secret"));

        // As an earlier release left them.
        scene.send(edit(ANN, &said, "secret?")).unwrap();
        assert!(scene.holds("secret"));
        scene.partition.migrate("remnants-of-purges").unwrap();
        assert!(!scene.holds("secret") && scene.holds("her own words"));
    }
}

#[test]
fn a_message_that_crossed_its_rooms_purge_keeps_no_content() {
    for purges in [true, false] {
        let (mut scene, join) = Scene::joined(V12);
        scene.partition.finalize();
        let room = scene.history.room.clone();
        scene.partition.write(ShutRoom { room, block: None, purges, notice: None }).unwrap();
        while scene.go_on() {}
        let late = scene.history.add(&[&join], message(BOB, "secret"));
        scene.push(&[&late]);
        assert_eq!(scene.holds("secret"), !purges);
    }
}

#[test]
fn a_message_dated_after_its_rooms_purge_is_kept_unless_the_room_is_blocked() {
    for is_blocked in [true, false] {
        let (mut scene, _) = Scene::joined(V12);
        scene.partition.finalize();
        let (room, block) = (scene.history.room.clone(), is_blocked.then_some(Block { by: None }));
        scene.partition.write(ShutRoom { room, block, purges: true, notice: None }).unwrap();
        while scene.go_on() {}
        let later = scene.history.append_dated(message(BOB, "secret"), between());
        scene.push(&[&later]);
        assert_eq!(scene.holds("secret"), !is_blocked);
    }
}

#[test]
fn a_purged_rooms_state_has_no_text_until_a_join_brings_what_is_current() {
    for version in [V1, V10, V12] {
        let (mut scene, join) = Scene::joined(version);
        scene.partition.finalize();
        scene.commit();
        let topic = |text| setting(ADMIN, "topic", json!({ "topic": text }));
        let old = Vec::from_iter((0..300).map(|_| scene.history.append(topic("former secret"))));
        scene.push(&Vec::from_iter(&old));
        let current = scene.remote(topic("current secret"));
        let name = json!({"membership": "join", "displayname": "redacted secret"});
        let named = scene.remote(draft(BOB, "m.room.member", Some(BOB), name));
        let late = scene.history.add(&[&join], setting(ADMIN, "name", json!({"name": "secret"})));
        let room = scene.history.room.clone();
        let shut = ShutRoom { room: room.clone(), block: None, purges: true, notice: None };
        scene.partition.write(shut.clone()).unwrap();
        while scene.go_on() {}
        assert!(!scene.has_an_event_with("secret"));

        scene.receive(scene.history.copies(&[&current]));
        scene.push(&[&late]);
        while scene.go_on() {}
        assert!(!scene.has_an_event_with("secret"));

        let taken_back = scene.history.add(&[&named], redaction(ADMIN, &named));
        scene.push(&[&taken_back]);
        let join = scene.history.add(&[&taken_back], member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&join));
        let view = scene.partition.view_at(scene.partition.position());
        let shown = halyard_history::stored_event(&view, &room, &current);
        assert!(
            shown.content.as_str().contains("secret") && shown.unsigned.redacted_because.is_none()
        );
        assert!(
            !scene.has_an_event_with("former secret")
                && !scene.has_an_event_with("redacted secret")
        );

        scene.partition.write(shut).unwrap();
        while scene.go_on() {}
        assert!(!scene.has_an_event_with("secret"));
    }
}

#[test]
fn a_message_that_waited_through_a_purge_is_not_listed_if_it_is_accepted() {
    let (mut scene, _) = Scene::joined(V12);
    scene.remote(member("@cara:c.test", "@cara:c.test", "join"));
    let waiting = scene.history.append(message("@cara:c.test", "secret"));
    let next = scene.history.append(message(BOB, "hello"));
    scene.pass_over(&waiting, &[], &next);
    scene.purge_before(between());
    scene.push(&[&waiting]);
    scene.finish_review();
    assert!(!scene.has_an_event_with("secret"));
}

#[test]
fn a_message_that_waited_through_a_purge_keeps_no_content_if_it_is_rejected() {
    let (mut scene, _) = Scene::joined(V12);
    let stranger = scene.history.append(message("@cara:c.test", "secret"));
    let next = scene.history.append(message(BOB, "hello"));
    scene.pass_over(&stranger, &[], &next);
    scene.purge_before(between());
    assert_eq!(scene.nodes_that_hold("secret").len(), 1);
    scene.push(&[&stranger]);
    scene.finish_review();
    assert_eq!(scene.nodes_that_hold("secret").len(), 0);
}

#[test]
fn no_body_has_an_erased_name_as_state() {
    let (mut scene, _) = Scene::joined(V12);
    let (room, position) = (scene.history.room.clone(), scene.partition.position());
    scene.partition.write(EraseUser { room, user: BOB.try_into().unwrap(), position }).unwrap();
    scene.commit();
    let name = json!({"membership": "join", "displayname": "secret"});
    let named = scene.history.append(draft(BOB, "m.room.member", Some(BOB), name));
    let body = scene.push(&[&named]).unwrap();
    assert_eq!(body.deltas[0].new.as_ref().unwrap().content.as_str(), r#"{"membership":"join"}"#);
}
