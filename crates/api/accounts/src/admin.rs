//! What an operator can do to accounts, with a handle on the cluster and no HTTP.

use std::time::Duration;

use halyard_cluster::Cluster;
use halyard_model::{Result, now_ms};
use halyard_protocol::accounts::{CreateAccount, CreateRegistrationToken, Devices, SetPassword};
use ruma::OwnedUserId;

use crate::{passwords, registration::token_hash};

pub async fn create_account(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = Some(passwords::hash(password).await?);
    cluster.write(CreateAccount { user, password_hash, login: None }).await
}

/// Also logs out all of the user's devices.
pub async fn reset_password(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = passwords::hash(password).await?;
    cluster.write(SetPassword { user, checked: None, password_hash, log_out: Devices::All }).await
}

/// A token that lets `uses` people register while registration is closed.
pub async fn create_registration_token(
    cluster: &Cluster,
    uses: u32,
    lifetime: Duration,
) -> Result<String> {
    let token = format!("{:032x}", rand::random::<u128>());
    let expires_ts = now_ms().saturating_add(lifetime.as_secs().saturating_mul(1000));
    cluster
        .write(CreateRegistrationToken { token_hash: token_hash(&token), uses, expires_ts })
        .await?;
    Ok(token)
}
