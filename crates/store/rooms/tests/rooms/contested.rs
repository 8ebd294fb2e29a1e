//! Our changes of state that another server may have soft-failed.

use halyard_protocol::forks::{CiteContested, ReadOutline};
use ruma::RoomVersionId::V11;

use crate::*;

impl Scene {
    /// Ann changes her name, and `crossing` does not know of it.
    fn crossed_by(crossing: Draft) -> Self {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(member(BEN, BEN, "join"));
        let renamed = json!({"membership": "join", "displayname": "Ann"});
        scene.send(draft(ANN, "m.room.member", Some(ANN), renamed)).unwrap();
        scene.commit();
        scene.remote(crossing);
        scene
    }

    /// Whether the wait ends with a new event.
    fn cites(&mut self) -> bool {
        self.cites_after(false)
    }

    fn cites_after(&mut self, after_silence: bool) -> bool {
        let (newest, room) = (self.newest(), self.history.room.clone());
        self.partition.write(CiteContested { room, after_silence }).unwrap();
        self.newest() != newest
    }

    fn newest(&self) -> OwnedEventId {
        let query = ReadOutline { room: self.history.room.clone(), around: None };
        self.partition.read(query).unwrap().unwrap().events.remove(0).id
    }
}

fn closing() -> Draft {
    setting(ADMIN, "join_rules", json!({"join_rule": "invite"}))
}

#[test]
fn a_contested_change_is_cited_once_by_an_event_that_no_client_sees() {
    let mut scene = Scene::crossed_by(closing());
    assert!(scene.cites());
    assert_eq!((scene.tips().as_array().unwrap().len(), scene.commit()), (1, None));
    assert!(!scene.cites());
}

#[test]
fn a_change_is_not_cited_if_it_lost_or_what_crossed_it_has_no_bearing_on_it() {
    for crossing in [member(ADMIN, ANN, "ban"), member(BOB, BOB, "leave"), topic()] {
        assert!(!Scene::crossed_by(crossing).cites());
    }
}

#[test]
fn a_change_is_not_cited_if_someone_has_spoken() {
    let mut scene = Scene::crossed_by(closing());
    scene.send(message(ANN, "hello")).unwrap();
    assert!(!scene.cites());
}

fn topic() -> Draft {
    setting(ADMIN, "topic", json!({"topic": "new"}))
}

#[test]
fn a_fork_of_state_is_merged_once_after_a_silence() {
    let mut scene = Scene::crossed_by(topic());
    assert!(scene.cites_after(true));
    assert_eq!((scene.tips().as_array().unwrap().len(), scene.commit()), (1, None));
    assert!(!scene.cites_after(true));
}

#[test]
fn a_fork_is_not_merged_while_events_come_or_once_someone_has_merged_it() {
    let mut scene = Scene::crossed_by(topic());
    scene.remote(message(ADMIN, "on one side"));
    assert_eq!([(); 2].map(|()| scene.cites_after(true)), [false, true]);

    let mut scene = Scene::crossed_by(topic());
    scene.send(message(ANN, "hello")).unwrap();
    assert_eq!([(); 2].map(|()| scene.cites_after(true)), [false, false]);
}

#[test]
fn an_empty_event_that_leaves_the_room_forked_does_not_put_off_its_merge() {
    let mut scene = Scene::crossed_by(topic());
    scene.remote(draft(ADMIN, "org.matrix.dummy_event", None, json!({})));
    assert!(scene.cites_after(true));
}

#[test]
fn our_event_that_ended_a_fork_is_sent_once_more_if_nothing_follows_it() {
    let mut scene = Scene::crossed_by(closing());
    scene.send(message(ANN, "merge")).unwrap();
    assert!(!scene.cites_after(true) && !scene.cites_after(true));
    let sent = scene.sent_to("b.test").into_iter();
    assert_eq!(sent.filter(|it| it["content"]["body"] == "merge").count(), 2);
}

#[test]
fn our_change_of_state_is_sent_once_more_if_a_server_may_lack_its_parents() {
    for (has_third_server, is_state, times) in [(true, true, 2), (true, false, 1), (false, true, 1)]
    {
        let (mut scene, _) = Scene::joined(V11);
        if !has_third_server {
            scene.remote(member(BOB, BOB, "leave"));
        }
        let renamed = json!({"membership": "join", "body": "news"});
        let change = draft(ANN, "m.room.member", Some(ANN), renamed);
        scene.send(if is_state { change } else { message(ANN, "news") }).unwrap();
        assert!(!scene.cites_after(true) && !scene.cites_after(true));
        let sent = scene.sent_to("a.test").into_iter();
        assert_eq!(sent.filter(|it| it["content"]["body"] == "news").count(), times);
    }
}

#[test]
fn our_answer_to_another_server_is_sent_once_more_if_it_is_the_last_word() {
    for (has_third_server, is_last, times) in [(true, true, 2), (true, false, 1), (false, true, 1)]
    {
        let (mut scene, _) = Scene::joined(V11);
        if !has_third_server {
            scene.remote(member(BOB, BOB, "leave"));
        }
        scene.remote(message(ADMIN, "anyone there?"));
        scene.send(message(ANN, "yes")).unwrap();
        if !is_last {
            scene.commit();
            scene.send(message(ANN, "why?")).unwrap();
        }
        assert!(!scene.cites_after(true) && !scene.cites_after(true));
        let sent = scene.sent_to("a.test").into_iter();
        assert_eq!(sent.filter(|it| it["content"]["body"] == "yes").count(), times);
    }
}
