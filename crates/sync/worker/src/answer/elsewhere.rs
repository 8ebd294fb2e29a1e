//! Finds which of those who left a room still share another encrypted room with a reader.
//!
//! That takes no read for a room whose company the worker holds. The rest of
//! this is for the others.
//!
//! The worker follows each of the reader's rooms, so it sees who comes and goes there. A partition
//! is therefore asked about a user once, however many readers there are and rooms that user leaves.
//! But a reader who leaves a large room has everyone in it to look for, so where their own rooms are
//! smaller, those are read instead.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halyard_answer::{RoomSource, UserList, Viewer, is_present};
use halyard_model::{Error, Frontier, Hint, Membership, PartitionId, Position, Result};
use halyard_protocol::{At, history::RoomsOf};
use ruma::{OwnedRoomId, OwnedUserId, RoomId};

use super::view::View;
use crate::{
    Backend,
    cache::{
        company::Sought,
        memberships::OwnRoom,
        memo::{Fact, Key, Leavers, SMALL_ITEM},
        recent::Recent,
        user::User,
    },
    shared::Shared,
};

const USERS_PER_READ: usize = 2048;
/// More are asked about as one list.
const MOST_ASKED_SINGLY: usize = 4;
/// Looking for a user on a partition costs about as much as listing this many members.
const MEMBERS_PER_USER: usize = 4;
/// So does a read of one more room.
const MEMBERS_PER_ROOM: usize = 32;
const READS_AT_ONCE: usize = 16;

/// For each encrypted room, places in a list of users, with each change of their membership.
type Whereabouts = At<HashMap<OwnedRoomId, Vec<(usize, Vec<At<Option<Membership>>>)>>>;

/// One of the reader's other rooms.
struct Other {
    own: OwnRoom,
    /// `None` if the reader has left it meanwhile.
    recent: Option<Arc<Recent>>,
}

/// The encrypted rooms in which `users` are present at `at`.
pub struct Elsewhere<'a, B> {
    pub shared: &'a Shared<B>,
    pub frontier: &'a Frontier,
    pub users: &'a UserList,
    pub at: Position,
    /// The reader has left the room, and few others with them, so an answer about `users` serves few.
    pub is_lone: bool,
}

