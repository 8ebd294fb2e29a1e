//! Users who [deactivated their account][spec] with `erase`.
//!
//! Each of their rooms records when, also one that we join later. Whoever could see an event of theirs by then still
//! can, and everyone else gets a redacted copy. No event is changed where it is stored.
//!
//! That covers their messages, and the member events that carry their profile. Other state that they set
//! is the room's: a member with a redacted copy of it would hold another state than the rest.
//!
//! [spec]: https://spec.matrix.org/v1.16/client-server-api/#post_matrixclientv3accountdeactivate

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Event, Extra, Json, MEMBER, Membership, Position};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::request;

/// Does nothing if the user never had a membership.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseUser {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// Of the account's erasure.
    pub position: Position,
}
request!(Command EraseUser by room -> ());

/// The users who were erased while `server` was not in the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadErasedUsers {
    pub room: OwnedRoomId,
    pub server: OwnedServerName,
}
request!(Query ReadErasedUsers by room -> BTreeSet<OwnedUserId>);

/// The user whose erasure covers an event.
pub fn subject<'a>(
    kind: &str,
    state_key: Option<&'a str>,
    sender: &'a UserId,
) -> Option<&'a UserId> {
    match state_key {
        None => Some(sender),
        Some(member) if kind == MEMBER => member.try_into().ok(),
        Some(_) => None,
    }
}

/// A kick or a ban holds a moderator's words, and not its subject's.
pub fn is_removal(
    membership: Option<Membership>,
    state_key: Option<&str>,
    sender: &UserId,
) -> bool {
    matches!(membership, Some(Membership::Leave | Membership::Ban))
        && state_key != Some(sender.as_str())
}

/// What is left of an event whose [`subject`] is erased.
pub fn erased_copy(event: &Event) -> Arc<Event> {
    let redact = |content: &Json| {
        let mut fields: Map<String, Value> = content.parse().unwrap_or_default();
        fields.retain(|name, _| match &**name {
            "membership" => event.membership.is_some(),
            "redacts" => event.redacts.is_some(),
            _ => false,
        });
        Json::of(&fields)
    };
    let mut copy = event.clone();
    copy.unsigned.prev_content = event.unsigned.prev_content.as_ref().map(redact);
    if !is_removal(event.membership, event.state_key.as_deref(), &event.sender) {
        copy.content = redact(&event.content);
    }
    if event.sticky().is_some() {
        copy.unsigned.extra = Extra::None;
    }
    Arc::new(copy)
}

/// Stands for an erasure on the homeserver that we took over from. Nothing says when that was, so
/// only those who were joined at an event keep it.
pub const BEFORE_THE_MOVE: Position = Position(0);
