//! Keeps the table true to this worker's devices, and follows the log for what bears on presence.
//!
//! Whatever needs a store is done apart from the ticks, in [`crate::reading`].

use std::{sync::Arc, time::Duration};

use halyard_cluster::Update;
use halyard_model::{CommitRecord, Hint, PRESENCE_MESSAGE, Record};
use halyard_presence::{Local, TICK};
use rustc_hash::FxHashSet;
use tokio::{
    sync::mpsc::UnboundedSender,
    task::{consume_budget, yield_now},
    time::{MissedTickBehavior, interval, sleep},
};

use crate::Keeper;

const SWEEP_EVERY: Duration = Duration::from_secs(5);

impl Keeper {
    /// `to_read` gets the users whose review needs the stores.
    pub(crate) async fn tick(&self, to_read: UnboundedSender<Arc<Local>>) {
        let (Self { ctx, presence, .. }, mut ticks) = (self, interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // No device can poll meanwhile, so that time counts against nobody.
            if ctx.feed.is_silent() {
                continue;
            }
            for local in presence.tick(&self.workers()) {
                match ctx.worker.circle_at_hand(&local.user) {
                    Some(circle) => self.review(&local, Some(&circle)),
                    None => _ = to_read.send(local),
                }
                consume_budget().await;
            }
            ctx.worker.wake_for_presence(&presence.take_due());
        }
    }

    /// A room's record names each local user whose membership changes, and the room itself if a remote user comes
    /// or goes. An account's names the type of the status message, if that changes.
    pub(crate) async fn follow_log(&self) {
        let (mut records, marker) = (self.ctx.feed.subscribe(), Hint::of(PRESENCE_MESSAGE));
        let mut last = records.frontier().clone();
        loop {
            self.presence.note_position(last.position);
            sleep(TICK).await;
            let [mut movers, mut rooms, mut writers] = <[FxHashSet<Hint>; 3]>::default();
            let (is_whole, log) = match records.next().await {
                Update::Restart(log) => (false, log),
                Update::Batch(batch) => {
                    for record in batch.records() {
                        let Record::Commit(CommitRecord { room, users, .. }) = record else {
                            continue;
                        };
                        match room {
                            Some(_) => movers.extend(users),
                            None if users.contains(&marker) => writers.extend(users),
                            None => {}
                        }
                        rooms.extend(room.filter(|room| users.contains(room)));
                    }
                    (true, batch.frontier_after)
                }
            };
            // The stores of an earlier format name less.
            let has_gap = !is_whole
                || (log.whole_since, log.map.format()) != (last.whole_since, last.map.format());
            last = log;
            if has_gap || !(movers.is_empty() && writers.is_empty()) {
                // Reviews read the worker's cache, which has a subscription of its own.
                while !self.ctx.worker.has_read(&last)
                    && self.ctx.worker.pass_fence().await.is_err()
                {
                    sleep(TICK).await;
                }
                self.presence.note_moves(&movers, &rooms, &self.workers());
                self.presence.note_messages(&writers, &self.workers());
            }
            if has_gap {
                self.presence.note_gap();
            }
        }
    }

    pub(crate) async fn sweep(&self) {
        loop {
            sleep(SWEEP_EVERY).await;
            let mut next = (self.presence.is_ready() && !self.ctx.feed.is_silent()).then_some(0);
            while let Some(from) = next {
                next = self.presence.sweep(from, &self.workers());
                yield_now().await;
            }
            let [known, present] = self.presence.census();
            metrics::gauge!("halyard_presence_users").set(known as f64);
            metrics::gauge!("halyard_presence_present_users").set(present as f64);
        }
    }
}
