//! What one busy user, room or outage may cost the stores, and so everyone else.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::Visibility;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    client::*,
    costs::whole_stragglers,
    loads::{count_reads, name_near},
    world::*,
};

fn left(response: &Value) -> Vec<&str> {
    let users = response["device_lists"]["left"].as_array().into_iter().flatten();
    users.filter_map(Value::as_str).collect()
}

#[tokio::test(start_paused = true)]
async fn a_user_who_is_banned_from_many_rooms_is_asked_about_once() {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    let names: Vec<_> = (0..40).map(|n| format!("r{n}")).collect();
    for name in &names {
        world.send(name, [encryption(), member("ann", "join"), member("pest", "join")]);
    }
    ann.sync(&worker).await;
    world.lock().reads.clear();
    for (banned, name) in (1..).zip(&names) {
        world.send(name, [member("pest", "ban")]);
        let is_gone = left(&ann.sync(&worker).await) == [user("pest").as_str()];
        assert_eq!(is_gone, banned == names.len());
    }
    assert!(count_reads(&world, "Query.RoomsOf") <= world.lock().frontier.partitions.len());
}

#[tokio::test(start_paused = true)]
async fn what_was_read_of_a_leaver_is_not_trusted_past_changes_that_the_worker_no_longer_holds() {
    let changes = [
        ([encryption(), member("bob", "leave")], member("bob", "join"), true),
        ([encryption(), member("bob", "join")], member("bob", "leave"), false),
        ([message("ann", "plain"), member("bob", "join")], encryption(), true),
    ];
    for ((before, change, is_shared), wait) in changes.iter().flat_map(|it| [(it, 0), (it, 60)]) {
        let world = World::new();
        let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
        let beside = &name_near(&world, room("other").as_str(), true);
        world.send(beside, [encryption(), member("ann", "join")]);
        world.send("other", before.iter().cloned().chain([member("ann", "join")]));
        world.send("r", [encryption(), member("ann", "join"), member("bob", "join")]);
        ann.sync(&worker).await;
        for events in [member("bob", "leave"), member("bob", "join")] {
            world.send("r", [events]);
            ann.sync(&worker).await;
        }
        world.send("other", [change.clone()]);
        ann.sync(&worker).await;
        sleep(Duration::from_secs(wait)).await;
        world.send("r", [member("bob", "leave")]);
        assert_eq!(left(&ann.sync(&worker).await).is_empty(), *is_shared, "{change:?}, {wait} s");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_stores_get_no_more_reads_at_once_however_long_devices_take_to_catch_up() {
    let world = World::new();
    let (stragglers, cold) = (whole_stragglers(&world, 600).await, world.worker());
    world.lock().delays_ms = vec![1500; 10_000];
    let catch_ups = join_all(stragglers.iter().map(|(_, client)| client.ask(&cold)));
    assert!(timeout(Duration::from_secs(20), catch_ups).await.is_err());
    let inner = world.lock();
    assert!((16..=20 * inner.frontier.partitions.len()).contains(&inner.most_reads_at_once));
}

#[tokio::test(start_paused = true)]
async fn a_large_account_that_catches_up_alone_has_more_reads_under_way() {
    let (world, names) = (World::new(), (0..300).map(|n| format!("r{n}")));
    let mut ann = Client::new(&world, "ann");
    names.for_each(|name| world.send(&name, [member("ann", "join")]));
    let cold = world.worker();
    world.lock().delays_ms = vec![10; 10_000];
    ann.sync(&cold).await;
    let inner = world.lock();
    let (most, partitions) = (inner.most_reads_at_once, inner.frontier.partitions.len());
    assert!((32 * partitions..=128 * partitions).contains(&most), "{most} to {partitions}");
}

#[tokio::test(start_paused = true)]
async fn a_device_that_another_worker_has_just_answered_does_not_queue_behind_old_tokens() {
    let world = World::new();
    let (stragglers, cold) = (whole_stragglers(&world, 500).await, world.worker());
    let mut ann = Client::new(&world, "ann");
    world.send("r", [member("ann", "join")]);
    ann.sync(&world.worker()).await;
    world.send("r", [message("ann", "missed")]);
    world.lock().delays_ms = vec![100; 10_000];
    let catch_ups = join_all(stragglers.iter().map(|(_, client)| client.ask(&cold)));
    let moved = async {
        sleep(Duration::from_millis(500)).await;
        // Each read takes 100 ms, so a timer for the limit could race with the last one.
        let began = tokio::time::Instant::now();
        let response = ann.sync(&cold).await;
        assert!(began.elapsed() <= Duration::from_millis(600), "it waited its turn");
        response
    };
    tokio::select! {
        _ = catch_ups => panic!("the queue was too short to tell"),
        response = moved => assert_eq!(bodies(&response, "r"), ["missed"]),
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_starts_while_a_partition_is_down_serves_those_who_do_not_need_it() {
    let world = World::new();
    let name = &name_near(&world, room("r").as_str(), false);
    let (needy, mut other) =
        (&name_near(&world, room(name).as_str(), true), Client::new(&world, name));
    let (lender, needy_client) = (world.worker(), Client::new(&world, needy));
    world.send("r", [member(needy, "join")]);
    world.send(name, [member(name, "join")]);
    other.clone().sync(&lender).await;
    let dead = world.partition_of(room("r").as_str());
    world.lock().down.insert(dead);

    let worker = world.worker();
    sleep(Duration::from_secs(5)).await;
    assert!(worker.hindrance().is_some(), "without a lender it can serve nobody");
    world.lock().lender = Some(lender);
    let (held, _) = tokio::join!(needy_client.ask(&worker), other.sync(&worker));
    assert!(held.is_err() && other.rooms.len() == 1 && worker.hindrance().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_reads_little_of_a_history_that_is_hidden_from_them() {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    let earlier = (0..2000).map(|_| message("bob", "secret"));
    for events in [earlier.collect(), vec![member("ann", "join"), message("bob", "welcome")]] {
        world.commit("r", Change { visibility: Visibility::Joined, ..Change::of(events) }, |_| {});
    }
    let response = ann.sync(&worker).await;
    assert_eq!(bodies(&response, "r"), ["welcome"]);
    assert_eq!(joined(&response, "r")["timeline"]["limited"], json!(true));
    assert!(count_reads(&world, "Query.ReadTimeline") <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_large_message_is_deflated_once_for_all_devices() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = ["ann", "cara"].map(|name| Client::new(&world, name));
    world.send("r", ["ann", "bob", "cara"].map(|name| member(name, "join")));
    for client in &mut clients {
        client.params.gzip = true;
        client.sync(&worker).await;
    }
    let text: String = (0..8000).map(|n| format!("{n} ")).collect();
    world.send("r", [message("bob", "before"), message("bob", &text), message("bob", "after")]);
    let (ann, cara) =
        (clients[0].ask(&worker).await.unwrap(), clients[1].ask(&worker).await.unwrap());
    assert!(ann.gzip);
    assert_eq!(bodies(&parse(&ann), "r"), ["before", &text, "after"]);
    let longest = |body: &halyard_worker::Body| {
        body.pieces.iter().max_by_key(|piece| piece.len()).unwrap().as_ptr()
    };
    assert_eq!(longest(&ann), longest(&cara));
}
