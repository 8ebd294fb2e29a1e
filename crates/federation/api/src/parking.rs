//! Stores the events of a transaction that cannot be judged yet, where putting it off would hold up
//! all else that its sender has for us. An errand then judges them.

use std::sync::LazyLock;

use halyard_http::{Ctx, Services};
use halyard_model::{Error, Json, Result};
use halyard_peers::Outage;
use halyard_protocol::errands::{
    AddErrand, Errand, Load, PassOver, PrepareErrand, Task, origin_of,
};
use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName, RoomId};
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::{
    branch::Branch,
    fetch::{Fetch, unless_refused},
    joining::stalled_join,
    room::{admit, servers},
    transaction::{Unplaced, Verdicts, judge},
};

/// As many as one transaction holds, so that the limits on a fetch mean the same.
const JUDGED_AT_ONCE: usize = 50;
/// For one room and server, beside the first.
const MAX_ERRANDS: usize = 100;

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
    let is_admitted =
        async || unless_refused(admit(ctx, room, origin).await).map(|it| it.is_some());
    let error = match judge(ctx, origin, room, events.clone()).await {
        Ok((verdicts, Unplaced { unjudged, unfetched })) => {
            PUT_OFF.remove(&key);
            if !unjudged.is_empty() && is_admitted().await? {
                park(ctx, origin, room, unjudged).await?;
            }
            refetch_later(ctx, origin, room, unfetched).await?;
            return Ok(verdicts);
        }
        Err(error @ Error::Unavailable(_)) => error,
        Err(error) => return Err(error),
    };
    let (now, earlier) = (Instant::now(), PUT_OFF.get(&key));
    let outage = Outage::after_failure(earlier, now);
    PUT_OFF.insert(key, outage);
    if error != stalled_join() && (outage.may_soon_end(now) || !is_admitted().await?) {
        return Err(error);
    }
    park(ctx, origin, room, events.iter().map(|event| Json::from(&**event)).collect()).await?;
    Ok(Verdicts::new())
}

async fn park(ctx: &Ctx, origin: &OwnedServerName, room: &RoomId, items: Vec<Json>) -> Result<()> {
    store(ctx, origin, room, items, |errand, items| ctx.cluster.write(AddErrand { errand, items }))
        .await
}

/// Stores what waits behind a branch that is about to be committed. Once it is, a repeat fetches nothing,
/// and so would not find those events again.
pub async fn park_ahead(fetch: &Fetch<'_>, branch: &Branch) -> Result<()> {
    let Fetch { services, server, room, .. } = fetch;
    let items = Vec::from_iter(branch.waiting().events.into_iter().rev().map(|event| event.pdu));
    if items.is_empty() {
        return Ok(());
    }
    let prepare = |errand, items| services.cluster.write(PrepareErrand { errand, items });
    store(services, server, room, items, prepare).await
}

/// A server in the room, which could as well fill the disk with valid events, gets further errands
/// when one is full. Any other is then put off.
async fn store<Added: Future<Output = Result<()>>>(
    services: &Services,
    origin: &OwnedServerName,
    room: &RoomId,
    items: Vec<Json>,
    add: impl Fn(Errand, Vec<Json>) -> Added,
) -> Result<()> {
    let (mut parts, mut page) = (vec![items], 0);
    while let Some(mut items) = parts.pop() {
        let bytes = items.iter().map(|item| item.as_str().len() as u64).sum();
        if items.len() > 1 && !(Load { last_added_ms: 0, items: items.len() as u64, bytes }).fits()
        {
            let later = items.split_off(items.len() / 2);
            parts.extend([later, items]);
            continue;
        }
        let subject = if page == 0 { origin.to_string() } else { format!("{origin} {page}") };
        match add(Errand::new(room, Task::Judge, subject), items.clone()).await {
            Err(Error::Refused { status: 413, .. })
                if page < MAX_ERRANDS && servers(services, room).await?.contains(origin) =>
            {
                parts.push(items);
                page += 1;
            }
            Err(error) if error.is_refusal() => return Err(Error::unavailable(error)),
            added => added?,
        }
    }
    Ok(())
}

/// A server may refuse history for good, so it is not put off when this errand is full.
async fn refetch_later(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: &RoomId,
    items: Vec<Json>,
) -> Result<()> {
    if !items.is_empty() {
        let errand = Errand::new(room, Task::Refetch, origin);
        unless_refused(ctx.cluster.write(AddErrand { errand, items }).await)?;
    }
    Ok(())
}

/// Tells the room of the unchecked events that lie just behind a branch, and returns them, oldest first.
pub async fn pass_over(ctx: &Ctx, room: &RoomId, branch: &Branch) -> Result<Vec<Json>> {
    let events = branch.waiting().events;
    let pdus = Vec::from_iter(events.iter().rev().map(|event| event.pdu.clone()));
    if !events.is_empty() {
        unless_refused(ctx.cluster.write(PassOver { room: room.into(), events }).await)?;
    }
    Ok(pdus)
}

/// Returns the events that must go on waiting.
pub async fn judge_again(
    ctx: &Ctx,
    Errand { room, task, subject }: &Errand,
    events: Vec<Json>,
) -> Result<Vec<Json>> {
    let (origin, mut left) =
        (origin_of(subject).try_into().map_err(Error::invalid_param)?, Vec::new());
    for events in events.chunks(JUDGED_AT_ONCE) {
        match judge(ctx, &origin, room, events.iter().map(Json::to_raw).collect()).await {
            Ok((_, Unplaced { unjudged, unfetched })) if *task == Task::Refetch => {
                left.extend(unjudged.into_iter().chain(unfetched))
            }
            Ok((_, Unplaced { unjudged, unfetched })) => {
                left.extend(unjudged);
                refetch_later(ctx, &origin, room, unfetched).await?;
            }
            Err(_) => left.extend_from_slice(events),
        }
    }
    Ok(left)
}
