//! Lets the slices of a run wait for each other, through a room on the server under test.
//!
//! They need no other channel between them, so they can run on any machines that reach the server.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    Device, Homeserver, Refusal,
    clock::{self, Micros},
    escape,
    roll::{Roll, Shortfall},
    workload::Slice,
};

/// Longer than the largest set-up.
const LONGEST_WAIT: Duration = Duration::from_secs(4 * 3600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// All slices ask one store, which must also take its part in the set-up.
const POLL_INTERVAL_PER_SLICE: Duration = Duration::from_millis(5);
/// Time for every slice to notice that the last one has arrived, beyond one interval.
const HEAD_START: Micros = 1_500_000;
const GO: &str = "org.halyard.sim.go";
const ARRIVAL: &str = "org.halyard.sim.arrival";
const ITEMS: &str = "org.halyard.sim.items";
const ITEMS_AN_EVENT: usize = 1000;

/// The same for all slices.
#[derive(Serialize, Deserialize)]
pub struct Met {
    /// A moment shortly after the last has arrived.
    pub at: Micros,
    pub shortfalls: Vec<Shortfall>,
}

pub struct Barrier {
    slice: Slice,
    roll: Arc<Roll>,
    /// `None` if this is the only slice.
    meeting: Option<(Device, String)>,
}

impl Barrier {
    pub async fn new(
        homeserver: &Homeserver,
        name: &str,
        slice: Slice,
        roll: Arc<Roll>,
    ) -> Result<Self> {
        if slice.count == 1 {
            return Ok(Self { slice, roll, meeting: None });
        }
        let device = homeserver.register(&format!("{name}-slice-{}", slice.index)).await?;
        let alias = format!("#{name}:{}", homeserver.name());
        if slice.is_first() {
            let anyone_may_arrive = json!({"state_default": 0});
            let settings = json!({
                "preset": "public_chat",
                "room_alias_name": name,
                "power_level_content_override": anyone_may_arrive,
            });
            device.create_or_join(settings, &alias).await?;
        }
        let room = timeout(LONGEST_WAIT, await_found(slice, || device.join(&alias))).await;
        let room = room.context("the first slice never began")??;
        Ok(Self { slice, roll, meeting: Some((device, room)) })
    }

    /// Waits until every slice has reached this stage, or is lost.
    pub async fn meet(&self, stage: &str) -> Result<Met> {
        let met = timeout(LONGEST_WAIT, self.wait_for_all(stage)).await;
        met.with_context(|| format!("a slice never got to {stage}"))?
    }

    /// Leaves items of up to 60 bytes for the first slice, which has them after the next meeting.
    pub async fn hand_in(&self, items: &[impl Serialize]) -> Result<()> {
        if let Some((device, room)) = self.meeting.as_ref().filter(|_| !self.slice.is_first()) {
            for items in items.chunks(ITEMS_AN_EVENT) {
                device.send(room, ITEMS, json!({ "items": items })).await?;
            }
        }
        Ok(())
    }

    /// All that the other slices have handed in.
    pub async fn collect<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        let (mut all, mut from) = (Vec::new(), String::new());
        while let Some((device, room)) = &self.meeting {
            let path = format!("/rooms/{}/messages?dir=b&limit=100{from}", escape(room));
            let page = device.get(&path).await?;
            let events = page["chunk"].as_array().into_iter().flatten();
            for event in events.filter(|event| event["type"] == ITEMS) {
                all.extend(Vec::<T>::deserialize(&event["content"]["items"])?);
            }
            let Some(end) = page["end"].as_str() else { break };
            from = format!("&from={}", escape(end));
        }
        Ok(all)
    }

    async fn wait_for_all(&self, stage: &str) -> Result<Met> {
        let Some((device, room)) = &self.meeting else {
            return Ok(Met { at: clock::now(), shortfalls: Vec::from_iter(self.roll.shortfall()) });
        };
        if self.slice.is_first() {
            let shortfalls = loop {
                let (state, lost) = (device.state(room).await?, self.roll.give_up_on_the_silent());
                let is_lost = |key: &str| lost.iter().any(|it| key.parse() == Ok(it.slice));
                let is_here = |event: &&Value| {
                    event["content"]["stage"] == stage
                        && !event["state_key"].as_str().is_some_and(is_lost)
                };
                let here: Vec<_> = state.iter().filter(is_here).collect();
                if 1 + here.len() + lost.len() == self.slice.count {
                    let told = here.iter().map(|event| &event["content"]["shortfall"]);
                    let told = told.flat_map(Shortfall::deserialize);
                    break told.chain(lost).chain(self.roll.shortfall()).collect();
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            };
            let at = clock::now() + interval(self.slice).as_micros() as Micros + HEAD_START;
            device.set_state(room, GO, stage, json!(Met { at, shortfalls })).await?;
        } else {
            let key = self.slice.index.to_string();
            let arrival = json!({"stage": stage, "shortfall": self.roll.shortfall()});
            device.set_state(room, ARRIVAL, &key, arrival).await?;
        }
        let path = format!("/rooms/{}/state/{GO}/{stage}", escape(room));
        let go = await_found(self.slice, || device.get(&path)).await?;
        serde_json::from_value(go).context("the first slice named no time")
    }
}

fn interval(slice: Slice) -> Duration {
    POLL_INTERVAL.max(POLL_INTERVAL_PER_SLICE * slice.count as u32)
}

async fn await_found<T, Asking: Future<Output = Result<T>>>(
    slice: Slice,
    ask: impl Fn() -> Asking,
) -> Result<T> {
    loop {
        match ask().await {
            Err(error) if Refusal::status_of(&error) == Some(404) => {
                tokio::time::sleep(interval(slice)).await
            }
            found => return found,
        }
    }
}
