//! Ends our invites on servers outside the room, where no event of the room does.
//!
//! Such a server takes only a removal that cites the invite. A ban that crossed it does not, and an
//! invite that was overtaken has none. So the inviter's server writes one for that server alone. It
//! cites nothing else, so the auth rules reject it wherever anyone brings it into the room.

use halyard_graph::{Change, Server};
use halyard_model::{Delta, Error, MEMBER, Membership, Result, agreed_ms};
use halyard_partition::{Table, TableNo, Txn};
use halyard_protocol::errands::WithdrawInvite;
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, RoomVersionId, UserId};
use serde_json::json;

use crate::turn::{Turn, unknown_room};

/// Our invites of remote users whose membership has not changed otherwise since, each with its
/// inviter. The room holds one of a user's, and their server may have kept any other.
const OFFERED: Table<(OwnedRoomId, OwnedUserId, OwnedEventId), OwnedUserId> =
    Table::new(TableNo::OfferedInvites);

/// Notes the invites that a change brings. Returns those that it ends beside the one that was current.
pub fn outlived(
    server: &Server,
    txn: &mut Txn,
    room: &RoomId,
    change: &Change,
) -> Vec<WithdrawInvite> {
    let is_ours = |user: &UserId| server.identity.is_ours(user.server_name());
    let remote_user = |key: &str| UserId::parse(key).ok().filter(|user| !is_ours(user));
    let mut outlived = Vec::new();
    for Delta { key, old, new } in &change.deltas {
        let membership = new.as_ref().and_then(|new| new.membership);
        let Some(old) = old.as_ref().filter(|old| old.membership == Some(Membership::Invite))
        else {
            continue;
        };
        let invitee = remote_user(&key.key).filter(|_| membership != Some(Membership::Invite));
        let Some(invitee) = invitee else { continue };
        let has_answered = new.as_ref().is_some_and(|new| new.sender == invitee);
        for row in Vec::from_iter(OFFERED.scan(txn, (room, &invitee))) {
            let ((room, invitee, invite), inviter) = (row.key, row.value);
            OFFERED.delete(txn, (&room, &invitee, &invite));
            if invite != old.id && !has_answered {
                outlived.push(WithdrawInvite { room, invite, inviter, invitee });
            }
        }
    }
    for event in change.timeline.iter().filter(|it| !it.backfill).map(|it| &it.event) {
        if event.membership == Some(Membership::Invite)
            && is_ours(&event.sender)
            && let Some(invitee) = event.state_key.as_deref().and_then(remote_user)
        {
            OFFERED.put(txn, (room, &invitee, &event.id), &event.sender);
        }
    }
    outlived
}

/// Our invites of remote users that these changes end without citing them.
pub fn crossed(server: &Server, room: &RoomId, deltas: &[Delta]) -> Vec<WithdrawInvite> {
    let is_ours = |user: &UserId| server.identity.is_ours(user.server_name());
    let crossed = deltas.iter().filter_map(|Delta { key, old, new }| {
        let old = old.as_ref().filter(|old| old.membership == Some(Membership::Invite))?;
        let invitee = UserId::parse(&key.key).ok()?;
        let is_crossed = new.as_ref().is_none_or(|new| {
            matches!(new.membership, Some(Membership::Leave | Membership::Ban))
                && new.sender.server_name() != invitee.server_name()
                && new.unsigned.replaces_state.as_ref() != Some(&old.id)
        });
        (is_crossed && is_ours(&old.sender) && !is_ours(&invitee)).then(|| WithdrawInvite {
            room: room.into(),
            invite: old.id.clone(),
            inviter: old.sender.clone(),
            invitee,
        })
    });
    crossed.collect()
}

pub fn withdraw(server: &Server, txn: &mut Txn, command: WithdrawInvite) -> Result<()> {
    let (version, held) = {
        let mut turn = Turn::new(server, txn, &command.room);
        let version = turn.head().ok_or_else(unknown_room)?.version.clone();
        (version, turn.run(|graph| Ok(graph.membership(command.invitee.as_str())))?)
    };
    if held != Some(Membership::Invite) {
        return send(server, txn, &version, command);
    }
    OFFERED.put(txn, (&command.room, &command.invitee, &command.invite), &command.inviter);
    Ok(())
}

pub fn send(
    server: &Server,
    txn: &mut Txn,
    version: &RoomVersionId,
    WithdrawInvite { room, invite, inviter, invitee }: WithdrawInvite,
) -> Result<()> {
    if halyard_history::joined_from(txn, &room, invitee.server_name()) > 0 {
        return Ok(());
    }
    let event = json!({
        "type": MEMBER,
        "room_id": room,
        "sender": inviter,
        "state_key": invitee,
        "content": { "membership": "leave" },
        "origin_server_ts": agreed_ms(),
        "prev_events": [invite],
        "auth_events": [invite],
        "depth": 0,
    });
    let event = serde_json::from_value(event).map_err(Error::bad_json)?;
    let event = server.identity.sign_event(event, &version.rules().ok_or_else(unknown_room)?)?;
    halyard_outgoing::send_pdus(txn, vec![invitee.server_name().into()], vec![event.pdu]);
    Ok(())
}
