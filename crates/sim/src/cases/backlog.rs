//! A remote server comes back, and sends what it owes in full transactions, one at a time as the
//! specification requires. The messages are first all in one room, and then spread over many.

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde_json::{Value, json};

use super::{
    Args, Figures,
    stage::{Stage, all, check_latest, public_room, read, room_path, sync, timed, token},
};
use crate::{Device, Draft, Topology, escape, remote::TRANSACTION_SIZE};

const MESSAGES: usize = 10_000;
const MESSAGE_BYTES: usize = 700;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::CLUSTER).await?;
    let (member, sender) = (stage.account("member".into()).await?, stage.remote.user("sender"));
    let mut figures = Figures::default();
    for (name, count) in [("one room", 1), ("50 rooms", 50)] {
        let shared_room = async |_| {
            let room = public_room(&member).await?;
            let latest = stage.remote.join(&room, &sender).await?;
            Ok((room, latest))
        };
        let mut rooms = all(count, shared_room).await?;
        let since = token(&sync(&member, None).await?.body)?;
        let each = args.scaled(MESSAGES).div_ceil(count);
        let mut backlog = Vec::new();
        for _ in 0..each {
            for (room, latest) in &mut rooms {
                let draft = Draft::message(&sender, &"x".repeat(MESSAGE_BYTES)).after([&latest]);
                *latest = stage.remote.build(room, draft).await?;
                backlog.push(stage.remote.pdu(room, latest).await?);
            }
        }
        let sending = async {
            for pdus in backlog.chunks(TRANSACTION_SIZE) {
                stage.remote.deliver_json(pdus.iter().map(|pdu| json!(pdu.json)).collect()).await?;
            }
            Ok(())
        };
        let mut part = Figures::default();
        let ((), took) = stage.watch(&mut part, timed(sending)).await?;
        part.add("events/s", backlog.len() as f64 / took.as_secs_f64());
        part.time("a new message behind it all", took);
        figures.nest(name, part);

        let synced = sync(&member, Some(&since)).await?.body;
        for (room, latest) in &rooms {
            check_latest(&synced, room, latest)?;
            let found = count_messages(&member, room).await?;
            ensure!(found == each, "{room} has {found} of its {each} messages");
        }
    }
    Ok(figures)
}

async fn count_messages(member: &Device, room: &str) -> Result<usize> {
    let (mut count, mut from) = (0, String::new());
    loop {
        let path = room_path(room, &format!("messages?dir=b&limit=1000{from}"));
        let page = read(member, &path).await?.body;
        let events = page["chunk"].as_array().into_iter().flatten();
        let is_message = |event: &&Value| event["type"] == "m.room.message";
        count += events.filter(is_message).unique_by(|event| event["event_id"].as_str()).count();
        let Some(end) = page["end"].as_str() else { return Ok(count) };
        from = format!("&from={}", escape(end));
    }
}
