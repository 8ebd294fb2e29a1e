//! Lets the thread's other tasks go first, and tells how long the threads have worked.

use std::{future::poll_fn, task::Poll, time::Duration};

use tokio::{runtime::Handle, task::spawn_blocking};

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

/// Ends when the tasks that are ready now have run.
pub async fn wait_for_a_thread() {
    requeue().await;
    // Tasks overflow from a thread's own queue into a shared one, which only another thread can join.
    if Handle::current().metrics().global_queue_depth() > 0 {
        _ = spawn_blocking(|| ()).await;
    }
}

/// For an average thread of the runtime.
pub fn work_so_far() -> Duration {
    let runtime = Handle::current().metrics();
    let threads = 0..runtime.num_workers();
    threads.clone().map(|it| runtime.worker_total_busy_duration(it)).sum::<Duration>()
        / threads.end as u32
}
