//! What the stable dialect of sliding sync has and the unstable one lacks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use halyard_model::Format;
use halyard_model::{
    AccountChange, Event, Json, MEMBER, Receipt, Record, StateKey, ToDeviceMessage, TypingRecord,
};
use serde_json::{Value, json};

use crate::{slider::*, sliding::*, world::*};

fn state(kind: &str, key: &str, content: Value) -> Arc<Event> {
    let (kind, state_key, content) = (kind.into(), Some(key.into()), Json::of(&content));
    Arc::new(Event { kind, state_key, content, ..(*message("bob", "")).clone() })
}

fn removal_by_bob(membership: &str) -> Arc<Event> {
    Arc::new(Event { sender: user("bob"), ..(*member("ann", membership)).clone() })
}

fn all_rooms(required_state: Value) -> Value {
    json!({"lists": {"all": {"timeline_limit": 1, "required_state": required_state}}})
}

fn names(response: &Value) -> Vec<usize> {
    Vec::from_iter((0..10).filter(|name| entry(response, &name.to_string()).is_object()))
}

#[tokio::test(start_paused = true)]
async fn a_deleted_key_wakes_the_poll_and_comes_as_a_stub() {
    let (world, ann) = with_rooms(1);
    let (worker, mut ann) = (world.worker(), ann.stable());
    world.send("0", [state("m.room.name", "", json!({"name": "Ours"}))]);
    let first = ann.sync(&worker, &all_rooms(json!({"include": [{}]}))).await;
    assert_eq!(entry(&first, "0")["name"], "Ours");
    for (kind, key, membership) in [("m.room.name", "", "join"), (MEMBER, "@ann:here", "leave")] {
        let poll = ann.client.park(&worker).await;
        world.commit("0", Change::resolving(StateKey::new(kind, key), None), |_| {});
        let response = woken(poll).await;
        let entry = entry(&response, "0");
        assert_eq!(entry["required_state"], json!([{"type": kind, "state_key": key}]));
        assert_eq!(entry["membership"], membership);
        assert_eq!(entry.get("name"), key.is_empty().then_some(&Value::Null));
        ann.apply(&response);
    }
}

