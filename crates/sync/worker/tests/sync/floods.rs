//! A mass change is rendered once for its readers, however it arrives and whatever they filter.
//! What a response renders for itself is counted as the bytes that it shares with no other.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Range,
    pin::pin,
    time::Duration,
};

use halyard_budget::{Class, Resources};
use halyard_model::{MEMBER, Position, StateKey};
use halyard_worker::{Body, Worker};
use serde_json::json;
use tokio::task::JoinSet;

use crate::{client::*, loads::name_near, slider::*, world::*};

const COMMITS: usize = 400;
const JOINS_PER_COMMIT: usize = 8;

/// The bytes of `body` that `other` does not share, and all its bytes.
fn unshared(body: &Body, other: &Body) -> (usize, usize) {
    let others: HashSet<_> = other.pieces.iter().map(|piece| piece.as_ptr()).collect();
    let own = body.pieces.iter().filter(|piece| !others.contains(&piece.as_ptr()));
    (own.map(|piece| piece.len()).sum(), body.pieces.concat().len())
}

fn assert_mostly_shared(body: &Body, other: &Body) {
    let (own, all) = unshared(body, other);
    assert!(own < all / 8, "{own} of {all} bytes were rendered for one device");
}

fn assert_exact(world: &World, client: &Client) {
    let state = world.lock().history.state(&room("r"), Position(u64::MAX));
    let state = state.into_iter().map(|(key, event)| (key, event.id.to_string()));
    assert_eq!(client.rooms[room("r").as_str()].state, state.collect());
}

async fn reader(world: &World, worker: &Worker<World>, name: &str) -> Client {
    let mut client = Client::new(world, name);
    world.send("r", [member(name, "join")]);
    client.sync(worker).await;
    client
}

fn names(commit: usize) -> impl Iterator<Item = String> {
    (0..JOINS_PER_COMMIT).map(move |number| format!("m{commit}-{number}"))
}

