//! Which bridges follow a room: those with a joined user in it, or with another [`Sight`] of it.
//!
//! A room counts these reasons at its first commit under each edition of the registry, and from then
//! on follows its deltas. So a membership that resolution changes counts as any other.

use std::sync::Arc;

use halyard_model::{Delta, Membership, Result, RoomCommit};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn};
use halyard_protocol::bridges::{ReadFollowed, Registration, Registry};
use ruma::{OwnedRoomId, RoomId, UserId};

use crate::{
    items::{Interest, member_of},
    registry::{Copies, Edition},
    sight::Sight,
};

/// For each of that edition's bridges: its joined users, and one more if it [names](Sight::is_named) the room.
pub const FOLLOWERS: Table<OwnedRoomId, (Edition, Vec<i64>)> = Table::new(TableNo::BridgeFollowers);

const MEMBERS_COUNTED_QUICKLY: u32 = 200;

pub fn register(builder: &mut Builder, copies: Arc<Copies>) {
    builder.query(move |view, ReadFollowed { bridge, rooms }| {
        let copy = copies.of(view);
        let follows = |room: &RoomId| {
            let (edition, registry) = copy.as_ref()?;
            let (nth, (_, bridge)) = registry.numbered().enumerate().find(|it| it.1.0 == bridge)?;
            let sight = Sight::of(view, bridge, room);
            let known = stored(view, *edition, room).map(|all| all[nth]);
            let own = own_joined(view, bridge, room, &sight, known);
            Some(sight.sees_all || own + sponsors_joined(view, room, &sight) > 0)
        };
        Ok(rooms.iter().map(|room| follows(room) == Some(true)).collect())
    });
}

fn stored(rows: &Rows, edition: Edition, room: &RoomId) -> Option<Vec<i64>> {
    FOLLOWERS.get(rows, room).filter(|it| it.0 == edition).map(|(_, reasons)| reasons)
}

fn own_joined(
    rows: &Rows,
    bridge: &Registration,
    room: &RoomId,
    sight: &Sight,
    reasons: Option<i64>,
) -> i64 {
    match reasons {
        Some(reasons) => reasons - i64::from(sight.is_named),
        None => halyard_history::count_joined(rows, room, |user| bridge.has_user(user)) as i64,
    }
}

fn sponsors_joined(rows: &Rows, room: &RoomId, sight: &Sight) -> i64 {
    sight.sponsors.iter().filter(|user| is_joined(rows, room, user)).count() as i64
}

pub fn is_joined(rows: &Rows, room: &RoomId, user: &UserId) -> bool {
    halyard_history::membership(rows, room, user) == Some(Membership::Join)
}

/// Call it before going through the room's members.
pub fn allow_for_members(txn: &mut Txn, commit: &RoomCommit) -> Result<()> {
    match commit.totals.joined + commit.totals.invited > MEMBERS_COUNTED_QUICKLY {
        true => txn.need_time(),
        false => Ok(()),
    }
}

/// One for each bridge. The commit's deltas are in the rows already.
pub fn update(
    txn: &mut Txn,
    edition: Edition,
    registry: &Registry,
    commit: &RoomCommit,
) -> Result<Vec<Interest>> {
    let known = stored(txn, edition, &commit.room);
    if known.is_none() {
        allow_for_members(txn, commit)?;
    }
    let each = registry.all().enumerate().map(|(nth, bridge)| {
        let gain = joins_gained(commit, |user| bridge.has_user(user));
        let reasons = known.as_ref().map(|all| all[nth] + gain);
        let sight = match reasons {
            Some(0) => Sight::default(),
            _ => Sight::of(txn, bridge, &commit.room),
        };
        let own = own_joined(txn, bridge, &commit.room, &sight, reasons);
        let readers = own + sponsors_joined(txn, &commit.room, &sight);
        let newcomers = gain + joins_gained(commit, |user| sight.sponsors.contains(user));
        let [before, after] = [readers - newcomers, readers].map(|it| sight.sees_all || it > 0);
        let enters = own > 0 && own == gain;
        (own + i64::from(sight.is_named), Interest { before, after, enters, readers, sight })
    });
    let (reasons, interests): (Vec<_>, _) = each.unzip();
    if known.as_ref() != Some(&reasons) {
        FOLLOWERS.put(txn, &commit.room, &(edition, reasons));
    }
    Ok(interests)
}

fn joins_gained(commit: &RoomCommit, counts: impl Fn(&UserId) -> bool) -> i64 {
    let joins = |membership| i64::from(membership == Some(Membership::Join));
    let gain = |Delta { old, new, .. }: &Delta| {
        joins(new.as_ref().and_then(|it| it.membership))
            - joins(old.as_ref().and_then(|it| it.membership))
    };
    commit.deltas.iter().filter(|it| member_of(&it.key).is_some_and(&counts)).map(gain).sum()
}
