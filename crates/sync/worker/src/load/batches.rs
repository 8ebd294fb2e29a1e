//! Asks one partition about many users, one batch at a time.
//!
//! No store has more than one call from each worker to get through, and those shrink while that
//! takes long. So a backlog waits here, where nothing times out or is sent twice. A dead partition
//! holds back only the users who need it, and a user who cannot be read goes behind the others.
//! Nothing is read for a client that has gone, but one that comes back in time keeps its place.
//! A user whom another worker has just served is owed promptness, and goes ahead of the backlog.
//!
//! A call costs a small machine more than a few users do. So while hundreds of partitions have users waiting,
//! a small batch waits for more.

use std::{sync::Arc, time::Duration};

use halyard_model::{ClusterMap, Error, PartitionId, Result};
use halyard_protocol::{At, Query, history::MANY_USERS};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Backend,
    cache::misses::{Asked, Waiting, abandoned},
    shared::Shared,
};

const MOST_USERS: usize = 512;
/// Less than the time after which a batch is sent to a second replica.
const SLOW: Duration = Duration::from_millis(400);
/// Between two small batches of a worker, on average.
const BETWEEN_CALLS: Duration = Duration::from_millis(1);
/// How long a load is tried. A client that is refused turns to another worker, which must ask the
/// same stores all over again.
pub const PATIENCE: Duration = Duration::from_secs(25);

impl<U: Clone, T> Waiting<U, T> {
    pub async fn serve<B: Backend, Q: Query<Reply = Vec<T>>>(
        self,
        shared: Arc<Shared<B>>,
        partition: PartitionId,
        query: impl Fn(&ClusterMap, Vec<U>) -> (PartitionId, Q) + Copy,
    ) {
        let shared = &*shared;
        let read = move |users| async move {
            let frontier = shared.directory.read().routed.clone();
            let (partition, query) = query(&frontier.map, users);
            let value = shared.backend.read(&frontier, partition, query).await?;
            Ok(At { position: frontier.position, value })
        };
        self.in_batches(partition, read).await;
    }

    async fn next(&mut self) -> Option<Asked<U, T>> {
        tokio::select! {
            biased;
            Some(asked) = self.urgent.recv() => Some(asked),
            asked = self.others.recv() => asked,
        }
    }

    async fn in_batches<F: Future<Output = Result<At<Vec<T>>>>>(
        mut self,
        partition: PartitionId,
        read: impl Fn(Vec<U>) -> F,
    ) {
        let (mut size, mut last_call) = (MANY_USERS, None::<Instant>);
        while let Some(first) = self.next().await {
            let (mut batch, mut most, mut last) = (vec![first], MOST_USERS, None);
            while !batch.is_empty() || last.is_some() {
                let others_in_use = self.in_use.count().saturating_sub(1);
                if let Some(due) = last_call.map(|at| at + BETWEEN_CALLS * others_in_use)
                    && Instant::now() < due
                    && batch.len() + self.others.len() < MANY_USERS
                    && !batch.iter().any(|it| it.is_urgent)
                    && let Ok(Some(urgent)) = timeout_at(due, self.urgent.recv()).await
                {
                    batch.insert(0, urgent);
                }
                batch = batch.into_iter().filter_map(unless_abandoned).collect();
                let ahead = batch.iter().take_while(|it| it.is_urgent).count();
                let urgent = arrived(&mut self.urgent).take(MOST_USERS.saturating_sub(ahead));
                batch.splice(ahead..ahead, urgent);
                let room = MOST_USERS.saturating_sub(batch.len());
                batch.extend(arrived(&mut self.others).take(room));
                batch.extend(last.take().and_then(unless_abandoned));
                if batch.is_empty() {
                    break;
                }
                let (count, began) = (batch.len().min(most).min(size), Instant::now());
                let reply = read(batch[..count].iter().map(|it| it.user.clone()).collect()).await;
                (size, last_call) = (next_size(count, began.elapsed()), Some(began));
                let is_busy = matches!(reply, Err(Error::Overloaded { .. }));
                match reply {
                    Ok(At { position, value: values }) => {
                        most = most.max(2 * count);
                        batch.drain(..values.len()).zip(values).for_each(|(asked, value)| {
                            _ = asked.reply.send(Ok(At { position, value }));
                        })
                    }
                    // They are too large together, or one changes faster than it can be read.
                    Err(error) if count > 1 && (is_busy || error.is_refusal()) => most = count / 2,
                    Err(error) if error.is_refusal() => _ = batch.remove(0).reply.send(Err(error)),
                    Err(error) => {
                        tracing::warn!(%error, %partition, users = batch.len(), "cannot load users");
                        for asked in batch.extract_if(.., |it| it.since.elapsed() >= PATIENCE) {
                            _ = asked.reply.send(Err(error.clone()));
                        }
                        if is_busy && !batch.is_empty() {
                            (last, most) = (Some(batch.remove(0)), MOST_USERS);
                        }
                        pause_after_failure().await;
                    }
                }
            }
        }
    }
}

