//! When to try again.

use std::time::Duration;

use halyard_model::Result;
use tokio::time::sleep;

/// The wait after the cluster itself failed to answer.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Tries something that needs only the cluster until it succeeds.
pub async fn persist<T, Attempt: Future<Output = Result<T>>>(attempt: impl Fn() -> Attempt) -> T {
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(error) => tracing::debug!(%error, "background work waits for the cluster"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// How long to leave a failing server alone. Its return is noticed within a quarter of the time
/// that it was away.
pub fn back_off(failing_for: Duration) -> Duration {
    (failing_for / 4).clamp(Duration::from_millis(200), Duration::from_secs(600))
}
