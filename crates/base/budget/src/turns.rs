//! Keeps a crowd of large answers from filling the threads' queues.
//!
//! A request takes about ten steps, and each waits behind all tasks that are ready. With thousands
//! of large answers among those, it would wait for seconds. So these queue apart for each step.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    task::yield_now,
};

/// The steps that a thread takes for the crowd between two looks at its sockets.
const TURNS_PER_THREAD: usize = 4;

/// Kept for the step, so that those which move off the thread do not crowd it out of its core.
pub(crate) type Turn = OwnedSemaphorePermit;
type Waiting = Pin<Box<dyn Future<Output = Turn> + Send>>;

#[derive(Clone)]
pub struct Turns(Arc<Semaphore>);

impl Turns {
    pub fn for_this_runtime() -> Self {
        let threads = Handle::current().metrics().num_workers();
        Self(Arc::new(Semaphore::new(threads * TURNS_PER_THREAD)))
    }

    fn next(&self) -> Waiting {
        let places = self.0.clone();
        Box::pin(async move {
            let turn = places.acquire_owned().await.expect("it is never closed");
            yield_now().await;
            turn
        })
    }
}

/// A task that takes turns.
pub(crate) struct InLine {
    turns: Turns,
    next: Waiting,
    /// It has had a turn, so any step from now on is one.
    pub has_begun: bool,
}

impl InLine {
    pub fn new(turns: &Turns) -> Self {
        Self { turns: turns.clone(), next: turns.next(), has_begun: false }
    }

    pub fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<Turn> {
        let turn = ready!(self.next.as_mut().poll(cx));
        (self.next, self.has_begun) = (self.turns.next(), true);
        Poll::Ready(turn)
    }
}
