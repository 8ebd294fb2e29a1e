//! What a worker does by the clock: it bounds its memory, ends overdue typing, fences for parked
//! polls, and wakes them once the log has gone silent, so that they refuse.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_model::{Hint, Position, Record, Role, Shard};
use rustc_hash::FxHashMap;
use tokio::{task::consume_budget, time::sleep};

use crate::{
    Backend,
    cache::{crowd, pending::News, room::Room, user::Halt},
    shared::Shared,
};

const TYPING_CHECK: Duration = Duration::from_millis(500);
const SWEEP: Duration = Duration::from_secs(2);
/// Commits are kept for 30 s, which covers a device that is between two polls or reconnecting.
const SWEEPS_KEPT: usize = 15;
/// Users hold little that ages, and visiting them all empties the processor's caches.
const SWEEPS_PER_USER_SWEEP: u64 = 5;
const MEMO_SWEEP: Duration = Duration::from_secs(30);
/// A user with no request for five minutes is dropped.
const IDLE_SWEEPS: u64 = 150;
/// A visitor is dropped after 20 s.
const VISITOR_SWEEPS: u64 = 10;

pub async fn keep_house<B: Backend>(shared: Arc<Shared<B>>) {
    tokio::join!(
        watch_for_stalls(&shared),
        end_typing(&shared),
        shared.repeat_acknowledgements(),
        shrink_memo(&shared),
        bound_memory(&shared)
    );
}

/// Each ask that leaves after a poll has parked is its fence, whether or not earlier ones are answered.
/// It wakes several times a beat, and so has a task of its own.
pub async fn fence_for_parked_polls<B: Backend>(shared: Arc<Shared<B>>) {
    let Shared { published, backend, .. } = &*shared;
    let tickets = stream::repeat(()).then(|()| published.next_to_pass());
    tickets.for_each_concurrent(None, |ticket| published.pass_unhurried(backend, ticket)).await;
}

async fn watch_for_stalls<B: Backend>(shared: &Shared<B>) {
    loop {
        let is_stalled = !shared.is_stalled.load(Relaxed);
        shared.backend.until_stalled_is(is_stalled).await;
        shared.is_stalled.store(is_stalled, Relaxed);
        if is_stalled {
            let users = shared.directory.read().shards.users().cloned().collect();
            crowd::wake(users, News::State);
        }
    }
}

async fn end_typing<B: Backend>(shared: &Shared<B>) {
    loop {
        if shared.directory.read().typists.is_empty() {
            shared.typed.notified().await;
        }
        sleep(TYPING_CHECK).await;
        let records: Vec<_> = {
            let directory = shared.directory.read();
            let nodes = directory.routed.map.nodes.values();
            let workers = nodes.filter(|node| node.serves(Role::Sync)).count();
            let overdue = directory.typists.overdue(workers);
            // The log then takes one worker's ending, and none over a newer notice.
            let endings = overdue.into_iter().map(|ending| ending.having_seen(&directory.routed));
            endings.map(Record::Typing).collect()
        };
        if !records.is_empty()
            && let Err(error) = shared.backend.append(records).await
        {
            tracing::debug!(%error, "cannot end overdue typing yet");
        }
    }
}

async fn shrink_memo<B>(shared: &Shared<B>) {
    loop {
        sleep(MEMO_SWEEP).await;
        shared.memo.shrink().await;
        metrics::gauge!("halyard_sync_memo_bytes").set(shared.memo.bytes() as f64);
    }
}

/// The time between two sweeps.
struct Period {
    number: u64,
    rooms: Vec<Weak<Room>>,
    /// None of the commits that came in it is later.
    upto: Position,
}

async fn bound_memory<B>(shared: &Shared<B>) {
    let (mut periods, mut aged) = (VecDeque::new(), Position(0));
    loop {
        sleep(SWEEP).await;
        let (number, rooms) = shared.aging.end_period();
        periods.push_back(Period { number, rooms, upto: shared.published.now().position });
        while (periods.len() > SWEEPS_KEPT || shared.aging.weight() > shared.config.recent_bytes)
            && let Some(period) = periods.pop_front()
        {
            aged = period.upto;
            shared.lately.store(aged.0, Relaxed);
            sweep_rooms(shared, period).await;
        }
        sweep_users(shared, aged).await;
        metrics::gauge!("halyard_sync_rooms").set(shared.directory.read().rooms.count() as f64);
        let writers = shared.directory.read().shards.writers_bytes();
        metrics::gauge!("halyard_sync_writers_bytes").set(writers as f64);
        metrics::gauge!("halyard_sync_recent_bytes").set(shared.aging.weight() as f64);
    }
}

async fn sweep_users<B>(shared: &Shared<B>, aged: Position) {
    let sweep = shared.sweeps.fetch_add(1, Relaxed);
    let count = shared.directory.read().shards.user_count();
    metrics::gauge!("halyard_sync_users").set(count as f64);
    let is_filling = count > shared.config.most_users / 2;
    if !is_filling && !sweep.is_multiple_of(SWEEPS_PER_USER_SWEEP) {
        return;
    }
    // Weak, since a user who is held seems to have a request.
    let users = Vec::from_iter(shared.directory.read().shards.users().map(Arc::downgrade));
    // For each shard that is served here, how many of its users have a request under way.
    let mut census = FxHashMap::<Shard, usize>::default();
    for user in users.iter().filter_map(Weak::upgrade) {
        let hint = Hint::of(user.id.as_str());
        let (is_own, is_listed) = {
            let shard = &shared.directory.read().shards[hint.shard()];
            (shard.is_own(), shard.is_on_sources_list(hint))
        };
        let idle_sweeps = match is_own {
            _ if is_filling => 1,
            true => IDLE_SWEEPS,
            false => VISITOR_SWEEPS,
        };
        let (has_sessions, has_request) = (user.trim(aged), user.has_request());
        if has_request || !is_listed {
            *census.entry(hint.shard()).or_default() += usize::from(has_request);
        }
        if has_request || is_listed && !is_filling {
            user.last_used.store(sweep, Relaxed);
        }
        if !has_request {
            match !has_sessions || user.last_used.load(Relaxed) + idle_sweeps <= sweep {
                true => {
                    user.retire(&shared.directory, Halt::Reload);
                    if is_listed && is_filling {
                        shared.directory.write().shards[hint.shard()].note_eviction();
                    }
                }
                false => user.doze(),
            }
        }
        drop(user);
        consume_budget().await;
    }
    for (id, shard) in shared.directory.write().shards.iter_mut() {
        shard.note_census(census.get(&id).copied().unwrap_or(0));
    }
    census.keys().for_each(|shard| shared.read_ahead_if_own(*shard));
    metrics::gauge!("halyard_sync_shards").set(census.len() as f64);
}

async fn sweep_rooms<B>(shared: &Shared<B>, Period { number, rooms, upto }: Period) {
    for room in rooms.iter().filter_map(Weak::upgrade) {
        room.trim(upto);
        // It has become encrypted, lost a body, or changed while it was read.
        if room.recent().lacks_company() {
            shared.directory.write().strangers.push(Arc::downgrade(&room));
        }
        // A room outlasts its last follower, so that users removed together share their answers.
        if room.is_deserted_since(number) {
            shared.directory.write().drop_if_deserted(&room, number);
        }
        consume_budget().await;
    }
}
