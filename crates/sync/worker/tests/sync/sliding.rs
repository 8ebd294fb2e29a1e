//! Sliding sync: parking, the extensions, what `pos` is refused, and what an answer reads.

use std::{
    cell::Cell, collections::BTreeSet, future::poll_fn, pin::pin, sync::Arc, time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::Update;
use halyard_model::{AccountChange, Epoch, Json, MEMBER, Receipt, StateKey, ToDeviceMessage};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{client::*, slider::*, world::*};

pub fn room_list(last: usize) -> Value {
    let state = json!([[MEMBER, "$LAZY"], [MEMBER, "$ME"], ["m.room.encryption", ""]]);
    json!({"lists": {"all": list(last, 1, state)}, "extensions": {"receipts": {"enabled": true}}})
}

pub fn encryption_only(since: &Value) -> Value {
    let to_device = json!({"enabled": true, "since": since});
    json!({"conn_id": "e", "extensions": {"e2ee": {"enabled": true}, "to_device": to_device}})
}

pub fn with_rooms(count: usize) -> (World, Slider) {
    let world = World::new();
    for name in (0..count).map(|number| number.to_string()) {
        world.send(&name, [encryption(), member("ann", "join"), member("bob", "join")]);
        world.send(&name, [message("bob", "hello")]);
    }
    let slider = Slider::new(&world, "ann");
    (world, slider)
}

pub fn entry<'a>(response: &'a Value, name: &str) -> &'a Value {
    &response["rooms"][room(name).as_str()]
}

pub fn count_rooms(response: &Value) -> usize {
    response["rooms"].as_object().unwrap().len()
}

