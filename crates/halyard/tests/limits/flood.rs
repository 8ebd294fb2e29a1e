//! Many large, slow and nested requests at once, against a process that dies if it takes 3 GiB.

#![cfg(target_os = "linux")]

use std::{collections::BTreeSet, fs, sync::Arc};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use halyard_sim::{Dialect, Launch, Launched, Method, Remotes, Topology, escape};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::{
    answers::store_account_data,
    raw::{Connection, TRANSACTION, bearer, length},
    serve_under,
};

const CAP: [&str; 4] = ["env", "TOKIO_WORKER_THREADS=8", "prlimit", "--data=3221225472"];
const OF_EACH_KIND: usize = 60;
const SLOW_SENDERS: usize = 400;

/// A list of `item` under one key, of nearly `bytes` in all.
fn filled(item: &str, bytes: usize) -> String {
    format!("{{\"a\":[{}0]}}", format!("{item},").repeat((bytes - 20) / (item.len() + 1)))
}

fn peak_mib(server: &Launched) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", server.pids()[0]))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("it died")?;
    Ok(peak.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}

#[tokio::test]
async fn a_flood_of_bodies_is_refused_within_the_cap_while_a_chat_goes_on() -> Result<()> {
    let (server, remotes) = serve_under(&CAP).await?;
    let ann = server.homeserver.register("ann").await?;
    let mal = server.homeserver.register("mal").await?;
    let room = ann.create_room(json!({})).await?;
    let mut syncer = ann.syncer(Dialect::StateAfter, false);
    let mut chat = async || {
        let said = ann.say(&room, "Still here").await?;
        assert!(syncer.sync().await?.to_string().contains(&said));
        anyhow::Ok(())
    };
    let send = async |line: &str, credentials: &str, body: &str, withheld: usize| {
        let headers = [length(body.len() + withheld), credentials.to_owned()];
        let mut connection = Connection::begin(&server, line, &headers).await?;
        connection.send(body).await?;
        anyhow::Ok(connection)
    };

    let as_client = format!("PUT /_matrix/client/v3/user/{}/account_data/x", escape(&mal.user_id));
    let client = bearer(&mal.access_token);
    // The key is real, so the body is parsed to check the signature.
    let signed = remotes.get("far.test")?.sign(json!({}))?;
    let key = signed["signatures"]["far.test"].as_object().and_then(|keys| keys.keys().next());
    let key = key.context("no signature")?;
    let remote = format!("authorization: X-Matrix origin=far.test,key=\"{key}\",sig=AAAA");
    let kinds = [
        (&*as_client, &client, filled("{\"\":0}", 4 << 20)),
        (&*as_client, &client, "[".repeat(4 << 20)),
        (TRANSACTION, &remote, filled("{\"\":0}", 10 << 20)),
    ];
    let mut outcomes = BTreeSet::new();
    for (line, credentials, body) in &kinds {
        let one = async |_| send(line, credentials, body, 0).await?.outcome().await;
        let (answers, ()) = futures::try_join!(try_join_all((0..OF_EACH_KIND).map(one)), chat())?;
        outcomes.extend(answers);
        println!("{line}: {outcomes:?}, at most {} MiB so far", peak_mib(&server)?);
    }

    let nearly_all = "x".repeat((10 << 20) - 1);
    let slow = (0..SLOW_SENDERS).map(|_| send(TRANSACTION, &remote, &nearly_all, 1));
    let slow = try_join_all(slow).await?;
    chat().await?;
    outcomes.extend(try_join_all(slow.into_iter().map(async |mut it| it.outcome().await)).await?);
    println!("slow: {outcomes:?}, at most {} MiB so far", peak_mib(&server)?);
    let is_refusal = |outcome: &String| outcome.starts_with('4') && outcome.contains(" M_");
    assert!(outcomes.iter().all(is_refusal), "{outcomes:?}");

    // The budget is whole again.
    let (line, credentials, body) = &kinds[2];
    assert_eq!(send(line, credentials, body, 0).await?.outcome().await?, "401 M_UNAUTHORIZED");
    Ok(())
}

