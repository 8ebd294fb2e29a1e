//! The account data that shapes every sync: who is ignored, and which rooms are muted.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{AccountData, Count, Ignored, Json};
use ruma::{RoomId, UserId, push::Ruleset};
use serde_json::{Value, json};

const IGNORED_USERS: &str = "m.ignored_user_list";
const PUSH_RULES: &str = "m.push_rules";

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// `None` is nobody.
    pub(crate) ignored: Option<Arc<Ignored>>,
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

/// Which settings were written since a device's token. Each can change the counts of rooms in
/// which nothing has happened.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettingsChange {
    pub ignored: bool,
    pub(crate) rules: bool,
}

impl SettingsChange {
    pub fn among(written: &[AccountData]) -> Self {
        let has = |kind| written.iter().any(|data| data.room.is_none() && data.kind == kind);
        Self { ignored: has(IGNORED_USERS), rules: has(PUSH_RULES) }
    }

    pub fn is_any(self) -> bool {
        self.ignored || self.rules
    }
}

impl Settings {
    pub fn depend_on(data: &AccountData) -> bool {
        data.room.is_none() && [IGNORED_USERS, PUSH_RULES].contains(&data.kind.as_str())
    }

    /// Completes all of an account's data, which has no push rules until its owner edits one.
    pub fn add_default_push_rules(user: &UserId, all: &mut Vec<AccountData>) {
        if !all.iter().any(|data| data.room.is_none() && data.kind == PUSH_RULES) {
            let content = Json::of(&json!({"global": Ruleset::server_default(user)}));
            all.push(AccountData { room: None, kind: PUSH_RULES.to_owned(), content });
        }
    }

    /// Clients write account data freely, so content of the wrong shape counts as empty.
    pub fn take_in(&mut self, data: &AccountData) {
        let content: Value = data.content.parse().unwrap_or_default();
        match data.kind.as_str() {
            IGNORED_USERS => {
                let users = content["ignored_users"].as_object();
                let users = users.into_iter().flat_map(|users| users.keys());
                let users = Ignored::from_iter(users.filter_map(|user| UserId::parse(user).ok()));
                self.ignored = (!users.is_empty()).then(|| Arc::new(users));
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

    pub fn ignores_anyone(&self) -> bool {
        self.ignored.is_some()
    }

    pub fn ignores(&self, user: &UserId) -> bool {
        self.ignored.as_ref().is_some_and(|ignored| ignored.contains(user))
    }

    /// What is left of `count` in a room that may be muted.
    pub(crate) fn audible(&self, room: &RoomId, count: Count) -> Count {
        match (self.silent, self.muted.get(room.as_str())) {
            (true, _) | (_, Some(Mute::Wholly)) => Count::default(),
            (_, Some(Mute::ButForMentions)) => Count { notifications: count.highlights, ..count },
            (_, None) => count,
        }
    }
}
