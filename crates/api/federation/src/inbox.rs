//! Sees to it that every event which gets 200 is committed, refused for good, or in its room's
//! [inbox](halyard_protocol::inbox), and judges those again.
//!
//! A 503 would do as well, but it holds up all else that the sender has for us. An event leaves one
//! tray only after it has been committed, refused, or stored in another.

use std::sync::LazyLock;

use halyard_http::Ctx;
use halyard_model::{Error, Hint, Json, Result};
use halyard_peers::Outage;
use halyard_protocol::inbox::{Awaits, Park, ReadTray, Tray, Unpark};
use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName, RoomId};
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::{
    judge::{Unplaced, Verdicts, judge},
    refusals::unless_refused,
    room::admit,
};

static PUT_OFF: LazyLock<Cache<(OwnedServerName, OwnedRoomId), Outage>> =
    LazyLock::new(|| Cache::new(10_000));

/// Fails only if the sender should try again.
pub async fn judge_or_park(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: &RoomId,
    events: Vec<Box<RawValue>>,
) -> Result<Verdicts> {
    let key = (origin.clone(), room.to_owned());
    let all = || events.iter().map(|event| Json::from(&**event)).collect();
    let (verdicts, unplaced) = match judge(ctx, origin, room, events.clone()).await {
        Ok(judged) => {
            PUT_OFF.remove(&key);
            judged
        }
        Err(error @ Error::Unavailable(_)) => {
            let now = Instant::now();
            let outage = Outage::after_failure(PUT_OFF.get(&key), now);
            PUT_OFF.insert(key, outage);
            if outage.may_soon_end(now) || !is_admitted(ctx, room, origin).await? {
                return Err(error);
            }
            (Verdicts::new(), Unplaced { unjudged: all(), ..Unplaced::default() })
        }
        Err(error) => return Err(error),
    };
    for (awaits, events) in by_tray(unplaced, all) {
        keep(ctx, Park { tray: Tray::new(room, origin, awaits), events, is_quiet: false }).await?;
    }
    Ok(verdicts)
}

/// Outside a room, a verdict rests on no state or a stale one. So a join must judge `all` again.
fn by_tray(unplaced: Unplaced, all: impl Fn() -> Vec<Json>) -> [(Awaits, Vec<Json>); 3] {
    [
        (Awaits::Answer, unplaced.unjudged),
        (Awaits::History, unplaced.unfetched),
        (Awaits::Entry, if unplaced.is_outside { all() } else { Vec::new() }),
    ]
}

async fn is_admitted(ctx: &Ctx, room: &RoomId, origin: &OwnedServerName) -> Result<bool> {
    Ok(unless_refused(admit(ctx, room, origin).await)?.is_some())
}

/// Events that lack a key have not faced the room's ACL yet.
async fn keep(ctx: &Ctx, command: Park) -> Result<()> {
    let Park { tray: Tray { room, origin, awaits }, events, .. } = &command;
    if events.is_empty() || *awaits == Awaits::Answer && !is_admitted(ctx, room, origin).await? {
        return Ok(());
    }
    // A server that is over its quota is put off, and so keeps the events itself.
    ctx.cluster.write(command).await.map_err(Error::unavailable)
}

/// Goes once through the first `count` events of a tray, as if their server had sent them again.
pub async fn judge_again(ctx: &Ctx, tray: Tray, count: u64) -> Result<()> {
    let (mut from, mut judged) = (0, 0);
    while judged < count {
        let page = ctx.read(ReadTray { tray: tray.clone(), from }).await?;
        let Some((last, _)) = page.last() else { break };
        (from, judged) = (last + 1, judged + page.len() as u64);
        if let Err(error) = judge_page(ctx, &tray, page).await {
            tracing::debug!(?tray, %error, "events go on waiting");
        }
    }
    Ok(())
}

async fn judge_page(ctx: &Ctx, tray: &Tray, mut page: Vec<(u64, Json)>) -> Result<()> {
    let events = Vec::from_iter(page.iter().map(|(_, event)| event.clone()));
    let raw = events.iter().map(Json::to_raw).collect();
    let (_, unplaced) = judge(ctx, &tray.origin, &tray.room, raw).await?;
    for (awaits, mut waiting) in by_tray(unplaced, || events.clone()) {
        let stays = awaits == tray.awaits;
        if stays {
            page.retain(|(_, event)| !waiting.contains(event));
            waiting.retain(|event| !events.contains(event));
        }
        let tray = Tray { awaits, ..tray.clone() };
        keep(ctx, Park { tray, events: waiting, is_quiet: stays }).await?;
    }
    if page.is_empty() {
        return Ok(());
    }
    let events = page.iter().map(|(place, event)| (*place, Hint::of(event.as_str()))).collect();
    ctx.cluster.write(Unpark { tray: tray.clone(), events }).await
}
