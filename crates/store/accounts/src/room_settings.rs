//! Copies a user's settings for a room to the room that replaces it, as [the spec] recommends: its tags,
//! its place in `m.direct` and the push rules that name it.
//!
//! That takes the user's join to the new room, and both links between the rooms: anyone can make a room that
//! claims a predecessor. The join and the tombstone each leave a job, so whichever comes second sees the other,
//! on whichever server the upgrade was made.
//!
//! [the spec]: https://spec.matrix.org/v1.16/client-server-api/#room-upgrades

use std::collections::{BTreeMap, HashSet};

use futures::TryFutureExt;
use halyard_model::{AccountData, Json, Membership, Part, Result, StateKey};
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
    let get = |txn: &Txn, room: Option<&OwnedRoomId>, kind| {
        let held = account_data::get(txn, &user, &room.cloned(), kind);
        held.map_or_else(Json::empty_object, |(_, content)| content)
    };
    let old_tags = get(txn, Some(&old), "m.tag");
    let mut edit = |room, kind, change: &dyn Fn(&Json) -> Option<Json>| {
        let Some(content) = change(&get(txn, room, kind)) else { return Ok(()) };
        FOLLOWED_UPGRADES.put(txn, (&user, &new), &());
        let data = AccountData { room: room.cloned(), kind: kind.into(), content };
        account_data::set(txn, &user, data)
    };
    edit(Some(&new), "m.tag", &|tags| add_tags(tags, &old_tags))?;
    edit(None, "m.direct", &|chats| add_direct_chat(chats, old.as_str(), new.as_str()))?;
    edit(None, "m.push_rules", &|rules| add_push_rules(rules, old.as_str(), new.as_str()))
}

/// This and the next return `None` if nothing changes. Account data is too large to parse whole.
fn add_tags(content: &Json, old: &Json) -> Option<Json> {
    let mut tags = BTreeMap::from_iter(old.get("tags").fields());
    let own = BTreeMap::from_iter(content.get("tags").fields());
    tags.keys().find(|tag| !own.contains_key(*tag))?;
    tags.extend(own);
    let tags = Json::object(tags.into_iter().map(|(name, tag)| (name, tag.into())));
    Some(Json::object([("tags", tags)]))
}

fn add_direct_chat(content: &Json, old: &str, new: &str) -> Option<Json> {
    change_fields(content.part(), |_, rooms| {
        let has = |room| rooms.items().any(|it| it.is_text(room));
        let longer = || Json::array(rooms.items().map(Json::from).chain([Json::of(new)]));
        (has(old) && !has(new)).then(longer)
    })
}

/// Each copy comes just after its original, and so has the same rank among the others.
fn add_push_rules(content: &Json, old: &str, new: &str) -> Option<Json> {
    let global = change_fields(content.get("global"), |_, rules| {
        let taken = HashSet::<_>::from_iter(rules.items().map(|it| it.get("rule_id").text()));
        let is_new = |copy: &Json| !taken.contains(&copy.get("rule_id").text());
        let both =
            |rule| [Json::from(rule)].into_iter().chain(rule_for(rule, old, new).filter(is_new));
        let all = Vec::from_iter(rules.items().flat_map(both));
        (all.len() > rules.items().count()).then(|| Json::array(all))
    })?;
    Some(content.with("global", global))
}

/// The same rule for `new`, if this one names `old` by its id or in a condition.
fn rule_for(rule: Part, old: &str, new: &str) -> Option<Json> {
    let (id, conditions) = (rule.get("rule_id").text()?, rule.get("conditions"));
    let moved = |condition: Part| {
        let condition = Some(condition).filter(|it| it.get("key").is_text("room_id"))?;
        change_fields(condition, |name, value| {
            (matches!(name, "pattern" | "value") && value.is_text(old)).then(|| Json::of(new))
        })
    };
    let mut copy = Json::from(rule);
    if conditions.items().any(|it| moved(it).is_some()) {
        let all = conditions.items().map(|it| moved(it).unwrap_or_else(|| it.into()));
        copy = copy.with("conditions", Json::array(all));
    } else if id != old {
        return None;
    }
    let id = if id.contains(old) { id.replace(old, new) } else { format!("{id}.{new}") };
    Some(copy.with("rule_id", Json::of(&id)))
}

/// `None` if `change` leaves every field as it is.
fn change_fields(object: Part, change: impl Fn(&str, Part) -> Option<Json>) -> Option<Json> {
    let (last_of_each, mut is_changed) = (BTreeMap::from_iter(object.fields()), false);
    let changed = Json::object(last_of_each.into_iter().map(|(name, value)| {
        let changed = change(&name, value).inspect(|_| is_changed = true);
        (name, changed.unwrap_or_else(|| value.into()))
    }));
    is_changed.then_some(changed)
}

#[cfg(test)]
mod tests {
    use serde_json::value::RawValue;

    use super::*;

    #[test]
    fn only_the_last_of_a_repeated_name_counts() {
        let chats: &RawValue = serde_json::from_str(r#"{"@a:b":["old"],"@a:b":["kept"]}"#).unwrap();
        assert_eq!(add_direct_chat(&chats.into(), "old", "new"), None);
        let longer = add_direct_chat(&chats.into(), "kept", "new").unwrap();
        assert_eq!(longer.as_str(), r#"{"@a:b":["kept","new"]}"#);
    }
}
