//! Makes accounts in bulk, for `halyard admin` and for `POST /accounts` on the admin listener.
//!
//! An access token is derived from the caller's secret, the user and the device. So a repeated
//! import finds the accounts as it would have made them, and gives the same tokens again, without
//! any token having been stored, and to nobody else.
//!
//! The secret of `halyard admin` is the cluster's, which must not open accounts by itself. So its
//! tokens are *salted*: they also depend on their device's [`Life`], which is random.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use axum::Router;
use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_http::admin_post;
use halyard_model::{AccessToken, Error, Holder, Life, Result};
use halyard_protocol::accounts::{AccountStatus, ImportAccount, LoadAccounts, ReadLife};
use itertools::Itertools;
use ruma::{DeviceId, OwnedDeviceId, OwnedServerName, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};

use crate::{
    FAN_OUT, admin::LostNames, passwords, registration::new_user_id, sessions::login_with_secret,
};

pub const MAX_BATCH: usize = 1000;
const SHORTEST_SECRET: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// A bare name, or a whole id on this server.
    #[serde(alias = "name")]
    pub user: String,
    pub password_hash: Option<String>,
    /// Each is logged in.
    #[serde(default)]
    pub devices: Vec<OwnedDeviceId>,
    #[serde(default)]
    pub status: AccountStatus,
}

impl Entry {
    pub fn parse(json: &str) -> Result<Self> {
        serde_json::from_str(json).map_err(|error| match error.to_string() {
            // These quote the value, which may be a password.
            message if message.starts_with("invalid type") => Error::bad_json(
                r#"A value has the wrong type. An entry is as {"user": "ann", "password_hash": "…", "devices": ["PHONE"]}"#,
            ),
            message if message.starts_with("unknown variant") => Self::unknown_status(),
            message => Error::bad_json(message),
        })
    }

    pub fn unknown_status() -> Error {
        Error::invalid_param("The status is not active, locked, deactivated or erased")
    }
}

#[derive(Serialize)]
pub struct Imported {
    pub user_id: OwnedUserId,
    pub devices: Vec<ImportedDevice>,
}

#[derive(Serialize)]
pub struct ImportedDevice {
    pub device_id: OwnedDeviceId,
    pub access_token: String,
}

#[derive(Clone)]
pub struct Importer {
    server_name: OwnedServerName,
    token_key: [u8; 32],
    is_salted: bool,
}

/// The life and the token's hash of each device.
pub type Sessions = HashMap<(OwnedUserId, OwnedDeviceId), (Life, [u8; 32])>;

pub async fn sessions_of(cluster: &Cluster, users: Vec<OwnedUserId>) -> Result<Sessions> {
    let log = &*cluster.frontier().await?;
    let accounts = cluster.read_each(log, users.clone(), |users| LoadAccounts { users }).await?;
    let mut reads = Vec::new();
    for (user, account) in users.iter().zip(accounts) {
        reads.extend(account.unwrap_or_default().devices.into_iter().map(|it| async move {
            let query = ReadLife { user: user.clone(), device: it.session.device };
            let life = cluster.read(log, query.clone()).await?.unwrap_or_default();
            Ok(((query.user, query.device), (life, it.session.token_hash)))
        }));
    }
    stream::iter(reads).buffer_unordered(FAN_OUT).try_collect().await
}

/// A token without a salt keeps its form, so that its import can be repeated.
fn holder(salt: Life) -> Holder {
    if salt == Life::default() { Holder::Unknown } else { Holder::Owner }
}

impl Importer {
    pub fn new(server_name: OwnedServerName, cluster_secret: &[u8; 32]) -> Self {
        let token_key = blake3::derive_key("halyard imported access tokens 1", cluster_secret);
        Self { server_name, token_key, is_salted: true }
    }

    /// Without a secret nobody gets its tokens again.
    fn for_caller(&self, secret: Option<String>) -> Result<Self> {
        let token_key = match secret {
            None => rand::random(),
            Some(secret) if secret.chars().count() < SHORTEST_SECRET => {
                let message = format!("The secret needs at least {SHORTEST_SECRET} characters");
                return Err(Error::invalid_param(message));
            }
            Some(secret) => blake3::keyed_hash(&self.token_key, secret.as_bytes()).into(),
        };
        Ok(Self { token_key, is_salted: false, ..self.clone() })
    }

