//! Keeps a request that waits for memory from holding up those that share something with it.
//!
//! Whoever has the memory may need that thing, which would be a deadlock. And a request may wait
//! only for its own user's other answers, which that user is free not to read. The same goes for one
//! that waits behind its own user's other reads, which that user is free to make slow.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::{Pin, pin},
};

use halyard_model::Result;
use tokio::{
    sync::{Mutex, SetOnce},
    task::coop::unconstrained,
};

use crate::{Principal, tab};

thread_local! {
    /// How often a poll on this thread has found that it must wait apart.
    static WAITS: Cell<u64> = const { Cell::new(0) };
}

impl Principal {
    /// Waits for other work of the request's own principal, [`holding`] nothing that others need.
    pub fn wait_for_own<F: Future>(wait: F) -> impl Future<Output = F::Output> {
        wait_apart(wait)
    }

    /// Whether the request waits for memory that only its own principal's other answers hold.
    pub fn waits_for_own_answers() -> bool {
        tab::is_behind_own_answers()
    }
}

/// Every wait for memory goes through this.
pub(crate) async fn wait_apart<F: Future>(wait: F) -> F::Output {
    // A task that has only used up its time on the thread does not wait.
    let mut wait = pin!(unconstrained(wait));
    poll_fn(|cx| {
        let polled = wait.as_mut().poll(cx);
        WAITS.set(WAITS.get() + u64::from(polled.is_pending()));
        polled
    })
    .await
}

/// Keeps `shared`, such as a lock or a place, while `work` runs, but not once that waits for memory
/// or [for its own principal](Principal::wait_for_own).
///
/// Here and below, `work` is borrowed, because each layer that owned it would double its size.
pub fn holding<F: Future>(
    shared: impl Sized,
    mut work: Pin<&mut F>,
) -> impl Future<Output = F::Output> {
    let mut shared = Some(shared);
    poll_fn(move |cx| {
        let (before, polled) = (WAITS.get(), work.as_mut().poll(cx));
        shared.take_if(|_| WAITS.get() != before || polled.is_ready());
        polled
    })
}

/// A value that several requests need, and one of them reads.
///
/// If that one fails, goes away or waits for memory, the next reads too. The first value serves all.
pub struct SharedRead<T> {
    value: SetOnce<T>,
    lead: Mutex<()>,
}

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        Self { value: SetOnce::new(), lead: Mutex::new(()) }
    }
}

impl<T: Clone> SharedRead<T> {
    pub async fn get_or_read(&self, read: Pin<&mut impl Future<Output = Result<T>>>) -> Result<T> {
        let leading = async {
            let lead = self.lead.lock().await;
            let read = async {
                match self.value.get() {
                    Some(value) => Ok(value.clone()),
                    None => read.await.inspect(|value| _ = self.value.set(value.clone())),
                }
            };
            holding(lead, pin!(read)).await
        };
        tokio::select! {
            biased;
            value = self.value.wait() => Ok(value.clone()),
            read = leading => read,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join, join_all};
    use halyard_model::Error;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::{Resources, answer_for, charge};

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn one_reads_for_all_but_its_failure_is_its_own() {
        let (shared, reads) = (SharedRead::default(), Cell::new(0));
        let read = async || {
            sleep(SECOND).await;
            reads.update(|it| it + 1);
            if reads.get() == 1 { Err(Error::too_large("")) } else { Ok(7) }
        };
        let all = join_all((0..10).map(async |_| shared.get_or_read(pin!(read())).await)).await;
        assert_eq!((all.iter().flatten().count(), reads.get()), (9, 2));
    }

    /// Four of Ann's answers take all that she may have. They and a fifth need one value, and so does Bob.
    #[tokio::test(start_paused = true)]
    async fn a_reader_that_waits_for_memory_holds_up_nobody_and_gets_anothers_value() {
        let (resources, shared, began) =
            (Resources::default(), SharedRead::default(), Instant::now());
        let request = async |user: &str, holds: usize, after: Duration| {
            let work = async {
                answer_for(Principal::named(user));
                charge(holds).await?;
                sleep(after).await;
                let value =
                    shared.get_or_read(pin!(async { charge(2 << 20).await.map(|()| 7) })).await;
                let took = began.elapsed();
                // Its client does not read.
                sleep(100 * SECOND).await;
                value.map(|_| took)
            };
            resources.on_a_tab(work).await
        };
        let holders = join_all([0; 4].map(|_| request("ann", 2 << 20, 3 * SECOND)));
        let (fifth, bob) = (request("ann", 0, SECOND), request("bob", 0, 2 * SECOND));
        let (holders, others) = join(holders, join(fifth, bob)).await;
        assert_eq!(others, (Ok(2 * SECOND), Ok(2 * SECOND)));
        assert_eq!(holders, vec![Ok(3 * SECOND); 4]);
    }
}
