//! Has our clients ask again for the devices of [members whose server may not have told of them](halyard_graph::Change::lapsed).
//!
//! They ask once more when that server next writes on the merged state, since that shows it to know better.
//! A server that writes nothing is [asked](crate::errands::untold).

use std::{collections::BTreeSet, time::Duration};

use halyard_graph::{Change, Head};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::history::NoteKeyChange;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};

use crate::turn::USERS_A_JOB;

const LAPSED: Table<(OwnedRoomId, OwnedServerName, OwnedUserId), ()> = Table::new(TableNo::Lapsed);

/// It is done `AGAIN` for a server that learns better, and writes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DoubtDevices<const AGAIN: bool>(OwnedRoomId, Vec<OwnedUserId>);

impl<const AGAIN: bool> Job for DoubtDevices<AGAIN> {
    const NAME: &'static str = if AGAIN { "DoubtDevicesAgain" } else { "DoubtDevices" };
    const RUNS_APART: bool = true;
    const DELAY: Duration = Duration::from_secs(if AGAIN { 45 } else { 0 });
}

pub fn register(builder: &mut Builder) {
    register_job::<false>(builder);
    register_job::<true>(builder);
}

fn register_job<const AGAIN: bool>(builder: &mut Builder) {
    builder.job(|cluster, DoubtDevices::<AGAIN>(room, users)| async move {
        for user in users {
            cluster.write(NoteKeyChange { room: room.clone(), user }).await?;
        }
        Ok(())
    });
}

pub fn doubt_devices(txn: &mut Txn, room: &RoomId, users: &[OwnedUserId]) {
    for users in users.chunks(USERS_A_JOB) {
        txn.enqueue(&DoubtDevices::<false>(room.into(), users.into()));
    }
}

/// `cached` is whether the room has rows, if that is known.
pub fn follow(
    txn: &mut Txn,
    room: &RoomId,
    cached: &mut Option<bool>,
    head: &Head,
    change: &Change,
) {
    let mut due = BTreeSet::new();
    if !head.is_forked()
        && *cached.get_or_insert_with(|| LAPSED.scan(txn, (room,)).next().is_some())
    {
        let news = change.timeline.iter().filter(|it| !it.backfill);
        for server in BTreeSet::from_iter(news.map(|it| it.event.sender.server_name())) {
            for row in Vec::from_iter(LAPSED.scan(txn, (room, server))) {
                LAPSED.delete(txn, (room, server, &row.key.2));
                due.insert(row.key.2);
            }
        }
    }
    if !change.lapsed.is_empty() && halyard_history::empty_body(txn, room).totals.encrypted {
        change
            .lapsed
            .iter()
            .for_each(|user| LAPSED.put(txn, (room, user.server_name(), user), &()));
        due.extend(change.lapsed.iter().cloned());
    }
    for users in Vec::from_iter(due).chunks(USERS_A_JOB) {
        *cached = None;
        txn.enqueue(&DoubtDevices::<false>(room.into(), users.into()));
        if !change.lapsed.is_empty() {
            txn.enqueue(&DoubtDevices::<true>(room.into(), users.into()));
        }
    }
}
