//! The indexes that follow member deltas: each user's rooms, and each room's servers and heroes.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{CommitNo, Delta, Event, Membership, Result, RoomTotals, StateKey};
use halyard_partition::{Row, Rows, THIS_COMMIT, Table, Txn, Versioned, View};
use halyard_protocol::{
    At,
    history::{MemberRoom, ReadHeroes, ReadServers, RoomOf, RoomsOf},
};
use itertools::Itertools;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{events, state, totals, unread};

type Change = Row<(OwnedUserId, OwnedRoomId, CommitNo), Option<Membership>>;

/// Each change of membership, of remote users too: their key changes must find their rooms.
const MEMBERSHIPS: Table<(OwnedUserId, OwnedRoomId, CommitNo), Option<Membership>> = Table::new(25);
const FORGOTTEN: Table<(OwnedUserId, OwnedRoomId), ()> = Table::new(26);
const JOINED_BY_SERVER: Table<(OwnedRoomId, OwnedServerName), i64> = Table::new(27);
/// The keys of `JOINED_BY_SERVER` in one row, because every local event reads them.
const SERVERS: Table<OwnedRoomId, Vec<OwnedServerName>> = Table::new(28);
/// Joined and invited members, by the commit in which they became one or the other.
const PRESENT: Table<(OwnedRoomId, CommitNo, OwnedUserId), ()> = Table::new(29);
const HEROES: Versioned<OwnedRoomId, Vec<OwnedUserId>> = Versioned::new(30);

const HEROES_KEPT: usize = 6;

/// A member delta, whether or not it changes the membership.
pub struct Move {
    pub user: OwnedUserId,
    pub from: Option<Membership>,
    pub to: Option<Membership>,
}

impl Move {
    pub fn of(delta: &Delta) -> Option<Self> {
        let user = delta.key.is_member().then(|| UserId::parse(&delta.key.key).ok())??;
        let from = delta.old.as_ref().and_then(|old| old.membership);
        Some(Self { user, from, to: delta.new.as_ref().and_then(|new| new.membership) })
    }

    /// How this changes the number of members who have `membership`.
    pub fn gain(&self, membership: Membership) -> i32 {
        i32::from(self.to == Some(membership)) - i32::from(self.from == Some(membership))
    }
}

pub fn is_present(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite))
}

pub fn apply(txn: &mut Txn, room: &RoomId, moves: &[Move], totals: &mut RoomTotals) {
    let mut gains = BTreeMap::<_, i64>::new();
    for change in moves.iter().filter(|change| change.from != change.to) {
        let Move { user, from, to } = change;
        match (is_present(*from), is_present(*to)) {
            (false, true) => PRESENT.put(txn, (room, THIS_COMMIT, user), &()),
            (true, false) => PRESENT.delete(txn, (room, present_since(txn, room, user), user)),
            _ => {}
        }
        MEMBERSHIPS.put(txn, (user, room, THIS_COMMIT), to);
        totals.joined = totals.joined.strict_add_signed(change.gain(Membership::Join));
        totals.invited = totals.invited.strict_add_signed(change.gain(Membership::Invite));
        *gains.entry(user.server_name().to_owned()).or_default() +=
            i64::from(change.gain(Membership::Join));
    }
    if !gains.is_empty() {
        count_servers(txn, room, gains);
        choose_heroes(txn, room);
    }
}

fn present_since(rows: &Rows, room: &RoomId, user: &UserId) -> CommitNo {
    let stay = MEMBERSHIPS.scan(rows, (user, room)).rev().take_while(|row| is_present(row.value));
    stay.last().expect("a present member arrived").commit
}

