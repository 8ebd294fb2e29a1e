//! The state that a client accumulates from `/sync`, in each dialect.
//!
//! It behaves as an exact client does: it merges every response into what it holds, keeps a room's
//! state after leaving, and drops a key on a tombstone. No IO happens here.

use std::collections::HashMap;

use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use super::response::{Event, Response, Room};
use crate::{MEMBER, StateKey, state_key};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dialect {
    /// Applies `state`, then the timeline's state events.
    Classic,
    /// Asks with `use_state_after`.
    StateAfter,
    /// Asks with `org.matrix.msc4222.use_state_after`.
    Msc4222,
    /// Speaks [sliding sync](super::sliding), which cannot filter timelines, in its unstable form.
    Sliding,
    /// Speaks it as it was accepted.
    StableSliding,
}

impl Dialect {
    /// Those of `/sync`.
    pub const ALL: [Self; 3] = [Self::Classic, Self::StateAfter, Self::Msc4222];

    pub const SLIDING: [Self; 2] = [Self::Sliding, Self::StableSliding];

    pub fn slides(self) -> bool {
        Self::SLIDING.contains(&self)
    }

    pub(crate) fn query(self) -> &'static str {
        match self {
            Self::Classic | Self::Sliding | Self::StableSliding => "",
            Self::StateAfter => "&use_state_after=true",
            Self::Msc4222 => "&org.matrix.msc4222.use_state_after=true",
        }
    }

    /// What a client of this dialect applies, in order. `None` is a tombstone.
    pub(crate) fn updates(self, room: &Room<'_>) -> Vec<Update> {
        let (state, timeline) = match self {
            Self::Classic => (&room.state, room.timeline.events.as_slice()),
            Self::StateAfter | Self::Sliding | Self::StableSliding => {
                (&room.state_after, [].as_slice())
            }
            Self::Msc4222 => (&room.unstable_state_after, [].as_slice()),
        };
        let update = |event: &Event<'_>| {
            let key = state_key(&event.kind, event.state_key.as_ref()?);
            let (event_id, content) = (event.event_id.to_string(), event.content.to_owned());
            Some((key, (!event.unsigned.deleted).then_some(HeldEvent { event_id, content })))
        };
        state.events.iter().chain(timeline).filter_map(update).collect()
    }
}

pub(crate) type Update = (StateKey, Option<HeldEvent>);

/// The part of the response that last listed a room.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Section {
    Join,
    Invite,
    Knock,
    #[default]
    Leave,
}

#[derive(Debug, Clone)]
pub struct HeldEvent {
    pub event_id: String,
    content: Box<RawValue>,
}

impl HeldEvent {
    pub fn content(&self) -> Value {
        serde_json::from_str(self.content.get()).unwrap_or_default()
    }
}

#[derive(Debug, Clone, Default)]
pub struct RoomView {
    pub section: Section,
    pub state: HashMap<StateKey, HeldEvent>,
}

impl RoomView {
    pub(crate) fn apply(&mut self, section: Section, updates: Vec<Update>) {
        self.section = section;
        for (key, event) in updates {
            match event {
                Some(event) => self.state.insert(key, event),
                None => self.state.remove(&key),
            };
        }
    }
}

#[derive(Debug, Clone)]
pub struct View {
    pub dialect: Dialect,
    pub rooms: HashMap<String, RoomView>,
}

impl View {
    pub fn new(dialect: Dialect) -> Self {
        Self { dialect, rooms: HashMap::new() }
    }

    pub(crate) fn apply(&mut self, response: &Response<'_>) {
        if response.reset {
            self.rooms.clear();
        }
        for (id, section, room) in response.rooms() {
            self.rooms.entry(id.to_owned()).or_default().apply(section, self.dialect.updates(room));
        }
    }

    pub fn section(&self, room: &str) -> Option<Section> {
        Some(self.rooms.get(room)?.section)
    }

    pub fn get(&self, room: &str, kind: &str, key: &str) -> Option<&HeldEvent> {
        self.rooms.get(room)?.state.get(&state_key(kind, key))
    }

    /// `None` if the client holds no member event for this user.
    pub fn membership(&self, room: &str, user: &str) -> Option<String> {
        crate::text(&self.get(room, MEMBER, user)?.content(), "membership").ok()
    }
}
