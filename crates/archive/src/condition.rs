//! How far the archive is behind, for the status and the metrics.

use std::time::Duration;

use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Objects, gathering::SILENCE};

/// The most that the loss of every disk should cost.
pub const PROMISED_LAG: Duration = Duration::from_secs(10);

/// Answered by each log and store node that has an archive, unless that fails or hangs.
#[derive(Serialize, Deserialize)]
pub struct ReadArchiveId;

impl Message for ReadArchiveId {
    const NAME: &'static str = "archive.ReadId";
    /// `Some(None)` if its folder or bucket holds none.
    type Reply = Option<Option<u64>>;
}

pub fn tell_id(network: &Network, objects: Objects) {
    network.on(move |ReadArchiveId| {
        let objects = objects.clone();
        async move {
            let label = timeout(SILENCE, objects.label()).await.ok()?.ok()?;
            Some(label.map(|(label, _)| label.id))
        }
    });
}

/// Answered by a log node that has an archive.
#[derive(Serialize, Deserialize)]
pub struct ReadCondition;

impl Message for ReadCondition {
    const NAME: &'static str = "archive.ReadCondition";
    /// `None` unless it leads.
    type Reply = Option<Condition>;
}

/// How much longer than `keep_days` the clock says that a moment has been kept. Answered by the log's leader.
#[derive(Serialize, Deserialize)]
pub struct ReadExpiryLag;

impl Message for ReadExpiryLag {
    const NAME: &'static str = "archive.ReadExpiryLag";
    type Reply = Duration;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Condition {
    /// When the archive last held all that the log had ordered, if it ever has in this epoch.
    pub(crate) whole_at_ms: Option<u64>,
    /// When this node began to lead.
    pub(crate) since_ms: u64,
    /// Of the last round.
    pub trouble: Option<String>,
    /// Of the last attempt to delete what is old.
    pub(crate) expiry_trouble: Option<String>,
    pub(crate) has_old_base: bool,
    pub(crate) asked_at_ms: u64,
    #[serde(skip)]
    pub(crate) expiry_lag: Duration,
}

impl Condition {
    /// The time's worth of writes that the loss of every disk would cost. `None` if it is all.
    pub fn lag(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.asked_at_ms.saturating_sub(self.whole_at_ms?)))
    }

    /// The lag, or else for how long this leader has worked on the first restore point.
    pub(crate) fn lag_or_wait(&self) -> Duration {
        self.lag().unwrap_or(Duration::from_millis(self.asked_at_ms.saturating_sub(self.since_ms)))
    }

    /// Why old data stays for longer than it should.
    pub fn expiry_trouble(&self) -> Option<&str> {
        let old_base =
            self.has_old_base.then_some("a partition's last full copy is over two days old");
        self.expiry_trouble.as_deref().or(old_base)
    }
}

/// Sets the gauges, which are zero on a node that runs no rounds.
pub fn report(condition: Option<Condition>) {
    let it = condition.unwrap_or_default();
    metrics::gauge!("halyard_archive_lag_seconds").set(it.lag_or_wait().as_secs_f64());
    metrics::gauge!("halyard_archive_expiry_failing").set(f64::from(it.expiry_trouble().is_some()));
}
