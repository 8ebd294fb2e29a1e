//! Tells a refusal, which a retry would only repeat, from a failure that may pass.

use halyard_model::Result;

/// `None` for a refusal.
pub fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Ok(answer) => Ok(Some(answer)),
        Err(error) if error.is_refusal() => {
            tracing::debug!(%error, "carrying on after a refusal");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}
