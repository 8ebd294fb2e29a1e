//! Writes more than the server's own caches hold, and reads it back from the disk.
//!
//! Filling a large machine's memory would take hours. Instead the server's files are dropped from
//! the kernel's cache several times a second, as on a machine with no memory to spare.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use rand::distr::{Alphanumeric, SampleString};

use super::{
    Args, Figures,
    files::{bytes_under, evict_all},
    stage::{Stage, all, check_latest, public_room, read, room_path, sync, timed},
    watching::with_peak_bytes,
};
use crate::{Topology, escape};

const MESSAGES_IN_A_ROOM: usize = 100;
const ROOMS: usize = 200;
const MESSAGE_BYTES: usize = 8000;
const READ_ROOMS: usize = 100;
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::Serve).await?;
    let mut evicting = tokio::task::JoinSet::new();
    evicting.spawn(keep_evicting(stage.server.data_dir()));
    let users = stage.accounts("user", args.scaled(ROOMS)).await?;
    let rooms = all(users.len(), |nth| public_room(&users[nth])).await?;
    let mut figures = Figures::default();

    // Each room gets one message a round, so its history lies all over the disk.
    let say = async |nth: usize| {
        let body = Alphanumeric.sample_string(&mut rand::rng(), MESSAGE_BYTES);
        users[nth].say(&rooms[nth], &body).await
    };
    let writing = async {
        let mut rounds = Vec::new();
        for _ in 0..MESSAGES_IN_A_ROOM {
            rounds.push(timed(all(rooms.len(), say)).await?);
        }
        Ok(rounds)
    };
    let pids = stage.server.pids();
    let ((rounds, bystander), peak) = with_peak_bytes(&pids, stage.with_bystander(writing)).await?;
    let quarter = MESSAGES_IN_A_ROOM / 4;
    for (name, rounds) in [("first", &rounds[..quarter]), ("last", &rounds[3 * quarter..])] {
        let took: Duration = rounds.iter().map(|(_, took)| took).sum();
        let rate = (quarter * rooms.len()) as f64 / took.as_secs_f64();
        figures.add(format!("the {name} quarter, writes/s"), rate);
    }
    figures.times("a bystander's message", bystander);
    figures.mebibytes("on disk", bytes_under(&stage.server.data_dir())?);
    figures.mebibytes("the server's memory", peak);

    let (oldest, newest) = (&rounds[0].0, &rounds[MESSAGES_IN_A_ROOM - 1].0);
    let (mut events, mut syncs, mut pages) = (Vec::new(), Vec::new(), Vec::new());
    for (nth, (user, room)) in users.iter().zip(&rooms).enumerate().take(READ_ROOMS) {
        let event =
            read(user, &room_path(room, &format!("event/{}", escape(&oldest[nth])))).await?;
        ensure!(event.body["event_id"] == oldest[nth], "another event came than {}", oldest[nth]);
        events.push(event.took);
        let synced = sync(user, None).await?;
        check_latest(&synced.body, room, &newest[nth])?;
        syncs.push(synced.took);
        let page = read(user, &room_path(room, "messages?dir=b&limit=100")).await?;
        let came = page.body["chunk"].as_array().into_iter().flatten();
        let sent = rounds.iter().rev().map(|(ids, _)| Some(ids[nth].as_str()));
        ensure!(came.map(|it| it["event_id"].as_str()).eq(sent), "{room} has another history");
        pages.push(page.took);
    }
    figures.times("an old event", events);
    figures.times("an initial sync", syncs);
    figures.times("100 old messages", pages);
    evicting.try_join_next().transpose()?.transpose()?;
    Ok(figures)
}

/// Ends only with an error.
async fn keep_evicting(folder: PathBuf) -> Result<()> {
    loop {
        evict_all(folder.clone()).await?;
        tokio::time::sleep(EVICTION_INTERVAL).await;
    }
}
