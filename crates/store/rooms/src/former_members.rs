//! Takes from former members the later events that releases up to 0.6.0 opened to them.
//!
//! Those releases let an event's place in a gap, or its depth on a claimed state, decide who reads it. A listed event
//! never moves, so it gets an exception for each such reader whom the graph does not bear out.

use std::sync::Arc;

use halyard_graph::Server;
use halyard_history::{
    Place,
    former_members::{LateReader, in_gaps, late_readers, shut_out},
};
use halyard_model::{Format, Result};
use halyard_partition::{Builder, Migration, Txn};
use ruma::{OwnedEventId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    tables::{DOUBTS, HEADS},
    turn::Turn,
};

const ROWS_A_STEP: usize = 2048;

/// Where a step goes on after.
#[derive(Serialize, Deserialize)]
enum Cursor {
    InGaps(Option<Place>),
    OnClaims(Option<OwnedEventId>),
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    let server = server.clone();
    let migration =
        Migration::of_rooms("former-members", move |txn, room, cursor: Option<Cursor>| {
            if !HEADS.contains(txn, (room,)) {
                return Ok(None);
            }
            let (mut events, claims_after) = match cursor.unwrap_or(Cursor::InGaps(None)) {
                Cursor::InGaps(after) => match in_gaps(txn, room, after, ROWS_A_STEP) {
                    (events, None) => (events, None),
                    (events, next) => {
                        return mend(&server, txn, room, &events)
                            .map(|()| Some(Cursor::InGaps(next)));
                    }
                },
                Cursor::OnClaims(after) => (Vec::new(), after),
            };
            let doubts =
                DOUBTS.scan_after(txn, (room,), claims_after.map(|id| (room.to_owned(), id)));
            let on_claims = Vec::from_iter(doubts.take(ROWS_A_STEP).map(|row| row.key.1));
            let next = on_claims.get(ROWS_A_STEP - 1).map(|id| Cursor::OnClaims(Some(id.clone())));
            events.extend(on_claims);
            mend(&server, txn, room, &events).map(|()| next)
        });
    builder.migration(migration.in_background(Format(8)));
}

fn mend(server: &Server, txn: &mut Txn, room: &RoomId, events: &[OwnedEventId]) -> Result<()> {
    let mut readers = late_readers(txn, &server.identity.server_name, room, events);
    if !readers.is_empty() {
        Turn::new(server, txn, room).run(|graph| {
            readers.retain(|LateReader { event, user, visibility }| {
                !visibility.admits(graph.membership_after(event, user), false)
            });
            Ok(())
        })?;
        shut_out(txn, room, readers);
    }
    Ok(())
}
