//! Keeps the content of a redacted event from going out to the servers that are still owed it.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::Event;
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::outgoing::{RedactedInQueue, Slots, owner};
use ruma::{RoomId, RoomVersionId};
use serde::{Deserialize, Serialize};

use crate::tables::EVENT_NUMBERS;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TellSenders(RedactedInQueue);

impl Job for TellSenders {
    const NAME: &'static str = "TellSenders";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, TellSenders(redacted)| async move {
        let (map, slots) =
            (cluster.map(), BTreeSet::from_iter(redacted.destinations.iter().map(Slots::of)));
        for (_, node) in slots.into_iter().filter_map(|slot| owner(&map, slot)) {
            // If that node is gone, the next reads the queue afresh.
            let _ = cluster.network().call(&node.address, redacted.clone()).await;
        }
        Ok(())
    });
}

/// Must come before the events' rows are written again, which tell the commit that queued them.
pub fn redact(txn: &mut Txn, room: &RoomId, version: &RoomVersionId, events: &[Arc<Event>]) {
    for event in events {
        if let Some((commit, _)) = EVENT_NUMBERS.stamped(txn, (&event.id, room))
            && let Some(rules) = version.rules()
            && let Some(redacted) = halyard_outgoing::redact_pdu(txn, commit, &event.id, &rules)
        {
            txn.enqueue(&TellSenders(redacted));
        }
    }
}
