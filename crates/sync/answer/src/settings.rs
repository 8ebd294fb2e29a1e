//! The account data that shapes every sync: who is ignored, and which rooms are muted.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{AccountData, Json, ReadMark, Tally};
use ruma::{RoomId, UserId, push::Ruleset};
use serde_json::{Value, json};

const IGNORED_USERS: &str = "m.ignored_user_list";
pub(crate) const PUSH_RULES: &str = "m.push_rules";

#[derive(Clone, Debug, Default)]
pub struct Settings {
    ignored: BTreeSet<String>,
    /// The master push rule is on.
    silent: bool,
    muted: BTreeMap<String, Mute>,
}

#[derive(Clone, Copy, Debug)]
enum Mute {
    /// By an override rule, which comes before the rules for mentions.
    Wholly,
    /// By a room rule, which comes after them.
    ButForMentions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unread {
    pub notifications: u64,
    pub highlights: u64,
}

impl Settings {
    pub fn depend_on(data: &AccountData) -> bool {
        data.room.is_none() && [IGNORED_USERS, PUSH_RULES].contains(&data.kind.as_str())
    }

    /// Clients write account data freely, so content of the wrong shape counts as empty.
    pub fn take_in(&mut self, data: &AccountData) {
        let content: Value = data.content.parse().unwrap_or_default();
        match data.kind.as_str() {
            IGNORED_USERS => {
                let users = content["ignored_users"].as_object();
                self.ignored = users.into_iter().flat_map(|users| users.keys().cloned()).collect();
            }
            PUSH_RULES => self.take_in_rules(&content["global"]),
            _ => {}
        }
    }

    fn take_in_rules(&mut self, rules: &Value) {
        let silencing = |kind: &str| {
            let notifies = |rule: &Value| {
                rule["actions"].as_array().is_some_and(|all| all.iter().any(|one| one == "notify"))
            };
            let rules = rules[kind].as_array().into_iter().flatten();
            rules.filter(move |rule| rule["enabled"] == true && !notifies(rule))
        };
        self.silent = silencing("override").any(|rule| rule["rule_id"] == ".m.rule.master");
        let partly = silencing("room")
            .filter_map(|rule| Some((rule["rule_id"].as_str()?.to_owned(), Mute::ButForMentions)));
        let wholly = silencing("override").filter_map(|rule| {
            let [condition] = rule["conditions"].as_array()?.as_slice() else { return None };
            let room = condition["pattern"].as_str().filter(|_| condition["key"] == "room_id")?;
            Some((room.to_owned(), Mute::Wholly))
        });
        self.muted = partly.chain(wholly).collect();
    }

    pub(crate) fn ignores(&self, user: &UserId) -> bool {
        self.ignored.contains(user.as_str())
    }

    pub(crate) fn unread(&self, room: &RoomId, tally: Tally, mark: ReadMark) -> Unread {
        let room_mentions = tally.room_mentions.saturating_sub(mark.tally.room_mentions);
        let highlights = room_mentions + u64::from(mark.mentions);
        let notifications = tally.notifying.saturating_sub(mark.tally.notifying).max(highlights);
        match (self.silent, self.muted.get(room.as_str())) {
            (true, _) | (_, Some(Mute::Wholly)) => Unread::default(),
            (_, Some(Mute::ButForMentions)) => Unread { notifications: highlights, highlights },
            (_, None) => Unread { notifications, highlights },
        }
    }
}

/// Accounts store no push rules until their owner edits one.
pub(crate) fn default_push_rules(user: &UserId) -> AccountData {
    let content = Json::of(&json!({"global": Ruleset::server_default(user)}));
    AccountData { room: None, kind: PUSH_RULES.to_owned(), content }
}
