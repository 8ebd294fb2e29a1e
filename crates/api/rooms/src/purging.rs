//! What an operator can have purged, and the hourly round that applies their policy.
//!
//! A purge that has begun needs nobody to wait for it. These functions wait only to say how it ended.

use std::time::Duration;

use futures::future::join_all;
use halyard_cluster::Cluster;
use halyard_model::{PartitionId, Result};
use halyard_protocol::{
    Command,
    purging::{
        CountTime, ExpireHistory, FindExpired, Policy, Progress, PurgeHistory, REST, ReadPurge,
        ShutRoom,
    },
    tasks::Duty,
};
use halyard_runner::{in_shifts, persist};
use ruma::RoomId;
use tokio::time::{Instant, sleep};

const DUTY: Duty = Duty::by_partition("retention");
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_hours(1);
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Returns what went meanwhile.
pub async fn purge_history(cluster: &Cluster, purge: PurgeHistory) -> Result<Progress> {
    carry_out(cluster, &purge.room.clone(), purge).await
}

/// The same.
pub async fn shut_room(cluster: &Cluster, shut: ShutRoom) -> Result<Progress> {
    carry_out(cluster, &shut.room.clone(), shut).await
}

async fn carry_out(cluster: &Cluster, room: &RoomId, purge: impl Command) -> Result<Progress> {
    let before = progress(cluster, room).await?;
    cluster.write(purge).await?;
    let now = until_purged(cluster, room).await;
    let messages = now.messages.saturating_sub(before.messages);
    Ok(Progress { messages, bytes: now.bytes.saturating_sub(before.bytes), ..now })
}

async fn progress(cluster: &Cluster, room: &RoomId) -> Result<Progress> {
    cluster.read(&*cluster.frontier().await?, ReadPurge { room: room.into() }).await
}

pub async fn until_purged(cluster: &Cluster, room: &RoomId) -> Progress {
    loop {
        let now = persist(|| progress(cluster, room)).await;
        if !now.is_under_way {
            return now;
        }
        sleep(ASK_EVERY).await;
    }
}

/// Without a policy, a round only counts the time, for the sake of later purges.
pub fn apply_retention(cluster: Cluster, policy: Option<Policy>) {
    cluster.network().clone().spawn(async move {
        let rounds = |slot| make_rounds(&cluster, PartitionId(slot), policy);
        let shift = |slots: Vec<_>| async { drop(join_all(slots.into_iter().map(rounds)).await) };
        in_shifts(cluster.clone(), DUTY, shift).await;
    });
}

async fn make_rounds(cluster: &Cluster, partition: PartitionId, policy: Option<Policy>) {
    let usual = policy.map_or(LONGEST_PAUSE, |it| Duration::from_millis(it.min_ms / 24));
    // The first pauses are short, since one that a restart cuts short is not counted.
    let mut pause = if policy.is_some() { Duration::ZERO } else { LONGEST_PAUSE };
    let mut last: Option<(u64, Instant)> = None;
    loop {
        sleep(pause).await;
        pause = (pause * 2).min(usual).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        let count = last.map_or_else(CountTime::default, |(after_ms, at)| CountTime {
            after_ms,
            waited_ms: at.elapsed().as_millis() as u64,
        });
        let running_ms = persist(|| cluster.write_partition(partition, count.clone())).await;
        last = Some((running_ms, Instant::now()));
        if let Some(policy) = policy {
            purge_expired(cluster, partition, policy).await;
        }
    }
}

async fn expire(cluster: &Cluster, step: ExpireHistory) -> Result<()> {
    while cluster.write(step.clone()).await? {
        sleep(REST).await;
    }
    Ok(())
}

/// One room at a time.
async fn purge_expired(cluster: &Cluster, partition: PartitionId, policy: Policy) {
    let mut next = Some(None);
    while let Some(after) = next {
        let find = || async {
            let query = FindExpired { policy, after: after.clone() };
            cluster.read_partition(&*cluster.frontier().await?, partition, query).await
        };
        let page = persist(find).await;
        for room in page.rooms.into_inner().unwrap_or_default() {
            if let Err(error) = expire(cluster, ExpireHistory { room: room.clone(), policy }).await
            {
                tracing::warn!(%room, %error, "expired history stays until the next round");
            }
        }
        next = page.next.map(Some);
    }
}
