//! A `/sync` response, parsed no further than the checks need and borrowed from its bytes.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::Section;

#[derive(Deserialize)]
pub struct Response<'a> {
    #[serde(borrow)]
    pub next_batch: Cow<'a, str>,
    #[serde(borrow, default)]
    rooms: Rooms<'a>,
    #[serde(borrow, default)]
    pub to_device: Events<Bare<'a>>,
    #[serde(borrow, default)]
    pub presence: Events<PresenceEvent<'a>>,
    #[serde(default)]
    pub device_lists: DeviceLists,
    #[serde(default, rename = "org.halyard.reset")]
    pub reset: bool,
}

impl<'a> Response<'a> {
    pub fn rooms(&self) -> impl Iterator<Item = (&'a str, Section, &Room<'a>)> {
        let Rooms { join, invite, knock, leave } = &self.rooms;
        let sections = [
            (Section::Leave, leave),
            (Section::Knock, knock),
            (Section::Invite, invite),
            (Section::Join, join),
        ];
        sections
            .into_iter()
            .flat_map(|(section, rooms)| rooms.0.iter().map(move |(id, room)| (*id, section, room)))
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Rooms<'a> {
    #[serde(borrow)]
    join: Listed<'a>,
    #[serde(borrow)]
    invite: Listed<'a>,
    #[serde(borrow)]
    knock: Listed<'a>,
    #[serde(borrow)]
    leave: Listed<'a>,
}

/// One section's rooms by id. Most responses have one, for which a map is slow to make.
#[derive(Default)]
struct Listed<'a>(Vec<(&'a str, Room<'a>)>);

impl<'de: 'a, 'a> Deserialize<'de> for Listed<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Listed<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rooms by their ids")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(room) = map.next_entry()? {
            self.0.push(room);
        }
        Ok(self)
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Room<'a> {
    #[serde(borrow)]
    pub timeline: Timeline<'a>,
    #[serde(borrow)]
    pub state: Events<Event<'a>>,
    #[serde(borrow)]
    pub state_after: Events<Event<'a>>,
    #[serde(borrow, rename = "org.matrix.msc4222.state_after")]
    pub unstable_state_after: Events<Event<'a>>,
    #[serde(borrow)]
    pub ephemeral: Events<Bare<'a>>,
    #[serde(borrow)]
    pub account_data: Events<Bare<'a>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Timeline<'a> {
    #[serde(borrow)]
    pub events: Vec<Event<'a>>,
    pub limited: bool,
    #[serde(borrow)]
    pub prev_batch: Option<&'a RawValue>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct DeviceLists {
    pub changed: Vec<String>,
}

#[derive(Deserialize)]
pub struct PresenceEvent<'a> {
    #[serde(borrow)]
    pub sender: Cow<'a, str>,
    #[serde(borrow)]
    pub content: PresenceContent<'a>,
}

#[derive(Deserialize)]
pub struct PresenceContent<'a> {
    pub presence: &'a str,
}

/// An event outside a room's graph.
#[derive(Deserialize)]
pub struct Bare<'a> {
    #[serde(borrow, rename = "type")]
    pub kind: Cow<'a, str>,
    #[serde(borrow)]
    pub content: &'a RawValue,
}

#[derive(Deserialize)]
pub struct Events<E> {
    #[serde(default = "Vec::new")]
    pub events: Vec<E>,
}

impl<E> Default for Events<E> {
    fn default() -> Self {
        Self { events: Vec::new() }
    }
}

#[derive(Deserialize)]
pub struct Event<'a> {
    #[serde(borrow)]
    pub event_id: Cow<'a, str>,
    #[serde(borrow, rename = "type")]
    pub kind: Cow<'a, str>,
    pub state_key: Option<String>,
    #[serde(borrow)]
    pub content: &'a RawValue,
    #[serde(default)]
    pub unsigned: Unsigned,
}

#[derive(Default, Deserialize)]
pub struct Unsigned {
    #[serde(default, rename = "org.halyard.deleted")]
    pub deleted: bool,
}
