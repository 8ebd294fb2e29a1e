//! Finds which of those who left a room still share another encrypted room with a reader.
//!
//! The worker follows each of the reader's rooms, so it sees who comes and goes there. A partition
//! is therefore asked about a user once, however many readers there are and rooms that user leaves.
//! But a reader who leaves a large room has everyone in it to look for, and their own rooms are read instead.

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
        memberships::OwnRoom,
        memo::{Key, Leavers, SMALL_ITEM},
        recent::Recent,
        user::User,
    },
    shared::Shared,
};

const USERS_PER_READ: usize = 2048;
/// More are asked about as one list.
const MOST_ASKED_SINGLY: usize = 4;
/// Reading a room's members costs about as much as looking for this many users.
const USERS_PER_ROOM: usize = 8;
const ROOMS_AT_ONCE: usize = 64;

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
        let (others, users) = (self.others(reader, but, tokens).await?, self.users.items());
        if self.is_lone && others.len() * USERS_PER_ROOM < users.len() {
            return self.among_members(reader, others).await;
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

    async fn among_members(&self, reader: &User, rooms: Vec<Other>) -> Result<Vec<usize>> {
        let rooms = rooms.into_iter().map(|other| other.own).collect();
        let views = View::open_all(self.shared, reader, self.frontier, rooms).await;
        let search = |number: usize| {
            let room = &views[number];
            async move {
                if !room.totals(self.frontier.position).await?.encrypted {
                    return Ok(Vec::new());
                }
                Ok(self.users.places_of(&*room.present(self.at).await?).collect())
            }
        };
        stream::iter(0..views.len()).map(search).buffer_unordered(ROOMS_AT_ONCE).try_concat().await
    }

    async fn is_in_any(&self, user: &OwnedUserId, reader: &User, others: &[Other]) -> Result<bool> {
        // Rosters hold only local users.
        let partitions = (user.server_name() == reader.id.server_name()).then(|| {
            let directory = self.shared.directory.read();
            let partitions = directory.rosters.partitions_of(Hint::of(user.as_str()));
            partitions.filter(|_| directory.routed.epoch == self.frontier.epoch)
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
        let mut by_partition: BTreeMap<_, Vec<_>> = BTreeMap::new();
        rooms.for_each(|other| by_partition.entry(self.partition(other)).or_default().push(other));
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
        let key = Key::Whereabouts { epoch, partition, leavers: leavers.clone() };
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
        let (mut found, mut places, mut weight) = (HashMap::<_, Vec<_>>::new(), 0.., 0);
        for users in users.chunks(USERS_PER_READ) {
            let query = RoomsOf { users: users.to_vec(), counted: false };
            let replies = self.shared.backend.read(&newest, partition, query).await?;
            for (rooms, place) in replies.into_iter().zip(&mut places) {
                for room in rooms.into_iter().filter(|room| room.latest.value.encrypted) {
                    weight += SMALL_ITEM + size_of_val(&room.memberships[..]);
                    found.entry(room.room).or_default().push((place, room.memberships));
                }
            }
        }
        Ok((Arc::new(At { position: newest.position, value: found }), weight))
    }

    fn partition(&self, other: &Other) -> PartitionId {
        self.frontier.map.partition_of(other.own.standing.room.as_str())
    }
}
