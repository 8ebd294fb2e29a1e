use halyard_history::RoomChange;
use halyard_model::{
    Audience, Count, Error, Event, Ignored, Membership, Position, Receipt, THREADS_LISTED,
    TimelineEvent, Visibility,
};
use halyard_protocol::history::{
    AdmitReader, CountedRooms, Forget, ReadReceipts, RoomOf, RoomsOf, SetLateReceipt,
};
use serde_json::json;

use crate::room::{Room, event, id, member, message, room_id, shown, state, user};

#[test]
fn counts_follow_the_default_push_rules() {
    let mut room = Room::with(&["ann", "bob", "cara"]);
    room.send([
        state("create", "m.room.create", json!({ "room_version": "11" })),
        state("levels", "m.room.power_levels", json!({ "users": { "@ann:here": 50 } })),
    ]);
    let edit = json!({ "m.relates_to": { "rel_type": "m.replace", "event_id": "$0" } });
    let cases = [
        ("ann", "m.room.message", json!({}), (1, 0)),
        ("ann", "m.room.encrypted", json!({}), (2, 0)),
        ("ann", "m.room.message", json!({ "msgtype": "m.notice" }), (2, 0)),
        ("ann", "m.room.encrypted", edit, (2, 0)),
        ("ann", "m.reaction", json!({}), (2, 0)),
        (
            "ann",
            "m.room.message",
            json!({ "m.mentions": { "user_ids": [7, "@bob:here"] } }),
            (3, 1),
        ),
        ("ann", "m.room.message", json!({ "m.mentions": { "room": true } }), (4, 2)),
        ("cara", "m.room.message", json!({ "m.mentions": { "room": true } }), (5, 2)),
        ("bob", "m.room.message", json!({ "m.mentions": { "user_ids": ["@bob:here"] } }), (0, 0)),
    ];
    for (number, (sender, kind, content, unread)) in cases.into_iter().enumerate() {
        room.send([event(&number.to_string(), sender, kind, content)]);
        assert_eq!(room.unread("bob"), unread, "after event {number}");
    }
}

#[test]
fn a_joiner_starts_from_their_own_join_even_inside_a_commit() {
    let mut room = Room::with(&["ann"]);
    let say = |name| message(name, "ann", json!({}));
    room.send([say("a"), member("join", "bob", "join"), say("b")]);
    assert_eq!(room.unread("bob"), (1, 0));
}

#[test]
fn a_receipt_moves_forward_only_and_replaces_the_last() {
    let mut room = Room::with(&["ann", "bob", "cara:far"]);
    let mention = json!({ "m.mentions": { "user_ids": ["@bob:here"] } });
    room.send(["a", "b", "c"].map(|name| message(name, "ann", mention.clone())));
    for (event, unread) in [("a", (2, 2)), ("b", (1, 1)), ("a", (1, 1))] {
        room.receipt("bob", event).unwrap();
        assert_eq!(room.unread("bob"), unread);
    }
    let all = ReadReceipts { room: room_id(), after: Position(0), upto: room.0.position() };
    assert!(
        room.0.read(all).unwrap().iter().map(|receipt| receipt.value.event.as_str()).eq(["$b"])
    );
    assert!(room.0.commits(room.0.position().previous())[0].1.outgoing);

    assert!(matches!(room.receipt("stranger", "a"), Err(Error::Refused { status: 403, .. })));
    assert!(matches!(room.receipt("bob", "unknown"), Err(Error::Refused { status: 404, .. })));
    assert_eq!(room.receipt("cara:far", "unknown"), Ok(()));
}

#[test]
fn a_late_receipt_replaces_none_that_was_sent_since() {
    let mut room = Room::with(&["ann", "cara:far"]);
    for (event, ts, standing) in [("b", 2, "$b"), ("a", 1, "$b"), ("c", 3, "$c")] {
        let (user, event) = (user("cara:far"), id(event));
        let receipt = Receipt { user, private: false, thread: None, event, ts };
        room.0.write(SetLateReceipt { room: room_id(), receipt }).unwrap();
        let all = ReadReceipts { room: room_id(), after: Position(0), upto: room.0.position() };
        assert!(room.0.read(all).unwrap().iter().map(|it| it.value.event.as_str()).eq([standing]));
    }
}

