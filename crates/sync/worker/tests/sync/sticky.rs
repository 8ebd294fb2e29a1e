//! Sticky events reach a device once, whatever its timeline has, and what that reads.

use std::sync::Arc;

use halyard_model::{Event, Extra, Sticky, now_ms};
use serde_json::{Value, json};

use crate::{client::*, ignored::ignore_list, slider::*, sliding::*, world::*};

const EXTENSION: &str = "org.matrix.msc4354.sticky_events";

fn sticky(sender: &str, body: &str, sent_ts: u64) -> Arc<Event> {
    let mut event = (*message(sender, body)).clone();
    event.unsigned.extra = Extra::Sticky(Sticky::new(Sticky::LONGEST_MS, sent_ts, sent_ts));
    Arc::new(event)
}

fn bodies(events: &Value) -> Vec<&str> {
    items(events).filter_map(|event| event["content"]["body"].as_str()).collect()
}

fn reads_of_sticky(world: &World) -> usize {
    world.lock().reads.drain(..).filter(|name| *name == "Query.ReadSticky").count()
}

fn with_short_timeline(client: Client) -> Client {
    client
        .filtered(json!({"room": {"timeline": {"limit": 1}, "state": {"lazy_load_members": true}}}))
}

#[tokio::test(start_paused = true)]
async fn each_comes_once_with_its_sender_and_only_a_cold_worker_reads_it() {
    let (world, ann) = with_rooms(1);
    world.send("0", ["cara", "eve"].map(|name| member(name, "join")));
    world.set_data("ann", None, "m.ignored_user_list", ignore_list(&["eve"]));
    let (warm, mut ann) = (world.worker(), with_short_timeline(ann.client));
    ann.sync(&warm).await;
    let sent = [
        ("bob", "expired", 0),
        ("cara", "cut off", now_ms()),
        ("eve", "ignored", now_ms()),
        ("bob", "last", now_ms()),
    ];
    world.send("0", sent.map(|(sender, body, ts)| sticky(sender, body, ts)));
    for (worker, reads) in [(warm, 0), (world.worker(), 1)] {
        let mut ann = ann.clone();
        let response = ann.sync(&worker).await;
        let joined = &response["rooms"]["join"][room("0").as_str()];
        assert_eq!(bodies(&joined["timeline"]["events"]), ["last"]);
        assert_eq!(Sticky::NAMES.map(|name| bodies(&joined[name]["events"])), [["cut off"]; 2]);
        assert!(joined.to_string().contains(r#""state_key":"@cara:here""#));
        assert_eq!(reads_of_sticky(&world), reads);
        assert!(ann.sync(&worker).await["rooms"].is_null());
    }
}

#[tokio::test(start_paused = true)]
async fn a_room_whose_sticky_events_have_expired_takes_no_read_for_them() {
    let (world, Slider { mut client, .. }) = with_rooms(2);
    world.send("0", [sticky("bob", "expired", 0)]);
    let response = client.sync(&world.worker()).await.to_string();
    assert!(response.contains("duration_ms") && !response.contains("remaining_ms"));
    assert_eq!(reads_of_sticky(&world), 0);
}

#[tokio::test(start_paused = true)]
async fn one_that_a_filter_hides_wakes_the_poll() {
    let (world, ann) = with_rooms(1);
    let filter = json!({"room": {"timeline": {"not_senders": [user("bob")]}}});
    let (worker, mut ann) = (world.worker(), ann.client.filtered(filter));
    ann.sync(&worker).await;
    let poll = ann.park(&worker).await;
    world.send("0", [sticky("bob", "hidden", now_ms())]);
    let joined = &woken(poll).await["rooms"]["join"][room("0").as_str()];
    assert_eq!(bodies(&joined["sticky"]["events"]), ["hidden"]);
}

#[tokio::test(start_paused = true)]
async fn sliding_sync_has_them_once_asked_for_the_rooms_in_range() {
    for speak in [|ann| ann, Slider::stable] {
        let (world, ann) = with_rooms(2);
        let (worker, mut ann) = (world.worker(), speak(ann));
        let send = |body| {
            world.send("0", [sticky("bob", body, now_ms()), message("bob", "after")]);
            world.send("1", [message("bob", "later")]);
        };
        let mut stuck = async |last, enabled: bool| {
            let mut body = room_list(last);
            body["extensions"][EXTENSION] = json!({"enabled": enabled});
            let response = ann.sync(&worker, &body).await;
            bodies(&response["extensions"][EXTENSION]["rooms"][room("0").as_str()]["events"])
                .join(" ")
        };
        send("one");
        assert_eq!([stuck(9, false).await, stuck(9, true).await], ["", "one"]);
        send("two");
        assert_eq!(
            [stuck(0, true).await, stuck(9, true).await, stuck(9, true).await],
            ["", "two", ""]
        );
    }
}
