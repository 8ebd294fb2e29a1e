//! Makes accounts: by registration, as on any server, or in batches through Halyard's admin API.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use http::Method;
use itertools::Itertools;
use serde_json::{Value, json};

use super::device::PREFIX;
use crate::{Device, Homeserver, homeserver::Call, text};

/// The admin listeners of some of the server's nodes.
pub(crate) struct Admin {
    listeners: Homeserver,
    authorization: String,
}

pub(crate) struct NewAccount {
    pub localpart: String,
    pub devices: usize,
    /// Whether to register with a password even if no second device needs it to log in.
    pub has_password: bool,
}

impl Homeserver {
    /// From now on accounts come from the admin API, and have no password.
    pub(crate) fn use_admin(&mut self, urls: &[String], password: &str) -> Result<()> {
        let listeners = Homeserver::new(self.name(), urls)?;
        let authorization = format!("Basic {}", STANDARD.encode(format!("admin:{password}")));
        self.admin = Some(Arc::new(Admin { listeners, authorization }));
        Ok(())
    }

    /// Makes an account whose password is [`Device::PASSWORD`].
    pub async fn register(&self, localpart: &str) -> Result<Device> {
        let account = NewAccount { localpart: localpart.into(), devices: 1, has_password: true };
        Ok(self.create_accounts(vec![account]).await?.remove(0).remove(0))
    }

    /// Adds a device to an account made by [`Self::register`].
    pub async fn login(&self, localpart: &str) -> Result<Device> {
        let user = json!({"type": "m.id.user", "user": localpart});
        let body =
            json!({"type": "m.login.password", "identifier": user, "password": Device::PASSWORD});
        self.open_session("/login", &body).await
    }

    /// Gives each account's devices, of which there is at least one.
    pub(crate) async fn create_accounts(&self, batch: Vec<NewAccount>) -> Result<Vec<Vec<Device>>> {
        if let Some(admin) = &self.admin {
            return self.import(admin, &batch).await;
        }
        let mut accounts = Vec::new();
        for NewAccount { localpart, devices, has_password } in batch {
            let mut body = json!({"username": localpart, "auth": {"type": "m.login.dummy"}});
            if has_password || devices > 1 {
                body["password"] = Device::PASSWORD.into();
            }
            let mut sessions = vec![self.open_session("/register", &body).await?];
            for _ in 1..devices {
                sessions.push(self.login(&localpart).await?);
            }
            accounts.push(sessions);
        }
        Ok(accounts)
    }

    async fn import(&self, admin: &Admin, batch: &[NewAccount]) -> Result<Vec<Vec<Device>>> {
        let entries = batch.iter().map(|account| {
            let devices = (0..account.devices.max(1)).map(|nth| format!("SIM{nth}")).collect_vec();
            json!({"user": account.localpart, "devices": devices})
        });
        let body = json!({"accounts": entries.collect_vec()});
        let call = post("/accounts", Some(&admin.authorization), &body);
        let reply = admin.listeners.demand(call).await?;
        let accounts = reply["accounts"].as_array().context("the admin API lists no accounts")?;
        ensure!(accounts.len() == batch.len(), "the admin API left accounts out");
        let devices_of = |account: &Value| {
            let sessions = account["devices"].as_array();
            let sessions =
                sessions.with_context(|| format!("an account was refused: {account}"))?;
            let user_id = text(account, "user_id")?;
            sessions.iter().map(|session| self.device(user_id.clone(), session)).collect()
        };
        accounts.iter().map(devices_of).collect()
    }

    async fn open_session(&self, path: &str, body: &Value) -> Result<Device> {
        let session = self.demand(post(&format!("{PREFIX}{path}"), None, body)).await?;
        self.device(text(&session, "user_id")?, &session)
    }

    fn device(&self, user_id: String, session: &Value) -> Result<Device> {
        let access_token = text(session, "access_token")?;
        Ok(Device {
            homeserver: self.clone(),
            user_id,
            device_id: text(session, "device_id")?,
            route: shard_of(&access_token).unwrap_or_else(any_route),
            access_token,
        })
    }
}

fn post<'a>(path: &'a str, authorization: Option<&'a str>, body: &'a Value) -> Call<'a> {
    Call { method: Method::POST, path, authorization, body: Some(body), route: any_route() }
}

fn any_route() -> usize {
    rand::random::<u16>().into()
}

fn shard_of(access_token: &str) -> Option<usize> {
    access_token.strip_prefix("hly_")?.split('_').next()?.parse().ok()
}
