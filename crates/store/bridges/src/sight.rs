//! What a bridge sees of a room besides what its own users see.
//!
//! Only the operator or the room can give it more. An alias is no key: a bridge makes those itself,
//! they outlast its stay, and members may be unable to delete them.

use std::collections::BTreeSet;

use halyard_history::{membership, setting};
use halyard_model::{HISTORY_VISIBILITY, Membership};
use halyard_partition::Rows;
use halyard_protocol::bridges::Registration;
use ruma::{OwnedRoomAliasId, OwnedUserId, RoomId};

use crate::aliases;

#[derive(Default)]
pub struct Sight {
    /// The room's id or an alias is in its namespaces, whether or not that shows it anything.
    pub is_named: bool,
    pub sees_all: bool,
    /// It also sees what these see, who have made its aliases. None is its own user.
    pub sponsors: BTreeSet<OwnedUserId>,
}

impl Sight {
    pub fn of(rows: &Rows, bridge: &Registration, room: &RoomId) -> Self {
        let is_listed = bridge.rooms.hold(room);
        let mut sight = Self { is_named: is_listed, sees_all: is_listed, ..Self::default() };
        if is_listed || bridge.aliases.0.is_empty() {
            return sight;
        }
        let own = aliases::of(rows, room).filter(|(alias, _)| bridge.aliases.hold(alias));
        let (aliases, sponsors): (Vec<_>, Vec<_>) = own.unzip();
        sight.is_named = !aliases.is_empty();
        if sight.is_named && membership(rows, room, &bridge.sender) != Some(Membership::Ban) {
            sight.sees_all = is_public(rows, room) || publishes(rows, room, &aliases);
            sight.sponsors.extend(sponsors.into_iter().flatten().filter(|it| !bridge.has_user(it)));
        }
        sight
    }
}

fn is_public(rows: &Rows, room: &RoomId) -> bool {
    setting(rows, room, "m.room.join_rules")["join_rule"] == "public"
        || setting(rows, room, HISTORY_VISIBILITY)["history_visibility"] == "world_readable"
}

fn publishes(rows: &Rows, room: &RoomId, aliases: &[OwnedRoomAliasId]) -> bool {
    let content = setting(rows, room, "m.room.canonical_alias");
    let mut shown =
        content["alt_aliases"].as_array().into_iter().flatten().chain([&content["alias"]]);
    shown.any(|it| aliases.iter().any(|alias| it == alias.as_str()))
}
