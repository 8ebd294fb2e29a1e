//! A bridge's users talk in their rooms, and the bridge must be sent each message once and in order.

use std::{
    collections::HashSet,
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    Args, Figures,
    stage::{Stage, all, room_path, timed},
};
use crate::{
    Bridge, Device, Manner, Topology,
    client::{PREFIX, connection::Connection},
    text,
};

const USERS: usize = 100_000;
const USERS_A_ROOM: usize = 25;
/// Between a room's messages, which makes 20,000 a second in all.
const INTERVAL: Duration = Duration::from_millis(200);
const MESSAGES_A_ROOM: usize = 300;
const CONTENT_BYTES: usize = 200;

/// A room's number, and a message's in that.
type Place = (usize, usize);

#[derive(Deserialize)]
struct Transaction {
    events: Vec<Event>,
}

#[derive(Deserialize)]
struct Event {
    content: Content,
}

#[derive(Deserialize)]
struct Content {
    place: Option<Place>,
}

pub async fn run(args: &Args) -> Result<Figures> {
    let topology =
        Topology::Cluster { log: 3, store: 3, relay: 0, sync: args.scaled(4).max(2) as u32 };
    let stage = Stage::open(args, topology).await?;
    let bridge = &Bridge::add(&stage.server, "bridge", Value::Null).await?;
    let count = args.scaled(USERS).div_ceil(USERS_A_ROOM);
    let rooms = all(count, |nth| fill_room(bridge, nth)).await?;

    let mut listener = Listener { bridge, next: vec![0; count], ids: HashSet::new(), attempts: 0 };
    let mut figures = Figures::default();

    // Each user speaks once while the bridge is away. The workers then know their accounts.
    bridge.behave(Manner::Hangs);
    let backlog = talk_in_all(bridge, &rooms, &Schedule::new(count, 0..USERS_A_ROOM)).await?.len();
    bridge.behave(Manner::Accepts);
    let (_, took) = timed(listener.hear(backlog)).await?;
    figures.add("catching up, events/s", backlog as f64 / took.as_secs_f64());

    let messages = args.scaled(MESSAGES_A_ROOM * 10).min(MESSAGES_A_ROOM);
    let schedule = Schedule::new(count, USERS_A_ROOM..USERS_A_ROOM + messages);
    let before = listener.attempts;
    let both = try_join(talk_in_all(bridge, &rooms, &schedule), listener.hear(count * messages));
    let (acknowledged, heard) = stage.with_usage(&mut figures, both).await?;
    let seconds = schedule.start.elapsed().as_secs_f64();
    figures.add("events/s", heard.len() as f64 / seconds);
    figures.add("transactions/s", (listener.attempts - before) as f64 / seconds);
    figures.spread("until acknowledged", acknowledged);
    let delays = heard.into_iter().map(|(place, at)| at - schedule.due(place));
    figures.spread("until the bridge has it", delays.collect());
    Ok(figures)
}

#[derive(Clone)]
struct Schedule {
    start: Instant,
    rooms: usize,
    messages: Range<usize>,
}

impl Schedule {
    fn new(rooms: usize, messages: Range<usize>) -> Self {
        Self { start: Instant::now() + Duration::from_secs(1), rooms, messages }
    }

    fn due(&self, (room, nth): Place) -> Instant {
        let turns = (nth - self.messages.start) as f64 + room as f64 / self.rooms as f64;
        self.start + INTERVAL.mul_f64(turns)
    }
}

struct Listener<'a> {
    bridge: &'a Bridge,
    /// Each room's next message.
    next: Vec<usize>,
    ids: HashSet<String>,
    attempts: usize,
}

impl Listener<'_> {
    async fn hear(&mut self, count: usize) -> Result<Vec<(Place, Instant)>> {
        let mut heard = Vec::new();
        while heard.len() < count {
            for attempt in self.bridge.attempts_after(self.attempts).await? {
                self.attempts += 1;
                let Transaction { events } = serde_json::from_slice(&attempt.body)?;
                let new = self.ids.insert(attempt.id).then_some(events).into_iter().flatten();
                for (room, nth) in new.filter_map(|event| event.content.place) {
                    let due = std::mem::replace(&mut self.next[room], nth + 1);
                    ensure!(nth == due, "message {nth} came in place of {due}");
                    heard.push(((room, nth), attempt.at));
                }
            }
        }
        Ok(heard)
    }
}

/// The room, and each member's parameter.
async fn fill_room(bridge: &Bridge, number: usize) -> Result<(String, Vec<String>)> {
    let (bot, mut room, mut users) = (bridge.bot.via(number), String::new(), Vec::new());
    for nth in 0..USERS_A_ROOM {
        let user = bridge.make_user(&format!("bridge_{number}_{nth}")).await?;
        let path = if nth == 0 { "/createRoom".into() } else { room_path(&room, "join") };
        room = text(
            &bot.post(&format!("{path}?{user}"), json!({ "preset": "public_chat" })).await?,
            "room_id",
        )?;
        users.push(user);
    }
    Ok((room, users))
}

/// How long after it was due each message was acknowledged.
async fn talk_in_all(
    bridge: &Bridge,
    rooms: &[(String, Vec<String>)],
    schedule: &Schedule,
) -> Result<Vec<Duration>> {
    let each = rooms.iter().cloned().enumerate();
    let speakers = each.map(|(nth, room)| talk(bridge.bot.via(nth), nth, room, schedule.clone()));
    JoinSet::from_iter(speakers).join_all().await.into_iter().flatten_ok().collect()
}

async fn talk(
    bot: Device,
    number: usize,
    (room, users): (String, Vec<String>),
    schedule: Schedule,
) -> Result<Vec<Duration>> {
    let address = bot.homeserver.address(bot.route);
    let (mut connection, mut times) =
        (Connection::open(&address, &bot.authorization(), false).await?, Vec::new());
    for (nth, user) in schedule.messages.clone().zip(users.iter().cycle()) {
        let due = schedule.due((number, nth));
        sleep_until(due.into()).await;
        let path = room_path(&room, &format!("send/m.room.message/{nth}?{user}"));
        let content = json!({ "msgtype": "m.text", "body": "x".repeat(CONTENT_BYTES), "place": [number, nth] });
        let (answer, kept) =
            connection.send("PUT", (format!("{PREFIX}{path}"), content.to_string())).await?;
        connection = kept.context("the worker has hung up")?;
        if answer.status != 200 {
            bot.put(&path, content).await?;
        }
        times.push(due.elapsed());
    }
    Ok(times)
}
