//! Makes a room's command of the state that a join was given. A join cannot wait for every key, since
//! old rooms hold events of servers that are gone. So the room gets those events unchecked.

use halyard_model::{HISTORY_VISIBILITY, Result};
use halyard_peers::{Checked, Pdu};
use halyard_protocol::{errands::JoinRoom, rooms::Source};
use ruma::{RoomId, RoomVersionId};

use crate::branch::Branch;

/// Fails if the join had better be tried again. Its events are empty if nothing authorises it.
pub fn join_command(
    room: &RoomId,
    version: RoomVersionId,
    join: Pdu,
    mut state: Checked,
    mut chain: Checked,
) -> Result<JoinRoom> {
    if let Some(error) = state.failure.or(chain.failure) {
        return Err(error.in_doubt());
    }
    let (user, id) = (join.sender.clone(), join.signed.id.clone());
    let lacks_setting = state.unchecked.iter().any(is_worth_a_wait);
    state.passed.append(&mut state.unchecked);
    chain.passed.append(&mut chain.unchecked);
    let mut branch = Branch::of_join(join, state.passed, chain.passed);
    if branch.rests_on_unchecked(&id) {
        branch.lose(vec![id]);
    }
    // A ban is often by or of a server that is gone, which is not worth the wait.
    match state.postponed.or(chain.postponed) {
        Some(error) if branch.is_empty() || lacks_setting => Err(error),
        _ => Ok(JoinRoom { user, receive: branch.command(room, Source::RemoteJoin(version)) }),
    }
}

fn is_worth_a_wait(event: &Pdu) -> bool {
    matches!(&*event.kind, "m.room.encryption" | "m.room.power_levels")
        || event.kind == HISTORY_VISIBILITY
            && !event.signed.pdu.as_str().contains(r#""history_visibility":"world_readable""#)
}

#[cfg(test)]
mod tests {
    use halyard_model::{Error, Json, MEMBER, SignedEvent};
    use ruma::{owned_event_id, owned_user_id, room_id};

    use super::*;

    #[test]
    fn a_join_does_without_no_key_that_only_our_own_store_failed_to_give() {
        let signed = SignedEvent { id: owned_event_id!("$join"), pdu: Json::empty_object() };
        let join = Pdu {
            signed,
            sender: owned_user_id!("@ann:us.test"),
            kind: MEMBER.into(),
            state_key: Some("@ann:us.test".into()),
            prev_events: Vec::new(),
            auth_events: Vec::new(),
            fails_hash: false,
            awaits: None,
        };
        let is_taken = |state| {
            let room = room_id!("!room:host.test");
            join_command(room, RoomVersionId::V11, join.clone(), state, Checked::default()).is_ok()
        };
        let down = Some(Error::unavailable("down"));
        assert!(is_taken(Checked { postponed: down.clone(), ..Checked::default() }));
        assert!(!is_taken(Checked { failure: down, ..Checked::default() }));
    }
}
