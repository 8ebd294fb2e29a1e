//! What is written while an answer waits for a body comes in the next answer, or moves the token.

use std::time::Duration;

use halyard_model::{Record, TypingRecord};
use halyard_worker::Worker;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, ignored::*, rooms::ann_and_bob, slider::items, world::*};

/// Syncs after `first`, whose body is slow. `second` comes while the answer waits for that.
async fn raced(
    (world, worker, ann): (&World, &Worker<World>, &mut Client),
    first: impl FnOnce(),
    second: impl FnOnce(),
) -> Value {
    world.lock().delays_ms = vec![100];
    first();
    let racing = async {
        sleep(Duration::from_millis(50)).await;
        second();
    };
    tokio::join!(ann.sync(worker), racing).0
}

fn typists(response: &Value) -> Option<&Value> {
    let mut signals = items(&joined(response, "r")["ephemeral"]["events"]);
    Some(&signals.find(|event| event["type"] == "m.typing")?["content"]["user_ids"])
}

#[tokio::test(start_paused = true)]
async fn typing_starts_and_ends_at_its_position() {
    let (world, worker, mut ann) = ann_and_bob().await;
    for (timeout_ms, shown) in [(60_000, json!([user("bob")])), (0, json!([]))] {
        let notice = Record::Typing(TypingRecord::new(room("r"), user("bob"), timeout_ms));
        let say = || world.send("r", [message("bob", "hello")]);
        let response = raced((&world, &worker, &mut ann), say, || world.lock().order(notice)).await;
        assert_eq!((bodies(&response, "r"), typists(&response)), (vec!["hello"], None));
        assert_eq!(typists(&ann.sync(&worker).await), Some(&shown));
    }
}

#[tokio::test(start_paused = true)]
async fn an_ignore_list_applies_only_once_it_is_shown() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [message("bob", "hello")]);
    sleep(Duration::from_millis(1)).await;
    let first = || world.set_data("ann", None, "x", json!({}));
    let ignore = || world.set_data("ann", None, "m.ignored_user_list", ignore_list(&["bob"]));
    let response = raced((&world, &worker, &mut ann), first, ignore).await;
    let is_shown = pluck(&response["account_data"], "/type").contains(&"m.ignored_user_list");
    assert_eq!(bodies(&response, "r").is_empty(), is_shown);
}
