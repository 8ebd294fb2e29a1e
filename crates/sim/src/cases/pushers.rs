//! Every member of a busy room has a pusher, whose rules pick each message. Each gateway call is
//! checked for its order.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::post};
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::mpsc, task::JoinSet, time::timeout};

use super::{
    Args, Figures,
    stage::{Stage, all, public_room, timed},
};
use crate::{Topology, homeserver::PATIENCE, text};

const MEMBERS: usize = 200;
const MESSAGES: usize = 100;
const INTERVAL: Duration = Duration::from_millis(100);
const PATH: &str = "/_matrix/push/v1/notify";

pub async fn run(args: &Args) -> Result<Figures> {
    let (take, mut taken) = mpsc::unbounded_channel();
    let notify = async move |Json(mut body): Json<Value>| {
        _ = take.send((Instant::now(), body["notification"].take()));
        Json(json!({"rejected": []}))
    };
    let (listener, mut gateway) = (TcpListener::bind("127.0.0.1:0").await?, JoinSet::new());
    let flags = vec![format!("--peer=push.test=http://{}", listener.local_addr()?)];
    gateway.spawn(axum::serve(listener, Router::new().route(PATH, post(notify))).into_future());

    let stage = Stage::with_flags(args, Topology::CLUSTER, flags).await?;
    let (host, members) = (
        stage.account("host".into()).await?,
        stage.accounts("member", args.scaled(MEMBERS)).await?,
    );
    let room = public_room(&host).await?;
    all(members.len(), |nth| members[nth].join(&room)).await?;
    let set_pusher = |nth: usize| {
        let pusher = json!({
            "kind": "http", "app_id": "app", "pushkey": nth.to_string(), "lang": "en",
            "app_display_name": "App", "device_display_name": "Phone",
            "data": {"url": format!("https://push.test{PATH}")},
        });
        members[nth].post("/pushers/set", pusher)
    };
    all(members.len(), set_pusher).await?;

    let messages = args.shrunk(MESSAGES);
    let talk = async {
        let (mut ticks, mut sent) = (tokio::time::interval(INTERVAL), Vec::new());
        for nth in 0..messages {
            sent.push(ticks.tick().await.into_std());
            host.say(&room, &nth.to_string()).await?;
        }
        Ok(sent)
    };
    let listen = async {
        let (mut counts, mut pushes) = (HashMap::<String, usize>::new(), Vec::new());
        while pushes.len() < messages * members.len() {
            let (time, push) =
                timeout(PATIENCE, taken.recv()).await?.context("the gateway ended")?;
            let count = counts.entry(text(&push["devices"][0], "pushkey")?).or_default();
            let nth: usize = text(&push["content"], "body")?.parse()?;
            ensure!(nth <= *count, "message {nth} is pushed before message {count}");
            if nth == *count {
                *count += 1;
                pushes.push((nth, time));
            }
        }
        Ok(pushes)
    };
    let mut figures = Figures::default();
    let both = timed(futures::future::try_join(talk, listen));
    let ((sent, pushes), took) = stage.watch(&mut figures, both).await?;
    figures.add("pushes/s", pushes.len() as f64 / took.as_secs_f64());
    figures.spread("a push", pushes.into_iter().map(|(nth, time)| time - sent[nth]).collect());
    Ok(figures)
}
