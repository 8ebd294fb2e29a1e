//! Takes in a transaction: each room's events as one commit, and all rooms at once.
//!
//! The answer is 200 only when every event in it is committed or refused for good. Otherwise it is
//! a 5xx, and the sender repeats the transaction, which has no second effect.

use std::collections::{BTreeMap, HashMap};

use futures::future::join_all;
use halyard_http::{ApiResult, Ctx, Services, Signed};
use halyard_identity::{event_id, rules_of};
use halyard_model::{Error, Result};
use halyard_peers::Pdu;
use halyard_protocol::rooms::{AdmitServer, ReadRoomVersion, Received, Source};
use ruma::{
    OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, RoomVersionId, ServerName,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    branch::Branch,
    edus,
    fetch::{Fetch, Rejected, unless_refused},
    invites::receive_withdrawal,
    joining::await_joins,
    originals::restore_originals,
    room::is_resident,
};

const MAX_PDUS: usize = 50;
const MAX_EDUS: usize = 100;

type Verdicts = BTreeMap<OwnedEventId, Result<(), String>>;

pub async fn receive(ctx: Ctx, request: Signed<send::Request>) -> ApiResult<send::Response> {
    let Signed { origin, body } = request;
    if body.pdus.len() > MAX_PDUS || body.edus.len() > MAX_EDUS {
        let message = format!("A transaction may hold {MAX_PDUS} PDUs and {MAX_EDUS} EDUs");
        return Err(Error::invalid_param(message).into());
    }
    metrics::counter!("halyard_federation_pdus_received_total").increment(body.pdus.len() as u64);
    let (for_rooms, for_accounts) = edus::sort(&origin, body.edus);
    let rooms = async {
        let rooms = by_room(body.pdus).into_iter();
        // One room's failure does not cut the others short.
        let verdicts = join_all(rooms.map(|(room, events)| into_room(&ctx, &origin, room, events)));
        let verdicts = verdicts.await;
        // After the events, which may be the joins that entitle their senders.
        edus::into_rooms(&ctx, &origin, for_rooms).await?;
        verdicts.into_iter().collect::<Result<Vec<_>>>()
    };
    let (verdicts, accounts) =
        futures::join!(rooms, halyard_account_api::receive_edus(&ctx, &origin, for_accounts));
    accounts?;
    Ok(send::Response::new(verdicts?.into_iter().flatten().collect()))
}

fn by_room(events: Vec<Box<RawValue>>) -> HashMap<OwnedRoomId, Vec<Box<RawValue>>> {
    #[derive(Deserialize)]
    struct InRoom {
        room_id: OwnedRoomId,
    }

    let mut rooms = HashMap::<_, Vec<_>>::new();
    for event in events {
        if let Ok(InRoom { room_id }) = serde_json::from_str(event.get()) {
            rooms.entry(room_id).or_default().push(event);
        }
    }
    rooms
}

/// Fails only if it is worth trying again.
async fn into_room(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    events: Vec<Box<RawValue>>,
) -> Result<Verdicts> {
    let version = match admit_or_await(ctx, &room, origin).await {
        Ok(Some(version)) => version,
        // Without the room's version, its events have no ids to report on.
        Ok(None) => return Ok(Verdicts::new()),
        Err(denial) if denial.is_refusal() => return deny(ctx, room, &events, &denial).await,
        Err(error) => return Err(error),
    };
    let rules = rules_of(&version)?;
    let mut checked = ctx.peers.check_events(&room, &rules, events).await.settled()?;
    restore_originals(ctx, &room, &rules, origin, &mut checked.passed).await?;
    let mut verdicts: Verdicts =
        checked.passed.iter().map(|event| (event.signed.id.clone(), Ok(()))).collect();
    let rejected = match commit(ctx, origin, room, version, checked.passed).await {
        Ok(rejected) => rejected,
        Err(error) if error.is_refusal() => {
            verdicts.keys().map(|id| (id.clone(), error.to_string())).collect()
        }
        Err(error) => return Err(error),
    };
    for (id, why) in rejected {
        tracing::debug!(%origin, %id, why, "refused an event");
        verdicts.entry(id).and_modify(|verdict| *verdict = Err(why));
    }
    for (id, why) in checked.dropped {
        tracing::debug!(%origin, ?id, %why, "dropped an event");
        verdicts.extend(id.map(|id| (id, Err(why.to_string()))));
    }
    Ok(verdicts)
}

async fn admit_or_await(
    services: &Services,
    room: &RoomId,
    origin: &ServerName,
) -> Result<Option<RoomVersionId>> {
    let admit = || services.read(AdmitServer { room: room.into(), server: origin.into() });
    if let Some(version) = admit().await? {
        return Ok(Some(version));
    }
    await_joins(services, room).await?;
    admit().await
}

async fn deny(
    services: &Services,
    room: OwnedRoomId,
    events: &[Box<RawValue>],
    denial: &Error,
) -> Result<Verdicts> {
    let rules = services.read(ReadRoomVersion { room }).await?.and_then(|version| version.rules());
    let id =
        |event: &RawValue| event_id(&serde_json::from_str(event.get()).ok()?, rules.as_ref()?).ok();
    Ok(events.iter().filter_map(|event| Some((id(event)?, Err(denial.to_string())))).collect())
}

async fn commit(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    version: RoomVersionId,
    events: Vec<Pdu>,
) -> Result<Rejected> {
    if events.is_empty() {
        return Ok(Vec::new());
    }
    let mut branch = Branch::new(events.clone());
    let first_try = ctx.cluster.write(branch.command(&room, Source::Transaction)).await;
    if let Some(Received::Done { rejected }) = unless_refused(first_try)? {
        return Ok(rejected);
    }
    await_joins(ctx, &room).await?;
    if !is_resident(ctx, &room).await? {
        return from_outside(ctx, &room, &version, events).await;
    }
    let turn = ctx.peers.fetch_turn(origin).await;
    let (ctx, server, rules) = (ctx.clone(), origin.clone(), rules_of(&version)?);
    // A long fetch outlives the sender's patience. Its next try then finds the work done.
    let fetching = tokio::spawn(async move {
        let _turn = turn;
        let fetch = Fetch { services: &ctx, server, room, rules, is_news: true };
        let mut rejected = fetch.commit(&mut branch, Source::Transaction).await?;
        let given_up =
            events.into_iter().map(|event| event.signed.id).filter(|id| !branch.holds(id));
        rejected.extend(given_up.map(|id| (id, "its history could not be fetched".to_owned())));
        Ok(rejected)
    });
    fetching.await.map_err(Error::unavailable)?
}

async fn from_outside(
    services: &Services,
    room: &RoomId,
    version: &RoomVersionId,
    events: Vec<Pdu>,
) -> Result<Rejected> {
    let mut rejected = Vec::new();
    for event in events {
        let id = event.signed.id.clone();
        if unless_refused(receive_withdrawal(services, room, version, event).await)?.is_none() {
            rejected.push((id, "this server is not in the room".to_owned()));
        }
    }
    Ok(rejected)
}
