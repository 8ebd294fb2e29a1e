//! The one reader of [power levels], for the auth rules, unread counts and pushes alike.
//!
//! Keys stay as they were written: ruma's types would rename or refuse some that Synapse takes, and
//! that rooms therefore have.
//!
//! [power levels]: https://spec.matrix.org/latest/client-server-api/#mroompower_levels

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{Event, Part};
use ruma::{
    Int, OwnedUserId, UserId, events::room::power_levels::UserPowerLevel, int,
    room_version_rules::AuthorizationRules,
};
use serde::de::DeserializeOwned;
use serde_json::{Value, value::RawValue};

use crate::version_in;

/// The levels at the top of the content, with their defaults.
const NAMED: [(&str, u8); 7] = [
    ("users_default", 0),
    ("events_default", 0),
    ("state_default", 50),
    ("ban", 50),
    ("redact", 50),
    ("kick", 50),
    ("invite", 0),
];

const TABLES: [&str; 3] = ["users", "events", "notifications"];

type Entries = BTreeMap<String, Int>;

/// The values that a power levels event writes out.
#[derive(Clone, Debug, Default)]
pub struct Levels {
    pub named: Entries,
    pub users: Entries,
    pub events: Entries,
    pub notifications: Entries,
    /// Before room version 10, the fields with a value that is no level. It counts as absent.
    pub unreadable: Vec<&'static str>,
}

impl Levels {
    /// The error says which field is malformed.
    pub fn parse(rules: &AuthorizationRules, content: &str) -> Result<Self, String> {
        let fields = Fields::of("the power levels", content)?;
        if !rules.integer_power_levels {
            return Self::read_loosely(&fields);
        }
        let entries = |name| fields.get(name).map(Option::unwrap_or_default);
        let mut named = Entries::new();
        for (name, _) in NAMED {
            named.extend(fields.get(name)?.map(|level| (name.to_owned(), level)));
        }
        let (users, events) = (entries("users")?, entries("events")?);
        let notifications = entries("notifications")?;
        Ok(Self { named, users, events, notifications, unreadable: Vec::new() })
    }

    fn read_loosely(fields: &Fields) -> Result<Self, String> {
        let mut levels = Self::default();
        let Self { named, users, events, notifications, unreadable } = &mut levels;
        let mut read = |field, key: &str, value: &Value, into: &mut Entries| match loose(value) {
            Some(level) => _ = into.insert(key.into(), level),
            None if unreadable.contains(&field) => {}
            None => unreadable.push(field),
        };
        for (name, _) in NAMED {
            fields.get(name)?.inspect(|value| read(name, name, value, named));
        }
        for (name, into) in TABLES.into_iter().zip([users, events, notifications]) {
            match fields.get(name)? {
                Some(Value::Object(table)) => {
                    table.iter().for_each(|(key, value)| read(name, key, value, into));
                }
                // Synapse finds no entry in these, and so no fault.
                Some(Value::Array(list)) if list.is_empty() && name != "users" => {}
                Some(Value::String(text)) if text.is_empty() && name != "users" => {}
                Some(_) => read(name, name, &Value::Null, into),
                None => {}
            }
        }
        Ok(levels)
    }
}

/// Before room version 10 a level is whatever Python can make an integer of, since Synapse decided.
fn loose(level: &Value) -> Option<Int> {
    let number = match level {
        Value::Bool(flag) => f64::from(*flag),
        Value::Number(number) => number.as_f64()?,
        Value::String(text) => {
            let text = text.trim();
            let mut groups = text.strip_prefix(['+', '-']).unwrap_or(text).split('_');
            let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
            groups.all(is_digits).then(|| text.replace('_', "").parse().ok())??
        }
        _ => return None,
    };
    Some(Int::new_saturating(number as i64))
}

