//! Other servers' events. `A <- B` means that B cites A as a parent.

use halyard_graph::testing::member;
use halyard_identity::ROOM_VERSIONS;
use halyard_model::{Cursor, Json, SignedEvent};
use halyard_protocol::history::ReadEvent;
use halyard_protocol::{
    history::ReadTimeline,
    rooms::{ReceiveEvents, Received, RecordMembership, Source},
};
use ruma::RoomVersionId::V11;
use serde_json::json;

use crate::*;

const CARA: &str = "@cara:c.test";

impl Scene {
    /// What `/messages` has, oldest first.
    fn listed(&self) -> Vec<OwnedEventId> {
        let query = ReadTimeline {
            room: self.history.room.clone(),
            after: Cursor::start_of(Position(0)),
            before: Cursor::end_of(self.partition.position()),
            backwards: false,
            limit: 10,
        };
        let entries = self.partition.read(query).unwrap().entries;
        entries.iter().map(|entry| entry.event.event.id.clone()).collect()
    }
}

/// `fork <- {Cara joins, the admin closes the room}`
#[test]
fn resolution_deletes_a_join_that_nothing_cites() {
    // The first algorithm deletes no key.
    for version in ROOM_VERSIONS.into_iter().skip(1) {
        let (mut scene, fork) = Scene::joined(version);
        let join = scene.remote(member(CARA, CARA, "join"));
        let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
        let closing = scene.history.add(&[&fork], closing);
        let commit = scene.push(&[&closing]).unwrap();
        assert_eq!(deltas(&commit), [("", Some(&closing)), (CARA, None)]);
        assert!(commit.deltas.iter().any(|delta| delta.old.as_ref().unwrap().id == join));
    }
}

/// `fork <- {Bob kicks Ann, the admin demotes Bob}`, with Ben keeping us in the room.
#[test]
fn resolution_brings_back_an_older_event() {
    let (mut scene, join) = Scene::joined(V11);
    scene.remote(member(BEN, BEN, "join"));
    let fork = scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    scene.remote(member(BOB, ANN, "leave"));
    let demotion = scene.history.add(&[&fork], scene.history.power_levels(ADMIN, &[]));
    let commit = scene.push(&[&demotion]).unwrap();
    assert_eq!(deltas(&commit), [("", Some(&demotion)), (ANN, Some(&join))]);
}

/// `fork <- {ban, first <- soft-failed <- rejected <- last}`
#[test]
fn failed_events_are_hidden_and_leave_no_tips_behind() {
    let (mut scene, fork) = Scene::joined(V11);
    let first = scene.remote(message(ADMIN, "first"));
    let soft_failed = scene.history.append(message(BOB, "evading"));
    let rejected = scene.history.append(message(CARA, "no member"));
    let last = scene.history.append(message(ADMIN, "last"));
    let ban = scene.history.add(&[&fork], member(ADMIN, BOB, "ban"));
    scene.push(&[&ban]);

    assert_eq!(scene.push(&[&soft_failed, &rejected]), None);
    assert_eq!(scene.tips(), json!([first, ban]));
    assert_eq!(timeline(&scene.push(&[&last]).unwrap()), [&last]);
    assert_eq!(scene.tips(), json!([ban, last]));
}

/// `fork <- Cara joins <- Cara speaks`, of which the last comes first.
#[test]
fn a_gap_is_flagged_and_its_events_come_as_backfill() {
    let (mut scene, fork) = Scene::joined(V11);
    let join = scene.history.append(member(CARA, CARA, "join"));
    let hello = scene.history.append(message(CARA, "hello"));
    let mut request = scene.history.push(&[&hello]);
    let Ok(Received::Missing { parents, outliers, tips, .. }) =
        scene.partition.write(request.clone())
    else {
        panic!("the parent is missing")
    };
    assert_eq!([parents, outliers, tips], [[join.clone()], [join.clone()], [fork]]);
    assert_eq!(scene.commit(), None);

    scene.history.bridge_gap(&mut request, &hello);
    let commit = scene.receive(request).unwrap();
    assert!(commit.gap);
    assert_eq!((timeline(&commit), deltas(&commit)), (vec![&hello], vec![(CARA, Some(&join))]));

    assert_eq!(scene.push(&[&join]), None, "sync has nothing to learn");
    let entry = |event: &ruma::OwnedEventId| {
        let query = ReadEvent { room: commit.room.clone(), event: event.clone() };
        scene.partition.read(query).unwrap().unwrap()
    };
    assert!(entry(&join).event.backfill && entry(&join).cursor < entry(&hello).cursor);
    assert_eq!(scene.tips(), json!([hello]));
}

