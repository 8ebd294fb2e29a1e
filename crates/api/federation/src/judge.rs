//! Judges the events that one server has sent for one room: checks them, fetches what they lack, and
//! commits them. It reports those that may get a place later, and stores none of those itself.

use std::{collections::BTreeMap, sync::LazyLock, time::Duration};

use halyard_http::{Ctx, Services};
use halyard_identity::rules_of;
use halyard_model::{Error, Json, Membership, Result};
use halyard_peers::Pdu;
use halyard_protocol::{
    errands::{AddErrand, Errand, Task},
    forks::ReadAbsence,
    licences::Voucher,
    purging::Block,
    rooms::{ReadRoomVersion, ReceiveFrom, Received, Source},
    unchecked::FindUnplaced,
};
use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, RoomVersionId, ServerName};
use serde_json::value::RawValue;
use tokio::time::timeout;

use crate::{
    backfill::backfill,
    branch::Branch,
    fetch::{Fetch, Rejected, removed_user, stripped_state::mend_state},
    handshake::is_any_asked_for,
    invites::receive_withdrawal,
    originals::restore_originals,
    refusals::unless_refused,
    rejoiners::doubt_devices,
    room::{admit, is_resident, not_resident, servers},
    shut_out,
};

const MAX_ABSENCE_PAGES: usize = 10;
const MAX_ABSENCE_TIME: Duration = Duration::from_secs(20);

/// The versions of rooms that have taken events, after which a version is fixed. A server sends its
/// next transaction only after the answer, so each read before the write would slow its backlog.
static VERSIONS: LazyLock<Cache<OwnedRoomId, RoomVersionId>> = LazyLock::new(|| Cache::new(50_000));

pub type Verdicts = BTreeMap<OwnedEventId, Result<(), String>>;

/// The events that may get a place later.
#[derive(Default)]
pub struct Unplaced {
    /// For want of a key.
    pub unjudged: Vec<Json>,
    /// Those whose history the sending server did not give: its own, or any while we are outside.
    pub unfetched: Vec<Json>,
    /// We had no member in the room, so any of the events may fare better after a join.
    pub is_outside: bool,
    /// None was judged, since they may follow a join or a knock that one of our users is still making.
    pub is_behind_handshake: bool,
}

/// For when events would have let a user of ours into a blocked room. See [`crate::outside`].
async fn settle_now(ctx: &Ctx, room: &RoomId) -> Result<()> {
    let (errand, items) = (Errand::new(room, Task::Follow, ""), vec![Json::of(&ctx.server_name)]);
    unless_refused(ctx.cluster.write(AddErrand { errand, items }).await).map(drop)
}

pub fn has_taken_events(room: &RoomId) -> bool {
    VERSIONS.get(room).is_some()
}

async fn read_version(services: &Services, room: &RoomId) -> Result<Option<RoomVersionId>> {
    services.read(ReadRoomVersion { room: room.into() }).await
}

pub async fn judge(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: &RoomId,
    events: Vec<Box<RawValue>>,
) -> Result<(Verdicts, Unplaced)> {
    let mut version = VERSIONS.get(room);
    if version.is_none() {
        version = read_version(ctx, room).await?;
    }
    if version.is_none() {
        if is_any_asked_for(ctx, room).await? {
            let unplaced = Unplaced { is_behind_handshake: true, ..Unplaced::default() };
            return Ok((Verdicts::new(), unplaced));
        }
        // One may just have ended.
        version = read_version(ctx, room).await?;
    }
    // Without the room's version, its events have no ids to report on.
    let Some(version) = version else {
        return Ok((Verdicts::new(), Unplaced { is_outside: true, ..Unplaced::default() }));
    };
    let room = room.to_owned();
    let rules = rules_of(&version)?;
    let mut checked = ctx.peers.check_events(&room, &rules, events).await.settled()?;
    restore_originals(ctx, &room, &rules, origin, &mut checked.passed).await?;
    let mut verdicts: Verdicts =
        checked.passed.iter().map(|event| (event.signed.id.clone(), Ok(()))).collect();
    let unjudged = Vec::from_iter(checked.unchecked.into_iter().map(|event| event.signed.pdu));
    let mut unplaced = Unplaced { unjudged, ..Unplaced::default() };
    let newest = checked.passed.last().map(|event| event.signed.id.clone());
    let hosted = checked.passed.iter().filter(|event| {
        event.membership() == Some((&event.sender, Membership::Join))
            && event.sender.server_name() != origin
            && !ctx.is_local(&event.sender)
    });
    let hosted = hosted.map(|event| event.signed.id.clone()).collect();
    let rejected =
        match commit(ctx, origin, room.clone(), version, checked.passed, &mut unplaced).await {
            Ok(_) if unplaced.is_behind_handshake => return Ok((Verdicts::new(), unplaced)),
            Ok(rejected) => rejected,
            Err(error) if error.is_refusal() => {
                if error == Block::refusal() {
                    settle_now(ctx, &room).await?;
                }
                verdicts.keys().map(|id| (id.clone(), error.to_string())).collect()
            }
            Err(error) => return Err(error),
        };
    unless_refused(doubt_devices(ctx, &room, hosted).await)?;
    if let Some(newest) = newest {
        mend_state(ctx, origin, &room, &rules, &newest, !rejected.is_empty());
    }
    note_rejections(&mut verdicts, origin, rejected);
    for (id, why) in checked.dropped {
        tracing::debug!(%origin, ?id, %why, "dropped an event");
        verdicts.extend(id.map(|id| (id, Err(why.to_string()))));
    }
    Ok((verdicts, unplaced))
}

