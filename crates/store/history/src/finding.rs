//! The room directory, room summaries and the search for members. All read current state, so a
//! commit has no index to keep for them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::Arc,
};

use halyard_model::{CommitNo, Event, Json, Membership, Result, StateKey};
use halyard_partition::{Rows, Table, TableNo, Txn, View};
use halyard_protocol::finding::{
    DescribeRoom, Description, Directory, ListNetworks, Rank, ReadBans, ReadDirectory,
    SearchMembers, SetListed, SetListedOnNetwork, folded, is_named, is_open, shown_join_rule,
};
use halyard_protocol::rooms::Settings;
use halyard_rules::Entry;
use ruma::{
    OwnedRoomId, RoomId, ServerName,
    room::{JoinRule, JoinRuleSummary, RoomSummary, RoomType},
};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{events, members, state, totals};

/// Keyed by text, so that a partition's rooms lie together.
pub const LISTED: Table<(String,), ()> = Table::new(TableNo::ListedRooms).undoable();
/// By room and network.
const ON_NETWORKS: Table<(String, String), ()> = Table::new(TableNo::RoomsOnNetworks).undoable();

const MOST_CHILDREN: usize = 1000;
/// Of a name or topic in a summary.
pub const MOST_CHARACTERS: usize = 1000;

pub fn set_listed(txn: &mut Txn, SetListed { room, is_listed }: SetListed) -> Result<()> {
    txn.in_order(&["listed"])?;
    match is_listed {
        true => LISTED.put(txn, (room.as_str(),), &()),
        false => LISTED.delete(txn, (room.as_str(),)),
    }
    Ok(())
}

pub fn set_listed_on_network(txn: &mut Txn, command: SetListedOnNetwork) -> Result<()> {
    let SetListedOnNetwork { room, network, is_listed } = command;
    txn.in_order(&["listed", &network])?;
    match is_listed {
        true => ON_NETWORKS.put(txn, (room.as_str(), &network), &()),
        false => ON_NETWORKS.delete(txn, (room.as_str(), &network)),
    }
    Ok(())
}

/// Takes a room out of the server's directory, and out of those of all bridges.
pub fn unlist(txn: &mut Txn, room: &RoomId) -> Result<()> {
    for row in Vec::from_iter(ON_NETWORKS.scan(txn, (room.as_str(),))) {
        let command =
            SetListedOnNetwork { room: room.into(), network: row.key.1, is_listed: false };
        set_listed_on_network(txn, command)?;
    }
    set_listed(txn, SetListed { room: room.into(), is_listed: false })
}

pub fn list_networks(view: &View, ListNetworks { room }: ListNetworks) -> Result<Vec<String>> {
    Ok(ON_NETWORKS.scan(view, (room.as_str(),)).map(|row| row.key.1).collect())
}

/// A bridge needs no power in a room to list it, so its networks show only what anybody may see.
fn listed_rooms(
    view: &View,
    ReadDirectory { bridges, network, .. }: &ReadDirectory,
) -> BTreeSet<String> {
    let is_wanted = |name: &String| {
        let is_of = |bridge: &String| name.split('|').next() == Some(bridge);
        network.as_ref().is_none_or(|only| only == name) && bridges.iter().any(is_of)
    };
    let bridged = ON_NETWORKS.scan(view, ()).filter(|row| is_wanted(&row.key.1));
    let bridged = bridged.map(|row| row.key.0).filter(|room| {
        <&RoomId>::try_from(room.as_str()).is_ok_and(|room| is_open(&summarise(view, room)))
    });
    let own = LISTED.scan(view, ()).take_while(|_| network.is_none());
    own.map(|row| row.key.0).chain(bridged).collect()
}

pub fn describe(view: &View, ours: &ServerName, query: DescribeRoom) -> Option<Description> {
    let room = &query.room;
    let summary = is_resident(view, ours, room).then(|| summarise(view, room))?;
    let mut children = Vec::new();
    if query.with_children && summary.room_type == Some(RoomType::Space) {
        let all = state::of_kind(view, room, "m.space.child").take_while(|_| view.has_time());
        let has_servers = |child: &Arc<Event>| content(child)["via"][0].is_string();
        children.extend(all.filter(has_servers).take(MOST_CHILDREN));
    }
    let is_listed = LISTED.contains(view, (room.as_str(),));
    Some(Description { summary: Json::of(&summary), is_listed, children })
}

