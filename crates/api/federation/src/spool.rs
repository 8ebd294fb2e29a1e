//! Puts what a transaction holds for a partition that is down into the [spool](halyard_protocol::spool),
//! and takes it in once that is back.
//!
//! Whatever its server sends for the same room or user meanwhile goes behind it.

mod keepers;
mod pieces;

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::{paid_by, stamped, unless};
use halyard_http::Ctx;
use halyard_model::{Error, Frontier, PartitionId, Result};
use halyard_protocol::{
    Stamp,
    spool::{
        AddToSpool, FindSpools, ListSpools, Progress, ReadSpool, Spool, Spooled, TakeFromSpool,
    },
    tasks::Slot,
};
use halyard_runner::{Bounds, Places, Tasks, back_off, run_tasks};
use ruma::OwnedServerName;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use self::pieces::{Pieces, has_mail};
use crate::{
    judge::Verdicts,
    refusals::unless_refused,
    transaction::{Load, take},
};

/// Typing would be stale by the time that it left the spool. One copy of its room suffices for it.
const TYPING_WITHIN: Duration = Duration::from_millis(250);
const KEPT_AT_ONCE: usize = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const PAGES_AT_ONCE: Bounds = Bounds { all: 32, each: 8, spare: 0 };

/// Fails only if the sender should try again.
pub async fn take_or_keep(
    ctx: &Ctx,
    origin: &OwnedServerName,
    load: Load,
) -> Result<(Verdicts, Progress)> {
    let cluster = &ctx.cluster;
    // Events and receipts find their own order, so only mail must be sure to see every spool.
    let has_mail = has_mail(&load);
    if has_mail {
        ctx.worker.pass_fence().await?;
    }
    let (pieces, mut spools) = (LazyLock::new(|| Pieces::of(ctx, &load)), BTreeMap::new());
    for keeper in keepers::of(ctx, origin).await? {
        let (origin, addressees) = (origin.clone(), pieces.addressees().cloned().collect());
        let partition = cluster.partition_of(keeper.as_str());
        let find = ctx.read(FindSpools { keeper, origin, addressees });
        let found = unless(|| !has_mail && cluster.is_down(partition), find).await;
        let found = found.transpose()?.unwrap_or_default();
        spools.extend(found.into_iter().map(|spool| (spool.addressee.clone(), spool)));
    }
    loop {
        let mut more = Vec::new();
        let needs_more = || {
            if cluster.is_any_down()
                && let Some(keeper) = keepers::choose(cluster, origin)
            {
                let is_new = |it: &&String| {
                    !spools.contains_key(*it) && cluster.is_down(cluster.partition_of(it))
                };
                let spool =
                    |addressee| Spool { keeper: keeper.clone(), origin: origin.clone(), addressee };
                more.extend(pieces.addressees().filter(is_new).cloned().map(spool));
            }
            !more.is_empty()
        };
        let direct = match spools.is_empty() {
            true => load.clone(),
            false => pieces.except(|addressee| spools.contains_key(addressee)),
        };
        if let Some(taken) = unless(needs_more, take(ctx, origin, direct)).await {
            // Last, so that the repeats of a transaction that fails do not fill the spool.
            let (verdicts, progress) = taken?;
            let kept = Vec::from_iter(spools.into_values().map(|it| keep(ctx, it, &pieces)));
            let kept: Vec<_> =
                stream::iter(kept).buffer_unordered(KEPT_AT_ONCE).try_collect().await?;
            return Ok((verdicts, kept.into_iter().fold(progress, Progress::min)));
        }
        spools.extend(more.into_iter().map(|spool| (spool.addressee.clone(), spool)));
    }
}

/// As far as this worker has read the log.
pub async fn keeps_nothing_of(ctx: &Ctx, origin: &OwnedServerName) -> bool {
    keepers::of(ctx, origin).await.is_ok_and(|keepers| keepers.is_empty())
}

async fn keep(ctx: &Ctx, spool: Spool, pieces: &Pieces) -> Result<Progress> {
    let (items, typing) = pieces.only(&spool.addressee);
    let typed = timeout(TYPING_WITHIN, Box::pin(take(ctx, &spool.origin, typing))).await;
    if items.is_empty() {
        return Ok(if matches!(typed, Ok(Ok(_))) { Progress::Applied } else { Progress::Stored });
    }
    // A server that is over its quota is put off, and so keeps them itself.
    ctx.cluster.write(AddToSpool { spool, items }).await.map_err(Error::unavailable)?;
    Ok(Progress::Stored)
}

/// Runs until the cluster's network closes.
pub fn start(ctx: &Ctx) {
    let spools = Spools { ctx: ctx.clone(), pages: Places::new(PAGES_AT_ONCE) };
    run_tasks(ctx.cluster.clone(), ctx.feed.clone(), Arc::new(spools));
}

struct Spools {
    ctx: Ctx,
    pages: Places<OwnedServerName>,
}

impl Tasks for Spools {
    type Id = Spool;

    async fn list(&self, log: &Frontier, on: PartitionId, slots: &[Slot]) -> Result<Vec<Spool>> {
        match slots.contains(&on.0) {
            true => self.ctx.cluster.read_partition(log, on, ListSpools).await,
            false => Ok(Vec::new()),
        }
    }

    async fn run(&self, spool: &Spool, _: &Notify) {
        let (cluster, mut failing_since) = (&self.ctx.cluster, None);
        loop {
            let mut maps = cluster.watch_map();
            drop(
                maps.wait_for(|map| map.has_live_majority(map.partition_of(&spool.addressee)))
                    .await,
            );
            let place = self.pages.take(spool.origin.clone()).await;
            let payer = Some(halyard_protocol::Payer::server(&spool.origin));
            let page = Box::pin(paid_by(payer, take_page(&self.ctx, spool)));
            match cluster.unless_down(cluster.partition_of(&spool.addressee), page).await {
                Some(Ok(false)) => return,
                Some(Ok(true)) => failing_since = None,
                outcome => {
                    tracing::debug!(
                        ?spool,
                        ?outcome,
                        "events for a partition that is down are still waiting"
                    );
                    drop(place);
                    let failing_for = failing_since.get_or_insert_with(Instant::now).elapsed();
                    sleep(back_off(failing_for).min(LONGEST_PAUSE)).await;
                }
            }
        }
    }
}

/// Takes in the first items, as if their server had sent them now. Says whether there were any.
async fn take_page(ctx: &Ctx, spool: &Spool) -> Result<bool> {
    let log = ctx.feed.fresh().await?;
    let page = ctx.cluster.read(&log, ReadSpool { spool: spool.clone() }).await?;
    let (numbers, items): (Vec<u64>, Vec<Spooled>) = page.into_iter().unzip();
    if numbers.is_empty() {
        return Ok(false);
    }
    let is_taken = async |load| {
        Ok::<_, Error>(unless_refused(take(ctx, &spool.origin, load).await)?.is_some())
    };
    // A server may have been denied meanwhile. And an item that is refused must not take the others with it.
    if unless_refused(ctx.peers.admit(&spool.origin).await)?.is_some()
        && !is_taken(Load::from_iter(&items)).await?
    {
        for item in &items {
            is_taken(Load::from_iter([item])).await?;
        }
    }
    let taken = ctx.cluster.write(TakeFromSpool { spool: spool.clone(), numbers });
    stamped(Some(Stamp::of_job(log.position, &log)), taken).await.and(Ok(true))
}
