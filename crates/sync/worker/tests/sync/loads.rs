//! What a cold worker asks to learn a user's rooms.

use std::time::Duration;

use futures::future::join_all;
use halyard_cluster::Update;
use halyard_model::StateKey;
use serde_json::json;
use tokio::time::sleep;

use crate::{client::*, counter::Counter, world::*};

/// A name whose room and user are both on the partition of `owner`, or both off it.
pub fn name_near(world: &World, owner: &str, is_near: bool) -> String {
    let fits = |id: &str| (world.partition_of(id) == world.partition_of(owner)) == is_near;
    let mut names = (0..).map(|n| format!("n{n}"));
    names.find(|name| fits(room(name).as_str()) && fits(user(name).as_str())).unwrap()
}

pub fn count_reads(world: &World, name: &str) -> usize {
    world.lock().reads.iter().filter(|read| **read == name).count()
}

#[tokio::test(start_paused = true)]
async fn a_load_asks_only_the_partitions_that_hold_the_users_rooms() {
    let world = World::new();
    let later = &name_near(&world, room("early").as_str(), false);
    (0..20).for_each(|n| world.send(&format!("other{n}"), [member("bob", "join")]));
    world.send("early", [member("ann", "join")]);
    let worker = world.worker();
    world.send(later, [member("ann", "invite")]);

    let (mut ann, mut loner) = (Client::new(&world, "ann"), Client::new(&world, "loner"));
    loner.sync(&worker).await;
    assert_eq!(count_reads(&world, "Query.RoomsOf"), 0);
    ann.sync(&worker).await;
    assert_eq!(count_reads(&world, "Query.RoomsOf"), 2);
    assert_eq!(ann.rooms[room("early").as_str()].section, "join");
    assert_eq!(ann.rooms[room(later).as_str()].section, "invite");
    assert_eq!(count_reads(&world, "Query.ReadRoster"), world.lock().frontier.partitions.len());
}

#[tokio::test(start_paused = true)]
async fn a_dead_partition_does_not_hold_back_the_load_of_a_user_who_has_nothing_there() {
    let world = World::new();
    let (worker, name) = (world.worker(), &name_near(&world, room("r").as_str(), false));
    let (ann, mut other) = (Client::new(&world, "ann"), Client::new(&world, name));
    world.send("r", [member("ann", "join")]);
    world.send(name, [member(name, "join")]);
    let dead = world.partition_of(room("r").as_str());
    world.lock().down.insert(dead);
    let (held, _) = tokio::join!(ann.ask(&worker), other.sync(&worker));
    assert!(held.is_err() && other.rooms.len() == 1);
}

#[tokio::test(start_paused = true)]
async fn a_busy_partition_is_asked_again_after_a_pause_and_the_others_are_not() {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    let busy = &name_near(&world, user("ann").as_str(), false);
    world.send(busy, [member("ann", "join")]);
    world.send(&name_near(&world, user("ann").as_str(), true), [member("ann", "join")]);
    let partition = world.partition_of(room(busy).as_str());
    world.lock().busy = Some(partition);
    let relent = async {
        sleep(Duration::from_secs(2)).await;
        world.lock().busy = None;
    };
    tokio::join!(ann.sync(&worker), relent);
    assert_eq!((ann.rooms.len(), count_reads(&world, "Query.RoomsOf")), (2, 2));
    assert!((2..=20).contains(&world.lock().refusals));
}

