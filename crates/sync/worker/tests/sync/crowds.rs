//! What clients cost that come too early, give up, or only visit.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{AccessToken, Shard};
use tokio::time::{sleep, timeout};

use crate::{
    client::*,
    loads::{count_reads, name_near},
    world::*,
};

const SECOND: Duration = Duration::from_secs(1);

fn members(world: &World, names: impl IntoIterator<Item = String>) -> Vec<Client> {
    let join = |name: String| {
        world.send("r", [member(&name, "join")]);
        Client::new(world, &name)
    };
    names.into_iter().map(join).collect()
}

fn names() -> impl Iterator<Item = String> {
    (0..).map(|n| format!("u{n}"))
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_cannot_answer_syncs_loads_accounts_only_for_other_requests() {
    let world = World::new();
    let name = &name_near(&world, room("r").as_str(), false);
    let mut client = members(&world, [name.clone()]).remove(0);
    let partition = world.partition_of(room("r").as_str());
    world.lock().busy = Some(partition);
    let (worker, other) = (world.worker(), world.worker());
    assert!(client.try_sync(&worker).await.is_err());
    assert_eq!(count_reads(&world, "Query.LoadAccounts"), 0);
    other.authenticate(AccessToken::parse(&client.access_token).unwrap()).await.unwrap();

    world.lock().busy = None;
    world.lock().stalled = true;
    sleep(SECOND).await;
    assert!(client.try_sync(&worker).await.is_err());
    sleep(SECOND).await;
    assert_eq!(count_reads(&world, "Query.LoadAccounts"), 1);
    world.lock().stalled = false;
    client.sync(&worker).await;
    assert_eq!(client.rooms.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn nothing_more_is_read_for_clients_that_have_gone() {
    for has_accounts in [false, true] {
        let world = World::new();
        let (worker, mut clients) = (world.worker(), members(&world, names().take(2000)));
        for client in clients.iter().filter(|_| has_accounts) {
            worker.authenticate(AccessToken::parse(&client.access_token).unwrap()).await.unwrap();
        }
        sleep(SECOND).await;
        world.lock().reads.clear();
        world.lock().delays_ms = vec![1000; 1000];
        let asks = join_all(clients.iter().map(|client| client.ask(&worker)));
        assert!(timeout(SECOND / 2, asks).await.is_err());
        sleep(60 * SECOND).await;
        // The one batch that was under way to each partition.
        assert_eq!(world.lock().reads.len(), if has_accounts { 1 } else { 4 });
        world.lock().delays_ms.clear();
        clients[1999].sync(&worker).await;
        assert_eq!(clients[1999].rooms.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_keeps_giving_up_and_coming_back_is_loaded_once() {
    let world = World::new();
    let (worker, ahead) = (world.worker(), Client::new(&world, "ann"));
    let client = Client::new(&world, &name_near(&world, user("ann").as_str(), true));
    sleep(SECOND).await;
    world.lock().delays_ms = vec![5500, 5200];
    assert!(timeout(SECOND, ahead.ask(&worker)).await.is_err());
    while timeout(SECOND, client.ask(&worker)).await.is_err() {}
    assert_eq!(count_reads(&world, "Query.LoadAccounts"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_visitor_is_forgotten_soon_and_their_shard_is_not_read_ahead() {
    for is_dealt in [false, true] {
        let world = World::new();
        world.lock().read_ahead_delay = Some(Duration::ZERO);
        world.lock().dealt = Some(Vec::from_iter(is_dealt.then(|| Shard::of(&user("ann")))));
        let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
        sleep(SECOND).await;
        ann.timeout = POLL;
        for _ in 0..20 {
            ann.sync(&worker).await;
            sleep(3 * SECOND).await;
        }
        assert_eq!(count_reads(&world, "Query.LoadAccounts"), 1, "she stays while she polls");
        assert_eq!(world.lock().reads_ahead > 0, is_dealt);
        sleep(35 * SECOND).await;
        ann.sync(&worker).await;
        assert_eq!(count_reads(&world, "Query.LoadAccounts"), if is_dealt { 1 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_users_stay_is_served_as_if_it_were_dealt() {
    let world = World::new();
    world.lock().read_ahead_delay = Some(Duration::ZERO);
    world.lock().dealt = Some(Vec::new());
    let mates = names().filter(|name| Shard::of(&user(name)) == Shard(0));
    let (worker, mut clients) = (world.worker(), members(&world, mates.take(4)));
    sleep(SECOND).await;
    for (polls, is_read_ahead) in [(2, false), (2, true)] {
        for _ in 0..polls {
            clients.iter_mut().for_each(|client| client.timeout = POLL);
            join_all(clients.iter_mut().map(|client| client.sync(&worker))).await;
        }
        assert_eq!(world.lock().reads_ahead > 0, is_read_ahead);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_worker_keeps_its_polls_but_tells_none_that_nothing_changed() {
    let world = World::new();
    let (worker, mut client) = (world.worker(), members(&world, names().take(1)).remove(0));
    client.sync(&worker).await;
    world.lock().late = true;
    assert_eq!(worker.hindrance(), None);
    let poll = client.park(&world.worker()).await;
    world.send("r", [message("u0", "hello")]);
    client.woken(poll).await;
    assert!(client.park(&worker).await.await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_worker_is_loading_the_crowd_that_returns_after_a_restart_and_no_other() {
    for (age, has_tokens, loads) in [(1, true, true), (1, false, false), (100, true, false)] {
        let world = World::new();
        let (earlier, mut clients) = (world.worker(), members(&world, names().take(300)));
        for client in clients.iter_mut().filter(|_| has_tokens) {
            client.params.filter = Some(r#"{"room":{"rooms":[]}}"#.into());
            client.sync(&earlier).await;
        }
        let worker = world.worker();
        sleep(age * SECOND).await;
        world.lock().delays_ms = vec![1000; 8];
        let meanwhile = async {
            sleep(SECOND / 2).await;
            worker.is_loading()
        };
        let (answers, was_loading) =
            futures::join!(join_all(clients.iter().map(|client| client.ask(&worker))), meanwhile);
        assert!(answers.iter().all(Result::is_ok));
        assert_eq!((was_loading, worker.is_loading()), (loads, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_another_worker_has_just_answered_is_loaded_ahead_of_the_crowd() {
    const READ: Duration = Duration::from_millis(400);
    let world = World::new();
    let mut clients = members(&world, names().take(1500));
    let (cold, earlier) = (world.worker(), world.worker());
    let mut moved = clients.pop().unwrap();
    world.send("r", [message("u0", "after the start")]);
    moved.params.filter = Some(r#"{"room":{"rooms":[]}}"#.into());
    moved.sync(&earlier).await;
    world.lock().delays_ms = vec![READ.as_millis() as u64; 10_000];
    let arrives_late = async {
        sleep(3 * READ).await;
        timeout(5 * READ, moved.ask(&cold)).await.expect("it waits for a batch or two of each kind")
    };
    tokio::select! {
        _ = join_all(clients.iter().map(|client| client.ask(&cold))) => panic!("the crowd was too quick"),
        answer = arrives_late => assert!(answer.is_ok()),
    }
}

#[tokio::test(start_paused = true)]
async fn only_many_users_with_our_own_sync_tokens_make_a_crowd() {
    let cases = [
        (300, 300, false, true),
        (300, 300, true, false),
        (1, 300, false, false),
        (1, 1, false, false),
    ];
    for (users, devices, is_made_up, loads) in cases {
        let (world, mut crowd) = (World::new(), Vec::new());
        let former = world.worker();
        for nth in 0..devices {
            let user = format!("u{}", nth % users);
            let access_token = world.log_in(&user, &format!("device{nth}"));
            let mut device = Client { access_token, ..Client::new(&world, &user) };
            device.sync(&former).await;
            if is_made_up {
                device.params.since = Some("s1_1_1_1_1_1_1_1_1".into());
            }
            crowd.extend(vec![device; 300 / devices]);
        }
        let worker = world.worker();
        let returning = join_all(crowd.iter().map(|client| client.ask(&worker)));
        let meanwhile = async {
            sleep(Duration::from_millis(1)).await;
            worker.is_loading()
        };
        world.lock().delays_ms = vec![100; 1000];
        assert_eq!(tokio::join!(returning, meanwhile).1, loads);
    }
}
