//! Which events notify whom, under the default push rules, and which thread an event is in.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Event, MEMBER, Urgency};
use halyard_rules::Powers;
use ruma::{EventId, OwnedEventId, OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::Value;

use crate::timeline::{Relation, relation};

/// As the spec recommends.
const RELATIONS_FOLLOWED: usize = 3;

/// Fields of the wrong type are ignored one by one, as push rules ignore them.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Content {
    msgtype: Value,
    #[serde(rename = "m.mentions")]
    mentions: Value,
}

/// What `event` is to everyone, and whom it names. `state` finds a state event by its type.
pub fn judge(
    event: &Event,
    state: impl Fn(&str) -> Option<Arc<Event>>,
) -> (Urgency, BTreeSet<OwnedUserId>) {
    if event.kind == MEMBER || event.unsigned.redacted_because.is_some() {
        return (Urgency::Silent, BTreeSet::new());
    }
    let Content { msgtype, mentions } = event.content.parse().unwrap_or_default();
    if msgtype == "m.notice" {
        return (Urgency::Silent, BTreeSet::new());
    }
    // The rules for mentions come before those that silence edits, or pick types.
    let everyone = match (event.kind.as_str(), event.state_key.as_deref()) {
        _ if mentions["room"] == true && may_mention_room(&event.sender, state) => {
            Urgency::Highlight
        }
        ("m.room.tombstone", Some("")) => Urgency::Highlight,
        ("m.room.message" | "m.room.encrypted" | "m.call.invite", None)
            if relation(event).is_none_or(|relation| relation.rel_type != "m.replace") =>
        {
            Urgency::Notify
        }
        _ => Urgency::Silent,
    };
    let users = mentions["user_ids"].as_array().into_iter().flatten();
    (everyone, users.filter_map(|user| UserId::parse(user.as_str()?).ok()).collect())
}

/// The root of the thread that an event with this relation replies in, or that what it edits or
/// reacts to is in.
pub fn thread(
    mut link: Relation,
    relation_of: impl Fn(&EventId) -> Option<Relation>,
) -> Option<OwnedEventId> {
    for _ in 1..RELATIONS_FOLLOWED {
        if link.rel_type != "m.thread" {
            link = relation_of(&link.event_id)?;
        }
    }
    let Relation { rel_type, event_id } = link;
    (rel_type == "m.thread").then_some(event_id)
}

fn may_mention_room(sender: &UserId, state: impl Fn(&str) -> Option<Arc<Event>>) -> bool {
    Powers::in_state(state).is_some_and(|powers| powers.may_notify(sender.as_str(), "room"))
}
