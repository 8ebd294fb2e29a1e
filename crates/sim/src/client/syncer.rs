//! A sync loop that a script steps by hand.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde_json::{Value, json};

use super::{Device, Dialect, View, response::Response, sliding};
use crate::{MEMBER, escape, text};

#[derive(Clone)]
pub struct Syncer {
    pub device: Device,
    /// Sent inline with every request.
    pub filter: Value,
    pub since: Option<String>,
    pub view: View,
}

impl Syncer {
    pub(super) fn new(device: Device, dialect: Dialect, lazy: bool) -> Self {
        let filter = json!({"room": {"state": {"lazy_load_members": lazy}}});
        Self { device, filter, since: None, view: View::new(dialect) }
    }

    pub fn with_limit(mut self, timeline_limit: u32) -> Self {
        self.filter["room"]["timeline"]["limit"] = timeline_limit.into();
        self
    }

    /// The request's path, without `since` and `timeout`.
    pub(crate) fn path(&self) -> String {
        let filter = escape(&self.filter.to_string());
        format!("/_matrix/client/v3/sync?filter={filter}{}", self.view.dialect.query())
    }

    pub(crate) fn poll_path(&self, timeout: Duration) -> String {
        let since = self.since.iter().map(|token| format!("&since={}", escape(token))).join("");
        format!("{}&timeout={}{since}", self.path(), timeout.as_millis())
    }

    /// Syncs without waiting, applies the response to the view, and returns it.
    pub async fn sync(&mut self) -> Result<Value> {
        self.poll(Duration::ZERO).await
    }

    pub async fn poll(&mut self, timeout: Duration) -> Result<Value> {
        let body = match self.view.dialect.slides() {
            true => self.slide(timeout).await?,
            false => self.device.get(&self.poll_path(timeout)).await?,
        };
        let json = body.to_string();
        let response: Response = serde_json::from_str(&json).context("malformed sync response")?;
        self.view.apply(&response);
        self.since = Some(response.next_batch.into_owned());
        Ok(body)
    }

    async fn slide(&self, timeout: Duration) -> Result<Value> {
        let room = &self.filter["room"];
        let limit = room["timeline"]["limit"].as_u64().unwrap_or(10);
        let lazy = room["state"]["lazy_load_members"] == true;
        let dialect = self.view.dialect;
        let (path, body) = sliding::request(dialect, self.since.as_deref(), timeout, limit, lazy);
        let response = self.device.post(&path, body.parse()?).await?;
        Ok(sliding::as_sync(dialect, &response.to_string(), &self.device.user_id)?.parse()?)
    }

    /// Fails unless the view equals `GET /state`. A lazy client may lack members, but those that it
    /// holds must be right.
    pub async fn check_state(&self, room: &str) -> Result<()> {
        let lazy = self.filter["room"]["state"]["lazy_load_members"] == true;
        let mut current = HashMap::new();
        for event in self.device.state(room).await? {
            let key = (text(&event, "type")?, text(&event, "state_key")?);
            current.insert(key, text(&event, "event_id")?);
        }
        let held = &self.view.rooms.get(room).context("the client never heard of the room")?.state;
        let required = current.keys().filter(|(kind, _)| !lazy || kind != MEMBER);
        let wrong = required
            .chain(held.keys())
            .unique()
            .map(|key| (key, held.get(key).map(|event| &event.event_id), current.get(key)))
            .filter(|(_, held, current)| held != current)
            .map(|(key, held, current)| format!("{key:?}: client {held:?}, server {current:?}"))
            .join("\n");
        ensure!(
            wrong.is_empty(),
            "{:?} client (lazy: {lazy}) differs:\n{wrong}",
            self.view.dialect
        );
        Ok(())
    }
}
