//! Ends our invites on servers outside the room, where no event of the room does.
//!
//! Such a server takes only a removal that cites the invite. A ban that crossed it does not, and an
//! invite that was overtaken has none. So the inviter's server writes one for that server alone. It
//! cites nothing else, so the auth rules reject it wherever anyone brings it into the room.

use halyard_graph::Server;
use halyard_model::{Delta, Error, MEMBER, Membership, Result};
use halyard_partition::Txn;
use halyard_protocol::errands::WithdrawInvite;
use ruma::{MilliSecondsSinceUnixEpoch, RoomId, RoomVersionId, UserId};
use serde_json::json;

use crate::turn::{Turn, unknown_room};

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
    if held == Some(Membership::Invite) { Ok(()) } else { send(server, txn, &version, command) }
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
        "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
        "prev_events": [invite],
        "auth_events": [invite],
        "depth": 0,
    });
    let event = serde_json::from_value(event).map_err(Error::bad_json)?;
    let event = server.identity.sign_event(event, &version.rules().ok_or_else(unknown_room)?)?;
    halyard_outgoing::send_pdus(txn, vec![invitee.server_name().into()], vec![event.pdu]);
    Ok(())
}
