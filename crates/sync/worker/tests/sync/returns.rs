//! Users who go and come back, or never quite arrive.

use std::sync::Arc;

use halyard_model::{Event, MEMBER, StateKey, Visibility};
use serde_json::{Value, json};

use crate::{client::*, rooms::ann_and_bob, slider::*, sliding::with_rooms, world::*};

fn listing(last: usize, filters: Value) -> Value {
    let state = json!([[MEMBER, "$ME"], [MEMBER, user("cara")], ["m.room.encryption", ""]]);
    let mut list = list(last, 1, state);
    list["filters"] = filters;
    json!({"lists": {"l": list}})
}

fn holds_encryption(slider: &Slider, name: &str) -> bool {
    slider.rooms[room(name).as_str()].state.contains_key(&StateKey::new("m.room.encryption", ""))
}

fn replacing(old: &Event, mut new: Arc<Event>) -> Arc<Event> {
    Arc::make_mut(&mut new).unsigned.replaces_state = Some(old.id.clone());
    new
}

#[tokio::test(start_paused = true)]
async fn a_rejoined_room_comes_whole_though_an_old_window_holds_it() {
    let (world, mut ann) = with_rooms(4);
    let (worker, body) = (world.worker(), listing(1, json!({})));
    // With a name it has no heroes, whose member events would come anyway.
    let name = event("bob", "m.room.name", Some(""), json!({"name": "Hall"}));
    world.send("3", [member("cara", "join"), name]);
    ann.sync(&worker, &body).await;
    world.send("3", [member("ann", "leave")]);
    ["0", "1"].iter().for_each(|name| world.send(name, [message("bob", "later")]));
    let mut before_it_was_told = ann.clone();
    ann.sync(&worker, &body).await;
    ann.rooms.remove(room("3").as_str());
    world.send("3", [member("ann", "join")]);
    assert_eq!(ann.sync(&worker, &body).await["rooms"][room("3").as_str()]["initial"], true);
    assert!(holds_encryption(&ann, "3"));

    // The app dropped the room, and died before it had stored that `pos`.
    before_it_was_told.rooms.remove(room("3").as_str());
    before_it_was_told.sync(&worker, &body).await;
    assert_eq!(before_it_was_told.rooms[room("3").as_str()].state.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_kick_is_told_though_an_invite_follows_outside_the_range_or_the_filter() {
    for body in [listing(0, json!({})), listing(9, json!({"is_invite": false}))] {
        let (world, mut ann) = with_rooms(2);
        ann.sync(&world.worker(), &body).await;
        world.send("1", [member("ann", "leave")]);
        world.send("1", [member("ann", "invite")]);
        world.send("0", [message("bob", "later")]);
        ann.sync(&world.worker(), &body).await;
        assert_eq!(ann.rooms[room("1").as_str()].membership, "invite");
    }
}

#[tokio::test(start_paused = true)]
async fn the_leave_of_a_direct_chat_is_told_though_it_is_direct_no_more() {
    let (world, mut ann) = with_rooms(1);
    let (worker, body) = (world.worker(), listing(9, json!({"is_dm": true})));
    world.set_data("ann", None, "m.direct", json!({"@bob:here": [room("0")]}));
    ann.sync(&worker, &body).await;
    world.send("0", [member("ann", "leave")]);
    world.set_data("ann", None, "m.direct", json!({}));
    ann.sync(&worker, &body).await;
    assert_eq!(ann.rooms[room("0").as_str()].membership, "leave");
}

#[tokio::test(start_paused = true)]
async fn a_room_that_falls_out_of_a_filter_comes_once_more() {
    for last in [0, 9] {
        let (world, mut ann) = with_rooms(0);
        let (worker, body) = (world.worker(), listing(last, json!({"is_encrypted": false})));
        ["a", "b"].iter().for_each(|name| world.send(name, [member("ann", "join")]));
        ann.sync(&worker, &body).await;
        world.send("b", [encryption()]);
        assert_eq!(ann.sync(&worker, &body).await["lists"]["l"]["count"], 1);
        assert!(holds_encryption(&ann, "b"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_who_leaves_and_returns_in_one_commit_has_changed() {
    let (world, warm, ann) = ann_and_bob().await;
    world.send("r", [member("bob", "leave"), member("bob", "join")]);
    for worker in [warm, world.worker()] {
        assert_eq!(
            ann.clone().sync(&worker).await["device_lists"]["changed"],
            json!([user("bob")])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeline_that_starts_with_her_decline_shows_no_state_of_that_time() {
    let topic = |text| event("bob", "m.room.topic", Some(""), json!({"topic": text}));
    for was_joined in [false, true] {
        let world = World::new();
        let mut ann =
            Client::new(&world, "ann").filtered(json!({"room": {"timeline": {"limit": 3}}}));
        ann.params.dialect = LEGACY;
        let send = |event| {
            let change = Change { visibility: Visibility::Joined, ..Change::of([event]) };
            world.commit("r", change, |_| {});
        };
        let closed = json!({"history_visibility": "joined"});
        send(event("bob", "m.room.history_visibility", Some(""), closed));
        if was_joined {
            send(member("ann", "join"));
            ann.sync(&world.worker()).await;
            send(member("ann", "leave"));
        }
        let present = topic("present");
        let [invite, decline, join] = ["invite", "leave", "join"].map(|it| member("ann", it));
        let next = replacing(&present, topic("next"));
        [topic("secret"), invite, decline, present, join, next].into_iter().for_each(send);
        let response = ann.sync(&world.worker()).await;
        let room = joined(&response, "r");
        assert_eq!(pluck(&room["timeline"], "/content/membership"), ["leave", "join"]);
        assert_eq!(pluck(&room["state"], "/content/topic"), ["present"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_join_after_a_decline_is_limited_since_its_timeline_has_the_decline_again() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("p", [member("bob", "join"), member("ann", "invite")]);
    world.send("p", [member("ann", "leave")]);
    ann.sync(&worker).await;
    world.send("p", [member("ann", "join")]);
    assert_eq!(joined(&ann.sync(&worker).await, "p")["timeline"]["limited"], true);
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_stay_that_an_invite_covered_comes_with_the_decline() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let steps = [message("bob", "last"), member("ann", "leave"), member("ann", "invite")];
    steps.into_iter().for_each(|event| world.send("r", [event]));
    ann.sync(&worker).await;
    world.send("r", [message("bob", "hidden"), member("ann", "leave")]);
    let response = ann.sync(&worker).await;
    let timeline = &response["rooms"]["leave"][room("r").as_str()]["timeline"];
    assert_eq!(
        (pluck(timeline, "/content/body"), &timeline["limited"]),
        (vec!["last"], &json!(true))
    );
}

#[tokio::test(start_paused = true)]
async fn someone_who_never_joined_gets_only_her_own_events_when_she_is_out() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let change = Change::of([member("bob", "join"), member("ann", "ban")]);
    world.commit("p", Change { visibility: Visibility::WorldReadable, ..change }, |_| {});
    let response = ann.sync(&worker).await;
    let timeline = &response["rooms"]["leave"][room("p").as_str()]["timeline"];
    assert_eq!(pluck(timeline, "/state_key"), [user("ann")]);
}

#[tokio::test(start_paused = true)]
async fn a_timeline_reaches_back_across_all_that_was_hidden_while_she_was_away() {
    let world = World::new();
    let (warm, ann) = (world.worker(), Client::new(&world, "ann"));
    let send = |events: Vec<_>| {
        world.commit("r", Change { visibility: Visibility::Joined, ..Change::of(events) }, |_| {});
    };
    send(vec![member("ann", "join")]);
    ann.clone().sync(&warm).await;
    send((0..10).map(|_| message("ann", "seen")).collect());
    send(vec![member("ann", "leave")]);
    send((0..600).map(|_| message("bob", "secret")).collect());
    send(vec![member("ann", "join")]);
    for worker in [warm, world.worker()] {
        assert_eq!(bodies(&ann.clone().sync(&worker).await, "r"), ["seen"; 8]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeline_that_starts_deep_in_a_commit_has_the_state_of_that_point() {
    let (world, warm, ann) = ann_and_bob().await;
    let mut ann = ann.filtered(json!({"room": {"state": {"lazy_load_members": true}}}));
    ann.params.dialect = LEGACY;
    let join = member("cara", "join");
    let talk = (0..500).map(|_| message("cara", "hello"));
    let leave = replacing(&join, member("cara", "leave"));
    world.send("r", [join.clone()].into_iter().chain(talk).chain([leave]));
    for worker in [warm, world.worker()] {
        let response = ann.clone().sync(&worker).await;
        assert!(pluck(&joined(&response, "r")["state"], "/event_id").contains(&join.id.as_str()));
    }
}
