//! Keeps a crowd of large answers from filling the threads' queues.
//!
//! A request takes about ten steps, and each waits behind all tasks that are ready. With thousands
//! of large answers among those, it would wait for seconds. So these queue apart for each step.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::{runtime::Handle, sync::Semaphore, task::yield_now};

/// The steps that a thread takes for the crowd between two looks at its sockets.
const TURNS_PER_THREAD: usize = 4;

#[derive(Clone)]
pub struct Turns(Arc<Semaphore>);

impl Turns {
    pub fn for_this_runtime() -> Self {
        let threads = Handle::current().metrics().num_workers();
        Self(Arc::new(Semaphore::new(threads * TURNS_PER_THREAD)))
    }

    /// The place is free again before the step begins, so that a long one holds up no other thread.
    fn next(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        let places = self.0.clone();
        Box::pin(async move {
            let _place = places.acquire().await;
            yield_now().await;
        })
    }
}

/// A task that takes turns.
pub(crate) struct InLine {
    turns: Turns,
    next: Pin<Box<dyn Future<Output = ()> + Send>>,
    /// It has had a turn, so any step from now on is one.
    pub has_begun: bool,
}

impl InLine {
    pub fn new(turns: &Turns) -> Self {
        Self { turns: turns.clone(), next: turns.next(), has_begun: false }
    }

    /// Ready once for each turn.
    pub fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        ready!(self.next.as_mut().poll(cx));
        (self.next, self.has_begun) = (self.turns.next(), true);
        Poll::Ready(())
    }
}
