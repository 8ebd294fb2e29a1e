//! What a device is told about its rooms.

use std::{sync::Arc, time::Duration};

use halyard_model::*;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, counts::mute, world::*};

/// Ann has synced once, and shares room `r` with Bob.
pub async fn ann_and_bob() -> (World, halyard_worker::Worker<World>, Client) {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    world.send("r", [encryption(), member("bob", "join"), member("ann", "join")]);
    ann.sync(&worker).await;
    (world, worker, ann)
}

#[tokio::test(start_paused = true)]
async fn a_deleted_member_wakes_the_poll_with_the_same_tombstone_on_any_worker() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (poll, mut elsewhere) = (ann.park(&worker).await, ann.clone());
    world.commit("r", Change::resolving(StateKey::member(user("bob")), None), |_| {});
    let response = ann.woken(poll).await;
    let tombstone = &joined(&response, "r")["state_after"]["events"][0];
    assert_eq!(tombstone["content"], json!({"membership": "leave"}));
    assert_eq!(tombstone["unsigned"], json!({"org.halyard.deleted": true}));
    assert_eq!(response["device_lists"]["left"], json!([user("bob")]));
    assert_eq!(elsewhere.sync(&world.worker()).await, response);
}

#[tokio::test(start_paused = true)]
async fn state_is_listed_under_each_name_asked_for_even_when_empty() {
    let (world, worker, mut ann) = ann_and_bob().await;
    ann.params.dialect.unstable = true;
    world.send("r", [message("bob", "hi")]);
    let response = ann.sync(&worker).await;
    assert_eq!(joined(&response, "r")["state_after"], json!({"events": []}));
    assert_eq!(joined(&response, "r")["org.matrix.msc4222.state_after"], json!({"events": []}));
    assert!(joined(&response, "r")["state"].is_null());
}

#[tokio::test(start_paused = true)]
async fn the_commit_that_removes_the_user_shows_nothing_else() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut change =
        Change::of([event("bob", "m.room.topic", Some(""), json!({"topic": "secret"}))]);
    change.state.insert(StateKey::member(user("ann")), None);
    world.commit("r", change, |_| {});
    world.send("r", [member("bob", "join"), message("bob", "later")]);
    let response = ann.sync(&worker).await;
    let left = &response["rooms"]["leave"][room("r").as_str()];
    assert_eq!(pluck(&left["state_after"], "/state_key"), [user("ann")]);
    assert_eq!(left["timeline"]["events"], json!([]));
    assert!(ann.sync(&worker).await["rooms"].is_null());
}

#[tokio::test(start_paused = true)]
async fn left_rooms_are_in_an_initial_sync_only_if_asked_for() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [member("ann", "leave")]);
    ann.params.since = None;
    let mut archivist = ann.clone().filtered(json!({"room": {"include_leave": true}}));
    assert!(ann.sync(&worker).await["rooms"].is_null());
    archivist.sync(&worker).await;
    assert_eq!(archivist.rooms[room("r").as_str()].state.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_invite_shows_an_outline_and_declining_it_shows_only_that() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let name = event("bob", "m.room.name", Some(""), json!({"name": "Party"}));
    world.send("p", [member("bob", "join"), member("cara", "join"), name, message("bob", "hush")]);
    let poll = ann.park(&worker).await;
    world.send(
        "p",
        [event("bob", MEMBER, Some(user("ann").as_str()), json!({"membership": "invite"}))],
    );
    let response = ann.woken(poll).await;
    let outline = &response["rooms"]["invite"][room("p").as_str()]["invite_state"];
    assert_eq!(pluck(outline, "/state_key"), ["", "@bob:here", "@ann:here"]);

    world.send("p", [message("bob", "hush"), member("ann", "leave")]);
    let response = ann.sync(&worker).await;
    let left = &response["rooms"]["leave"][room("p").as_str()];
    assert_eq!(pluck(&left["timeline"], "/sender"), [user("ann")]);
    assert_eq!(pluck(&left["state_after"], "/state_key"), [user("ann")]);
}

#[tokio::test(start_paused = true)]
async fn a_gap_or_the_limit_makes_the_timeline_limited_just_before_prev_batch() {
    let (world, worker, ann) = ann_and_bob().await;
    let mut ann = ann.filtered(json!({"room": {"timeline": {"limit": 2}}}));
    world.send("r", ["1", "2", "3"].map(|body| message("bob", body)));
    let response = ann.sync(&worker).await;
    let timeline = &joined(&response, "r")["timeline"];
    assert_eq!((bodies(&response, "r"), &timeline["limited"]), (vec!["2", "3"], &json!(true)));
    let page = worker
        .tokens()
        .parse_page(timeline["prev_batch"].as_str().unwrap(), &world.lock().frontier)
        .unwrap();
    assert_eq!(page.upper_bound(), Cursor { position: world.position(), index: 1 });

    world.send("r", [message("bob", "before the gap")]);
    world.commit("r", Change::of([message("bob", "after")]), |commit| commit.gap = true);
    let response = ann.sync(&worker).await;
    assert_eq!(bodies(&response, "r"), ["after"]);
    assert_eq!(joined(&response, "r")["timeline"]["limited"], true);
}

