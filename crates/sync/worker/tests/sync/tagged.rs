//! Sliding lists that are filtered by tags, or by `m.direct`.

use std::{collections::BTreeMap, time::Duration};

use halyard_worker::Worker;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::parse, slider::*, world::*};

fn tag(world: &World, who: &str, name: &str, tags: &[&str]) {
    let tags = BTreeMap::from_iter(tags.iter().map(|tag| (tag, json!({}))));
    world.set_data(who, Some(room(name)), "m.tag", json!({"tags": tags}));
}

/// Ann's rooms are named after her tags.
fn tagged_rooms() -> (World, Worker<World>, Slider) {
    let world = World::new();
    let (worker, ann) = (world.worker(), Slider::new(&world, "ann"));
    for (name, tags) in
        [("both", &["high", "low"][..]), ("high", &["high"]), ("low", &["low"]), ("plain", &[])]
    {
        world.send(name, [member("ann", "join"), member("bob", "join")]);
        tag(&world, "ann", name, tags);
    }
    tag(&world, "bob", "plain", &["high"]);
    (world, worker, ann)
}

fn asking_for(filters: Value) -> Value {
    let mut list = list(9, 1, json!([]));
    list["filters"] = filters;
    json!({"lists": {"a": list}, "extensions": {"account_data": {"enabled": true}}})
}

fn assert_has(response: &Value, names: &[&str], count: usize) {
    let sent = Vec::from_iter(entries(&response["rooms"]).map(|(id, _)| id.clone()));
    assert_eq!(sent, Vec::from_iter(names.iter().map(|name| room(name).to_string())));
    assert_eq!(response["lists"]["a"]["count"], count);
}

#[tokio::test(start_paused = true)]
async fn a_room_needs_one_of_the_tags_and_none_of_those_excluded() {
    let (_, worker, ann) = tagged_rooms();
    for (filters, names) in [
        (json!({"tags": ["high", "low"]}), &["both", "high", "low"][..]),
        (json!({"not_tags": ["high"]}), &["low", "plain"]),
        (json!({"not_tags": ["high", "low"], "is_dm": false}), &["plain"]),
        (json!({"tags": ["high"], "not_tags": ["low"]}), &["high"]),
        (json!({"tags": ["unused"]}), &[]),
    ] {
        assert_has(&ann.clone().sync(&worker, &asking_for(filters)).await, names, names.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_retagged_room_enters_a_list_or_comes_once_more_on_any_worker() {
    let (world, worker, mut ann) = tagged_rooms();
    let favourites = asking_for(json!({"tags": ["high"]}));
    assert_has(&ann.sync(&worker, &favourites).await, &["both", "high"], 2);
    tag(&world, "ann", "plain", &["high"]);
    assert_has(&ann.sync(&world.worker(), &favourites).await, &["both", "high", "plain"], 3);
    tag(&world, "ann", "low", &["other"]);
    // The first worker drops those writes meanwhile.
    sleep(Duration::from_secs(60)).await;
    assert_has(&ann.sync(&worker, &favourites).await, &[], 3);

    tag(&world, "ann", "high", &[]);
    assert_has(&ann.sync(&worker, &favourites).await, &["both", "high", "plain"], 2);
    assert_eq!(ann.data[&(Some(room("high").to_string()), "m.tag".into())], json!({"tags": {}}));
    ["high", "plain"].iter().for_each(|name| world.send(name, [message("bob", "hi")]));
    assert_has(&ann.sync(&worker, &favourites).await, &["plain"], 2);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_loses_its_last_direct_room_is_counted_again_at_once() {
    let (world, worker, mut ann) = tagged_rooms();
    world.set_data("ann", None, "m.direct", json!({user("bob"): [room("plain")]}));
    assert_has(&ann.sync(&worker, &asking_for(json!({"is_dm": true}))).await, &["plain"], 1);
    let poll = ann.client.park(&worker).await;
    world.set_data("ann", None, "m.direct", json!({}));
    sleep(Duration::from_secs(1)).await;
    assert!(poll.is_finished());
    assert_has(&parse(&poll.await.unwrap().unwrap()), &[], 0);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_keeps_up_has_its_labels_read_only_once() {
    let (world, worker, mut ann) = tagged_rooms();
    let untagged = asking_for(json!({"is_dm": false, "not_tags": ["high", "low"]}));
    ann.sync(&worker, &untagged).await;
    world.lock().reads.clear();
    for round in 0..50 {
        world.send("plain", [message("bob", "hi")]);
        world.set_data("ann", Some(room("plain")), "m.fully_read", json!({"round": round}));
        assert_has(&ann.sync(&worker, &untagged).await, &["plain"], 1);
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(world.lock().reads, [""; 0]);
}
