//! What members' own push rules have a room look out for.

use std::sync::Arc;

use halyard_model::{Commit, CountingRules, Event, Json};
use halyard_rules::{Counting, PushRules};
use ruma::push::Ruleset;
use serde_json::{Value, json};

use crate::room::{Room, event, member, message, room_id, ruleset, user};

fn highlighting(name: &str, condition: Value) -> Ruleset {
    let actions = json!(["notify", { "set_tweak": "highlight" }]);
    ruleset(
        name,
        vec![("override", "own", json!({ "conditions": [condition], "actions": actions }))],
    )
}

fn keyword(name: &str, word: &str) -> Ruleset {
    highlighting(name, json!({ "kind": "event_match", "key": "content.body", "pattern": word }))
}

fn counting(name: &str, rules: &Ruleset) -> Option<Arc<CountingRules>> {
    Counting::default().with_rules(&PushRules::new(&user(name), rules)).in_room(&room_id())
}

fn highlights(room: &Room, name: &str, rules: &Ruleset) -> u64 {
    room.count(room.0.position(), name, counting(name, rules), 0).total().highlights
}

fn say(room: &mut Room, body: &str) -> Event {
    let event = message(&format!("at{}", room.0.position()), "ann", json!({ "body": body }));
    room.send([event.clone()]);
    event
}

#[test]
fn a_newcomers_keyword_applies_from_the_join_though_it_comes_later() {
    let (mut room, rules) = (Room::with(&["ann"]), keyword("bob", "cake"));
    say(&mut room, "cake");
    room.send([member("join", "bob", "join")]);
    (0..100).for_each(|nth| _ = say(&mut room, if nth % 2 == 0 { "cake" } else { "bread" }));
    room.watch("bob", &rules, true);
    assert!(room.body(room.0.position()).unread.amends());
    assert_eq!(highlights(&room, "bob", &rules), 50);
}

#[test]
fn a_keyword_outlasts_a_leader_and_ends_with_the_last_member_who_has_it() {
    let mut room = Room::with(&["ann", "bob", "cara"]);
    ["bob", "cara"].into_iter().for_each(|name| room.watch(name, &keyword(name, "cake"), false));
    room.0.drop_memos();
    room.send([member("bob-leaves", "bob", "leave")]);
    say(&mut room, "cake");
    assert_eq!(highlights(&room, "cara", &keyword("cara", "cake")), 1);
    room.send([member("cara-leaves", "cara", "leave")]);
    room.watch("cara", &keyword("cara", "cake"), true);
    say(&mut room, "cake");
    assert!(room.body(room.0.position()).unread.is_empty());
}

#[test]
fn a_rule_for_the_display_name_follows_the_name() {
    let mut room = Room::with(&["ann", "bob"]);
    let rules = highlighting("bob", json!({ "kind": "contains_display_name" }));
    room.watch("bob", &rules, false);
    for (expected, name) in (1..).zip(["Robert", "Bobby"]) {
        let content = Json::of(&json!({ "membership": "join", "displayname": name }));
        room.send([Event { content, ..member(name, "bob", "join") }]);
        ["bob", "robert", "bobby"].into_iter().for_each(|name| _ = say(&mut room, name));
        assert_eq!(highlights(&room, "bob", &rules), expected);
    }
}

#[test]
fn two_thousand_members_keywords_add_nothing_to_a_plain_message_or_a_redaction() {
    let names = Vec::from_iter((0..2000).map(|nth| format!("m{nth}")));
    let mut room = Room::with(&["ann"]);
    room.send(names.iter().map(|name| member(name, name, "join")));
    names.iter().for_each(|name| room.watch(name, &keyword(name, name), false));
    room.0.drop_memos();
    say(&mut room, "hello");
    assert!(room.body(room.0.position()).unread.is_empty());

    let to_all = say(&mut room, &(names.join(" ") + " ").repeat(5));
    let (said, redacted) = (room.0.position(), room.redact(to_all));
    for name in names.iter().step_by(199) {
        let rules = counting(name, &keyword(name, name));
        let before = room.count(said, name, rules.clone(), 0);
        assert_eq!(before.total().highlights, 1);
        let carried =
            before.after(&room.body(redacted), &user(name), rules.as_deref()).unwrap().total();
        assert_eq!((carried.notifications, carried.highlights), (1, 0));
    }
}

#[test]
fn a_keyword_counts_from_when_this_member_set_it_so_that_it_tells_nothing_of_others() {
    let (mut room, rules) = (Room::with(&["ann", "bob", "cara"]), keyword("bob", "cake"));
    room.watch("cara", &keyword("cara", "cake"), false);
    let early = say(&mut room, "cake");
    // His worker has the rule before the room has the watch.
    let (own, mut at) = (counting("bob", &rules), room.0.position());
    let mut carried = room.count(at, "bob", own.clone(), 0);
    let mut expect = |room: &Room, expected| {
        for (next, _, commit) in room.0.commits(at) {
            let Commit::Room(body) = commit else { continue };
            let followed = carried.clone().after(&body, &user("bob"), own.as_deref());
            (carried, at) =
                (followed.unwrap_or_else(|| room.count(next, "bob", own.clone(), 0)), next);
        }
        assert_eq!([carried.total().highlights, highlights(room, "bob", &rules)], [expected; 2]);
    };
    say(&mut room, "cake");
    expect(&room, 0);
    room.watch("bob", &rules, false);
    say(&mut room, "cake");
    expect(&room, 1);
    room.redact(early);
    expect(&room, 1);
    room.watch("bob", &ruleset("bob", Vec::new()), false);
    room.watch("bob", &rules, false);
    expect(&room, 0);
}

/// A known issue. This fails once it is fixed. That format had no watches, so a poll got no number.
#[test]
fn a_poll_that_format_4_stored_is_not_unread_for_a_member_whom_polls_notify() {
    let mut room = Room::with(&["ann", "bob"]);
    let rules =
        highlighting("bob", json!({ "kind": "event_match", "key": "type", "pattern": "poll" }));
    let poll = |name| event(name, "ann", "poll", json!({}));
    room.send([poll("before")]);
    room.0.migrate("alerts").unwrap();
    room.watch("bob", &rules, false);
    room.send([poll("after")]);
    assert_eq!(highlights(&room, "bob", &rules), 1);
}
