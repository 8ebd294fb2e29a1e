//! What answers cost, counted in reads, fetches and shared bytes instead of time.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{AccessToken, StateKey};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{client::*, rooms::ann_and_bob, world::*};

/// Lazy clients of these names, each joined to room `r` and synced once.
async fn members(
    world: &World,
    worker: &halyard_worker::Worker<World>,
    size: usize,
) -> Vec<Client> {
    let names: Vec<_> = (0..size).map(|n| format!("u{n}")).collect();
    let filter = json!({"room": {"state": {"lazy_load_members": true}}});
    let mut clients: Vec<_> =
        names.iter().map(|name| Client::new(world, name).filtered(filter.clone())).collect();
    world.send("r", [member("cara", "join")]);
    world.send("r", names.iter().map(|name| member(name, "join")).chain([encryption()]));
    join_all(clients.iter_mut().map(|client| client.sync(worker))).await;
    clients
}

/// Without the rosters, which a worker fetches once whatever it is asked.
fn reads_since_last_asked(world: &World) -> Vec<&'static str> {
    world.lock().reads.drain(..).filter(|read| *read != "Query.ReadRoster").collect()
}

#[tokio::test(start_paused = true)]
async fn a_message_costs_one_fetch_and_no_read_however_many_polls_it_wakes() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = members(&world, &worker, 300).await;
    let reads = reads_since_last_asked(&world);
    let count = |name| reads.iter().filter(|read| **read == name).count();
    assert!(count("Query.RoomsOf") < 50 && count("Query.LoadAccounts") < 50, "loads are batched");
    assert_eq!(count("Query.ReadTimeline"), 1, "reads are shared");
    for _ in 0..2 {
        let polls = join_all(clients.iter().map(|client| client.park(&worker))).await;
        world.lock().bodies_fetched = 0;
        world.send("elsewhere", [message("bob", "nobody here needs this")]);
        world.send("r", [message("cara", "hi")]);
        for (client, poll) in clients.iter_mut().zip(polls) {
            assert_eq!(bodies(&client.woken(poll).await, "r"), ["hi"]);
        }
        assert_eq!(world.lock().bodies_fetched, 1);
        assert_eq!(reads_since_last_asked(&world), [""; 0], "the body brings its sender");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_comes_with_the_feed_needs_no_fetch_and_waits_for_earlier_ones() {
    let world = World::new();
    let worker = world.worker();
    let mut ann = members(&world, &worker, 300).await.remove(0);
    let poll = ann.park(&worker).await;
    world.lock().carries_bodies = true;
    world.lock().bodies_fetched = 0;
    let long = "too long to be pushed ".repeat(2000);
    world.send("r", [message("cara", &long)]);
    world.send("r", [message("cara", "hi")]);
    assert_eq!(bodies(&ann.woken(poll).await, "r"), [&long, "hi"]);
    assert_eq!(world.lock().bodies_fetched, 1);
}

#[tokio::test(start_paused = true)]
async fn polls_that_park_share_a_fence_and_need_none_when_they_wake() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = members(&world, &worker, 50).await;
    join_all(clients.iter_mut().map(|client| client.sync(&worker))).await;
    world.lock().fences = 0;
    let polls = join_all(clients.iter().map(|client| client.park(&worker))).await;
    sleep(Duration::from_secs(1)).await;
    world.send("r", [message("cara", "hi")]);
    for (client, poll) in clients.iter_mut().zip(polls) {
        assert_eq!(bodies(&client.woken(poll).await, "r"), ["hi"]);
    }
    assert_eq!(world.lock().fences, 1);
}

