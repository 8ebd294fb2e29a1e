//! Keeps long work off the threads that deliver.

use halyard_answer::LONG_LIST;

/// Rendering and deflating a long list would stall every delivery on this thread.
pub async fn off_thread_if_long<T: Send + 'static>(
    items: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if items < LONG_LIST {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is stopping, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
