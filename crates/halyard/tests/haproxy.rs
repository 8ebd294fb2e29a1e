//! `deploy/haproxy.cfg`, run by the real HAProxy in front of a cluster.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use axum::{
    Router,
    http::{StatusCode, Uri},
    middleware::map_response,
    response::Response,
    routing::get,
};
use futures::future::{join_all, try_join_all};
use halyard_sim::{
    Device, Dialect, Homeserver, Launch, Launched, Method, Node, Remotes, Topology, escape,
    free_address, kill, sliding,
};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::json;
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    sync::Semaphore,
    task::JoinHandle,
    time::timeout,
};

const PATIENCE: Duration = Duration::from_secs(120);
const PROMPT: Duration = Duration::from_secs(2);
/// After an outage of all, HAProxy gives a cold worker no other's users for longer than this.
const AWAITS_THE_OTHER: Duration = Duration::from_secs(9);

const CONFIG: &str = include_str!("../../../deploy/haproxy.cfg");
const SCRIPT: &str = include_str!("../../../deploy/haproxy-shards.lua");
/// Continues the file's last section, so that the test can see where each request went.
const NAME_THE_WORKER: &str = "    http-response set-header X-Worker %s\n";
const USERS: usize = 24;
const MOCKS: usize = 10;

/// Takes the workers' addresses, and returns its URL.
fn start_haproxy(folder: &Path, addresses: &[String]) -> Result<(Child, String)> {
    let (listen, config) = (free_address()?.to_string(), folder.join("haproxy.cfg"));
    let further = (1..).zip(addresses).skip(2);
    let further = further.map(|(number, address)| format!("    server sync-{number} {address}\n"));
    fs::write(&config, [CONFIG, &String::from_iter(further), NAME_THE_WORKER].concat())?;
    fs::write(folder.join("haproxy-shards.lua"), SCRIPT)?;
    let haproxy = Command::new("haproxy")
        .args(["-n", "200", "-f"])
        .arg(config)
        .env("HALYARD_LISTEN", &listen)
        .envs(["HALYARD_SYNC_1", "HALYARD_SYNC_2"].into_iter().zip(addresses))
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn();
    Ok((haproxy.context("cannot run haproxy")?, format!("http://{listen}")))
}

struct Stage {
    server: Launched,
    workers: Vec<Node>,
    url: String,
    users: Vec<Device>,
    room: String,
    _haproxy: Child,
}

impl Stage {
    /// Every user is in one room, and reaches the cluster only through HAProxy.
    async fn new() -> Result<Self> {
        let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology);
        launch.flags.push("--no-restart".into());
        let server = launch.start(&Remotes::start(&["far.test"]).await?).await?;
        let mut workers = server.nodes()?;
        workers.retain(|node| node.client_url.is_some());

        let addresses = server.homeserver.urls().into_iter().map(|url| url.replace("http://", ""));
        let (_haproxy, url) = start_haproxy(&server.data_dir(), &Vec::from_iter(addresses))?;
        server.homeserver.set_urls(&[&url])?;

