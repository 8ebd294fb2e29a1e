//! Reads that leave [placeholders](halyard_protocol::deferred) for long contents.

use std::sync::Arc;

use halyard_model::{Event, HISTORY_VISIBILITY, Json, Result};
use halyard_partition::{Builder, View};
use halyard_protocol::{
    deferred::{Content, Deferring, Placeholder, ReadContents, SHORTEST_DEFERRED, page_of},
    erased_users::erased_copy,
    history::{ReadChanges, ReadState, ReadSticky, ReadTimeline},
};
use ruma::RoomId;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;

use crate::{erased_users, events, state, sticky, timeline};

/// The state that a worker looks into. It asks for anything else of that kind by its key.
const INTERPRETED: [&str; 5] =
    ["m.room.create", "m.room.name", "m.room.avatar", "m.room.canonical_alias", HISTORY_VISIBILITY];

pub fn register(builder: &mut Builder) {
    builder
        .query(|view, Deferring::<ReadState> { tag, query }| state::state(view, query, Some(tag)))
        .query(|view, Deferring::<ReadChanges> { tag, query }| {
            state::changes(view, query, Some(tag))
        })
        .query(|view, Deferring::<ReadTimeline> { tag, query }| {
            let (room, mut page) = (query.room.clone(), timeline::read_timeline(view, query)?);
            for entry in page.entries.iter_mut().filter(|entry| entry.erased.is_none()) {
                entry.event.event = defer(view, &room, entry.event.event.clone(), Some(tag));
            }
            Ok(page)
        })
        .query(|view, Deferring::<ReadSticky> { tag, query }| sticky::read(view, query, Some(tag)))
        .query(state::pages::read_page)
        .query(state::pages::read_among)
        .query(state::pages::read_moves)
        .query(read_contents);
}

/// Does nothing without a tag.
pub fn defer(view: &View, room: &RoomId, mut event: Arc<Event>, tag: Option<u64>) -> Arc<Event> {
    let is_interpreted =
        || event.state_key.as_deref() == Some("") && INTERPRETED.contains(&&*event.kind);
    let Some(tag) = tag.filter(|_| !is_interpreted()) else { return event };
    if erased_users::position(view, room, &event).is_some() {
        return erased_copy(&event);
    }
    let Event { id, content, unsigned, .. } = Arc::make_mut(&mut event);
    let previous = unsigned.prev_content.as_mut().map(|it| (it, Content::Previous(id.clone())));
    for (content, of) in previous.into_iter().chain([(content, Content::Own(id.clone()))]) {
        if content.as_str().len() >= SHORTEST_DEFERRED {
            let relation = timeline::relation_in(content)
                .map(|it| json!({"rel_type": it.rel_type, "event_id": it.event_id}));
            let url = has_url(content).then_some(true);
            *content = Json::of(&Placeholder {
                tag,
                room: room.into(),
                of,
                url,
                relation,
                room_type: None,
            });
        }
    }
    event
}

fn has_url(content: &Json) -> bool {
    #[derive(Deserialize)]
    struct Fields {
        url: Option<IgnoredAny>,
    }
    content.parse::<Fields>().is_ok_and(|it| it.url.is_some())
}

fn read_contents(view: &View, ReadContents { room, wanted }: ReadContents) -> Result<Vec<Json>> {
    let event = |id| Some(events::find(view, &room, id)?.shown.event);
    let contents = wanted.iter().map(|content| match content {
        Content::Own(id) => event(id).map(|it| it.content.clone()),
        Content::Previous(id) => event(id).and_then(|it| it.unsigned.prev_content.clone()),
    });
    Ok(page_of(contents.map(|it| it.unwrap_or_else(Json::empty_object)), |it| it.as_str().len()))
}
