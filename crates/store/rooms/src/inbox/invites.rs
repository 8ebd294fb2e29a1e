//! Keeps the invites that other servers hand us while we are in their room.
//!
//! Such an invite should come again by transaction, and face the auth rules. But it may have
//! overtaken the event that takes our last member out, and then nothing more is sent to us. So it is
//! held until it arrives, or until we leave and it becomes an invite from outside like any other.

use std::{collections::HashSet, sync::Arc};

use halyard_graph::Server;
use halyard_history::RedactedKeys;
use halyard_model::{Delta, Event, Json, Membership, Result, SignedEvent};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{inbox::ReadHeldInvite, rooms::RecordMembership};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, RoomVersionId};
use serde::{Deserialize, Serialize};

use crate::{queries, query};

/// By invitee, so a later invite replaces an earlier one.
const HELD: Table<(OwnedRoomId, String), HeldInvite> = Table::new(TableNo::HeldInvites);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HeldInvite {
    room: OwnedRoomId,
    version: RoomVersionId,
    event: SignedEvent,
    stripped_state: Option<Json>,
}

impl Job for HeldInvite {
    const NAME: &'static str = "HeldInvite";
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder.quick_query(query(server, read));
    builder.job(|cluster, HeldInvite { room, version, event, stripped_state }| async move {
        match cluster.write(RecordMembership { room, version, event, stripped_state }).await {
            Err(error) if error.is_refusal() => Ok(()),
            outcome => outcome,
        }
    });
}

#[derive(Deserialize)]
struct Member {
    sender: OwnedUserId,
    state_key: String,
    content: serde_json::Value,
}

fn read(
    server: &Server,
    view: &View,
    ReadHeldInvite { room, user }: ReadHeldInvite,
) -> Result<Option<(OwnedEventId, OwnedUserId)>> {
    let Some(HeldInvite { event, .. }) = HELD.get(view, (&room, user.as_str())) else {
        return Ok(None);
    };
    let has_come = queries::read(server, view, &room, |graph| Ok(graph.holds(&event.id, true)))?;
    let invite = event.pdu.parse().ok().filter(|_| has_come == Some(false));
    Ok(invite.map(|Member { sender, .. }| (event.id, sender)))
}

/// Does nothing for a knock or a leave.
pub fn hold(txn: &mut Txn, record: RecordMembership) {
    let RecordMembership { room, version, event, stripped_state } = record;
    if let Ok(Member { state_key, content, .. }) = event.pdu.parse()
        && content["membership"] == "invite"
    {
        let invite = HeldInvite { room, version, event, stripped_state };
        HELD.put(txn, (&invite.room, &state_key), &invite);
    }
}

/// The held invites among these events. A ban may cite one, and nobody serves it to a server that is out.
pub fn held_among(rows: &Rows, room: &RoomId, ids: &[OwnedEventId]) -> Vec<SignedEvent> {
    if ids.is_empty() {
        return Vec::new();
    }
    let ids = HashSet::<_>::from_iter(ids);
    let held = HELD.scan(rows, (room,)).map(|row| row.value.event);
    held.filter(|invite| ids.contains(&invite.id)).collect()
}

pub fn forget_arrived(txn: &mut Txn, room: &RoomId, deltas: &[Delta]) {
    for Delta { key, new, .. } in deltas {
        if let Some(new) = new.as_ref().filter(|new| new.membership == Some(Membership::Invite))
            && HELD.get(txn, (room, &key.key)).is_some_and(|held| held.event.id == new.id)
        {
            HELD.delete(txn, (room, &key.key));
        }
    }
}

/// Call once a commit is indexed, with the earlier `events` that it has redacted or made whole.
pub fn erase_redacted(txn: &mut Txn, room: &RoomId, keys: &RedactedKeys, events: &[Arc<Event>]) {
    if keys.is_empty() {
        return;
    }
    for row in Vec::from_iter(HELD.scan(txn, (room,))) {
        let (key, held) = ((room, &row.key.1), row.value);
        // The graph has judged it, so it would never be shown from here.
        if events.iter().any(|event| event.id == held.event.id) {
            HELD.delete(txn, key);
        } else if let Some(preview) = &held.stripped_state
            && let Some(left) = keys.erase_in(txn, room, preview)
        {
            HELD.put(txn, key, &HeldInvite { stripped_state: Some(left), ..held });
        }
    }
}

/// The graph passes over any that it has judged meanwhile. The jobs are awaited, so that an invite
/// is in place before the next transaction can withdraw it.
pub fn release(txn: &mut Txn, room: &RoomId) {
    for row in Vec::from_iter(HELD.scan(txn, (room,))) {
        HELD.delete(txn, (room, &row.key.1));
        txn.enqueue_awaited(&row.value);
    }
}