/// There are more commits than a worker keeps, and later ones undo parts of earlier ones.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_joins_is_rendered_once_for_devices_with_different_tokens() {
    let world = World::new();
    let warm = world.worker();
    world.send("r", [encryption()]);
    let mut readers = Vec::new();
    for commit in 0..COMMITS {
        if commit < 2 {
            readers.push(reader(&world, &warm, ["ann", "bob"][commit]).await);
        }
        let leaver = (commit % 2 == 1).then(|| member(&format!("m{}-0", commit / 2), "leave"));
        world.send("r", names(commit).map(|name| member(&name, "join")).chain(leaver));
    }
    for worker in [warm, world.worker()] {
        let mut bodies = Vec::new();
        for mut client in readers.clone() {
            bodies.push(client.ask(&worker).await.unwrap());
            let response = parse(bodies.last().unwrap());
            client.apply(&response);
            assert_exact(&world, &client);
            let [changed, left] = ["changed", "left"].map(|list| {
                Vec::from_iter(items(&response["device_lists"][list]).map(|it| it.as_str()))
            });
            let all = BTreeSet::from_iter(changed.iter().chain(&left));
            assert_eq!((left.len(), all.len()), (COMMITS / 2, changed.len() + left.len()));
            assert!(all.len() >= (COMMITS - 1) * JOINS_PER_COMMIT);
        }
        assert_mostly_shared(&bodies[1], &bodies[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_is_rendered_once_under_any_filter_and_though_some_share_another_room() {
    let world = World::new();
    let worker = world.worker();
    let everyone = || (0..COMMITS).flat_map(names);
    let joins = |step| everyone().step_by(step).map(|name| member(&name, "join"));
    world.send("r", joins(1).chain([encryption()]));
    world.send("s", joins(10).chain([encryption(), member("ann", "join"), member("bob", "join")]));
    let readers = [reader(&world, &worker, "ann").await, reader(&world, &worker, "bob").await];
    let some = Vec::from_iter(everyone().step_by(7).map(|name| user(&name)));
    let named = everyone().step_by(13).map(|name| json!([MEMBER, user(&name)]));
    let sliding =
        json!({"lists": {"l": list(9, 1, named.chain([json!([MEMBER, "$ME"])]).collect())}});
    let mut sliders = ["ann", "bob"].map(|name| Slider::new(&world, name));
    for slider in &mut sliders {
        slider.sync(&worker, &sliding).await;
    }
    // Those logins have taken the place of the first ones.
    let readers = [0, 1].map(|number| Client {
        access_token: sliders[number].client.access_token.clone(),
        ..readers[number].clone()
    });
    let state = everyone().map(|name| (StateKey::member(user(&name)), None)).collect();
    world.commit("r", Change { state, ..Change::default() }, |_| {});

    let all = COMMITS * JOINS_PER_COMMIT;
    for (filter, count) in [
        (json!({"event_fields": ["type", "state_key"]}), all),
        (json!({"room": {"state": {"not_senders": some}}}), all - some.len()),
        (json!({"room": {"state": {"not_types": [MEMBER]}}}), 0),
    ] {
        let [ann, bob] = readers.clone().map(|client| client.filtered(filter.clone()));
        let [first, second] = [ann.ask(&worker).await.unwrap(), bob.ask(&worker).await.unwrap()];
        assert_mostly_shared(&second, &first);
        let response = parse(&second);
        assert_eq!(pluck(&joined(&response, "r")["state_after"], "/state_key").len(), count);
        assert_eq!(items(&response["device_lists"]["left"]).count(), all - all / 10);
    }
    let [ann, bob] = sliders.map(|slider| slider.client);
    let [first, second] = [ann.ask(&worker).await.unwrap(), bob.ask(&worker).await.unwrap()];
    assert_mostly_shared(&second, &first);
    let state = &parse(&second)["rooms"][room("r").as_str()]["required_state"];
    assert_eq!(items(state).count(), all.div_ceil(13));
}

#[tokio::test(start_paused = true)]
async fn leaving_a_large_room_reads_who_is_in_her_rooms_and_not_the_rooms_of_everyone_in_it() {
    let world = World::new();
    let worker = world.worker();
    let everyone = (0..COMMITS).flat_map(names).map(|name| member(&name, "join"));
    world.send("r", everyone.chain([encryption()]));
    world.send("secret", [encryption(), member("ann", "join"), member("m1-0", "invite")]);
    world.send("plain", [member("ann", "join"), member("m2-0", "join")]);
    let mut ann = reader(&world, &worker, "ann").await;
    world.lock().reads.clear();
    world.send("r", [member("ann", "leave")]);
    let response = ann.sync(&worker).await;
    let left = Vec::from_iter(items(&response["device_lists"]["left"]));
    assert_eq!(left.len(), COMMITS * JOINS_PER_COMMIT - 1);
    assert!(left.iter().all(|id| **id != user("m1-0").as_str()));
    assert_eq!(world.lock().reads, ["Query.ReadPresent"; 2]);
}

#[tokio::test(start_paused = true)]
async fn leaving_a_room_does_not_read_everyone_in_her_far_larger_ones() {
    const LEFT: usize = 520;
    let world = World::new();
    let worker = world.worker();
    let joins = |numbers: Range<usize>| numbers.map(|it| member(&format!("m{it}"), "join"));
    let with_ann = || [encryption(), member("ann", "join")];
    let small = &name_near(&world, room("huge").as_str(), false);
    world.send("r", joins(0..LEFT).chain([encryption()]));
    world.send("huge", joins(LEFT - 1..10 * LEFT).chain(with_ann()));
    world.send(small, joins(0..1).chain(with_ann()));
    let mut ann = reader(&world, &worker, "ann").await;
    world.lock().users_read = 0;
    world.send("r", [member("ann", "leave")]);
    let response = ann.sync(&worker).await;
    let left = items(&response["device_lists"]["left"]).map(|id| id.as_str().unwrap().to_owned());
    let unshared = (1..LEFT - 1).map(|number| user(&format!("m{number}")).to_string());
    assert_eq!(BTreeSet::from_iter(left), unshared.collect());
    // Those who were in the room are listed once, and looked for on one partition.
    let read = world.lock().users_read;
    assert!(read < 2 * LEFT + 10, "{read} users were read");
}

/// Another request's step is as quick as the number of large answers that are made before it.
#[tokio::test(start_paused = true)]
async fn the_readers_of_a_merge_let_other_tasks_pass() {
    const READERS: usize = 200;
    let world = World::new();
    let (worker, mut polls) = (world.worker(), JoinSet::new());
    let mut readers = Vec::new();
    for number in 0..READERS {
        readers.push(reader(&world, &worker, &format!("reader{number}")).await);
    }
    for mut client in readers {
        client.sync(&worker).await;
        client.timeout = Duration::from_secs(30);
        let worker = worker.clone();
        polls.spawn(async move {
            Resources::default().serve(Class::Delivery, pin!(client.ask(&worker))).await
        });
    }
    tokio::time::sleep(Duration::from_millis(1)).await;

    world.send("r", (0..8).flat_map(names).map(|name| member(&name, "join")));
    while !polls.is_empty() {
        tokio::task::yield_now().await;
        let answers = Vec::from_iter(std::iter::from_fn(|| polls.try_join_next()));
        assert!(answers.len() <= 8, "{} answers came before one step", answers.len());
        for answer in answers {
            let response = parse(&answer.unwrap().unwrap());
            assert_eq!(items(&joined(&response, "r")["state_after"]["events"]).count(), 64);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_is_rendered_once_for_four_sets_of_fields_and_once_for_all_others() {
    let world = World::new();
    let worker = world.worker();
    let client = reader(&world, &worker, "ann").await;
    world.send("r", (0..COMMITS).flat_map(names).map(|name| member(&name, "join")));
    let mut bodies = Vec::new();
    let asked = ["a", "b", "c", "d", "e", "f", "g", "h", "a", "b", "c", "d"];
    for (nth, field) in asked.into_iter().enumerate() {
        let format = if ["g", "h"].contains(&field) { "federation" } else { "client" };
        let filter = json!({"event_fields": ["type", "state_key", field], "event_format": format});
        let body = client.clone().filtered(filter).ask(&worker).await.unwrap();
        let response = parse(&body);
        let events = &joined(&response, "r")["state_after"]["events"];
        let having = |name| items(events).filter(|event| event.get(name).is_some()).count();
        let all = (0..COMMITS).flat_map(names).count();
        let wanted = [true, (4..8).contains(&nth), format == "federation"];
        assert_eq!(
            ["state_key", "content", "room_id"].map(having),
            wanted.map(|is| usize::from(is) * all)
        );
        bodies.push(body);
    }
    for (later, earlier) in [(5, 4), (7, 6), (8, 0), (9, 1), (10, 2), (11, 3)] {
        let (own, all) = unshared(&bodies[later], &bodies[earlier]);
        assert!(own < all / 10, "{own} of {all} bytes were rendered again for reader {later}");
    }
}

/// They all come at once, and catch up only a few at a time.
#[tokio::test(start_paused = true)]
async fn a_device_from_a_dead_worker_does_not_wait_for_those_that_read_a_merge() {
    const READERS: usize = 600;
    let world = World::new();
    let (dead, worker) = (world.worker(), world.worker());
    let name = |number| format!("reader{number}");
    let mut readers = Vec::from_iter((0..READERS).map(|number| Client::new(&world, &name(number))));
    world.send("r", (0..READERS).map(|number| member(&name(number), "join")));
    let mut bystander = Client::new(&world, "bystander");
    world.send("other", [member("bystander", "join")]);
    bystander.sync(&dead).await;
    readers.iter_mut().for_each(|reader| reader.params = bystander.params.clone());
    world.send("r", (0..8).flat_map(names).map(|name| member(&name, "join")));
    world.send("other", [member("friend", "join")]);

    let mut polls = JoinSet::new();
    for client in readers.into_iter().chain([bystander]) {
        let worker = worker.clone();
        polls.spawn(async move {
            Resources::default().serve(Class::Delivery, pin!(client.ask(&worker))).await
        });
    }
    let answers = polls.join_all().await.into_iter().map(|answer| parse(&answer.unwrap()));
    let mut rooms = answers.map(|answer| answer["rooms"]["join"].clone());
    let before = rooms.position(|rooms| rooms.get(room("other").as_str()).is_some()).unwrap();
    assert!(before < READERS / 4, "{before} readers of the merge were answered first");
}
