//! Merges concurrent requests into batches, without timers.
//!
//! A batch is whatever gathered while the earlier ones were under way, so a lone request leaves
//! at once. A batch always starts after each of its requests was made, which fences rely on.

use std::sync::Arc;

use halyard_model::{Error, Result};
use halyard_wire::Network;
use tokio::sync::{
    Semaphore,
    mpsc::{self, error::TrySendError},
    oneshot,
};

/// Room for every poll of a mass wake-up to come back at once.
const MAX_WAITING: usize = 1 << 18;

/// Takes inputs `I`, and gives all callers in a batch the same output `O`.
pub struct Batcher<I, O> {
    queue: mpsc::Sender<(I, oneshot::Sender<Result<O>>)>,
}

impl<I: Send + 'static, O: Clone + Send + 'static> Batcher<I, O> {
    /// Runs `send` on at most `in_flight` batches at a time, each of at most `max_inputs`.
    pub fn start<Sending: Future<Output = Result<O>> + Send + 'static>(
        network: &Network,
        in_flight: usize,
        max_inputs: usize,
        send: impl Fn(Vec<I>) -> Sending + Send + 'static,
    ) -> Self {
        let (queue, mut queued) = mpsc::channel::<(I, oneshot::Sender<_>)>(MAX_WAITING);
        let slots = Arc::new(Semaphore::new(in_flight));
        network.spawn(async move {
            let mut batch = Vec::new();
            while let Ok(slot) = slots.clone().acquire_owned().await
                && queued.recv_many(&mut batch, max_inputs).await > 0
            {
                let (inputs, callers): (Vec<_>, Vec<_>) =
                    batch.drain(..).filter(|(_, caller)| !caller.is_closed()).unzip();
                if inputs.is_empty() {
                    continue;
                }
                let sending = send(inputs);
                tokio::spawn(async move {
                    let output = sending.await;
                    drop(slot);
                    for caller in callers {
                        _ = caller.send(output.clone());
                    }
                });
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
        let batcher = Batcher::start(&network, 1, 3, |inputs| async { Ok(inputs) });
        let outputs = join_all((0..4).map(|n| batcher.submit(n))).await;
        assert_eq!(outputs[0], Ok(vec![0, 1, 2]));
        assert_eq!(outputs[2], Ok(vec![0, 1, 2]));
        assert_eq!(outputs[3], Ok(vec![3]));
    }
}
