//! After a restore, deletes each state key that only a [witness](Later) has ever had.
//!
//! Stock clients merge a reset into what they hold, so they would keep the members, state and rooms of
//! the lost time. A deletion reaches them as a tombstone, like one that resolution makes.

use std::io;

use halyard_model::{Delta, Membership, Replaced, Result, StateKey};
use halyard_partition::{Builder, Job, THIS_COMMIT, Txn, amending::Later};
use halyard_protocol::{ordered, request};
use itertools::Itertools;
use ruma::{OwnedRoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::{HistoryMemo, RoomChange, commit, state, totals};

const KEYS_A_COMMIT: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub struct DeleteLostState {
    room: OwnedRoomId,
    keys: Vec<(StateKey, Replaced)>,
}
ordered!(ByState: DeleteLostState);
request!(Command DeleteLostState by room -> ());

impl Job for DeleteLostState {
    const NAME: &'static str = "DeleteLostState";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, ours: &ServerName) {
    let ours = ours.to_owned();
    builder
        .slow_command(move |txn, command| delete(txn, &ours, command))
        .job(|cluster, command: DeleteLostState| async move { cluster.write(command).await });
}

fn is_local_member(key: &StateKey, ours: &ServerName) -> bool {
    key.is_member() && <&UserId>::try_from(&*key.key).is_ok_and(|it| it.server_name() == ours)
}

pub fn amend(later: &Later, ours: &ServerName) -> io::Result<()> {
    let restored = later.restored();
    let has_changed =
        |room: &_| totals::NEWEST.stamp(later, room).is_some_and(|it| later.is_new(it));
    for room in later.rooms(None).filter(has_changed) {
        let is_known = totals::NEWEST.contains(&restored, &room);
        // A room that is lost whole needs only its users to be told. No client turns encryption off.
        let lost = state::slots(later, &room).filter(|(key, _)| {
            (is_local_member(key, ours) || (is_known && *key != totals::encryption()))
                && !state::was_ever_set(&restored, &room, key, THIS_COMMIT)
        });
        later.amend("rooms whose later state is withdrawn", &room, |txn| {
            for keys in &lost.chunks(KEYS_A_COMMIT) {
                txn.enqueue(&DeleteLostState { room: room.clone(), keys: keys.collect() });
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// It passes over a key that has been set meanwhile.
fn delete(
    txn: &mut Txn,
    ours: &ServerName,
    DeleteLostState { room, keys }: DeleteLostState,
) -> Result<()> {
    let mut deltas = Vec::new();
    for (key, last) in keys {
        if !state::was_ever_set(txn, &room, &key, THIS_COMMIT) {
            // Nobody counts as having been in the room, but our users must find it among theirs.
            let membership = is_local_member(&key, ours).then_some(Membership::Leave);
            state::presume(txn, &room, &key, Replaced { membership, ..last });
            deltas.push(Delta { key, old: None, new: None });
        }
    }
    if !deltas.is_empty() {
        let change = RoomChange { deltas, ..RoomChange::default() };
        commit::commit(txn, ours, &room, change, &mut HistoryMemo::default());
    }
    Ok(())
}
