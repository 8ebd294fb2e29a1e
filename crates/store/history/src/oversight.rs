//! What an operator reads of rooms. It is all found by scanning, so a commit keeps no index for it.

use std::collections::BTreeMap;

use halyard_model::{Json, StateKey};
use halyard_partition::{Builder, View};
use halyard_protocol::{
    finding::folded,
    listing::{Ranked, SortKey},
    oversight::{RankRooms, ReadRoomFacts, RoomFact},
};
use ruma::{OwnedRoomId, RoomId, ServerName};
use serde_json::{Value, json};

use crate::{
    finding::{self, LISTED, MOST_CHARACTERS, setting},
    members, state,
};

const CREATE: &str = "m.room.create";

pub fn register(builder: &mut Builder, ours: &ServerName) {
    let (ranking, ours) = (ours.to_owned(), ours.to_owned());
    builder.query(move |view, query| Ok(rank(view, &ranking, query))).query(
        move |view, ReadRoomFacts { room, facts }| {
            let facts = facts.into_iter().map(|name| (name, fact(view, &ours, &room, name)));
            Ok(has_state(view, &room).then(|| Json::of(&BTreeMap::from_iter(facts))))
        },
    );
}

/// An invite from another server is enough, but not the tombstones of a room that a restore has lost.
fn has_state(view: &View, room: &RoomId) -> bool {
    state::has_keys(view, room)
}

fn fact(view: &View, ours: &ServerName, room: &RoomId, fact: RoomFact) -> Value {
    let text = |kind, field: &str| {
        let content = setting(view, room, kind);
        json!(content[field].as_str().map(|text| format!("{text:.MOST_CHARACTERS$}")))
    };
    let create = || state::event_at(view, room, &StateKey::new(CREATE, ""), view.upto());
    match fact {
        RoomFact::RoomId => json!(room),
        RoomFact::Name => text("m.room.name", "name"),
        RoomFact::CanonicalAlias => text("m.room.canonical_alias", "alias"),
        RoomFact::JoinedMembers => finding::joined(view, room).into(),
        RoomFact::JoinedLocalMembers => members::joined_from(view, room, ours).into(),
        RoomFact::Version => {
            json!(create().and_then(|it| halyard_rules::version_in(it.content.as_str())))
        }
        RoomFact::Creator => json!(create().map(|it| it.sender.clone())),
        RoomFact::Encryption => text("m.room.encryption", "algorithm"),
        RoomFact::Federatable => (setting(view, room, CREATE)["m.federate"] != false).into(),
        RoomFact::Public => LISTED.contains(view, (room.as_str(),)).into(),
        RoomFact::JoinRules => text("m.room.join_rules", "join_rule"),
        RoomFact::GuestAccess => text("m.room.guest_access", "guest_access"),
        RoomFact::HistoryVisibility => text("m.room.history_visibility", "history_visibility"),
        RoomFact::StateEvents => state::count_keys(view, room).into(),
        RoomFact::RoomType => text(CREATE, "type"),
        RoomFact::Topic => text("m.room.topic", "topic"),
        RoomFact::Avatar => text("m.room.avatar", "url"),
    }
}

fn rank(view: &View, ours: &ServerName, query: RankRooms) -> Ranked<OwnedRoomId> {
    let (term, fact) = (folded(&query.term), |room: &RoomId, name| fact(view, ours, room, name));
    let matches = |room: &OwnedRoomId| {
        let has_term =
            |name| fact(room, name).as_str().is_some_and(|it| folded(it).contains(&term));
        has_state(view, room)
            && query.is_listed.is_none_or(|wanted| fact(room, RoomFact::Public) == wanted)
            && query.is_empty.is_none_or(|wanted| wanted == (finding::joined(view, room) == 0))
            && [RoomFact::RoomId, RoomFact::Name, RoomFact::CanonicalAlias]
                .into_iter()
                .any(has_term)
    };
    let key = |room: &RoomId| match fact(room, query.order) {
        Value::String(version) if query.order == RoomFact::Version => {
            SortKey::Number(-i64::from(version.parse::<u32>().unwrap_or(0)))
        }
        Value::String(text) => SortKey::Text(folded(&text)),
        Value::Bool(flag) => SortKey::Number(-i64::from(flag)),
        other => other.as_i64().map_or(SortKey::Absent, |number| SortKey::Number(-number)),
    };
    Ranked::new(view.rooms(None).filter(matches).map(|room| (key(&room), room)), query.window)
}
