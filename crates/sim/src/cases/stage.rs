//! What the cases share: a server, accounts and timed reads.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::Args;
use crate::{
    Device, Dialect, Draft, Launch, Launched, RemoteServer, Remotes, Topology,
    client::{PREFIX, accounts::NewAccount, connection::Connection},
    clock, escape, text,
};

pub const FOUR_WORKERS: Topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 4 };
const AT_ONCE: usize = 128;

pub struct Stage {
    pub server: Launched,
    pub remote: RemoteServer,
    _remotes: Remotes,
}

impl Stage {
    pub async fn open(args: &Args, topology: Topology) -> Result<Self> {
        Self::with_flags(args, topology, Vec::new()).await
    }

    pub async fn with_flags(args: &Args, topology: Topology, flags: Vec<String>) -> Result<Self> {
        Self::among(args, topology, flags, Remotes::start(&["remote.test"]).await?).await
    }

    pub async fn among(
        args: &Args,
        topology: Topology,
        flags: Vec<String>,
        remotes: Remotes,
    ) -> Result<Self> {
        let mut launch = Launch::new(std::env::current_exe()?, topology);
        launch.wrapper.clone_from(&args.wrapper);
        launch.flags = flags;
        let server = launch.start(&remotes).await?;
        Ok(Self { server, remote: remotes.servers()[0].clone(), _remotes: remotes })
    }

    pub async fn account(&self, localpart: String) -> Result<Device> {
        let account = NewAccount { localpart, devices: 1, has_password: false };
        Ok(self.server.homeserver.create_accounts(vec![account]).await?.remove(0).remove(0))
    }

    pub async fn accounts(&self, name: &str, count: usize) -> Result<Vec<Device>> {
        all(count, |nth| self.account(format!("{name}-{nth}"))).await
    }

    /// Builds a line of joins by new remote users, and returns the last.
    pub async fn build_joins(&self, room: &str, mut last: String, count: usize) -> Result<String> {
        for nth in 0..count {
            let join = Draft::join(&self.remote.user(&format!("member-{nth}")));
            last = self.remote.build(room, join.after([last])).await?;
        }
        Ok(last)
    }
}

/// Runs `count` jobs, many at once, and gives their results in order.
pub async fn all<T, Job: Future<Output = Result<T>>>(
    count: usize,
    job: impl FnMut(usize) -> Job,
) -> Result<Vec<T>> {
    stream::iter(0..count).map(job).buffered(AT_ONCE).try_collect().await
}

pub async fn timed<T>(work: impl Future<Output = Result<T>>) -> Result<(T, Duration)> {
    let began = Instant::now();
    Ok((work.await?, began.elapsed()))
}

pub async fn public_room(creator: &Device) -> Result<String> {
    creator.create_room(json!({"preset": "public_chat"})).await
}

pub async fn encrypted_room(creator: &Device) -> Result<String> {
    let content = json!({"algorithm": "m.megolm.v1.aes-sha2"});
    let encryption = json!({"type": "m.room.encryption", "state_key": "", "content": content});
    creator.create_room(json!({"preset": "public_chat", "initial_state": [encryption]})).await
}

pub struct Read {
    pub body: Value,
    /// Until the last byte, so without our parsing.
    pub took: Duration,
}

pub async fn read(device: &Device, path: &str) -> Result<Read> {
    read_absolute(device, format!("{PREFIX}{path}")).await
}

/// A lazy client's sync, which does not wait.
pub async fn sync(device: &Device, since: Option<&str>) -> Result<Read> {
    read_absolute(device, sync_path(device, since, Duration::ZERO)).await
}

pub fn sync_path(device: &Device, since: Option<&str>, timeout: Duration) -> String {
    let mut syncer = device.syncer(Dialect::StateAfter, true).with_limit(10);
    syncer.since = since.map(str::to_owned);
    syncer.poll_path(timeout)
}

async fn read_absolute(device: &Device, path: String) -> Result<Read> {
    let address = device.homeserver.address(device.route);
    let connection = Connection::open(&address, &device.authorization(), false).await?;
    let asked = clock::now();
    let (answer, _) = connection.get(&[&path]).await?;
    let body: Value = serde_json::from_slice(&answer.body)?;
    ensure!(answer.status == 200, "a read was refused with {}: {body}", answer.status);
    Ok(Read { body, took: Duration::from_micros(answer.end_at - asked) })
}

pub fn token(synced: &Value) -> Result<String> {
    text(synced, "next_batch")
}

pub fn count_rooms(synced: &Value) -> usize {
    synced["rooms"]["join"].as_object().map_or(0, |rooms| rooms.len())
}

pub fn room_path(room: &str, rest: &str) -> String {
    format!("/rooms/{}/{rest}", escape(room))
}

/// Fails unless the room's timeline ends with this event.
pub fn check_latest(synced: &Value, room: &str, event: &str) -> Result<()> {
    let timeline = synced["rooms"]["join"][room]["timeline"]["events"].as_array();
    let latest = timeline.and_then(|events| events.last());
    let latest = text(latest.with_context(|| format!("a sync lacks {room}"))?, "event_id")?;
    ensure!(latest == event, "a sync of {room} ends with {latest}, not {event}");
    Ok(())
}
