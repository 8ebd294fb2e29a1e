//! Finds what Synapse has purged of a room since it was copied.

use std::{collections::HashSet, fmt::Display};

use anyhow::Result;
use halyard_model::Cursor;
use halyard_protocol::{
    history::ReadTimeline,
    moving::{ListHeld, RoomStep},
};
use ruma::OwnedEventId;

use super::{
    Room,
    ending::{EVENTS_A_STEP, pruning},
    event,
};
use crate::{Pass, database::Parameter};

/// Starts the note on a message that Synapse is to cut down in place.
pub const EXPIRING: &str = "expiring ";
/// They fit in one step of a purge, however large they are.
const UNLISTED_A_STEP: usize = 16;
const ENTRIES_A_PAGE: u32 = 500;

/// The steps that purge it here too. The room has placed `surplus` more events than Synapse now has.
pub async fn steps(pass: &Pass, room: &Room, mut surplus: i64) -> Result<Vec<RoomStep>> {
    let (mut unplaced, mut skipped) = (HashSet::new(), 0);
    let (mut pruned, mut state) = (Vec::new(), Vec::new());
    while surplus != 0 {
        let held = pass.target.read(ListHeld { room: room.id.clone(), skipped }).await?;
        let Some(mut held) = held.filter(|held| !held.is_empty()) else { break };
        skipped += held.len() as u32;
        let sql = "SELECT event_id FROM events WHERE event_id = ANY($1) AND NOT outlier";
        let placed =
            pass.database.rows(sql, &[Parameter::texts(held.iter().map(|it| &it.id))]).await?;
        let placed = HashSet::<OwnedEventId>::from_iter(placed.into_iter().map(|(id,)| id));
        held.retain(|event| event.is_placed && !placed.contains(&event.id));
        surplus -= held.len() as i64;
        unplaced.extend(held.iter().map(|event| event.id.clone()));
        for event in held {
            if event.is_state { &mut state } else { &mut pruned }.push(event.id);
        }
    }
    // A purge keeps state. But it may have taken a redaction which had already cut that down.
    let cutting = cutting_down(pass, room, &state).await?;
    let oldest = count_oldest(pass, room, &unplaced).await?;
    let unlisting = (0..oldest)
        .step_by(UNLISTED_A_STEP)
        .map(|done| RoomStep::Unlist(UNLISTED_A_STEP.min(oldest - done)));
    Ok(pruning(&pruned, None).chain(cutting).chain(unlisting).collect())
}

/// The steps for what Synapse may have cut down in place since an earlier pass: messages that expire,
/// and the member events of an erased user, who also forgets the room.
pub async fn expired(pass: &Pass, room: &Room) -> Result<Vec<RoomStep>> {
    if room.notes.is_empty() {
        return Ok(Vec::new());
    }
    let sql = "SELECT event_id FROM room_memberships WHERE room_id = $1 AND forgotten = 1";
    let forgotten: Vec<(String,)> = pass.database.rows(sql, &[Parameter::text(&room.id)]).await?;
    let expiring = room.notes.keys().filter_map(|name| name.strip_prefix(EXPIRING));
    let events = Vec::from_iter(expiring.chain(forgotten.iter().map(|(id,)| &**id)));
    cutting_down(pass, room, &events).await
}

async fn cutting_down(pass: &Pass, room: &Room, ids: &[impl Display]) -> Result<Vec<RoomStep>> {
    let mut steps = Vec::new();
    for some in ids.chunks(EVENTS_A_STEP) {
        let events = event::read(pass, room, "event_id", Parameter::texts(some)).await?;
        let lengths = events.into_iter().map(|it| (it.signed.id, it.signed.pdu.as_str().len()));
        steps.push(RoomStep::CutDown(lengths.collect()));
    }
    Ok(steps)
}

/// How many of these events the timeline begins with. Any that came late stays in it, without content.
async fn count_oldest(pass: &Pass, room: &Room, events: &HashSet<OwnedEventId>) -> Result<usize> {
    let (mut after, mut count) = (Cursor::START, 0);
    while count < events.len() {
        let page = pass.target.call(|cluster| async move {
            let log = cluster.frontier().await?;
            let (room, before) = (room.id.clone(), Cursor::end_of(log.position));
            let next =
                ReadTimeline { room, after, before, backwards: false, limit: ENTRIES_A_PAGE };
            Ok(cluster.read(&log, next).await?.entries)
        });
        let page = page.await?;
        let found = page.iter().take_while(|it| events.contains(&it.event.event.id)).count();
        count += found;
        let Some(last) = page.last().filter(|_| found == page.len()) else { break };
        after = last.cursor;
    }
    Ok(count)
}