#[tokio::test(start_paused = true)]
async fn each_dialect_gets_its_own_form_of_a_mass_deletion_that_is_rendered_once() {
    let (world, ann) = with_rooms(1);
    let crowd = Vec::from_iter((0..600).map(|number| member(&format!("u{number}"), "join")));
    world.send("0", crowd.clone());
    let (worker, body) = (world.worker(), json!({"lists": {"l": list(0, 1, json!([["*", "*"]]))}}));
    let mut sliders = [ann.clone().stable(), ann.clone(), ann.stable()];
    for slider in &mut sliders {
        slider.sync(&worker, &body).await;
        assert_eq!(slider.rooms[room("0").as_str()].state.len(), 603);
    }
    let state = crowd.iter().map(|event| (event.slot().unwrap(), None)).collect();
    world.commit("0", Change { state, ..Change::default() }, |_| {});
    for slider in &mut sliders {
        slider.sync(&worker, &body).await;
        assert_eq!(slider.rooms[room("0").as_str()].state.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn required_state_includes_excludes_and_has_no_special_words() {
    let (world, ann) = with_rooms(1);
    world.send("0", ["*", "$ME", "k"].map(|key| state("x", key, json!({}))));
    world.send("0", [member("cara", "join"), message("bob", "last")]);
    let (members, bob) = (json!({"type": MEMBER}), json!({"state_key": "@bob:here"}));
    let special = json!([{"state_key": "*"}, {"type": "x", "state_key": "$ME"}, {"type": "*"}]);
    for (asked, keys) in [
        (json!({}), vec![]),
        (json!({"include": special}), vec!["*", "$ME"]),
        (json!({"include": [{}], "exclude": [members, {"state_key": ""}]}), vec!["*", "$ME", "k"]),
        (json!({"include": [members], "exclude": [bob]}), vec!["@ann:here", "@cara:here"]),
    ] {
        let response = ann.clone().stable().sync(&world.worker(), &all_rooms(asked)).await;
        let sent = items(&entry(&response, "0")["required_state"]);
        let sent = BTreeSet::from_iter(sent.map(|event| event["state_key"].as_str().unwrap()));
        assert_eq!(sent, BTreeSet::from_iter(keys));
    }
}

#[tokio::test(start_paused = true)]
async fn lazy_members_outweigh_include_and_exclude_and_cover_the_targets_of_a_timeline() {
    let (world, ann) = with_rooms(1);
    world.send("0", [member("cara", "join"), state("m.room.name", "", json!({"name": "n"}))]);
    let (worker, mut ann) = (world.worker(), ann.stable());
    let bob = json!({"state_key": "@bob:here"});
    let body = all_rooms(json!({"include": [{}], "exclude": [bob], "lazy_members": true}));
    let holds = |ann: &Slider| {
        let state = &ann.rooms[room("0").as_str()].state;
        ["bob", "cara"].map(|name| state.contains_key(&StateKey::member(user(name))))
    };
    ann.sync(&worker, &body).await;
    assert_eq!(holds(&ann), [true, false]);
    let lost = Arc::new(Event { sender: user("bob"), ..(*member("cara", "ban")).clone() });
    world.commit("0", Change { timeline: vec![lost], ..Change::default() }, |_| {});
    ann.sync(&worker, &body).await;
    assert_eq!(holds(&ann), [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_is_told_of_kicks_and_bans_once_as_its_range_reaches_them() {
    let (world, ann) = with_rooms(6);
    world.send("0", [removal_by_bob("leave")]);
    world.send("5", [message("bob", "later")]);
    world.send("1", [removal_by_bob("ban")]);
    world.send("2", [member("ann", "leave")]);
    world.send("6", [member("bob", "join"), removal_by_bob("ban")]);
    let mut ann = ann.stable();
    for (last, new) in [(0, vec![1, 5]), (0, vec![]), (1, vec![0, 4]), (0, vec![]), (9, vec![3])] {
        let response = ann.sync(&world.worker(), &room_list(last)).await;
        assert_eq!(names(&response), new);
        assert!(entries(&response["rooms"]).all(|(_, entry)| entry["lists"] == json!(["all"])));
    }
    let held = ["0", "1"].map(|name| &ann.rooms[room(name).as_str()].membership);
    assert_eq!(held, ["leave", "ban"]);
}

#[tokio::test(start_paused = true)]
async fn a_kick_or_a_ban_is_counted_until_the_room_is_forgotten() {
    let (world, ann) = with_rooms(5);
    let (warm, mut ann) = (world.worker(), ann.stable());
    let (count, fresh) =
        (|response: &Value| response["lists"]["all"]["count"].clone(), ann.clone());
    assert_eq!(count(&ann.sync(&warm, &room_list(9)).await), 5);
    let forget =
        |name| world.commit(name, Change::default(), |it| it.forgotten_by = Some(user("ann")));
    let steps: [(&dyn Fn(), _); 7] = [
        (&|| world.send("0", [removal_by_bob("leave")]), 5),
        (&|| world.send("1", [removal_by_bob("ban")]), 5),
        (&|| world.send("2", [member("ann", "leave")]), 4),
        (&|| forget("0"), 3),
        (&|| world.send("0", [member("ann", "join")]), 4),
        (&|| world.send("0", [removal_by_bob("leave")]), 4),
        (&|| world.send("0", [member("ann", "join")]), 4),
    ];
    for (step, expected) in steps {
        let (poll, behind) = (ann.client.park(&warm).await, ann.clone());
        step();
        let response = woken(poll).await;
        assert_eq!(count(&response), expected);
        ann.apply(&response);
        for mut other in [behind, fresh.clone()] {
            assert_eq!(count(&other.sync(&world.worker(), &room_list(9)).await), expected);
        }
    }
    // A list that is shorter than the account is drawn afresh for each answer.
    ann.sync(&warm, &room_list(0)).await;
    world.lock().reads.clear();
    assert_eq!(count(&ann.sync(&warm, &room_list(0)).await), 4);
    assert_eq!(world.lock().reads, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_kick_on_a_partition_that_is_down_holds_up_no_list_and_is_counted_later() {
    list_beside_a_kick_that_is_down(Format::NEWEST).await;
}

/// A known issue.
#[tokio::test(start_paused = true)]
async fn a_kick_on_a_partition_that_is_down_holds_up_a_list_until_the_finalize() {
    list_beside_a_kick_that_is_down(Format(7)).await;
}

async fn list_beside_a_kick_that_is_down(format: Format) {
    let world = World::of_format(format);
    world.send("0", [member("ann", "join")]);
    let ann = Slider::new(&world, "ann");
    let partition = |name: &str| world.partition_of(room(name).as_str());
    let needed = [partition("0"), world.partition_of(user("ann").as_str())];
    let far = (1..).map(|it| it.to_string()).find(|it| !needed.contains(&partition(it))).unwrap();
    world.send(&far, [member("ann", "join")]);
    world.send(&far, [removal_by_bob("leave")]);
    let near = (1..).map(|it| format!("n{it}")).find(|it| needed.contains(&partition(it))).unwrap();
    ["0", &near].into_iter().for_each(|name| world.send(name, [member("ann", "join")]));
    let (worker, mut stable) = (world.worker(), ann.clone().stable());
    ann.clone().sync(&worker, &room_list(0)).await;

    let down = partition(&far);
    world.lock().down.insert(down);
    world.lock().known_down.insert(down);
    let began = tokio::time::Instant::now();
    assert_eq!(stable.sync(&worker, &room_list(0)).await["lists"]["all"]["count"], 2);
    assert!(began.elapsed() < Duration::from_secs(1));
    if format < Format(8) {
        return assert!(stable.try_sync(&worker, &room_list(9)).await.is_err());
    }
    // The range reaches back to it, and then is narrowed while the ignore list changes.
    assert!(stable.sync(&worker, &room_list(9)).await["rooms"][room(&far).as_str()].is_null());
    assert!(began.elapsed() < Duration::from_secs(1));
    world.set_data("ann", None, "m.ignored_user_list", json!({"ignored_users": {"@eve:here": {}}}));
    assert!(stable.sync(&worker, &room_list(0)).await["rooms"][room(&far).as_str()].is_null());
    world.lock().down.clear();
    world.lock().known_down.clear();
    let response = stable.sync(&worker, &room_list(0)).await;
    assert_eq!(response["lists"]["all"]["count"], 3);
    assert_eq!(entry(&response, &far)["membership"], "leave");
    assert!(stable.sync(&worker, &room_list(9)).await["rooms"][room(&far).as_str()].is_null());
}

#[tokio::test(start_paused = true)]
async fn an_invite_and_its_rejection_have_stripped_state() {
    let (world, ann) = with_rooms(0);
    let (worker, mut ann) = (world.worker(), ann.stable());
    world.send("0", [member("bob", "join"), message("bob", "secret")]);
    for membership in ["invite", "leave"] {
        world.send("0", [member("ann", membership)]);
        let response = ann.sync(&worker, &room_list(9)).await;
        let entry = entry(&response, "0");
        let own = items(&entry["stripped_state"]).last().unwrap();
        assert_eq!([&entry["membership"], &own["content"]["membership"]], [membership; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_longer_timeline_comes_at_once_and_is_marked() {
    let (world, ann) = with_rooms(1);
    let (worker, mut ann, mut body) = (world.worker(), ann.stable(), room_list(9));
    let mut flags = async |body: &Value| {
        let response = ann.sync(&worker, body).await;
        let entry = entry(&response, "0");
        let events = items(&entry["timeline"]).count();
        (events, entry["initial"] == true, entry["expanded_timeline"] == true)
    };
    assert_eq!(flags(&body).await, (1, true, false));
    body["lists"]["all"]["timeline_limit"] = json!(2);
    assert_eq!(flags(&body).await, (2, true, true));
    body["room_subscriptions"] = json!({room("0"): {"timeline_limit": 3, "required_state": {}}});
    assert_eq!(flags(&body).await, (3, false, true));
}

#[tokio::test(start_paused = true)]
async fn a_room_is_not_initial_while_a_list_that_has_it_out_of_range_relies_on_its_state() {
    let (world, ann) = with_rooms(2);
    let (worker, mut ann) = (world.worker(), Slider { replaces: true, ..ann.stable() });
    let mut subscribed = room_list(0);
    subscribed["room_subscriptions"] = json!({room("0"): {"timeline_limit": 3}});
    for body in [room_list(9), subscribed, room_list(9)] {
        ann.sync(&worker, &body).await;
    }
    let encryption = StateKey::new("m.room.encryption", "");
    assert!(ann.rooms[room("0").as_str()].state.contains_key(&encryption));
}

#[tokio::test(start_paused = true)]
async fn a_direct_chat_wakes_the_poll_and_an_unread_count_does_not() {
    let (world, ann) = with_rooms(1);
    let (worker, mut ann) = (world.worker(), ann.stable());
    ann.sync(&worker, &all_rooms(json!({}))).await;
    let poll = ann.client.park(&worker).await;
    let (user, event) = (user("ann"), "$read".try_into().unwrap());
    let receipt = Receipt { user, event, private: false, thread: None, ts: 1 };
    world.commit("0", Change::default(), |commit| commit.receipts.push(receipt));
    tokio::time::sleep(Duration::from_secs(1)).await;
    world.set_data("ann", None, "m.direct", json!({"@bob:here": [room("0")]}));
    let relabelled = json!({"membership": "join", "lists": ["all"], "is_dm": true});
    assert_eq!(*entry(&woken(poll).await, "0"), relabelled);
}

#[tokio::test(start_paused = true)]
async fn a_list_follows_the_children_of_the_joined_spaces_that_it_names() {
    let (world, ann) = with_rooms(4);
    let child =
        |name, via: &[&str]| state("m.space.child", room(name).as_str(), json!({"via": via}));
    world.send("0", [child("1", &["here"]), child("2", &[])]);
    world.send("foreign", [member("bob", "join"), child("3", &["here"]), member("ann", "invite")]);
    let (worker, mut body) = (world.worker(), room_list(9));
    body["lists"]["space"] = list(9, 1, json!([]));
    body["lists"]["space"]["filters"] = json!({"spaces": [room("0"), room("foreign"), "nonsense"]});
    assert_eq!(ann.clone().sync(&worker, &body).await["lists"]["space"]["count"], 1);
    let mut ann = ann.stable();
    assert_eq!(entry(&ann.sync(&worker, &body).await, "1")["lists"], json!(["all", "space"]));
    for (change, name, lists, count) in [
        (child("2", &["here"]), "2", json!(["all", "space"]), 2),
        (child("1", &[]), "1", json!(["all"]), 1),
        (member("ann", "leave"), "2", json!(["all"]), 0),
    ] {
        let poll = ann.client.park(&worker).await;
        world.send("0", [change]);
        let response = woken(poll).await;
        assert_eq!(entry(&response, name)["lists"], lists);
        assert_eq!(response["lists"]["space"]["count"], count);
        ann.apply(&response);
    }
}

#[tokio::test(start_paused = true)]
async fn typing_comes_again_with_a_room_that_returns_to_the_range() {
    let (world, ann) = with_rooms(2);
    let (worker, mut ann) = (world.worker(), ann.stable());
    let mut typing = async |last| {
        let mut body = room_list(last);
        body["extensions"]["typing"] = json!({"enabled": true});
        ann.sync(&worker, &body).await["extensions"]["typing"]["rooms"][room("0").as_str()].clone()
    };
    typing(9).await;
    world.lock().order(Record::Typing(TypingRecord::new(room("0"), user("bob"), 60_000)));
    let bob = json!({"user_ids": [user("bob")]});
    assert_eq!(typing(9).await, bob);
    world.send("1", [message("bob", "later")]);
    assert_eq!(
        [typing(0).await, typing(9).await, typing(9).await],
        [json!(null), bob, json!(null)]
    );
}

#[tokio::test(start_paused = true)]
async fn to_device_messages_are_messages_and_a_made_up_since_is_refused() {
    let (world, ann) = with_rooms(0);
    let (worker, mut ann) = (world.worker(), ann.stable());
    let message = ToDeviceMessage { number: 1, event: Json::of(&json!({"type": "key"})) };
    world.change_account("ann", AccountChange::ToDevice("ann".into(), message));
    let of_synapse = ann.sync(&worker, &encryption_only(&json!("1247"))).await;
    assert_eq!(of_synapse["extensions"]["to_device"]["messages"], json!([{"type": "key"}]));
    let error = ann.try_sync(&worker, &encryption_only(&json!("nonsense"))).await.unwrap_err();
    assert!(format!("{error:?}").contains("M_INVALID_PARAM"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_changes_its_dialect_keeps_its_pos_and_hears_what_it_left() {
    let (world, mut ann) = with_rooms(2);
    let worker = world.worker();
    ann.sync(&worker, &room_list(9)).await;
    world.send("0", [member("ann", "leave")]);
    let response = ann.stable().sync(&worker, &room_list(9)).await;
    assert_eq!(["0", "1"].map(|name| &entry(&response, name)["membership"]), ["leave", "join"]);
}

#[tokio::test(start_paused = true)]
async fn a_poll_reads_the_same_in_both_dialects_on_a_warm_worker_and_on_a_cold_one() {
    let reads = async |speak: fn(Slider) -> Slider| {
        let (world, ann) = with_rooms(20);
        world.send("3", [removal_by_bob("leave")]);
        let (mut worker, mut ann, mut reads) = (world.worker(), speak(ann), Vec::new());
        ann.sync(&worker, &room_list(99)).await;
        for _ in ["warm", "cold"] {
            for event in [message("bob", "news"), member("cara", "join")] {
                world.lock().reads.clear();
                world.send("7", [event]);
                assert_eq!(names(&ann.sync(&worker, &room_list(99)).await), [7]);
                reads.push(world.lock().reads.len());
            }
            worker = world.worker();
        }
        reads
    };
    let stable = reads(Slider::stable).await;
    assert_eq!(stable, reads(|ann| ann).await);
    assert_eq!(stable[0], 0);
}
