//! Asks one partition about many users, one batch at a time.
//!
//! No store has more than one call from each worker to get through, and those shrink while that
//! takes long. So a backlog waits here, where nothing times out or is sent twice. A dead partition
//! holds back only the users who need it.

use std::{sync::Arc, time::Duration};

use halyard_model::PartitionId;
use halyard_protocol::{At, Query, history::MANY_USERS};
use ruma::OwnedUserId;
use tokio::time::{Instant, sleep};

use crate::{Backend, cache::misses::Waiting, shared::Shared};

const MOST_USERS: usize = 512;
/// Less than the time after which a batch is sent to a second replica.
const SLOW: Duration = Duration::from_millis(400);
/// How long a load is tried. A client that is refused turns to another worker, which must ask the
/// same stores all over again.
pub const PATIENCE: Duration = Duration::from_secs(25);

impl<T> Waiting<T> {
    pub async fn serve<B: Backend, Q: Query<Reply = Vec<T>>>(
        mut self,
        shared: Arc<Shared<B>>,
        partition: PartitionId,
        query: fn(Vec<OwnedUserId>) -> Q,
    ) {
        let mut size = MANY_USERS;
        while let Some(first) = self.0.recv().await {
            let (mut batch, mut most) = (vec![first], MOST_USERS);
            while !batch.is_empty() {
                let more = std::iter::from_fn(|| self.0.try_recv().ok());
                batch.extend(more.take(MOST_USERS - batch.len()));
                let frontier = shared.directory.read().routed.clone();
                let (count, began) = (batch.len().min(most).min(size), Instant::now());
                let users = batch[..count].iter().map(|asked| asked.user.clone()).collect();
                let reply = shared.backend.read(&frontier, partition, query(users)).await;
                size = next_size(count, began.elapsed());
                match reply {
                    Ok(values) => {
                        batch.drain(..values.len()).zip(values).for_each(|(asked, value)| {
                            _ = asked.reply.send(Ok(At { position: frontier.position, value }));
                        })
                    }
                    // Too large together. Only a user who is too large alone is refused.
                    Err(error) if error.is_refusal() => match count / 2 {
                        0 => _ = batch.remove(0).reply.send(Err(error)),
                        half => most = half,
                    },
                    Err(error) => {
                        tracing::warn!(%error, %partition, users = batch.len(), "cannot load users");
                        for asked in batch.extract_if(.., |it| it.since.elapsed() >= PATIENCE) {
                            _ = asked.reply.send(Err(error.clone()));
                        }
                        pause_after_failure().await;
                    }
                }
            }
        }
    }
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
    use super::*;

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
}
