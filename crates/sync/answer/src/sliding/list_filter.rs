//! Which rooms a list holds. It is judged as of a position, so that an old window can be redrawn.

use std::collections::BTreeSet;

use halyard_model::{Error, Json, Membership, Position, Result};
use ruma::{RoomId, UserId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{RoomSource, Selection, Viewer, step::ENCRYPTION};

const CREATE: &str = "m.room.create";
const MOST_ROOM_TYPES: usize = 32;

/// Whether a room can be in a list at all.
pub fn is_listed(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite | Membership::Knock))
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ListFilter {
    pub is_dm: Option<bool>,
    is_encrypted: Option<bool>,
    is_invite: Option<bool>,
    /// `None` is a room with no type.
    room_types: Vec<Option<String>>,
    not_room_types: Vec<Option<String>>,
    spaces: Vec<String>,
    tags: Vec<String>,
    not_tags: Vec<String>,
}

/// The rooms in the user's `m.direct`.
#[derive(Debug, Default, Serialize)]
pub struct DirectRooms(BTreeSet<String>);

impl DirectRooms {
    /// Clients write account data freely, so content of the wrong shape counts as empty.
    pub fn new(content: &Json) -> Self {
        let content: Value = content.parse().unwrap_or_default();
        let by_user = content.as_object().into_iter().flat_map(|users| users.values());
        let rooms = by_user.filter_map(Value::as_array).flatten().filter_map(Value::as_str);
        Self(rooms.map(str::to_owned).collect())
    }
}

impl ListFilter {
    pub(super) fn checked(self) -> Result<Self> {
        if !(self.spaces.is_empty() && self.tags.is_empty() && self.not_tags.is_empty()) {
            return Err(Error::invalid_param("Lists cannot be filtered by spaces or tags"));
        }
        if self.room_types.len() + self.not_room_types.len() > MOST_ROOM_TYPES {
            return Err(Error::invalid_param(format!("A filter may name {MOST_ROOM_TYPES} types")));
        }
        Ok(self)
    }

    /// The part of the verdict that takes no read.
    pub fn may_hold(&self, room: &RoomId, own: Option<Membership>, direct: &DirectRooms) -> bool {
        is_listed(own)
            && self.is_invite.is_none_or(|wanted| wanted == (own == Some(Membership::Invite)))
            && self.is_dm.is_none_or(|wanted| wanted == direct.0.contains(room.as_str()))
    }

    /// Whether [`Self::holds`] can say no.
    pub fn reads_state(&self) -> bool {
        self.is_encrypted.is_some() || self.room_types.len() + self.not_room_types.len() > 0
    }

    /// The rest of the verdict. Someone outside a room is judged by what they were shown of it.
    pub async fn holds(&self, room: &impl RoomSource, user: &UserId, at: Position) -> Result<bool> {
        let viewer = Viewer { user, memberships: room.memberships() }.upto(at);
        let Some(own) = viewer.memberships.last() else { return Ok(false) };
        let is_joined = own.value == Some(Membership::Join);
        let at = if is_joined { at } else { own.position };
        let own = if is_joined { None } else { room.members(at, &[user.as_str()]).await?.pop() };
        let brought = own.as_ref().and_then(|own| own.event.unsigned.stripped_state());
        let (is_encrypted, create) = match brought {
            Some(brought) => {
                let events: Vec<Value> = brought.parse().unwrap_or_default();
                let find = |kind: &str| events.iter().find(|event| event["type"] == kind);
                (find(ENCRYPTION.0).is_some(), find(CREATE).map(|it| it["content"].clone()))
            }
            None => {
                let outline = room.state(at, Selection::Outline).await?;
                let create = outline.get((CREATE, "")).and_then(|it| it.event.content.parse().ok());
                (outline.get(ENCRYPTION).is_some(), create)
            }
        };
        let kind = create.and_then(|create: Value| Some(create["type"].as_str()?.to_owned()));
        Ok(self.is_encrypted.is_none_or(|wanted| wanted == is_encrypted)
            && (self.room_types.is_empty() || self.room_types.contains(&kind))
            && !self.not_room_types.contains(&kind))
    }

    pub(super) fn weight(&self) -> usize {
        let types = self.room_types.iter().chain(&self.not_room_types);
        types.map(|kind| 32 + kind.as_ref().map_or(0, String::len)).sum()
    }
}
