//! Nodes die and another restarts, while devices chat in rooms of their own. Those who need none of
//! what is lost should be served as before, although the others keep asking.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use super::{
    Args, Figures,
    nodes::{GLANCE, end, restart, until_healthy, with_role},
    stage::{Stage, all},
    watching::Bystander,
};
use crate::{Topology, homeserver::PATIENCE};

/// A quarter of them keep both their account's partition and their room's.
const DEVICES_OF_STORES: usize = 1000;
const DEVICES_OF_THE_LOG: usize = 200;
const FEWEST_DEVICES: usize = 60;
const MEAN_PAUSE_S: f64 = 2.0;
const WATCHED: Duration = Duration::from_secs(10);

pub async fn of_stores(args: &Args) -> Result<Figures> {
    let topology = Topology::Cluster { log: 1, store: 6, relay: 0, sync: 2 };
    let stage = Stage::with_flags(args, topology, vec!["--no-restart".into()]).await?;
    let crowd = Crowd::start(&stage, args.scaled(DEVICES_OF_STORES)).await?;
    with_role(&stage, "store")?.iter().take(3).try_for_each(end)?;
    let (worker, began) = (with_role(&stage, "sync")?.remove(0), Instant::now());
    let _worker = restart(&worker, None).await?;
    until_healthy(&stage, &worker).await?;
    let mut figures = Figures::default();
    figures.time("the worker is healthy again", began.elapsed());
    crowd.watch(args, &stage, figures).await
}

pub async fn of_the_log(args: &Args) -> Result<Figures> {
    let topology = Topology::Cluster { log: 5, store: 3, relay: 0, sync: 2 };
    let stage = Stage::with_flags(args, topology, vec!["--no-restart".into()]).await?;
    let crowd = Crowd::start(&stage, args.scaled(DEVICES_OF_THE_LOG)).await?;
    let logs = with_role(&stage, "log")?;
    end(&logs[0])?;
    crowd.until_served_after(Instant::now()).await?;
    let _second = restart(&logs[1], None).await?;
    crowd.watch(args, &stage, Figures::default()).await
}

struct Crowd {
    chatting: JoinSet<Result<()>>,
    /// When each message that has come back was sent, and how long it took.
    served: Arc<Mutex<Vec<(Instant, Duration)>>>,
}

impl Crowd {
    async fn start(stage: &Stage, count: usize) -> Result<Self> {
        let devices = stage.accounts("device", count.max(FEWEST_DEVICES)).await?;
        let mut crowd = Self { chatting: JoinSet::new(), served: Arc::default() };
        for mut bystander in all(devices.len(), |nth| Bystander::new(devices[nth].via(nth))).await?
        {
            let served = crowd.served.clone();
            crowd.chatting.spawn(async move {
                loop {
                    sleep(Duration::from_secs_f64(rand::random_range(0.0..2.0 * MEAN_PAUSE_S)))
                        .await;
                    let message = (Instant::now(), bystander.chat().await?);
                    served.lock().push(message);
                }
            });
        }
        Ok(crowd)
    }

    fn served_after(&self, time: Instant) -> Vec<Duration> {
        self.served.lock().iter().filter(|(sent, _)| *sent > time).map(|(_, took)| *took).collect()
    }

    async fn until_served_after(&self, time: Instant) -> Result<()> {
        while self.served_after(time).is_empty() {
            ensure!(time.elapsed() < PATIENCE, "nobody is served");
            sleep(GLANCE).await;
        }
        Ok(())
    }

    async fn watch(mut self, args: &Args, stage: &Stage, mut figures: Figures) -> Result<Figures> {
        let (began, time) = (Instant::now(), WATCHED.mul_f64(args.scale.min(1.0)));
        let watching = async {
            sleep(time).await;
            self.until_served_after(began).await
        };
        stage.with_usage(&mut figures, watching).await?;
        self.chatting.try_join_next().transpose()?.transpose()?;
        let served = self.served_after(began);
        let offered = self.chatting.len() as f64 * began.elapsed().as_secs_f64() / MEAN_PAUSE_S;
        figures.add("served of the usual messages, %", 100.0 * served.len() as f64 / offered);
        figures.spread("a message that is served", served);
        Ok(figures)
    }
}
