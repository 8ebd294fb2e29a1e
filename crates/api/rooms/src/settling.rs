//! Sees a room upgrade to its end, whatever became of its request. A job of the new room's
//! partition asks for that until a worker has done it.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use halyard_cluster::stamped;
use halyard_http::Ctx;
use halyard_model::{Membership, Position, Result, StateKey};
use halyard_protocol::{
    Stamp,
    history::ReadChanges,
    rooms::{AbandonRoom, CheckOrder, SendEvents},
    upgrades::{SettleUpgrade, Upgrade},
};
use ruma::{OwnedRoomId, RoomId, UserId};
use serde_json::Value;

use crate::{
    membership::MemberChange,
    upgrade::{TOMBSTONE, complete, move_addresses, read_content, tombstone},
};

/// The new rooms of this process's upgrades: those under way, and as `true` those that have ended
/// well and whose job has not asked since.
fn handled() -> MutexGuard<'static, BTreeMap<OwnedRoomId, bool>> {
    static HANDLED: Mutex<BTreeMap<OwnedRoomId, bool>> = Mutex::new(BTreeMap::new());
    HANDLED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// An upgrade whose request is being handled. Dropping it leaves the rest to the job.
pub struct UnderWay(pub Upgrade);

impl UnderWay {
    pub async fn begin(ctx: &Ctx, old: &RoomId, new: &RoomId, user: &UserId) -> Result<Self> {
        handled().insert(new.into(), false);
        let begun = Self(Upgrade {
            old: old.into(),
            new: new.into(),
            user: user.into(),
            worker: ctx.cluster.name().into(),
            begun: ctx.feed.current().position,
        });
        ctx.cluster.write(begun.0.clone()).await?;
        Ok(begun)
    }

    /// Nothing is left to do.
    pub fn end(self) {
        handled().insert(self.0.new.clone(), true);
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        if let mut handled = handled()
            && handled.get(&self.0.new) == Some(&false)
        {
            handled.remove(&self.0.new);
        }
    }
}

pub fn settle_upgrades(ctx: Ctx) {
    ctx.clone().cluster.network().on(move |SettleUpgrade(upgrade)| {
        let ctx = ctx.clone();
        async move {
            let has_ended = handled().get(&upgrade.new).copied();
            match has_ended {
                Some(false) => return Ok(false),
                Some(true) => _ = handled().remove(&upgrade.new),
                None => settle(&ctx, &upgrade).await?,
            }
            Ok(true)
        }
    });
}

/// Afterwards the old room has pointed to the new one, or nobody is in that, and so nobody can join it.
pub async fn settle(ctx: &Ctx, upgrade: &Upgrade) -> Result<()> {
    let Upgrade { old, new, user, begun, .. } = upgrade;
    // The request's tombstone cannot land after this, nor after a later write that refuses this.
    let bar = CheckOrder { room: old.clone(), draft: tombstone(user, new), is_write: true };
    let later = Stamp::of_job(begun.next(), &*ctx.feed.fresh().await?);
    match stamped(Some(later), ctx.cluster.write(bar)).await {
        Err(error) if !error.is_refusal() => return Err(error),
        _ => ctx.feed.fresh().await?,
    };
    complete(ctx, upgrade).await?;
    if read_content(ctx, old, TOMBSTONE).await?["replacement_room"] == new.as_str() {
        return stamped(Some(later), move_addresses(ctx, old, new, user)).await;
    }
    match pointed_at(ctx, upgrade).await? {
        Some(_) => Ok(()),
        None => give_up(ctx, upgrade).await,
    }
}

/// For a new room to which no tombstone points, or ever will.
pub async fn give_up(ctx: &Ctx, Upgrade { new, user, .. }: &Upgrade) -> Result<()> {
    if ctx.cluster.write(AbandonRoom { room: new.clone(), alias: None }).await? {
        return Ok(());
    }
    let leave = MemberChange::own(user, Membership::Leave, None).draft(ctx).await?;
    stamped(None, ctx.cluster.write(SendEvents::new(new.clone(), vec![leave]))).await
}

/// Where the upgrade's tombstone may have landed, also if it has been replaced or redacted since.
pub async fn pointed_at(
    ctx: &Ctx,
    Upgrade { old, new, user, begun, .. }: &Upgrade,
) -> Result<Option<Position>> {
    let (frontier, key) = (ctx.feed.current(), StateKey::new(TOMBSTONE, ""));
    let (mut upto, mut emptied) = (frontier.position, None);
    while *begun < upto {
        // Each read has only the key's last change.
        let query = ReadChanges { room: old.clone(), after: *begun, upto };
        let deltas = ctx.cluster.read(&frontier, query).await?.deltas;
        let Some(last) = deltas.into_iter().rfind(|delta| delta.value.key == key) else { break };
        if let Some(event) = last.value.new.filter(|event| event.sender == *user) {
            let content: Value = event.content.parse().unwrap_or_default();
            match content["replacement_room"].as_str() {
                Some(named) if named == new => return Ok(Some(last.position)),
                Some(_) => {}
                None => emptied = Some(last.position),
            }
        }
        upto = last.position.previous();
    }
    Ok(emptied)
}