#[test]
fn a_redaction_withdraws_an_unread_message_once() {
    let mut room = Room::with(&["ann", "bob", "cara"]);
    let mention = json!({ "m.mentions": { "user_ids": ["@bob:here", "@cara:here"] } });
    let [first, second] = ["a", "b"].map(|name| message(name, "ann", mention.clone()));
    room.send([first.clone(), second]);
    room.receipt("cara", "a").unwrap();
    for _ in 0..2 {
        room.redact(first.clone());
        assert_eq!((room.unread("bob"), room.unread("cara")), ((1, 1), (1, 1)));
    }
    room.receipt("bob", "b").unwrap();
    assert_eq!(room.unread("bob"), (0, 0));
}

#[test]
fn a_receipt_that_is_overwritten_after_the_horizon_is_read_as_it_was_or_not_at_all() {
    let mut room = Room::with(&["ann", "bob"]);
    let names = Vec::from_iter((0..10).map(|number| number.to_string()));
    let before = room.send(names.iter().map(|name| message(name, "ann", json!({}))));
    let at = Vec::from_iter(names.iter().map(|name| {
        room.receipt("bob", name).unwrap();
        room.0.position()
    }));
    let read = |after, upto, horizon| {
        let receipts = room.0.read_at(horizon, ReadReceipts { room: room_id(), after, upto });
        receipts.map(|receipts| {
            Vec::from_iter(receipts.into_iter().map(|one| one.value.event.to_string()))
        })
    };
    assert_eq!(read(before, at[8], at[8]).unwrap(), ["$8"]);
    assert_eq!(read(at[3], at[4], at[9]).unwrap(), ["$4"]);
    assert!(read(at[4], at[4], at[9]).unwrap().is_empty());
    // The first two are no longer kept.
    assert_eq!(read(before, at[0], at[2]).unwrap(), ["$2"]);
    assert!(matches!(read(before, at[0], at[1]), Err(Error::Overloaded { .. })));
}

#[test]
fn a_receipt_is_read_as_it_was_however_many_await_the_log() {
    let mut room = Room::with(&["ann", "bob"]);
    let names = Vec::from_iter((0..40).map(|number| number.to_string()));
    room.send(names.iter().map(|name| message(name, "ann", json!({}))));
    room.receipt("bob", "0").unwrap();
    let all = all_receipts(&room);
    room.0.is_log_full = true;
    for name in &names[1..] {
        room.receipt("bob", name).unwrap();
        let read = room.0.read_at(all.upto, all.clone()).unwrap();
        assert!(read.iter().map(|it| it.value.event.as_str()).eq(["$0"]));
    }
}

fn all_receipts(room: &Room) -> ReadReceipts {
    ReadReceipts { room: room_id(), after: Position(0), upto: room.0.position() }
}

fn make_up_threads(room: &mut Room, name: &str, threads: std::ops::Range<usize>) {
    for thread in threads {
        room.receipt_in(Some(format!("$thread{thread:04}")), name, "unknown").unwrap();
    }
}

#[test]
fn a_user_of_another_server_has_receipts_for_only_the_newest_threads() {
    let mut room = Room::with(&["ann", "eve:far"]);
    room.0.finalize();
    room.receipt("eve:far", "unknown").unwrap();
    room.receipt_in(Some("main".into()), "eve:far", "unknown").unwrap();
    make_up_threads(&mut room, "eve:far", 0..300);
    let threads = room.0.read(all_receipts(&room)).unwrap().into_iter().map(|it| it.value.thread);
    let newest = (200..300).map(|thread| Some(format!("$thread{thread:04}")));
    assert!(threads.eq([None, Some("main".into())].into_iter().chain(newest)));
    // One that is stored already would change nothing.
    let before = room.0.position();
    make_up_threads(&mut room, "eve:far", 200..300);
    assert_eq!(room.0.position(), before);
    make_up_threads(&mut room, "eve:far", 199..200);
    assert_ne!(room.0.position(), before);
}

