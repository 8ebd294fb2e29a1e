//! Copies a user's settings for a room to the room that replaces it, as [the spec] recommends: its tags,
//! its place in `m.direct` and the push rules that name it.
//!
//! That takes the user's join to the new room, and both links between the rooms: anyone can make a room that
//! claims a predecessor. The join and the tombstone each leave a job, so whichever comes second sees the other,
//! on whichever server the upgrade was made.
//!
//! [the spec]: https://spec.matrix.org/v1.16/client-server-api/#room-upgrades

use std::collections::HashSet;

use futures::TryFutureExt;
use halyard_model::{AccountData, Json, Membership, Result, StateKey};
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::{history::ReadState, request};
use ruma::{OwnedRoomId, OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    account_data, accounts,
    announcements::{job, write_each},
    tables::FOLLOWED_UPGRADES,
    whereabouts::Whereabouts,
};

/// One of the two rooms says that `new` replaces `old`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowUpgrade {
    pub old: OwnedRoomId,
    pub new: OwnedRoomId,
    /// `None` for all our users in `new`.
    pub joiners: Option<Vec<OwnedUserId>>,
}

impl Job for FollowUpgrade {
    const NAME: &'static str = "FollowUpgrade";
    const RUNS_APART: bool = true;
}

/// Keeps what is set for `new` already. Once it has copied anything, a repeat does nothing.
#[derive(Clone, Serialize, Deserialize)]
struct CopyRoomSettings {
    user: OwnedUserId,
    old: OwnedRoomId,
    new: OwnedRoomId,
}
halyard_protocol::ordered!(ByState: CopyRoomSettings);
request!(Command CopyRoomSettings by user -> ());

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    builder.job(job(server_name, follow)).slow_command(copy);
}

async fn follow(Whereabouts { cluster, us }: Whereabouts, job: FollowUpgrade) -> Result<()> {
    let FollowUpgrade { old, new, joiners } = job;
    let frontier = cluster.frontier().await?;
    let read = |room: &OwnedRoomId, members, keys| {
        let (room, at) = (room.clone(), frontier.position);
        let query = ReadState { room, at, non_members: false, members, keys, deleted: false };
        cluster.read(&frontier, query).map_ok(|state| state.events)
    };
    let links = [
        (&new, "m.room.create", "/predecessor/room_id", &old),
        (&old, "m.room.tombstone", "/replacement_room", &new),
    ];
    for (room, kind, field, other) in links {
        let event = read(room, false, vec![StateKey::new(kind, "")]).await?.pop();
        let content: Value = event.and_then(|it| it.content.parse().ok()).unwrap_or_default();
        if content.pointer(field) != Some(&json!(other)) {
            return Ok(());
        }
    }
    let users = match joiners {
        Some(joiners) => joiners,
        None => (read(&new, true, Vec::new()).await?.iter())
            .filter(|it| it.membership == Some(Membership::Join) && it.sender.server_name() == us)
            .map(|join| join.sender.clone())
            .collect(),
    };
    let copy = |user| cluster.write(CopyRoomSettings { user, old: old.clone(), new: new.clone() });
    write_each(users.into_iter().map(copy).collect()).await
}

fn copy(txn: &mut Txn, CopyRoomSettings { user, old, new }: CopyRoomSettings) -> Result<()> {
    accounts::active(txn, &user)?;
    if FOLLOWED_UPGRADES.contains(txn, (&user, &new)) {
        return Ok(());
    }
    let get = |txn: &Txn, room: Option<&OwnedRoomId>, kind| -> Value {
        let held = account_data::get(txn, &user, &room.cloned(), kind);
        held.and_then(|(_, content)| content.parse().ok()).unwrap_or_default()
    };
    let old_tags = get(txn, Some(&old), "m.tag");
    let mut edit = |room, kind, change: &dyn Fn(&mut Value)| {
        let before = get(txn, room, kind);
        let mut after = before.clone();
        change(&mut after);
        if after == before {
            return Ok(());
        }
        FOLLOWED_UPGRADES.put(txn, (&user, &new), &());
        let data =
            AccountData { room: room.cloned(), kind: kind.into(), content: Json::of(&after) };
        account_data::set(txn, &user, data)
    };
    edit(Some(&new), "m.tag", &|tags| add_tags(tags, &old_tags))?;
    edit(None, "m.direct", &|chats| add_direct_chat(chats, old.as_str(), new.as_str()))?;
    edit(None, "m.push_rules", &|rules| add_push_rules(rules, old.as_str(), new.as_str()))
}

fn add_tags(content: &mut Value, old: &Value) {
    let tags = |content: &Value| content["tags"].as_object().cloned().unwrap_or_default();
    let mut merged = tags(old);
    if !merged.is_empty() {
        merged.extend(tags(content));
        *content = json!({ "tags": merged });
    }
}

fn lists_in(object: Option<&mut Value>) -> impl Iterator<Item = &mut Vec<Value>> {
    let fields = object.and_then(Value::as_object_mut).into_iter().flatten();
    fields.filter_map(|(_, list)| list.as_array_mut())
}

fn add_direct_chat(content: &mut Value, old: &str, new: &str) {
    for rooms in lists_in(Some(content)) {
        if rooms.contains(&old.into()) && !rooms.contains(&new.into()) {
            rooms.push(new.into());
        }
    }
}

/// Each copy comes just after its original, and so has the same rank among the others.
fn add_push_rules(content: &mut Value, old: &str, new: &str) {
    for rules in lists_in(content.get_mut("global")) {
        let taken = HashSet::<_>::from_iter(rules.iter().map(|it| it["rule_id"].clone()));
        for rule in std::mem::take(rules) {
            let copy = rule_for(&rule, old, new).filter(|copy| !taken.contains(&copy["rule_id"]));
            rules.extend([rule].into_iter().chain(copy));
        }
    }
}

/// The same rule for `new`, if this one names `old` by its id or in a condition.
fn rule_for(rule: &Value, old: &str, new: &str) -> Option<Value> {
    let (mut copy, id) = (rule.clone(), rule["rule_id"].as_str()?);
    let conditions = copy.get_mut("conditions").and_then(Value::as_array_mut).into_iter().flatten();
    for condition in conditions.filter(|condition| condition["key"] == "room_id") {
        for field in ["pattern", "value"] {
            if condition[field] == old {
                condition[field] = new.into();
            }
        }
    }
    (id == old || copy != *rule).then(|| {
        let id = if id.contains(old) { id.replace(old, new) } else { format!("{id}.{new}") };
        copy["rule_id"] = id.into();
        copy
    })
}
