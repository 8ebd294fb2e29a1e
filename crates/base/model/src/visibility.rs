//! Who may see a timeline event. It follows the event's own state, not the room's current state.

use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{Event, Membership};

pub const HISTORY_VISIBILITY: &str = "m.room.history_visibility";

/// Ordered from the most open to the most closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Visibility {
    WorldReadable,
    #[default]
    Shared,
    Invited,
    Joined,
}

impl Visibility {
    /// That of a room whose [`HISTORY_VISIBILITY`] is `event`.
    pub fn set_by(event: Option<&Event>) -> Self {
        #[derive(Deserialize)]
        struct Content {
            history_visibility: Visibility,
        }
        let content = event.and_then(|event| event.content.parse::<Content>().ok());
        content.map(|content| content.history_visibility).unwrap_or_default()
    }

    /// Whether an event is shown to a user who had this membership at it.
    pub fn admits(self, at_event: Option<Membership>, joined_since: bool) -> bool {
        match (self, at_event) {
            (Self::WorldReadable, _) | (_, Some(Membership::Join)) => true,
            (Self::Shared, _) => joined_since,
            (Self::Invited, membership) => membership == Some(Membership::Invite),
            (Self::Joined, _) => false,
        }
    }
}

/// What a reader needs of an event's own state, as a difference from current state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    /// For a change of visibility, the more open of before and after.
    pub visibility: Visibility,
    /// Local users whose membership at the event differs from current state just after the
    /// event's commit, sorted by user. For a user's own member event, the more permissive of
    /// before and after. Those that cannot change the answer of `includes` are left out.
    pub exceptions: Vec<(OwnedUserId, Option<Membership>)>,
}

impl Audience {
    /// Those who may not see the event, even if its commit leaves them joined.
    pub fn shuts_out(&self) -> impl Iterator<Item = &OwnedUserId> {
        let users = self.exceptions.iter().map(|(user, _)| user);
        users.filter(|user| !self.includes(user, Some(Membership::Join), false))
    }

    /// The user's membership at the event, as far as its visibility tells it from `after_commit`.
    pub fn at_event(&self, user: &UserId, after_commit: Option<Membership>) -> Option<Membership> {
        match self.exceptions.binary_search_by(|(other, _)| (**other).cmp(user)) {
            Ok(found) => self.exceptions[found].1,
            Err(_) => after_commit,
        }
    }

    /// `after_commit` is the user's membership in current state just after the event's commit,
    /// and `joined_later` says whether a later commit has them joined.
    pub fn includes(
        &self,
        user: &UserId,
        after_commit: Option<Membership>,
        joined_later: bool,
    ) -> bool {
        let at_event = self.at_event(user, after_commit);
        self.visibility.admits(at_event, joined_later || after_commit == Some(Membership::Join))
    }
}