#[test]
fn a_read_holds_a_bounded_number_of_other_servers_threads_and_every_other_receipt() {
    let names = Vec::from_iter((0..25).map(|number| format!("eve{number}:far")));
    let mut room = Room::with(&Vec::from_iter(names.iter().map(String::as_str).chain(["ann"])));
    room.send([message("root", "ann", json!({}))]);
    room.receipt_in(Some("$root".into()), "ann", "root").unwrap();
    room.receipt(&names[0], "root").unwrap();
    // Before the finalize all are stored, as by an earlier release.
    make_up_threads(&mut room, &names[0], 100..400);
    assert_eq!(room.0.read(all_receipts(&room)).unwrap().len(), 102);
    let [few, many] = [&names[..20], &names[20..]].map(|names| {
        names.iter().for_each(|name| make_up_threads(&mut room, name, 0..100));
        let all = room.0.read(all_receipts(&room)).unwrap();
        assert_eq!(
            (all.len(), all.iter().filter(|it| it.value.event == "$root").count()),
            (2002, 2)
        );
        room.0.bytes_read(all_receipts(&room))
    });
    assert!(many < few + few / 10, "{few} and {many}");
}

#[test]
fn loading_a_user_costs_no_more_after_ten_times_as_many_changes_of_membership() {
    for cycle in [&["invite"][..], &["invite", "leave"], &["invite", "join", "leave"]] {
        let mut room = Room::with(&["ann"]);
        let mut changes = cycle.iter().cycle().enumerate();
        let [few, many] = [600, 5400].map(|count| {
            for (number, membership) in changes.by_ref().take(count) {
                room.send([member(&format!("change{number}"), "bob", membership)]);
            }
            room.0.bytes_read(RoomOf { room: room_id(), user: user("bob") })
        });
        assert!(many < 2 * few, "{cycle:?}: {few} bytes, and then {many}");
    }
}

#[test]
fn a_mark_or_a_forgetting_that_is_overwritten_after_the_horizon_stays_within_it() {
    let mut room = Room::with(&["ann", "bob"]);
    let forget = || Forget { room: room_id(), user: user("bob") };
    room.send([message("first", "ann", json!({})), member("leave", "bob", "leave")]);
    room.0.write(forget()).unwrap();
    let horizon = room.0.position();
    for number in 0..10 {
        room.0.write(forget()).unwrap();
        room.send([message(&number.to_string(), "ann", json!({}))]);
    }
    let standing = |name| {
        room.0.read_at(horizon, RoomOf { room: room_id(), user: user(name) }).unwrap().unwrap()
    };
    assert!(standing("bob").forgotten);
    assert_eq!(room.unread_at(horizon, "ann", &Ignored::new()).total(), Count::default());
}

#[test]
fn counts_are_those_of_the_horizon_however_often_the_mark_has_moved_since() {
    let mut room = Room::with(&["ann", "bob"]);
    let mut horizons = Vec::new();
    for number in 0..40 {
        horizons.push(room.send([message(&format!("ask{number}"), "ann", json!({}))]));
        room.send([message(&format!("answer{number}"), "bob", json!({}))]);
    }
    for horizon in horizons {
        assert_eq!(room.unread_at(horizon, "bob", &Ignored::new()).total().notifications, 1);
    }
}

#[test]
fn threads_beyond_those_listed_still_count_and_come_up_as_others_are_read() {
    let mut room = Room::with(&["ann", "bob"]);
    let roots = Vec::from_iter((0..THREADS_LISTED + 2).map(|number| format!("root{number}")));
    room.send(roots.iter().map(|root| message(root, "bob", json!({}))));
    let mut followed = room.unread_at(room.0.position(), "bob", &Ignored::new());
    for root in &roots {
        let relation = json!({ "rel_type": "m.thread", "event_id": format!("${root}") });
        let at =
            room.send([message(&format!("in{root}"), "ann", json!({ "m.relates_to": relation }))]);
        let stored = || room.unread_at(at, "bob", &Ignored::new());
        followed = followed.after(&room.body(at), &user("bob"), None).unwrap_or_else(stored);
    }
    let listed = |room: &Room| room.unread_at(room.0.position(), "bob", &Ignored::new()).threads;
    assert_eq!(followed.total().notifications, roots.len() as u64);
    assert_eq!(room.unread("bob"), (roots.len() as u64, 0));
    assert_eq!(followed.threads, listed(&room));
    assert_eq!(
        (listed(&room).len(), listed(&room).contains_key(&id("root1"))),
        (THREADS_LISTED, false)
    );

    room.receipt_in(Some("$root50".into()), "bob", "inroot50").unwrap();
    assert_eq!(
        (listed(&room).len(), listed(&room).contains_key(&id("root1"))),
        (THREADS_LISTED, true)
    );
}

