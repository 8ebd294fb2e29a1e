//! Keeps an [errand](Task::Devices) for each server that may have taken us, or users of its own, to be out of an
//! encrypted room. Once that server knows better, our clients ask for those users' devices again.

use std::collections::BTreeSet;

use halyard_graph::{Change, Server};
use halyard_model::{Format, Json, Result};
use halyard_partition::Txn;
use halyard_protocol::{
    errands::{Errand, RefreshDevices, Task, Untold},
    handshakes::OwedLeave,
};
use itertools::Itertools;
use ruma::{OwnedServerName, OwnedUserId, RoomId};

use crate::{contested::lapses, turn::Turn};

/// Beyond these, all of a server's members are asked for.
const MAX_USERS_NAMED: usize = 100;

/// What a turn has shown.
pub struct Doubts {
    /// If we are new to the room or to its encryption: the servers that know of us all the same.
    hosts: Option<Vec<OwnedServerName>>,
    /// As in [`Change::lapsed`].
    lapsed: BTreeSet<OwnedUserId>,
}

impl Doubts {
    /// Before the change is published.
    pub fn of(txn: &Txn, room: &RoomId, change: &Change, is_entry: bool) -> Option<Self> {
        let mut new = change.deltas.iter().filter(|delta| delta.old.is_none());
        let hosts = match is_entry {
            true => Some(hosts_of(txn, room, change)),
            false if new.any(|delta| delta.key.kind == "m.room.encryption") => {
                recent_hosts(txn, room)
            }
            false => None,
        };
        (hosts.is_some() || !change.lapsed.is_empty())
            .then(|| Self { hosts, lapsed: change.lapsed.clone() })
    }

    /// After it is published.
    pub fn note(self, server: &Server, txn: &mut Txn, room: &RoomId) {
        if txn.format() < Format(8) || !halyard_history::empty_body(txn, room).totals.encrypted {
            return;
        }
        let lapsed = self.lapsed.iter().into_group_map_by(|user| user.server_name());
        let have_we_lapsed = lapsed.contains_key(&*server.identity.server_name);
        for other in halyard_history::servers(txn, room) {
            let users = match lapsed.get(&*other).map_or(&[][..], Vec::as_slice) {
                theirs if have_we_lapsed || theirs.len() > MAX_USERS_NAMED => vec![None],
                theirs => theirs.iter().map(|&user| Some(user.clone())).collect(),
            };
            // A server may disagree with us for good, so its users do not wait for the merge alone.
            let untold = users.into_iter().cartesian_product([false, true]);
            let is_unaware = self.hosts.as_ref().is_some_and(|hosts| !hosts.contains(&other));
            let untold = untold.chain(is_unaware.then_some((None, false)));
            let items = untold.map(|(user, awaits_merge)| Json::of(&Untold { user, awaits_merge }));
            let items = Vec::from_iter(items);
            if !items.is_empty() && !server.identity.is_ours(&other) {
                super::add(txn, Errand::new(room, Task::Devices, other), &items);
            }
        }
    }
}

/// The server that has taken the join which brings us in, if one does.
fn hosts_of(txn: &Txn, room: &RoomId, change: &Change) -> Vec<OwnedServerName> {
    let owed = super::of_room(txn, room, Task::Leave).flat_map(|it| super::items(txn, &it));
    let hosts = owed.filter_map(|item| {
        let OwedLeave { server, join, .. } = item.parse().ok()?;
        let join = join?.event.id;
        change.timeline.iter().any(|it| it.event.id == join).then_some(server)
    });
    hosts.collect()
}

/// The servers through which we came in, if that was so recently that a split may have lasted since.
fn recent_hosts(txn: &Txn, room: &RoomId) -> Option<Vec<OwnedServerName>> {
    let errand = Errand::new(room, Task::Follow, "");
    super::load(txn, &errand).filter(|it| errand.task.period_at(super::age(*it)).is_none())?;
    Some(super::items(txn, &errand).iter().filter_map(|it| it.parse().ok()).collect())
}

pub fn refresh(server: &Server, txn: &mut Txn, command: RefreshDevices) -> Result<Vec<Untold>> {
    let RefreshDevices { room, server: other, member, auth_events, prev_events, untold } = command;
    let (due, left) = Turn::new(server, txn, &room).run(|graph| {
        let knows_us = graph.is_joined_by_any(&member, &auth_events);
        let has_merged = knows_us
            && untold.iter().any(|it| it.awaits_merge)
            && graph.has_caught_up(&other, &prev_events)?;
        let (due, left): (Vec<_>, Vec<_>) =
            untold.into_iter().partition(|it| if it.awaits_merge { has_merged } else { knows_us });
        let users: Option<BTreeSet<_>> = due.into_iter().map(|it| it.user).collect();
        Ok((users.map_or_else(|| graph.members_of(&other, usize::MAX), Vec::from_iter), left))
    })?;
    lapses::doubt_devices(txn, &room, &due);
    Ok(left)
}
