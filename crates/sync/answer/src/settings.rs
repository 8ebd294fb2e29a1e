//! The account data that shapes every sync: who is ignored, and what counts as unread.

use std::sync::Arc;

use halyard_model::{
    AccountData, CountingRules, Event, INVITE_PERMISSION, Ignored, Json, PRESENCE_MESSAGE,
    Position, blocks_invites,
};
use halyard_rules::{Counting, PUSH_RULES, PushRules};
use ruma::{RoomId, UserId, push::Ruleset};
use serde_json::json;

use crate::sieve::hash_of_names;

const IGNORED_USERS: &str = "m.ignored_user_list";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    pub(crate) ignored: Arc<Ignored>,
    ignored_hash: u32,
    blocks_invites: bool,
    counting: Counting,
}

/// Which settings were written since a device's token. Each can change the counts of rooms in
/// which nothing has happened.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettingsChange {
    /// The ignore list, or the block on invites.
    pub ignored: bool,
    pub(crate) rules: bool,
}

impl SettingsChange {
    pub fn among(written: &[AccountData]) -> Self {
        let has = |kind| written.iter().any(|data| data.room.is_none() && data.kind == kind);
        Self { ignored: has(IGNORED_USERS) || has(INVITE_PERMISSION), rules: has(PUSH_RULES) }
    }

    /// Up to where a device that was answered at `since` holds everyone's receipts and sticky events.
    /// The past of the ignore list is not kept, so any change may have uncovered some.
    pub(crate) fn shown_upto(self, since: Option<Position>) -> Position {
        since.filter(|_| !self.ignored).unwrap_or_default()
    }

    pub fn is_any(self) -> bool {
        self.ignored || self.rules
    }
}

impl Settings {
    /// Or are kept with it: the message of the user's presence shapes nothing here.
    pub fn depend_on(data: &AccountData) -> bool {
        data.room.is_none()
            && [IGNORED_USERS, INVITE_PERMISSION, PRESENCE_MESSAGE, PUSH_RULES]
                .contains(&data.kind.as_str())
    }

    /// Completes all of an account's data, which has no push rules until its owner edits one.
    pub fn add_default_push_rules(user: &UserId, all: &mut Vec<AccountData>) {
        if !all.iter().any(|data| data.room.is_none() && data.kind == PUSH_RULES) {
            let content = Json::of(&json!({"global": Ruleset::server_default(user)}));
            all.push(AccountData { room: None, kind: PUSH_RULES.to_owned(), content });
        }
    }

    /// Clients write account data freely, so content of the wrong shape counts as empty.
    pub fn take_in(&mut self, user: &UserId, data: &AccountData) {
        match data.kind.as_str() {
            IGNORED_USERS => {
                let users = data.content.get("ignored_users").fields().map(|(user, _)| user);
                self.ignored =
                    Arc::new(users.filter_map(|user| UserId::parse(&*user).ok()).collect());
                self.ignored_hash = hash_of_names(self.ignored.iter(), 0);
                self.counting = self.counting.with_ignored(self.ignored.clone());
            }
            INVITE_PERMISSION => self.blocks_invites = blocks_invites(&data.content),
            PUSH_RULES => {
                self.counting =
                    self.counting.with_rules(&PushRules::parse(user, Some(&data.content)));
            }
            _ => {}
        }
    }

    pub fn ignores_anyone(&self) -> bool {
        self.blocks_invites || !self.ignored.is_empty()
    }

    pub fn ignores_invites_of(&self, user: &UserId) -> bool {
        self.blocks_invites || self.ignores(user)
    }

    /// The same on every node, and 0 if nobody is ignored.
    pub fn ignored_hash(&self) -> u32 {
        self.ignored_hash
    }

    pub fn ignores(&self, user: &UserId) -> bool {
        self.ignored.contains(user)
    }

    /// Whether the event is sure not to notify `user`. See [`Counting::silences`].
    pub fn silences(&self, user: &UserId, event: &Event, room: &RoomId, joined: u32) -> bool {
        self.ignores(&event.sender) || self.counting.silences(user, event, room, joined)
    }

    /// `None` if the default ones apply in that room.
    pub fn counting_rules(&self, room: &RoomId) -> Option<Arc<CountingRules>> {
        self.counting.in_room(room)
    }
}