#[tokio::test]
async fn the_densest_transaction_is_taken_within_the_budget_for_bodies() -> Result<()> {
    let (server, remotes) = serve_under(&[]).await?;
    let far = remotes.get("far.test")?;
    let edu = format!(r#"{{"content":{},"edu_type":"m.unknown"}}"#, filled("{\"\":0}", 9 << 20));
    let signed =
        format!(r#"{{"edus":[{edu}],"origin":"far.test","origin_server_ts":1,"pdus":[]}}"#);
    let path = TRANSACTION.trim_start_matches("PUT ");
    let credentials =
        far.authorization(&Method::PUT, path, Some(&serde_json::from_str(&signed)?))?;
    // With the space it is not as it was signed, so it must be made canonical first.
    let headers = [length(signed.len() + 1), format!("authorization: {credentials}")];
    let before = peak_mib(&server)?;
    let mut connection = Connection::begin(&server, TRANSACTION, &headers).await?;
    connection.send(signed + " ").await?;
    assert_eq!(connection.outcome().await?, "200");
    let growth = peak_mib(&server)? - before;
    assert!(growth < 384, "{growth} MiB");
    Ok(())
}

#[tokio::test]
async fn many_large_answers_at_once_are_built_in_turn_within_the_cap() -> Result<()> {
    let (server, _remotes) = serve_under(&CAP).await?;
    let mal = server.homeserver.register("mal").await?;
    store_account_data(&mal, 50).await?;
    let headers = [bearer(&mal.access_token)];
    let sync = async |_| {
        let mut connection =
            Connection::begin(&server, "GET /_matrix/client/v3/sync", &headers).await?;
        connection.skim().await
    };
    let answers = try_join_all((0..OF_EACH_KIND).map(sync)).await?;
    let is_whole = |(status, bytes): &(u16, u64)| *status == 200 && *bytes > 50_000_000;
    assert!(answers.iter().any(is_whole), "{answers:?}");
    assert!(answers.iter().all(|answer| is_whole(answer) || answer.0 == 429), "{answers:?}");
    assert!(peak_mib(&server)? < 2048);
    Ok(())
}

/// Gives every request the same answer, far quicker than a simulated server could.
async fn answer_with(listener: TcpListener, body: String) -> Result<()> {
    let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n{}\r\n\r\n", length(body.len()));
    let response = Arc::new(head + &body);
    loop {
        let ((mut socket, _), response) = (listener.accept().await?, response.clone());
        tokio::spawn(async move {
            socket.read_u8().await?;
            socket.write_all(response.as_bytes()).await?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
        });
    }
}

#[tokio::test]
async fn many_large_answers_of_another_server_are_parsed_in_turn_within_the_cap() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    launch.wrapper = CAP.map(Into::into).into();
    launch.flags = vec!["--peer".into(), format!("big.test=http://{}", listener.local_addr()?)];
    let server = launch.start(&Remotes::start(&["far.test"]).await?).await?;
    // About other users than were asked for, so it is parsed and then dropped.
    let users: String = (0..200_000).map(|n| format!(r#""@{n}:b":{{"a":{{}}}},"#)).collect();
    tokio::spawn(answer_with(listener, format!(r#"{{"device_keys":{{{users}"@b:b":{{}}}}}}"#)));

    let mal = server.homeserver.register("mal").await?;
    let query = async |timeout_ms: u32| {
        let wanted = json!({"device_keys": {"@bob:big.test": []}, "timeout": timeout_ms});
        mal.request_once(Method::POST, "/keys/query", Some(&wanted)).await?.ok()
    };
    try_join_all((0..OF_EACH_KIND).map(|_| query(4000))).await?;
    assert_eq!(query(60_000).await?["failures"]["big.test"], json!(null));
    let peak = peak_mib(&server)?;
    assert!(peak < 1536, "{peak} MiB");
    Ok(())
}
