//! A running node follows its `cluster.key`, so that a change of secret needs no restart.

use std::{convert::identity, time::Duration};

use anyhow::{Result, ensure};
use halyard_archive::Cipher;
use halyard_cluster::next_tick;
use halyard_status::Monitor;
use halyard_wire::Network;
use tokio::{task::spawn_blocking, time::sleep_until};

use crate::config::{Config, cluster_key::ClusterKey};

const READ_EVERY: Duration = Duration::from_secs(1);

/// A file that cannot be used changes nothing.
pub async fn follow(
    config: Config,
    mut held: ClusterKey,
    network: Network,
    monitor: Monitor,
    cipher: Cipher,
) {
    let mut complaint = None;
    loop {
        metrics::gauge!("halyard_cluster_secrets").set(held.admitting.len() as f64);
        sleep_until(next_tick(&network, READ_EVERY)).await;
        match read(&config, &held).await {
            Ok(key) => {
                if key != held {
                    cipher.set_secrets(&key.for_archive());
                    network.terms().set_secrets(&config.wire_secrets(&key));
                    monitor.set_secrets(&key.admitting);
                    tracing::info!(secrets = key.admitting.len(), "the cluster's secret changed");
                }
                (held, complaint) = (key, None);
            }
            Err(error) => {
                let cause = crate::config::secrets::hidden(&format!("{error:#}"));
                if complaint.replace(cause.clone()).as_ref() != Some(&cause) {
                    tracing::warn!("this node keeps the secrets that it had: {cause}");
                }
            }
        }
    }
}

async fn read(config: &Config, held: &ClusterKey) -> Result<ClusterKey> {
    let path = &config.cluster.secret_file;
    let owned = path.clone();
    let read = spawn_blocking(move || ClusterKey::read(&owned)).await;
    let key = read.map_err(anyhow::Error::from).and_then(identity)?;
    ensure!(
        key.founding == held.founding,
        "{} is now another cluster's. Put it back, and see \"Change the secret\" in the runbook",
        path.display()
    );
    Ok(key)
}