        let mut users = Vec::new();
        for number in 0..USERS {
            users.push(server.homeserver.register(&format!("user{number}")).await?);
        }
        let room = users[0].create_room(json!({ "preset": "public_chat" })).await?;
        try_join_all(users.iter().map(|user| user.join(&room))).await?;
        let stage = Self { server, workers, url, users, room, _haproxy };
        stage.await_map(2).await?;
        Ok(stage)
    }

    /// Waits until so many workers share the shards evenly, and HAProxy routes by that.
    async fn await_map(&self, holders: usize) -> Result<()> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        let url = format!("{}/shards", self.workers[0].client_url.as_ref().context("no URL")?);
        let began = Instant::now();
        loop {
            let map = client.get(&url).send().await?.text().await?;
            // The warm owners come last.
            let lines = map.lines().rev().take(holders).map(|it| Vec::from_iter(it.split(' ')));
            let lines = Vec::from_iter(lines);
            let listed = map.lines().skip(1).map(|line| line.split(' ').count() - 1).sum::<usize>();
            let mut is_followed = listed == 4096 * holders
                && map.lines().count() == 1 + holders * holders
                && lines.iter().all(|line| line.len() == 1 + 4096 / holders);
            for user in &self.users {
                let shard = user.access_token.split('_').nth(1).context("no shard")?;
                let holder = lines.iter().find(|line| line.contains(&shard)).map(|line| line[0]);
                is_followed &= holder == Some(&self.worker_of(user, false).await?);
            }
            if is_followed {
                return Ok(());
            }
            ensure!(began.elapsed() < Duration::from_secs(60), "HAProxy does not follow {map:.80}");
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    async fn worker_of(&self, user: &Device, by_query: bool) -> Result<String> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        let request = client.get(format!("{}/_matrix/client/v3/account/whoami", self.url));
        let request = match by_query {
            true => request.query(&[("access_token", &user.access_token)]),
            false => request.bearer_auth(&user.access_token),
        };
        let response = request.send().await?.error_for_status()?;
        Ok(response.headers()["x-worker"].to_str()?.to_owned())
    }

    fn signal(&self, worker: usize, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.workers[worker].pid.cast_signed()), signal)?)
    }

    /// Stops a worker under parked polls, and waits until each has heard the next message.
    async fn fail_over(&self, signal: Signal) -> Result<()> {
        let mut syncers: Vec<_> =
            self.users.iter().map(|user| user.syncer(Dialect::StateAfter, false)).collect();
        try_join_all(syncers.iter_mut().map(|syncer| syncer.sync())).await?;
        let polls = try_join_all(syncers.iter_mut().map(async |syncer| {
            let response = syncer.poll(Duration::from_secs(120)).await?;
            ensure!(response.to_string().contains("still here"), "a poll got {response}");
            Ok(())
        }));
        let fault = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            self.signal(0, signal)?;
            let failed_at = Instant::now();
            self.users[0].say(&self.room, "still here").await?;
            Ok(failed_at)
        };
        let (_, failed_at) = tokio::try_join!(polls, fault)?;
        let took = failed_at.elapsed();
        println!("{signal}: every device had the next message after {took:?}");
        ensure!(took < PROMPT, "it took {took:?}");
        Ok(())
    }
}

#[tokio::test]
async fn a_user_stays_on_one_worker_wherever_the_token_is_and_users_spread_over_all() -> Result<()>
{
    let stage = Stage::new().await?;
    let mut used = BTreeSet::new();
    for (number, user) in stage.users.iter().enumerate() {
        let worker = stage.worker_of(user, false).await?;
        let other_device = stage.server.homeserver.login(&format!("user{number}")).await?;
        assert_eq!(stage.worker_of(user, true).await?, worker);
        assert_eq!(stage.worker_of(&other_device, false).await?, worker);
        used.insert(worker);
    }
    assert_eq!(used.len(), 2);
    Ok(())
}

#[tokio::test]
async fn a_drained_workers_shards_move_and_clients_cannot_read_the_map() -> Result<()> {
    let stage = Stage::new().await?;
    let mut drain = Command::new(env!("CARGO_BIN_EXE_halyard"));
    drain.args(["admin", "--dir"]).arg(stage.server.data_dir()).args(["drain", "sync-1"]);
    assert!(drain.output().await?.status.success());
    stage.await_map(1).await?;
    assert_eq!(stage.server.homeserver.request(Method::GET, "/shards", None).await?.status, 403);
    Ok(())
}

#[tokio::test]
async fn a_killed_workers_polls_are_answered_by_the_other() -> Result<()> {
    Stage::new().await?.fail_over(Signal::SIGKILL).await
}

#[tokio::test]
async fn a_hung_workers_polls_are_answered_by_the_other() -> Result<()> {
    Stage::new().await?.fail_over(Signal::SIGSTOP).await
}

/// The hung worker may wake and carry out its copy, so a success would be a false promise.
#[tokio::test]
async fn a_write_is_sent_again_only_if_it_has_a_transaction_id() -> Result<()> {
    let stage = Stage::new().await?;
    let (user, room) = (&stage.users[0], escape(&stage.room));
    let worker = usize::from(stage.worker_of(user, false).await? == "sync-2");
    stage.signal(worker, Signal::SIGSTOP)?;
    let is_acknowledged = async |path: String| {
        let reply = user.request_once(Method::PUT, &path, Some(&json!({}))).await;
        reply.is_ok_and(|reply| reply.status == 200)
    };
    let outcomes = tokio::join!(
        is_acknowledged(format!("/rooms/{room}/send/org.example/1")),
        is_acknowledged(format!("/rooms/{room}/state/org.example/1")),
    );
    // A known issue: HAProxy 3 closes the client's connection along with the hung worker's.
    assert_eq!(outcomes, (!cuts_requests().await, false));
    Ok(())
}