#[tokio::test(start_paused = true)]
async fn a_mass_change_is_rendered_and_deflated_once() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = members(&world, &worker, 4).await;
    let joins: Vec<_> = (0..3000).map(|n| member(&format!("m{n}"), "join")).collect();
    world.send("r", joins);
    // Responses differ from the shared list in its first block and in another.
    world.send("r", [member("m0", "leave")]);
    world.commit("r", Change::resolving(StateKey::member(user("m2500")), None), |_| {});
    let mut answers = Vec::new();
    for (index, client) in clients.iter_mut().enumerate() {
        client.params.gzip = index < 2;
        client.params.dialect = [LEGACY, STABLE][index % 2];
        let body = client.ask(&worker).await.unwrap();
        let response = parse(&body);
        client.apply(&response);
        let state = world.lock().history.state(&room("r"), halyard_model::Position(u64::MAX));
        let state = state.into_iter().map(|(key, event)| (key, event.id.to_string()));
        assert_eq!(client.rooms[room("r").as_str()].state, state.collect());
        assert_eq!(response["device_lists"]["changed"].as_array().unwrap().len(), 2998);
        assert_eq!(body.gzip, client.params.gzip);
        answers.push(body.pieces);
    }
    for pair in answers.chunks(2) {
        let shared = pair[0]
            .iter()
            .filter(|piece| pair[1].iter().any(|other| other.as_ptr() == piece.as_ptr()));
        let (shared, all) =
            (shared.map(|piece| piece.len()).sum::<usize>(), pair[0].concat().len());
        assert!(shared > all / 2, "only {shared} of {all} bytes are shared");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_token_costs_reads_only_for_the_rooms_that_changed() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let names: Vec<_> = (0..100).map(|n| format!("n{n}")).collect();
    names.iter().for_each(|name| world.send(name, [member("ann", "join")]));
    ann.sync(&worker).await;
    world.send("r", [message("bob", "hi")]);
    reads_since_last_asked(&world);
    assert_eq!(bodies(&ann.clone().sync(&world.worker()).await, "r"), ["hi"]);
    assert!(reads_since_last_asked(&world).len() < 10);

    // More rooms change than a user's list of recent ones holds.
    names[..50].iter().for_each(|name| world.send(name, [message("ann", "hi")]));
    assert_eq!(ann.sync(&worker).await["rooms"]["join"].as_object().unwrap().len(), 51);
}

#[tokio::test(start_paused = true)]
async fn different_old_tokens_share_reads_and_the_rendering_of_a_mass_change() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = members(&world, &worker, 200).await;
    for (number, client) in clients.iter_mut().enumerate() {
        world.send("r", [message("cara", &number.to_string())]);
        client.sync(&worker).await;
    }
    let joins = (0..1000).map(|n| member(&format!("m{n}"), "join"));
    world.commit("r", Change { timeline: Vec::new(), ..Change::of(joins) }, |_| {});
    world.send("r", [message("cara", "200")]);

    let cold = world.worker();
    reads_since_last_asked(&world);
    let mut first_blocks = Vec::new();
    for (number, client) in clients.iter().enumerate() {
        let body = client.ask(&cold).await.unwrap();
        let missed: Vec<_> = ((number + 1).max(191)..=200).map(|n| n.to_string()).collect();
        assert_eq!(bodies(&parse(&body), "r"), missed);
        first_blocks.push(body.pieces[1].clone());
    }
    assert!(first_blocks.iter().all(|block| block.as_ptr() == first_blocks[0].as_ptr()));
    let mut reads = reads_since_last_asked(&world);
    reads.retain(|read| !["Query.RoomsOf", "Query.LoadAccounts"].contains(read));
    assert!(reads.len() < 40, "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn users_who_are_removed_together_share_their_reads() {
    let world = World::new();
    let worker = world.worker();
    let mut clients = members(&world, &worker, 300).await;
    let polls = join_all(clients.iter().map(|client| client.park(&worker))).await;
    reads_since_last_asked(&world);
    let state = (0..300).map(|n| (StateKey::member(user(&format!("u{n}"))), None)).collect();
    world.commit("r", Change { state, ..Change::default() }, |_| {});
    for (client, poll) in clients.iter_mut().zip(polls) {
        let response = client.woken(poll).await;
        assert_eq!(client.rooms[room("r").as_str()].section, "leave");
        assert_eq!(response["device_lists"]["left"].as_array().unwrap().len(), 300);
    }
    assert_eq!(reads_since_last_asked(&world), ["Query.ReadPresent"], "one list of who was there");
}

