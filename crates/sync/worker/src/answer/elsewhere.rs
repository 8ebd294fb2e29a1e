//! Finds which of those who left a room still share another encrypted room with a reader.
//!
//! Each partition is asked once for the whole list, however many readers there are.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use futures::future::try_join_all;
use halyard_answer::{UserList, Viewer, is_present};
use halyard_model::{Error, Frontier, Membership, PartitionId, Position, Result};
use halyard_protocol::history::RoomsOf;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};

use crate::{
    Backend,
    cache::{
        memberships::Standing,
        memo::{Key, SMALL_ITEM},
        user::User,
    },
    shared::Shared,
};

const USERS_PER_READ: usize = 2048;

/// For each room, places in a list of users.
type Whereabouts = HashMap<OwnedRoomId, Vec<u32>>;

/// The encrypted rooms in which `users` are present at `at`.
pub struct Elsewhere<'a, B> {
    pub shared: &'a Shared<B>,
    pub frontier: &'a Frontier,
    pub users: &'a UserList,
    pub at: Position,
}

impl<B: Backend> Elsewhere<'_, B> {
    /// Those in any room, `but` one, that `user` is joined to at both `tokens`.
    pub async fn shared_with(
        &self,
        user: &User,
        but: &RoomId,
        tokens: [Position; 2],
    ) -> Result<Vec<OwnedUserId>> {
        let is_other_joined = |own: &&Arc<Standing>| {
            let viewer = Viewer { user: &user.id, memberships: &own.memberships };
            own.room != but
                && tokens.map(|at| viewer.membership_at(at)) == [Some(Membership::Join); 2]
        };
        let others = user.with_rooms(self.frontier.position, |rooms| -> Vec<_> {
            rooms.all().iter().map(|own| &own.standing).filter(is_other_joined).cloned().collect()
        });
        let others =
            others.await.map_err(|_| Error::unavailable("the account is being reloaded"))?;
        let partition_of = |own: &Arc<Standing>| self.frontier.map.partition_of(own.room.as_str());
        let partitions: BTreeSet<_> = others.iter().map(partition_of).collect();
        let reads: Vec<_> = partitions.iter().map(|id| self.whereabouts(*id)).collect();
        let found: HashMap<_, _> = partitions.iter().zip(try_join_all(reads).await?).collect();
        let places = others.iter().filter_map(|own| found[&partition_of(own)].get(&own.room));
        Ok(places.flatten().map(|place| self.users.items()[*place as usize].clone()).collect())
    }

    async fn whereabouts(&self, partition: PartitionId) -> Result<Arc<Whereabouts>> {
        let Self { users, at, .. } = *self;
        let read = || async move {
            let (mut found, mut places, mut weight) = (Whereabouts::new(), 0.., 0);
            for users in users.items().chunks(USERS_PER_READ) {
                let query = RoomsOf { users: users.to_vec(), counted: false };
                let replies = self.shared.backend.read(self.frontier, partition, query).await?;
                for ((user, rooms), place) in users.iter().zip(replies).zip(&mut places) {
                    for room in rooms.into_iter().filter(|room| room.latest.value.encrypted) {
                        if is_present(
                            Viewer { user, memberships: &room.memberships }.membership_at(at),
                        ) {
                            found.entry(room.room).or_default().push(place);
                            weight += SMALL_ITEM;
                        }
                    }
                }
            }
            Ok((Arc::new(found), weight))
        };
        let key = Key::Whereabouts { list: users.identity(), at, partition };
        self.shared.memo.get_or_read(Some(key), read).await
    }
}