#[tokio::test]
async fn with_no_worker_left_a_client_gets_a_matrix_error() -> Result<()> {
    let stage = Stage::new().await?;
    (0..2).try_for_each(|worker| stage.signal(worker, Signal::SIGKILL))?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let reply = stage.users[0].request_once(Method::GET, "/sync", None).await?;
    assert_eq!((reply.status, &reply.body["errcode"]), (503, &json!("M_UNKNOWN")));
    Ok(())
}

#[tokio::test]
async fn the_first_worker_back_from_an_outage_of_all_gets_only_its_own_users() -> Result<()> {
    let stage = Stage::new().await?;
    let homes = try_join_all(stage.users.iter().map(|user| stage.worker_of(user, false))).await?;
    let user_of = |name| &stage.users[homes.iter().position(|home| home == name).unwrap()];
    (0..2).try_for_each(|worker| stage.signal(worker, Signal::SIGKILL))?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    ensure!(stage.worker_of(user_of("sync-1"), false).await.is_err(), "no worker is up");
    let [program, words @ ..] = &stage.workers[0].command[..] else { panic!("no command") };
    let _restarted = Command::new(program).args(words).kill_on_drop(true).spawn()?;
    let is_down = async || stage.worker_of(user_of("sync-1"), false).await.is_err();
    timeout(PATIENCE, async { while is_down().await {} }).await?;
    assert!(stage.worker_of(user_of("sync-2"), false).await.is_err());
    Ok(())
}

/// A pause loses no cache, so this one is still the other's standby.
#[tokio::test]
async fn the_first_worker_back_from_a_pause_of_all_gets_those_for_whom_it_stands_by() -> Result<()>
{
    let stage = Stage::new().await?;
    (0..2).try_for_each(|worker| stage.signal(worker, Signal::SIGSTOP))?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    ensure!(stage.worker_of(&stage.users[0], false).await.is_err(), "no worker is up");
    stage.signal(1, Signal::SIGKILL)?;
    stage.signal(0, Signal::SIGCONT)?;
    // A request keeps to the dead owner until the deal names the standby and HAProxy has read that.
    let served = stage.users.iter().map(async |user| {
        while !matches!(timeout(PROMPT / 2, stage.worker_of(user, false)).await, Ok(Ok(_))) {}
    });
    timeout(AWAITS_THE_OTHER, join_all(served)).await.context("the standby got no shards")?;
    for user in &stage.users {
        assert_eq!(stage.worker_of(user, false).await?, "sync-1");
    }
    Ok(())
}

/// Stand in for workers. Each has the shard of its number, from 1, and answers with that number.
struct Mocks {
    /// So many of the first.
    ready: Arc<AtomicUsize>,
    /// The last answers no check.
    is_last_slow: Arc<AtomicBool>,
    deal: Arc<Mutex<String>>,
    servers: Vec<JoinHandle<std::io::Result<()>>>,
    url: String,
    client: reqwest::Client,
    _running: (Child, TempDir),
}

impl Mocks {
    async fn start() -> Result<Self> {
        let (ready, is_last_slow) =
            (Arc::new(AtomicUsize::new(MOCKS)), Arc::<AtomicBool>::default());
        let map = String::from_iter((1..=MOCKS).map(|it| format!("\nsync-{it} {it}")));
        let (deal, mut servers) = (Arc::new(Mutex::new(map)), Vec::new());
        let (mut addresses, checks) = (Vec::new(), Arc::new(Semaphore::new(0)));
        for number in 1..=MOCKS {
            let (ready, is_last_slow) = (ready.clone(), is_last_slow.clone());
            let checks = checks.clone();
            let answer = move |uri: Uri| async move {
                checks.add_permits((uri.path() == "/health").into());
                if uri.path() == "/health" && number == MOCKS && is_last_slow.load(Relaxed) {
                    std::future::pending::<()>().await;
                }
                match number <= ready.load(Relaxed) {
                    true => (StatusCode::OK, number.to_string()),
                    false => (StatusCode::SERVICE_UNAVAILABLE, number.to_string()),
                }
            };
            let deal = deal.clone();
            let show = get(move || std::future::ready(deal.lock().unwrap().clone()));
            let close = map_response(async |it: Response| ([("connection", "close")], it));
            let router = Router::new().route("/shards", show).fallback(answer).layer(close);
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
            addresses.push(listener.local_addr()?.to_string());
            servers.push(tokio::spawn(axum::serve(listener, router).into_future()));
        }
        let (folder, client) =
            (tempfile::tempdir()?, reqwest::Client::builder().no_proxy().build()?);
        let (haproxy, url) = start_haproxy(folder.path(), &addresses)?;
        let mocks =
            Self { ready, is_last_slow, deal, servers, url, client, _running: (haproxy, folder) };
        // A worker that fails its very first check is down at once.
        timeout(PATIENCE, checks.acquire_many(3 * MOCKS as u32)).await??.forget();
        timeout(PATIENCE, mocks.await_all_at_home()).await?;
        Ok(mocks)
    }

