//! Makes a running cluster the server, unless that would undo what the server has done meanwhile.

use anyhow::{Context, Result, bail};
use halyard_archive::{standing::lag_behind_archive, time_text};
use halyard_cluster::{Cluster, outlet::Decision};

use super::configured_archive;
use crate::config::Config;

const ADVICE: &str = "Stop the old cluster, and restore again with --take-over, which keeps them. To \
                      give them up, add --exactly";

pub async fn take_over(cluster: &Cluster, config: &Config, is_exact: bool) -> Result<()> {
    let lag = async { lag_behind_archive(cluster, configured_archive(config)?.as_ref()).await };
    let unknown = "cannot tell whether the archive has later logouts. Run this on a log node that \
             can read it. To go on without them, add --exactly";
    if !is_exact && let Some(time_ms) = lag.await.context(unknown)? {
        bail!(
            "the server went on until {} after this cluster parted from it, so a takeover would \
             undo its later writes, logouts and changes of password. {ADVICE}",
            time_text(time_ms)
        );
    }
    cluster.decide(Decision::TakeOver).await?;
    println!("This cluster is now the real server.");
    Ok(())
}