#[tokio::test(start_paused = true)]
async fn a_sender_is_not_read_again_when_others_come_and_go() {
    let world = World::new();
    let worker = world.worker();
    let mut ann = members(&world, &worker, 1).await.remove(0);
    world.send("r", [event("cara", "m.room.name", Some(""), json!({"name": "Hall"}))]);
    ann.sync(&worker).await;
    reads_since_last_asked(&world);
    world.send("r", [member("dan", "join")]);
    ann.sync(&worker).await;
    world.send("r", [message("cara", "hello"), message("dan", "hi")]);
    let response = ann.sync(&worker).await;
    assert_eq!(joined(&response, "r")["state_after"]["events"].as_array().unwrap().len(), 2);
    assert_eq!(reads_since_last_asked(&world), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_caught_up_with_a_slow_store_needs_it_no_more() {
    let (world, _, mut ann) = ann_and_bob().await;
    let cold = world.worker();
    world.lock().delays_ms = vec![1000; 20];
    let chat = async {
        for _ in 0..30 {
            world.send("r", [message("bob", "meanwhile")]);
            sleep(Duration::from_millis(300)).await;
        }
    };
    tokio::join!(ann.sync(&cold), chat);
    reads_since_last_asked(&world);
    assert!(!bodies(&ann.sync(&cold).await, "r").is_empty());
    assert_eq!(reads_since_last_asked(&world), [""; 0]);
}

/// Devices that have each missed a message in a room of their own.
pub async fn stragglers(world: &World, count: usize) -> Vec<(String, Client)> {
    let (worker, mut all) = (world.worker(), Vec::new());
    for name in (0..count).map(|n| format!("u{n}")) {
        let mut client = Client::new(world, &name);
        world.send(&name, [member(&name, "join")]);
        client.sync(&worker).await;
        world.send(&name, [message(&name, "missed")]);
        all.push((name, client));
    }
    all
}

/// The same, asking for all state. So their reads go in no batch, and they wait for places as first syncs do.
pub async fn whole_stragglers(world: &World, count: usize) -> Vec<(String, Client)> {
    let mut all = stragglers(world, count).await;
    all.iter_mut().for_each(|(_, client)| client.params.full_state = true);
    all
}

#[tokio::test(start_paused = true)]
async fn devices_catch_up_a_few_at_a_time_and_one_that_is_up_to_date_goes_ahead() {
    let (world, _, mut ann) = ann_and_bob().await;
    let (stragglers, cold) = (whole_stragglers(&world, 300).await, world.worker());
    ann.sync(&cold).await;
    let poll = ann.park(&cold).await;
    world.lock().delays_ms = vec![100; 5000];
    let catch_up = async |(name, mut client): (String, Client)| {
        assert_eq!(bodies(&client.sync(&cold).await, &name), ["missed"]);
    };
    let join = async {
        sleep(Duration::from_millis(700)).await;
        let sent = Instant::now();
        world.send("r", [member("cara", "join")]);
        ann.woken(poll).await;
        assert!(sent.elapsed() < Duration::from_millis(500), "a fetch and its own reads");
    };
    tokio::join!(join_all(stragglers.into_iter().map(catch_up)), join);
    assert!(world.lock().most_reads_at_once < 100);
}

#[tokio::test(start_paused = true)]
async fn devices_that_need_a_dead_partition_do_not_keep_others_from_catching_up() {
    let world = World::new();
    let (stragglers, cold) = (stragglers(&world, 400).await, world.worker());
    let dead = world.partition_of(room("u0").as_str());
    let (stuck, free): (Vec<_>, Vec<_>) =
        stragglers.iter().partition(|(name, _)| world.partition_of(room(name).as_str()) == dead);
    // Another token of each user has them loaded while the partition still answers.
    for (_, client) in &stragglers {
        let mut recent = client.clone().filtered(json!({"room": {"rooms": []}}));
        recent.params.since = None;
        recent.sync(&cold).await;
    }
    world.lock().down.insert(dead);
    let others = async {
        let started = Instant::now();
        let answers = join_all(free.iter().map(|(_, client)| client.ask(&cold))).await;
        assert!(answers.iter().all(Result::is_ok) && started.elapsed() < Duration::from_secs(2));
    };
    assert!(stuck.len() > 64);
    tokio::join!(biased; join_all(stuck.iter().map(|(_, client)| client.ask(&cold))), others);
}

#[tokio::test(start_paused = true)]
async fn a_warm_initial_sync_reads_nothing() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [message("bob", "hi")]);
    reads_since_last_asked(&world);
    ann.params.since = None;
    assert_eq!(bodies(&ann.sync(&worker).await, "r"), ["hi"]);
    assert_eq!(reads_since_last_asked(&world), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_long_response_comes_in_pieces_that_make_one_document() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let text = "x".repeat(20_000);
    for number in 0..20 {
        world.send(&format!("n{number}"), [member("ann", "join"), message("ann", &text)]);
    }
    for gzip in [false, true] {
        (ann.params.since, ann.params.gzip) = (None, gzip);
        let body = ann.ask(&worker).await.unwrap();
        assert!(body.pieces.len() > 5 && body.pieces.iter().all(|piece| piece.len() < 80_000));
        let response = parse(&body);
        assert!((0..20).all(|number| bodies(&response, &format!("n{number}")) == [text.as_str()]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_join_to_a_named_room_reads_nothing() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [event("bob", "m.room.name", Some(""), json!({"name": "Hall"}))]);
    ann.sync(&worker).await;
    reads_since_last_asked(&world);
    world.send("r", [member("cara", "join")]);
    assert_eq!(joined(&ann.sync(&worker).await, "r")["summary"]["m.joined_member_count"], 3);
    assert_eq!(reads_since_last_asked(&world), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn checking_an_access_token_loads_no_rooms() {
    let (world, _, ann) = ann_and_bob().await;
    reads_since_last_asked(&world);
    assert_eq!(
        world
            .worker()
            .authenticate(AccessToken::parse(&ann.access_token).unwrap())
            .await
            .unwrap()
            .user,
        user("ann")
    );
    assert_eq!(reads_since_last_asked(&world), ["Query.LoadAccounts"]);
}

#[tokio::test(start_paused = true)]
async fn old_commits_and_idle_users_are_dropped_and_tokens_still_work() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [message("bob", "1")]);
    sleep(Duration::from_secs(60)).await;
    reads_since_last_asked(&world);
    world.send("r", [message("bob", "2")]);
    assert_eq!(bodies(&ann.clone().sync(&worker).await, "r"), ["1", "2"]);
    assert!(reads_since_last_asked(&world).contains(&"Query.ReadTimeline"));

    sleep(Duration::from_secs(600)).await;
    world.lock().bodies_fetched = 0;
    world.send("r", [message("bob", "3")]);
    assert_eq!(bodies(&ann.sync(&worker).await, "r"), ["1", "2", "3"]);
    assert_eq!(world.lock().bodies_fetched, 0);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_sleeps_through_a_busy_room_is_counted_without_a_read() {
    let (world, worker, mut ann) = ann_and_bob().await;
    reads_since_last_asked(&world);
    let mut sent = 0;
    // More commits than a room keeps, and then a wait that outlasts all of them.
    for (messages, wait_s) in [(400, 0), (3, 90)] {
        (0..messages).for_each(|_| world.send("r", [message("bob", "hi")]));
        sleep(Duration::from_secs(wait_s)).await;
        sent += messages;
        let answer = ann.sync(&worker).await;
        assert_eq!(joined(&answer, "r")["unread_notifications"]["notification_count"], sent);
    }
    assert!(!reads_since_last_asked(&world).contains(&"Query.CountUnread"));
}
