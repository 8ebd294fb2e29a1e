//! Load that tests a cluster at its limits: a crowd of devices, long logs, and a flood of writes.

use std::{slice::from_ref, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use halyard_sim::{Method, escape};
use serde_json::json;
use tokio::time::Instant;

use super::{
    Workload,
    caller::{Attempt, Caller, SILENCE},
    create_room,
    readers::{DIALECTS, Poller},
    writers::{message, messages},
};
use crate::record::{Message, NEVER, Span};

/// How many of a crowd are imported, joined or first synced at once.
const ARRIVALS: usize = 250;
const BALLAST_WRITERS: usize = 4;
/// Well over the 20,000 entries that a replica keeps.
const BALLAST: usize = 32_000;
/// Well over the 2,048 writes that may wait for one room.
const FLOODERS: usize = 4000;
const FLOOD: Duration = Duration::from_secs(8);

impl Workload {
    /// Devices that poll as any other reader does, in one quiet room. They keep to one worker
    /// until it fails, and then all move to the next.
    pub async fn add_crowd(&mut self, size: usize) -> Result<()> {
        let mut caller = self.caller(&self.key_owner.clone());
        let host = self.admin.newcomer(&mut caller, self.seed).await.context("no host")?;
        let room = create_room(from_ref(&host), "12").await?;
        let mut crowd = Vec::new();
        for first in (0..size).step_by(ARRIVALS) {
            let devices = self.admin.newcomers(&mut caller, self.seed, ARRIVALS.min(size - first));
            let devices = devices.await.context("the crowd was not imported")?;
            let users = devices.iter().map(|device| &device.user_id).collect();
            self.admin.join(&mut caller, &room, users).await.context("it did not join")?.ok()?;
            crowd.extend(devices);
        }
        for devices in crowd.chunks(ARRIVALS) {
            let pollers = devices.iter().zip(DIALECTS.iter().cycle()).map(|(device, section)| {
                let caller = self.caller(device).at_first_worker();
                let mut poller = Poller::new(caller, section, true, from_ref(&room));
                async move {
                    poller.poll(Duration::ZERO).await;
                    poller
                }
            });
            let pollers = join_all(pollers).await;
            self.readers.extend(pollers.into_iter().map(Poller::run));
        }
        self.write(&host, |caller| messages(caller, room.clone(), 1500));
        self.rooms.push((host, room));
        Ok(())
    }

    /// Fills the Raft logs of some partitions, and the log's, with writes that nobody reads.
    pub async fn age(&mut self) {
        let callers = [(); BALLAST_WRITERS].map(|()| self.caller(&self.key_owner.clone()));
        let (admin, seed) = (&self.admin, self.seed);
        let writers = callers.map(async |mut caller| {
            caller.device = admin.newcomer(&mut caller, seed).await?;
            let path = format!("/user/{}/account_data/ballast", escape(&caller.device.user_id));
            for number in 0..BALLAST {
                caller.write(Method::PUT, &path, &json!({"number": number})).await.replies.pop()?;
            }
            Some(())
        });
        join_all(writers).await;
    }

    /// Gives the number of writes that were refused as too many.
    pub fn flood(&mut self) -> impl Future<Output = usize> + use<> {
        let (member, room) = self.rooms[super::PLAIN_ROOMS].clone();
        let until = Instant::now() + FLOOD;
        let flooders = (0..FLOODERS).map(|_| flood(self.caller(&member), room.clone(), until));
        let flooders = join_all(flooders.map(tokio::spawn));
        async { flooders.await.into_iter().map(|count| count.expect("it does not panic")).sum() }
    }
}

/// Never retries. A write that got 429 is left out of the record, so it must not be in the room.
async fn flood(mut caller: Caller, room: String, until: Instant) -> usize {
    let mut refused = 0;
    while Instant::now() < until {
        let (start, label) = (caller.run.now(), caller.run.label());
        let request = message(&caller.device, &room, &label);
        let end = match caller.attempt(&request, SILENCE).await {
            Attempt::Answered(reply) => match reply.status {
                200 => caller.run.now(),
                429 if reply.body["retry_after_ms"].is_u64() => {
                    refused += 1;
                    caller.pause(200).await;
                    continue;
                }
                503 => NEVER,
                _ => {
                    caller.run.break_down(format!("{} in a flood: {reply:?}", request.name));
                    break;
                }
            },
            Attempt::NotSent | Attempt::Unanswered => NEVER,
        };
        let (span, event_ids) = (Span { start, end }, [].into());
        caller.run.record().messages.push(Message {
            room: room.clone(),
            label,
            after: None,
            event_ids,
            span,
        });
    }
    refused
}
