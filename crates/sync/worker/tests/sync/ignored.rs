//! Invites from users who are ignored, or were.

use std::sync::Arc;

use halyard_model::{Event, MEMBER};
use serde_json::{Value, json};

use crate::{client::*, slider::*, sliding::with_rooms, world::*};

pub fn invite_from(sender: &str) -> Arc<Event> {
    event(sender, MEMBER, Some(user("ann").as_str()), json!({"membership": "invite"}))
}

pub fn ignore_list(names: &[&str]) -> Value {
    json!({"ignored_users": Value::from_iter(names.iter().map(|name| (user(name), json!({}))))})
}

fn ignore(world: &World, names: &[&str]) {
    world.set_data("ann", None, "m.ignored_user_list", ignore_list(names));
}

fn listing() -> Value {
    json!({"lists": {"l": list(2, 1, json!([[MEMBER, "$ME"]]))}})
}

#[tokio::test(start_paused = true)]
async fn they_take_no_place_in_a_list() {
    let (world, mut ann) = with_rooms(2);
    let warm = world.worker();
    ignore(&world, &["eve"]);
    ann.sync(&warm, &listing()).await;
    world.send("0", [message("bob", "important")]);
    ["a", "b", "c"].iter().for_each(|name| world.send(name, [invite_from("eve")]));
    for worker in [warm, world.worker()] {
        let response = ann.clone().sync(&worker, &listing()).await;
        assert_eq!(response["lists"]["l"]["count"], 2);
        assert!(entries(&response["rooms"]).map(|(id, _)| id).eq([room("0").as_str()]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_device_gains_and_loses_an_invite_as_its_sender_is_heard_and_ignored() {
    let (world, mut slider) = with_rooms(0);
    let (worker, id) = (world.worker(), room("a").to_string());
    let mut ann = slider.client.clone();
    ignore(&world, &["bob"]);
    world.send("a", [invite_from("bob")]);
    assert!(ann.sync(&worker).await["rooms"].is_null());
    slider.sync(&worker, &listing()).await;
    for (ignored, section) in [(&[][..], "invite"), (&["bob"], "leave"), (&["eve"], "invite")] {
        ignore(&world, ignored);
        assert!(ann.sync(&worker).await["rooms"][section][&id].is_object());
        slider.sync(&worker, &listing()).await;
        assert_eq!(slider.rooms[&id].membership, section);
    }
}

#[tokio::test(start_paused = true)]
async fn a_real_invite_is_found_behind_any_number_of_them_in_few_reads() {
    let world = World::new();
    let mut ann = Client::new(&world, "ann");
    ignore(&world, &["eve"]);
    world.send("a", [invite_from("bob")]);
    (0..100).for_each(|_| world.send("a", [invite_from("eve")]));
    let response = ann.sync(&world.worker()).await;
    let invite = &response["rooms"]["invite"][room("a").as_str()]["invite_state"];
    assert_eq!(pluck(invite, "/sender"), [user("bob")]);
    assert!(world.lock().reads.len() < 16);
}

/// Release 0.2.0 counted them, as this one does in a history that differs only in the ignore list.
#[tokio::test(start_paused = true)]
async fn a_count_that_was_made_with_them_is_made_again() {
    let [(unheeding, mut ann), (world, _)] = [&[][..], &["eve"]].map(|ignored| {
        let (world, ann) = with_rooms(1);
        ignore(&world, ignored);
        world.send("a", [invite_from("eve")]);
        (world, ann)
    });
    assert_eq!(ann.sync(&unheeding.worker(), &listing()).await["lists"]["l"]["count"], 2);
    world.send("0", [message("bob", "later")]);
    assert_eq!(ann.sync(&world.worker(), &listing()).await["lists"]["l"]["count"], 1);
}

#[tokio::test(start_paused = true)]
async fn a_knock_that_was_sent_before_the_invite_comes_again_once_that_is_ignored() {
    let (world, mut ann) = with_rooms(5);
    let worker = world.worker();
    for (own, name) in [(member("ann", "knock"), "0"), (invite_from("eve"), "1")] {
        world.send(name, [message("bob", "later")]);
        world.send("2", [message("bob", "later")]);
        world.send("a", [own]);
        ann.sync(&worker, &listing()).await;
    }
    ignore(&world, &["eve"]);
    ["3", "4"].iter().for_each(|name| world.send(name, [message("bob", "later")]));
    ann.sync(&worker, &listing()).await;
    ann.sync(&worker, &json!({"lists": {"l": list(9, 1, json!([[MEMBER, "$ME"]]))}})).await;
    assert_eq!(ann.rooms[room("a").as_str()].membership, "knock");
}

#[tokio::test(start_paused = true)]
async fn a_subscription_withdraws_one_whose_sender_was_ignored_while_no_list_was_asked_for() {
    for keeps_pos in [true, false] {
        let (world, mut ann) = with_rooms(0);
        let (worker, id) = (world.worker(), room("a").to_string());
        world.send("a", [invite_from("eve")]);
        ann.sync(&worker, &listing()).await;
        ignore(&world, &["eve"]);
        ann.sync(&worker, &json!({})).await;
        ann.client.params.since.take_if(|_| !keeps_pos);
        ann.sync(&worker, &json!({"room_subscriptions": {&id: list(0, 1, json!([]))}})).await;
        assert_eq!(ann.rooms[&id].membership, "leave");
    }
}