    async fn worker_of(&self, shard: usize) -> Option<usize> {
        tokio::time::sleep(Duration::from_millis(20)).await;
        let ask = || self.client.get(&self.url).bearer_auth(format!("hly_{shard}_")).send();
        let reply = match ask().await {
            Err(_) if cuts_requests().await => ask().await.ok()?,
            reply => reply.ok()?,
        };
        reply.text().await.ok()?.parse().ok()
    }

    async fn await_all_at_home(&self) {
        let is_at_home = async |shard| self.worker_of(shard).await == Some(shard);
        while join_all((1..=MOCKS).map(&is_at_home)).await.contains(&false) {}
    }

    async fn await_stand_in(&self, shard: usize) {
        while self.worker_of(shard).await.is_none_or(|worker| worker == shard) {}
    }
}

#[tokio::test]
async fn workers_that_are_slow_to_get_ready_keep_their_shards_until_nine_in_ten_are() -> Result<()>
{
    let mocks = Mocks::start().await?;
    mocks.ready.store(0, Relaxed);
    timeout(PATIENCE, async { while mocks.worker_of(1).await.is_some() {} }).await?;
    mocks.ready.store(8, Relaxed);
    timeout(PATIENCE, mocks.await_all_at_home()).await?;
    let strays = timeout(Duration::from_secs(13), mocks.await_stand_in(MOCKS)).await;
    assert!(strays.is_err(), "it was awaited no longer than a dead worker");
    mocks.ready.store(9, Relaxed);
    // Before the minute is over.
    Ok(timeout(Duration::from_secs(40), mocks.await_stand_in(MOCKS)).await?)
}

#[tokio::test]
async fn those_that_stand_in_for_a_zone_are_given_time_and_with_most_down_none_does() -> Result<()>
{
    let mocks = Mocks::start().await?;
    mocks.ready.store(6, Relaxed);
    timeout(PATIENCE, join_all((7..=MOCKS).map(|it| mocks.await_stand_in(it)))).await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    mocks.ready.store(5, Relaxed);
    assert!(timeout(Duration::from_secs(3), mocks.await_stand_in(6)).await.is_err());
    mocks.ready.store(4, Relaxed);
    Ok(timeout(PATIENCE, mocks.await_all_at_home()).await?)
}

