//! One try at answering a sliding sync. It parks, catches up and checks in as `/sync` does.

mod data;
mod ranking;
mod survey;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_answer::{
    DeviceLists, Filter, RoomSource, SentTyping, Since, SyncToken, Tokens, Update, Viewer,
    sliding::{Answer, Connection, Labels, Occasion, Placing, Request, is_listed, unknown_pos},
};
use halyard_model::{Error, Frontier, Membership, Position, Result, ToDeviceMessage};
use ruma::RoomId;

use self::{
    data::Data,
    survey::{Found, Survey},
};
use super::{
    attempt::{Outcome, Own},
    changes::Changes,
    poll::Poll,
    view::View,
};
use crate::{
    Backend,
    cache::{
        prefetch::prefetch,
        user::{Halt, User},
    },
};

/// Roughly the memory of an entry that has only a room's labels.
const RELABELLED_BYTES: usize = 400;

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
        let since = request.to_device_since.as_deref();
        let to_device_since = since.and_then(|since| tokens.parse_sync(since).ok());
        // A client keeps its `since` for good, so a refusal strands it. The stable dialect demands one
        // all the same, but a number is what Synapse issued before a move.
        let is_foreign = request.dialect.is_stable()
            && to_device_since.is_none()
            && since.is_some_and(|since| !since.bytes().all(|byte| byte.is_ascii_digit()));
        let (token, connection) = match pos.map(|pos| Connection::parse(tokens, &request, pos)) {
            _ if is_foreign => {
                let message = "This server did not issue the since of to_device";
                (Err(Error::invalid_param(message)), Connection::default())
            }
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

    pub fn prefetch(&self) {
        prefetch::<Request>(&self.request);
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
        mut own: Own<'_>,
        messages: Vec<ToDeviceMessage>,
    ) -> Result<Outcome, Halt> {
        let (shared, Sliding { request, connection, .. }) = (&**self.shared, sliding);
        let (since, last, upto) = (own.since, own.since.position(), frontier.position);
        let (is_reset, new) = (since == Since::LostEpoch, Connection::default());
        let connection = if is_reset { &new } else { connection };

        let mut data = Data::since_last(shared, user, frontier, request, &mut own).await?;
        let mut labels = data.labels().await?;
        if request.lists.iter().any(|list| !list.filter.spaces.is_empty()) {
            Box::pin(self.add_spaces(request, user, frontier, Arc::make_mut(&mut labels))).await?;
        }
        let changes = user.with_rooms(upto, |all| {
            let Changes { typing, typing_ended, keys, has_key_counts, .. } =
                self.changes(&own, &[], all, frontier);
            let ended = Vec::from_iter(typing_ended.into_iter().map(ToOwned::to_owned));
            (typing, ended, keys, has_key_counts, all.followed_upto)
        });
        let (typing, typing_ended, keys, has_key_counts, followed_upto) = changes.await?;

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
            is_relabelled: data.direct_written().is_some(),
        };
        let Found { mut wanted, lists, owes_removals } = survey.run(&data.written).await?;
        data.reach_back_for(&wanted).await?;
        let (settings_change, direct_written) =
            (data.last_settings_change(), data.direct_written());
        let mut account_data = data.take_news(&wanted);
        let (dialect, mut placing) = (request.dialect, Placing::default());
        if dialect.is_stable() {
            placing.may_repeat = connection.forgets_any(request, &lists);
            // Only its labels can have ended a list of a request that is repeated.
            let has_restarted = placing.may_repeat && connection.is_repeated_by(request);
            placing.may_repeat |= request.lists.iter().any(|list| !list.edges.is_empty());
            let changed = if has_restarted { Some(upto) } else { direct_written };
            let stale = wanted.iter().filter(|room| {
                room.claims.base() < changed
                    || room.claims.has_entered && room.claims.base().is_some()
            });
            placing.relabelled.extend(stale.filter_map(|it| {
                Some((it.own.standing.room.clone(), it.membership?, it.claims.lists))
            }));
            if connection.relabelled(request, &labels).any(|list| list.count > 0) {
                let all = user.with_rooms(upto, |all| all.all().to_vec()).await?;
                let listed = BTreeMap::from_iter(all.iter().filter_map(|room| {
                    let own = survey.heeded(room, upto).filter(|own| is_listed(own.value))?;
                    Some((&*room.standing.room, own.value?))
                }));
                let claimed = BTreeSet::from_iter(wanted.iter().map(|it| &*it.own.standing.room));
                let left =
                    connection.may_have_left(request, &labels, listed.keys().copied().collect());
                let left = left.into_iter().filter(|room| !claimed.contains(room));
                placing
                    .relabelled
                    .extend(left.map(|it| (it.to_owned(), listed[it], Default::default())));
            }
        }
        wanted.retain(|room| {
            room.may_have_news(settings_change.0)
                || (dialect.is_stable()
                    && room.claims.resumes_typing(last)
                    && typing.shown(&own.typing).has(&room.own.standing.room))
        });
        let (rooms, claims): (_, Vec<_>) = wanted.into_iter().map(|it| (it.own, it.claims)).unzip();
        let views = View::open_all(shared, user, frontier, rooms).await;
        let oldest_notice = views.iter().flat_map(View::typing_notices).min();
        let rooms = Vec::from_iter(views.into_iter().zip(claims));

        let (device, filter) = (self.access.life.of(&own.device), Filter::default());
        let question = &own.question(user, &device, frontier, &typing, &filter, rooms.len());
        let began = connection.began(since, upto);
        let (rooms, entries) =
            Occasion { dialect, question, settings_change, began }.work_out(&rooms).await?;
        if !placing.relabelled.is_empty()
            || (dialect.is_stable() && entries.iter().any(|it| it.is_whole))
        {
            placing.labels = Some(Box::pin(data.bring_labels_forward()).await?);
        }
        data.complete(&mut account_data, connection, rooms.iter().zip(&entries)).await?;

        let mut device_lists = DeviceLists::default();
        if request.e2ee && since != Since::Nothing {
            let last = last.unwrap_or_default();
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
            && placing.relabelled.is_empty()
            && !is_recounted
            && !has_key_counts
            && let Some(quiet) = self.keep_quiet(since, frontier, followed_upto).await?
        {
            return Ok(quiet);
        }
        let weight = update.sliding_weight(dialect, self.params.gzip);
        self.make_room_for(weight + RELABELLED_BYTES * placing.relabelled.len()).await?;
        let shown = typing.after(update.sent_typing(), oldest_notice.into_iter());
        let answer = Answer {
            request,
            question,
            tokens: shared.tokens(),
            frontier,
            token: own.next_token(frontier, cursor, shown),
            began,
            owes_removals,
            key_counts: &own.key_counts.value,
            update,
            entries,
            typing_ended,
            placing,
        };
        Ok(Outcome::Answer(answer.render(&lists, &[], self.params.gzip)))
    }

    /// Adds the children of the joined spaces by which lists are filtered.
    async fn add_spaces(
        &self,
        request: &Request,
        user: &User,
        frontier: &Frontier,
        labels: &mut Labels,
    ) -> Result<(), Halt> {
        let named = request.lists.iter().flat_map(|list| &list.filter.spaces);
        let named =
            Vec::from_iter(named.filter_map(|space| <&RoomId>::try_from(space.as_str()).ok()));
        let (upto, never) = (frontier.position, Position(u64::MAX));
        let spaces = user.with_rooms(upto, |all| all.changed_since(never, named.iter().copied()));
        for space in View::open_all(&**self.shared, user, frontier, spaces.await?).await {
            let viewer = Viewer { user: &user.id, memberships: space.memberships() };
            if viewer.membership_at(upto) == Some(Membership::Join) {
                labels.add_space(space.id(), space.children().await?);
            }
        }
        Ok(())
    }

    pub fn check_pos(&self, own: &Own<'_>) -> Result<()> {
        match &self.token {
            Ok(Some(token)) if token.is_of_synapse() => Ok(()),
            Ok(Some(token)) if self.sliding.is_some() && token.device != own.tag => {
                Err(unknown_pos("The pos is another device's"))
            }
            _ => Ok(()),
        }
    }
}
