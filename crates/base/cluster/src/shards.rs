//! What a worker says of its load.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How a worker has fared since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// How long its work waited for a thread.
    pub delay: Duration,
    /// For what share of the time its threads worked.
    pub busy: f32,
}
