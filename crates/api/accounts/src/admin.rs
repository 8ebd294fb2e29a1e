//! What an operator can do to accounts, with a handle on the cluster and no HTTP.

use std::time::Duration;

use futures::{StreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::Result;
use halyard_protocol::accounts::{CreateAccount, CreateRegistrationToken, Devices, SetPassword};
use ruma::{OwnedDeviceId, OwnedUserId, ServerName};

use crate::{
    FAN_OUT, now_ts, passwords,
    registration::{new_user_id, token_hash},
    sessions::new_login,
};

pub struct NewAccount {
    pub user: OwnedUserId,
    /// A logged-in device and its access token, if the account has no password to log in with.
    pub login: Option<(OwnedDeviceId, String)>,
}

/// Makes an account for each name, and says in the same order how each went.
pub async fn create_accounts(
    cluster: &Cluster,
    server_name: &ServerName,
    names: Vec<String>,
    password: Option<String>,
) -> Result<Vec<Result<NewAccount>>> {
    let password_hash = &match password {
        Some(password) => Some(passwords::hash(password).await?),
        None => None,
    };
    let create = async |name: String| {
        let user = new_user_id(&name, server_name)?;
        let session = password_hash.is_none().then(|| new_login(&user, None, None)).transpose()?;
        let (login, token) = session.unzip();
        let device = login.as_ref().map(|login| login.session.device.clone());
        let password_hash = password_hash.clone();
        cluster.write(CreateAccount { user: user.clone(), password_hash, login }).await?;
        Ok(NewAccount { user, login: device.zip(token) })
    };
    Ok(stream::iter(names).map(create).buffered(FAN_OUT).collect().await)
}

/// Also logs out all of the user's devices.
pub async fn reset_password(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = passwords::hash(password).await?;
    cluster.write(SetPassword { user, password_hash, log_out: Devices::All }).await
}

/// A token that lets `uses` people register while registration is closed.
pub async fn create_registration_token(
    cluster: &Cluster,
    uses: u32,
    lifetime: Duration,
) -> Result<String> {
    let token = format!("{:032x}", rand::random::<u128>());
    let expires_ts = now_ts().saturating_add(lifetime.as_secs().saturating_mul(1000));
    cluster
        .write(CreateRegistrationToken { token_hash: token_hash(&token), uses, expires_ts })
        .await?;
    Ok(token)
}
