//! One try at answering a sliding sync. It parks, catches up and checks in as `/sync` does.

mod data;
mod ranking;
mod survey;

use std::{collections::BTreeSet, sync::Arc};

use halyard_answer::{
    DeviceLists, Filter, SentTyping, Since, SyncToken, Tokens, Update,
    sliding::{Answer, Connection, Occasion, Request, unknown_pos},
};
use halyard_model::{Frontier, Result, ToDeviceMessage};
use ruma::RoomId;

use self::{data::Data, survey::Survey};
use super::{
    attempt::{Outcome, Own, key_news},
    poll::Poll,
    view::View,
};
use crate::{
    Backend,
    cache::{
        shown_typing::TypingReview,
        user::{Halt, User},
    },
};

/// A request's body, and the part of its `pos` that a sync token lacks.
pub struct Sliding {
    pub request: Arc<Request>,
    pub connection: Connection,
    /// Only this acknowledges to-device messages. It outlives the connection.
    pub to_device_since: Option<SyncToken>,
}

impl Sliding {
    pub fn new(
        tokens: &Tokens,
        request: Arc<Request>,
        pos: Option<&str>,
    ) -> (Self, Result<Option<SyncToken>>) {
        // A client keeps another server's `since` for good, so a refusal would strand it.
        let to_device_since =
            request.to_device_since.as_ref().and_then(|since| tokens.parse_sync(since).ok());
        let (token, connection) = match pos.map(|pos| Connection::parse(tokens, &request, pos)) {
            Some(Ok((token, connection))) => (Ok(Some(token)), connection),
            Some(Err(error)) => (Err(error), Connection::default()),
            None => (Ok(None), Connection::default()),
        };
        (Self { request, connection, to_device_since }, token)
    }

    /// Element X keeps a connection that does not, for its keys and to-device messages.
    pub fn shows_rooms(&self) -> bool {
        self.request.wants_rooms() || self.request.typing
    }

    /// Those of the rooms in which typing has `ended` that the client must still be told of.
    pub fn untold<'a, 'b>(
        &self,
        ended: impl Iterator<Item = &'a RoomId>,
        sent: impl SentTyping<'b>,
    ) -> Vec<&'a RoomId> {
        let mut ended = BTreeSet::from_iter(ended.filter(|_| self.request.typing));
        sent.for_each(|(room, _)| _ = ended.remove(room));
        Vec::from_iter(ended)
    }

    pub fn asks_for_more(&self) -> bool {
        !self.connection.is_repeated_by(&self.request)
    }
}

impl<B: Backend> Poll<'_, B> {
    pub async fn slide(
        &self,
        sliding: &Sliding,
        user: &User,
        frontier: &Frontier,
        mut own: Own,
        messages: Vec<ToDeviceMessage>,
    ) -> Result<Outcome, Halt> {
        let (shared, Sliding { request, connection, .. }) = (&**self.shared, sliding);
        let (since, last, upto) = (own.since, own.since.position(), frontier.position);
        let (is_reset, new) = (since == Since::LostEpoch, Connection::default());
        let connection = if is_reset { &new } else { connection };

        let mut data = Data::since_last(shared, user, frontier, request, &mut own).await?;
        let labels = data.labels().await?;
        let typing = user.with_rooms(upto, |rooms| {
            let (typing, ended) =
                TypingReview::new(rooms, &own.typing, last.unwrap_or_default(), upto);
            let ended = Vec::from_iter(ended.into_iter().map(ToOwned::to_owned));
            (typing, ended, rooms.followed_upto)
        });
        let (typing, typing_ended, followed_upto) = typing.await?;

        let survey = Survey {
            shared,
            user,
            frontier,
            request,
            connection,
            since,
            labels: &labels,
            settings: &own.settings,
            settings_change: data.last_settings_change().1,
        };
        let (mut wanted, lists) = survey.run(&data.written).await?;
        data.reach_back_for(&wanted).await?;
        let settings_change = data.last_settings_change();
        let mut account_data = data.take_news(&wanted);
        wanted.retain(|room| room.may_have_news(settings_change.0));
        let (rooms, claims): (_, Vec<_>) = wanted.into_iter().map(|it| (it.own, it.claims)).unzip();
        let views = View::open_all(shared, user, frontier, rooms).await;
        let oldest_notice = views.iter().flat_map(View::typing_notices).min();
        let rooms = Vec::from_iter(views.into_iter().zip(claims));

        let (device, filter) = (self.access.life.of(&own.device), Filter::default());
        let question = &own.question(user, &device, frontier, &typing, &filter, rooms.len());
        let (rooms, entries) = Occasion { question, settings_change }.work_out(&rooms).await?;
        data.complete(&mut account_data, connection, rooms.iter().zip(&entries)).await?;

        let mut device_lists = DeviceLists::default();
        if request.e2ee && since != Since::Nothing {
            let last = last.unwrap_or_default();
            let keys = key_news(own.keys_changed, frontier, last);
            let from = keys.rooms_after(last);
            let changed = user.with_rooms(upto, |rooms| rooms.changed_since(from, [].into_iter()));
            let views = View::open_all(shared, user, frontier, changed.await?).await;
            device_lists = DeviceLists::work_out(&user.id, since, upto, &views, keys).await?;
        }

        let cursor = own.cursor_after(&messages);
        let update = Update { rooms, account_data, device_lists, ..Update::of(messages) };
        let typing_ended = typing_ended.iter().map(|room| &**room);
        let typing_ended = sliding.untold(typing_ended, update.sent_typing());
        let is_recounted = !lists.iter().all(|list| connection.knows_count(list));
        if update.is_empty()
            && typing_ended.is_empty()
            && !is_recounted
            && !(request.e2ee && Some(own.key_counts.position) > last)
            && let Some(quiet) = self.keep_quiet(since, frontier, followed_upto).await?
        {
            return Ok(quiet);
        }
        self.make_room_for(&update, &filter).await?;
        let shown = typing.after(update.sent_typing(), oldest_notice.into_iter());
        let answer = Answer {
            request,
            question,
            tokens: shared.tokens(),
            frontier,
            token: own.next_token(frontier, cursor, shown),
            key_counts: &own.key_counts.value,
            update,
            entries,
            typing_ended,
        };
        Ok(Outcome::Answer(answer.render(&lists, &[], self.params.gzip)))
    }

    pub fn check_pos(&self, own: &Own) -> Result<()> {
        match &self.token {
            Ok(Some(token)) if token.is_of_synapse() => Ok(()),
            Ok(Some(token)) if self.sliding.is_some() && token.device != own.tag => {
                Err(unknown_pos("The pos is another device's"))
            }
            _ => Ok(()),
        }
    }
}