/// The same power levels, in the form that every room version takes.
pub fn with_integer_levels(content: Value) -> Value {
    let Value::Object(mut content) = content else { return content };
    let convert =
        |value: &mut Value| loose(value).map(|it| *value = i64::from(it).into()).is_some();
    content.retain(|name, value| {
        if TABLES.contains(&name.as_str()) {
            value.as_object_mut().map(|table| table.retain(|_, level| convert(level))).is_some()
        } else {
            NAMED.iter().all(|(it, _)| it != name) || convert(value)
        }
    });
    content.into()
}

/// `sender` and `content` are those of the room's create event.
pub fn creators(
    rules: &AuthorizationRules,
    sender: &UserId,
    content: &str,
) -> Result<BTreeSet<OwnedUserId>, String> {
    let (fields, mut creators) = (Fields::of("the create event", content)?, BTreeSet::new());
    if rules.additional_room_creators {
        creators = fields.get("additional_creators")?.unwrap_or_default();
    }
    creators.insert(match rules.use_room_create_sender {
        true => sender.to_owned(),
        false => fields.get("creator")?.ok_or("the create event names no creator")?,
    });
    Ok(creators)
}

/// Who may do what in one state of a room.
#[derive(Clone, Debug)]
pub struct Powers {
    creators: Arc<BTreeSet<OwnedUserId>>,
    /// From room version 12, creators outrank every level and are not listed.
    creators_outrank: bool,
    levels: Option<Arc<Levels>>,
}

impl Powers {
    /// `sender` and `content` are those of the room's create event.
    pub fn new(
        rules: &AuthorizationRules,
        sender: &UserId,
        content: &str,
        levels: Option<Arc<Levels>>,
    ) -> Result<Self, String> {
        let creators = Arc::new(creators(rules, sender, content)?);
        Ok(Self { creators, creators_outrank: rules.explicitly_privilege_room_creators, levels })
    }

    /// In the same room, under other power levels.
    pub fn under(&self, levels: Option<Arc<Levels>>) -> Self {
        Self { creators: self.creators.clone(), levels, ..*self }
    }

    /// `state` finds the event of a type that has an empty state key. `None` for a state that the
    /// auth rules cannot have let in, such as one without a create event.
    pub fn in_state(state: impl Fn(&str) -> Option<Arc<Event>>) -> Option<Self> {
        let create = state("m.room.create")?;
        let rules = version_in(create.content.as_str())?.rules()?.authorization;
        let levels = state("m.room.power_levels")
            .map(|event| Levels::parse(&rules, event.content.as_str()).map(Arc::new));
        Self::new(&rules, &create.sender, create.content.as_str(), levels.transpose().ok()?).ok()
    }

    pub fn creators(&self) -> &BTreeSet<OwnedUserId> {
        &self.creators
    }

    pub fn levels(&self) -> Option<&Levels> {
        self.levels.as_deref()
    }

    pub fn of(&self, user: &str) -> UserPowerLevel {
        let is_creator = self.creators.iter().any(|creator| creator == user);
        let level = match self.levels() {
            _ if is_creator && self.creators_outrank => return UserPowerLevel::Infinite,
            None if is_creator => Some(int!(100)),
            levels => levels.and_then(|levels| levels.users.get(user).copied()),
        };
        level.unwrap_or_else(|| self.named("users_default")).into()
    }

    /// `action` is `ban`, `redact`, `kick` or `invite`.
    pub fn may(&self, user: &str, action: &str) -> bool {
        self.of(user) >= self.named(action)
    }

    pub fn may_send(&self, user: &str, kind: &str, is_state: bool) -> bool {
        let needed = self.levels().and_then(|levels| levels.events.get(kind).copied());
        let default = if is_state { "state_default" } else { "events_default" };
        self.of(user) >= needed.unwrap_or_else(|| self.named(default))
    }

    /// `key` is one of `notifications`, such as `room`. Any that is not listed takes 50, as in Synapse.
    pub fn may_notify(&self, user: &str, key: &str) -> bool {
        let needed = self.levels().and_then(|levels| levels.notifications.get(key).copied());
        self.of(user) >= needed.unwrap_or(int!(50))
    }

