//! [Presence](https://spec.matrix.org/v1.16/client-server-api/#presence): its endpoints, and all the IO that
//! [`halyard_presence`] needs.
//!
//! | Module | Job |
//! |---|---|
//! | `endpoints` | Sets and reads one user's presence |
//! | `upkeep` | Ticks, follows the log, and reads users' rooms |
//! | `gossip` | Calls this worker's parent |
//! | `announcing` | Tells other servers |

mod announcing;
mod endpoints;
mod gossip;
mod upkeep;

use std::sync::Arc;

use halyard_http::{Ctx, Routes};
use halyard_model::{Result, Role};
use halyard_presence::{Announcement, Circle, Local, Presence, SINCE, Workers};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashMap;

/// One worker's.
struct Keeper {
    ctx: Ctx,
    presence: Arc<Presence>,
    /// With the version of the map that they were read from.
    workers: Mutex<(Option<u64>, Arc<Workers>)>,
    /// A user's later one replaces an earlier one.
    unannounced: Mutex<FxHashMap<OwnedUserId, Announcement>>,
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
        let (network, mut maps) = (self.ctx.cluster.network(), self.ctx.cluster.watch_map());
        if maps.wait_for(|map| map.format() >= SINCE).await.is_ok() {
            self.answer_children();
            network.spawn(self.call_parent());
            network.spawn(self.announce());
            self.keep_up().await;
        }
    }

    fn workers(&self) -> Arc<Workers> {
        let (map, mut known) = (self.ctx.feed.current().map.clone(), self.workers.lock());
        if known.0.replace(map.version) != Some(map.version) {
            let live =
                map.nodes.iter().filter(|(_, node)| node.live && node.roles.contains(&Role::Sync));
            let shards = map.deal_or_even().holding(self.ctx.cluster.name()).owned.clone();
            known.1 = Arc::new(Workers::new(live.map(|(name, _)| name.as_str()), shards));
        }
        known.1.clone()
    }

    async fn circle(&self, user: &UserId) -> Result<Circle> {
        self.ctx.worker.circle(user, self.ctx.is_local(user)).await
    }

    fn settle(&self, local: &Arc<Local>, circle: Option<&Circle>) {
        let is_federated = |room: &ruma::OwnedRoomId| self.ctx.worker.may_be_federated(room);
        if let Some(announcement) =
            self.presence.settle(local, circle, &self.workers(), is_federated)
        {
            self.unannounced.lock().insert(local.user.clone(), announcement);
        }
    }
}
