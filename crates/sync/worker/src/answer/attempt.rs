//! One try at answering a poll: pass the fence, check the device in, and work out what changed.

use std::{borrow::Cow, sync::Arc};

use halyard_answer::{
    AccountNews, Body, DeviceTag, Filter, KeyNews, Question, Response, Settings, ShownTyping,
    Since, SyncToken, Update,
};
use halyard_budget as budget;
use halyard_model::{AccountData, Error, Frontier, KeyCounts, Position, Result, ToDeviceMessage};
use halyard_protocol::{
    At,
    accounts::{AcknowledgeToDevice, ReadToDevice},
};
use ruma::{DeviceId, OwnedDeviceId};

use super::{changes::Changes, invites, poll::Poll, presence::Scene, view::View};
use crate::{
    Backend, IfLocked,
    cache::{
        account::{Account, DeviceState, NamedFilter, Owed},
        shown_typing::TypingReview,
        user::{Halt, User},
    },
};

const TO_DEVICE_PER_ANSWER: u32 = 100;

pub enum Outcome {
    Answer(Body),
    /// Nothing changed up to here. Unless `may_park`, something since may have rung no bell.
    Quiet {
        upto: Position,
        may_park: bool,
    },
}

/// What an answer needs of the account. One that is made under the user's lock copies none of it.
pub struct Own<'a> {
    pub since: Since,
    synapse_ordering: Option<i64>,
    pub typing: Cow<'a, ShownTyping>,
    pub device: Cow<'a, Arc<OwnedDeviceId>>,
    pub tag: DeviceTag,
    /// The last to-device message that this request's token covers.
    pub cursor: u64,
    /// The last that any of the device's tokens has covered.
    acknowledged: u64,
    pub owed: Owed,
    /// `None` unless the device's last request named the same one.
    pub filter: Option<Cow<'a, Arc<NamedFilter>>>,
    pub settings: Cow<'a, Arc<Settings>>,
    pub key_counts: Cow<'a, At<Arc<KeyCounts>>>,
    pub keys_changed: Position,
    /// `None` if the store must be asked.
    pub data: Option<Vec<AccountData>>,
}

impl Own<'_> {
    fn into_owned(self) -> Own<'static> {
        Own {
            typing: Cow::Owned(self.typing.into_owned()),
            device: Cow::Owned(self.device.into_owned()),
            filter: self.filter.map(|filter| Cow::Owned(filter.into_owned())),
            settings: Cow::Owned(self.settings.into_owned()),
            key_counts: Cow::Owned(self.key_counts.into_owned()),
            since: self.since,
            synapse_ordering: self.synapse_ordering,
            tag: self.tag,
            cursor: self.cursor,
            acknowledged: self.acknowledged,
            owed: self.owed,
            keys_changed: self.keys_changed,
            data: self.data,
        }
    }

    /// About this many rooms. `device` is its name in transactions.
    pub fn question<'a>(
        &'a self,
        user: &'a User,
        device: &'a DeviceId,
        frontier: &Frontier,
        typing: &'a TypingReview,
        filter: &'a Filter,
        rooms: usize,
    ) -> Question<'a> {
        Question {
            user: &user.id,
            device,
            since: self.since,
            synapse_ordering: self.synapse_ordering,
            upto: frontier.position,
            full_state: false,
            wants_state_at_start: false,
            rooms,
            typing_rooms: typing.shown(&self.typing),
            filter,
            settings: &self.settings,
        }
    }

    /// The cursor of an answer that has `messages`.
    pub fn cursor_after(&self, messages: &[ToDeviceMessage]) -> u64 {
        messages.last().map_or(self.cursor, |last| last.number)
    }

    pub fn next_token(
        &self,
        frontier: &Frontier,
        to_device: u64,
        typing: ShownTyping,
    ) -> SyncToken {
        let (era, position) = (frontier.era(), frontier.position);
        SyncToken { era, position, to_device, device: self.tag, typing, presence: None }
    }
}

