//! The cluster's archive, in a folder.

use anyhow::Result;
use nix::sys::signal::Signal;
use tokio::task::spawn_blocking;

use super::{Rig, disks};

pub const FOLDER: &str = "archive";
const COPY: &str = "archive.old";

impl Rig {
    /// Pauses every node meanwhile, so that the copy is what their sudden loss would leave.
    pub async fn copy_archive(&self) -> Result<()> {
        let (archive, copy) = (self.setup.dir.join(FOLDER), self.setup.dir.join(COPY));
        self.nodes.iter().for_each(|node| node.signal(Signal::SIGSTOP));
        spawn_blocking(move || disks::copy(&archive, &copy)).await??;
        self.nodes.iter().for_each(|node| node.signal(Signal::SIGCONT));
        Ok(())
    }

    /// Starts the cluster from the latest moment of that copy.
    pub async fn restore_archive(&mut self) -> Result<()> {
        self.kill_all().await?;
        disks::replace(&self.setup.dir.join(FOLDER), &self.setup.dir.join(COPY))?;
        self.restore("--archive", false).await?;
        self.start_all()
    }
}