#[test]
fn a_redaction_that_comes_first_counts_only_if_authorised() {
    for (redactor, is_authorised) in [(ADMIN, true), ("@bea:b.test", true), (CARA, false)] {
        let (mut scene, _) = Scene::joined(V11);
        let fork = scene.remote(member(redactor, redactor, "join"));
        let target = scene.history.append(message(BOB, "secret"));
        let redaction = scene.history.add(&[&fork], redaction(redactor, &target));
        assert_eq!(scene.push(&[&redaction]).is_some(), redactor == ADMIN);

        let shown = scene.push(&[&target]).unwrap().timeline[0].event.clone();
        assert_eq!(shown.content.as_str() == "{}", is_authorised);
        assert_eq!(shown.unsigned.redacted_because.is_some(), is_authorised);
    }
}

#[test]
fn malformed_and_foreign_events_are_rejected_without_holding_up_the_rest() {
    let (mut scene, _) = Scene::joined(V11);
    let good = scene.history.append(message(BOB, "fine"));
    let mut request = scene.history.push(&[&good]);
    let faults = [
        ("room_id", json!("!other:a.test")),
        ("depth", json!(-1)),
        ("content", json!("text")),
        ("prev_events", json!([])),
        ("type", json!("m.room.create")),
    ];
    for (field, value) in &faults {
        let mut pdu: serde_json::Value = request.events[0].pdu.parse().unwrap();
        pdu[field] = value.clone();
        request
            .events
            .push(SignedEvent { id: format!("${field}").try_into().unwrap(), pdu: Json::of(&pdu) });
    }
    let Ok(Received::Done { rejected }) = scene.partition.write(request) else {
        panic!("not taken")
    };
    assert_eq!(rejected.len(), faults.len());
    assert_eq!(timeline(&scene.commit().unwrap()), [&good]);
}

#[test]
fn a_handshake_that_current_state_forbids_is_refused() {
    let (mut scene, fork) = Scene::joined(V11);
    scene.remote(member(ADMIN, CARA, "ban"));
    let join = scene.history.add(&[&fork], member(CARA, CARA, "join"));
    let request = ReceiveEvents { source: Source::Handshake, ..scene.history.push(&[&join]) };
    assert_eq!(status(scene.partition.write(request)), 403);
}

#[test]
fn a_rejoin_replaces_stale_state_and_the_invite_that_led_to_it() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(ANN, ANN, "leave"));
    assert_eq!(status(scene.send(member(ANN, ANN, "join"))), 404);

    let rules = scene.history.append(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
    let invite = scene.history.append(member(ADMIN, ANN, "invite"));
    let record = RecordMembership {
        room: scene.history.room.clone(),
        version: V11,
        event: scene.history.signed(&invite),
        stripped_state: Some(Json::of(&json!([]))),
    };
    scene.partition.write(record.clone()).unwrap();
    let commit = scene.commit().unwrap();
    assert_eq!(deltas(&commit), [(ANN, Some(&invite))]);
    assert_eq!(
        commit.deltas[0].new.as_ref().unwrap().unsigned.stripped_state(),
        record.stripped_state.as_ref()
    );

    let join = scene.history.append(member(ANN, ANN, "join"));
    let commit = scene.receive(scene.history.join(&join)).unwrap();
    assert_eq!(deltas(&commit), [("", Some(&rules)), (ANN, Some(&join))]);
    assert_eq!(scene.tips(), json!([join]));
    scene.partition.write(record).unwrap();
    assert_eq!(scene.commit(), None);
}

