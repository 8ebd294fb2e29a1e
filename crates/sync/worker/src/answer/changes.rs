//! What has changed for a device since its token, as far as the worker can say without a read.
//!
//! This one judgement decides whether a poll parks, and which rooms its answer looks at, whether that
//! is [made at once](super::usual) or by [an attempt](super::attempt).

use halyard_answer::{Few, KeyNews, SettingsChange, Several};
use halyard_model::{AccountData, Frontier, Position};
use ruma::RoomId;

use super::{
    attempt::{Own, key_news},
    poll::Poll,
};
use crate::{
    Backend,
    cache::{
        memberships::{Memberships, OwnRoom},
        shown_typing::TypingReview,
    },
};

pub struct Changes<'a> {
    /// Those that may have news. A sliding sync's lists may bring further ones into range.
    pub rooms: Several<&'a OwnRoom>,
    pub typing: TypingReview,
    /// The device shows typing in these, and must be told that it has ended.
    pub typing_ended: Few<&'a RoomId>,
    pub keys: KeyNews,
    /// The request asks for something of the account that has changed, other than its to-device
    /// messages and its counts of keys.
    pub has_account_news: bool,
    pub has_key_counts: bool,
}

impl Changes<'_> {
    pub fn is_empty(&self) -> bool {
        self.rooms.is_empty()
            && self.typing_ended.is_empty()
            && !(self.has_account_news || self.has_key_counts)
    }
}

impl<B: Backend> Poll<'_, B> {
    /// `data` is the account data that was written since the token.
    pub fn changes<'r>(
        &self,
        own: &Own<'_>,
        data: &[AccountData],
        all: &'r Memberships,
        frontier: &Frontier,
    ) -> Changes<'r> {
        let (since, request) = (own.since.position(), self.sliding.map(|it| &*it.request));
        let after = since.unwrap_or_default();
        let keys = key_news(own.keys_changed, frontier, after);
        let (typing, typing_ended) = TypingReview::new(all, &own.typing, after, frontier.position);

        let reads_every_room = self.params.full_state || SettingsChange::among(data).is_any();
        let from = if reads_every_room { Position(0) } else { keys.rooms_after(after) };
        let with_data = data.iter().filter_map(|data| data.room.as_deref());
        // A sliding sync ends typing without opening the room.
        let with_typing = typing_ended.iter().copied().filter(|_| request.is_none());
        let rooms = all.among_changed(from, with_data.chain(with_typing)).collect();

        let wants_keys = request.is_none_or(|it| it.e2ee);
        let has_account_news = (self.wants_data() && !data.is_empty())
            || (wants_keys && keys.own_changed)
            || keys.may_be_lost
            || (request.is_some_and(|it| it.dialect.is_stable()) && all.last_forget > after);
        let has_key_counts = wants_keys && Some(own.key_counts.position) > since;
        Changes { rooms, typing, typing_ended, keys, has_account_news, has_key_counts }
    }

    pub fn wants_data(&self) -> bool {
        self.sliding.is_none_or(|it| it.request.wants_rooms() || it.request.account_data)
    }
}
