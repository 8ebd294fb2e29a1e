//! Removes what other events [repeat](Remnant) of purged messages.

use std::sync::Arc;

use halyard_graph::{Head, Server};
use halyard_history::Remnant;
use halyard_model::Format;
use halyard_partition::{Migration, Txn};
use ruma::{OwnedEventId, RoomId};

use super::{NODES_A_STEP, cut_down, node_of};
use crate::turn::{Turn, unknown_room};

pub fn remove(txn: &mut Txn, room: &RoomId, head: &Head, remnants: &[Remnant]) {
    for remnant in remnants {
        if let Remnant::Edit(edit) = remnant {
            let node = node_of(txn, room, &edit.id).expect("a listed event has a node");
            cut_down(txn, room, head, &node);
        }
    }
    Remnant::remove(txn, room, remnants);
}

/// For what was purged before format 6.
pub fn migration(server: &Arc<Server>) -> Migration {
    let server = server.clone();
    let step = move |txn: &mut Txn, room: &RoomId, after: Option<OwnedEventId>| {
        if halyard_history::purged_from(txn, room).is_none() {
            return Ok(None);
        }
        let page = Vec::from_iter(Remnant::candidates(txn, room, after).take(NODES_A_STEP));
        let next = page.get(NODES_A_STEP - 1).map(|(id, _)| id.clone());
        let due = page.into_iter().filter_map(|(_, found)| {
            let (original, remnant) = found?;
            let original = node_of(txn, room, &original).filter(|it| it.is_purged())?;
            let is_false = matches!(&remnant, Remnant::Edit(it) if !original.is_from(&it.sender));
            (!is_false).then_some(remnant)
        });
        let due = Vec::from_iter(due);
        if !due.is_empty() {
            let mut turn = Turn::new(&server, txn, room);
            let head = turn.head().cloned().ok_or_else(unknown_room)?;
            turn.forget_messages();
            remove(turn.txn, room, &head, &due);
        }
        Ok(next)
    };
    Migration::of_rooms("remnants-of-purges", step).in_background(Format(6))
}
