//! Users who write and poll while an operator works.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use halyard_sim::{Dialect, Homeserver, Syncer};
use serde_json::{Value, json};

use crate::site::PATIENCE;

const USERS: usize = 6;
pub const RESET: &str = "org.halyard.reset";

/// A user who counts aloud in a room of their own.
#[derive(Clone)]
pub struct Counter {
    pub syncer: Syncer,
    pub room: String,
    pub said: u64,
}

#[derive(Clone)]
pub struct Load(pub Vec<Counter>);

impl Counter {
    /// The numbers in a sync response.
    pub fn numbers(&self, response: &Value) -> Vec<u64> {
        let events = response["rooms"]["join"][&self.room]["timeline"]["events"].as_array();
        let number = |event: &Value| event["content"]["body"].as_str()?.parse().ok();
        events.into_iter().flatten().filter_map(number).collect()
    }

    /// Says the next number under a poll, which must bring that and nothing else.
    async fn step(&mut self) -> Result<()> {
        self.said += 1;
        let (device, room, body) =
            (self.syncer.device.clone(), self.room.clone(), self.said.to_string());
        let hear = async {
            loop {
                let response = self.syncer.poll(Duration::from_secs(10)).await?;
                ensure!(response[RESET].is_null(), "a client was reset");
                match self.numbers(&response)[..] {
                    [] => {}
                    [number] if number == self.said => return Ok(()),
                    _ => anyhow::bail!("after saying {}, a client got {response}", self.said),
                }
            }
        };
        let both = async { tokio::try_join!(hear, device.say(&room, &body)) };
        tokio::time::timeout(PATIENCE, both).await?.map(drop)
    }

    /// Syncs from a token of an earlier epoch, and carries on from the last number that is left.
    async fn take_reset(&mut self) -> Result<()> {
        let response = self.syncer.sync().await?;
        ensure!(response[RESET] == true, "a token of a lost epoch got {response}");
        self.said = self.numbers(&response).last().copied().unwrap_or_default();
        self.syncer.check_state(&self.room).await
    }
}

impl Load {
    pub async fn new(homeserver: &Homeserver) -> Result<Self> {
        let counters = (0..USERS).map(async |number| {
            let device = homeserver.register(&format!("counter{number}")).await?;
            let room = device.create_room(json!({})).await?;
            let mut syncer = device.syncer(Dialect::StateAfter, false);
            syncer.sync().await?;
            anyhow::Ok(Counter { syncer, room, said: 0 })
        });
        let mut load = Self(try_join_all(counters).await?);
        load.step().await?;
        Ok(load)
    }

    pub async fn step(&mut self) -> Result<()> {
        try_join_all(self.0.iter_mut().map(Counter::step)).await.map(drop)
    }

    pub fn said(&self) -> Vec<u64> {
        self.0.iter().map(|counter| counter.said).collect()
    }

    pub async fn take_reset(&mut self) -> Result<()> {
        try_join_all(self.0.iter_mut().map(Counter::take_reset)).await.map(drop)
    }

    /// Keeps every user counting, from before `work` until after it.
    pub async fn during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let is_done = Cell::new(false);
        let counting = try_join_all(self.0.iter_mut().map(async |counter| {
            while !is_done.get() {
                counter.step().await?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            counter.step().await
        }));
        let work = async { work.await.inspect(|_| is_done.set(true)) };
        Ok(tokio::try_join!(counting, work)?.1)
    }
}
