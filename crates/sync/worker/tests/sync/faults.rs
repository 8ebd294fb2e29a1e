//! A worker whose log or store is slow, gone or ahead of it.

use std::{collections::HashMap, time::Duration};

use halyard_cluster::Update;
use halyard_model::{Error, Hint, Record, ReignKind};
use halyard_worker::Config;
use tokio::time::{Instant, sleep};

use crate::{client::*, rooms::ann_and_bob, world::*};

#[tokio::test(start_paused = true)]
async fn an_idle_poll_waits_out_its_timeout_each_time() {
    let (_, worker, mut ann) = ann_and_bob().await;
    ann.timeout = POLL;
    for _ in 0..2 {
        let started = Instant::now();
        assert!(ann.sync(&worker).await["rooms"].is_null());
        assert!(started.elapsed() >= POLL);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_behind_waits_instead_of_answering_from_the_past() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.lock().withheld = Some(Vec::new());
    world.send("r", [message("bob", "acknowledged")]);
    let poll = ann.park(&worker).await;
    world.lock().release();
    assert_eq!(bodies(&ann.woken(poll).await, "r"), ["acknowledged"]);
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_parked_without_a_fence_passes_one_before_it_answers() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.lock().withheld = Some(Vec::new());
    world.send("r", [message("bob", "first")]);
    world.send("r", [message("bob", "second")]);
    let poll = ann.park(&worker).await;
    let withheld = world.lock().withheld.take().unwrap();
    for update in withheld {
        world.lock().announce(update);
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(bodies(&ann.woken(poll).await, "r"), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_worker_refuses_its_parked_polls() {
    let (world, worker, ann) = ann_and_bob().await;
    let (poll, started) = (ann.park(&worker).await, Instant::now());
    world.lock().stalled = true;
    assert!(matches!(poll.await.unwrap(), Err(Error::Unavailable(_))));
    assert!(started.elapsed() < Duration::from_secs(1) && worker.hindrance().is_some());
}

#[tokio::test(start_paused = true)]
async fn other_requests_wait_out_a_short_stall() {
    let (world, worker, ann) = ann_and_bob().await;
    world.lock().stalled = true;
    let ends = async {
        sleep(Duration::from_secs(2)).await;
        world.lock().stalled = false;
    };
    let token = halyard_model::AccessToken::parse(&ann.access_token).unwrap();
    tokio::join!(worker.authenticate(token), ends).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_worker_is_not_healthy_while_a_restarted_log_makes_reads_wait() {
    let (world, worker, _) = ann_and_bob().await;
    world.lock().order(Record::Reign(ReignKind::Provisional.number(1)));
    assert!(worker.hindrance().is_some());
    world.lock().order(Record::Reign(ReignKind::Ordinary.number(2)));
    assert_eq!(worker.hindrance(), None);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_fell_off_the_tail_reloads_under_its_parked_polls() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let poll = ann.park(&worker).await;
    world.lock().withheld = Some(Vec::new());
    world.send("r", [message("bob", "missed")]);
    world.lock().withheld = None;
    let restart = Update::Restart(world.lock().frontier.clone());
    world.lock().announce(restart);
    assert_eq!(bodies(&ann.woken(poll).await, "r"), ["missed"]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_partition_holds_back_only_those_whom_its_commits_concern() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let dead = world.partition_of(room("r").as_str());
    let names = (0..).map(|n| format!("n{n}"));
    let mut apart = names.filter(|name| {
        [room(name).as_str(), user(name).as_str()]
            .iter()
            .all(|owner| world.partition_of(owner) != dead)
    });
    let name = &apart.next().unwrap();
    let mut other = Client::new(&world, name);
    world.send(name, [member(name, "join")]);
    other.sync(&worker).await;
    let (held, free) = (ann.park(&worker).await, other.park(&worker).await);

    world.lock().down.insert(dead);
    world.send("r", [message("bob", "stuck")]);
    world.send(name, [message(name, "free")]);
    assert_eq!(bodies(&other.woken(free).await, name), ["free"]);
    assert!(matches!(held.await.unwrap(), Err(Error::Unavailable(_))));
    world.lock().down.clear();
    assert_eq!(bodies(&ann.sync(&worker).await, "r"), ["stuck"]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_body_that_named_the_user_is_made_up_for_by_reloading() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (poll, partition) = (ann.park(&worker).await, world.partition_of(room("new").as_str()));
    world.lock().down.insert(partition);
    world.send("new", [member("ann", "join"), message("ann", "here")]);
    sleep(Duration::from_secs(9)).await;
    world.lock().down.clear();
    assert_eq!(bodies(&ann.woken(poll).await, "new"), ["here"]);
}

#[tokio::test(start_paused = true)]
async fn a_large_body_does_not_hold_back_another_room_of_its_partition() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let partition = world.partition_of(room("r").as_str());
    let big = &(0..)
        .map(|n| format!("n{n}"))
        .find(|name| world.partition_of(room(name).as_str()) == partition)
        .unwrap();
    let mut cara = Client::new(&world, "cara");
    world.send(big, [member("cara", "join")]);
    cara.sync(&worker).await;
    let (quick, slow) = (ann.park(&worker).await, cara.park(&worker).await);
    world.lock().large_body_delay = Duration::from_secs(10);
    world.send(big, (0..1000).map(|n| member(&format!("m{n}"), "join")));
    world.send(big, [message("cara", "behind it")]);
    world.send("r", [message("bob", "beside it")]);
    assert_eq!(bodies(&ann.woken(quick).await, "r"), ["beside it"]);
    assert_eq!(bodies(&parse(&slow.await.unwrap().unwrap()), big), ["behind it"]);
}

fn colliding(id: impl Fn(&str) -> String) -> (String, String) {
    let mut seen = HashMap::new();
    let mut names = (0..).map(|n| format!("n{n}"));
    names.find_map(|name| Some((seen.insert(Hint::of(&id(&name)), name.clone())?, name))).unwrap()
}

#[tokio::test(start_paused = true)]
async fn users_and_rooms_whose_hints_collide_get_only_their_own() {
    let (one, two) = colliding(|name| user(name).to_string());
    let (ours, theirs) = colliding(|name| room(name).to_string());
    let world = World::new();
    let (worker, mut first, mut second) =
        (world.worker(), Client::new(&world, &one), Client::new(&world, &two));
    world.send(&ours, [member(&one, "join")]);
    first.sync(&worker).await;
    second.sync(&worker).await;
    let poll = first.park(&worker).await;
    world.send(&theirs, [member(&two, "join")]);
    world.set_data(&two, None, "private", serde_json::json!({}));
    world.send(&theirs, [message(&two, "private")]);
    assert_eq!(bodies(&second.sync(&worker).await, &theirs), ["private"]);
    world.send(&ours, [member(&two, "join"), member(&one, "join"), message(&one, "ours")]);
    let response = first.woken(poll).await;
    assert_eq!(bodies(&response, &ours), ["ours"]);
    assert!(!response.to_string().contains("private"));
}

#[tokio::test(start_paused = true)]
async fn a_full_worker_refuses_further_users_until_idle_ones_are_dropped() {
    let world = World::new();
    let mut config = Config::new(&SECRET);
    config.most_users = 1;
    let (worker, mut ann, mut bob) =
        (world.worker_with(config), Client::new(&world, "ann"), Client::new(&world, "bob"));
    ann.sync(&worker).await;
    assert!(matches!(bob.try_sync(&worker).await, Err(Error::Overloaded { .. })));
    sleep(Duration::from_secs(10)).await;
    bob.sync(&worker).await;
}
