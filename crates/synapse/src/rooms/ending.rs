//! What a room gets only once the move is sure to end, since no later pass could take it back.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use halyard_model::{Json, Transaction};
use halyard_protocol::{moving::RoomStep, purging::ShutRoom, rooms::Draft};
use itertools::Itertools;
use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedRoomId};
use serde_json::json;

use super::ROOMS_AT_ONCE;
use crate::{Pass, target::unless_refused};

pub const EVENTS_A_STEP: usize = 128;
const REQUESTS: &str =
    "SELECT t.room_id, t.event_id, t.user_id, t.device_id, t.txn_id, e.type, r.redacts
    FROM event_txn_id_device_id t JOIN events e ON e.event_id = t.event_id
    LEFT JOIN redactions r ON r.event_id = t.event_id";
/// By a kick or a ban, as MSC4293 has it.
const HIDDEN: &str = "SELECT b.room_id, b.redacting_event_id, e.event_id FROM room_ban_redactions b
    JOIN events e ON e.room_id = b.room_id AND e.sender = b.user_id AND e.type <> 'm.room.create'
    JOIN events c ON c.event_id = b.redacting_event_id AND c.rejection_reason IS NULL
    WHERE b.redact_end_ordering IS NULL OR e.stream_ordering < b.redact_end_ordering";

#[derive(Default)]
pub struct Ending {
    steps: Mutex<HashMap<OwnedRoomId, Vec<RoomStep>>>,
    /// Synapse has deleted these since they were copied.
    pub(super) deleted: Mutex<Vec<OwnedRoomId>>,
}

impl Ending {
    pub fn add(&self, room: &OwnedRoomId, steps: impl IntoIterator<Item = RoomStep>) {
        self.steps.lock().entry(room.clone()).or_default().extend(steps);
    }

    pub(super) async fn add_requests(&self, pass: &Pass) -> Result<()> {
        let rows: Vec<(OwnedRoomId, _, _, _, _, _, Option<String>)> =
            pass.database.rows(REQUESTS, &[]).await?;
        let requests = rows.into_iter().map(|(room, event, sender, device, id, kind, redacts)| {
            let content = Json::of(&json!({ "redacts": redacts }));
            (
                room,
                (
                    Draft { sender, kind, state_key: None, content },
                    Transaction { device, id },
                    event,
                ),
            )
        });
        for (room, requests) in requests.into_group_map() {
            self.add(&room, requests.chunks(EVENTS_A_STEP).map(|it| RoomStep::Sent(it.into())));
        }
        Ok(())
    }

    pub(super) async fn add_hidden(&self, pass: &Pass) -> Result<()> {
        let rows: Vec<(OwnedRoomId, OwnedEventId, _)> = pass.database.rows(HIDDEN, &[]).await?;
        let hidden = rows.into_iter().map(|(room, cause, event)| ((room, cause), event));
        for ((room, cause), events) in hidden.into_group_map() {
            self.add(&room, pruning(&events, Some(cause)));
        }
        Ok(())
    }
}

pub fn pruning(
    events: &[OwnedEventId],
    cause: Option<OwnedEventId>,
) -> impl Iterator<Item = RoomStep> {
    events
        .chunks(EVENTS_A_STEP)
        .map(move |it| RoomStep::Prune { events: it.into(), cause: cause.clone() })
}

pub async fn end(pass: &Arc<Pass>) -> Result<()> {
    let steps = std::mem::take(&mut *pass.ending.steps.lock());
    pass.for_each(ROOMS_AT_ONCE, steps, |pass, (room, steps)| async move {
        let steps = steps.into_iter().map(|step| (step, Vec::new())).collect();
        let sent = super::send(&pass, &mut pass.target.steps_for(&room), steps).await;
        unless_refused(&pass, room, sent)
    })
    .await?;
    let deleted = std::mem::take(&mut *pass.ending.deleted.lock());
    pass.for_each(ROOMS_AT_ONCE, deleted, |pass, room| async move {
        let shut = ShutRoom { room: room.clone(), block: None, purges: true, notice: None };
        unless_refused(&pass, room, pass.target.write(shut).await)
    })
    .await
}
