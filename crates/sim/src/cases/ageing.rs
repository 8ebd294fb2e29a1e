//! A server grows tenfold in accounts, rooms and messages. No request should cost more for that.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use itertools::Itertools;
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    Args, Figures,
    files::{bytes_under, evict_all},
    stage::{Stage, all, check_latest, count_rooms, encrypted_room, sync, timed},
    watching::{metered, with_peak_bytes},
};
use crate::{
    Device, Topology,
    stamp::{Mark, Stamp},
};

const STEPS: usize = 10;
const MEASURED_STEPS: [usize; 3] = [1, 3, STEPS];
/// In each step. The users of one circle share all their rooms.
const CIRCLES: usize = 100;
const MESSAGES: usize = 1_000_000;
const USERS_IN_A_CIRCLE: usize = 5;
const ROOMS_IN_A_CIRCLE: usize = 30;
const MESSAGE_BYTES: usize = 735;
const SENDERS: usize = 1024;
const TIMED_MESSAGES: usize = 40_000;
const TIMED_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Clone)]
struct Circle {
    users: Vec<Device>,
    rooms: Vec<String>,
}

pub async fn run(args: &Args) -> Result<Figures> {
    let mut stage = Stage::open(args, Topology::Serve).await?;
    let (mut figures, mut circles) = (Figures::default(), Arc::new(Vec::new()));
    for step in 1..=STEPS {
        let found = |nth| Circle::found(args, &stage, format!("user-{step}-{nth}"));
        Arc::make_mut(&mut circles).extend(all(args.scaled(CIRCLES), found).await?);
        fill(&circles, args.scaled(MESSAGES), args.shrunk(SENDERS)).await?;
        if MEASURED_STEPS.contains(&step) {
            figures.nest(&format!("{step}×"), time_writes(args, &stage, &circles).await?);
            let oldest = &circles[..args.scaled(CIRCLES)];
            figures.nest(&format!("{step}×"), time_cold_syncs(&mut stage, oldest).await?);
        }
    }
    Ok(figures)
}

impl Circle {
    async fn found(args: &Args, stage: &Stage, name: String) -> Result<Self> {
        let (users, mut rooms) = (stage.accounts(&name, USERS_IN_A_CIRCLE).await?, Vec::new());
        for _ in 0..args.shrunk(ROOMS_IN_A_CIRCLE) {
            let room = encrypted_room(&users[0]).await?;
            all(users.len() - 1, |nth| users[nth + 1].join(&room)).await?;
            rooms.push(room);
        }
        Ok(Self { users, rooms })
    }

    async fn say(&self, room: usize) -> Result<String> {
        let stamp = Stamp { mark: Mark::Number(0), scheduled: rand::random() };
        let sender = &self.users[rand::random_range(..USERS_IN_A_CIRCLE)];
        sender.send(&self.rooms[room], "m.room.encrypted", stamp.megolm(MESSAGE_BYTES)).await
    }
}

/// The older a room is, the busier.
async fn say_anywhere(circles: &[Circle]) -> Result<()> {
    let circle = &circles[(circles.len() as f64 * rand::random::<f64>().powi(2)) as usize];
    circle.say(rand::random_range(..circle.rooms.len())).await.map(drop)
}

async fn fill(circles: &Arc<Vec<Circle>>, messages: usize, senders: usize) -> Result<()> {
    let keep_saying = |circles: Arc<Vec<Circle>>| async move {
        for _ in 0..messages.div_ceil(senders) {
            say_anywhere(&circles).await?;
        }
        Ok(())
    };
    let sending = JoinSet::from_iter((0..senders).map(|_| keep_saying(circles.clone())));
    sending.join_all().await.into_iter().collect()
}

/// At a steady rate. The first third lets the server finish what the filling has left, and is not timed.
async fn time_writes(args: &Args, stage: &Stage, circles: &Arc<Vec<Circle>>) -> Result<Figures> {
    let steadily = async |count: usize| {
        let (began, mut sending) = (Instant::now(), JoinSet::new());
        for due in (0..count as u32).map(|nth| began + nth * TIMED_INTERVAL) {
            sleep_until(due.into()).await;
            let circles = circles.clone();
            sending.spawn(async move { say_anywhere(&circles).await.map(|()| due.elapsed()) });
        }
        sending.join_all().await.into_iter().try_collect::<_, Vec<_>, _>()
    };
    let (count, mut figures) = (args.shrunk(TIMED_MESSAGES), Figures::default());
    steadily(count / 2).await?;
    let (times, meter) = metered(&stage.server.pids(), steadily(count)).await?;
    figures.spread("a message", times);
    figures.add("CPU a message, µs", meter.cpu_s() * 1e6 / count as f64);
    figures.mebibytes("memory", meter.peak_bytes);
    figures.mebibytes("on disk", bytes_under(&stage.server.data_dir())?);
    Ok(figures)
}

async fn time_cold_syncs(stage: &mut Stage, circles: &[Circle]) -> Result<Figures> {
    let latest = all(circles.len(), |nth| circles[nth].say(0)).await?;
    let (mut figures, mut times) = (Figures::default(), Vec::new());
    figures.time("a start after a crash", timed(stage.server.restart()).await?.1);
    stage.server.settle().await?;
    let syncing = async {
        for (circle, latest) in circles.iter().zip(&latest) {
            evict_all(stage.server.data_dir()).await?;
            let synced = sync(&circle.users[0], None).await?;
            ensure!(count_rooms(&synced.body) == circle.rooms.len(), "a sync has other rooms");
            check_latest(&synced.body, &circle.rooms[0], latest)?;
            times.push(synced.took);
        }
        Ok(())
    };
    let ((), peak_bytes) = with_peak_bytes(&stage.server.pids(), syncing).await?;
    figures.times("a cold initial sync", times);
    figures.mebibytes("memory after those", peak_bytes);
    Ok(figures)
}
