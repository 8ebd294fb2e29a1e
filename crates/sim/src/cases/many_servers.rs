//! A room has thousands of servers, of which half are dead or slow, and later return together.
//! Each must be sent every message, in order.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use axum::{
    body::{Body, Bytes},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, stream};
use http::{StatusCode, header::CONNECTION};
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    Args, Figures,
    nodes::GLANCE,
    stage::{Stage, room_path, timed},
};
use crate::{Device, Draft, Remotes, Topology, homeserver::PATIENCE};

const SERVERS: usize = 2000;
const CONTENT_BYTES: usize = 700;
/// Each part's name, messages and messages a second, and whether all servers are well in it.
const PARTS: [(&str, usize, u32, bool); 5] = [
    ("the first message", 1, 1, false),
    ("1 a second", 10, 1, false),
    ("10 a second", 100, 10, false),
    ("40 a second", 400, 40, false),
    ("all return", 15, 1, true),
];

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Live,
    /// Answers 503, and hangs up.
    Refusing,
    Silent,
    /// Takes the events, and answers a byte a second.
    Trickling,
}

struct Peer {
    health: Health,
    all_are_well: watch::Receiver<bool>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// When each message came. One that overtakes another is not counted, so it stays missing.
    arrivals: Vec<Instant>,
    attempts: usize,
}

#[derive(Deserialize)]
struct Transaction {
    pdus: Vec<Event>,
}

#[derive(Deserialize)]
struct Event {
    content: Content,
}

#[derive(Deserialize)]
struct Content {
    nth: Option<usize>,
}

impl Peer {
    async fn answer(self: Arc<Self>, body: Bytes) -> Response {
        self.record.lock().attempts += 1;
        let health = if *self.all_are_well.borrow() { Health::Live } else { self.health };
        if health == Health::Silent {
            _ = self.all_are_well.clone().wait_for(|well| *well).await;
        }
        if matches!(health, Health::Refusing | Health::Silent) {
            return (StatusCode::SERVICE_UNAVAILABLE, [(CONNECTION, "close")]).into_response();
        }
        let Ok(Transaction { pdus }) = serde_json::from_slice(&body) else {
            return StatusCode::BAD_REQUEST.into_response();
        };
        let (now, arrivals) = (Instant::now(), &mut self.record.lock().arrivals);
        for event in pdus {
            if event.content.nth == Some(arrivals.len()) {
                arrivals.push(now);
            }
        }
        let answer = r#"{"pdus":{}}"#;
        if health == Health::Live {
            return answer.into_response();
        }
        let all_are_well = self.all_are_well.clone();
        let late = move |byte| {
            let mut all_are_well = all_are_well.clone();
            async move {
                _ = timeout(Duration::from_secs(1), all_are_well.wait_for(|well| *well)).await;
                Ok::<_, Infallible>(vec![byte])
            }
        };
        Body::from_stream(stream::iter(answer.bytes()).then(late)).into_response()
    }
}

pub async fn run(args: &Args) -> Result<Figures> {
    use Health::{Live, Refusing, Silent, Trickling};

    let healths = [Live, Refusing, Live, Silent, Live, Trickling];
    let count = args.scaled(SERVERS).max(healths.len());
    let names = Vec::from_iter((0..count).map(|nth| format!("matrix.{nth}.test")));
    let remotes = Remotes::start(&names).await?;
    let (founder, all_are_well) = (&remotes.servers()[0], watch::Sender::new(false));
    let room = founder.create_room(&founder.user("founder"), "11", "public")?;
    let mut peers = Vec::new();
    for (server, health) in remotes.servers().iter().zip(healths.into_iter().cycle()) {
        server.build(&room, Draft::join(&server.user("member"))).await?;
        let all_are_well = all_are_well.subscribe();
        let peer = Arc::new(Peer { health, all_are_well, record: Mutex::default() });
        peers.push(peer.clone());
        server.divert_transactions(move |body| peer.clone().answer(body).boxed());
    }

    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let stage = Stage::among(args, topology, Vec::new(), remotes).await?;
    let (speaker, mut figures) = (stage.account("speaker".into()).await?, Figures::default());
    figures.time("joining", timed(speaker.join_via(&room, stage.remote.name())).await?.1);

    let mut sent = Vec::new();
    for (name, messages, rate, is_well) in PARTS {
        all_are_well.send_replace(is_well);
        let (first, mut part) = (sent.len(), Figures::default());
        let play = async {
            talk(&speaker, &room, &mut sent, args.shrunk(messages), rate).await?;
            let awaited = peers.iter().filter(|peer| is_well || peer.health == Live);
            until_all_have(awaited, sent.len()).await
        };
        stage.watch(&mut part, play).await?;
        let (mut delays, mut attempts) = (Vec::new(), 0);
        for peer in &peers {
            let mut record = peer.record.lock();
            attempts += std::mem::take(&mut record.attempts);
            if peer.health == Live {
                delays.extend((first..sent.len()).map(|nth| record.arrivals[nth] - sent[nth]));
            }
        }
        part.add("transactions, count", attempts as f64);
        part.spread("until a live server has it", delays);
        if is_well {
            let caught_up = |peer: &Arc<Peer>| peer.record.lock().arrivals[first - 1] - sent[first];
            part.times("catching up", peers.iter().filter(|it| it.health != Live).map(caught_up));
        }
        figures.nest(name, part);
    }
    Ok(figures)
}

async fn talk(
    speaker: &Device,
    room: &str,
    sent: &mut Vec<Instant>,
    messages: usize,
    rate: u32,
) -> Result<()> {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / rate);
    for nth in sent.len()..sent.len() + messages {
        ticks.tick().await;
        let body = Alphanumeric.sample_string(&mut rand::rng(), CONTENT_BYTES);
        let content = json!({"msgtype": "m.text", "body": body, "nth": nth});
        let path = room_path(room, &format!("send/m.room.message/{nth}"));
        sent.push(Instant::now());
        speaker.put(&path, content).await?;
    }
    Ok(())
}

async fn until_all_have(peers: impl Iterator<Item = &Arc<Peer>>, count: usize) -> Result<()> {
    let began = Instant::now();
    for peer in peers {
        let has = || peer.record.lock().arrivals.len();
        while has() < count {
            ensure!(began.elapsed() < PATIENCE, "a server lacks message {}", has());
            sleep(GLANCE).await;
        }
    }
    Ok(())
}
