//! Runs work so that it takes little of a core which the store's other work wants.

use halyard_budget::contain;
use halyard_model::{Error, Result};
use halyard_replica::lower_priority;
use tokio::sync::oneshot;

/// On a thread of its own, since a thread cannot get its priority back. Those that `work` starts inherit it.
pub async fn in_background<T: Send + 'static>(
    name: &'static str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (finished, outcome) = oneshot::channel();
    let run = move || {
        lower_priority();
        _ = finished.send(contain(name, work));
    };
    std::thread::Builder::new().name(name.into()).spawn(run).map_err(Error::unavailable)?;
    outcome.await.map_err(Error::unavailable)?
}
