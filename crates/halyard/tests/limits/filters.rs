//! Filters with thousands of entries, against a process with one thread for its requests.

#![cfg(target_os = "linux")]

use std::{
    collections::HashSet,
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use halyard_sim::{Device, Launched, escape};
use serde_json::{Value, json};

use crate::serve_under;

const STATE_EVENTS: usize = 1000;

/// Ann has one room, whose state events have the types that `kind` gives.
async fn ann_with_state(kind: impl Fn(usize) -> String) -> Result<(Launched, Device)> {
    let (server, _remotes) = serve_under(&["env", "TOKIO_WORKER_THREADS=1"]).await?;
    let ann = server.homeserver.register("ann").await?;
    let event = |n| json!({ "type": kind(n), "state_key": format!("{n}"), "content": { "n": n } });
    let state = Vec::from_iter((0..STATE_EVENTS).map(event));
    ann.create_room(json!({ "initial_state": state })).await?;
    Ok((server, ann))
}

/// The path of an initial sync with a filter that has these many entries that match nothing.
async fn filtered(ann: &Device, fields: usize, wildcards: usize) -> Result<String> {
    let fields = (0..fields).map(|n| format!("x{n}")).chain(["content".into()]);
    let wildcards = Vec::from_iter((0..wildcards).map(|n| format!("*a{n}*")));
    let room = json!({ "state": { "not_types": wildcards } });
    let filter = json!({ "event_fields": Vec::from_iter(fields), "room": room });
    let stored = ann.post(&format!("/user/{}/filter", escape(&ann.user_id)), filter).await?;
    Ok(format!("/sync?filter={}", stored["filter_id"].as_str().context("no id")?))
}

fn assert_whole(synced: &Value) {
    let text = synced.to_string();
    let numbers = text.split(r#"{"content":{"n":"#).skip(1).map(|rest| rest.split('}').next());
    assert_eq!(numbers.collect::<HashSet<_>>().len(), STATE_EVENTS);
}

fn cpu_ticks(server: &Launched) -> Result<u64> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", server.pids()[0]))?;
    let user_and_system = stat.rsplit(") ").next().context("no name")?.split(' ').skip(11).take(2);
    user_and_system.map(|ticks| Ok(ticks.parse::<u64>()?)).sum()
}

#[tokio::test]
async fn an_event_costs_about_the_same_under_a_long_filter_as_under_a_short_one() -> Result<()> {
    let (server, ann) = ann_with_state(|_| "one.type".into()).await?;
    let work = async |fields, wildcards| {
        let (path, before) = (filtered(&ann, fields, wildcards).await?, cpu_ticks(&server)?);
        for _ in 0..10 {
            assert_whole(&ann.get(&path).await?);
        }
        anyhow::Ok(cpu_ticks(&server)? - before)
    };
    let (short, fields, wildcards) =
        (work(1, 1).await?, work(6000, 1).await?, work(1, 2500).await?);
    println!("ticks: {short} short, {fields} with many fields, {wildcards} with many wildcards");
    assert_eq!([fields, wildcards].map(|long| long < 5 * short), [true, true]);
    Ok(())
}

#[tokio::test]
async fn others_are_served_while_many_wildcards_are_tried_on_many_types() -> Result<()> {
    let (_server, ann) = ann_with_state(|n| format!("{n}.{}", "a".repeat(25))).await?;
    let path = filtered(&ann, 1, 2500).await?;
    let (began, syncing) = (
        Instant::now(),
        tokio::spawn({
            let ann = ann.clone();
            async move { ann.get(&path).await }
        }),
    );
    let mut longest_wait = Duration::ZERO;
    while !syncing.is_finished() {
        let asked = Instant::now();
        ann.get("/account/whoami").await?;
        longest_wait = longest_wait.max(asked.elapsed());
    }
    let whole = began.elapsed();
    assert_whole(&syncing.await??);
    assert!(longest_wait < whole / 2, "one request waited {longest_wait:?} of {whole:?}");
    Ok(())
}