/// The same [without a fence](crate::unfenced), if the events are `origin`'s own and sound, and lack nothing.
pub async fn judge_vouched(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    events: Vec<Box<RawValue>>,
    voucher: Voucher,
) -> Option<Verdicts> {
    // The store checks the version, so it may be read without a fence too.
    let read = async || {
        let query = ReadRoomVersion { room: room.clone() };
        Box::pin(ctx.cluster.read(&ctx.feed.current(), query)).await.ok()?
    };
    let version = match VERSIONS.get(&room) {
        Some(version) => version,
        None => read().await?,
    };
    let count = events.len();
    let rules = rules_of(&version).ok()?;
    let events = ctx.peers.check_events(&room, &rules, events).await.settled().ok()?.passed;
    let is_own = |event: &Pdu| !event.fails_hash && event.sender.server_name() == origin;
    (events.len() == count && events.iter().all(is_own)).then_some(())?;
    let mut verdicts: Verdicts = events.iter().map(|it| (it.signed.id.clone(), Ok(()))).collect();
    let newest = events.last()?.signed.id.clone();
    let command = command_for(ctx, origin, &room, version.clone(), events).await.ok()?;
    let refuse = async || Err(Error::unavailable("the voucher was refused"));
    let Received::Done { rejected } =
        ctx.cluster.write_vouched(command, voucher, refuse).await.ok()?
    else {
        return None;
    };
    VERSIONS.insert(room.clone(), version);
    mend_state(ctx, origin, &room, &rules, &newest, !rejected.is_empty());
    note_rejections(&mut verdicts, origin, rejected);
    Some(verdicts)
}

fn note_rejections(verdicts: &mut Verdicts, origin: &ServerName, rejected: Rejected) {
    for (id, why) in rejected {
        tracing::debug!(%origin, %id, why, "refused an event");
        verdicts.entry(id).and_modify(|verdict| *verdict = Err(why));
    }
}

async fn command_for(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: &OwnedRoomId,
    version: RoomVersionId,
    events: Vec<Pdu>,
) -> Result<ReceiveFrom> {
    let receive =
        shut_out::mark(ctx, Branch::new(events).command(room, Source::Transaction)).await?;
    Ok(ReceiveFrom { server: origin.clone(), version, receive })
}

async fn commit(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    version: RoomVersionId,
    events: Vec<Pdu>,
    unplaced: &mut Unplaced,
) -> Result<Rejected> {
    if events.is_empty() {
        return Ok(Vec::new());
    }
    let command = command_for(ctx, origin, &room, version.clone(), events.clone()).await?;
    let first_try = ctx.cluster.write(command).await;
    if let Some(Received::Done { rejected }) = unless_refused(first_try)? {
        VERSIONS.insert(room, version);
        return Ok(rejected);
    }
    // The events may follow a join that is about to be committed, and then lack nothing.
    if is_any_asked_for(ctx, &room).await? {
        unplaced.is_behind_handshake = true;
        return Ok(Vec::new());
    }
    fetch_and_commit(ctx, origin, room, version, events, unplaced).await
}

