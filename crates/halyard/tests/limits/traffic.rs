//! Rates, connections, and clients that take their time.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use halyard_sim::{Device, Method, escape};
use serde_json::json;
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    outcome,
    raw::{Connection, LOGIN, PATIENCE, VERSIONS, bearer, length},
    serve_under,
};

const LIMITED: &str = "429 M_LIMIT_EXCEEDED";
const WITH_RATE_LIMITS: [&str; 2] = ["env", "HALYARD__CLIENTS__RATE_LIMITS=true"];

#[tokio::test]
async fn guesses_at_a_password_are_limited_by_account_and_by_address() -> Result<()> {
    let (server, _remotes) = serve_under(&WITH_RATE_LIMITS).await?;
    let guess = async |user: String, address: String| {
        let identifier = json!({ "type": "m.id.user", "user": user });
        let body = json!({ "type": "m.login.password", "identifier": identifier, "password": "?" });
        let body = body.to_string();
        let headers = [length(body.len()), format!("x-forwarded-for: {address}")];
        let mut connection = Connection::begin(&server, LOGIN, &headers).await?;
        connection.send(body).await?;
        connection.outcome().await
    };
    let one_account = (0..60).map(|n| guess("ann".into(), format!("192.0.2.{n}")));
    // The client claims an address, and then passes two proxies on loopback.
    let proxied = |claimed, real| format!("198.51.100.{claimed}, 192.0.2.{real}, 127.0.0.1");
    let one_address = (0..60).map(|n| guess(format!("u{n}"), proxied(n, 200)));
    for outcomes in [try_join_all(one_account).await?, try_join_all(one_address).await?] {
        let count = |wanted| outcomes.iter().filter(|outcome| *outcome == wanted).count();
        assert!(count("403 M_FORBIDDEN") >= 30 && count(LIMITED) > 0, "{outcomes:?}");
    }
    assert_eq!(guess("bob".into(), proxied(0, 201)).await?, "403 M_FORBIDDEN");
    Ok(())
}

#[tokio::test]
async fn a_strangers_guesses_keep_nobody_out() -> Result<()> {
    let (server, _remotes) = serve_under(&WITH_RATE_LIMITS).await?;
    let ann = server.homeserver.register("ann").await?;
    let login = |password: &str| {
        let identifier = json!({ "type": "m.id.user", "user": "ann" });
        json!({ "type": "m.login.password", "identifier": identifier, "password": password })
    };
    let log_in = async |password: &str, host: usize| {
        let body = login(password).to_string();
        let headers = [length(body.len()), format!("x-forwarded-for: 192.0.2.{host}")];
        let mut connection = Connection::begin(&server, LOGIN, &headers).await?;
        connection.send(body).await?;
        connection.outcome().await
    };
    let guesses = try_join_all((0..60).map(|n| log_in("a guess", n % 5))).await?;
    assert!(guesses.iter().any(|outcome| outcome == LIMITED), "{guesses:?}");
    // More than the account's allowance can have regained meanwhile.
    for host in 100..105 {
        assert_eq!(log_in(Device::PASSWORD, host).await?, "200");
        let deletion = json!({ "devices": [], "auth": login(Device::PASSWORD) });
        ann.request_once(Method::POST, "/delete_devices", Some(&deletion)).await?.ok()?;
    }

    let at_home = [bearer(&ann.access_token), "x-forwarded-for: 192.0.2.99".into()];
    let whoami = "GET /_matrix/client/v3/account/whoami";
    assert_eq!(Connection::begin(&server, whoami, &at_home).await?.outcome().await?, "200");
    let guesses = try_join_all((110..200).map(|host| log_in("a guess", host))).await?;
    assert!(guesses.iter().any(|outcome| outcome == LIMITED), "{guesses:?}");
    let logins = try_join_all((0..20).map(|_| log_in(Device::PASSWORD, 99))).await?;
    assert_eq!(logins, ["200"; 20]);
    Ok(())
}

