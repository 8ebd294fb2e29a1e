//! What a client's filter lets through.

use halyard_model::{Error, Json, Result};
use halyard_rules::split_path;
use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::client::filter::{self, EventFormat, FilterDefinition},
};
use serde_json::{Map, Value};

use crate::{
    EventFilter, Selection, Terms,
    list::{Style, Styles},
    sieve::Lists,
};

const DEFAULT_TIMELINE_LIMIT: usize = 10;
pub(crate) const MAX_TIMELINE_LIMIT: usize = 1000;

/// A whole sync filter.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    rooms: Lists<OwnedRoomId>,
    pub(crate) timeline: EventFilter,
    pub(crate) state: EventFilter,
    pub(crate) ephemeral: EventFilter,
    pub(crate) room_data: EventFilter,
    pub(crate) global_data: EventFilter,
    presence: PresenceFilter,
    pub(crate) wants_typing: bool,
    pub(crate) wants_receipts: bool,
    pub wants_left_rooms: bool,
    pub(crate) counts_by_thread: bool,
    pub(crate) omits_sticky: bool,
    is_lazy: bool,
    wants_deleted: bool,
    wants_room_ids: bool,
    /// `event_fields`, each split into its path, and sorted.
    fields: Option<Vec<Vec<String>>>,
    styles: Styles,
    terms: Option<Terms>,
}

#[derive(Clone, Debug, Default)]
struct PresenceFilter {
    senders: Lists<OwnedUserId>,
    limit: Option<usize>,
    hash: u32,
}

impl From<filter::Filter> for PresenceFilter {
    fn from(mut written: filter::Filter) -> Self {
        let senders = Lists::new(written.senders.take(), std::mem::take(&mut written.not_senders));
        let rest = EventFilter::from(written);
        let limit = if rest.allows_type("m.presence") { rest.limit } else { 0 };
        let hash = senders.hash() ^ !u32::try_from(limit).unwrap_or(u32::MAX);
        Self { senders, limit: Some(limit), hash }
    }
}

impl Filter {
    pub fn parse(json: &str) -> Result<Self> {
        let FilterDefinition { event_fields, event_format, account_data, room, presence, .. } =
            serde_json::from_str(json)
                .map_err(|error| Error::bad_json(format!("The filter is not valid: {error}")))?;
        let mut fields =
            Vec::from_iter(event_fields.iter().flatten().map(|field| split_path(field)));
        fields.sort_unstable();
        let ephemeral = EventFilter::from(room.ephemeral);
        let wants_room_ids = event_format == EventFormat::Federation;
        let whole = if wants_room_ids { Style::of("with room ids") } else { Style::PLAIN };
        let asked = if fields.is_empty() { whole } else { Style::of((&fields, whole)) };
        let wants =
            |kind| ephemeral.allows_type(kind) && ephemeral.allows_content(&Json::empty_object());
        let filter = Self {
            styles: Styles { asked, whole },
            wants_typing: wants("m.typing"),
            wants_receipts: wants("m.receipt"),
            wants_left_rooms: room.include_leave,
            counts_by_thread: room.timeline.unread_thread_notifications,
            is_lazy: !room.state.lazy_load_options.is_disabled(),
            wants_deleted: false,
            omits_sticky: false,
            wants_room_ids,
            fields: Some(fields).filter(|fields| !fields.is_empty()),
            rooms: Lists::new(room.rooms, room.not_rooms),
            timeline: room.timeline.into(),
            state: room.state.into(),
            ephemeral,
            room_data: room.account_data.into(),
            global_data: account_data.into(),
            presence: presence.into(),
            terms: None,
        };
        Ok(Self { terms: filter.work_out_terms(), ..filter })
    }

    /// `None` unless these say all that it does to [`Talk`](crate::Talk).
    pub fn terms(&self) -> Option<Terms> {
        self.terms
    }

