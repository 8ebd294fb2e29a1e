//! [Presence](https://spec.matrix.org/v1.16/client-server-api/#presence): its endpoints, and all the IO that
//! [`halyard_presence`] needs.
//!
//! | Module | Job |
//! |---|---|
//! | `endpoints` | Sets and reads one user's presence |
//! | `upkeep` | Ticks, and follows the log |
//! | `reading` | Reads users' rooms and messages |
//! | `gossip` | Calls this worker's parent |
//! | `announcing` | Tells other servers |

mod announcing;
mod endpoints;
mod gossip;
mod reading;
mod upkeep;

use std::sync::Arc;

use halyard_http::{Ctx, Routes};
use halyard_model::{Result, Role};
use halyard_presence::{Announcement, Circle, Local, Presence, Workers};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashMap;
use tokio::{sync::mpsc, time::Instant};

/// One worker's.
struct Keeper {
    ctx: Ctx,
    presence: Arc<Presence>,
    /// With the version of the map that they were read from.
    workers: Mutex<(Option<u64>, Arc<Workers>)>,
    /// A user's later one replaces an earlier one, and keeps the time since which that has waited.
    unannounced: Mutex<FxHashMap<OwnedUserId, (Instant, Announcement)>>,
}

/// Once for a node. While presence is off, nothing runs and everyone is offline.
pub fn start(ctx: &Ctx) -> Routes {
    let keeper = ctx.worker.presence().map(|presence| {
        let (workers, unannounced) = Default::default();
        &*Box::leak(Box::new(Keeper {
            ctx: ctx.clone(),
            presence: presence.clone(),
            workers,
            unannounced,
        }))
    });
    if let Some(keeper) = keeper {
        ctx.cluster.network().spawn(keeper.run());
    }
    endpoints::routes(keeper)
}

impl Keeper {
    async fn run(&'static self) {
        let network = self.ctx.cluster.network();
        self.answer_children();
        self.ctx.cluster.after_handover(self.hand_over());
        network.spawn(self.call_parent());
        network.spawn(self.announce());
        let (to_read, unread) = mpsc::unbounded_channel();
        network.spawn(self.review_after_reading(unread));
        network.spawn(self.take_received());
        network.spawn(self.read_messages());
        tokio::join!(self.tick(to_read), self.follow_log(), self.sweep());
    }

    fn workers(&self) -> Arc<Workers> {
        let (map, mut known) = (self.ctx.feed.current().map.clone(), self.workers.lock());
        if known.0.replace(map.version) != Some(map.version) {
            let live =
                map.nodes.iter().filter(|(_, node)| node.live && node.roles.contains(&Role::Sync));
            let shards = map.deal_or_even().holding(self.ctx.cluster.name()).owned.clone();
            known.1 =
                Arc::new(Workers::new(live.map(|(name, _)| name.as_str()), shards, map.format()));
        }
        known.1.clone()
    }

    async fn circle(&self, user: &UserId) -> Result<Circle> {
        self.ctx.worker.circle(user, self.ctx.is_local(user)).await
    }

    fn review(&self, local: &Arc<Local>, circle: Option<&Circle>) {
        let is_federated = |room: &ruma::OwnedRoomId| self.ctx.worker.may_be_federated(room);
        if let Some(announcement) =
            self.presence.review(local, circle, &self.workers(), is_federated)
        {
            let mut unannounced = self.unannounced.lock();
            let since = unannounced.get(&local.user).map_or_else(Instant::now, |(since, _)| *since);
            unannounced.insert(local.user.clone(), (since, announcement));
        }
    }
}
