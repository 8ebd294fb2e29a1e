//! Has our clients ask again for the devices of [members whose server may not have told of them](halyard_graph::Change::lapsed).

use std::collections::BTreeSet;

use halyard_model::Format;
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::history::NoteKeyChange;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};

use crate::turn::USERS_A_JOB;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DoubtDevices(OwnedRoomId, Vec<OwnedUserId>);

impl Job for DoubtDevices {
    const NAME: &'static str = "DoubtDevices";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, DoubtDevices(room, users)| async move {
        for user in users {
            cluster.write(NoteKeyChange { room: room.clone(), user }).await?;
        }
        Ok(())
    });
}

pub fn note(txn: &mut Txn, room: &RoomId, users: BTreeSet<OwnedUserId>) {
    if !users.is_empty()
        && txn.format() >= Format(6)
        && halyard_history::empty_body(txn, room).totals.encrypted
    {
        for users in Vec::from_iter(users).chunks(USERS_A_JOB) {
            txn.enqueue(&DoubtDevices(room.into(), users.into()));
        }
    }
}
