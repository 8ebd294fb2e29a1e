//! What a client's filter lets through.

use halyard_model::{Error, Event, Result};
use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UInt,
    api::client::filter::{EventFormat, FilterDefinition, RoomEventFilter, UrlFilter},
};
use serde::de::IgnoredAny;
use serde_json::{Map, Value};
use wildmatch::WildMatchPattern;

const DEFAULT_TIMELINE_LIMIT: usize = 10;
const MAX_TIMELINE_LIMIT: usize = 1000;

/// A whole sync filter.
#[derive(Debug, Default)]
pub struct Filter {
    pub(crate) definition: FilterDefinition,
    /// `event_fields`, each split into its path.
    fields: Option<Vec<Vec<String>>>,
}

impl Filter {
    pub fn parse(json: &str) -> Result<Self> {
        let definition: FilterDefinition = serde_json::from_str(json)
            .map_err(|error| Error::bad_json(format!("The filter is not valid: {error}")))?;
        let fields = definition.event_fields.as_ref().filter(|fields| !fields.is_empty());
        let fields = fields.map(|fields| fields.iter().map(|field| split_path(field)).collect());
        Ok(Self { definition, fields })
    }

    pub(crate) fn allows_room(&self, room: &RoomId) -> bool {
        lists_room(&self.definition.room.rooms, &self.definition.room.not_rooms, room)
    }

    pub(crate) fn allows_global_data(&self, kind: &str) -> bool {
        let filter = &self.definition.account_data;
        lists_type(&filter.types, &filter.not_types, kind)
    }

    pub(crate) fn is_lazy(&self) -> bool {
        !self.definition.room.state.lazy_load_options.is_disabled()
    }

    pub(crate) fn timeline_limit(&self) -> usize {
        let limit = self.definition.room.timeline.limit;
        limit.map_or(DEFAULT_TIMELINE_LIMIT, |_| limit_of(limit).min(MAX_TIMELINE_LIMIT))
    }

    /// Whether events can be sent just as they were rendered for everyone.
    pub(crate) fn keeps_events_whole(&self) -> bool {
        self.fields.is_none() && !self.wants_room_ids()
    }

    pub(crate) fn wants_room_ids(&self) -> bool {
        self.definition.event_format == EventFormat::Federation
    }

    /// The part of `event` that `event_fields` asks for.
    pub(crate) fn project(&self, event: Value) -> Value {
        let Some(paths) = &self.fields else { return event };
        let mut kept = Value::Object(Map::new());
        for path in paths {
            if let Some(value) = path.iter().try_fold(&event, |value, name| value.get(name)) {
                *path.iter().fold(&mut kept, |place, name| &mut place[name]) = value.clone();
            }
        }
        kept
    }
}

/// Whether `filter` lets `event` of `room` through. Its `limit` is the caller's to apply.
pub fn allows_event(filter: &RoomEventFilter, room: &RoomId, event: &Event) -> bool {
    allows_type(filter, room, &event.kind)
        && allows_sender(filter, &event.sender)
        && filter
            .url_filter
            .is_none_or(|wanted| has_url(event) == (wanted == UrlFilter::EventsWithUrl))
}

pub(crate) fn allows_sender(filter: &RoomEventFilter, sender: &OwnedUserId) -> bool {
    !filter.not_senders.contains(sender)
        && filter.senders.as_ref().is_none_or(|senders| senders.contains(sender))
}

/// For account data, typing and receipts, which have a type but no sender.
pub(crate) fn allows_type(filter: &RoomEventFilter, room: &RoomId, kind: &str) -> bool {
    lists_room(&filter.rooms, &filter.not_rooms, room)
        && lists_type(&filter.types, &filter.not_types, kind)
}

/// Whether `filter` lets every event of `room` through, so that none need be looked at.
pub(crate) fn allows_all(filter: &RoomEventFilter, room: &RoomId) -> bool {
    lists_room(&filter.rooms, &filter.not_rooms, room)
        && filter.types.is_none()
        && filter.not_types.is_empty()
        && filter.senders.is_none()
        && filter.not_senders.is_empty()
        && filter.url_filter.is_none()
}

pub(crate) fn limit_of(limit: Option<UInt>) -> usize {
    limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(usize::MAX)
}

fn lists_room(only: &Option<Vec<OwnedRoomId>>, never: &[OwnedRoomId], room: &RoomId) -> bool {
    let names = |rooms: &[OwnedRoomId]| rooms.iter().any(|listed| listed == room);
    !names(never) && only.as_deref().is_none_or(names)
}

fn lists_type(only: &Option<Vec<String>>, never: &[String], kind: &str) -> bool {
    let matches = |pattern: &String| {
        pattern == kind
            || pattern.contains('*') && WildMatchPattern::<'*', '\0'>::new(pattern).matches(kind)
    };
    !never.iter().any(matches) && only.as_ref().is_none_or(|only| only.iter().any(matches))
}

fn has_url(event: &Event) -> bool {
    #[derive(serde::Deserialize)]
    struct Content {
        url: Option<IgnoredAny>,
    }
    event.content.parse::<Content>().is_ok_and(|content| content.url.is_some())
}

/// Splits at each dot that no backslash escapes.
fn split_path(field: &str) -> Vec<String> {
    let (mut path, mut name) = (Vec::new(), String::new());
    let mut letters = field.chars().peekable();
    while let Some(letter) = letters.next() {
        match letter {
            '.' => path.push(std::mem::take(&mut name)),
            '\\' => name.push(letters.next_if(|next| matches!(next, '.' | '\\')).unwrap_or('\\')),
            _ => name.push(letter),
        }
    }
    path.push(name);
    path
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_star_matches_any_run_and_exclusion_wins() {
        let only = Some(vec!["m.room.*".to_owned(), "a?".to_owned()]);
        let never = ["*.topic".to_owned()];
        assert!(lists_type(&only, &never, "m.room.name"));
        assert!(!lists_type(&only, &never, "m.room.topic"));
        assert!(!lists_type(&only, &never, "ab"));
    }

    #[test]
    fn event_fields_pick_nested_and_escaped_names() {
        let fields =
            json!({"event_fields": ["type", "content.m\\.mentions", "content.none", "type.x"]});
        let event = json!({"type": "t", "sender": "s", "content": {"m.mentions": 1, "body": 2}});
        let kept = Filter::parse(&fields.to_string()).unwrap().project(event);
        assert_eq!(kept, json!({"type": "t", "content": {"m.mentions": 1}}));
    }
}