    fn work_out_terms(&self) -> Option<Terms> {
        let Self { timeline, state, ephemeral, .. } = self;
        let is_plain = self.rooms.allow_all()
            && self.keeps_events_whole()
            && [timeline, state, ephemeral].iter().all(|part| part.allows_all_sources())
            && [timeline, state].iter().all(|part| part.allows_all_kinds())
            && ephemeral.limit == usize::MAX;
        is_plain.then_some(Terms {
            limit: self.timeline_limit(),
            is_lazy: self.is_lazy,
            typing: self.wants_typing,
            receipts: self.wants_receipts,
            by_thread: self.counts_by_thread,
        })
    }

    /// What sliding sync asks of one room.
    pub(crate) fn sliding(terms: Terms, wants_sticky: bool) -> Self {
        let mut filter = Self {
            is_lazy: terms.is_lazy,
            wants_deleted: true,
            omits_sticky: !wants_sticky,
            wants_left_rooms: true,
            wants_typing: terms.typing,
            wants_receipts: terms.receipts,
            ..Self::default()
        };
        filter.timeline.limit = terms.limit;
        filter
    }

    /// What to read of a room that is sent whole.
    pub(crate) fn selection(&self, members: bool) -> Selection {
        match (self.wants_deleted, members) {
            (true, members) => Selection::WithDeleted { members },
            (false, true) => Selection::All,
            (false, false) => Selection::AllButMembers,
        }
    }

    pub(crate) fn allows_room(&self, room: &RoomId) -> bool {
        self.rooms.allow(room.as_str())
    }

    /// The most events of presence in an answer.
    pub fn presence_limit(&self) -> usize {
        self.presence.limit.unwrap_or(usize::MAX)
    }

    /// Of what it lets through of presence. It is the same on every node, and 0 for everything.
    pub fn presence_hash(&self) -> u32 {
        self.presence.hash
    }

    pub fn allows_presence_of(&self, user: &UserId) -> bool {
        self.presence.senders.allow(user.as_str())
    }

    pub(crate) fn is_lazy(&self) -> bool {
        self.is_lazy
    }

    pub(crate) fn timeline_limit(&self) -> usize {
        match self.timeline.limit {
            usize::MAX => DEFAULT_TIMELINE_LIMIT,
            limit => limit.min(MAX_TIMELINE_LIMIT),
        }
    }

    /// Whether events can be sent just as they were rendered for everyone.
    pub fn keeps_events_whole(&self) -> bool {
        self.styles.asked == Style::PLAIN
    }

    /// Names how it renders events.
    pub(crate) fn styles(&self) -> Styles {
        self.styles
    }

    pub(crate) fn wants_room_ids(&self) -> bool {
        self.wants_room_ids
    }

    /// The part of `event` that `event_fields` asks for.
    pub(crate) fn project(&self, mut event: Value) -> Value {
        if let (Some(paths), Some(event)) = (&self.fields, event.as_object_mut()) {
            keep(event, paths, 0);
        }
        event
    }
}

/// Goes through the object, not the paths, which all lead to it in `depth` names and go further.
fn keep(object: &mut Map<String, Value>, paths: &[Vec<String>], depth: usize) {
    object.retain(|name, value| {
        let paths = &paths[paths.partition_point(|path| path[depth] < *name)..];
        let paths = &paths[..paths.partition_point(|path| path[depth] == *name)];
        match (paths.first(), value) {
            (Some(shortest), _) if shortest.len() == depth + 1 => true,
            (Some(_), Value::Object(inner)) => {
                keep(inner, paths, depth + 1);
                !inner.is_empty()
            }
            _ => false,
        }
    });
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn event_fields_pick_nested_and_escaped_names() {
        let fields =
            json!({"event_fields": ["type", "content.m\\.mentions", "content.none", "type.x"]});
        let event = json!({"type": "t", "sender": "s", "content": {"m.mentions": 1, "body": 2}});
        let kept = Filter::parse(&fields.to_string()).unwrap().project(event);
        assert_eq!(kept, json!({"type": "t", "content": {"m.mentions": 1}}));
    }
}
