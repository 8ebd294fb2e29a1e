//! Sends the short reads of many requests to a partition in one call.
//!
//! After a restart every device reads what it has missed, and a call costs a small machine more than its
//! rows do. A node has one batch under way for each partition, and the next holds whatever came meanwhile.
//! So batches grow with the backlog, which waits here, and a store has no need to refuse any of it.
//!
//! Each read keeps its own horizon and is answered by the same code as a lone one.

use std::{borrow::Cow, collections::VecDeque, sync::Arc};

use bytes::Bytes;
use halyard_model::{Error, Format, Horizon, PartitionId, PerPartition, Result};
use halyard_protocol::{Declined, Measured, Query};
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::links::Links;

const MOST_READS: usize = 256;

/// Is served from [`Self::SINCE`] on.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadBatch {
    pub partition: PartitionId,
    /// For each read.
    pub allowance_bytes: usize,
    /// Reads that follow each other mostly have the same horizon.
    pub runs: Vec<(Horizon, Vec<EncodedQuery>)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedQuery {
    /// Its [`Query::NAME`].
    pub name: Cow<'static, str>,
    pub query: Bytes,
}

/// An encoded `Result<Measured<Query::Reply>>`, or `None` for a read that must be made alone.
pub type EncodedReply = Option<Bytes>;

impl ReadBatch {
    pub const SINCE: Format = Format(7);
}

impl Message for ReadBatch {
    const NAME: &'static str = "ReadBatch";
    const IS_QUESTION: bool = true;
    /// For as many of the first reads as the store had time for, and at least one.
    type Reply = Result<Vec<EncodedReply>, Declined>;

    fn is_costly(&self) -> bool {
        true
    }
}

struct Waiting {
    horizon: Horizon,
    query: EncodedQuery,
    reply: oneshot::Sender<Result<EncodedReply>>,
}

pub struct ReadBatches {
    links: Arc<Links>,
    queues: PerPartition<mpsc::UnboundedSender<Waiting>>,
}

impl ReadBatches {
    pub fn new(links: Arc<Links>) -> Self {
        Self { links, queues: PerPartition::default() }
    }

    /// `None` if the read must be made alone. The caller bounds how many wait.
    pub async fn ask<Q: Query>(
        &self,
        partition: PartitionId,
        horizon: Horizon,
        query: &Q,
    ) -> Result<Option<Measured<Q::Reply>>> {
        let query = postcard::to_stdvec(query).map_err(Error::unavailable)?.into();
        let query = EncodedQuery { name: Q::NAME.into(), query };
        let reply = self.ask_encoded(partition, horizon, query).await?;
        reply.and_then(|reply| postcard::from_bytes::<Result<_>>(&reply).ok()).transpose()
    }

