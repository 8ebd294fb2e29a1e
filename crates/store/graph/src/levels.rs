//! What a power levels event says, and who may change it.

use std::collections::BTreeMap;

use ruma::{Int, UserId, events::room::power_levels::UserPowerLevel};
use ruma_state_res::events::RoomPowerLevelsIntField::{self as Level, *};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::rules::{Check, require};

const NAMED: [Level; 7] = [UsersDefault, EventsDefault, StateDefault, Ban, Redact, Kick, Invite];

type Entries = BTreeMap<String, Int>;

/// Keys stay as they were written: ruma's types would rename or refuse some that Synapse takes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Levels {
    named: Entries,
    pub users: Entries,
    events: Entries,
    notifications: Entries,
}

impl Levels {
    pub fn parse(content: &RawValue) -> Result<Self, String> {
        type Fields<'a> = BTreeMap<String, &'a RawValue>;
        fn field<T: DeserializeOwned>(fields: &Fields, name: &str) -> Result<Option<T>, String> {
            let parsed = fields.get(name).map(|value| serde_json::from_str(value.get()));
            parsed.transpose().map_err(|_| format!("`{name}` in the power levels is malformed"))
        }

        let fields: Fields = serde_json::from_str(content.get()).map_err(|e| e.to_string())?;
        let entries = |name| field(&fields, name).map(Option::unwrap_or_default);
        let mut named = Entries::new();
        for level in NAMED {
            named.extend(field(&fields, level.as_str())?.map(|value| (level.to_string(), value)));
        }
        let (users, events) = (entries("users")?, entries("events")?);
        Ok(Self { named, users, events, notifications: entries("notifications")? })
    }

    pub fn named(&self, level: Level) -> Int {
        self.named.get(level.as_str()).copied().unwrap_or_else(|| level.default_value())
    }

    pub fn of_user(&self, user: &str) -> Int {
        self.users.get(user).copied().unwrap_or_else(|| self.named(UsersDefault))
    }

    pub fn to_send(&self, kind: &str, is_state: bool) -> Int {
        let default = if is_state { StateDefault } else { EventsDefault };
        self.events.get(kind).copied().unwrap_or_else(|| self.named(default))
    }

    /// Only values that are written count: adding `kick` does not alter its default of 50.
    pub fn check_change(&self, new: &Self, sender: &UserId, power: UserPowerLevel) -> Check {
        let sections = [
            (&self.named, &new.named),
            (&self.events, &new.events),
            (&self.notifications, &new.notifications),
            (&self.users, &new.users),
        ];
        let mut altered = sections
            .into_iter()
            .flat_map(|(old, new)| not_kept(old, new).chain(not_kept(new, old)));
        require(
            altered.all(|(_, level)| power >= level),
            "the sender cannot change a level above their own",
        )?;
        require(
            not_kept(&self.users, &new.users).all(|(user, level)| user == sender || power > level),
            "the sender cannot change the level of an equal",
        )
    }
}

fn not_kept<'a>(from: &'a Entries, to: &'a Entries) -> impl Iterator<Item = (&'a str, Int)> {
    let lost = from.iter().filter(|(key, level)| to.get(*key) != Some(level));
    lost.map(|(key, level)| (key.as_str(), *level))
}
