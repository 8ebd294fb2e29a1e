//! The loss of every disk under load, and a restore from the archive.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::{
    CALM, Session,
    record::{ARCHIVE_LAG, Severity, Span},
    schedule::Episode,
};

impl Session {
    /// Whatever precedes the episodes must be restored, however slow the machine is.
    pub(crate) async fn restore_archive_after(&mut self, episodes: &[Episode]) -> Result<()> {
        self.rig.until_in_order().await?;
        let start = self.workload.now();
        for episode in episodes {
            self.suffer(episode).await?;
        }
        sleep(Duration::from_micros(ARCHIVE_LAG)).await;
        // The load must end before a restore, so the archive is kept as it is at this moment.
        let lost_at = self.workload.now();
        self.rig.copy_archive().await?;
        let end = self.note("Copy the archive".into(), Severity::Beyond, lost_at).end;
        sleep(CALM).await;
        self.note("Wake up".into(), Severity::Beyond, end);

        self.workload.lose_disks_at(lost_at);
        self.workload.suspend(Span { start, end }, true).await;
        let start = self.workload.now();
        self.rig.restore_archive().await?;
        self.rig.until_in_order().await?;
        self.note("Restore the archive".into(), Severity::NewEpoch, start);
        self.workload.resume();
        sleep(2 * CALM).await;
        Ok(())
    }
}
