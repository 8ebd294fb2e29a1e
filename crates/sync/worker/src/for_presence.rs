//! What presence needs of a user: their rooms and their message.

use std::sync::Arc;

use halyard_model::{Error, Frontier, Json, Membership, PRESENCE_MESSAGE, Result};
use halyard_presence::{Circle, Local, MOST_MESSAGE_BYTES, Presence};
use halyard_protocol::accounts::GetAccountData;
use ruma::UserId;

use crate::{
    Backend, Worker,
    cache::{crowd, pending::News},
};

/// Enough for the longest message, however it is escaped.
const MOST_CONTENT_BYTES: usize = 8 * MOST_MESSAGE_BYTES;

/// A client can also write this account data itself, and it is read for each request and tick.
fn message_in(content: &Json) -> Option<String> {
    let content = Some(content).filter(|it| it.as_str().len() <= MOST_CONTENT_BYTES)?;
    let text = content.get("status_msg").text()?;
    (text.len() <= MOST_MESSAGE_BYTES).then(|| text.into_owned())
}

impl<B: Backend> Worker<B> {
    /// `None` while it is off.
    pub fn presence(&self) -> Option<&Arc<Presence>> {
        self.0.config.presence.as_ref()
    }

    /// As of the last record that this worker has read, if that takes no read and no wait.
    pub fn circle_at_hand(&self, user: &UserId) -> Option<Circle> {
        let user = self.0.directory.read().user(user)?;
        user.if_exact(
            || self.0.published.now().position,
            |_, account, all| {
                let rooms =
                    all.all_followed().map(|(_, room)| Some((room.id.clone(), room.joined()?)));
                let data = account.settings_data.iter().find(|data| data.kind == PRESENCE_MESSAGE);
                let message = data.and_then(|data| message_in(&data.content));
                Some(Circle { rooms: Option::from_iter(rooms)?, is_partial: false, message })
            },
        )?
    }

    /// The same for any user, also a remote one. It reads the stores if it must. It does without the rooms on
    /// partitions that are down.
    pub async fn circle(&self, user: &UserId, is_local: bool) -> Result<Circle> {
        if let Some(circle) = self.circle_at_hand(user) {
            return Ok(circle);
        }
        // Before the rooms, or it might have been written after the user left one of them.
        let log = self.0.published.now().clone();
        let row = if is_local { self.status_message(&log, user).await? } else { None };
        let mut is_partial = false;
        let is_wanted = |partition: &_| {
            let is_left_out = self.0.backend.is_down(*partition);
            is_partial |= is_left_out;
            !is_left_out
        };
        let joined = self.rooms_on(user, is_wanted).await?.into_iter();
        let joined = joined.filter(|it| it.membership() == Some(Membership::Join));
        let rooms = joined.map(|it| (it.room, it.latest.value.joined)).collect();
        Ok(Circle { rooms, is_partial, message: row.flatten() })
    }

    /// That of a local user, from the store. `None` if they have never had one.
    pub async fn status_message(
        &self,
        log: &Frontier,
        user: &UserId,
    ) -> Result<Option<Option<String>>> {
        let (backend, partition) = (&self.0.backend, log.map.partition_of(user.as_str()));
        if backend.is_down(partition) {
            return Err(Error::unavailable("the account's partition is down"));
        }
        let query = GetAccountData { user: user.into(), room: None, kind: PRESENCE_MESSAGE.into() };
        Ok(backend.read_in_batch(log, partition, query).await?.as_ref().map(message_in))
    }

    /// Whether its cache knows of every record up to there.
    pub fn has_read(&self, log: &Frontier) -> bool {
        let own = self.0.published.now();
        own.epoch == log.epoch && own.position >= log.position
    }

    pub fn wake_for_presence(&self, viewers: &[Arc<Local>]) {
        let directory = self.0.directory.read();
        let users = viewers.iter().filter_map(|viewer| directory.user(&viewer.user)).collect();
        drop(directory);
        crowd::wake(users, News::Signals);
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::object;

    use super::*;

    #[test]
    fn the_longest_message_is_read_and_far_larger_data_is_not() {
        let longest = "\u{1}".repeat(MOST_MESSAGE_BYTES);
        assert_eq!(message_in(&object! { "status_msg": longest }), Some(longest));
        assert_eq!(message_in(&object! { "status_msg": "hi", "more": vec![0; 500_000] }), None);
    }
}
