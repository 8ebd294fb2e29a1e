//! Which bridges follow a room: those with a joined user in it, or with its id or an alias of it.
//!
//! A room counts these reasons at its first commit under each edition of the registry, and from then
//! on follows its deltas. So a membership that resolution changes counts as any other.

use std::sync::Arc;

use halyard_model::{Delta, Membership, Result, RoomCommit};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn};
use halyard_protocol::bridges::{ReadFollowed, Registration, Registry};
use ruma::{OwnedRoomId, RoomId};

use crate::{
    aliases,
    items::{Interest, member_of},
    registry::{Copies, Edition},
};

/// How many reasons each of that edition's bridges has.
pub const FOLLOWERS: Table<OwnedRoomId, (Edition, Vec<i64>)> = Table::new(TableNo::BridgeFollowers);

const MEMBERS_COUNTED_QUICKLY: u32 = 200;

pub fn register(builder: &mut Builder, copies: Arc<Copies>) {
    builder.query(move |view, ReadFollowed { bridge, rooms }| {
        let copy = copies.of(view);
        let reasons = |room: &RoomId| {
            let (edition, registry) = copy.as_ref()?;
            let (nth, (_, bridge)) = registry.numbered().enumerate().find(|it| it.1.0 == bridge)?;
            Some(
                stored(view, *edition, room)
                    .map_or_else(|| count(view, bridge, room), |all| all[nth]),
            )
        };
        Ok(rooms.iter().map(|room| reasons(room) > Some(0)).collect())
    });
}

fn stored(rows: &Rows, edition: Edition, room: &RoomId) -> Option<Vec<i64>> {
    FOLLOWERS.get(rows, room).filter(|it| it.0 == edition).map(|(_, reasons)| reasons)
}

fn count(rows: &Rows, bridge: &Registration, room: &RoomId) -> i64 {
    let is_named =
        bridge.rooms.hold(room) || aliases::of(rows, room).any(|it| bridge.aliases.hold(it));
    halyard_history::count_joined(rows, room, |user| bridge.has_user(user)) as i64
        + i64::from(is_named)
}

/// One for each bridge. The commit's deltas are in the rows already.
pub fn update(
    txn: &mut Txn,
    edition: Edition,
    registry: &Registry,
    commit: &RoomCommit,
) -> Result<Vec<Interest>> {
    let known = stored(txn, edition, &commit.room);
    if known.is_none() && commit.totals.joined + commit.totals.invited > MEMBERS_COUNTED_QUICKLY {
        txn.need_time()?;
    }
    let each = registry.all().enumerate().map(|(nth, bridge)| {
        let is_own = |delta: &&Delta| member_of(&delta.key).is_some_and(|it| bridge.has_user(it));
        let gain: i64 = commit.deltas.iter().filter(is_own).map(joins_gained).sum();
        let after =
            known.as_ref().map_or_else(|| count(txn, bridge, &commit.room), |it| it[nth] + gain);
        (after, Interest { before: after - gain > 0, after: after > 0 })
    });
    let (reasons, interests): (Vec<_>, _) = each.unzip();
    if known.as_ref() != Some(&reasons) {
        FOLLOWERS.put(txn, &commit.room, &(edition, reasons));
    }
    Ok(interests)
}

fn joins_gained(delta: &Delta) -> i64 {
    let joins = |membership| i64::from(membership == Some(Membership::Join));
    joins(delta.new.as_ref().and_then(|it| it.membership))
        - joins(delta.old.as_ref().and_then(|it| it.membership))
}
