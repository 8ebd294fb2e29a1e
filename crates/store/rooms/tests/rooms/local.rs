//! Our own users' events.

use halyard_graph::testing::{History, draft, member};
use halyard_identity::ROOM_VERSIONS;
use halyard_model::{Membership, Transaction};
use halyard_protocol::{
    finding::ReadBans,
    history::ReadEvent,
    rooms::{CreateRoom, ReadAllowedRooms, SendEvent, SendEvents, Settings},
};
use ruma::{RoomVersionId::V11, owned_room_id};
use serde_json::{Value, json};

use crate::*;

#[test]
fn a_room_is_created_whole_or_not_at_all() {
    for version in ROOM_VERSIONS {
        let mut scene = Scene::outside(version.clone());
        let own = History::new(version.clone(), ANN);
        let create = own.signed(&own.events[0]);
        let drafts = vec![member(ANN, ANN, "join"), setting(ANN, "name", json!({"name": "n"}))];
        let good = CreateRoom { room: own.room, version, create, drafts };
        let mut bad = good.clone();
        bad.drafts.push(message(BEN, "I am no member"));

        assert_eq!(status(scene.partition.write(bad)), 403);
        assert_eq!(scene.commit(), None);
        scene.partition.write(good.clone()).unwrap();
        let commit = scene.commit().unwrap();
        assert_eq!((commit.timeline.len(), commit.deltas.len()), (3, 3));
        assert_eq!(status(scene.partition.write(good)), 400);
    }
}

#[test]
fn a_repeated_transaction_has_no_second_effect_even_under_a_new_leader() {
    let (mut scene, _) = Scene::joined(V11);
    let transaction = Some(Transaction { device: "PHONE".into(), id: "1".into() });
    let command =
        SendEvent { transaction: transaction.clone(), ..scene.command(message(ANN, "hi")) };
    let first = scene.partition.write(command.clone()).unwrap();
    assert_eq!(scene.commit().unwrap().timeline[0].event.unsigned.transaction, transaction);

    scene.partition.drop_memos();
    assert_eq!(scene.partition.write(command).unwrap(), first);
    assert_eq!(scene.commit(), None);
}

#[test]
fn repeating_current_state_changes_nothing_and_a_change_names_what_it_replaces() {
    let (mut scene, join) = Scene::joined(V11);
    assert_eq!(scene.send(member(ANN, ANN, "join")).unwrap(), join);
    assert_eq!(scene.commit(), None);

    scene.send(member(ANN, ANN, "leave")).unwrap();
    let unsigned = scene.commit().unwrap().timeline[0].event.unsigned.clone();
    assert_eq!(unsigned.replaces_state, Some(join));
    assert_eq!(unsigned.prev_content.unwrap().as_str(), r#"{"membership":"join"}"#);
}

#[test]
fn bad_drafts_are_refused() {
    let (mut scene, _) = Scene::joined(V11);
    let refusals = [
        (draft(ANN, "m.room.message", None, json!({"float": 0.5})), 400),
        (draft(ANN, "m.room.message", None, json!([])), 400),
        (draft(ANN, "m.room.member", Some(ANN), json!({})), 400),
        (draft(ANN, &"x".repeat(256), None, json!({})), 413),
        (message(ANN, &"x".repeat(65_536)), 413),
        (message(BEN, "no member"), 403),
        (setting(ANN, "topic", json!({"topic": "no power"})), 403),
        (setting(ANN, "create", json!({})), 403),
    ];
    for (draft, expected) in refusals {
        assert_eq!(status(scene.send(draft)), expected);
    }
    let leave = scene.command(member(ANN, ANN, "leave"));
    let only_if_invited = SendEvent { target_is: vec![Membership::Invite], ..leave };
    assert_eq!(status(scene.partition.write(only_if_invited)), 403);
    assert_eq!(scene.commit(), None);
}

#[test]
fn content_that_synapse_fails_to_store_is_refused() {
    let (mut scene, _) = Scene::joined(RoomVersionId::V5);
    let mut send = |content| scene.send(draft(ANN, "m.room.message", None, content));
    for labels in [json!(["a", "a"]), json!([{}]), json!(["\0"]), json!(1)] {
        assert_eq!(status(send(json!({ "org.matrix.labels": labels }))), 400);
    }
    assert_eq!(status(send(json!({ "deep": [u64::MAX] }))), 400);
    send(json!({ "org.matrix.labels": ["a", "b"], "numbers": [i64::MIN, 1e22, 0.5] })).unwrap();
}

#[test]
fn a_sender_whose_join_is_on_one_of_many_tips_can_speak() {
    let (mut scene, fork) = Scene::joined(V11);
    let join = scene.history.add(&[&fork], member(BEN, BEN, "join"));
    scene.push(&[&join]);
    for index in 0..30 {
        let topic = scene.history.add(&[&fork], setting(ADMIN, "topic", json!({ "topic": index })));
        scene.push(&[&topic]);
    }
    let sent = scene.send(message(BEN, "hi")).unwrap();
    let parents = scene.pdu(&sent)["prev_events"].as_array().unwrap().clone();
    assert_eq!(parents.len(), 20);
    assert!(parents.contains(&json!(join)));
}

#[test]
fn a_restricted_join_needs_an_allowed_room_and_cannot_be_forged() {
    let (mut scene, _) = Scene::joined(V11);
    let space = owned_room_id!("!space:a.test");
    let allow = json!([{"type": "m.room_membership", "room_id": space}]);
    scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "restricted", "allow": allow})));
    let allowed = scene.partition.read(ReadAllowedRooms { room: scene.history.room.clone() });
    assert_eq!(allowed.unwrap(), std::slice::from_ref(&space));

    let forged = json!({"membership": "join", "join_authorised_via_users_server": ANN});
    assert_eq!(status(scene.send(draft(BEN, "m.room.member", Some(BEN), forged.clone()))), 403);
    let join = scene.command(member(BEN, BEN, "join"));
    let elsewhere = SendEvent { member_of: vec![owned_room_id!("!other:a.test")], ..join.clone() };
    assert_eq!(status(scene.partition.write(elsewhere)), 403);

    scene.partition.write(SendEvent { member_of: vec![space], ..join }).unwrap();
    assert_eq!(scene.commit().unwrap().timeline[0].event.content.parse::<Value>().unwrap(), forged);
}

