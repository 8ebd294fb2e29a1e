//! One logged-in device and the requests that it makes.

use anyhow::Result;
use http::Method;
use serde_json::{Value, json};

use super::{Dialect, Syncer};
use crate::{Homeserver, Reply, escape, homeserver::Call, text};

pub(crate) const PREFIX: &str = "/_matrix/client/v3";

/// Paths are relative to `/_matrix/client/v3`, unless they start with `/_`.
///
/// Apart from the two `request`s, every call is retried until the server gives a definite answer,
/// and a refusal is an error that downcasts to [`crate::Refusal`].
#[derive(Clone)]
pub struct Device {
    pub user_id: String,
    pub device_id: String,
    pub access_token: String,
    pub(crate) homeserver: Homeserver,
    pub(crate) route: usize,
}

impl Device {
    pub const PASSWORD: &str = "simulated-password";

    /// The same device, trying the server's URL of this index first.
    pub fn via(&self, url_index: usize) -> Self {
        Self { route: url_index, ..self.clone() }
    }

    /// A fresh sync loop, which holds nothing yet.
    pub fn syncer(&self, dialect: Dialect, lazy: bool) -> Syncer {
        Syncer::new(self.clone(), dialect, lazy)
    }

    pub(crate) fn authorization(&self) -> String {
        format!("Bearer {}", self.access_token)
    }

    /// Gives any status. It is repeated only while the worker is out of touch with the log.
    pub async fn request(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Reply> {
        let (path, authorization) = (&absolute(path), Some(&*self.authorization()));
        let call = Call { method, path, authorization, body, route: self.route };
        self.homeserver.once_available(&call).await
    }

    /// One attempt, whatever its status.
    pub async fn request_once(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Reply> {
        let (path, authorization) = (&absolute(path), Some(&*self.authorization()));
        self.homeserver
            .attempt(&Call { method, path, authorization, body, route: self.route })
            .await
    }

    pub async fn call(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Value> {
        let (path, authorization) = (&absolute(path), Some(&*self.authorization()));
        self.homeserver.demand(Call { method, path, authorization, body, route: self.route }).await
    }

    pub async fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, None).await
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::POST, path, Some(&body)).await
    }

    pub async fn put(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::PUT, path, Some(&body)).await
    }

    /// Takes the body of `createRoom`, and returns the room's id.
    pub async fn create_room(&self, settings: Value) -> Result<String> {
        text(&self.post("/createRoom", settings).await?, "room_id")
    }

    /// For `settings` that claim this alias. An attempt whose answer was lost may have made the room.
    pub(crate) async fn create_or_join(&self, settings: Value, alias: &str) -> Result<String> {
        match self.create_room(settings).await {
            Err(error) if format!("{error:#}").contains("M_ROOM_IN_USE") => self.join(alias).await,
            created => created,
        }
    }

    /// Returns the event's id.
    pub async fn send(&self, room: &str, kind: &str, content: Value) -> Result<String> {
        let path = format!("/rooms/{}/send/{kind}/{:x}", escape(room), rand::random::<u64>());
        text(&self.put(&path, content).await?, "event_id")
    }

    pub async fn say(&self, room: &str, body: &str) -> Result<String> {
        self.send(room, "m.room.message", json!({"msgtype": "m.text", "body": body})).await
    }

    /// Returns the event's id.
    pub async fn set_state(
        &self,
        room: &str,
        kind: &str,
        key: &str,
        content: Value,
    ) -> Result<String> {
        let path = format!("/rooms/{}/state/{kind}/{}", escape(room), escape(key));
        text(&self.put(&path, content).await?, "event_id")
    }

    /// The room's current state events, by the server's own account.
    pub async fn state(&self, room: &str) -> Result<Vec<Value>> {
        Ok(serde_json::from_value(self.get(&format!("/rooms/{}/state", escape(room))).await?)?)
    }

    /// The id of the current event for one key.
    pub async fn state_id(&self, room: &str, kind: &str, key: &str) -> Result<String> {
        let state = self.state(room).await?;
        let event = state.iter().find(|event| event["type"] == kind && event["state_key"] == key);
        text(event.ok_or_else(|| anyhow::anyhow!("{room} has no {kind} for `{key}`"))?, "event_id")
    }

    /// Takes a room's id or alias, and returns its id.
    pub async fn join(&self, room: &str) -> Result<String> {
        text(&self.post(&format!("/join/{}", escape(room)), json!({})).await?, "room_id")
    }

    /// Joins a room that only `server` knows.
    pub async fn join_via(&self, room: &str, server: &str) -> Result<String> {
        let path = format!("/join/{}?via={server}&server_name={server}", escape(room));
        text(&self.post(&path, json!({})).await?, "room_id")
    }

    pub async fn leave(&self, room: &str) -> Result<()> {
        self.post(&format!("/rooms/{}/leave", escape(room)), json!({})).await.map(drop)
    }

    /// `action` is `invite`, `kick`, `ban` or `unban`.
    pub async fn moderate(&self, room: &str, action: &str, user: &str) -> Result<()> {
        let path = format!("/rooms/{}/{action}", escape(room));
        self.post(&path, json!({"user_id": user})).await.map(drop)
    }

    /// Gives users these power levels, keeping the rest. Returns the event's id.
    pub async fn set_power(&self, room: &str, levels: &[(&str, i64)]) -> Result<String> {
        let kind = "m.room.power_levels";
        let mut content = self.get(&format!("/rooms/{}/state/{kind}/", escape(room))).await?;
        for &(user, level) in levels {
            content["users"][user] = level.into();
        }
        self.set_state(room, kind, "", content).await
    }
}

fn absolute(path: &str) -> String {
    if path.starts_with("/_") { path.to_owned() } else { format!("{PREFIX}{path}") }
}
