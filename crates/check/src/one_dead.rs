//! One machine is dead, and the others restart. Nothing is forced, and no token may be reset.

use anyhow::Result;
use rand::RngExt;
use tokio::time::sleep;

use crate::{CALM, COPY_AGES, Session, record::Severity, schedule::Role};

const KEEPERS: [Role; 2] = [Role::Log, Role::Store];

impl Session {
    /// An even seed restarts them in turn. An odd one has a log of five, and cuts their power.
    pub(crate) async fn go_on_with_one_dead(&mut self, seed: usize) -> Result<()> {
        let machine = |rank| KEEPERS.map(|role| self.rig.pick(role, seed / 2 + rank));
        let [dead, old, third] = [0, 1, 2].map(machine);
        let start = self.workload.now();
        for name in dead.iter().chain(&old) {
            self.rig.node(name).copy_disk().await?;
        }
        self.note("Copy two machines".into(), Severity::Beyond, start);
        sleep(COPY_AGES).await;

        let start = self.workload.now();
        for name in &dead {
            self.rig.node(name).lose().await?;
        }
        self.rig.until_served().await?;
        sleep(CALM).await;
        self.note(format!("Lose {dead:?}"), Severity::Beyond, start);
        if seed.is_multiple_of(2) {
            for name in &third {
                self.restart(name, false).await?;
            }
            for name in &old {
                self.restart(name, true).await?;
            }
        } else {
            self.cut_power(&old, &dead[1]).await?;
        }

        let start = self.workload.now();
        let disks = dead.each_ref().map(|_| self.rng.random_range(0..3));
        for (name, disk) in dead.iter().zip(disks) {
            match disk {
                0 => self.rig.node(name).wipe().await?,
                1 => self.rig.node(name).roll_back().await?,
                _ => {}
            }
            self.rig.node(name).start()?;
        }
        self.rig.until_in_order().await?;
        let disks = disks.map(|disk| ["empty", "old", "own"][disk]);
        self.note(format!("{dead:?} return on {disks:?} disks"), Severity::Beyond, start);

        // Now their copies are needed.
        let start = self.workload.now();
        for name in &third {
            self.rig.node(name).lose().await?;
        }
        self.rig.until_served().await?;
        sleep(CALM).await;
        third.iter().try_for_each(|name| self.rig.node(name).start())?;
        self.rig.until_in_order().await?;
        self.note(format!("Kill {third:?}"), Severity::Beyond, start);
        Ok(())
    }

    async fn restart(&mut self, name: &str, is_disk_old: bool) -> Result<()> {
        let start = self.workload.now();
        self.rig.node(name).terminate().await?;
        if is_disk_old {
            self.rig.node(name).roll_back().await?;
        }
        self.rig.node(name).start()?;
        self.rig.until_served().await?;
        sleep(CALM).await;
        let disk = if is_disk_old { "an old" } else { "its own" };
        self.note(format!("Restart {name} on {disk} disk"), Severity::Beyond, start);
        Ok(())
    }

    /// The log mends itself. The partitions wait for `dead_store`, which is started, and lost again.
    async fn cut_power(&mut self, old: &[String], dead_store: &str) -> Result<()> {
        let start = self.workload.now();
        self.rig.kill_all().await?;
        for name in old {
            self.rig.node(name).roll_back().await?;
        }
        self.rig.repair().await?;
        self.rig.until_waiting_for(&[dead_store.into()]).await?;
        sleep(CALM).await;
        self.rig.until_waiting_for(&[dead_store.into()]).await?;
        self.rig.node(dead_store).start()?;
        self.rig.until_served().await?;
        self.rig.node(dead_store).lose().await?;
        self.rig.until_served().await?;
        sleep(CALM).await;
        self.note(format!("Cut the power, and roll {old:?} back"), Severity::Beyond, start);
        Ok(())
    }
}
