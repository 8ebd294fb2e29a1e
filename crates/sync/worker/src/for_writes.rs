//! What a write must know of its room. The request has passed the fence.
//!
//! The worker mostly knows all this. It waits for no load and no body, which may need other
//! partitions: what is not at hand is read from the room's own.

use std::sync::Arc;

use halyard_model::{Era, Frontier, Hint, Membership, PartitionId, Position, Result, Roster};
use halyard_protocol::{
    history::{ReadEvent, RoomOf},
    writers::Seat,
};
use ruma::{EventId, RoomId, UserId};

use crate::{
    Backend, Worker,
    cache::{directory::Directory, room::Room},
};

fn whole_roster(directory: &Directory, partition: PartitionId) -> Option<&Roster> {
    let roster = directory.rosters.by_partition.get(usize::from(partition.0))?;
    (directory.routed.is_sure_of(partition) && roster.shows_takedowns()).then_some(roster)
}

impl<B: Backend> Worker<B> {
    pub async fn pass_fence(&self) -> Result<()> {
        self.0.pass_fence().await
    }

    /// Whether all that was read of a user's sessions as of `position` still holds.
    pub fn has_kept_sessions(&self, user: Hint, era: Era, position: Position) -> bool {
        let directory = self.0.directory.read();
        let is_same_history =
            directory.routed.era() == era || directory.routed.admits(era, position);
        is_same_history && !directory.shards.may_have_ended_after(user, position)
    }

    pub async fn is_joined(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let frontier = self.0.published.now().clone();
        let here = self.0.directory.read().user(user);
        let known = here
            .and_then(|user| user.peek_at_rooms(frontier.position, |rooms| rooms.is_joined(room)));
        if let Some(known) = known {
            return Ok(known);
        }
        let has_seat = self.0.directory.read().shards.has_seat(&Seat::new(user, room));
        Ok(has_seat || Box::pin(self.read_seat(user, room)).await?)
    }

    /// Whether the user is joined, according to the room's partition. If so, that is kept.
    pub(crate) async fn read_seat(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let frontier = self.0.published.now().clone();
        let query = RoomOf { room: room.to_owned(), user: user.to_owned() };
        let own = self.0.read(&frontier, query).await?;
        let is_joined = own.and_then(|own| own.membership()) == Some(Membership::Join);
        if is_joined {
            let seat = Seat::new(user, room);
            self.0.note_writers(&frontier, |shards| shards.add_seat(frontier.position, seat));
        }
        Ok(is_joined)
    }

    /// False only if our server is alone in the room.
    pub fn may_be_federated(&self, room: &RoomId) -> bool {
        let directory = self.0.directory.read();
        directory.rosters.may_be_federated(&directory.routed.map, room)
    }

    /// False only if `owner`'s partition has never put `takedown` on its roster, as far as this worker
    /// has read the log.
    pub fn may_hold_takedown(&self, owner: &str, takedown: Hint) -> bool {
        self.ask_roster(owner, |roster| roster.may_hold(takedown)) != Some(false)
    }

    /// `None` unless the roster of `owner`'s partition has all that was put on it, as far as this
    /// worker has read the log.
    pub fn ask_roster<T>(&self, owner: &str, ask: impl FnOnce(&Roster) -> T) -> Option<T> {
        let directory = self.0.directory.read();
        whole_roster(&directory, directory.routed.map.partition_of(owner)).map(ask)
    }

    /// Whether `sign` is surely not on the roster of a partition, as `log` has divided them.
    pub fn lacks_on_roster(&self, log: &Frontier, partition: PartitionId, sign: Hint) -> bool {
        let directory = self.0.directory.read();
        directory.routed.has_owners_of(log)
            && whole_roster(&directory, partition).is_some_and(|roster| !roster.may_hold(sign))
    }

    pub async fn has_event(&self, room: &RoomId, event: &EventId) -> Result<bool> {
        let frontier = self.0.published.now().clone();
        let is_recent = self.followed(room).is_some_and(|room| {
            let recent = room.recent();
            let commits = recent.between(Position(0), frontier.position).rev();
            commits.flat_map(|commit| &commit.timeline).any(|it| it.shown.event.id == event)
        });
        let query = || ReadEvent { room: room.to_owned(), event: event.to_owned() };
        Ok(is_recent || Box::pin(self.0.read(&frontier, query())).await?.is_some())
    }

    fn followed(&self, room: &RoomId) -> Option<Arc<Room>> {
        self.0.directory.read().room(room)
    }
}