#[tokio::test]
async fn a_worker_whose_checks_time_out_keeps_its_shards_while_it_answers_clients() -> Result<()> {
    let mocks = Mocks::start().await?;
    mocks.is_last_slow.store(true, Relaxed);
    assert!(timeout(Duration::from_secs(4), mocks.await_stand_in(MOCKS)).await.is_err());
    let asking_seldom = async {
        while mocks.worker_of(MOCKS).await == Some(MOCKS) {
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    };
    Ok(timeout(PATIENCE, asking_seldom).await?)
}

/// At first by HAProxy's retry, since no check has failed yet.
#[tokio::test]
async fn each_shard_of_a_dead_worker_goes_to_its_own_standby_from_the_first_request() -> Result<()>
{
    let mut mocks = Mocks::start().await?;
    // Shard 305 is owned by the third worker, and the fifth stands by.
    let shards = |owner| (1..=MOCKS).filter(move |it| *it != owner).map(move |it| 100 * owner + it);
    let line = |worker, shard| format!("\nsync-{worker} {shard}");
    let lines = shards(3).chain(shards(7)).map(|it| line(it % 100, it) + &line(it / 100, it));
    *mocks.deal.lock().unwrap() += &(String::from_iter(lines) + &line(1, 4095));
    timeout(PATIENCE, async { while mocks.worker_of(4095).await != Some(1) {} }).await?;
    for (owner, dead) in [(3, 3), (7, 3)] {
        let shards = Vec::from_iter(shards(owner).filter(|it| it % 100 != dead));
        assert_eq!(mocks.worker_of(shards[0]).await, Some(owner));
        let server = mocks.servers.remove(owner - if owner > dead { 2 } else { 1 });
        server.abort();
        drop(server.await);
        for _ in 0..2 {
            let found = join_all(shards.iter().map(|shard| mocks.worker_of(*shard))).await;
            assert_eq!(found, Vec::from_iter(shards.iter().map(|shard| Some(shard % 100))));
            tokio::time::sleep(PROMPT).await;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_worker_that_was_down_gets_its_users_back_only_when_the_deal_says_so() -> Result<()> {
    let mocks = Mocks::start().await?;
    mocks.ready.store(MOCKS - 1, Relaxed);
    *mocks.deal.lock().unwrap() += &format!("\nsync-4 {MOCKS}");
    timeout(PATIENCE, async { while mocks.worker_of(MOCKS).await != Some(4) {} }).await?;
    mocks.ready.store(MOCKS, Relaxed);
    let returns = timeout(PROMPT, async { while mocks.worker_of(MOCKS).await == Some(4) {} });
    assert!(returns.await.is_err());
    *mocks.deal.lock().unwrap() += &format!("\nsync-{MOCKS} {MOCKS}");
    Ok(timeout(PATIENCE, mocks.await_all_at_home()).await?)
}

#[tokio::test]
async fn a_worker_that_was_paused_gets_its_users_back() -> Result<()> {
    let stage = Stage::new().await?;
    stage.signal(0, Signal::SIGSTOP)?;
    tokio::time::sleep(Duration::from_secs(6)).await;
    stage.signal(0, Signal::SIGCONT)?;
    let is_back = async || {
        let workers = try_join_all(stage.users.iter().map(|user| stage.worker_of(user, false)));
        workers.await.is_ok_and(|it| it.contains(&"sync-1".into()))
    };
    timeout(PATIENCE, async { while !is_back().await {} }).await?;
    stage.await_map(2).await
}

#[tokio::test]
async fn a_worker_that_is_told_to_stop_has_lost_its_users_before_it_does() -> Result<()> {
    let stage = Stage::new().await?;
    let direct =
        Homeserver::new("any", &[stage.workers[0].client_url.as_ref().context("no URL")?])?;
    stage.signal(0, Signal::SIGTERM)?;
    let workers = || try_join_all(stage.users.iter().map(|user| stage.worker_of(user, false)));
    timeout(PATIENCE, async {
        while workers().await?.contains(&"sync-1".into()) {}
        ensure!(direct.is_healthy().await, "it stopped first");
        while direct.is_healthy().await {}
        Ok(())
    })
    .await?
}

/// As long as Element X's, with 30 subscriptions. Nothing but HAProxy sends it again.
#[tokio::test]
async fn a_long_sliding_sync_is_sent_again_when_its_worker_is_killed() -> Result<()> {
    let stage = Stage::new().await?;
    let user = &stage.users[0];
    let worker = usize::from(stage.worker_of(user, false).await? == "sync-2");
    let subscriptions = json!({&stage.room: {"timeline_limit": 1}});
    let body = json!({"room_subscriptions": subscriptions, "padding": "x".repeat(20_000)});
    let first = user.post(sliding::PATH, body.clone()).await?;
    let pos = first["pos"].as_str().context("there is no pos")?;
    let path = format!("{}?timeout=120000&pos={pos}", sliding::PATH);
    let fault = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        stage.signal(worker, Signal::SIGKILL)?;
        user.say(&stage.room, "still here").await
    };
    let (reply, _) = tokio::try_join!(user.request_once(Method::POST, &path, Some(&body)), fault)?;
    assert_eq!(reply.body["rooms"][&stage.room]["timeline"][0]["content"]["body"], "still here");
    Ok(())
}

/// A known issue: HAProxy 3 closes a request's connection as its worker is marked down.
async fn cuts_requests() -> bool {
    let version = Command::new("haproxy").arg("-v").output().await;
    version.is_ok_and(|it| it.stdout.starts_with(b"HAProxy version 3."))
}
