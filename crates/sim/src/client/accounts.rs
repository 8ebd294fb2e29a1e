//! Makes accounts: by registration, as on any server, or in batches through Halyard's admin API.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use http::Method;
use itertools::Itertools;
use serde_json::{Value, json};

use super::device::PREFIX;
use crate::{
    Device, Homeserver,
    homeserver::{Call, is_transient},
    text,
};

/// The admin listeners of some of the server's nodes.
pub(crate) struct Admin {
    listeners: Homeserver,
    authorization: String,
    /// Halyard 0.1.0 imports only accounts and members.
    imports_rooms: bool,
    /// With which a retried import gives the same tokens. Releases up to 0.3.0 take none.
    secret: Option<String>,
}

pub(crate) struct NewAccount {
    pub localpart: String,
    pub devices: usize,
    /// Whether to register with a password even if no second device needs it to log in.
    pub has_password: bool,
}

impl Homeserver {
    /// From now on accounts come from the admin API, and have no password.
    pub(crate) async fn use_admin(&mut self, urls: &[String], password: &str) -> Result<()> {
        let listeners = Homeserver::new(self.name(), urls)?;
        let authorization = format!("Basic {}", STANDARD.encode(format!("admin:{password}")));
        let no_rooms = json!({"rooms": []});
        let answer = listeners.insist(post("/rooms", Some(&authorization), &no_rooms)).await?;
        let imports_rooms = answer.status != 404;
        let secret = format!("of the simulator {password}");
        let no_accounts = json!({"accounts": [], "secret": secret});
        let answer =
            listeners.insist(post("/accounts", Some(&authorization), &no_accounts)).await?;
        let secret = (answer.status == 200).then_some(secret);
        self.admin = Some(Arc::new(Admin { listeners, authorization, imports_rooms, secret }));
        Ok(())
    }

    pub(crate) fn admin_listeners(&self) -> Option<&Self> {
        self.admin.as_ref().map(|admin| &admin.listeners)
    }

    pub(crate) fn imports_rooms(&self) -> bool {
        self.admin.as_ref().is_some_and(|admin| admin.imports_rooms)
    }

    /// Makes an account whose password is [`Device::PASSWORD`].
    pub async fn register(&self, localpart: &str) -> Result<Device> {
        let account = NewAccount { localpart: localpart.into(), devices: 1, has_password: true };
        Ok(self.create_accounts(vec![account]).await?.remove(0).remove(0))
    }

    /// Adds a device to an account made by [`Self::register`].
    pub async fn login(&self, localpart: &str) -> Result<Device> {
        self.log_in_as(localpart, None).await
    }

    async fn log_in_as(&self, localpart: &str, device_id: Option<&str>) -> Result<Device> {
        let user = json!({"type": "m.id.user", "user": localpart});
        let mut body =
            json!({"type": "m.login.password", "identifier": user, "password": Device::PASSWORD});
        if let Some(device_id) = device_id {
            body["device_id"] = device_id.into();
        }
        self.device_of(&self.demand(post(&format!("{PREFIX}/login"), None, &body)).await?)
    }

    /// Registration has no transaction id. If an attempt with no definite answer has taken the
    /// name, this logs in as the device that it made.
    async fn sign_up(&self, localpart: &str, has_password: bool) -> Result<Device> {
        let (path, device_id) =
            (format!("{PREFIX}/register"), format!("{:X}", rand::random::<u32>()));
        let auth = json!({"type": "m.login.dummy"});
        let mut body = json!({"username": localpart, "device_id": device_id, "auth": auth});
        if has_password {
            body["password"] = Device::PASSWORD.into();
        }
        let reply = match self.attempt(&post(&path, None, &body)).await {
            Ok(reply) if !is_transient(reply.status) => reply,
            _ => match self.insist(post(&path, None, &body)).await? {
                reply if has_password && reply.body["errcode"] == "M_USER_IN_USE" => {
                    return self.log_in_as(localpart, Some(&device_id)).await;
                }
                reply => reply,
            },
        };
        self.device_of(&reply.ok().with_context(|| format!("registering {localpart}"))?)
    }

    /// Gives each account's devices, of which there is at least one.
    pub(crate) async fn create_accounts(&self, batch: Vec<NewAccount>) -> Result<Vec<Vec<Device>>> {
        if let Some(admin) = &self.admin {
            return self.import(admin, &batch).await;
        }
        let mut accounts = Vec::new();
        for NewAccount { localpart, devices, has_password } in batch {
            let mut sessions = vec![self.sign_up(&localpart, has_password || devices > 1).await?];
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
        let mut body = json!({"accounts": entries.collect_vec()});
        if let Some(secret) = &admin.secret {
            body["secret"] = secret.as_str().into();
        }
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

    /// Takes entries of the admin API's `POST /rooms`, and gives the rooms' ids.
    pub(crate) async fn import_rooms(&self, rooms: Vec<Value>) -> Result<Vec<String>> {
        let admin = self.admin.as_ref().context("rooms are imported only with `--admin`")?;
        let (count, body) = (rooms.len(), json!({"rooms": rooms}));
        let reply =
            admin.listeners.demand(post("/rooms", Some(&admin.authorization), &body)).await?;
        let rooms = reply["rooms"].as_array().filter(|rooms| rooms.len() == count);
        let id =
            |room| text(room, "room_id").with_context(|| format!("a room was refused: {room}"));
        rooms.context("the admin API left rooms out")?.iter().map(id).collect()
    }

    /// Joins local users through the admin API, and gives the room's id.
    pub(crate) async fn import_members(&self, room: &str, users: &[String]) -> Result<String> {
        let admin = self.admin.as_ref().context("members are imported only with `--admin`")?;
        let body = json!({"room": room, "users": users});
        let call = post("/members", Some(&admin.authorization), &body);
        text(&admin.listeners.demand(call).await?, "room_id")
    }

    fn device_of(&self, session: &Value) -> Result<Device> {
        self.device(text(session, "user_id")?, session)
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

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing};
    use http::StatusCode;
    use parking_lot::Mutex;

    use super::*;

    /// A server that answers registrations with these statuses in turn, and lets anyone log in.
    async fn register_after(statuses: &[u16]) -> Result<Device> {
        let statuses = Arc::new(Mutex::new(Vec::from(statuses).into_iter()));
        let register = move || async move {
            let status = StatusCode::from_u16(statuses.lock().next().unwrap()).unwrap();
            (status, Json(json!({"errcode": "M_USER_IN_USE"})))
        };
        let login = async |Json(body): Json<Value>| {
            Json(json!({"user_id": "@ann:a", "access_token": "t", "device_id": body["device_id"]}))
        };
        let router = Router::new()
            .route(&format!("{PREFIX}/register"), routing::post(register))
            .route(&format!("{PREFIX}/login"), routing::post(login));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let server = Homeserver::new("a", &[format!("http://{}", listener.local_addr()?)])?;
        tokio::spawn(axum::serve(listener, router).into_future());
        server.register("ann").await
    }

    #[tokio::test]
    async fn a_taken_name_is_ours_only_after_an_attempt_with_no_definite_answer() {
        assert!(register_after(&[503, 400]).await.is_ok());
        assert!(register_after(&[400]).await.is_err());
    }
}
