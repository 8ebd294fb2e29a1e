//! After a restore, those of our users leave a room again whom a [later moment](Later) has out of it.
//!
//! The event that put them out cannot be put back, since its parents may be lost. Nor can a later
//! join, so nothing else would tell that room's servers of the devices that the user has lost.

use std::io;

use halyard_model::{Error, MEMBER, Result};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, amending::Later};
use halyard_protocol::{
    outgoing::{QueueEdu, fetch_keys_again},
    rooms::{Draft, RepeatLeave},
};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::members;

/// Those whose leave has yet to be repeated.
const DUE_LEAVES: Table<(OwnedRoomId, OwnedUserId), ()> = Table::new(TableNo::DueLeaves);

#[derive(Clone, Serialize, Deserialize)]
struct LeaveAgain(OwnedUserId, OwnedRoomId);

impl Job for LeaveAgain {
    const NAME: &'static str = "LeaveAgain";
    const RUNS_APART: bool = true;
}

#[derive(Clone, Serialize, Deserialize)]
struct RetellTo(OwnedUserId, Vec<OwnedServerName>);

impl Job for RetellTo {
    const NAME: &'static str = "RetellTo";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, RetellTo(user, destinations)| async move {
        let edu = fetch_keys_again(user.as_str(), 0);
        cluster.write(QueueEdu { owner: user.into(), destinations, edu }).await
    });
    builder.job(|cluster, LeaveAgain(user, room)| async move {
        cluster.write(RepeatLeave { room, user }).await
    });
}

/// Holds up a user's own change of membership, which the repeated leave would undo.
pub fn await_due_leave(rows: &Rows, room: &RoomId, draft: &Draft) -> Result<()> {
    match draft.kind == MEMBER && DUE_LEAVES.contains(rows, (room, &draft.sender)) {
        true => Err(Error::unavailable("the restore has yet to repeat the user's leave")),
        false => Ok(()),
    }
}

/// Returns whether it was due.
pub fn take_due_leave(txn: &mut Txn, room: &RoomId, user: &UserId) -> bool {
    let is_due = DUE_LEAVES.contains(txn, (room, user));
    if is_due {
        DUE_LEAVES.delete(txn, (room, user));
    }
    is_due
}

/// If it is made twice, the second job does no harm.
pub fn amend(later: &Later, us: &ServerName) -> io::Result<()> {
    members::later_turns(later, us).try_for_each(|(user, room, is_joined)| match is_joined {
        false => later.amend("departures from rooms", room.clone(), |txn| {
            DUE_LEAVES.put(txn, (&room, &user), &());
            txn.enqueue(&LeaveAgain(user, room));
            Ok(())
        }),
        true => later.amend("servers to tell of lost devices", &room, |txn| {
            let others =
                Vec::from_iter(members::servers(later, &room).into_iter().filter(|it| it != us));
            if !others.is_empty() {
                txn.enqueue(&RetellTo(user, others));
            }
            Ok(())
        }),
    })
}