#[tokio::test]
async fn one_users_unfinished_bodies_leave_room_for_anothers() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let mal = server.homeserver.register("mal").await?;
    let bob = server.homeserver.register("bob").await?;
    let path = |user: &Device| format!("/user/{}/account_data/x", escape(&user.user_id));
    let (line, nearly_all) = (format!("PUT /_matrix/client/v3{}", path(&mal)), " ".repeat(3 << 20));
    let (headers, mut held) = ([length(4 << 20), bearer(&mal.access_token)], Vec::new());
    for _ in 0..200 {
        let mut connection = Connection::begin(&server, &line, &headers).await?;
        connection.send(&nearly_all).await?;
        held.push(connection);
    }
    let dense = json!({ "a": vec![json!({}); 300_000] });
    assert_eq!(outcome(&bob.request_once(Method::PUT, &path(&bob), Some(&dense)).await?), "200");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_address_that_holds_every_connection_gives_way_to_others() -> Result<()> {
    let (server, _remotes) = serve_under(&["prlimit", "--nofile=600"]).await?;
    let ask_from = async |host: u8| {
        let mut connection = Connection::open_from(&server, [127, 0, 0, host].into()).await?;
        connection.send(format!("{VERSIONS} HTTP/1.1\r\nhost: test\r\n\r\n")).await?;
        anyhow::Ok((connection.outcome().await? == "200").then_some(connection))
    };
    let mut held = Vec::new();
    while let Some(connection) = ask_from(2).await? {
        held.push(connection);
    }
    // The first is a trusted proxy's.
    for host in [1, 3].repeat(25) {
        held.push(ask_from(host).await?.context("another address is refused")?);
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn so_does_one_behind_a_proxy() -> Result<()> {
    let (server, _remotes) = serve_under(&["prlimit", "--nofile=600"]).await?;
    let ask_for = async |host: u8| {
        let headers = [format!("x-forwarded-for: 192.0.2.{host}")];
        let mut connection = Connection::begin(&server, VERSIONS, &headers).await?;
        anyhow::Ok((connection.outcome().await? == "200").then_some(connection))
    };
    let mut held = Vec::new();
    for _ in 0..320 {
        held.extend(ask_for(2).await?);
    }
    let mut other = ask_for(3).await?.context("another client is refused")?;
    for _ in 0..320 {
        held.extend(ask_for(2).await?);
    }
    other.send(format!("{VERSIONS} HTTP/1.1\r\nhost: test\r\n\r\n")).await?;
    assert_eq!(other.outcome().await?, "200");
    Ok(())
}

#[tokio::test]
async fn one_users_writes_are_paced_and_anothers_are_not() -> Result<()> {
    let (server, _remotes) = serve_under(&WITH_RATE_LIMITS).await?;
    let ann = server.homeserver.register("ann").await?;
    let bob = server.homeserver.register("bob").await?;
    // It is refused after the limiter has counted it, so no disk sets the pace.
    let (path, body) = (format!("/user/{}/account_data/x", escape(&bob.user_id)), json!({}));
    let mut allowed = 0;
    let refusal = timeout(PATIENCE, async {
        loop {
            let round = (0..100).map(|_| ann.request(Method::PUT, &path, Some(&body)));
            let (limited, others): (Vec<_>, Vec<_>) =
                try_join_all(round).await?.into_iter().partition(|reply| reply.status == 429);
            allowed += others.len();
            if let Some(refusal) = limited.into_iter().next() {
                return anyhow::Ok(refusal);
            }
        }
    });
    let refusal = refusal.await??;
    assert_eq!(outcome(&refusal), LIMITED);
    assert!(refusal.body["retry_after_ms"].is_u64() && allowed >= 500, "{allowed}: {refusal:?}");
    assert_eq!(bob.request(Method::PUT, &path, Some(&body)).await?.status, 200);
    Ok(())
}

#[tokio::test]
async fn another_servers_requests_are_paced() -> Result<()> {
    let (server, remotes) = serve_under(&WITH_RATE_LIMITS).await?;
    let path = "/_matrix/federation/v1/query/directory?room_alias=x";
    // It is refused after the limiter has counted it. The simulated server would retry a 429.
    let signed = remotes.get("far.test")?.authorization(&Method::GET, path, None)?;
    let ask = async || {
        let (line, headers) = (format!("GET {path}"), [format!("authorization: {signed}")]);
        Connection::begin(&server, &line, &headers).await?.outcome().await
    };
    let mut allowed = 0;
    timeout(PATIENCE, async {
        loop {
            let round = try_join_all((0..100).map(|_| ask())).await?;
            allowed += round.iter().filter(|outcome| *outcome == "400 M_INVALID_PARAM").count();
            if round.iter().any(|outcome| outcome == LIMITED) {
                return anyhow::Ok(());
            }
        }
    })
    .await??;
    assert!(allowed >= 2000, "{allowed}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn clients_cannot_take_the_files_that_the_disk_needs() -> Result<()> {
    let (server, _remotes) = serve_under(&["prlimit", "--nofile=600"]).await?;
    let ann = server.homeserver.register("ann").await?;
    let mut held = Vec::new();
    let refusal = loop {
        let mut connection = Connection::begin(&server, VERSIONS, &[]).await?;
        match connection.outcome().await? {
            answer if answer == "200" => held.push(connection),
            refusal => break refusal,
        }
    };
    assert_eq!(refusal, LIMITED);
    assert!((290..=300).contains(&held.len()), "{} connections were served", held.len());
    assert_eq!(Connection::begin(&server, "GET /health", &[]).await?.outcome().await?, "200");
    let mut refresh = Connection::begin(&server, "POST /_matrix/sign-on/token", &[]).await?;
    assert!(refresh.outcome().await?.starts_with("503"), "an OAuth app would sign out");
    // Over the connection that she already has.
    ann.create_room(json!({})).await?;
    drop(held);
    server.homeserver.register("bob").await.map(drop)
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn clients_that_hang_up_on_an_unready_worker_do_not_fill_it() -> Result<()> {
    use halyard_sim::{Launch, Remotes, Topology, kill};
    use nix::{sys::signal::Signal, unistd::Pid};

    let remotes = Remotes::start(&["far.test"]).await?;
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology);
    launch.wrapper = ["prlimit", "--nofile=600"].map(String::from).into();
    let server = launch.start(&remotes).await?;
    let token = [bearer(&server.homeserver.register("ann").await?.access_token)];
    let log = server.nodes()?.into_iter().find(|node| node.roles == ["log"]).context("no log")?;
    kill(Pid::from_raw(log.pid as i32), Signal::SIGSTOP)?;
    let ask = async |line| Connection::begin(&server, line, &token).await;
    while ask("GET /health").await?.outcome().await? == "200" {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    for _ in 0..20 {
        let polls = try_join_all((0..50).map(|_| ask("GET /_matrix/client/v3/sync"))).await?;
        assert_eq!(ask(VERSIONS).await?.outcome().await?, "200");
        drop(polls);
    }
    Ok(())
}

#[tokio::test]
async fn a_client_that_goes_quiet_is_dropped() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let silent = Connection::open(&server).await?;
    let mut in_head = Connection::open(&server).await?;
    in_head.send(VERSIONS).await?;
    let mut between_requests = Connection::begin(&server, VERSIONS, &[]).await?;
    assert_eq!(between_requests.outcome().await?, "200");
    let mut in_body = Connection::begin(&server, LOGIN, &[length(100)]).await?;
    in_body.send("{").await?;
    let sliding = "POST /_matrix/client/v4/sync";
    let mut in_sliding_body = Connection::begin(&server, sliding, &[length(100)]).await?;

    // It asks without ever reading, until the answers have filled the buffers both ways.
    let mut deaf = Connection::open(&server).await?;
    let requests = format!("{VERSIONS} HTTP/1.1\r\nhost: test\r\n\r\n").repeat(1000);
    timeout(PATIENCE, async { while deaf.send(&requests).await.is_ok() {} }).await?;

    for unfinished in [&mut in_head, &mut in_body, &mut in_sliding_body] {
        assert_eq!(unfinished.outcome().await?, "408 M_UNKNOWN");
    }
    for mut connection in [silent, in_head, between_requests, in_body, in_sliding_body] {
        timeout(PATIENCE, connection.0.read_to_end(&mut Vec::new())).await??;
    }
    Ok(())
}
