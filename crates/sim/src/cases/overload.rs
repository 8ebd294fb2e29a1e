//! Finds how many messages a second a cluster carries, offers four times that for a minute, and then
//! half of it. Senders try once, and give up after ten seconds. Each room has a device in a long poll.
//! In the end all senders read without pause, beside a quarter of that many messages.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::json;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Args, Figures,
    stage::{Stage, all, public_room, room_path},
};
use crate::{
    Device, Dialect, Method, Topology,
    client::{PREFIX, connection::Connection},
    text,
};

const ROOMS: usize = 400;
const SECONDS: usize = 60;
/// Enough that batches are full while the capacity is measured.
const AT_ONCE_EACH: usize = 3;
const PATIENCE: Duration = Duration::from_secs(10);

struct Pair {
    sender: Device,
    room: String,
    idle: Mutex<Vec<Connection>>,
    /// When the reader got each event.
    seen: Mutex<HashMap<String, Instant>>,
}

struct Sent {
    pair: Arc<Pair>,
    began: Instant,
    ended: Instant,
    outcome: Outcome,
}

#[derive(PartialEq)]
enum Outcome {
    Accepted(String),
    Refused,
    Failed,
}

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::CLUSTER).await?;
    let count = args.shrunk(ROOMS).max(2);
    let senders = stage.accounts("sender", count).await?;
    let readers = stage.accounts("reader", count).await?;
    let pair = async |nth: usize| {
        let (sender, room) = (senders[nth].via(nth), public_room(&senders[nth]).await?);
        readers[nth].join(&room).await?;
        Ok(Arc::new(Pair { sender, room, idle: Mutex::default(), seen: Mutex::default() }))
    };
    let pairs = all(count, pair).await?;
    let mut polls = JoinSet::new();
    for (nth, (reader, pair)) in readers.iter().zip(&pairs).enumerate() {
        polls.spawn(follow(reader.via(nth / 2), pair.clone()));
    }
    let long = Duration::from_secs(args.scaled(SECONDS) as u64);
    let (short, mut figures) = (long / 12, Figures::default());

    without_pause(&pairs, short).await;
    let capacity = goodput(&without_pause(&pairs, short).await);
    figures.add("capacity, messages/s", capacity);
    let before = at_rate(&pairs, capacity / 2.0, short).await.join_all().await;
    let during = at_rate(&pairs, capacity * 4.0, long).await;
    let settling = at_rate(&pairs, capacity / 2.0, short).await;
    let after = at_rate(&pairs, capacity / 2.0, short).await.join_all().await;
    let (during, settling) = (during.join_all().await, settling.join_all().await);
    let calm_capacity = goodput(&without_pause(&pairs, short).await);
    figures.add("capacity afterwards, messages/s", calm_capacity);

    let (beside_reads, reads) =
        tokio::join!(at_rate(&pairs, capacity / 4.0, 2 * short), read_on(&pairs, 2 * short));
    let beside_reads = beside_reads.join_all().await;
    figures.add("reads beside messages, reads/s", reads? as f64 / (2 * short).as_secs_f64());

    let onset_ends = during.iter().map(|sent| sent.began).min().map(|first| first + short);
    let refused_later =
        |sent: &&Sent| sent.outcome == Outcome::Refused && Some(sent.began) > onset_ends;
    let later = during.iter().filter(refused_later).map(|sent| sent.ended - sent.began);
    figures.spread("four times, refused after the first twelfth", later.collect());
    figures.add("four times, goodput, messages/s", goodput(&during));
    for (name, sent) in [
        ("before", &before),
        ("four times", &during),
        ("after", &after),
        ("beside reads", &beside_reads),
    ] {
        let took = |outcome: fn(&Outcome) -> bool| {
            let such = sent.iter().filter(move |sent| outcome(&sent.outcome));
            such.map(|sent| sent.ended - sent.began).collect_vec()
        };
        figures.spread(&format!("{name}, accepted"), took(|it| matches!(it, Outcome::Accepted(_))));
        figures.spread(&format!("{name}, refused"), took(|it| *it == Outcome::Refused));
        figures.spread(&format!("{name}, failed"), took(|it| *it == Outcome::Failed));
    }
    let mut wakes = Vec::new();
    for sent in during.iter().chain(&settling) {
        if let Outcome::Accepted(event) = &sent.outcome {
            wakes.push(sent.pair.arrival(event).await?.saturating_duration_since(sent.ended));
        }
    }
    figures.spread("from acknowledged to delivered", wakes);
    Ok(figures)
}

