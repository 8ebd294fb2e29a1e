//! One device syncing six ways at once: in each dialect, with and without lazy loading.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use halyard_sim::{Device, Dialect, Section, Syncer};
use serde_json::Value;

use crate::story::{MEMBER, ids, list};

/// Far longer than a wake-up takes, so a poll that runs this long was not woken.
pub const LONG_POLL: Duration = Duration::from_secs(60);
const TIME_TO_PARK: Duration = Duration::from_millis(200);

pub struct Watchers(pub Vec<Syncer>);

/// One sync response.
#[derive(Debug)]
pub struct Seen {
    pub dialect: Dialect,
    pub lazy: bool,
    pub body: Value,
}

impl Watchers {
    /// They have not synced yet.
    pub fn new(device: &Device, timeline_limit: u32) -> Self {
        let kinds =
            Dialect::ALL.into_iter().flat_map(|dialect| [(dialect, false), (dialect, true)]);
        Self(
            kinds
                .map(|(dialect, lazy)| device.syncer(dialect, lazy).with_limit(timeline_limit))
                .collect(),
        )
    }

    /// They have made their initial sync.
    pub async fn start(device: &Device, timeline_limit: u32) -> Result<Self> {
        let mut watchers = Self::new(device, timeline_limit);
        watchers.sync().await?;
        Ok(watchers)
    }

    pub fn with_filter(mut self, change: impl Fn(&mut Value)) -> Self {
        self.0.iter_mut().for_each(|syncer| change(&mut syncer.filter["room"]));
        self
    }

    pub async fn sync(&mut self) -> Result<Vec<Seen>> {
        self.poll(Duration::ZERO).await
    }

    pub async fn poll(&mut self, timeout: Duration) -> Result<Vec<Seen>> {
        try_join_all(self.0.iter_mut().map(|syncer| async move {
            let body = syncer.poll(timeout).await?;
            let lazy = syncer.filter["room"]["state"]["lazy_load_members"] == true;
            Ok(Seen { dialect: syncer.view.dialect, lazy, body })
        }))
        .await
    }

    /// Parks a poll, and then lets `cause` happen.
    pub async fn woken_by<T>(
        &mut self,
        cause: impl Future<Output = Result<T>>,
    ) -> Result<Vec<Seen>> {
        let later = async {
            tokio::time::sleep(TIME_TO_PARK).await;
            cause.await
        };
        let (seen, _) = futures::try_join!(self.poll(LONG_POLL), later)?;
        Ok(seen)
    }

    /// What each has accumulated must equal the server's current state.
    pub async fn check_state(&self, room: &str) -> Result<()> {
        try_join_all(self.0.iter().map(|syncer| syncer.check_state(room))).await.map(drop)
    }

    pub fn check_member(&self, room: &str, user: &str, expected: Option<&str>) -> Result<()> {
        for Syncer { view, filter, .. } in &self.0 {
            let held = view.membership(room, user);
            ensure!(
                held.as_deref() == expected,
                "{:?} {filter} has {user} as {held:?}",
                view.dialect
            );
        }
        Ok(())
    }

    pub fn check_section(&self, room: &str, expected: Section) -> Result<()> {
        for Syncer { view, filter, .. } in &self.0 {
            let section = view.section(room);
            ensure!(section == Some(expected), "{:?} {filter} has it in {section:?}", view.dialect);
        }
        Ok(())
    }
}

impl Seen {
    pub fn room(&self, room: &str) -> &Value {
        let sections = ["join", "leave", "invite", "knock"];
        let found = sections.into_iter().find_map(|section| self.body["rooms"][section].get(room));
        found.unwrap_or(&Value::Null)
    }

    pub fn timeline(&self, room: &str) -> &[Value] {
        list(&self.room(room)["timeline"]["events"])
    }

    pub fn is_limited(&self, room: &str) -> bool {
        self.room(room)["timeline"]["limited"] == true
    }

    /// The state section under the name that this dialect reads.
    pub fn state(&self, room: &str) -> &[Value] {
        let name = match self.dialect {
            Dialect::Classic => "state",
            Dialect::StateAfter | Dialect::Sliding | Dialect::StableSliding => "state_after",
            Dialect::Msc4222 => "org.matrix.msc4222.state_after",
        };
        list(&self.room(room)[name]["events"])
    }

    /// Whether the client takes this event into its state from this response.
    pub fn applies(&self, room: &str, event: &str) -> bool {
        ids(self.state(room)).contains(&event)
            || (self.dialect == Dialect::Classic && ids(self.timeline(room)).contains(&event))
    }

    pub fn tombstone(&self, room: &str, kind: &str, key: &str) -> Option<&Value> {
        self.state(room).iter().find(|event| {
            event["type"] == kind
                && event["state_key"] == key
                && event["unsigned"]["org.halyard.deleted"] == true
        })
    }

    pub fn deletes_member(&self, room: &str, user: &str) -> bool {
        self.tombstone(room, MEMBER, user).is_some_and(|it| it["content"]["membership"] == "leave")
    }

    /// `part` is `changed` or `left`.
    pub fn lists_devices(&self, part: &str, user: &str) -> bool {
        list(&self.body["device_lists"][part]).iter().any(|listed| listed == user)
    }

    pub fn mentions(&self, text: &str) -> bool {
        self.body.to_string().contains(text)
    }
}

/// Asserts something of every response, and shows the first that fails.
#[track_caller]
pub fn each(responses: Vec<Seen>, holds: impl Fn(&Seen) -> bool) {
    for seen in responses {
        assert!(holds(&seen), "{:?}, lazy: {}, got {:#}", seen.dialect, seen.lazy, seen.body);
    }
}
