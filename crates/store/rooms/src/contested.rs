//! Waits for anyone to cite our [contested](halyard_graph::Contested) changes, and then does it.

use std::time::Duration;

use halyard_graph::{Contested, Server};
use halyard_model::Result;
use halyard_partition::{Builder, Job, Table, Txn};
use halyard_protocol::forks::CiteContested;
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{commands::now_ms, turn::Turn};

/// Each has one job.
const CONTESTED: Table<(OwnedRoomId,), Contested> = Table::new(106);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AwaitCitation(OwnedRoomId);

impl Job for AwaitCitation {
    const NAME: &'static str = "AwaitCitation";
    const RUNS_APART: bool = true;
    const DELAY: Duration = Duration::from_secs(10);
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, AwaitCitation(room)| async move {
        cluster.write(CiteContested { room }).await
    });
}

pub fn note(txn: &mut Txn, room: &RoomId, contested: Contested) {
    let mut all = CONTESTED.get(txn, (room,)).unwrap_or_else(|| {
        txn.enqueue(&AwaitCitation(room.into()));
        Contested::default()
    });
    all.add(contested);
    CONTESTED.put(txn, (room,), &all);
}

pub fn cite(server: &Server, txn: &mut Txn, CiteContested { room }: CiteContested) -> Result<()> {
    let Some(contested) = CONTESTED.get(txn, (&room,)) else { return Ok(()) };
    CONTESTED.delete(txn, (&room,));
    Turn::new(server, txn, &room).run(|graph| graph.cite(&contested, now_ms()))
}
