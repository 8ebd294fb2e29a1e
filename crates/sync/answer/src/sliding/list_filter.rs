//! Which rooms a list holds. It is judged as of a position, so that an old window can be redrawn.

use halyard_model::{Error, Membership, Part, Position, Result};
use ruma::{RoomId, UserId};
use serde::{Deserialize, Serialize};

use super::Labels;
use crate::{RoomSource, Viewer, outside, step::ENCRYPTION};

const CREATE: &str = "m.room.create";
/// Of room types, and of tags.
const MOST_NAMES: usize = 32;
const MOST_SPACES: usize = 100;

/// Whether a room can be in a list at all.
pub fn is_listed(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite | Membership::Knock))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ListFilter {
    is_dm: Option<bool>,
    is_encrypted: Option<bool>,
    #[serde(alias = "is_invited")]
    is_invite: Option<bool>,
    /// `None` is a room with no type.
    room_types: Vec<Option<String>>,
    not_room_types: Vec<Option<String>>,
    pub spaces: Vec<String>,
    tags: Vec<String>,
    not_tags: Vec<String>,
}

impl ListFilter {
    pub(super) fn checked(self) -> Result<Self> {
        if self.spaces.len() > MOST_SPACES {
            return Err(Error::invalid_param(format!("A filter may name {MOST_SPACES} spaces")));
        }
        if self.named_tags().count().max(self.room_types.len() + self.not_room_types.len())
            > MOST_NAMES
        {
            let message = format!("A filter may name {MOST_NAMES} types and {MOST_NAMES} tags");
            return Err(Error::invalid_param(message));
        }
        Ok(self)
    }

    /// The part of the verdict that takes no read.
    pub fn may_hold(
        &self,
        room: &RoomId,
        own: impl FnOnce() -> Option<Membership>,
        labels: &Labels,
    ) -> bool {
        self.is_invite.is_none_or(|wanted| wanted == (own() == Some(Membership::Invite)))
            && self.is_dm.is_none_or(|wanted| wanted == labels.is_direct(room))
            && (self.tags.is_empty() || labels.has_any(room, &self.tags))
            && !labels.has_any(room, &self.not_tags)
            && (self.spaces.is_empty() || labels.is_child(room, &self.spaces))
    }

    pub fn reads_labels(&self) -> bool {
        self.reads_account_data() || !self.spaces.is_empty()
    }

    pub fn reads_account_data(&self) -> bool {
        self.is_dm.is_some() || self.reads_tags()
    }

    /// Whether it reads a set that is written whole, so that a write does not say which rooms left.
    pub(super) fn reads_sets(&self) -> bool {
        self.is_dm.is_some() || !self.spaces.is_empty()
    }

    pub fn reads_tags(&self) -> bool {
        self.named_tags().next().is_some()
    }

    /// Of the part of `labels` that it reads.
    pub(super) fn fingerprint_of(&self, labels: &Labels) -> u64 {
        self.is_dm.map_or(0, |_| labels.fingerprint_of_direct())
            ^ labels.fingerprint_of(self.named_tags())
            ^ labels.fingerprint_of_children(&self.spaces)
    }

    fn named_tags(&self) -> impl Iterator<Item = &String> {
        self.tags.iter().chain(&self.not_tags)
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
        let own = if is_joined { None } else { outside::member(room, at, user.as_str()).await? };
        let brought = own.as_ref().and_then(|own| own.event.unsigned.stripped_state());
        let type_in = |create: Part| Some(create.get("type").text()?.into_owned());
        let (is_encrypted, kind) = match brought {
            Some(brought) => {
                let find = |kind| brought.part().items().find(|it| it.get("type").is_text(kind));
                (
                    find(ENCRYPTION.0).is_some(),
                    find(CREATE).and_then(|it| type_in(it.get("content"))),
                )
            }
            None => {
                let outline = outside::outline(room, at).await?;
                let kind =
                    outline.get((CREATE, "")).and_then(|it| type_in(it.event.content.part()));
                (outline.get(ENCRYPTION).is_some(), kind)
            }
        };
        Ok(self.is_encrypted.is_none_or(|wanted| wanted == is_encrypted)
            && (self.room_types.is_empty() || self.room_types.contains(&kind))
            && !self.not_room_types.contains(&kind))
    }

    pub(super) fn weight(&self) -> usize {
        let types = self.room_types.iter().chain(&self.not_room_types);
        let names =
            types.map(Option::as_ref).chain(self.named_tags().chain(&self.spaces).map(Some));
        names.map(|name| 32 + name.map_or(0, String::len)).sum()
    }
}
