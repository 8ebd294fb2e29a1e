//! Runs the [errands](halyard_protocol::errands) of the partitions that fall to this node.
//!
//! Two nodes may run one at the same time while the map changes, so every task can be repeated.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_http::Ctx;
use halyard_model::{ClusterMap, Json, PartitionId, Result};
use halyard_peers::{back_off, now_ms};
use halyard_protocol::errands::{
    Errand, ListErrands, ReadErrand, SettleErrand, Task, origin_of, runner,
};
use quick_cache::sync::Cache;
use tokio::{
    sync::{Notify, Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{following, omitted, parking, pending, unsent};

/// After its last item was added. Events are then kept on, but tried more seldom.
const KEPT_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
/// Nothing is given up before this node has tried for this long, so a clock's jump loses nothing.
const TRIED_AT_LEAST: Duration = Duration::from_secs(3600);
const PAUSE_WHEN_OLD: Duration = Duration::from_secs(3600);
/// Finds the errands that this node was not told of.
const SWEEP_EVERY: Duration = Duration::from_secs(60);
const SWEEP_AGAIN_AFTER: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
/// Each attempt parses all the items, so a large errand rests longer, however often it grows.
const BYTES_A_MS_OF_PAUSE: u64 = 512;
/// For each kind of task, so that none holds up another.
const ATTEMPTS_AT_ONCE: usize = 32;
/// So that a slow server cannot take them all.
const ATTEMPTS_A_SHARE: usize = 2;
const SHARES_REMEMBERED: usize = 10_000;

/// Runs until the cluster's network closes.
pub fn run_errands(ctx: Ctx) {
    let (found, mut arrivals) = mpsc::unbounded_channel();
    let (network, told) = (ctx.cluster.network().clone(), found.clone());
    network.on::<Errand>(move |errand| {
        let _ = told.send((errand, true));
        async {}
    });
    network.spawn(keep_sweeping(ctx.clone(), found));
    network.spawn(async move {
        let (mut running, mut tasks) = (HashMap::<Errand, Arc<Notify>>::new(), JoinSet::new());
        let (mut permits, shares) = (HashMap::new(), Cache::new(SHARES_REMEMBERED));
        loop {
            let (errand, has_grown) = tokio::select! {
                Some(arrival) = arrivals.recv() => arrival,
                Some(Ok(ended)) = tasks.join_next() => {
                    // It may have been started anew just as its task found it done.
                    let grown = running.remove(&ended).expect("it was running");
                    match timeout(Duration::ZERO, grown.notified()).await {
                        Ok(()) => (ended, true),
                        Err(_) => continue,
                    }
                }
                else => return,
            };
            if let Some(grown) = running.get(&errand) {
                has_grown.then(|| grown.notify_one());
                continue;
            }
            let grown = running.entry(errand.clone()).or_default().clone();
            let permits = permits.entry(errand.task);
            let permits = permits.or_insert_with(|| Arc::new(Semaphore::new(ATTEMPTS_AT_ONCE)));
            let new_share = || Ok::<_, Infallible>(Arc::new(Semaphore::new(ATTEMPTS_A_SHARE)));
            let Ok(share) = shares.get_or_insert_with(&share_of(&errand).to_owned(), new_share);
            tasks.spawn(pursue(ctx.clone(), errand, grown, [share, permits.clone()]));
        }
    });
}

/// The server that the errand waits for, where its subject tells.
fn share_of(Errand { room, task, subject }: &Errand) -> &str {
    match task {
        Task::Judge | Task::Refetch => origin_of(subject),
        Task::Invite => subject.split_once(':').map_or(subject, |(_, server)| server),
        Task::CompleteState | Task::Leave | Task::Confirm | Task::Follow => room.as_str(),
    }
}

fn is_ours(ctx: &Ctx, map: &ClusterMap, partition: PartitionId) -> bool {
    runner(map, partition).is_some_and(|(name, _)| name == ctx.cluster.name())
}

async fn keep_sweeping(ctx: Ctx, found: mpsc::UnboundedSender<(Errand, bool)>) {
    let sweep = async |partition| {
        loop {
            let Ok(frontier) = ctx.feed.fresh().await else {
                sleep(SWEEP_AGAIN_AFTER).await;
                continue;
            };
            let listed = ctx.cluster.read_partition(&frontier, partition, ListErrands).await;
            let pause = if listed.is_ok() { SWEEP_EVERY } else { SWEEP_AGAIN_AFTER };
            listed.into_iter().flatten().for_each(|errand| drop(found.send((errand, false))));
            sleep(pause).await;
        }
    };
    let own =
        |map: &ClusterMap| Vec::from_iter(map.partition_ids().filter(|id| is_ours(&ctx, map, *id)));
    let mut maps = ctx.cluster.watch_map();
    loop {
        let partitions = own(&maps.borrow());
        tokio::select! {
            _ = join_all(partitions.iter().copied().map(sweep)), if !partitions.is_empty() => {}
            is_open = async { maps.wait_for(|map| own(map) != partitions).await.is_ok() } => {
                if !is_open {
                    return;
                }
            }
        }
    }
}

/// Returns the errand once it is done, or falls to another node.
async fn pursue(
    ctx: Ctx,
    errand: Errand,
    grown: Arc<Notify>,
    permits: [Arc<Semaphore>; 2],
) -> Errand {
    let mut started = Instant::now();
    loop {
        let map = ctx.cluster.map();
        if !is_ours(&ctx, &map, map.partition_of(errand.room.as_str())) {
            return errand;
        }
        let permit = (permits[0].acquire().await, permits[1].acquire().await);
        let mut pace = Pace { rest: SHORTEST_PAUSE, pause: None };
        match Box::pin(attempt(&ctx, &errand, started.elapsed(), &mut pace)).await {
            Ok(true) => return errand,
            Ok(false) => {}
            Err(error) => tracing::debug!(?errand, %error, "an errand will be tried again"),
        }
        drop(permit);
        sleep(pace.rest).await;
        let is_old = started.elapsed() > Duration::from_millis(KEPT_FOR_MS);
        let pause = if is_old { PAUSE_WHEN_OLD } else { back_off(started.elapsed()) };
        let pause = pace.pause.unwrap_or(pause).saturating_sub(pace.rest);
        if timeout(pause, grown.notified()).await.is_ok() {
            started = Instant::now();
        }
    }
}

/// What is due before the next attempt.
struct Pace {
    /// Even if the errand grows.
    rest: Duration,
    /// Unless it grows, for a task that does not back off as others do.
    pause: Option<Duration>,
}

/// Says whether the errand is over.
async fn attempt(ctx: &Ctx, errand: &Errand, tried_for: Duration, pace: &mut Pace) -> Result<bool> {
    let Some((read, items)) = ctx.read(ReadErrand { errand: errand.clone() }).await? else {
        return Ok(true);
    };
    pace.rest += Duration::from_millis(read.bytes / BYTES_A_MS_OF_PAUSE);
    let (count, age_ms) = (items.len(), now_ms().abs_diff(read.last_added_ms));
    pace.pause = match errand.task {
        Task::Confirm => Some(pending::pause(Duration::from_millis(age_ms))),
        Task::Follow => Some(following::pause(Duration::from_millis(age_ms))),
        _ => None,
    };
    let is_kept = is_kept(errand.task, age_ms, tried_for);
    let left = match carry_out(ctx, errand, items, age_ms).await {
        Ok(left) if is_kept || left.is_empty() => left,
        Err(error) if is_kept && !error.is_refusal() => return Err(error),
        outcome => {
            tracing::info!(?errand, error = ?outcome.err(), "gave up an errand");
            Vec::new()
        }
    };
    if left.len() < count || left.is_empty() {
        ctx.cluster.write(SettleErrand { errand: errand.clone(), read, left }).await?;
    }
    Ok(false)
}

/// The senders of events had a 200, and a key can return at any time. So what waits for one is never
/// given up.
fn is_kept(task: Task, age_ms: u64, tried_for: Duration) -> bool {
    matches!(task, Task::Judge | Task::CompleteState | Task::Confirm | Task::Follow)
        || age_ms < KEPT_FOR_MS
        || tried_for < TRIED_AT_LEAST
}

/// Returns the items that are left.
async fn carry_out(ctx: &Ctx, errand: &Errand, items: Vec<Json>, age_ms: u64) -> Result<Vec<Json>> {
    let Errand { room, task, subject } = errand;
    match task {
        Task::Judge | Task::Refetch => parking::judge_again(ctx, errand, items).await,
        Task::CompleteState => omitted::complete_state(ctx, room, items).await,
        Task::Invite => unsent::invite_again(ctx, room, items).await,
        Task::Leave => unsent::leave_again(ctx, room, subject, items, age_ms).await,
        Task::Confirm => {
            pending::confirm(ctx, room, subject, items, Duration::from_millis(age_ms)).await
        }
        Task::Follow => {
            following::follow(ctx, room, subject, items, Duration::from_millis(age_ms)).await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_events_that_we_could_not_judge_outlast_seven_days() {
        let tasks = [Task::Judge, Task::CompleteState, Task::Invite, Task::Leave, Task::Refetch];
        let kept = tasks.map(|task| is_kept(task, 10 * KEPT_FOR_MS, 10 * TRIED_AT_LEAST));
        assert_eq!(kept, [true, true, false, false, false]);
    }
}
