//! The indexes that follow member deltas: each user's rooms, and each room's servers and heroes.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use halyard_model::{
    CommitNo, Delta, Event, Hint, Membership, Result, RoomTotals, Roster, StateKey,
    THREADS_LISTED_UNASKED,
};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, Versioned, View, amending::Later};
use halyard_protocol::{
    At,
    history::{HEROES_KEPT, MemberRoom, ReadHeroes, ReadServers, RoomOf, RoomsOf},
};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::{events, hide_erased, state, thinning::thin, totals, unread};

/// Remote users are here too: their key changes must find their rooms.
const STANDINGS: Table<(OwnedUserId, OwnedRoomId), Standing> = Table::new(TableNo::Standings);
/// The users in `STANDINGS`, or in that of a partition that this was split from. For one who is not, a point read learns that from the files' filters,
/// where a scan would read a block of each.
const HAS_STANDINGS: Table<OwnedUserId, ()> = Table::new(TableNo::HasStandings);
const FORGOTTEN: Versioned<(OwnedUserId, OwnedRoomId), ()> = Versioned::new(TableNo::Forgotten);
const JOINED_BY_SERVER: Table<(OwnedRoomId, OwnedServerName), i64> =
    Table::new(TableNo::JoinedByServer);
/// The keys of `JOINED_BY_SERVER` in one row, because every local event reads them.
const SERVERS: Table<OwnedRoomId, Vec<OwnedServerName>> =
    Table::new(TableNo::RoomServers).undoable();
/// Joined and invited members, in the order in which they became one or the other.
const PRESENT: Table<(OwnedRoomId, u64), OwnedUserId> = Table::new(TableNo::PresentMembers);
const ARRIVALS: Table<OwnedRoomId, u64> = Table::new(TableNo::Arrivals);
const HEROES: Versioned<OwnedRoomId, Vec<OwnedUserId>> = Versioned::new(TableNo::Heroes);

#[derive(Default, Serialize, Deserialize)]
struct Standing {
    /// Oldest first. The last is stored under `THIS_COMMIT`, which stands for the row's stamp.
    changes: Vec<(CommitNo, Option<Membership>)>,
    /// The user's key in `PRESENT`.
    arrival: Option<u64>,
}

impl Standing {
    fn read((written, mut standing): (CommitNo, Self)) -> Self {
        standing.changes.last_mut().expect("a standing starts with a change").0 = written;
        thin(&mut standing.changes);
        standing
    }

    fn membership(&self) -> Option<Membership> {
        self.changes.last()?.1
    }

    /// The commits that put the user out, or would have if they had been in. A key that a restore
    /// has [withdrawn](crate::lost_state) goes from no membership to none, which is no such change.
    fn departures(&self) -> impl Iterator<Item = CommitNo> {
        let before = [None].into_iter().chain(self.changes.iter().map(|it| it.1));
        before.zip(&self.changes).filter_map(|(from, &(commit, to))| {
            let departs = match to {
                Some(Membership::Ban) => true,
                Some(Membership::Leave) => from != Some(Membership::Ban),
                Some(Membership::Invite | Membership::Knock) => from == Some(Membership::Join),
                Some(Membership::Join) => false,
                None => is_present(from),
            };
            departs.then_some(commit)
        })
    }
}

/// Our users who have since begun or ceased to be joined to a room, and which of the two.
///
/// A history that has lost a join lacks the user too, but only one in which they departed has put them out.
pub fn later_turns(
    later: &Later,
    us: &ServerName,
) -> impl Iterator<Item = (OwnedUserId, OwnedRoomId, bool)> {
    let restored = later.restored();
    let ours = STANDINGS.users_first(later).filter(move |user| user.server_name() == us);
    ours.flat_map(|user| STANDINGS.scan(later, (user,))).filter_map(move |row| {
        let theirs = later.is_new(row.commit).then(|| Standing::read((row.commit, row.value)))?;
        let was = STANDINGS.get(&restored, &row.key).and_then(|it| it.membership());
        let is = theirs.membership();
        let [was_joined, is_joined] = [was, is].map(|it| it == Some(Membership::Join));
        let has_turned = was_joined != is_joined || (is_present(was) && !is_present(is));
        (has_turned && (is_joined || theirs.departures().any(|it| !later.has(it))))
            .then_some((row.key.0, row.key.1, is_joined))
    })
}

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

pub fn has_joined_after(rows: &Rows, room: &RoomId, user: &UserId, commit: CommitNo) -> bool {
    let changes = STANDINGS.stamped(rows, (user, room)).map(|it| Standing::read(it).changes);
    changes.into_iter().flatten().any(|(at, it)| at > commit && it == Some(Membership::Join))
}

