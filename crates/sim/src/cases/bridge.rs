//! A bridge's users talk in their rooms, and the bridge must be sent each message once and in order.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    Args, Figures,
    stage::{Stage, all, room_path},
};
use crate::{
    Bridge, Device, Topology,
    client::{PREFIX, connection::Connection},
    text,
};

const USERS: usize = 100_000;
const USERS_A_ROOM: usize = 25;
/// Between a room's messages, which makes 20,000 a second in all.
const INTERVAL: Duration = Duration::from_millis(200);
const MESSAGES_A_ROOM: usize = 300;
/// Each user's first message has a worker read their account, so one turn of all is not timed.
const UNTIMED: usize = USERS_A_ROOM;
const CONTENT_BYTES: usize = 200;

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
    /// The room's number, and the message's in that.
    place: Option<(usize, usize)>,
}

pub async fn run(args: &Args) -> Result<Figures> {
    let topology =
        Topology::Cluster { log: 3, store: 3, relay: 0, sync: args.scaled(4).max(2) as u32 };
    let stage = Stage::open(args, topology).await?;
    let bridge = &Bridge::add(&stage.server, "bridge", Value::Null).await?;
    let count = args.scaled(USERS).div_ceil(USERS_A_ROOM);
    let rooms = all(count, |nth| fill_room(bridge, nth)).await?;

    let (messages, mut figures) =
        (UNTIMED + args.scaled(MESSAGES_A_ROOM * 10).min(MESSAGES_A_ROOM), Figures::default());
    let start = Instant::now() + Duration::from_secs(1);
    let due = move |room: usize, nth: usize| {
        start + INTERVAL.mul_f64(nth as f64 + room as f64 / count as f64)
    };
    let speakers = rooms
        .into_iter()
        .enumerate()
        .map(|(nth, (room, users))| talk(bridge.bot.via(nth), nth, room, users, messages, due));
    let mut speakers = JoinSet::from_iter(speakers);
    let talk = async {
        let mut times = Vec::new();
        while let Some(own) = speakers.join_next().await {
            times.extend(own??);
        }
        Ok(times)
    };
    let listen = async {
        let (mut next, mut ids, mut times, mut attempts) =
            (vec![0; count], HashSet::new(), Vec::new(), 0);
        while times.len() < count * (messages - UNTIMED) {
            for attempt in bridge.attempts_after(attempts).await? {
                attempts += 1;
                let Transaction { events } = serde_json::from_slice(&attempt.body)?;
                let new = ids.insert(attempt.id).then_some(events).into_iter().flatten();
                for (room, nth) in new.filter_map(|event| event.content.place) {
                    ensure!(nth == next[room], "message {nth} came in place of {}", next[room]);
                    next[room] += 1;
                    times.extend((nth >= UNTIMED).then(|| attempt.at - due(room, nth)));
                }
            }
        }
        Ok((times, due(0, UNTIMED).elapsed()))
    };
    let both = futures::future::try_join(talk, listen);
    let (acknowledged, (delivered, took)) = stage.with_usage(&mut figures, both).await?;
    figures.add("events/s", delivered.len() as f64 / took.as_secs_f64());
    figures.spread("until acknowledged", acknowledged);
    figures.spread("until the bridge has it", delivered);
    Ok(figures)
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

/// How long after it was due each timed message was acknowledged.
async fn talk(
    bot: Device,
    number: usize,
    room: String,
    users: Vec<String>,
    messages: usize,
    due: impl Fn(usize, usize) -> Instant,
) -> Result<Vec<Duration>> {
    let address = bot.homeserver.address(bot.route);
    let (mut connection, mut times) =
        (Connection::open(&address, &bot.authorization(), false).await?, Vec::new());
    for (nth, user) in (0..messages).zip(users.iter().cycle()) {
        sleep_until(due(number, nth).into()).await;
        let path = room_path(&room, &format!("send/m.room.message/{nth}?{user}"));
        let content = json!({ "msgtype": "m.text", "body": "x".repeat(CONTENT_BYTES), "place": [number, nth] });
        let (answer, kept) =
            connection.send("PUT", (format!("{PREFIX}{path}"), content.to_string())).await?;
        connection = kept.context("the worker has hung up")?;
        if answer.status != 200 {
            bot.put(&path, content).await?;
        }
        times.extend((nth >= UNTIMED).then(|| due(number, nth).elapsed()));
    }
    Ok(times)
}
