//! What a write must know of its room. The request has passed the fence.
//!
//! The worker knows all this for a user who syncs here. It waits for no load and no body, which
//! may need other partitions: what is not at hand is read from the room's own.

use std::sync::Arc;

use futures::FutureExt;
use halyard_model::{Membership, Position, Result};
use halyard_protocol::{
    At,
    history::{ReadEvent, ReadServers, RoomOf},
};
use ruma::{EventId, RoomId, UserId};

use crate::{Backend, Worker, cache::room::Room};

impl<B: Backend> Worker<B> {
    pub async fn is_joined(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let frontier = self.0.published.now().clone();
        let here = self.0.directory.read().user(user);
        let known = here.and_then(|user| {
            user.with_rooms(frontier.position, |rooms| rooms.is_joined(room)).now_or_never()?.ok()
        });
        if let Some(known) = known {
            return Ok(known);
        }
        let query = RoomOf { room: room.to_owned(), user: user.to_owned() };
        let own = Box::pin(self.0.read(&frontier, query)).await?;
        Ok(own.and_then(|own| own.membership()) == Some(Membership::Join))
    }

    /// False only if the server of `user` is alone in the room.
    pub async fn may_be_federated(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let (frontier, followed) = (self.0.published.now().clone(), self.followed(room));
        let position = frontier.position;
        if let Some(known) = followed.as_ref().and_then(|room| room.may_be_federated(position)) {
            return Ok(known);
        }
        let query = ReadServers { room: room.to_owned() };
        let servers = Box::pin(self.0.read(&frontier, query)).await?;
        let value = servers.iter().any(|server| server != user.server_name());
        followed.inspect(|room| room.note_federated(At { position, value }));
        Ok(value)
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