/// Clients tell a refused knock from a kick by `prev_content`.
#[test]
fn a_refusal_from_a_room_that_we_are_not_in_says_that_it_replaces_the_knock() {
    let mut scene = Scene::outside(V11);
    scene.history.append(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
    let [_, refusal] = [member(ANN, ANN, "knock"), member(ADMIN, ANN, "leave")].map(|draft| {
        let id = scene.history.append(draft);
        let (room, event) = (scene.history.room.clone(), scene.history.signed(&id));
        let record = RecordMembership { room, version: V11, event, stripped_state: None };
        scene.partition.write(record).unwrap();
        scene.commit().unwrap().deltas[0].new.clone().unwrap()
    });
    let before = refusal.unsigned.prev_content.as_ref().map(Json::as_str);
    assert_eq!(before, Some(r#"{"membership":"knock"}"#));
}

#[test]
fn history_from_before_our_join_goes_before_the_timeline_and_changes_nothing_else() {
    let mut scene = Scene::outside(V11);
    let old = scene.history.append(message(BOB, "before Ann came"));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));

    let earlier = Vec::from_iter(scene.history.events.iter().filter(|event| **event != join));
    let source = Source::Backfill;
    let request = ReceiveEvents { source, ..scene.history.push(&earlier) };
    assert_eq!(scene.receive(request), None);
    assert_eq!(scene.tips(), json!([join]));
    let (room, before) = (scene.history.room.clone(), Cursor::end_of(scene.seen));
    let read = ReadTimeline { room, after: Cursor::START, before, backwards: false, limit: 20 };
    let entries = scene.partition.read(read).unwrap().entries;
    let ids = Vec::from_iter(entries.iter().map(|entry| entry.event.event.id.clone()));
    assert_eq!(ids, scene.history.events);
    assert_eq!(ids[ids.len() - 2], old);
}

/// `said <- {Bob is kicked, he redacts}`. Devices are told once for each message, and not why.
#[test]
fn a_soft_failed_redaction_erases_only_its_senders_own_message() {
    for version in ROOM_VERSIONS {
        let (mut scene, _) = Scene::joined(version);
        scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        let topic = scene.remote(setting(BOB, "topic", json!({"topic": "his"})));
        let others = scene.remote(message(ADMIN, "not his"));
        let own = scene.remote(message(BOB, "oops"));
        scene.remote(member(ADMIN, BOB, "leave"));
        let after = scene.remote(message(ADMIN, "he is gone"));
        let (late, tips) = (scene.history.add(&[&own], message(ADMIN, "on its way")), scene.tips());
        for (target, is_synced) in [
            (&topic, false),
            (&after, false),
            (&others, false),
            (&own, true),
            (&own, false),
            (&late, false),
        ] {
            let content = json!({"redacts": target, "reason": "a last word"});
            let redaction =
                scene.history.add(&[&own], draft(BOB, "m.room.redaction", None, content));
            let commit = scene.push(&[&redaction]);
            assert!(!format!("{commit:?}").contains("a last word"));
            let synced = commit.iter().flat_map(|it| &it.timeline).filter(|it| !it.backfill);
            let named = Vec::from_iter(synced.map(|it| it.event.redacts.as_ref()));
            assert_eq!(named, Vec::from_iter(is_synced.then_some(Some(target))));
        }
        assert_eq!(scene.tips(), tips);
        scene.push(&[&late]);
        let redacted = [&topic, &after, &others, &own, &late].map(|it| scene.is_redacted(it));
        assert_eq!(redacted, [false, false, false, true, false]);
    }
}

/// `{oops <- Bob is kicked, he redacts}`, where `oops` comes last.
#[test]
fn a_soft_failed_redaction_waits_for_its_target() {
    let (mut scene, join) = Scene::joined(V11);
    let own = scene.history.append(message(BOB, "oops"));
    let kick = scene.history.append(member(ADMIN, BOB, "leave"));
    scene.receive(scene.claiming(&kick, &kick));
    let redaction = scene.history.add(&[&join], redaction(BOB, &own));
    assert_eq!(scene.push(&[&redaction]), None);
    scene.push(&[&own]);
    assert!(scene.is_redacted(&own));
}

/// `target <- redaction <- next`, where `target` comes after `redaction`, or after both.
#[test]
fn a_redaction_that_waited_for_its_target_is_listed_after_it() {
    for is_last in [false, true] {
        let (mut scene, join) = Scene::joined(V11);
        let target = scene.history.append(message(BOB, "oops"));
        let redaction = scene.history.append(redaction(BOB, &target));
        let next = scene.history.append(message(BOB, "never mind"));
        assert_eq!(scene.receive(scene.claiming(&redaction, &redaction)), None);
        if is_last {
            scene.push(&[&next]);
            scene.push(&[&target]);
        } else {
            assert_eq!(timeline(&scene.push(&[&target]).unwrap()), [&target, &redaction]);
            scene.push(&[&next]);
        }
        assert_eq!(scene.listed(), [join, target, redaction, next]);
    }
}

/// `target <- between <- redaction <- Ann joins`, fetched in two pages.
#[test]
fn a_redaction_at_the_start_of_a_page_is_listed_after_its_parent() {
    let mut scene = Scene::outside(V11);
    let [target, between] = ["oops", "between"].map(|it| scene.history.append(message(BOB, it)));
    let redaction = scene.history.append(redaction(BOB, &target));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    for page in [&[&redaction][..], &[&target, &between]] {
        let mut request = scene.history.push(page);
        scene.history.bridge_gap(&mut request, page[0]);
        scene.receive(ReceiveEvents { source: Source::Backfill, ..request });
    }
    assert_eq!(scene.listed(), [target, between, redaction, join]);
}

/// Among so many tips that they are not resolved after each event, an old leave of Bob's comes late.
#[test]
fn a_huge_batch_hides_nothing_that_current_state_allows() {
    let (mut scene, fork) = Scene::joined(V11);
    let mut events = Vec::from_iter((0..150).map(|number| {
        let user = format!("@user{number}:c.test");
        scene.history.add(&[&fork], member(&user, &user, "join"))
    }));
    events.push(scene.history.add(&[&fork], message(BOB, "deeper")));
    events.push(scene.history.append(member(BOB, BOB, "leave")));
    events.push(scene.history.add(&[&fork], member(BOB, BOB, "join")));
    events.extend(["1", "2", "3"].map(|body| scene.history.append(message(BOB, body))));
    let commit = scene.push(&Vec::from_iter(&events)).unwrap();
    assert_eq!(timeline(&commit).len(), events.len());
}

/// As above. Cara joins, but the room had closed on another branch, which undoes her join.
#[test]
fn a_huge_batch_shows_nothing_that_current_state_forbids() {
    const CARA: &str = "@cara:c.test";
    let (mut scene, fork) = Scene::joined(V11);
    let mut events = Vec::from_iter((0..150).map(|number| {
        let note = draft(ADMIN, "org.example.note", Some(&number.to_string()), json!({}));
        scene.history.add(&[&fork], note)
    }));
    let join = scene.history.add(&[&fork], member(CARA, CARA, "join"));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    events.extend([join.clone(), scene.history.add(&[&fork], closing)]);
    let spam = scene.history.add(&[&join], message(CARA, "spam"));
    let commit = scene.push(&Vec::from_iter(events.iter().chain([&spam]))).unwrap();
    assert_eq!(timeline(&commit), Vec::from_iter(&events));
}

/// `old <- hello <- Bob goes <- later <- Ann joins`, and a queue brings the first four after the join.
#[test]
fn a_message_from_before_our_join_is_history_although_its_sender_has_gone() {
    // Who removes Bob, how many events come at once, and how many in all.
    let cases = [
        (BOB, 1, 4, true),
        (ADMIN, 4, 4, true),
        (ADMIN, 1, 2, false),
        (ADMIN, 1, 4, true),
        (ADMIN, 2, 4, true),
    ];
    for ((by, batch, count, is_listed), is_repeated) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = Scene::outside(V11);
        if is_repeated {
            scene.history.append(member(ANN, ANN, "join"));
        }
        let drafts = [
            message(ADMIN, "old"),
            message(BOB, "hello"),
            member(by, BOB, "leave"),
            message(ADMIN, ""),
        ];
        let events = drafts.map(|draft| scene.history.append(draft));
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        // Until the rest comes, nothing tells a kicked user's message from one that he has backdated.
        for some in events[..count].chunks(batch) {
            let mut request = scene.history.push(&Vec::from_iter(some));
            scene.history.bridge_gap(&mut request, &events[0]);
            let is_synced = scene.receive(request).is_some_and(|it| !timeline(&it).is_empty());
            assert!(is_repeated || !is_synced);
        }
        let query = ReadEvent { room: scene.history.room.clone(), event: events[1].clone() };
        assert_eq!(scene.partition.read(query).unwrap().is_some(), is_listed);
    }
}
