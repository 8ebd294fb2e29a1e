//! The large changes: a netsplit that heals, a wipe by resolution, and hundreds of tips.
//!
//! Their events are signed before the run, so that only the server's work is timed.

use std::sync::Arc;

use anyhow::Result;
use serde_json::json;

use super::{Actor, Fate, setup::TRANSACTION_SIZE};
use crate::{Draft, Pdu, clock, stamp::Stamp, workload::BulkShape};

pub enum Prepared {
    /// The side branch, which the server has not seen.
    Netsplit(Vec<Arc<Pdu>>),
    /// The last event before the joins that will be deleted.
    Wipe(String),
    Tips(Vec<Arc<Pdu>>),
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
                BulkShape::Netsplit => Prepared::Netsplit(self.line_of_joins(&head, size)?),
                BulkShape::Wipe => {
                    let (base, joins) = (head.clone(), self.line_of_joins(&head, size)?);
                    head = self.populate(head, &joins).await?;
                    Prepared::Wipe(base)
                }
                BulkShape::Tips => {
                    let tip = |nth: usize| {
                        let key = format!("{index}-{nth}");
                        self.build(
                            Draft::state(&self.boss, "org.halyard.sim.tip", &key, json!({}))
                                .after([&head]),
                        )
                    };
                    Prepared::Tips((0..size).map(tip).collect::<Result<_>>()?)
                }
            };
            self.prepared.insert(index, prepared);
        }
        Ok(head)
    }

    pub(super) async fn bulk(&mut self, index: usize, stamp: Stamp) -> Result<()> {
        match self.prepared.remove(&index).expect("each bulk change is scheduled once") {
            Prepared::Netsplit(mut branch) => {
                let last = Draft::new(&self.boss, "m.room.message", stamp.message(0));
                branch.push(self.build(last.after([&branch[branch.len() - 1].id]))?);
                self.deliver_whole(&branch).await
            }
            Prepared::Wipe(base) => {
                let mut close = Draft::join_rule(&self.boss, "invite").after([base]);
                close.content = stamp.onto(close.content);
                self.remote(close).await.map(drop)
            }
            Prepared::Tips(tips) => {
                let started = self.begin();
                for transaction in tips.chunks(TRANSACTION_SIZE) {
                    self.transmit(transaction).await?;
                }
                self.commit(started, clock::now(), &tips, Fate::Accepted, true)
            }
        }
    }
}