#[test]
fn a_thread_can_be_marked_read_without_its_root_but_not_without_a_reply() {
    let mut room = Room::with(&["ann", "bob"]);
    let reply = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": "$older" } });
    room.send([message("reply", "ann", reply)]);
    assert!(room.receipt_in(Some("$invented".into()), "bob", "reply").is_err());
    assert_eq!(room.unread("bob"), (1, 0));
    room.receipt_in(Some("$older".into()), "bob", "reply").unwrap();
    assert_eq!(room.unread("bob"), (0, 0));
}

#[test]
fn a_receipt_is_taken_only_for_a_thread_that_its_event_is_in() {
    let mut room = Room::with(&["ann", "bob"]);
    let child = |name, rel_type, parent| {
        message(
            name,
            "ann",
            json!({ "m.relates_to": { "rel_type": rel_type, "event_id": id(parent) } }),
        )
    };
    room.send(["one", "two", "plain"].map(|name| message(name, "ann", json!({ "body": name }))));
    room.send([
        child("other", "m.thread", "two"),
        child("reply", "m.thread", "one"),
        child("gone", "m.thread", "one"),
        child("edit", "m.replace", "reply"),
        child("of_edit", "m.annotation", "edit"),
        child("of_root", "m.annotation", "one"),
        child("of_unknown", "m.annotation", "unknown"),
    ]);
    room.redact(child("gone", "m.thread", "one"));
    for (event, taken) in [
        ("plain", &["main"][..]),
        ("one", &["main", "$one"]),
        ("reply", &["$one"]),
        ("gone", &["main", "$one"]),
        ("edit", &["$one"]),
        ("of_edit", &["$one"]),
        ("of_root", &["main", "$one"]),
        ("of_unknown", &["main", "$one", "$two"]),
    ] {
        for thread in ["main", "$one", "$two"] {
            let result = room.receipt_in(Some(thread.into()), "bob", event);
            assert_eq!(result.is_ok(), taken.contains(&thread), "{event} in {thread}: {result:?}");
        }
    }
}

#[test]
fn a_worker_leaves_it_to_the_store_when_an_unlisted_thread_may_come_up() {
    let mut room = Room::with(&["ann", "bob"]);
    let roots = Vec::from_iter((0..=THREADS_LISTED).map(|number| format!("root{number}")));
    room.send(roots.iter().map(|root| message(root, "bob", json!({}))));
    let reply = |name: &str, root: &str| {
        let relation = json!({ "rel_type": "m.thread", "event_id": format!("${root}") });
        message(name, "ann", json!({ "m.relates_to": relation }))
    };
    room.send(roots.iter().map(|root| reply(&format!("in{root}"), root)));
    let nobody = &Ignored::new();
    let mut before = room.unread_at(room.0.position(), "bob", nobody);
    for (root, is_listed) in [("root7", true), ("root0", false)] {
        let at = room.send([reply(&format!("again{root}"), root)]);
        let stored = room.unread_at(at, "bob", nobody);
        let followed = before.after(&room.body(at), &user("bob"), None).unwrap();
        assert_eq!(followed.total(), stored.total());
        let followed = followed.lists_newest_threads().then_some(followed.threads);
        assert_eq!(stored.threads[&id(root)].count.notifications, 2);
        assert_eq!(followed.as_ref(), is_listed.then_some(&stored.threads));
        before = stored;
    }
}

#[test]
fn an_event_counts_only_for_those_who_may_see_it() {
    let reply = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": "$seen" } });
    let mention = json!({ "m.mentions": { "user_ids": ["@bob:here"] } });
    for content in [json!({}), reply, mention] {
        let mut room = Room::with(&["ann", "bob", "cara"]);
        let nobody = &Ignored::new();
        let say = |name| message(name, "ann", content.clone());
        let before_bob =
            Audience { visibility: Visibility::Joined, exceptions: vec![(user("bob"), None)] };
        let hidden = TimelineEvent { audience: before_bob, ..shown(say("hidden")) };
        let steps = [
            (room.send([message("seen", "ann", json!({}))]), [1, 1]),
            (room.commit(RoomChange { timeline: vec![hidden], ..RoomChange::default() }), [1, 2]),
            (room.send([say("later")]), [2, 3]),
            (room.redact(say("hidden")), [2, 2]),
        ];
        for (at, counts) in steps {
            for (name, count) in ["bob", "cara"].into_iter().zip(counts) {
                let stored = room.unread_at(at, name, nobody).total();
                assert_eq!(stored.notifications, count, "{name} at {at} with {content}");
                let before = room.unread_at(at.previous(), name, nobody);
                let carried = before.after(&room.body(at), &user(name), None);
                assert_eq!(carried.unwrap().total(), stored);
            }
        }
    }
}

