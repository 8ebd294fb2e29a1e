use halyard_history::RoomChange;
use halyard_model::{Cursor, Event, GapChanges, LateEvent, Position, TimelineEvent};
use halyard_protocol::history::{
    ReadActivity, ReadChanges, ReadEvent, ReadRelations, ReadTimeline,
};
use serde_json::json;

use crate::room::{Room, id, member, message, names, room_id, shown, state, whole_timeline};

fn say(name: &str) -> Event {
    message(name, "ann", json!({ "body": name }))
}

#[test]
fn paging_either_way_meets_each_event_once_through_backfill_and_gaps() {
    let mut room = Room::with(&[]);
    let first = room.send(["d", "e"].map(say));
    let timeline = ["f", "g"].map(say).map(shown).into();
    room.commit(RoomChange { timeline, gap: true, ..RoomChange::default() });
    for (before, earlier) in [("d", "bcd"), ("f", "exy"), ("b", "0ab"), ("x", "w")] {
        let names = earlier.chars().map(String::from);
        let timeline = names.clone().map(|it| TimelineEvent { backfill: true, ..shown(say(&it)) });
        let late = names.map(|name| LateEvent {
            id: id(&name),
            depth: name.as_bytes()[0].into(),
            written_ms: 0,
            parents: Vec::new(),
            memberships: Vec::new(),
            descendant: Some(id(before)),
        });
        let gaps = GapChanges { late: late.collect(), ..GapChanges::default() };
        room.commit(RoomChange { timeline: timeline.collect(), gaps, ..RoomChange::default() });
    }

    for (backwards, expected) in [(false, "0abcdewxy|fg"), (true, "g|fyxwedcba0")] {
        let mut query = ReadTimeline { backwards, limit: 3, ..whole_timeline() };
        let mut met = String::new();
        loop {
            let page = room.0.read(query.clone()).unwrap();
            for (entry, name) in page.entries.iter().zip(names(&page)) {
                met += &format!("{}{name}", if entry.gap { "|" } else { "" });
                *(if backwards { &mut query.before } else { &mut query.after }) = entry.cursor;
            }
            if !page.more {
                break;
            }
        }
        assert_eq!(met, expected);
    }

    assert_eq!(names(&room.0.read_at(first, whole_timeline()).unwrap()), ["d", "e"]);
    let between_commits = Cursor { position: first.next(), index: 0 };
    let later = room.0.read(ReadTimeline { after: between_commits, ..whole_timeline() });
    assert_eq!(names(&later.unwrap()), ["w", "x", "y", "f", "g"]);
    assert_eq!(room.0.read_at(first, ReadEvent { room: room_id(), event: id("f") }), Ok(None));
}

#[test]
fn a_notice_that_format_6_stored_reaches_only_a_reader_who_goes_on_from_before_it() {
    let mut room = Room::with(&[]);
    let spoken = room.send([say("last")]);
    let mut at = spoken;
    for number in 0..10 {
        let timeline = vec![TimelineEvent::late_notice(&[], number)];
        at = room.commit(RoomChange { timeline, gap: true, ..RoomChange::default() });
    }

    let newest = ReadTimeline { backwards: true, limit: 1, ..whole_timeline() };
    assert_eq!(names(&room.0.read(newest.clone()).unwrap()), ["last"]);
    assert_eq!(room.0.read(ReadActivity { room: room_id(), at }), Ok(spoken));
    let since = room.0.read(ReadTimeline { after: Cursor::end_of(spoken), ..newest }).unwrap();
    assert!(since.entries[0].gap);
}

#[test]
fn a_page_may_start_and_end_anywhere_in_a_long_commit() {
    let mut room = Room::with(&[]);
    let position = room.send((0..200).map(|index| say(&index.to_string())));
    for index in 0..197 {
        let [after, before] = [index, index + 3].map(|index| Cursor { position, index });
        let page = room.0.read(ReadTimeline { after, before, ..whole_timeline() }).unwrap();
        assert_eq!(names(&page), [index + 1, index + 2].map(|index| index.to_string()));
    }
}

#[test]
fn a_redaction_reaches_old_bodies_and_the_next_events_prev_content() {
    let mut room = Room::with(&[]);
    let rude = state("rude", "m.room.topic", json!({ "topic": "secret" }));
    let mut polite = state("polite", "m.room.topic", json!({ "topic": "hello" }));
    polite.unsigned.replaces_state = Some(rude.id.clone());
    polite.unsigned.prev_content = Some(rude.content.clone());
    let first = room.send([rude.clone()]);
    room.send([polite]);
    let redaction = room.redact(rude);

    assert_eq!(room.body(redaction).redacted.len(), 2);
    let everything = (room.0.commits(Position(0)), room.0.read(whole_timeline()));
    assert!(!format!("{everything:?}").contains("secret"));
    let event = room.0.read(ReadEvent { room: room_id(), event: id("rude") }).unwrap().unwrap();
    assert_eq!(event.cursor, Cursor { position: first, index: 0 });
}

#[test]
fn relations_are_filtered_and_end_with_a_redaction() {
    let mut room = Room::with(&[]);
    let child = |name, rel_type| {
        message(
            name,
            "ann",
            json!({ "m.relates_to": { "rel_type": rel_type, "event_id": "$root" } }),
        )
    };
    room.send([say("root"), child("reply", "m.thread"), say("other"), child("edit", "m.replace")]);
    let children = |room: &Room, rel_type: Option<&str>, event_type: Option<&str>| {
        let ReadTimeline { after, before, backwards, limit, .. } = whole_timeline();
        let (rel_type, event_type) = (rel_type.map(Into::into), event_type.map(Into::into));
        let (id, parent) = (room_id(), id("root"));
        let query = ReadRelations {
            recurses: false,
            room: id,
            parent,
            rel_type,
            event_type,
            after,
            before,
            backwards,
            limit,
        };
        names(&room.0.read(query).unwrap()).join(" ")
    };
    assert_eq!(children(&room, None, None), "reply edit");
    assert_eq!(children(&room, Some("m.thread"), Some("m.room.message")), "reply");
    assert_eq!(children(&room, Some("m.thread"), Some("m.sticker")), "");
    room.redact(child("reply", "m.thread"));
    assert_eq!(children(&room, None, None), "edit");
}

#[test]
fn a_message_brings_its_senders_member_event_as_it_then_reads() {
    let mut room = Room::with(&["ann"]);
    let sender_of = |room: &mut Room, name: &str| {
        let position = room.send([say(name)]);
        room.body(position).sender.clone().unwrap()
    };
    assert_eq!(sender_of(&mut room, "first").id, id("join0"));
    let renamed = member("renamed", "ann", "join");
    room.send([renamed.clone()]);
    assert_eq!(*sender_of(&mut room, "second"), renamed);
    room.redact(renamed);
    assert!(sender_of(&mut room, "third").unsigned.redacted_because.is_some());
}

#[test]
fn totals_read_as_they_were_at_each_position() {
    let mut room = Room::with(&["ann"]);
    let positions = [
        room.send([say("one")]),
        room.send([member("join", "bob", "join")]),
        room.send((0..70).map(|number| say(&format!("more{number}")))),
        room.send([say("last")]),
    ];
    let totals = positions.map(|upto| {
        let changes = room.0.read(ReadChanges { room: room_id(), after: upto, upto }).unwrap();
        (changes.totals.joined, changes.totals.tally.notifying)
    });
    assert_eq!(totals, [(1, 1), (2, 1), (2, 71), (2, 72)]);
}
