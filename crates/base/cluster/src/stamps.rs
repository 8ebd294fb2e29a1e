//! Carries a request's or a job's [`Stamp`] to every write that it makes.

use halyard_protocol::Stamp;

tokio::task_local! {
    static STAMP: Option<Stamp>;
}

/// Gives `stamp` to the writes that `work` makes in its own task.
pub fn stamped<F: Future>(stamp: Option<Stamp>, work: F) -> impl Future<Output = F::Output> {
    STAMP.scope(stamp, work)
}

pub fn current() -> Option<Stamp> {
    STAMP.try_get().ok().flatten()
}