fn arrived<U, T>(queue: &mut mpsc::Receiver<Asked<U, T>>) -> impl Iterator<Item = Asked<U, T>> {
    std::iter::from_fn(|| queue.try_recv().ok()).filter_map(unless_abandoned)
}

fn unless_abandoned<U, T>(asked: Asked<U, T>) -> Option<Asked<U, T>> {
    if !asked.is_abandoned() {
        return Some(asked);
    }
    _ = asked.reply.send(Err(abandoned()));
    None
}

/// How many users may follow a batch of `count`.
fn next_size(count: usize, took: Duration) -> usize {
    let in_time = count as f64 * SLOW.div_duration_f64(took).min(2.0);
    (in_time as usize).clamp(MANY_USERS, MOST_USERS)
}

/// Of random length, so that workers which failed together do not come back together.
pub async fn pause_after_failure() {
    sleep(Duration::from_millis(rand::random_range(100..500))).await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::{
        FutureExt,
        future::{join_all, try_join_all},
    };
    use halyard_model::Position;
    use ruma::OwnedUserId;

    use super::*;
    use crate::cache::misses::{Batches, QueuesInUse};

    /// The size and the wait that batches settle at, when a store serves each worker in turn.
    fn settled(workers: u32, each_user: Duration) -> (usize, Duration) {
        let round = |size: usize| each_user * workers * size as u32;
        let size = (0..20).fold(MANY_USERS, |size, _| next_size(size, round(size)));
        (size, round(size))
    }

    #[test]
    fn batches_are_full_at_a_quick_store_and_shrink_before_a_crowded_one_makes_them_wait() {
        assert_eq!(settled(2, Duration::from_micros(50)).0, MOST_USERS);
        assert!((SLOW / 2..=SLOW).contains(&settled(77, Duration::from_micros(50)).1));
        assert_eq!(settled(77, Duration::from_micros(500)).0, MANY_USERS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_changes_faster_than_they_can_be_read_holds_back_nobody_else() {
        let user = |nth: u64| OwnedUserId::try_from(format!("@u{nth}:a")).unwrap();
        let (batches, waiting) = Batches::new(QueuesInUse::default());
        tokio::spawn(waiting.in_batches(PartitionId(0), move |users| async move {
            sleep(Duration::from_millis(20)).await;
            match users.contains(&user(0)) {
                true => Err(Error::Overloaded { retry_after_ms: 100 }),
                false => Ok(At { position: Position(1), value: users }),
            }
        }));
        let load = async |nth| {
            sleep(Duration::from_millis(nth / 100 * 700)).await;
            let began = Instant::now();
            (batches.ask(user(nth), None).await.map(|loaded| loaded.value), began.elapsed())
        };
        let loads = join_all((0..1000).map(load)).await;
        assert!(loads[0].0.is_err());
        for (nth, (loaded, took)) in (0..).zip(loads).skip(1) {
            assert!(loaded == Ok(user(nth)) && took < Duration::from_secs(2), "{nth}: {took:?}");
        }
    }

    /// 5,000 users come within ten seconds, and each has rooms on 30 of so many partitions, or on all.
    /// Returns the number of calls, and the longest wait.
    async fn load_crowd(partitions: u64) -> (usize, Duration) {
        let (in_use, calls) = (QueuesInUse::default(), Arc::new(AtomicUsize::new(0)));
        let queues = Vec::from_iter((0..partitions).map(|_| {
            let ((batches, waiting), calls) = (Batches::new(in_use.clone()), calls.clone());
            tokio::spawn(waiting.in_batches(PartitionId(0), move |users: Vec<u64>| {
                calls.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(5))
                    .map(|()| Ok(At { position: Position(1), value: users }))
            }));
            batches
        }));
        let load = async |nth: u64| {
            sleep(Duration::from_millis(2 * nth)).await;
            let (began, own) =
                (Instant::now(), (0..partitions.min(30)).map(|it| (nth * 31 + it) % partitions));
            try_join_all(own.map(|it| queues[it as usize].ask(nth, None))).await.unwrap();
            began.elapsed()
        };
        let longest = join_all((0..5000).map(load)).await.into_iter().max().unwrap();
        (calls.load(Relaxed), longest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_takes_few_calls_however_many_partitions_it_needs() {
        let (calls, longest) = load_crowd(216).await;
        assert!(calls < 12_000 && longest < Duration::from_millis(250), "{calls}, {longest:?}");
        assert!(load_crowd(3).await.1 <= Duration::from_millis(12));
    }
}
