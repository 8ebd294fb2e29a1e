//! Tells a room of those of its aliases that are in a bridge's namespace. They lie on other partitions.

use std::sync::Arc;

use halyard_accounts::room_and_maker;
use halyard_model::{Added, Hint};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn};
use halyard_protocol::bridges::{
    FindBridgedAliases, NoteBridgedAlias, Registry, ReviewBridgedAlias,
};
use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId, RoomAliasId, RoomId};

use crate::{followers::FOLLOWERS, registry::Copies};

/// See [`NoteBridgedAlias::sponsor`].
type Sponsor = Added<OwnedUserId, 6>;

/// With the alias: the room that was told. The row lasts as long as the alias, even if no bridge does.
const TOLD: Table<OwnedRoomAliasId, (OwnedRoomId, Sponsor)> =
    Table::new(TableNo::BridgedAliasesTold);
/// With the room.
const HELD: Table<(OwnedRoomId, OwnedRoomAliasId), Sponsor> = Table::new(TableNo::BridgedAliases);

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
            let untold = all.filter(|it| is_bridged(&registry, it) && !TOLD.contains(view, it));
            let stale = TOLD.scan(view, ()).filter(|told| {
                room_and_maker(view, &told.key).is_none_or(|(room, _)| room != told.value.0)
            });
            Ok(untold.chain(stale.map(|told| told.key)).collect())
        })
        .command(move |txn, ReviewBridgedAlias { alias }| {
            review(txn, &registry(txn), alias);
            Ok(())
        })
        .command(|txn, NoteBridgedAlias { room, alias, is_held, sponsor }| {
            txn.in_order(&["bridged alias", alias.as_str()])?;
            match is_held {
                true => HELD.put(txn, (&room, &alias), &sponsor),
                false => HELD.delete(txn, (&room, &alias)),
            }
            FOLLOWERS.delete(txn, &room);
            // Couriers remember which rooms are followed.
            txn.name_in_record(Hint::of(room.as_str()));
            Ok(())
        })
        .job(|cluster, TellRoomOfAlias(note)| async move { cluster.write(note).await });
}

fn is_bridged(registry: &Registry, alias: &RoomAliasId) -> bool {
    registry.all().any(|bridge| bridge.aliases.hold(alias))
}

/// Each with its sponsor.
pub fn of(
    rows: &Rows,
    room: &RoomId,
) -> impl Iterator<Item = (OwnedRoomAliasId, Option<OwnedUserId>)> {
    HELD.scan(rows, (room,)).map(|row| (row.key.1, row.value.into_inner()))
}

/// The reply waits for the rooms, so a new room's first events already go to the bridge.
pub fn review(txn: &mut Txn, registry: &Registry, alias: OwnedRoomAliasId) {
    let told = TOLD.get(txn, &alias);
    let named = room_and_maker(txn, &alias).and_then(|(room, maker)| match &told {
        // Whoever upgrades a room becomes the maker of its aliases, without having chosen them.
        Some((_, sponsor)) => Some((room, sponsor.clone())),
        None => is_bridged(registry, &alias).then(|| (room, Added::new(maker))),
    });
    if named == told {
        return;
    }
    match &named {
        Some(named) => TOLD.put(txn, &alias, named),
        None => TOLD.delete(txn, &alias),
    }
    for ((room, sponsor), is_held) in told.zip(Some(false)).into_iter().chain(named.zip(Some(true)))
    {
        let note = NoteBridgedAlias { room, alias: alias.clone(), is_held, sponsor };
        txn.enqueue_awaited(&TellRoomOfAlias(note));
    }
}
