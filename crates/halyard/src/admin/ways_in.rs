//! Names the ways in that release 0.6.0 may have left open. Only the operator can tell which are meant.

use anyhow::Result;
use halyard_account_api::addresses;
use halyard_cluster::Cluster;
use halyard_protocol::email::REMOVED_WITH_PASSWORD_SINCE;

pub async fn name_doubtful(cluster: &Cluster) -> Result<()> {
    if cluster.frontier().await?.map.format() < REMOVED_WITH_PASSWORD_SINCE {
        return Ok(());
    }
    let older = addresses::older_than_password(cluster).await?;
    if !older.is_empty() {
        println!(
            "These addresses may be older than their accounts' passwords, and can reset them. If one \
             is an intruder's, run `halyard admin accounts reset-password`:"
        );
    }
    for (user, address) in older {
        println!("  {user} {address}");
    }
    let tokens = halyard_synapse::moved_registration_tokens(cluster).await?;
    if !tokens.is_empty() {
        println!(
            "These registration tokens came from Synapse, and let anyone register, even if Synapse no \
             longer took them. `halyard admin accounts revoke-token` ends one:"
        );
    }
    for token in tokens {
        println!("  {}", token.escape_debug());
    }
    Ok(())
}
