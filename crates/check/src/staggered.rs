//! Whole roles that stop, start and change disks one node at a time, in an order and at times that
//! the seed chooses. The sync nodes are left running.

use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, seq::SliceRandom};
use tokio::time::sleep;

use crate::{CALM, COPY_AGES, Session, record::Severity, schedule::Role};

const KEEPERS: [Role; 2] = [Role::Log, Role::Store];

impl Session {
    /// Consecutive seeds take each procedure in turn, and then the other role.
    pub(crate) async fn stagger(&mut self, seed: usize) -> Result<()> {
        let role = KEEPERS[seed / 4 % 2];
        match seed % 4 {
            0 => self.stop_and_start().await,
            1 => self.swap_disks_and_back(role).await,
            2 => self.back_up_and_restore().await,
            _ => self.force_with_old_disk(role, seed / 8).await,
        }
    }

    /// The nodes of these roles, each with a pause that comes before its turn.
    fn turns(&mut self, roles: &[Role]) -> Vec<(Duration, String)> {
        let mut nodes = self.rig.members();
        nodes.retain(|(_, role)| roles.contains(role));
        nodes.shuffle(&mut self.rng);
        // From within one election to longer than the map takes to mark a node down.
        let mut pause = || Duration::from_millis(1 << self.rng.random_range(4..=12));
        nodes.into_iter().map(|(name, _)| (pause(), name)).collect()
    }

    async fn stop_in_turn(&mut self, roles: &[Role]) -> Result<()> {
        for (pause, name) in self.turns(roles) {
            sleep(pause).await;
            let node = self.rig.node(&name);
            if self.rng.random() { node.kill().await? } else { node.terminate().await? }
        }
        Ok(())
    }

    pub(crate) async fn start_in_turn(&mut self, roles: &[Role]) -> Result<()> {
        for (pause, name) in self.turns(roles) {
            sleep(pause).await;
            self.rig.node(&name).start()?;
        }
        Ok(())
    }

    async fn stop_and_start(&mut self) -> Result<()> {
        let start = self.workload.now();
        self.stop_in_turn(&KEEPERS).await?;
        self.start_in_turn(&KEEPERS).await?;
        // And again, with no regard for whether the others are back.
        for (pause, name) in self.turns(&KEEPERS) {
            self.rig.node(&name).kill().await?;
            sleep(pause).await;
            self.rig.node(&name).start()?;
        }
        self.rig.until_in_order().await?;
        self.note("Stop and start every disk's node".into(), Severity::Beyond, start);
        Ok(())
    }

    /// Every node of a role starts on an old disk, and then the good ones return. Nothing that was
    /// acknowledged at any time may be lost.
    async fn swap_disks_and_back(&mut self, role: Role) -> Result<()> {
        let start = self.workload.now();
        for (_, name) in self.turns(&[role]) {
            self.rig.node(&name).copy_disk().await?;
        }
        sleep(COPY_AGES).await;
        self.stop_in_turn(&[role]).await?;
        for (_, name) in self.turns(&[role]) {
            self.rig.node(&name).swap_disks().await?;
        }
        self.start_in_turn(&[role]).await?;
        sleep(CALM).await;
        let turns = self.turns(&[role]);
        for (back, (pause, name)) in turns.iter().enumerate() {
            sleep(*pause).await;
            self.rig.node(name).swap_disks().await?;
            // Four of five go on without the last.
            if let (Role::Log, 3, Some((_, last))) = (role, back, turns.get(4)) {
                self.rig.node(last).expect_rival()?;
            }
            self.rig.node(name).start()?;
        }
        self.rig.until_in_order().await?;
        self.note(format!("Swap each {role:?} disk, and back"), Severity::Beyond, start);
        Ok(())
    }
}
