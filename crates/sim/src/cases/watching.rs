//! What a case costs others: the waits of bystanders in rooms of their own, and the nodes' memory.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde_json::json;
use tokio::{runtime::Builder, sync::oneshot};

use super::{
    Figures,
    stage::{Stage, check_latest, public_room},
};
use crate::{Device, Dialect, Draft, MEMBER, RemoteServer, Syncer, play::Meter};

const PAUSE: Duration = Duration::from_millis(20);

/// A device that is alone in a room, sends messages, and syncs each.
pub struct Bystander {
    device: Device,
    room: String,
    syncer: Syncer,
}

impl Bystander {
    pub async fn new(device: Device) -> Result<Self> {
        let room = public_room(&device).await?;
        let mut syncer = device.syncer(Dialect::StateAfter, true).with_limit(10);
        syncer.sync().await?;
        Ok(Self { device, room, syncer })
    }

    /// How long a message takes to come back, with any refusals and retries.
    pub async fn chat(&mut self) -> Result<Duration> {
        let began = Instant::now();
        let message = self.device.say(&self.room, "Is anyone there?").await?;
        let synced = self.syncer.sync().await?;
        let took = began.elapsed();
        check_latest(&synced, &self.room, &message)?;
        Ok(took)
    }
}

/// A remote member who never cites a local message, so that each one merges two states.
struct Forker {
    server: RemoteServer,
    user: String,
    latest: String,
}

impl Forker {
    async fn fork(&mut self, room: &str) -> Result<()> {
        let content = json!({"membership": "join", "displayname": self.latest});
        let rename = Draft::state(&self.user, MEMBER, &self.user, content).after([&self.latest]);
        self.latest = self.server.send(room, rename).await?;
        Ok(())
    }
}

impl Stage {
    /// Does `work`, and notes what it cost a bystander, and the nodes' memory.
    pub async fn watch<T>(
        &self,
        figures: &mut Figures,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (done, times) = self.with_usage(figures, self.with_bystander(work)).await?;
        figures.waits("a bystander's message", times);
        Ok(done)
    }

    /// Does `work`, and notes the CPU time and memory that the workers and the stores took.
    pub async fn with_usage<T>(
        &self,
        figures: &mut Figures,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let nodes = self.server.nodes()?;
        let pids = |role: &str| {
            Vec::from_iter(nodes.iter().filter(|it| it.roles == [role]).map(|it| it.pid))
        };
        let (workers, stores) = (pids("sync"), pids("store"));
        let ((done, stores), workers) = metered(&workers, metered(&stores, work)).await?;
        for (name, meter) in [("all workers", workers), ("all stores", stores)] {
            figures.mebibytes(&format!("{name} at most"), meter.peak_bytes);
            figures.add(format!("{name}, CPU s"), meter.cpu_s());
        }
        Ok(done)
    }

    /// Does `work`, and gives how long messages took meanwhile to reach a device in another room.
    pub async fn with_bystander<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Vec<Duration>)> {
        beside(self.bystander(None).await?, None, work).await
    }

    /// The same, for a device that turns to this worker first.
    pub async fn with_bystander_at<T>(
        &self,
        worker: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Vec<Duration>)> {
        beside(self.bystander(Some(worker)).await?, None, work).await
    }

    /// The same, in a room that is forked before each message.
    pub async fn with_forked_bystander<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Vec<Duration>)> {
        let (bystander, user) = (self.bystander(None).await?, self.remote.user("forker"));
        let latest = self.remote.join(&bystander.room, &user).await?;
        beside(bystander, Some(Forker { server: self.remote.clone(), user, latest }), work).await
    }

    async fn bystander(&self, worker: Option<usize>) -> Result<Bystander> {
        let device = self.account(format!("bystander-{:x}", rand::random::<u32>())).await?;
        Bystander::new(device.via(worker.unwrap_or(device.route))).await
    }
}

async fn beside<T>(
    mut bystander: Bystander,
    mut forker: Option<Forker>,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Vec<Duration>)> {
    let (stop, mut stopped) = oneshot::channel::<()>();
    let homeserver = bystander.device.homeserver.with_own_connections();
    bystander.syncer.device.homeserver = homeserver.clone();
    bystander.device.homeserver = homeserver;
    let chatting = async move {
        let mut times = Vec::new();
        loop {
            if let Some(forker) = &mut forker {
                forker.fork(&bystander.room).await?;
            }
            times.push(bystander.chat().await?);
            if tokio::time::timeout(PAUSE, &mut stopped).await.is_ok() {
                return anyhow::Ok(times);
            }
        }
    };
    // On a thread of its own, or its wait behind the tasks of `work` would count as the server's.
    let runtime = || Builder::new_current_thread().enable_all().build();
    let (tell, watching) = oneshot::channel();
    std::thread::spawn(move || tell.send(runtime().map(|runtime| runtime.block_on(chatting))));
    let done = work.await?;
    drop(stop);
    Ok((done, watching.await???))
}

impl Figures {
    /// For a bystander's times. It sends nothing while it waits, so in the p99 a long wait also
    /// stands for the messages that would have begun during it.
    pub fn waits(&mut self, name: &str, times: Vec<Duration>) {
        let shorter = |wait: &Duration| wait.checked_sub(PAUSE);
        let missed = |wait: &Duration| std::iter::successors(Some(*wait), shorter);
        let mut all = Vec::from_iter(times.iter().flat_map(missed));
        all.sort_unstable();
        self.time(&format!("{name}, p99"), all[all.len() * 99 / 100]);
        self.times(name, times);
    }
}

/// Does `work`, and gives the most memory that these processes held meanwhile.
pub async fn with_peak_bytes<T>(
    pids: &[u32],
    work: impl Future<Output = Result<T>>,
) -> Result<(T, u64)> {
    metered(pids, work).await.map(|(done, meter)| (done, meter.peak_bytes))
}

pub async fn metered<T>(pids: &[u32], work: impl Future<Output = Result<T>>) -> Result<(T, Meter)> {
    let (mut meter, mut work) = (Meter::default(), pin!(work));
    let processes = || pids.iter().map(|&pid| (pid, None)).collect();
    meter.sample(processes())?;
    meter.restart_cpu();
    loop {
        let done = tokio::time::timeout(Duration::from_millis(100), &mut work).await;
        meter.sample(processes())?;
        if let Ok(done) = done {
            return Ok((done?, meter));
        }
    }
}
