//! Takes in a transaction: each room's events as one commit, and all rooms at once.

use std::collections::HashMap;

use futures::future::join_all;
use halyard_http::Ctx;
use halyard_model::Result;
use halyard_protocol::{rooms::AdmitServer, spool::Progress};
use ruma::{OwnedRoomId, OwnedServerName, api::federation::transactions::edu::Edu, serde::Raw};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;

use crate::{
    edus::{self, ForRooms, RoomEdus},
    inbox::judge_or_park,
    judge::{Verdicts, has_taken_events},
};

/// A transaction's contents, or a part of them.
#[derive(Clone, Default)]
pub struct Load {
    pub pdus: Vec<Box<RawValue>>,
    pub edus: Vec<Raw<Edu>>,
}

/// Needs the partition of each room and user that it is for.
pub async fn take(ctx: &Ctx, origin: &OwnedServerName, body: Load) -> Result<(Verdicts, Progress)> {
    let (for_rooms, for_accounts) = edus::sort(ctx, origin, body.edus);
    let rooms = async {
        let rooms = by_room(body.pdus, for_rooms).into_iter();
        let rooms = rooms.map(|(room, part)| into_room(ctx, origin, room, part));
        // One room's failure does not cut the others short.
        join_all(rooms).await.into_iter().collect::<Result<Vec<_>>>()
    };
    let (verdicts, accounts) =
        futures::join!(rooms, halyard_account_api::receive_edus(ctx, origin, for_accounts));
    let progress = accounts?;
    Ok((verdicts?.into_iter().flatten().collect(), progress))
}

/// What a transaction holds for one room.
#[derive(Default)]
pub struct Part {
    pub events: Vec<Box<RawValue>>,
    has_state: bool,
    edus: Option<RoomEdus>,
}

pub fn by_room(events: Vec<Box<RawValue>>, edus: ForRooms) -> HashMap<OwnedRoomId, Part> {
    #[derive(Deserialize)]
    struct InRoom {
        room_id: OwnedRoomId,
        state_key: Option<IgnoredAny>,
    }

    let mut rooms = HashMap::<_, Part>::new();
    for event in events {
        if let Ok(InRoom { room_id, state_key }) = serde_json::from_str(event.get()) {
            let part = rooms.entry(room_id).or_default();
            part.has_state |= state_key.is_some();
            part.events.push(event);
        }
    }
    edus.into_iter().for_each(|(room, edus)| rooms.entry(room).or_default().edus = Some(edus));
    rooms
}

/// Fails only if it is worth trying again.
async fn into_room(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: OwnedRoomId,
    Part { events, has_state, edus }: Part,
) -> Result<Verdicts> {
    // The events may be the joins that entitle the EDUs' senders, or an ACL that denies them.
    let edus_follow = has_state || !has_taken_events(&room);
    let before = if has_state && edus.is_some() { Some(ctx.feed.fresh().await?) } else { None };
    let taking_events = async {
        if events.is_empty() {
            return Ok(Verdicts::new());
        }
        judge_or_park(ctx, origin, &room, events).await
    };
    let taking_edus = async {
        let Some(edus) = edus else { return Ok(()) };
        let frontier = ctx.feed.fresh().await?;
        let admit = AdmitServer { room: room.clone(), server: origin.clone() };
        match ctx.cluster.read(&frontier, admit).await {
            Ok(Some(_)) => {
                edus::into_room(ctx, origin, before.as_deref(), &frontier, &room, edus).await
            }
            Ok(None) => edus::park_receipts(ctx, origin, &room, edus.into_receipts()).await,
            Err(error) if error.is_refusal() => Ok(()),
            Err(error) => Err(error),
        }
    };
    if edus_follow {
        let verdicts = taking_events.await?;
        return taking_edus.await.and(Ok(verdicts));
    }
    let (verdicts, taken) = futures::join!(taking_events, taking_edus);
    taken.and(verdicts)
}
