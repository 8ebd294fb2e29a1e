//! Which events count as unread, and for whom they are highlights, under the default push rules.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::Event;
use ruma::{OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::Value;

use crate::timeline::relation;

const ROOM_MENTION_LEVEL_DEFAULT: i64 = 50;

/// Whom an unread event highlights.
pub enum Highlights {
    Room,
    Users(BTreeSet<OwnedUserId>),
}

/// Fields of the wrong type are ignored one by one, as push rules ignore them.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Content {
    msgtype: Value,
    #[serde(rename = "m.mentions")]
    mentions: Value,
}

/// `None` if `event` does not notify. `state` finds a state event by its type.
pub fn judge(event: &Event, state: impl Fn(&str) -> Option<Arc<Event>>) -> Option<Highlights> {
    match (event.kind.as_str(), event.state_key.as_deref()) {
        ("m.room.tombstone", Some("")) => return Some(Highlights::Room),
        ("m.room.message" | "m.room.encrypted" | "m.call.invite", None) => {}
        _ => return None,
    }
    let Content { msgtype, mentions } = event.content.parse().unwrap_or_default();
    let is_edit = relation(event).is_some_and(|relation| relation.rel_type == "m.replace");
    if msgtype == "m.notice" || is_edit || event.unsigned.redacted_because.is_some() {
        return None;
    }
    if mentions["room"] == true && may_mention_room(&event.sender, state) {
        return Some(Highlights::Room);
    }
    let users = mentions["user_ids"].as_array().into_iter().flatten();
    Some(Highlights::Users(users.filter_map(|user| UserId::parse(user.as_str()?).ok()).collect()))
}

/// Those whom `event` names, if it notifies.
pub fn mentioned(event: &Event) -> BTreeSet<OwnedUserId> {
    match judge(event, |_| None) {
        Some(Highlights::Users(users)) => users,
        Some(Highlights::Room) | None => BTreeSet::new(),
    }
}

fn may_mention_room(sender: &UserId, state: impl Fn(&str) -> Option<Arc<Event>>) -> bool {
    let content = |event: &Event| event.content.parse::<Value>().unwrap_or_default();
    let Some(create) = state("m.room.create") else { return false };
    let Some(levels) = state("m.room.power_levels") else { return create.sender == sender };
    let (creation, levels) = (content(&create), content(&levels));

    let version = creation["room_version"].as_str().and_then(|version| version.parse::<u32>().ok());
    let mut others = creation["additional_creators"].as_array().into_iter().flatten();
    let is_creator = create.sender == sender || others.any(|other| other == sender.as_str());
    let level = levels["users"][sender.as_str()].as_i64().or(levels["users_default"].as_i64());
    let needed = levels["notifications"]["room"].as_i64().unwrap_or(ROOM_MENTION_LEVEL_DEFAULT);
    // From version 12, creators outrank every level and are not listed.
    (is_creator && version >= Some(12)) || level.unwrap_or(0) >= needed
}
