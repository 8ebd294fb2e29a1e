//! A room's part in its own [upgrade](https://spec.matrix.org/v1.16/client-server-api/#room-upgrades).

use halyard_graph::Server;
use halyard_history::{have_changed, setting};
use halyard_model::{Json, Result};
use halyard_partition::Txn;
use halyard_protocol::{
    Disorder,
    rooms::{Draft, SendEvents},
    upgrades::ReplaceRoom,
};
use serde_json::{Value, json};

use crate::{commands, order};

const POWER_LEVELS: &str = "m.room.power_levels";

pub fn replace(server: &Server, txn: &mut Txn, command: ReplaceRoom) -> Result<()> {
    let ReplaceRoom { room, tombstone, clears_alias, expects } = command;
    order::of_draft(txn, &tombstone)?;
    if have_changed(txn, &room, &expects) {
        return Disorder::Overtaken.refuse();
    }
    let draft = |kind: &str, content| Draft {
        kind: kind.into(),
        content: Json::of(&content),
        ..tombstone.clone()
    };
    let alias = clears_alias.then(|| draft("m.room.canonical_alias", json!({})));
    let levels = draft(POWER_LEVELS, closed(setting(txn, &room, POWER_LEVELS)));
    let if_allowed = alias.into_iter().chain([levels]).collect();
    let events = SendEvents { if_allowed, ..SendEvents::new(room, vec![tombstone]) };
    commands::send_events(server, txn, events)
}

/// Ordinary members may no longer speak or invite.
fn closed(mut levels: Value) -> Value {
    let above_all = levels["users_default"].as_i64().unwrap_or(0).saturating_add(1).max(50);
    for name in ["events_default", "invite"] {
        levels[name] = levels[name].as_i64().unwrap_or(0).max(above_all).into();
    }
    levels
}
