//! Merges concurrent requests into batches.
//!
//! A lone request leaves at once. The next batch gathers until the earlier ones have returned, or
//! for a few milliseconds if they take longer. It always starts after each of its requests was
//! made, which reads of the frontier rely on.

use std::time::Duration;

use halyard_model::{Error, Result};
use halyard_wire::Network;
use tokio::{
    sync::{
        mpsc::{self, error::TrySendError},
        oneshot,
    },
    task::JoinSet,
    time::{sleep, timeout},
};

const MAX_WAITING: usize = 1 << 18;
const MAX_UNDER_WAY: usize = 16;
/// Along a chain of nodes, waiting for whole round trips would multiply them.
const OVERLAP_AFTER: Duration = Duration::from_millis(8);

/// Takes inputs `I`, and gives all callers in a batch the same output `O`.
pub struct Batcher<I, O> {
    queue: mpsc::Sender<(I, oneshot::Sender<Result<O>>)>,
}

impl<I: Send + 'static, O: Clone + Send + 'static> Batcher<I, O> {
    /// Runs `send` on batches of at most `max_inputs`.
    pub fn start<Sending: Future<Output = Result<O>> + Send + 'static>(
        network: &Network,
        max_inputs: usize,
        send: impl Fn(Vec<I>) -> Sending + Send + 'static,
    ) -> Self {
        Self::spaced(network, max_inputs, |_| Duration::ZERO, send)
    }

    /// After a batch of so many inputs, the next waits for at least `gap`.
    pub fn spaced<Sending: Future<Output = Result<O>> + Send + 'static>(
        network: &Network,
        max_inputs: usize,
        gap: fn(usize) -> Duration,
        send: impl Fn(Vec<I>) -> Sending + Send + 'static,
    ) -> Self {
        let (queue, mut queued) = mpsc::channel::<(I, oneshot::Sender<_>)>(MAX_WAITING);
        network.spawn(async move {
            let (mut batch, mut under_way) = (Vec::new(), JoinSet::new());
            while queued.recv_many(&mut batch, max_inputs).await > 0 {
                let (inputs, callers): (Vec<_>, Vec<_>) =
                    batch.drain(..).filter(|(_, caller)| !caller.is_closed()).unzip();
                if inputs.is_empty() {
                    continue;
                }
                let (gap, sending) = (gap(inputs.len()), send(inputs));
                under_way.spawn(async move {
                    let output = sending.await;
                    for caller in callers {
                        _ = caller.send(output.clone());
                    }
                });
                if !gap.is_zero() {
                    sleep(gap).await;
                }
                let all_ended = async { while under_way.join_next().await.is_some() {} };
                _ = timeout(OVERLAP_AFTER, all_ended).await;
                if under_way.len() >= MAX_UNDER_WAY {
                    under_way.join_next().await;
                }
            }
        });
        Self { queue }
    }

    pub async fn submit(&self, input: I) -> Result<O> {
        let stopping = || Error::unavailable("this node is stopping");
        let (caller, output) = oneshot::channel();
        self.queue.try_send((input, caller)).map_err(|error| match error {
            TrySendError::Full(_) => Error::Overloaded { retry_after_ms: 1000 },
            TrySendError::Closed(_) => stopping(),
        })?;
        output.await.map_err(|_| stopping())?
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn requests_that_wait_together_share_a_batch_of_bounded_size() {
        let network = Network::new(&[0; 32], "here");
        let batcher = Batcher::start(&network, 3, |inputs| async { Ok(inputs) });
        let outputs = join_all((0..4).map(|n| batcher.submit(n))).await;
        assert_eq!(outputs[0], Ok(vec![0, 1, 2]));
        assert_eq!(outputs[2], Ok(vec![0, 1, 2]));
        assert_eq!(outputs[3], Ok(vec![3]));
    }

    #[tokio::test]
    async fn a_batch_that_hangs_does_not_hold_up_the_next() {
        let network = Network::new(&[0; 32], "here");
        let batcher = Batcher::start(&network, 1, async |hangs: Vec<bool>| {
            if hangs[0] { std::future::pending().await } else { Ok(()) }
        });
        tokio::select! {
            biased;
            _ = batcher.submit(true) => unreachable!("this batch never returns"),
            answered = batcher.submit(false) => assert_eq!(answered, Ok(())),
        }
    }
}