impl Pair {
    async fn send(self: Arc<Self>, began: Instant) -> Sent {
        let outcome = match timeout(PATIENCE, self.put_message()).await {
            Ok(Ok(outcome)) => outcome,
            _ => Outcome::Failed,
        };
        Sent { pair: self, began, ended: Instant::now(), outcome }
    }

    /// A sender keeps its connections, since making new ones would cost both ends more than refusals do.
    async fn put_message(&self) -> Result<Outcome> {
        let (sender, idle) = (&self.sender, self.idle.lock().pop());
        let connection = match idle {
            Some(connection) => connection,
            None => {
                let address = sender.homeserver.address(sender.route);
                Connection::open(&address, &sender.authorization(), false)
                    .await?
                    .ending_with_a_reset()?
            }
        };
        let path = room_path(&self.room, &format!("send/m.room.message/{}", rand::random::<u64>()));
        let body = json!({"msgtype": "m.text", "body": "x".repeat(700)}).to_string();
        let (answer, connection) =
            connection.send("PUT", (format!("{PREFIX}{path}"), body)).await?;
        self.idle.lock().extend(connection);
        Ok(match answer.status {
            429 => Outcome::Refused,
            _ => Outcome::Accepted(text(&serde_json::from_slice(&answer.body)?, "event_id")?),
        })
    }

    async fn arrival(&self, event: &str) -> Result<Instant> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(seen) = self.seen.lock().get(event) {
                return Ok(*seen);
            }
            ensure!(Instant::now() < deadline, "{event} was acknowledged and not delivered");
            tokio::time::sleep(PATIENCE / 1000).await;
        }
    }
}

async fn follow(reader: Device, pair: Arc<Pair>) -> Result<()> {
    let mut syncer = reader.syncer(Dialect::StateAfter, true).with_limit(1000);
    loop {
        let synced = syncer.poll(3 * PATIENCE).await?;
        let events = synced["rooms"]["join"][&pair.room]["timeline"]["events"].as_array();
        for event in events.into_iter().flatten() {
            pair.seen.lock().insert(text(event, "event_id")?, Instant::now());
        }
    }
}

/// Each sender sends another message whenever one has been answered.
async fn without_pause(pairs: &[Arc<Pair>], time: Duration) -> Vec<Sent> {
    let end = Instant::now() + time;
    let keep_sending = |pair: Arc<Pair>| async move {
        let mut sent = vec![pair.clone().send(Instant::now()).await];
        while Instant::now() < end {
            sent.push(pair.clone().send(Instant::now()).await);
        }
        sent
    };
    let senders = pairs.iter().cycle().take(AT_ONCE_EACH * pairs.len());
    let senders: JoinSet<_> = senders.cloned().map(keep_sending).collect();
    senders.join_all().await.into_iter().flatten().collect()
}

/// Each sender pages back through its room and makes initial syncs. Returns how many were answered.
async fn read_on(pairs: &[Arc<Pair>], time: Duration) -> Result<usize> {
    let end = Instant::now() + time;
    let keep_reading = |pair: Arc<Pair>| async move {
        let paths = [room_path(&pair.room, "messages?dir=b&limit=20"), "/sync".into()];
        let mut answered = 0;
        for path in paths.iter().cycle().take_while(|_| Instant::now() < end) {
            let reply = pair.sender.request_once(Method::GET, path, None).await?;
            match reply.body["retry_after_ms"].as_u64() {
                Some(delay) => {
                    sleep_until(end.min(Instant::now() + Duration::from_millis(delay))).await
                }
                None => answered += reply.ok().map(|_| 1)?,
            }
        }
        anyhow::Ok(answered)
    };
    let readers: JoinSet<_> = pairs.iter().cloned().map(keep_reading).collect();
    readers.join_all().await.into_iter().sum()
}

/// Returns when the last message has been started.
async fn at_rate(pairs: &[Arc<Pair>], per_s: f64, time: Duration) -> JoinSet<Sent> {
    let (began, mut sending) = (Instant::now(), JoinSet::new());
    let count = (per_s * time.as_secs_f64()).ceil() as usize;
    for (nth, pair) in pairs.iter().cycle().take(count).enumerate() {
        let due = began + Duration::from_secs_f64(nth as f64 / per_s);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        sending.spawn(pair.clone().send(due));
    }
    sending
}

fn goodput(sent: &[Sent]) -> f64 {
    let accepted = sent.iter().filter(|sent| matches!(sent.outcome, Outcome::Accepted(_)));
    let times = sent.iter().flat_map(|sent| [sent.began, sent.ended]).minmax().into_option();
    times.map_or(0.0, |(first, last)| accepted.count() as f64 / (last - first).as_secs_f64())
}
