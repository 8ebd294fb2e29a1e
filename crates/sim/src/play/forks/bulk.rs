//! The large changes: a netsplit that heals, a wipe by resolution, and hundreds of tips.
//!
//! Their events are signed before the run, so that only the server's work is timed.

use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Actor, Fate};
use crate::{
    Device, Draft, Refusal,
    clock::{self, Micros},
    escape,
    play::world::Room,
    remote::TRANSACTION_SIZE,
    stamp::Stamp,
    workload::BulkShape,
};

const WATCH_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub enum Prepared {
    /// The side branch, which the server has not seen.
    Netsplit(Vec<String>),
    /// The last event before the joins that will be deleted.
    Wipe(String),
}

impl Actor {
    /// Returns the room's head, which moves if joins were delivered.
    pub(super) async fn prepare_bulk(&mut self, mut head: String) -> Result<String> {
        if self.world.plan.rooms[self.index].rank > 0 {
            return Ok(head);
        }
        for (index, bulk) in self.settings().bulk.clone().into_iter().enumerate() {
            let size = bulk.size.get();
            let prepared = match bulk.shape {
                BulkShape::Netsplit => Prepared::Netsplit(
                    self.line_of_joins(&head, size)?
                        .iter()
                        .map(|join| join.id.to_string())
                        .collect(),
                ),
                BulkShape::Wipe => {
                    let (base, joins) = (head.clone(), self.line_of_joins(&head, size)?);
                    head = self.populate(head, &joins).await?;
                    Prepared::Wipe(base)
                }
            };
            self.prepared.insert(index, prepared);
        }
        Ok(head)
    }

    /// Leaves the room with unmerged tips, each with different state.
    pub(super) async fn prepare_tips(&mut self, head: &str) -> Result<()> {
        let tip = |nth: usize| {
            let note = Draft::state(&self.boss, "org.halyard.sim.tip", &nth.to_string(), json!({}));
            self.build(note.after([head]))
        };
        let tips: Vec<_> = (0..self.settings().tips).map(tip).try_collect()?;
        for transaction in tips.chunks(TRANSACTION_SIZE) {
            self.transmit(transaction).await?;
        }
        let graph = self.graph.lock();
        tips.iter().try_for_each(|tip| self.oracle.admit(&graph, tip, Fate::Accepted))?;
        self.oracle.resolve(&graph).map(drop)
    }

    pub(super) async fn bulk(&mut self, index: usize, stamp: Stamp) -> Result<()> {
        let branch = match self.prepared.remove(&index).expect("each is scheduled once") {
            Prepared::Netsplit(ids) => {
                let known = |id: &String| self.graph.lock().known(id).cloned();
                let mut branch: Vec<_> = ids.iter().map(known).try_collect()?;
                let last = Draft::new(&self.boss, "m.room.message", stamp.message(0));
                branch.push(self.build(last.after([&branch[branch.len() - 1].id]))?);
                branch
            }
            Prepared::Wipe(base) => {
                let mut close = Draft::join_rule(&self.boss, "invite").after([base]);
                close.content = stamp.onto(close.content);
                vec![self.build(close)?]
            }
        };
        let (world, admin, room) = (self.world.clone(), self.cast.admin.clone(), self.index);
        let last = branch[branch.len() - 1].id.to_string();
        let watching = tokio::spawn(async move {
            watch_for_commit(&world.rooms[room], &admin, &last, |at| {
                world.stats.saw_uncommitted(world.rooms[room].record.group, at);
            })
            .await
        });
        self.deliver_whole(&branch).await?;
        watching.await?
    }
}

/// A commit cannot be seen from outside, but it comes after the start of any read that misses it.
async fn watch_for_commit(
    room: &Room,
    member: &Device,
    event: &str,
    missed_at: impl Fn(Micros),
) -> Result<()> {
    let path = format!("/rooms/{}/event/{}", escape(room.id()), escape(event));
    loop {
        let asked = clock::now();
        match member.get(&path).await {
            Err(error) if Refusal::status_of(&error) == Some(404) => missed_at(asked),
            found => return found.map(drop),
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}
