//! The [aggregations] that are bundled with an event, in `unsigned["m.relations"]`.
//!
//! Of a sync's timelines only a `limited` one has them. An event's children follow it, so the search
//! for a timeline has met them all, and the store is asked only about the events that they name.
//!
//! [aggregations]: https://spec.matrix.org/v1.16/client-server-api/#aggregations-of-child-events

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{Added, Event, Json, Result, agreed_ms, object};
use halyard_protocol::{
    history::Entry,
    relations::{Bundle, ReadBundles},
};
use ruma::OwnedEventId;
use serde::Deserialize;

use crate::{
    MOST_TIMELINE_BYTES, Placed, Question, Reading, RoomSource, Shown, Timeline, render_event,
    timeline::share_of_bytes,
};

const BUNDLED: [&str; 3] = ["m.thread", "m.replace", "m.reference"];

/// The event whose bundle this one may be part of.
pub(crate) fn parent_of(event: &Event) -> Option<OwnedEventId> {
    #[derive(Deserialize)]
    struct Content {
        #[serde(rename = "m.relates_to")]
        relation: Relation,
    }
    #[derive(Deserialize)]
    struct Relation {
        rel_type: String,
        event_id: OwnedEventId,
    }
    let content = Some(&event.content).filter(|content| content.as_str().contains("rel_type"))?;
    let Relation { rel_type, event_id } = content.parse::<Content>().ok()?.relation;
    BUNDLED.contains(&&*rel_type).then_some(event_id)
}

/// Gives the events of `timeline` their bundles, as of its end. The oldest go if they no longer fit.
pub(crate) async fn attach(
    question: &Question<'_>,
    room: &impl RoomSource,
    timeline: &mut Timeline,
) -> Result<()> {
    let shown = timeline.events.iter().map(|placed| &*placed.shown.event);
    let mut parents = BTreeSet::from_iter(shown.clone().filter_map(parent_of));
    parents.extend(std::mem::take(&mut timeline.parents_of_hidden));
    let parents = shown.filter(|event| event.state_key.is_none() && parents.contains(&event.id));
    let events = Vec::from_iter(parents.rev().map(|event| event.id.clone()));
    if events.is_empty() {
        return Ok(());
    }
    let ignored = question.settings.ignored.clone();
    let viewer = question.viewer(room);
    let (reader, at) = (viewer.into(), timeline.upto);
    let most = share_of_bytes(question).min(MOST_TIMELINE_BYTES);
    let most_bytes = Added::default();
    let query = ReadBundles { room: room.id().into(), events, at, reader, ignored, most_bytes };
    let bundles = BTreeMap::from_iter(room.bundles(query, most).await?);
    let render = |entry: &Entry| {
        let event = viewer.copy_of(entry);
        let reading = Reading::new(&event, question.user, Some(question.device), agreed_ms());
        let reading = reading.by(viewer.membership_after(entry));
        Json::from(&*render_event(&event, Some(room.id()), Some(reading)))
    };
    let mut kept = 0;
    timeline.bytes = 0;
    for placed in timeline.events.iter_mut().rev() {
        if timeline.bytes >= most {
            break;
        }
        kept += 1;
        timeline.bytes += placed.shown.event.bytes();
        if let Some(bundle) = bundles.get(&placed.shown.event.id) {
            timeline.bytes += bundle.bytes();
            let relations = Json::object(render_bundle(bundle, &render));
            let shown = Shown::bundling(placed.shown.event.clone(), relations);
            *placed = Arc::new(Placed { entry: placed.entry.clone(), shown });
        }
    }
    timeline.events.drain(..timeline.events.len() - kept);
    Ok(())
}

/// `entry` as `render` gives it, with its bundle.
pub fn render_bundled(entry: &Entry, bundle: &Bundle, render: &impl Fn(&Entry) -> Json) -> Json {
    let (event, relations) = (render(entry), render_bundle(bundle, render));
    if relations.is_empty() {
        return event;
    }
    let unsigned = Json::from(event.get("unsigned"));
    event.with("unsigned", unsigned.with("m.relations", Json::object(relations)))
}

fn render_bundle(bundle: &Bundle, render: &impl Fn(&Entry) -> Json) -> Vec<(&'static str, Json)> {
    let mut relations = Vec::new();
    if let Some(thread) = &bundle.thread {
        let edited = Bundle { edit: thread.latest_edit.clone(), ..Bundle::default() };
        let summary = object! {
            "latest_event": render_bundled(&thread.latest, &edited, render).to_raw(),
            "count": thread.count,
            "current_user_participated": thread.participated,
        };
        relations.push(("m.thread", summary));
    }
    if let Some(edit) = &bundle.edit {
        relations.push(("m.replace", render(edit)));
    }
    if !bundle.references.is_empty() {
        let chunk = bundle.references.iter().map(|it| object! { "event_id": it.event.event.id });
        relations.push(("m.reference", Json::object([("chunk", Json::array(chunk))])));
    }
    relations
}
