//! Says when an answer is too large to be built whole.
//!
//! A request that [may be streamed](crate::may_stream) is then stopped, and made again while
//! [`deferring`] its events' contents. `halyard_protocol::deferred` has the rest.

use halyard_model::Error;

use crate::tab;

tokio::task_local! {
    static TAG: u64;
}

pub fn must_stream() -> Error {
    Error::too_large("The answer is too large to be built whole")
}

/// Runs `work`, whose reads are to leave placeholders with this tag.
pub fn deferring<F: Future>(tag: u64, work: F) -> impl Future<Output = F::Output> {
    tab::may_stream(false);
    TAG.scope(tag, work)
}

pub fn deferring_tag() -> Option<u64> {
    TAG.try_get().ok()
}
