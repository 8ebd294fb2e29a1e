//! A device returns after the server has made many commits, first with few of its own rooms
//! changed and then with all. Only the rooms that changed should count.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{
    Args, Figures,
    stage::{Stage, all, check_latest, count_rooms, public_room, sync, token},
};
use crate::{Device, Topology};

const ROOMS: usize = 2000;
const COMMITS_ELSEWHERE: usize = 20_000;
const ROOMS_ELSEWHERE: usize = 200;
const FEW_ROOMS: usize = 20;
const MESSAGES_IN_FEW: usize = 100;
const MESSAGES_IN_ALL: usize = 2;

/// The latest event of each room that has changed since the token.
type Changed<'a> = HashMap<&'a str, String>;

pub async fn run(args: &Args) -> Result<Figures> {
    let mut stage = Stage::open(args, Topology::Serve).await?;
    let traveller = stage.account("traveller".into()).await?;
    let friend = stage.account("friend".into()).await?;
    let shared_room = async |_| traveller.join(&public_room(&friend).await?).await;
    let rooms = all(args.scaled(ROOMS), shared_room).await?;
    let since = token(&sync(&traveller, None).await?.body)?;

    let stranger = stage.account("stranger".into()).await?;
    let elsewhere = all(args.shrunk(ROOMS_ELSEWHERE), |_| public_room(&stranger)).await?;
    let chatter = |nth: usize| stranger.say(&elsewhere[nth % elsewhere.len()], "Meanwhile");
    all(args.scaled(COMMITS_ELSEWHERE), chatter).await?;

    let (mut figures, mut changed) = (Figures::default(), Changed::new());
    let few = &rooms[..args.shrunk(FEW_ROOMS)];
    for (name, rooms, messages) in
        [("few rooms changed", few, MESSAGES_IN_FEW), ("all changed", &rooms, MESSAGES_IN_ALL)]
    {
        let latest = all(rooms.len(), |nth| change(&friend, &rooms[nth], name, messages)).await?;
        changed.extend(rooms.iter().map(String::as_str).zip(latest));
        for caches in ["warm", "cold"] {
            if caches == "cold" {
                restart(&mut stage, &stranger).await?;
            }
            let synced = sync(&traveller, Some(&since)).await?;
            check(&synced.body, &changed, name)?;
            figures.time(&format!("{name}, {caches}"), synced.took);
        }
    }
    restart(&mut stage, &stranger).await?;
    let synced = sync(&traveller, None).await?;
    check(&synced.body, &changed, "all changed")?;
    figures.time("initial sync, cold", synced.took);
    Ok(figures)
}

/// Empties the server's caches. Every partition has replayed its log once it has answered someone.
async fn restart(stage: &mut Stage, stranger: &Device) -> Result<()> {
    stage.server.restart().await?;
    stranger.get("/joined_rooms").await.map(drop)
}

/// Sets the topic, and returns the last of the messages that follow.
async fn change(sender: &Device, room: &str, topic: &str, messages: usize) -> Result<String> {
    let mut latest = sender.set_state(room, "m.room.topic", "", json!({"topic": topic})).await?;
    for _ in 0..messages {
        latest = sender.say(room, "While you were away").await?;
    }
    Ok(latest)
}

fn check(synced: &serde_json::Value, changed: &Changed, topic: &str) -> Result<()> {
    let listed = count_rooms(synced);
    ensure!(listed == changed.len(), "{} rooms changed, but {listed} came", changed.len());
    for (room, latest) in changed {
        check_latest(synced, room, latest)?;
        let state = synced["rooms"]["join"][room]["state_after"]["events"].as_array();
        let has_topic = state.into_iter().flatten().any(|it| it["content"]["topic"] == topic);
        ensure!(has_topic, "a sync lacks the topic of {room}");
    }
    Ok(())
}
