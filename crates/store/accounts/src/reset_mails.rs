//! Keeps a request for a reset until a sync node has mailed it, so that it outlasts the node that took it.

use halyard_cluster::Cluster;
use halyard_model::{Error, Result, Role, agreed_ms};
use halyard_partition::{Builder, Job};
use halyard_protocol::email::{KEEPS_RESETS_SINCE, KeepReset, MailReset};
use serde::{Deserialize, Serialize};

/// Another node has dated the request, and a clock that is less far off is not outvoted.
const CLOCKS_DIFFER_BY_MS: u64 = 3_600_000;

#[derive(Clone, Serialize, Deserialize)]
struct HaveMailed(MailReset);

impl Job for HaveMailed {
    const NAME: &'static str = "HaveResetMailed";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, KeepReset { mail, .. }| {
            if txn.format() < KEEPS_RESETS_SINCE {
                return Err(Error::unavailable(
                    "the partition has yet to reach the cluster's format",
                ));
            }
            txn.enqueue(&HaveMailed(mail));
            Ok(())
        })
        .job(|cluster, HaveMailed(mail)| async move { have_mailed(&cluster, mail).await });
}

/// It stays with one node for as long as that answers, since a second would send the mail again.
async fn have_mailed(cluster: &Cluster, mail: MailReset) -> Result<()> {
    let map = cluster.map();
    while agreed_ms() < mail.expires_ts + CLOCKS_DIFFER_BY_MS {
        let chosen = map.owner_among(Role::Sync, &mail.id.to_string());
        let (_, node) = chosen.ok_or_else(|| Error::unavailable("no sync node is up"))?;
        if cluster.call_node(&node.address, mail.clone()).await? {
            return Ok(());
        }
    }
    tracing::warn!(
        "a mail to reset a password was given up, since no sync node sent it in an hour"
    );
    Ok(())
}
