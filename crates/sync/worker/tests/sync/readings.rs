//! What `unsigned` tells one reader in one answer, though all readers share the event's rendering.

use std::sync::Arc;

use halyard_model::{Event, Membership, Transaction, Visibility, now_ms};
use serde_json::{Value, json};

use crate::{client::*, slider::*, sliding::*, world::*};

fn memberships(timeline: &Value) -> Vec<&str> {
    items(timeline).map(|it| it["unsigned"]["membership"].as_str().unwrap_or("?")).collect()
}

#[tokio::test(start_paused = true)]
async fn each_reader_is_told_their_own_membership_at_each_event() {
    let world = World::new();
    let worker = world.worker();
    world.send("0", [member("bob", "join")]);
    let mut bob = Client::new(&world, "bob");
    bob.sync(&worker).await;
    for membership in ["invite", "join", "leave", "join"] {
        world.send("0", [message("bob", "")]);
        world.send("0", [member("ann", membership)]);
    }
    world.send("0", [message("bob", "")]);
    assert_eq!(
        memberships(&joined(&bob.sync(&worker).await, "0")["timeline"]["events"]),
        ["join"; 9]
    );

    let expected =
        ["leave", "leave", "invite", "invite", "join", "join", "leave", "leave", "join", "join"];
    let fields = json!({"event_fields": ["unsigned.membership"]});
    for mut ann in [Client::new(&world, "ann"), Client::new(&world, "ann").filtered(fields)] {
        ann.access_token = world.log_in("ann", "ann");
        let response = ann.sync(&worker).await;
        assert_eq!(memberships(&joined(&response, "0")["timeline"]["events"]), expected);
    }
    let body = json!({"lists": {"all": list(0, 10, json!([]))}});
    let response = Slider::new(&world, "ann").sync(&worker, &body).await;
    assert_eq!(memberships(&entry(&response, "0")["timeline"]), expected);
}

#[tokio::test(start_paused = true)]
async fn in_a_commit_that_changes_it_the_membership_is_told_only_where_it_is_known() {
    for (visibility, known) in [
        (Visibility::Shared, ["?", "join", "?"]),
        (Visibility::Invited, ["invite", "join", "?"]),
        (Visibility::Joined, ["join", "join", "join"]),
    ] {
        let world = World::new();
        let change = Change::of([message("bob", ""), member("ann", "join"), message("bob", "")]);
        world.commit("0", Change { visibility, ..change }, |commit| {
            let exception = (user("ann"), Some(Membership::Invite));
            let exceptions = &mut commit.timeline[0].audience.exceptions;
            exceptions.extend((visibility == Visibility::Invited).then_some(exception));
        });
        let response = Client::new(&world, "ann").sync(&world.worker()).await;
        assert_eq!(memberships(&joined(&response, "0")["timeline"]["events"]), known);
    }
}

#[tokio::test(start_paused = true)]
async fn each_answer_gives_the_age_as_of_itself() {
    let (world, _) = with_rooms(1);
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    ann.params.gzip = true;
    ann.sync(&worker).await;
    let sent_ms = now_ms() - 90_000;
    // A long event is deflated once, and its sender is told more than others.
    for (sender, length) in [("bob", 1), ("bob", 10_000), ("ann", 1), ("ann", 10_000)] {
        let mut event =
            Event { origin_server_ts: sent_ms, ..(*message(sender, &"x".repeat(length))).clone() };
        let device = halyard_model::AccessToken::parse(&ann.access_token)
            .unwrap()
            .life
            .of("ann".into())
            .into_owned();
        event.unsigned.transaction = Some(Transaction { device, id: "t".into() });
        world.send("0", [Arc::new(event)]);
        for _ in 0..2 {
            std::thread::sleep(std::time::Duration::from_millis(2));
            let (earliest, response) =
                (now_ms(), parse_with_ages(&ann.ask(&worker).await.unwrap()));
            let unsigned = &joined(&response, "0")["timeline"]["events"][0]["unsigned"];
            assert!((earliest..=now_ms()).contains(&(sent_ms + unsigned["age"].as_u64().unwrap())));
            assert_eq!(unsigned["membership"], "join");
            assert_eq!(unsigned["transaction_id"] == "t", sender == "ann");
        }
        ann.sync(&worker).await;
    }
    let ahead = Event { origin_server_ts: now_ms() + 90_000, ..(*message("bob", "")).clone() };
    world.send("0", [Arc::new(ahead)]);
    let response = parse_with_ages(&ann.ask(&worker).await.unwrap());
    assert_eq!(joined(&response, "0")["timeline"]["events"][0]["unsigned"]["age"], 0);
}
