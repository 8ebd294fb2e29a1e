//! Has the invites and knocks in rooms that we are not in [confirmed](Task::Confirm).

use halyard_graph::Server;
use halyard_model::{Delta, Json, Membership, Result};
use halyard_partition::Txn;
use halyard_protocol::errands::{Errand, Pending, ShowPending, Task};
use ruma::{OwnedEventId, OwnedUserId, RoomId, UserId};

use crate::{errands, turn::Turn};

/// A user, their member event and its sender.
type Shown = (OwnedUserId, OwnedEventId, OwnedUserId);

/// The invites and knocks of our users that these changes bring.
pub fn among(server: &Server, deltas: &[Delta]) -> Vec<Shown> {
    let shown = deltas.iter().filter_map(|Delta { key, new, .. }| {
        let new = new.as_ref()?;
        new.membership.filter(|it| matches!(it, Membership::Invite | Membership::Knock))?;
        Some((UserId::parse(&key.key).ok()?, new.id.clone(), new.sender.clone()))
    });
    shown.filter(|(user, ..)| server.identity.is_ours(user.server_name())).collect()
}

pub fn watch(txn: &mut Txn, room: &RoomId, pending: Vec<Shown>) {
    for (user, shown, sender) in pending {
        let item = Json::of(&Pending { shown, via: vec![sender.server_name().into()] });
        errands::add(txn, Errand::new(room, Task::Confirm, user), &[item]);
    }
}

pub fn show(server: &Server, txn: &mut Txn, command: ShowPending) -> Result<()> {
    let ShowPending { room, user, seen, cited } = command;
    Turn::new(server, txn, &room).run(|graph| {
        graph.show_pending(&user, seen.as_deref(), &cited);
        Ok(())
    })
}
