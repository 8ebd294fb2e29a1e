//! The runbook's procedures, carried out step by step under load.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::{
    Session,
    record::Severity,
    schedule::{Drill, Role},
};

/// Long enough for the map to show a stopped node as down.
const UNTIL_DOWN: Duration = Duration::from_secs(4);

impl Session {
    /// The seed decides which nodes are chosen.
    pub(crate) async fn drill(&mut self, drill: Drill, seed: u64) -> Result<()> {
        let turn = seed as usize / Drill::ALL.len();
        let (role, rank) = ([Role::Store, Role::Log][turn % 2], turn / 2);
        match drill {
            Drill::RollingRestart => self.restart_all(turn).await,
            Drill::Replace => self.replace(role, rank).await,
            Drill::Restore => self.back_up_and_restore().await,
            Drill::ForceRecovery => self.force_recovery(role, rank).await,
        }
    }

    /// Meanwhile, clients retry notes that thousands of later ones have buried.
    async fn restart_all(&mut self, first: usize) -> Result<()> {
        self.workload.bury_notes().await;
        let mut nodes = self.rig.members();
        let first = first % nodes.len();
        nodes.rotate_left(first);
        for (name, role) in nodes {
            let start = self.workload.now();
            self.rig.node(&name).terminate().await?;
            self.rig.node(&name).start()?;
            self.rig.until_in_order().await?;
            let severity =
                if role == Role::Sync { Severity::WorkerStops } else { Severity::Planned };
            self.note(format!("Restart {name}"), severity, start);
        }
        Ok(())
    }

    /// Replaces one node that works, and then one that is gone for good.
    async fn replace(&mut self, role: Role, rank: usize) -> Result<()> {
        let start = self.workload.now();
        let old = self.rig.pick(role, rank);
        self.rig.add(role)?;
        self.rig.until_in_order().await?;
        self.rig.admin(&["drain", &old]).await?;
        self.rig.until_in_order().await?;
        self.rig.node(&old).terminate().await?;
        self.rig.remove(&old).await?;
        self.note(format!("Replace {old}"), Severity::Planned, start);

        let start = self.workload.now();
        let lost = self.rig.pick(role, rank);
        self.rig.node(&lost).kill().await?;
        self.rig.add(role)?;
        self.rig.remove(&lost).await?;
        self.note(format!("Lose {lost}"), Severity::Death, start);
        Ok(())
    }

    async fn back_up_and_restore(&mut self) -> Result<()> {
        let start = self.workload.now();
        self.rig.admin(&["backup", "backup"]).await?;
        let backup = self.note("Back up".into(), Severity::Single, start);
        self.rig.admin(&["verify", "backup"]).await?;
        sleep(crate::CALM).await;

        self.workload.suspend(backup).await;
        let start = self.workload.now();
        self.rig.restore("backup").await?;
        self.note("Restore".into(), Severity::NewEpoch, start);
        self.workload.resume();
        sleep(crate::CALM).await;
        Ok(())
    }

    /// One node is gone for good, and a second restarts before it has been replaced.
    async fn force_recovery(&mut self, role: Role, rank: usize) -> Result<()> {
        let start = self.workload.now();
        let (lost, second) = (self.rig.pick(role, rank), self.rig.pick(role, rank + 1));
        self.rig.node(&lost).kill().await?;
        sleep(UNTIL_DOWN).await;
        self.rig.node(&second).kill().await?;
        self.rig.node(&second).start()?;
        self.rig.until_waiting_for(&lost).await?;
        self.note(format!("Lose {lost} and restart {second}"), Severity::Beyond, start);

        let start = self.workload.now();
        self.rig.admin(&["force-recovery", "--accept-lost-writes"]).await?;
        self.note("Force recovery".into(), Severity::NewEpoch, start);

        let start = self.workload.now();
        self.rig.add(role)?;
        self.rig.remove(&lost).await?;
        self.note(format!("Rebuild {lost}"), Severity::Beyond, start);
        Ok(())
    }
}
