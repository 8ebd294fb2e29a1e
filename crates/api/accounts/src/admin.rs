//! What an operator can do to accounts, with a handle on the cluster and no HTTP.

use halyard_cluster::Cluster;
use halyard_model::Result;
use halyard_protocol::accounts::{CreateAccount, Devices, SetPassword};
use ruma::OwnedUserId;

use crate::passwords;

pub async fn create_account(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = Some(passwords::hash(password).await?);
    cluster.write(CreateAccount { user, password_hash, login: None }).await
}

/// Also logs out all of the user's devices.
pub async fn reset_password(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = passwords::hash(password).await?;
    cluster.write(SetPassword { user, checked: None, password_hash, log_out: Devices::All }).await
}