#[test]
fn users_redact_their_own_events_and_need_power_for_others() {
    for version in ROOM_VERSIONS {
        let (mut scene, _) = Scene::joined(version);
        let bobs = scene.remote(message(BOB, "his"));
        assert_eq!(status(scene.send(redaction(ANN, &bobs))), 403);

        let anns = scene.send(message(ANN, "hers")).unwrap();
        scene.commit();
        scene.send(redaction(ANN, &anns)).unwrap();
        let commit = scene.commit().unwrap();
        assert_eq!(commit.timeline[0].event.redacts.as_ref(), Some(&anns));
        assert_eq!((&commit.redacted[0].id, commit.redacted[0].content.as_str()), (&anns, "{}"));
        assert_eq!(scene.pdu(&anns)["content"], json!({}));
    }
}

#[test]
fn redacting_a_redaction_takes_its_reason_out_of_the_first_target() {
    for version in ROOM_VERSIONS {
        let (mut scene, _) = Scene::joined(version);
        let target = scene.send(message(ANN, "hello")).unwrap();
        let content = json!({ "redacts": target, "reason": "secret" });
        let first = scene.send(draft(ANN, "m.room.redaction", None, content)).unwrap();
        scene.send(redaction(ANN, &first)).unwrap();

        let commits = scene.partition.commits(Position(0));
        let Some((_, _, Commit::Room(last))) = commits.last() else { panic!("no room commit") };
        let requoted = last.redacted.iter().find(|event| event.id == target).unwrap();
        let cause: Value = requoted.unsigned.redacted_because.as_ref().unwrap().parse().unwrap();
        assert_eq!(cause["event_id"], json!(first));
        assert!(!format!("{last:?}").contains("secret"));
        let stored = ReadEvent { room: scene.history.room.clone(), event: target };
        assert_eq!(scene.partition.read(stored).unwrap().unwrap().event.event, *requoted);
    }
}

#[test]
fn a_batch_is_refused_whole_if_any_state_that_it_expects_has_changed() {
    let (mut scene, _) = Scene::joined(V11);
    let (_, as_of) = scene.partition.read(ReadBans { room: scene.history.room.clone() }).unwrap();
    let batch = |scene: &Scene, kind: &str| {
        let SendEvent { room, draft, .. } = scene.command(message(ANN, "closing"));
        let expects =
            Some(Settings { kinds: vec![kind.into(), halyard_model::MEMBER.into()], as_of });
        SendEvents { expects, ..SendEvents::new(room, vec![draft]) }
    };
    for kind in ["topic", "name"] {
        scene.remote(setting(ADMIN, kind, json!({})));
    }
    let (stale, before) = (batch(&scene, "m.room.topic"), scene.partition.position());
    assert!(scene.partition.write(stale).is_err() && scene.partition.position() == before);
    let current = batch(&scene, "m.room.power_levels");
    scene.partition.write(current).unwrap();
}