    /// Gives each entry's account or refusal, in order. Any other failure ends the batch, which
    /// can then be repeated.
    pub async fn import(
        &self,
        cluster: &Cluster,
        entries: Vec<Result<Entry>>,
    ) -> Result<Vec<Result<Imported>>> {
        let salted = entries.iter().flatten().filter(|it| self.is_salted && !it.devices.is_empty());
        let salted = Vec::from_iter(salted.filter_map(|it| self.user_id(&it.user).ok()));
        let known =
            if salted.is_empty() { Sessions::new() } else { sessions_of(cluster, salted).await? };
        let users = entries.iter().flatten().filter_map(|it| self.user_id(&it.user).ok());
        let lost = LostNames::among(cluster, users.collect()).await?;
        let mut commands = Vec::new();
        let prepare = |entry: Result<Entry>| {
            let (command, imported) = self.prepare(entry?, &known)?;
            lost.refuse(&command.user)?;
            commands.push(command);
            Ok(imported)
        };
        let prepared: Vec<Result<_>> = entries.into_iter().map(prepare).collect();
        let mut outcomes = cluster.import(commands).await?.into_iter();
        let mut conclude = |imported| outcomes.next().expect("each has one").map(|()| imported);
        Ok(prepared.into_iter().map(|each| each.and_then(&mut conclude)).collect())
    }

    fn prepare(&self, entry: Entry, known: &Sessions) -> Result<(ImportAccount, Imported)> {
        let Entry { user: name, password_hash, devices, status } = entry;
        let user = self.user_id(&name)?;
        if name != user.as_str() && name != user.localpart() {
            let message = "A user name has no capitals. In lower case it is another id, which is in \
                           none of this one's rooms";
            return Err(Error::refused(400, "M_INVALID_USERNAME", message));
        }
        if matches!(status, AccountStatus::Deactivated | AccountStatus::Erased)
            && !devices.is_empty()
        {
            return Err(Error::invalid_param("A deactivated account has no devices"));
        }
        password_hash.as_deref().map(passwords::check_foreign).transpose()?;
        if let Some(device) = devices.iter().duplicates().next() {
            return Err(Error::invalid_param(format!("The device {device} is listed twice")));
        }
        let log_in = |device_id: OwnedDeviceId| {
            let new = || Life(if self.is_salted { rand::random() } else { 0 });
            let salt = known.get(&(user.clone(), device_id.clone())).map_or_else(new, |it| it.0);
            let secret = self.token_secret(&user, &device_id, salt);
            let (login, access_token) =
                login_with_secret(&user, device_id.clone(), None, secret, salt, holder(salt))?;
            Ok((login, ImportedDevice { device_id, access_token }))
        };
        let (logins, devices) = devices.into_iter().map(log_in).collect::<Result<_>>()?;
        let imported = Imported { user_id: user.clone(), devices };
        Ok((ImportAccount { user, password_hash, logins, status }, imported))
    }

    pub fn user_id(&self, name: &str) -> Result<OwnedUserId> {
        let server = &self.server_name;
        match name.strip_prefix('@').and_then(|id| id.split_once(':')) {
            None => new_user_id(name, server),
            Some((localpart, named)) if named == server => new_user_id(localpart, server),
            Some(_) => Err(Error::invalid_param(format!("The id does not end in :{server}"))),
        }
    }

    /// That of the token which an import gives this device.
    pub fn token_hash(&self, user: &UserId, device: &DeviceId, salt: Life) -> [u8; 32] {
        let secret = self.token_secret(user, device, salt);
        AccessToken::hash(&AccessToken::issue_for(user, secret, salt, holder(salt)))
    }

    fn token_secret(&self, user: &UserId, device: &DeviceId, salt: Life) -> u128 {
        // A user's id holds no space, so no two pairs give the same text.
        let text = format!("{} {device}", salt.scope(user.as_str()));
        let hash = blake3::keyed_hash(&self.token_key, text.as_bytes());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// `cluster` is set once the node has joined.
    pub fn router(self, cluster: Arc<OnceLock<Cluster>>) -> Router {
        let answer = move |batch| async move { self.answer(cluster.get(), batch).await };
        Router::new().route("/accounts", admin_post(answer))
    }

    async fn answer(&self, cluster: Option<&Cluster>, batch: Batch) -> Result<serde_json::Value> {
        let Batch { accounts, secret } = batch;
        let importer = self.for_caller(secret)?;
        if accounts.len() > MAX_BATCH {
            return Err(Error::too_large(format!("A batch has at most {MAX_BATCH} accounts")));
        }
        let cluster = cluster.ok_or_else(|| Error::unavailable("this node is starting"))?;
        let entries = accounts.iter().map(|entry| Entry::parse(entry.get())).collect();
        let outcomes =
            importer.import(cluster, entries).await?.into_iter().map(|each| match each {
                Ok(imported) => Ok(json!(imported)),
                Err(Error::Refused { code, message, .. }) => {
                    Ok(json!({ "errcode": code, "error": message }))
                }
                Err(other) => Err(other),
            });
        Ok(json!({ "accounts": outcomes.collect::<Result<Vec<_>>>()? }))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch {
    /// Parsed one by one, so that a mistake costs only its own entry.
    accounts: Vec<Box<RawValue>>,
    secret: Option<String>,
}
