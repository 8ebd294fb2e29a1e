//! Sends the short reads of many requests to a partition in one call.
//!
//! After a restart every device reads what it has missed, and a call costs a small machine more than its
//! rows do. A node has one batch under way for each partition, and the next holds whatever came meanwhile.
//! So batches grow with the backlog, which waits here, and a store has no need to refuse any of it.
//!
//! Each read keeps its own horizon and is answered by the same code as a lone one. Users [take turns](line).

mod line;

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use halyard_budget::Principal;
use halyard_model::{Error, Horizon, PartitionId, PerPartition, Result};
use halyard_protocol::{Declined, Measured, Query};
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use self::line::Line;
use crate::links::Links;

const MOST_READS: usize = 256;
/// The store begins no further read once its reply is this large.
pub const MOST_REPLY_BYTES: usize = 256 << 10;
/// A batch of so few is asked of a second replica as soon as a lone read would be.
const FEW_READS: usize = 4;
/// A replica that runs out of time before it has answered so many is slow. A healthy one answers hundreds.
const FEWEST_IN_TIME: usize = 16;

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

impl Message for ReadBatch {
    const NAME: &'static str = "ReadBatch";
    const IS_QUESTION: bool = true;
    /// For as many of the first reads as the store had time for, and at least one.
    type Reply = Result<Vec<EncodedReply>, Declined>;

    fn is_costly(&self) -> bool {
        self.runs.iter().map(|(_, reads)| reads.len()).sum::<usize>() > FEW_READS
    }
}

struct Waiting {
    asker: Option<Principal>,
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
                in_batches(waiting, send, || links.leave_slow_replica(partition)).await;
            });
            queue
        };
        let (reply, replied) = oneshot::channel();
        let read = Waiting { asker: halyard_budget::principal(), horizon, query, reply };
        _ = self.queues.get_or_init(partition, start).send(read);
        replied.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}

async fn in_batches<Sending: Future<Output = Result<Vec<EncodedReply>>>>(
    mut queue: mpsc::UnboundedReceiver<Waiting>,
    send: impl Fn(Vec<(Horizon, Vec<EncodedQuery>)>) -> Sending,
    leave_replica: impl Fn(),
) {
    while let Some(first) = queue.recv().await {
        // A request asks about all its rooms in one step, and other requests are ready with it.
        tokio::task::yield_now().await;
        let mut line = Line::default();
        line.push(first.asker, first);
        loop {
            while let Ok(read) = queue.try_recv() {
                line.push(read.asker, read);
            }
            let batch = line.take(MOST_READS, |read| !read.reply.is_closed());
            if batch.is_empty() {
                break;
            }
            match send(runs_of(&batch)).await {
                Ok(replies) => {
                    if shows_slow_replica(batch.len(), &replies) {
                        leave_replica();
                    }
                    let mut batch = batch.into_iter();
                    for (reply, read) in replies.into_iter().zip(&mut batch) {
                        line.charge(read.asker, bytes_of(&reply));
                        _ = read.reply.send(Ok(reply));
                    }
                    batch.rev().for_each(|read| line.put_back(read.asker, read));
                }
                // Otherwise those behind would wait for a dead partition once for each batch.
                Err(error) => {
                    let arrived = std::iter::from_fn(|| queue.try_recv().ok());
                    let all =
                        batch.into_iter().chain(line.take(usize::MAX, |_| true)).chain(arrived);
                    all.for_each(|read| _ = read.reply.send(Err(error.clone())));
                }
            }
        }
    }
}

fn bytes_of(reply: &EncodedReply) -> usize {
    reply.as_ref().map_or(0, Bytes::len)
}

/// The time of the call would not tell, since it includes the wait behind other nodes' batches.
fn shows_slow_replica(asked: usize, replies: &[EncodedReply]) -> bool {
    replies.len() < asked.min(FEWEST_IN_TIME)
        && replies.iter().map(bytes_of).sum::<usize>() < MOST_REPLY_BYTES
}

