//! A healthy user's catch-up, beside a crowd of others that are stuck or heavy.

use std::{cell::Cell, pin::pin, time::Duration};

use futures::future::join_all;
use halyard_budget::{Principal, Resources, answer_for};
use halyard_worker::Worker;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{client::*, loads::name_near, world::*};

const READ: Duration = Duration::from_millis(20);

/// How long the client's sync takes, if it comes once `crowd` has gathered.
async fn wait_beside(crowd: impl Future, client: &Client, worker: &Worker<World>) -> Duration {
    let sync = async {
        sleep(Duration::from_millis(700)).await;
        let began = Instant::now();
        client.ask(worker).await.unwrap();
        began.elapsed()
    };
    tokio::select! {
        _ = crowd => panic!("the crowd was too quick to tell"),
        waited = sync => waited,
    }
}

fn with_room(world: &World, name: &str) -> Client {
    world.send(name, [member(name, "join"), message(name, "hello")]);
    Client::new(world, name)
}

#[tokio::test(start_paused = true)]
async fn first_syncs_that_need_a_dead_partition_hold_up_no_other() {
    for membership in ["join", "invite", "leave"] {
        first_syncs_beside_a_dead_partitions(membership).await;
    }
}

async fn first_syncs_beside_a_dead_partitions(membership: &str) {
    let world = World::new();
    let ann = with_room(&world, &name_near(&world, room("r").as_str(), false));
    let (worker, dead) = (world.worker(), world.partition_of(room("r").as_str()));
    let mut stuck = Vec::new();
    for name in (0..400).map(|n| format!("u{n}")) {
        if membership == "leave" {
            world.send("r", [member(&name, "join")]);
        }
        world.send("r", [member(&name, membership)]);
        let loaded = Client::new(&world, &name).filtered(json!({"room": {"rooms": []}}));
        loaded.ask(&worker).await.unwrap();
        stuck.push(loaded.filtered(json!({"room": {"include_leave": true}})));
    }
    ann.clone().filtered(json!({"room": {"rooms": []}})).ask(&worker).await.unwrap();
    world.lock().down.insert(dead);
    world.lock().known_down.insert(dead);
    let crowd = join_all(stuck.iter().map(|client| client.ask(&worker)));
    assert!(wait_beside(crowd, &ann, &worker).await < READ, "beside those with {membership}");
}

#[tokio::test(start_paused = true)]
async fn first_syncs_that_wait_for_a_dead_partition_leave_memory_for_others_answers() {
    let (world, resources) = (World::new(), Resources::default());
    let dead = world.partition_of(room("r").as_str());
    let lives = |owner: &str| world.partition_of(owner) != dead;
    let names = (0..).map(|n| format!("u{n}")).filter(|it| lives(user(it).as_str()));
    let names = Vec::from_iter(names.filter(|it| lives(room(it).as_str())).take(100));
    let (worker, mut stuck) = (world.worker(), Vec::new());
    for name in &names {
        world.send("r", [member(name, "join")]);
        world.send(name, [member(name, "join"), message(name, "hello")]);
        let loaded = Client::new(&world, name).filtered(json!({"room": {"rooms": []}}));
        loaded.ask(&worker).await.unwrap();
        stuck.push((name, loaded.filtered(json!({}))));
    }
    world.lock().down.insert(dead);
    world.lock().known_down.insert(dead);
    world.lock().bytes_charged = 2 << 20;
    let crowd = join_all(stuck.iter().map(|(name, client)| {
        resources.on_a_tab(async {
            answer_for(Principal::named(user(name).as_str()));
            client.ask(&worker).await
        })
    }));
    let page = resources.on_a_tab(async {
        sleep(Duration::from_millis(4500)).await;
        answer_for(Principal::named("ann"));
        tokio::time::timeout(READ, halyard_budget::charge(16 << 20)).await
    });
    tokio::select! {
        _ = crowd => panic!("the crowd was too quick to tell"),
        charged = page => assert_eq!(charged, Ok(Ok(()))),
    }
}

#[tokio::test(start_paused = true)]
async fn resyncs_that_their_clients_do_not_read_hold_up_no_other_user() {
    for users in [1, 20] {
        let (world, resources) = (World::new(), Resources::default());
        let (ann, worker) = (with_room(&world, "ann"), world.worker());
        let long = "x".repeat(150_000);
        let greedy = Vec::from_iter((0..users).map(|n| {
            let name = format!("u{n}");
            world.send("r", [member(&name, "join")]);
            let mut client = Client::new(&world, &name);
            client.params.since = Some("s1_1_1_1_1_1_1_1_1".into());
            (name, client)
        }));
        world.send("r", (0..10).map(|_| message("u0", &long)));
        let answered = Cell::new(0);
        let unread = async |(name, client): &(String, Client)| {
            let answer = async {
                answer_for(Principal::named(user(name).as_str()));
                client.ask(&worker).await.unwrap();
                answered.update(|it| it + 1);
                std::future::pending::<()>().await
            };
            resources.on_a_tab(answer).await
        };
        let crowd = pin!(join_all(greedy.iter().cycle().take(400).map(unread)));
        assert!(wait_beside(crowd, &ann, &worker).await < READ, "beside {users}");
        assert_eq!(answered.get(), 4 * users, "the rest wait for their users' memory");
    }
}

#[tokio::test(start_paused = true)]
async fn one_users_many_reads_hold_up_no_other_users() {
    let world = World::new();
    let ann = with_room(&world, "ann");
    // Each sync has rooms of its own, so that they share no reads.
    let rooms = Vec::from_iter((0..2000).map(|n| format!("r{n}")));
    rooms.iter().for_each(|name| world.send(name, [member("mal", "join")]));
    let (mal, worker) = (Client::new(&world, "mal"), world.worker());
    let only = |names: &[String]| {
        let ids = Vec::from_iter(names.iter().map(|name| room(name)));
        mal.clone().filtered(json!({"room": {"rooms": ids}}))
    };
    let resyncs = Vec::from_iter(rooms.chunks(250).map(only));
    world.lock().delays_ms = vec![READ.as_millis() as u64; 100_000];
    let crowd = join_all(resyncs.iter().map(|client| client.ask(&worker)));
    let waited = wait_beside(crowd, &ann, &worker).await;
    assert!(waited < 7 * READ, "{waited:?}");
}
