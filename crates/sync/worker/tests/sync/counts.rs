//! Counts and receipts that change while no event is shown.

use halyard_model::{Event, Json, Receipt, Record, TypingRecord};
use ruma::push::Ruleset;
use serde_json::{Value, json};

use crate::{client::*, counter::Counter, rooms::ann_and_bob, slider::*, world::*};

/// Gives Ann the default push rules, and one of this kind that silences a room.
pub fn mute(world: &World, kind: &str, name: &str) {
    let mut all = json!(Ruleset::server_default(&user("ann")));
    let conditions = json!([{"kind": "event_match", "key": "room_id", "pattern": room(name)}]);
    let rule = json!({
        "rule_id": room(name), "default": false, "enabled": true, "actions": [], "conditions": conditions,
    });
    all[kind] =
        [rule].into_iter().chain(all[kind].as_array().cloned().unwrap_or_default()).collect();
    world.set_data("ann", None, "m.push_rules", json!({"global": all}));
}

fn with_signals() -> Value {
    let on = json!({"enabled": true});
    json!({"lists": {"l": list(9, 1, json!([]))}, "extensions": {"receipts": on, "typing": on}})
}

fn receipt(name: &str, event: &str, thread: Option<&str>) -> Receipt {
    let (event, thread) = (event.try_into().unwrap(), thread.map(str::to_owned));
    Receipt { user: user(name), private: false, thread, event, ts: 1 }
}

#[tokio::test(start_paused = true)]
async fn a_redaction_that_no_timeline_has_still_lowers_the_count() {
    for someone_types in [false, true] {
        let world = World::new();
        world.lock().history.counter = Some(Counter::new());
        let (warm, mut slider) = (world.worker(), Slider::new(&world, "ann"));
        let (mut ann, said) = (slider.client.clone(), message("bob", "oops"));
        world.send("r", [member("bob", "join"), member("ann", "join")]);
        world.send("r", [said.clone()]);
        ann.sync(&warm).await;
        slider.sync(&warm, &with_signals()).await;
        assert_eq!(slider.rooms[room("r").as_str()].notifications, 1);

        let mut pruned = Event { content: Json::empty_object(), ..(*said).clone() };
        pruned.unsigned.redacted_because = Some(Json::empty_object());
        world.commit("r", Change::default(), |it| it.redacted.push(pruned.into()));
        if someone_types {
            world.lock().order(Record::Typing(TypingRecord::new(room("r"), user("bob"), 9000)));
        }
        for worker in [warm, world.worker()] {
            let (mut ann, mut slider) = (ann.clone(), slider.clone());
            let response = ann.sync(&worker).await;
            assert_eq!(joined(&response, "r")["unread_notifications"]["notification_count"], 0);
            assert!(ann.sync(&worker).await["rooms"].is_null());
            slider.sync(&worker, &with_signals()).await;
            assert_eq!(slider.rooms[room("r").as_str()].notifications, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_for_two_threads_at_one_event_both_come() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut slider = Slider::new(&world, "bob");
    for thread in ["main", "$root"] {
        let receipt = receipt("bob", "$root", Some(thread));
        world.commit("r", Change::default(), |it| it.receipts.push(receipt));
    }
    let (response, thread) = (ann.sync(&worker).await, "/content/$root/m.read/@bob:here/thread_id");
    assert_eq!(pluck(&joined(&response, "r")["ephemeral"], thread), ["$root", "main"]);
    // Sliding sync has one place for them.
    let response = slider.sync(&worker, &with_signals()).await;
    let receipts = &response["extensions"]["receipts"]["rooms"][room("r").as_str()];
    assert_eq!(receipts.pointer(thread), Some(&json!("main")));
}

#[tokio::test(start_paused = true)]
async fn a_room_that_is_new_to_a_sliding_client_has_all_the_receipts_on_its_timeline() {
    let (world, worker, _) = ann_and_bob().await;
    let last = message("bob", "last");
    world.send("r", [last.clone()]);
    let receipts = (0..600).map(|number| receipt(&format!("m{number}"), last.id.as_str(), None));
    world.commit("r", Change::default(), |it| it.receipts.extend(receipts));
    let response = Slider::new(&world, "ann").sync(&worker, &with_signals()).await;
    let receipts = &response["extensions"]["receipts"]["rooms"][room("r").as_str()];
    assert_eq!(entries(&receipts["content"][last.id.as_str()]["m.read"]).count(), 600);
}