#[tokio::test(start_paused = true)]
async fn filters_hide_events_without_hiding_state_or_waking_the_poll() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let timeline =
        json!({"not_types": ["x.*"], "not_senders": [user("cara")], "contains_url": false});
    let filter = json!({"room": {"timeline": timeline, "not_rooms": [room("o")], "state": {"not_types": ["y"]}}});
    world.lock().history.filters.insert("1".to_owned(), Json::of(&filter));
    ann.params.filter = Some("1".into());
    let poll = ann.park(&worker).await;
    world.send("o", [member("ann", "join")]);
    let hidden =
        [message("cara", "no"), event("bob", "m.room.message", None, json!({"url": "mxc://"}))];
    // As notices would, they leave the counts alone.
    world.commit("r", Change::of(hidden.clone()), |commit| commit.totals.tally.notifying -= 2);
    world.commit(
        "r",
        Change::resolving(StateKey::new("y", ""), Some(event("bob", "y", Some(""), json!({})))),
        |_| {},
    );
    sleep(POLL / 2).await;
    world.send("r", [event("bob", "x.state", Some(""), json!({}))]);
    let response = ann.woken(poll).await;
    assert_eq!(response["rooms"]["join"].as_object().unwrap().len(), 1);
    assert_eq!(joined(&response, "r")["timeline"]["events"], json!([]));
    assert_eq!(pluck(&joined(&response, "r")["state_after"], "/type"), ["x.state"]);

    let poll = ann.park(&worker).await;
    world.send("r", hidden);
    let response = ann.woken(poll).await;
    assert_eq!(joined(&response, "r")["timeline"]["events"], json!([]));
    assert_eq!(joined(&response, "r")["unread_notifications"]["notification_count"], 2);
}

#[tokio::test(start_paused = true)]
async fn only_the_sending_device_sees_its_transaction_id() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut laptop = Client { access_token: world.log_in("ann", "laptop"), ..ann.clone() };
    let mut sent = message("ann", "hi");
    Arc::make_mut(&mut sent).unsigned.transaction =
        Some(Transaction { device: "ann".into(), id: "t1".into() });
    world.send("r", [sent]);
    for (device, ids) in [(&mut ann, &["t1"][..]), (&mut laptop, &[])] {
        let response = device.sync(&worker).await;
        assert_eq!(pluck(&joined(&response, "r")["timeline"], "/unsigned/transaction_id"), ids);
    }
}

