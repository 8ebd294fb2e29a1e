//! Lets the thread's other tasks go first.

use std::{future::poll_fn, task::Poll};

/// Goes behind the tasks that are ready. Tokio's `yield_now` would wait for the sockets' too.
pub async fn requeue() {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