    fn named(&self, name: &str) -> Int {
        let default = NAMED.iter().find(|(it, _)| *it == name).map_or(Int::MAX, |it| it.1.into());
        self.levels().and_then(|levels| levels.named.get(name).copied()).unwrap_or(default)
    }
}

/// An event's content, of which only the fields that are asked for have to be well formed.
pub(crate) struct Fields<'a> {
    of: &'a str,
    values: BTreeMap<String, &'a RawValue>,
}

impl<'a> Fields<'a> {
    pub fn of(of: &'a str, content: &'a str) -> Result<Self, String> {
        Ok(Self { of, values: serde_json::from_str(content).map_err(|error| error.to_string())? })
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, String> {
        let parsed = self.values.get(name).map(|value| Part::from(*value).parse());
        parsed.transpose().map_err(|_| format!("`{name}` in {} is malformed", self.of))
    }
}

#[cfg(test)]
mod tests {
    use ruma::user_id;

    use super::*;

    fn powers(rules: &AuthorizationRules, levels: Option<&str>) -> Powers {
        let create = r#"{"creator": "@named:a", "additional_creators": ["@extra:a"]}"#;
        let levels = levels.map(|content| Levels::parse(rules, content).unwrap().into());
        Powers::new(rules, user_id!("@sender:a"), create, levels).unwrap()
    }

    #[test]
    fn the_room_version_says_who_the_creators_are_and_what_that_gives_them() {
        let cases: [(_, _, &[&str]); 5] = [
            (AuthorizationRules::V10, None, &["@named:a"]),
            (AuthorizationRules::V11, None, &["@sender:a"]),
            (AuthorizationRules::V11, Some("{}"), &[]),
            (AuthorizationRules::V12, None, &["@sender:a", "@extra:a"]),
            (AuthorizationRules::V12, Some("{}"), &["@sender:a", "@extra:a"]),
        ];
        for (rules, levels, expected) in cases {
            let mut users = vec!["@named:a", "@sender:a", "@extra:a"];
            users.retain(|user| powers(&rules, levels).may_notify(user, "room"));
            assert_eq!(users, expected);
        }
    }

    #[test]
    fn only_old_room_versions_take_a_string_for_a_level() {
        let content = r#"{"kick": "7", "users": {"@ann:a": " +7 ", "@bob:a": 6}}"#;
        assert!(Levels::parse(&AuthorizationRules::V10, content).is_err());
        let old = powers(&AuthorizationRules::V8, Some(content));
        assert!(old.may("@ann:a", "kick") && !old.may("@bob:a", "kick"));
    }

    #[test]
    fn old_levels_are_carried_into_a_new_room_as_what_they_meant() {
        let old = r#"{"ban": 50.9, "kick": "-1_0", "invite": null, "redact": true, "other": "1",
            "users": {"@ann:a": " 007", "@bob:a": "1.5"}, "events": []}"#;
        let new = with_integer_levels(serde_json::from_str(old).unwrap()).to_string();
        assert_eq!(new, r#"{"ban":50,"kick":-10,"other":"1","redact":1,"users":{"@ann:a":7}}"#);
        let old = Levels::parse(&AuthorizationRules::V3, old).unwrap();
        let new = Levels::parse(&AuthorizationRules::V12, &new).unwrap();
        assert_eq!((old.named, old.users), (new.named, new.users));
        assert_eq!(old.unreadable, ["invite", "users"]);
    }

    #[test]
    fn a_key_that_is_no_valid_user_id_spoils_no_other() {
        let content = r#"{"users": {"@odd:": 1, "@ann:a": 10}, "notifications": {"room": 10}}"#;
        let room = powers(&AuthorizationRules::V11, Some(content));
        assert!(room.may_notify("@ann:a", "room") && !room.may_notify("@sender:a", "room"));
    }
}
