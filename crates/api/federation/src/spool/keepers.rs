//! Knows which keepers hold something of which server, without a read for each transaction.
//!
//! A worker keeps each keeper's list until a record of the log names that keeper. Without
//! that list it goes by the roster of the keeper's partition.

use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use futures::future::try_join_all;
use halyard_cluster::Cluster;
use halyard_http::Ctx;
use halyard_model::{Era, Hint, Position, Result, affinity};
use halyard_protocol::spool::{ReadSpooledServers, holds_by_roster, keepers};
use parking_lot::Mutex;
use ruma::{OwnedServerName, OwnedUserId, ServerName};

static KEEPERS: LazyLock<Vec<Keeper>> =
    LazyLock::new(|| keepers().map(|name| Keeper { name, known: Mutex::default() }).collect());

struct Keeper {
    name: OwnedUserId,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    servers: Arc<BTreeSet<OwnedServerName>>,
    read_at: Option<(Era, Position)>,
    /// It was down and did not answer. Nobody waits for it again until it is back.
    is_given_up: bool,
}

impl Keeper {
    fn is_down(&self, cluster: &Cluster) -> bool {
        cluster.is_down(cluster.partition_of(self.name.as_str()))
    }

    fn is_current(&self, ctx: &Ctx, known: &Known) -> bool {
        let hint = Hint::of(self.name.as_str());
        known.read_at.is_some_and(|(era, at)| ctx.worker.has_kept_sessions(hint, era, at))
    }

    fn is_due(&self, ctx: &Ctx) -> bool {
        let known = self.known.lock();
        !(self.is_current(ctx, &known) || known.is_given_up && self.is_down(&ctx.cluster))
    }

    fn may_hold(&self, ctx: &Ctx, origin: &ServerName) -> bool {
        let (name, known) = (self.name.as_str(), self.known.lock());
        if self.is_current(ctx, &known) {
            return known.servers.contains(origin);
        }
        drop(known);
        ctx.worker.ask_roster(name, |it| holds_by_roster(name, origin.as_str(), it)) != Some(false)
    }

    async fn read(&self, ctx: &Ctx) -> Result<()> {
        let (log, cluster) = (ctx.feed.current(), &ctx.cluster);
        let read = cluster.read(&log, ReadSpooledServers { keeper: self.name.clone() });
        let read = cluster.unless_down(cluster.partition_of(self.name.as_str()), read).await;
        let known = &mut *self.known.lock();
        let is_overtaken = known.read_at.is_some_and(|it| it.0 == log.era() && it.1 > log.position);
        known.is_given_up = read.is_none();
        if let Some(servers) = read.filter(|_| !is_overtaken) {
            (known.servers, known.read_at) = (servers?, Some((log.era(), log.position)));
        }
        Ok(())
    }
}

/// Those that may hold something of `origin`, as far as this worker has read the log.
pub async fn of(ctx: &Ctx, origin: &ServerName) -> Result<Vec<OwnedUserId>> {
    let due = KEEPERS.iter().filter(|keeper| keeper.is_due(ctx));
    try_join_all(Vec::from_iter(due.map(|keeper| keeper.read(ctx)))).await?;
    let holding = KEEPERS.iter().filter(|keeper| keeper.may_hold(ctx, origin));
    Ok(holding.map(|keeper| keeper.name.clone()).collect())
}

/// For a new spool.
pub fn choose(cluster: &Cluster, origin: &ServerName) -> Option<&'static OwnedUserId> {
    let up = KEEPERS.iter().filter(|keeper| !keeper.is_down(cluster)).map(|keeper| &keeper.name);
    up.max_by_key(|name| affinity(name.as_str(), origin.as_str()))
}
