//! The registry of bridges. The cluster stores it, so no node needs the files.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use halyard_cluster::Cluster;
use halyard_protocol::bridges::{AddBridge, BridgeNo, ReadRegistry, Registration, RemoveBridge};
use tokio::time::{sleep, timeout};

use super::remote::Remote;
use crate::config::read_text;

const SETTLED_WITHIN: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add bridges from their registration files. One with a known id replaces that bridge's settings
    Add {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Print each bridge's id, user and URL
    List,
    /// End a bridge's token, and drop what it has not taken. Its users and rooms stay
    Remove { id: String },
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    match command {
        Command::Add { files } => add(remote, &files).await?,
        Command::List => {
            let cluster = remote.cluster().await?;
            for bridge in cluster.read(&*cluster.frontier().await?, ReadRegistry).await?.all() {
                println!(
                    "{}\t{}\t{}",
                    bridge.id,
                    bridge.sender,
                    bridge.url.as_deref().unwrap_or("-")
                );
            }
        }
        Command::Remove { id } => {
            remote.cluster().await?.write(RemoveBridge(id.clone())).await?;
            println!("{id} is removed.");
        }
    }
    Ok(())
}

async fn add(remote: &Remote, files: &[PathBuf]) -> Result<()> {
    let mut bridges: Vec<Arc<Registration>> = Vec::new();
    let cannot_add = |file: &PathBuf| format!("cannot add {}", file.display());
    for file in files {
        let parsed =
            halyard_bridges::parse_registration(&read_text(file)?, &remote.config.server_name);
        let (bridge, ignored) = parsed.with_context(|| cannot_add(file))?;
        let is_new = bridges.iter().all(|other| other.id != bridge.id);
        ensure!(is_new, "{}: id: an earlier file has the same", cannot_add(file));
        if !ignored.is_empty() {
            eprintln!("{}: these keys have no effect: {}", file.display(), ignored.join(", "));
        }
        bridges.push(Arc::new(bridge));
    }
    let cluster = remote.cluster().await?;
    for (file, bridge) in files.iter().zip(bridges) {
        let number =
            cluster.write(AddBridge(bridge.clone())).await.with_context(|| cannot_add(file))?;
        let late = || {
            format!(
                "{} is stored, and takes effect once a sync node and every partition are up",
                bridge.id
            )
        };
        timeout(SETTLED_WITHIN, until_settled(&cluster, number))
            .await
            .with_context(late)?
            .with_context(late)?;
        println!("{} is registered, as {}.", bridge.id, bridge.sender);
    }
    Ok(())
}

async fn until_settled(cluster: &Cluster, number: BridgeNo) -> Result<()> {
    loop {
        let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
        if registry.get(number).is_none_or(|bridge| bridge.settled_in.is_some()) {
            return Ok(());
        }
        sleep(Duration::from_millis(50)).await;
    }
}
