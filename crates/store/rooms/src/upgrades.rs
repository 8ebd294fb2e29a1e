//! A room's part in its own [upgrade](https://spec.matrix.org/v1.16/client-server-api/#room-upgrades).

use halyard_accounts::FollowUpgrade;
use halyard_graph::Server;
use halyard_history::setting;
use halyard_model::{Delta, Json, Membership, Result};
use halyard_partition::Txn;
use halyard_protocol::{
    rooms::{Draft, SendEvents},
    upgrades::ReplaceRoom,
};
use ruma::{OwnedRoomId, RoomId, ServerName};
use serde_json::{Value, json};

use crate::commands;

const CREATE: &str = "m.room.create";
const POWER_LEVELS: &str = "m.room.power_levels";

pub fn replace(server: &Server, txn: &mut Txn, command: ReplaceRoom) -> Result<()> {
    let ReplaceRoom { room, tombstone, clears_alias, expects } = command;
    let draft = |kind: &str, content| Draft {
        kind: kind.into(),
        content: Json::of(&content),
        ..tombstone.clone()
    };
    let alias = clears_alias.then(|| draft("m.room.canonical_alias", json!({})));
    let levels = draft(POWER_LEVELS, closed(setting(txn, &room, POWER_LEVELS)));
    let (drafts, if_allowed) = (vec![tombstone], alias.into_iter().chain([levels]).collect());
    let events = SendEvents { room, drafts, if_allowed, expects: Some(expects) };
    commands::send_events(server, txn, events)
}

/// Has our users' settings follow, if `deltas` bring a tombstone, or their joins to a room with a predecessor.
pub fn note_links(txn: &mut Txn, ours: &ServerName, room: &RoomId, deltas: &[Delta]) {
    let brought = |kind| {
        let delta = deltas.iter().find(|it| it.key.kind == kind && it.key.key.is_empty())?;
        delta.new.as_ref()?.content.parse::<Value>().ok()
    };
    let named = |field: &Value| OwnedRoomId::try_from(field.as_str()?).ok();
    if let Some(new) = brought("m.room.tombstone").and_then(|it| named(&it["replacement_room"])) {
        txn.enqueue(&FollowUpgrade { old: room.into(), new, joiners: None });
    }
    let joiners = Vec::from_iter(deltas.iter().filter_map(|Delta { old, new, .. }| {
        let join = new.as_ref().filter(|it| it.membership == Some(Membership::Join))?;
        let is_new = old.as_ref().is_none_or(|old| old.membership != join.membership);
        (is_new && join.sender.server_name() == ours).then(|| join.sender.clone())
    }));
    if joiners.is_empty() {
        return;
    }
    let create = brought(CREATE).unwrap_or_else(|| setting(txn, room, CREATE));
    if let Some(old) = named(&create["predecessor"]["room_id"]) {
        txn.enqueue(&FollowUpgrade { old, new: room.into(), joiners: Some(joiners) });
    }
}

/// Ordinary members may no longer speak or invite.
fn closed(levels: Value) -> Value {
    let mut levels = halyard_rules::with_integer_levels(levels);
    let above_all = levels["users_default"].as_i64().unwrap_or(0).saturating_add(1).max(50);
    for name in ["events_default", "invite"] {
        levels[name] = levels[name].as_i64().unwrap_or(0).max(above_all).into();
    }
    levels
}