fn runs_of(batch: &[Waiting]) -> Vec<(Horizon, Vec<EncodedQuery>)> {
    let runs = batch.chunk_by(|one, next| one.horizon == next.horizon);
    let queries = |run: &[Waiting]| run.iter().map(|read| read.query.clone()).collect();
    runs.map(|run| (run[0].horizon.clone(), queries(run))).collect()
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use futures::{FutureExt, future::join_all};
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
        let ask = |nth: u16| {
            let horizon = Horizon { position: position_of(nth), ..start() };
            let query = EncodedQuery { name: "".into(), query: nth.to_be_bytes().to_vec().into() };
            let (reply, replied) = oneshot::channel();
            assert!(queue.send(Waiting { asker: None, horizon, query, reply }).is_ok());
            replied
        };
        let asked = Vec::from_iter((0..reads).map(ask));
        (0..100).map(ask).for_each(drop);
        drop(queue);
        let (replies, ()) = tokio::join!(join_all(asked), in_batches(waiting, store, || ()));
        (replies.into_iter().map(Result::unwrap).collect(), sizes.lock().clone())
    }

    fn start() -> Horizon {
        let map = ClusterMap { partitions: vec![Placement::default()], ..ClusterMap::default() };
        Frontier::new(Epoch(1), Arc::new(map)).horizon(PartitionId(0))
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

    /// Each of `askers` makes so many reads, in that order, whose replies have so many bytes. The store
    /// stops at its limit of bytes, or after `in_time` reads. Returns the call that gave each asker their
    /// last reply, and how often the replica was left.
    async fn calls_until_done(askers: &[(usize, usize)], in_time: usize) -> (Vec<u64>, u32) {
        let ((queue, waiting), began, left) =
            (mpsc::unbounded_channel(), Instant::now(), Cell::new(0));
        let store = |runs: Vec<(Horizon, Vec<EncodedQuery>)>| async move {
            sleep(CALL).await;
            let (mut replies, mut bytes) = (Vec::new(), 0);
            for read in runs.into_iter().flat_map(|run| run.1).take(in_time) {
                bytes += read.query.len();
                replies.push(Some(read.query));
                if bytes >= MOST_REPLY_BYTES {
                    break;
                }
            }
            Ok(replies)
        };
        let ask = |(nth, &(reads, bytes)): (usize, &(usize, usize))| {
            let query = EncodedQuery { name: "".into(), query: vec![0; bytes].into() };
            let replies = Vec::from_iter((0..reads).map(|_| {
                let ((reply, replied), asker) = (oneshot::channel(), Some(Principal::named(nth)));
                assert!(
                    queue
                        .send(Waiting { asker, horizon: start(), query: query.clone(), reply })
                        .is_ok()
                );
                replied
            }));
            join_all(replies).map(|_| began.elapsed().as_secs())
        };
        let asked = join_all(askers.iter().enumerate().map(ask));
        drop(queue);
        let (calls, ()) =
            tokio::join!(asked, in_batches(waiting, store, || left.update(|it| it + 1)));
        (calls, left.get())
    }

    #[tokio::test(start_paused = true)]
    async fn users_take_turns_and_pay_for_the_size_of_their_replies() {
        let (calls, left) =
            calls_until_done(&[(1000, 200_000), (1, 100), (60, 100)], MOST_READS).await;
        assert_eq!((calls, left), (vec![500, 1, 2], 0));
        let (calls, left) = calls_until_done(&[(1000, 100), (100, 100)], MOST_READS).await;
        assert_eq!((calls, left), (vec![5, 1], 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_is_left_if_it_has_time_for_only_a_few_reads() {
        for (reads, in_time, left) in [(3, 2, 1), (3, 3, 0), (600, FEWEST_IN_TIME, 0)] {
            assert_eq!(calls_until_done(&[(reads, 100)], in_time).await.1, left);
        }
    }
}