pub fn is_present(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite))
}

pub fn apply(txn: &mut Txn, room: &RoomId, moves: &[Move], totals: &mut RoomTotals) {
    let mut gains = BTreeMap::<_, i64>::new();
    let mut arrivals = None;
    for change in moves.iter().filter(|change| Membership::is_change(change.from, change.to)) {
        let user = &change.user;
        let arrivals = arrivals.get_or_insert_with(|| ARRIVALS.get(txn, room).unwrap_or(0));
        let mut standing =
            STANDINGS.stamped(txn, (user, room)).map(Standing::read).unwrap_or_default();
        if let Some(arrival) = standing.arrival.take_if(|_| !is_present(change.to)) {
            PRESENT.delete(txn, (room, arrival));
        } else if standing.arrival.is_none() && is_present(change.to) {
            *arrivals += 1;
            PRESENT.put(txn, (room, *standing.arrival.insert(*arrivals)), user);
        }
        if standing.changes.is_empty() {
            HAS_STANDINGS.flag(txn, user);
        }
        standing.changes.push((THIS_COMMIT, change.to));
        STANDINGS.put(txn, (user, room), &standing);
        totals.joined = totals.joined.strict_add_signed(change.gain(Membership::Join));
        totals.invited = totals.invited.strict_add_signed(change.gain(Membership::Invite));
        *gains.entry(user.server_name().to_owned()).or_default() +=
            i64::from(change.gain(Membership::Join));
    }
    if let Some(arrivals) = arrivals {
        ARRIVALS.put(txn, room, &arrivals);
        count_servers(txn, room, gains);
        choose_heroes(txn, room, moves);
    }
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

fn heroes_at(rows: &Rows, room: &RoomId, at: CommitNo) -> Vec<OwnedUserId> {
    HEROES.stamped_at(rows, room, at).map(|(_, heroes)| heroes).unwrap_or_default()
}

fn choose_heroes(txn: &mut Txn, room: &RoomId, moves: &[Move]) {
    let before = heroes_at(txn, room, THIS_COMMIT);
    let hero_leaves = |change: &Move| !is_present(change.to) && before.contains(&change.user);
    let heroes: Vec<_> = if moves.iter().any(hero_leaves) {
        PRESENT.scan(txn, (room,)).take(HEROES_KEPT).map(|row| row.value).collect()
    } else {
        let arriving = moves.iter().filter(|it| !is_present(it.from) && is_present(it.to));
        let present = before.iter().chain(arriving.map(|change| &change.user));
        present.take(HEROES_KEPT).cloned().collect()
    };
    if heroes != before {
        HEROES.put(txn, room, heroes);
    }
}

/// The joined and invited members with the numbers of their arrivals, from one on.
pub fn present_from(
    rows: &Rows,
    room: &RoomId,
    arrival: u64,
) -> impl Iterator<Item = (u64, OwnedUserId)> {
    PRESENT.range(rows, (room, arrival)..=(room, u64::MAX)).map(|row| (row.key.1, row.value))
}

pub fn count_joined(rows: &Rows, room: &RoomId, counts: impl Fn(&UserId) -> bool) -> usize {
    let present = present_from(rows, room, 0).filter(|(_, user)| counts(user));
    present
        .filter(|(_, user)| state::membership(rows, room, user) == Some(Membership::Join))
        .count()
}

/// The servers that have a joined member, ours included.
pub fn servers(rows: &Rows, room: &RoomId) -> Vec<OwnedServerName> {
    SERVERS.get(rows, room).unwrap_or_default()
}

/// How many of a server's users are joined.
pub fn joined_from(rows: &Rows, room: &RoomId, server: &ServerName) -> i64 {
    JOINED_BY_SERVER.get(rows, (room, server)).unwrap_or_default()
}

/// At least the users who ever had a membership on this partition, and the rooms in which a user of
/// another server than `server` had one.
pub fn roster(rows: &Rows, server: &ServerName) -> Roster {
    let mut roster = Roster::default();
    for user in STANDINGS.users_first(rows) {
        roster.extend([Hint::of(user.as_str())]);
        if user.server_name() != server {
            roster.extend(STANDINGS.scan(rows, (&user,)).map(|row| Hint::of(row.key.1.as_str())));
        }
    }
    roster
}

/// Whether the user ever had a membership.
pub fn has_standing(rows: &Rows, room: &RoomId, user: &UserId) -> bool {
    STANDINGS.contains(rows, (user, room))
}

/// Does nothing, and returns false, if the user never had a membership.
pub fn forget(txn: &mut Txn, room: &RoomId, user: &UserId) -> bool {
    let known = has_standing(txn, room, user);
    if known {
        FORGOTTEN.put(txn, (user, room), ());
    }
    known
}

pub fn read_servers(view: &View, query: ReadServers) -> Result<Vec<OwnedServerName>> {
    Ok(servers(view, &query.room))
}

pub fn read_heroes(view: &View, query: ReadHeroes) -> Result<Vec<Arc<Event>>> {
    let (room, at) = (&query.room, view.commit_at(query.at));
    let present = heroes_at(view, room, at);
    let event = |user| state::event_at(view, room, &StateKey::member(user), at);
    let mut heroes: Vec<_> = present.iter().filter_map(event).collect();
    if heroes.len() <= 1 {
        let gone = state::members_at(view, room, at).filter(|member| {
            matches!(member.membership, Some(Membership::Leave | Membership::Ban))
        });
        let gone = gone.take(HEROES_KEPT - heroes.len());
        heroes.extend(gone.map(|member| events::event(view, room, &member.id)));
    }
    hide_erased(view, room, &mut heroes);
    Ok(heroes)
}

pub fn rooms_of(view: &View, query: RoomsOf) -> Result<Vec<Vec<MemberRoom>>> {
    // Many of a batch share a large room, whose totals take two scans if it has changed since.
    let mut known = HashMap::new();
    // Other batches have the other members of a small one.
    let read = |room: &RoomId| view.sharing(|| latest(view, room));
    let mut latest =
        |room: &RoomId| known.entry(room.to_owned()).or_insert_with(|| read(room)).clone();
    let rooms = |(nth, user): (usize, &OwnedUserId)| {
        // A worker that asks for counts has found the user in the roster.
        if query.counted.is_empty() && !HAS_STANDINGS.contains(view, user) {
            return Vec::new();
        }
        let rows = STANDINGS.scan(view, (user,));
        let rooms = rows.filter_map(|row| {
            member_room(view, row.key.1, user, (row.commit, row.value), &mut latest)
        });
        let with_counts = |own: MemberRoom| {
            let Some(counted) = query.counted.get(nth) else { return own };
            let member = unread::Member { view, room: &own.room, user };
            let count = || member.count(None, THREADS_LISTED_UNASKED, own.latest.value.tally);
            let (unread, inviters) =
                (counted.includes(&own).then(count), inviters(view, user, &own));
            MemberRoom { unread, inviters, ..own }
        };
        rooms.map(with_counts).collect()
    };
    Ok(query.users.iter().take_while(|_| view.has_time()).enumerate().map(rooms).collect())
}

fn inviters(view: &View, user: &UserId, own: &MemberRoom) -> Vec<At<OwnedUserId>> {
    let mut invites = own.memberships.rsplit(|change| change.value != Some(Membership::Invite));
    let inviter = |&At { position, .. }: &At<_>| {
        let invite =
            state::holder(view, &own.room, &StateKey::member(user), view.commit_at(position));
        Some(At { position, value: invite?.sender })
    };
    invites.next().into_iter().flatten().filter_map(inviter).collect()
}

pub fn room_of(view: &View, RoomOf { room, user }: RoomOf) -> Result<Option<MemberRoom>> {
    let stored = STANDINGS.stamped(view, (&user, &room));
    let own = stored.and_then(|it| member_room(view, room, &user, it, |room| latest(view, room)));
    Ok(own.filter(|own| !own.is_withdrawn()))
}

fn latest(view: &View, room: &RoomId) -> Option<At<RoomTotals>> {
    view.at(totals::stamped_at(view, room, view.upto()))
}

fn member_room(
    view: &View,
    room: OwnedRoomId,
    user: &UserId,
    stored: (CommitNo, Standing),
    latest: impl FnOnce(&RoomId) -> Option<At<RoomTotals>>,
) -> Option<MemberRoom> {
    let changes = Standing::read(stored).changes.into_iter();
    let memberships: Vec<At<_>> = changes.map_while(|change| view.at(change)).collect();
    let last = memberships.last()?;
    let forgotten = !is_present(last.value)
        && FORGOTTEN
            .stamped_at(view, (user, &room), view.upto())
            .and_then(|forgot| view.at(forgot))
            .is_some_and(|forgot| forgot.position > last.position);
    let latest = latest(&room)?;
    Some(MemberRoom { room, memberships, inviters: Vec::new(), forgotten, unread: None, latest })
}