async fn fetch_and_commit(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    version: RoomVersionId,
    mut events: Vec<Pdu>,
    unplaced: &mut Unplaced,
) -> Result<Rejected> {
    if read_version(ctx, &room).await?.ok_or_else(|| not_resident(&room))? != version {
        VERSIONS.remove(&room);
        return Err(Error::unavailable("the events were checked by another version's rules"));
    }
    let members = servers(ctx, &room).await?;
    let is_outside = !members.contains(&ctx.server_name);
    unplaced.is_outside = is_outside;
    if is_outside {
        events = withdraw(ctx, origin, &room, &version, events).await?;
        // A member's events may be a merge that undoes the removal of our last user.
        if events.is_empty() || !members.contains(origin) {
            return Ok(refuse(events, "this server is not in the room"));
        }
    }
    let mut branch = Branch::new(events.clone());
    admit(ctx, &room, origin).await?;
    if let Ok(filled) = timeout(MAX_ABSENCE_TIME, fill_absence(ctx, &room, &events)).await {
        filled?;
    }
    let place = ctx.peers.place_to_fetch(origin, &room).await;
    let (services, server, rules) = (ctx.clone(), origin.clone(), rules_of(&version)?);
    let in_room = room.clone();
    // A long fetch outlives the sender's patience. Its next try then finds the work done.
    let fetching = tokio::spawn(halyard_cluster::paid_by(halyard_cluster::payer(), async move {
        let _place = place;
        let fetch = Fetch { services: &services, server, room: in_room, rules, is_news: true };
        fetch.commit(&mut branch, Source::Transaction).await.map(|rejected| (rejected, branch))
    }));
    let (mut rejected, branch) = fetching.await.map_err(Error::unavailable)??;
    let ids = events.iter().map(|event| event.signed.id.clone()).collect();
    let waiting = ctx.read(FindUnplaced { room: room.clone(), events: ids }).await?;
    let waiting = events.iter().filter(|event| waiting.contains(&event.signed.id));
    unplaced.unjudged.extend(waiting.map(|event| event.signed.pdu.clone()));
    events.retain(|event| !branch.holds(&event.signed.id));
    // What was committed may have taken us out of the room.
    if !events.is_empty() && !is_resident(ctx, &room).await? {
        events = withdraw(ctx, origin, &room, &version, events).await?;
    }
    // Outside the room we are refused what a rejoin may bring.
    let kept = events.iter().filter(|it| is_outside || it.sender.server_name() == origin);
    // An inviter's withdrawal is no part of the room, so it has no history to wait for.
    let kept = kept.filter(|it| it.auth_events.len() > 1 || removed_user(ctx, it).is_none());
    // A copy without its content would come to stand for the event.
    unplaced
        .unfetched
        .extend(kept.filter(|it| !it.fails_hash).map(|event| event.signed.pdu.clone()));
    rejected.extend(refuse(events, "its history could not be fetched"));
    Ok(rejected)
}

/// Fetches what happened while we were away, as far back as `events` if they are part of it. They then
/// have their place as history. If no server gives it, they are judged like a side of a split.
async fn fill_absence(services: &Services, room: &RoomId, events: &[Pdu]) -> Result<()> {
    let events = Vec::from_iter(events.iter().map(|event| event.signed.clone()));
    for _ in 0..MAX_ABSENCE_PAGES {
        let gap = services.read(ReadAbsence { room: room.into(), events: events.clone() }).await?;
        let Some(gap) = gap else { break };
        if backfill(services, room, gap).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Takes the events that end an invite or a knock in a room that we are not in. Returns the others.
async fn withdraw(
    services: &Services,
    origin: &ServerName,
    room: &RoomId,
    version: &RoomVersionId,
    events: Vec<Pdu>,
) -> Result<Vec<Pdu>> {
    let mut others = Vec::new();
    for event in events {
        let taken = receive_withdrawal(services, origin, room, version, event.clone()).await;
        others.extend(unless_refused(taken)?.is_none().then_some(event));
    }
    Ok(others)
}

fn refuse(events: Vec<Pdu>, why: &str) -> Rejected {
    events.into_iter().map(|event| (event.signed.id, why.to_owned())).collect()
}
