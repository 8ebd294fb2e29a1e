//! Kills a server in the middle of its upgrade.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail};
use halyard_model::Format;
use halyard_sim::Launched;
use tempfile::NamedTempFile;
use tokio::{process::Command, time::sleep};

use crate::archive::THIS_RELEASE;

/// Those that a server will have when it next starts.
pub struct Failpoints(NamedTempFile);

impl Failpoints {
    pub fn none() -> Result<Self> {
        Ok(Self(NamedTempFile::new()?))
    }

    pub fn wrapper(&self) -> Vec<String> {
        let file = self.0.path().to_string_lossy();
        ["sh", "-c", r#"exec env "FAILPOINTS=$(cat "$0")" "$@""#, &file].map(Into::into).into()
    }

    pub fn set_days_ahead(&self, action: &str) -> Result<()> {
        Ok(fs::write(&self.0, format!("erasure.days_ahead={action}"))?)
    }

    /// Each process commits so many steps of its migrations, and hangs in those that follow.
    fn hang_after(&self, steps: u32) -> Result<()> {
        Ok(fs::write(&self.0, format!("partition.migration_step={steps}*off->sleep(600000)"))?)
    }
}

/// The format version of each data directory, which follows the checksum in its `identity`.
pub fn formats(folder: &Path) -> Vec<u32> {
    let nodes = fs::read_dir(folder.join("data")).into_iter().flatten().flatten();
    nodes.filter_map(|node| Some(fs::read(node.path().join("identity")).ok()?[4].into())).collect()
}

/// Starts the server, and kills every node at `moment`, which must come before it serves.
async fn crash_at(server: &mut Launched, moment: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        started = server.restart() => bail!("its start ended before its migrations: {started:?}"),
        reached = moment => reached?,
    }
    server.kill_all();
    Ok(())
}

async fn one_is_marked(folder: &Path, format: Format) -> Result<()> {
    while !formats(folder).contains(&format.0) {
        sleep(Duration::from_millis(1)).await;
    }
    Ok(())
}

/// As soon as one node has heard of the newest format, so with its migrations still to do.
pub async fn while_finalizing(server: &mut Launched, failpoints: &Failpoints) -> Result<()> {
    failpoints.hang_after(1)?;
    server.restart().await?;
    server.settle().await?;
    server.admin(&["finalize"]).await?;
    one_is_marked(&server.data_dir(), Format::NEWEST).await?;
    server.kill_all();
    Ok(fs::write(&failpoints.0, "")?)
}

/// As soon as one node has marked its directory.
pub async fn while_marking(server: &mut Launched, failpoints: &Failpoints) -> Result<()> {
    let folder = server.data_dir();
    failpoints.hang_after(0)?;
    crash_at(server, one_is_marked(&folder, Format::OLDEST_WRITTEN)).await?;
    // What a crash a moment earlier leaves. Every second node also checks its old files whole.
    for (nth, node) in fs::read_dir(folder.join("data"))?.enumerate() {
        let node = node?.path();
        fs::write(node.join("identity.new"), "half")?;
        if nth % 2 == 1 {
            fs::write(node.join("suspect"), "")?;
        }
    }
    Ok(())
}

/// Waits until the status's lines on migrations no longer change, and are `wanted`.
async fn until_stuck(folder: PathBuf, wanted: impl Fn(&str) -> bool) -> Result<()> {
    let mut status = Command::new(THIS_RELEASE);
    status.args(["admin", "--dir"]).arg(folder).arg("status").kill_on_drop(true);
    let mut before = String::new();
    loop {
        let report = String::from_utf8(status.output().await?.stdout)?;
        let now = String::from_iter(report.lines().filter(|it| it.contains("is migrating")));
        if now == before && wanted(&now) {
            return Ok(());
        }
        before = now;
        sleep(Duration::from_millis(200)).await;
    }
}

/// Once the status shows a migration under way, and no longer changes.
pub async fn while_migrating(server: &mut Launched, failpoints: &Failpoints) -> Result<()> {
    failpoints.hang_after(1)?;
    let is_begun = |lines: &str| lines.contains("before it serves") && lines.contains(" done");
    crash_at(server, until_stuck(server.data_dir(), is_begun)).await?;
    Ok(fs::write(&failpoints.0, "")?)
}

/// The same for the migrations to the oldest format that it writes, during which it serves.
pub async fn while_serving(server: &mut Launched, failpoints: &Failpoints) -> Result<()> {
    failpoints.hang_after(1)?;
    server.restart().await?;
    until_stuck(server.data_dir(), |lines| lines.contains("while it serves")).await?;
    server.kill_all();
    Ok(fs::write(&failpoints.0, "")?)
}