impl<B: Backend> Elsewhere<'_, B> {
    /// The places of those in any room, `but` one, that `reader` is joined to at both `tokens`.
    pub async fn shared_with(
        &self,
        reader: &User,
        but: &RoomId,
        tokens: [Position; 2],
    ) -> Result<Vec<usize>> {
        let (mut found, mut unknown) = (Vec::new(), Vec::new());
        for other in self.others(reader, but, tokens).await? {
            match self.in_company(&other).await? {
                Some(places) => found.extend_from_slice(&places),
                None => unknown.push(other),
            }
        }
        let is_settled = self.users.items().len() == 1 && !found.is_empty();
        if !unknown.is_empty() && !is_settled {
            found.extend(self.search(reader, unknown).await?);
        }
        Ok(found)
    }

    /// `None` unless the worker knows who is in that room.
    async fn in_company(&self, other: &Other) -> Result<Option<Arc<Vec<usize>>>> {
        let (Some(room), Some(recent)) = (&other.own.followed, &other.recent) else {
            return Ok(None);
        };
        let is_encrypted = recent.is_encrypted(self.frontier.position) == Some(true);
        let Some(company) = recent.company(self.at).filter(|_| is_encrypted) else {
            return Ok(None);
        };
        let (memo, users, list) = (&self.shared.memo, self.users.items(), self.users.identity());
        let key = (users.len() > MOST_ASKED_SINGLY).then_some(Key::Sought(list));
        let hash = || async { Ok((Arc::new(Sought::new(users)), 16 * users.len())) };
        let sought = memo.get_or_read(key, hash).await?;
        let fact = Fact::Among(recent.versions(recent.from).state, list);
        let key = Key::Room { serial: room.serial, redacted: recent.redacted, fact };
        let key = (sought.count().min(company.count()) > MEMBERS_PER_ROOM).then_some(key);
        let search = || async {
            let places = sought.places_in(company);
            let weight = size_of_val(&places[..]);
            Ok((Arc::new(places), weight))
        };
        memo.get_or_read(key, search).await.map(Some)
    }

    async fn search(&self, reader: &User, others: Vec<Other>) -> Result<Vec<usize>> {
        let users = self.users.items();
        if self.is_lone {
            let partitions = self.by_partition(others.iter()).into_values();
            let searches = partitions.map(|rooms| self.ask_or_list(reader, rooms));
            return Ok(each_of(searches.collect()).await?.concat());
        }
        if users.len() > MOST_ASKED_SINGLY {
            return self.ask(users, Leavers::List(self.users.identity()), others.iter()).await;
        }
        let mut found = Vec::new();
        for (place, user) in users.iter().enumerate() {
            if self.is_in_any(user, reader, &others).await? {
                found.push(place);
            }
        }
        Ok(found)
    }

    async fn others(
        &self,
        reader: &User,
        but: &RoomId,
        tokens: [Position; 2],
    ) -> Result<Vec<Other>> {
        let is_other_joined = |OwnRoom { standing, .. }: &&OwnRoom| {
            let viewer = Viewer { user: &reader.id, memberships: &standing.memberships };
            standing.room != but
                && tokens.map(|at| viewer.membership_at(at)) == [Some(Membership::Join); 2]
        };
        let now = self.frontier.position;
        let joined = reader.with_rooms(now, |rooms| -> Vec<_> {
            rooms.all().iter().filter(is_other_joined).cloned().collect()
        });
        let joined =
            joined.await.map_err(|_| Error::unavailable("the account is being reloaded"))?;
        let mut others = Vec::new();
        for own in joined {
            let recent = match &own.followed {
                Some(room) => Some(room.recent_upto(now).await),
                None => None,
            };
            if recent.as_ref().and_then(|recent| recent.is_encrypted(now)) != Some(false) {
                others.push(Other { own, recent });
            }
        }
        Ok(others)
    }

    /// Like [`Self::ask`], for `rooms` of one partition. It reads their members if that costs less.
    async fn ask_or_list(&self, reader: &User, rooms: Vec<&Other>) -> Result<Vec<usize>> {
        let users = self.users.items();
        let affordable = users.len() * MEMBERS_PER_USER;
        if rooms.len() * MEMBERS_PER_ROOM < affordable {
            let own = rooms.iter().map(|other| other.own.clone()).collect();
            let views = View::open_all(self.shared, reader, self.frontier, own).await;
            let size = |room| self.count_if_encrypted(room);
            let sizes = each_of(views.iter().map(size).collect()).await?;
            if sizes.iter().flatten().map(|size| MEMBERS_PER_ROOM + size).sum::<usize>()
                < affordable
            {
                let encrypted = views.iter().zip(sizes).filter(|(_, size)| size.is_some());
                let lists = each_of(encrypted.map(|(room, _)| room.present(self.at)).collect());
                return Ok(lists.await?.iter().flat_map(|it| self.users.places_of(it)).collect());
            }
        }
        self.ask(users, Leavers::List(self.users.identity()), rooms.into_iter()).await
    }

    async fn count_if_encrypted(&self, room: &View<'_, B>) -> Result<Option<usize>> {
        let totals = room.totals(self.frontier.position).await?;
        Ok(totals.encrypted.then_some((totals.joined + totals.invited) as usize))
    }

    async fn is_in_any(&self, user: &OwnedUserId, reader: &User, others: &[Other]) -> Result<bool> {
        // Rosters hold only local users.
        let partitions = (user.server_name() == reader.id.server_name()).then(|| {
            let directory = self.shared.directory.read();
            let partitions = directory.rosters.partitions_of(Hint::of(user.as_str()));
            partitions.filter(|_| directory.routed.has_owners_of(self.frontier))
        });
        let (partitions, mut unknown) = (partitions.flatten(), Vec::new());
        for other in others {
            match other.recent.as_ref().and_then(|it| it.member(self.at, user.as_str()).ok()) {
                Some(member) if is_present(member.event.membership) => return Ok(true),
                Some(_) => {}
                None => unknown.push(other),
            }
        }
        unknown.retain(|other| {
            partitions.as_ref().is_none_or(|all| all.contains(&self.partition(other)))
        });
        let (users, leavers) = (std::slice::from_ref(user), Leavers::One(user.clone()));
        Ok(!self.ask(users, leavers, unknown.into_iter()).await?.is_empty())
    }

    /// The places of `users` whom the stores find in any of `rooms`.
    async fn ask<'a>(
        &self,
        users: &[OwnedUserId],
        leavers: Leavers,
        rooms: impl Iterator<Item = &'a Other>,
    ) -> Result<Vec<usize>> {
        let by_partition = self.by_partition(rooms);
        let reads: Vec<_> = by_partition
            .iter()
            .map(|(id, rooms)| self.whereabouts(*id, users, &leavers, rooms))
            .collect();
        let mut found = Vec::new();
        for (rooms, whereabouts) in by_partition.values().zip(try_join_all(reads).await?) {
            let members =
                rooms.iter().filter_map(|it| whereabouts.value.get(&it.own.standing.room));
            for (place, memberships) in members.flatten() {
                let user = &users[*place];
                if is_present(Viewer { user, memberships }.membership_at(self.at)) {
                    found.push(*place);
                }
            }
        }
        Ok(found)
    }

    /// As read earlier, unless one of `rooms` may have changed unseen since.
    async fn whereabouts(
        &self,
        partition: PartitionId,
        users: &[OwnedUserId],
        leavers: &Leavers,
        rooms: &[&Other],
    ) -> Result<Arc<Whereabouts>> {
        let (epoch, now) = (self.frontier.epoch, self.frontier.position);
        let partitions = self.frontier.map.partition_count();
        let key = Key::Whereabouts { epoch, partition, partitions, leavers: leavers.clone() };
        loop {
            let read = || self.read(partition, users);
            let known = self.shared.memo.get_or_read(Some(key.clone()), read).await?;
            let then = known.position;
            let is_seen = |recent: &Arc<Recent>| {
                recent.from <= then
                    && (recent.versions(now).non_members <= then
                        || recent.is_encrypted(then) == recent.is_encrypted(now))
            };
            // A single user has been looked for in the commits since.
            let still_holds = || {
                (self.at <= then || matches!(leavers, Leavers::One(_)))
                    && rooms.iter().all(|other| other.recent.as_ref().is_some_and(is_seen))
            };
            if now <= then || still_holds() {
                return Ok(known);
            }
            self.shared.memo.forget(&key, &known);
        }
    }

    async fn read(
        &self,
        partition: PartitionId,
        users: &[OwnedUserId],
    ) -> Result<(Arc<Whereabouts>, usize)> {
        let newest = self.shared.newest(self.frontier.epoch)?;
        let newest = if newest.has_owners_of(self.frontier) { &*newest } else { self.frontier };
        let (mut found, mut places, mut weight) = (HashMap::<_, Vec<_>>::new(), 0.., 0);
        for users in users.chunks(USERS_PER_READ) {
            let query = RoomsOf::uncounted(users.to_vec());
            let replies = self.shared.backend.read(newest, partition, query).await?;
            for (rooms, place) in replies.into_iter().zip(&mut places) {
                for room in rooms.into_iter().filter(|room| room.latest.value.encrypted) {
                    weight += SMALL_ITEM + size_of_val(&room.memberships[..]);
                    found.entry(room.room).or_default().push((place, room.memberships));
                }
            }
        }
        Ok((Arc::new(At { position: newest.position, value: found }), weight))
    }

    fn by_partition<'a>(
        &self,
        rooms: impl Iterator<Item = &'a Other>,
    ) -> BTreeMap<PartitionId, Vec<&'a Other>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        rooms.for_each(|other| all.entry(self.partition(other)).or_default().push(other));
        all
    }

    fn partition(&self, other: &Other) -> PartitionId {
        self.frontier.map.partition_of(other.own.standing.room.as_str())
    }
}

async fn each_of<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await
}