/// What a token says that its device holds. `frontier` must be fenced, so that a token which is
/// ahead of it cannot have come from a faster worker.
pub fn since(token: &SyncToken, frontier: &Frontier) -> Result<Since> {
    match token.position {
        position if !frontier.vouches_for(token.era, position) => Ok(Since::LostEpoch),
        position if position <= frontier.position => Ok(Since::Position(position)),
        _ => Err(Error::invalid_param(
            "The token was never issued: it is ahead of this server's log",
        )),
    }
}

pub fn key_news(own_changed: Position, frontier: &Frontier, after: Position) -> KeyNews {
    let may_be_lost = frontier.has_recorded_loss_after(after);
    KeyNews { own_changed: own_changed > after, may_be_lost }
}

impl<B: Backend> Poll<'_, B> {
    pub async fn attempt(&self, user: &Arc<User>, quiet_upto: Position) -> Result<Outcome, Halt> {
        self.shared.pass_fence_of_poll(self.ticket).await?;
        if let Some(outcome) = self.at_once(user, quiet_upto) {
            return Ok(outcome);
        }
        if self.must_catch_up(user, quiet_upto) {
            return Box::pin(self.catch_up(user, quiet_upto)).await;
        }
        self.work_out(user, quiet_upto).await
    }

    /// The fence must have passed, and the user's rooms must have been asked for.
    pub async fn work_out(&self, user: &User, quiet_upto: Position) -> Result<Outcome, Halt> {
        // Nothing is left of an earlier attempt.
        budget::clear_tab();
        let (shared, began) = (&**self.shared, self.moment());
        let (frontier, mut own) = self.check_in_now(user, self.heeded(quiet_upto)).await?;
        self.check_pos(&own)?;
        let messages = self.messages(user, &frontier, &mut own).await?;
        let filter = match own.filter.take() {
            Some(filter) => filter.into_owned(),
            None => Box::pin(self.look_up_filter(user, &frontier)).await?,
        };
        let may_defer = filter.filter.keeps_events_whole();
        budget::may_stream(true);
        if let Some(sliding) = &self.sliding {
            return Box::pin(self.slide(sliding, user, &frontier, own, messages)).await;
        }
        let (since, upto) = (own.since, frontier.position);
        let after = since.position().unwrap_or_default();
        let data = match own.data.take() {
            Some(data) => data,
            None => Box::pin(shared.account_data(&frontier, user, after, None)).await?,
        };
        let changes = user.with_rooms(upto, |all| {
            let Changes { rooms, typing, keys, has_key_counts, .. } =
                self.changes(&own, &data, all, &frontier);
            (rooms.into_iter().cloned().collect(), typing, keys, has_key_counts, all.followed_upto)
        });
        let (mut rooms, typing, keys, has_key_counts, followed_upto) = changes.await?;
        invites::leave_out_excess(&mut rooms, user.id.server_name(), upto);
        let mut views = View::open_all(shared, user, &frontier, rooms).await;
        views.iter_mut().for_each(|view| view.may_defer = may_defer);
        let scene =
            Scene { user, frontier: &frontier, filter: &filter.filter, settings: &own.settings };
        let mut prospect = self.presence_at_hand(scene).await?;

        let to_device = own.cursor_after(&messages);
        let news = AccountNews {
            data,
            to_device: messages.into_iter().map(|message| message.event).collect(),
            keys,
        };
        let device = self.access.life.of(&own.device);
        let question = &Question {
            full_state: self.params.full_state,
            wants_state_at_start: self.params.dialect.trusts_timeline(),
            ..own.question(user, &device, &frontier, &typing, &filter.filter, views.len())
        };
        let update = Update::work_out(question, &views, news).await?;
        if update.is_empty()
            && !(has_key_counts || prospect.is_due())
            && let Some(quiet) = self.keep_quiet(since, &frontier, followed_upto).await?
        {
            return Ok(quiet);
        }
        self.await_presence(scene, began, &mut prospect).await?;
        let shown = typing.after(update.sent_typing(), views.iter().flat_map(View::typing_notices));
        let mut next_batch = own.next_token(&frontier, to_device, shown);
        let presence = &self.tell_of_presence(scene, prospect, &mut next_batch);
        let response = Response {
            question,
            dialect: self.params.dialect,
            tokens: shared.tokens(),
            frontier: &frontier,
            next_batch,
            presence,
            key_counts: &own.key_counts.value,
        };
        self.make_room_for(update.weight(&filter.filter, self.params.gzip) + presence.len())
            .await?;
        Ok(Outcome::Answer(response.render(update, &[], self.params.gzip)))
    }

    /// Before an answer is rendered. What was read from the store has been charged for that already.
    pub async fn make_room_for(&self, weight: usize) -> Result<()> {
        budget::charge(weight.saturating_sub(budget::charged())).await?;
        self.shared.counters.answers.increment(1);
        Ok(())
    }

    /// For an attempt that has found nothing to say. `None` if it must answer all the same.
    pub async fn keep_quiet(
        &self,
        since: Since,
        frontier: &Frontier,
        followed_upto: Position,
    ) -> Result<Option<Outcome>> {
        let backend = &self.shared.backend;
        if backend.is_stalled() || self.must_answer && backend.is_silent() {
            return Err(Error::unavailable("this sync node is out of touch with the log"));
        }
        if self.must_answer || since.position().is_none() {
            return Ok(None);
        }
        let (upto, may_park) = (frontier.position, followed_upto <= frontier.position);
        if !may_park {
            self.shared.published.reach(frontier.epoch, followed_upto).await?;
        }
        Ok(Some(Outcome::Quiet { upto, may_park }))
    }

    /// The to-device messages that the device is owed, and has asked for.
    async fn messages(
        &self,
        user: &User,
        frontier: &Frontier,
        own: &mut Own<'_>,
    ) -> Result<Vec<ToDeviceMessage>, Halt> {
        let Some(limit) = self.most_messages() else { return Ok(Vec::new()) };
        let mut messages = match &mut own.owed {
            Owed::Here(messages) => std::mem::take(messages),
            Owed::InStore => {
                Box::pin(self.stored_messages(user, frontier, &own.device, own.acknowledged))
                    .await?
            }
        };
        messages.truncate(limit);
        Ok(messages)
    }

    /// Picks the answer's position. Only the newest settings are kept, so it is not before those.
    async fn check_in_now(
        &self,
        user: &User,
        quiet_upto: Position,
    ) -> Result<(Arc<Frontier>, Own<'static>), Halt> {
        loop {
            let frontier = self.shared.published.now().clone();
            let own = user.with_account(frontier.position, |account| {
                let is_behind = frontier.position < account.settings_changed;
                (!is_behind)
                    .then(|| self.check_in(account, &frontier, quiet_upto).map(Own::into_owned))
            });
            if let Some(own) = own.await? {
                return Ok((frontier, own?));
            }
        }
    }

    /// Fails if the device is not logged in, even if it was when its poll parked.
    pub fn check_in<'a>(
        &'a self,
        account: &'a mut Account,
        frontier: &Frontier,
        quiet_upto: Position,
    ) -> Result<Own<'a>> {
        let device = account.admit(&self.access.hash, IfLocked::Refuse)?;
        let token = self.token.as_ref().map_err(Error::clone)?.as_ref();
        let since = token.map(|token| since(token, frontier));
        if let (Some(Ok(Since::LostEpoch) | Err(_)), Some(token)) = (&since, token) {
            self.shared.rollbacks.note(token, frontier);
        }
        let since = match since.transpose()? {
            Some(Since::Position(position)) => Since::Position(position.max(quiet_upto)),
            other => other.unwrap_or(Since::Nothing),
        };
        let own = self
            .receipt()
            .filter(|it| it.device == device.tag && frontier.vouches_for(it.era, it.position));
        let cursor = own.map_or(0, |token| token.to_device);
        if device.inbox.acknowledge(cursor) {
            let (user, device) = (self.access.user.clone(), (*device.id).to_owned());
            self.shared.acknowledge(AcknowledgeToDevice { user, device, upto: cursor }, frontier);
        }
        // So a device that has come from another worker needs no attempt.
        if !device.has_filter()
            && let Some(common) = NamedFilter::common(self.shared, self.params.filter())
        {
            device.remember(&common);
        }
        let account = &*account;
        let device = account.device_with(&self.access.hash).expect("it has been admitted");
        let mut key_counts = Cow::Borrowed(&device.key_counts);
        if frontier.may_have_lost_after(key_counts.position) {
            // Any of those keys may have been claimed, so the device must upload others.
            let counts = Arc::make_mut(&mut key_counts.to_mut().value);
            counts.one_time.values_mut().for_each(|left| *left = 0);
            counts.unused_fallback.clear();
        }
        Ok(Own {
            since,
            synapse_ordering: token.and_then(SyncToken::synapse_ordering),
            typing: token.map(|token| Cow::Borrowed(&token.typing)).unwrap_or_default(),
            device: Cow::Borrowed(&device.id),
            tag: device.tag,
            cursor,
            acknowledged: device.inbox.acknowledged(),
            owed: device.inbox.owed(frontier.position),
            filter: device.filter_if_named(self.params.filter()).map(Cow::Borrowed),
            key_counts,
            settings: Cow::Borrowed(&account.settings),
            keys_changed: account.keys_changed,
            data: account.data_between(since.position().unwrap_or_default(), frontier.position),
        })
    }

    async fn look_up_filter(
        &self,
        user: &User,
        frontier: &Frontier,
    ) -> Result<Arc<NamedFilter>, Halt> {
        let filter = NamedFilter::get(self.shared, frontier, user, self.params.filter()).await?;
        self.note(user, frontier, |device| device.remember(&filter)).await?;
        Ok(filter)
    }

    async fn stored_messages(
        &self,
        user: &User,
        frontier: &Frontier,
        device: &DeviceId,
        after: u64,
    ) -> Result<Vec<ToDeviceMessage>, Halt> {
        let (device, limit) = (device.to_owned(), TO_DEVICE_PER_ANSWER);
        let query = ReadToDevice { user: user.id.clone(), device, after, limit };
        let messages = self.shared.read(frontier, query).await?;
        if messages.is_empty() {
            self.note(user, frontier, |device| device.inbox.found_empty(frontier.position)).await?;
        }
        Ok(messages)
    }

    async fn note(
        &self,
        user: &User,
        frontier: &Frontier,
        note: impl Fn(&mut DeviceState),
    ) -> Result<(), Halt> {
        let note = |account: &mut Account| account.session(&self.access.hash).map(&note);
        user.with_account(frontier.position, note).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Epoch, Record};

    use super::*;

    #[test]
    fn a_token_that_a_rollback_cut_off_is_reset_however_many_reigns_follow() {
        let reign = |number| Record::Reign(halyard_model::ReignKind::Ordinary.number(number));
        let mut log = Frontier::new(Epoch(7 << 32), Arc::default());
        log.advance(&reign(1));
        let cut_off = SyncToken {
            era: log.era(),
            position: Position(5),
            to_device: 0,
            device: DeviceTag::of(ruma::user_id!("@ann:a.test"), "PHONE".into()),
            typing: ShownTyping::default(),
            presence: None,
        };
        for number in 2..3000 {
            log.advance(&reign(number));
            assert_eq!(since(&cut_off, &log), Ok(Since::LostEpoch), "in reign {number}");
        }
    }
}
