//! What presence needs of a user: their rooms and their message.

use std::sync::Arc;

use halyard_model::{Json, Membership, PRESENCE_MESSAGE, Result};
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
                Some(Circle { rooms: Option::from_iter(rooms)?, message })
            },
        )?
    }

    /// The same for any user, also a remote one. It reads the stores if it must.
    pub async fn circle(&self, user: &UserId, is_local: bool) -> Result<Circle> {
        if let Some(circle) = self.circle_at_hand(user) {
            return Ok(circle);
        }
        let joined = self.rooms_of(user).await?.into_iter();
        let joined = joined.filter(|it| it.membership() == Some(Membership::Join));
        let rooms = joined.map(|it| (it.room, it.latest.value.joined)).collect();
        let query = GetAccountData { user: user.into(), room: None, kind: PRESENCE_MESSAGE.into() };
        let frontier = self.0.published.now().clone();
        let content = if is_local { self.0.read(&frontier, query).await? } else { None };
        Ok(Circle { rooms, message: content.as_ref().and_then(message_in) })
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