fn count_servers(txn: &mut Txn, room: &RoomId, gains: BTreeMap<OwnedServerName, i64>) {
    let mut list_changed = false;
    for (server, gain) in gains.iter().filter(|(_, gain)| **gain != 0) {
        let before = JOINED_BY_SERVER.get(txn, (room, server)).unwrap_or(0);
        match before + gain {
            0 => JOINED_BY_SERVER.delete(txn, (room, server)),
            joined => JOINED_BY_SERVER.put(txn, (room, server), &joined),
        }
        list_changed |= before == 0 || before + gain == 0;
    }
    if list_changed {
        let servers = JOINED_BY_SERVER.scan(txn, (room,)).map(|row| row.key.1).collect();
        SERVERS.put(txn, room, &servers);
    }
}

fn choose_heroes(txn: &mut Txn, room: &RoomId) {
    let before = HEROES.get(txn, room).unwrap_or_default();
    let stay = |hero: &OwnedUserId| is_present(state::membership(txn, room, hero));
    if before.len() == HEROES_KEPT && before.iter().all(stay) {
        return;
    }
    let heroes: Vec<_> =
        PRESENT.scan(txn, (room,)).take(HEROES_KEPT).map(|row| row.key.2).collect();
    if heroes != before {
        HEROES.put(txn, room, heroes);
    }
}

/// The servers that have a joined member, ours included.
pub fn servers(rows: &Rows, room: &RoomId) -> Vec<OwnedServerName> {
    SERVERS.get(rows, room).unwrap_or_default()
}

/// Does nothing, and returns false, if the user never had a membership.
pub fn forget(txn: &mut Txn, room: &RoomId, user: &UserId) -> bool {
    let known = MEMBERSHIPS.scan(txn, (user, room)).next().is_some();
    if known {
        FORGOTTEN.put(txn, (user, room), &());
    }
    known
}

pub fn read_servers(view: &View, query: ReadServers) -> Result<Vec<OwnedServerName>> {
    Ok(servers(view, &query.room))
}

pub fn read_heroes(view: &View, query: ReadHeroes) -> Result<Vec<Arc<Event>>> {
    let (room, at) = (&query.room, view.commit_at(query.at));
    let present = HEROES.stamped_at(view, room, at).map(|(_, heroes)| heroes).unwrap_or_default();
    let event = |user| state::event_at(view, room, &StateKey::member(user), at);
    let mut heroes: Vec<_> = present.iter().filter_map(event).collect();
    if heroes.len() <= 1 {
        let gone = state::members_at(view, room, at).filter(|member| {
            matches!(member.membership, Some(Membership::Leave | Membership::Ban))
        });
        let gone = gone.take(HEROES_KEPT - heroes.len());
        heroes.extend(gone.map(|member| events::event(view, room, &member.id)));
    }
    Ok(heroes)
}

pub fn rooms_of(view: &View, query: RoomsOf) -> Result<Vec<Vec<MemberRoom>>> {
    let rooms = |user: &OwnedUserId| {
        let by_room = MEMBERSHIPS.scan(view, (user,)).chunk_by(|row| row.key.1.clone());
        let rooms = by_room.into_iter();
        rooms.filter_map(|(room, changes)| member_room(view, room, user, changes)).collect()
    };
    Ok(query.users.iter().map(rooms).collect())
}

pub fn room_of(view: &View, RoomOf { room, user }: RoomOf) -> Result<Option<MemberRoom>> {
    let changes = MEMBERSHIPS.scan(view, (&user, &room));
    Ok(member_room(view, room.clone(), &user, changes))
}

fn member_room(
    view: &View,
    room: OwnedRoomId,
    user: &UserId,
    changes: impl Iterator<Item = Change>,
) -> Option<MemberRoom> {
    let memberships: Vec<At<_>> =
        changes.map_while(|row| view.at((row.commit, row.value))).collect();
    let last = memberships.last()?;
    let forgotten = !is_present(last.value)
        && FORGOTTEN
            .stamped(view, (user, &room))
            .and_then(|forgot| view.at(forgot))
            .is_some_and(|forgot| forgot.position > last.position);
    let read_mark = unread::mark(view, &room, user);
    let latest = view.at(totals::stamped_at(view, &room, view.upto()))?;
    Some(MemberRoom { room, memberships, forgotten, read_mark, latest })
}