pub fn read_directory(view: &View, ours: &ServerName, query: ReadDirectory) -> Directory {
    let rooms =
        listed_rooms(view, &query).into_iter().filter_map(|it| OwnedRoomId::try_from(it).ok());
    let rooms = rooms.filter(|room| is_resident(view, ours, room));
    let mut ranks: Vec<Rank> = rooms.map(|room| (Reverse(joined(view, &room)), room)).collect();
    let total = ranks.len() as u32;
    if let Some(from) = &query.from {
        ranks.retain(|rank| if query.backwards { rank < from } else { rank > from });
    }
    ranks.sort_unstable();
    if query.backwards {
        ranks.reverse();
    }
    let matching = ranks.into_iter().filter_map(|rank| {
        let summary = summarise(view, &rank.1);
        query.matches(&summary).then(|| (rank, Json::of(&summary)))
    });
    Directory { rooms: matching.take(query.limit as usize).collect(), total }
}

pub fn search_members(view: &View, query: SearchMembers) -> Result<Vec<Arc<Event>>> {
    let mut found = BTreeMap::new();
    for (room, most) in &query.rooms {
        let members = state::members_at(view, room, view.upto());
        let joined = members.filter(|member| member.membership == Some(Membership::Join));
        for member in joined.take(*most as usize) {
            if found.len() >= query.limit as usize {
                return Ok(found.into_values().collect());
            }
            // A join's sender is its member.
            if found.contains_key(&member.sender) {
                continue;
            }
            let event = events::event(view, room, &member.id);
            let name = folded(content(&event)["displayname"].as_str().unwrap_or_default());
            if is_named(&query.term, &folded(member.sender.as_str()), &name) {
                found.insert(member.sender, event);
            }
        }
    }
    Ok(found.into_values().collect())
}

pub fn read_bans(view: &View, ReadBans { room }: ReadBans) -> Result<(Vec<Arc<Event>>, CommitNo)> {
    let members = state::members_at(view, &room, view.upto());
    let banned = members.filter(|member| member.membership == Some(Membership::Ban));
    Ok((banned.map(|member| events::event(view, &room, &member.id)).collect(), view.upto()))
}

pub fn have_changed(rows: &Rows, room: &RoomId, Settings { kinds, as_of }: &Settings) -> bool {
    let earlier = |commit: &CommitNo| state::last_changed(rows, room, CommitNo(commit.0 - 1));
    let commits = successors(state::last_changed(rows, room, rows.upto()), earlier);
    let commits = commits.take_while(|commit| commit > as_of);
    commits.flat_map(|commit| state::deltas_of_commit(rows, room, commit)).any(|delta| {
        let (old, new) = (delta.old.map(|it| it.membership), delta.new.map(|it| it.membership));
        kinds.contains(&delta.key.kind)
            && (!delta.key.is_member() || [old, new].contains(&Some(Some(Membership::Ban))))
    })
}

fn is_resident(view: &View, ours: &ServerName, room: &RoomId) -> bool {
    members::servers(view, room).iter().any(|server| server == ours)
}

pub fn joined(view: &View, room: &RoomId) -> u32 {
    totals::stamped_at(view, room, view.upto()).1.joined
}

fn content(event: &Event) -> Value {
    event.content.parse().unwrap_or_default()
}

/// The content of the current event of this type with an empty key, or null.
pub fn setting(rows: &Rows, room: &RoomId, kind: &str) -> Value {
    let event = state::event_at(rows, room, &StateKey::new(kind, ""), rows.upto());
    event.map_or(Value::Null, |event| content(&event))
}

/// Members write state freely, so a field of the wrong shape counts as absent.
fn summarise(view: &View, room: &RoomId) -> RoomSummary {
    fn field<T: DeserializeOwned>(content: &Value, name: &str) -> Option<T> {
        let text = content[name].as_str().filter(|text| !text.is_empty())?;
        serde_json::from_value(String::from_iter(text.chars().take(MOST_CHARACTERS)).into()).ok()
    }
    let state = |kind| setting(view, room, kind);
    let create = state("m.room.create");
    let version = halyard_rules::version_in(&create.to_string());
    let rules = version.as_ref().and_then(|version| version.rules());
    let join_rules = state("m.room.join_rules").to_string();
    let rule = serde_json::from_str::<JoinRule>(&join_rules).ok().filter(|rule| {
        let entry = rules.as_ref().map(|it| Entry::of(&it.authorization, Some(&join_rules)));
        entry != Some(Entry::Closed) || *rule == JoinRule::Private
    });
    let mut summary = RoomSummary::new(
        room.to_owned(),
        rule.map_or(JoinRuleSummary::Invite, |rule| shown_join_rule(rule.into())),
        state("m.room.guest_access")["guest_access"] == "can_join",
        joined(view, room).into(),
        state("m.room.history_visibility")["history_visibility"] == "world_readable",
    );
    summary.room_type = field(&create, "type");
    summary.room_version = version;
    summary.name = field(&state("m.room.name"), "name");
    summary.topic = field(&state("m.room.topic"), "topic");
    summary.canonical_alias = field(&state("m.room.canonical_alias"), "alias");
    summary.avatar_url = field(&state("m.room.avatar"), "url");
    summary.encryption = field(&state("m.room.encryption"), "algorithm");
    summary
}
