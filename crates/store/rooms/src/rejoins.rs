//! Mends the rooms in which releases up to 0.6.0 resolved the tips from before a rejoin against the present.

use std::sync::Arc;

use halyard_graph::Server;
use halyard_model::Format;
use halyard_partition::{Builder, Migration};

use crate::{tables::HEADS, turn::Turn};

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    let server = server.clone();
    let migration = Migration::of_rooms("former-tips", move |txn, room, _: Option<()>| {
        if HEADS.get(txn, (room,)).is_some_and(|head| head.tip_count() > 1) {
            Turn::new(&server, txn, room).run(|graph| graph.mend_rejoin())?;
        }
        Ok(None)
    });
    builder.migration(migration.in_background(Format(8)));
}
