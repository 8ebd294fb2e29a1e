//! Tells a room of those of its aliases that are in a bridge's namespace. They lie on other partitions.

use std::sync::Arc;

use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn};
use halyard_protocol::bridges::{
    FindBridgedAliases, NoteBridgedAlias, Registry, ReviewBridgedAlias,
};
use ruma::{OwnedRoomAliasId, OwnedRoomId, RoomAliasId, RoomId};

use crate::{followers::FOLLOWERS, registry::Copies};

/// With the alias: the room that was told.
const TOLD: Table<OwnedRoomAliasId, OwnedRoomId> = Table::new(TableNo::BridgedAliasesTold);
/// With the room.
const HELD: Table<(OwnedRoomId, OwnedRoomAliasId), ()> = Table::new(TableNo::BridgedAliases);

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct TellRoomOfAlias(NoteBridgedAlias);

impl Job for TellRoomOfAlias {
    const NAME: &'static str = "TellRoomOfAlias";
    const IS_STAMPED: bool = true;
}

pub fn register(builder: &mut Builder, copies: &Arc<Copies>) {
    let copies = copies.clone();
    let registry = move |rows: &Rows| copies.of(rows).unwrap_or_default().1;
    let finding = registry.clone();
    builder
        .query(move |view, FindBridgedAliases| {
            let (registry, all) = (finding(view), halyard_accounts::all_aliases(view));
            Ok(all.filter(|it| is_bridged(&registry, it) && !TOLD.contains(view, it)).collect())
        })
        .command(move |txn, ReviewBridgedAlias { alias }| {
            review(txn, &registry(txn), alias);
            Ok(())
        })
        .command(|txn, NoteBridgedAlias { room, alias, is_held }| {
            txn.in_order(&["bridged alias", alias.as_str()])?;
            match is_held {
                true => HELD.put(txn, (&room, &alias), &()),
                false => HELD.delete(txn, (&room, &alias)),
            }
            FOLLOWERS.delete(txn, &room);
            Ok(())
        })
        .job(|cluster, TellRoomOfAlias(note)| async move { cluster.write(note).await });
}

fn is_bridged(registry: &Registry, alias: &RoomAliasId) -> bool {
    registry.all().any(|bridge| bridge.aliases.hold(alias))
}

pub fn of(rows: &Rows, room: &RoomId) -> impl Iterator<Item = OwnedRoomAliasId> {
    HELD.scan(rows, (room,)).map(|row| row.key.1)
}

/// The reply waits for the rooms, so a new room's first events already go to the bridge.
pub fn review(txn: &mut Txn, registry: &Registry, alias: OwnedRoomAliasId) {
    let named =
        halyard_accounts::room_of_alias(txn, &alias).filter(|_| is_bridged(registry, &alias));
    let told = TOLD.get(txn, &alias);
    if named == told {
        return;
    }
    match &named {
        Some(room) => TOLD.put(txn, &alias, room),
        None => TOLD.delete(txn, &alias),
    }
    for (room, is_held) in told.zip(Some(false)).into_iter().chain(named.zip(Some(true))) {
        txn.enqueue_awaited(&TellRoomOfAlias(NoteBridgedAlias {
            room,
            alias: alias.clone(),
            is_held,
        }));
    }
}