    async fn ask_encoded(
        &self,
        partition: PartitionId,
        horizon: Horizon,
        query: EncodedQuery,
    ) -> Result<EncodedReply> {
        let start = || {
            let ((queue, waiting), links) = (mpsc::unbounded_channel(), self.links.clone());
            self.links.network.spawn(async move {
                let allowance_bytes = crate::reads::FIRST_ALLOWANCE_BYTES;
                let send = |runs| {
                    links.read_quickly(partition, ReadBatch { partition, allowance_bytes, runs })
                };
                in_batches(waiting, send).await;
            });
            queue
        };
        let (reply, replied) = oneshot::channel();
        _ = self.queues.get_or_init(partition, start).send(Waiting { horizon, query, reply });
        replied.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}

async fn in_batches<Sending: Future<Output = Result<Vec<EncodedReply>>>>(
    mut queue: mpsc::UnboundedReceiver<Waiting>,
    send: impl Fn(Vec<(Horizon, Vec<EncodedQuery>)>) -> Sending,
) {
    while let Some(first) = queue.recv().await {
        // A request asks about all its rooms in one step, and other requests are ready with it.
        tokio::task::yield_now().await;
        let mut batch = VecDeque::from([first]);
        loop {
            let mut arrived = std::iter::from_fn(|| queue.try_recv().ok());
            let is_wanted = |read: &Waiting| !read.reply.is_closed();
            batch.retain(is_wanted);
            batch.extend(arrived.by_ref().filter(is_wanted).take(MOST_READS - batch.len()));
            if batch.is_empty() {
                break;
            }
            match send(runs_of(batch.make_contiguous())).await {
                Ok(replies) => {
                    let answered = batch.drain(..replies.len().min(batch.len()));
                    answered.zip(replies).for_each(|(read, reply)| _ = read.reply.send(Ok(reply)));
                }
                // Otherwise those behind would wait for a dead partition once for each batch.
                Err(error) => {
                    let all = batch.drain(..).chain(arrived);
                    all.for_each(|read| _ = read.reply.send(Err(error.clone())));
                }
            }
        }
    }
}

fn runs_of(batch: &[Waiting]) -> Vec<(Horizon, Vec<EncodedQuery>)> {
    let runs = batch.chunk_by(|one, next| one.horizon == next.horizon);
    let queries = |run: &[Waiting]| run.iter().map(|read| read.query.clone()).collect();
    runs.map(|run| (run[0].horizon.clone(), queries(run))).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use halyard_model::{ClusterMap, Epoch, Frontier, Placement, Position};
    use parking_lot::Mutex;
    use tokio::time::{Instant, sleep};

    use super::*;

    const CALL: Duration = Duration::from_secs(1);

    /// Makes so many reads, each of which asks for its number and its horizon's position. The store answers
    /// for up to `most` in a call, or else is down. Returns the replies, and the size of each call.
    async fn play(reads: u16, most: Option<usize>) -> (Vec<Result<EncodedReply>>, Vec<usize>) {
        let ((queue, waiting), sizes) = (mpsc::unbounded_channel(), &Mutex::new(Vec::new()));
        let store = |runs: Vec<(Horizon, Vec<EncodedQuery>)>| async move {
            let all = runs.iter().flat_map(|(at, run)| run.iter().map(move |read| (at, read)));
            sizes.lock().push(all.clone().count());
            sleep(CALL).await;
            let answered = all.take(most.ok_or(Error::unavailable("down"))?);
            Ok(answered.map(|(at, read)| Some(reply_to(&read.query, at.position))).collect())
        };
        let map = ClusterMap { partitions: vec![Placement::default()], ..ClusterMap::default() };
        let start = Frontier::new(Epoch(1), Arc::new(map)).horizon(PartitionId(0));
        let ask = |nth: u16| {
            let horizon = Horizon { position: position_of(nth), ..start.clone() };
            let query = EncodedQuery { name: "".into(), query: nth.to_be_bytes().to_vec().into() };
            let (reply, replied) = oneshot::channel();
            assert!(queue.send(Waiting { horizon, query, reply }).is_ok());
            replied
        };
        let asked = Vec::from_iter((0..reads).map(ask));
        (0..100).map(ask).for_each(drop);
        drop(queue);
        let (replies, ()) = tokio::join!(join_all(asked), in_batches(waiting, store));
        (replies.into_iter().map(Result::unwrap).collect(), sizes.lock().clone())
    }

    fn position_of(nth: u16) -> Position {
        Position(u64::from(nth / 3 % 5))
    }

    fn reply_to(query: &[u8], position: Position) -> Bytes {
        [query, &position.0.to_be_bytes()].concat().into()
    }

    #[tokio::test(start_paused = true)]
    async fn each_read_gets_its_own_reply_at_its_own_horizon_and_none_is_made_in_vain() {
        for (most, calls) in [(1000, &[256, 256, 88][..]), (250, &[256, 256, 100])] {
            let (replies, sizes) = play(600, Some(most)).await;
            assert_eq!(sizes, calls);
            for (nth, reply) in (0u16..).zip(replies) {
                assert_eq!(reply, Ok(Some(reply_to(&nth.to_be_bytes(), position_of(nth)))));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn all_that_wait_for_a_dead_partition_fail_with_its_first_call() {
        let (began, (replies, sizes)) = (Instant::now(), play(600, None).await);
        assert!(replies.iter().all(Result::is_err));
        assert_eq!((sizes.len(), began.elapsed()), (1, CALL));
    }
}
