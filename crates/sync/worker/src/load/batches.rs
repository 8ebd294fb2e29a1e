//! Asks one partition about many users, one batch at a time.
//!
//! The slower the partition, the fuller the batches, so no store has more than one call from each
//! worker to get through. A dead partition holds back only the users who need it.

use std::{sync::Arc, time::Duration};

use halyard_model::PartitionId;
use halyard_protocol::{At, Query};
use ruma::OwnedUserId;
use tokio::time::sleep;

use crate::{Backend, cache::misses::Waiting, shared::Shared};

const USERS_PER_BATCH: usize = 512;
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
        while let Some(first) = self.0.recv().await {
            let (mut batch, mut most) = (vec![first], USERS_PER_BATCH);
            while !batch.is_empty() {
                let more = std::iter::from_fn(|| self.0.try_recv().ok());
                batch.extend(more.take(USERS_PER_BATCH - batch.len()));
                let frontier = shared.directory.read().routed.clone();
                let users = batch.iter().take(most).map(|asked| asked.user.clone()).collect();
                match shared.backend.read(&frontier, partition, query(users)).await {
                    Ok(values) => {
                        batch.drain(..values.len()).zip(values).for_each(|(asked, value)| {
                            _ = asked.reply.send(Ok(At { position: frontier.position, value }));
                        })
                    }
                    // Too large together. Only a user who is too large alone is refused.
                    Err(error) if error.is_refusal() => match most.min(batch.len()) / 2 {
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

/// Of random length, so that workers which failed together do not come back together.
pub async fn pause_after_failure() {
    sleep(Duration::from_millis(rand::random_range(100..500))).await;
}