#[tokio::test(start_paused = true)]
async fn a_redaction_corrects_what_was_fetched_and_what_was_read() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (old, new) = (message("bob", "old secret"), message("bob", "new secret"));
    ann.params.since = None;
    world.send("r", [old.clone()]);
    let workers = [worker, world.worker()];
    for said in [None, Some(&new)] {
        world.send("r", said.cloned());
        for worker in &workers {
            assert!(ann.clone().sync(worker).await.to_string().contains("old secret"));
        }
    }
    for target in [old, new] {
        let redacted = Arc::new(Event { content: Json::empty_object(), ..(*target).clone() });
        world.commit("r", Change::default(), |commit| commit.redacted.push(redacted));
        for worker in &workers {
            assert!(!ann.clone().sync(worker).await.to_string().contains(target.content.as_str()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_came_with_a_message_gives_way_to_a_change_or_a_redaction() {
    let (world, worker, ann) = ann_and_bob().await;
    let mut ann = ann.filtered(json!({"room": {"state": {"lazy_load_members": true}}}));
    let named = |name| {
        let content = json!({"membership": "join", "displayname": name});
        event("bob", MEMBER, Some(user("bob").as_str()), content)
    };
    let mut names_after_messages = async |count| {
        ann.sync(&worker).await;
        world.send("r", (0..count).map(|_| message("bob", "hi")));
        let response = ann.sync(&worker).await;
        pluck(&joined(&response, "r")["state_after"], "/content/displayname").join(",")
    };
    let (old, new) = (named("Old"), named("New"));
    world.send("r", [old]);
    assert_eq!(names_after_messages(1).await, "Old");
    // Two messages in one commit bring no sender of their own.
    world.send("r", [new.clone()]);
    assert_eq!(names_after_messages(2).await, "New");
    assert_eq!(names_after_messages(1).await, "New");
    let redacted = Event { content: Json::of(&json!({"membership": "join"})), ..(*new).clone() };
    world.commit("r", Change::default(), |commit| commit.redacted.push(redacted.into()));
    assert_eq!(names_after_messages(2).await, "");
}

#[tokio::test(start_paused = true)]
async fn a_room_without_a_name_has_heroes_whose_member_events_a_lazy_client_gets() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [member("cara", "invite"), message("ann", "hi")]);
    ann = ann.filtered(
        json!({"room": {"timeline": {"limit": 1}, "state": {"lazy_load_members": true}}}),
    );
    ann.params.since = None;
    let response = ann.clone().sync(&worker).await;
    let summary = json!({"m.joined_member_count": 2, "m.invited_member_count": 1, "m.heroes": [user("bob"), user("cara")]});
    assert_eq!(joined(&response, "r")["summary"], summary);
    assert_eq!(pluck(&joined(&response, "r")["state_after"], "/content/membership").len(), 3);

    world.send("r", [event("ann", "m.room.name", Some(""), json!({"name": "Ours"}))]);
    let response = ann.sync(&worker).await;
    assert!(joined(&response, "r")["summary"]["m.heroes"].is_null());
    assert_eq!(pluck(&joined(&response, "r")["state_after"], "/content/membership").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn full_state_answers_at_once_with_unchanged_keys_and_deletions() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("quiet", [member("ann", "join")]);
    ann.sync(&worker).await;
    world.commit("r", Change::resolving(StateKey::member(user("bob")), None), |_| {});
    ann.params.full_state = true;
    let response = ann.sync(&worker).await;
    assert_eq!(pluck(&joined(&response, "r")["state_after"], "/type").len(), 3);
    assert_eq!(joined(&response, "quiet")["timeline"]["events"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn receipts_are_folded_and_private_ones_go_only_to_their_owner() {
    let (world, worker, mut ann) = ann_and_bob().await;
    for (name, private, event) in
        [("bob", false, "$1"), ("bob", false, "$2"), ("bob", true, "$3"), ("ann", true, "$2")]
    {
        let receipt = Receipt {
            user: user(name),
            private,
            thread: None,
            event: event.try_into().unwrap(),
            ts: 5,
        };
        world.commit("r", Change::default(), |commit| commit.receipts.push(receipt));
    }
    let content = json!({"$2": {"m.read": {"@bob:here": {"ts": 5}}, "m.read.private": {"@ann:here": {"ts": 5}}}});
    let response = ann.sync(&worker).await;
    assert_eq!(
        joined(&response, "r")["ephemeral"]["events"],
        json!([{"type": "m.receipt", "content": content}])
    );
}

fn typists(response: Value) -> Value {
    joined(&response, "r")["ephemeral"]["events"][0]["content"]["user_ids"].clone()
}

#[tokio::test(start_paused = true)]
async fn typing_wakes_the_poll_when_it_starts_and_when_it_runs_out() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let idle = world.worker();
    let poll = ann.park(&worker).await;
    world.lock().order(Record::Typing(TypingRecord::new(room("r"), user("bob"), 1000)));
    assert_eq!(typists(ann.woken(poll).await), json!([user("bob")]));
    let (poll, mut elsewhere) = (ann.park(&worker).await, ann.clone());
    assert_eq!(typists(ann.woken(poll).await), json!([]));
    assert_eq!(typists(elsewhere.sync(&idle).await), json!([]));
}

#[tokio::test(start_paused = true)]
async fn typing_is_shown_until_it_runs_out_though_the_log_cannot_record_that() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.lock().refuses_appends = true;
    let start =
        || world.lock().order(Record::Typing(TypingRecord::new(room("r"), user("bob"), 1000)));
    let unaware = ann.clone();
    for _ in 0..2 {
        start();
        sleep(Duration::from_millis(900)).await;
        ann = unaware.clone();
        assert_eq!(typists(ann.sync(&worker).await), json!([user("bob")]));
    }
    sleep(Duration::from_millis(100)).await;
    assert!(unaware.clone().sync(&worker).await["rooms"].is_null());
    assert_eq!(typists(ann.sync(&worker).await), json!([]));
    let poll = ann.park(&worker).await;
    start();
    assert_eq!(typists(ann.woken(poll).await), json!([user("bob")]));
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_hears_of_typing_late_gives_it_no_more_time() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.lock().withheld = Some(Vec::new());
    world.lock().order(Record::Typing(TypingRecord::new(room("r"), user("bob"), 1000)));
    sleep(Duration::from_millis(1250)).await;
    world.lock().release();
    assert!(ann.sync(&worker).await["rooms"].is_null());
}

#[tokio::test(start_paused = true)]
async fn unread_counts_follow_the_read_mark_and_push_rules() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut counts = async || {
        world.send("r", [message("bob", "hi")]);
        let cold = ann.clone().sync(&world.worker()).await;
        assert_eq!(ann.sync(&worker).await, cold);
        let unread = &joined(&cold, "r")["unread_notifications"];
        json!([unread["notification_count"], unread["highlight_count"]])
    };
    assert_eq!(counts().await, json!([1, 0]));
    assert_eq!(counts().await, json!([2, 0]));
    let mark = ReadMark { tally: Tally { notifying: 2, room_mentions: 0 }, mentions: 1 };
    world.commit("r", Change::default(), |commit| {
        commit.totals.tally.notifying += 1;
        commit.read_marks.push((user("ann"), mark));
        commit.unread.raised.push(Alert {
            number: 3,
            sender: user("bob"),
            thread: None,
            traits: Traits::MESSAGE,
            hidden_from: [].into(),
            watches: [].into(),
            named: [user("ann")].into(),
        });
    });
    assert_eq!(counts().await, json!([2, 1]));
    mute(&world, "room", "r");
    assert_eq!(counts().await, json!([1, 1]));
    mute(&world, "override", "r");
    assert_eq!(counts().await, json!([0, 0]));
}