#[tokio::test(start_paused = true)]
async fn memberships_that_change_while_a_load_is_queued_count_once() {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    let name = &name_near(&world, user("ann").as_str(), false);
    world.send(name, [member("ann", "join")]);
    let partition = world.partition_of(room(name).as_str());
    world.lock().busy = Some(partition);
    let come_and_go = async {
        sleep(Duration::from_secs(1)).await;
        for membership in ["leave", "join", "leave", "join"] {
            world.send(name, [member("ann", membership)]);
        }
        world.lock().busy = None;
    };
    let mut twin = ann.clone();
    let (loaded_meanwhile, ()) = tokio::join!(ann.sync(&worker), come_and_go);
    assert_eq!(loaded_meanwhile, twin.sync(&world.worker()).await);
    let poll = ann.park(&worker).await;
    world.send(name, [message("ann", "still here")]);
    assert_eq!(bodies(&ann.woken(poll).await, name), ["still here"]);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_missed_records_fetches_the_rosters_again() {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    world.lock().withheld = Some(Vec::new());
    world.send("r", [member("ann", "join")]);
    world.lock().withheld = None;
    let restart = Update::Restart(world.lock().frontier.clone());
    world.lock().announce(restart);
    ann.sync(&worker).await;
    assert_eq!(ann.rooms.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn lazy_members_of_a_large_room_share_the_reads_of_their_own_member_events() {
    let world = World::new();
    let names: Vec<_> = (0..60).map(|n| format!("u{n}")).collect();
    let filter = json!({"room": {"state": {"lazy_load_members": true}}});
    let mut clients: Vec<_> =
        names.iter().map(|name| Client::new(&world, name).filtered(filter.clone())).collect();
    world.send("r", names.iter().map(|name| member(name, "join")));
    world.send("r", (0..20).map(|_| message("u0", "hi")));
    let worker = world.worker();
    world.lock().delays_ms = vec![10; 1000];
    join_all(clients.iter_mut().map(|client| client.sync(&worker))).await;
    assert!(count_reads(&world, "Query.ReadState") <= 5);
    for (name, client) in names.iter().zip(&clients) {
        let held = &client.rooms[room("r").as_str()].state;
        assert!(held.contains_key(&StateKey::member(user(name))) && held.len() <= 7);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sync_is_refused_and_not_answered_in_part_while_a_roster_is_missing() {
    let world = World::new();
    let (mut ann, name) =
        (Client::new(&world, "ann"), &name_near(&world, user("ann").as_str(), false));
    world.send(name, [member("ann", "join")]);
    let partition = world.partition_of(room(name).as_str());
    world.lock().busy = Some(partition);
    let worker = world.worker();
    assert!(ann.try_sync(&worker).await.is_err());
    world.lock().busy = None;
    ann.sync(&worker).await;
    assert_eq!(ann.rooms.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_small_cold_room_takes_one_round_trip_with_or_without_a_token() {
    let world = World::new();
    world.send("r", [member("ann", "join"), member("bob", "join")]);
    let mut ann = Client::new(&world, "ann");
    ann.params.filter =
        Some(json!({"room": {"state": {"lazy_load_members": true}}}).to_string().into());
    // Besides the account and its list of rooms. A token's update also needs the sender.
    for trips in [1, 2] {
        world.send("r", [message("bob", "hello")]);
        let worker = world.worker();
        sleep(Duration::from_secs(1)).await;
        world.lock().delays_ms = vec![100; 20];
        let began = tokio::time::Instant::now();
        ann.sync(&worker).await;
        assert_eq!(began.elapsed().as_millis() / 100, 2 + trips, "{:?}", world.lock().reads);
        world.lock().delays_ms.clear();
    }
}

#[tokio::test(start_paused = true)]
async fn heroes_are_read_again_only_when_one_of_them_changes() {
    let world = World::new();
    world.send("r", ["ann", "b", "c", "d", "e", "f", "g"].map(|name| member(name, "join")));
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    ann.sync(&worker).await;
    for (name, membership, reads, fifth) in [
        ("x", "join", 1, "f"),
        ("x", "leave", 1, "f"),
        ("c", "leave", 2, "g"),
        ("y", "join", 2, "g"),
    ] {
        world.send("r", [member(name, membership)]);
        let answer = ann.sync(&worker).await;
        let summary = &answer["rooms"]["join"][room("r").as_str()]["summary"];
        assert_eq!(summary["m.heroes"][4], user(fifth).as_str());
        assert_eq!(count_reads(&world, "Query.ReadHeroes"), reads);
        sleep(Duration::from_secs(60)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_that_a_message_overtook_is_brought_forward_if_the_room_is_followed() {
    let world = World::new();
    world.send("r", ["ann", "bob", "cara"].map(|name| member(name, "join")));
    let (mut ann, mut bob) = (Client::new(&world, "ann"), Client::new(&world, "bob"));
    let worker = world.worker();
    ann.sync(&worker).await;
    world.send("r", [message("cara", "before")]);
    sleep(Duration::from_secs(1)).await;
    world.lock().delays_ms = vec![100, 100];
    let speak = async {
        sleep(Duration::from_millis(150)).await;
        world.send("r", [message("cara", "during the read of rooms")]);
    };
    let (answer, ()) = tokio::join!(bob.sync(&worker), speak);
    let unread = &answer["rooms"]["join"][room("r").as_str()]["unread_notifications"];
    assert_eq!(unread["notification_count"], 2);
    assert_eq!(count_reads(&world, "Query.CountUnread"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_returning_devices_rooms_are_all_counted_by_its_one_load() {
    let world = World::new();
    world.lock().history.counter = Some(Counter::new());
    let mut ann = Client::new(&world, "ann");
    for name in ["changed", "large", "soon", "late"] {
        world.send(name, [member("bob", "join"), member("ann", "join")]);
        world.send(name, [message("bob", "first")]);
    }
    world.send("large", (0..300).map(|n| member(&format!("m{n}"), "join")));
    ann.sync(&world.worker()).await;
    world.send("changed", [member("cara", "join")]);

    let worker = world.worker();
    ann.sync(&worker).await;
    ann.timeout = POLL;
    for (name, pause) in [("changed", 0), ("large", 0), ("soon", 0), ("late", 25)] {
        let speak = async {
            sleep(Duration::from_secs(pause)).await;
            world.send(name, [message("bob", "second")]);
        };
        let (response, ()) = tokio::join!(ann.sync(&worker), speak);
        assert_eq!(joined(&response, name)["unread_notifications"]["notification_count"], 2);
        assert_eq!(count_reads(&world, "Query.CountUnread"), 0, "after {name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_parcel_that_comes_after_its_record_spares_a_poll_the_wait_for_a_saturated_store() {
    let world = World::new();
    world.lock().carries_bodies = true;
    let (mut ann, worker) = (Client::new(&world, "ann"), world.worker());
    world.send("room", [member("bob", "join"), member("ann", "join")]);
    ann.sync(&worker).await;
    ann.timeout = POLL;
    let speak = async {
        sleep(Duration::from_millis(1)).await;
        world.lock().delays_ms = vec![3000; 10];
        world.send("room", [message("bob", "hello")]);
        let (parcels, sent) =
            (std::mem::take(&mut world.lock().parcels), tokio::time::Instant::now());
        sleep(Duration::from_millis(200)).await;
        world.lock().parcels = parcels;
        sent
    };
    let (response, sent) = tokio::join!(ann.sync(&worker), speak);
    assert_eq!(bodies(&response, "room"), ["hello"]);
    assert!(sent.elapsed() < Duration::from_millis(300), "{:?}", sent.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_quiet_rooms_first_message_after_a_restart_waits_for_no_saturated_store() {
    let world = World::new();
    world.lock().history.counter = Some(Counter::new());
    world.lock().carries_bodies = true;
    let mut ann = Client::new(&world, "ann");
    world.send("quiet", [member("bob", "join"), member("ann", "join")]);
    world.send("quiet", [message("bob", "before")]);
    ann.sync(&world.worker()).await;

    let worker = world.worker();
    ann.sync(&worker).await;
    ann.timeout = POLL;
    for body in ["first", "second"] {
        let speak = async {
            sleep(Duration::from_millis(1)).await;
            world.lock().delays_ms = vec![3000; 10];
            world.send("quiet", [message("bob", body)]);
            tokio::time::Instant::now()
        };
        let (response, sent) = tokio::join!(ann.sync(&worker), speak);
        assert_eq!(bodies(&response, "quiet"), [body]);
        assert!(sent.elapsed() < Duration::from_millis(300), "the {body}");
        assert_eq!(count_reads(&world, "Query.CountUnread"), 0);
    }
}