pub async fn woken(
    poll: tokio::task::JoinHandle<halyard_model::Result<halyard_worker::Body>>,
) -> Value {
    let answer = timeout(Duration::from_secs(2), poll).await;
    parse(&answer.expect("the poll is woken").unwrap().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_deleted_member_wakes_the_poll_and_comes_as_a_tombstone() {
    let (world, mut ann) = with_rooms(3);
    let worker = world.worker();
    ann.sync(&worker, &room_list(0)).await;
    let poll = ann.client.park(&worker).await;
    world.commit("2", Change::resolving(StateKey::member(user("bob")), None), |_| {});
    let response = woken(poll).await;
    let [gone] = &entry(&response, "2")["required_state"].as_array().unwrap()[..] else { panic!() };
    assert_eq!(gone["content"]["membership"], "leave");
    assert_eq!(gone["unsigned"]["org.halyard.deleted"], true);
    assert_eq!(entry(&response, "2")["joined_count"], 1);
    assert!(entry(&response, "2")["limited"].is_null());
}

#[tokio::test(start_paused = true)]
async fn a_room_that_the_user_left_is_told_whatever_the_range() {
    let (world, mut ann) = with_rooms(3);
    let worker = world.worker();
    ann.sync(&worker, &room_list(9)).await;
    world.commit("0", Change::resolving(StateKey::member(user("ann")), None), |_| {});
    world.send("1", [message("bob", "later")]);
    let response = ann.sync(&world.worker(), &room_list(0)).await;
    assert_eq!(ann.rooms[room("0").as_str()].membership, "leave");
    assert_eq!(response["lists"]["all"]["count"], 2);
}

#[tokio::test(start_paused = true)]
async fn growing_shrinking_and_growing_sends_each_room_once() {
    let (world, mut ann) = with_rooms(50);
    for (last, new) in [(4, 5), (19, 15), (99, 30), (4, 0)] {
        assert_eq!(count_rooms(&ann.sync(&world.worker(), &room_list(last)).await), new);
    }
    (10..30).for_each(|number| world.send(&number.to_string(), [message("bob", "news")]));
    for (last, new) in [(4, 5), (9, 5), (99, 10), (99, 0)] {
        let response = ann.sync(&world.worker(), &room_list(last)).await;
        assert_eq!(count_rooms(&response), new);
        for entry in response["rooms"].as_object().unwrap().values() {
            assert_eq!((&entry["initial"], &entry["limited"]), (&Value::Null, &json!(false)));
        }
    }
    assert!(ann.client.params.since.unwrap().len() < 128);
}

#[tokio::test(start_paused = true)]
async fn reads_follow_the_range_and_a_delivery_takes_none() {
    let (world, mut ann) = with_rooms(200);
    let worker = world.worker();
    ann.sync(&worker, &room_list(4)).await;
    assert!(world.lock().reads.len() < 60, "{:?}", world.lock().reads);
    ann.sync(&worker, &room_list(199)).await;
    let poll = ann.client.park(&worker).await;
    world.lock().reads.clear();
    world.send("7", [message("bob", "news")]);
    let response = woken(poll).await;
    assert_eq!(world.lock().reads, [""; 0]);
    assert_eq!(count_rooms(&response), 1);
    assert_eq!(entry(&response, "7")["bump_stamp"], world.position().0);
    assert_eq!(entry(&response, "7")["num_live"], 1);
    assert_eq!(entry(&response, "7")["notification_count"], 2);
}

#[tokio::test(start_paused = true)]
async fn receipts_neither_reorder_rooms_nor_show_a_private_one() {
    let (world, mut ann) = with_rooms(3);
    let worker = world.worker();
    let read = |name, private| {
        let (user, event) = (user("bob"), "$read".try_into().unwrap());
        let receipt = Receipt { user, event, private, thread: None, ts: 1 };
        world.commit(name, Change::default(), |commit| commit.receipts.push(receipt));
    };
    read("0", false);
    assert!(entry(&ann.sync(&worker, &room_list(0)).await, "2").is_object());
    let poll = ann.client.park(&worker).await;
    read("2", true);
    read("2", false);
    let response = woken(poll).await;
    let receipts = &response["extensions"]["receipts"]["rooms"][room("2").as_str()];
    assert_eq!(receipts["content"], json!({"$read": {"m.read": {"@bob:here": {"ts": 1}}}}));
    assert_eq!(count_rooms(&response), 0);
}

#[tokio::test(start_paused = true)]
async fn a_room_comes_into_scope_with_the_users_receipts_and_those_on_its_timeline() {
    for is_stable in [false, true] {
        let (world, ann) = with_rooms(1);
        let (worker, mut ann) = (world.worker(), if is_stable { ann.stable() } else { ann });
        let [old, new] = [message("bob", "old"), message("bob", "new")];
        world.send("0", [old.clone(), new.clone()]);
        let read = |name, event: &str| {
            let (user, event) = (user(name), event.try_into().unwrap());
            let receipt = Receipt { user, event, private: false, thread: None, ts: 1 };
            world.commit("0", Change::default(), |commit| commit.receipts.push(receipt));
        };
        let readers = |response: Value| {
            let room = &response["extensions"]["receipts"]["rooms"][room("0").as_str()];
            let by_event = entries(if is_stable { room } else { &room["content"] });
            BTreeSet::from_iter(
                by_event.flat_map(|it| entries(&it.1["m.read"])).map(|it| it.0.clone()),
            )
        };
        let users =
            |names: &[&str]| BTreeSet::from_iter(names.iter().map(|it| user(it).to_string()));
        for (name, event) in [("ann", &old), ("bob", &new), ("cara", &old), ("dan", &old)] {
            read(name, event.id.as_str());
        }
        assert_eq!(readers(ann.sync(&worker, &room_list(0)).await), users(&["ann", "bob"]));

        // A list that asks for something else is sent the room whole, and must miss no change.
        read("cara", "$elsewhere");
        let mut other = room_list(0);
        other["lists"]["all"]["required_state"] = json!([]);
        assert_eq!(readers(ann.sync(&worker, &other).await), users(&["ann", "bob", "cara"]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_room_that_was_left_returns_with_the_receipts_that_moved_meanwhile() {
    let (world, mut ann) = with_rooms(1);
    let worker = world.worker();
    ann.sync(&worker, &room_list(0)).await;
    world.send("0", [member("ann", "leave")]);
    let receipt = Receipt {
        user: user("bob"),
        event: "$old".try_into().unwrap(),
        private: false,
        thread: None,
        ts: 1,
    };
    world.commit("0", Change::default(), |commit| commit.receipts.push(receipt));
    ann.sync(&worker, &room_list(0)).await;
    world.send("0", [member("ann", "join")]);
    let response = ann.sync(&worker, &room_list(0)).await;
    let receipts = &response["extensions"]["receipts"]["rooms"][room("0").as_str()];
    assert_eq!(receipts["content"], json!({"$old": {"m.read": {"@bob:here": {"ts": 1}}}}));
}

#[tokio::test(start_paused = true)]
async fn a_room_that_a_list_held_without_receipts_is_opened_with_those_that_moved() {
    let ((world, mut ann), mut closed) = (with_rooms(1), room_list(0));
    let worker = world.worker();
    closed["extensions"]["receipts"] = json!({"enabled": true, "lists": [], "rooms": ["*"]});
    let mut open = closed.clone();
    open["room_subscriptions"] = json!({room("0"): {"timeline_limit": 5, "required_state": []}});
    ann.sync(&worker, &open).await;
    ann.sync(&worker, &closed).await;
    let (user, event) = (user("bob"), "$old".try_into().unwrap());
    let receipt = Receipt { user, event, private: false, thread: None, ts: 1 };
    world.commit("0", Change::default(), |commit| commit.receipts.push(receipt));
    world.send("0", [message("bob", "later")]);
    ann.sync(&worker, &closed).await;
    let response = ann.sync(&worker, &open).await;
    let receipts = &response["extensions"]["receipts"]["rooms"][room("0").as_str()];
    assert_eq!(receipts["content"], json!({"$old": {"m.read": {"@bob:here": {"ts": 1}}}}));
}

#[tokio::test(start_paused = true)]
async fn key_changes_are_told_between_two_pos() {
    let (world, mut ann) = with_rooms(1);
    let (worker, body) = (world.worker(), encryption_only(&Value::Null));
    let from = ann.sync(&worker, &body).await;
    world.commit("0", Change::default(), |commit| commit.key_changes.push(user("bob")));
    let to = ann.sync(&worker, &body).await;
    let [from, to] = [&from, &to].map(|it| it["pos"].as_str().unwrap());
    assert_eq!(worker.key_changes(&user("ann"), from, to).await, Ok((vec![user("bob")], vec![])));
}

#[tokio::test(start_paused = true)]
async fn only_its_own_since_acknowledges_a_to_device_message() {
    let (world, mut ann) = with_rooms(1);
    let worker = world.worker();
    let first = ann.sync(&worker, &encryption_only(&json!("another server's"))).await;
    let counts = &first["extensions"]["e2ee"]["device_one_time_keys_count"];
    assert_eq!(*counts, json!({"signed_curve25519": 0}));
    let before = encryption_only(&first["extensions"]["to_device"]["next_batch"]);
    let poll = ann.asking(&before).park(&worker).await;
    world.send("0", [message("bob", "not for this connection")]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let message = ToDeviceMessage { number: 1, event: Json::of(&json!({"type": "key"})) };
    world.change_account("ann", AccountChange::ToDevice("ann".into(), message));
    let response = woken(poll).await;
    ann.apply(&response);
    let owed = |response: Value| items(&response["extensions"]["to_device"]["events"]).count();
    let after = encryption_only(&response["extensions"]["to_device"]["next_batch"]);
    assert_eq!(owed(response), 1);
    assert_eq!(owed(ann.sync(&worker, &before).await), 1);
    ann.client.params.since = None;
    assert_eq!(owed(ann.sync(&world.worker(), &after).await), 0);
}

#[tokio::test(start_paused = true)]
async fn device_lists_cover_every_room_without_a_list() {
    let (world, mut ann) = with_rooms(2);
    let worker = world.worker();
    ann.sync(&worker, &encryption_only(&Value::Null)).await;
    let poll = ann.client.park(&worker).await;
    let cara = member("cara", "join");
    world.commit("0", Change::resolving(cara.slot().unwrap(), Some(cara)), |_| {});
    let response = woken(poll).await;
    assert_eq!(response["extensions"]["e2ee"]["device_lists"]["changed"], json!(["@cara:here"]));
    assert_eq!(count_rooms(&response), 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_foreign_pos_is_unknown() {
    let (world, mut ann) = with_rooms(1);
    let (worker, mut bob) = (world.worker(), Slider::new(&world, "bob"));
    bob.sync(&worker, &room_list(0)).await;
    ann.sync(&worker, &room_list(0)).await;
    let pos = ann.client.params.since.clone().unwrap();
    assert!(worker.tokens().parse_page(&pos, &world.lock().frontier).is_ok());
    let refusal = async |slider: &Slider, pos: &str, body: Value, cause: &str| {
        let mut slider = slider.clone();
        slider.client.params.since = Some(pos.to_owned());
        slider.client.timeout = POLL;
        let asked = tokio::time::Instant::now();
        let error = format!("{:?}", slider.try_sync(&worker, &body).await.unwrap_err());
        assert!(asked.elapsed() < POLL, "the refusal waited for the timeout");
        assert!(error.contains("M_UNKNOWN_POS") && error.contains(cause), "{error}");
    };
    refusal(&bob, &pos, room_list(0), "device").await;
    refusal(&ann, &pos, encryption_only(&Value::Null), "conn_id").await;
    refusal(&ann, &pos[..pos.len() - 4], room_list(0), "did not issue").await;
    refusal(&ann, "5/s72594_4483", room_list(0), "did not issue").await;
}

#[tokio::test(start_paused = true)]
async fn after_lost_history_a_connection_is_reset_and_told_of_the_rooms_that_its_user_is_out_of() {
    let (world, mut ann) = with_rooms(3);
    world.send("0", [member("ann", "leave")]);
    world.send("1", [member("ann", "invite")]);
    world.send("2", [message("bob", "later")]);
    let (worker, mut body) = (world.worker(), room_list(0));
    body["extensions"]["e2ee"] = json!({"enabled": true});
    ann.sync(&worker, &body).await;

    let mut restored = (*world.lock().frontier).clone();
    restored.epoch = Epoch(2);
    let restored = Arc::new(restored);
    world.lock().frontier = restored.clone();
    world.lock().announce(Update::Restart(restored));
    let response = ann.sync(&worker, &body).await;
    assert_eq!(response["org.halyard.reset"], true);
    let held = ["0", "1", "2"].map(|name| &ann.rooms[room(name).as_str()].membership);
    assert_eq!(held, ["leave", "invite", "join"]);
    assert_eq!([&entry(&response, "2")["initial"], &entry(&response, "2")["limited"]], [true; 2]);
    let changed = &response["extensions"]["e2ee"]["device_lists"]["changed"];
    assert!(items(changed).any(|id| id == user("bob").as_str()));
    assert_eq!(count_rooms(&ann.sync(&worker, &body).await), 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_corrects_the_members_that_a_short_room_had() {
    let (world, mut ann) = with_rooms(1);
    let (worker, body) =
        (world.worker(), json!({"lists": {"l": list(0, 9, json!([[MEMBER, "$LAZY"]]))}}));
    let bob = StateKey::member(user("bob"));
    ann.sync(&worker, &body).await;
    assert!(ann.rooms[room("0").as_str()].state.contains_key(&bob));
    world.commit("0", Change::resolving(bob.clone(), None), |_| {});
    ann.client.params.since = None;
    assert_eq!(entry(&ann.sync(&worker, &body).await, "0")["limited"], false);
    assert!(!ann.rooms[room("0").as_str()].state.contains_key(&bob));
}

#[tokio::test(start_paused = true)]
async fn an_invite_to_a_room_that_was_subscribed_before_is_initial() {
    let world = World::new();
    let (worker, mut slider) = (world.worker(), Slider::new(&world, "ann"));
    let wants = json!({"timeline_limit": 1, "required_state": []});
    let request = json!({"room_subscriptions": {room("r").as_str(): wants}});
    world.send("r", [member("bob", "join")]);
    slider.sync(&worker, &request).await;
    for _ in 0..2 {
        world.send("r", [member("ann", "invite")]);
        let response = slider.sync(&worker, &request).await;
        assert_eq!(response["rooms"][room("r").as_str()]["initial"], true);
        assert!(slider.sync(&worker, &request).await["rooms"][room("r").as_str()].is_null());
        world.send("r", [member("ann", "leave")]);
        slider.sync(&worker, &request).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_without_rooms_sleeps_through_messages_and_wakes_for_keys() {
    let (world, mut ann) = with_rooms(2);
    let (worker, body) = (world.worker(), encryption_only(&Value::Null));
    ann.sync(&worker, &body).await;
    let (client, polls) = (Client { timeout: 20 * POLL, ..ann.client.clone() }, Cell::new(0));
    let mut asking = pin!(client.ask(&worker));
    let mut poll = pin!(poll_fn(|context| {
        polls.update(|count| count + 1);
        asking.as_mut().poll(context)
    }));
    // A set of futures polls only those that were woken.
    let mut poll = FuturesUnordered::from_iter([&mut poll]);
    assert!(timeout(Duration::from_secs(1), poll.next()).await.is_err());
    world.lock().reads.clear();
    polls.set(0);
    for _ in 0..100 {
        world.send("0", [message("bob", "hello")]);
        assert!(timeout(Duration::from_secs(1), poll.next()).await.is_err());
    }
    assert_eq!(polls.get(), 0);
    world.commit("1", Change::default(), |commit| commit.key_changes.push(user("bob")));
    let body = timeout(Duration::from_secs(2), poll.next()).await.unwrap().unwrap().unwrap();
    assert_eq!(parse(&body)["extensions"]["e2ee"]["device_lists"]["changed"], json!([user("bob")]));
    assert_eq!(world.lock().reads, [""; 0], "though the worker has dropped most of those commits");
}

#[tokio::test(start_paused = true)]
async fn a_later_range_gets_each_room_as_it_slides_in_and_no_other() {
    let (world, mut ann) = with_rooms(6);
    let body = json!({"lists": {"l": {"ranges": [[4, 4], [1, 2]], "timeline_limit": 1}}});
    let mut whole_rooms = async || {
        let answer = ann.try_sync(&world.worker(), &body).await.unwrap();
        let is_whole = |number: &usize| entry(&answer, &number.to_string())["initial"] == true;
        let whole = Vec::from_iter((0..6).filter(is_whole));
        assert_eq!(count_rooms(&answer), whole.len());
        whole
    };
    assert_eq!(whole_rooms().await, [1, 3, 4]);
    assert!(whole_rooms().await.is_empty());
    world.send("5", [message("bob", "still first")]);
    assert!(whole_rooms().await.is_empty());
    world.send("0", [message("bob", "now first")]);
    assert_eq!(whole_rooms().await, [2, 5]);
}
