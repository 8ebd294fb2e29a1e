//! After an upgrade, what an earlier release redacted is erased, and all answers stay the same.

use std::{process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use crate::{
    archive::{self, Kind},
    compare,
};

async fn upgrade_and_erase(kind: Kind, release: &str) -> Result<()> {
    let (mut server, outside, kept) = archive::unpack(kind, release).await?;
    let mut grep = Command::new("grep");
    grep.args(["-raqF", "A regret"]).arg(server.data_dir().join("data"));
    ensure!(grep.status()?.success(), "the search is blind");
    // The second clock keeps every step due, so the order in which they begin does not matter.
    for days in ["return(0)", "50%return(7)->return(14)"] {
        server.kill_all();
        outside.failpoints.set_days_ahead(days)?;
        server.restart().await?;
        server.settle().await?;
        // Each replica notes the day within moments of its start.
        sleep(Duration::from_secs(3)).await;
    }
    let erased = async {
        while grep.output().is_ok_and(|it| it.status.code() != Some(1)) {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(Duration::from_secs(120), erased).await.context("the redacted text stays")?;
    server.kill_all();
    server.restart().await?;
    server.settle().await?;
    compare(kind, release, &server, outside, kept).await
}

#[tokio::test]
async fn of_a_cluster_of_0_1_0() -> Result<()> {
    upgrade_and_erase(Kind::Cluster, "0.1.0").await
}

#[tokio::test]
async fn of_one_node_of_0_3_0() -> Result<()> {
    upgrade_and_erase(Kind::Serve, "0.3.0").await
}

#[tokio::test]
async fn of_one_node_of_0_4_0() -> Result<()> {
    upgrade_and_erase(Kind::Serve, "0.4.0").await
}
