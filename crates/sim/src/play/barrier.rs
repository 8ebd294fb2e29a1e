//! Lets the slices of a run wait for each other, through a room on the server under test.
//!
//! They need no other channel between them, so they can run on any machines that reach the server.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::{
    Device, Homeserver, Refusal,
    clock::{self, Micros},
    escape,
    workload::Slice,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Time for every slice to notice that the last one has arrived.
const HEAD_START: Micros = 2_000_000;
const ARRIVAL: &str = "org.halyard.sim.arrival";

pub struct Barrier {
    slice: Slice,
    /// `None` if this is the only slice.
    meeting: Option<(Device, String)>,
}

impl Barrier {
    pub async fn new(homeserver: &Homeserver, name: &str, slice: Slice) -> Result<Self> {
        if slice.count == 1 {
            return Ok(Self { slice, meeting: None });
        }
        let device = homeserver.register(&format!("{name}-slice-{}", slice.index)).await?;
        if slice.is_first() {
            let anyone_may_arrive = json!({"state_default": 0});
            let settings = json!({
                "preset": "public_chat",
                "room_alias_name": name,
                "power_level_content_override": anyone_may_arrive,
            });
            device.create_room(settings).await?;
        }
        let alias = format!("#{name}:{}", homeserver.name());
        while let Err(error) = device.get(&format!("/directory/room/{}", escape(&alias))).await {
            if Refusal::status_of(&error) != Some(404) {
                return Err(error);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let room = device.join(&alias).await?;
        Ok(Self { slice, meeting: Some((device, room)) })
    }

    /// Waits until every slice has reached this stage. Returns a moment shortly after, the same
    /// for all of them.
    pub async fn meet(&self, stage: &str) -> Result<Micros> {
        let Some((device, room)) = &self.meeting else { return Ok(clock::now()) };
        let content = json!({"stage": stage, "at_ms": clock::now() / 1000});
        device.set_state(room, ARRIVAL, &format!("{stage}-{}", self.slice.index), content).await?;
        loop {
            let state = device.state(room).await?;
            let contents = state.iter().map(|event| &event["content"]);
            let arrivals: Vec<_> = contents
                .filter(|content| content["stage"] == stage)
                .filter_map(|content| content["at_ms"].as_u64())
                .collect();
            if let Some(last) = arrivals.iter().max().filter(|_| arrivals.len() == self.slice.count)
            {
                return Ok(last * 1000 + HEAD_START);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