#[test]
fn an_event_that_never_counted_lowers_no_count_when_it_is_admitted_and_redacted() {
    let mut room = Room::with(&["ann", "bob"]);
    let say = |name| message(name, "ann", json!({}));
    let audience =
        Audience { visibility: Visibility::Joined, exceptions: vec![(user("bob"), None)] };
    let timeline = vec![TimelineEvent { audience, ..shown(say("hidden")) }];
    room.commit(RoomChange { timeline, ..RoomChange::default() });
    room.send([say("seen")]);
    let events = vec![(id("hidden"), Membership::Join)];
    room.0.write(AdmitReader { room: room_id(), user: user("bob"), events }).unwrap();
    let before = room.unread_at(room.0.position(), "bob", &Ignored::new());
    let at = room.redact(say("hidden"));
    assert_eq!(room.unread("bob"), (1, 0));
    let carried = before.after(&room.body(at), &user("bob"), None);
    assert_eq!(carried.map_or(1, |it| it.total().notifications), 1);
}

#[test]
fn a_members_own_state_event_reads_the_room_unless_the_server_may_send_it_later() {
    let mut room = Room::with(&["ann", "bob"]);
    let kick = Event { sender: user("ann"), ..member("kick", "cara", "leave") };
    let topic = state("topic", "m.room.topic", json!({}));
    let invite = |id, to| Event { sender: user("ann"), ..member(id, to, "invite") };
    let (near, far) = (invite("near", "dan"), invite("far", "fay:far"));
    let renamed = member("renamed", "ann", "join");
    for (own, unread) in [(topic, 0), (kick, 0), (near, 0), (renamed, 1), (far, 2)] {
        room.send([message(&format!("before{}", &own.id.as_str()[1..]), "bob", json!({}))]);
        room.send([own]);
        assert_eq!(room.unread("ann"), (unread, 0));
    }
}

#[test]
fn every_unread_mention_is_a_highlight_however_many_follow() {
    let mut room = Room::with(&["ann", "bob"]);
    let mention = json!({ "m.mentions": { "user_ids": ["@bob:here"] } });
    let say = |number: usize| message(&number.to_string(), "ann", mention.clone());
    room.send((0..5050).map(say));
    room.redact(say(0));
    assert_eq!(room.unread("bob"), (5049, 5049));
}

#[test]
fn each_reply_counts_in_its_thread_however_many_follow_and_a_load_reads_none_of_them() {
    let mut room = Room::with(&["ann", "bob", "cara"]);
    let reply = |number: usize| {
        let root = format!("$root{}", if number < 5050 { 0 } else { number / 10 });
        let content = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": root } });
        message(&number.to_string(), if number == 1 { "cara" } else { "ann" }, content)
    };
    room.send((0..5050).map(reply));
    let at = room.redact(reply(0));
    for (ignored, left) in [(Ignored::new(), 5049), ([user("cara")].into(), 5048)] {
        let unread = room.unread_at(at, "bob", &ignored);
        assert_eq!(unread.threads[&id("root0")].count.notifications, left);
        assert!(unread.main.is_empty());
    }
    room.send((5050..10_050).map(reply));
    assert_eq!(room.unread("bob"), (10_049, 0));
    let loaded = room.0.bytes_read(RoomsOf::counted([(user("bob"), CountedRooms::ALL)]));
    assert!(loaded < 5000, "a load reads {loaded} bytes");
}

#[test]
fn a_load_counts_a_room_only_if_it_has_changed_since_the_token() {
    let mut room = Room::with(&["ann", "bob"]);
    room.send([message("hello", "ann", json!({}))]);
    let tokens = [room.0.position().previous(), room.0.position()];
    let loaded = room
        .0
        .read(RoomsOf::counted(tokens.map(|it| (user("bob"), CountedRooms::Lively(it)))))
        .unwrap();
    let counts = loaded.iter().map(|rooms| Some(rooms[0].unread.as_ref()?.total().notifications));
    assert_eq!(Vec::from_iter(counts), [Some(1), None]);
}
