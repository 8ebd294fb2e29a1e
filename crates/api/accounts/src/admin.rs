//! What an operator can do to accounts, with a handle on the cluster and no HTTP.

use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_protocol::accounts::{CreateAccount, Devices, ReadCredentials, SetPassword};
use ruma::{OwnedUserId, UserId};

use crate::passwords;

pub async fn create_account(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = Some(passwords::hash(password).await?);
    cluster.write(CreateAccount { user, password_hash, login: None }).await
}

/// For a server with a provider or a directory, before a reset.
pub async fn require_own_password(cluster: &Cluster, user: &UserId) -> Result<()> {
    let found =
        cluster.read(&*cluster.frontier().await?, ReadCredentials { user: user.into() }).await?;
    if found.is_some_and(|it| it.password_hash.is_none() && !it.deactivated) {
        return Err(Error::forbidden(format!(
            "{user} has no password here. With one, removing them from the directory or the provider \
             would not keep them out. `halyard admin accounts reset-password --own` gives one anyway"
        )));
    }
    Ok(())
}

/// Also logs out all of the user's devices.
pub async fn reset_password(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = passwords::hash(password).await?;
    cluster.write(SetPassword { user, checked: None, password_hash, log_out: Devices::All }).await
}
