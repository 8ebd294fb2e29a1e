//! Keeps the table true to this worker's devices, to users' rooms, and to what other servers have said.
//!
//! Whatever needs a store is done apart from the ticks and a little at a time, so that neither waits for the other.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::Update;
use halyard_model::{CommitRecord, Error, Record, StateKey};
use halyard_presence::{Circle, Leave, Local, Received, TICK};
use halyard_protocol::history::{ReadPresent, ReadState};
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashSet;
use tokio::{
    sync::{Mutex, mpsc},
    task::{consume_budget, yield_now},
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use crate::Keeper;

const READS_AT_ONCE: usize = 8;
const READ_PATIENCE: Duration = Duration::from_secs(2);
/// After each read, which holds a worker to some hundreds a second.
const REST: Duration = Duration::from_millis(20);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

impl Keeper {
    pub(crate) async fn keep_up(&self) {
        // Each user is in it once at most.
        let (to_read, unread) = mpsc::unbounded_channel();
        let unread = Mutex::new(unread);
        let read = join_all((0..READS_AT_ONCE).map(|_| self.settle_after_reading(&unread)));
        tokio::join!(
            self.tick(to_read),
            read,
            self.follow_log(),
            self.sweep(),
            self.take_received(),
            self.check_leaves(),
            self.square()
        );
    }

    async fn settle_after_reading(&self, unread: &Mutex<mpsc::UnboundedReceiver<Arc<Local>>>) {
        loop {
            let Some(local) = unread.lock().await.recv().await else { return };
            self.settle(&local, self.read_circle(&local.user).await.as_ref());
            sleep(REST).await;
        }
    }

    async fn read_circle(&self, user: &UserId) -> Option<Circle> {
        timeout(READ_PATIENCE, self.circle(user)).await.ok()?.ok()
    }

    async fn tick(&self, to_read: mpsc::UnboundedSender<Arc<Local>>) {
        let (Self { ctx, presence, .. }, mut ticks, mut was_ready) = (self, interval(TICK), false);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // No device can poll meanwhile, so that time counts against nobody.
            if ctx.feed.is_silent() {
                continue;
            }
            if !std::mem::replace(&mut was_ready, presence.is_ready()) && was_ready {
                presence.remind_viewers();
            }
            for local in presence.tick(&self.workers()) {
                match ctx.worker.circle_at_hand(&local.user) {
                    Some(circle) => self.settle(&local, Some(&circle)),
                    None => _ = to_read.send(local),
                }
                consume_budget().await;
            }
            ctx.worker.wake_for_presence(&presence.take_due());
        }
    }

    /// A record names each local user whose membership changes, and each remote one who is new to a room.
    async fn follow_log(&self) {
        let mut records = self.ctx.feed.subscribe();
        loop {
            sleep(TICK).await;
            let Update::Batch(batch) = records.next().await else {
                self.presence.review_all();
                continue;
            };
            let (mut users, mut rooms) = (FxHashSet::default(), FxHashSet::default());
            for record in batch.records() {
                if let Record::Commit(CommitRecord { room: Some(room), users: named, .. }) = record
                {
                    users.extend(named);
                    rooms.extend(named.contains(room).then_some(*room));
                }
            }
            if !users.is_empty() {
                self.presence.note_moves(&users, &rooms, &self.workers());
            }
        }
    }

    async fn sweep(&self) {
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

    async fn take_received(&self) {
        loop {
            let waiting = std::iter::from_fn(|| {
                self.presence.is_ready().then(|| self.presence.next_received())?
            });
            let reads =
                Vec::from_iter(waiting.take(READS_AT_ONCE).map(|received: Received| async move {
                    if let Some(circle) = self.read_circle(&received.user).await {
                        self.presence.take_received(received, &circle);
                    }
                }));
            let pause = if reads.is_empty() { TICK } else { REST };
            join_all(reads).await;
            sleep(pause).await;
        }
    }

    async fn check_leaves(&self) {
        loop {
            let waiting = std::iter::from_fn(|| self.presence.next_to_check());
            let reads =
                Vec::from_iter(waiting.take(READS_AT_ONCE).map(|(local, leave)| async move {
                    self.presence.note_checked(&local, &leave, self.known_at(&leave).await);
                    self.ctx.worker.wake_for_presence(&[local]);
                }));
            let pause = if reads.is_empty() { TICK } else { REST };
            join_all(reads).await;
            sleep(pause).await;
        }
    }

    async fn known_at(
        &self,
        Leave { room, position, users, .. }: &Leave,
    ) -> Option<Vec<OwnedUserId>> {
        let log = Some(self.ctx.feed.current()).filter(|log| log.position >= *position)?;
        let query = ReadState {
            room: room.clone(),
            at: *position,
            non_members: false,
            members: false,
            keys: users.iter().map(StateKey::member).collect(),
            deleted: true,
        };
        let state = match timeout(READ_PATIENCE, self.ctx.cluster.read(&log, query)).await.ok()? {
            // The room has been purged.
            Err(Error::Refused { .. }) => return Some(Vec::new()),
            read => read.ok()?,
        };
        let present = state.events.iter().filter_map(|event| event.state_key.as_deref());
        let known = present.chain(state.deleted.iter().map(|(key, _)| key.key.as_str()));
        Some(known.filter_map(|user| user.try_into().ok()).collect())
    }

    async fn square(&self) {
        let Self { ctx, presence, .. } = self;
        loop {
            let Some(local) = presence.next_to_square() else {
                sleep(SWEEP_EVERY).await;
                continue;
            };
            let circle = self.read_circle(&local.user).await.unwrap_or_default();
            for room in circle.small_rooms() {
                if presence.needs_squaring(room) {
                    let log = ctx.feed.current();
                    let read = ctx
                        .cluster
                        .read(&log, ReadPresent { room: room.clone(), at: log.position });
                    if let Ok(Ok(members)) = timeout(READ_PATIENCE, read).await {
                        presence.square(room, members);
                    }
                    sleep(REST).await;
                }
            }
            consume_budget().await;
        }
    }
}
